"""Which failures are transient, and how long to wait between attempts."""

import logging
import math
import time
from collections.abc import Callable
from typing import TypeVar

from swarmledger.client.http import HttpStatusError, PeerUnreachableError
from swarmledger.errors import SwarmLedgerError

logger = logging.getLogger("swarmledger.client")

MIN_DELAY_SECONDS = 0.01
MAX_DELAY_SECONDS = 1.0
_MIN_ATTEMPT_SECONDS = 2.0
_WARNING_DELAY_SECONDS = 5.0
_WARNING_INTERVAL_SECONDS = 60.0
# A peer that was restored from a backup answers `future_round` until it has caught up with its trainer.
# `upload_interrupted` means that this process was suspended during an upload.
_TRANSIENT_CODES = frozenset({"future_round", "too_many_requests", "upload_interrupted"})

Result = TypeVar("Result")


def is_transient(error: SwarmLedgerError) -> bool:
    if not isinstance(error, HttpStatusError):
        return isinstance(error, PeerUnreachableError)
    return error.status_code >= 500 or error.code in _TRANSIENT_CODES


class Backoff:
    """Sleeps for a tenth of the time waited so far, so short rounds are polled often and long outages are cheap."""

    def __init__(self, timeout_seconds: float | None = None) -> None:
        self._start_time = time.monotonic()
        self._deadline = math.inf if timeout_seconds is None else self._start_time + timeout_seconds
        self._next_warning_time = self._start_time + _WARNING_DELAY_SECONDS

    @property
    def is_expired(self) -> bool:
        return time.monotonic() >= self._deadline

    @property
    def attempt_timeout_seconds(self) -> float:
        """How long the peer may be silent in the next attempt. Even an expired timeout permits one real attempt."""
        return max(self._deadline - time.monotonic(), _MIN_ATTEMPT_SECONDS)

    def sleep(self, reason: object) -> None:
        now = time.monotonic()
        if now >= self._next_warning_time:
            logger.warning("waiting for %.0f s: %s", now - self._start_time, reason)
            self._next_warning_time = now + _WARNING_INTERVAL_SECONDS
        time.sleep(min(max((now - self._start_time) / 10, MIN_DELAY_SECONDS), MAX_DELAY_SECONDS))

    def handle_error(self, error: SwarmLedgerError) -> None:
        """Sleep before the next attempt, or raise `error` if it is permanent or the timeout has expired."""
        if not is_transient(error) or self.is_expired:
            raise error
        self.sleep(error)

    def retry_call(self, function: Callable[[], Result]) -> Result:
        while True:
            try:
                return function()
            except SwarmLedgerError as error:
                self.handle_error(error)
