"""Tells the peer that this trainer is alive. A failure here only makes the peer guess, so it never stops training."""

import contextlib
import os
import secrets
import selectors
import sys
import threading

from swarmledger.client.http import ApiConnection
from swarmledger.errors import SwarmLedgerError
from swarmledger.processes import close_after_fork


def announce_training(connection: ApiConnection) -> None:
    """Make the rounds wait for this site, although no lease may follow."""
    with contextlib.suppress(SwarmLedgerError):
        connection.request_json("POST", "/v1/trainer/start")


class TrainerLease:
    """An open request, whose end the peer takes for the end of this process."""

    def __init__(self, connection: ApiConnection) -> None:
        self._connection = connection
        self._scope = contextlib.ExitStack()
        self._selector: selectors.BaseSelector | None = None
        self._headers = {"X-Lease": secrets.token_hex(16)}
        self._timer: threading.Timer | None = None
        close_after_fork(self)

    def renew(self) -> None:
        """Open the request unless it is open."""
        if self._is_open():
            return
        self.close()
        with contextlib.suppress(SwarmLedgerError):
            request = self._connection.open_response("POST", "/v1/trainer/lease", self._headers)
            response = self._scope.enter_context(request)
            self._selector = self._scope.enter_context(selectors.DefaultSelector())
            self._selector.register(response, selectors.EVENT_READ)

    def release(self) -> None:
        """Close the request without the peer taking that for the end of training."""
        if self._timer is not None:
            self._timer.cancel()
        if self._selector is not None:
            request = self._connection.open_response("POST", "/v1/trainer/release", self._headers)
            with contextlib.suppress(SwarmLedgerError), request:
                pass
        self.close()

    def close_later(self, seconds: float) -> None:
        # A generator can be closed while the interpreter exits, when starting a thread would block forever.
        if sys.is_finalizing():
            return
        self._timer = threading.Timer(seconds, self.close)
        self._timer.daemon = True
        self._timer.start()

    def close(self) -> None:
        self._selector = None
        self._scope.close()

    def _is_open(self) -> bool:
        """Discard the peer's keepalive bytes."""
        with contextlib.suppress(OSError):
            while self._selector is not None:
                if not (events := self._selector.select(0)):
                    return True
                if not os.read(events[0][0].fd, 65536):
                    break
        return False
