"""Handles two effects of Btrfs's copy-on-write on a full disk.

A write to a mapped file raises SIGBUS, and a truncation frees only whole extents.
"""

import contextlib
import ctypes
import fcntl
import os
import struct
import sys
from pathlib import Path

from swarmledger.files import SECRET_MODE

_LIBC = ctypes.CDLL(None)
_STATFS_BYTES = 256
_BTRFS_SUPER_MAGIC = 0x9123683E
_FS_IOC_SETFLAGS = 0x40086602
_FS_NOCOW_FL = 0x00800000
_INDEX_LOCK_OFFSET = 128
"""Every SQLite process holds a shared POSIX lock on this byte of the log's index while it uses the file."""


def create_without_copy_on_write(path: Path) -> None:
    """Try to create an empty file on Btrfs, which accepts the flag only then. An existing file is never opened."""
    if _is_on_btrfs(path.parent):
        with contextlib.suppress(OSError):
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, SECRET_MODE)
            try:
                fcntl.ioctl(descriptor, _FS_IOC_SETFLAGS, struct.pack("l", _FS_NOCOW_FL))
            finally:
                os.close(descriptor)


def reset_log_index(path: Path) -> None:
    """Try to empty an unused index on Btrfs, as SQLite's first connection does, and to set the flag.

    This releases the process's POSIX locks on the file, so it may have no connection open.
    """
    if _is_on_btrfs(path):
        with contextlib.suppress(OSError), path.open("r+b", buffering=0) as file:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, _INDEX_LOCK_OFFSET)
            file.truncate(0)
            fcntl.ioctl(file, _FS_IOC_SETFLAGS, struct.pack("l", _FS_NOCOW_FL))


def allocate_separate_extents(descriptor: int, byte_count: int, extent_bytes: int) -> None:
    """On Btrfs, allocate the first `byte_count` bytes in extents of at most `extent_bytes`."""
    if _is_on_btrfs(Path(f"/proc/self/fd/{descriptor}")):
        for offset in range(0, byte_count, extent_bytes):
            os.posix_fallocate(descriptor, offset, min(extent_bytes, byte_count - offset))


def _is_on_btrfs(path: Path) -> bool:
    buffer = ctypes.create_string_buffer(_STATFS_BYTES)
    has_result = sys.platform == "linux" and not _LIBC.statfs(os.fsencode(path), buffer)
    return has_result and struct.unpack_from("I", buffer) == (_BTRFS_SUPER_MAGIC,)
