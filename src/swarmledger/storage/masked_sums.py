"""The shares and masked sums that a member holds for the open round of a study with secure aggregation.

A decided list cannot be changed, and a restarted site no longer has its update. So these are synced before the
decision. Each of the round's last plans has its own file, because a successor may still decide an earlier plan.
A file is a sequence of records: the header, and then the chunks. A record that fails its digest is ignored.
"""

import itertools
import re
import struct
from collections.abc import Iterable, Iterator

import msgspec

from swarmledger.merge.manifest import hash_chunk
from swarmledger.merge.schema import Buffer
from swarmledger.storage.disk import Disk

_DIRECTORY = "masked"
_HEX_BYTE = "[0-9a-f]{2}"
_RECORD_PREFIX = struct.Struct(f"<{len(hash_chunk(b''))}sQ")


class MaskedSumHeader(msgspec.Struct, frozen=True):
    """`encrypted_shares` are by the ID of the masked update. `indices` are those of the sum's chunks in the file."""

    encrypted_shares: dict[bytes, bytes]
    sum_id: bytes
    indices: list[int]


class MaskedSumFiles:
    """The files of one round. Every method blocks."""

    def __init__(self, disk: Disk, round_number: int) -> None:
        self._disk = disk
        self._round_number = round_number

    def write_file(self, plan_id: bytes, header: MaskedSumHeader, chunks: Iterable[tuple[Buffer, bytes]]) -> None:
        """`chunks` has the data and the digest of each chunk."""
        encoded, offset = msgspec.msgpack.encode(header), 0
        file = self._disk.open_file(self._get_file_name(plan_id), create=True)
        for data, digest in itertools.chain([(encoded, hash_chunk(encoded))], chunks):
            file.write(offset, record := _RECORD_PREFIX.pack(digest, len(data)) + data)
            offset += len(record)
        file.sync()
        self._disk.sync_directory(_DIRECTORY)

    def read_files(self) -> list[tuple[MaskedSumHeader, Iterator[bytes | None]]]:
        """Return each intact header with an iterator that reads its chunks, and yields None for a damaged one."""
        files = []
        for name in self._disk.list_files(_DIRECTORY):
            if name.startswith(f"{self._round_number}-"):
                records = self._read_records(name)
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
        file, offset = self._disk.open_file(f"{_DIRECTORY}/{name}"), 0
        while len(prefix := file.read(offset, _RECORD_PREFIX.size)) == _RECORD_PREFIX.size:
            digest, byte_count = _RECORD_PREFIX.unpack(prefix)
            if (offset := offset + len(prefix) + byte_count) > file.get_size():
                return
            data = file.read(offset - byte_count, byte_count)
            yield data if hash_chunk(data) == digest else None
