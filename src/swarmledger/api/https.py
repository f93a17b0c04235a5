"""Accepts the API's connections over TLS. A renewed certificate applies to the next connection, without a restart."""

import asyncio
import contextlib
import json
import logging
import socket
import ssl
from collections.abc import Callable
from pathlib import Path

from swarmledger.errors import SwarmLedgerError
from swarmledger.runtime.tasks import wait_for_futures

logger = logging.getLogger(__name__)

# `ConnectionLimiter` counts a connection only after its handshake.
_MAX_HANDSHAKE_COUNT = 64
_HANDSHAKE_TIMEOUT_SECONDS = 30.0
_ACCEPT_RETRY_SECONDS = 0.1
_TLS_HANDSHAKE_RECORD = b"\x16"
_PLAINTEXT_ERROR = json.dumps({"error": "bad_request", "message": "this API serves HTTPS; use an https:// URL"})
_PLAINTEXT_RESPONSE = (
    f"HTTP/1.1 400 Bad Request\r\nContent-Type: application/json\r\nContent-Length: {len(_PLAINTEXT_ERROR)}\r\n"
    f"Connection: close\r\n\r\n{_PLAINTEXT_ERROR}"
).encode()


class ServerCertificate:
    def __init__(self, certificate_path: Path, key_path: Path) -> None:
        """Raises SwarmLedgerError unless the files hold a certificate and its key."""
        self._paths = certificate_path, key_path
        self._contents = self._read_files()
        self._context = self._create_context()

    def load_context(self) -> ssl.SSLContext:
        """The previous certificate stays in use while the files are invalid, as between the renewal's two writes."""
        if self._contents != (contents := self._read_files()):
            try:
                self._context = self._create_context()
            except SwarmLedgerError as error:
                logger.warning("%s; the API keeps its previous certificate", error)
            self._contents = contents
        return self._context

    def _read_files(self) -> list[bytes]:
        with contextlib.suppress(OSError):
            return [path.read_bytes() for path in self._paths]
        return []

    def _create_context(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        # A client that uses shared memory takes any readable byte for the response.
        context.num_tickets = 0
        context.options |= ssl.OP_NO_TICKET
        try:
            # Without `password`, OpenSSL would prompt on the terminal.
            context.load_cert_chain(*self._paths, password="")
        except OSError as error:
            is_content_error = isinstance(error, ssl.SSLError)
            cause = "expected a PEM certificate and its unencrypted key" if is_content_error else error.strerror
            raise SwarmLedgerError(
                f"cannot load api_tls_certificate {self._paths[0]} and api_tls_key {self._paths[1]}: {cause}"
            ) from error
        return context


async def accept_connections(
    listener: socket.socket, certificate: ServerCertificate, create_protocol: Callable[[], asyncio.BaseProtocol]
) -> None:
    """Run until cancelled. Beyond `_MAX_HANDSHAKE_COUNT`, a new connection ends the oldest handshake."""
    loop = asyncio.get_running_loop()
    handshakes: dict[asyncio.Task[None], socket.socket] = {}

    async def perform_handshake(stream: socket.socket) -> None:
        with contextlib.suppress(OSError):
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT_SECONDS):
                if await _peek_byte(stream) == _TLS_HANDSHAKE_RECORD:
                    context = await asyncio.to_thread(certificate.load_context)
                    own_stream = socket.socket(fileno=stream.detach())
                    await loop.connect_accepted_socket(create_protocol, own_stream, ssl=context)
                else:
                    await loop.sock_sendall(stream, _PLAINTEXT_RESPONSE)
                    # Closing with unread bytes would reset the connection before the client has read the response.
                    while await loop.sock_recv(stream, 65536):
                        pass

    listener.setblocking(False)
    listener.listen(socket.SOMAXCONN)
    try:
        while True:
            try:
                stream, _ = await loop.sock_accept(listener)
            except OSError:
                await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
                continue
            if len(handshakes) >= _MAX_HANDSHAKE_COUNT:
                (oldest := next(iter(handshakes))).cancel()
                await wait_for_futures([oldest])
            handshakes[task := asyncio.create_task(perform_handshake(stream))] = stream
            task.add_done_callback(lambda task: handshakes.pop(task).close())
    finally:
        for task in handshakes:
            task.cancel()


async def _peek_byte(stream: socket.socket) -> bytes:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(stream.fileno(), is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(stream.fileno())
    return stream.recv(1, socket.MSG_PEEK)
