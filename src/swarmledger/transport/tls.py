"""The real network: TCP with mutual TLS 1.3.

The handshake proves possession of an Ed25519 key, and the ledger decides what that key may do. Python's `ssl` module
accepts a client certificate only if it has a known issuer, so every peer derives the same issuer from a public
constant and issues its own certificate. That issuer confers no trust, and validity dates are not checked.
"""

import asyncio
import contextlib
import datetime
import functools
import hashlib
import logging
import os
import socket
import ssl
from collections.abc import Callable, Iterator

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from swarmledger import tuning
from swarmledger.ledger.members import split_address
from swarmledger.ledger.signing import Key
from swarmledger.transport.base_connection import Origin
from swarmledger.transport.handshake import Handshake
from swarmledger.transport.native_connection import StreamPoller, find_fallback_reason
from swarmledger.transport.network import Connection, InternalError, RefusalError, Traffic
from swarmledger.transport.proxy import Proxy
from swarmledger.transport.sockets import bind_setting, connect_endpoint, encode_host, race_connections, resolve_host

logger = logging.getLogger(__name__)

_X509_V_FLAG_NO_CHECK_TIME = 0x200000
_ISSUER_NAME = "swarmledger public issuer"

ConnectionHandler = Callable[[Connection], None]


class TlsNetwork:
    """A `Network` that passes on only connections whose other end has proved an Ed25519 key."""

    def __init__(self, private_key: bytes, listen_address: str | None, proxy: Proxy | None = None) -> None:
        self.traffic = Traffic()
        self._listen_address = listen_address
        self._proxy = proxy
        self._server_context, self._client_context = create_contexts(private_key)
        self._handshakes: dict[Handshake, asyncio.TimerHandle] = {}
        self._servers: list[asyncio.Server] = []
        self._poller = None if find_fallback_reason() else StreamPoller()

    async def start(self, on_connection: ConnectionHandler) -> None:
        self._on_connection = on_connection
        loop, backlog = asyncio.get_running_loop(), 4 * tuning.MAX_PENDING_CONNECTIONS
        for listener in bind_setting("listen", self._listen_address) if self._listen_address else ():
            self._servers.append(await loop.create_server(self._accept_connection, sock=listener, backlog=backlog))

    async def dial(
        self,
        address: str,
        expected_key: Key | None,
        retry_seconds: float = 1.0,
        defer_seconds: float = 0.0,
        on_connection: ConnectionHandler | None = None,
    ) -> Key:
        """`on_connection` replaces the handler of `start` for this connection."""
        try:
            async with asyncio.timeout(tuning.HANDSHAKE_TIMEOUT_SECONDS):
                return await self._dial_endpoints(address, expected_key, retry_seconds, defer_seconds, on_connection)
        except TimeoutError:
            route = f" through the proxy {self._proxy.address}" if self._proxy else ""
            raise TimeoutError(f"no TLS handshake{route} within {tuning.HANDSHAKE_TIMEOUT_SECONDS:.0f} s") from None
        except OSError:
            raise
        except Exception as error:
            logger.exception("internal error while dialing %s", address)
            raise InternalError(error) from None

    def close(self) -> None:
        for server in self._servers:
            server.close()

    async def _dial_endpoints(
        self,
        address: str,
        expected_key: Key | None,
        retry_seconds: float,
        defer_seconds: float,
        on_connection: ConnectionHandler | None,
    ) -> Key:
        """Another service may answer at one IP address of a host name, so a failed handshake excludes only that."""
        (host, port), proxy = split_address(address), self._proxy
        endpoints = await (proxy.resolve_endpoints() if proxy else resolve_host(host, port))
        connect = functools.partial(proxy.open_tunnel, host, port) if proxy else connect_endpoint
        handshake_error: OSError | None = None
        get_time = asyncio.get_running_loop().time
        while True:
            started_at = get_time()
            try:
                endpoint, stream_socket = await race_connections(endpoints, connect, retry_seconds)
            except OSError as error:
                raise handshake_error or error from None
            if defer_seconds and get_time() > started_at + retry_seconds:
                with contextlib.ExitStack() as rollback:
                    rollback.enter_context(stream_socket)
                    await asyncio.sleep(defer_seconds)
                    rollback.pop_all()
            try:
                return await self._run_handshake(stream_socket, address, expected_key, on_connection)
            except OSError as error:
                endpoints.remove(endpoint)
                if not endpoints:
                    raise
                handshake_error = error

    async def _run_handshake(
        self,
        stream_socket: socket.socket,
        address: str,
        expected_key: Key | None,
        on_connection: ConnectionHandler | None,
    ) -> Key:
        # RFC 6066, section 3: the server name has no trailing dot and is no IP address. `ssl` omits an IPv4 address.
        host = split_address(address)[0]
        server_name = None if ":" in host else encode_host(host).removesuffix(".")
        handshake = self._create_handshake(self._client_context, server_name, expected_key, on_connection)
        try:
            await asyncio.get_running_loop().create_connection(lambda: handshake, sock=stream_socket)
            await handshake.ended
        except BaseException:
            handshake.abort()
            raise
        if isinstance(error := handshake.error, ssl.SSLError):
            raise RefusalError(f"TLS with {address} fails, as it does behind a proxy that inspects TLS ({error})")
        if error is not None or not handshake.remote_key:
            raise error or ConnectionError("the connection closed during the TLS handshake")
        if expected_key not in (None, handshake.remote_key):
            raise RefusalError(
                f"the peer at {address} has another key than the ledger records (a new key needs `member replace`)"
            )
        return handshake.remote_key

    def _accept_connection(self) -> Handshake:
        handshake = self._create_handshake(self._server_context, None, None, None)
        timer = asyncio.get_running_loop().call_later(tuning.HANDSHAKE_TIMEOUT_SECONDS, handshake.abort)
        self._handshakes[handshake] = timer
        handshake.ended.add_done_callback(lambda _: self._end_handshake(handshake))
        if len(self._handshakes) > 2 * tuning.MAX_PENDING_CONNECTIONS:
            oldest = next(iter(self._handshakes))
            self._end_handshake(oldest)
            oldest.abort()
        return handshake

    def _end_handshake(self, handshake: Handshake) -> None:
        if timer := self._handshakes.pop(handshake, None):
            timer.cancel()

    def _create_handshake(
        self,
        context: ssl.SSLContext,
        server_name: str | None,
        expected_key: Key | None,
        on_connection: ConnectionHandler | None,
    ) -> Handshake:
        def authenticate_peer(handshake: Handshake, certificate: bytes) -> None:
            public_key = x509.load_der_x509_certificate(certificate).public_key()
            if isinstance(public_key, Ed25519PublicKey):
                handshake.remote_key = public_key.public_bytes_raw()
            if handshake.remote_key and expected_key in (None, handshake.remote_key):
                is_outbound = context is self._client_context
                is_loopback = is_loopback_host(handshake.remote_host) and not (is_outbound and self._proxy is not None)
                origin = Origin(handshake.remote_key, is_outbound, is_loopback, self.traffic)
                (on_connection or self._on_connection)(handshake.create_connection(origin))

        return Handshake(context, server_name, self._poller, authenticate_peer)


def is_loopback_host(ip_address: str) -> bool:
    return ip_address == "::1" or ip_address.removeprefix("::ffff:").startswith("127.")


def create_contexts(private_key: bytes) -> tuple[ssl.SSLContext, ssl.SSLContext]:
    """Return the server context and the client context for a 32-byte Ed25519 seed."""
    site_key = Ed25519PrivateKey.from_private_bytes(private_key)
    key_pem = site_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    issuer_key = Ed25519PrivateKey.from_private_bytes(hashlib.sha256(_ISSUER_NAME.encode()).digest())
    issuer_certificate = _issue_certificate(_ISSUER_NAME, issuer_key.public_key(), issuer_key)
    contexts = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    certificate = _issue_certificate("swarmledger peer", site_key.public_key(), issuer_key)
    for context in contexts:
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.verify_flags = ssl.VerifyFlags(_X509_V_FLAG_NO_CHECK_TIME)
        context.load_verify_locations(cadata=issuer_certificate)
        with _open_pipe(certificate.encode()) as certificate_path, _open_pipe(key_pem) as key_path:
            context.load_cert_chain(certificate_path, key_path)
    contexts[0].num_tickets = 0
    return contexts


@contextlib.contextmanager
def _open_pipe(content: bytes) -> Iterator[str]:
    """Yield a path from which `content` can be read once. `ssl` loads only paths, and a pipe needs no disk space."""
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb"):
        with open(write_descriptor, "wb") as pipe:
            pipe.write(content)
        yield f"/dev/fd/{read_descriptor}"


def _issue_certificate(subject: str, public_key: Ed25519PublicKey, issuer_key: Ed25519PrivateKey) -> str:
    subject_name, issuer_name = (
        x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)]) for name in (subject, _ISSUER_NAME)
    )
    builder = x509.CertificateBuilder(
        issuer_name=issuer_name,
        subject_name=subject_name,
        public_key=public_key,
        serial_number=1,
        not_valid_before=datetime.datetime(1970, 1, 1),
        not_valid_after=datetime.datetime(9999, 12, 31),
    ).add_extension(x509.BasicConstraints(ca=subject == _ISSUER_NAME, path_length=None), critical=True)
    return builder.sign(issuer_key, algorithm=None).public_bytes(Encoding.PEM).decode()
