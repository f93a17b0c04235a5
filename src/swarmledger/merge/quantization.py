"""The kernels for 2 to 8 bits in NumPy. csrc/quantize.c has the same functions, and gives the same bytes.

spec/merge.md defines the values. A block is the elements of one run with the same `position // block size`.
The encoding of a chunk's runs is a little-endian bitmap of the changed blocks, with int2 the 8-byte seed, and then a
record for each changed block. int2.py describes its records. The others are 2 bytes with bits 47 to 62 of the block's
float64 step, and its two's complement codes, packed from the lowest bit of each byte on.

A decoder returns None for malformed input.
"""

import re
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge import int2
from swarmledger.merge.hadamard import hash_positions
from swarmledger.merge.native import KERNEL_TYPES, KernelInputs
from swarmledger.merge.rules.mean import round_once
from swarmledger.merge.schema import FLOAT_DTYPES, NUMPY_DTYPES, Buffer, TensorSpec
from swarmledger.merge.validation import compute_value_limit

# 128 float64 values fill the smallest chunk, so no block spans two chunks.
BLOCK_SIZE = 128
STEP_BYTES = 2
CODE_BITS = {"int8": 8, "int4": 4, "int2": 2}
NARROW_CODE_BITS = range(3, 8)
"""The widths that an update can have in place of int8's. All have the same blocks."""
_SEED_BYTES = 8
_STEP_SHIFT = 47
_MIN_STEP, _MAX_STEP = 2.0**-1022, 2.0**1012
# Several int2 updates are decoded together, because each NumPy operation waits for the GIL. A block takes about 4 KB.
_MAX_GROUP_UPDATE_COUNT, _MAX_GROUP_BLOCK_COUNT = 16, 4096
_VARIANCE_NAME = re.compile(r"(^|[._/])var(iance)?\Z")


CodeInputs = tuple[tuple[Buffer, int, float | None, int], ...]
"""`KernelInputs`, each with its `code_bits`."""


class Quantization(NamedTuple):
    """`runs` has four int64 for each quantized tensor in a chunk: kernel type, byte offset, element count, position.

    An element's position is its offset in the data section divided by its size.
    """

    runs: bytes
    code_bits: int


def is_quantized(spec: TensorSpec) -> bool:
    """Return whether the tensor is a float matrix. Vectors stay exact, because rounding can make a variance negative.

    A broadcast shape such as (1, C, 1, 1) is a vector, and so is a tensor of any shape that is named as a variance.
    """
    is_matrix = sum(length > 1 for length in spec.shape) >= 2 and not _VARIANCE_NAME.search(spec.name)
    return is_matrix and NUMPY_DTYPES[spec.dtype] in FLOAT_DTYPES


def get_block_size(code_bits: int, dtype: str = "F32") -> int:
    return int2.BLOCK_SIZE if code_bits == 2 and dtype != "F64" else BLOCK_SIZE


def quantize_update(
    quantization: Quantization, data: Buffer, base: Buffer, limit: float, seed: int, /
) -> tuple[bytes, float]:
    """Return the encoding and the squared distance. The distance is not finite if a value is not."""
    with np.errstate(all="ignore"):
        pairs = zip(view_runs(quantization, data), view_runs(quantization, base), strict=True)
        differences = np.concatenate([np.subtract(*pair, dtype=np.float64) for pair in pairs])
        squared_distance = float(np.square(differences).sum())
        return quantize_differences(quantization, differences.clip(-limit, limit).data, base, seed), squared_distance


def quantize_differences(quantization: Quantization, differences: Buffer, base: Buffer, seed: int, /) -> bytes:
    """Encode the float64 differences of all runs."""
    positions, counts = _find_blocks(quantization)
    blocks = _pad_blocks(np.frombuffer(differences, np.float64), counts, quantization.code_bits)
    if quantization.code_bits == 2:
        is_changed, records = int2.encode_records(_find_int2_blocks(quantization, base), blocks, seed)
        records = seed.to_bytes(_SEED_BYTES, "little") + records
    else:
        is_changed, records = _encode_records(blocks, positions, counts, quantization.code_bits, seed)
    return np.packbits(is_changed, bitorder="little").tobytes() + records


def sum_codes(quantization: Quantization, inputs: CodeInputs, base: Buffer, /) -> bytes | None:
    """Return the float64 sums of the weighted differences of all runs."""
    shape = len(_find_blocks(quantization)[1]), get_block_size(quantization.code_bits)
    sums = np.zeros(shape, order="F" if quantization.code_bits == 2 else "C")
    decoded = _decode_rows(quantization, [(encoded, code_bits) for encoded, *_, code_bits in inputs], base)
    for rows, (_, sample_count, scale, _) in zip(decoded, inputs, strict=True):
        if rows is None:
            return None
        with np.errstate(all="ignore"):
            rows *= sample_count * (1.0 if scale is None else scale)
            sums += rows
    return _join_rows(quantization, sums).tobytes()


def average_sums(inputs: KernelInputs, divisor: float, limit: float, /) -> bytes | None:
    """Return the float64 total of the sums in `inputs` divided by `divisor`, or None unless it is within `limit`."""
    with np.errstate(all="ignore"):
        means = sum((np.frombuffer(sums) for sums, _, _ in inputs), np.zeros(1)) / divisor
        return means.tobytes() if np.abs(means).max() <= limit else None


def apply_codes(quantization: Quantization, encoded: Buffer, base: Buffer, exact: Buffer, /) -> bytes | None:
    """Return the chunk: base plus the differences inside the runs, and the bytes of `exact` between them."""
    if (rows := next(_decode_rows(quantization, [(encoded, quantization.code_bits)], base))) is None:
        return None
    differences = _join_rows(quantization, rows)
    chunk, is_exact = bytearray(base), bytearray(b"\1") * len(base)
    for values, flags in zip(view_runs(quantization, chunk), view_runs(quantization, is_exact), strict=True):
        run_differences, differences = differences[: len(values)], differences[len(values) :]
        limit = compute_value_limit(values.dtype, 1)
        sums = (values.astype(np.float64) + run_differences).clip(-limit, limit)
        np.copyto(values, round_once(sums, values.dtype), where=run_differences != 0)
        flags.fill(0)
    np.frombuffer(chunk, np.uint8)[np.frombuffer(is_exact, bool)] = np.frombuffer(exact, np.uint8)
    return bytes(chunk)


def get_runs(quantization: Quantization) -> NDArray[np.int64]:
    return np.frombuffer(quantization.runs, np.int64).reshape(-1, 4)


def view_runs(quantization: Quantization, chunk: Buffer) -> Iterator[NDArray[Any]]:
    for element_type, offset, count, _ in get_runs(quantization).tolist():
        yield np.frombuffer(chunk, NUMPY_DTYPES[KERNEL_TYPES[element_type]], count, offset)


def _find_blocks(quantization: Quantization) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return each block's first position and element count."""
    bounds = []
    for element_type, _, count, position in get_runs(quantization).tolist():
        size = get_block_size(quantization.code_bits, KERNEL_TYPES[element_type])
        starts = np.arange(position - position % size, position + count + size, size)
        bounds.append(starts.clip(position, position + count))
    return np.concatenate([run[:-1] for run in bounds]), np.concatenate([np.diff(run) for run in bounds])


def _mask_records(counts: NDArray[np.int64], is_changed: NDArray[np.bool], code_bits: int) -> NDArray[np.bool]:
    """Return which bytes of a table with one full-size record for each block are stored."""
    sizes = (STEP_BYTES + (counts * code_bits + 7) // 8) * is_changed
    return np.greater.outer(sizes, np.arange(STEP_BYTES + BLOCK_SIZE * code_bits // 8))


def _decode_steps(step_bits: NDArray[np.uint16]) -> NDArray[np.float64]:
    return (step_bits.astype(np.uint64) << np.uint64(_STEP_SHIFT)).view(np.float64)


def _pad_blocks(values: NDArray[Any], counts: NDArray[np.int64], code_bits: int) -> NDArray[Any]:
    """Return a row for each block, padded with zeros."""
    is_element = np.arange(get_block_size(code_bits)) < counts[:, None]
    rows = np.zeros(is_element.shape, values.dtype)
    rows[is_element] = values
    return rows


def _find_int2_blocks(quantization: Quantization, base: Buffer) -> int2.Blocks:
    positions, counts = _find_blocks(quantization)
    is_zero = np.concatenate([values == 0 for values in view_runs(quantization, base)])
    return int2.Blocks(positions, counts, _pad_blocks(is_zero, counts, quantization.code_bits))


def _encode_records(
    blocks: NDArray[np.float64], positions: NDArray[np.int64], counts: NDArray[np.int64], code_bits: int, seed: int
) -> tuple[NDArray[np.bool], bytes]:
    """Return which blocks are changed, and their records. `code_bits` is above 2."""
    amplitudes = np.abs(blocks).max(axis=1)
    min_steps = np.maximum(amplitudes / (2 ** (code_bits - 1) - 1), _MIN_STEP)
    step_bits = ((min_steps.view(np.uint64) + (2**_STEP_SHIFT - 1)) >> _STEP_SHIFT).astype("<u2")
    blocks *= 1 / _decode_steps(step_bits)[:, None]
    if code_bits < 8:
        # The noise is uniform in (-0.5, 0.5).
        bits = hash_positions((positions[:, None] + np.arange(BLOCK_SIZE)).astype(np.uint32), seed)
        blocks += (bits | 1).view(np.int32) * 2.0**-32
    codes: NDArray[Any] = np.rint(blocks).astype(np.int8).view(np.uint8)
    if code_bits < 8:
        codes = _pack_codes(codes, code_bits)
    records = np.hstack([step_bits[:, None].view(np.uint8), codes])
    is_changed = amplitudes != 0
    return is_changed, bytes(records[_mask_records(counts, is_changed, code_bits)])


def _decode_records(
    data: bytes, counts: NDArray[np.int64], is_changed: NDArray[np.bool], code_bits: int
) -> NDArray[np.float64] | None:
    """Return a row of differences for each block. `code_bits` is above 2."""
    is_stored = _mask_records(counts, is_changed, code_bits)
    if len(data) != np.count_nonzero(is_stored):
        return None
    records = np.zeros(is_stored.shape, np.uint8)
    records[is_stored] = np.frombuffer(data, np.uint8)
    steps, codes = _decode_steps(records[:, :STEP_BYTES].view("<u2")), records[:, STEP_BYTES:].view(np.int8)
    if not np.all((steps[is_changed] >= _MIN_STEP) & (steps[is_changed] <= _MAX_STEP)):
        return None
    return np.asarray((_unpack_codes(codes, code_bits) if code_bits < 8 else codes) * steps)


def _pack_codes(codes: NDArray[np.uint8], code_bits: int) -> NDArray[np.uint8]:
    """Eight codes of a row fill `code_bits` bytes."""
    groups = (codes & 2**code_bits - 1).reshape(-1, 8).astype("<u8")
    words = groups @ (2 ** (code_bits * np.arange(8))).astype("<u8")
    return np.asarray(words.view(np.uint8).reshape(-1, 8)[:, :code_bits].reshape(len(codes), -1))


def _unpack_codes(packed: NDArray[np.int8], code_bits: int) -> NDArray[np.int8]:
    words = np.pad(packed.reshape(-1, code_bits), ((0, 0), (0, 8 - code_bits))).view("<i8")
    codes = (words >> code_bits * np.arange(8)).astype(np.int8).reshape(-1, BLOCK_SIZE)
    return np.asarray(codes << 8 - code_bits >> 8 - code_bits)


def _decode_rows(
    quantization: Quantization, encodings: Sequence[tuple[Buffer, int]], base: Buffer
) -> Iterator[NDArray[np.float64] | None]:
    """For each (encoding, its code_bits), yield a row of differences per block. None ends a malformed sequence."""
    counts, is_int2 = _find_blocks(quantization)[1], quantization.code_bits == 2
    blocks = _find_int2_blocks(quantization, base) if is_int2 else None
    bitmap_size = -(-len(counts) // 8)
    header_size = bitmap_size + _SEED_BYTES * is_int2
    group: list[int2.Records] = []
    group_size = min(_MAX_GROUP_UPDATE_COUNT, _MAX_GROUP_BLOCK_COUNT // len(counts))
    for number, (encoded, code_bits) in enumerate(encodings, 1):
        if len(encoded) < header_size:
            yield None
            return
        is_changed = np.unpackbits(np.frombuffer(encoded, np.uint8), count=len(counts), bitorder="little").view(bool)
        data = bytes(encoded[header_size:])
        if blocks is None:
            yield _decode_records(data, counts, is_changed, code_bits)
            continue
        seed = int.from_bytes(encoded[bitmap_size:header_size], "little")
        if (records := int2.parse_records(blocks, is_changed, data, seed)) is None:
            yield None
            return
        group.append(records)
        if number == len(encodings) or len(group) >= group_size:
            yield from int2.decode_records(blocks, group)
            group = []


def _join_rows(quantization: Quantization, rows: NDArray[np.float64]) -> NDArray[np.float64]:
    return np.asarray(rows[np.arange(rows.shape[1]) < _find_blocks(quantization)[1][:, None]])
