"""How far a merged model is from its base, and how far the signed distances of its updates allow it to be.

The bound holds for every input, so it never rejects a correct merge. spec/merge.md derives its factors.
"""

import functools
import math
from collections.abc import Mapping, Sequence

import ml_dtypes

from swarmledger.merge import native
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.ring import rotation
from swarmledger.merge.ring.rotation import RunInput
from swarmledger.merge.schema import FLOAT_DTYPES, NUMPY_DTYPES, Buffer, SchemaError
from swarmledger.merge.validation import check_chunk

# The largest ratio of an encoded difference's norm to that of the exact difference.
_NORM_FACTORS = {"lossless": 1.0, "int8": 1.05, "int4": 2.7, "int2": 7.0, "masked": 4.0}
_NORM_FACTORS |= {"int7": 1.2, "int6": 1.4, "int5": 1.8, "int3": 4.9}
# Rounding to the dtype at most doubles a difference, and so does the correction of non-negative blocks.
_ROUNDING_FACTOR = 4.0
# Squares underflow below the first distance, and may overflow above the second.
_MIN_DISTANCE, _MAX_DISTANCE = 1e-15, 1e140
# Errors that are proportional to the weights, in units of the dtype's precision: the rounding of a float64 sum, and the
# dither of a masked 16-bit float.
_FLOAT64_NOISE_FACTOR, _DITHER_NOISE_FACTOR = 4096, 32
_FLOAT_ELEMENT_TYPES = {
    name: index for index, name in enumerate(native.KERNEL_TYPES) if NUMPY_DTYPES[name] in FLOAT_DTYPES
}


def compute_max_distance(
    updates: Sequence[tuple[int, float, str]], rule_name: str, clip_distance: float | None, merged_encoding: str
) -> float:
    """`updates` has each sample count, distance and encoding."""
    if rule_name == "median":
        distance = math.hypot(*(distance for _, distance, _ in updates))
    else:
        limit = clip_distance if rule_name == "clipped_mean" and clip_distance else math.inf
        distance = sum(count * min(distance, limit) * _NORM_FACTORS[encoding] for count, distance, encoding in updates)
        distance /= sum(count for count, _, _ in updates)
    max_distance = _ROUNDING_FACTOR * _NORM_FACTORS[merged_encoding] * distance + _MIN_DISTANCE
    return max_distance if max_distance < _MAX_DISTANCE else math.inf


@functools.cache
def get_noise_factors(is_masked: bool) -> Mapping[str, int]:
    return {"F64": _FLOAT64_NOISE_FACTOR} | dict.fromkeys(("BF16", "F16") * is_masked, _DITHER_NOISE_FACTOR)


def measure_distances(
    layout: ModelLayout, chunks: Mapping[int, Buffer], bases: Mapping[int, Buffer], *, is_masked: bool
) -> dict[int, float | None]:
    """Return each chunk's distance from its base beyond the noise of its dtypes, or None if a value is not finite."""
    kernels = native.kernels if native.is_enabled() else rotation
    noise_factors = get_noise_factors(is_masked)
    runs, jobs = [], []
    for index, chunk in chunks.items():
        for dtype, offset, byte_count in layout.get_segments(index):
            if (element_type := _FLOAT_ELEMENT_TYPES.get(dtype)) is not None:
                part = slice(offset, offset + byte_count)
                base = memoryview(bases[index])[part]
                runs.append((index, dtype))
                jobs.append(RunInput(memoryview(chunk)[part], base, element_type))
                if dtype in noise_factors:
                    # The base's norm is its distance from zeros, and is measured next, while the cache has the base.
                    jobs.append(RunInput(_get_zeros(layout.chunk_size)[:byte_count], base, element_type))
    results = iter(kernels.measure_runs(tuple(jobs)))
    squares: dict[int, list[float]] = {index: [] for index in chunks}
    for index, dtype in runs:
        squares[index] += next(results), next(results) if dtype in noise_factors else 0.0
    distances: dict[int, float | None] = {}
    for index, chunk in chunks.items():
        try:
            if not all(map(math.isfinite, squares[index][::2])):
                check_chunk(layout, index, chunk)
            distances[index] = combine_squares(layout, index, squares[index], noise_factors)
        except SchemaError:
            distances[index] = None
    return distances


def combine_squares(
    layout: ModelLayout, index: int, squares: Sequence[float], noise_factors: Mapping[str, int]
) -> float:
    """For each float segment, `squares` has the squared distance, and the base's squared norm if it has a factor."""
    total, values = 0.0, iter(squares)
    for dtype, _, byte_count in layout.get_segments(index):
        if dtype in _FLOAT_ELEMENT_TYPES:
            distance, base_norm = math.sqrt(next(values)), math.sqrt(next(values))
            if dtype in noise_factors:
                limits = ml_dtypes.finfo(NUMPY_DTYPES[dtype])
                base_norm += float(limits.tiny) * math.sqrt(byte_count)
                distance -= noise_factors[dtype] * float(limits.eps) * base_norm
            if distance > 0:
                total = math.hypot(total, distance)
    return total


@functools.cache
def _get_zeros(byte_count: int) -> memoryview:
    return memoryview(bytes(byte_count))
