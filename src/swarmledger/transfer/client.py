"""Data requests to another peer, directly or through the leader.

The leader plans a merge only among members that it has a route to, so a path through it joins any two members that
have neither a link nor a common relay.
"""

import asyncio
from collections.abc import Callable
from typing import TypeVar

import msgspec

from swarmledger.ledger.signing import Key
from swarmledger.merge.schema import Buffer
from swarmledger.protocol.requests import ChunkReply, ChunkRequest, DataRequest, ForwardedRequest
from swarmledger.transfer.chunks import EncodedChunk, unpack_chunks
from swarmledger.transfer.health import LinkHealth
from swarmledger.transport.router import Router
from swarmledger.transport.rpc import BulkReply, Rpc, RpcError

ReplyT = TypeVar("ReplyT")


class DataClient:
    """`leader` is the proposer of the directive that this peer follows."""

    def __init__(self, rpc: Rpc, router: Router, health: LinkHealth, get_timeout_seconds: Callable[[], float]) -> None:
        self.leader: Key | None = None
        self._rpc = rpc
        self._router = router
        self._health = health
        self._get_timeout_seconds = get_timeout_seconds
        self._unroutable_since: dict[Key, float] = {}

    async def fetch_chunks(self, source: Key, request: ChunkRequest) -> list[EncodedChunk]:
        """Return one unverified chunk for each index of `request`."""
        chunks = unpack_chunks(
            *await self._health.track_request(source, self.send_request(source, request, ChunkReply))
        )
        if len(chunks) != len(request.indices):
            raise RpcError(f"the reply has {len(chunks)} chunks, expected those at {request.indices}")
        return chunks

    async def send_request(
        self, destination: Key, request: DataRequest, reply_type: type[ReplyT]
    ) -> tuple[ReplyT, Buffer]:
        if (leader := self._choose_forwarder(destination)) is None:
            return await self._rpc.call(destination, request, reply_type)
        self._router.request_link(destination, True)
        return await self._rpc.call(leader, ForwardedRequest(self._router.links.key, destination, request), reply_type)

    async def forward_request(self, request: ForwardedRequest) -> BulkReply:
        reply = await self._rpc.call(request.destination, request, msgspec.Raw)

        async def get_reply() -> tuple[object, Buffer]:
            return reply

        return BulkReply(get_reply)

    def _choose_forwarder(self, destination: Key) -> Key | None:
        """Wait one failure timeout, so that the requests for members that have failed do not flood the leader."""
        if self._router.find_route(destination) is not None:
            self._unroutable_since.pop(destination, None)
            return None
        now = asyncio.get_running_loop().time()
        if now - self._unroutable_since.setdefault(destination, now) < self._get_timeout_seconds():
            return None
        return None if self.leader in (self._router.links.key, destination) else self.leader
