"""Whether a merge result can be the merge of a signed list. The leader and each voter apply the same rule."""

import math

from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.settings import StudySettings
from swarmledger.merge.distance import compute_max_distance


class MergeBound:
    """Caches the bound of the last list, because every step asks for it."""

    def __init__(self, settings: StudySettings) -> None:
        self._settings = settings
        self._encodings: tuple[str, str] = settings.compression, settings.compression
        if settings.secure_aggregation:
            self._encodings = "masked", settings.merged_encoding
        self._updates: tuple[UpdateHeader, ...] = ()
        self._max_distance = math.inf

    def get_max_distance(self, updates: tuple[UpdateHeader, ...]) -> float:
        """Return the largest `MergeResult.distance` of a correct merge of `updates`, which must not be empty."""
        if updates is not self._updates:
            pairs = [(update.sample_count, update.distance) for update in updates]
            settings, self._updates = self._settings, updates
            self._max_distance = compute_max_distance(pairs, settings.merge, settings.clip_distance, self._encodings)
        return self._max_distance
