"""Tells the peer that this trainer is alive. A failure here only makes the peer guess, so it never stops training."""

import contextlib
import secrets
import selectors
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
        """Open the request unless it is open. The peer sends no body, so a readable socket means that it has closed."""
        if self._selector is not None and not self._selector.select(0):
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
        self._timer = threading.Timer(seconds, self.close)
        self._timer.daemon = True
        self._timer.start()

    def close(self) -> None:
        self._selector = None
        self._scope.close()
