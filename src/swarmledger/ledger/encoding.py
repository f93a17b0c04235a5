"""The canonical encoding: MessagePack, with records as arrays and dictionary keys sorted.

Hashes and signatures cover the re-encoded value, never received bytes, so equal values have equal hashes.
A record's trailing fields are omitted while they equal their defaults. Appending a field with a default therefore
changes no existing hash or signature. Fields are never reordered or removed, and defaults never change.
"""

import dataclasses
import functools
import hashlib
from collections.abc import Sequence
from typing import Any, get_args

import msgspec

from swarmledger.errors import SwarmLedgerError

LEDGER_FORMAT_VERSION = 6
"""The newest format of this release. A study keeps its format until its members upgrade it (spec/upgrades.md)."""
BASE_FORMAT_VERSION = 5
"""The first format that several releases share. A study of an earlier format moves to it with its next entry."""
HASH_SIZE = 32

DECODE_ERRORS = (msgspec.DecodeError, RecursionError, UnicodeDecodeError)
"""What msgspec raises for malformed input."""

_ENCODER = msgspec.msgpack.Encoder(order="deterministic")
_MIN_CACHED_RECORD_COUNT = 64
_SCALAR_TYPES = frozenset({bytes, str, int, float, bool, type(None)})


class LedgerError(SwarmLedgerError):
    """A record violates a rule of the ledger."""


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Base class of immutable values that are hashed, signed or sent to other peers. They form no reference cycles."""

    def get_encoded_fields(self) -> Sequence[object]:
        """Return the elements of the record's array: its tag, if any, and its fields without trailing defaults."""
        fields = msgspec.structs.astuple(self)
        field_count = len(fields)
        for default in _list_defaults_backwards(type(self)):
            if fields[field_count - 1] != default:
                break
            field_count -= 1
        tag = self.__struct_config__.tag
        return fields[:field_count] if tag is None else (tag, *fields[:field_count])


class LargeRecord(Record, frozen=True, dict=True, gc=True):
    """A record that is encoded only once, however often it is hashed, stored or repeated in another."""

    @functools.cached_property
    def encoding(self) -> msgspec.Raw:
        return msgspec.Raw(_ENCODER.encode(_convert_records(self.get_encoded_fields())))


@functools.cache
def _list_defaults_backwards(record_type: type[Record]) -> list[object]:
    return [
        field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
        for field in reversed(msgspec.structs.fields(record_type))
        if not field.required
    ]


@functools.cache
def _has_nested_records(record_type: type[Record]) -> bool:
    def may_hold_record(annotation: object) -> bool:
        if arguments := get_args(annotation):
            return any(map(may_hold_record, arguments))
        return annotation in (Any, object) or (isinstance(annotation, type) and issubclass(annotation, msgspec.Struct))

    return any(may_hold_record(field.type) for field in msgspec.structs.fields(record_type))


@dataclasses.dataclass(frozen=True)
class _TupleIdentity:
    """A cache key for records, which are immutable but may have unhashable fields."""

    identity: int
    records: tuple[object, ...] = dataclasses.field(compare=False)


@functools.lru_cache(maxsize=4)
def _encode_records(key: _TupleIdentity) -> msgspec.Raw:
    """A round encodes its list of updates five times: for the validation, the vote, both writes and the API."""
    return msgspec.Raw(_ENCODER.encode([_convert_records(record) for record in key.records]))


def _convert_records(value: object) -> object:
    """Replace each record with its array. msgspec's `omit_defaults` has no effect on array-like structs."""
    if isinstance(value, Record):
        if not _has_nested_records(type(value)):
            return value.get_encoded_fields()
        if isinstance(value, LargeRecord):
            return value.encoding
        value = value.get_encoded_fields()
    if isinstance(value, tuple) and len(value) >= _MIN_CACHED_RECORD_COUNT and isinstance(value[0], Record):
        return _encode_records(_TupleIdentity(id(value), value))
    if isinstance(value, (tuple, list)):
        return [item if type(item) in _SCALAR_TYPES else _convert_records(item) for item in value]
    if isinstance(value, dict):
        return {key: item if type(item) in _SCALAR_TYPES else _convert_records(item) for key, item in value.items()}
    return value


def encode_value(value: object) -> bytes:
    try:
        return _ENCODER.encode(_convert_records(value))
    except (TypeError, OverflowError, RecursionError) as error:
        # Untyped fields decode from more than they encode to, such as a dictionary with integer keys.
        raise LedgerError(f"a value has no canonical encoding: {error}") from None


def hash_value(value: object) -> bytes:
    return hashlib.sha256(encode_value(value)).digest()


def check_format_version(subject: str, version: int) -> None:
    if type(version) is not int or not 1 <= version <= LEDGER_FORMAT_VERSION:
        raise LedgerError(
            f"{subject} has format version {version!r}, but this release supports versions 1 to {LEDGER_FORMAT_VERSION}"
        )
