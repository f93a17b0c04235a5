"""An in-memory data directory that separates what a process sees from what survives a power loss.

A power loss keeps synced data, and any subset of the unsynced writes, creations, renames and removals. SQLite runs in
memory, and each commit takes an image of it. `on_operation` is called between any two changes, so that a crash can
hit there: the crash copies the disk, and the dead process finishes its job on the abandoned original.
"""

import copy
import dataclasses
import errno
import itertools
import math
import os
import random
import sqlite3
from collections.abc import Callable
from typing import Any

from swarmledger.merge.schema import Buffer
from swarmledger.storage.disk import DirtyPages
from swarmledger.storage.vote_witness import WitnessDirectory

_UNLIMITED_FREE_BYTES = 2**40
_DATABASE_PAGE_BYTES = 4096
_IDENTITIES = itertools.count()


@dataclasses.dataclass(eq=False)
class Inode:
    """The bytes between the end of `data` and `size` are zeros."""

    data: bytes = b""
    size: int = 0
    synced: tuple[bytes, int] = (b"", 0)
    unsynced_writes: tuple[tuple[int, bytes], ...] = ()
    dropped_ranges: tuple[tuple[int, int], ...] = ()
    """The offset and size of each write that a failed fsync left in the cache as clean, as Linux does."""
    read_errno: int = 0
    """The error of every read, unless it is 0."""

    def write_data(self, offset: int, data: bytes) -> None:
        self.data = self.data[:offset].ljust(offset, b"\0") + data + self.data[offset + len(data) :]
        self.size = max(self.size, len(self.data))
        end = offset + len(data)
        self.dropped_ranges = tuple(
            (start, stop - start)
            for first, byte_count in self.dropped_ranges
            for start, stop in ((first, min(first + byte_count, offset)), (max(first, end), first + byte_count))
            if start < stop
        )

    def sync_data(self) -> None:
        data = bytearray(self.data)
        for offset, byte_count in self.dropped_ranges:
            data[offset : offset + byte_count] = bytes(len(data[offset : offset + byte_count]))
        self.synced, self.unsynced_writes = (bytes(data), self.size), ()

    def lose_unsynced_writes(self, generator: random.Random, survival_probability: float) -> None:
        self.data, self.size = self.synced
        self.dropped_ranges = ()
        for offset, data in self.unsynced_writes:
            if generator.random() < survival_probability:
                self.write_data(offset, data[: generator.choice((len(data), len(data), len(data) // 2))])
        self.synced, self.unsynced_writes = (self.data, self.size), ()


class SimulatedFile:
    def __init__(self, disk: "SimulatedDisk", inode: Inode) -> None:
        self._disk = disk
        self._inode = inode

    def read(self, offset: int, byte_count: int) -> bytes:
        if self._inode.read_errno:
            raise OSError(self._inode.read_errno, os.strerror(self._inode.read_errno))
        byte_count = max(0, min(byte_count, self._inode.size - offset))
        return self._inode.data[offset : offset + byte_count].ljust(byte_count, b"\0")

    def write(self, offset: int, data: Buffer) -> None:
        data = bytes(data)
        self._disk.draw_write_error()
        self._allocate_bytes(offset + len(data))
        self._inode.write_data(offset, data)
        self._inode.unsynced_writes += ((offset, data),)
        self._disk.on_operation()

    def resize(self, byte_count: int, *, step_bytes: int = 0) -> None:
        self._allocate_bytes(byte_count)
        self._inode.data, self._inode.size = self._inode.data[:byte_count], byte_count
        self._disk.on_operation()

    def get_size(self) -> int:
        return self._inode.size

    def start_writeback(self, offset: int, byte_count: int) -> None:
        """A crash already keeps any subset of the unsynced writes."""

    def finish_writeback(self, offset: int, byte_count: int) -> None:
        self._draw_writeback_error()

    def sync(self) -> None:
        self._draw_writeback_error()
        self._inode.sync_data()
        self._disk.on_operation()

    def _draw_writeback_error(self) -> None:
        try:
            self._disk.draw_write_error()
        except OSError:
            self._inode.dropped_ranges += tuple((offset, len(data)) for offset, data in self._inode.unsynced_writes)
            self._inode.unsynced_writes = ()
            raise

    def _allocate_bytes(self, size: int) -> None:
        if size - self._inode.size > self._disk.get_allocatable_bytes():
            code = errno.EDQUOT if self._disk.is_capacity_a_quota else errno.ENOSPC
            raise OSError(code, os.strerror(code))


class _Connection(sqlite3.Connection):
    disk: "SimulatedDisk"

    def __exit__(self, error_type: Any, error: Any, traceback: Any) -> Any:
        if error is None and self.disk.get_allocatable_bytes() < _DATABASE_PAGE_BYTES:
            if self.disk.is_capacity_a_quota:
                self._abort_transaction(sqlite3.SQLITE_IOERR_WRITE, "disk I/O error")
            self._abort_transaction(sqlite3.SQLITE_FULL, "database or disk is full")
        if error is None and self.disk.is_write_failing():
            self._abort_transaction(sqlite3.SQLITE_IOERR, "disk I/O error")
        super().__exit__(error_type, error, traceback)
        if error is None:
            self.disk.commit_database(self.serialize())

    def _abort_transaction(self, code: int, message: str) -> None:
        self.rollback()
        error = sqlite3.OperationalError(message)
        error.sqlite_errorcode = code
        raise error


def is_injected_error(error: Exception) -> bool:
    if isinstance(error, sqlite3.OperationalError):
        return error.sqlite_errorcode in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR)
    return isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EIO)


class SimulatedDisk:
    def __init__(self, generator: random.Random) -> None:
        self.files: dict[str, Inode] = {}
        self.synced_files: dict[str, Inode] = {}
        self.database = self.synced_database = b""
        self.marker = self.site_marker = b""
        """In the machine's memory, so a power loss erases it."""
        self.vote_witness: WitnessDirectory | None = None
        self.identities = [next(_IDENTITIES).to_bytes(16) for _ in range(2)]
        """A snapshot and a restore of only the database preserve them, and a file-level copy does not."""
        self.is_database_file_synced = True
        """False for an unsynced copy. A commit syncs only the log, which SQLite deletes beside an empty file."""
        self.capacity_bytes = math.inf
        self.dirty_limit_bytes = math.inf
        self.is_capacity_a_quota = False
        """A quota does not show in the free space, and SQLite reports it as an I/O error."""
        self.write_error_probability = 0.0
        self.foreign_write_count = 0
        """The writes of other processes to the same device, which show that it is slow and not hung."""
        self.on_operation: Callable[[], None] = lambda: None
        self._generator = generator

    def open_file(self, name: str, *, create: bool = False) -> SimulatedFile:
        if create and name not in self.files:
            self.files[name] = Inode()
            self.on_operation()
        return SimulatedFile(self, self._get_inode(name))

    def rename_file(self, name: str, new_name: str) -> None:
        self.draw_write_error()
        self.files[new_name] = self._get_inode(name)
        del self.files[name]
        self.on_operation()

    def remove_file(self, name: str) -> None:
        self.draw_write_error()
        if self.files.pop(name, None) is not None:
            self.on_operation()

    def list_files(self, directory: str) -> list[str]:
        prefix = f"{directory}/"
        return sorted(name.removeprefix(prefix) for name in self.files if name.startswith(prefix))

    def sync_directory(self, directory: str) -> None:
        self.draw_write_error()
        names = {name for name in (*self.files, *self.synced_files) if (name.rpartition("/")[0] or ".") == directory}
        self.synced_files = {name: inode for name, inode in self.synced_files.items() if name not in names}
        self.synced_files |= {name: inode for name, inode in self.files.items() if name in names}
        self.on_operation()

    def create_directories(self) -> None:
        """A simulated directory is only a prefix of file names."""

    def sync_stored_files(self) -> None:
        for name, inode in self.files.items():
            if name.startswith(("models/", "masked/")):
                inode.sync_data()
        self.synced_database, self.is_database_file_synced = self.database, True

    def read_identities(self) -> list[bytes]:
        return list(self.identities)

    def renew_identity(self, index: int) -> None:
        self.identities[index] = next(_IDENTITIES).to_bytes(16)
        self.on_operation()

    def open_marker(self, key: bytes, study_id: bytes = b"", incarnation: bytes = b"") -> None:
        """A simulated disk has one marker."""

    def is_marker_displaced(self) -> bool:
        return False

    def read_marker(self) -> bytes:
        return self.marker

    def write_marker(self, content: bytes) -> None:
        self.marker = content
        self.on_operation()

    def read_site_marker(self) -> bytes:
        return self.site_marker

    def write_site_marker(self, content: bytes) -> None:
        self.site_marker = content

    def get_used_bytes(self) -> int:
        return len(self.database) + sum(inode.size for inode in self.files.values())

    def get_free_bytes(self) -> int:
        return _UNLIMITED_FREE_BYTES if self.is_capacity_a_quota else self.get_allocatable_bytes()

    def get_dirty_pages(self) -> DirtyPages:
        return DirtyPages(0, self.dirty_limit_bytes)

    def get_device_write_count(self) -> int:
        return self.foreign_write_count

    def get_allocatable_bytes(self) -> int:
        if self.capacity_bytes == math.inf:
            return _UNLIMITED_FREE_BYTES
        return max(0, int(self.capacity_bytes) - self.get_used_bytes())

    def find_header_damage(self) -> str | None:
        return None

    def find_log_damage(self, *, is_original: bool = False) -> str | None:
        return None

    def record_commit(self, position: tuple[int, int]) -> None:
        """Only offline commands read it."""

    def set_log_damage_flag(self) -> None:
        """A simulated database has no log."""

    def clear_log_damage_flag(self) -> None:
        """A simulated database has no log."""

    def reset_log_index(self) -> None:
        """A simulated database has no log."""

    def connect_database(self) -> sqlite3.Connection:
        connection = sqlite3.connect(":memory:", isolation_level=None, factory=_Connection)
        connection.disk = self
        if self.database:
            connection.deserialize(self.database)
        return connection

    def check_database_writable(self) -> None:
        """The commit draws the write errors."""

    def check_database_readable(self) -> None:
        """A simulated database has no read errors."""

    def has_other_members_flag(self) -> bool:
        """The flag matters only for a read error."""
        return True

    def set_other_members_flag(self) -> None:
        """The flag is constant."""

    def clear_other_members_flag(self) -> None:
        """The flag is constant."""

    def discard_database(self) -> None:
        self.commit_database(b"")

    def is_write_failing(self) -> bool:
        return self.write_error_probability > 0 and self._generator.random() < self.write_error_probability

    def draw_write_error(self) -> None:
        if self.is_write_failing():
            raise OSError(errno.EIO, "Input/output error")

    def commit_database(self, image: bytes) -> None:
        self.database = image
        self.on_operation()
        self.synced_database = image
        self.on_operation()

    def create_snapshot(self) -> "SimulatedDisk":
        """Return an independent disk with the same marker and the same unsynced state."""
        snapshot = SimulatedDisk(self._generator)
        inodes = {inode: copy.copy(inode) for inode in (*self.files.values(), *self.synced_files.values())}
        snapshot.files = {name: inodes[inode] for name, inode in self.files.items()}
        snapshot.synced_files = {name: inodes[inode] for name, inode in self.synced_files.items()}
        snapshot.database, snapshot.synced_database = self.database, self.synced_database
        snapshot.capacity_bytes, snapshot.marker = self.capacity_bytes, self.marker
        snapshot.identities, snapshot.is_database_file_synced = list(self.identities), self.is_database_file_synced
        return snapshot

    def copy_files(self, *, is_synced: bool = True) -> "SimulatedDisk":
        """Return a file-level copy, which has no marker. Without `is_synced`, a power loss empties its files."""
        target = SimulatedDisk(self._generator)
        for name, inode in self.files.items():
            target.files[name] = Inode(inode.data, inode.size, (inode.data, inode.size) if is_synced else (b"", 0))
        target.synced_files = dict(target.files)
        target.database = target.synced_database = self.database
        target.is_database_file_synced = is_synced
        return target

    def lose_power(self) -> None:
        generator, survivors = self._generator, {}
        survival_probability = generator.choice((0.0, 0.0, 0.5, 0.9))
        # A rename is atomic, so an inode survives under at most one name, and its new name is preferred.
        for name in {**self.files, **self.synced_files}:
            inode = (self.files if generator.random() < survival_probability else self.synced_files).get(name)
            if inode is not None and inode not in survivors:
                survivors[inode] = name
                inode.lose_unsynced_writes(generator, survival_probability)
        self.files = {name: inode for inode, name in survivors.items()}
        self.synced_files = dict(self.files)
        if generator.random() < survival_probability:
            self.synced_database = self.database
        if not self.is_database_file_synced:
            self.synced_database, self.is_database_file_synced = b"", True
        self.database, self.marker, self.site_marker = self.synced_database, b"", b""

    def _get_inode(self, name: str) -> Inode:
        if name not in self.files:
            raise FileNotFoundError(errno.ENOENT, "No such file or directory", name)
        return self.files[name]
