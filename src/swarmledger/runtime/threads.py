"""The narrow interface through which a peer reaches threads, randomness and the wall clock.

Monotonic time and timers come from the running event loop.
"""

import asyncio
import contextlib
import os
import random
import secrets
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Protocol, TypeVar

from swarmledger import tuning

ResultT = TypeVar("ResultT")


def choose_thread_count(model_bytes: int) -> int:
    """The event loop needs a core of its own."""
    min_count, max_count = tuning.COMPUTE_THREAD_COUNT_RANGE
    count = min(max(model_bytes // tuning.MODEL_BYTES_PER_THREAD, min_count), max_count)
    return max(1, min((os.cpu_count() or 1) - 1, count))


class PendingJobs:
    """The jobs that a task is waiting for. Use it only on the event loop."""

    def __init__(self) -> None:
        self.start_times: list[float] = []

    @contextlib.contextmanager
    def track_job(self) -> Iterator[None]:
        started_at = asyncio.get_running_loop().time()
        self.start_times.append(started_at)
        try:
            yield
        finally:
            self.start_times.remove(started_at)


class Runtime(Protocol):
    random: random.Random
    thread_count: int
    """How many jobs of `run_compute` run at once."""
    blocking_jobs: PendingJobs
    """The calls of `run_blocking`, and those of `run_compute` and `run_read` that use a worker thread."""

    def get_wall_time(self) -> float: ...
    def create_token(self, byte_count: int) -> bytes: ...
    async def run_blocking(self, function: Callable[[], ResultT]) -> ResultT:
        """Run work that syncs the disk or takes long. It may complete even if the caller is cancelled."""

    async def run_compute(self, byte_count: int, function: Callable[[], ResultT]) -> ResultT:
        """Run a few milliseconds of work on about `byte_count` bytes of chunks.

        With 0 the job may run on the event loop, and must touch no file: a write to a frozen volume blocks its thread.

        Jobs start in order but run concurrently, so they may overtake each other. A job may complete even if the caller
        is cancelled. It must never wait for another job, because the simulator runs each one atomically.
        """

    async def run_read(self, byte_count: int, function: Callable[[], ResultT]) -> ResultT:
        """Like `run_compute`, for a job that writes no file and for which other peers wait.

        It has its own threads. The writes to one file take turns, so one slow write can block all compute threads.
        """


def count_merge_jobs(runtime: Runtime) -> int:
    """Every member waits for the last owner, so an owner with a backlog of inputs uses several cores."""
    return max(2 * runtime.thread_count // 3, tuning.COMPUTE_THREAD_COUNT_RANGE[0])


class ThreadRuntime:
    def __init__(self) -> None:
        self.random = random.Random()
        self.thread_count = choose_thread_count(0)
        self.blocking_jobs = PendingJobs()
        self._blocking_pool = ThreadPoolExecutor(tuning.BLOCKING_THREAD_COUNT, "blocking")
        self._compute_pool = ThreadPoolExecutor(self.thread_count, "compute")
        self._read_pool = ThreadPoolExecutor(self.thread_count, "read")

    def add_compute_threads(self, model_bytes: int) -> None:
        """Call before the first `run_compute`, once the model's size is known."""
        self.thread_count = choose_thread_count(model_bytes)
        self._compute_pool = ThreadPoolExecutor(self.thread_count, "compute")

    def get_wall_time(self) -> float:
        return time.time()

    def create_token(self, byte_count: int) -> bytes:
        return secrets.token_bytes(byte_count)

    async def run_blocking(self, function: Callable[[], ResultT]) -> ResultT:
        return await self._run_in_pool(self._blocking_pool, function)

    async def run_compute(self, byte_count: int, function: Callable[[], ResultT]) -> ResultT:
        if not byte_count:
            return function()
        return await self._run_in_pool(self._compute_pool, function)

    async def run_read(self, byte_count: int, function: Callable[[], ResultT]) -> ResultT:
        return await self._run_in_pool(self._read_pool, function) if byte_count else function()

    def close(self) -> None:
        for pool in (self._blocking_pool, self._compute_pool, self._read_pool):
            pool.shutdown(cancel_futures=True)

    async def _run_in_pool(self, pool: ThreadPoolExecutor, function: Callable[[], ResultT]) -> ResultT:
        with self.blocking_jobs.track_job():
            return await asyncio.get_running_loop().run_in_executor(pool, function)
