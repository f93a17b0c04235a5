"""An update that arrives through a channel, and the threads that process it.

The threads never wait for the event loop. During a round one of its iterations serves dozens of links, and a pipeline
of jobs would wait for several iterations per block. See journal/hand-over.md.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor

from swarmledger import tuning
from swarmledger.api.handover import Channel
from swarmledger.errors import RequestError
from swarmledger.merge.schema import Buffer
from swarmledger.round.blocks import Block, BlockSource, Jobs, copy_block


class SharedBody(BlockSource, AsyncIterator[Buffer]):
    """Its threads are its own, so that a trainer that hangs occupies none of the peer's."""

    def __init__(self, channel: Channel, byte_count: int, chunk_size: int, compute_thread_count: int) -> None:
        # One thread is always hashing. A small model's chunks take less time than passing the GIL among threads.
        self.max_job_count = compute_thread_count + 1 if channel.slot_bytes > tuning.INLINE_WORK_BYTES else 1
        self._channel = channel
        self._byte_count = byte_count
        self._chunk_size = chunk_size
        self._offset = 0

    async def __anext__(self) -> Buffer:
        block = await asyncio.to_thread(self._copy_next_block, self._channel.slot_bytes)
        if not block.parts:
            raise StopAsyncIteration
        return block.parts[0]

    async def iterate_jobs(self, process_block: Callable[[], bool]) -> Jobs:
        def process_blocks() -> None:
            while process_block():
                pass

        async def run_thread() -> None:
            pool = ThreadPoolExecutor(1, "submit")
            result = asyncio.get_running_loop().run_in_executor(pool, process_blocks)
            pool.shutdown(wait=False)
            await result

        for _ in range(self.max_job_count):
            yield run_thread()

    def take_block(self) -> Block:
        return self._copy_next_block(self._chunk_size)

    def interrupt_jobs(self) -> None:
        self._channel.disconnect()

    def _copy_next_block(self, part_bytes: int) -> Block:
        if self._offset == self._byte_count:
            return Block([], [])
        shared_data, stated_checksum = self._channel.receive_block(self._offset, self._byte_count - self._offset)
        block, checksum = copy_block(shared_data, part_bytes)
        self._channel.release_slot()
        if checksum != stated_checksum:
            raise RequestError("upload_interrupted", "the update in shared memory has a bad block")
        self._offset += len(shared_data)
        return block
