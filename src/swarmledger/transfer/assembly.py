"""An incomplete model file. It is written, hashed and synced while its chunks arrive."""

import asyncio
import functools
import hashlib
from collections.abc import Callable

from swarmledger import tuning
from swarmledger.merge.manifest import hash_chunk
from swarmledger.merge.schema import Buffer
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Signal
from swarmledger.storage.models import ChunkFile, CorruptModelError, StoredModel
from swarmledger.transfer.decoding import DecodedChunks


class ModelAssembly:
    """SHA-256 needs the chunks in order. Those that arrive nearly in order are hashed from memory, and the others are
    read back and verified again.
    """

    def __init__(
        self, content: ChunkFile, digests: dict[int, bytes], context: TaskContext, defers_writeback: bool = False
    ) -> None:
        """`digests` has the chunks that the file already holds. The assembly adds each chunk that it writes."""
        self.digests = digests
        self.hashed_count = 0
        self._content = content
        self._layout = layout = content.layout
        self._context = context
        self._unhashed: dict[int, Buffer] = {}
        self._max_unhashed_count = min(layout.data_size, tuning.MAX_WINDOW_BYTES) // 2 // layout.chunk_size
        self._writes: set[asyncio.Task[None]] = set()
        self._defers_writeback = defers_writeback
        self._is_closed = False
        self._chunks_written = Signal()

    async def add_chunks(self, decode_chunks: Callable[[], DecodedChunks]) -> None:
        """Run `decode_chunks` through `Runtime.run_compute`, and write its result."""
        if not self._is_closed:
            self._writes.add(write := self._context.tasks.start_task(self._write_chunks(decode_chunks)))
            write.add_done_callback(self._writes.discard)
            await asyncio.shield(write)

    async def close(self) -> None:
        """Return when nothing writes to the file any more, so that it can be synced or used for another model."""
        self._is_closed, self._unhashed = True, {}
        if self._writes:
            await asyncio.wait(self._writes)

    async def hash_model(self) -> StoredModel:
        """Return the model when all its chunks are written."""
        layout, run_blocking = self._layout, self._context.runtime.run_blocking
        file_hash, synced_count = hashlib.sha256(layout.header), 0
        batch_count = max(1, tuning.WORK_BATCH_BYTES // layout.chunk_size)
        writeback: asyncio.Task[None] | None = None
        while (end_index := self.hashed_count) < layout.chunk_count:
            max_index = min(end_index + 4 * batch_count, layout.chunk_count)
            await self._wait_for_chunks(range(end_index, min(end_index + batch_count // 2 + 1, max_index)))
            while end_index < max_index and end_index in self.digests:
                end_index += 1
            chunks = {index: self._unhashed.pop(index, None) for index in range(self.hashed_count, end_index)}
            self.hashed_count = end_index
            if not self._defers_writeback and (writeback is None or writeback.done()):
                byte_range = synced_count * layout.chunk_size, (end_index - synced_count) * layout.chunk_size
                start_writeback = functools.partial(self._content.file.start_writeback, *byte_range)
                writeback, synced_count = self._context.tasks.start_task(run_blocking(start_writeback)), end_index
            await run_blocking(functools.partial(self._hash_chunks, file_hash, chunks))
        manifest = b"".join(self.digests[index] for index in range(layout.chunk_count))
        return StoredModel(file_hash.digest(), manifest, self._content)

    async def _write_chunks(self, decode_chunks: Callable[[], DecodedChunks]) -> None:
        def decode_and_write() -> DecodedChunks:
            chunks = {} if self._is_closed else decode_chunks()
            self._content.write_chunks({index: data for index, (data, _) in chunks.items()})
            return chunks

        for index, (data, digest) in (
            await self._context.runtime.run_compute(self._layout.data_size, decode_and_write)
        ).items():
            self.digests[index] = digest
            if 0 <= index - self.hashed_count < self._max_unhashed_count and not self._is_closed:
                self._unhashed[index] = data
        self._chunks_written.notify()

    async def _wait_for_chunks(self, indices: range) -> None:
        await self._chunks_written.wait_until(lambda: all(map(self.digests.__contains__, indices)))

    def _hash_chunks(self, file_hash: "hashlib._Hash", chunks: dict[int, Buffer | None]) -> None:
        for index, data in chunks.items():
            file_hash.update(self._read_chunk(index) if data is None else data)

    def _read_chunk(self, index: int) -> bytes:
        if hash_chunk(data := self._content.read_chunks(index)) != self.digests[index]:
            raise CorruptModelError(None, f"chunk {index} changed after it was written")
        return data
