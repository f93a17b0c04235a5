"""The pipeline that takes an update's bytes through worker threads, from an HTTP body or from shared memory.

A job takes the next block and splits it into chunks, which is the only step under a lock. It then encodes them,
and hashes the queued blocks unless another thread is doing so. The lock and the SHA-256 are sequential, so each
release of the GIL in them costs the whole update a wait for the GIL.

Each part of a block gets a checksum when it arrives, and each piece of a chunk when the block is split. The first is
compared after the split and the hash, and the second after the encoding. So the encoded values and the SHA-256 both
describe the bytes that arrived.
"""

import abc
import asyncio
import collections
import contextlib
import functools
import itertools
import threading
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping
from typing import Any, NamedTuple, TypeAlias

from swarmledger.errors import TransientError
from swarmledger.merge import native
from swarmledger.merge.checksums import compute_checksums
from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.reorder import ChunkSplitter, Piece
from swarmledger.merge.schema import Buffer
from swarmledger.merge.sha256 import Sha256
from swarmledger.runtime.pipeline import MAX_JOB_COUNT, OrderedConsumer
from swarmledger.runtime.tasks import wait_for_futures
from swarmledger.runtime.threads import Runtime

Jobs: TypeAlias = AsyncIterator[Coroutine[Any, Any, object]]
ChunkChecksums: TypeAlias = Mapping[int, bytes] | None
"""The checksums that an encoding has taken of some of its chunks, after it last read them."""

# The encoding runs at least this far ahead of the SHA-256, which then has work while the other threads wait for a core.
_MIN_UNHASHED_BLOCK_COUNT = 4


class Block(NamedTuple):
    """Consecutive parts of an update, which never change, and their checksums at their arrival."""

    parts: list[Buffer]
    checksums: list[bytes]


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
    def take_block(self) -> Block:
        """Return the next block, which is empty after the last one. One job at a time calls this."""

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
            yield self._runtime.run_compute(max(1, sum(map(len, block.parts))), process_block)

    def take_block(self) -> Block:
        return self._blocks.popleft()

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
        encode_chunks: Callable[[dict[int, Buffer]], ChunkChecksums],
    ) -> None:
        self._source = source
        self._first_block = copy_block(first_data, len(first_data))[0] if first_data else Block([], [])
        self._errors: list[Exception] = []
        self._hashed_blocks = collections.deque[Block]()
        """Each block whose checksums are still to be compared after its hash."""
        consume_blocks = functools.partial(_hash_queued_blocks, body_hash, self._hashed_blocks)
        self._hasher = OrderedConsumer(consume_blocks, max(_MIN_UNHASHED_BLOCK_COUNT, source.max_job_count) + 1)
        self._splitter = splitter
        self._piece_checksums: dict[int, list[tuple[slice, bytes]]] = {}
        """The range and the checksum of each piece, by the index of its chunk, until that is encoded."""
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
                    ended, running = await wait_for_futures(running, return_when=asyncio.FIRST_COMPLETED)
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
                block, chunks = split
                checksums = None
                try:
                    checksums = self._encode_chunks(chunks)
                except Exception:
                    # A flipped bit can also make a value invalid, which is no error of the trainer.
                    _verify_checksums(*block)
                    raise
                finally:
                    self._verify_chunks(chunks, checksums or {})
                report_progress()
                return True
        except Exception as error:
            self._record_error(error)
        finally:
            self._hasher.consume_items()
            self._verify_hashed_blocks()
        return False

    def _verify_chunks(self, chunks: dict[int, Buffer], checksums: Mapping[int, bytes]) -> None:
        pieces: list[tuple[memoryview, slice, bytes]] = []
        for index, data in chunks.items():
            expected = self._piece_checksums.pop(index)
            if len(expected) == 1 and index in checksums:
                _compare_checksums(data, checksums[index], expected[0][1])
            else:
                pieces += [(memoryview(data), *item) for item in expected]
        _verify_checksums([view[byte_range] for view, byte_range, _ in pieces], [checksum for *_, checksum in pieces])

    def _verify_hashed_blocks(self) -> None:
        hashed = Block([], [])
        with contextlib.suppress(IndexError):
            while True:
                parts, checksums = self._hashed_blocks.popleft()
                hashed.parts.extend(parts)
                hashed.checksums.extend(checksums)
        try:
            _verify_checksums(*hashed)
        except ChangedBlockError as error:
            self._record_error(error)

    def _record_error(self, error: Exception) -> None:
        self._errors.append(error)
        self._source.interrupt_jobs()

    def _split_next_block(self) -> tuple[Block, dict[int, Buffer]] | None:
        """Return the next block, and the chunks that it completes."""
        with self._lock:
            if self._errors:
                return None
            block, first = self._source.take_block(), self._first_block
            block, self._first_block = (
                Block(first.parts + block.parts, first.checksums + block.checksums),
                Block([], []),
            )
            if not block.parts:
                return None
            pieces: list[Piece] = []
            chunks = dict(item for part in block.parts for item in self._splitter.feed(part, pieces))
            is_split = [len(piece.data) for piece in pieces] != [*map(len, block.parts)]
            checksums = _compute_part_checksums([piece.data for piece in pieces]) if is_split else block.checksums
            for piece, checksum in zip(pieces, checksums, strict=True):
                byte_range = slice(piece.chunk_offset, piece.chunk_offset + len(piece.data))
                self._piece_checksums.setdefault(piece.chunk_index, []).append((byte_range, checksum))
            # The comparison after the hash also proves that the pieces' checksums are those of the received bytes.
            self._hasher.add_item(block)
            return block, chunks


def copy_block(data: Buffer, part_bytes: int) -> tuple[Block, bytes]:
    """Also return the copy's result of `compute_checksums`, which is the same with and without the native module.

    `part_bytes` is the preferred size of the parts. Parts that are whole chunks need no further checksum when split.
    """
    if native.HAS_BATCH_IO:
        copy, checksum, part_checksums = native.batch.copy_and_sum(data, part_bytes)
        view = memoryview(copy)
        return Block([view[i : i + part_bytes] for i in range(0, len(view), part_bytes)], part_checksums), checksum
    return Block([copy := bytearray(data)], _compute_part_checksums([copy])), compute_checksums([copy])[0]


def _compute_part_checksums(buffers: list[Buffer]) -> list[bytes]:
    """Without the native module, a digest is several times as fast as a checksum."""
    return compute_checksums(buffers) if native.HAS_BATCH_IO else hash_chunks(buffers)


def _verify_checksums(buffers: list[Buffer], expected_checksums: list[bytes]) -> None:
    for data, checksum, expected in zip(buffers, _compute_part_checksums(buffers), expected_checksums, strict=True):
        _compare_checksums(data, checksum, expected)


def _compare_checksums(data: Buffer, checksum: bytes, expected: bytes) -> None:
    if checksum != expected:
        raise ChangedBlockError(
            f"{len(data)} bytes of the update have the checksum {checksum.hex()}, expected {expected.hex()}"
        )


def _hash_queued_blocks(body_hash: Sha256, hashed_blocks: collections.deque[Block], blocks: list[Block]) -> None:
    body_hash.add_buffers(itertools.chain.from_iterable(block.parts for block in blocks))
    hashed_blocks.extend(blocks)


async def read_blocks(body: AsyncIterator[Buffer], min_byte_count: int) -> AsyncIterator[Block]:
    """Yield at least one block. The last one may be shorter than `min_byte_count`, or empty."""
    block, byte_count = Block([], []), 0
    async for data in body:
        block.parts.append(data)
        block.checksums.extend(_compute_part_checksums([data]))
        byte_count += len(data)
        if byte_count >= min_byte_count:
            yield block
            block, byte_count = Block([], []), 0
    yield block
