"""Calls the peer's step function soon after any change, and when one of its deadlines passes.

A *tick* is a step that also examines the timeouts. Ticks follow each other at the tick interval while a deadline is in
the past, and after each change until the retries that it may have delayed are due. Otherwise the peer sleeps.
"""

import asyncio
import math
from collections.abc import Callable
from typing import NamedTuple

from swarmledger.runtime.tasks import RETRY_SECONDS, Signal, Tasks

# Steps are spaced in proportion to the online peers, so that a leader handles many heartbeats in each.
_STEP_GAP_SECONDS_PER_PEER = 25e-6
# Keeps a timer with millisecond resolution from firing before a deadline.
_TIMER_MARGIN_SECONDS = 0.001
_URGENT_GAP_TICKS = 1 / 4


class StepResult(NamedTuple):
    deadline: float
    """The next tick falls on it, but no earlier than `tick_seconds` after the last one."""
    exact_deadline: float
    """The next tick is no later."""
    tick_seconds: float
    peer_count: int


StepFunction = Callable[[float | None], StepResult]
"""Takes how late the tick is, or None for a step between ticks."""


class Stepper:
    """Coalesces wakes. The waiters of `wait_until` see only the state at the end of a step."""

    def __init__(self, tasks: Tasks, step: StepFunction) -> None:
        self._next_tick_at = math.inf
        self._tasks = tasks
        self._step = step
        self._stepped = Signal()
        self.wait_until = self._stepped.wait_until
        self._is_running = False
        self._wake_handle: asyncio.Handle | None = None
        self._tick_handle: asyncio.Handle | None = None
        self._next_step_at = 0.0
        self._earliest_tick_at = 0.0
        self._earliest_urgent_tick_at = 0.0
        self.changed_at = -math.inf
        """When the last step between two ticks ran, or a tick was last requested."""

    def start(self) -> None:
        self._is_running = True
        self.run_tick()

    def stop(self) -> None:
        self._is_running = False

    def wake(self) -> None:
        """Run a step as soon as the gap after the last one allows."""
        if self._is_running and self._wake_handle is None:
            delay_seconds = max(0, self._next_step_at - self._tasks.loop.time())
            self._wake_handle = self._tasks.loop.call_later(delay_seconds, self._run_wake)

    def request_tick(self, *, is_urgent: bool = False) -> None:
        """Run a tick within the tick interval, or within a part of it if `is_urgent`."""
        if self._is_running:
            self.changed_at = self._tasks.loop.time()
            earliest_at = self._earliest_urgent_tick_at if is_urgent else self._earliest_tick_at
            self._schedule_tick(max(self.changed_at, earliest_at))

    def is_sleeping(self, seconds: float) -> bool:
        """Return whether no step is scheduled within `seconds`."""
        is_tick_distant = self._next_tick_at > self._tasks.loop.time() + seconds + 2 * _TIMER_MARGIN_SECONDS
        return self._is_running and self._wake_handle is None and is_tick_distant

    def run_tick(self) -> None:
        lag_seconds = max(0.0, self._tasks.loop.time() - self._next_tick_at)
        if self._tick_handle is not None:
            self._tick_handle.cancel()
        # No request during the tick is earlier than this, so only its end schedules the next one.
        self._next_tick_at = -math.inf
        self._run_step(lag_seconds)

    def _run_wake(self) -> None:
        self._wake_handle = None
        self._run_step(None)

    def _run_step(self, lag_seconds: float | None) -> None:
        if not self._is_running or self._tasks.failure.done():
            return
        try:
            result = self._step(lag_seconds)
            self._stepped.notify()
        except Exception as error:
            self._tasks.report_failure(error)
            return
        now = self._tasks.loop.time()
        self._next_step_at = now + result.peer_count * _STEP_GAP_SECONDS_PER_PEER
        if lag_seconds is None:
            self.changed_at = now
        else:
            self._next_tick_at = math.inf
            self._earliest_tick_at = now + result.tick_seconds
            self._earliest_urgent_tick_at = now + _URGENT_GAP_TICKS * result.tick_seconds
        deadline = now if now < self.changed_at + RETRY_SECONDS else result.deadline
        self._schedule_tick(max(now, min(result.exact_deadline, max(deadline, self._earliest_tick_at))))

    def _schedule_tick(self, tick_at: float) -> None:
        if tick_at + 2 * _TIMER_MARGIN_SECONDS < self._next_tick_at:
            if self._tick_handle is not None:
                self._tick_handle.cancel()
            self._next_tick_at = tick_at + _TIMER_MARGIN_SECONDS
            self._tick_handle = self._tasks.loop.call_at(self._next_tick_at, self.run_tick)
