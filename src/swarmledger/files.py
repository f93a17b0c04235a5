"""Reading the files that people edit or mail, and writing files durably. Every error names the file."""

import contextlib
import errno
import json
import os
import secrets
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, BinaryIO, TypeVar

from swarmledger.documents import decode_json, decode_toml
from swarmledger.errors import SwarmLedgerError

TEMPORARY_NAME_PATTERN = ".swarmledger-*.tmp"
SECRET_MODE = 0o600
PUBLIC_MODE = 0o644
MAX_DOCUMENT_BYTES = 512 * 1024
MAX_GENESIS_BYTES = 32 * 1024 * 1024
_MAX_TOKEN_BYTES = 4096

ValueT = TypeVar("ValueT")


@contextlib.contextmanager
def attribute_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except SwarmLedgerError as error:
        raise SwarmLedgerError(f"{path}: {error}") from error
    except RecursionError:
        raise SwarmLedgerError(f"{path}: nested too deeply") from None


def read_text(path: Path, max_bytes: int = MAX_DOCUMENT_BYTES) -> str:
    try:
        byte_count = path.stat().st_size
        if byte_count > max_bytes:
            raise SwarmLedgerError(f"{path} has {byte_count} bytes; the limit is {max_bytes}")
        # A pipe or a device has the size 0, and may never end.
        read_limit = max(byte_count, min(max_bytes, MAX_GENESIS_BYTES))
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(read_limit + 1)
    except OSError as error:
        raise SwarmLedgerError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise SwarmLedgerError(f"{path} is not UTF-8 text; save it with the encoding UTF-8") from error
    if len(text) > read_limit:
        raise SwarmLedgerError(f"{path} has more than {read_limit} bytes, which is the limit")
    return text


def read_token(path: Path) -> str:
    token = read_text(path, _MAX_TOKEN_BYTES).strip()
    if not (token and token.isascii() and token.isprintable()):
        raise SwarmLedgerError(f"{path} must contain one line with the token")
    return token


def read_toml(path: Path, parse: Callable[[dict[str, Any]], ValueT]) -> ValueT:
    text = read_text(path)
    with attribute_errors(path):
        return parse(decode_toml(text))


def read_json(path: Path, parse: Callable[[Any], ValueT], max_bytes: int = MAX_DOCUMENT_BYTES) -> ValueT:
    text = read_text(path, max_bytes)
    with attribute_errors(path):
        return parse(decode_json(text))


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
    # A rename onto a symbolic link would replace the link, and leave its target as it was.
    real_path = Path(os.path.realpath(path))
    temporary_path = real_path.parent / TEMPORARY_NAME_PATTERN.replace("*", secrets.token_hex(8))
    try:
        with open(temporary_path, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            try:
                yield file
                file.flush()
                os.fsync(file.fileno())
                if not overwrite:
                    check_absent(path)
                os.replace(temporary_path, real_path)
            finally:
                temporary_path.unlink(missing_ok=True)
        try:
            sync_directory(real_path.parent)
        except OSError as error:
            # Some network shares have no fsync for directories. The file's content is durable already.
            if error.errno != errno.EINVAL:
                raise
    except OSError as error:
        raise SwarmLedgerError(f"cannot write {path}: {error.strerror}") from error


def write_file(path: Path, content: bytes, mode: int = PUBLIC_MODE, *, overwrite: bool = False) -> None:
    with open_atomically(path, mode, overwrite=overwrite) as file:
        file.write(content)


def sync_files(paths: Iterable[Path]) -> None:
    """Make files durable that another program may have written. One that cannot be opened cannot be read either."""
    for path in paths:
        try:
            descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        except OSError:
            continue
        try:
            os.fsync(descriptor)
        except OSError as error:
            # A read-only file system, or a special file.
            if error.errno not in (errno.EROFS, errno.EINVAL):
                raise SwarmLedgerError(f"cannot sync {path}: {error.strerror}") from error
        finally:
            os.close(descriptor)


def sync_directory(path: Path) -> None:
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except PermissionError:
        # A directory that is searchable but not readable, such as /home with mode 0711, cannot be opened for fsync.
        os.sync()
        return
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
