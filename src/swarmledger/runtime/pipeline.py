"""Keeps several jobs of a stream queued for the worker threads.

A job's result takes several iterations of the event loop to start the next job. During a round each iteration serves
dozens of links, so a thread with only one job would mostly wait. See journal/round-session.md.
"""

import asyncio
import collections
import queue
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
    """Passes items to `consume` one at a time and in order, in the threads that add them.

    One thread consumes until no item is left, so `consume` never waits for another thread to wake up.
    """

    def __init__(self, consume: Callable[[ItemT], None], max_item_count: int) -> None:
        self._consume = consume
        self._items = queue.Queue[ItemT](max_item_count)
        self._lock = threading.Lock()

    def add_item(self, item: ItemT) -> None:
        """Wait while `max_item_count` items are queued. The caller must call `consume_items` afterwards."""
        self._items.put(item)

    def consume_items(self) -> None:
        """Return at once if another thread is consuming, because that thread takes all queued items."""
        while not self._items.empty() and self._lock.acquire(blocking=False):
            try:
                while not self._items.empty():
                    self._consume(self._items.get())
            finally:
                self._lock.release()
