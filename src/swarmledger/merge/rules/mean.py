"""The weighted mean.

Floats: starting from +0.0, add `float64(sample_count) * float64(value)` in input order, add the groups' sums in group
order, divide by the total sample count and round once. Each step is a separate element-wise IEEE 754 operation, so
NumPy can neither fuse nor reorder them. An element keeps the bits of the base if the result equals it, or if every
update does: only float64 needs flags for that, because a narrower type absorbs the sum's rounding.
Integers and booleans follow `integers.py`.

A partial result holds the arrays of each segment's accumulator.
"""

from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.layout import ChunkLayout
from swarmledger.merge.rules.integers import IntegerTally, create_tallies
from swarmledger.merge.rules.interface import MergeInput
from swarmledger.merge.schema import Buffer, SchemaError


class _FloatSum:
    """The updates of one float segment so far. It has the interface of `IntegerTally`."""

    def __init__(self, base: NDArray[Any]) -> None:
        self._base = base
        self._sums = np.zeros(len(base))
        self._term = np.empty(len(base))
        self._is_changed = np.zeros(len(base), bool) if base.dtype == np.float64 else None
        self.arrays: list[NDArray[Any]] = [self._sums] if self._is_changed is None else [self._sums, self._is_changed]

    def add_update(self, values: NDArray[Any], sample_count: int) -> None:
        np.copyto(self._term, values)
        self._term *= float(sample_count)
        self._sums += self._term
        if self._is_changed is not None:
            self._is_changed |= values != self._base

    def add_partial(self, arrays: list[NDArray[Any]]) -> None:
        self._sums += arrays[0]
        if self._is_changed is not None:
            self._is_changed |= arrays[1]

    def compute_result(self, total_sample_count: int) -> NDArray[Any]:
        result = round_once(np.divide(self._sums, total_sample_count, out=self._sums), self._base.dtype)
        bits, base_bits = (values.view(f"<u{values.itemsize}") for values in (result, self._base))
        # Only zeros are equal with different bits. NumPy compares 16-bit floats slowly, so the sign is shifted out.
        is_kept = (bits | base_bits) << 1 == 0
        np.copyto(bits, base_bits, where=is_kept if self._is_changed is None else is_kept | ~self._is_changed)
        return result


class MeanRule:
    def reduce_group(self, layout: ChunkLayout, index: int, inputs: Iterable[MergeInput], base: Buffer) -> bytes:
        accumulators = _create_accumulators(layout, index, base)
        for merge_input in inputs:
            for accumulator, values in zip(
                accumulators, self._load_input(layout, index, merge_input, base), strict=True
            ):
                accumulator.add_update(values, merge_input.sample_count)
        return b"".join(array.data for accumulator in accumulators for array in accumulator.arrays)

    def combine_groups(
        self, layout: ChunkLayout, index: int, partials: Iterable[Buffer], total_sample_count: int, base: Buffer
    ) -> bytes:
        accumulators = _create_accumulators(layout, index, base)
        expected_size = sum(array.nbytes for accumulator in accumulators for array in accumulator.arrays)
        for partial in partials:
            if len(partial) != expected_size:
                raise SchemaError(f"partial result of chunk {index} has {len(partial)} bytes, expected {expected_size}")
            offset = 0
            for accumulator in accumulators:
                arrays = []
                for array in accumulator.arrays:
                    arrays.append(np.frombuffer(partial, array.dtype, array.size, offset))
                    offset += array.nbytes
                accumulator.add_partial(arrays)
        return b"".join(accumulator.compute_result(total_sample_count).tobytes() for accumulator in accumulators)

    def compute_scale(self, distance: float) -> float | None:
        """Return the factor for the step of an update at `distance`, or None if the update is merged as it is."""
        return None

    def _load_input(self, layout: ChunkLayout, index: int, merge_input: MergeInput, base: Buffer) -> list[NDArray[Any]]:
        """Return the values to merge, one array per segment."""
        return layout.view_chunk(index, merge_input.data)


def round_once(values: NDArray[np.float64], dtype: np.dtype) -> NDArray[Any]:
    """Round to the nearest value of `dtype`, ties to even.

    A library may convert float64 to a 16-bit float through float32, which rounds twice. Rounding to odd in float32
    first keeps the inexact flag in the lowest bit, so the second rounding equals a direct one.
    """
    if dtype.itemsize > 2:
        return values.astype(dtype, copy=False)
    narrowed = values.astype(np.float32)
    is_inexact = narrowed != values
    bits = narrowed.view(np.uint32)
    bits -= np.abs(narrowed) > np.abs(values)
    bits |= is_inexact
    return narrowed.astype(dtype)


def _create_accumulators(layout: ChunkLayout, index: int, base: Buffer) -> list[_FloatSum | IntegerTally]:
    tallies = create_tallies(layout, index, base)
    segments = enumerate(layout.view_chunk(index, base))
    return [tallies.get(segment_index) or _FloatSum(values) for segment_index, values in segments]
