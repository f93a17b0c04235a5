"""Integers and booleans under every merge rule.

An element keeps its base value unless more than half of the updates change it. It then takes the largest changed
value. So a few sites cannot alter an index or a mask, and a change that most sites make alike arrives intact.
Every update counts as changing a counter, which therefore takes the maximum.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.layout import ChunkLayout
from swarmledger.merge.schema import FLOAT_DTYPES, Buffer


class IntegerTally:
    """The updates of one segment so far. Its `arrays` are a partial result."""

    def __init__(self, base: NDArray[Any], counter_indices: list[int]) -> None:
        self._base = base
        self._counter_indices = counter_indices
        self._maxima = np.full_like(base, np.iinfo(base.dtype).min if base.dtype.kind == "i" else 0)
        self._margins = np.zeros(len(base), np.int16)
        """The number of updates that changed each element, minus the number that did not."""
        self.arrays = [self._maxima, self._margins]

    def add_update(self, values: NDArray[Any], sample_count: int) -> None:
        is_changed = values != self._base
        is_changed[self._counter_indices] = True
        np.maximum(self._maxima, values, out=self._maxima, where=is_changed)
        self._margins += 2 * is_changed.view(np.int8) - 1

    def add_partial(self, arrays: list[NDArray[Any]]) -> None:
        maxima, margins = arrays
        np.maximum(self._maxima, maxima, out=self._maxima)
        self._margins += margins

    def compute_result(self, total_sample_count: int) -> NDArray[Any]:
        return np.where(self._margins > 0, self._maxima, self._base)


def create_tallies(layout: ChunkLayout, index: int, base: Buffer) -> dict[int, IntegerTally]:
    """Return an empty tally for each integer or boolean segment of a chunk, by the segment's index."""
    return {
        segment_index: IntegerTally(values, layout.find_counters(index) if values.dtype == np.int64 else [])
        for segment_index, values in enumerate(layout.view_chunk(index, base))
        if values.dtype not in FLOAT_DTYPES
    }
