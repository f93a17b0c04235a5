"""The pipeline that takes an update's bytes through worker threads, from an HTTP body or from shared memory.

A job takes the next block and splits it into chunks, which is the only step under a lock. It then encodes them,
and hashes the queued blocks unless another thread is doing so. The lock and the SHA-256 are sequential, so each
release of the GIL in them costs the whole update a wait for the GIL.

A block's checksum is taken when the block is, and compared after its encoding and after its hash. So the encoded values
are those that the SHA-256 describes.
"""

import abc
import asyncio
import collections
import functools
import itertools
import operator
import threading
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from typing import Any, TypeAlias

import numpy as np

from swarmledger.errors import TransientError
from swarmledger.merge import native
from swarmledger.merge.checksums import compute_checksums
from swarmledger.merge.reorder import ChunkSplitter
from swarmledger.merge.schema import Buffer
from swarmledger.merge.sha256 import Sha256
from swarmledger.runtime.pipeline import MAX_JOB_COUNT, OrderedConsumer
from swarmledger.runtime.threads import Runtime

Block: TypeAlias = list[Buffer]
"""Consecutive parts of an update, which never change."""
Jobs: TypeAlias = AsyncIterator[Coroutine[Any, Any, object]]

# The encoding runs at least this far ahead of the SHA-256, which then has work while the other threads wait for a core.
_MIN_UNHASHED_BLOCK_COUNT = 4


class ChangedBlockError(TransientError):
    """A block of an update changed in this peer's memory."""


class BlockSource(abc.ABC):
    """The bytes of an update after its header, and the threads that may wait for them."""

    max_job_count: int
    """How many jobs may run or be queued at once."""

    @abc.abstractmethod
    def iterate_jobs(self, process_block: Callable[[], bool]) -> Jobs:
        """Yield jobs that call `process_block` at least once per block. It returns False if no block was left."""

    @abc.abstractmethod
    def take_block(self) -> tuple[Block, int]:
        """Return the next block, which is empty after the last one, and its checksum. One job at a time calls this."""

    @abc.abstractmethod
    def interrupt_jobs(self) -> None:
        """Wake a job that waits in `take_block`. Any thread may call this."""


class StreamSource(BlockSource):
    """A body that the event loop reads. A job starts when its block has arrived, and so never waits for the trainer."""

    def __init__(self, body: AsyncIterator[Buffer], block_bytes: int, runtime: Runtime) -> None:
        self.max_job_count = max(MAX_JOB_COUNT, 2 * runtime.thread_count)
        self._body = body
        self._block_bytes = block_bytes
        self._runtime = runtime
        self._blocks = collections.deque[Block]()

    async def iterate_jobs(self, process_block: Callable[[], bool]) -> Jobs:
        async for block in read_blocks(self._body, self._block_bytes):
            self._blocks.append(block)
            yield self._runtime.run_compute(max(1, sum(map(len, block))), process_block)

    def take_block(self) -> tuple[Block, int]:
        block = self._blocks.popleft()
        return block, _compute_checksum(block)

    def interrupt_jobs(self) -> None:
        """No job waits."""


class BlockPipeline:
    """Passes `first_data` and all blocks of `source` to `body_hash` in order, and their chunks to `encode_chunks`."""

    def __init__(
        self,
        source: BlockSource,
        first_data: bytes,
        body_hash: Sha256,
        splitter: ChunkSplitter,
        encode_chunks: Callable[[dict[int, Buffer]], None],
    ) -> None:
        self._source = source
        self._first_parts: Block = [first_data] if first_data else []
        self._errors: list[Exception] = []
        self._hashed_blocks = collections.deque[tuple[Block, int]]()
        """Each block whose checksum is still to be compared after its hash."""
        consume_blocks = functools.partial(_hash_queued_blocks, body_hash, self._hashed_blocks)
        self._hasher = OrderedConsumer(consume_blocks, max(_MIN_UNHASHED_BLOCK_COUNT, source.max_job_count) + 1)
        self._splitter = splitter
        self._buffered_checksum = 0
        """That of the bytes that `splitter` holds of incomplete chunks."""
        self._buffered_bytes = 0
        self._encode_chunks = encode_chunks
        self._lock = threading.Lock()

    async def process_blocks(self, on_progress: Callable[[], None]) -> None:
        """`on_progress` runs on the event loop after each block. However this ends, no job is running afterwards."""
        report_progress = functools.partial(asyncio.get_running_loop().call_soon_threadsafe, on_progress)
        jobs = self._source.iterate_jobs(functools.partial(self._process_block, report_progress))
        running: set[asyncio.Task[object]] = set()
        try:
            async for job in jobs:
                running.add(asyncio.create_task(job))
                # Any job's end makes room, because the oldest one may be hashing for all.
                if len(running) == self._source.max_job_count:
                    ended, running = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
                    await asyncio.gather(*ended)
                if self._errors:
                    break
            await asyncio.shield(asyncio.gather(*running))
        except BaseException:
            self._source.interrupt_jobs()
            await asyncio.gather(*running, return_exceptions=True)
            raise
        if self._errors:
            # The later errors are those of the interruption. Popping keeps this frame out of a reference cycle.
            del self._errors[1:]
            raise self._errors.pop()

    def _process_block(self, report_progress: Callable[[], object]) -> bool:
        try:
            if (split := self._split_next_block()) is not None:
                chunks, checksum = split
                try:
                    self._encode_chunks(chunks)
                finally:
                    # A flipped bit can also make a value invalid, which is no error of the trainer.
                    _verify_checksum(chunks.values(), checksum)
                report_progress()
                return True
        except Exception as error:
            self._record_error(error)
        finally:
            self._hasher.consume_items()
            self._verify_hashed_blocks()
        return False

    def _verify_hashed_blocks(self) -> None:
        try:
            while True:
                _verify_checksum(*self._hashed_blocks.popleft())
        except IndexError:
            pass
        except ChangedBlockError as error:
            self._record_error(error)

    def _record_error(self, error: Exception) -> None:
        self._errors.append(error)
        self._source.interrupt_jobs()

    def _split_next_block(self) -> tuple[dict[int, Buffer], int] | None:
        """Return the chunks that the next block completes, and their checksum."""
        with self._lock:
            if self._errors:
                return None
            source_block, checksum = self._source.take_block()
            if not (block := self._first_parts + source_block):
                return None
            if self._first_parts:
                checksum ^= _compute_checksum(self._first_parts)
                self._first_parts = []
            chunk_checksum = checksum
            self._hasher.add_item((block, checksum))
            chunks = dict(itertools.chain.from_iterable(map(self._splitter.feed, block)))
            buffered_bytes = self._buffered_bytes + sum(map(len, block)) - sum(map(len, chunks.values()))
            if buffered_bytes or self._buffered_bytes:
                chunk_checksum = _compute_checksum(chunks.values())
            self._buffered_bytes = buffered_bytes
            self._buffered_checksum ^= checksum ^ chunk_checksum
            if self._splitter.is_complete and self._buffered_checksum:
                raise ChangedBlockError(f"the chunks that span blocks differ by the checksum {self._buffered_checksum}")
            return chunks, chunk_checksum


def _compute_checksum(buffers: Iterable[Buffer]) -> int:
    """Return the XOR of all bytes. It detects any change within one byte, and is independent of their order."""
    if native.HAS_BATCH_IO:
        return native.batch.xor_buffers(tuple(buffers))
    checksums = (int(np.bitwise_xor.reduce(np.frombuffer(data, np.uint8))) for data in buffers)
    return functools.reduce(operator.xor, checksums, 0)


def copy_block(data: Buffer) -> tuple[Buffer, int, bytes]:
    """Return a copy of `data`, its checksum for the pipeline, and its result of `compute_checksums`."""
    if native.HAS_BATCH_IO:
        return native.batch.copy_and_sum(data)
    return (copy := bytearray(data)), _compute_checksum([copy]), compute_checksums([copy])[0]


def _verify_checksum(buffers: Iterable[Buffer], expected_checksum: int) -> None:
    if (checksum := _compute_checksum(buffers)) != expected_checksum:
        raise ChangedBlockError(f"a block of the update has the checksum {checksum}, expected {expected_checksum}")


def _hash_queued_blocks(
    body_hash: Sha256, hashed_blocks: collections.deque[tuple[Block, int]], items: list[tuple[Block, int]]
) -> None:
    body_hash.add_buffers(itertools.chain.from_iterable(block for block, _ in items))
    hashed_blocks.extend(items)


async def read_blocks(body: AsyncIterator[Buffer], min_byte_count: int) -> AsyncIterator[Block]:
    """Yield at least one block. The last one may be shorter than `min_byte_count`, or empty."""
    block: Block = []
    byte_count = 0
    async for data in body:
        block.append(data)
        byte_count += len(data)
        if byte_count >= min_byte_count:
            yield block
            block = []
            byte_count = 0
    yield block
