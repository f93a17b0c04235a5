"""Sends a site's update and its merged chunks at the rate of its link, lowest row first, and backfill after them.

Left to TCP, some owners would get their chunks several times later than others, and the gather waits for the last.
The pace falls while more bytes are unacknowledged than the path holds. Otherwise a long upload keeps the router's queue
full, and a connection whose retransmissions are lost in it stays silent for longer than the failure timeout.
"""

import asyncio
import heapq
import itertools
import sys

from swarmledger import tuning
from swarmledger.ledger.members import MemberSet
from swarmledger.transfer.bandwidth import BandwidthEstimator
from swarmledger.transport.links import Links
from swarmledger.transport.network import Payload
from swarmledger.transport.rpc import BulkReply

BACKFILL_RANK = sys.maxsize


def compute_rank(position: int, members: MemberSet) -> int:
    """Return the row of a chunk, which has about one chunk of each owner.

    Replies of one row leave in the order of their requests. In index order, all sites would send to one owner at once.
    """
    return position * members.group_count // len(members)


class Pacer:
    """A token bucket whose waiters are ordered by rank. It passes everything while the capacity is unknown."""

    def __init__(self, bandwidth: BandwidthEstimator, links: Links) -> None:
        self._links = links
        self._bandwidth = bandwidth
        self._loop = asyncio.get_running_loop()
        self._waiters: list[tuple[int, int, int, asyncio.Future[None]]] = []
        self._arrival_numbers = itertools.count()
        self._free_at = self._rate = self._rate_expires_at = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = 0.0
        self._reply_bytes = 0

    async def acquire_send_budget(self, rank: int, byte_count: int) -> None:
        if self._bandwidth.capacity:
            future = self._loop.create_future()
            heapq.heappush(self._waiters, (rank, next(self._arrival_numbers), byte_count, future))
            if self._timer is None:
                self._release_waiters()
            await future

    async def pace_reply(self, reply: BulkReply, rank: int, expected_bytes: int) -> BulkReply:
        """Wait for the budget of `expected_bytes`, and return `reply` so that sending it charges its actual size."""
        await self.acquire_send_budget(rank, expected_bytes)

        async def produce_reply() -> tuple[object, Payload]:
            header, payload = await reply.produce()
            self._correct_budget(len(payload) - expected_bytes)
            return header, payload

        return BulkReply(produce_reply)

    def _correct_budget(self, byte_count: int) -> None:
        """Charge `byte_count` more bytes. A refund advances the timer, so that a high estimate leaves no idle time."""
        if self._rate:
            self._free_at += byte_count / self._rate
        if self._timer is not None and self._free_at < self._timer_at - tuning.QUEUE_SECONDS / 2:
            self._timer.cancel()
            self._release_waiters()

    def _compute_rate(self) -> float:
        """A reply is queued whole, so one reply beside the path's bytes is no sign of congestion."""
        capacity, links = self._bandwidth.capacity, self._links
        path_bytes = capacity * (links.round_trip_seconds + tuning.PACER_QUEUE_SECONDS) + self._reply_bytes
        backlog_bytes = sum(
            link.connection.count_unacknowledged_bytes() for link in links.by_key.values() if link.is_live
        )
        min_gain, max_gain = tuning.PACING_GAIN_RANGE
        return capacity * min(max(path_bytes / max(backlog_bytes, 1), min_gain), max_gain)

    def _release_waiters(self) -> None:
        now = self._loop.time()
        if now >= self._rate_expires_at:
            self._rate, self._rate_expires_at = self._compute_rate(), now + tuning.QUEUE_SECONDS
        self._timer, self._free_at = None, max(self._free_at, now - tuning.QUEUE_SECONDS)
        while self._waiters and self._free_at <= now + tuning.QUEUE_SECONDS / 2:
            _, _, byte_count, future = heapq.heappop(self._waiters)
            if not future.done():
                future.set_result(None)
                self._reply_bytes = byte_count
                self._free_at += byte_count / self._rate
        if self._waiters:
            self._timer_at = self._free_at
            self._timer = self._loop.call_at(self._free_at, self._release_waiters)
