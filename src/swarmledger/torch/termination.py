"""Ends a wait for the peer when the process receives SIGTERM.

The handlers of Lightning, Hugging Face and many scripts only set a flag, which the training loop reads after its next
step. A paused study or a lost quorum can delay that step for longer than a job scheduler waits before SIGKILL.
"""

import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar

Result = TypeVar("Result")


class WaitInterrupted(BaseException):
    """Not an `Exception`, so that no retry loop catches it."""


class TerminationGuard:
    def __init__(self) -> None:
        self._has_received_signal = False
        self._is_waiting = False

    @contextmanager
    def defer_handler(self) -> Iterator[None]:
        """Run the script's SIGTERM handler after the block. Lightning's is a collective operation of all ranks."""
        handler = signal.getsignal(signal.SIGTERM)
        if not callable(handler) or threading.current_thread() is not threading.main_thread():
            yield
            return
        signal.signal(signal.SIGTERM, self._handle_signal)
        try:
            yield
        finally:
            signal.signal(signal.SIGTERM, handler)
            if self._has_received_signal:
                self._has_received_signal = False
                signal.raise_signal(signal.SIGTERM)

    def run_wait(self, function: Callable[[], Result]) -> Result:
        """Return the result of `function`, or raise WaitInterrupted once `defer_handler` has deferred a signal."""
        try:
            self._is_waiting = True
            if self._has_received_signal:
                raise WaitInterrupted
            return function()
        finally:
            self._is_waiting = False

    def _handle_signal(self, signal_number: int, frame: object) -> None:
        self._has_received_signal = True
        if self._is_waiting:
            self._is_waiting = False
            raise WaitInterrupted
