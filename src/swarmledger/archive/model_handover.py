"""When a new disk may vote, and when a joiner may be admitted. `copy_survey.py` has the rule.

| Role | Waits until each of these rounds is safe |
|---|---|
| New disk | Those that it lacks, up to the one that was open when it caught up. Its former disk has no later vote. |
| Joiner | All that it lacks, on a majority of the members including the approved joiners |

Both also wait for the shared files that they lack. Neither waits for a model or a file that nobody can supply.

This verifies the copies. The leader counts them among the next members (`protocol/handover_copies.py`).
"""

import dataclasses
import math
from collections.abc import Callable

from swarmledger.archive.copy_survey import CopySurvey
from swarmledger.archive.file_replication import FileReplication
from swarmledger.archive.model_copies import ModelCopyTracker
from swarmledger.ledger.governance import AddMember
from swarmledger.ledger.history import History
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.protocol.model_copy_count import CopyId
from swarmledger.protocol.proposals import PendingProposals
from swarmledger.runtime.context import TaskContext
from swarmledger.tuning import HEARTBEATS_PER_TIMEOUT


@dataclasses.dataclass
class _Goal:
    subject: tuple[object, ...]
    last_round: int
    min_verified_at: float
    members: MemberSet
    """Those whose disks `safe_ids` refers to."""
    min_copy_count: int = 0
    safe_ids: set[CopyId] = dataclasses.field(default_factory=set)


class ModelHandover:
    """A peer has one role at a time."""

    def __init__(
        self,
        key: Key,
        history: History,
        replicas: ModelCopyTracker,
        files: FileReplication,
        survey: CopySurvey,
        get_pending: Callable[[], PendingProposals],
        context: TaskContext,
    ) -> None:
        self._key = key
        self._history = history
        self._replicas = replicas
        self._files = files
        self._survey = survey
        self._get_pending = get_pending
        self._context = context
        self._job = context.create_job()
        self._goal = _Goal((), 0, -math.inf, history.state.members)
        self._awaited_ids: list[CopyId] = []

    def may_claim_incarnation(self, incarnation: bytes) -> bool:
        """Call it only after this peer has caught up with a majority."""
        state = self._history.state
        if self._key not in state.members:
            return True
        self._set_goal(("disk", incarnation), self._context.get_time())
        return self._are_missing_copies_safe()

    def is_awaiting_copies(self, quorum_gained_at: float | None) -> bool:
        """Return whether this peer is a joiner that must not be admitted. The argument is None until it catches up."""
        if self._key in self._history.state.members:
            return False
        return quorum_gained_at is None or not self._may_join(quorum_gained_at)

    def start_job(self) -> None:
        """Survey the copies that a new disk or a joiner has last waited for."""
        copy_ids, self._awaited_ids = self._awaited_ids, []
        if copy_ids and self._job.is_idle:
            self._job.start(self._survey_copies(self._goal, copy_ids))
            self._job.delay(self._context.get_timeout_seconds() / HEARTBEATS_PER_TIMEOUT)

    def _may_join(self, quorum_gained_at: float) -> bool:
        """An outage restarts the goal, because this peer may have missed any number of rounds.

        The members read their files only if this peer may stand in for a lost disk. Any other join loses no copy.
        """
        pending = self._get_pending()
        if self._key not in pending.learners:
            return False
        changes = [proposal.change for proposal in pending.approved.values()]
        added_keys = {change.member.key for change in changes if isinstance(change, AddMember)}
        needs_verification = bool(self._history.departures) or self._key not in added_keys
        min_verified_at = self._context.get_time() if needs_verification else -math.inf
        self._set_goal(("join", quorum_gained_at, needs_verification), min_verified_at)
        # A member that it replaces may vote until the admission. The leader counts the newest model's copies.
        self._goal.last_round = max(self._goal.last_round, self._history.state.round - 1)
        min_copy_count = (len(self._history.state.members) + len(added_keys)) // 2 + 1
        if min_copy_count > self._goal.min_copy_count:
            self._goal = dataclasses.replace(self._goal, min_copy_count=min_copy_count, safe_ids=set())
        return self._are_missing_copies_safe()

    def _set_goal(self, subject: tuple[object, ...], min_verified_at: float) -> None:
        state = self._history.state
        if self._goal.subject != subject:
            self._goal = _Goal(subject, state.round + 1, min_verified_at, state.members)
        elif self._goal.members is not state.members:
            self._goal = dataclasses.replace(self._goal, members=state.members, safe_ids=set())

    def _are_missing_copies_safe(self) -> bool:
        """A safe copy must also stay replicated according to the heartbeats, which show a later loss of a disk."""
        replicated_rounds, has_others = self._replicas.classify_missing_rounds(self._goal.last_round)
        replicated_ids, has_other_files = self._files.classify_missing_files()
        copy_ids: list[CopyId] = [*replicated_rounds, *replicated_ids]
        self._awaited_ids = [item for item in copy_ids if item not in self._goal.safe_ids]
        return not (self._awaited_ids or has_others or has_other_files)

    async def _survey_copies(self, goal: _Goal, copy_ids: list[CopyId]) -> None:
        max_age_seconds = self._context.get_time() - goal.min_verified_at
        safe_ids, _ = await self._survey.find_safe_copies(copy_ids, max_age_seconds, goal.min_copy_count)
        goal.safe_ids |= safe_ids
