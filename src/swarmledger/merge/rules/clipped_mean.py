"""The weighted mean of updates whose distance from the base model is limited to `clip_distance`.

The distance spans the whole model, so the submitting peer computes it and signs it. The merge uses that recorded
number, and therefore does not depend on the order in which it was summed.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.layout import ChunkLayout
from swarmledger.merge.rules.interface import MergeInput
from swarmledger.merge.rules.mean import MeanRule
from swarmledger.merge.schema import FLOAT_DTYPES, Buffer
from swarmledger.merge.validation import compute_magnitude_limit, limit_squared_distance


class ClippedMeanRule(MeanRule):
    def __init__(self, clip_distance: float) -> None:
        self.clip_distance = clip_distance

    def compute_scale(self, distance: float) -> float | None:
        return None if distance <= self.clip_distance else self.clip_distance / distance

    def _load_input(self, layout: ChunkLayout, index: int, merge_input: MergeInput, base: Buffer) -> list[NDArray[Any]]:
        segments = layout.view_chunk(index, merge_input.data)
        if (scale := self.compute_scale(merge_input.distance)) is None:
            return segments
        return [
            _scale_step(values, base_values, scale, merge_input.sample_count)
            if values.dtype in FLOAT_DTYPES
            else values
            for values, base_values in zip(segments, layout.view_chunk(index, base), strict=True)
        ]


def compute_squared_distance(layout: ChunkLayout, index: int, data: Buffer, base: Buffer) -> float:
    """Return one chunk's share of the squared distance, over floats only. `math.fsum` of the shares never raises."""
    total = 0.0
    with np.errstate(all="ignore"):
        for values, base_values in zip(layout.view_chunk(index, data), layout.view_chunk(index, base), strict=True):
            if values.dtype in FLOAT_DTYPES:
                step = np.subtract(values, base_values, dtype=np.float64)
                total += float(np.square(step, out=step).sum())
    return limit_squared_distance(total)


def _scale_step(values: NDArray[Any], base_values: NDArray[Any], scale: float, sample_count: int) -> NDArray[Any]:
    result: NDArray[np.float64] = np.subtract(values, base_values, dtype=np.float64)
    result *= scale
    result += base_values
    if values.dtype == np.float64:
        # The base was validated under other sample counts, so it can exceed this update's limit.
        limit = compute_magnitude_limit(sample_count)
        np.clip(result, -limit, limit, out=result)
    return result
