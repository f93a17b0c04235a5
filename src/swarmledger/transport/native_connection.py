"""Connections whose sockets, TLS records and framing are served by a native thread that never takes the GIL.

Python's `ssl` performs the handshake, and the thread continues on the same OpenSSL object. The event loop sees only
whole frames. See journal/native-streams.md.
"""

import _ssl
import asyncio
import contextlib
import functools
import os
import ssl
from collections.abc import Callable, Sequence

from swarmledger.transport.base_connection import BaseConnection, Origin
from swarmledger.transport.network import MAX_UNAUTHORIZED_FRAME_BYTES, Buffer, Traffic

try:
    from swarmledger.transport import _streams
except ImportError:
    _IS_BUILT = False
else:
    _IS_BUILT = True


@functools.cache
def find_fallback_reason() -> str | None:
    """Return why this installation cannot use native connections, or None if it can."""
    if not _IS_BUILT:
        return "the package was installed without its native modules"
    if ssl.OPENSSL_VERSION.startswith("OpenSSL") and _streams.load_libssl(getattr(_ssl, "__file__", None)):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        # The functions may be those of a second OpenSSL in the process, which does not see this connection.
        with contextlib.suppress(RuntimeError):
            create_stream(lambda: context.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), server_side=True))
            return None
    return f"this Python does not load {ssl.OPENSSL_VERSION} as a shared library"


class StreamPoller:
    """Passes the thread's events to the open connections. The thread runs only while there are any."""

    def __init__(self) -> None:
        self._connections: dict[_streams.Stream, NativeConnection] = {}
        self._poller: _streams.Poller | None = None

    def open_stream(self, connection: "NativeConnection", ciphertext: bytes, traffic: Traffic) -> None:
        poller = self._poller or _streams.Poller()
        connection.stream.open(poller, connection.descriptor, ciphertext, traffic, connection.is_loopback)
        self._connections[connection.stream] = connection
        if self._poller is None:
            self._poller = poller
            asyncio.get_running_loop().add_reader(poller.event_descriptor, self._dispatch_events, poller)

    def close_stream(self, stream: "_streams.Stream", loop: asyncio.AbstractEventLoop) -> None:
        stream.close()
        del self._connections[stream]
        if self._poller is not None and not self._connections:
            loop.remove_reader(self._poller.event_descriptor)
            self._poller = None

    def _dispatch_events(self, poller: "_streams.Poller") -> None:
        for stream in poller.take_notified_streams():
            if connection := self._connections.get(stream):
                connection.handle_events()


class NativeConnection(BaseConnection):
    """Uses a duplicate of the handshake's socket. `ciphertext` has the bytes that the handshake read too many."""

    def __init__(
        self, origin: Origin, descriptor: int, stream: "_streams.Stream", ciphertext: bytes, poller: StreamPoller
    ) -> None:
        super().__init__(origin, os.dup(descriptor))
        self.stream = stream
        self.max_frame_bytes = MAX_UNAUTHORIZED_FRAME_BYTES
        self._poller = poller
        self._opened_at = self._loop.time()
        try:
            poller.open_stream(self, ciphertext, origin.traffic)
        except OSError:
            os.close(self.descriptor)
            raise

    @property
    def max_frame_bytes(self) -> int:
        return self.stream.max_frame_bytes

    @max_frame_bytes.setter
    def max_frame_bytes(self, byte_count: int) -> None:
        self.stream.max_frame_bytes = byte_count

    @property
    def last_received_at(self) -> float:
        return self.stream.last_received_at or self._opened_at

    @property
    def encrypted_byte_count(self) -> int:
        return self.stream.encrypted_byte_count

    @property
    def is_receiving_frame(self) -> bool:
        return self.stream.is_receiving_frame

    @property
    def queued_byte_count(self) -> int:
        return self.stream.queued_byte_count

    def count_unacknowledged_bytes(self) -> int:
        return self.stream.count_unacknowledged_bytes()

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            self._poller.close_stream(self.stream, self._loop)
            self._loop.call_soon(self._report_closing)

    def handle_events(self) -> None:
        stream = self.stream
        try:
            frames, state = stream.take_events()
            if not stream.bulk_frame_count:
                self._is_drained.set()
            for header, payload in frames:
                # The limit may have been lowered since the thread checked it.
                if len(header) + len(payload) > stream.max_frame_bytes:
                    self.close()
                if not self.is_closed:
                    self._on_frame(header, payload)
        except Exception as error:
            self._close_after_internal_error(error)
        if self.is_closed:
            return
        if state == _streams.STREAM_SUSPENDED:
            stream.resume()
        elif state == _streams.STREAM_ENDED:
            self.error = stream.create_error()
            self.close()

    def _queue_frame(self, prefix: bytes, payload_buffers: Sequence[Buffer]) -> None:
        self.stream.send_frame(prefix, *payload_buffers)
        if payload_buffers:
            self._is_drained.clear()


def create_stream(create_tls: Callable[[], ssl.SSLObject]) -> "_streams.Stream":
    return _streams.Stream(create_tls)
