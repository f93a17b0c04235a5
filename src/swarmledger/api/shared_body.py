"""An update that arrives through a channel, and the threads that process it.

The threads never wait for the event loop. During a round one of its iterations serves dozens of links, and a pipeline
of jobs would wait for several iterations per block. See journal/hand-over.md.
"""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from swarmledger import tuning
from swarmledger.api.handover import Channel
from swarmledger.merge.schema import Buffer
from swarmledger.round.submit import EncodeChunks, SplitBatch, ThreadedBody
from swarmledger.runtime.threads import COMPUTE_THREAD_COUNT


class SharedBody(ThreadedBody):
    def __init__(self, channel: Channel, byte_count: int) -> None:
        self._channel = channel
        self._remaining_byte_count = byte_count
        self._read_lock = threading.Lock()
        self._split_lock = threading.Lock()
        self._errors: list[Exception] = []

    async def __anext__(self) -> Buffer:
        if self._remaining_byte_count == 0:
            raise StopAsyncIteration
        return await asyncio.to_thread(self._read_block)

    async def process_blocks(
        self, first_data: bytes, split_batch: SplitBatch, encode_chunks: EncodeChunks, on_progress: Callable[[], None]
    ) -> None:
        loop = asyncio.get_running_loop()
        first_blocks: list[Buffer] = [first_data]

        def run_worker() -> None:
            try:
                while (chunks := self._split_next_block(first_blocks, split_batch)) is not None:
                    encode_chunks(chunks)
                    loop.call_soon_threadsafe(on_progress)
            except Exception as error:
                self._errors.append(error)
                self._channel.disconnect()

        # One thread is always hashing. A small model's chunks take less time than passing the GIL among threads.
        thread_count = COMPUTE_THREAD_COUNT + 1 if self._channel.slot_bytes > tuning.INLINE_WORK_BYTES else 1
        pool = ThreadPoolExecutor(thread_count, "submit")
        workers = asyncio.gather(*(loop.run_in_executor(pool, run_worker) for _ in range(thread_count)))
        pool.shutdown(wait=False)
        try:
            await asyncio.shield(workers)
        except asyncio.CancelledError:
            self._channel.disconnect()
            await workers
            raise
        if self._errors:
            # The later errors are those of the disconnection. Popping keeps this frame out of a reference cycle.
            del self._errors[1:]
            raise self._errors.pop()

    def _split_next_block(self, first_blocks: list[Buffer], split_batch: SplitBatch) -> dict[int, Buffer] | None:
        """Return None after the last block. The two locks overlap, so that no block overtakes another."""
        with self._read_lock:
            if self._errors or not (first_blocks or self._remaining_byte_count):
                return None
            block = first_blocks.pop() if first_blocks else self._read_block()
            self._split_lock.acquire()
        try:
            return split_batch([block])
        finally:
            self._split_lock.release()

    def _read_block(self) -> Buffer:
        block = self._channel.read_block(self._remaining_byte_count)
        self._remaining_byte_count -= len(block)
        return block
