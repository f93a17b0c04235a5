"""A round's plan, its phases, and the transitions between them."""

import enum
import logging
import math
from collections.abc import Collection, Iterable
from typing import NamedTuple

from swarmledger.ledger.entry import ExclusionReason, MaskedList, UpdateHeader
from swarmledger.ledger.no_merge import NoMergeReport
from swarmledger.ledger.state import StudyState
from swarmledger.planning.owners import Owners
from swarmledger.protocol.list_ids import compute_list_id
from swarmledger.protocol.reports import ModelId, PredictedUpdate, compute_attempt_id, compute_plan_id

logger = logging.getLogger(__name__)


class Phase(enum.Enum):
    COLLECTING = enum.auto()
    """No list is sealed. `seal_updates` leads to SEALED."""
    SEALED = enum.auto()
    """The owners merge a list that can still change. `reopen_collection` leads back to COLLECTING."""
    DECIDED = enum.auto()
    """The ledger has fixed the list and the scale, so only the owners change. `adopt_decision` leads here."""
    ABANDONED = enum.auto()
    """The decided list cannot be unmasked, and the round commits its base model. This phase is final."""


class RoundPlan(NamedTuple):
    """`updates` is the sealed list, and `drop_reasons` says by member index why other updates have left it."""

    owner_weights: bytes
    excluded_owners: tuple[int, ...] = ()
    updates: tuple[UpdateHeader, ...] = ()
    drop_reasons: tuple[tuple[int, ExclusionReason], ...] = ()
    model: ModelId | None = None
    """The model to propose. Without `updates` it is the previous one, for a round that only applies changes."""
    commits_base_model: bool = False
    """Whether the round commits `model` even without a change, because no further update can make it mergeable."""
    extended_deadline: float | None = None
    """Set while the round waits for a recovering peer. The next deadline follows it by an interval."""
    resignation_reason: str | None = None
    """Why another member should lead."""
    scale: bytes = b""
    masked_list: MaskedList | None = None
    """With secure aggregation, the list to propose as a decision."""
    stall: NoMergeReport | None = None
    """Set only in the phase COLLECTING, while the round is overdue and has no list that it could merge."""
    predicted_updates: tuple[PredictedUpdate, ...] = ()
    """Set only in the phase COLLECTING. See `planning/prediction.py`."""
    max_predicted_distance: float = 0.0
    merge_attempt: int = 0
    narrow_code_bits: tuple[tuple[int, int], ...] = ()
    refuses_narrow_updates: bool = False


class PlanDraft:
    """The state that the parts of the planner share. Only its methods change `phase`, `plan` and `owners`."""

    def __init__(self, state: StudyState, scale: bytes) -> None:
        self.state = state
        """The state at the start of the ballot."""
        self.phase = Phase.COLLECTING
        self.plan = RoundPlan(state.owner_weights, scale=scale)
        """`plan.updates` is in merge order, and is empty exactly in the phases COLLECTING and ABANDONED."""
        self.owners = Owners(state.members, state.owner_weights)
        """Has the weights and exclusions of `plan`."""
        self.merge_id = b""
        """Identifies `plan.updates` and `plan.scale`. Empty in the phase COLLECTING."""
        self.decided_list: MaskedList | None = None
        """Set exactly in the phases DECIDED and ABANDONED."""
        self.list_count = 0
        self.now = -math.inf
        self.deadline = -math.inf
        self.planned_at = -math.inf
        """When the transfers of the present owners and scale started."""
        self.rescaled_at = -math.inf
        self.progressed_at = -math.inf
        """When the list or the scale last changed, or a member last processed a chunk."""
        self.is_leader_delayed = False
        """Whether the leader's own link is slow, and may be the cause of any lag that it observes."""
        self.lagging_since: dict[int, float] = {}
        """By member index, since when each lagging source has lagged. No time precedes `planned_at`."""

    @property
    def plan_id(self) -> bytes:
        return compute_plan_id(self.merge_id, self.owners.weights, self.owners.excluded)

    @property
    def attempt_id(self) -> bytes:
        """The `merge_id` of the results that the leader may propose."""
        return compute_attempt_id(self.merge_id, self.plan.merge_attempt)

    def set_merge_attempt(self, merge_attempt: int) -> None:
        self.plan = self.plan._replace(merge_attempt=merge_attempt)

    def repeat_merge(self) -> None:
        """Make the owners discard their partial sums and merged chunks. They keep their inputs."""
        self.set_merge_attempt(self.plan.merge_attempt + 1)
        self.list_count += 1
        self.progressed_at = self.now
        self.lagging_since = {}

    def seal_updates(self, updates: Iterable[UpdateHeader]) -> None:
        assert self.phase in (Phase.COLLECTING, Phase.SEALED)
        sealed = tuple(sorted(updates, key=lambda update: self.state.members.get_merge_position(update.signer)))
        assert len(sealed) >= self.state.min_updates
        if sealed != self.plan.updates:
            self._set_list(Phase.SEALED, sealed, self.plan.scale)

    def predict_updates(self, updates: tuple[PredictedUpdate, ...], max_distance: float) -> None:
        assert self.phase is Phase.COLLECTING
        self.plan = self.plan._replace(predicted_updates=updates, max_predicted_distance=max_distance)

    def reopen_collection(self) -> None:
        assert self.phase in (Phase.COLLECTING, Phase.SEALED)
        if self.phase is Phase.SEALED:
            self._set_list(Phase.COLLECTING, (), self.plan.scale)

    def adopt_decision(self, decided_list: MaskedList) -> None:
        assert self.phase in (Phase.COLLECTING, Phase.SEALED)
        self.decided_list = decided_list
        self.lagging_since = {}
        self._set_list(Phase.DECIDED, decided_list.updates, decided_list.scale)

    def abandon_list(self) -> None:
        assert self.phase is Phase.DECIDED
        self.phase = Phase.ABANDONED
        self.plan = self.plan._replace(updates=(), resignation_reason=None)
        self.propose_base_model(is_required=True)

    def restart_transfers(self) -> None:
        self.planned_at = self.now
        self.lagging_since = {}

    def set_owners(self, owners: Owners) -> None:
        if (owners.weights, owners.excluded) != (self.owners.weights, self.owners.excluded):
            self.owners = owners
            self.plan = self.plan._replace(owner_weights=owners.weights, excluded_owners=owners.excluded)
            self.restart_transfers()

    def set_scale(self, scale: bytes) -> None:
        """Make every site encode and upload its update again."""
        assert self.phase in (Phase.COLLECTING, Phase.SEALED)
        self._set_list(self.phase, self.plan.updates, scale)
        self.rescaled_at = self.now
        self.restart_transfers()

    def set_narrow_code_bits(self, narrow_code_bits: tuple[tuple[int, int], ...]) -> None:
        self.plan = self.plan._replace(narrow_code_bits=narrow_code_bits)

    def refuse_narrow_updates(self) -> None:
        """Make their sites upload the 8-bit encodings. This lasts for the rest of the ballot."""
        logger.info("round %d refuses narrow updates, because they exceed the error limit", self.state.round + 1)
        self.reopen_collection()
        self.plan = self.plan._replace(narrow_code_bits=(), refuses_narrow_updates=True, drop_reasons=())
        self.rescaled_at = self.now

    def set_drop_reasons(self, drop_reasons: Collection[tuple[int, ExclusionReason]]) -> None:
        self.plan = self.plan._replace(drop_reasons=tuple(drop_reasons))

    def record_drop(self, index: int, reason: ExclusionReason) -> None:
        self.set_drop_reasons((*self.plan.drop_reasons, (index, reason)))
        name = self.state.members[index].name
        logger.info("round %d excludes %s: %s", self.state.round + 1, name, reason.name.lower())

    def propose_merged_model(self, model: ModelId | None) -> None:
        """Withdraw the base model and the deadline extension, which each call of the planner must confirm again."""
        self.plan = self.plan._replace(model=model, commits_base_model=False, extended_deadline=None)

    def propose_base_model(self, *, is_required: bool) -> None:
        """Unless `is_required`, the leader proposes the base model only together with an approved change."""
        model = ModelId(self.state.model_hash, self.state.manifest_hash)
        self.plan = self.plan._replace(model=model, commits_base_model=is_required)

    def propose_masked_list(self, masked_list: MaskedList | None) -> None:
        self.plan = self.plan._replace(masked_list=masked_list)

    def report_stall(self, report: NoMergeReport | None) -> None:
        self.plan = self.plan._replace(stall=report)

    def extend_deadline(self) -> None:
        self.plan = self.plan._replace(extended_deadline=self.now)

    def request_resignation(self, reason: str) -> None:
        self.plan = self.plan._replace(resignation_reason=reason)

    def _set_list(self, phase: Phase, updates: tuple[UpdateHeader, ...], scale: bytes) -> None:
        self.phase = phase
        self.list_count += bool(updates)
        self.plan = self.plan._replace(
            updates=updates, scale=scale, stall=None, predicted_updates=(), max_predicted_distance=0.0
        )
        self.merge_id = compute_list_id(self.state, updates, scale) if updates else b""
        self.progressed_at = self.now
