"""When a consortium's automatic admissions get an entry of their own, which in format 5 uses up one of `max_rounds`.

Otherwise they wait for the next entry that has updates or another change.
"""

from collections.abc import Mapping

from swarmledger import tuning
from swarmledger.ledger.governance import AddMember, Change
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.changes import ChangeSet
from swarmledger.protocol.failure_detector import FailureDetector, Observation
from swarmledger.protocol.reports import TrainerState

LATE_ADMISSION_REASON = (
    "it waits for the next merge or change, because an entry of its own would use up one of max_rounds; "
    "`swarmledger study set` with a higher max_rounds applies both at once"
)


def is_late_admission(history: History, change: Change) -> bool:
    """A site that returns with a new key does not wait, because the study has relied on it."""
    if history.state.rules.counts_only_merges:
        return False
    has_round_limit = history.genesis.origin is not None and history.state.last_round is not None
    return has_round_limit and isinstance(change, AddMember) and not change.site_id


class LateAdmissions:
    """Serves one ballot."""

    def __init__(self, history: History, detector: FailureDetector) -> None:
        self._history = history
        self._detector = detector
        self._trainer_seen_at: float | None = None

    def should_defer(self, changes: ChangeSet, now: float, *, is_stalled: bool) -> bool:
        """Return whether an entry without updates must omit `changes`, because no merge is known to need them."""
        state, proposals = self._history.state, changes.proposals.values()
        if not proposals or not all(is_late_admission(self._history, item.change) for item in proposals):
            return False
        if state.round + 1 == state.last_round:
            # That entry would finish the study before the sites could train.
            return True
        # No merge has changed the model while `median_distance` is 0.
        required_count = max(state.min_updates, 0 if state.median_distance else state.settings.min_ready_trainers or 0)
        if not state.is_training or len(changes.configuration.members) < required_count:
            return True
        if len(state.members) < required_count:
            return False
        # An agent starts no trainer before its site's admission, so the members' declarations count too.
        online = self._detector.online
        idle_keys = {key for key, seen in online.items() if seen.status.trainer_state is not TrainerState.TRAINING}
        trainer_count = len(set(state.members.keys) - idle_keys)
        next_trainer_count = len(set(changes.configuration.members.keys) - idle_keys)
        may_need_sites = _has_trainer(online) or trainer_count < state.min_updates <= next_trainer_count
        # A member whose own agent waits for a slot is about to train.
        queued_keys = {key for key, seen in online.items() if seen.status.is_trainer_queued} - idle_keys
        if queued_keys.isdisjoint(state.members.keys):
            may_need_sites |= len(queued_keys.intersection(changes.configuration.members.keys)) >= required_count
        # The members' other trainers get time to start and to submit, before the round counts as needing more sites.
        self._trainer_seen_at = (self._trainer_seen_at or now) if may_need_sites else None
        min_seconds = tuning.ROUND_STALL_TIMEOUTS * self._detector.timeout_seconds
        wait_seconds = max(2 * state.settings.round_interval_seconds, min_seconds)
        return not is_stalled or now < (self._trainer_seen_at or now) + wait_seconds


def _has_trainer(online: Mapping[Key, Observation]) -> bool:
    statuses = (seen.status for seen in online.values())
    return any(status.has_had_trainer and status.trainer_state is TrainerState.TRAINING for status in statuses)
