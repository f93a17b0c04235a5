"""Value checks on submitted chunks. Every merge rule gives a finite result for chunks that pass them."""

import math
from typing import Any

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.layout import MAX_CHUNK_COUNT, ModelLayout
from swarmledger.merge.schema import FLOAT_DTYPES, Buffer, SchemaError, describe_tensor

_MAX_FINITE_VALUES = {dtype: float(ml_dtypes.finfo(dtype).max) for dtype in FLOAT_DTYPES}


def compute_magnitude_limit(sample_count: int) -> float:
    """Return the largest magnitude for which a sum of 2,000 terms `sample_count * value` stays below float64's max."""
    return 2.0**1013 / sample_count


def compute_value_limit(dtype: np.dtype, sample_count: int) -> float:
    return min(_MAX_FINITE_VALUES[dtype], compute_magnitude_limit(sample_count))


def limit_squared_distance(squared_distance: float) -> float:
    """Return infinity for a chunk's share that could overflow the total: `math.fsum` accepts only infinite overflow."""
    return squared_distance if squared_distance <= 2.0**1023 / MAX_CHUNK_COUNT else math.inf


def check_encoded_update(
    layout: ModelLayout, index: int, data: Buffer, sample_count: int, squared_distance: float
) -> float:
    """Like `check_chunk`, given the chunk's squared distance from its base. Return that distance, limited."""
    if needs_value_check(layout, index) or not math.isfinite(squared_distance):
        check_chunk(layout, index, data, sample_count)
    return limit_squared_distance(squared_distance)


def needs_value_check(layout: ModelLayout, index: int) -> bool:
    """A finite distance proves that all floats are finite, so only float64 and booleans need another pass."""
    return any(segment.dtype in ("F64", "BOOL") for segment in layout.get_segments(index))


def check_chunk(layout: ModelLayout, index: int, data: Buffer, sample_count: int = 1) -> None:
    """Raise SchemaError for NaN, infinity, a float64 that could overflow the merge, or a boolean other than 0 or 1."""
    for segment, values in zip(layout.get_segments(index), layout.view_chunk(index, data), strict=True):
        if values.dtype in FLOAT_DTYPES:
            limit = compute_value_limit(values.dtype, sample_count)
            invalid_index = _find_float_above(values, limit)
        elif segment.dtype == "BOOL":
            values = values.view(np.uint8)
            invalid_index = int(np.argmax(values > 1)) if values.max() > 1 else None
        else:
            continue
        if invalid_index is not None:
            data_offset = layout.get_chunk_range(index)[0] + segment.offset + invalid_index * values.itemsize
            spec, flat_index = layout.find_element(data_offset)
            problem = _describe_value(spec.dtype, float(values[invalid_index]), sample_count)
            raise SchemaError(f"{describe_tensor(spec.name)} at flat index {flat_index} has {problem}")


def _find_float_above(values: NDArray[Any], limit: float) -> int | None:
    """Return the index of the first NaN or magnitude above `limit`.

    Magnitudes order like their bit patterns, with NaN above infinity. The signed maximum is the largest positive value
    and the unsigned maximum the largest negative one, so valid input takes two reductions and no temporary array.
    """
    signed, unsigned = values.view(f"<i{values.itemsize}"), values.view(f"<u{values.itemsize}")
    limit_bits = int(np.array(limit, values.dtype).view(unsigned.dtype))
    sign_bit = 1 << (8 * values.itemsize - 1)
    if int(signed.max()) <= limit_bits and int(unsigned.max()) <= sign_bit | limit_bits:
        return None
    return int(np.argmax(unsigned & (sign_bit - 1) > limit_bits))


def _describe_value(dtype: str, value: float, sample_count: int) -> str:
    if dtype == "BOOL":
        return f"the byte {int(value)}, expected 0 or 1 for dtype BOOL"
    if not np.isfinite(value):
        return f"the non-finite value {value}"
    return (
        f"the value {value:.6g}, which could overflow the weighted sum: "
        f"the magnitude limit is {compute_magnitude_limit(sample_count):.6g} for sample_count {sample_count}"
    )
