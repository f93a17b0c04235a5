"""The TLS handshake of one TCP connection, up to the `Connection` that takes over its socket."""

import asyncio
import contextlib
import functools
import logging
import socket
import ssl
import sys
from collections.abc import Callable
from typing import cast

from swarmledger.ledger.signing import Key
from swarmledger.transport.base_connection import Origin
from swarmledger.transport.framing import FramedConnection
from swarmledger.transport.native_connection import NativeConnection, StreamPoller, create_stream
from swarmledger.transport.network import Connection, InternalError
from swarmledger.tuning import SLICE_BYTES

logger = logging.getLogger(__name__)

# Python builds for an old C library, such as conda-forge's, lack the constant. 25 is its value on Linux.
_TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25 if sys.platform == "linux" else None)


class Handshake(asyncio.Protocol):
    """Every failure closes the socket and is kept in `error`. Without a `poller`, the connection is the fallback."""

    def __init__(
        self,
        context: ssl.SSLContext,
        server_name: str | None,
        poller: StreamPoller | None,
        on_certificate: Callable[["Handshake", bytes], None],
    ) -> None:
        """The socket is closed unless `on_certificate` calls `create_connection`."""
        self.remote_key: Key = b""
        self.remote_host = ""
        self.error: Exception | None = None
        self.ended = asyncio.get_running_loop().create_future()
        """Resolves after `on_certificate`, or when the socket closes before that."""
        self._on_certificate = on_certificate
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        create_tls = functools.partial(context.wrap_bio, self._incoming, self._outgoing, is_server, server_name)
        self._poller = poller
        self._stream = create_stream(create_tls) if poller else None
        self._tls = self._stream.tls if self._stream else create_tls()
        self._transport: asyncio.Transport | None = None
        self._connection: Connection | None = None
        self._is_aborted = False

    def create_connection(self, origin: Origin) -> Connection:
        assert self._transport is not None, "the handshake has no socket"
        if self._poller and self._stream:
            descriptor = self._transport.get_extra_info("socket").fileno()
            self._connection = NativeConnection(origin, descriptor, self._stream, self._incoming.read(), self._poller)
            self._transport.abort()
        else:
            self._connection = FramedConnection(origin, self._transport, self._tls, self._incoming, self._outgoing)
        self._transport = None
        return self._connection

    def abort(self) -> None:
        self._is_aborted = True
        if self._connection is not None:
            self._connection.close()
        elif self._transport is not None:
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.remote_host = (transport.get_extra_info("peername") or [""])[0]
        if _TCP_NOTSENT_LOWAT is not None:
            # Bounds the unsent bulk bytes that precede a control frame in the kernel.
            with contextlib.suppress(OSError):
                transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, 2 * SLICE_BYTES)
        if self._is_aborted:
            self.abort()
        else:
            self._transport.set_write_buffer_limits(high=0)
            self.data_received(b"")

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self.error = self.error or exc
        self._report_end()

    def data_received(self, data: bytes) -> None:
        if (transport := self._transport) is None or transport.is_closing():
            return
        self._incoming.write(data)
        try:
            is_complete = self._advance_handshake(transport)
            # The connection's first record must not overtake the last one of the handshake.
            if not is_complete or transport.get_write_buffer_size():
                return
            self._on_certificate(self, self._tls.getpeercert(binary_form=True) or b"")
        except OSError as error:
            self.error = error.with_traceback(None)
        except Exception as error:
            logger.exception("internal error in a connection; closing it")
            self.error = InternalError(error)
        if self.error is not None or self._connection is None:
            self.abort()
        self._report_end()

    def resume_writing(self) -> None:
        self.data_received(b"")

    def _advance_handshake(self, transport: asyncio.Transport) -> bool:
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        finally:
            if self._outgoing.pending:
                transport.write(self._outgoing.read())
        return True

    def _report_end(self) -> None:
        if not self.ended.done():
            self.ended.set_result(None)
