"""The randomized Hadamard rotation of int2 and of secure aggregation. csrc/hadamard.h gives the same bits.

It spreads an array's energy evenly over its elements, which are then nearly Gaussian. An array whose length is no
power of two is rotated twice, at its start and at its end. The functions work in place, along the last axis, and
`signs` holds an int8 of 1 or -1 for each element.
"""

import math

import numpy as np
from numpy.typing import NDArray

# The limit of a difference that is rotated. Only a float64 can exceed it. It keeps weighted sums of squares finite.
MAX_DIFFERENCE = 2.0**200

Float32Array = NDArray[np.float32]


def rotate_values(values: Float32Array, signs: NDArray[np.int8]) -> None:
    for window, multipliers in _find_windows(values, signs):
        window *= multipliers
        _apply_hadamard(window)


def rotate_values_back(values: Float32Array, signs: NDArray[np.int8]) -> None:
    for window, multipliers in reversed(_find_windows(values, signs)):
        _apply_hadamard(window)
        window *= multipliers


def hash_positions(positions: NDArray[np.uint32], seed: int | NDArray[np.uint64]) -> NDArray[np.uint32]:
    """Return 32 pseudorandom bits for each position: the signs of int2, and the rounding noise of int4."""
    low_word, high_word = (np.asarray(word, np.uint32) for word in (seed % 2**32, seed >> 32))
    bits = positions + low_word
    bits = (bits ^ bits >> 16) * 0x85EBCA6B + high_word
    bits = (bits ^ bits >> 13) * 0xC2B2AE35
    return np.asarray(bits ^ bits >> 16)


def _find_windows(values: Float32Array, signs: NDArray[np.int8]) -> list[tuple[Float32Array, Float32Array]]:
    """Return a view of each window, with its signs divided by the square root of its size."""
    count = values.shape[-1]
    size = 1 << count.bit_length() - 1
    multipliers = signs * np.float32(math.sqrt(1 / size))
    starts = sorted({0, count - size})
    return [(values[..., start : start + size], multipliers[..., start : start + size]) for start in starts]


def _apply_hadamard(values: Float32Array) -> None:
    """Each stage pairs adjacent elements, and moves the results so that the next stage can do the same."""
    half_size = values.shape[-1] // 2
    for _ in range(half_size.bit_length()):
        first, second = values[..., ::2], values[..., 1::2]
        values[..., :half_size], values[..., half_size:] = first + second, first - second
