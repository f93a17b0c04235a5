"""Worker threads, randomness and the wall clock of a simulated process.

A job runs atomically at one virtual instant between its submission and its completion. Jobs overtake each
other.
"""

import asyncio
import dataclasses
import random
from collections.abc import Callable
from typing import Any, TypeVar

from simulator.loop import VirtualLoop
from swarmledger import tuning
from swarmledger.runtime.threads import PendingJobs

ResultT = TypeVar("ResultT")

_WALL_CLOCK_EPOCH_SECONDS = 1.8e9
_HUNG_DISK_POLL_SECONDS = 0.1


@dataclasses.dataclass
class Hardware:
    """The conditions of a machine, which faults change and which outlive its processes."""

    job_seconds: float
    is_compute_inline: bool
    clock_offset_seconds: float = 0.0
    max_stall_seconds: float = 0.0
    is_disk_hung: bool = False
    """A job that changes the disk does not complete while this is set."""
    disk_operation_count: int = 0


class SimulatedRuntime:
    def __init__(self, loop: VirtualLoop, hardware: Hardware, generator: random.Random) -> None:
        self.random = random.Random(generator.getrandbits(64))
        self.thread_count = tuning.COMPUTE_THREAD_COUNT_RANGE[0]
        self.blocking_jobs = PendingJobs()
        self._loop = loop
        self._hardware = hardware
        self._generator = generator

    def get_wall_time(self) -> float:
        return _WALL_CLOCK_EPOCH_SECONDS + self._loop.now + self._hardware.clock_offset_seconds

    def create_token(self, byte_count: int) -> bytes:
        return self._generator.randbytes(byte_count)

    async def run_blocking(self, function: Callable[[], ResultT]) -> ResultT:
        runs_at = self._loop.now + self._draw_seconds()
        with self.blocking_jobs.track_job():
            return await self._submit_job(function, runs_at, runs_at + self._draw_seconds())

    async def run_compute(self, byte_count: int, function: Callable[[], ResultT]) -> ResultT:
        if self._hardware.is_compute_inline:
            return function()
        runs_at = self._loop.now + self._draw_seconds() / 8
        with self.blocking_jobs.track_job():
            return await self._submit_job(function, runs_at, runs_at)

    async def run_read(self, byte_count: int, function: Callable[[], ResultT]) -> ResultT:
        """A test that replaces this instance's `run_compute` does not affect these jobs."""
        return await SimulatedRuntime.run_compute(self, byte_count, function)

    def _draw_seconds(self) -> float:
        hardware, draw = self._hardware, self._generator.random
        stall_seconds = hardware.max_stall_seconds * draw() ** 4 if hardware.max_stall_seconds else 0.0
        return hardware.job_seconds * draw() + stall_seconds

    def _submit_job(self, function: Callable[[], ResultT], runs_at: float, ends_at: float) -> asyncio.Future[ResultT]:
        future: asyncio.Future[ResultT] = self._loop.create_future()

        def complete_job(set_outcome: Callable[[object], None], outcome: object, has_used_disk: bool) -> None:
            if has_used_disk and self._hardware.is_disk_hung:
                self._loop.call_at(self._loop.now + _HUNG_DISK_POLL_SECONDS, complete_job, set_outcome, outcome, True)
            elif not future.cancelled():
                set_outcome(outcome)

        def run_job() -> None:
            # A thread pool cancels only the jobs that no thread has taken.
            if future.cancelled() and self._generator.random() < 0.25:
                return
            completion: tuple[Callable[[Any], None], object]
            operation_count = self._hardware.disk_operation_count
            try:
                completion = future.set_result, function()
            except Exception as error:
                completion = future.set_exception, error
            has_used_disk = self._hardware.disk_operation_count > operation_count
            self._loop.call_at(ends_at, complete_job, *completion, has_used_disk)

        self._loop.call_at(runs_at, run_job)
        return future
