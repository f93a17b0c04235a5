"""Bounds the API's connections, so that clients cannot use up the descriptors that the rounds need.

A connection is idle unless it is serving a request that passed the token check. Each token may occupy less than half
of the connections, so that it locks no other out.
"""

import asyncio
import collections
import mmap
import resource

from aiohttp import web
from aiohttp.typedefs import Handler

from swarmledger.errors import RequestError

IDLE_TIMEOUT_SECONDS = 60
_MAX_CONNECTION_COUNT = 1024
# How long a connection stays open after its client has stopped sending, for a request that has not started yet.
_HALF_CLOSED_SECONDS = 1
_DESCRIPTOR_FRACTION = 0.25
# The event loop's own reads of 256 KB make an update cost eight times as many thread switches.
_SHARED_RECEIVE_BUFFER = memoryview(mmap.mmap(-1, 2 * 1024 * 1024, flags=mmap.MAP_PRIVATE))


class ConnectionLimiter:
    """Closes a connection that stays idle for the timeout, and the longest idle one when the limit is exceeded."""

    def __init__(self) -> None:
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_count = min(_MAX_CONNECTION_COUNT, int(descriptor_limit * _DESCRIPTOR_FRACTION))
        self._idle_timers: dict[asyncio.Transport, asyncio.TimerHandle] = {}
        self._active: dict[asyncio.Transport, web.Request] = {}
        self._half_closed: set[asyncio.Transport] = set()
        self._request_counts = collections.Counter[str]()
        """By token."""

    def add_connection(self, transport: asyncio.Transport) -> None:
        self._start_timer(transport, IDLE_TIMEOUT_SECONDS)
        if len(self._idle_timers) + len(self._active) > self._max_count:
            self._close_connection(next(iter(self._idle_timers)))

    def remove_connection(self, transport: asyncio.Transport) -> None:
        self._active.pop(transport, None)
        self._half_closed.discard(transport)
        if timer := self._idle_timers.pop(transport, None):
            timer.cancel()

    def close_connections(self) -> None:
        """aiohttp then cancels their handlers."""
        for transport in (*self._idle_timers, *self._active):
            self._close_connection(transport)

    def handle_end_of_input(self, transport: asyncio.Transport) -> bool:
        """Return whether to keep the connection open, so that a body that ended early gets its error response."""
        if (request := self._active.get(transport)) is not None:
            if request.content.is_eof():
                return False
            request.content.set_exception(web.RequestPayloadError("the body ended early"))
        else:
            self.remove_connection(transport)
            self._start_timer(transport, _HALF_CLOSED_SECONDS)
        self._half_closed.add(transport)
        return True

    @web.middleware
    async def track_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if (transport := request.transport) is None:
            raise ConnectionResetError("the client has disconnected")
        if not (token := request.headers.get("Authorization", "").rpartition(" ")[2]):
            return await handler(request)
        if 2 * (self._request_counts[token] + 1) >= self._max_count:
            raise RequestError("too_many_requests", f"{self._request_counts[token]} requests with this token are open")
        is_half_closed = transport in self._half_closed
        self.remove_connection(transport)
        self._active[transport] = request
        self._request_counts[token] += 1
        try:
            if is_half_closed and not self.handle_end_of_input(transport):
                transport.close()
            return await handler(request)
        finally:
            self._request_counts[token] -= 1
            if self._active.pop(transport, None) is not None:
                if is_half_closed := transport in self._half_closed:
                    # Otherwise aiohttp drains the body after the response, and logs its error.
                    request.content.feed_eof()
                self._start_timer(transport, _HALF_CLOSED_SECONDS if is_half_closed else IDLE_TIMEOUT_SECONDS)

    def _start_timer(self, transport: asyncio.Transport, timeout_seconds: float) -> None:
        loop = asyncio.get_running_loop()
        self._idle_timers[transport] = loop.call_later(timeout_seconds, self._close_connection, transport)

    def _close_connection(self, transport: asyncio.Transport) -> None:
        self.remove_connection(transport)
        transport.abort()


class LimitedProtocol(asyncio.BufferedProtocol):
    """Reports one connection to `limiter`, and passes its events to aiohttp's `handler`."""

    def __init__(self, handler: asyncio.Protocol, limiter: ConnectionLimiter) -> None:
        self._handler = handler
        self._limiter = limiter

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        self._transport = transport
        self._handler.connection_made(transport)
        self._limiter.add_connection(transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._limiter.remove_connection(self._transport)
        self._handler.connection_lost(error)

    def get_buffer(self, sizehint: int) -> memoryview:
        return _SHARED_RECEIVE_BUFFER

    def buffer_updated(self, nbytes: int) -> None:
        self._handler.data_received(bytes(_SHARED_RECEIVE_BUFFER[:nbytes]))

    def eof_received(self) -> bool | None:
        # The event loop keeps no TLS connection half open.
        can_stay_open = self._transport.can_write_eof()
        return (can_stay_open and self._limiter.handle_end_of_input(self._transport)) or self._handler.eof_received()

    def pause_writing(self) -> None:
        self._handler.pause_writing()

    def resume_writing(self) -> None:
        self._handler.resume_writing()
