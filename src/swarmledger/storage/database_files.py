"""Finds the damage to SQLite's files that SQLite does not report, by reading them without a connection.

The caller must exclude this process's connections (`database_users.py`). Another process may be writing.

The write-ahead log is a header and a sequence of frames. Each frame has one page, the two salts of the log's
generation, and a checksum that continues the previous frame's. SQLite ignores the log from its first invalid frame on.
That is correct for a torn transaction and for the frames of an earlier generation. It is damage only if the frame's
transaction is proven to have been synced.
"""

import errno
import itertools
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_DATABASE_HEADER_BYTES = 100
_PAGE_SIZE_OFFSET = 16
_WRITE_VERSION_OFFSET = 18
_MAX_WRITE_VERSION = 2
_PAGE_SIZES = {2**exponent: 2**exponent for exponent in range(9, 16)} | {1: 2**16}
"""By the value of the header's 16-bit field."""
_LOG_HEADER_BYTES = 32
_FRAME_HEADER_BYTES = 24
_SECTOR_BYTES = 512
_READ_BLOCK_BYTES = 2**20
_MAX_GENERATION_DISTANCE = 2**20
_INDEX_VERSION = 3007000
_INDEX_HEADER = struct.Struct("=I4xI4xI12x8s2I")
"""The version, the transaction count, the committed frame count, the salts and the checksum."""

_Pair = tuple[int, ...]


class LogDamage(NamedTuple):
    frame_number: int
    """From 1, or 0 for the header."""
    content: bytes

    def describe_damage(self) -> str:
        subject = f"frame {self.frame_number}" if self.frame_number else "the header"
        return f"{subject} of its write-ahead log is damaged, which hides committed transactions"


class _Frame(NamedTuple):
    number: int
    offset: int
    content: bytes

    @property
    def is_commit(self) -> bool:
        return any(self.content[4:8])

    @property
    def salts(self) -> _Pair:
        return struct.unpack_from(">2I", self.content, 8)

    @property
    def checksum(self) -> _Pair:
        return struct.unpack_from(">2I", self.content, 16)

    @property
    def checksummed_content(self) -> bytes:
        return self.content[:8] + self.content[_FRAME_HEADER_BYTES:]

    def continues_checksum(self, previous_checksum: _Pair, byte_order: str) -> bool:
        return self.checksum == _compute_checksum(self.checksummed_content, byte_order, previous_checksum)

    def repair_salts(self, salts: _Pair, previous_checksum: _Pair, byte_order: str) -> "_Frame":
        """The checksum omits the salts, so it shows that a frame with other ones belongs to this generation.

        If a sector ends inside the header, a copy may instead have read the salts just before the peer wrote the frame.
        """
        is_in_one_sector = self.offset % _SECTOR_BYTES + _FRAME_HEADER_BYTES <= _SECTOR_BYTES
        if not (is_in_one_sector and self.continues_checksum(previous_checksum, byte_order)):
            return self
        return self._replace(content=self.content[:8] + struct.pack(">2I", *salts) + self.content[16:])

    def is_outside_generation(self, salts: _Pair) -> bool:
        """The frames of a large transaction may have neither salts nor checksums until it commits.

        A zeroed sector that starts at the salts leaves the same header, but also zeroes the start of the page.
        """
        if self.salts == (0, 0):
            is_sector_zeroed = (self.offset + 8) % _SECTOR_BYTES == 0 and not any(self.content[8 : 8 + _SECTOR_BYTES])
            return any(self.content[:4]) and self.checksum == (0, 0) and not is_sector_zeroed
        return _is_later_generation(self.salts, salts) or _is_later_generation(salts, self.salts)


def find_header_damage(path: Path) -> str | None:
    """SQLite opens a database with an unknown write version read-only, and treats it as intact."""
    header = _read_range(path, 0, _DATABASE_HEADER_BYTES)
    if len(header) > _WRITE_VERSION_OFFSET and header[_WRITE_VERSION_OFFSET] > _MAX_WRITE_VERSION:
        return f"its header has the write version {header[_WRITE_VERSION_OFFSET]}"
    return None


def find_log_damage(path: Path, is_original: bool = False) -> LogDamage | None:
    """A scan may read a frame while a peer writes it, and the proof later. A second scan then reads other bytes."""
    damage = _scan_log(path, is_original)
    return damage if damage is not None and damage == _scan_log(path, is_original) else None


def check_files_readable(path: Path) -> None:
    """Read the database and its log to their ends. SQLite reports EIO inside a statement as corruption."""
    for file_path in (path, Path(f"{path}-wal")):
        offset = 0
        while content := _read_range(file_path, offset, _READ_BLOCK_BYTES):
            offset += len(content)


def read_index_header(path: Path) -> bytes | None:
    """Return the header of the log's index, or None if it is unreadable."""
    try:
        return _read_range(Path(f"{path}-shm"), 0, _INDEX_HEADER.size)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return None


def _scan_log(path: Path, is_original: bool) -> LogDamage | None:
    log_path, index_header = Path(f"{path}-wal"), read_index_header(path) or b""
    header = _read_range(log_path, 0, _LOG_HEADER_BYTES)
    page_size = _PAGE_SIZES.get(int.from_bytes(_read_range(path, _PAGE_SIZE_OFFSET, 2)))
    if len(header) < _LOG_HEADER_BYTES or page_size is None:
        return None
    frames, byte_order = _iterate_frames(log_path, page_size), ">" if header[3] & 1 else "<"
    salts, checksum = struct.unpack_from(">2I", header, 16), struct.unpack_from(">2I", header, 24)
    if not any(header) or checksum != _compute_checksum(header[:24], byte_order):
        # SQLite syncs the header before it writes a frame. Zeros satisfy the checksum, but are no frame.
        has_frame = any(
            any(frame.salts) and frame.continues_checksum(previous.checksum, order)
            for previous, frame in itertools.pairwise(frames)
            for order in "<>"
        )
        return LogDamage(0, header) if has_frame else None
    index_salts, frame_count = _parse_index_header(index_header) or (salts, 0)
    if _is_later_generation(index_salts, salts):
        # The next generation may have overwritten frames while the log was copied.
        return None
    synced_count = frame_count if index_salts == salts else 0
    for frame in frames:
        if frame.salts != salts or not frame.continues_checksum(checksum, byte_order):
            remaining_frames = itertools.chain([frame.repair_salts(salts, checksum, byte_order)], frames)
            is_synced = _is_first_frame_synced(remaining_frames, salts, byte_order, synced_count, is_original)
            return LogDamage(frame.number, frame.content) if is_synced else None
        checksum = frame.checksum
    return None


def _is_first_frame_synced(
    frames: Iterator[_Frame], salts: _Pair, byte_order: str, synced_count: int, is_original: bool
) -> bool:
    """A writer updates the index, and starts its next transaction, only after the sync of a commit.

    A file-level copy of a running peer's log may have passed frames before the peer wrote them, and have a later
    index. So the end of the file, or a frame outside the generation, ends the search for a proof. In a directory that
    `is_original`, such a frame can precede a proof only if its header is damaged.
    """
    commit_frame = None
    for frame in frames:
        if not is_original and frame.is_outside_generation(salts):
            return False
        if frame.number == synced_count:
            return True
        if (
            commit_frame is not None
            and frame.salts == salts
            and frame.continues_checksum(commit_frame.checksum, byte_order)
            # Some builds of SQLite repeat the commit frame up to the end of a sector, before the sync.
            and frame.checksummed_content != commit_frame.checksummed_content
        ):
            return True
        # In a header that spans two sectors, a torn write can leave the commit flag of an earlier generation.
        is_in_one_sector = frame.offset % _SECTOR_BYTES + _FRAME_HEADER_BYTES <= _SECTOR_BYTES
        commit_frame = frame if frame.is_commit and is_in_one_sector else None
    return False


def _is_later_generation(salts: _Pair, other_salts: _Pair) -> bool:
    """Each generation increments the first salt, and draws the second."""
    return 0 < (salts[0] - other_salts[0]) % 2**32 < _MAX_GENERATION_DISTANCE and salts[1] != other_salts[1]


def _parse_index_header(header: bytes) -> tuple[_Pair, int] | None:
    """Return the salts and the number of synced frames, if a writer has stored them.

    An index that SQLite has rebuilt from the log has no transaction count, and may include an unsynced commit.
    """
    if len(header) < _INDEX_HEADER.size:
        return None
    version, transaction_count, frame_count, salts, *checksum = _INDEX_HEADER.unpack(header)
    is_valid = version == _INDEX_VERSION and tuple(checksum) == _compute_checksum(header[:-8], "=")
    return (struct.unpack(">2I", salts), frame_count) if is_valid and transaction_count else None


def _iterate_frames(log_path: Path, page_size: int) -> Iterator[_Frame]:
    frame_bytes = _FRAME_HEADER_BYTES + page_size
    for number, offset in enumerate(itertools.count(_LOG_HEADER_BYTES, frame_bytes), 1):
        if len(content := _read_range(log_path, offset, frame_bytes)) < frame_bytes:
            return
        yield _Frame(number, offset, content)


def _compute_checksum(content: bytes, byte_order: str, previous_checksum: _Pair = (0, 0)) -> _Pair:
    first_sum, second_sum = previous_checksum
    for first_word, second_word in struct.iter_unpack(f"{byte_order}2I", content):
        first_sum = (first_sum + first_word + second_sum) & 0xFFFFFFFF
        second_sum = (second_sum + second_word + first_sum) & 0xFFFFFFFF
    return first_sum, second_sum


def _read_range(path: Path, offset: int, byte_count: int) -> bytes:
    """Return b"" for a file that is missing, or that the connection will fail to open too."""
    try:
        with path.open("rb", buffering=0) as file:
            file.seek(offset)
            return file.read(byte_count)
    except (FileNotFoundError, PermissionError, IsADirectoryError, NotADirectoryError):
        return b""
    except OSError as error:
        # This is no proof of damage, because the error may be transient. That of a read lacks the path.
        raise OSError(error.errno, error.strerror, str(path)) from error
