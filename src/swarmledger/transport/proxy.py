"""Tunnels through an HTTP proxy, with the CONNECT method (RFC 9110, section 9.3.6) and Basic credentials (RFC 7617).

No error or `repr` contains the URL, the credentials, or text from the proxy, which could repeat them.
"""

import asyncio
import base64
import contextlib
import dataclasses
import http.client
import re
import socket
from collections.abc import Iterator
from urllib.parse import unquote_to_bytes

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.members import split_address
from swarmledger.transport.network import RefusalError, describe_error
from swarmledger.transport.proxy_credentials import CredentialGate
from swarmledger.transport.sockets import Endpoint, connect_endpoint, encode_host, resolve_host

# The credentials end at the last "@", so a password works with and without percent-encoding of "@", "/" and "#".
_URL_PATTERN = re.compile(r"http://(?:(?P<credentials>.+)@)?(?P<address>(?:[\w.-]+|\[[\w:.%]+\]):\d+)/?", re.IGNORECASE)
_RESPONSE_PATTERN = re.compile(rb"HTTP/1\.\d (\d{3})\b.*?\n\r?\n", re.DOTALL)
_MAX_HEADER_BYTES = 64 * 1024


@dataclasses.dataclass(frozen=True)
class Proxy:
    """The `proxy` setting of peer.toml."""

    address: str
    credentials: bytes = dataclasses.field(default=b"", repr=False)
    """USER:PASSWORD, or empty."""
    _gate: CredentialGate = dataclasses.field(default_factory=CredentialGate, init=False, repr=False, compare=False)

    async def resolve_endpoints(self) -> list[Endpoint]:
        with self._attribute_errors():
            return await resolve_host(*split_address(self.address))

    async def open_tunnel(self, host: str, port: int, endpoint: Endpoint) -> socket.socket:
        """Connect to `host` through the proxy at `endpoint`. The proxy resolves the host name."""
        target = f"[{host}]:{port}" if ":" in host else f"{encode_host(host)}:{port}"
        lines = [f"CONNECT {target} HTTP/1.1", f"Host: {target}"]
        if self.credentials:
            lines.append(f"Proxy-Authorization: Basic {base64.b64encode(self.credentials).decode()}")
        with contextlib.ExitStack() as rollback:
            with self._attribute_errors():
                tunnel = rollback.enter_context(await connect_endpoint(endpoint))
            if self.credentials:
                await self._gate.acquire_permission()
            with self._attribute_errors():
                await asyncio.get_running_loop().sock_sendall(tunnel, "\r\n".join([*lines, "", ""]).encode())
                status_code = await _read_status_code(tunnel)
            self._check_status(status_code, target)
            rollback.pop_all()
        return tunnel

    def _check_status(self, status_code: int, target: str) -> None:
        status = f"{status_code} {http.client.responses.get(status_code, '')}".strip()
        if status_code == http.client.PROXY_AUTHENTICATION_REQUIRED:
            remedy = "check the user and password of proxy in peer.toml"
            message = f"the proxy {self.address} answered CONNECT with {status}; {remedy}"
            self._gate.record_rejection(message)
            raise RefusalError(message)
        self._gate.record_acceptance()
        message = f"the proxy {self.address} answered CONNECT {target} with {status}"
        if status_code == http.client.FORBIDDEN:
            raise RefusalError(f"{message}; the proxy must allow CONNECT to that host and port")
        if not 200 <= status_code < 300:
            raise ConnectionError(message)

    @contextlib.contextmanager
    def _attribute_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise RefusalError(f"cannot use the proxy {self.address}: {describe_error(error)}") from None


def parse_proxy(url: str) -> Proxy:
    if match := _URL_PATTERN.fullmatch(url.strip()):
        with contextlib.suppress(SwarmLedgerError, UnicodeError):
            split_address(match["address"])
            credentials = unquote_to_bytes(match["credentials"] or "")
            return Proxy(
                match["address"], credentials + b":" if credentials and b":" not in credentials else credentials
            )
    raise SwarmLedgerError("invalid proxy: expected http://HOST:PORT or http://USER:PASSWORD@HOST:PORT")


async def _read_status_code(tunnel: socket.socket) -> int:
    """Read the final response's header, after any 1xx responses (RFC 9110, section 15.2).

    No tunnel data follows yet, because in TLS the client sends first.
    """
    loop = asyncio.get_running_loop()
    headers = b""
    offset = 0
    while len(headers) < _MAX_HEADER_BYTES and (received := await loop.sock_recv(tunnel, _MAX_HEADER_BYTES)):
        headers += received
        while match := _RESPONSE_PATTERN.match(headers, offset):
            if (status_code := int(match[1])) >= http.client.OK:
                return status_code
            offset = match.end()
    raise ConnectionError("it sent no valid HTTP response")
