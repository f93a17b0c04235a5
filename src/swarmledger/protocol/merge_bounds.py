"""Whether a merge result can be the merge of a signed list. The leader and each voter apply the same rule."""

import math

from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.update_weights import apply_weight_limits
from swarmledger.merge.distance import compute_max_distance


class MergeBound:
    """Caches the bound of the last list, because every step asks for it."""

    def __init__(self, state: StudyState) -> None:
        self._settings = state.settings
        self._rule = state.contribution_rule
        self._updates: tuple[UpdateHeader, ...] = ()
        self._max_distance = math.inf

    def get_max_distance(self, updates: tuple[UpdateHeader, ...]) -> float:
        """Return the largest `MergeResult.distance` of a correct merge of `updates`, which must not be empty."""
        if updates is not self._updates:
            settings, self._updates = self._settings, updates
            terms = [
                (
                    item.sample_count,
                    item.distance,
                    f"int{item.code_bits}" if item.code_bits else settings.update_encoding,
                )
                for item in apply_weight_limits(updates, self._rule.compute_weight_limits(updates))
            ]
            self._max_distance = compute_max_distance(
                terms, settings.merge, settings.clip_distance, settings.merged_encoding
            )
        return self._max_distance
