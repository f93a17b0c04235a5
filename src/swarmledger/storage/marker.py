"""The volatile marker: a few bytes in shared memory, which outlive a process but not a boot.

A disk cannot show that it was rolled back, because a snapshot restores every byte and inode. No disk snapshot includes
the marker. Its name identifies the boot and the data directory's device and inode, so a copy has no marker either.

A missing marker never makes a directory trusted, so anybody may delete one at any time.
"""

import contextlib
import hashlib
import logging
import os
import weakref
from pathlib import Path

from swarmledger.storage.identity import read_birth_time

logger = logging.getLogger(__name__)

MARKER_DIRECTORY = Path("/dev/shm")
_NAME_PREFIX = "swarmledger-marker-"
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_CONTENT_BYTES = 56
_BIRTH_TIME_BYTES = 8
_PATH_OFFSET = _CONTENT_BYTES + _BIRTH_TIME_BYTES


def get_marker_path(data_path: Path) -> Path:
    status = data_path.stat()
    identity = f"{_BOOT_ID_PATH.read_text()} {status.st_dev} {status.st_ino}"
    return MARKER_DIRECTORY / f"{_NAME_PREFIX}{hashlib.sha256(identity.encode()).hexdigest()[:32]}"


class VolatileMarker:
    """The file holds the content's length, the padded content, and the directory's birth time and path.

    A new directory can get the inode of a deleted one, whose marker has another birth time. The path serves
    `remove_markers`.

    A writer reads only a marker that it can also update, and keeps it open. So no outdated marker is left behind by a
    process that it made trusted.
    """

    def __init__(self, data_path: Path, *, read_only: bool) -> None:
        self._descriptor: int | None = None
        try:
            flags = os.O_RDONLY if read_only else os.O_RDWR | os.O_CREAT
            descriptor = os.open(path := get_marker_path(data_path), flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)
            weakref.finalize(self, os.close, descriptor)
            birth_time = _encode_birth_time(data_path)
            stored_birth_time = os.pread(descriptor, _BIRTH_TIME_BYTES, _CONTENT_BYTES)
            is_foreign = any(birth_time) and any(stored_birth_time) and stored_birth_time != birth_time
            if not read_only:
                if os.fstat(descriptor).st_uid != os.geteuid():
                    raise PermissionError(f"{path} belongs to another user")
                if is_foreign:
                    os.ftruncate(descriptor, 0)
                os.pwrite(descriptor, birth_time + os.fsencode(data_path) + b"\0", _CONTENT_BYTES)
            self._descriptor = None if is_foreign and read_only else descriptor
        except OSError as error:
            if not read_only:
                logger.warning("cannot keep a marker in shared memory, so each restart counts as a reboot: %s", error)

    def read_content(self) -> bytes:
        """Return the last content written since the boot, or b""."""
        return b"" if self._descriptor is None else _decode_content(os.pread(self._descriptor, _CONTENT_BYTES, 0))

    def write_content(self, content: bytes) -> None:
        if len(content) >= _CONTENT_BYTES:
            raise ValueError(f"a marker holds {_CONTENT_BYTES - 1} bytes, got {len(content)}")
        if self._descriptor is not None:
            os.pwrite(self._descriptor, bytes([len(content)]) + content, 0)


def read_displaced_markers(data_path: Path) -> list[bytes]:
    """Return the contents of the markers with this directory's path and birth time, which a block-level copy keeps."""
    birth_time = _encode_birth_time(data_path)
    return [
        _decode_content(data)
        for _, other_path, data in _list_markers()
        if other_path == data_path and any(birth_time) and data[_CONTENT_BYTES:_PATH_OFFSET] == birth_time
    ]


def remove_markers(root: Path) -> None:
    """Remove the markers of the data directories under `root`, whose next start then counts as a reboot."""
    for path, data_path, _ in _list_markers():
        if data_path.is_relative_to(root.absolute()):
            path.unlink(missing_ok=True)


def remove_orphaned_markers() -> None:
    """Remove the markers whose data directory no longer exists."""
    for path, data_path, _ in _list_markers():
        if not os.path.lexists(data_path):
            path.unlink(missing_ok=True)


def _encode_birth_time(data_path: Path) -> bytes:
    return read_birth_time(data_path).to_bytes(_BIRTH_TIME_BYTES, signed=True)


def _decode_content(data: bytes) -> bytes:
    return data[1 : 1 + data[0]] if data else b""


def _list_markers() -> list[tuple[Path, Path, bytes]]:
    """Return the path of each marker of this user, that of its data directory, and its bytes."""
    markers = []
    for path in MARKER_DIRECTORY.glob(f"{_NAME_PREFIX}*"):
        with contextlib.suppress(OSError):
            if path.lstat().st_uid == os.geteuid():
                data = path.read_bytes()
                markers.append((path, Path(os.fsdecode(data[_PATH_OFFSET:].partition(b"\0")[0])), data))
    return markers
