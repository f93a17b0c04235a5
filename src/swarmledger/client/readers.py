"""The two sources of a model's bytes. Each fills the caller's buffers in the order of the file's data section.

From a peer on this machine, several threads copy the model's file and check each chunk's digest. Over HTTP, the socket
is read straight into the buffers, and a second thread computes the file's SHA-256 meanwhile.
"""

import bisect
import functools
import hashlib
import itertools
import os
import queue
import threading
from collections.abc import Iterator, Sequence
from http.client import HTTPResponse
from typing import Protocol

from swarmledger.client.threads import count_usable_cores, run_in_threads
from swarmledger.merge import native
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import DIGEST_SIZE, hash_chunk
from swarmledger.merge.schema import HEADER_PREFIX_BYTES, SchemaError, parse_header, parse_header_length

_STREAM_BLOCK_BYTES = 2 * 1024 * 1024
# A thread releases the GIL once per block, and waits tens of microseconds to get it back.
_MAX_FILE_BLOCK_BYTES = 8 * 1024 * 1024
_MIN_BYTES_PER_THREAD = 2 * 1024 * 1024


class UnusableFileError(Exception):
    """The peer's file is unreadable, or differs from its digests."""


class ModelReader(Protocol):
    """What it has read is valid only once `download_model` has returned."""

    layout: ModelLayout
    writes_concurrently: bool
    """Whether other threads write to the buffers during `read_into`, which then never waits for the peer."""

    def read_into(self, buffers: Sequence[memoryview]) -> None:
        """Fill `buffers`, which must not overlap, with the next bytes."""


class FileReader:
    """It copies, because a mapping would follow later changes of the file."""

    writes_concurrently = True

    def __init__(self, descriptor: int, header_digest: str, manifest: bytes) -> None:
        self._descriptor, self._manifest, self._offset = descriptor, manifest, 0
        try:
            header_length = parse_header_length(os.pread(descriptor, HEADER_PREFIX_BYTES, 0))
            header = os.pread(descriptor, HEADER_PREFIX_BYTES + header_length, 0)
            if hash_chunk(header).hex() != header_digest:
                raise UnusableFileError("the header has another digest")
            self.layout = _parse_layout(header)
        except SchemaError as error:
            raise UnusableFileError(error) from error

    def read_into(self, buffers: Sequence[memoryview]) -> None:
        offsets = list(itertools.accumulate(map(len, buffers), initial=self._offset))
        begin, end, chunk_size = offsets[0], offsets[-1], self.layout.chunk_size
        thread_count = max(1, min(count_usable_cores(), (end - begin) // _MIN_BYTES_PER_THREAD))
        chunk_offsets = range(begin - begin % chunk_size, end if begin < end else 0, chunk_size)
        chunk_count = max(1, min(_MAX_FILE_BLOCK_BYTES // chunk_size, -(-len(chunk_offsets) // thread_count)))

        def copy_block(first_index: int) -> None:
            chunks: list[memoryview] = []
            split_chunks = []
            for offset in chunk_offsets[first_index : first_index + chunk_count]:
                byte_count = min(chunk_size, self.layout.data_size - offset)
                pieces = list(_slice_buffers(buffers, offsets, max(begin, offset), min(end, offset + byte_count)))
                chunks.append(pieces[0] if len(pieces[0]) == byte_count else memoryview(bytearray(byte_count)))
                if chunks[-1] is not pieces[0]:
                    split_chunks.append((chunks[-1][max(0, begin - offset) :], pieces))
            self._read_chunks(chunks, chunk_offsets[first_index])
            for data, pieces in split_chunks:
                for piece in pieces:
                    piece[:], data = data[: len(piece)], data[len(piece) :]

        run_in_threads(copy_block, range(0, len(chunk_offsets), chunk_count), thread_count)
        self._offset = end

    def _read_chunks(self, chunks: list[memoryview], data_offset: int) -> None:
        """Each chunk is hashed while the core's cache holds it."""
        chunk_size = self.layout.chunk_size
        ranges = tuple(zip(chunks, itertools.count(self.layout.header_size + data_offset, chunk_size)))
        if native.HAS_BATCH_DIGESTS:
            sizes, _, digests = native.batch.read_ranges(self._descriptor, ranges, False, True)
            results = list(zip(sizes, digests, strict=True))
        else:
            results = [(os.preadv(self._descriptor, [chunk], offset), hash_chunk(chunk)) for chunk, offset in ranges]
        for index, (chunk, (size, digest)) in enumerate(zip(chunks, results, strict=True), data_offset // chunk_size):
            if size < len(chunk):
                raise UnusableFileError("it is truncated")
            if digest != self._manifest[index * DIGEST_SIZE : (index + 1) * DIGEST_SIZE]:
                raise UnusableFileError(f"chunk {index} has another digest")


class StreamReader:
    """Call `read_layout` first."""

    layout: ModelLayout
    writes_concurrently = False

    def __init__(self, response: HTTPResponse, file_size: int) -> None:
        self._response, self._file_size, self._remaining_bytes = response, file_size, file_size
        self._digest = hashlib.sha256()

    def read_layout(self) -> None:
        prefix = bytearray(HEADER_PREFIX_BYTES)
        self.read_into([memoryview(prefix)])
        header_json = bytearray(min(parse_header_length(bytes(prefix)), self._remaining_bytes))
        self.read_into([memoryview(header_json)])
        self.layout = _parse_layout(bytes(prefix + header_json))
        if self.layout.file_size != self._file_size:
            raise SchemaError(f"the header describes {self.layout.file_size} bytes, but the file has {self._file_size}")

    def read_into(self, buffers: Sequence[memoryview]) -> None:
        blocks = queue.SimpleQueue[memoryview | None]()

        def hash_blocks() -> None:
            while (block := blocks.get()) is not None:
                self._digest.update(block)

        thread = threading.Thread(target=hash_blocks, daemon=True)
        thread.start()
        try:
            for buffer in buffers:
                for offset in range(0, len(buffer), _STREAM_BLOCK_BYTES):
                    self._read_exactly(block := buffer[offset : offset + _STREAM_BLOCK_BYTES])
                    blocks.put(block)
        finally:
            blocks.put(None)
            thread.join()

    def compute_hash(self) -> str:
        """Read the rest of the file, and return the SHA-256 of all of it."""
        while self._remaining_bytes:
            self.read_into([memoryview(bytearray(min(self._remaining_bytes, _STREAM_BLOCK_BYTES)))])
        return self._digest.hexdigest()

    def _read_exactly(self, destination: memoryview) -> None:
        while destination:
            if (byte_count := self._response.readinto(destination)) == 0:
                raise ConnectionError("the model download was truncated")
            destination = destination[byte_count:]
            self._remaining_bytes -= byte_count


@functools.lru_cache(maxsize=1)
def _parse_layout(header: bytes) -> ModelLayout:
    return ModelLayout(spec for spec, _, _ in parse_header(header[HEADER_PREFIX_BYTES:]))


def _slice_buffers(buffers: Sequence[memoryview], offsets: list[int], begin: int, end: int) -> Iterator[memoryview]:
    """Yield the parts of `buffers`, which start at `offsets`, from `begin` to `end`."""
    for index in range(bisect.bisect_right(offsets, begin) - 1, bisect.bisect_left(offsets, end)):
        yield buffers[index][max(0, begin - offsets[index]) : end - offsets[index]]
