"""The records of int2 blocks in NumPy. csrc/int2.c gives the same bytes, and spec/merge.md defines the values.

A record has these parts, all little-endian:

- 2 bytes: the scale's 9 exponent bits and 6 fraction bits, and above them _HAS_MASK.
- `w = ceil(count / 16)` words of 32 bits. Element `i` has bits `2 * (i // w)` and the next of word `i % w`: the first
  selects the large level, and the second the negative sign.
- With _HAS_MASK, the elements that keep their bits: one byte with the number of ranges, plus _KEEPS_ZEROS if it selects
  all zeros of the base, and then the first and the last index of each range.
"""

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.hadamard import MAX_DIFFERENCE, Float32Array, hash_positions, rotate_values, rotate_values_back

BLOCK_SIZE = 256
SCALE_BYTES = 2
# Their ratio and the threshold are those of the Lloyd-Max quantizer for a Gaussian: 0.4528, 1.510 and 0.9816.
_LEVELS = np.array([3, 10, -3, -10], np.float32)
_SQUARED_THRESHOLD = np.float32(0.9635)
# After one rotation, a block with an outlier is far from Gaussian, and its estimate is biased (journal/int2.md).
_ROTATION_COUNT = 2
_SIGN_WORD_COUNT = 16
_CODE_SHIFTS = np.arange(0, 32, 2, dtype=np.uint32)[:, None]
_SCALE_SHIFT = 46
_SCALE_BIAS = (1023 - 256) << 6
_HAS_MASK = 0x8000
_KEEPS_ZEROS = 0x80
_MIN_RANGE_LENGTH = 16
_WHOLE_RECORD_BYTES = SCALE_BYTES + BLOCK_SIZE // 4
_MAX_MASK_BYTES = 1 + 2 * (BLOCK_SIZE // _MIN_RANGE_LENGTH + 1)

CountT = TypeVar("CountT", int, NDArray[np.int64])


class Blocks(NamedTuple):
    """Each block's first position and element count, and a row of BLOCK_SIZE flags for the zeros of its base."""

    positions: NDArray[np.int64]
    counts: NDArray[np.int64]
    is_base_zero: NDArray[np.bool]


class Records(NamedTuple):
    """One encoding. `starts` has the offset in `data` of each block's record, or of the next one if it has none."""

    data: bytes
    starts: list[int]
    is_changed: NDArray[np.bool]
    seed: int
    masks: dict[int, NDArray[np.bool]]
    """The elements that keep their bits, by the index of their block."""


def encode_records(blocks: Blocks, differences: NDArray[np.float64], seed: int) -> tuple[NDArray[np.bool], bytes]:
    """Return which blocks are changed, and their records. `differences` has a zero-padded row for each block."""
    differences = np.nan_to_num(differences).clip(-MAX_DIFFERENCE, MAX_DIFFERENCE)
    amplitudes = np.abs(differences).max(axis=1)
    is_changed = amplitudes >= 1 / MAX_DIFFERENCE
    blocks = Blocks(*(field[is_changed] for field in blocks))
    differences = differences[is_changed]
    units = np.ldexp(0.5, np.frexp(amplitudes[is_changed])[1])
    values = (differences / units[:, None]).astype(np.float32)
    _rotate_blocks(blocks, values, seed)
    energies = _fold_terms(values * values)
    is_large = values * values > (energies * _SQUARED_THRESHOLD / blocks.counts.astype(np.float32))[:, None]
    codes = (is_large + 2 * (values < 0)).astype(np.uint32)
    scales = energies.astype(np.float64) / _fold_terms(values * _LEVELS[codes]) * units
    scale_bits = ((scales.view(np.int64) + 2 ** (_SCALE_SHIFT - 1)) >> _SCALE_SHIFT) - _SCALE_BIAS
    records = np.zeros((len(codes), _WHOLE_RECORD_BYTES + _MAX_MASK_BYTES), np.uint8)
    sizes = SCALE_BYTES + 4 * _count_words(blocks.counts)
    for size in np.unique(sizes).tolist():
        is_selected, word_count = sizes == size, size // 4
        fields = codes[is_selected, : len(_CODE_SHIFTS) * word_count].reshape(-1, len(_CODE_SHIFTS), word_count)
        records[is_selected, SCALE_BYTES:size] = (fields << _CODE_SHIFTS).sum(axis=1, dtype="<u4").view(np.uint8)
    for index, mask in _encode_masks(blocks, differences == 0).items():
        records[index, sizes[index] : sizes[index] + len(mask)] = mask
        sizes[index] += len(mask)
        scale_bits[index] |= _HAS_MASK
    records[:, :SCALE_BYTES] = scale_bits.astype("<u2")[:, None].view(np.uint8)
    return is_changed, records[np.arange(records.shape[1]) < sizes[:, None]].tobytes()


def parse_records(blocks: Blocks, is_changed: NDArray[np.bool], data: bytes, seed: int) -> Records | None:
    """Return None if `data` is malformed."""
    starts, masks, offset = [], {}, 0
    for index, (count, has_record) in enumerate(zip(blocks.counts.tolist(), is_changed.tolist(), strict=True)):
        starts.append(offset)
        if not has_record:
            continue
        offset += _WHOLE_RECORD_BYTES if count == BLOCK_SIZE else SCALE_BYTES + 4 * _count_words(count)
        if offset > len(data):
            return None
        if data[starts[-1] + 1] << 8 & _HAS_MASK:
            masks[index] = np.zeros(count, bool)
            if (mask_size := _decode_mask(data, offset, blocks.is_base_zero[index, :count], masks[index])) is None:
                return None
            offset += mask_size
    return Records(data, starts, is_changed, seed, masks) if offset == len(data) else None


def decode_records(blocks: Blocks, encodings: Sequence[Records]) -> Iterator[NDArray[np.float64]]:
    """Yield a row of differences for each block, for each of several encodings of the same blocks.

    In memory each block is a column, so that every operation runs over long contiguous arrays.
    """
    data = b"".join([*(item.data for item in encodings), bytes(_WHOLE_RECORD_BYTES)])
    offsets = np.cumsum([0, *(len(item.data) for item in encodings[:-1])])
    windows = np.ndarray((len(data) - _WHOLE_RECORD_BYTES + 1, _WHOLE_RECORD_BYTES), np.uint8, data, strides=(1, 1))
    rows = windows[(np.array([item.starts for item in encodings]) + offsets[:, None]).ravel()]
    is_changed = np.frombuffer(b"".join([item.is_changed.data for item in encodings]), bool)
    seeds = np.array([item.seed for item in encodings], np.uint64)[:, None, None]
    sign_words = _hash_sign_words(blocks.positions, seeds).reshape(-1, _SIGN_WORD_COUNT)
    counts = np.tile(blocks.counts, len(encodings))
    values = _decode_whole_blocks(rows[:, SCALE_BYTES:], sign_words)
    for count in set(blocks.counts.tolist()) - {BLOCK_SIZE}:
        is_selected = counts == count
        words = rows[is_selected, None, SCALE_BYTES : SCALE_BYTES + 4 * _count_words(count)].view("<u4")
        levels = _LEVELS[(words >> _CODE_SHIFTS & 3).reshape(len(words), -1)[:, :count]]
        signs = _expand_signs(sign_words[is_selected])
        for step in reversed(range(_ROTATION_COUNT)):
            rotate_values_back(levels, signs[:, step, :count])
        values[:count, is_selected] = levels.T
    scale_bits = rows[:, :SCALE_BYTES].view("<u2")[:, 0].astype(np.int64)
    scales = ((scale_bits % _HAS_MASK + _SCALE_BIAS) << _SCALE_SHIFT).view(np.float64) * is_changed
    for number, encoding in enumerate(encodings):
        columns = slice(number * len(blocks.counts), (number + 1) * len(blocks.counts))
        differences = (values[:, columns] * scales[columns]).T
        for index, is_masked in encoding.masks.items():
            differences[index, : len(is_masked)][is_masked] = 0
        yield differences


def _decode_whole_blocks(code_bytes: NDArray[np.uint8], sign_words: NDArray[np.uint32]) -> Float32Array:
    """Return a column of unscaled values for each row of the arguments.

    Without the norms every value is an integer that float32 holds exactly, so the order of the stages has no effect.
    Only the last stage can exceed 16 bits.
    """
    half_words = np.ascontiguousarray(code_bytes.view("<i2").reshape(-1, _SIGN_WORD_COUNT, 2).T)
    codes = (half_words[:, None] >> np.arange(0, 16, 2, dtype=np.int16)[:, None, None]).reshape(BLOCK_SIZE, -1)
    small_level, large_level = int(_LEVELS[0]), int(_LEVELS[1])
    values = ((codes & 1) * (large_level - small_level) + small_level) * (1 - (codes & 2))
    half_words = np.ascontiguousarray(sign_words.view("<i2").reshape(-1, _SIGN_WORD_COUNT, 2).T)
    # The arithmetic shift turns a bit into 0 or -1.
    signs = half_words[:, None] << np.arange(15, -1, -1, dtype=np.int16)[:, None, None] >> 15 | 1
    first_signs, second_signs = signs.reshape(_ROTATION_COUNT, BLOCK_SIZE, -1)
    strides = [2**stage for stage in range(BLOCK_SIZE.bit_length() - 1)]
    values = _transform_columns(_transform_columns(values, strides) * second_signs, strides[:-1])
    result: Float32Array = _transform_columns(values.astype(np.float32), strides[-1:])
    result *= first_signs
    result *= 1 / BLOCK_SIZE
    return result


def _transform_columns(values: NDArray[Any], strides: list[int]) -> NDArray[Any]:
    """Apply the stages of the Hadamard transform that pair the rows at `strides`. This overwrites `values`."""
    other = np.empty_like(values)
    for stride in strides:
        pairs, results = (array.reshape(BLOCK_SIZE // (2 * stride), 2, -1) for array in (values, other))
        np.add(pairs[:, 0], pairs[:, 1], out=results[:, 0])
        np.subtract(pairs[:, 0], pairs[:, 1], out=results[:, 1])
        values, other = other, values
    return values


def _count_words(count: CountT) -> CountT:
    return -(-count // len(_CODE_SHIFTS))


def _hash_sign_words(positions: NDArray[np.int64], seed: int | NDArray[np.uint64]) -> NDArray[np.uint32]:
    return hash_positions((positions[:, None] + np.arange(_SIGN_WORD_COUNT)).astype(np.uint32), seed)


def _expand_signs(sign_words: NDArray[np.uint32]) -> NDArray[np.int8]:
    """Return 1 or -1 for each block, rotation and element."""
    bits = (sign_words[:, None, :] >> np.arange(32, dtype=np.uint32)[:, None] & 1).astype(np.int8)
    return np.asarray(1 - 2 * bits.reshape(len(sign_words), _ROTATION_COUNT, BLOCK_SIZE))


def _rotate_blocks(blocks: Blocks, values: Float32Array, seed: int) -> None:
    signs = _expand_signs(_hash_sign_words(blocks.positions, seed))
    for count in np.unique(blocks.counts).tolist():
        is_selected = blocks.counts == count
        rows = values[is_selected, :count]
        for step in range(_ROTATION_COUNT):
            rotate_values(rows, signs[is_selected, step, :count])
        values[is_selected, :count] = rows


def _fold_terms(terms: Float32Array) -> Float32Array:
    """Sum each row by adding its upper half to its lower half, repeatedly, which fixes the rounding."""
    while (half_size := terms.shape[1] // 2) > 0:
        terms = terms[:, :half_size] + terms[:, half_size:]
    return terms[:, 0]


def _encode_masks(blocks: Blocks, is_unchanged: NDArray[np.bool]) -> dict[int, list[int]]:
    """Return the bytes of the mask of each block that has one, by the block's index.

    A range at either end of the block has no minimum length, because its row may continue in the next block.
    """
    is_unchanged = is_unchanged & (np.arange(BLOCK_SIZE) < blocks.counts[:, None])
    keeps_zeros = np.asarray(blocks.is_base_zero.any(axis=1) & ~(blocks.is_base_zero & ~is_unchanged).any(axis=1))
    masks = {index: [_KEEPS_ZEROS] for index in np.flatnonzero(keeps_zeros).tolist()}
    edges = np.flatnonzero(np.diff(is_unchanged, prepend=False, append=False))
    (indices, starts), stops = np.divmod(edges[::2], BLOCK_SIZE + 1), edges[1::2] % (BLOCK_SIZE + 1)
    is_long = (stops - starts >= _MIN_RANGE_LENGTH) | (starts == 0) | (stops == blocks.counts[indices])
    for index, start, stop in np.stack([indices, starts, stops], axis=1)[is_long].tolist():
        if not (keeps_zeros[index] and blocks.is_base_zero[index, start:stop].all()):
            mask = masks.setdefault(index, [0])
            mask[0] += 1
            mask += [start, stop - 1]
    return masks


def _decode_mask(
    records: bytes, offset: int, is_base_zero: NDArray[np.bool], is_masked: NDArray[np.bool]
) -> int | None:
    """Fill `is_masked` from the mask at `offset`. Return the mask's size, or None if it is malformed."""
    if offset >= len(records) or offset + (size := 1 + 2 * (records[offset] % _KEEPS_ZEROS)) > len(records):
        return None
    if records[offset] & _KEEPS_ZEROS:
        is_masked |= is_base_zero
    bounds = records[offset + 1 : offset + size]
    for first, last in zip(bounds[::2], bounds[1::2], strict=True):
        if not first <= last < len(is_masked):
            return None
        is_masked[first : last + 1] = True
    return size
