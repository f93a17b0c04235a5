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


class OrderedConsumer(Generic[ItemT, ResultT]):
    """Passes items to `consume` one at a time and in order, even if their jobs overtake each other."""

    def __init__(self, consume: Callable[[ItemT], ResultT]) -> None:
        self._consume = consume
        self._items = collections.deque[ItemT]()
        self._lock = threading.Lock()

    def create_job(self, item: ItemT) -> Callable[[], ResultT]:
        self._items.append(item)
        return self._consume_next

    def _consume_next(self) -> ResultT:
        with self._lock:
            return self._consume(self._items.popleft())
