"""Parsing and validation of the TOML and JSON that people write; no I/O.

An accepted value passes unchanged through JSON and MessagePack. An error names the key or the line and never quotes
the line, which may hold a password.
"""

import difflib
import json
import math
import re
import tomllib
import unicodedata
from typing import Any, TypeVar

import msgspec
import msgspec.inspect

from swarmledger.errors import SwarmLedgerError

MAX_NESTING_DEPTH = 32

ValueT = TypeVar("ValueT")

_INTEGER_RANGE = range(-(2**63), 2**64)
_SURROGATE = re.compile("[\ud800-\udfff]")
# tomllib takes quadratic time in the number of parts of a dotted key.
_LONG_DOTTED_KEY = re.compile(r"""(?:\.[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+){100}""")
_TOML_HINTS = {
    "Invalid value": 'expected "text" in straight quotation marks, true or false, or a number such as 0.5',
    "Expected newline": "a value ends here; a number has a decimal point and no unit, and text needs quotation marks",
    "Invalid statement": "expected key = value, a [table] header or a # comment",
    "Cannot overwrite": "the key is assigned more than once",
    "Unescaped '\\'": "write a backslash twice, or put the text in single quotation marks",
    "Invalid hex value": "write a backslash twice, or put the text in single quotation marks",
}
_TYPE_NAMES = {
    "int": "an integer",
    "float": "a number",
    "str": "a string",
    "bool": "true or false",
    "object": "a table",
    "array": "an array",
}


class DocumentError(SwarmLedgerError):
    """A document is malformed, exceeds a limit or does not match its schema."""


class NestingError(DocumentError):
    """A document has more than MAX_NESTING_DEPTH levels."""


def decode_toml(text: str) -> dict[str, Any]:
    try:
        if _LONG_DOTTED_KEY.search(text):
            raise RecursionError
        table = tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        hint = next((f"; {hint}" for prefix, hint in _TOML_HINTS.items() if str(error).startswith(prefix)), "")
        if position := re.search(r"line (\d+), column (\d+)", str(error)):
            hint = _describe_character(text, int(position[1]), int(position[2])) + hint
        raise DocumentError(f"not valid TOML: {error}{hint}") from None
    except (ValueError, RecursionError) as error:
        raise _create_limit_error(error) from None
    check_depth(table)
    check_values(table)
    return table


def decode_json(text: str) -> dict[str, Any]:
    """Return a JSON object. Its depth is limited only by the stack, because a stored genesis may have any depth."""
    try:
        document = json.loads(text, object_pairs_hook=_create_object)
        if not isinstance(document, dict):
            raise DocumentError("expected one JSON object")
        check_values(document)
    except json.JSONDecodeError as error:
        cause = f"{error.msg} (at line {error.lineno}, column {error.colno})" if text.strip() else "it is empty"
        raise DocumentError(f"not valid JSON: {cause}{_describe_character(text, error.lineno, error.colno)}") from None
    except (ValueError, RecursionError) as error:
        raise _create_limit_error(error) from None
    return document


def check_depth(value: object, depth: int = 0) -> None:
    """Refuse more than MAX_NESTING_DEPTH levels of tables and arrays, of which `depth` are above `value`."""
    if depth > MAX_NESTING_DEPTH:
        raise _create_limit_error(RecursionError())
    if isinstance(value, dict | list):
        for child in value.values() if isinstance(value, dict) else value:
            check_depth(child, depth + 1)


def check_values(value: object, path: tuple[object, ...] = ()) -> None:
    """Refuse non-finite numbers, which JSON would turn into null, and values that MessagePack cannot encode."""
    if isinstance(value, dict | list):
        for key, child in value.items() if isinstance(value, dict) else enumerate(value):
            check_values(key, child_path := (*path, key))
            check_values(child, child_path)
        return
    if isinstance(value, float) and not math.isfinite(value):
        problem = f"must be finite, got {value}"
    elif isinstance(value, int) and value not in _INTEGER_RANGE:
        problem = "does not fit in a 64-bit integer"
    elif isinstance(value, str) and not value.isascii() and _SURROGATE.search(value):
        problem = "is not valid Unicode text; check the encoding of the file or the terminal"
    else:
        return
    raise DocumentError(f"{ascii('.'.join(map(str, path)))[1:-1]} {problem}")


def convert_document(document: object, schema: type[ValueT]) -> ValueT:
    try:
        return msgspec.convert(document, schema)
    except msgspec.ValidationError as error:
        raise DocumentError(describe_validation_error(error, schema)) from None


def describe_validation_error(error: msgspec.ValidationError, schema: type) -> str:
    """Restate msgspec's message with the dotted key, the names of TOML's types and the allowed keys or values."""
    message, _, location = str(error).partition(" - at `$")
    path = location.rstrip("`").removeprefix(".")
    prefix, field_type = f"{path}." if path else "", _find_field_type(schema, path)
    if match := re.fullmatch("Object contains unknown field `(.*)`", message, re.DOTALL):
        names = [field.encode_name for field in getattr(field_type, "fields", ())]
        similar_names = difflib.get_close_matches(match[1][:100].lower(), names, n=1)
        hint = f"did you mean {prefix}{similar_names[0]}?" if similar_names else f"the keys are {', '.join(names)}"
        return f"unknown key {prefix + match[1]!r}; {hint}"
    if match := re.fullmatch("Object missing required field `(.*)`", message):
        return f"the key {prefix}{match[1]} is missing"
    if message.startswith("Invalid enum value ") and isinstance(field_type, msgspec.inspect.LiteralType):
        choices = ", ".join(sorted(map(json.dumps, field_type.values)))
        message = f"expected one of {choices}, got {message.removeprefix('Invalid enum value ')}"
    message = re.sub(r"`(\w+)(?: \| null)?`", lambda match: _TYPE_NAMES.get(match[1], match[1]), message)
    message = message.replace("got true or false", "got a boolean").replace("got a number", "got a decimal number")
    return f"{path}: " * bool(path) + message[:1].lower() + message[1:]


def _find_field_type(schema: type, path: str) -> msgspec.inspect.Type:
    field_type = msgspec.inspect.type_info(schema)
    for name in re.findall(r"\w+|\[.*?\]", path):
        fields = {field.encode_name: field.type for field in getattr(field_type, "fields", ())}
        field_type = fields.get(name) or getattr(field_type, "item_type", msgspec.inspect.AnyType())
        if isinstance(field_type, msgspec.inspect.UnionType):
            field_type = field_type.types[0]
    return field_type


def _create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    """Refuse duplicate keys: a person who checks the file could read another value than the one that is used."""
    fields: dict[str, Any] = {}
    for key, value in pairs:
        if key in fields:
            raise DocumentError(f"duplicate key {key!r}")
        fields[key] = value
    return fields


def _create_limit_error(error: ValueError | RecursionError) -> DocumentError:
    """Apart from syntax errors, both parsers raise ValueError only for Python's limit on an integer's digits."""
    if isinstance(error, RecursionError):
        return NestingError(f"nested too deeply; the limit is {MAX_NESTING_DEPTH} levels")
    return DocumentError("a number does not fit in a 64-bit integer")


def _describe_character(text: str, line_number: int, column_number: int) -> str:
    """Name the character at an error's position if it is one that a word processor or a mail program inserts."""
    character = text.split("\n", line_number)[line_number - 1][column_number - 1 : column_number]
    if character.isascii():
        return ""
    return f"; found U+{ord(character):04X} {unicodedata.name(character, '')}".rstrip()
