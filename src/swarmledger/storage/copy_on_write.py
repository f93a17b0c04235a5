"""Exempts a mapped file from Btrfs's copy-on-write, with which a write to it on a full disk raises SIGBUS."""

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


def create_without_copy_on_write(path: Path) -> None:
    """Try to create an empty file on Btrfs, which accepts the flag only then. An existing file is never opened."""
    if _is_on_btrfs(path.parent):
        with contextlib.suppress(OSError):
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, SECRET_MODE)
            try:
                fcntl.ioctl(descriptor, _FS_IOC_SETFLAGS, struct.pack("l", _FS_NOCOW_FL))
            finally:
                os.close(descriptor)


def _is_on_btrfs(path: Path) -> bool:
    buffer = ctypes.create_string_buffer(_STATFS_BYTES)
    has_result = sys.platform == "linux" and not _LIBC.statfs(os.fsencode(path), buffer)
    return has_result and struct.unpack_from("I", buffer) == (_BTRFS_SUPER_MAGIC,)
