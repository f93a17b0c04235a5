"""The records of int2 blocks in NumPy. csrc/int2.c gives the same bytes, and spec/merge.md defines the values.

A record has these parts, all little-endian:

- 2 bytes: the scale's 9 exponent bits and 6 fraction bits, and above them _HAS_MASK.
- `w = ceil(count / 16)` words of 32 bits. Element `i` has bits `2 * (i // w)` and the next of word `i % w`: the first
  selects the large level, and the second the negative sign.
- With _HAS_MASK, the elements that keep their bits: one byte with the number of ranges, plus _KEEPS_ZEROS if it selects
  all zeros of the base, and then the first and the last index of each range.
"""

from typing import NamedTuple, TypeVar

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


def encode_records(blocks: Blocks, differences: NDArray[np.float64], seed: int) -> tuple[NDArray[np.bool], bytes]:
    """Return which blocks are changed, and their records. `differences` has a zero-padded row for each block."""
    differences = np.nan_to_num(differences).clip(-MAX_DIFFERENCE, MAX_DIFFERENCE)
    amplitudes = np.abs(differences).max(axis=1)
    is_changed = amplitudes >= 1 / MAX_DIFFERENCE
    blocks = Blocks(*(field[is_changed] for field in blocks))
    differences = differences[is_changed]
    units = np.ldexp(0.5, np.frexp(amplitudes[is_changed])[1])
    values = (differences / units[:, None]).astype(np.float32)
    _rotate_blocks(blocks, values, seed, is_inverse=False)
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


def decode_records(
    blocks: Blocks, is_changed: NDArray[np.bool], records: bytes, seed: int
) -> NDArray[np.float64] | None:
    """Return a row of differences for each block, or None if `records` is malformed."""
    values = np.zeros(blocks.is_base_zero.shape, np.float32)
    is_masked = np.zeros(values.shape, bool)
    sizes = (SCALE_BYTES + 4 * _count_words(blocks.counts)) * is_changed
    starts, offset = [], 0
    for index, size in enumerate(sizes.tolist()):
        starts.append(offset)
        offset += size
        if offset > len(records):
            return None
        if size and records[starts[-1] + 1] << 8 & _HAS_MASK:
            count = blocks.counts[index]
            mask_size = _decode_mask(records, offset, blocks.is_base_zero[index, :count], is_masked[index, :count])
            if mask_size is None:
                return None
            offset += mask_size
    if offset != len(records):
        return None
    scale_bits = np.zeros(len(values), np.int64)
    for count in np.unique(blocks.counts[is_changed]).tolist():
        is_selected = is_changed & (blocks.counts == count)
        offsets = np.array(starts)[is_selected, None] + np.arange(SCALE_BYTES + 4 * _count_words(count))
        rows = np.frombuffer(records, np.uint8)[offsets]
        scale_bits[is_selected] = rows[:, :SCALE_BYTES].view("<u2")[:, 0]
        codes = rows[:, None, SCALE_BYTES:].view("<u4") >> _CODE_SHIFTS & 3
        values[is_selected, :count] = _LEVELS[codes.reshape(len(rows), -1)[:, :count]]
    _rotate_blocks(blocks, values, seed, is_inverse=True)
    scales = ((scale_bits % _HAS_MASK + _SCALE_BIAS) << _SCALE_SHIFT).view(np.float64)
    return np.where(is_masked, 0.0, values * scales[:, None])


def _count_words(count: CountT) -> CountT:
    return -(-count // len(_CODE_SHIFTS))


def _rotate_blocks(blocks: Blocks, values: Float32Array, seed: int, *, is_inverse: bool) -> None:
    words = hash_positions((blocks.positions[:, None] + np.arange(_SIGN_WORD_COUNT)).astype(np.uint32), seed)
    bits = (words[:, None, :] >> np.arange(32, dtype=np.uint32)[:, None] & 1).astype(np.int8)
    signs = 1 - 2 * bits.reshape(len(values), _ROTATION_COUNT, BLOCK_SIZE)
    for count in np.unique(blocks.counts).tolist():
        is_selected = blocks.counts == count
        rows = values[is_selected, :count]
        for step in range(_ROTATION_COUNT):
            if is_inverse:
                rotate_values_back(rows, signs[is_selected, -1 - step, :count])
            else:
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
