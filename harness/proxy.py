"""A TCP proxy in front of the peers of one machine, which blocks, delays or limits each direction of each pair.

A blocked direction holds its bytes and closes nothing, as a network that drops packets does. A site advertises one
address to all members, so the proxy identifies the dialing site by the process that owns the other end of the
connection. Linux only.
"""

import asyncio
import collections
import contextlib
import itertools
import os
import socket
import struct
from collections.abc import Callable, Iterable

from harness.site import Site

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
# sizeof(struct nlmsghdr) + offsetof(struct inet_diag_msg, idiag_inode)
_INODE_OFFSET = 16 + 68
_BURST_SECONDS = 0.1

Address = tuple[str, int]
Link = tuple[int, int]
LinkFilter = Callable[[int, int], bool]


class Proxy:
    """Sites are identified by an index. It runs on `loop`, and any thread may call its methods.

    It buffers a few times `block_bytes` per direction, so a rate limit needs a small value.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop, block_bytes: int) -> None:
        self.delay_seconds = 0.0
        self.received_byte_counts: collections.Counter[Link] = collections.Counter()
        """The bytes delivered for each (sender, receiver)."""
        self._loop, self._block_bytes = loop, block_bytes
        self._sites: dict[int, Site] = {}
        self._socket_owners: dict[str, int] = {}
        self._servers: list[asyncio.Server] = []
        self._connections: dict[asyncio.Task[None], Link] = {}
        self._is_blocked: LinkFilter = lambda *link: False
        self._max_passed_bytes = -1
        self._filter_changed = asyncio.Event()
        self._rates: dict[Link | int, float | None] = {}
        self._busy_until: dict[Link | int, float] = {}

    def add_site(self, index: int, site: Site, advertised_address: Address, listen_address: Address) -> None:
        if index not in self._sites:
            self._sites[index] = site
            listener = socket.create_server(advertised_address)
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, self._block_bytes)
            asyncio.run_coroutine_threadsafe(self._serve_site(index, listener, listen_address), self._loop)

    def block_links(self, is_blocked: LinkFilter, max_passed_bytes: int = -1) -> None:
        """`is_blocked(sender, receiver)` selects the directions, and replaces the previous filter.

        As in an MTU black hole, a connection is blocked only from its first write of more than `max_passed_bytes`.
        """
        self._is_blocked, self._max_passed_bytes = is_blocked, max_passed_bytes
        self._loop.call_soon_threadsafe(self._filter_changed.set)

    def partition(self, first_side: Iterable[int], second_side: Iterable[int], *, is_one_way: bool = False) -> None:
        links = set(itertools.product(first_side, second_side))
        self.block_links(lambda *link: link in links or (link[::-1] in links and not is_one_way))

    def heal(self) -> None:
        self.block_links(lambda *link: False)

    def limit_download_rate(self, index: int, bytes_per_second: float | None) -> None:
        """Limit the sum of all that a site receives. None removes the limit."""
        self._rates[index] = bytes_per_second

    def limit_link_rate(self, sender: int, receiver: int, bytes_per_second: float | None) -> None:
        self._rates[sender, receiver] = bytes_per_second

    def reset_connections(self, index: int) -> None:
        self._loop.call_soon_threadsafe(self._abort_connections, lambda *link: index in link)

    def reset_blocked_connections(self) -> None:
        """Discard the held bytes, which `heal` would otherwise deliver late."""
        self._loop.call_soon_threadsafe(self._abort_connections, self._is_blocked)

    def close(self) -> None:
        for server in self._servers:
            self._loop.call_soon_threadsafe(server.close)
        self._loop.call_soon_threadsafe(self._abort_connections, lambda *link: True)

    def _abort_connections(self, is_selected: LinkFilter) -> None:
        for task, link in self._connections.items():
            if is_selected(*link) or is_selected(*link[::-1]):
                task.cancel()

    async def _serve_site(self, index: int, listener: socket.socket, address: Address) -> None:
        def accept_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            if (dialer := self._find_dialer(writer)) is None:
                writer.transport.abort()
                return
            task = asyncio.create_task(self._relay_connection((dialer, index), address, reader, writer))
            self._connections[task] = dialer, index
            task.add_done_callback(self._connections.pop)

        self._servers.append(await asyncio.start_server(accept_connection, sock=listener, limit=self._block_bytes))

    def _find_dialer(self, writer: asyncio.StreamWriter) -> int | None:
        source = writer.get_extra_info("peername")
        inode = source and _find_socket_inode(source, writer.get_extra_info("sockname"))
        if inode and f"socket:[{inode}]" not in self._socket_owners:
            self._socket_owners = {}
            process_ids = {index: process.pid for index, site in list(self._sites.items()) if (process := site.process)}
            for index, process_id in process_ids.items():
                with contextlib.suppress(OSError), os.scandir(f"/proc/{process_id}/fd") as descriptors:
                    for descriptor in descriptors:
                        with contextlib.suppress(OSError):
                            self._socket_owners[os.readlink(descriptor.path)] = index
        return self._socket_owners.get(f"socket:[{inode}]")

    async def _relay_connection(
        self, link: Link, address: Address, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            cleanup.callback(writer.transport.abort)
            await self._wait_until_unblocked(link)
            target_reader, target_writer = await asyncio.open_connection(*address, limit=self._block_bytes)
            cleanup.callback(target_writer.transport.abort)
            target_writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, self._block_bytes)
            async with asyncio.TaskGroup() as directions:
                directions.create_task(self._forward_bytes(link, reader, target_writer))
                directions.create_task(self._forward_bytes((link[1], link[0]), target_reader, writer))

    async def _forward_bytes(self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(self._block_bytes):
                if self.delay_seconds:
                    await asyncio.sleep(self.delay_seconds)
                await self._wait_until_unblocked(link, len(data))
                for bottleneck in (link, link[1]):
                    await self._wait_for_transmission(bottleneck, len(data))
                if writer.is_closing():
                    break
                writer.write(data)
                self.received_byte_counts[link] += len(data)
                await writer.drain()
        await self._wait_until_unblocked(link)
        writer.close()

    async def _wait_until_unblocked(self, link: Link, byte_count: int = 0) -> None:
        while self._is_blocked(*link) and byte_count > self._max_passed_bytes:
            self._filter_changed.clear()
            await self._filter_changed.wait()

    async def _wait_for_transmission(self, bottleneck: Link | int, byte_count: int) -> None:
        if rate := self._rates.get(bottleneck):
            now = self._loop.time()
            start_time = max(self._busy_until.get(bottleneck, 0), now - _BURST_SECONDS)
            self._busy_until[bottleneck] = start_time + byte_count / rate
            await asyncio.sleep(self._busy_until[bottleneck] - now)


def _find_socket_inode(source: Address, destination: Address) -> int | None:
    """Look up one local TCP socket, as sock_diag(7) describes. Reading /proc/net/tcp would cost O(sockets)."""
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 0xFFFFFFFF)
    request += struct.pack(
        "!HH16s16s", source[1], destination[1], socket.inet_aton(source[0]), socket.inet_aton(destination[0])
    )
    request += struct.pack("=Iq", 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("=IHHII", 16 + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0) + request)
        reply = netlink.recv(4096)
    if struct.unpack_from("=H", reply, 4)[0] != _SOCK_DIAG_BY_FAMILY:
        return None
    return int(struct.unpack_from("=I", reply, _INODE_OFFSET)[0])
