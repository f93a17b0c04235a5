"""The leader's plan for a round: who owns chunks, when collection ends, and which updates are merged.

| Part | Job |
|---|---|
| `PlanDraft` | The plan, its phase and the transitions |
| `UpdateCollector` | Which updates are listed, and when the list is sealed |
| `ListPredictor` | Which list the members merge before the seal |
| `WidthAllocator` | Which sites upload narrow updates |
| `SlowMemberHandler` | The owners, and which slow sites to drop |
| `StallMonitor` | New owners or another leader when nothing progresses |
| `MismatchHandler` | When the merge is repeated, and which members are faulty |
| `ListPolicy` | What differs between plain and masked updates |
"""

import math
from collections.abc import Callable, Set

from swarmledger import tuning
from swarmledger.ledger.entry import ExclusionReason, MaskedList, UpdateHeader
from swarmledger.ledger.history import History
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.no_merge import Exclusions, explain_no_merge
from swarmledger.ledger.signing import Key
from swarmledger.planning.code_widths import WidthAllocator
from swarmledger.planning.collection import UpdateCollector
from swarmledger.planning.list_policy import ListPolicy
from swarmledger.planning.member_table import MemberTable
from swarmledger.planning.mismatches import MismatchHandler
from swarmledger.planning.owners import Owners
from swarmledger.planning.plan import Phase, PlanDraft, RoundPlan
from swarmledger.planning.prediction import ListPredictor
from swarmledger.planning.results import find_agreed_model
from swarmledger.planning.slow_members import SlowMemberHandler
from swarmledger.planning.stalls import StallMonitor
from swarmledger.protocol.deadlines import compute_common_lead_seconds
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.messages import Directive
from swarmledger.protocol.reports import TrainerState

_REASON_BY_TRAINER_STATE = {
    TrainerState.TRAINING: ExclusionReason.DEADLINE_MISSED,
    TrainerState.ENDED: ExclusionReason.TRAINING_ENDED,
    TrainerState.LOST: ExclusionReason.TRAINER_LOST,
    TrainerState.REFUSED: ExclusionReason.UPDATE_REFUSED,
}
_SINGLE_REPORT_SECONDS = tuning.MAX_HEARTBEAT_SECONDS / 2


class Planner:
    """Plans one round for one leader. Every group with a listed update has an owner, and the list has `min_updates`.

    A call costs time in proportion to the statuses that changed. Once per tick, and after a change of the updates or
    the candidates, it also reviews all members.
    """

    def __init__(
        self,
        history: History,
        policy: ListPolicy,
        detector: FailureDetector,
        has_address: Callable[[Key], bool],
        is_participant: Callable[[Key], bool],
    ) -> None:
        self._history = history
        self._state = history.state
        self._policy = policy
        self._detector = detector
        self._table = MemberTable(self._state, detector, is_participant)
        self._draft = PlanDraft(self._state, policy.predict_scale())
        last_merge_round = history.last_updates[0].round if history.last_updates else max(0, history.first_round - 1)
        self._collector = UpdateCollector(self._draft, policy, self._table, detector, last_merge_round)
        self._slow_members = SlowMemberHandler(
            self._draft, self._collector, self._table, detector, policy.update_bytes, has_address
        )
        self._mismatches = MismatchHandler(self._draft, self._table)
        self._predictor = ListPredictor(self._draft, self._table, self._collector)
        self._widths = WidthAllocator(self._draft, self._table, self._collector, detector, history.last_updates)
        self._stalls = StallMonitor(self._draft, self._collector, policy, self._table, detector)
        self._next_review_at = -math.inf
        self._next_report_at = -math.inf
        self._frozen_until = -math.inf
        """Until then the list stays as it is."""
        self._reviewed_candidate_count = 0
        self._common_lead_seconds = 0.0
        self._first_failure_at = math.inf
        """When the first member failed that no review has seen."""

    @property
    def plan(self) -> RoundPlan:
        return self._draft.plan

    @property
    def phase(self) -> Phase:
        return self._draft.phase

    @property
    def awaited_keys(self) -> tuple[Key, ...]:
        """The recovering peers for which the deadline was extended."""
        return self._collector.awaited_keys

    @property
    def recovering_keys(self) -> Set[Key]:
        """The members and learners that were downloading a committed model at the last update of the plan."""
        return self._table.recovering

    @property
    def excluded_updates(self) -> tuple[UpdateHeader, ...]:
        return self._collector.excluded_updates

    @property
    def step_count(self) -> int:
        """Counts the sealed lists and the reassignment of a stalled merge. Each member can cause one more list."""
        return min(self._draft.list_count, len(self._state.members)) + self._stalls.has_reassigned_chunks

    def adopt_directive(self, directive: Directive, deadline: float, now: float) -> None:
        """Continue the previous leader's plan, so that the members keep the work that they have done for it."""
        draft = self._draft
        # The scale is set before the clock, because it is no new scale to the sites.
        draft.set_scale(directive.scale or draft.plan.scale)
        draft.now = now
        # The first review awaits the members that have failed with the previous leader, as a later one would.
        self._reviewed_candidate_count = len(self._state.members)
        draft.set_merge_attempt(directive.merge_attempt)
        draft.restart_transfers()
        draft.set_owners(Owners(self._state.members, directive.owner_weights, directive.excluded_owners))
        if directive.updates and (now >= deadline or self._state.settings.close_early):
            self._table.record_changes(now)
            self._collector.adopt_directive(directive)
        elif not self._state.settings.secure_aggregation:
            draft.predict_updates(directive.predicted_updates, directive.max_predicted_distance)

    def adopt_extension(self, awaited_keys: tuple[Key, ...], extended_at: float) -> None:
        self._collector.adopt_extension(awaited_keys, extended_at)

    def set_voter_keys(self, keys: Set[Key]) -> None:
        self._table.voter_keys = keys

    def request_resignation(self, reason: str) -> None:
        self._draft.request_resignation(reason)

    def update_plan(self, deadline: float, now: float) -> RoundPlan:
        draft = self._draft
        if self.phase is Phase.ABANDONED:
            return self.plan
        draft.now = now
        draft.deadline = deadline
        if self._table.record_changes(now):
            self._next_review_at = now
        if draft.decided_list is None and (decided_list := self._history.state.masked_list):
            self._collector.adopt_decision(decided_list)
        results = self._mismatches.select_results()
        draft.propose_merged_model(find_agreed_model(results.values(), self._state.members.majority))
        is_frozen = self._is_awaiting_confirmations() or self._is_list_frozen()
        if self.plan.model is None and now >= self._next_review_at and not is_frozen:
            self._next_review_at = now + self._detector.tick_seconds
            self._review_members()
        if self.phase is Phase.COLLECTING and not is_frozen and self._collector.collect_updates():
            self._slow_members.review_seal()
        if self.phase is Phase.COLLECTING and self._state.is_training:
            self._predictor.update_prediction(self._common_lead_seconds, self._detector.tick_seconds)
        self._report_stall()
        draft.propose_masked_list(self._build_masked_list())
        return self.plan

    def discard_list(self) -> None:
        """Give up a sealed list that no decision has fixed."""
        self._draft.reopen_collection()

    def list_exclusions(self) -> Exclusions:
        """Return the index and the reason of every member whose update is not in the list."""
        listed_keys = {update.signer for update in self.plan.updates}
        keys = enumerate(self._state.members.keys)
        return tuple((index, self.get_exclusion_reason(key)) for index, key in keys if key not in listed_keys)

    def list_faulty_members(self) -> tuple[int, ...]:
        return self._mismatches.list_faulty_members()

    def get_exclusion_reason(self, key: Key) -> ExclusionReason:
        collector = self._collector
        decided_list = self._draft.decided_list
        if decided_list is not None and key in collector.mergeable:
            return ExclusionReason.SUM_UNRECOVERABLE
        if key in collector.outliers:
            return ExclusionReason.OUTLIER
        if self._state.configuration.is_paused:
            return ExclusionReason.PAUSED
        if reason := dict(self.plan.drop_reasons).get(self._state.members.indices[key]):
            return reason
        observation = self._detector.online.get(key)
        if observation is None:
            return ExclusionReason.OFFLINE
        if not observation.status.can_store_model:
            return ExclusionReason.DISK_FULL
        if key in self._table.degraded:
            return ExclusionReason.UPLOAD_TOO_SLOW
        if not observation.status.is_recovered or observation.status.model_round < self._state.round:
            return ExclusionReason.CATCHING_UP
        if observation.status.has_lost_masking_key:
            return ExclusionReason.CATCHING_UP
        if (self.plan.updates or self.plan.commits_base_model) and (reason := collector.get_shortfall_reason(key)):
            return reason
        if key not in self._table.announced:
            return _REASON_BY_TRAINER_STATE[observation.status.trainer_state]
        return ExclusionReason.DEADLINE_MISSED if self.plan.updates else ExclusionReason.NO_MERGE

    def compute_next_weights(self, next_members: MemberSet) -> bytes:
        return self._slow_members.compute_next_weights(next_members)

    def _is_awaiting_confirmations(self) -> bool:
        """After a failure, wait up to a heartbeat interval for other reported ones, so that one plan covers all.

        A single report may stem from a stalled link, and waits only as long as the groups' pings can be apart.
        """
        now, detector = self._draft.now, self._detector
        if self._reviewed_candidate_count <= len(self._table.candidates):
            self._first_failure_at = math.inf
            return False
        self._first_failure_at = min(self._first_failure_at, now)
        if detector.is_failure_unconfirmed:
            return now < self._first_failure_at + detector.heartbeat_seconds
        has_report = self._state.members.group_count > 1 and not detector.reported_keys.isdisjoint(detector.online)
        return has_report and now < self._first_failure_at + min(detector.heartbeat_seconds, _SINGLE_REPORT_SECONDS)

    def _is_list_frozen(self) -> bool:
        """A failed owner without a listed update is replaced at once, because that restarts no merge."""
        if self._draft.now >= self._frozen_until:
            return False
        return not self.plan.updates or any(update.signer not in self._table.announced for update in self.plan.updates)

    def _review_members(self) -> None:
        self._reviewed_candidate_count = len(self._table.candidates)
        if self.phase is not Phase.DECIDED:
            self._collector.select_mergeable_updates()
        self._stalls.check_own_link()
        if self.phase is Phase.COLLECTING:
            self._common_lead_seconds = compute_common_lead_seconds(
                self._state.settings, self._policy.update_bytes, self._detector.online.values()
            )
            self._slow_members.review_collection()
            self._widths.review_collection()
            return
        indices = self._state.members.indices
        progresses = {indices[key]: seen.progress for key, seen in self._detector.online.items() if key in indices}
        sealed = self.plan.updates
        self._slow_members.review_merge(progresses)
        if self.plan.updates != sealed:
            # A mass failure is noticed member by member, and every new list restarts the reduce and the gather.
            self._frozen_until = self._draft.now + min(self._detector.heartbeat_seconds, tuning.MAX_HEARTBEAT_SECONDS)
        if self.plan.masked_list is None:
            self._stalls.check_merge()

    def _report_stall(self) -> None:
        """Renew the report once per heartbeat interval at most, because each one is sent to every member."""
        draft = self._draft
        if not self._collector.is_stalled:
            draft.report_stall(None)
        elif draft.now >= self._next_report_at:
            self._next_report_at = draft.now + self._detector.heartbeat_seconds
            inputs = self._collector.outlier_inputs
            updates = [update for key, update in inputs.items() if key in self._table.announced]
            draft.report_stall(explain_no_merge(self._state, updates, self.list_exclusions()))

    def _build_masked_list(self) -> MaskedList | None:
        if self.phase is not Phase.SEALED or not self._policy.is_decision_due(self._draft, self._table):
            return None
        plan = self.plan
        return MaskedList(plan.updates, self.excluded_updates, plan.scale, plan.owner_weights, plan.excluded_owners)
