"""The list that the leader expects to seal. The members merge it at once, and only the proposal waits for the seal.

| The list is predicted when | The merge then overlaps |
|---|---|
| Every site that trains has announced an update | The slowest submission, and the time until the deadline |
| Every punctual site has begun to submit | The uploads, and the wait for the stragglers |

A predicted merge reveals no sum that the contribution rule would refuse. Its *known* updates satisfy the rule by
themselves, and the owners add no part of an unsigned one that would make those negligible. An update is known once it
is signed, or has announced the distance of its first part, which the rest can only increase. So the merge of a large
model and the SHA-256 of its result run beside the SHA-256 of the updates. See journal/groups.md and large-models.md.

With secure aggregation the members only add, copy and save masked sums, which reveal nothing until their list is
decided. So that prediction needs no signed update, and the copies travel beside the whole scatter.
"""

import math

from msgspec.structs import replace

from swarmledger.ledger.contributions import Selection
from swarmledger.ledger.entry import UpdateHeader
from swarmledger.planning.collection import UpdateCollector
from swarmledger.planning.member_table import MemberTable
from swarmledger.planning.plan import PlanDraft
from swarmledger.protocol.deadlines import get_margin_seconds
from swarmledger.protocol.list_ids import compute_step_scales
from swarmledger.protocol.reports import PredictedUpdate

# The members keep the masked sums of a wrong prediction, because a successor may still decide it.
_MAX_MASKED_PREDICTION_COUNT = 2
# Before the margin.
_MAX_EARLY_MASKED_PREDICTION_COUNT = 1
# A punctual site has announced its update after this part of the common lead time, or after the maximum delay.
_PUNCTUAL_DELAY_FRACTION = 0.1
_MAX_PUNCTUAL_DELAY_SECONDS = 1.0


class ListPredictor:
    """Serves one planner."""

    def __init__(self, draft: PlanDraft, table: MemberTable, collector: UpdateCollector) -> None:
        self._collector = collector
        self._draft = draft
        self._table = table
        self._state = draft.state
        self._prediction_count = 0
        self._expected_updates: tuple[PredictedUpdate, ...] = ()
        self._changed_at = -math.inf
        """When `_expected_updates` last changed."""
        self._selection: Selection | None = None
        self._known_updates: list[UpdateHeader] = []
        self._streaming_version = -1

    def update_prediction(self, common_lead_seconds: float, settle_seconds: float) -> None:
        """Call while the round collects.

        A wrong prediction costs traffic and processor time, but the next merge starts no later than it would without.
        So the second one waits until the list was the same for `settle_seconds`, and each further one twice as long.
        """
        draft = self._draft
        table = self._table
        selection = self._collector.selection
        delay_seconds = min(_PUNCTUAL_DELAY_FRACTION * common_lead_seconds, _MAX_PUNCTUAL_DELAY_SECONDS)
        margin_seconds = max(get_margin_seconds(self._state.settings), common_lead_seconds - delay_seconds)
        is_in_margin = draft.now >= draft.deadline - margin_seconds
        is_masked = self._state.settings.secure_aggregation
        if (is_masked and not draft.plan.scale) or not (is_in_margin or table.streaming.keys() >= table.training):
            return
        if selection is not self._selection or table.streaming_version != self._streaming_version:
            self._selection = selection
            self._streaming_version = table.streaming_version
            self._known_updates = self._list_known_updates(selection)
            if (updates := self._list_expected_updates(self._known_updates)) != self._expected_updates:
                self._expected_updates = updates
                self._changed_at = draft.now
                draft.predict_updates((), 0.0)
        is_settled = draft.now >= self._changed_at + 2**self._prediction_count // 2 * settle_seconds
        is_new = bool(self._expected_updates) and not draft.plan.predicted_updates
        max_masked_count = _MAX_MASKED_PREDICTION_COUNT if is_in_margin else _MAX_EARLY_MASKED_PREDICTION_COUNT
        if is_new and is_settled and not (is_masked and self._prediction_count >= max_masked_count):
            self._prediction_count += 1
            draft.predict_updates(self._expected_updates, self._compute_max_distance(self._known_updates))

    def _list_known_updates(self, selection: Selection) -> list[UpdateHeader]:
        """Return those that the contribution rule accepts. A streaming one has the distance of its first part."""
        state = self._state
        partial_updates = []
        for key, item in self._table.streaming.items():
            if 0 < (distance := item.min_matrix_distance) < math.inf:
                update = PredictedUpdate(state.members.indices[key], item.update_id, item.sample_count, distance)
                header = update.create_header(state.members, state.round + 1)
                partial_updates.append(replace(header, matrix_distance=distance))
        if not partial_updates:
            return selection.updates
        signed_updates = [item for key, item in self._collector.mergeable.items() if key not in self._table.streaming]
        return state.contribution_rule.select_updates([*signed_updates, *partial_updates]).updates

    def _compute_max_distance(self, known_updates: list[UpdateHeader]) -> float:
        """Return the least `matrix_distance` of an unsigned update at which too few known ones contribute."""
        if not self._table.streaming or self._state.settings.secure_aggregation:
            return math.inf
        distances = sorted((update.matrix_distance for update in known_updates), reverse=True)
        distance = distances[self._state.min_updates - 1]
        return distance and distance * (self._state.settings.max_distance_ratio or math.inf)

    def _list_expected_updates(self, known_updates: list[UpdateHeader]) -> tuple[PredictedUpdate, ...]:
        """Return `known_updates` and those that are arriving from their trainers, or () if that cannot be merged."""
        state = self._state
        streaming = self._table.streaming
        needs_distances = state.settings.merge == "clipped_mean"
        if streaming and needs_distances:
            return ()
        # The contribution rule can judge the signed updates of a secure round only once enough of them exist.
        is_rule_deferred = bool(streaming) and state.settings.secure_aggregation
        if not is_rule_deferred and not self._is_mergeable(known_updates):
            return ()
        updates = {
            item.signer: (item.update_id, item.sample_count, item.distance if needs_distances else 0.0)
            for item in (self._table.announced.values() if is_rule_deferred else known_updates)
        }
        updates |= {key: (item.update_id, item.sample_count, 0.0) for key, item in streaming.items()}
        if len(updates) < state.min_updates:
            return ()
        keys = sorted(updates, key=state.members.get_merge_position)
        return tuple(PredictedUpdate(state.members.indices[key], *updates[key]) for key in keys)

    def _is_mergeable(self, known_updates: list[UpdateHeader]) -> bool:
        """An unsigned update is assumed to be as far as a typical known one. Its sample count is known."""
        if not known_updates or not self._compute_max_distance(known_updates):
            return False
        signed_updates = [update for update in known_updates if update.signature]
        updates = sorted(signed_updates or known_updates, key=lambda update: update.distance)
        unsigned_updates = [
            replace(updates[len(updates) // 2], signer=key, update_id=item.update_id, sample_count=item.sample_count)
            for key, item in self._table.streaming.items()
        ]
        if compute_step_scales(self._state, signed_updates + unsigned_updates):
            return False
        return not (unsigned_updates and self._state.find_outliers(signed_updates + unsigned_updates))
