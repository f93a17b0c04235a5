"""The leader's plan for a round with secure aggregation.

Until the list is decided it is a plain round's plan, with a scale for the codes. The leader proposes the list once the
round could finish without any one of its sites or owners. From then on only the owners change.
"""

import logging
import math
from collections.abc import Callable, Collection, Container, Iterable

from swarmledger import tuning
from swarmledger.ledger.entry import ExclusionReason, MaskedList, UpdateHeader, compute_merge_id
from swarmledger.ledger.history import History
from swarmledger.ledger.masked_sums import select_summable_updates
from swarmledger.ledger.signing import Key
from swarmledger.masking.ring import RoundRing
from swarmledger.masking.seeds import get_share_threshold
from swarmledger.planning.planner import Planner, RoundPlan
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.messages import Directive, ModelId, compute_plan_id
from swarmledger.protocol.sum_holders import assign_sum_holders, compute_list_plan_id

logger = logging.getLogger(__name__)


class SecurePlanner(Planner):
    """Every group of the list has a sum that may be unmasked. A decided list is merged whole, or not at all."""

    def __init__(
        self, history: History, ring: RoundRing, detector: FailureDetector, has_address: Callable[[Key], bool]
    ) -> None:
        super().__init__(history.state, ring.payload_bytes, detector, has_address, history.departures)
        self.plan = self.plan._replace(scale=ring.predict_scale())
        self._history = history
        self._ring = ring
        self._decided: MaskedList | None = None
        self._is_unrecoverable = False
        self._recoverable_at = self._awaited_at = self._rescaled_at = -math.inf
        self._summable_count = 0
        self._scale_inputs: tuple[list[UpdateHeader], bool] | None = None
        self._awaited_plan_id = b""
        self._unsecured_owners: list[int] = []
        self._owners_secured_at = math.inf

    def adopt_directive(self, directive: Directive, deadline: float, now: float) -> None:
        self.plan = self.plan._replace(scale=directive.scale or self.plan.scale)
        super().adopt_directive(directive, deadline, now)

    def update_plan(self, deadline: float, now: float) -> RoundPlan:
        if self._decided is None and (decided := self._history.state.masked_list):
            self._adopt_list(decided, now)
        if not self._is_unrecoverable:
            super().update_plan(deadline, now)
        if self._is_unrecoverable:
            base = ModelId(self._state.model_hash, self._state.manifest_hash)
            self.plan = self.plan._replace(updates=(), model=base, commits_base_model=True, resignation_reason=None)
        plan, masked = self.plan, None
        if self._decided is None and plan.updates and self._is_list_secured():
            masked = MaskedList(
                plan.updates, self.excluded_updates, plan.scale, plan.owner_weights, plan.excluded_owners
            )
        self.plan = plan._replace(masked_list=masked)
        return self.plan

    def get_exclusion_reason(self, key: Key) -> ExclusionReason:
        if self._decided is not None and key in self._mergeable:
            return ExclusionReason.SUM_UNRECOVERABLE
        reason = super().get_exclusion_reason(key)
        is_unexplained = reason in (ExclusionReason.DEADLINE_MISSED, ExclusionReason.NO_MERGE)
        if is_unexplained and key in self._outlier_inputs and (self.plan.updates or self.plan.commits_base_model):
            if any(earlier.is_repeated for earlier in self._outlier_inputs[key].earlier_sums):
                return ExclusionReason.REPEATED_UPDATE
            if self._members.get_group_index(key) not in self._list_groups():
                return ExclusionReason.TOO_FEW_UPDATES
        return reason

    def _list_groups(self) -> dict[int, list[UpdateHeader]]:
        groups: dict[int, list[UpdateHeader]] = {}
        for update in (self._decided or self.plan).updates:
            groups.setdefault(self._members.get_group_index(update.signer), []).append(update)
        return groups

    def _adopt_list(self, decided: MaskedList, now: float) -> None:
        self._decided, self._progressed_at, self._recoverable_at, self._late_since = decided, now, now, {}
        self._mergeable = {update.signer: update for update in decided.updates}
        self._outlier_inputs = self._mergeable | {update.signer: update for update in decided.excluded_updates}
        self._outliers = self._state.find_outliers(self._outlier_inputs.values())
        self._merge_id = compute_merge_id(self._state.entry_hash, decided.updates, decided.scale)
        self.plan = self.plan._replace(updates=decided.updates, scale=decided.scale)

    def _select_mergeable_updates(self) -> None:
        if self._decided is None:
            super()._select_mergeable_updates()
            self._summable_count = len(select_summable_updates(self._members, self._mergeable.values()))
            if not self.plan.updates:
                self._update_scale(self._mergeable.values())

    def _count_mergeable_updates(self) -> int:
        return self._summable_count

    def _collect_updates(self) -> None:
        """Updates that are enough in number, but not in one group, wait for the sites that can still announce."""
        super()._collect_updates()
        if self.plan.commits_base_model and self._table.expected and self._can_merge(len(self._mergeable)):
            self.plan = self.plan._replace(commits_base_model=False)

    def _seal_updates(self, updates: Iterable[UpdateHeader]) -> None:
        summable = select_summable_updates(self._members, updates)
        super()._seal_updates(summable if len(summable) >= self._state.min_updates else ())
        self._update_scale(self.plan.updates)

    def _update_scale(self, updates: Collection[UpdateHeader]) -> None:
        """A new scale makes every site upload again, like new owners."""
        is_final = bool(self.plan.updates)
        if not updates or (list(updates), is_final) == self._scale_inputs:
            return
        self._scale_inputs = list(updates), is_final
        if (scale := self._ring.select_scale(self.plan.scale, updates, is_final=is_final)) != self.plan.scale:
            logger.info("round %d takes a new scale from %d updates", self._state.round + 1, len(updates))
            self.plan, self._progressed_at = self.plan._replace(scale=scale), self._now
            self._planned_at, self._delivered, self._late_since = self._now, set(), {}
            self._rescaled_at = self._now
            if self.plan.updates:
                self._merge_id = compute_merge_id(self._state.entry_hash, self.plan.updates, scale)

    def _get_upload_deadline(self, key: Key) -> float:
        """A site gets back the upload time that a new scale has cost it, or the slowest sites would be dropped."""
        lost_seconds = self._rescaled_at - self._table.announced_at.get(key, self._now)
        return self._deadline + min(max(0, lost_seconds), self._state.settings.round_interval_seconds)

    def _drop_lost_updates(self) -> None:
        if self._decided is None:
            super()._drop_lost_updates()

    def _drop_slow_sites(self, keys: Container[Key]) -> None:
        kept = select_summable_updates(self._members, self._list_updates_without(keys))
        if self._decided is None and len(kept) >= self._state.min_updates:
            super()._drop_slow_sites(keys)

    def _is_secured(self, key: Key, plan_id: bytes) -> bool:
        observation = self._detector.online.get(key)
        return observation is not None and observation.status.stored_plan_id == plan_id

    def _is_list_secured(self) -> bool:
        """Return whether all owners hold their sums and shares, and enough members hold shares to outlive one more.

        The other members get one failure timeout for that, since the round needs them only after a failure.
        """
        members, plan, group_count = self._members, self.plan, self._members.group_count
        plan_id = compute_plan_id(self._merge_id, plan.owner_weights, plan.excluded_owners)
        if plan_id != self._awaited_plan_id:
            groups = self._list_groups()
            self._unsecured_owners = [index for index in self._owners.indices if index % group_count in groups]
            self._awaited_plan_id, self._owners_secured_at = plan_id, math.inf
        while self._unsecured_owners and self._is_secured(members.keys[self._unsecured_owners[-1]], plan_id):
            self._unsecured_owners.pop()
        if self._unsecured_owners:
            return False
        self._owners_secured_at = min(self._owners_secured_at, self._now)
        is_overdue = self._now > self._owners_secured_at + self._detector.timeout_seconds
        for group_index, updates in self._list_groups().items():
            group = members.get_group(group_index)
            secured_keys = {key for key in group if self._is_secured(key, plan_id)}
            holders = assign_sum_holders(members, group_index, plan.owner_weights, plan.excluded_owners, updates)
            if not holders or not secured_keys.issuperset(holders):
                return False
            expected_count = min(len(self._table.candidates.intersection(group)), get_share_threshold(len(group)) + 1)
            is_complete = len(secured_keys) >= expected_count and all(map(secured_keys.issuperset, holders.values()))
            if not (is_complete or is_overdue):
                return False
        return True

    def _check_progress(self, processed_chunk_count: int) -> None:
        """Other owners or another leader cannot help a decided list that the online members cannot unmask."""
        now, decided = self._now, self._decided
        if decided is None or self._is_recoverable(decided, set()):
            self._recoverable_at = now
            return super()._check_progress(processed_chunk_count)
        if processed_chunk_count != self._processed_chunk_count:
            self._processed_chunk_count, self._recoverable_at = processed_chunk_count, now
        self._progressed_at, wait_seconds = now, tuning.ROUND_STALL_TIMEOUTS * self._detector.timeout_seconds
        if self._is_recoverable(decided, {key for key in self._members.keys if key not in self._detector.online}):
            interval_seconds = self._state.settings.round_interval_seconds
            wait_seconds = max(wait_seconds, min(interval_seconds, tuning.MAX_SUM_WAIT_SECONDS))
            self._awaited_at = now
        elif self._awaited_at > self._recoverable_at:
            # A member that has just returned needs time to report what it has restored.
            self._recoverable_at = now
        if now - self._recoverable_at > wait_seconds:
            logger.warning("the masked sum of round %d is unrecoverable", self._state.round + 1)
            self._is_unrecoverable = True

    def _is_recoverable(self, decided: MaskedList, assumed_keys: set[Key]) -> bool:
        """Return whether each group has all of its sites, or else enough shares and a copy of every masked sum.

        The members in `assumed_keys` count as online, with all that they held at the decision.
        """
        members, plan_id = self._members, compute_list_plan_id(self._state.entry_hash, decided)
        for group_index, updates in self._list_groups().items():
            group, announced = members.get_group(group_index), self._table.announced
            secured_keys = {key for key in group if key in assumed_keys or self._is_secured(key, plan_id)}
            holders = assign_sum_holders(members, group_index, decided.owner_weights, decided.excluded_owners, updates)
            has_sites = all(item.signer in assumed_keys or announced.get(item.signer) == item for item in updates)
            has_copies = len(secured_keys) >= get_share_threshold(len(group))
            has_copies &= not any(map(secured_keys.isdisjoint, holders.values()))
            has_owner = any(key in assumed_keys or key in self._table.candidates for key in group)
            if not (has_owner and (has_sites or has_copies)):
                return False
        return True
