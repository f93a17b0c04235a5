"""The volatile marker: a few bytes in shared memory, which outlive a process but not a boot.

A disk cannot show that it was rolled back, because a snapshot restores every byte and inode. No disk snapshot includes
the marker. Its name identifies the boot, the site's key, the study, and the data directory's inode and birth time. So a
directory shares its marker only with its block-level copies in the same study, on whichever device and path, and no
other directory overwrites it.

The *site marker* has the last vote of any directory with that key in that study. It only ever counts against a
directory, so a deleted or replaced one cannot hide later votes. Deleting both markers has the effect of a reboot.
"""

import contextlib
import hashlib
import logging
import os
import weakref
from pathlib import Path

import msgspec

from swarmledger.consensus.recovery import VoteWitness
from swarmledger.storage.identity import read_birth_time

logger = logging.getLogger(__name__)

MARKER_DIRECTORY = Path("/dev/shm")
_NAME_PREFIX = "swarmledger-marker-"
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_CONTENT_BYTES = 56
_DEVICE_BYTES = 8
_PATH_OFFSET = _CONTENT_BYTES + _DEVICE_BYTES


def get_marker_path(data_path: Path, key: bytes, study_id: bytes = b"") -> Path:
    """`init` knows no `study_id`. On a file system without birth times, the device takes their place."""
    status = data_path.stat()
    return _build_marker_path(f"{(key + study_id).hex()} {read_birth_time(data_path) or status.st_dev} {status.st_ino}")


class VolatileMarker:
    """The file holds the content's length, the padded content, its device, and the path for `remove_markers`.

    A writer reads only a marker that it can also update, and keeps it open. So no outdated marker is left behind by a
    process that it made trusted. A marker of 0.3.0 is read, and the first write removes it. `incarnation` is the one
    in the database, and identifies that marker regardless of the clock.
    """

    def __init__(
        self, data_path: Path, key: bytes, study_id: bytes = b"", incarnation: bytes = b"", *, read_only: bool
    ) -> None:
        self._descriptor: int | None = None
        self._legacy_path: Path | None = None
        self._legacy_header = b""
        self._site_descriptor: int | None = None
        self._device = b""
        self._data_path = data_path
        self._paths: dict[int, Path] = {}
        try:
            self._device = data_path.stat().st_dev.to_bytes(_DEVICE_BYTES)
            if legacy_path := _find_legacy_marker(data_path, incarnation):
                content = legacy_path.read_bytes()[:_CONTENT_BYTES].ljust(_CONTENT_BYTES, b"\0")
                self._legacy_path, self._legacy_header = legacy_path, content
            path = get_marker_path(data_path, key, study_id)
            if not read_only and not os.path.lexists(path):
                # The first start takes over the marker of `init`.
                with contextlib.suppress(FileNotFoundError):
                    get_marker_path(data_path, key).rename(path)
            self._descriptor = self._open_file(path, data_path, read_only)
        except OSError as error:
            if not read_only:
                logger.warning("cannot keep a marker in shared memory, so each restart counts as a reboot: %s", error)
        if study_id:
            self._open_site_marker(data_path, key + study_id, read_only)

    def read_content(self) -> bytes:
        """Return the last content written since the boot, or b""."""
        return _decode_content(self._read_header())

    def is_displaced(self) -> bool:
        """Return whether the content was written while the directory was on another device."""
        header = self._read_header()
        return bool(_decode_content(header)) and header[_CONTENT_BYTES:] != self._device

    def write_content(self, content: bytes) -> None:
        self._write_header(content, self._descriptor)
        if self._legacy_path is not None:
            self._legacy_path.unlink(missing_ok=True)
            self._legacy_path = None

    def read_site_content(self) -> bytes:
        return (
            b""
            if self._site_descriptor is None
            else _decode_content(os.pread(self._site_descriptor, _CONTENT_BYTES, 0))
        )

    def write_site_content(self, content: bytes) -> None:
        self._write_header(content, self._site_descriptor)

    def _open_site_marker(self, data_path: Path, owner: bytes, read_only: bool) -> None:
        try:
            path = _build_marker_path(f"{owner.hex()} user {os.geteuid()}")
            self._site_descriptor = self._open_file(path, data_path, read_only)
        except OSError as error:
            if not read_only and self._descriptor is not None:
                logger.warning("cannot keep the site marker, so votes of other data directories are missed: %s", error)

    def _write_header(self, content: bytes, descriptor: int | None) -> None:
        if len(content) >= _CONTENT_BYTES:
            raise ValueError(f"a marker holds {_CONTENT_BYTES - 1} bytes, got {len(content)}")
        header = (bytes([len(content)]) + content).ljust(_CONTENT_BYTES, b"\0") + self._device
        if descriptor is not None:
            self._recreate_deleted_file(descriptor)
            os.pwrite(descriptor, header, 0)

    def _recreate_deleted_file(self, descriptor: int) -> None:
        """A failure leaves no marker, as it does at the start, and the next write tries again."""
        if not os.fstat(descriptor).st_nlink:
            with contextlib.suppress(OSError):
                replacement = _open_marker(self._paths[descriptor], self._data_path, read_only=False)
                os.dup2(replacement, descriptor, inheritable=False)
                os.close(replacement)

    def _open_file(self, path: Path, data_path: Path, read_only: bool) -> int:
        descriptor = _open_marker(path, data_path, read_only)
        weakref.finalize(self, os.close, descriptor)
        self._paths[descriptor] = path
        return descriptor

    def _read_header(self) -> bytes:
        """Return the header with the highest sequence. A tie goes to a displaced one, and then to the legacy one."""
        header = b"" if self._descriptor is None else os.pread(self._descriptor, _PATH_OFFSET, 0)
        if self._legacy_path is None:
            return header
        return max(
            self._legacy_header + self._device,
            header,
            key=lambda data: (_decode_sequence(data), data[_CONTENT_BYTES:] != self._device),
        )


def remove_markers(root: Path) -> None:
    """Remove the markers of the data directories under `root`, whose next start then counts as a reboot."""
    for path, data_path in _list_markers():
        if data_path.is_relative_to(root.absolute()):
            path.unlink(missing_ok=True)


def _open_marker(path: Path, data_path: Path, read_only: bool) -> int:
    flags = os.O_RDONLY if read_only else os.O_RDWR | os.O_CREAT
    descriptor = os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)
    try:
        if not read_only:
            if os.fstat(descriptor).st_uid != os.geteuid():
                raise PermissionError(f"{path} belongs to another user")
            os.pwrite(descriptor, os.fsencode(data_path) + b"\0", _PATH_OFFSET)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor


def _build_marker_path(identity: str) -> Path:
    digest = hashlib.sha256(f"{_BOOT_ID_PATH.read_text()} {identity}".encode()).hexdigest()
    return MARKER_DIRECTORY / f"{_NAME_PREFIX}{digest[:32]}"


def _find_legacy_marker(data_path: Path, incarnation: bytes) -> Path | None:
    """Return the marker that 0.3.0 named after the device and inode, unless a deleted directory has left it."""
    data_status = data_path.stat()
    path = _build_marker_path(f"{data_status.st_dev} {data_status.st_ino}")
    with contextlib.suppress(FileNotFoundError):
        status = path.lstat()
        if status.st_uid == os.geteuid() and (
            status.st_mtime_ns >= read_birth_time(data_path)
            or (incarnation and incarnation in _decode_content(path.read_bytes()))
        ):
            return path
    return None


def _decode_content(data: bytes) -> bytes:
    return data[1 : 1 + data[0]] if data else b""


def _decode_sequence(data: bytes) -> int:
    content = _decode_content(data)
    return msgspec.msgpack.decode(content, type=VoteWitness).sequence if content else -1


def _list_markers() -> list[tuple[Path, Path]]:
    """Return the path of each marker of this user, and that of its data directory."""
    markers = []
    for path in MARKER_DIRECTORY.glob(f"{_NAME_PREFIX}*"):
        with contextlib.suppress(OSError):
            if path.lstat().st_uid == os.geteuid():
                markers.append((path, Path(os.fsdecode(path.read_bytes()[_PATH_OFFSET:].partition(b"\0")[0]))))
    return markers
