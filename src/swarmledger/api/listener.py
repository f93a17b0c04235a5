"""The API's port, which all studies of a site share. A request's token selects the study.

A request without a known token goes to the site's root: a standalone study, or the consortium.
"""

import asyncio
import contextlib
import functools
import hashlib
import hmac
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path

from aiohttp import web, web_app
from aiohttp.http import HttpProcessingError
from aiohttp.log import server_logger

from swarmledger import tuning
from swarmledger.api import https
from swarmledger.api.access import ROLE, Role, get_token
from swarmledger.api.connections import ConnectionLimiter, LimitedProtocol
from swarmledger.api.handling import create_json_response
from swarmledger.api.log_format import STUDY_NAME
from swarmledger.api.server import create_error_response
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.runtime.tasks import wait_for_futures
from swarmledger.site import tokens
from swarmledger.site.directory import Site
from swarmledger.site.permissions import SUSPENSION_CAUSE
from swarmledger.transport.sockets import bind_setting

logger = logging.getLogger(__name__)

# Two tables of 32 metrics with percent-encoded names fit in the request line.
_MAX_LINE_BYTES = 64 * 1024
_SHUTDOWN_TIMEOUT_SECONDS = 0.1
_REVOCATION_POLL_SECONDS = 2.0
_TOKEN_POLL_SECONDS = 30.0


class StudyEndpoint:
    """Receives the requests with one study's tokens, also while its peer does not run."""

    def __init__(
        self,
        site: Site,
        wait_for_peer: Callable[[web.BaseRequest], Awaitable[None]] | None,
        reload_tokens: Callable[[list["StudyEndpoint"]], Awaitable[None]],
    ) -> None:
        """`wait_for_peer` precedes each request, and raises a RequestError that says why the peer does not run."""
        self.site = site
        self.api_token = self.read_token = ""
        self.link_token: str | None = None
        """For a consortium's study, the token with which the site's dashboard links to it."""
        self.model_bytes = 0
        self._study_name = site.path.name if site.config.is_consortium_study else ""
        self._wait_for_peer, self._reload_tokens = wait_for_peer, reload_tokens
        self._server: web.Server | None = None
        self._requests: dict[asyncio.Task[object], web.BaseRequest] = {}

    @property
    def is_busy(self) -> bool:
        return bool(self._requests)

    @contextlib.asynccontextmanager
    async def serve_application(self, application: web.Application, model_bytes: int) -> AsyncIterator[None]:
        """No request uses `application` after the block."""
        await self._reload_tokens([self])
        runner = web.AppRunner(application)
        await runner.setup()
        self._server, self.model_bytes = runner.server, model_bytes
        try:
            yield
        finally:
            self._server, self.model_bytes = None, 0
            if self._requests:
                await wait_for_futures(self._requests, timeout_seconds=_SHUTDOWN_TIMEOUT_SECONDS)
            for task, request in self._requests.items():
                task.cancel()
                if request.transport is not None:
                    request.transport.abort()
            if self._requests:
                await wait_for_futures(self._requests, timeout_seconds=_SHUTDOWN_TIMEOUT_SECONDS)
            await runner.cleanup()
            _release_applications()

    async def handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        try:
            if self._wait_for_peer is not None:
                await self._wait_for_peer(request)
            if self._server is None:
                raise RequestError("recovering", "this peer is starting or stopping")
        except RequestError as error:
            return create_error_response(error.code, str(error))
        task = asyncio.current_task()
        assert task is not None
        STUDY_NAME.set(self._study_name)
        self._requests[task] = request
        try:
            return await self._server.request_handler(request)
        finally:
            del self._requests[task]


class ApiListener:
    def __init__(self, site: Site) -> None:
        self.limiter = ConnectionLimiter()
        self._site = site
        tls_paths = site.resolve_tls_paths()
        self._certificate = None if tls_paths is None else https.ServerCertificate(*tls_paths)
        self._endpoints: dict[str | None, StudyEndpoint] = {}
        """By the study's name. The root's is None."""
        self._permissions: dict[bytes, tuple[StudyEndpoint, Role]] = {}
        """By the SHA-256 of each api.token and read.token, so that the time of a lookup reveals no token."""

    @contextlib.contextmanager
    def open_endpoint(
        self, site: Site, wait_for_peer: Callable[[web.BaseRequest], Awaitable[None]] | None = None
    ) -> Iterator[StudyEndpoint]:
        endpoint = StudyEndpoint(site, wait_for_peer, self._reload_tokens)
        self._set_tokens(endpoint, site.read_api_token(), site.read_read_token())
        self._endpoints[study_name := tokens.get_study_name(site)] = endpoint
        try:
            yield endpoint
        finally:
            del self._endpoints[study_name]
            self._remove_permissions(endpoint)

    def _set_tokens(self, endpoint: StudyEndpoint, api_token: str, read_token: str) -> None:
        roles, link_token = {read_token: Role.READER, api_token: Role.OPERATOR}, None
        if endpoint.site.config.is_consortium_study:
            link_token = _derive_link_token(self._endpoints[None], read_token)
            roles[link_token] = Role.READER
        permissions = {_hash_token(token): (endpoint, role) for token, role in roles.items()}
        if any(self._permissions.get(digest, (endpoint,))[0] is not endpoint for digest in permissions):
            raise SwarmLedgerError(
                f"{endpoint.site.path} has a token of another study; write new random text into that file"
            )
        self._remove_permissions(endpoint)
        endpoint.api_token, endpoint.read_token, endpoint.link_token = api_token, read_token, link_token
        self._permissions |= permissions

    def _remove_permissions(self, endpoint: StudyEndpoint) -> None:
        for token in filter(None, (endpoint.api_token, endpoint.read_token, endpoint.link_token)):
            self._permissions.pop(_hash_token(token), None)

    async def _reload_tokens(self, endpoints: list[StudyEndpoint]) -> None:
        """A study's directory changes while the site runs: a volume is mounted, or another proposal is founded."""
        endpoints = [endpoint for endpoint in endpoints if endpoint.site.config.is_consortium_study]
        previous_tokens = {endpoint: (endpoint.api_token, endpoint.read_token) for endpoint in endpoints}
        for endpoint, current_tokens in (await asyncio.to_thread(_read_tokens, endpoints) if endpoints else {}).items():
            # During the read, the endpoint may have closed, or another call may have set newer tokens.
            is_outdated = current_tokens != previous_tokens[endpoint] == (endpoint.api_token, endpoint.read_token)
            if is_outdated and endpoint in self._endpoints.values():
                try:
                    self._set_tokens(endpoint, *current_tokens)
                except SwarmLedgerError as error:
                    logger.warning("%s", error)

    async def _poll_tokens(self) -> None:
        """A running study restarts in its new directory, but a suspended one waits for a request with a known token."""
        while True:
            await asyncio.sleep(_TOKEN_POLL_SECONDS)
            await self._reload_tokens(list(self._endpoints.values()))

    @contextlib.asynccontextmanager
    async def listen(self) -> AsyncIterator[None]:
        """The root's endpoint must be open during the block."""
        server_logger.addFilter(_redact_request_text)
        runner = web.AppRunner(web.Application(), handler_cancellation=True)
        await runner.setup()
        manager = runner.server
        assert manager is not None
        manager.request_handler = self._dispatch_request
        create_protocol = functools.partial(self._create_protocol, manager)
        try:
            async with contextlib.AsyncExitStack() as servers:
                servers.callback(asyncio.create_task(self._poll_tokens()).cancel)
                for listener in bind_setting("api_listen", self._site.config.api_listen):
                    if self._certificate is None:
                        server = await asyncio.get_running_loop().create_server(create_protocol, sock=listener)
                        servers.callback(server.close)
                    else:
                        servers.enter_context(listener)
                        task = asyncio.create_task(
                            https.accept_connections(listener, self._certificate, create_protocol)
                        )
                        servers.push_async_callback(wait_for_futures, [task])
                        servers.callback(task.cancel)
                yield
        finally:
            # aiohttp's own `shutdown_timeout` raises InvalidStateError in a handler that ends just as it expires.
            timer = asyncio.get_running_loop().call_later(_SHUTDOWN_TIMEOUT_SECONDS, self.limiter.close_connections)
            await runner.cleanup()
            timer.cancel()

    def _create_protocol(self, manager: web.Server) -> LimitedProtocol:
        model_bytes = max((endpoint.model_bytes for endpoint in self._endpoints.values()), default=0)
        handler = web.RequestHandler(
            manager,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            max_line_size=_MAX_LINE_BYTES,
            read_bufsize=min(model_bytes // 16 + tuning.SLICE_BYTES, tuning.WORK_BATCH_BYTES),
            auto_decompress=False,
        )
        return LimitedProtocol(handler, self.limiter)

    async def _dispatch_request(self, request: web.BaseRequest) -> web.StreamResponse:
        # aiohttp's own refusal precedes the middlewares, is not JSON, and fails to quote a value that is not UTF-8.
        if request.headers.get("Expect", "").lower() not in ("", "100-continue"):
            message = "the header Expect must be 100-continue"
            return create_json_response({"error": "bad_request", "message": message}, 417)
        token = get_token(request) or b""
        endpoint, role = self._permissions.get(hashlib.sha256(token).digest(), (self._endpoints[None], None))
        ROLE.set(role)
        if role is None and (record_path := tokens.get_record_path(self._site.path, token)):
            return await self._dispatch_trainer_request(request, record_path)
        return await endpoint.handle_request(request)

    async def _dispatch_trainer_request(self, request: web.BaseRequest, record_path: Path) -> web.StreamResponse:
        try:
            record, is_suspended = await asyncio.to_thread(self._read_trainer_record, record_path)
        except OSError as error:
            return create_error_response("internal_error", f"cannot read {record_path.parent}: {error.strerror}")
        if record is None:
            return await self._endpoints[None].handle_request(request)
        if is_suspended:
            return create_error_response("unauthorized", f"the token is suspended: {SUSPENSION_CAUSE}")
        if (endpoint := self._endpoints.get(record.study)) is None:
            return create_error_response("recovering", f"the study {record.study!r} does not run at this site")
        ROLE.set(Role.TRAINER)
        watcher = asyncio.create_task(_abort_after_revocation(request, record_path))
        try:
            return await endpoint.handle_request(request)
        finally:
            watcher.cancel()

    def _read_trainer_record(self, record_path: Path) -> tuple[tokens.TokenRecord | None, bool]:
        """Also return whether the token is suspended."""
        record = tokens.read_record(record_path)
        return record, record is not None and tokens.is_suspended(self._site.path, record)


def _hash_token(token: str) -> bytes:
    return hashlib.sha256(token.encode()).digest()


def _read_tokens(endpoints: list[StudyEndpoint]) -> dict[StudyEndpoint, tuple[str, str]]:
    """Omit a directory that is absent or incomplete."""
    results = {}
    for endpoint in endpoints:
        with contextlib.suppress(SwarmLedgerError, OSError):
            results[endpoint] = endpoint.site.read_api_token(), endpoint.site.read_read_token()
    return results


def _derive_link_token(root: StudyEndpoint, study_read_token: str) -> str:
    """Either token of `root` obtains the result, so a change of either invalidates it. It reveals none of the three."""
    return hmac.new(f"{root.api_token}\n{root.read_token}".encode(), study_read_token.encode(), "sha256").hexdigest()


async def _abort_after_revocation(request: web.BaseRequest, record_path: Path) -> None:
    """A lease would otherwise keep the rounds waiting, and a long poll would receive the next model."""
    while True:
        await asyncio.sleep(_REVOCATION_POLL_SECONDS)
        with contextlib.suppress(OSError):
            if await asyncio.to_thread(tokens.read_record, record_path) is None and request.transport is not None:
                request.transport.abort()


def _release_applications() -> None:
    """aiohttp caches each application with its middlewares, which would keep every stopped peer and its files."""
    with contextlib.suppress(AttributeError):
        web_app._cached_build_middleware.cache_clear()


def _redact_request_text(record: logging.LogRecord) -> bool:
    """The error for a malformed request quotes the offending line, which may be the Authorization header."""
    if record.exc_info and isinstance(error := record.exc_info[1], HttpProcessingError):
        record.msg, record.exc_info = f"{record.msg}: {type(error).__name__}", None
    return True
