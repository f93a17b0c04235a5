"""The kernels for the runs of matrices, in NumPy. csrc/ring_module.c has the same functions, and gives the same codes.

The rotation of hadamard.py makes the codes nearly Gaussian, so their peak is a small multiple of their RMS.
"""

import hashlib
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.hadamard import MAX_DIFFERENCE, rotate_values, rotate_values_back
from swarmledger.merge.native import KERNEL_TYPES
from swarmledger.merge.ring.vectors import create_matrix_noise, subtract_with_dither
from swarmledger.merge.rules.mean import round_once
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer
from swarmledger.merge.validation import compute_value_limit

# Keeps the float32 rotation finite. No run that fits its scale comes near it.
MAX_SCALED_DIFFERENCE = 2.0**30


class RunInput(NamedTuple):
    data: Buffer
    base: Buffer
    element_type: int


class RunComparison(NamedTuple):
    """Asks for the figures of a run that starts at `first_column` of a row, and for a flag for each of its rows."""

    is_row_changed: memoryview
    data: Buffer
    base: Buffer
    element_type: int
    row_size: int
    first_column: int


class RunFigures(NamedTuple):
    """`energy` and `changes_zeros` are the results of `measure_runs`. The others mean nothing unless it is finite."""

    energy: float
    changes_zeros: bool
    has_negative: bool
    has_negative_base: bool
    max_magnitude: float


class RunSampling(NamedTuple):
    """Asks for float64 `sums` of every `stride`-th difference. Its byte of `bins`, modulo their count, selects one."""

    sums: memoryview
    data: Buffer
    base: Buffer
    element_type: int
    stride: int
    bins: bytes


class RunEncoding(NamedTuple):
    """Asks for the int32 `codes` of `(data - base + dither) * factor`, rotated, rounded and limited to ±`limit`.

    `noise_key` is empty without dither, which only a 16-bit run can have.
    """

    codes: memoryview
    data: Buffer
    base: Buffer
    element_type: int
    factor: float
    signs: Buffer
    limit: int
    noise_key: Buffer


class RunDecoding(NamedTuple):
    """Asks for the float64 `differences` of the int64 `sums`, rotated back and multiplied by `factor`.

    They are 0 where `is_unchanged` is set, and with `keeps_zeros` where `base` is. With `removes_dither`, the results
    of a 16-bit run are rounded to its dtype, because the dither of a large element would otherwise set the scale of its
    block in the merged chunk. `is_unchanged` then also gets the elements that keep the bits of `base`.
    """

    differences: memoryview
    is_unchanged: memoryview
    sums: Buffer
    base: Buffer
    element_type: int
    factor: float
    signs: Buffer
    keeps_zeros: bool
    removes_dither: bool
    is_non_negative: bool


def create_signs(seed: bytes, count: int) -> bytes:
    """Return the `signs` for runs of up to `count` elements. This function has no native counterpart."""
    bits = np.unpackbits(np.frombuffer(hashlib.shake_128(seed).digest(-(-count // 8)), np.uint8))
    return (1 - 2 * bits.view(np.int8)).tobytes()


def measure_runs(runs: tuple[RunInput, ...], /) -> list[tuple[float, bool]]:
    """Return each run's squared distance, which is not finite if a value is not, and whether it changes a zero."""
    results = []
    for data, base, element_type in runs:
        with np.errstate(all="ignore"):
            squared_distance = float(np.square(_subtract_base(data, base, element_type)).sum())
        changes_zeros = (_find_zeros(base, element_type) > _find_zeros(data, element_type)).any()
        results.append((squared_distance, bool(changes_zeros)))
    return results


def compare_runs(runs: tuple[RunComparison, ...], /) -> list[RunFigures]:
    """Another sign of a zero is no change, and -0.0 is not negative."""
    results = []
    for is_row_changed, data, base, element_type, row_size, first_column in runs:
        values = _view_values(data, element_type)
        bits, base_bits = (np.frombuffer(item, f"<u{values.itemsize}") for item in (data, base))
        is_changed = (bits != base_bits) & ((bits | base_bits) << 1 != 0)
        row_starts = find_row_starts(len(values), row_size, first_column)
        np.frombuffer(is_row_changed, bool)[:] = np.logical_or.reduceat(is_changed, row_starts)
        [measurement] = measure_runs((RunInput(data, base, element_type),))
        has_negative, has_negative_base = (int(item.max()) > 1 << 8 * item.itemsize - 1 for item in (bits, base_bits))
        max_magnitude = abs(float(values[np.argmax(bits << 1)]))
        results.append(RunFigures(*measurement, has_negative, has_negative_base, max_magnitude))
    return results


def sample_runs(runs: tuple[RunSampling, ...], /) -> list[None]:
    for output, data, base, element_type, stride, bins in runs:
        sums, samples = np.frombuffer(output), (_view_values(item, element_type)[::stride] for item in (data, base))
        with np.errstate(all="ignore"):
            differences = np.subtract(*samples, dtype=np.float64)
        sums[:] = np.bincount(np.frombuffer(bins, np.uint8) % len(sums), differences, len(sums))
    return [None] * len(runs)


def encode_runs(runs: tuple[RunEncoding, ...], /) -> list[float]:
    """Write each run's codes, and return its largest magnitude before the rounding and the limit."""
    peaks = []
    for codes, data, base, element_type, factor, signs, limit, noise_key in runs:
        with np.errstate(all="ignore"):
            if noise_key:
                pair = _view_values(data, element_type), _view_values(base, element_type)
                scaled = subtract_with_dither(*pair, create_matrix_noise(noise_key, len(pair[0]))) * factor
            else:
                scaled = _subtract_base(data, base, element_type).clip(-MAX_DIFFERENCE, MAX_DIFFERENCE) * factor
        values = scaled.clip(-MAX_SCALED_DIFFERENCE, MAX_SCALED_DIFFERENCE).astype(np.float32)
        rotate_values(values, np.frombuffer(signs, np.int8, len(values)))
        np.frombuffer(codes, np.int32)[:] = np.rint(values.clip(-limit, limit))
        peaks.append(float(np.abs(values).max()))
    return peaks


def decode_runs(runs: tuple[RunDecoding, ...], /) -> list[None]:
    for run in runs:
        differences, is_unchanged = np.frombuffer(run.differences), np.frombuffer(run.is_unchanged, bool)
        values, base = np.frombuffer(run.sums, np.int64).astype(np.float32), _view_values(run.base, run.element_type)
        rotate_values_back(values, np.frombuffer(run.signs, np.int8, len(values)))
        values[is_unchanged | (run.keeps_zeros & _find_zeros(run.base, run.element_type))] = 0
        np.multiply(values, run.factor, differences, dtype=np.float64)
        if run.removes_dither and base.itemsize == 2:
            base_values, limit = base.astype(np.float64), compute_value_limit(base.dtype, 1)
            rounded = round_once((base_values + differences).clip(-limit, limit), base.dtype)
            np.subtract(rounded.astype(np.float64), base_values, differences)
            is_unchanged |= (differences == 0) & ~(run.is_non_negative & (base_values < 0))
    return [None] * len(runs)


def find_row_starts(count: int, row_size: int, first_column: int) -> NDArray[np.int64]:
    """Return the index of each row's first element in a run of `count`. This function has no native counterpart."""
    return np.arange(-first_column, count, row_size).clip(min=0)


def _find_zeros(data: Buffer, element_type: int) -> NDArray[np.bool]:
    """NumPy compares 16-bit floats slowly, so their sign bit is shifted out instead."""
    values = _view_values(data, element_type)
    return np.asarray((values.view(np.uint16) << 1 if values.itemsize == 2 else values) == 0)


def _view_values(data: Buffer, element_type: int) -> NDArray[Any]:
    return np.frombuffer(data, NUMPY_DTYPES[KERNEL_TYPES[element_type]])


def _subtract_base(data: Buffer, base: Buffer, element_type: int) -> NDArray[np.float64]:
    return np.asarray(np.subtract(*(_view_values(item, element_type) for item in (data, base)), dtype=np.float64))
