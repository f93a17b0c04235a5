"""Delivery of packets over a direct link, or through one relay that has a link to the destination.

Delivery is best effort. A multicast sends one copy on each link, which keeps the leader's traffic at about
2 * sqrt(n) copies. Only members relay, because the destination believes the source that the relay names.
"""

from collections.abc import Callable, Iterable, Set

from msgspec.structs import replace

from swarmledger.ledger.signing import Key
from swarmledger.transport.frames import Packet, PacketKind, create_packet, decompress_packet, encode_frame
from swarmledger.transport.links import Link, Links
from swarmledger.transport.network import Buffer, Payload


class Router:
    """Chooses the first link of each route. Its cached routes are valid for one `Links.version`."""

    def __init__(self, links: Links, request_link: Callable[[Key, bool], None]) -> None:
        self.links = links
        self.on_packet: Callable[[Link, Key, Packet, Buffer], None] = lambda link, source, packet, payload: None
        self.request_link = links.request_link = request_link
        self._relays: list[Link] = []
        self._routes: dict[Key, Link | None] = {}
        self._routes_version = -1
        self._busy_keys: Set[Key] = frozenset()
        self._slow_keys: Set[Key] = frozenset()
        links.on_packet = self._handle_packet

    def set_busy_keys(self, keys: Set[Key], slow_keys: Set[Key]) -> None:
        """These members relay only if no other timely neighbor can.

        Those of `slow_keys` also yield to a neighbor that was late earlier: their link to the destination may be slow.
        """
        if (keys, slow_keys) != (self._busy_keys, self._slow_keys):
            self._busy_keys, self._slow_keys = keys, slow_keys
            self._routes_version = -1

    def find_route(self, key: Key) -> Link | None:
        """Return the first link on the way to `key`."""
        link = self.links.by_key.get(key)
        direct_link = link if link is not None and link.is_live else None
        if direct_link is not None and self._is_delivering(direct_link) and key not in self.links.avoided_keys:
            return direct_link
        if self._routes_version != self.links.version:
            self._routes_version, self._routes = self.links.version, {}
            may_relay = self.links.delegate.may_relay
            self._relays = [
                link
                for key, link in self.links.by_key.items()
                if link.is_live and not link.is_unreachable and self._is_delivering(link) and may_relay(key)
            ]
            self._relays.sort(key=self._rank_relay)
        if key not in self._routes:
            self._routes[key] = next((relay for relay in self._relays if key in relay.neighbors), None)
        return self._routes[key] or direct_link

    def send_message(self, destinations: Iterable[Key], body: object) -> None:
        packet, direct_header = create_packet(PacketKind.MESSAGE, 0, body), b""
        keys_by_link: dict[Link, list[Key]] = {}
        for key in destinations:
            if key == self.links.key:
                continue
            # A silent link still gets packets, so that it recovers at once when the other end resumes.
            if (link := self.find_route(key) or self.links.by_key.get(key)) is not None:
                keys_by_link.setdefault(link, []).append(key)
            # If the best relay is late, every relay is, and may have failed.
            if link is None or (link.is_late and link.connection.remote_key != key):
                self.request_link(key, False)
        for link, keys in keys_by_link.items():
            if keys == [link.connection.remote_key]:
                direct_header = direct_header or encode_frame(packet)
                link.connection.send_frame(direct_header)
            else:
                link.connection.send_frame(encode_frame(replace(packet, destinations=tuple(keys))))

    def send_request(self, link: Link, destination: Key, call_id: int, body: object) -> None:
        if link.is_late and link.connection.remote_key != destination:
            self.request_link(destination, False)
        _send_on_link(link, destination, create_packet(PacketKind.REQUEST, call_id, body), b"")

    def send_reply(
        self, link: Link, caller: Key, kind: PacketKind, call_id: int, body: object, payload: Payload = b""
    ) -> None:
        """Send along `link`, on which the request arrived. The caller notices if that route fails, but no other."""
        _send_on_link(link, caller, create_packet(kind, call_id, body), payload)

    def _rank_relay(self, link: Link) -> tuple[bool, ...]:
        """A peer with far more links than this one has a route to most members, and would relay for all of them."""
        key = link.connection.remote_key
        is_busy = key in self._busy_keys or len(link.neighbors) > 2 * len(self.links.by_key)
        return key in self.links.avoided_keys, link.is_late, key in self._slow_keys, link.was_late, is_busy

    def _is_delivering(self, link: Link) -> bool:
        """TCP can stall in one direction. The other end then leaves this peer out of its neighbors."""
        return not link.neighbors or self.links.key in link.neighbors

    def _handle_packet(self, link: Link, packet: Packet, payload: Buffer) -> None:
        sender = link.connection.remote_key
        if packet.destinations and link.is_authorized:
            self._forward_packet(sender, packet, payload)
        is_addressed = not packet.destinations or self.links.key in packet.destinations
        if is_addressed and (not packet.source or self.links.delegate.may_relay(sender)):
            packet = decompress_packet(packet, link.connection.max_frame_bytes)
            self.on_packet(link, packet.source or sender, packet, payload)

    def _forward_packet(self, source: Key, packet: Packet, payload: Buffer) -> None:
        header = encode_frame(replace(packet, destinations=(), source=source))
        for key in packet.destinations:
            if (link := self.links.by_key.get(key)) and link.is_authorized:
                link.connection.send_frame(header, payload)


def _send_on_link(link: Link, destination: Key, packet: Packet, payload: Payload) -> None:
    destinations = () if link.connection.remote_key == destination else (destination,)
    link.connection.send_frame(encode_frame(replace(packet, destinations=destinations)), payload)
