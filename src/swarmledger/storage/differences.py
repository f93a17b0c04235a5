"""Difference files, which store a model as the encoded chunks of its merge against the full file of a base model.

The header has a magic number, the base model's hash, and the offset, size and encoding of each chunk. The chunks follow
in their order of arrival. There is no checksum, because a reader verifies the decoded model against its hash.
"""

import errno
import functools
import struct
import threading
from collections.abc import Callable, Mapping, Sequence
from typing import NoReturn

from swarmledger import tuning
from swarmledger.errors import SwarmLedgerError
from swarmledger.merge import native
from swarmledger.merge.codecs import create_codec, estimate_update_size
from swarmledger.merge.codecs.batch_decoder import ENCODING_NUMBERS, create_jobs, is_batch_decoder_enabled
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import Buffer
from swarmledger.storage.disk import File, LocalFile
from swarmledger.storage.ranges import allocate_buffer, read_ranges, write_ranges

_MAGIC = b"swldiff1"
_PREFIX = struct.Struct("<8s32s")
_RECORD = struct.Struct("<QI8s")
# The estimate is exact for quantized matrices, but a guess for the other tensors and the chunks' own headers.
_CAPACITY_FACTOR = 1.25
_CHUNK_OVERHEAD_BYTES = 64


def compute_difference_capacity(layout: ModelLayout, encoding: str) -> int:
    """Return the size of a difference file, or 0 if a difference in `encoding` is not much smaller than the model."""
    byte_count = estimate_update_size(layout, encoding)
    is_large = layout.data_size >= tuning.SLOW_SYNC_MODEL_BYTES
    max_fraction = tuning.MAX_LARGE_DIFFERENCE_FRACTION if is_large else tuning.MAX_STORED_DIFFERENCE_FRACTION
    if encoding == "lossless" or byte_count > max_fraction * layout.data_size:
        return 0
    return _get_header_size(layout) + int(_CAPACITY_FACTOR * byte_count) + _CHUNK_OVERHEAD_BYTES * layout.chunk_count


def read_base_hash(file: File) -> bytes | None:
    """Return None unless `file` starts like a difference file."""
    prefix = file.read(0, _PREFIX.size)
    return prefix.removeprefix(_MAGIC) if len(prefix) == _PREFIX.size and prefix.startswith(_MAGIC) else None


class DifferenceWriter:
    """Fills the partial file `name`, whose space is reserved. `add_chunks` is safe to call from several threads."""

    def __init__(self, name: str, file: File, capacity_bytes: int, layout: ModelLayout, base_hash: bytes) -> None:
        self.name = name
        self.file = file
        self.base_hash = base_hash
        self.is_writable = True
        """False after a failed write, a chunk that exceeds the capacity, or `sync_file`."""
        self._capacity_bytes = capacity_bytes
        self._layout = layout
        self._end_offset = _get_header_size(layout)
        self._writeback_offset = self._end_offset
        self._records: dict[int, tuple[bytes, bytes]] = {}
        """The header's record and the decoded digest of each written chunk."""
        self._lock = threading.Lock()

    @property
    def unflushed_bytes(self) -> int:
        return self._end_offset - self._writeback_offset

    def add_chunks(self, chunks: Mapping[int, tuple[Buffer, bytes, str]]) -> dict[int, int]:
        """Write each index's (data, digest of the decoded bytes, encoding). Return the offsets of the written ones."""
        offsets = {}
        with self._lock:
            for index, (data, digest, _) in chunks.items():
                if index not in self._records or self._records[index][1] != digest:
                    offsets[index] = self._end_offset
                    self._end_offset += len(data)
            if self._end_offset > self._capacity_bytes:
                self.is_writable = False
        if not self.is_writable:
            return {}
        try:
            write_ranges(self.file, [(offset, chunks[index][0]) for index, offset in offsets.items()])
        except OSError:
            self.is_writable = False
            return {}
        for index, offset in offsets.items():
            data, digest, encoding = chunks[index]
            self._records[index] = _RECORD.pack(offset, len(data), encoding.encode()), digest
        return offsets

    def start_writeback(self) -> None:
        offset = self._writeback_offset
        self._writeback_offset = self._end_offset
        self.file.start_writeback(offset, self._writeback_offset - offset)

    def create_view(self, base_file: File) -> "DifferenceView":
        """Return the model's bytes, of which each chunk can be read once it is added."""
        records = self._records
        return DifferenceView(self.file, base_file, self._layout, lambda index: records.get(index, (b"",))[0])

    def has_model(self, manifest: bytes) -> bool:
        """Return whether the written chunks decode to the model of `manifest`, and the file can still be synced."""
        return self.is_writable and b"".join(digest for _, (_, digest) in sorted(self._records.items())) == manifest

    def sync_file(self) -> None:
        """Write the header and sync the file. There is one attempt, because a failed fsync may drop pages."""
        self.is_writable = False
        records = [self._records[index][0] for index in range(self._layout.chunk_count)]
        self.file.write(0, b"".join([_PREFIX.pack(_MAGIC, self.base_hash), *records]))
        # The deltas of a 16-bit model may fill only half of the capacity, and the file stays for several rounds.
        if self._capacity_bytes - self._end_offset > max(self._capacity_bytes // 3, tuning.MAX_BATCH_BYTES):
            self.file.resize(self._end_offset)
        self.file.sync()


class DifferenceView:
    """A read-only `File` with the model's bytes, which it decodes in each read. A read ends at an undecodable chunk."""

    def __init__(
        self,
        difference_file: File,
        base_file: File,
        layout: ModelLayout,
        get_record: Callable[[int], bytes] | None = None,
    ) -> None:
        """`get_record` replaces the header of a file that is still being written."""
        self._difference_file = difference_file
        self._base_file = base_file
        self._layout = layout
        header = b"" if get_record else difference_file.read(_PREFIX.size, _RECORD.size * layout.chunk_count)
        self._get_record = get_record or (lambda index: header[_RECORD.size * index : _RECORD.size * (index + 1)])
        self._difference_size = difference_file.get_size()
        # Decoding depends on neither the merge rule nor the seed.
        self._get_codec = functools.cache(lambda encoding: create_codec(layout, encoding, "mean", None, b""))

    def get_size(self) -> int:
        return self._layout.file_size

    def read(self, offset: int, byte_count: int) -> bytes:
        layout = self._layout
        blocks: list[Buffer] = [layout.header[offset : offset + byte_count]] if offset < layout.header_size else []
        start = max(0, offset - layout.header_size)
        end = min(offset + byte_count - layout.header_size, layout.data_size)
        first_index, chunk_offset = divmod(start, layout.chunk_size)
        indices = range(first_index, -(-end // layout.chunk_size) if start < end else 0)
        if (block := self.decode_natively(indices)) is not None:
            return b"".join([*blocks, block[chunk_offset : chunk_offset + end - start]])
        while start < end:
            index, chunk_offset = divmod(start, layout.chunk_size)
            if (chunk := self._decode_chunk(index)) is None:
                break
            blocks.append(memoryview(chunk)[chunk_offset : chunk_offset + end - start])
            start += len(blocks[-1])
        return b"".join(blocks)

    def decode_natively(self, indices: Sequence[int]) -> memoryview | None:
        """Return the joined chunks at `indices`, or None if one needs its codec or cannot be decoded."""
        if not (indices and is_batch_decoder_enabled() and isinstance(self._base_file, LocalFile)):
            return None
        records = [record for record in map(self._parse_record, indices) if record and record[2] in ENCODING_NUMBERS]
        if len(records) < len(indices):
            return None
        buffers = read_ranges(self._difference_file, [record[:2] for record in records]).buffers
        chunks = [(index, record[2], data, b"") for index, record, data in zip(indices, records, buffers, strict=True)]
        block = allocate_buffer(sum(self._layout.get_chunk_range(index)[1] for index in indices))
        results = native.kernels.decode_into(create_jobs(self._layout, chunks), self._base_file.descriptor, block)
        return None if None in results else block

    def _parse_record(self, index: int) -> tuple[int, int, str] | None:
        """Return the offset, the size and the encoding of a chunk that the file holds."""
        if len(record := self._get_record(index)) < _RECORD.size:
            return None
        offset, byte_count, padded_encoding = _RECORD.unpack(record)
        if offset + byte_count > self._difference_size:
            return None
        return offset, byte_count, padded_encoding.rstrip(b"\0").decode(errors="replace")

    def _decode_chunk(self, index: int) -> Buffer | None:
        chunk_offset, chunk_size = self._layout.get_chunk_range(index)
        if (record := self._parse_record(index)) is None:
            return None
        offset, byte_count, encoding = record
        data: Buffer = self._difference_file.read(offset, byte_count)
        if encoding:
            base = self._base_file.read(self._layout.header_size + chunk_offset, chunk_size)
            try:
                data = self._get_codec(encoding).decode_merged(index, data, base)
            except SwarmLedgerError:
                return None
        return data if len(data) == chunk_size else None

    def _refuse_write(self, *_arguments: object, **_options: object) -> NoReturn:
        raise OSError(errno.EROFS, "a model that is stored as a difference is read-only")

    write = resize = start_writeback = finish_writeback = sync = _refuse_write


def _get_header_size(layout: ModelLayout) -> int:
    return _PREFIX.size + _RECORD.size * layout.chunk_count
