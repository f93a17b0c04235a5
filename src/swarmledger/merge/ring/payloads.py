"""The kernel that measures a chunk's matrices and encodes them, in NumPy. csrc/ring.c gives the same payload.

A payload has the packed codes of the chunk's matrices, the wide codes of its other tensors, the row flags (rows.py), a
flag for each matrix run, and a last lane of 0, which shows whether a sum's masks were removed.
A run's flag is 1 if the site changes a zero of the base. If no site does, the rounding noise is removed from the run's
zeros, so a pruned matrix stays pruned.
A flag has NON_NEGATIVE_UNIT added if the site's run has no negative value. If all do, the merged run has none.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.hadamard import MAX_DIFFERENCE
from swarmledger.merge.manifest import get_digest
from swarmledger.merge.native import KERNEL_TYPES
from swarmledger.merge.ring import lanes, rotation, rows
from swarmledger.merge.ring.rotation import RunInput
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer

NON_NEGATIVE_UNIT = 2**16
WITHHELD_FACTOR = -1.0
# No dither exceeds this fraction of its value, or else it is below any change of the run.
_MAX_RELATIVE_DITHER = 2.0**-8
# If a run's scaled norm is within this factor of 1, its float32 rotation neither saturates nor underflows.
_MAX_SCALED_NORM = rotation.MAX_SCALED_DIFFERENCE / 2


class PayloadEncoding(NamedTuple):
    """Asks for the float64 `figures` of each run: its squared distance, and the peak of its rotated difference.

    Unless `payload` is empty, it is filled too, with 0 in the lanes of the other tensors. `runs` is the chunk's
    `RingLayout.run_tables`. Each run has a float64 in `factors`, and the `hash_chunk` of its values in `digests`. With
    WITHHELD_FACTOR, its codes and flags are 0. A clipped update includes a part of the base.

    With `computes_digests`, `digests` is an output. Only the native kernel has that, and needs HAS_BATCH_DIGESTS.
    `limits_dither` applies `rotation.compute_max_spacing`.
    """

    payload: bytearray
    figures: memoryview
    chunk: Buffer
    base: Buffer
    runs: bytes
    factors: Buffer
    digests: Buffer
    signs: Buffer
    flag_key: bytes
    code_bits: int
    has_row_flags: bool
    is_clipped: bool
    computes_digests: bool = False
    limits_dither: bool = False


class _EncodedRun(NamedTuple):
    energy: float
    peak: float
    codes: NDArray[np.int32]
    row_flags: NDArray[np.int64]
    flag: int


def encode_payloads(jobs: tuple[PayloadEncoding, ...], /) -> list[int]:
    """Return the payloads' `sum_lanes`. If a value is not finite, so is a squared distance, and the rest is void."""
    for job in jobs:
        with np.errstate(all="ignore"):
            table = np.frombuffer(job.runs, np.int64).reshape(-1, 5).tolist()
            runs = [_encode_run(job, index, *row) for index, row in enumerate(table)]
        np.frombuffer(job.figures)[:] = [figure for run in runs for figure in (run.energy, run.peak)]
        if job.payload:
            row_flags = [run.row_flags for run in runs] if job.has_row_flags else []
            flags = np.concatenate([*row_flags, [*(run.flag for run in runs), 0]])
            codes = np.concatenate([np.empty(0, np.int32), *(run.codes for run in runs)])
            job.payload[:] = bytes(len(job.payload))
            lanes.write_lanes(job.payload, 0, lanes.pack_codes(codes, job.code_bits))
            lanes.write_lanes(job.payload, len(job.payload) // lanes.LANE_BYTES - len(flags), flags)
    return lanes.sum_lanes([job.payload for job in jobs])


def _encode_run(
    job: PayloadEncoding, index: int, element_type: int, offset: int, count: int, row_size: int, first_column: int
) -> _EncodedRun:
    """Another sign of a zero is no change, and -0.0 is not negative."""
    width = NUMPY_DTYPES[KERNEL_TYPES[element_type]].itemsize
    data, base = (memoryview(item)[offset : offset + count * width] for item in (job.chunk, job.base))
    run, digest = RunInput(data, base, element_type), get_digest(job.digests, index)
    bits, base_bits = (np.frombuffer(item, f"<u{width}") for item in (data, base))
    [energy] = rotation.measure_runs((run,))
    # The grid of 16-bit floats is coarser than the rounding of the codes, so a sum of few sites could be solved on it.
    # An unchanged run gets no dither, so that it keeps its bits.
    noise_key = digest if width == 2 and energy else b""
    max_magnitude = abs(float(rotation.view_values(data, element_type)[np.argmax(bits << 1)]))
    max_spacing = rotation.compute_max_spacing(run) if noise_key and job.limits_dither else math.inf
    max_dither = min(_MAX_RELATIVE_DITHER * max_magnitude, max_spacing) if noise_key else 0.0
    norm = min(math.sqrt(energy) + max_dither * math.sqrt(count), MAX_DIFFERENCE)
    row_starts = rotation.find_row_starts(count, row_size, first_column)
    codes, row_flags, flag = np.zeros(count, np.int32), np.zeros(len(row_starts), np.int64), 0
    peak = None if norm else 0.0
    if job.payload and (factor := float(np.frombuffer(job.factors)[index])) != WITHHELD_FACTOR:
        values = rotation.rotate_difference(run, factor, job.signs, noise_key, max_spacing)
        limit = 2 ** (job.code_bits - 1) - 1
        codes[:] = np.rint(values.clip(-limit, limit))
        if 1 / _MAX_SCALED_NORM < norm * factor < _MAX_SCALED_NORM:
            peak = float(np.abs(values).max()) / factor
        is_changed = (bits != base_bits) & ((bits | base_bits) << 1 != 0)
        row_flags = rows.encode_row_flags(np.logical_or.reduceat(is_changed, row_starts), digest, job.flag_key)
        max_bits = int(max(bits.max(), base_bits.max() if job.is_clipped else 0))
        changes_zeros = bool((is_changed & (base_bits << 1 == 0)).any())
        flag = changes_zeros + (0 if max_bits > 1 << 8 * width - 1 else NON_NEGATIVE_UNIT)
    if peak is None:
        peak = norm * float(np.abs(rotation.rotate_difference(run, 1 / norm, job.signs, noise_key, max_spacing)).max())
    return _EncodedRun(energy, peak, codes, row_flags, flag)
