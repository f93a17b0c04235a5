"""The arrays of a pooled statistic, and the integer in which the sites' values are added without rounding.

A site's values are the lanes of one integer. A lane holds its value in units of the type's smallest step, plus a bias
that makes it non-negative. No value may exceed the type's maximum divided by the number of contributors, so no total
overflows its lane or its type. The integer is multiplied by a prime, so a total with a remainder shows a fault.

From format 6 on, floats have dither. Each float array then ends with a fraction flag, a lane whose total says only
whether any site has a value that is not whole. If none has, rounding to whole numbers removes the dither.
"""

import hashlib
import math
import struct
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any, Literal, NamedTuple

import msgspec

from swarmledger.ledger.encoding import LedgerError, Record
from swarmledger.ledger.names import is_printable

MAX_NAME_BYTES = 100
MAX_ARRAY_COUNT = 256
MAX_DIMENSION_COUNT = 8
MAX_SITE_PAYLOAD_BYTES = 512 * 1024
# Every member stores each contributor's payload, in a round whose commands may take 8 MiB.
MAX_PAYLOAD_BYTES = 4 * 1024 * 1024

_CHECK_PRIME = 2**64 - 59
_CHECK_BYTES = 8
# An eighth of each value's spacing keeps the dither of a total below the half spacing at which its rounding changes.
_DITHER_SHIFT = 3
# A shorter value, such as a count or a float32, stays exact, so that it cancels exactly.
_MIN_DITHERED_BIT_COUNT = 25
# A site's flag is random, so the total does not count the sites with a fraction. Its lower half is 0 without one.
_FLAG_BYTES = 16
_FLAG_RANDOM_BYTES = 14
_FLAG_MODULUS = 2**56

Dtype = Literal["int64", "float64"]


class _LaneFormat(NamedTuple):
    byte_count: int
    units_per_one: int
    max_units: int
    struct_code: str


_LANE_FORMATS = {
    "int64": _LaneFormat(8, 1, 2**63 - 1, "q"),
    "float64": _LaneFormat(263, 2**1074, int(sys.float_info.max) * 2**1074, "d"),
}


class ArraySpec(Record, frozen=True):
    name: str
    dtype: Dtype
    shape: tuple[int, ...]
    has_fraction_flag: bool = False

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    def describe(self) -> str:
        return f"{self.dtype} with shape {list(self.shape)}"


Layout = tuple[ArraySpec, ...]
"""Sorted by name."""


class ArrayValues(msgspec.Struct, forbid_unknown_fields=True):
    """One array of a request, with its `values` in row-major order. Without a `shape`, it is a vector."""

    dtype: Dtype
    values: list[int | float]
    shape: tuple[int, ...] | None = None


def check_name(subject: str, name: str) -> None:
    """Check a new name. It is stricter than the ledger's rule, because it follows this interpreter's Unicode."""
    check_recorded_name(subject, name, str.isprintable)


def check_recorded_name(subject: str, name: str, is_valid_text: Callable[[str], bool] = is_printable) -> None:
    if not (is_valid_text(name) and 0 < len(name.encode()) <= MAX_NAME_BYTES):
        raise LedgerError(f"{subject} must be 1 to {MAX_NAME_BYTES} bytes of printable text, got {name[:110]!r}")


def get_histogram_names(sample_set: str | None) -> tuple[str, str]:
    """Return the names of the negatives' and the positives' score histograms."""
    suffix = "" if sample_set is None else f"/{sample_set}"
    return f"roc_negatives{suffix}", f"roc_positives{suffix}"


def list_histogram_names(array_names: Collection[str]) -> list[tuple[str, str]]:
    """Return each result of `get_histogram_names` that is among `array_names`."""
    candidates = (get_histogram_names(name.partition("/")[2] or None) for name in array_names)
    return [names for names in dict.fromkeys(candidates) if all(name in array_names for name in names)]


def create_layout(arrays: Mapping[str, ArrayValues]) -> Layout:
    layout = tuple(
        ArraySpec(name, array.dtype, (len(array.values),) if array.shape is None else array.shape)
        for name, array in sorted(arrays.items())
    )
    check_layout(layout)
    for spec in layout:
        if (value_count := len(arrays[spec.name].values)) != spec.size:
            raise LedgerError(f"the array {spec.name!r} is {spec.describe()}, but has {value_count} values")
    return layout


def add_fraction_flags(layout: Layout) -> Layout:
    return tuple(msgspec.structs.replace(spec, has_fraction_flag=spec.dtype == "float64") for spec in layout)


def check_layout(layout: Layout, contributor_count: int = 1) -> None:
    if not 0 < len(layout) <= MAX_ARRAY_COUNT:
        raise LedgerError(f"a statistic must have 1 to {MAX_ARRAY_COUNT} arrays, got {len(layout)}")
    if (names := [spec.name for spec in layout]) != sorted(set(names)):
        raise LedgerError("the names of a statistic's arrays are not distinct and ascending")
    for spec in layout:
        check_recorded_name("an array's name", spec.name)
        if len(spec.shape) > MAX_DIMENSION_COUNT or min(spec.shape, default=1) < 1:
            raise LedgerError(
                f"the array {spec.name!r} has the shape {list(spec.shape[:20])}; expected at most "
                f"{MAX_DIMENSION_COUNT} dimensions, each of at least 1"
            )
    max_bytes = min(MAX_SITE_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES // contributor_count)
    if (byte_count := _count_value_bytes(layout)) > max_bytes:
        costs = " and ".join(f"{lane.byte_count} per {dtype} value" for dtype, lane in _LANE_FORMATS.items())
        scope = f" with {contributor_count} contributors" if max_bytes < MAX_SITE_PAYLOAD_BYTES else ""
        raise LedgerError(
            f"the arrays take {byte_count} bytes, at {costs}; the limit is {max_bytes}{scope}, so split them over "
            "several names"
        )


def count_payload_bytes(layout: Layout) -> int:
    return _CHECK_BYTES + _count_value_bytes(layout) + _FLAG_BYTES * sum(spec.has_fraction_flag for spec in layout)


def _count_value_bytes(layout: Layout) -> int:
    return sum(spec.size * _LANE_FORMATS[spec.dtype].byte_count for spec in layout)


def encode_arrays(
    layout: Layout, arrays: Mapping[str, ArrayValues], contributor_count: int, dither_seed: bytes | None = None
) -> bytes:
    """Return a site's unmasked payload. A secret `dither_seed` randomizes the bits below each float's last one."""
    check_layout(layout, contributor_count)
    lanes: list[bytes] = []
    for spec in layout:
        lane_format = _LANE_FORMATS[spec.dtype]
        bias = lane_format.max_units // contributor_count
        for index, value in enumerate(arrays[spec.name].values):
            if not (isinstance(value, int) if spec.dtype == "int64" else math.isfinite(value)):
                raise LedgerError(
                    f"value {index} of the array {spec.name!r} must be a finite {spec.dtype}, got {value}"
                )
            numerator, denominator = value.as_integer_ratio()
            if abs(units := numerator * (lane_format.units_per_one // denominator)) > bias:
                raise LedgerError(
                    f"value {index} of the array {spec.name!r} is {value}; with {contributor_count} contributors, a "
                    f"magnitude above {_convert_units(spec.dtype, bias)} could overflow the {spec.dtype} total"
                )
            if dither_seed is not None and spec.dtype == "float64":
                units = max(-bias, min(bias, units + _derive_dither(units, dither_seed + len(lanes).to_bytes(4))))
            lanes.append((units + bias).to_bytes(lane_format.byte_count))
        if spec.has_fraction_flag:
            lanes.append(_create_fraction_flag(arrays[spec.name].values, (dither_seed or b"") + len(lanes).to_bytes(4)))
    return (int.from_bytes(b"".join(lanes)) * _CHECK_PRIME).to_bytes(count_payload_bytes(layout))


def add_payloads(payload: bytes, terms: Iterable[int]) -> bytes:
    """Add modulo the payload's range, in which a uniform term hides the payload."""
    return (sum(terms, int.from_bytes(payload)) & ((1 << 8 * len(payload)) - 1)).to_bytes(len(payload))


def decode_total(layout: Layout, payload_sum: bytes, contributor_count: int) -> bytes | None:
    """Return the totals as little-endian int64 and float64 values, or None if the masks have not cancelled."""
    quotient, remainder = divmod(int.from_bytes(payload_sum), _CHECK_PRIME)
    if remainder or quotient.bit_length() > 8 * (len(payload_sum) - _CHECK_BYTES):
        return None
    lanes, offset, parts = quotient.to_bytes(len(payload_sum) - _CHECK_BYTES), 0, []
    for spec in layout:
        lane_format = _LANE_FORMATS[spec.dtype]
        bias, width = lane_format.max_units // contributor_count * contributor_count, lane_format.byte_count
        start, offset = offset, offset + spec.size * width
        units = [int.from_bytes(lanes[index : index + width]) - bias for index in range(start, offset, width)]
        if max(units) > bias:
            return None
        if spec.has_fraction_flag:
            start, offset, one = offset, offset + _FLAG_BYTES, lane_format.units_per_one
            if int.from_bytes(lanes[start:offset]) % _FLAG_MODULUS == 0:
                units = [(item + one // 2) // one * one for item in units]
        parts.append(struct.pack(_get_struct_format(spec), *(_convert_units(spec.dtype, item) for item in units)))
    return b"".join(parts)


def describe_total(layout: Layout, total: bytes) -> dict[str, Any]:
    """Return each array of the result of `decode_total` as nested lists, or as a number if it has no dimension."""
    sums, offset = {}, 0
    for spec in layout:
        sums[spec.name] = _nest_values(iter(struct.unpack_from(_get_struct_format(spec), total, offset)), spec.shape)
        offset += struct.calcsize(_get_struct_format(spec))
    return sums


def _derive_dither(units: int, seed: bytes) -> int:
    """Without it, the bits of a total below the spacing of the larger values are those of the smallest value."""
    bit_count = units.bit_length() - sys.float_info.mant_dig - _DITHER_SHIFT
    if bit_count < 0 or (units // (units & -units)).bit_length() < _MIN_DITHERED_BIT_COUNT:
        return 0
    random_bits = int.from_bytes(hashlib.shake_256(seed).digest(bit_count // 8 + 1))
    return random_bits % (2 << bit_count) - (1 << bit_count)


def _create_fraction_flag(values: Iterable[float], seed: bytes) -> bytes:
    flag = int.from_bytes(hashlib.shake_256(seed).digest(_FLAG_RANDOM_BYTES))
    has_fraction = any(value != int(value) for value in values)
    return (flag if has_fraction else flag - flag % _FLAG_MODULUS).to_bytes(_FLAG_BYTES)


def _convert_units(dtype: Dtype, units: int) -> int | float:
    """Python's division of two integers rounds once, to the nearest float."""
    return units if dtype == "int64" else units / _LANE_FORMATS[dtype].units_per_one


def _get_struct_format(spec: ArraySpec) -> str:
    return f"<{spec.size}{_LANE_FORMATS[spec.dtype].struct_code}"


def _nest_values(values: Iterator[int | float], shape: tuple[int, ...]) -> Any:
    return [_nest_values(values, shape[1:]) for _ in range(shape[0])] if shape else next(values)
