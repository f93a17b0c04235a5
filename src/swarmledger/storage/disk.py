"""The narrow interface through which a peer reaches its data directory, and its implementation on a file system.

File names are relative, such as "models/ab12.safetensors". Data is durable after `File.sync`; a creation, rename or
removal is durable after `Disk.sync_directory`.
"""

import contextlib
import ctypes
import errno
import itertools
import math
import mmap
import os
import sqlite3
import tempfile
import weakref
from pathlib import Path
from typing import NamedTuple, Protocol

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import SECRET_MODE, sync_directory, sync_files
from swarmledger.ledger.entry import Position
from swarmledger.merge.schema import Buffer
from swarmledger.storage.copy_on_write import allocate_separate_extents, create_without_copy_on_write, reset_log_index
from swarmledger.storage.database_files import (
    LogDamage,
    check_files_readable,
    find_header_damage,
    find_log_damage,
    read_index_header,
)
from swarmledger.storage.database_users import exclude_connections, open_connection
from swarmledger.storage.descriptors import close_descriptor, retry_after_pending_closes
from swarmledger.storage.file_systems import check_local_file_system
from swarmledger.storage.identity import STAMP_NAMES, compute_identity
from swarmledger.storage.last_commit import write_last_commit
from swarmledger.storage.marker import VolatileMarker
from swarmledger.storage.vote_witness import WitnessDirectory

DATABASE_NAME = "ledger.sqlite3"
# That release added `readonly_shm` for a log without a writer.
_MIN_SQLITE_VERSION = 3, 22
_LOG_DAMAGE_FLAG_NAME = "damaged-log"
_OTHER_MEMBERS_FLAG_NAME = "other-members"
_LIBC = ctypes.CDLL(None, use_errno=True)
_SYNC_FILE_RANGE_WRITE = 2
_SYNC_FILE_RANGE_WRITE_AND_WAIT = 7
_LOG_INDEX_STRIDE_BYTES = 4096
# The index takes 32 KiB, and the file system needs blocks to describe its extents.
_LOG_INDEX_SPACE_BYTES = 64 * 1024
_COMPLETED_WRITES_FIELD_INDEX = 4
_DIRECTORIES = ("files", "masked", "models", "partial", "scratch")


class File(Protocol):
    """An open file. It stays usable after a rename or removal, and closes with its last reference."""

    def read(self, offset: int, byte_count: int) -> bytes: ...
    def write(self, offset: int, data: Buffer) -> None: ...
    def resize(self, byte_count: int, *, step_bytes: int = 0) -> None:
        """Set the size and reserve the space, or raise OSError with ENOSPC.

        A later truncation to a multiple of `step_bytes` frees its space, even on Btrfs.
        """

    def get_size(self) -> int: ...
    def start_writeback(self, offset: int, byte_count: int) -> None:
        """Begin writing a range to the disk, so that a later `sync` is short. This guarantees nothing."""

    def finish_writeback(self, offset: int, byte_count: int) -> None:
        """Write a range to the disk and wait for it. That is not durable, but an error is like one of `sync`."""

    def sync(self) -> None: ...


class DirtyPages(NamedTuple):
    """The unsynced bytes in the page cache, and how many it holds before the kernel starts to write them."""

    byte_count: float
    limit_bytes: float
    peer_count: int = 1
    """How many peers are known to share the page cache and the disk."""


class Disk(Protocol):
    vote_witness: WitnessDirectory | None

    def open_file(self, name: str, *, create: bool = False) -> File:
        """Open a file for reading. With `create`, open it for writing too, and create it if it is missing."""

    def rename_file(self, name: str, new_name: str) -> None: ...
    def remove_file(self, name: str) -> None:
        """Remove the file if it exists."""

    def list_files(self, directory: str) -> list[str]:
        """Return the sorted base names in `directory`."""

    def sync_directory(self, directory: str) -> None: ...
    def create_directories(self) -> None:
        """Durably create the missing subdirectories."""

    def sync_stored_files(self) -> None:
        """Make the database, models and masked sums durable, whoever wrote them. No connection may be open."""

    def read_identities(self) -> list[bytes]:
        """Return two values that distinguish the directory from its file-level copies. The database must exist."""

    def renew_identity(self, index: int) -> None:
        """Durably change one of the two values."""

    def open_marker(self, key: bytes, study_id: bytes = b"", incarnation: bytes = b"") -> None:
        """Select the marker of the site with `key` in a study. This precedes every other use of the marker."""

    def read_marker(self) -> bytes:
        """Return the directory's volatile marker, which no copy, snapshot or reboot preserves, or b""."""

    def is_marker_displaced(self) -> bool:
        """Return whether the marker was written while the directory was mounted from another device."""

    def read_site_marker(self) -> bytes:
        """Return the volatile marker that all of the site's directories on this machine share, or b""."""

    def write_marker(self, content: bytes) -> None: ...
    def write_site_marker(self, content: bytes) -> None: ...
    def get_free_bytes(self) -> int:
        """Return the space for new files, which is 0 without a free inode. A quota may allow less."""

    def get_dirty_pages(self) -> DirtyPages: ...
    def get_device_write_count(self) -> int:
        """Return how many writes of any process the block device has completed, or 0. This never waits for the disk."""

    def find_header_damage(self) -> str | None:
        """Describe damage to the database's header that SQLite does not report. No connection may be open."""

    def find_log_damage(self, *, is_original: bool = False) -> str | None:
        """The same for its write-ahead log. A connection sees only the transactions before that damage."""

    def set_log_damage_flag(self) -> None:
        """Durably make `find_log_damage` report damage, even after a connection has removed the damaged frames."""

    def clear_log_damage_flag(self) -> None: ...
    def reset_log_index(self) -> None:
        """Exempt an existing index from copy-on-write. This erases its proof of damage. No connection may be open."""

    def connect_database(self) -> sqlite3.Connection:
        """Return a connection in autocommit mode whose transactions are durable when they commit."""

    def check_database_writable(self) -> None:
        """Raise `PermissionError` if the file system no longer accepts writes to the open database."""

    def check_database_readable(self) -> None:
        """Raise `OSError` with the path if a sector of the database is unreadable. No connection may be open."""

    def record_commit(self, position: Position) -> None:
        """Note outside the database that its synced ledger ends before `position`. A failure raises nothing."""

    def has_other_members_flag(self) -> bool:
        """Return whether a file outside the database shows that its ledger has another member than this site."""

    def set_other_members_flag(self) -> None:
        """Try to create that file. A failure raises nothing, because a missing file only prevents a discard."""

    def clear_other_members_flag(self) -> None: ...
    def discard_database(self) -> None:
        """Move a corrupt database to an unused name, so that `connect_database` starts an empty one."""


def is_disk_full(error: BaseException) -> bool:
    if isinstance(error, sqlite3.OperationalError):
        return getattr(error, "sqlite_errorcode", None) in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE)
    return isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)


class LocalFile:
    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        # An explicit close could race with a worker thread, which would then use a reassigned descriptor.
        weakref.finalize(self, close_descriptor, descriptor)

    def read(self, offset: int, byte_count: int) -> bytes:
        return os.pread(self.descriptor, byte_count, offset)

    def write(self, offset: int, data: Buffer) -> None:
        view = memoryview(data)
        written_count = 0
        while written_count < len(view):
            written_count += os.pwrite(self.descriptor, view[written_count:], offset + written_count)

    def resize(self, byte_count: int, *, step_bytes: int = 0) -> None:
        # Allocating first keeps a file from having the full size without the space. Shrinking must not allocate,
        # because a full XFS refuses that even for an allocated range.
        if byte_count and byte_count >= self.get_size() and hasattr(os, "posix_fallocate"):
            try:
                if step_bytes:
                    allocate_separate_extents(self.descriptor, byte_count, step_bytes)
                retry_after_pending_closes(lambda: os.posix_fallocate(self.descriptor, 0, byte_count))
            except OSError as error:
                # Some file systems cannot preallocate, and only glibc emulates it.
                if error.errno not in (errno.EOPNOTSUPP, errno.EINVAL):
                    raise
        os.ftruncate(self.descriptor, byte_count)

    def get_size(self) -> int:
        return os.fstat(self.descriptor).st_size

    def start_writeback(self, offset: int, byte_count: int) -> None:
        self._sync_range(offset, byte_count, _SYNC_FILE_RANGE_WRITE)

    def finish_writeback(self, offset: int, byte_count: int) -> None:
        # Linux reports a write error once, so a later fsync would succeed.
        code = self._sync_range(offset, byte_count, _SYNC_FILE_RANGE_WRITE_AND_WAIT)
        if code not in (0, errno.ENOSYS, errno.EOPNOTSUPP):
            raise OSError(code, os.strerror(code))

    def sync(self) -> None:
        os.fsync(self.descriptor)

    def drop_cached_pages(self, offset: int, byte_count: int) -> None:
        """Free the range's pages that are clean and that no process maps."""
        if hasattr(os, "posix_fadvise"):
            os.posix_fadvise(self.descriptor, offset, byte_count, os.POSIX_FADV_DONTNEED)

    def _sync_range(self, offset: int, byte_count: int, flags: int) -> int:
        """Return the error number of `sync_file_range`, or 0."""
        if not hasattr(_LIBC, "sync_file_range"):
            return errno.ENOSYS
        result = _LIBC.sync_file_range(self.descriptor, ctypes.c_int64(offset), ctypes.c_int64(byte_count), flags)
        return ctypes.get_errno() if result else 0


class LocalDisk:
    """A data directory. With `read_only` it may be used beside a running peer, and changes no stored state."""

    def __init__(
        self, root: Path, *, read_only: bool = False, local_peer_count: int = 1, vote_witness_path: Path | None = None
    ) -> None:
        self.vote_witness = WitnessDirectory(vote_witness_path) if vote_witness_path else None
        self._local_peer_count = local_peer_count
        self._root = root.absolute()
        self._database_path = self._root / DATABASE_NAME
        self._read_only = read_only
        self._device_number = 0
        self._log_damage: LogDamage | None = None
        self._is_index_unreadable = False
        if not read_only:
            check_local_file_system(root)
            root.mkdir(mode=0o700, exist_ok=True)
            try:
                self.create_directories()
            except OSError as error:
                # `open_data_directory` repeats it with the reserve.
                if not is_disk_full(error):
                    raise
            self.sync_directory("..")
            self._device_number = root.stat().st_dev

    def create_directories(self) -> None:
        for directory in _DIRECTORIES:
            (self._root / directory).mkdir(exist_ok=True)
        self.sync_directory(".")

    def _create_stamps(self) -> None:
        """`touch` would set the change time of an existing file."""
        for name in STAMP_NAMES:
            with contextlib.suppress(FileExistsError):
                (self._root / name).touch(SECRET_MODE, exist_ok=False)
                self.sync_directory(".")

    def read_inodes(self) -> list[int]:
        """Return the inode numbers of the database and the subdirectories, or [] if one of them is missing."""
        try:
            return [os.stat(f"{self._root}/{name}").st_ino for name in (DATABASE_NAME, *_DIRECTORIES)]
        except FileNotFoundError:
            return []

    def open_file(self, name: str, *, create: bool = False) -> File:
        flags = os.O_RDWR | os.O_CREAT if create else os.O_RDONLY
        return LocalFile(os.open(self._root / name, flags, SECRET_MODE))

    def rename_file(self, name: str, new_name: str) -> None:
        os.replace(self._root / name, self._root / new_name)

    def remove_file(self, name: str) -> None:
        (self._root / name).unlink(missing_ok=True)

    def list_files(self, directory: str) -> list[str]:
        # `Path.glob` would turn an error, such as a lack of descriptors, into an empty directory.
        try:
            return sorted(path.name for path in (self._root / directory).iterdir())
        except FileNotFoundError:
            return []

    def sync_directory(self, directory: str) -> None:
        sync_directory(self._root / directory)

    def sync_stored_files(self) -> None:
        with exclude_connections(self._database_path):
            sync_files(self._root / name for name in (DATABASE_NAME, f"{DATABASE_NAME}-wal"))
        for directory in (self._root / "models", self._root / "masked"):
            sync_files([*directory.iterdir(), directory])

    def read_identities(self) -> list[bytes]:
        if not self._read_only:
            self._create_stamps()
        return [compute_identity(self._database_path, name) for name in STAMP_NAMES]

    def renew_identity(self, index: int) -> None:
        (self._root / STAMP_NAMES[index]).touch(SECRET_MODE)
        self.open_file(STAMP_NAMES[index]).sync()

    def open_marker(self, key: bytes, study_id: bytes = b"", incarnation: bytes = b"") -> None:
        self._marker = VolatileMarker(self._root, key, study_id, incarnation, read_only=self._read_only)

    def is_marker_displaced(self) -> bool:
        return self._marker.is_displaced()

    def read_marker(self) -> bytes:
        return self._marker.read_content()

    def write_marker(self, content: bytes) -> None:
        self._marker.write_content(content)

    def read_site_marker(self) -> bytes:
        return self._marker.read_site_content()

    def write_site_marker(self, content: bytes) -> None:
        self._marker.write_site_content(content)

    def get_free_bytes(self) -> int:
        status = os.statvfs(self._root)
        # A file system that allocates inodes dynamically reports 0 in total.
        return 0 if status.f_files and not status.f_favail else status.f_bavail * status.f_frsize

    def get_dirty_pages(self) -> DirtyPages:
        """Linux scales its limit to a container's memory. Another system counts as having none."""
        try:
            counters = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
            dirty_count = int(counters["nr_dirty"])
            limit_count = int(counters["nr_dirty_background_threshold"])
        except (OSError, KeyError):
            return DirtyPages(0, math.inf, self._local_peer_count)
        page_bytes: float = mmap.PAGESIZE
        # The file is missing, or says "max", without a memory limit.
        with contextlib.suppress(OSError, ValueError):
            container_bytes = int(Path("/sys/fs/cgroup/memory.max").read_text())
            page_bytes = min(page_bytes, container_bytes / os.sysconf("SC_PHYS_PAGES"))
        return DirtyPages(dirty_count * page_bytes, limit_count * page_bytes, self._local_peer_count)

    def get_device_write_count(self) -> int:
        """Only Linux has the counter, and only for a file system on one block device: not Btrfs, ZFS or an overlay."""
        device_name = f"{os.major(self._device_number)}:{os.minor(self._device_number)}"
        try:
            return int(Path(f"/sys/dev/block/{device_name}/stat").read_text().split()[_COMPLETED_WRITES_FIELD_INDEX])
        except OSError:
            return 0

    def find_header_damage(self) -> str | None:
        with exclude_connections(self._database_path):
            return find_header_damage(self._database_path)

    def find_log_damage(self, *, is_original: bool = False) -> str | None:
        with exclude_connections(self._database_path):
            self._log_damage = find_log_damage(self._database_path, is_original)
            self._is_index_unreadable = read_index_header(self._database_path) is None
        if self._log_damage is not None:
            return self._log_damage.describe_damage()
        # A reader reports a directory that it cannot access when it connects.
        with contextlib.suppress(PermissionError):
            if (self._root / _LOG_DAMAGE_FLAG_NAME).exists():
                return "its write-ahead log was damaged, and committed transactions are lost"
        return None

    def record_commit(self, position: Position) -> None:
        write_last_commit(self._root, position)

    def set_log_damage_flag(self) -> None:
        self.open_file(_LOG_DAMAGE_FLAG_NAME, create=True).sync()
        self.sync_directory(".")

    def clear_log_damage_flag(self) -> None:
        self.remove_file(_LOG_DAMAGE_FLAG_NAME)
        self.sync_directory(".")

    def reset_log_index(self) -> None:
        with exclude_connections(self._database_path):
            reset_log_index(self._root / f"{DATABASE_NAME}-shm")

    def connect_database(self) -> sqlite3.Connection:
        if sqlite3.sqlite_version_info < _MIN_SQLITE_VERSION:
            min_version = ".".join(map(str, _MIN_SQLITE_VERSION))
            raise SwarmLedgerError(f"this Python uses SQLite {sqlite3.sqlite_version}; install {min_version} or later")
        path = self._database_path
        _check_log_index_space(self._root)
        if self._read_only:
            has_damaged_frame = bool(self._log_damage and self._log_damage.frame_number)
            return _connect_read_only(path, keeps_index=has_damaged_frame or self._is_index_unreadable)
        if self._is_index_unreadable:
            # SQLite rebuilds the index from the log, but keeps the file's first block.
            self.remove_file(f"{DATABASE_NAME}-shm")
            self._is_index_unreadable = False
        # SQLite gives its log the mode of the database. `touch` does not open an existing file, which would release
        # this process's POSIX locks on it.
        path.touch(SECRET_MODE)
        create_without_copy_on_write(Path(f"{path}-shm"))
        connection = open_connection(path, check_same_thread=False)
        with contextlib.ExitStack() as stack:
            stack.callback(connection.close)
            # In WAL mode, only synchronous=FULL syncs the log at each commit.
            connection.executescript(
                "PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; PRAGMA fullfsync=ON;"
                "PRAGMA wal_autocheckpoint=128; PRAGMA cache_size=-512; PRAGMA temp_store=MEMORY;"
            )
            # SQLite reuses the salts of a log without a valid transaction, so its frames must not remain.
            _checkpoint_log(connection, "TRUNCATE" if self._log_damage else "RESTART")
            stack.pop_all()
        return connection

    def check_database_writable(self) -> None:
        # SQLite maps the log's index, so a refused write to it raises SIGBUS. Opening it would release SQLite's locks.
        path = self._root / f"{DATABASE_NAME}-shm"
        if not os.access(path, os.W_OK) and path.exists():
            raise PermissionError(errno.EPERM, "the database is not writable", str(path))

    def check_database_readable(self) -> None:
        with exclude_connections(self._database_path):
            check_files_readable(self._database_path)

    def has_other_members_flag(self) -> bool:
        return (self._root / _OTHER_MEMBERS_FLAG_NAME).exists()

    def set_other_members_flag(self) -> None:
        with contextlib.suppress(OSError):
            (self._root / _OTHER_MEMBERS_FLAG_NAME).touch(SECRET_MODE, exist_ok=False)
            self.sync_directory(".")

    def clear_other_members_flag(self) -> None:
        self.remove_file(_OTHER_MEMBERS_FLAG_NAME)
        self.sync_directory(".")

    def discard_database(self) -> None:
        # A crash must not leave the database without its log, because it may then be intact, but lack votes.
        # SQLite deletes a log that remains beside a new database.
        suffixes, names = ("", "-wal", "-shm"), self.list_files(".")
        candidates = (f"corrupt-{f'{number}-' * (number > 1)}{DATABASE_NAME}" for number in itertools.count(1))
        new_name = next(name for name in candidates if all(name + suffix not in names for suffix in suffixes))
        for suffix in suffixes:
            with contextlib.suppress(FileNotFoundError):
                self.rename_file(DATABASE_NAME + suffix, new_name + suffix)
            self.sync_directory(".")


def _check_log_index_space(root: Path) -> None:
    """Raise the file system's error unless the log's index, which SQLite maps into memory, can get all of its blocks.

    SQLite allocates that file by writing one byte in every 4,096. Smaller blocks leave holes, and on a full disk the
    first write into one raises SIGBUS instead of an error.
    """
    if os.access(root, os.W_OK) and os.statvfs(root).f_frsize < _LOG_INDEX_STRIDE_BYTES:
        with tempfile.TemporaryFile(dir=root) as file:
            os.posix_fallocate(file.fileno(), 0, _LOG_INDEX_SPACE_BYTES)


def _checkpoint_log(connection: sqlite3.Connection, mode: str) -> None:
    """Copy the previous process's log into the database, so that the next transaction starts a new log.

    After a failed fsync, Linux serves that log from its cache but never writes it. A power loss would then also
    discard every transaction that was appended to it.
    """
    is_blocked, _, _ = connection.execute(f"PRAGMA wal_checkpoint({mode})").fetchone()
    if is_blocked:
        raise sqlite3.OperationalError("another process keeps a transaction open")


def _connect_read_only(path: Path, *, keeps_index: bool) -> sqlite3.Connection:
    """Even a read-only connection creates a missing log or index, which a read-only directory does not permit.

    No peer runs there. So a database without a log is immutable, and the index of a log can be built in memory.

    The first connection also rebuilds an existing index. `keeps_index` prevents that, because it may prove damage.
    """
    if not path.exists():
        return sqlite3.connect(":memory:", isolation_level=None)
    has_log = Path(f"{path}-wal").exists()
    has_index = has_log and Path(f"{path}-shm").exists()
    if os.access(path.parent, os.W_OK) or has_index:
        # The peer reuses the index that this connection leaves.
        create_without_copy_on_write(Path(f"{path}-shm"))
        return open_connection(path, f"mode=ro&readonly_shm={int(keeps_index and has_index)}")
    connection = open_connection(path, f"mode=ro&vfs=unix-none&immutable={int(not has_log)}")
    connection.execute("PRAGMA locking_mode=EXCLUSIVE")
    return connection
