"""Reading the files that people edit or mail, and writing files durably. Every error names the file."""

import contextlib
import json
import math
import os
import secrets
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, BinaryIO, TypeVar

from swarmledger.errors import SwarmLedgerError

SECRET_MODE = 0o600
PUBLIC_MODE = 0o644
MAX_DOCUMENT_BYTES = 32 * 1024 * 1024

ValueT = TypeVar("ValueT")


@contextlib.contextmanager
def attribute_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except SwarmLedgerError as error:
        raise SwarmLedgerError(f"{path}: {error}") from error


def read_text(path: Path, max_bytes: int = MAX_DOCUMENT_BYTES) -> str:
    try:
        if path.stat().st_size > max_bytes:
            raise SwarmLedgerError(f"{path} has {path.stat().st_size} bytes; the limit is {max_bytes}")
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise SwarmLedgerError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise SwarmLedgerError(f"{path} is not UTF-8 text; save it with the encoding UTF-8") from error


def read_token(path: Path) -> str:
    token = read_text(path).strip()
    if not (token and token.isascii() and token.isprintable()):
        raise SwarmLedgerError(f"{path} must contain one line with the token")
    return token


def read_toml(path: Path, parse: Callable[[dict[str, Any]], ValueT]) -> ValueT:
    try:
        table = tomllib.loads(read_text(path))
    except (ValueError, RecursionError) as error:
        raise SwarmLedgerError(f"{path} is not valid TOML: {error}") from error
    with attribute_errors(path):
        for key, value in table.items():
            check_finite_numbers(value, key)
        return parse(table)


def check_finite_numbers(value: object, key: str) -> None:
    """Refuse TOML's inf and nan, which JSON would turn into null."""
    if isinstance(value, float) and not math.isfinite(value):
        raise SwarmLedgerError(f"{key} must be finite, got {value}")
    if isinstance(value, dict | list):
        for child_key, child in value.items() if isinstance(value, dict) else enumerate(value):
            check_finite_numbers(child, f"{key}.{child_key}")


def read_json(path: Path, parse: Callable[[Any], ValueT], max_bytes: int = MAX_DOCUMENT_BYTES) -> ValueT:
    try:
        document = json.loads(read_text(path, max_bytes), object_pairs_hook=_create_object)
    except (ValueError, RecursionError) as error:
        raise SwarmLedgerError(f"{path} is not valid JSON: {error}") from error
    if not isinstance(document, dict):
        raise SwarmLedgerError(f"{path} must contain one JSON object")
    with attribute_errors(path):
        return parse(document)


def _create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    """Refuse duplicate keys: a person who checks the file could read another value than the one that is used."""
    fields: dict[str, Any] = {}
    for key, value in pairs:
        if key in fields:
            raise ValueError(f"duplicate key {key!r}")
        fields[key] = value
    return fields


def encode_json(document: object) -> bytes:
    return (json.dumps(document, indent=2, ensure_ascii=False) + "\n").encode()


def check_absent(path: Path) -> None:
    if os.path.lexists(path):
        raise SwarmLedgerError(f"{path} already exists; remove it or choose another path")


@contextlib.contextmanager
def open_atomically(path: Path, mode: int = PUBLIC_MODE, *, overwrite: bool = False) -> Iterator[BinaryIO]:
    """Yield a temporary file that appears at `path`, complete and durable, only if the block succeeds."""
    if not overwrite:
        check_absent(path)
    elif path.exists() and not path.is_file():
        raise SwarmLedgerError(f"cannot write {path}: it is not a regular file")
    temporary_path = path.parent / f".swarmledger-{secrets.token_hex(8)}.tmp"
    try:
        with open(temporary_path, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            try:
                yield file
                file.flush()
                os.fsync(file.fileno())
                if not overwrite:
                    check_absent(path)
                os.replace(temporary_path, path)
            finally:
                temporary_path.unlink(missing_ok=True)
        sync_directory(path.parent)
    except OSError as error:
        raise SwarmLedgerError(f"cannot write {path}: {error.strerror}") from error


def write_file(path: Path, content: bytes, mode: int = PUBLIC_MODE, *, overwrite: bool = False) -> None:
    with open_atomically(path, mode, overwrite=overwrite) as file:
        file.write(content)


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
