"""Each member's timer for a leader that sends heartbeats, but does not advance the round.

The leader's heartbeats carry `Leader.progress_count`, and each higher value restarts the timer. So the length of a
transfer never matters. The timer outlasts every wait of a healthy leader:

| The directive shows | The timer starts no earlier than |
|---|---|
| An open collection | An interval after the deadline, by which an extension has ended or a stall is reported |
| A decided list, or a model that the next members need | An interval after the last progress |

A member stops following a ballot whose timer has expired. Its successor needs the pre-vote of a majority, so one
member's timer deposes nobody. Like every timeout, this affects only which member starts a ballot.
"""

import dataclasses
import logging
import math

from swarmledger import tuning
from swarmledger.ledger.entry import Ballot
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.deadlines import get_grace_seconds
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.messages import Directive

logger = logging.getLogger(__name__)


@dataclasses.dataclass
class _Timer:
    followed_at: float
    progressed_at: float
    reviewed_at: float
    progress_count: int = 0
    is_overdue: bool = False
    stages: set[object] = dataclasses.field(default_factory=set)
    """Those that the directives have shown since `progress_count` last rose."""


@dataclasses.dataclass(frozen=True)
class Suspension:
    """A process that led `overdue_round` without progress is not named as leader before `end_round`."""

    process_id: bytes
    overdue_round: int
    end_round: int


class OverdueMonitor:
    """Keeps the suspensions across rounds. A restart ends one, and each further overdue round doubles it."""

    def __init__(self, history: History, detector: FailureDetector) -> None:
        self.next_review_at = math.inf
        self._history = history
        self._detector = detector
        self._timers: dict[Ballot, _Timer] = {}
        self._suspensions: dict[Key, Suspension] = {}

    def open_round(self) -> None:
        self._timers, self.next_review_at = {}, math.inf

    def list_suspensions(self) -> dict[Key, Suspension]:
        state, online = self._history.state, self._detector.online
        return {
            key: item
            for key, item in self._suspensions.items()
            if state.round < item.end_round and key in online and online[key].process_id == item.process_id
        }

    def review_ballot(self, ballot: Ballot, directive: Directive | None, deadline: float, now: float) -> bool:
        """Return whether the timer of `ballot`, the highest of an online member, has expired."""
        timeout_seconds, heartbeat = self._detector.timeout_seconds, self._detector.online[ballot.proposer].heartbeat
        timer = self._timers.get(ballot)
        # The time in which either peer was paused or cut off says nothing about the leader's work.
        if timer is None or (
            not timer.is_overdue and now > timer.reviewed_at + tuning.STALL_TIMEOUTS * timeout_seconds
        ):
            timer = self._timers[ballot] = _Timer(now, now, now)
        timer.reviewed_at = now
        if heartbeat.progress_count > timer.progress_count:
            timer.progress_count, timer.stages = heartbeat.progress_count, set()
        # A directive shortens the timer before the heartbeat that counts its step arrives.
        contents = directive and (bool(directive.updates), directive.model, not directive.value)
        if (stage := (self._history.state.position, contents)) not in timer.stages:
            timer.stages.add(stage)
            timer.progressed_at = now
        overdue_at = self._compute_start(timer, directive, deadline) + tuning.OVERDUE_ROUND_TIMEOUTS * timeout_seconds
        # Every member finds the round overdue before the first ones depose its leader.
        expires_at = overdue_at + timeout_seconds / 2
        if now >= overdue_at and not timer.is_overdue:
            timer.is_overdue = True
            self._suspend_leader(ballot.proposer, heartbeat.process_id)
        self.next_review_at = min((time for time in (overdue_at, expires_at) if time > now), default=math.inf)
        return now >= expires_at

    def _compute_start(self, timer: _Timer, directive: Directive | None, deadline: float) -> float:
        state = self._history.state
        interval_seconds, grace_seconds = state.settings.round_interval_seconds, get_grace_seconds(state.settings)
        if directive is not None and directive.value is not None:
            return timer.progressed_at + grace_seconds
        if state.masked_list is not None or (directive is not None and directive.required_model is not None):
            return timer.progressed_at + interval_seconds
        if not state.is_training or (directive is not None and directive.updates):
            return timer.progressed_at + grace_seconds
        # `deadline` is copied from the leader, which may extend it once.
        latest_deadline = timer.followed_at + 2 * interval_seconds + grace_seconds
        return max(timer.progressed_at, min(deadline, latest_deadline)) + interval_seconds + grace_seconds

    def _suspend_leader(self, key: Key, process_id: bytes) -> None:
        state, previous = self._history.state, self._suspensions.get(key)
        round_number, round_count = state.round + 1, tuning.SUSPENDED_LEADER_TURNS * len(state.members)
        if previous is not None and previous.process_id == process_id:
            is_same_round = previous.overdue_round == round_number
            round_count = (previous.end_round - previous.overdue_round) * (1 if is_same_round else 2)
        self._suspensions[key] = Suspension(process_id, round_number, round_number + round_count)
        name = state.members.get_member(key).name
        logger.warning("round %d is overdue: its leader %s makes no progress", round_number, name)
