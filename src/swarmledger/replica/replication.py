"""Decides which certified records to fetch and to append, and when the ledger has forked.

Records are taken from anyone, because their certificates prove them. A fetch never delays a local decision, and a
fetch from an unknown key never delays one from a participant. A peer that lacks many entries asks for a checkpoint
instead, and fetches one batch of entries after each failure of that.

The members of another branch may be unknown keys here. So the ledger is also compared with those, with one key per
failure timeout, and the key that revealed a fork is sent the proof.
"""

import collections
import logging
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from swarmledger import tuning
from swarmledger.ledger.checkpoint import MemberChain, VerifiedCheckpoint
from swarmledger.ledger.entry import CommittedDecision, CommittedEntry, Position
from swarmledger.ledger.history import History
from swarmledger.ledger.segment import Committed, Fork, create_segment, find_fork
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState, apply_entry
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.hedging import compute_hedge_time
from swarmledger.protocol.messages import ForkNotice
from swarmledger.protocol.reports import get_head_prefix
from swarmledger.protocol.requests import EntriesReply, EntriesRequest
from swarmledger.replica.actions import Action, Call, Environment, FetchCheckpoint, FindFork, Send, ValidateRecords
from swarmledger.replica.directives import restore_decisions
from swarmledger.replica.voter import Voter

logger = logging.getLogger(__name__)

# A reply that is arriving gets this much more time. If this peer's link is the limit, a duplicate would halve its rate.
_ARRIVING_REPLY_FACTOR = 3
_FIRST_POSITION: Position = 1, 0


class LedgerHead(NamedTuple):
    """What another peer claims about its ledger."""

    position: Position
    head_prefix: bytes | None = None
    is_forked: bool = False


class _Fetch(NamedTuple):
    position: Position
    started_at: float


class Replication:
    """One batch of records is validated and stored at a time. Once `fork` is set, no further batch is."""

    def __init__(
        self,
        history: History,
        detector: FailureDetector,
        voter: Voter,
        environment: Environment,
        is_participant: Callable[[Key], bool],
        actions: list[Action],
    ) -> None:
        self.latest: CommittedEntry | None = None
        self.decisions: tuple[CommittedDecision, ...] = ()
        """Those of the open round."""
        self.fork: Fork | None = None
        self.valid_records: Sequence[tuple[Committed, StudyState]] = ()
        """The batch that waits to be stored, with the state after each record."""
        self.checkpoint: VerifiedCheckpoint | None = None
        """The one that `valid_records` follow, if they do not follow this peer's ledger."""
        self._history = history
        self._detector = detector
        self._voter = voter
        self._environment = environment
        self._is_participant = is_participant
        self._actions = actions
        self._batches: collections.deque[tuple[Key, list[Committed]]] = collections.deque()
        self._is_validating = False
        self._sources: dict[Key, LedgerHead] = {}
        self._fetches: dict[Key, _Fetch] = {}
        self._fetch_seconds = self._next_unknown_fetch_at = 0.0
        self._batch_bytes = tuning.MIN_ENTRY_BATCH_BYTES
        """A reply depends on one connection, so its size follows TCP's rule: it doubles, and a hedge makes it small."""
        self._behind_since: float | None = None
        self._fetched_checkpoint: VerifiedCheckpoint | None = None
        self._min_replayed_round = 0
        self._next_comparison_at = 0.0
        self._comparison_candidates: dict[Key, None] = {}
        """The keys that are no participants, and have claimed a ledger since the last comparison."""

    @property
    def highest_known_round(self) -> int:
        """The highest round that this peer, a member or a learner has committed."""
        rounds = [head.position[0] - 1 for key, head in self._sources.items() if self._is_participant(key)]
        return max([self._history.state.round, *rounds])

    @property
    def is_fetching(self) -> bool:
        return bool(self._sources or self._batches or self._is_validating or self.valid_records)

    def get_deadline(self) -> float:
        return -math.inf if self._sources and self.fork is None else math.inf

    def record_source(self, key: Key, head: LedgerHead, now: float) -> bool:
        """Note the claim of `key`, which may be unknown, and return whether it calls for a fetch or a comparison."""
        has_capacity = len(self._sources) < tuning.MAX_PENDING_CONNECTIONS or self._is_participant(key)
        if is_source := self.fork is None and has_capacity and self._has_unknown_records(key, head):
            self._sources[key] = head
        elif head.position > _FIRST_POSITION and not head.is_forked and not self._is_participant(key):
            self._compare_with_non_participant(key, now)
            return True
        return is_source

    def record_decided(self, record: Committed) -> None:
        self._batches.appendleft((self._detector.key, [record]))

    def advance_replication(self, is_commit_expected: bool, now: float) -> None:
        """`is_commit_expected` means that this peer has the proposal, so the leader needs to send only a `Commit`."""
        state = self._history.state
        self._sources = {key: head for key, head in self._sources.items() if self._has_unknown_records(key, head)}
        if self.fork is not None or self._is_validating or self.valid_records:
            return
        checkpoint, self._fetched_checkpoint = self._fetched_checkpoint, None
        if checkpoint is not None and self._accept_checkpoint(checkpoint):
            return
        while self._batches:
            source, records = self._batches.popleft()
            if records := [record for record in records if record.value.position >= state.position]:
                self._is_validating = True
                self._actions.append(ValidateRecords(state, records, source))
                return
        known_keys = [key for key in self._sources if self._is_participant(key)]
        self._behind_since = (self._behind_since or now) if known_keys else None
        if not self._sources:
            self._batch_bytes = tuning.MIN_ENTRY_BATCH_BYTES
        # On an overloaded machine the `Commit` waits at the leader and at a relay. A fetch would add to that load.
        commit_delay_seconds = self._detector.tick_seconds + 3 * self._detector.lag_seconds
        is_waiting = is_commit_expected and now - (self._behind_since or now) < commit_delay_seconds
        if not is_waiting or self.highest_known_round > state.round + 1:
            self._start_fetch(self._select_sources(known_keys, now), now)
        if now >= self._next_unknown_fetch_at:
            self._start_fetch([key for key in self._sources if not self._is_participant(key)], now)

    def handle_reply(self, source: Key, reply: EntriesReply | None, now: float) -> None:
        fetch = self._fetches.pop(source)
        if reply is None:
            self._sources.pop(source, None)
            return
        if reply.fork_evidence is not None and self._is_participant(source):
            self.record_fork(find_fork(self._history, reply.fork_evidence.list_records()))
        records = reply.segment.list_records()
        if reply.omitted_decisions_hash and reply.segment.entries:
            first = reply.segment.entries[0]
            # Without those decisions, this peer has committed the entry since its request.
            if entry := restore_decisions(first.entry, reply.omitted_decisions_hash, self._history.state):
                records[0] = CommittedEntry(entry, first.certificate)
            elif first.entry.round <= self._history.state.round and not (records := records[1:]):
                return
        if records and records[-1].value.position >= fetch.position:
            self._batches.append((source, records))
            self._batch_bytes = min(2 * self._batch_bytes, tuning.MAX_ENTRY_REPLY_BYTES)
            if self._is_participant(source):
                # The time may include a pause or a partition, so one fetch at most doubles the estimate.
                self._fetch_seconds = min(now - fetch.started_at, 2 * self.estimate_fetch_seconds())
        else:
            self._reject_source(source, now)

    def handle_checkpoint(self, source: Key, checkpoint: VerifiedCheckpoint | None) -> None:
        del self._fetches[source]
        self._fetched_checkpoint = checkpoint or self._fetched_checkpoint
        if checkpoint is None:
            self._min_replayed_round = max(self._min_replayed_round, self._history.state.round + 1)

    def handle_validation(self, action: ValidateRecords, states: list[StudyState] | None, now: float) -> None:
        self._is_validating = False
        if states is not None:
            self.valid_records = list(zip(action.records, states, strict=True))
        elif action.source != self._detector.key:
            self._reject_source(action.source, now)

    def handle_comparison(self, source: Key, fork: Fork | None) -> None:
        del self._fetches[source]
        self.record_fork(fork and msgspec.structs.replace(fork, source=source))

    def record_fork(self, fork: Fork | None) -> None:
        if fork is not None and self.fork is None:
            self.fork = fork
            logger.error("the ledger has forked: %s; this peer no longer votes or serves models", fork.describe())

    def list_next_decisions(self) -> tuple[CommittedDecision, ...]:
        """Return the open round's decisions as they are after `valid_records`."""
        segment = create_segment(record for record, _ in self.valid_records)
        return segment.decisions if segment.entries else self.decisions + segment.decisions

    def record_stored(self, record: Committed) -> None:
        self.valid_records, self.checkpoint, self._behind_since = (), None, None
        if isinstance(record, CommittedEntry):
            self.latest, self.decisions = record, ()
        else:
            self.decisions += (record,)

    def _accept_checkpoint(self, checkpoint: VerifiedCheckpoint) -> bool:
        state, committed = checkpoint.restore_state(), checkpoint.committed
        if not self._history.is_complete or state.round <= self._history.state.round:
            return False
        if not self._voter.skip_certificates(state, checkpoint.skipped_keys):
            self._min_replayed_round = state.round
            return False
        self.checkpoint, self.valid_records = checkpoint, [(committed, apply_entry(state, committed.entry))]
        return True

    def _should_fetch_checkpoint(self, source: Key) -> bool:
        """An incomplete history takes no second checkpoint, so the stored entries have at most one gap."""
        own_round, source_round = self._history.state.round, self._sources[source].position[0] - 1
        is_far_behind = self._min_replayed_round <= own_round < source_round - tuning.CHECKPOINT_ROUND_COUNT
        return is_far_behind and self._history.is_complete and not self._voter.may_hold_votes

    def _has_unknown_records(self, key: Key, head: LedgerHead) -> bool:
        state = self._history.state
        is_divergent = head.position == state.position and head.head_prefix not in (None, get_head_prefix(state))
        return head.position > state.position or ((is_divergent or head.is_forked) and self._is_participant(key))

    def estimate_fetch_seconds(self) -> float:
        return max(self._detector.heartbeat_seconds / 2 + self._detector.round_trip_seconds, self._fetch_seconds)

    def _select_sources(self, keys: list[Key], now: float) -> list[Key]:
        """Members that return together all hear the leader first. They wait a heartbeat for their group or column."""
        members = self._history.state.members
        own_key = self._detector.key
        is_overdue = self._behind_since is None or now > self._behind_since + self._detector.heartbeat_seconds
        if is_overdue or members.group_count == 1 or own_key not in members:
            return keys
        neighbor_keys = {*members.get_group(members.get_group_index(own_key)), *members.get_column(own_key)}
        return [key for key in keys if key in neighbor_keys]

    def _start_fetch(self, keys: list[Key], now: float) -> None:
        """Hedge the running fetches from `keys` with another of them. No fetch is cancelled."""
        start_times = [self._fetches[key].started_at for key in keys if key in self._fetches]
        expected_seconds = self.estimate_fetch_seconds()
        if any(key in self._fetches and self._environment.is_receiving_from(key) for key in keys):
            expected_seconds *= _ARRIVING_REPLY_FACTOR
        keys = [key for key in keys if key not in self._fetches]
        if keys and now > compute_hedge_time(start_times, expected_seconds):
            linked_keys = [key for key in keys if key in self._environment.get_linked_keys()]
            source = self._environment.choose_random_key(linked_keys or keys)
            state = self._history.state
            if any(
                fetch.position == state.position and self._is_participant(key) for key, fetch in self._fetches.items()
            ):
                self._batch_bytes = tuning.MIN_REQUEST_BYTES
            self._fetches[source] = _Fetch(state.position, now)
            if self._should_fetch_checkpoint(source):
                self._actions.append(FetchCheckpoint(source, MemberChain(state, self._history.departures)))
            else:
                request = EntriesRequest(state.round + 1, self._batch_bytes, len(state.decisions), state.head_hash)
                self._actions.append(Call(source, request))

    def _reject_source(self, source: Key, now: float) -> None:
        """A participant that has other records than those which follow here may be on another branch."""
        self._sources.pop(source, None)
        if not self._is_participant(source):
            self._next_unknown_fetch_at = now + self._detector.heartbeat_seconds
            self._compare_with_non_participant(source, now)
        else:
            self._start_comparison(source, now)

    def _compare_with_non_participant(self, key: Key, now: float) -> None:
        """The choice is random, so that no key can take every turn."""
        if self.fork is not None and key != self.fork.source:
            return
        if len(self._comparison_candidates) < tuning.MAX_PENDING_CONNECTIONS:
            self._comparison_candidates[key] = None
        if now >= self._next_comparison_at:
            keys, self._comparison_candidates = list(self._comparison_candidates), {}
            self._next_comparison_at = now + self._detector.timeout_seconds
            if self.fork is None:
                self._start_comparison(self._environment.choose_random_key(keys), now)
            else:
                self._actions.append(Send([key], ForkNotice(self.fork.evidence)))

    def _start_comparison(self, source: Key, now: float) -> None:
        if source not in self._fetches:
            self._fetches[source] = _Fetch(self._history.state.position, now)
            self._actions.append(FindFork(source))
