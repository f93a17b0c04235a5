"""Messages, requests and replies between peers, in both directions of any link.

A call has no fixed timeout, because a chunk may take minutes on a slow link. It fails when its route fails, or
when nothing arrives from its destination, or when much later calls have overtaken it.
Bulk replies wait until their link has drained, so that memory holds one reply per link.
"""

import asyncio
import dataclasses
import itertools
import math
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, NamedTuple, Protocol, TypeVar

import msgspec

from swarmledger import tuning
from swarmledger.errors import TransientError
from swarmledger.ledger.encoding import DECODE_ERRORS
from swarmledger.ledger.signing import Key, format_fingerprint
from swarmledger.transport.frames import Packet, PacketKind
from swarmledger.transport.links import Link
from swarmledger.transport.network import Buffer, Payload
from swarmledger.transport.router import Router

ReplyT = TypeVar("ReplyT")


class RpcError(TransientError):
    """A call failed or was refused. It may succeed later or elsewhere."""


class BulkReply(NamedTuple):
    """`produce` returns the body and the payload. It runs when the link can send them, which bounds memory."""

    produce: Callable[[], Awaitable[tuple[object, Payload]]]


class ProbeReply(NamedTuple):
    """A small payload that tests the link alone, and so does not wait for the `produce` of earlier replies."""

    body: object
    payload: Payload


class RpcDelegate(Protocol):
    def handle_message(self, source: Key, body: msgspec.Raw) -> None: ...
    async def handle_request(self, source: Key, body: msgspec.Raw) -> object:
        """Return the reply, a BulkReply or a ProbeReply, or raise RpcError."""


@dataclasses.dataclass
class _Call:
    destination: Key
    link: Link
    started_at: float
    future: asyncio.Future[tuple[Packet, Buffer]]

    @property
    def has_late_relay(self) -> bool:
        return self.link.is_late and self.link.connection.remote_key != self.destination


class _Reply(NamedTuple):
    call_started_at: float
    received_at: float


class Rpc:
    """Matches replies to calls, and serves requests. Every call ends with a reply or an `RpcError`."""

    def __init__(
        self,
        router: Router,
        delegate: RpcDelegate,
        start_task: Callable[[Coroutine[Any, Any, None]], object],
        first_call_id: int,
    ) -> None:
        """`first_call_id` must be random, so that a relayed reply to an earlier process matches no call."""
        self._router = router
        self._delegate = delegate
        self._start_task = start_task
        self._call_ids = itertools.count(first_call_id)
        self._calls: dict[int, _Call] = {}
        self._last_replies: dict[Key, _Reply] = {}
        self._request_counts: dict[Key, int] = {}
        self._loop = asyncio.get_running_loop()
        router.on_packet = self._handle_packet
        router.links.on_link_lost = self._fail_calls_on_link
        router.links.on_neighbors_lost = self._fail_relayed_calls

    def send_message(self, destinations: Iterable[Key], message: object) -> None:
        self._router.send_message(destinations, message)

    async def call(self, destination: Key, request: object, reply_type: type[ReplyT]) -> tuple[ReplyT, Buffer]:
        if (link := self._router.find_route(destination)) is None:
            self._router.request_link(destination, True)
            raise RpcError(f"no route to peer {format_fingerprint(destination)}")
        return await self.call_on_link(link, destination, request, reply_type)

    async def call_on_link(
        self, link: Link, destination: Key, request: object, reply_type: type[ReplyT]
    ) -> tuple[ReplyT, Buffer]:
        """`link` leads to `destination`, or to a relay."""
        call_id = next(self._call_ids)
        link.call_count += 1
        link.update_frame_limit()
        call = self._calls[call_id] = _Call(destination, link, self._loop.time(), self._loop.create_future())
        try:
            self._router.send_request(link, destination, call_id, request)
            packet, payload = await call.future
            if packet.kind is PacketKind.ERROR:
                raise RpcError(msgspec.msgpack.decode(packet.body, type=str))
            return msgspec.msgpack.decode(packet.body, type=reply_type), payload
        except DECODE_ERRORS as error:
            raise RpcError(f"malformed reply from peer {format_fingerprint(destination)}: {error}") from error
        finally:
            del self._calls[call_id]
            link.call_count -= 1
            link.update_frame_limit()

    def get_deadline(self, failure_timeout_seconds: float) -> float:
        """Return when `check_calls` can first fail a call."""
        if any(call.has_late_relay for call in self._calls.values()):
            return -math.inf
        oldest_call = next(iter(self._calls.values()), None)
        return oldest_call.started_at + tuning.STALL_TIMEOUTS * failure_timeout_seconds if oldest_call else math.inf

    def check_calls(self, failure_timeout_seconds: float) -> None:
        stall_seconds = tuning.STALL_TIMEOUTS * failure_timeout_seconds
        expired_before = self._loop.time() - stall_seconds
        self._last_replies = {
            key: last for key, last in self._last_replies.items() if last.received_at > expired_before
        }
        for call in self._calls.values():
            is_relayed = call.link.connection.remote_key != call.destination
            if call.started_at < expired_before and self._is_call_stalled(call, is_relayed, stall_seconds):
                _fail_call(call, f"no reply within {stall_seconds:.0f} s")
            elif call.has_late_relay:
                self._replace_late_relay(call)

    def _replace_late_relay(self, call: _Call) -> None:
        """Make the caller repeat `call` on a timely route. If every relay is late, dial the destination."""
        link = self._router.find_route(call.destination)
        if link is None or link.is_late:
            self._router.request_link(call.destination, True)
        else:
            _fail_call(call, "the relay is late")

    def _is_call_stalled(self, call: _Call, is_relayed: bool, stall_seconds: float) -> bool:
        is_progressing = not is_relayed and call.link.is_authorized and call.link.connection.is_receiving_frame
        last_reply = self._last_replies.get(call.destination)
        is_queued = last_reply is not None and last_reply.call_started_at < call.started_at + stall_seconds
        return not is_progressing and not is_queued

    def _fail_calls_on_link(self, link: Link) -> None:
        for call in self._calls.values():
            if call.link is link:
                _fail_call(call, "the link failed")

    def _fail_relayed_calls(self, relay: Link) -> None:
        """A relay omits a replaced link from one announcement only, so a periodic check could miss the loss."""
        for call in self._calls.values():
            is_relayed = call.link is relay and call.destination != relay.connection.remote_key
            if is_relayed and call.destination not in relay.neighbors:
                _fail_call(call, "the relay lost its link")

    def _handle_packet(self, link: Link, source: Key, packet: Packet, payload: Buffer) -> None:
        if packet.kind is PacketKind.MESSAGE:
            self._delegate.handle_message(source, packet.body)
        elif packet.kind is PacketKind.REQUEST:
            if self._request_counts.get(source, 0) >= tuning.MAX_REQUESTS_PER_SOURCE:
                message = f"too many requests: the limit is {tuning.MAX_REQUESTS_PER_SOURCE} at once"
                self._router.send_reply(link, source, PacketKind.ERROR, packet.call_id, message)
                return
            self._request_counts[source] = self._request_counts.get(source, 0) + 1
            self._start_task(self._serve_request(link, source, packet))
        elif (call := self._calls.get(packet.call_id)) and call.destination == source and not call.future.done():
            if packet.kind is PacketKind.REPLY:
                self._last_replies[source] = _Reply(call.started_at, self._loop.time())
            call.future.set_result((packet, payload))

    async def _serve_request(self, link: Link, source: Key, packet: Packet) -> None:
        try:
            reply = await self._delegate.handle_request(source, packet.body)
            if isinstance(reply, ProbeReply):
                await link.connection.wait_writable()
                self._router.send_reply(link, source, PacketKind.REPLY, packet.call_id, reply.body, reply.payload)
            elif not isinstance(reply, BulkReply):
                self._router.send_reply(link, source, PacketKind.REPLY, packet.call_id, reply)
            else:
                async with link.bulk_lock:
                    await link.connection.wait_writable()
                    body, payload = await reply.produce()
                    self._router.send_reply(link, source, PacketKind.REPLY, packet.call_id, body, payload)
        except RpcError as error:
            self._router.send_reply(link, source, PacketKind.ERROR, packet.call_id, str(error))
        finally:
            self._request_counts[source] -= 1
            if not self._request_counts[source]:
                del self._request_counts[source]


def _fail_call(call: _Call, reason: str) -> None:
    if not call.future.done():
        message = f"the call to peer {format_fingerprint(call.destination)} failed: {reason}"
        # An exception in the future would form a cycle with the callers' frames, which hold open files.
        call.future.set_result((Packet(PacketKind.ERROR, 0, msgspec.Raw(msgspec.msgpack.encode(message))), b""))
