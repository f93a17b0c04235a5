"""A link with a rate, a queue, a delay, random loss and outages, between two namespaces. Requires root and iproute2.

Each end is a TUN device whose tbf has the rate and the queue. A process copies the packets between them, so no netem
is needed, and neither kernel learns that a packet was dropped: TCP backs off as it does on a real path.
"""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import random
import select
import struct
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from harness.namespaces import Namespace

# From linux/if_tun.h: TUNSETIFF, and IFF_TUN | IFF_NO_PI.
_SET_INTERFACE = 0x400454CA
_INTERFACE_FLAGS = 0x1001
_MAX_PACKET_BYTES = 65535


class LinkConditions(NamedTuple):
    rate_mbit: float
    queue_seconds: float
    round_trip_seconds: float
    loss_fraction: float
    mtu: int


@contextlib.contextmanager
def open_link(
    first: Namespace, second: Namespace, name: str, conditions: LinkConditions, is_connected: Callable[[], bool]
) -> Iterator[None]:
    """Route the traffic between two hosts over a new link. `is_connected` runs in a forked process."""
    with ThreadPoolExecutor(1) as executor:
        ends = [executor.submit(_create_end, *hosts, name, conditions) for hosts in ((first, second), (second, first))]
    descriptors = [end.result() for end in ends]
    process = multiprocessing.get_context("fork").Process(
        target=_copy_packets, args=(descriptors, conditions, is_connected), daemon=True
    )
    process.start()
    for descriptor in descriptors:
        os.close(descriptor)
    try:
        yield
    finally:
        process.kill()
        process.join()


def _create_end(local: Namespace, remote: Namespace, name: str, conditions: LinkConditions) -> int:
    """Return the descriptor of a new device in `local`. The calling thread stays in that namespace."""
    local.enter()
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, _SET_INTERFACE, struct.pack("16sH22x", name.encode(), _INTERFACE_FLAGS))
    burst_bytes = max(2 * conditions.mtu, 16384)
    token_bucket = f"rate {conditions.rate_mbit:g}mbit burst {burst_bytes} latency {conditions.queue_seconds:g}s"
    for line in (
        f"ip link set {name} mtu {conditions.mtu} up",
        f"ip route add {remote.address} dev {name} src {local.address}",
        f"tc qdisc add dev {name} root tbf {token_bucket}",
    ):
        local.run_tool(*line.split())
    return descriptor


def _copy_packets(descriptors: list[int], conditions: LinkConditions, is_connected: Callable[[], bool]) -> None:
    other_ends = dict(zip(descriptors, reversed(descriptors), strict=True))
    packets: collections.deque[tuple[float, int, bytes]] = collections.deque()
    generator = random.Random()
    while True:
        timeout_seconds = max(0.0, packets[0][0] - time.monotonic()) if packets else None
        for descriptor in select.select(descriptors, (), (), timeout_seconds)[0]:
            packet = os.read(descriptor, _MAX_PACKET_BYTES)
            if is_connected() and generator.random() >= conditions.loss_fraction:
                packets.append((time.monotonic() + conditions.round_trip_seconds / 2, other_ends[descriptor], packet))
        while packets and packets[0][0] <= time.monotonic():
            os.write(*packets.popleft()[1:])
