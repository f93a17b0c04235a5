"""Direct links: the opening handshake, one link per key, liveness and round-trip times.

Any key may connect, because a peer that was offline during membership changes does not know the current keys. A link
gets rights only while the delegate authorizes its key.

A link that is stalled in TCP's retransmission backoff, or near the limit of its TLS keys, is replaced before it closes.
The new connection has a higher generation and gets all new traffic. The old one is retired: it completes its calls and
frames, gets no keepalive after that, and closes like any silent link.
"""

import asyncio
import collections
import dataclasses
import math
import statistics
from collections.abc import Callable, Container, Set
from typing import Protocol

from swarmledger import tuning
from swarmledger.ledger.encoding import DECODE_ERRORS
from swarmledger.ledger.signing import Key
from swarmledger.transport.frames import (
    Hello,
    Neighbors,
    Packet,
    Ping,
    create_hello,
    create_neighbors,
    decode_frame,
    decode_hello,
    encode_frame,
    find_mismatch,
)
from swarmledger.transport.network import (
    MAX_FRAME_BYTES,
    MAX_UNAUTHORIZED_FRAME_BYTES,
    Buffer,
    Connection,
    InternalError,
)

# RFC 8446, section 5.5, allows one AES-GCM key 2^24.5 records of 16 KiB, which is 389 GB.
_MAX_ENCRYPTED_BYTES = 2**38
# A link that is silent for this many failure timeouts gets a ping, and further ones at the same interval.
_KEEPALIVE_TIMEOUTS = 1 / 2
# A peer with more links measures each round trip less often, so that its rate of pings stays the same.
_MAX_SAMPLED_LINK_COUNT = 16


class LinkDelegate(Protocol):
    def is_authorized(self, key: Key) -> bool: ...
    def may_relay(self, key: Key) -> bool: ...
    def create_handshake_payload(self, key: Key) -> bytes: ...
    def handle_link_opened(self, key: Key, handshake_payload: bytes) -> None: ...
    def handle_link_closed(self, key: Key) -> None: ...


@dataclasses.dataclass(eq=False)
class Link:
    """One connection to a peer. `process_id` is None until its hello arrives."""

    connection: Connection
    opened_at: float
    generation: int = 0
    process_id: bytes | None = None
    is_live: bool = True
    """Whether a byte arrived within the failure timeout."""
    has_stalled: bool = False
    """Whether the link was ever silent with unacknowledged bytes. A paused or busy peer's kernel acknowledges them."""
    call_count: int = 0
    is_suspected: bool = False
    is_unreachable: bool = False
    is_late: bool = False
    """Whether messages wait so long on this link that the other end relays only as a last resort."""
    was_late: bool = False
    """Whether `is_late` was ever set. Such a link is timely while it is idle, so it is the last choice of relay."""
    is_authorized: bool = False
    neighbors: frozenset[Key] = frozenset()
    announced_neighbors: frozenset[Key] | None = None
    pinged_at: float = 0.0
    round_trips: collections.deque[float] = dataclasses.field(default_factory=lambda: collections.deque(maxlen=8))
    bulk_lock: asyncio.Lock = dataclasses.field(default_factory=asyncio.Lock)
    delivery_callback: tuple[float, Callable[[], None]] | None = None
    """The `sent_at` of the last ping of `request_delivery_confirmation`, and its `on_delivery`."""

    def request_delivery_confirmation(self, now: float, on_delivery: Callable[[], None]) -> None:
        """Call `on_delivery` once the other peer has read all frames so far, unless a later request replaces this one.

        The ping has a payload, so that it overtakes no frame. Its reply is no sample of the round trip.
        """
        self.delivery_callback = now, on_delivery
        self.connection.send_frame(encode_frame(Ping(now)), bytes(1))

    def update_frame_limit(self) -> None:
        """The reply to a call may be large, whatever the key's rights."""
        is_large = self.is_authorized or self.call_count
        self.connection.max_frame_bytes = MAX_FRAME_BYTES if is_large else MAX_UNAUTHORIZED_FRAME_BYTES

    @property
    def needs_replacement(self) -> bool:
        """The end that dialed renews the keys, because the other end may be unable to dial."""
        is_renewal_due = self.connection.is_outbound and self.connection.encrypted_byte_count > tuning.RENEWAL_BYTES
        return is_renewal_due or (self.has_stalled and not self.is_live)

    @property
    def is_idle(self) -> bool:
        return not (
            self.call_count or self.connection.is_receiving_frame or self.connection.count_unacknowledged_bytes()
        )


class Links:
    """Owns all connections. Both ends of several connections choose the same one for `by_key`."""

    def __init__(self, key: Key, study_id: bytes, process_id: bytes, delegate: LinkDelegate) -> None:
        self.key = key
        self.delegate = delegate
        self.by_key: dict[Key, Link] = {}
        self.mismatches: dict[Key, str] = {}
        """Why the last connection with a key was refused."""
        self.avoided_keys: set[Key] = set()
        """The peers whose links lose large frames, even after a reconnection. Routes bypass those links if they can."""
        self.is_passive = False
        """See `Hello.is_passive`."""
        self.version = 0
        """Increases whenever a route may have changed."""
        self.round_trip_seconds = 0.0
        """The median over the links of their lowest recent round trip."""
        self.next_check_at = -math.inf
        """Until then no link is silent, and no announcement is due."""
        self.on_change: Callable[[], None] = lambda: None
        """Called when `version` has increased, and when a dial is requested or has ended."""
        self.on_packet: Callable[[Link, Packet, Buffer], None] = lambda link, packet, payload: None
        self.on_link_lost: Callable[[Link], None] = lambda link: None
        self.on_neighbors_lost: Callable[[Link], None] = lambda link: None
        self.request_link: Callable[[Key, bool], None] = lambda key, is_urgent: None
        self._study_id = study_id
        self._process_id = process_id
        self._recently_closed: set[Key] = set()
        self._announced_version = -1
        self._checked_at = -math.inf
        self._sampled_version: int | None = None
        """The `version` of `round_trip_seconds`, or None after a new sample."""
        self._all_links: dict[Link, None] = {}
        """Includes the links before their hello, and the retired ones."""
        self._get_time = asyncio.get_running_loop().time

    def add_connection(self, connection: Connection) -> None:
        link, key = Link(connection, self._get_time()), connection.remote_key
        unauthorized = [other for other in self._all_links if not other.is_authorized]
        link.is_authorized = self.delegate.is_authorized(key)
        if not link.is_authorized and len(unauthorized) >= tuning.MAX_PENDING_CONNECTIONS:
            self.close_link(min(unauthorized, key=lambda other: other.opened_at))
        self._all_links[link] = None
        if existing := self.by_key.get(key):
            link.generation = existing.generation + (existing.has_stalled or existing.needs_replacement)
        connection.start(
            lambda header, payload: self._handle_frame(link, header, payload), lambda: self.close_link(link)
        )
        payload = self.delegate.create_handshake_payload(key)
        connection.send_frame(
            encode_frame(
                create_hello(self._study_id, self._process_id, payload, link.generation, is_passive=self.is_passive)
            )
        )

    def close_link(self, link: Link) -> None:
        link.connection.close()
        self._all_links.pop(link, None)
        self.on_link_lost(link)
        key = link.connection.remote_key
        if isinstance(link.connection.error, InternalError) and link.is_authorized:
            self.mismatches[key] = str(link.connection.error)
        if self.by_key.get(key) is link:
            del self.by_key[key]
            self._recently_closed.add(key)
            self._record_change()
            self.delegate.handle_link_closed(key)

    def close(self) -> None:
        for link in list(self._all_links):
            self.close_link(link)

    def is_receiving_from(self, key: Key, max_gap_seconds: float) -> bool:
        """A connection in TCP's retransmission backoff is in the middle of a frame too, but gets no bytes."""
        if (link := self.by_key.get(key)) is None or not link.connection.is_receiving_frame:
            return False
        return self._get_time() - link.connection.last_received_at < max_gap_seconds

    def refresh_authorization(self) -> None:
        self._record_change()
        for link in self._all_links:
            self._authorize_link(link)

    def set_avoided(self, key: Key, *, is_avoided: bool) -> None:
        if is_avoided != (key in self.avoided_keys):
            self.avoided_keys ^= {key}
            self._record_change()

    def set_late_keys(
        self, suspected_keys: Container[Key], unreachable_keys: Container[Key], delayed_keys: Set[Key]
    ) -> None:
        """A suspected peer's calls fail. It relays last, or never if it is unreachable.

        A delayed peer relays last too, and is dialed directly.
        """
        for key in sorted(delayed_keys - self.by_key.keys()):
            self.request_link(key, True)
        for key, link in self.by_key.items():
            is_suspected = key in suspected_keys
            is_late = is_suspected or key in delayed_keys
            if is_suspected and not link.is_suspected:
                self.on_link_lost(link)
            flags = is_suspected, key in unreachable_keys, is_late
            if (link.is_suspected, link.is_unreachable, link.is_late) != flags:
                link.is_suspected, link.is_unreachable, link.is_late = flags
                link.was_late = True
                self._record_change()

    def check_links(self, failure_timeout_seconds: float) -> None:
        """Suspect silent links, close those that stay silent, and send pings, which also serve as keepalives."""
        now = self._checked_at = self._get_time()
        received_times = {link: link.connection.last_received_at for link in self._all_links}
        oldest_received_at = min(received_times.values(), default=math.inf)
        self.next_check_at = oldest_received_at + _KEEPALIVE_TIMEOUTS * failure_timeout_seconds
        sampling_timeouts = tuning.STALL_TIMEOUTS * max(1, len(self.by_key) / _MAX_SAMPLED_LINK_COUNT)
        for link, received_at in received_times.items():
            silent_timeouts = (now - received_at) / failure_timeout_seconds
            if silent_timeouts > tuning.STALL_TIMEOUTS or link.connection.encrypted_byte_count > _MAX_ENCRYPTED_BYTES:
                self.close_link(link)
            elif link.process_id is not None:
                if silent_timeouts >= 1 or not link.is_live:
                    self._set_liveness(link, silent_timeouts < 1)
                    link.has_stalled |= not link.is_live and link.connection.count_unacknowledged_bytes() > 0
                if silent_timeouts > _KEEPALIVE_TIMEOUTS:
                    ping_interval_timeouts = _KEEPALIVE_TIMEOUTS
                else:
                    # The first round trip is measured while the peers start, and is therefore too long.
                    ping_interval_timeouts = sampling_timeouts if len(link.round_trips) > 1 else tuning.STALL_TIMEOUTS
                if now - link.pinged_at > ping_interval_timeouts * failure_timeout_seconds:
                    if self.by_key.get(link.connection.remote_key) is link or not link.is_idle:
                        self.send_ping(link)
        if self._sampled_version != self.version:
            self._sampled_version = self.version
            round_trips = [min(link.round_trips) for link in self.by_key.values() if link.round_trips]
            self.round_trip_seconds = statistics.median(round_trips) if round_trips else 0.0

    def postpone_check(self, failure_timeout_seconds: float) -> None:
        """Move `next_check_at` past the bytes since the last check, if that check found no silent link."""
        if self._checked_at < self.next_check_at:
            received_at = min((link.connection.last_received_at for link in self._all_links), default=math.inf)
            self.next_check_at = received_at + _KEEPALIVE_TIMEOUTS * failure_timeout_seconds

    def send_ping(self, link: Link) -> None:
        link.pinged_at = self._get_time()
        link.connection.send_frame(encode_frame(Ping(link.pinged_at)))

    def announce_neighbors(self) -> None:
        """Tell each neighbor which links are live, so that it also learns when its own frames do not arrive.

        A link that closed is left out once, even if it is back, so that calls relayed over it fail at once.
        """
        if self._announced_version == self.version:
            return
        if self._recently_closed:
            self.next_check_at = -math.inf
        else:
            self._announced_version = self.version
        live_keys = (key for key, link in self.by_key.items() if link.is_authorized and link.is_live)
        keys = frozenset(live_keys) - self._recently_closed - self.avoided_keys
        headers: dict[frozenset[Key] | None, bytes] = {}
        self._recently_closed.clear()
        for link in self.by_key.values():
            if link.is_authorized and link.announced_neighbors != keys:
                previous_keys, link.announced_neighbors = link.announced_neighbors, keys
                if previous_keys not in headers:
                    headers[previous_keys] = encode_frame(create_neighbors(previous_keys, keys))
                link.connection.send_frame(headers[previous_keys])
            elif link.announced_neighbors and not link.is_authorized:
                link.announced_neighbors = None
                link.connection.send_frame(encode_frame(create_neighbors(None, frozenset())))

    def _record_change(self) -> None:
        self.version += 1
        self.on_change()

    def _set_liveness(self, link: Link, is_live: bool) -> None:
        if link.is_live != is_live:
            link.is_live = is_live
            self._record_change()
            if not is_live:
                self.on_link_lost(link)

    def _authorize_link(self, link: Link) -> None:
        link.is_authorized = self.delegate.is_authorized(link.connection.remote_key)
        link.update_frame_limit()

    def _handle_frame(self, link: Link, header: bytes, payload: Buffer) -> None:
        try:
            if link.process_id is None:
                self._handle_hello(link, decode_hello(header))
                return
            frame = decode_frame(header)
            if not link.is_live:
                self._set_liveness(link, True)
            if isinstance(frame, Packet):
                self.on_packet(link, frame, payload)
            elif isinstance(frame, Neighbors):
                previous_keys, link.neighbors = link.neighbors, frame.apply_to(link.neighbors)
                self._record_change()
                if not previous_keys <= link.neighbors:
                    self.on_neighbors_lost(link)
            elif not frame.is_reply:
                link.connection.send_frame(encode_frame(Ping(frame.sent_at, is_reply=True, padding=frame.padding)))
            elif frame.sent_at == link.pinged_at and link.is_authorized:
                link.round_trips.append(self._get_time() - frame.sent_at)
                self._sampled_version = None
            elif link.delivery_callback and frame.sent_at == link.delivery_callback[0]:
                (_, on_delivery), link.delivery_callback = link.delivery_callback, None
                on_delivery()
        except DECODE_ERRORS:
            self.close_link(link)

    def _handle_hello(self, link: Link, hello: Hello) -> None:
        key = link.connection.remote_key
        mismatch = "it has this site's own key" if key == self.key else find_mismatch(hello, self._study_id)
        self.mismatches.pop(key, None)
        if mismatch is not None and (link.is_authorized or len(self.mismatches) < tuning.MAX_PENDING_CONNECTIONS):
            self.mismatches[key] = mismatch
        link.process_id, link.generation = hello.process_id, max(link.generation, hello.generation)
        existing = self.by_key.get(key)
        if mismatch is not None or (existing is not None and self._is_preferred(existing, link)):
            self.close_link(link)
            return
        if (
            existing
            and existing.is_live
            and existing.process_id == link.process_id
            and existing.generation < link.generation
        ):
            link.neighbors, link.round_trips = existing.neighbors, existing.round_trips
            link.is_late, link.was_late = existing.is_late, existing.was_late
        elif existing:
            self.close_link(existing)
        self.by_key[key] = link
        self._record_change()
        self._authorize_link(link)
        self.send_ping(link)
        self.delegate.handle_link_opened(key, hello.handshake_payload)

    def _is_preferred(self, existing: Link, link: Link) -> bool:
        """The higher generation wins. When both ends dial at once, the connection that the lower key dialed wins."""
        if existing.process_id != link.process_id or existing.generation != link.generation:
            return existing.process_id == link.process_id and existing.generation > link.generation
        is_lower_key = self.key < link.connection.remote_key
        return existing.is_live and existing.connection.is_outbound == is_lower_key != link.connection.is_outbound
