"""The records of int2 blocks in NumPy. csrc/int2.c gives the same bytes, and spec/merge.md defines the values.

A record has these parts, all little-endian:

- 2 bytes: the scale's 9 exponent bits and 6 fraction bits, and above them _HAS_MASK.
- `w = ceil(count / 16)` words of 32 bits. Element `i` has bits `2 * (i // w)` and the next of word `i % w`: the first
  selects the large level, and the second the negative sign.
- With _HAS_MASK, the elements that keep their bits: one byte with the number of ranges, plus _KEEPS_ZEROS if it selects
  all zeros of the base, and then the first and the last index of each range.
"""

from typing import NamedTuple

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
    records = []
    for index, (count, bits) in enumerate(zip(blocks.counts.tolist(), scale_bits.tolist(), strict=True)):
        fields = codes[index, : len(_CODE_SHIFTS) * _count_words(count)].reshape(len(_CODE_SHIFTS), -1)
        words = (fields << _CODE_SHIFTS).sum(axis=0).astype("<u4")
        mask = _encode_mask(differences[index, :count] == 0, blocks.is_base_zero[index, :count])
        records += [(bits | _HAS_MASK if mask else bits).to_bytes(SCALE_BYTES, "little"), words.tobytes(), mask]
    return is_changed, b"".join(records)


def decode_records(
    blocks: Blocks, is_changed: NDArray[np.bool], records: bytes, seed: int
) -> NDArray[np.float64] | None:
    """Return a row of differences for each block, or None if `records` is malformed."""
    values = np.zeros(blocks.is_base_zero.shape, np.float32)
    is_masked = np.zeros(values.shape, bool)
    scale_bits = np.zeros(len(values), np.int64)
    offset = 0
    for index in np.flatnonzero(is_changed).tolist():
        count = int(blocks.counts[index])
        word_count = _count_words(count)
        start = offset
        offset += SCALE_BYTES + 4 * word_count
        if offset > len(records):
            return None
        scale_bits[index] = int.from_bytes(records[start : start + SCALE_BYTES], "little")
        codes = np.frombuffer(records, "<u4", word_count, start + SCALE_BYTES) >> _CODE_SHIFTS & 3
        values[index, :count] = _LEVELS[codes.reshape(-1)[:count]]
        if scale_bits[index] & _HAS_MASK:
            mask_size = _decode_mask(records, offset, blocks.is_base_zero[index, :count], is_masked[index, :count])
            if mask_size is None:
                return None
            offset += mask_size
    if offset != len(records):
        return None
    _rotate_blocks(blocks, values, seed, is_inverse=True)
    scales = ((scale_bits % _HAS_MASK + _SCALE_BIAS) << _SCALE_SHIFT).view(np.float64)
    return np.where(is_masked, 0.0, values * scales[:, None])


def _count_words(count: int) -> int:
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


def _encode_mask(is_unchanged: NDArray[np.bool], is_base_zero: NDArray[np.bool]) -> bytes:
    """A range at either end of the block has no minimum length, because its row may continue in the next block."""
    if not is_unchanged.any():
        return b""
    keeps_zeros = bool(is_base_zero.any() and is_unchanged[is_base_zero].all())
    bounds = []
    for start, stop in np.flatnonzero(np.diff(is_unchanged, prepend=False, append=False)).reshape(-1, 2).tolist():
        is_long = stop - start >= _MIN_RANGE_LENGTH or start == 0 or stop == len(is_unchanged)
        if is_long and not (keeps_zeros and is_base_zero[start:stop].all()):
            bounds += [start, stop - 1]
    return bytes([len(bounds) // 2 + keeps_zeros * _KEEPS_ZEROS, *bounds]) if bounds or keeps_zeros else b""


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
