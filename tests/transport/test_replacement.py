"""Two complete transports on loopback, whose link is replaced while they call each other."""

import asyncio
import contextlib
import os
import random
from types import SimpleNamespace

import msgspec
import pytest
import uvloop

from harness.polling import poll_until
from swarmledger.transfer.pacer import Pacer
from swarmledger.transport.dialer import Dialer
from swarmledger.transport.frames import Packet, PacketKind, encode_frame
from swarmledger.transport.links import Links
from swarmledger.transport.router import Router
from swarmledger.transport.rpc import BulkReply, Rpc, RpcError
from swarmledger.transport.tls import TlsNetwork
from tests.support.ports import PortReservations
from tests.transport.endpoints import TIMEOUT_SECONDS, generate_keys

FAILURE_TIMEOUT_SECONDS = 1.0
PAYLOAD = os.urandom(2**20)


class Transport:
    """Answers a request, which is a delay in seconds, with PAYLOAD. It dials `addresses`."""

    def __init__(self, listen_address, addresses):
        private_key, self.key = generate_keys()
        self.network, self.links = TlsNetwork(private_key, listen_address), Links(self.key, b"", os.urandom(8), self)
        self.dialer = Dialer(self.network, self.links, addresses.get, random.Random(0))
        self.rpc = Rpc(Router(self.links, self.dialer.request_link), self, asyncio.create_task, 0)
        self.addresses, self.connections, self.closed_count = addresses, [], 0

    def is_authorized(self, key):
        return True

    may_relay = is_authorized

    def create_handshake_payload(self, key):
        return b""

    def handle_link_opened(self, key, handshake_payload):
        self.connections.append(self.links.by_key[key].connection)

    def handle_link_closed(self, key):
        self.closed_count += 1

    async def handle_request(self, source, body):
        async def produce_reply():
            return None, PAYLOAD

        await asyncio.sleep(msgspec.msgpack.decode(body))
        return BulkReply(produce_reply)

    async def run_ticks(self):
        await self.network.start(self.links.add_connection)
        with contextlib.closing(self.network), contextlib.closing(self.dialer), contextlib.closing(self.links):
            while True:
                self.links.check_links(FAILURE_TIMEOUT_SECONDS)
                self.links.announce_neighbors()
                self.rpc.check_calls(FAILURE_TIMEOUT_SECONDS)
                self.dialer.maintain_links(self.addresses, (), FAILURE_TIMEOUT_SECONDS / 2)
                await asyncio.sleep(0.02)

    async def fetch_payload(self, other, delay_seconds=0.0):
        assert (await self.rpc.call(other.key, delay_seconds, type(None)))[1] == PAYLOAD


@pytest.fixture
def run_pair():
    """Return a function that runs `check_connection(client, server)`, where only the client can dial."""
    ports = PortReservations()
    address = f"127.0.0.1:{ports.reserve(1)}"

    async def run_scenario(check_connection):
        server = Transport(address, {})
        client = Transport(None, {server.key: address})
        async with asyncio.timeout(TIMEOUT_SECONDS), asyncio.TaskGroup() as group:
            tasks = [group.create_task(transport.run_ticks()) for transport in (server, client)]
            assert await poll_until(lambda: client.connections and server.connections, TIMEOUT_SECONDS)
            await check_connection(client, server)
            for task in tasks:
                task.cancel()

    yield lambda check_connection: uvloop.run(run_scenario(check_connection))
    ports.release()


def test_renewal_fails_no_call_and_closes_the_old_connections(run_pair, monkeypatch):
    monkeypatch.setattr("swarmledger.tuning.RENEWAL_BYTES", 8 * len(PAYLOAD))

    async def call_until_renewed(caller, callee, delay_seconds):
        while len(caller.connections) < 4:
            await caller.fetch_payload(callee, delay_seconds)

    async def check_connection(client, server):
        pairs, delays = [(client, server), (server, client)], [0, 0.01, 2 * FAILURE_TIMEOUT_SECONDS]
        await asyncio.gather(*(call_until_renewed(*pair, delay) for pair in pairs for delay in delays))
        assert await poll_until(
            lambda: all(connection.is_closed for connection in client.connections[:-1]), TIMEOUT_SECONDS
        )
        assert (client.closed_count, server.closed_count) == (0, 0)

    run_pair(check_connection)


def test_link_that_cannot_be_renewed_closes_at_the_key_limit(run_pair, monkeypatch):
    monkeypatch.setattr("swarmledger.transport.links._MAX_ENCRYPTED_BYTES", len(PAYLOAD))

    async def check_connection(client, server):
        connections = client.connections[0], server.connections[0]
        # The reply itself exceeds the limit, so the link may close before the caller has it.
        with contextlib.suppress(RpcError):
            await client.fetch_payload(server)
        assert await poll_until(lambda: client.closed_count, TIMEOUT_SECONDS)
        assert max(connection.encrypted_byte_count for connection in connections) > len(PAYLOAD)

    run_pair(check_connection)


@pytest.mark.parametrize(("unacknowledged_byte_count", "connection_count"), [(0, 1), (1, 2)])
def test_silent_link_is_replaced_only_if_its_bytes_are_unacknowledged(
    run_pair, unacknowledged_byte_count, connection_count
):
    async def check_connection(client, server):
        link = client.links.by_key[server.key]
        link.connection.count_unacknowledged_bytes = lambda: unacknowledged_byte_count
        server.connections[0]._on_frame = lambda *frame: None
        server.connections[0].send_frame = lambda *frame: None
        server.links.check_links = lambda timeout_seconds: None
        # A replacement opens in the step that closes the old link. The dialer's reconnection comes later.
        loop, counts = asyncio.get_running_loop(), []
        client.handle_link_closed = lambda key: loop.call_soon(lambda: counts.append(len(client.connections)))
        assert await poll_until(lambda: counts, TIMEOUT_SECONDS)
        assert link.connection.is_closed
        assert counts[0] == connection_count

    run_pair(check_connection)


def test_exception_in_a_frame_handler_is_recorded_as_an_internal_error(run_pair):
    async def check_connection(client, server):
        server.handle_message = lambda source, body: 1 / 0
        server.network.close()
        client.rpc.send_message([server.key], "message")
        assert await poll_until(lambda: server.closed_count, TIMEOUT_SECONDS)
        assert "internal error in this site's peer (ZeroDivisionError)" in server.links.mismatches[client.key]

    run_pair(check_connection)


@pytest.mark.parametrize("is_native", [True, False])
def test_delivery_is_confirmed_after_the_queued_payloads(run_pair, monkeypatch, is_native):
    if not is_native:
        monkeypatch.setattr("swarmledger.transport.tls.find_fallback_reason", lambda: "the test selects the fallback")

    async def check_connection(client, server):
        link, payload_sizes, confirmed_sizes = client.links.by_key[server.key], [], []
        server.links.on_packet = lambda link, packet, payload: payload_sizes.append(len(payload))
        for _ in range(12):
            link.connection.send_frame(encode_frame(Packet(PacketKind.REPLY, 0, msgspec.Raw(b"\xc0"))), PAYLOAD)
        # No regular ping has a negative time.
        link.request_delivery_confirmation(-1.0, lambda: confirmed_sizes.append(sum(payload_sizes)))
        assert await poll_until(lambda: confirmed_sizes, TIMEOUT_SECONDS)
        assert confirmed_sizes == [12 * len(PAYLOAD)]
        assert link.connection.sent_byte_count > 12 * len(PAYLOAD)
        assert max(link.round_trips, default=0) < TIMEOUT_SECONDS

    run_pair(check_connection)


def test_confirmed_delivery_raises_a_pace_that_would_take_hours(run_pair):
    async def check_connection(client, server):
        server.connections[0].is_loopback = False
        pacer = Pacer(SimpleNamespace(capacity=125), server.links)
        for index in range(20):
            await pacer.acquire_send_budget(index, len(PAYLOAD))
            await client.fetch_payload(server)
        assert client.closed_count == 0

    run_pair(check_connection)
