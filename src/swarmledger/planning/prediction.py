"""The list that the leader expects to seal. The members merge it at once, and only the proposal waits for the seal.

| The list is predicted when | The merge then overlaps |
|---|---|
| Every site that trains has announced an update | The slowest submission, and the time until the deadline |
| The sites' margin before the deadline has begun | The wait for the stragglers |

A predicted merge reveals no sum that the contribution rule would refuse. Its signed updates satisfy the rule by
themselves, and the owners add no part of an unsigned one that would make those negligible. See journal/groups.md.

With secure aggregation the members only add, copy and save masked sums, which reveal nothing until their list is
decided. So that prediction needs no signed update, and the copies travel beside the whole scatter.
"""

import math

from msgspec.structs import replace

from swarmledger.ledger.contributions import Selection
from swarmledger.planning.member_table import MemberTable
from swarmledger.planning.plan import PlanDraft
from swarmledger.protocol.deadlines import get_margin_seconds
from swarmledger.protocol.messages import PredictedUpdate

# A wrong prediction costs every member up to one gather.
_MAX_PREDICTION_COUNT = 2
# Before the margin. The members keep the masked sums of a wrong prediction, because a successor may still decide it.
_MAX_EARLY_MASKED_PREDICTION_COUNT = 1


class ListPredictor:
    """Serves one planner."""

    def __init__(self, draft: PlanDraft, table: MemberTable) -> None:
        self._draft = draft
        self._table = table
        self._state = draft.state
        self._prediction_count = 0
        self._expected_updates: tuple[PredictedUpdate, ...] = ()
        self._changed_at = -math.inf
        """When `_expected_updates` last changed."""
        self._selection: Selection | None = None
        self._streaming_version = -1

    def update_prediction(self, selection: Selection, settle_seconds: float) -> None:
        """Call while the round collects. A second prediction waits until the list was the same for `settle_seconds`."""
        draft = self._draft
        table = self._table
        is_in_margin = draft.now >= draft.deadline - get_margin_seconds(self._state.settings)
        is_masked = self._state.settings.secure_aggregation
        if (is_masked and not draft.plan.scale) or not (is_in_margin or table.streaming.keys() >= table.training):
            return
        if selection is not self._selection or table.streaming_version != self._streaming_version:
            self._selection = selection
            self._streaming_version = table.streaming_version
            if (updates := self._list_expected_updates(selection)) != self._expected_updates:
                self._expected_updates = updates
                self._changed_at = draft.now
                draft.predict_updates((), 0.0)
        is_settled = not self._prediction_count or draft.now >= self._changed_at + settle_seconds
        is_new = bool(self._expected_updates) and not draft.plan.predicted_updates
        max_count = _MAX_EARLY_MASKED_PREDICTION_COUNT if is_masked and not is_in_margin else _MAX_PREDICTION_COUNT
        if is_new and is_settled and self._prediction_count < max_count:
            self._prediction_count += 1
            draft.predict_updates(self._expected_updates, self._compute_max_distance(selection))

    def _compute_max_distance(self, selection: Selection) -> float:
        """Return the least `matrix_distance` of an unsigned update at which too few signed ones contribute."""
        if not self._table.streaming or self._state.settings.secure_aggregation:
            return math.inf
        distances = sorted((update.matrix_distance for update in selection.updates), reverse=True)
        distance = distances[self._state.min_updates - 1]
        return distance and distance * (self._state.settings.max_distance_ratio or math.inf)

    def _list_expected_updates(self, selection: Selection) -> tuple[PredictedUpdate, ...]:
        """Return `selection` and the updates that are arriving from their trainers, or () if that cannot be merged."""
        state = self._state
        streaming = self._table.streaming
        needs_distances = state.settings.merge == "clipped_mean"
        if streaming and needs_distances:
            return ()
        # The contribution rule can judge the signed updates of a secure round only once enough of them exist.
        is_rule_deferred = bool(streaming) and state.settings.secure_aggregation
        if not is_rule_deferred and not self._is_mergeable(selection):
            return ()
        updates = {
            item.signer: (item.update_id, item.sample_count, item.distance if needs_distances else 0.0)
            for item in (self._table.announced.values() if is_rule_deferred else selection.updates)
        }
        updates |= {key: (item.update_id, item.sample_count, 0.0) for key, item in streaming.items()}
        if len(updates) < state.min_updates:
            return ()
        keys = sorted(updates, key=state.members.get_merge_position)
        return tuple(PredictedUpdate(state.members.indices[key], *updates[key]) for key in keys)

    def _is_mergeable(self, selection: Selection) -> bool:
        """An unsigned update is assumed to be as far as a typical signed one. Its sample count is known."""
        if not selection.updates or not self._compute_max_distance(selection):
            return False
        typical = sorted(selection.updates, key=lambda update: update.distance)[len(selection.updates) // 2]
        unsigned_updates = [
            replace(typical, signer=key, update_id=item.update_id, sample_count=item.sample_count)
            for key, item in self._table.streaming.items()
        ]
        return not (unsigned_updates and self._state.find_outliers(selection.updates + unsigned_updates))
