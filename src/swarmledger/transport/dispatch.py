"""Lets several studies share one key, one listener and one native thread.

Each study has its own connections. The dialer's hello names the study, so an accepted connection belongs to none until
that frame arrives. The first study that opens a network is the site's *root*: a standalone study, or the consortium.
Its hello tells a dialer of an unknown study or release why it is refused.
"""

import asyncio
import contextvars
import functools
from collections.abc import Callable

from swarmledger import tuning
from swarmledger.ledger.encoding import DECODE_ERRORS
from swarmledger.ledger.signing import Key
from swarmledger.transport.base_connection import BaseConnection
from swarmledger.transport.frames import HELLO_REQUEST, Hello, decode_hello
from swarmledger.transport.network import Buffer, Connection
from swarmledger.transport.tls import TlsNetwork


class StudyNetwork:
    """The `Network` of one study's peer."""

    def __init__(self, tls_network: TlsNetwork, study_id: bytes, open_networks: dict[bytes, "StudyNetwork"]) -> None:
        self.traffic = tls_network.traffic
        self._tls_network = tls_network
        self._study_id = study_id
        self._open_networks = open_networks

    async def start(self, on_connection: Callable[[Connection], None]) -> None:
        self._on_connection, self._context = on_connection, contextvars.copy_context()
        self._open_networks[self._study_id] = self

    async def dial(
        self, address: str, expected_key: Key | None, retry_seconds: float = 1.0, defer_seconds: float = 0.0
    ) -> Key:
        return await self._tls_network.dial(address, expected_key, retry_seconds, defer_seconds, self.add_connection)

    def add_connection(self, connection: Connection) -> None:
        if self._open_networks.get(self._study_id) is self:
            self._context.run(self._on_connection, connection)
        else:
            connection.close()

    def close(self) -> None:
        self._open_networks.pop(self._study_id, None)


class ConnectionDispatcher:
    def __init__(self, tls_network: TlsNetwork) -> None:
        self.handle_stopped_study: Callable[[Key, Hello], bool] = lambda key, hello: False
        """Gets the hello of a study that does not run. Returns whether to close the connection without an answer."""
        self._tls_network = tls_network
        self._open_networks: dict[bytes, StudyNetwork] = {}
        self._timers: dict[Connection, asyncio.TimerHandle] = {}
        """The connections that have sent no frame yet."""

    def create_network(self, study_id: bytes) -> StudyNetwork:
        return StudyNetwork(self._tls_network, study_id, self._open_networks)

    async def start(self) -> None:
        await self._tls_network.start(self._add_connection)

    def close(self) -> None:
        self._tls_network.close()
        for connection in self._timers:
            connection.close()

    def _add_connection(self, connection: Connection) -> None:
        loop = asyncio.get_running_loop()
        self._timers[connection] = loop.call_later(tuning.HANDSHAKE_TIMEOUT_SECONDS, connection.close)
        connection.start(
            functools.partial(self._dispatch_connection, connection), functools.partial(self._cancel_timer, connection)
        )
        if len(self._timers) > 2 * tuning.MAX_PENDING_CONNECTIONS:
            self._cancel_timer(oldest := next(iter(self._timers)))
            oldest.close()

    def _cancel_timer(self, connection: Connection) -> None:
        if timer := self._timers.pop(connection, None):
            timer.cancel()

    def _dispatch_connection(self, connection: Connection, header: bytes, payload: Buffer) -> None:
        self._cancel_timer(connection)
        try:
            network = self._find_network(connection.remote_key, decode_hello(header))
        except DECODE_ERRORS:
            network = None
        if network is None:
            connection.close()
            return
        network.add_connection(connection)
        assert isinstance(connection, BaseConnection)
        if header != HELLO_REQUEST and not connection.is_closed:
            connection.deliver_frame(header, payload)

    def _find_network(self, key: Key, hello: Hello) -> StudyNetwork | None:
        if network := self._open_networks.get(hello.study_id):
            return network
        return None if self.handle_stopped_study(key, hello) else next(iter(self._open_networks.values()), None)
