"""Encoded chunks, as they travel between peers and as a peer keeps them for a round."""

import itertools
import threading
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Sequence
from typing import NamedTuple

from swarmledger.merge.schema import Buffer
from swarmledger.protocol.messages import ChunkReply
from swarmledger.runtime.tasks import Signal
from swarmledger.storage.disk import File
from swarmledger.storage.models import CorruptModelError
from swarmledger.storage.scratch import ChunkHandle, Scratch, ScratchReleasedError
from swarmledger.transport.rpc import BulkReply

RunCompute = Callable[[int, Callable[[], tuple[ChunkReply, Buffer]]], Awaitable[tuple[ChunkReply, Buffer]]]


class EncodedChunk(NamedTuple):
    """`digest` is that of the decoded bytes for a model's chunk, and otherwise that of `data`.

    `encoding` names the compression of a model's chunk, and is empty for its plain bytes.
    """

    data: Buffer
    digest: bytes
    encoding: str = ""


def pack_chunks(chunks: Sequence[EncodedChunk]) -> tuple[ChunkReply, Buffer]:
    """Return the header and the payload of a reply. The payload is a copy, so the chunks' memory may be reused."""
    header = ChunkReply([(len(chunk.data), chunk.digest, chunk.encoding) for chunk in chunks])
    return header, b"".join([chunk.data for chunk in chunks])


def unpack_chunks(header: ChunkReply, payload: Buffer) -> list[EncodedChunk]:
    chunks, remainder = [], memoryview(payload)
    for byte_count, digest, encoding in header.chunks:
        chunks.append(EncodedChunk(remainder[:byte_count], digest, encoding))
        remainder = remainder[byte_count:]
    return chunks


class ChunkSet:
    """The chunks that this peer holds of one update, partial sum or merged difference.

    `store_chunk` and `load_chunk` may run in worker threads. A chunk that was corrupted on the disk leaves the set.
    """

    def __init__(self, scratch: Scratch) -> None:
        self.changed = Signal()
        """Notify it on the event loop after `store_chunk`."""
        self.has_lost_chunks = False
        self._scratch = scratch
        self._entries: dict[int, tuple[ChunkHandle, bytes, str]] = {}
        self._is_final = False
        self._is_released = False
        self._lock = threading.Lock()
        """Orders the additions to `_entries` and its release, so that each handle is freed exactly once."""

    def __contains__(self, index: object) -> bool:
        return index in self._entries

    def has_chunks(self, indices: Collection[int]) -> bool:
        return all(map(self._entries.__contains__, indices)) and not self._scratch.is_released

    def find_missing(self, indices: Iterable[int]) -> Iterator[int]:
        return itertools.filterfalse(self._entries.__contains__, indices)

    def count_bytes(self, indices: Iterable[int]) -> int:
        return sum(entry[0].byte_count for entry in map(self._entries.get, indices) if entry)

    def count_spilled_bytes(self, indices: Iterable[int]) -> int:
        return sum(entry[0].byte_count for entry in map(self._entries.get, indices) if entry and entry[0].digest)

    def check_usable(self) -> None:
        """Raise ScratchReleasedError if the chunks that were loaded may have been overwritten since."""
        self._scratch.check_usable()
        if self._is_released:
            raise ScratchReleasedError("the chunks of an abandoned update or merge were discarded")

    def store_chunk(self, index: int, chunk: EncodedChunk, *, is_rarely_read: bool = False) -> None:
        if index in self._entries:
            return
        handle = self._scratch.store_chunk(chunk.data, b"" if chunk.encoding else chunk.digest, is_rarely_read)
        self._add_entry(index, chunk, handle)

    def share_chunk(self, index: int, chunk: EncodedChunk, file: File, offset: int) -> None:
        """Add a chunk without a copy, because the caller has written it to `file` at `offset`."""
        if index not in self._entries:
            self._add_entry(index, chunk, self._scratch.share_chunk(chunk.data, file, offset))

    def _add_entry(self, index: int, chunk: EncodedChunk, handle: ChunkHandle) -> None:
        with self._lock:
            is_added = not self._is_released and index not in self._entries
            if is_added:
                self._entries[index] = handle, chunk.digest, chunk.encoding
        if not is_added:
            self._scratch.free_chunks([handle])
            self.check_usable()

    def load_chunk(self, index: int) -> EncodedChunk:
        """The data may be a view of reusable memory, so call `check_usable` after the last read of it."""
        try:
            if (entry := self._entries.get(index)) is None:
                raise CorruptModelError(None, f"chunk {index} was lost")
            return EncodedChunk(self._scratch.load_chunk(entry[0]), *entry[1:])
        except CorruptModelError:
            self.check_usable()
            self._entries.pop(index, None)
            self.has_lost_chunks = True
            raise

    def release_chunks(self) -> None:
        """Return the chunks' space to the scratch. The set stays empty, and work that still uses it fails."""
        with self._lock:
            self._is_released = True
            entries = self._entries
            self._entries = {}
        self._scratch.free_chunks([handle for handle, _, _ in entries.values()])
        self.mark_final()

    def mark_final(self) -> None:
        """End all waits, because no further chunk will be stored."""
        self._is_final = True
        self.changed.notify()

    async def wait_for_chunks(self, indices: list[int], timeout_seconds: float | None) -> bool:
        await self.changed.wait_until(lambda: self._is_final or self.has_chunks(indices), timeout_seconds)
        return self.has_chunks(indices)


def create_reply(chunks: ChunkSet, indices: list[int], run_compute: RunCompute) -> BulkReply:
    """Return the reply with the stored chunks at `indices`, which are loaded when the link can send them."""

    def copy_chunks() -> tuple[ChunkReply, Buffer]:
        reply = pack_chunks([*map(chunks.load_chunk, indices)])
        chunks.check_usable()
        return reply

    async def load_chunks() -> tuple[ChunkReply, Buffer]:
        return await run_compute(chunks.count_spilled_bytes(indices), copy_chunks)

    return BulkReply(load_chunks)
