"""The wide codes of the tensors that are not rotated: float vectors and scalars, integers and booleans.

A float's code is its dithered, weighted difference in fixed point, truncated toward zero. Neither step changes the sign
of a value, so a variance that is non-negative at every site stays so. Integers and booleans follow the vote of
`rules/integers.py`. A sum does not reveal a maximum, so they take the mean of the changed values, rounded up.

The sites that change the index tensors add their *index codes* to every lane of these tensors. The codes cancel if all
have the same values in all runs. Otherwise the lanes are random, so every owner sees the conflict and no value.
"""

import hashlib
import math
from collections.abc import Iterable
from typing import Any

import ml_dtypes
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from swarmledger.merge.hadamard import MAX_DIFFERENCE
from swarmledger.merge.ring.lanes import LANE_BITS, MAX_WIDE_CODE
from swarmledger.merge.rules.mean import round_once
from swarmledger.merge.schema import FLOAT_DTYPES, Buffer
from swarmledger.merge.unnoised import is_statistic_name
from swarmledger.merge.validation import compute_value_limit

# Outweighs the rounding of the products, which could otherwise move a code past the site's value.
_SHRINK_FACTOR = 1 - 2.0**-48
_MAX_SHRINK_ERROR = 2.0**-47
# The dither spans just under one spacing, so that a value which no site changed keeps its bits.
_DITHER_WIDTH = 1 - 2.0**-16
_FLOAT32_EPSILON = 2.0**-23
# In units of an element's precision. Noise that moves an element further also changes it at the other sites.
_MAX_ROUNDING_RATIO = 2.0**10
# An element above this magnitude is a *large value*, such as a mask's.
_MAX_ORDINARY_MAGNITUDE = 2.0**24
# A fitted step is up to 2^-52 of the vector's largest change, so a change this much smaller spans 256 steps.
MAX_CHANGE_RATIO = 2.0**44
# A float takes two lanes, because the variances in one tensor can differ by a factor of 10^10.
_HIGH_LANE_UNIT = float(MAX_WIDE_CODE + 1)
MAX_FLOAT_CODE = MAX_WIDE_CODE * _HIGH_LANE_UNIT
# The sum of 1,280 integers of up to 16 bits is below half of this, so their lane also has room for the votes.
_VOTE_UNIT = 2**30


def count_wide_lanes(dtype: np.dtype, element_count: int) -> int:
    return element_count * (2 if dtype in FLOAT_DTYPES else {1: 1, 2: 1, 4: 2, 8: 3}[dtype.itemsize])


def create_vector_noise(values: NDArray[Any]) -> NDArray[np.int64]:
    return np.frombuffer(hashlib.shake_128(values.tobytes()).digest(8 * len(values)), "<i8")


def create_matrix_noise(key: Buffer, count: int) -> NDArray[np.int32]:
    """`key` is the `hash_chunk` of the run's values. csrc/noise.h gives the same integers."""
    return np.frombuffer(blake3(key).digest(4 * count), "<i4")


def subtract_with_dither(
    values: NDArray[Any], base: NDArray[Any], noise: NDArray[Any], max_spacing: float = math.inf
) -> NDArray[np.float64]:
    """Return `values - base`, plus uniform dither with which each value still rounds to itself.

    Only a holder of `values` can compute `noise`. Without it, a sum of few sites' codes has one solution on the
    dtype's grid (journal/secure-aggregation-review.md). The noise must have more bits than the codes resolve.
    A value whose spacing exceeds `max_spacing` gets no dither.
    """
    magnitudes = np.abs(values)
    spacings = np.subtract(magnitudes, np.nextafter(magnitudes, np.zeros_like(values)), dtype=np.float64)
    spacings[spacings > max_spacing] = 0
    dither = noise * (_DITHER_WIDTH / 256**noise.itemsize) * spacings
    differences = np.subtract(values, base, dtype=np.float64) + dither
    return np.asarray(differences.clip(-MAX_DIFFERENCE, MAX_DIFFERENCE))


def measure_rounding(values: NDArray[Any], base: NDArray[Any]) -> tuple[float, float]:
    """Return the largest change of an element beyond its own precision, and the precision of the largest element.

    A vector's change is rounding noise unless the first exceeds the second, each as the maximum over its runs. The
    second has at least float32's precision, because a 16-bit vector's real steps can be below its largest spacing.

    No large element may hide the training of the others. So a magnitude counts as at most 1 in the second, and the
    first is infinite if an element changes by more than `_MAX_ROUNDING_RATIO` times that precision of its own value.
    """
    epsilon, magnitudes = float(ml_dtypes.finfo(base.dtype).eps), np.abs(base.astype(np.float64))
    changes = np.abs(np.subtract(values, base, dtype=np.float64))
    noise_epsilon, is_beyond_precision = min(epsilon, _FLOAT32_EPSILON), changes > epsilon * magnitudes
    changes[changes > _MAX_ROUNDING_RATIO * noise_epsilon * magnitudes] = np.inf
    return float(changes.max(where=is_beyond_precision, initial=0)), noise_epsilon * min(float(magnitudes.max()), 1.0)


def find_large_values(base: NDArray[Any]) -> NDArray[np.bool]:
    return np.asarray(np.abs(base, dtype=np.float64) > _MAX_ORDINARY_MAGNITUDE)


def measure_changes(name: str, values: NDArray[Any], base: NDArray[Any]) -> tuple[float, float]:
    """Return the largest change of the elements that are large values in `base`, and that of the other elements.

    A statistic of unnormalized inputs has no mask. If most of its elements are large, all of them count as ordinary.
    """
    changes = np.abs(np.subtract(values, base, dtype=np.float64))
    is_large = find_large_values(base)
    if is_statistic_name(name) and 2 * np.count_nonzero(is_large) >= len(base):
        return 0.0, float(changes.max())
    return float(changes.max(where=is_large, initial=0)), float(changes.max(where=~is_large, initial=0))


def encode_floats(differences: NDArray[np.float64], factor: float | NDArray[np.float64]) -> NDArray[np.int64]:
    """Return the high lanes and then the low lanes. `factor` is the update's weight divided by the vector's step.

    The high lane is rounded to nearest, so that the sum of the low lanes does not count the sites' signs.
    """
    codes = np.trunc((differences * (factor * _SHRINK_FACTOR)).clip(-MAX_FLOAT_CODE, MAX_FLOAT_CODE))
    high_lanes = np.rint(codes / _HIGH_LANE_UNIT)
    return np.concatenate([high_lanes, codes - high_lanes * _HIGH_LANE_UNIT]).astype(np.int64)


def merge_floats(
    sums: NDArray[np.int64], base: NDArray[Any], factor: float | NDArray[np.float64], update_count: int | None
) -> NDArray[Any]:
    """`factor` is the vector's step divided by the total sample count. Format 3 has None for `update_count`."""
    differences = (sums[: len(base)] * _HIGH_LANE_UNIT + sums[len(base) :]) * factor
    limit = compute_value_limit(base.dtype, 1)
    merged = (base.astype(np.float64) + differences).clip(-limit, limit)
    if update_count is not None:
        # From a negative base, the codes of updates that are 0 stop short of it by up to this error.
        max_error = update_count * factor + differences * _MAX_SHRINK_ERROR
        merged[(differences > 0) & (merged < 0) & (-merged <= max_error)] = 0
    return np.where(differences == 0, base, round_once(merged, base.dtype))


def encode_integers(values: NDArray[Any], base: NDArray[Any], *, is_counter: bool) -> NDArray[np.int64]:
    """Return a vote for each changed element, and its value. An unchanged element is 0 in all of its lanes."""
    votes = ((values != base) | is_counter).astype(np.int64)
    if values.itemsize <= 2:
        return np.asarray(votes * (values.astype(np.int64) + _VOTE_UNIT))
    parts = [values >> 32, values & 0xFFFFFFFF] if values.itemsize == 8 else [values]
    return np.concatenate([votes, *(votes * part.astype(np.int64) for part in parts)])


def compute_index_codes(masks: Iterable[tuple[bytes, bool]], chunk_index: int, lane_range: slice) -> NDArray[np.int64]:
    """Return the codes of one run, modulo 2^64. Each of `masks` is a seed, and whether its keystream is added."""
    codes = np.zeros(lane_range.stop - lane_range.start, np.int64)
    for seed, is_added in masks:
        keystream = hashlib.shake_128(b"%b %d %d" % (seed, chunk_index, lane_range.start)).digest(codes.nbytes)
        codes += np.frombuffer(keystream, "<i8") * (1 if is_added else -1)
    return codes


def has_index_conflict(first_lane_sum: int, site_count: int) -> bool:
    """Return whether the sum is not that of `site_count` equal lanes. A random one passes with probability 2^-31."""
    lane, remainder = divmod(first_lane_sum % 2**LANE_BITS, site_count)
    return bool(remainder) or not (lane <= 1 or abs(lane - _VOTE_UNIT) < 2**16)


def merge_integers(sums: NDArray[np.int64], base: NDArray[Any], update_count: int) -> NDArray[Any]:
    lane_sums = sums.reshape(-1, len(base))
    votes = lane_sums[0]
    value_sums = lane_sums[-1]
    if base.itemsize <= 2:
        votes = (sums + _VOTE_UNIT // 2) // _VOTE_UNIT
        value_sums = sums - votes * _VOTE_UNIT
    divisors = np.maximum(votes, 1)
    high_means = np.zeros(len(base), np.int64)
    if base.itemsize == 8:
        high_means, remainders = np.divmod(lane_sums[1], divisors)
        value_sums = (remainders << 32) + value_sums
    means = ((high_means << 32) - (-value_sums // divisors)).astype(base.dtype)
    return np.where(2 * votes > update_count, means, base)
