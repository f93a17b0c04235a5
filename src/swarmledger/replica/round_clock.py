"""The open round's deadline, and how long recent rounds took, on the monotonic clock. None affects safety."""

import collections
import math
import statistics
from collections.abc import Iterable
from typing import NamedTuple

from swarmledger.ledger.entry import Entry
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.messages import DeadlineExtension
from swarmledger.protocol.status_table import StatusTable
from swarmledger.replica.election import Election
from swarmledger.replica.quorum import Quorum

_MAX_ROUND_COUNT = 200


class RoundTimes(NamedTuple):
    round: int
    duration_seconds: float
    commit_seconds: float
    """From the end of collection to the commit."""


class RoundClock:
    """The only writer of `deadline`. A leader keeps its own, and the other peers copy the leader's."""

    def __init__(self, history: History, table: StatusTable, now: float) -> None:
        self.opened_at, self.deadline = now, now + history.state.settings.round_interval_seconds
        self.recent_rounds: collections.deque[RoundTimes] = collections.deque(maxlen=_MAX_ROUND_COUNT)
        """Omits the rounds without a merge, and those that this peer only learned of afterwards."""
        self.was_postponed = False
        """Whether a stall has postponed the deadline. That happens once, or short outages would stop the round."""
        self.awaited_keys: tuple[Key, ...] = ()
        """The recovering peers for which the deadline was extended, at `extended_at`."""
        self.extended_at = math.inf
        self._history = history
        self._table = table
        self._quorum_gained_at: float | None = None
        self._is_catching_up = True
        self._collection_ended_at: float | None = None
        self._is_overdue = False

    def get_deadline(self) -> float:
        return math.inf if self._is_overdue else self.deadline

    def open_round(self, entry: Entry, now: float) -> None:
        """Keep deadlines one interval apart, but give a round from half an interval to a whole one."""
        settings = self._history.state.settings
        if self._collection_ended_at is not None and entry.updates:
            self.recent_rounds.append(RoundTimes(entry.round, now - self.opened_at, now - self._collection_ended_at))
        interval_seconds = settings.round_interval_seconds
        overrun_seconds = now - self.deadline if entry.updates and not settings.close_early else 0
        self.deadline = now + interval_seconds - min(max(overrun_seconds, 0), interval_seconds / 2)
        self.opened_at, self._collection_ended_at = now, None
        self.was_postponed, self.awaited_keys, self.extended_at = False, (), math.inf

    def update_deadline(self, quorum: Quorum, election: Election, now: float) -> None:
        reporters = self._table.reporters
        if not self.awaited_keys and election.directive and election.directive.awaited_keys:
            self.awaited_keys, self.extended_at = election.directive.awaited_keys, now
        if quorum.has_quorum and quorum.gained_at != self._quorum_gained_at:
            self._postpone_deadline(now)
            self._quorum_gained_at = quorum.gained_at
        if election.leadership is not None:
            self.deadline = election.leadership.builder.planner.plan.extended_deadline or self.deadline
        elif (has_leader := election.leader in self._table.current) or (
            self._is_catching_up and reporters and not quorum.is_behind
        ):
            # A peer that has just caught up did not see the round open, and may not have heard the leader yet.
            keys = [election.leader] if election.leader and has_leader else reporters
            self._copy_deadline(keys)
        self._is_catching_up = not quorum.is_current

    def describe_extension(self, now: float) -> DeadlineExtension | None:
        return DeadlineExtension(self.awaited_keys, now - self.extended_at) if self.awaited_keys else None

    def copy_extension(self) -> None:
        """Take the earliest extension that a peer in the open round reports."""
        for seen in map(self._table.detector.online.__getitem__, self._table.current):
            if extension := seen.heartbeat.extension:
                if (extended_at := seen.received_at - extension.elapsed_seconds) < self.extended_at:
                    self.awaited_keys, self.extended_at = extension.awaited_keys, extended_at

    def record_collection_end(self, is_sealed: bool, now: float) -> None:
        """Collection ends with the seal, or at the deadline if this peer knows of `min_updates` updates by then."""
        self._is_overdue = now >= self.deadline
        can_seal = self._is_overdue and len(self._table.submitters) >= self._history.state.min_updates
        if self._collection_ended_at is None and (is_sealed or can_seal):
            self._collection_ended_at = now

    def _postpone_deadline(self, now: float) -> None:
        """Trainers get a whole interval after the start, and half of one after the round's first stall."""
        interval_seconds, online = self._history.state.settings.round_interval_seconds, self._table.detector.online
        if self._quorum_gained_at is not None:
            if not self.was_postponed and self.deadline < now + interval_seconds / 2:
                self.deadline, self.was_postponed = now + interval_seconds / 2, True
        elif keys := [key for key in self._table.current if online[key].heartbeat.was_deadline_postponed]:
            self._copy_deadline(keys)
            self.was_postponed = True
        else:
            self.deadline = max(self.deadline, now + interval_seconds)

    def _copy_deadline(self, keys: Iterable[Key]) -> None:
        detector = self._table.detector
        sources = [detector.online[key] for key in keys]
        deadline = statistics.median_low(seen.received_at + seen.heartbeat.seconds_to_deadline for seen in sources)
        self.deadline = deadline - detector.round_trip_seconds / 2
