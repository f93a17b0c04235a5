"""Makes an element exactly 0 if every update sets it to 0. Its rounded difference would only bring it near 0.

An update's chunk, a partial sum and a merged chunk can each start with _MARKER, a 4-byte length and the `encode_bitmap`
of the *pruned* elements of its matrices. Without that prefix, none is pruned. A merge has the AND of its inputs.
The batch kernels take the prefix for malformed bytes, and so leave those chunks to this codec.
"""

import functools
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge import bitmap, native
from swarmledger.merge.codecs.quantized import QuantizedCodec
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.quantization import BLOCK_SIZE, Quantization, get_runs, view_runs
from swarmledger.merge.rules import MergeInput
from swarmledger.merge.rules.mean import MeanRule
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer, SchemaError
from swarmledger.merge.steps import Steps

_MARKER = b"\xfd\xff\xff\xff"
_PREFIX_BYTES = len(_MARKER) + 4
# The fewest pruned elements of a block, by the size of an element. Training cancels single 16-bit values by chance,
# and nearly every chunk would then miss the batch kernels.
_MIN_BLOCK_COUNTS = {2: 2, 4: 1, 8: 1}
_ITEM_SIZES = [NUMPY_DTYPES[name].itemsize for name in native.KERNEL_TYPES]


class PruningCodec(QuantizedCodec):
    """It always reads the prefix, and writes that of an update only with `marks_pruned_elements`."""

    def __init__(
        self,
        layout: ModelLayout,
        rule: MeanRule,
        compression: str,
        seed: bytes,
        narrow_code_bits: int,
        marks_pruned_elements: bool,
    ) -> None:
        super().__init__(layout, rule, compression, seed, narrow_code_bits)
        self._marks_pruned_elements = marks_pruned_elements

    def find_unbatched_chunks(self, chunks: Mapping[int, Buffer]) -> set[int]:
        if not (self._marks_pruned_elements and native.is_enabled()):
            return set()
        indices, jobs = [], []
        for index, chunk in chunks.items():
            if runs := self._quantizations[index]:
                self._layout.check_chunk_size(index, chunk)
                for element_type, offset, count, _ in get_runs(runs).tolist():
                    indices.append(index)
                    jobs.append((memoryview(chunk)[offset : offset + count * _ITEM_SIZES[element_type]], element_type))
        results = zip(indices, jobs, native.kernels.count_close_zeros(tuple(jobs)), strict=True)
        return {index for index, job, count in results if count >= _MIN_BLOCK_COUNTS[_ITEM_SIZES[job[1]]]}

    def create_encoding_steps(
        self, index: int, chunk: Buffer, base: Buffer, sample_count: int, member_name: str
    ) -> Steps[tuple[Buffer, float]]:
        runs = self._quantizations[index] if self._marks_pruned_elements else None
        if runs and self._compression == "int2":
            self._layout.check_chunk_size(index, chunk)
            chunk = _restore_zero_signs(runs, chunk, base)
        encoded, distance = yield from super().create_encoding_steps(index, chunk, base, sample_count, member_name)
        if runs:
            encoded = _add_prefix([_find_pruned_elements(runs, chunk, base)], encoded)
        return encoded, distance

    def sum_inputs(self, index: int, inputs: Sequence[MergeInput], base: Buffer) -> Buffer:
        pairs = [self._split_prefix(index, item.data) for item in inputs]
        remaining = [item._replace(data=data) for item, (_, data) in zip(inputs, pairs, strict=True)]
        sums = super().sum_inputs(index, remaining, base)
        # A clipped update lies between its values and the base.
        if any(self._rule.compute_scale(item.distance) is not None for item in inputs):
            return sums
        return _add_prefix((mask for mask, _ in pairs), sums)

    def combine_sums(
        self, index: int, partials: Sequence[Buffer], total_sample_count: int, base: Buffer, keeps_indices: bool = False
    ) -> Buffer:
        masks, sums = zip(*(self._split_prefix(index, data) for data in partials), strict=True)
        return _add_prefix(masks, super().combine_sums(index, sums, total_sample_count, base, keeps_indices))

    def create_decoding_steps(self, index: int, encoded: Buffer, base: Buffer) -> Steps[Buffer]:
        mask, encoded = self._split_prefix(index, encoded)
        chunk = yield from super().create_decoding_steps(index, encoded, base)
        if mask is None or (runs := self._quantizations[index]) is None:
            return chunk
        result, is_pruned = bytearray(chunk), np.unpackbits(mask, bitorder="little").view(bool)
        for values in view_runs(runs, result):
            values[is_pruned[: len(values)]] = 0
            is_pruned = is_pruned[len(values) :]
        return bytes(result)

    def _split_prefix(self, index: int, data: Buffer) -> tuple[bitmap.Bitmap | None, Buffer]:
        view = memoryview(data)
        if view[: len(_MARKER)] != _MARKER:
            return None, data
        end = _PREFIX_BYTES + int.from_bytes(view[len(_MARKER) : _PREFIX_BYTES], "little")
        mask_size = -(-self._exact_layout.parts[index].quantized_count // 8)
        mask = bitmap.decode_bitmap(view[_PREFIX_BYTES:end], mask_size) if mask_size and end < len(view) else None
        if mask is None:
            raise SchemaError(f"the bitmap of the pruned elements of chunk {index} is malformed")
        return mask, view[end:]


def _find_pruned_elements(runs: Quantization, chunk: Buffer, base: Buffer) -> bitmap.Bitmap | None:
    parts = [
        _omit_isolated_elements(_find_zeros(values) & ~_find_zeros(base_values), position, values.itemsize)
        for values, base_values, position in _iterate_runs(runs, chunk, base)
    ]
    return np.packbits(np.concatenate(parts), bitorder="little") if any(part.any() for part in parts) else None


def _restore_zero_signs(runs: Quantization, chunk: Buffer, base: Buffer) -> Buffer:
    """Give the zeros that `base` also has its bits, because int2 keeps only an element with those bits unchanged.

    A product with a mask has the sign of the other factor.
    """
    result = bytearray(chunk)
    for values, base_values, position in _iterate_runs(runs, result, base):
        is_zero = _omit_isolated_elements(_find_zeros(values), position, values.itemsize)
        np.copyto(values, base_values, where=is_zero & _find_zeros(base_values))
    return result


def _iterate_runs(
    runs: Quantization, chunk: Buffer, base: Buffer
) -> Iterable[tuple[NDArray[np.floating], NDArray[np.floating], int]]:
    """Return the values, the base's values and the position of each run."""
    return zip(view_runs(runs, chunk), view_runs(runs, base), get_runs(runs)[:, 3].tolist(), strict=True)


def _omit_isolated_elements(is_selected: NDArray[np.bool], position: int, item_size: int) -> NDArray[np.bool]:
    """Clear `is_selected` in the blocks that have fewer set elements than _MIN_BLOCK_COUNTS, and return it."""
    if (min_count := _MIN_BLOCK_COUNTS[item_size]) > 1:
        indices = np.flatnonzero(is_selected)
        blocks = (indices + position % BLOCK_SIZE) // BLOCK_SIZE
        is_selected[indices] = np.bincount(blocks)[blocks] >= min_count
    return is_selected


def _find_zeros(values: NDArray[np.floating]) -> NDArray[np.bool]:
    """Shifting the sign bit out leaves 0 exactly for a zero."""
    return np.asarray(values.view(f"<u{values.itemsize}") << 1 == 0)


def _add_prefix(masks: Iterable[bitmap.Bitmap | None], data: Buffer) -> Buffer:
    """Return `data` with the prefix of the AND of `masks`, in which None has no set bit."""
    present = []
    for mask in masks:
        if mask is None:
            return data
        present.append(mask)
    if not (common := functools.reduce(np.bitwise_and, present)).any():
        return data
    encoded = bitmap.encode_bitmap(common)
    return b"".join([_MARKER, len(encoded).to_bytes(_PREFIX_BYTES - len(_MARKER), "little"), encoded, data])
