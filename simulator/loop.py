"""An asyncio event loop with virtual time, shared by all simulated processes.

Every callback belongs to the process in whose context it was scheduled. The callbacks of a dead process are dropped,
so none of its `finally` blocks run, and those of a paused process wait until it resumes.
"""

import asyncio
import collections
import contextvars
import heapq
import itertools
import traceback
from collections.abc import Callable, Coroutine
from typing import Any

START_TIME = 1000.0
_MAX_CALLBACKS_PER_INSTANT = 200_000


class Violation(Exception):
    """A broken promise. `invariant` is a short name by which failures are grouped."""

    def __init__(self, invariant: str, message: str) -> None:
        super().__init__(message)
        self.invariant = invariant


class Process:
    def __init__(self, name: str) -> None:
        self.name = name
        self.is_alive = True
        self.is_paused = False
        self.deferred: list[Callback] = []
        self.after_callback: Callable[[], None] = lambda: None
        self.context = contextvars.Context()
        self.context.run(_OWNER.set, self)


_OWNER: contextvars.ContextVar[Process] = contextvars.ContextVar("owner")


def get_current_process() -> Process:
    return _OWNER.get()


class Callback:
    __slots__ = ("arguments", "context", "function")

    def __init__(self, function: Callable[..., object], arguments: Any, context: contextvars.Context | None) -> None:
        self.function: Callable[..., object] | None = function
        self.arguments = arguments
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self) -> None:
        self.function = None


class VirtualLoop(asyncio.BaseEventLoop):
    def __init__(self) -> None:
        super().__init__()
        self.now = START_TIME
        self.failure: BaseException | None = None
        self._runnable: collections.deque[Callback] = collections.deque()
        self._timers: list[tuple[float, int, Callback]] = []
        self._timer_ids = itertools.count()
        # Collecting the task of a dead process would run its `finally` blocks.
        self._unfinished_tasks: set[asyncio.Task[Any]] = set()

    def time(self) -> float:
        return self.now

    def call_soon(self, callback: Any, *arguments: Any, context: Any = None) -> Any:  # type: ignore[override]
        self._runnable.append(handle := Callback(callback, arguments, context))
        return handle

    def call_soon_threadsafe(self, callback: Any, *arguments: Any, context: Any = None) -> Any:  # type: ignore[override]
        return self.call_soon(callback, *arguments, context=context)

    def call_later(self, delay: float, callback: Any, *arguments: Any, context: Any = None) -> Any:  # type: ignore[override]
        return self.call_at(self.now + delay, callback, *arguments, context=context)

    def call_at(self, when: float, callback: Any, *arguments: Any, context: Any = None) -> Any:  # type: ignore[override]
        handle = Callback(callback, arguments, context)
        heapq.heappush(self._timers, (when, next(self._timer_ids), handle))
        return handle

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        task = asyncio.Task(coro, loop=self, **options)
        self._unfinished_tasks.add(task)
        task.add_done_callback(self._unfinished_tasks.discard, context=options.get("context"))
        return task

    def start_task(self, process: Process, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        """Run `coroutine` in `process`. Any exception fails the simulation."""

        def check_result(task: asyncio.Task[Any]) -> None:
            if not task.cancelled():
                task.result()

        task = self.create_task(coroutine, context=process.context.copy())
        task.add_done_callback(check_result, context=process.context)
        return task

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        details = "".join(traceback.format_exception(context["exception"])) if "exception" in context else ""
        self.failure = self.failure or Violation("event_loop_error", f"{context['message']}\n{details}")

    def resume_process(self, process: Process) -> None:
        self._runnable.extend(process.deferred)
        process.is_paused, process.deferred = False, []

    def run_simulation(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run until `coroutine` returns, or raise the first exception of any callback."""
        asyncio._set_running_loop(self)
        main_task = self.start_task(Process("simulator"), coroutine)
        try:
            while not main_task.done():
                self._advance_time()
                self._run_instant()
        finally:
            asyncio._set_running_loop(None)
        main_task.result()

    def _advance_time(self) -> None:
        if not self._runnable:
            self.now = max(self.now, self._timers[0][0])
            while self._timers and self._timers[0][0] <= self.now:
                self._runnable.append(heapq.heappop(self._timers)[2])

    def _run_instant(self) -> None:
        runnable = self._runnable
        for _ in range(_MAX_CALLBACKS_PER_INSTANT):
            if not runnable:
                return
            callback = runnable.popleft()
            process = callback.context[_OWNER]
            if callback.function is None or not process.is_alive:
                continue
            if process.is_paused:
                process.deferred.append(callback)
                continue
            callback.context.run(callback.function, *callback.arguments)
            if process.is_alive:
                process.after_callback()
            if self.failure is not None:
                raise self.failure
        raise Violation("busy_loop", f"{process.name} keeps running {callback.function} without waiting")
