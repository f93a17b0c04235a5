"""The shares and masked sums that a member holds for the open round of a study with secure aggregation.

A decided list cannot be changed, and a restarted site no longer has its update. So these are synced before the
decision. Each of the round's last plans has its own file, because a successor may still decide an earlier plan.
A file is written while its chunks arrive, and gets its plan's name only when it is complete and synced.
It is a sequence of records: the header, and then the chunks. A record that fails its digest is ignored.
"""

import re
import struct
from collections.abc import Iterable, Iterator

import msgspec

from swarmledger.merge.manifest import hash_chunk
from swarmledger.merge.schema import Buffer
from swarmledger.storage.disk import Disk
from swarmledger.storage.ranges import write_ranges
from swarmledger.tuning import WRITEBACK_WINDOW_BYTES

_DIRECTORY = "masked"
_HEX_BYTE = "[0-9a-f]{2}"
_RECORD_PREFIX = struct.Struct(f"<{len(hash_chunk(b''))}sQ")


class MaskedSumHeader(msgspec.Struct, frozen=True):
    """`encrypted_shares` are by the ID of the masked update. `indices` are those of the sum's chunks in the file."""

    encrypted_shares: dict[bytes, bytes]
    sum_id: bytes
    indices: list[int]


class MaskedSumWriter:
    """The incomplete file of a round. Only the round's newest writer may be used. Every method blocks."""

    def __init__(self, disk: Disk, partial_name: str, final_name: str) -> None:
        disk.remove_file(partial_name)
        self._disk = disk
        self._partial_name = partial_name
        self._final_name = final_name
        self.file = disk.open_file(partial_name, create=True)
        self._offset = 0
        self._written_offset = 0
        """The bytes before it have been written to the disk."""

    @property
    def has_pending_window(self) -> bool:
        """Whether `finish_file` could wait for more than one window."""
        return self._offset - self._written_offset > WRITEBACK_WINDOW_BYTES

    def append_records(self, records: Iterable[tuple[Buffer, bytes]]) -> list[int]:
        """Write each (data, digest), and return the offsets of the data.

        The writeback starts now, so that the sync in `finish_file` is short.
        """
        start_offset = self._offset
        ranges: list[tuple[int, Buffer]] = []
        for data, digest in records:
            for part in (_RECORD_PREFIX.pack(digest, len(data)), data):
                ranges.append((self._offset, part))
                self._offset += len(part)
        write_ranges(self.file, ranges)
        self.file.start_writeback(start_offset, self._offset - start_offset)
        return [offset for offset, _ in ranges[1::2]]

    def finish_window(self) -> None:
        """Wait for the writeback of the next window. Unlike one fsync, a sequence of these shows its progress."""
        self.file.finish_writeback(self._written_offset, WRITEBACK_WINDOW_BYTES)
        self._written_offset += WRITEBACK_WINDOW_BYTES

    def finish_file(self) -> None:
        self.file.sync()
        self._disk.rename_file(self._partial_name, self._final_name)
        self._disk.sync_directory(_DIRECTORY)


class MaskedSumFiles:
    """The files of one round. Every method blocks."""

    def __init__(self, disk: Disk, round_number: int) -> None:
        self._disk = disk
        self._round_number = round_number

    def create_writer(self, plan_id: bytes, header: MaskedSumHeader) -> MaskedSumWriter:
        """Start the file of `plan_id`. The caller appends the chunks at `header.indices`."""
        partial_name = f"{_DIRECTORY}/{self._round_number}-partial"
        writer = MaskedSumWriter(self._disk, partial_name, self._get_file_name(plan_id))
        encoded = msgspec.msgpack.encode(header)
        writer.append_records([(encoded, hash_chunk(encoded))])
        return writer

    def read_files(self) -> list[tuple[MaskedSumHeader, Iterator[bytes | None]]]:
        """Return each intact header with an iterator that reads its chunks, and yields None for a damaged one."""
        files = []
        for plan_id in self.list_plan_ids():
            records = self._read_records(self._get_file_name(plan_id))
            if encoded := next(records, None):
                files.append((msgspec.msgpack.decode(encoded, type=MaskedSumHeader), records))
        return files

    def list_plan_ids(self) -> list[bytes]:
        prefix = f"{self._round_number}-"
        names = self._disk.list_files(_DIRECTORY)
        return [
            bytes.fromhex(name.removeprefix(prefix)) for name in names if re.fullmatch(f"{prefix}({_HEX_BYTE})+", name)
        ]

    def remove_plan(self, plan_id: bytes) -> None:
        self._disk.remove_file(self._get_file_name(plan_id))

    def remove_files(self) -> None:
        """Remove those of this round, and any that a crash has left of earlier rounds."""
        for name in self._disk.list_files(_DIRECTORY):
            if (prefix := name.partition("-")[0]).isdecimal() and int(prefix) <= self._round_number:
                self._disk.remove_file(f"{_DIRECTORY}/{name}")

    def _get_file_name(self, plan_id: bytes) -> str:
        return f"{_DIRECTORY}/{self._round_number}-{plan_id.hex()}"

    def _read_records(self, name: str) -> Iterator[bytes | None]:
        file, offset = self._disk.open_file(name), 0
        while len(prefix := file.read(offset, _RECORD_PREFIX.size)) == _RECORD_PREFIX.size:
            digest, byte_count = _RECORD_PREFIX.unpack(prefix)
            if (offset := offset + len(prefix) + byte_count) > file.get_size():
                return
            data = file.read(offset - byte_count, byte_count)
            yield data if hash_chunk(data) == digest else None
