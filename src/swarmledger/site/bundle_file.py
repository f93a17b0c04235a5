"""The JSON file of an audit bundle. Its entries are streamed, so it may be larger than the memory."""

import base64
import codecs
import contextlib
import decimal
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

import ijson
import msgspec

from swarmledger import tuning
from swarmledger.documents import DocumentError, check_values, convert_document
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import MAX_GENESIS_BYTES, encode_json, open_atomically
from swarmledger.ledger.encoding import check_format_version

_BUFFER_BYTES = 1024 * 1024
# The genesis is the largest part, and the summary and the scores have a few values per member.
_MAX_PART_BYTES = 2 * MAX_GENESIS_BYTES
# Twice the decisions that a finished study may commit, which allows for base64.
_MAX_DECISION_BYTES = 2 * (tuning.MAX_STORED_DECISION_BYTES + tuning.CONTROL_COMMAND_BYTES)

_Events = Iterator[tuple[str, Any]]


class Bundle(msgspec.Struct, forbid_unknown_fields=True):
    """The fields of bundle.json but `entries`. Records are in the canonical encoding, which JSON holds as base64."""

    format_version: int
    summary: dict[str, Any]
    genesis: dict[str, Any]
    evaluations: list[bytes] = []
    next_updates: list[bytes] = []
    decisions: list[bytes] = []
    """Those after the last entry, if they release a total or concern a published model or an evaluator."""


class _LimitedReader:
    """Refuses to read more than _MAX_PART_BYTES between two entries, which bounds the parser's memory."""

    def __init__(self, file: BinaryIO) -> None:
        self.byte_count = 0
        self._file = file

    def read(self, size: int) -> bytes:
        if self.byte_count > _MAX_PART_BYTES:
            raise DocumentError(f"an entry, or the rest of the bundle, has more than {_MAX_PART_BYTES} bytes")
        self.byte_count += len(content := self._file.read(size))
        return content


def write_bundle(path: Path, bundle: Bundle, entries: Iterable[bytes]) -> None:
    with open_atomically(path, overwrite=True) as file:
        file.write(encode_json(msgspec.to_builtins(bundle)).removesuffix(b"\n}\n") + b',\n  "entries": [')
        for index, content in enumerate(entries):
            file.write(b'%s\n    "%s"' % (b"," if index else b"", base64.b64encode(content)))
        file.write(b"\n  ]\n}\n")


def iterate_bundle_entries(path: Path, fields: dict[str, Any]) -> Iterator[bytes]:
    """Yield the entries, and add the other fields to `fields`, which is complete only at the end."""
    with _convert_errors(), path.open("rb") as file:
        if not file.seekable():
            raise DocumentError("it is read twice, so it must be a regular file")
        file.seek(len(codecs.BOM_UTF8) if file.read(len(codecs.BOM_UTF8)) == codecs.BOM_UTF8 else 0)
        events = ijson.basic_parse(reader := _LimitedReader(file), buf_size=_BUFFER_BYTES)
        if next(events)[0] != "start_map":
            raise DocumentError("expected one JSON object")
        for key in _iterate_keys(events, fields):
            if (event := next(events))[0] == "start_array" and key == "entries":
                fields[key] = []
                while (event := next(events))[0] != "end_array":
                    reader.byte_count = 0
                    yield convert_document(_build_value(event, events), bytes)
            elif key == "decisions":
                byte_count, reader.byte_count = reader.byte_count, -_MAX_DECISION_BYTES
                fields[key], reader.byte_count = _build_value(event, events), byte_count
            else:
                fields[key] = _build_value(event, events)
        next(events, None)


def parse_bundle(fields: dict[str, Any]) -> Bundle:
    check_format_version("the audit bundle", fields.get("format_version", 1))
    with _convert_errors():
        check_values(fields)
        if fields.pop("entries", None) != []:
            raise DocumentError("the key entries is missing, or is not an array")
        return convert_document(fields, Bundle)


def _iterate_keys(events: _Events, fields: dict[str, Any]) -> Iterator[str]:
    """Refuse duplicate keys: a person who checks the file could read another value than the one that is used."""
    while (event := next(events))[0] != "end_map":
        if event[1] in fields:
            raise DocumentError(f"duplicate key {event[1]!r}")
        yield event[1]


def _build_value(event: tuple[str, Any], events: _Events) -> Any:
    name, value = event
    if name == "start_map":
        fields: dict[str, Any] = {}
        for key in _iterate_keys(events, fields):
            fields[key] = _build_value(next(events), events)
        return fields
    if name == "start_array":
        items = []
        while (event := next(events))[0] != "end_array":
            items.append(_build_value(event, events))
        return items
    return float(value) if isinstance(value, decimal.Decimal) else value


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except DocumentError as error:
        raise SwarmLedgerError(f"invalid audit bundle: {error}") from None
    except (ijson.JSONError, ValueError, decimal.DecimalException) as error:
        cause = error.args[0].decode(errors="replace") if isinstance(error.args[0], bytes) else str(error)
        raise SwarmLedgerError(f"not valid JSON in UTF-8: {cause.splitlines()[0]}") from None
    except OSError as error:
        raise SwarmLedgerError(f"cannot read it: {error.strerror}") from error
