"""The kernels for one run of a matrix, in NumPy. csrc/ring.c has the same functions, and gives the same codes.

A randomized Hadamard rotation spreads a run's energy evenly over its elements, so that the codes are nearly Gaussian
and their peak is a small multiple of their RMS. A run whose length is no power of two is rotated twice, at its start
and at its end. `signs` holds an int8 of 1 or -1 for each element.
"""

import hashlib
import math

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.native import KERNEL_TYPES
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer

# Keeps the float32 rotation finite. No run that fits its scale comes near it.
MAX_SCALED_DIFFERENCE = 2.0**30
# Only a float64 can exceed it. It keeps weighted sums of squares finite.
MAX_DIFFERENCE = 2.0**200


def create_signs(seed: bytes, count: int) -> bytes:
    """Return the `signs` for runs of up to `count` elements. This function has no native counterpart."""
    bits = np.unpackbits(np.frombuffer(hashlib.shake_128(seed).digest(-(-count // 8)), np.uint8))
    return (1 - 2 * bits.view(np.int8)).tobytes()


def measure_run(data: Buffer, base: Buffer, element_type: int, /) -> float:
    """Return the squared distance. It is not finite if a value is not."""
    with np.errstate(all="ignore"):
        return float(np.square(_subtract_base(data, base, element_type)).sum())


def encode_run(
    codes: memoryview, data: Buffer, base: Buffer, element_type: int, factor: float, signs: Buffer, limit: int, /
) -> float:
    """Write the int32 `codes` of `(data - base) * factor`, rotated, rounded and limited to ±`limit`.

    Return the largest magnitude before the rounding and the limit.
    """
    with np.errstate(all="ignore"):
        scaled = _subtract_base(data, base, element_type).clip(-MAX_DIFFERENCE, MAX_DIFFERENCE) * factor
    values = scaled.clip(-MAX_SCALED_DIFFERENCE, MAX_SCALED_DIFFERENCE).astype(np.float32)
    for window, multipliers in _find_windows(values, signs):
        window *= multipliers
        _apply_hadamard(window)
    np.frombuffer(codes, np.int32)[:] = np.rint(values.clip(-limit, limit))
    return float(np.abs(values).max())


def undo_rotation(values: memoryview, signs: Buffer, /) -> None:
    """Rotate the float32 `values` back, in place."""
    for window, multipliers in reversed(_find_windows(np.frombuffer(values, np.float32), signs)):
        _apply_hadamard(window)
        window *= multipliers


def _subtract_base(data: Buffer, base: Buffer, element_type: int) -> NDArray[np.float64]:
    dtype = NUMPY_DTYPES[KERNEL_TYPES[element_type]]
    return np.asarray(np.subtract(np.frombuffer(data, dtype), np.frombuffer(base, dtype), dtype=np.float64))


def _find_windows(values: NDArray[np.float32], signs: Buffer) -> list[tuple[NDArray[np.float32], NDArray[np.float32]]]:
    """Return a view of each window, with its signs divided by the square root of its size."""
    size = 1 << len(values).bit_length() - 1
    multipliers = np.frombuffer(signs, np.int8, len(values)) * np.float32(math.sqrt(1 / size))
    starts = sorted({0, len(values) - size})
    return [(values[start : start + size], multipliers[start : start + size]) for start in starts]


def _apply_hadamard(values: NDArray[np.float32]) -> None:
    """Each stage pairs adjacent elements, and moves the results so that the next stage can do the same."""
    half_size = len(values) // 2
    for _ in range(half_size.bit_length()):
        first, second = values[::2], values[1::2]
        values[:half_size], values[half_size:] = first + second, first - second
