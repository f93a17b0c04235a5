"""Synchronous access to one peer's HTTP API.

Every request has its own TCP connection, so a restarted peer leaves no stale state and threads can share an instance.
`http.client` reads no proxy variables, so the token and the weights go only to the configured address.
"""

import copy
import dataclasses
import http.client
import json
import math
import os
import selectors
import socket
import ssl
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlsplit

from swarmledger.channels import OPEN_PATH
from swarmledger.client.handover import Channel, ChannelPool
from swarmledger.client.tls import CA_FILE_VARIABLE, PIN_VARIABLE, PinnedCertificate, TrustedAuthorities, Verification
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.files import read_token, read_toml
from swarmledger.plain_http import check_plain_http_host

DEFAULT_TIMEOUT_SECONDS = 30.0
# The peer's own timeout for a command grows with the member count and the load, and its error names the cause.
COMMAND_TIMEOUT_SECONDS = 300.0
URL_VARIABLE = "SWARMLEDGER_URL"
TOKEN_FILE_VARIABLE = "SWARMLEDGER_TOKEN_FILE"
_NEW_TOKEN_SECONDS = 5.0
# A peer on [::] also accepts IPv4, and some machines have no ::1.
_LOOPBACK_BY_WILDCARD = {"": "127.0.0.1", "0.0.0.0": "127.0.0.1", "::": "127.0.0.1"}
_MAX_ERROR_BYTES = 65536


class PeerUnreachableError(SwarmLedgerError):
    """The connection to the peer failed, timed out or ended before the response did."""


class HttpStatusError(RequestError):
    """A `RequestError` with the HTTP status code that carried it."""

    def __init__(self, status_code: int, code: str, message: str) -> None:
        super().__init__(code, message)
        self.status_code = status_code


@dataclasses.dataclass
class _SharedToken:
    """The copies of a connection share it, so that each uses the token that another has reloaded."""

    value: str = dataclasses.field(repr=False)


class ApiConnection:
    """The address and bearer token of a peer's API. Timeouts limit inactivity, not total duration."""

    def __init__(
        self,
        host: str,
        port: int,
        token: str,
        site_directory: Path | None = None,
        verification: Verification | None = None,
    ) -> None:
        """`verification` selects HTTPS."""
        self.host = _LOOPBACK_BY_WILDCARD.get(host, host)
        self.port = port
        self.channels = ChannelPool(site_directory and site_directory.absolute())
        self.max_timeout_seconds = math.inf
        self._token = _SharedToken(token)
        self._verification = verification
        self._token_path: Path | None = None
        self._is_consortium_study = False
        self._plain_http_environment: Mapping[str, str] | None = None
        """If set, `check_plain_http_host` applies to each connection, because a name may resolve differently later."""

    @classmethod
    def from_site(cls, site_directory: Path) -> Self:
        """Read `api_listen` and `api_tls_certificate` from peer.toml, and the token from api.token."""
        settings_path = site_directory / "peer.toml"
        settings = read_toml(settings_path, dict)
        api_listen, certificate = settings.get("api_listen"), settings.get("api_tls_certificate")
        address = parse_url(f"http://{api_listen}") if isinstance(api_listen, str) else None
        if address is None:
            raise SwarmLedgerError(f'api_listen in {settings_path} must be "HOST:PORT", got {api_listen!r}')
        if certificate is not None and not (isinstance(certificate, str) and certificate.isprintable()):
            raise SwarmLedgerError(f"api_tls_certificate in {settings_path} must be a path, got {certificate!r}")
        verification = None if certificate is None else PinnedCertificate(site_directory.absolute() / certificate)
        connection = cls(*address, read_token(site_directory / "api.token"), site_directory, verification)
        connection._token_path = site_directory.absolute() / "api.token"
        connection._is_consortium_study = bool(settings.get("is_consortium_study"))
        return connection

    @classmethod
    def from_environment(cls, environment: Mapping[str, str] = os.environ) -> Self:
        """Read SWARMLEDGER_URL, and the files that SWARMLEDGER_TOKEN_FILE and SWARMLEDGER_CA_FILE name."""
        url, token_file = environment.get(URL_VARIABLE), environment.get(TOKEN_FILE_VARIABLE)
        if not url or not token_file:
            raise SwarmLedgerError(f"pass a site directory, or set both {URL_VARIABLE} and {TOKEN_FILE_VARIABLE}")
        address = parse_url(url.strip())
        if address is None:
            raise SwarmLedgerError(f"{URL_VARIABLE} must be http://HOST:PORT or https://HOST:PORT, got {url!r}")
        check_url_encryption(url.strip(), environment)
        verification: Verification | None = None
        if urlsplit(url.strip()).scheme == "https":
            ca_file = environment.get(CA_FILE_VARIABLE)
            ca_path = Path(ca_file).absolute() if ca_file else None
            if ca_path and environment.get(PIN_VARIABLE) == "1":
                verification = PinnedCertificate(ca_path, is_copy=True)
            else:
                verification = TrustedAuthorities(ca_path)
        connection = cls(*address, read_token(Path(token_file)), Path(token_file).parent, verification)
        connection._plain_http_environment = dict(environment)
        return connection

    @property
    def url(self) -> str:
        scheme = "http" if self._verification is None else "https"
        return f"{scheme}://[{self.host}]:{self.port}" if ":" in self.host else f"{scheme}://{self.host}:{self.port}"

    def limit_timeouts(self, max_timeout_seconds: float) -> Self:
        """Return a connection with the same channels and token, on which no timeout exceeds `max_timeout_seconds`."""
        connection = copy.copy(self)
        connection.max_timeout_seconds = max_timeout_seconds
        return connection

    def request_json(
        self, method: str, path: str, body: object | None = None, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> Any:
        """Send `body` as JSON and return the decoded response, or None if the response is empty."""
        content = b"" if body is None else json.dumps(body).encode()
        headers = {} if body is None else {"Content-Type": "application/json", "Content-Length": str(len(content))}
        with self.open_response(method, path, headers, [content], timeout_seconds) as response:
            return self.read_json(response)

    def request_command(self, method: str, path: str, body: object | None = None) -> Any:
        """Like `request_json`, for a request that the peer answers after the members have committed its command."""
        return self.request_json(method, path, body, COMMAND_TIMEOUT_SECONDS)

    def read_json(self, response: http.client.HTTPResponse) -> Any:
        content = response.read()
        try:
            return json.loads(content) if content else None
        except ValueError as error:
            raise SwarmLedgerError(f"{self.url} is not a swarmledger API: the response is not JSON") from error

    @contextmanager
    def use_channel(self) -> Iterator[Channel | None]:
        """Yield a shared-memory channel for one transfer, or None if the bytes must travel over HTTP."""
        if (channel := self.channels.take_channel(self._request_channel)) is None:
            yield None
            return
        try:
            yield channel
        except BaseException as error:
            # The peer may have sent a descriptor, or may not have read every block.
            channel.close()
            if isinstance(error, HttpStatusError) and error.code == "no_channel":
                raise PeerUnreachableError(f"the peer at {self.url} has closed the channel") from error
            raise
        self.channels.return_channel(channel)

    @contextmanager
    def open_response(
        self,
        method: str,
        path: str,
        headers: Mapping[str, str] | None = None,
        body_parts: Iterable[bytes | memoryview] = (),
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        on_sent: Callable[[socket.socket], None] | None = None,
    ) -> Iterator[http.client.HTTPResponse]:
        """Stream `body_parts`, call `on_sent` with the socket, and yield the 2xx response.

        An `OSError` in the block counts as a connection failure.
        """
        timeout_seconds = min(timeout_seconds, self.max_timeout_seconds)
        try:
            with closing(http.client.HTTPConnection(self.host, self.port, timeout=timeout_seconds)) as connection:
                sent_token = self._send_headers(connection, method, path, headers or {})
                with http.client.HTTPResponse(connection.sock, method=method) as response:
                    # A peer that refuses the request may close the connection; its response is still readable.
                    with suppress(ConnectionError, ssl.SSLEOFError):
                        _send_until_response(connection.sock, body_parts, timeout_seconds, response)
                        if on_sent is not None:
                            on_sent(connection.sock)
                    response.begin()
                    if response.status == 401 and self._reload_token(sent_token):
                        raise PeerUnreachableError(f"the peer at {self.url} is replacing the study's token")
                    if response.status >= 300:
                        raise self._read_error(response)
                    yield response
        except (OSError, http.client.HTTPException) as error:
            is_stopped = isinstance(error, ConnectionRefusedError)
            cause = "connection refused; start it with `swarmledger run`" if is_stopped else error
            raise PeerUnreachableError(f"cannot reach the peer at {self.url}: {cause}") from error

    def open_stream(self, method: str, path: str, headers: Mapping[str, str]) -> socket.socket:
        """Send a request without a body, and return its blocking socket, which reaches its end with the response."""
        connection = http.client.HTTPConnection(self.host, self.port, timeout=DEFAULT_TIMEOUT_SECONDS)
        try:
            self._send_headers(connection, method, path, {"Connection": "close", **headers})
        except OSError as error:
            connection.close()
            raise PeerUnreachableError(f"cannot reach the peer at {self.url}: {error}") from error
        stream: socket.socket = connection.sock
        stream.settimeout(None)
        return stream

    def _reload_token(self, refused_token: str) -> bool:
        """Return whether to retry. After a wipe or a restore, the peer writes a new token and then accepts it."""
        if (path := self._token_path) is None:
            return False
        try:
            age_seconds = time.time() - path.stat().st_mtime
            self._token.value = token = read_token(path)
        except (OSError, SwarmLedgerError):
            return self._is_consortium_study
        return token != refused_token or (self._is_consortium_study and 0 <= age_seconds < _NEW_TOKEN_SECONDS)

    def _send_headers(
        self, connection: http.client.HTTPConnection, method: str, path: str, headers: Mapping[str, str]
    ) -> str:
        """Return the token that was sent."""
        token = self._token.value
        connection.connect()
        if self._verification is not None:
            connection.sock = self._verification.start_tls(connection.sock, self.host)
        elif (environment := self._plain_http_environment) is not None:
            check_plain_http_host(connection.sock.getpeername()[0], environment, f"the host of {self.url}")
        connection.putrequest(method, path)
        for name, value in {"Authorization": f"Bearer {token}", **headers}.items():
            connection.putheader(name, value)
        connection.endheaders()
        return token

    def _request_channel(self) -> dict[str, str]:
        streams: list[socket.socket] = []
        try:
            with self.open_response("POST", OPEN_PATH, on_sent=streams.append) as response:
                # A channel would take a session ticket for the response. The peer itself sends none.
                if any(
                    isinstance(item, ssl.SSLSocket) and item.session and item.session.has_ticket for item in streams
                ):
                    raise HttpStatusError(503, "no_channel", f"{self.url} is a TLS proxy")
                return dict(self.read_json(response))
        except HttpStatusError as error:
            raise ConnectionRefusedError(str(error)) from error

    def _read_error(self, response: http.client.HTTPResponse) -> HttpStatusError:
        try:
            fields = json.loads(response.read(_MAX_ERROR_BYTES))
            return HttpStatusError(response.status, str(fields["error"]), str(fields["message"]))
        except (ValueError, KeyError, TypeError):
            message = f"{self.url} answered HTTP {response.status} {response.reason}"
            return HttpStatusError(response.status, f"http_{response.status}", message)


def _send_until_response(
    stream: socket.socket,
    parts: Iterable[bytes | memoryview],
    timeout_seconds: float,
    response: http.client.HTTPResponse,
) -> None:
    """Send `parts`, but stop once the peer responds: after a refusal it may never read the rest."""
    with selectors.DefaultSelector() as selector:
        selector.register(stream, selectors.EVENT_READ | selectors.EVENT_WRITE)
        for part in parts:
            remaining = memoryview(part)
            while remaining:
                events = selector.select(timeout_seconds)
                if not events:
                    raise TimeoutError(f"the peer read nothing for {timeout_seconds:g} s")
                if events[0][1] & selectors.EVENT_READ and _has_begun(response, stream):
                    return
                if events[0][1] & selectors.EVENT_WRITE:
                    remaining = remaining[stream.send(remaining) :]


def _has_begun(response: http.client.HTTPResponse, readable_stream: socket.socket) -> bool:
    """A TLS socket is also readable because of a session ticket."""
    timeout_seconds = readable_stream.gettimeout()
    readable_stream.setblocking(False)
    try:
        response.fp.peek(1)
    except ssl.SSLWantReadError:
        return False
    finally:
        readable_stream.settimeout(timeout_seconds)
    return True


def check_url_encryption(url: str, environment: Mapping[str, str]) -> None:
    """`url` must be valid."""
    if (parts := urlsplit(url)).scheme == "http":
        host = parts.hostname or ""
        check_plain_http_host(_LOOPBACK_BY_WILDCARD.get(host, host), environment, f"the host of {url}")


def parse_url(url: str) -> tuple[str, int] | None:
    """Return None for a malformed URL, or a host name that the socket module cannot encode."""
    try:
        parts = urlsplit(url)
        (parts.hostname or "").encode("idna")
        port = 443 if parts.scheme == "https" and parts.port is None else parts.port
        if parts.scheme in ("http", "https") and port and parts.path in ("", "/"):
            return parts.hostname or "", port
    except ValueError:
        pass
    return None
