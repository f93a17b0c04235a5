"""The kernel that turns a chunk's unmasked sums into its merged codes, in NumPy. csrc/ring_decoding.c is the same."""

import functools
from typing import NamedTuple

import numpy as np

from swarmledger.merge.native import KERNEL_TYPES
from swarmledger.merge.quantization import Quantization, quantize_differences
from swarmledger.merge.ring import lanes, rotation, rows
from swarmledger.merge.ring.payloads import NON_NEGATIVE_UNIT
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer


class PayloadDecoding(NamedTuple):
    """Asks for the `quantize_differences` of the matrices' mean differences, and for the int64 `wide_sums`.

    `group_sums` has each group's payload. `runs` is the chunk's `RingLayout.run_tables`, and `quantization` has the
    same runs. Each has a float64 in `factors`. `RunDecoding` describes these, and the outputs `differences` and
    `is_unchanged`, which cover all runs or are empty.
    """

    wide_sums: bytearray
    differences: bytearray
    is_unchanged: bytearray
    group_sums: tuple[Buffer, ...]
    base: Buffer
    runs: bytes
    factors: Buffer
    signs: Buffer
    quantization: Quantization
    seed: int
    update_count: int
    code_bits: int
    has_row_flags: bool
    removes_dither: bool


def decode_payloads(jobs: tuple[PayloadDecoding, ...], /) -> list[bytes]:
    """The codes of a chunk without matrices are empty."""
    return [*map(_decode_payload, jobs)]


def _decode_payload(job: PayloadDecoding) -> bytes:
    table = np.frombuffer(job.runs, np.int64).reshape(-1, 5).tolist()
    code_count = sum(count for _, _, count, _, _ in table)
    packed_count = lanes.count_packed_lanes(code_count, job.code_bits)
    sums = functools.reduce(
        np.add, (lanes.unpack_payload(item, packed_count, job.code_bits) for item in job.group_sums)
    )
    np.frombuffer(job.wide_sums, np.int64)[:] = sums[packed_count * lanes.LANE_BITS // job.code_bits :]
    if not table:
        return b""
    differences = np.frombuffer(job.differences) if job.differences else np.empty(code_count)
    is_unchanged = np.frombuffer(job.is_unchanged, bool) if job.is_unchanged else np.empty(code_count, bool)
    is_unchanged[:] = False
    row_starts = [rotation.find_row_starts(*run[2:]) for run in table]
    flag_lane = len(sums) - 1 - len(table)
    start, row_lane = 0, flag_lane - sum(map(len, row_starts))
    for index, (element_type, offset, count, _, _) in enumerate(table):
        codes, starts = slice(start, start + count), row_starts[index]
        if job.has_row_flags:
            rows.mark_unchanged_elements(is_unchanged[codes], starts, sums[row_lane : row_lane + len(starts)])
        non_negative_count, zero_change_count = divmod(int(sums[flag_lane + index]), NON_NEGATIVE_UNIT)
        run = rotation.RunDecoding(
            differences[codes].data,
            is_unchanged[codes].data,
            sums[codes].data,
            memoryview(job.base)[offset : offset + count * NUMPY_DTYPES[KERNEL_TYPES[element_type]].itemsize],
            element_type,
            float(np.frombuffer(job.factors)[index]),
            job.signs,
            keeps_zeros=not zero_change_count,
            removes_dither=job.removes_dither,
            is_non_negative=non_negative_count == job.update_count,
        )
        rotation.decode_runs((run,))
        start, row_lane = start + count, row_lane + len(starts)
    return quantize_differences(job.quantization, differences.data, job.base, job.seed)
