"""The kernels for the runs of matrices, in NumPy. csrc/ring_module.c has `measure_runs` and `sample_runs`.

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
_MAX_SPACING_RATIO = np.float32(4)


class RunInput(NamedTuple):
    data: Buffer
    base: Buffer
    element_type: int


class RunSampling(NamedTuple):
    """Asks for float64 `sums` of every `stride`-th difference. Its byte of `bins`, modulo their count, selects one."""

    sums: memoryview
    data: Buffer
    base: Buffer
    element_type: int
    stride: int
    bins: bytes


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
    """Return the `signs` for runs of up to `count` elements."""
    bits = np.unpackbits(np.frombuffer(hashlib.shake_128(seed).digest(-(-count // 8)), np.uint8))
    return (1 - 2 * bits.view(np.int8)).tobytes()


def measure_runs(runs: tuple[RunInput, ...], /) -> list[float]:
    """Return each run's squared distance, which is not finite if a value is not."""
    with np.errstate(all="ignore"):
        return [float(np.square(_subtract_base(*run)).sum()) for run in runs]


def sample_runs(runs: tuple[RunSampling, ...], /) -> list[None]:
    for output, data, base, element_type, stride, bins in runs:
        sums, samples = np.frombuffer(output), (view_values(item, element_type)[::stride] for item in (data, base))
        with np.errstate(all="ignore"):
            differences = np.subtract(*samples, dtype=np.float64)
        sums[:] = np.bincount(np.frombuffer(bins, np.uint8) % len(sums), differences, len(sums))
    return [None] * len(runs)


def compute_max_spacing(run: RunInput) -> float:
    """Return the largest spacing at which an element of a 16-bit run gets dither. It covers every changed element.

    The codes must hold the dither, and that of the larger elements would leave no precision for a small step.
    """
    values, base = (view_values(item, run.element_type).astype(np.float32) for item in (run.data, run.base))
    return float(_MAX_SPACING_RATIO * np.abs(values - base).max())


def rotate_difference(
    run: RunInput, factor: float, signs: Buffer, noise_key: bytes, max_spacing: float
) -> NDArray[np.float32]:
    """Return `(data - base + dither) * factor`, rotated. `noise_key` is empty without dither."""
    if noise_key:
        values, base = view_values(run.data, run.element_type), view_values(run.base, run.element_type)
        scaled = subtract_with_dither(values, base, create_matrix_noise(noise_key, len(values)), max_spacing) * factor
    else:
        scaled = _subtract_base(*run).clip(-MAX_DIFFERENCE, MAX_DIFFERENCE) * factor
    rotated = scaled.clip(-MAX_SCALED_DIFFERENCE, MAX_SCALED_DIFFERENCE).astype(np.float32)
    rotate_values(rotated, np.frombuffer(signs, np.int8, len(rotated)))
    return rotated


def decode_runs(runs: tuple[RunDecoding, ...], /) -> list[None]:
    for run in runs:
        differences, is_unchanged = np.frombuffer(run.differences), np.frombuffer(run.is_unchanged, bool)
        values, base = np.frombuffer(run.sums, np.int64).astype(np.float32), view_values(run.base, run.element_type)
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
    """Return the index of each row's first element in a run of `count`."""
    return np.arange(-first_column, count, row_size).clip(min=0)


def _find_zeros(data: Buffer, element_type: int) -> NDArray[np.bool]:
    """NumPy compares 16-bit floats slowly, so their sign bit is shifted out instead."""
    values = view_values(data, element_type)
    return np.asarray((values.view(np.uint16) << 1 if values.itemsize == 2 else values) == 0)


def view_values(data: Buffer, element_type: int) -> NDArray[Any]:
    return np.frombuffer(data, NUMPY_DTYPES[KERNEL_TYPES[element_type]])


def _subtract_base(data: Buffer, base: Buffer, element_type: int) -> NDArray[np.float64]:
    return np.asarray(np.subtract(*(view_values(item, element_type) for item in (data, base)), dtype=np.float64))
