"""The kernels for the runs of matrices, in NumPy. csrc/ring_module.c has the same functions, and gives the same codes.

The rotation of hadamard.py makes the codes nearly Gaussian, so their peak is a small multiple of their RMS.
"""

import hashlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.hadamard import MAX_DIFFERENCE, rotate_values, rotate_values_back
from swarmledger.merge.native import KERNEL_TYPES
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer

# Keeps the float32 rotation finite. No run that fits its scale comes near it.
MAX_SCALED_DIFFERENCE = 2.0**30


class RunInput(NamedTuple):
    data: Buffer
    base: Buffer
    element_type: int


class RunEncoding(NamedTuple):
    """Asks for the int32 `codes` of `(data - base) * factor`, rotated, rounded and limited to ±`limit`."""

    codes: memoryview
    data: Buffer
    base: Buffer
    element_type: int
    factor: float
    signs: Buffer
    limit: int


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
        changes_zeros = (find_zeros(base, element_type) > find_zeros(data, element_type)).any()
        results.append((squared_distance, bool(changes_zeros)))
    return results


def encode_runs(runs: tuple[RunEncoding, ...], /) -> list[float]:
    """Write each run's codes, and return its largest magnitude before the rounding and the limit."""
    peaks = []
    for codes, data, base, element_type, factor, signs, limit in runs:
        with np.errstate(all="ignore"):
            scaled = _subtract_base(data, base, element_type).clip(-MAX_DIFFERENCE, MAX_DIFFERENCE) * factor
        values = scaled.clip(-MAX_SCALED_DIFFERENCE, MAX_SCALED_DIFFERENCE).astype(np.float32)
        rotate_values(values, np.frombuffer(signs, np.int8, len(values)))
        np.frombuffer(codes, np.int32)[:] = np.rint(values.clip(-limit, limit))
        peaks.append(float(np.abs(values).max()))
    return peaks


def find_zeros(data: Buffer, element_type: int) -> NDArray[np.bool]:
    """NumPy compares 16-bit floats slowly, so their sign bit is shifted out instead. This has no native counterpart."""
    values = np.frombuffer(data, NUMPY_DTYPES[KERNEL_TYPES[element_type]])
    return np.asarray((values.view(np.uint16) << 1 if values.itemsize == 2 else values) == 0)


def undo_rotation(values: memoryview, signs: Buffer, /) -> None:
    """Rotate the float32 `values` back, in place."""
    array = np.frombuffer(values, np.float32)
    rotate_values_back(array, np.frombuffer(signs, np.int8, len(array)))


def _subtract_base(data: Buffer, base: Buffer, element_type: int) -> NDArray[np.float64]:
    dtype = NUMPY_DTYPES[KERNEL_TYPES[element_type]]
    return np.asarray(np.subtract(np.frombuffer(data, dtype), np.frombuffer(base, dtype), dtype=np.float64))
