"""An incomplete model file. It is written, hashed and synced while its chunks arrive."""

import asyncio
import functools
import hashlib
import itertools
from collections.abc import Callable

from swarmledger.merge.schema import Buffer
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Job, Signal
from swarmledger.storage.models import ChunkFile, CorruptModelError, StoredModel
from swarmledger.transfer.chunks import choose_batch_bytes
from swarmledger.transfer.decoding import DecodedChunks

# A job takes this many batches if the SHA-256 is behind, because each job waits for the busy event loop.
_MAX_JOB_BATCH_COUNT = 3


class ModelAssembly:
    """SHA-256 needs the chunks in order, so they are read back from the page cache and verified again."""

    def __init__(
        self, content: ChunkFile, digests: dict[int, bytes], context: TaskContext, defers_writeback: bool = False
    ) -> None:
        """`digests` has the chunks that the file already holds. The assembly adds each chunk that it writes."""
        self.digests = digests
        self.hashed_count = 0
        self._content = content
        self._layout = content.layout
        self._context = context
        self._writes: set[asyncio.Task[None]] = set()
        self._defers_writeback = defers_writeback
        self._writeback_job = Job(context.tasks)
        self._writeback_offset = 0
        self._is_closed = False
        self._chunks_written = Signal()

    async def add_chunks(self, chunk_count: int, decode_chunks: Callable[[], DecodedChunks]) -> None:
        """Run `decode_chunks` through `Runtime.run_compute`, and write its result."""
        if not self._is_closed:
            self._writes.add(write := self._context.tasks.start_task(self._write_chunks(chunk_count, decode_chunks)))
            write.add_done_callback(self._writes.discard)
            await asyncio.shield(write)

    async def close(self) -> None:
        """Return when nothing writes to the file any more, so that it can be synced or used for another model."""
        self._is_closed = True
        if self._writes:
            await asyncio.wait(self._writes)

    async def hash_model(self) -> StoredModel:
        """Return the model when all its chunks are written."""
        layout = self._layout
        runtime = self._context.runtime
        file_hash = hashlib.sha256(layout.header)
        start_task = self._context.tasks.start_task
        reading = start_task(self._read_batches(0))
        try:
            while self.hashed_count < layout.chunk_count:
                end_index, blocks = await reading
                if end_index < layout.chunk_count:
                    # Reading ahead leaves only the SHA-256 itself sequential.
                    reading = start_task(self._read_batches(end_index))
                await runtime.run_blocking(functools.partial(_hash_blocks, file_hash, blocks))
                self.hashed_count = end_index
        finally:
            reading.cancel()
        manifest = b"".join(self.digests[index] for index in range(layout.chunk_count))
        return StoredModel(file_hash.digest(), manifest, self._content)

    async def _write_chunks(self, chunk_count: int, decode_chunks: Callable[[], DecodedChunks]) -> None:
        def decode_and_write() -> dict[int, bytes]:
            chunks = {} if self._is_closed else decode_chunks()
            if not self._content.is_view:
                self._content.write_chunks({index: data for index, (data, _) in chunks.items()})
            return {index: digest for index, (_, digest) in chunks.items()}

        byte_count = chunk_count * self._layout.chunk_size
        self.digests.update(await self._context.runtime.run_compute(byte_count, decode_and_write))
        self._chunks_written.notify()

    async def _read_batches(self, first_index: int) -> tuple[int, list[Buffer]]:
        """Wait for one batch of chunks, and start its writeback. Return the end index and the bytes of each batch."""
        run_blocking = self._context.runtime.run_blocking
        batch_size = choose_batch_bytes(self._layout) // self._layout.chunk_size
        indices = range(first_index, self._layout.chunk_count)[: _MAX_JOB_BATCH_COUNT * batch_size]
        candidates = [indices[offset : offset + batch_size] for offset in range(0, len(indices), batch_size)]
        await self._chunks_written.wait_until(lambda: self._has_chunks(candidates[0]))
        batches = list(itertools.takewhile(self._has_chunks, candidates))
        end_index = batches[-1].stop
        if not self._defers_writeback and self._writeback_job.is_idle:
            end_offset = end_index * self._layout.chunk_size
            byte_range = self._writeback_offset, end_offset - self._writeback_offset
            self._writeback_job.start(run_blocking(functools.partial(self._content.file.start_writeback, *byte_range)))
            self._writeback_offset = end_offset
        return end_index, await run_blocking(lambda: [self._read_chunks(batch) for batch in batches])

    def _has_chunks(self, indices: range) -> bool:
        return all(map(self.digests.__contains__, indices))

    def _read_chunks(self, indices: range) -> Buffer:
        _, digests, blocks = self._content.read_chunk_list(indices, with_digests=True)
        if digests != [self.digests[index] for index in indices]:
            raise CorruptModelError(None, f"a chunk from {indices[0]} to {indices[-1]} changed after it was written")
        return blocks[0] if len(blocks) == 1 else b"".join(blocks)


def _hash_blocks(file_hash: "hashlib._Hash", blocks: list[Buffer]) -> None:
    for block in blocks:
        file_hash.update(block)
