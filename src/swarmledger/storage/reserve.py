"""Files that hold bytes and inodes for the database.

On a full disk an operation of the database releases part of the reserve and retries, so that the peer can still
start, be verified, and vote for a change of the retention policy. A running peer leaves the last file to its next
start.
"""

import contextlib
import sqlite3
from collections.abc import Callable
from typing import TypeVar

from swarmledger.storage.disk import Disk, is_disk_full

# SQLite creates up to three files beside the database: the log, its index, and a journal while it enables the log.
_FILE_NAMES = ("reserve", "reserve-1", "reserve-2", "reserve-3")
_NEW_FILE_NAME = "scratch/reserve"
_FILE_BYTES = 1024 * 1024
RESERVE_BYTES = len(_FILE_NAMES) * _FILE_BYTES
# Another application may take the space that a write leaves unused, so it is released in small steps.
_STEP_BYTES = 128 * 1024
# SQLite reports only ENOSPC from a write as SQLITE_FULL. A quota or a lack of inodes gives one of these codes.
_AMBIGUOUS_CODES = (sqlite3.SQLITE_IOERR_WRITE, sqlite3.SQLITE_IOERR_SHMOPEN, sqlite3.SQLITE_CANTOPEN)

ResultT = TypeVar("ResultT")


def get_reserve_bytes(disk: Disk) -> int:
    byte_count = 0
    for name in _FILE_NAMES:
        with contextlib.suppress(FileNotFoundError):
            byte_count += disk.open_file(name).get_size()
    return byte_count


def refill_reserve(disk: Disk, min_free_bytes: int) -> None:
    """Allocate as much of the reserve as fits, unless less than `min_free_bytes` is free."""
    if disk.get_free_bytes() < min_free_bytes:
        return
    with contextlib.suppress(OSError):
        for name in reversed(_FILE_NAMES):
            file = disk.open_file(name, create=True)
            if file.get_size() != _FILE_BYTES:
                file.resize(_FILE_BYTES, step_bytes=_STEP_BYTES)


def reallocate_reserve(disk: Disk) -> bool:
    """Replace the reserve's files by newly allocated ones, or return False if the disk has no room for that.

    A restore or an earlier release may have written a file as one extent, or as a hole, and a step then frees nothing.
    """
    if disk.get_free_bytes() < 2 * RESERVE_BYTES:
        return False
    try:
        for name in _FILE_NAMES:
            file = disk.open_file(_NEW_FILE_NAME, create=True)
            file.resize(_FILE_BYTES, step_bytes=_STEP_BYTES)
            file.sync()
            disk.rename_file(_NEW_FILE_NAME, name)
    except OSError:
        with contextlib.suppress(OSError):
            disk.remove_file(_NEW_FILE_NAME)
        return False
    return True


def retry_with_reserve(disk: Disk, operation: Callable[[], ResultT], *, is_starting: bool = True) -> ResultT:
    """Run `operation` until it succeeds, fails for another cause than space, or has used up the reserve."""
    while True:
        try:
            return operation()
        except (sqlite3.OperationalError, OSError) as error:
            sqlite_code = getattr(error, "sqlite_errorcode", None)
            if not is_disk_full(error) and sqlite_code not in _AMBIGUOUS_CODES:
                raise
            if not _release_step(disk, _FILE_NAMES if is_starting else _FILE_NAMES[:-1]):
                if sqlite_code == sqlite3.SQLITE_IOERR_WRITE:
                    _check_space(disk)
                raise


def _check_space(disk: Disk) -> None:
    """Raise the file system's own error if it has no space, so that the peer reports a full disk."""
    try:
        disk.open_file(_FILE_NAMES[0], create=True).resize(_STEP_BYTES)
    except OSError as error:
        if is_disk_full(error):
            raise


def _release_step(disk: Disk, names: tuple[str, ...]) -> bool:
    for name in names:
        with contextlib.suppress(OSError):
            if (byte_count := disk.open_file(name).get_size() - _STEP_BYTES) > 0:
                disk.open_file(name, create=True).resize(byte_count)
            else:
                disk.remove_file(name)
            return True
    return False
