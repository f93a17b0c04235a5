"""The identity of a data directory's files, which a reboot preserves and a file-level copy or restore does not.

No tool can set a birth time or a change time. The database's inode and birth time change when it is replaced. A
restore that overwrites files in place changes neither, so an empty *stamp* file adds its change time. A restore may
also skip the unchanged files, so the peer renews the stamp; see `votes.write_voter`. It alternates between two stamps,
and the one that the database names is valid at any crash. A block-level snapshot preserves all of these.
"""

import ctypes
import hashlib
import os
import struct
from pathlib import Path

STAMP_NAMES = "stamp-0", "stamp-1"
_LIBC = ctypes.CDLL(None)
_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX_BYTES = 256
_STATX_FORMAT = "=I76xqI"
"""The fields stx_mask and stx_btime of `struct statx`."""


def read_birth_time(path: Path) -> int:
    """Return the creation time in nanoseconds, or 0 if the system or the file system has none."""
    buffer = ctypes.create_string_buffer(_STATX_BYTES)
    if not hasattr(_LIBC, "statx") or _LIBC.statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer):
        return 0
    mask, seconds, nanoseconds = struct.unpack_from(_STATX_FORMAT, buffer)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else 0


def compute_identity(database_path: Path, stamp_name: str) -> bytes:
    status = database_path.with_name(stamp_name).stat()
    fields = database_path.stat().st_ino, read_birth_time(database_path), status.st_ino, status.st_ctime_ns
    return hashlib.sha256(repr(fields).encode()).digest()[:16]
