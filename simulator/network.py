"""Ordered connections with latency, bandwidth, partly received frames, resets and partitions.

As with TCP, a partition loses nothing: it holds frames back until it ends or an endpoint closes. A machine without
power sends no reset, so the other end learns nothing until it sends to the rebooted machine.
"""

import asyncio
import collections
import dataclasses
import errno
import math
import random
import zlib
from collections.abc import Callable

from simulator.loop import Process, VirtualLoop
from swarmledger.transport.network import (
    MAX_UNAUTHORIZED_FRAME_BYTES,
    Buffer,
    Connection,
    Payload,
    RefusalError,
    Traffic,
)

_DIAL_TIMEOUT_SECONDS = 10
_FRAGMENT_SECONDS = 0.05
_BLACK_HOLE_MTU_BYTES = 1300


@dataclasses.dataclass(eq=False)
class Host:
    key: bytes
    address: str | None
    latency_seconds: float
    extra_delay_seconds: float = 0.0
    bytes_per_second: float = math.inf
    has_power: bool = True
    listener: "SimulatedNetwork | None" = None


class Fabric:
    """The network between all hosts. `checksum` covers every frame and its time, to detect nondeterminism."""

    def __init__(self, loop: VirtualLoop, generator: random.Random, is_loopback: bool) -> None:
        self.loop = loop
        self.generator = generator
        self.is_loopback = is_loopback
        self.hosts: dict[str, Host] = {}
        self.connections: dict[SimulatedConnection, None] = {}
        self.blocked: collections.Counter[tuple[Host, Host]] = collections.Counter()
        self.black_holes: collections.Counter[tuple[Host, Host]] = collections.Counter()
        """The paths that drop large packets. TCP then holds back the first large frame, and all frames after it."""
        self.checksum = 0

    def block_paths(self, paths: list[tuple[Host, Host]]) -> None:
        self.blocked += collections.Counter(paths)

    def unblock_paths(self, paths: list[tuple[Host, Host]]) -> None:
        self.blocked -= collections.Counter(paths)
        self._resume_deliveries()

    def add_black_holes(self, paths: list[tuple[Host, Host]]) -> None:
        self.black_holes += collections.Counter(paths)

    def remove_black_holes(self, paths: list[tuple[Host, Host]]) -> None:
        self.black_holes -= collections.Counter(paths)
        self._resume_deliveries()

    def _resume_deliveries(self) -> None:
        for connection in self.connections:
            if connection.inbox:
                connection.schedule_delivery(self.loop.now + 0.3 * self.generator.random())

    def set_bandwidth(self, host: Host, bytes_per_second: float) -> None:
        """Frames that were queued at the previous rate arrive at once."""
        host.bytes_per_second = bytes_per_second
        for connection in self.connections:
            if host in (connection.host, connection.remote.host):
                connection.expedite_frames()

    def draw_delay(self, source: Host, destination: Host) -> float:
        draw = self.generator.random
        extra_seconds = source.extra_delay_seconds + destination.extra_delay_seconds
        return (source.latency_seconds + destination.latency_seconds) * (0.5 + draw()) + extra_seconds * draw()


class SimulatedConnection:
    """One endpoint. An item of `inbox` is (arrival time, header, payload), where no header means end of stream."""

    remote: "SimulatedConnection"

    def __init__(self, network: "SimulatedNetwork", remote_key: bytes, is_outbound: bool) -> None:
        self.host = network.host
        self.remote_key = remote_key
        self.is_outbound = is_outbound
        self.is_loopback = network.fabric.is_loopback
        self.max_frame_bytes = MAX_UNAUTHORIZED_FRAME_BYTES
        self.last_received_at = network.fabric.loop.now
        self.is_receiving_frame = False
        self.error: Exception | None = None
        self.encrypted_byte_count = self.sent_byte_count = 0
        self.inbox: collections.deque[tuple[float, bytes | None, bytes]] = collections.deque()
        self._network = network
        self._fabric = network.fabric
        self._loop = network.fabric.loop
        self._is_closed = False
        self._on_frame: Callable[[bytes, Buffer], None] | None = None
        self._on_close: Callable[[], None] = lambda: None
        self._drained_at = 0.0
        self._fabric.connections[self] = None

    def count_unacknowledged_bytes(self) -> int:
        """A frame without payload is acknowledged at once, unless a partition holds it back."""
        is_blocked = (self.host, self.remote.host) in self._fabric.blocked or self.remote._is_next_frame_dropped()
        return sum(len(payload) + is_blocked * len(header or b"") for _, header, payload in self.remote.inbox)

    def start(self, on_frame: Callable[[bytes, Buffer], None], on_close: Callable[[], None]) -> None:
        self._on_frame, self._on_close = on_frame, on_close
        self.schedule_delivery(self._loop.now)

    def send_frame(self, header: bytes, payload: Payload = b"") -> None:
        if self._is_closed:
            return
        fabric, remote, byte_count = self._fabric, self.remote, len(header) + len(payload)
        fabric.checksum = zlib.crc32(header, zlib.crc32(self._loop.now.hex().encode(), fabric.checksum))
        self._network.traffic.bytes_sent += byte_count
        self.encrypted_byte_count += byte_count
        self.sent_byte_count += byte_count
        if remote._is_closed:
            if remote.host.has_power and not self.inbox:
                remote._enqueue_frame(None, b"", 0.0)
            return
        self._enqueue_frame(
            header, bytes(payload), byte_count / min(self.host.bytes_per_second, remote.host.bytes_per_second)
        )

    async def wait_writable(self) -> None:
        while self._drained_at > self._loop.now and not self._is_closed:
            await asyncio.sleep(min(self._drained_at - self._loop.now + 1e-6, 0.25))

    def close(self, *, is_silent: bool = False) -> None:
        if self._is_closed:
            return
        self._is_closed, self.is_receiving_frame = True, False
        del self._fabric.connections[self]
        self._loop.call_soon(lambda: self._on_close(), context=self._network.process.context)
        # An abort discards the frames that have not left the sender, which may be any suffix.
        while self.remote.inbox and self._fabric.generator.random() < 0.7:
            self.remote.inbox.pop()
        if not is_silent:
            self._enqueue_frame(None, b"", 0.0)

    def schedule_delivery(self, when: float) -> None:
        self._loop.call_at(when, self._deliver_frames, context=self._network.process.context)

    def expedite_frames(self) -> None:
        self.remote._drained_at = now = self._loop.now
        self.inbox = collections.deque((now, header, payload) for _, header, payload in self.inbox)
        self.schedule_delivery(now)

    def _enqueue_frame(self, header: bytes | None, payload: bytes, transfer_seconds: float) -> None:
        remote = self.remote
        self._drained_at = max(self._drained_at, self._loop.now) + transfer_seconds
        arrives_at = self._drained_at + self._fabric.draw_delay(self.host, remote.host)
        if remote.inbox:
            arrives_at = max(arrives_at, remote.inbox[-1][0])
        remote.inbox.append((arrives_at, header, payload))
        for index in range(int(transfer_seconds / _FRAGMENT_SECONDS) + 1):
            remote.schedule_delivery(arrives_at - index * _FRAGMENT_SECONDS)

    def _is_next_frame_dropped(self) -> bool:
        if not self.inbox or (self.remote.host, self.host) not in self._fabric.black_holes:
            return False
        _, header, payload = self.inbox[0]
        return len(header or b"") + len(payload) > _BLACK_HOLE_MTU_BYTES

    def _deliver_frames(self) -> None:
        inbox, now, traffic = self.inbox, self._loop.now, self._network.traffic
        if self._on_frame is None or not inbox or self._is_closed:
            return
        if (self.remote.host, self.host) in self._fabric.blocked or self._is_next_frame_dropped():
            return
        self.last_received_at, self.is_receiving_frame = now, inbox[0][0] > now
        while inbox and inbox[0][0] <= now and not self._is_closed and not self._is_next_frame_dropped():
            _, header, payload = inbox.popleft()
            if header is None or len(header) + len(payload) > self.max_frame_bytes:
                self.close()
                return
            self.encrypted_byte_count += len(header) + len(payload)
            traffic.bytes_received += len(header) + len(payload)
            traffic.remote_bytes_received += 0 if self.is_loopback else len(header) + len(payload)
            self._on_frame(header, payload)


class SimulatedNetwork:
    """The sockets of one process."""

    def __init__(self, fabric: Fabric, host: Host, process: Process) -> None:
        self.traffic = Traffic()
        self.fabric = fabric
        self.host = host
        self.process = process

    async def start(self, on_connection: Callable[[Connection], None]) -> None:
        self._on_connection = on_connection
        self.host.listener = self

    async def dial(
        self, address: str, expected_key: bytes | None, retry_seconds: float = 1.0, defer_seconds: float = 0.0
    ) -> bytes:
        fabric, host = self.fabric, self.fabric.hosts[address]
        for attempt_index in range(math.ceil(_DIAL_TIMEOUT_SECONDS / retry_seconds)):
            await asyncio.sleep(4 * fabric.draw_delay(self.host, host))
            if host.has_power and (self.host, host) not in fabric.blocked and (host, self.host) not in fabric.blocked:
                if host.listener is None:
                    raise ConnectionRefusedError(errno.ECONNREFUSED, "Connection refused")
                if expected_key not in (None, host.key):
                    raise RefusalError("the peer at this address has another key")
                if not host.listener.process.is_paused:
                    if attempt_index and defer_seconds:
                        await asyncio.sleep(defer_seconds)
                        return await self.dial(address, expected_key, retry_seconds)
                    self._connect_to(host.listener)
                    return host.key
            await asyncio.sleep(retry_seconds)
        raise TimeoutError(f"no handshake within {_DIAL_TIMEOUT_SECONDS} s")

    def close(self) -> None:
        if self.host.listener is self:
            self.host.listener = None

    def _connect_to(self, listener: "SimulatedNetwork") -> None:
        outbound = SimulatedConnection(self, listener.host.key, is_outbound=True)
        inbound = SimulatedConnection(listener, self.host.key, is_outbound=False)
        outbound.remote, inbound.remote = inbound, outbound
        accepted_at = self.fabric.loop.now + self.fabric.draw_delay(self.host, listener.host)
        self.fabric.loop.call_at(accepted_at, listener._on_connection, inbound, context=listener.process.context)
        self._on_connection(outbound)
