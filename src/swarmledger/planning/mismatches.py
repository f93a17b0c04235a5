"""Repeats a merge that a faulty member may have changed, with the same list and without that member's chunks."""

import logging
import math

from swarmledger.ledger.signing import Key
from swarmledger.planning.member_table import MemberTable
from swarmledger.planning.plan import Phase, PlanDraft
from swarmledger.protocol.merge_bounds import MergeBound
from swarmledger.protocol.reports import MergeResult

logger = logging.getLogger(__name__)

# One report of an impossible model may be the reporter's own fault.
_MIN_REPORT_COUNT = 2
# If other owners merge an impossible model this often, a masked upload is the cause.
_MAX_DECIDED_ATTEMPT_COUNT = 4


class MismatchHandler:
    """Serves one planner."""

    def __init__(self, draft: PlanDraft, table: MemberTable) -> None:
        self._draft = draft
        self._table = table
        self._members = draft.state.members
        self._faulty_keys: set[Key] = set()
        self._accused_indices: set[int] = set()
        """The owners whose chunks made a model impossible."""
        self._bound = MergeBound(draft.state)

    def list_faulty_members(self) -> tuple[int, ...]:
        """Return the entry's `faulty_members`."""
        indices = {self._members.indices[key] for key in self._table.mismatched}
        return tuple(sorted(indices | self._accused_indices))

    def select_results(self) -> dict[Key, MergeResult]:
        """Start the next attempt if it is due, and return the results that the leader may propose."""
        draft, table = self._draft, self._table
        if table.faulty - self._faulty_keys and (draft.plan.updates or draft.plan.predicted_updates):
            draft.repeat_merge()
        self._faulty_keys = set(table.faulty)
        if not draft.plan.updates:
            return {}
        max_distance = self._bound.get_max_distance(draft.plan.updates)
        attempt_id = draft.attempt_id
        results = {key: result for key, result in table.results.items() if result.merge_id == attempt_id}
        impossible = {key: result for key, result in results.items() if not result.is_within(max_distance)}
        if len(impossible) >= min(_MIN_REPORT_COUNT, self._members.majority):
            self._reject_model(next(iter(impossible.values())))
            return {}
        return {key: result for key, result in results.items() if key not in impossible}

    def _reject_model(self, result: MergeResult) -> None:
        draft, index = self._draft, result.farthest_owner
        logger.warning(
            "the merged model of round %d is at the distance %s from its base, expected at most %.6g",
            draft.state.round + 1,
            math.inf if result.distance is None else result.distance,
            self._bound.get_max_distance(draft.plan.updates),
        )
        if draft.phase is Phase.DECIDED and draft.plan.merge_attempt + 1 >= _MAX_DECIDED_ATTEMPT_COUNT:
            self._accused_indices.clear()
            draft.abandon_list()
            return
        group_count = self._members.group_count
        # With several groups, the error may be in another group's partial sum.
        if group_count == 1:
            self._accused_indices.add(index)
        if index in draft.owners.indices and draft.owners.group_counts[index % group_count] > 1:
            draft.set_owners(draft.owners.exclude_owners([index]))
        draft.repeat_merge()
