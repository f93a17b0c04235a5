"""Suspends a restored site's code approvals and trainers' tokens, because the backup may precede their revocation.

SITE/permissions.json records its own inode and birth time, and each revocation replaces it. So a file that a restore
has brought back does not match itself. During a *suspension*, only a permission with that suspension's ID is valid.

A backup of release 0.5.0 lacks that file, and so leaves it intact if it is copied over the site. It has an empty
peer.lock, to which each start of a later release gives a size of one byte.

The commands that end a suspension need api.token, so the peer's start replaces that and read.token instead.
"""

import contextlib
import fcntl
import hashlib
import logging
import os
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import SECRET_MODE, open_atomically, sync_files, write_file
from swarmledger.site.creation import generate_token
from swarmledger.site.directory import (
    API_TOKEN_NAME,
    CODE_APPROVALS_NAME,
    LOCK_NAME,
    PERMISSIONS_NAME,
    READ_TOKEN_NAME,
    TOKENS_NAME,
    Site,
)
from swarmledger.site.studies import list_study_paths
from swarmledger.storage.disk import is_disk_full
from swarmledger.storage.identity import read_birth_time

logger = logging.getLogger(__name__)

SUSPENSION_CAUSE = (
    "the site directory was restored or copied, which may have undone a revocation; see "
    "`swarmledger confirm-permissions SITE_DIR`"
)
_RESTORED_TOKENS_NAME = "restored-tokens"
"""An empty file, which needs no block of a full disk, while a start still has to replace the tokens."""


class _Stamp(msgspec.Struct):
    file_identity: str
    suspension_id: str | None
    has_restored_tokens: bool = False
    tokens_hash: str = ""
    """That of the tokens and decisions at the last start. A change makes every earlier backup of this file differ."""
    is_lock_marked: bool = False


def read_suspension_id(root_path: Path) -> str | None:
    """Return None unless the permissions are suspended."""
    return stamp.suspension_id if (stamp := _read_stamp(root_path)) else None


def _read_stamp(root_path: Path) -> _Stamp | None:
    """A damaged file counts as a restored one."""
    try:
        with open(root_path / PERMISSIONS_NAME, "rb") as file:
            file_identity, content = _read_identity(file), file.read()
    except FileNotFoundError:
        return None
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
        if (stamp := msgspec.json.decode(content, type=_Stamp)).file_identity == file_identity:
            return stamp
    return _Stamp(file_identity, file_identity, has_restored_tokens=True)


def is_suspended(root_path: Path, suspension_id: str | None) -> bool:
    """`suspension_id` is the one that was in effect when the permission was granted."""
    return read_suspension_id(root_path) not in (None, suspension_id)


def record_revocation(root_path: Path) -> None:
    """Make every earlier backup differ, so that a restore that skips unchanged files is detected too."""
    with _lock_stamp(root_path):
        # Without a stamp, the peer's next start must still check whether data/ is a copy.
        if (stamp := _read_stamp(root_path)) is not None:
            _write_stamp(root_path, stamp)


def confirm_permissions(root_path: Path) -> None:
    """Before the peer's first start after a restore, this also keeps the site's tokens."""
    with _lock_stamp(root_path):
        _write_stamp(root_path, _Stamp("", None, is_lock_marked=_is_lock_marked(root_path)))


def check_restored_permissions(site: Site, *, is_restored: bool, is_data_copy: bool) -> None:
    """Call at the peer's start. `is_data_copy` counts only if the files are from release 0.5.0."""
    with _lock_stamp(site.path):
        stored = _read_stamp(site.path)
        has_records = any(any((site.path / name).glob("*.json")) for name in (CODE_APPROVALS_NAME, TOKENS_NAME))
        has_permissions = has_records or bool(site.config.trusted_code_authors)
        has_earlier_files = stored is None or (stored.is_lock_marked and not _is_lock_marked(site.path))
        is_new_restore = is_restored or (is_data_copy and has_earlier_files)
        stamp = _Stamp("", secrets.token_hex(16), True) if is_new_restore else stored or _Stamp("", None)
        marker_path = site.path / _RESTORED_TOKENS_NAME
        has_restored_tokens = stamp.has_restored_tokens or marker_path.exists()
        try:
            if is_new_restore:
                _write_stamp(site.path, stamp)
                is_new_restore = False
            if has_restored_tokens:
                _replace_site_tokens(site)
                marker_path.unlink(missing_ok=True)
            with contextlib.suppress(OSError):
                os.truncate(site.path / LOCK_NAME, 1)
                sync_files([site.path / LOCK_NAME])
            tokens_hash, is_lock_marked = _hash_permissions(site), _is_lock_marked(site.path)
            if (tokens_hash, is_lock_marked) != (stamp.tokens_hash, stamp.is_lock_marked):
                _write_stamp(site.path, _Stamp("", stamp.suspension_id, False, tokens_hash, is_lock_marked))
        except (SwarmLedgerError, OSError) as error:
            if is_new_restore and has_permissions:
                raise
            # A peer must also start on a full disk. The next start repeats this.
            if has_restored_tokens:
                logger.warning("cannot replace the restored api.token and read.token: %s", error)
                if is_disk_full(error.__cause__ or error):
                    with contextlib.suppress(SwarmLedgerError):
                        write_file(marker_path, b"", overwrite=True)
    if stamp.suspension_id and has_permissions:
        logger.warning("the earlier code approvals and trainers' tokens are suspended: %s", SUSPENSION_CAUSE)


def _list_token_paths(site: Site) -> list[Path]:
    """A symbolic link leads to a file that the operator manages outside the backup."""
    paths = (path / name for path in (site.path, *list_study_paths(site)) for name in (API_TOKEN_NAME, READ_TOKEN_NAME))
    return [path for path in paths if path.is_file() and not path.is_symlink()]


def _is_lock_marked(root_path: Path) -> bool:
    return (path := root_path / LOCK_NAME).exists() and path.stat().st_size > 0


def _hash_permissions(site: Site) -> str:
    """It covers the records too, because a revocation with release 0.5.0 does not replace the stamp."""
    parts = [path.read_bytes() for path in _list_token_paths(site)]
    parts += map(os.fsencode, sorted(path.name for path in (site.path / TOKENS_NAME).glob("*.json")))
    parts += (b"%d" % path.lstat().st_mtime_ns for path in sorted((site.path / CODE_APPROVALS_NAME).glob("*.json")))
    return hashlib.sha256(b"\0".join(parts)).hexdigest()


def _replace_site_tokens(site: Site) -> None:
    for path in _list_token_paths(site):
        status = path.stat()
        write_file(path, generate_token(), SECRET_MODE, overwrite=True)
        # The operator may have given a trainer's or a monitor's user access.
        with contextlib.suppress(PermissionError):
            os.chown(path, status.st_uid, status.st_gid)
            path.chmod(status.st_mode)
    logger.warning(
        "replaced api.token and read.token, because the site directory was restored or copied; update their copies"
    )


def _read_identity(file: BinaryIO) -> str:
    """It uses the descriptor, because another process may replace the path."""
    return f"{os.fstat(file.fileno()).st_ino}-{read_birth_time(Path(f'/proc/self/fd/{file.fileno()}'))}"


def _write_stamp(root_path: Path, stamp: _Stamp) -> None:
    with open_atomically(root_path / PERMISSIONS_NAME, overwrite=True) as file:
        file.write(msgspec.json.encode(msgspec.structs.replace(stamp, file_identity=_read_identity(file))) + b"\n")


@contextlib.contextmanager
def _lock_stamp(root_path: Path) -> Iterator[None]:
    descriptor = os.open(root_path, os.O_RDONLY)
    try:
        # Some network file systems cannot lock a directory.
        with contextlib.suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)
