"""The lower weighted median, per coordinate.

Floats: the smallest value whose cumulative sample count is at least half of the total, with -0.0 below +0.0. The
result is the bit pattern of one input. Integers and booleans follow `integers.py`.

A median of group medians is not the median, so there is exactly one partial result: the merged chunk.
"""

from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.layout import ChunkLayout
from swarmledger.merge.rules.integers import create_tallies
from swarmledger.merge.rules.interface import MergeInput
from swarmledger.merge.schema import Buffer

# Bounds the temporary arrays, which take 16 bytes per coordinate and input.
_BLOCK_COORDINATE_COUNT = 1024


class MedianRule:
    def reduce_group(self, layout: ChunkLayout, index: int, inputs: Iterable[MergeInput], base: Buffer) -> bytes:
        chunks, sample_counts = [], []
        for merge_input in inputs:
            chunks.append(layout.view_chunk(index, bytes(merge_input.data)))
            sample_counts.append(merge_input.sample_count)
        weights = np.array(sample_counts, np.int64)
        tallies = create_tallies(layout, index, base)
        merged = []
        for segment_index, segments in enumerate(zip(*chunks, strict=True)):
            if tally := tallies.get(segment_index):
                for values, sample_count in zip(segments, sample_counts, strict=True):
                    tally.add_update(values, sample_count)
                merged.append(tally.compute_result(sum(sample_counts)))
            else:
                merged.append(_merge_segment(np.stack(segments), weights))
        return b"".join(values.tobytes() for values in merged)

    def combine_groups(
        self, layout: ChunkLayout, index: int, partials: Iterable[Buffer], total_sample_count: int, base: Buffer
    ) -> bytes:
        chunks = [bytes(partial) for partial in partials]
        if len(chunks) != 1:
            raise ValueError(f"merge rule median needs exactly 1 group, got {len(chunks)}")
        layout.view_chunk(index, chunks[0])
        return chunks[0]


def _merge_segment(values: NDArray[Any], weights: NDArray[np.int64]) -> NDArray[Any]:
    """Merge `values`, which has one row per input."""
    bits = values.view(f"<i{values.itemsize}")
    block_starts = range(0, bits.shape[1], _BLOCK_COORDINATE_COUNT)
    return np.concatenate(
        [_select_medians(bits[:, start : start + _BLOCK_COORDINATE_COUNT], weights) for start in block_starts]
    )


def _select_medians(bits: NDArray[Any], weights: NDArray[np.int64]) -> NDArray[Any]:
    # Inverting the magnitude of negative floats makes integer order equal float order. Equal keys are equal bit
    # patterns, so the result does not depend on the stability of the sort.
    keys = bits ^ ((bits >> (8 * bits.itemsize - 1)) & np.iinfo(bits.dtype).max)
    order = np.argsort(np.ascontiguousarray(keys.T, np.promote_types(bits.dtype, np.int32)), axis=1)
    median_ranks = np.argmax(np.cumsum(weights[order], axis=1) >= (weights.sum() + 1) // 2, axis=1)
    coordinates = np.arange(bits.shape[1])
    return np.asarray(bits[order[coordinates, median_ranks], coordinates])
