"""Ends a wait for the peer when the process receives SIGTERM.

The handlers of Lightning, Hugging Face and many scripts only set a flag, which the training loop reads after its next
step. A paused study or a lost quorum can delay that step for longer than a job scheduler waits before SIGKILL.
"""

import os
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from types import FrameType
from typing import Any, TypeVar

Result = TypeVar("Result")

_SIGNAL_NUMBERS = sorted(signal.Signals)


class WaitInterrupted(BaseException):
    """Not an `Exception`, so that no retry loop catches it."""


@contextmanager
def defer_signals() -> Iterator[None]:
    """Run all signal handlers after the block, which must not wait for the peer.

    A handler's exception would abandon a collective operation, or a copy that other threads are making.
    """
    handlers = {number: signal.getsignal(number) for number in _SIGNAL_NUMBERS if _is_main_thread()}
    calls: Any = ExitStack()
    with calls, ExitStack() as restorations:
        for number, handler in handlers.items():
            if callable(handler):
                restorations.callback(signal.signal, number, handler)
                signal.signal(number, partial(calls.callback, handler))
        yield


@contextmanager
def wrap_signal_handlers(create_context: Callable[[], AbstractContextManager[object]]) -> Iterator[None]:
    """During the block, run each signal handler inside `create_context()`. A handler that the block sets stays."""

    def run_handler(handler: Callable[..., object], *arguments: object) -> None:
        with create_context():
            handler(*arguments)

    def restore_handler(number: int, wrapper: object, handler: Any) -> None:
        if signal.getsignal(number) is wrapper:
            signal.signal(number, handler)

    with ExitStack() as restorations:
        for number in _SIGNAL_NUMBERS if _is_main_thread() else ():
            if callable(handler := signal.getsignal(number)):
                restorations.callback(restore_handler, number, wrapper := partial(run_handler, handler), handler)
                signal.signal(number, wrapper)
        yield


class TerminationGuard:
    def __init__(self) -> None:
        self._has_received_signal = False
        self._is_waiting = False
        self._has_forwarded_signal = False
        self._recorder: Any = None
        self._script_handler: Any = None
        self._deferred_calls: list[Callable[[], object]] = []

    @property
    def is_terminating(self) -> bool:
        return self._has_received_signal or self._has_forwarded_signal

    def watch_signal(self) -> None:
        """Record a SIGTERM between two waits, and pass it on to the handler that the script has now."""
        handler = signal.getsignal(signal.SIGTERM)
        if handler is self._recorder or not callable(handler) or not _is_main_thread():
            return

        def record_signal(signal_number: int, frame: FrameType | None) -> None:
            self._has_forwarded_signal = True
            handler(signal_number, frame)

        self._recorder, self._script_handler = record_signal, handler
        signal.signal(signal.SIGTERM, record_signal)

    def release(self) -> None:
        if signal.getsignal(signal.SIGTERM) is self._recorder and self._recorder and _is_main_thread():
            signal.signal(signal.SIGTERM, self._script_handler)
        self._recorder = None

    @contextmanager
    def defer_handler(self) -> Iterator[None]:
        """Run the script's SIGTERM handler after the block. Lightning's is a collective operation of all ranks."""
        handler = signal.getsignal(signal.SIGTERM)
        if not callable(handler) or not _is_main_thread():
            yield
            return
        is_watching = handler is self._recorder
        process_id = os.getpid()

        def handle_signal(signal_number: int, frame: FrameType | None) -> None:
            """A child that is forked in the block, such as a worker of a pool, never leaves it."""
            (self._handle_signal if os.getpid() == process_id else handler)(signal_number, frame)

        signal.signal(signal.SIGTERM, handle_signal)
        try:
            yield
        finally:
            is_released = is_watching and self._recorder is None
            signal.signal(signal.SIGTERM, self._script_handler if is_released else handler)
            if self._has_received_signal:
                self._has_received_signal = False
                signal.raise_signal(signal.SIGTERM)

    def run_wait(self, function: Callable[[], Result]) -> Result:
        """Return the result of `function`, or raise WaitInterrupted once the process has received a signal."""
        try:
            self._resume_wait()
            return function()
        finally:
            self._is_waiting = False

    def defer_call(self, function: Callable[[], object]) -> None:
        """For another signal's handler: call `function` in the current or next wait, or in `run_deferred_calls`."""
        self._deferred_calls.append(function)
        if self._is_waiting:
            self._resume_wait()

    def run_deferred_calls(self) -> None:
        while self._deferred_calls:
            self._deferred_calls.pop(0)()

    def _resume_wait(self) -> None:
        self._is_waiting = True
        while self._deferred_calls:
            # SIGTERM must not interrupt a collective operation.
            self._is_waiting = False
            self.run_deferred_calls()
            self._is_waiting = True
        if self.is_terminating:
            self._is_waiting = False
            raise WaitInterrupted

    def _handle_signal(self, signal_number: int, frame: object) -> None:
        self._has_received_signal = True
        if self._is_waiting:
            self._is_waiting = False
            raise WaitInterrupted


def _is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()
