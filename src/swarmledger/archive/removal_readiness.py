"""When a member may be removed or replaced, which permits erasing its disk. `copy_survey.py` defines a safe round.

Each peer reads its own copies after the approval of a removal, and then reports two facts about the models that it
lacks. The leader waits until a majority of the next members reports each, and counts the copies among them
(`protocol/handover_copies.py`).

| Report | Meaning |
|---|---|
| Verified | Each is safe without the leavers, held by no online peer, or accepted as lost. |
| Accepted | Each that the leaver may hold and no majority does is accepted as lost. A joiner cannot accept a loss. |

The peer reads its shared files too, and the leader counts only the files of the peers that report Verified. A file that
only an offline leaver may hold needs the same acceptance as a model.
"""

import dataclasses
import functools
import math
from collections.abc import Callable, Set

from swarmledger.archive.copy_survey import CopySurvey
from swarmledger.archive.copy_verifier import CopyVerifier
from swarmledger.archive.file_replication import FileReplication
from swarmledger.archive.model_copies import ModelCopyTracker
from swarmledger.ledger.governance import Change, RemoveMember, ReplaceMember
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.model_copy_count import CopyId
from swarmledger.protocol.proposals import PendingProposals
from swarmledger.protocol.reports import get_proposal_prefix
from swarmledger.runtime.context import TaskContext
from swarmledger.tuning import HEARTBEATS_PER_TIMEOUT


@dataclasses.dataclass(eq=False)
class _Verification:
    """That of the removals which one commit has approved."""

    started_at: float
    unread_ids: list[CopyId]
    """Of those that were held at `started_at`. A later copy was verified when it arrived."""
    safe_rounds: set[CopyId] = dataclasses.field(default_factory=set)


class RemovalReadiness:
    """A leaver stays a member until then, so the others can download its models."""

    def __init__(
        self,
        key: Key,
        history: History,
        replicas: ModelCopyTracker,
        files: FileReplication,
        verifier: CopyVerifier,
        survey: CopySurvey,
        get_pending: Callable[[], PendingProposals],
        context: TaskContext,
    ) -> None:
        self._key = key
        self._history = history
        self._replicas = replicas
        self._files = files
        self._verifier = verifier
        self._survey = survey
        self._get_pending = get_pending
        self._context = context
        self._job = context.create_job()
        self._removals: dict[bytes, RemoveMember | ReplaceMember] = {}
        self._verifications: dict[bytes, _Verification] = {}
        """By the keys of `_removals`, the oldest first."""
        self._surveyed_members = history.state.members
        """Those whose disks the safe rounds refer to."""
        self._is_verifying = False
        self._accepted_losses: dict[Key, set[bytes]] = {}
        """By leaver, because a consortium's study may turn a removal into a replacement, or back."""
        self.acceptance_times: dict[Key, float] = {}
        """When each leaver's loss was last accepted. This outlasts the removal, which a consortium's studies follow."""

    def accept_model_loss(self, change: Change) -> None:
        """Let the removal in `change` ignore the models and shared files that only its leaver may hold now.

        The acceptance ends when this site approves no removal of that leaver, and at a restart.
        """
        if isinstance(change, RemoveMember | ReplaceMember):
            model_hashes = self._replicas.find_hashes_without_other_holder(change.key)
            file_hashes = self._files.find_endangered_hashes(change.key)
            self._accepted_losses.setdefault(change.key, set()).update(model_hashes, file_hashes)
            self.acceptance_times[change.key] = self._context.get_time()

    def list_verified_prefixes(self) -> tuple[bytes, ...]:
        """Every step calls this, and a batch of removals usually has one result."""
        if not self._removals:
            return ()
        is_verified = functools.cache(lambda *arguments: not any(self._find_unsafe_rounds(*arguments)))
        return self._list_prefixes(lambda item, _, accepted_hashes: is_verified(item, frozenset(accepted_hashes)))

    def list_accepted_prefixes(self) -> tuple[bytes, ...]:
        def is_loss_accepted(_: _Verification, leaver: Key, accepted_hashes: Set[bytes]) -> bool:
            model_hashes = self._replicas.find_endangered_models(leaver).values()
            return accepted_hashes >= {*model_hashes, *self._files.find_endangered_hashes(leaver)}

        return self._list_prefixes(is_loss_accepted)

    def follow_approvals(self) -> None:
        """Call it in every step. A newly approved removal starts its own verification, and delays no earlier one."""
        pending = self._get_pending()
        if self.acceptance_times:
            self._end_acceptances(pending)
        # A copy includes its entry, so the rounds that a checkpoint has skipped cannot be verified yet.
        approved = pending.applicable if self._history.is_complete else {}
        self._removals = {
            proposal_id: proposal.change
            for proposal_id, proposal in approved.items()
            if isinstance(proposal.change, RemoveMember | ReplaceMember) and proposal.change.key != self._key
        }
        self._verifications = {key: item for key, item in self._verifications.items() if key in self._removals}
        if new_ids := [key for key in self._removals if key not in self._verifications]:
            held_rounds = self._replicas.list_held_rounds(self._history.state.round)
            verification = _Verification(self._context.get_time(), [*held_rounds, *self._files.store.manifests])
            self._verifications |= dict.fromkeys(new_ids, verification)
        if self._surveyed_members is not self._history.state.members:
            self._surveyed_members = self._history.state.members
            for verification in self._verifications.values():
                verification.safe_rounds = set()
        if self._removals and self._job.is_idle:
            verifications = dict.fromkeys(self._verifications.values())
            incomplete = [item for item in verifications if item.unread_ids or self._find_unsafe_rounds(item)[0]]
            self._is_verifying = bool(incomplete)
            if incomplete:
                self._job.start(self._advance_verifications(incomplete))
                self._job.delay(self._context.get_timeout_seconds() / HEARTBEATS_PER_TIMEOUT)

    def get_deadline(self) -> float:
        """A verification is repeated after a delay, so the ticks continue until it is complete."""
        return -math.inf if self._removals and self._is_verifying else math.inf

    def _list_prefixes(self, is_ready: Callable[[_Verification, Key, Set[bytes]], bool]) -> tuple[bytes, ...]:
        """`is_ready` gets a removal's verification, its leaver, and the hashes of the models whose loss is accepted."""
        return tuple(
            get_proposal_prefix(proposal_id)
            for proposal_id, change in self._removals.items()
            if not (verification := self._verifications[proposal_id]).unread_ids
            if is_ready(verification, change.key, self._accepted_losses.get(change.key, frozenset()))
        )

    def _end_acceptances(self, pending: PendingProposals) -> None:
        changes = (proposal.change for proposal in pending.select_approved_by(self._key).values())
        leavers = {change.key for change in changes if isinstance(change, RemoveMember | ReplaceMember)}
        for key in self.acceptance_times.keys() - leavers:
            self._accepted_losses.pop(key, None)
            if key in self._history.state.members:
                del self.acceptance_times[key]

    def _find_unsafe_rounds(
        self, verification: _Verification, accepted_hashes: Set[bytes] = frozenset()
    ) -> tuple[list[int], bool]:
        """Return the missing rounds that await a survey, and whether another awaits its download.

        Without a count of the copies, every missing model awaits its download.
        """
        last_round = max(self._history.state.round - 1, 0)
        replicated_rounds, has_others = self._replicas.classify_missing_rounds(last_round, accepted_hashes)
        return [number for number in replicated_rounds if number not in verification.safe_rounds], has_others

    async def _advance_verifications(self, verifications: list[_Verification]) -> None:
        """The oldest is first. Later ones start their reads when it has ended its own, and then share them."""
        for verification in verifications:
            await self._verify_copies(verification)
            if verification.unread_ids:
                return

    async def _verify_copies(self, verification: _Verification) -> None:
        max_age_seconds = self._context.get_time() - verification.started_at
        if verification.unread_ids:
            confirmed_ids, _ = await self._verifier.confirm_copies(verification.unread_ids, max_age_seconds)
            verification.unread_ids = [
                item for item in verification.unread_ids if item not in confirmed_ids and self._verifier.has_copy(item)
            ]
        elif unsafe_rounds := self._find_unsafe_rounds(verification)[0]:
            leavers = [change.key for change in self._removals.values()]
            # A change of the members' disks replaces this set, and so discards the result.
            safe_rounds = verification.safe_rounds
            new_rounds, _ = await self._survey.find_safe_copies(unsafe_rounds, max_age_seconds, excluded_keys=leavers)
            safe_rounds.update(new_rounds)
