"""An incomplete model file. It is written, hashed and synced while its chunks arrive."""

import asyncio
import functools
import hashlib
import itertools
from collections.abc import Callable

from swarmledger import tuning
from swarmledger.merge.schema import Buffer
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Job, Signal
from swarmledger.storage.models import ChunkFile, CorruptModelError, StoredModel
from swarmledger.transfer.decoding import DecodedChunks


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
        batch_count = max(1, tuning.WORK_BATCH_BYTES // layout.chunk_size)
        batches = [
            range(layout.chunk_count)[index:][:batch_count] for index in range(0, layout.chunk_count, batch_count)
        ]
        reading = self._context.tasks.start_task(self._read_batch(batches[0]))
        try:
            for batch, next_batch in itertools.zip_longest(batches, batches[1:]):
                block = await reading
                if next_batch is not None:
                    # Reading ahead leaves only the SHA-256 itself sequential.
                    reading = self._context.tasks.start_task(self._read_batch(next_batch))
                await runtime.run_blocking(functools.partial(file_hash.update, block))
                self.hashed_count = batch.stop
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

    async def _read_batch(self, indices: range) -> Buffer:
        """Return the chunks at `indices` once they are written, and start their writeback."""
        run_blocking = self._context.runtime.run_blocking
        await self._chunks_written.wait_until(lambda: all(map(self.digests.__contains__, indices)))
        if not self._defers_writeback and self._writeback_job.is_idle:
            end_offset = indices.stop * self._layout.chunk_size
            byte_range = self._writeback_offset, end_offset - self._writeback_offset
            self._writeback_job.start(run_blocking(functools.partial(self._content.file.start_writeback, *byte_range)))
            self._writeback_offset = end_offset
        return await run_blocking(functools.partial(self._read_chunks, indices))

    def _read_chunks(self, indices: range) -> Buffer:
        _, digests, blocks = self._content.read_and_hash_chunks(indices)
        if digests != [self.digests[index] for index in indices]:
            raise CorruptModelError(None, f"a chunk from {indices[0]} to {indices[-1]} changed after it was written")
        return blocks[0] if len(blocks) == 1 else b"".join(blocks)
