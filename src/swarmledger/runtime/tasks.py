"""Background tasks and waiting.

Failures of the network and the disk are expected and retried. Any other exception stops the peer, which is always
safe because every start is a recovery.
"""

import asyncio
import contextlib
import sqlite3
import traceback
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

from swarmledger.errors import RequestError, TransientError

ResultT = TypeVar("ResultT")
FutureT = TypeVar("FutureT", bound=asyncio.Future[Any])

TRANSIENT_ERRORS = (TransientError, OSError, sqlite3.OperationalError)
RETRY_SECONDS = 0.25


class Tasks:
    def __init__(self, on_transient_error: Callable[[Exception], None]) -> None:
        self.loop = asyncio.get_running_loop()
        self.failure: asyncio.Future[None] = self.loop.create_future()
        self.on_transient_error = on_transient_error
        self._tasks: dict[asyncio.Task[Any], None] = {}

    def start_task(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        task = self.loop.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._finish_task)
        return task

    def list_task_names(self) -> list[str]:
        return [getattr(task.get_coro(), "__qualname__", "") for task in self._tasks]

    def report_failure(self, error: BaseException) -> None:
        """Cancel every task at once, because `error` may have left a state that none may store or send."""
        if not self.failure.done():
            self.failure.set_exception(error)
            for task in self._tasks:
                task.cancel()

    async def cancel_all(self) -> None:
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)
            await asyncio.sleep(0)

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        error = None if task.cancelled() else task.exception()
        if isinstance(error, TRANSIENT_ERRORS):
            self.on_transient_error(error)
        elif error is not None:
            self.report_failure(error)


async def wait_for_futures(
    futures: Iterable[FutureT], *, timeout_seconds: float | None = None, return_when: str = asyncio.ALL_COMPLETED
) -> tuple[set[FutureT], set[FutureT]]:
    """Return the done and the pending futures, as `asyncio.wait` does.

    From Python 3.14 on, that function's frame refers to the current task. A cancelled task would form a cycle with its
    traceback, which keeps the files and buffers of all its frames until a garbage collection.
    """
    try:
        return await asyncio.wait(futures, timeout=timeout_seconds, return_when=return_when)  # noqa: TID251
    except asyncio.CancelledError as error:
        traceback.clear_frames(error.__traceback__)
        raise


async def run_until_first(*coroutines: Coroutine[Any, Any, object]) -> None:
    """Run `coroutines` together until one returns or raises, and cancel the others."""
    tasks = [asyncio.ensure_future(coroutine) for coroutine in coroutines]
    try:
        await wait_for_futures(tasks, return_when=asyncio.FIRST_COMPLETED)
        await asyncio.gather(*(task for task in tasks if task.done()))
    finally:
        while tasks:
            tasks.pop().cancel()


async def run_shielded_request(operation: Coroutine[Any, Any, ResultT]) -> ResultT:
    """A client that disconnects must not interrupt a write between the disk and the peer's memory.

    `operation` then still ends, and its RequestError is discarded instead of logged as an unhandled exception.
    """

    async def capture_refusal() -> ResultT | RequestError:
        try:
            return await operation
        except RequestError as error:
            return error

    if isinstance(result := await asyncio.shield(capture_refusal()), RequestError):
        raise result
    return result


class Job:
    """A slot for one background task at a time, with a delay after a failure."""

    def __init__(self, tasks: Tasks, on_done: Callable[[], None] = lambda: None) -> None:
        self._tasks = tasks
        self._on_done = on_done
        self._task: asyncio.Task[Any] | None = None
        self._retry_at = 0.0

    @property
    def is_idle(self) -> bool:
        return self._task is None and self._tasks.loop.time() >= self._retry_at

    def start(self, coroutine: Coroutine[Any, Any, object]) -> None:
        self._task = self._tasks.start_task(coroutine)
        self._task.add_done_callback(self._finish)

    def delay(self, seconds: float) -> None:
        self._retry_at = self._tasks.loop.time() + seconds

    def cancel(self) -> None:
        if self._task is not None:
            self._task.cancel()

    def _finish(self, task: asyncio.Task[Any]) -> None:
        self._task = None
        if not task.cancelled() and task.exception() is not None:
            self.delay(RETRY_SECONDS)
        self._on_done()


class Signal:
    """Wakes its waiters whenever the state that their predicates read may have changed."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], Callable[[], object]] = {}

    def notify(self) -> None:
        for future, predicate in self._waiters.items():
            if not future.done() and predicate():
                future.set_result(None)

    async def wait_until(self, predicate: Callable[[], object], timeout_seconds: float | None = None) -> bool:
        """Return whether `predicate` holds, after it became true or the timeout passed."""
        if not predicate() and timeout_seconds != 0:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    while not predicate():
                        await self._wait_once(predicate)
        return bool(predicate())

    async def _wait_once(self, predicate: Callable[[], object]) -> None:
        future = asyncio.get_running_loop().create_future()
        self._waiters[future] = predicate
        try:
            await future
        finally:
            del self._waiters[future]
