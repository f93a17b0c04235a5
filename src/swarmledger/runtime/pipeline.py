"""Keeps several jobs of a stream queued for the worker threads.

A job's result takes several iterations of the event loop to start the next job. During a round each iteration serves
dozens of links, so a thread with only one job would mostly wait. See journal/round-session.md.
"""

import asyncio
import collections
import threading
from collections.abc import AsyncGenerator, AsyncIterable, Callable, Coroutine
from typing import Any, Generic, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

# Two jobs for each compute thread: one runs, and one is queued.
MAX_JOB_COUNT = 6


async def run_pipeline(jobs: AsyncIterable[Coroutine[Any, Any, ResultT]]) -> AsyncGenerator[ResultT, None]:
    """Yield the results in the order of `jobs`. However this ends, it waits for the jobs that have started."""
    tasks = collections.deque[asyncio.Task[ResultT]]()
    try:
        async for job in jobs:
            tasks.append(asyncio.create_task(job))
            while tasks and (len(tasks) == MAX_JOB_COUNT or tasks[0].done()):
                yield await asyncio.shield(tasks[0])
                tasks.popleft()
        for task in tasks:
            yield await asyncio.shield(task)
    finally:
        await asyncio.gather(*tasks, return_exceptions=True)


class OrderedConsumer(Generic[ItemT]):
    """Passes items to `consume` in order, in the threads that add them, and in one thread at a time.

    One thread consumes until no item is left, so `consume` never waits for another thread to wake up. A call gets the
    queued items, up to half of `max_item_count`, so that the other half can be added meanwhile.
    """

    def __init__(self, consume: Callable[[list[ItemT]], None], max_item_count: int) -> None:
        self._consume = consume
        self._items = collections.deque[ItemT]()
        self._max_batch_count = max(1, max_item_count // 2)
        self._free_slots = threading.Semaphore(max_item_count)
        self._lock = threading.Lock()

    def add_item(self, item: ItemT) -> None:
        """Wait while `max_item_count` items are unconsumed. The caller must call `consume_items` afterwards."""
        self._free_slots.acquire()
        self._items.append(item)

    def consume_items(self) -> None:
        """Return at once if another thread is consuming, because that thread takes all queued items."""
        while self._items and self._lock.acquire(blocking=False):
            try:
                while item_count := min(len(self._items), self._max_batch_count):
                    try:
                        self._consume([self._items.popleft() for _ in range(item_count)])
                    finally:
                        self._free_slots.release(item_count)
            finally:
                self._lock.release()
