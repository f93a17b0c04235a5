"""The list of a round with secure aggregation.

Until the list is decided the plan is a plain round's, with a scale for the codes. The leader proposes the list once the
round could finish without any one of its sites or owners. From then on only the owners change.
"""

import math
from collections.abc import Collection, Iterable

from swarmledger import tuning
from swarmledger.ledger.entry import MaskedList, UpdateHeader
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.masking.ring import RoundRing
from swarmledger.masking.seeds import get_share_threshold
from swarmledger.planning.list_policy import Recovery
from swarmledger.planning.member_table import MemberTable
from swarmledger.planning.plan import PlanDraft
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.sum_holders import assign_sum_holders, compute_list_plan_id


class MaskedListPolicy:
    """A decided list is merged whole, or not at all."""

    def __init__(self, state: StudyState, ring: RoundRing, detector: FailureDetector) -> None:
        self.update_bytes = ring.codec.payload_bytes
        self._state = state
        self._members = state.members
        self._ring = ring
        self._detector = detector
        self._scale_inputs: tuple[list[UpdateHeader], bool] | None = None
        self._awaited_plan_id = b""
        self._pending_owners: list[int] = []
        """The owners that may not have stored the sums and shares of `_awaited_plan_id` yet."""
        self._owners_stored_at = math.inf
        self._recoverable_at: float | None = None
        """When the decided list was last recoverable, or its merge last progressed."""
        self._holders_awaited_at = -math.inf
        """When only offline members last kept the decided list from being recoverable."""

    def predict_scale(self) -> bytes:
        return self._ring.predict_scale()

    def select_scale(
        self, scale: bytes, updates: Collection[UpdateHeader], table: MemberTable, *, is_final: bool
    ) -> bytes:
        if not updates or (list(updates), is_final) == self._scale_inputs:
            return scale
        self._scale_inputs = list(updates), is_final
        counts = {key: announcement.sample_count for key, announcement in table.streaming.items()}
        pending_counts = counts if is_final or table.training <= counts.keys() else None
        return self._ring.select_scale(scale, updates, is_final=is_final, pending_counts=pending_counts)

    def is_decision_due(self, draft: PlanDraft, table: MemberTable) -> bool:
        """Return whether all owners hold their sums and shares, and enough members hold shares to outlive one more.

        The other members get one failure timeout for that, since the round needs them only after a failure.
        """
        members = self._members
        plan = draft.plan
        plan_id = draft.plan_id
        if plan_id != self._awaited_plan_id:
            groups = self._group_updates(plan.updates)
            self._pending_owners = [index for index in draft.owners.indices if index % members.group_count in groups]
            self._awaited_plan_id = plan_id
            self._owners_stored_at = math.inf
        while self._pending_owners and self._has_stored_plan(members.keys[self._pending_owners[-1]], plan_id):
            self._pending_owners.pop()
        if self._pending_owners:
            return False
        self._owners_stored_at = min(self._owners_stored_at, draft.now)
        has_timed_out = draft.now > self._owners_stored_at + self._detector.timeout_seconds
        for group_index, updates in self._group_updates(plan.updates).items():
            group = members.get_group(group_index)
            stored_keys = {key for key in group if self._has_stored_plan(key, plan_id)}
            holders = assign_sum_holders(members, group_index, plan.owner_weights, plan.excluded_owners, updates)
            if not holders or not stored_keys.issuperset(holders):
                return False
            # A site that has failed unnoticed still seems to announce its update, but never reports this plan.
            live_keys = stored_keys | (table.announced.keys() - table.storing)
            has_sites = all(table.announced.get(item.signer) == item and item.signer in live_keys for item in updates)
            if not has_sites and len(stored_keys) < get_share_threshold(len(group)):
                return False
            expected_count = min(len(table.candidates.intersection(group)), get_share_threshold(len(group)) + 1)
            is_complete = len(stored_keys) >= expected_count and all(map(stored_keys.issuperset, holders.values()))
            if not (is_complete or has_timed_out):
                return False
        return True

    def can_merge_without_site(self, key: Key, table: MemberTable) -> bool:
        group = self._members.get_group(self._members.get_group_index(key))
        return len(table.storing.intersection(group)) >= get_share_threshold(len(group))

    def assess_recovery(self, draft: PlanDraft, table: MemberTable, *, has_progressed: bool) -> Recovery:
        now = draft.now
        decided_list = draft.decided_list
        if decided_list is None:
            return Recovery.POSSIBLE
        if self._is_recoverable(decided_list, table, set()):
            self._recoverable_at = now
            return Recovery.POSSIBLE
        if has_progressed or self._recoverable_at is None:
            self._recoverable_at = now
        wait_seconds = tuning.ROUND_STALL_TIMEOUTS * self._detector.timeout_seconds
        offline_keys = {key for key in self._members.keys if key not in self._detector.online}
        if self._is_recoverable(decided_list, table, offline_keys):
            interval_seconds = self._state.settings.round_interval_seconds
            wait_seconds = max(wait_seconds, min(interval_seconds, tuning.MAX_SUM_WAIT_SECONDS))
            self._holders_awaited_at = now
        elif self._holders_awaited_at > self._recoverable_at:
            # A member that has just returned needs time to report what it has restored.
            self._recoverable_at = now
        return Recovery.IMPOSSIBLE if now - self._recoverable_at > wait_seconds else Recovery.AWAITED

    def _group_updates(self, updates: Iterable[UpdateHeader]) -> dict[int, list[UpdateHeader]]:
        groups: dict[int, list[UpdateHeader]] = {}
        for update in updates:
            groups.setdefault(self._members.get_group_index(update.signer), []).append(update)
        return groups

    def _has_stored_plan(self, key: Key, plan_id: bytes) -> bool:
        observation = self._detector.online.get(key)
        return observation is not None and observation.status.stored_plan_id == plan_id

    def _is_recoverable(self, decided: MaskedList, table: MemberTable, assumed_keys: set[Key]) -> bool:
        """Return whether each group has all of its sites, or else enough shares and a copy of every masked sum.

        The members in `assumed_keys` count as online, with all that they held at the decision.
        """
        members = self._members
        plan_id = compute_list_plan_id(self._state.entry_hash, decided)
        for group_index, updates in self._group_updates(decided.updates).items():
            group = members.get_group(group_index)
            stored_keys = {key for key in group if key in assumed_keys or self._has_stored_plan(key, plan_id)}
            holders = assign_sum_holders(members, group_index, decided.owner_weights, decided.excluded_owners, updates)
            has_sites = all(item.signer in assumed_keys or table.announced.get(item.signer) == item for item in updates)
            has_copies = len(stored_keys) >= get_share_threshold(len(group))
            has_copies &= not any(map(stored_keys.isdisjoint, holders.values()))
            has_owner = any(key in assumed_keys or key in table.candidates for key in group)
            if not (has_owner and (has_sites or has_copies)):
                return False
        return True
