"""Connection tests between sites, over the peers' own TLS and framing.

A probe authenticates with a temporary key, because a connection with the site's key would replace the running peer's
link. After the hellos, it sends a ping that needs several packets in each direction. Its hello to a listening doctor
names the probing site without proof, which is enough for a diagnosis: a listening doctor serves nothing.
"""

import asyncio
import contextlib
import dataclasses
import secrets
from collections.abc import AsyncIterator, Collection

import msgspec

from swarmledger.ledger.encoding import DECODE_ERRORS
from swarmledger.ledger.signing import Key
from swarmledger.transport.frames import (
    HELLO_REQUEST,
    Hello,
    Ping,
    create_hello,
    decode_frame,
    decode_hello,
    encode_frame,
)
from swarmledger.transport.network import Buffer, Connection, RefusalError, describe_error
from swarmledger.transport.proxy import Proxy
from swarmledger.transport.tls import TlsNetwork
from swarmledger.tuning import MAX_PENDING_CONNECTIONS, PROBE_CHUNK_BYTES

_DOCTOR_PROCESS_ID = b"doctor"


@dataclasses.dataclass(frozen=True)
class ProbeResult:
    """`error` is set unless `hello` is."""

    remote_key: Key = b""
    hello: Hello | None = None
    error: str = ""
    is_refused: bool = False
    """Whether `error` describes a `RefusalError`, and so names its own remedy."""
    drops_large_packets: bool = False

    @property
    def is_doctor(self) -> bool:
        return self.hello is not None and self.hello.process_id == _DOCTOR_PROCESS_ID


class Prober:
    """Dials as the site's peer would: through its proxy, and with the host name in the TLS handshake."""

    def __init__(self, site_key: Key, proxy: Proxy | None, timeout_seconds: float) -> None:
        self._site_key = site_key
        self._proxy = proxy
        self._timeout_seconds = timeout_seconds

    async def probe_address(self, address: str) -> ProbeResult:
        network = TlsNetwork(secrets.token_bytes(32), None, self._proxy)
        exchanges: list[_Exchange] = []
        await network.start(lambda connection: exchanges.append(_Exchange(connection)))
        try:
            async with asyncio.timeout(self._timeout_seconds):
                await network.dial(address, None)
                exchanges[0].connection.send_frame(HELLO_REQUEST)
                hello = await exchanges[0].read_hello()
            if hello is None:
                return ProbeResult(error="the other end completed TLS, but sent no swarmledger hello")
            return await self._send_large_ping(exchanges[0], hello)
        except TimeoutError:
            route = f" through the proxy {self._proxy.address}" if self._proxy else ""
            return ProbeResult(error=f"no answer{route} within {self._timeout_seconds:g} s")
        except OSError as error:
            return ProbeResult(error=describe_error(error), is_refused=isinstance(error, RefusalError))
        finally:
            for exchange in exchanges:
                exchange.connection.close()

    async def _send_large_ping(self, exchange: "_Exchange", hello: Hello) -> ProbeResult:
        """Another release closes the connection instead of replying, which is no sign of lost packets."""
        result = ProbeResult(exchange.connection.remote_key, hello)
        payload = self._site_key if result.is_doctor else msgspec.msgpack.encode(None)
        exchange.connection.send_frame(encode_frame(create_hello(hello.study_id, payload=payload)))
        exchange.connection.send_frame(encode_frame(Ping(0.0, padding=bytes(PROBE_CHUNK_BYTES))))
        try:
            await asyncio.wait_for(exchange.read_large_ping(), self._timeout_seconds)
        except TimeoutError:
            return dataclasses.replace(result, drops_large_packets=True)
        return result


class _Exchange:
    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self._headers: asyncio.Queue[bytes] = asyncio.Queue(maxsize=8)
        connection.start(self._handle_frame, lambda: self._handle_frame(b"", b""))

    async def read_hello(self) -> Hello | None:
        """Return None if the connection closes, or the next frame is no hello."""
        try:
            return decode_hello(await self._headers.get())
        except DECODE_ERRORS:
            return None

    async def read_large_ping(self) -> Ping | None:
        """Skip other frames. Return None if the connection closes."""
        with contextlib.suppress(*DECODE_ERRORS):
            while True:
                if isinstance(frame := decode_frame(await self._headers.get()), Ping) and frame.padding:
                    return frame
        return None

    def _handle_frame(self, header: bytes, payload: Buffer) -> None:
        if header != HELLO_REQUEST:
            with contextlib.suppress(asyncio.QueueFull):
                self._headers.put_nowait(header)


@contextlib.asynccontextmanager
async def answer_probes(
    network: TlsNetwork, study_id: bytes, member_keys: Collection[Key], timeout_seconds: float
) -> AsyncIterator[set[Key]]:
    """Listen in place of the peer, and yield the growing set of members that have connected."""
    callers: set[Key] = set()
    tasks: set[asyncio.Task[None]] = set()

    async def answer_probe(exchange: _Exchange) -> None:
        with contextlib.closing(exchange.connection), contextlib.suppress(TimeoutError):
            exchange.connection.send_frame(encode_frame(create_hello(study_id, _DOCTOR_PROCESS_ID)))
            hello = await asyncio.wait_for(exchange.read_hello(), timeout_seconds)
            if hello is None:
                return
            if hello.handshake_payload in member_keys:
                callers.add(hello.handshake_payload)
            if ping := await asyncio.wait_for(exchange.read_large_ping(), timeout_seconds):
                exchange.connection.send_frame(encode_frame(Ping(ping.sent_at, is_reply=True, padding=ping.padding)))
                # The prober closes once it has read the reply. Closing first could discard it.
                await asyncio.wait_for(exchange.read_large_ping(), timeout_seconds)

    def handle_connection(connection: Connection) -> None:
        # A member's running peer gets no hello, so that it never takes this process for the site's peer.
        if connection.remote_key in member_keys:
            callers.add(connection.remote_key)
        if connection.remote_key in member_keys or len(tasks) >= MAX_PENDING_CONNECTIONS:
            connection.close()
            return
        tasks.add(task := asyncio.create_task(answer_probe(_Exchange(connection))))
        task.add_done_callback(tasks.discard)

    await network.start(handle_connection)
    with contextlib.closing(network):
        yield callers
