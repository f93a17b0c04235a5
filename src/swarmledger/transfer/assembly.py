"""An incomplete model file. It is written, hashed and synced while its chunks arrive."""

import asyncio
import functools
import threading
from collections.abc import Callable, Iterator

from swarmledger import tuning
from swarmledger.merge.schema import Buffer
from swarmledger.merge.sha256 import Sha256
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.pipeline import OrderedConsumer
from swarmledger.runtime.tasks import Signal, run_until_first, wait_for_futures
from swarmledger.storage.models import ChunkFile, CorruptModelError, StoredModel
from swarmledger.storage.ranges import advance_writeback, choose_batch_bytes
from swarmledger.transfer.decoding import ChunkDigests

# The reading runs this far ahead of the SHA-256.
_MAX_UNHASHED_BATCH_COUNT = 4
# A job starts with at least this many batches, because starting it costs as much as hashing a small one.
_MIN_JOB_BATCH_COUNT = 3


class _FileHash:
    """A method of `ModelAssembly` as the consumer would form a reference cycle, which keeps a pruned file open."""

    def __init__(self, header: bytes) -> None:
        self.sha256 = Sha256(header)
        self.chunk_count = 0

    def add_batches(self, batches: list[tuple[int, Buffer]]) -> None:
        """Each batch has its end index and its bytes."""
        self.sha256.add_buffers(data for _, data in batches)
        self.chunk_count = batches[-1][0]


class ModelAssembly:
    """SHA-256 needs the chunks in order, so they are read back from the page cache and verified again.

    Two jobs do that for as long as the next chunks are written: one hashes, and the other reads ahead. Neither returns
    to the event loop in between, because the SHA-256 is the gather's slowest stage.
    """

    def __init__(self, content: ChunkFile, digests: dict[int, bytes], context: TaskContext) -> None:
        """`digests` has the chunks that the file already holds. The assembly adds each chunk that it writes."""
        self.digests = digests
        self.content = content
        self._layout = content.layout
        self._context = context
        self._writes: set[asyncio.Task[None]] = set()
        self._window_write: asyncio.Task[None] | None = None
        self._is_closed = False
        self._progressed = Signal()
        self._batch_size = choose_batch_bytes(self._layout) // self._layout.chunk_size
        self._written_count = 0
        """The end of the first chunks that are all written."""
        self._read_count = 0
        self._read_lock = threading.Lock()
        self._file_hash = _FileHash(self._layout.header)
        self._hasher = OrderedConsumer(self._file_hash.add_batches, _MAX_UNHASHED_BATCH_COUNT)
        self._record_chunks({})

    @property
    def hashed_count(self) -> int:
        return self._file_hash.chunk_count

    async def add_chunks(self, chunk_count: int, batches: Iterator[ChunkDigests]) -> None:
        """Advance `batches`, which writes to `content`, through `Runtime.run_compute`."""
        if not self._is_closed:
            self._writes.add(write := self._context.tasks.start_task(self._write_chunks(chunk_count, batches)))
            write.add_done_callback(self._writes.discard)
            await asyncio.shield(write)

    async def close(self) -> None:
        """Return when nothing writes to the file any more, so that it can be synced or used for another model."""
        self._is_closed = True
        if writes := [write for write in (*self._writes, self._window_write) if write and not write.done()]:
            await wait_for_futures(writes)

    async def hash_model(self, is_disk_idle: Callable[[], bool] | None = None) -> StoredModel:
        """Return the model when all its chunks are written.

        With `is_disk_idle`, no vote waits for this file, so it goes to the disk only while that is true.
        """
        writeback = self._run_writeback() if is_disk_idle is None else self._run_paced_writeback(is_disk_idle)
        await run_until_first(self._run_hash_jobs(), self._run_hash_jobs(), writeback)
        if self._window_write is not None:
            # It may have taken a write error, which a later fsync would then not report.
            await asyncio.shield(self._window_write)
        manifest = b"".join(self.digests[index] for index in range(self._layout.chunk_count))
        return StoredModel(self._file_hash.sha256.finish_digest(), manifest, self.content)

    async def _write_chunks(self, chunk_count: int, batches: Iterator[ChunkDigests]) -> None:
        def decode_and_write() -> dict[int, bytes]:
            digests: dict[int, bytes] = {}
            while not self._is_closed and (written := next(batches, {})):
                digests |= written
            return digests

        byte_count = chunk_count * self._layout.chunk_size
        self._record_chunks(await self._context.runtime.run_compute(byte_count, decode_and_write))

    def _record_chunks(self, digests: dict[int, bytes]) -> None:
        self.digests.update(digests)
        while self._written_count in self.digests:
            self._written_count += 1
        self._progressed.notify()

    async def _run_hash_jobs(self) -> None:
        while self.hashed_count < self._layout.chunk_count:
            await self._progressed.wait_until(lambda: self._list_unread_chunks(_MIN_JOB_BATCH_COUNT))
            await self._context.runtime.run_blocking(self._hash_written_batches)

    async def _run_writeback(self) -> None:
        """Start writing the first chunks to the disk as they arrive, until cancelled."""
        offset = 0

        def count_new_bytes() -> int:
            return self._written_count * self._layout.chunk_size - offset

        while await self._progressed.wait_until(lambda: count_new_bytes() >= tuning.WRITEBACK_WINDOW_BYTES):
            start_writeback = functools.partial(self.content.file.start_writeback, offset, count_new_bytes())
            offset += count_new_bytes()
            await self._context.runtime.run_blocking(start_writeback)

    async def _run_paced_writeback(self, is_disk_idle: Callable[[], bool]) -> None:
        """Queue two windows at a time, which leaves the disk to the writes that do not wait, until cancelled."""
        window_bytes = tuning.WRITEBACK_WINDOW_BYTES
        offset = 0

        def is_window_due() -> bool:
            return offset + window_bytes <= self._written_count * self._layout.chunk_size and is_disk_idle()

        while await self._progressed.wait_until(is_window_due):
            write_window = functools.partial(advance_writeback, self.content.file, offset, window_bytes)
            self._window_write = self._context.tasks.start_task(self._context.runtime.run_blocking(write_window))
            await asyncio.shield(self._window_write)
            offset += window_bytes

    def _list_unread_chunks(self, batch_count: int) -> range:
        """Return the next `batch_count` batches if they are written, and otherwise an empty range."""
        indices = range(self._read_count, self._layout.chunk_count)[: batch_count * self._batch_size]
        return indices if indices.stop <= self._written_count else range(0)

    def _hash_written_batches(self) -> None:
        while not self._is_closed:
            with self._read_lock:
                if not (indices := self._list_unread_chunks(1)):
                    return
                self._hasher.add_item((indices.stop, self._read_chunks(indices)))
                self._read_count = indices.stop
            self._hasher.consume_items()

    def _read_chunks(self, indices: range) -> Buffer:
        chunks, _, blocks, checksums = self.content.read_chunk_list(indices, with_checksums=True)
        if (
            self.content.verifier.find_wrong_chunk(chunks, [self.digests[index] for index in indices], checksums)
            is not None
        ):
            raise CorruptModelError(None, f"a chunk from {indices[0]} to {indices[-1]} changed after it was written")
        return blocks[0] if len(blocks) == 1 else b"".join(blocks)
