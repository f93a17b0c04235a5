"""The archive of a study's code: an uncompressed tar file with only paths, contents and executable bits.

Equal files give equal bytes on every machine. Listing, comparing and unpacking all use the result of `parse_archive`,
so a site runs exactly the files that it has reviewed.
"""

import hashlib
import io
import os
import secrets
import shutil
import tarfile
import unicodedata
from collections.abc import Mapping
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import TEMPORARY_NAME_PATTERN
from swarmledger.ledger.settings import MAX_CODE_ARCHIVE_BYTES
from swarmledger.text import escape_text, format_bytes, format_list

MAX_FILE_COUNT = 10_000
RESERVED_NAMES = frozenset({".git", ".hg", ".svn", "__pycache__"})
"""Their content is run by other programs, in place of the reviewed files or beside them."""
_MAX_PATH_BYTES = 1024
_MAX_NAME_BYTES = 255


class CodeFile(NamedTuple):
    content: bytes
    is_executable: bool = False


CodeFiles = Mapping[str, CodeFile]
"""By relative path, with slashes."""


def check_sizes(byte_counts: Mapping[str, int]) -> None:
    """`byte_counts` has the size of each path."""
    remedy = "list data, models and results in a .gitignore file"
    if len(byte_counts) > MAX_FILE_COUNT:
        raise SwarmLedgerError(f"the code has more than {MAX_FILE_COUNT} files, which is the limit; {remedy}")
    if sum(byte_counts.values()) > MAX_CODE_ARCHIVE_BYTES:
        paths = sorted(byte_counts, key=lambda path: -byte_counts[path])[:3]
        largest = format_list([f"{path} ({format_bytes(byte_counts[path])})" for path in paths])
        raise SwarmLedgerError(
            f"the code exceeds the limit of {MAX_CODE_ARCHIVE_BYTES} bytes; its largest files are {largest}; {remedy}"
        )


def create_archive(files: CodeFiles) -> bytes:
    _check_paths(list(files))
    check_sizes({path: len(file.content) for path, file in files.items()})
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w", format=tarfile.PAX_FORMAT, encoding="utf-8") as archive:
        for path, file in sorted(files.items()):
            member = tarfile.TarInfo(path)
            member.size, member.mode = len(file.content), 0o755 if file.is_executable else 0o644
            archive.addfile(member, io.BytesIO(file.content))
    _check_archive_size(content := buffer.getvalue())
    return content


def parse_archive(content: bytes) -> dict[str, CodeFile]:
    """Refuse everything but regular files with safe paths."""
    _check_archive_size(content)
    files = list[tuple[str, CodeFile]]()
    try:
        with tarfile.open(fileobj=io.BytesIO(content), mode="r:", encoding="utf-8") as archive:
            end_offset = 0
            for member in archive:
                if member.type != tarfile.REGTYPE or member.issparse():
                    raise SwarmLedgerError(f"the archive's {member.name!r} is a link or another special file")
                if len(files) == MAX_FILE_COUNT:
                    raise SwarmLedgerError(f"the archive has more than {MAX_FILE_COUNT} files, which is the limit")
                start_offset, previous_offset = member.offset_data, end_offset
                if not previous_offset < start_offset <= (end_offset := start_offset + member.size) <= len(content):
                    raise SwarmLedgerError(f"the archive's {member.name!r} has the invalid size {member.size}")
                files.append((member.name, CodeFile(content[start_offset:end_offset], bool(member.mode & 0o100))))
    except (tarfile.TarError, ValueError, OverflowError, RecursionError) as error:
        raise SwarmLedgerError(f"the archive is no uncompressed tar file: {error}") from error
    if content[end_offset:].strip(b"\0"):
        # tarfile ends at a damaged header without an error.
        raise SwarmLedgerError(f"the archive has a damaged header after byte {end_offset}")
    _check_paths([path for path, _ in files])
    return dict(sorted(files))


def hash_archive(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def write_files(files: CodeFiles, output_directory: Path) -> None:
    """Create `output_directory` with all of the result of `parse_archive`, or with nothing. It may exist if empty."""
    real_path = Path(os.path.realpath(output_directory))
    if real_path.exists() and not (real_path.is_dir() and not any(real_path.iterdir())):
        raise SwarmLedgerError(f"{output_directory} exists and is no empty directory; remove it or choose another path")
    is_existing = real_path.exists()
    # An existing directory may be a mount point or a working directory, so it is filled and not replaced.
    parent_path = real_path if is_existing else real_path.parent
    temporary_path = parent_path / TEMPORARY_NAME_PATTERN.replace("*", secrets.token_hex(8))
    try:
        temporary_path.mkdir(parents=True)
        for path, file in files.items():
            (file_path := temporary_path / path).parent.mkdir(parents=True, exist_ok=True)
            file_path.touch(0o755 if file.is_executable else 0o644, exist_ok=False)
            file_path.write_bytes(file.content)
        if is_existing:
            for child_path in list(temporary_path.iterdir()):
                child_path.rename(real_path / child_path.name)
        else:
            temporary_path.rename(real_path)
    except OSError as error:
        raise SwarmLedgerError(f"cannot write {output_directory}: {error.strerror}") from error
    finally:
        shutil.rmtree(temporary_path, ignore_errors=True)


def _check_archive_size(content: bytes) -> None:
    if len(content) > MAX_CODE_ARCHIVE_BYTES:
        raise SwarmLedgerError(f"the code's archive has {len(content)} bytes; the limit is {MAX_CODE_ARCHIVE_BYTES}")


def _check_paths(paths: list[str]) -> None:
    """Some file systems ignore case and Unicode forms, so two paths must differ in more than that."""
    if not paths:
        raise SwarmLedgerError("the code has no files")
    paths_by_key = dict[PurePosixPath, str]()
    for path in paths:
        _check_path(path)
        if (key := PurePosixPath(unicodedata.normalize("NFD", path.casefold()))) in paths_by_key:
            raise SwarmLedgerError(f"the code's paths {paths_by_key[key]!r} and {path!r} can name the same file")
        paths_by_key[key] = path
    for key, path in paths_by_key.items():
        if parent := next((paths_by_key[item] for item in key.parents if item in paths_by_key), None):
            raise SwarmLedgerError(f"the code has the file {parent!r}, and also {path!r} below it")


def _check_path(path: str) -> None:
    names = path.split("/")
    if escape_text(path) != path or "\\" in path:
        cause = "has a control character, a backslash or invalid UTF-8"
    elif not {"", ".", ".."}.isdisjoint(names):
        cause = "is absolute, or has an empty, '.' or '..' component"
    elif len(path.encode()) > _MAX_PATH_BYTES or max(len(name.encode()) for name in names) > _MAX_NAME_BYTES:
        cause = f"exceeds {_MAX_PATH_BYTES} bytes, or {_MAX_NAME_BYTES} bytes in one component"
    elif not RESERVED_NAMES.isdisjoint(name.casefold() for name in names):
        cause = f"has one of the reserved names {format_list(sorted(RESERVED_NAMES))}"
    else:
        return
    raise SwarmLedgerError(f"the code's path {path!r} {cause}")
