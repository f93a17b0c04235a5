"""Suspends a restored site's code approvals and trainers' tokens, because the backup may precede their revocation.

SITE/permissions.json records its own inode and birth time, and each revocation replaces it. So a file that a restore
has brought back does not match itself. During a *suspension*, only a permission with that suspension's ID is valid.
"""

import contextlib
import fcntl
import logging
import os
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import open_atomically
from swarmledger.site.directory import CODE_APPROVALS_NAME, PERMISSIONS_NAME, TOKENS_NAME, Site
from swarmledger.storage.identity import read_birth_time

logger = logging.getLogger(__name__)

SUSPENSION_CAUSE = (
    "the site directory was restored or copied, which may have undone a revocation; see "
    "`swarmledger confirm-permissions SITE_DIR`"
)


class _Stamp(msgspec.Struct):
    file_identity: str
    suspension_id: str | None


def read_suspension_id(root_path: Path) -> str | None:
    """Return None unless the permissions are suspended. A damaged file counts as a restored one."""
    try:
        with open(root_path / PERMISSIONS_NAME, "rb") as file:
            file_identity, content = _read_identity(file), file.read()
    except FileNotFoundError:
        return None
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
        if (stamp := msgspec.json.decode(content, type=_Stamp)).file_identity == file_identity:
            return stamp.suspension_id
    return file_identity


def is_suspended(root_path: Path, suspension_id: str | None) -> bool:
    """`suspension_id` is the one that was in effect when the permission was granted."""
    return read_suspension_id(root_path) not in (None, suspension_id)


def record_revocation(root_path: Path) -> None:
    """Make every earlier backup differ, so that a restore that skips unchanged files is detected too."""
    with _lock_stamp(root_path):
        # Without a stamp, the peer's next start must still check whether data/ is a copy.
        if (root_path / PERMISSIONS_NAME).exists():
            _write_stamp(root_path, read_suspension_id(root_path))


def confirm_permissions(root_path: Path) -> None:
    with _lock_stamp(root_path):
        _write_stamp(root_path, None)


def check_restored_permissions(site: Site, *, is_restored: bool, is_data_copy: bool) -> None:
    """Call at the peer's start. `is_data_copy` counts only without a stamp, as in a directory of release 0.5.0."""
    with _lock_stamp(site.path):
        has_stamp, suspension_id = (site.path / PERMISSIONS_NAME).exists(), read_suspension_id(site.path)
        has_records = any(any((site.path / name).glob("*.json")) for name in (CODE_APPROVALS_NAME, TOKENS_NAME))
        has_permissions = has_records or bool(site.config.trusted_code_authors)
        if has_permissions and (is_restored or (is_data_copy and not has_stamp)):
            _write_stamp(site.path, suspension_id := secrets.token_hex(16))
        elif not has_stamp or (suspension_id and not has_permissions):
            # A peer must also start on a full disk. The next start repeats this.
            with contextlib.suppress(SwarmLedgerError):
                _write_stamp(site.path, suspension_id := None)
    if suspension_id:
        logger.warning("the earlier code approvals and trainers' tokens are suspended: %s", SUSPENSION_CAUSE)


def _read_identity(file: BinaryIO) -> str:
    """It uses the descriptor, because another process may replace the path."""
    return f"{os.fstat(file.fileno()).st_ino}-{read_birth_time(Path(f'/proc/self/fd/{file.fileno()}'))}"


def _write_stamp(root_path: Path, suspension_id: str | None) -> None:
    with open_atomically(root_path / PERMISSIONS_NAME, overwrite=True) as file:
        file.write(msgspec.json.encode(_Stamp(_read_identity(file), suspension_id)) + b"\n")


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
