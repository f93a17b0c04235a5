"""Encoded chunks, as they travel between peers and as a peer keeps them for a round."""

import itertools
import threading
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.schema import Buffer
from swarmledger.protocol.requests import ChunkReply
from swarmledger.runtime.tasks import Signal
from swarmledger.storage.disk import File
from swarmledger.storage.models import CorruptModelError
from swarmledger.storage.scratch import (
    ChunkHandle,
    FileChunk,
    Scratch,
    ScratchReleasedError,
    StoredChunk,
    read_stored_chunks,
)
from swarmledger.transport.network import BufferList
from swarmledger.transport.rpc import BulkReply

RunCompute = Callable[[int, Callable[[], tuple[ChunkReply, BufferList]]], Awaitable[tuple[ChunkReply, BufferList]]]


class EncodedChunk(NamedTuple):
    """`digest` is that of the decoded bytes for a model's chunk, and otherwise that of `data`.

    `encoding` names the compression of a model's chunk, and is empty for its plain bytes. `matrix_distance` is that
    of the `ChunkReply` in which the chunk arrived.
    """

    data: Buffer
    digest: bytes
    encoding: str = ""
    matrix_distance: float = 0.0


def pack_chunks(chunks: Sequence[EncodedChunk], matrix_distance: float = 0.0) -> tuple[ChunkReply, BufferList]:
    """Return the header and the payload of a reply."""
    header = ChunkReply([(len(chunk.data), chunk.digest, chunk.encoding) for chunk in chunks], matrix_distance)
    return header, BufferList([chunk.data for chunk in chunks])


def unpack_chunks(header: ChunkReply, payload: Buffer) -> list[EncodedChunk]:
    chunks, remainder = [], memoryview(payload)
    for byte_count, digest, encoding in header.chunks:
        chunks.append(EncodedChunk(remainder[:byte_count], digest, encoding, header.matrix_distance))
        remainder = remainder[byte_count:]
    return chunks


class ChunkReference(NamedTuple):
    """An `EncodedChunk` whose data may still be in a file. `data_digest` is that of `data`."""

    data: StoredChunk
    digest: bytes
    encoding: str
    data_digest: bytes


class ChunkSet:
    """The chunks that this peer holds of one update, partial sum or merged difference.

    Worker threads may store and load chunks. Loaded data never changes, even after a release. A chunk that was
    corrupted in memory or on the disk leaves the set.
    """

    def __init__(self, scratch: Scratch) -> None:
        self.changed = Signal()
        """Notify it on the event loop after `store_chunks`."""
        self.has_lost_chunks = False
        self.has_corrupt_memory = False
        """Set when a chunk in memory is found changed. The peer resets it when it reports the mismatch."""
        self.matrix_distance = 0.0
        """Of a plain update: at least the distance of the held chunks. It rises before they are added."""
        self._scratch = scratch
        self._entries: dict[int, tuple[ChunkHandle, bytes, str, bytes]] = {}
        self._is_final = False
        self._is_released = False
        self._lock = threading.Lock()
        """Orders the additions to `_entries` and its release, so that each handle is freed."""

    def __contains__(self, index: object) -> bool:
        return index in self._entries

    @property
    def chunk_count(self) -> int:
        return len(self._entries)

    def has_chunks(self, indices: Collection[int]) -> bool:
        return all(map(self._entries.__contains__, indices)) and not self._scratch.is_released

    def find_missing(self, indices: Iterable[int]) -> Iterator[int]:
        return itertools.filterfalse(self._entries.__contains__, indices)

    def count_bytes(self, indices: Iterable[int]) -> int:
        return sum(entry[0].byte_count for entry in map(self._entries.get, indices) if entry)

    def count_spilled_bytes(self, indices: Iterable[int]) -> int:
        return sum(entry[0].byte_count for entry in map(self._entries.get, indices) if entry and entry[0].is_spilled)

    def has_memory_for(self, byte_count: int) -> bool:
        return self._scratch.has_memory_for(byte_count)

    def store_chunk(self, index: int, chunk: EncodedChunk) -> None:
        self.store_chunks({index: chunk})

    def store_chunks(self, chunks: Mapping[int, EncodedChunk], *, is_rarely_read: bool = False) -> None:
        """Copy those of `chunks` that the set lacks."""
        with self._lock:
            self.matrix_distance = max([self.matrix_distance, *(chunk.matrix_distance for chunk in chunks.values())])
        chunks = {index: chunks[index] for index in self.find_missing(chunks)}
        digests = {index: b"" if chunk.encoding else chunk.digest for index, chunk in chunks.items()}
        unhashed = {index: chunks[index].data for index, digest in digests.items() if not digest}
        digests.update(zip(unhashed, hash_chunks([*unhashed.values()]), strict=True))
        pairs = [(chunk.data, digests[index]) for index, chunk in chunks.items()]
        self._add_entries(chunks, self._scratch.store_chunks(pairs, is_rarely_read), digests)

    def share_chunks(self, chunks: Mapping[int, EncodedChunk], file: File, offsets: Mapping[int, int]) -> None:
        """Add `chunks` without a copy, because the caller has written them to `file` at `offsets`."""
        chunks = {index: chunks[index] for index in self.find_missing(chunks)}
        ranges = [(offsets[index], chunk.data) for index, chunk in chunks.items()]
        digests = hash_chunks([data for _, data in ranges])
        stored = [
            FileChunk(file, offset, len(data), digest) for (offset, data), digest in zip(ranges, digests, strict=True)
        ]
        self._add_entries(chunks, self._scratch.add_chunks(stored), dict(zip(chunks, digests, strict=True)))

    def move_chunks(self, file: File, offsets: Mapping[int, int]) -> None:
        """Free the scratch file's copies of the chunks that the caller has written to `file` at `offsets`."""
        with self._lock:
            for index, offset in offsets.items():
                if (entry := self._entries.get(index)) and entry[0].is_spilled:
                    self._scratch.replace_chunk(entry[0], FileChunk(file, offset, entry[0].byte_count, entry[3]))

    def list_spilled_indices(self, indices: Iterable[int]) -> list[int]:
        return [index for index in indices if (entry := self._entries.get(index)) and entry[0].is_spilled]

    def remove_chunks(self, indices: Iterable[int]) -> None:
        entries = [self._entries.pop(index, None) for index in indices]
        self._scratch.free_chunks([entry[0] for entry in entries if entry])

    def refer_to_chunks(self, indices: Sequence[int]) -> list[ChunkReference]:
        references = []
        for index in indices:
            if (entry := self._entries.get(index)) is None:
                self._check_usable()
                raise self.discard_chunk(index)
            references.append(ChunkReference(self._scratch.get_chunk(entry[0]), *entry[1:]))
        return references

    def load_chunks(self, indices: Sequence[int]) -> list[EncodedChunk]:
        loaded = LoadedChunks([self], indices)
        loaded.verify_buffers()
        return loaded.list_chunks()

    def take_chunk(self, index: int) -> EncodedChunk | None:
        """Remove a chunk and return it, or return None if the set lacks it or it is corrupt."""
        if (entry := self._entries.pop(index, None)) is None:
            return None
        handle, digest, encoding, data_digest = entry
        stored = self._scratch.get_chunk(handle)
        self._scratch.free_chunks([handle])
        (data,) = read_stored_chunks([stored])
        if data is not None and not handle.is_spilled and hash_chunks([data]) != [data_digest]:
            self.has_corrupt_memory = True
            return None
        return None if data is None else EncodedChunk(data, digest, encoding)

    def discard_chunk(self, index: int) -> CorruptModelError:
        """Remove a corrupt chunk, so that it is fetched or computed again, and return the error to raise."""
        self.remove_chunks([index])
        self.has_lost_chunks = True
        return CorruptModelError(None, f"chunk {index} changed after it was written")

    def release_chunks(self) -> None:
        """Return the chunks' space to the scratch. The set stays empty, and later stores and loads fail."""
        with self._lock:
            self._is_released = True
            entries = self._entries
            self._entries = {}
        self._scratch.free_chunks([handle for handle, *_ in list(entries.values())])
        self.mark_final()

    def mark_final(self) -> None:
        """End all waits, because no further chunk will be stored."""
        self._is_final = True
        self.changed.notify()

    async def wait_for_chunks(self, indices: list[int], timeout_seconds: float | None) -> bool:
        await self.changed.wait_until(lambda: self._is_final or self.has_chunks(indices), timeout_seconds)
        return self.has_chunks(indices)

    def _add_entries(
        self, chunks: Mapping[int, EncodedChunk], handles: Sequence[ChunkHandle], data_digests: Mapping[int, bytes]
    ) -> None:
        with self._lock:
            for (index, chunk), handle in zip(chunks.items(), handles, strict=True):
                if self._is_released or index in self._entries:
                    self._scratch.free_chunks([handle])
                else:
                    self._entries[index] = handle, chunk.digest, chunk.encoding, data_digests[index]
        self._check_usable()

    def _check_usable(self) -> None:
        if self._is_released:
            raise ScratchReleasedError("the chunks of an abandoned update or merge were discarded")


class LoadedChunks:
    """The chunks of several sets at the same indices. They are verified after their use, which covers the use too."""

    def __init__(self, chunk_sets: Sequence[ChunkSet], indices: Sequence[int]) -> None:
        self._sources = [
            (chunks, index, reference)
            for chunks in chunk_sets
            for index, reference in zip(indices, chunks.refer_to_chunks(indices), strict=True)
        ]
        self.buffers: list[Buffer] = []
        """The first set's chunks, then the second's, and so on."""
        self.buffer_digests = b""
        """Their joined digests, if a user has computed them after its last read. `verify_buffers` takes them."""
        stored = read_stored_chunks([reference.data for *_, reference in self._sources], is_verified=False)
        for (chunks, index, _), data in zip(self._sources, stored, strict=True):
            if data is None:
                raise chunks.discard_chunk(index)
            self.buffers.append(data)

    def list_chunks(self) -> list[EncodedChunk]:
        pairs = zip(self.buffers, self._sources, strict=True)
        return [EncodedChunk(data, reference.digest, reference.encoding) for data, (*_, reference) in pairs]

    def verify_buffers(self) -> int:
        """Raise CorruptModelError if a stored chunk has changed. Replace changed copies, and return their number."""
        digests, self.buffer_digests = self.buffer_digests, b""
        if digests and digests == b"".join([reference.data_digest for _, _, reference in self._sources]):
            return 0
        replaced_count = 0
        for position, digest in enumerate(hash_chunks(self.buffers)):
            chunks, index, reference = self._sources[position]
            if digest != reference.data_digest:
                if not isinstance(reference.data, FileChunk):
                    chunks.has_corrupt_memory = True
                elif (data := read_stored_chunks([reference.data])[0]) is not None:
                    self.buffers[position] = data
                    replaced_count += 1
                    continue
                raise chunks.discard_chunk(index)
        return replaced_count


def create_reply(chunks: ChunkSet, indices: list[int], run_compute: RunCompute) -> BulkReply:
    """Return the reply with the stored chunks at `indices`, which are loaded when the link can send them."""

    def load_chunks() -> tuple[ChunkReply, BufferList]:
        return pack_chunks(chunks.load_chunks(indices), chunks.matrix_distance)

    return BulkReply(lambda: run_compute(chunks.count_spilled_bytes(indices), load_chunks))
