"""Tells the peer that this trainer is alive. A failure here only makes the peer guess, so it never stops training."""

import contextlib
import os
import secrets
import socket
import sys
import threading
import weakref

from swarmledger.client.http import ApiConnection
from swarmledger.errors import SwarmLedgerError
from swarmledger.processes import close_after_fork

try:
    from swarmledger.client import _forks
except ImportError:
    _IS_BUILT = False
else:
    _IS_BUILT = True

# A proxy that buffers responses passes the request on, but may never return the start of the response.
_RESPONSE_TIMEOUT_SECONDS = 5.0
_RENEWAL_INTERVAL_SECONDS = 2.0
# The probes outlast those of the peer, so that this side never ends a lease that the peer still holds.
_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 10, "TCP_KEEPINTVL": 10, "TCP_KEEPCNT": 12}


def announce_training(connection: ApiConnection) -> None:
    """Make the rounds wait for this site, although no lease may follow."""
    with contextlib.suppress(SwarmLedgerError):
        connection.request_json("POST", "/v1/trainer/start")


class TrainerLease:
    """An open request, whose end the peer takes for the end of this process.

    From `renew` until `close`, a thread opens the request again after it has ended, as at a restart of the peer.
    """

    def __init__(self, connection: ApiConnection) -> None:
        self._connection = connection
        self._request: _OpenRequest | None = None
        self._headers = {"X-Lease": secrets.token_hex(16)}
        self._timer: threading.Timer | None = None
        self._stop_event: threading.Event | None = None
        self._lock = threading.RLock()
        self._owner_pid = 0

    def renew(self, *, is_lost: bool = False) -> None:
        """Open the request unless it is open. `is_lost` means that the peer has no lease, whatever the socket shows."""
        if not is_lost and (request := self._request) is not None and request.is_open:
            return
        self.close()
        with contextlib.suppress(SwarmLedgerError):
            self._request = _OpenRequest(self._connection.open_stream("POST", "/v1/trainer/lease", self._headers))
            self._request.has_response.wait(_RESPONSE_TIMEOUT_SECONDS)
        self._stop_event, self._lock, self._owner_pid = threading.Event(), threading.RLock(), os.getpid()
        threading.Thread(target=self._renew_until_stopped, args=(self._stop_event,), daemon=True).start()

    def release(self) -> None:
        """Close the request without the peer taking that for the end of training."""
        if self._timer is not None:
            self._timer.cancel()
        self._stop_renewals()
        if self._request is not None:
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
        self._stop_renewals()
        request, self._request = self._request, None
        if request is not None:
            request.close()

    def _stop_renewals(self) -> None:
        """A forked child has no renewing thread, and may have inherited a held lock. So may an exiting interpreter."""
        if self._stop_event is not None and os.getpid() == self._owner_pid and not sys.is_finalizing():
            with self._lock:
                self._stop_event.set()

    def _has_training_ended(self) -> bool:
        """A peer of 0.5.0 lets a renewal undo `end_training`. This request also reloads a token that was replaced."""
        return bool(self._connection.request_json("GET", "/v1/status").get("trainer") == "ended")

    def _renew_until_stopped(self, stop_event: threading.Event) -> None:
        headers = {**self._headers, "X-Lease-Renewal": "true"}
        while not stop_event.wait(_RENEWAL_INTERVAL_SECONDS):
            if (request := self._request) is not None and request.is_open:
                continue
            # An exiting interpreter refuses the reading thread with a RuntimeError.
            with contextlib.suppress(SwarmLedgerError, RuntimeError):
                if self._has_training_ended():
                    continue
                request = _OpenRequest(self._connection.open_stream("POST", "/v1/trainer/lease", headers))
                with self._lock:
                    if not stop_event.is_set():
                        request, self._request = self._request, request
                if request is not None:
                    request.close()


class _OpenRequest:
    """A thread discards the peer's keepalive bytes, which would fill the receive buffer during a task of many hours."""

    def __init__(self, stream: socket.socket) -> None:
        # This side sends nothing, so only a probe shows that the peer has dropped the connection during an outage.
        with contextlib.suppress(OSError):
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
            for name in _KEEPALIVE_OPTIONS.keys() & vars(socket).keys():
                stream.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), _KEEPALIVE_OPTIONS[name])
        if _IS_BUILT:
            _forks.add_descriptor(stream.fileno())
        # The descriptor stays open until both objects are closed, so its number is not reused during a read.
        reader = stream.makefile("rb", buffering=0)
        self.close = weakref.finalize(self, _close_stream, stream, reader, os.getpid())
        self.close.atexit = False
        close_after_fork(self)
        self.has_response = threading.Event()
        self._thread = threading.Thread(target=_discard_bytes, args=(reader, self.has_response), daemon=True)
        self._thread.start()

    @property
    def is_open(self) -> bool:
        return self._thread.is_alive()


def _discard_bytes(reader: socket.SocketIO, has_response: threading.Event) -> None:
    with contextlib.suppress(OSError), reader:
        while reader.read(65536):
            has_response.set()
    has_response.set()


def _close_stream(stream: socket.socket, reader: socket.SocketIO, owner_pid: int) -> None:
    """A forked child has no reading thread, and must leave the connection open for its parent."""
    if os.getpid() == owner_pid:
        with contextlib.suppress(OSError):
            stream.shutdown(socket.SHUT_RDWR)
    else:
        reader.close()
    if _IS_BUILT:
        _forks.remove_descriptor(stream.fileno())
    stream.close()
