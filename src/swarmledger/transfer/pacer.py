"""Sends a site's update and its merged chunks at the rate of its link, lowest row first, and backfill after them.

Left to TCP, some owners would get their chunks several times later than others, and the gather waits for the last.
The pace falls while more bytes are unacknowledged than the path holds. Otherwise a long upload keeps the router's queue
full, and a connection whose retransmissions are lost in it stays silent for longer than the failure timeout.
The highest pace exceeds the estimate of the link, so a low estimate is replaced by the rate that the link delivers.

A site's studies share one token bucket. The waiting study that has sent the fewest bytes is next, so the studies get
equal shares, and a small one never queues behind a large one's rows.
"""

import asyncio
import heapq
import itertools
import math
import statistics
import sys

from swarmledger import tuning
from swarmledger.ledger.members import MemberSet
from swarmledger.transfer.bandwidth import BandwidthEstimator
from swarmledger.transfer.delivery import DeliveryMeter
from swarmledger.transport.links import Links
from swarmledger.transport.network import Payload
from swarmledger.transport.rpc import BulkReply

BACKFILL_RANK = sys.maxsize
# A study's connections count toward the backlog for this long after its last reply.
_BACKLOG_SECONDS = 1.0
# Replaces PACER_QUEUE_SECONDS while several studies send. Each message of a small round waits in the large one's queue.
_SHARED_QUEUE_SECONDS = tuning.QUEUE_SECONDS / 2
# The studies share one event loop. The bucket stays this far ahead of it at most, which fits into a router's queue.
_MAX_LAG_SECONDS = 1.5 * tuning.QUEUE_SECONDS
_LAG_HALF_LIFE_SECONDS = 0.25
# A study that was idle sends this much before the others, so that a small model's round hardly waits for a large one's.
_MAX_CREDIT_BYTES = 4 * tuning.MIB
# In link capacities. A link that is full at its estimate sends less, and so needs no pings that confirm the delivery.
_MIN_MEASURED_GAIN = 1.1


def compute_rank(position: int, members: MemberSet) -> int:
    """Return the row of a chunk, which has about one chunk of each owner.

    Replies of one row leave in the order of their requests. In index order, all sites would send to one owner at once.
    """
    return position * members.group_count // len(members)


class Pacer:
    """One study's waiters, ordered by rank. It passes everything while the link's capacity is unknown."""

    def __init__(self, bandwidth: BandwidthEstimator, links: Links, bucket: "TokenBucket | None" = None) -> None:
        self.links = links
        self.bandwidth = bandwidth
        self.waiters: list[tuple[int, int, int, asyncio.Future[None]]] = []
        self.sent_byte_count = 0
        """That of a study which was idle is advanced to within `_MAX_CREDIT_BYTES` of the others'."""
        self.used_at = -math.inf
        self._bucket = bucket or TokenBucket()
        self._loop = asyncio.get_running_loop()
        self._arrival_numbers = itertools.count()
        self._update_byte_count = 0

    def count_other_bytes(self) -> int:
        """Return the bytes that the link has carried beside this study's updates: merged chunks, and other studies."""
        return self._bucket.granted_byte_count - self._update_byte_count

    async def acquire_update_budget(self, rank: int, byte_count: int) -> None:
        await self.acquire_send_budget(rank, byte_count)
        self._update_byte_count += byte_count

    async def acquire_send_budget(self, rank: int, byte_count: int) -> None:
        if self.bandwidth.capacity or self._bucket.is_used_by_other(self):
            future = self._loop.create_future()
            heapq.heappush(self.waiters, (rank, next(self._arrival_numbers), byte_count, future))
            self._bucket.add_waiter(self)
            await future
        self._bucket.granted_byte_count += byte_count

    async def pace_reply(self, reply: BulkReply, rank: int, expected_bytes: int) -> BulkReply:
        """Wait for the budget of `expected_bytes`, and return `reply` so that sending it charges its actual size."""
        await self.acquire_send_budget(rank, expected_bytes)

        async def produce_reply() -> tuple[object, Payload]:
            header, payload = await reply.produce()
            self._bucket.correct_budget(len(payload) - expected_bytes)
            return header, payload

        return BulkReply(produce_reply)


class TokenBucket:
    def __init__(self) -> None:
        self.granted_byte_count = 0
        self._loop = asyncio.get_running_loop()
        self._pacers: dict[Pacer, None] = {}
        """Those that wait, or whose bytes may still be unacknowledged."""
        self._byte_count = 0
        """The highest `sent_byte_count` at which a study was served."""
        self._capacity = self._free_at = self._rate = self._rate_expires_at = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = 0.0
        self._reply_bytes = 0
        self._delivery_meter = DeliveryMeter()
        """Its rate replaces a lower estimate until the bucket has been idle for `_BACKLOG_SECONDS`."""
        self._lag_seconds = self._lag_sampled_at = 0.0

    def is_used_by_other(self, pacer: Pacer) -> bool:
        """Return whether another study, which knows the capacity, is sending."""
        return any(other is not pacer and other.waiters and other.bandwidth.capacity for other in self._pacers)

    def add_waiter(self, pacer: Pacer) -> None:
        self._pacers[pacer] = None
        pacer.sent_byte_count = max(pacer.sent_byte_count, self._byte_count - _MAX_CREDIT_BYTES)
        if self._timer is None:
            if self._loop.time() > self._free_at + _BACKLOG_SECONDS:
                self._delivery_meter = DeliveryMeter()
            self._release_waiters()

    def correct_budget(self, byte_count: int) -> None:
        """Charge `byte_count` more bytes. A refund advances the timer, so that a high estimate leaves no idle time."""
        if self._rate:
            self._free_at += byte_count / self._rate
        if self._timer is not None and self._free_at - self._lag_seconds < self._timer_at - tuning.QUEUE_SECONDS / 2:
            self._timer.cancel()
            self._release_waiters()

    def _compute_rate(self, now: float) -> float:
        """A reply is queued whole, so one reply beside the path's bytes is no sign of congestion."""
        pacers = [pacer for pacer in self._pacers if pacer.waiters or now < pacer.used_at + _BACKLOG_SECONDS]
        self._pacers = dict.fromkeys(pacers)
        # Each estimate is a peak, so the highest of several is too high.
        capacities = [pacer.bandwidth.capacity for pacer in pacers if pacer.bandwidth.capacity]
        round_trip_seconds = max((pacer.links.round_trip_seconds for pacer in pacers), default=0.0)
        links = [link for pacer in pacers for link in pacer.links.by_key.values() if link.is_live]
        backlog_bytes = sum(link.connection.count_unacknowledged_bytes() for link in links)
        capacity = max(statistics.median_high(capacities or [self._capacity]), self._delivery_meter.peak_rate)
        self._delivery_meter.sample_links(links, round_trip_seconds, _MIN_MEASURED_GAIN * capacity)
        if 0 < self._capacity < capacity and now < self._free_at:
            # At a far too low estimate, the last reply's remaining time can be hours.
            self._free_at = now + (self._free_at - now) * self._capacity / capacity
        self._capacity = capacity
        queue_seconds = _SHARED_QUEUE_SECONDS + self._lag_seconds if len(pacers) > 1 else tuning.PACER_QUEUE_SECONDS
        path_bytes = capacity * (round_trip_seconds + queue_seconds) + self._reply_bytes
        min_gain, max_gain = tuning.PACING_GAIN_RANGE
        return capacity * min(max(path_bytes / max(backlog_bytes, 1), min_gain), max_gain)

    def _find_next_pacer(self) -> Pacer | None:
        waiting = (pacer for pacer in self._pacers if pacer.waiters)
        return min(
            waiting, key=lambda pacer: (pacer.waiters[0][0] == BACKFILL_RANK, pacer.sent_byte_count), default=None
        )

    def _record_lag(self, now: float) -> None:
        """The link is idle while a timer is late, unless the sockets hold that much time's bytes."""
        lag_seconds = 0.0 if self._timer is None else min(now - self._timer_at, _MAX_LAG_SECONDS)
        decayed_seconds = self._lag_seconds * 0.5 ** ((now - self._lag_sampled_at) / _LAG_HALF_LIFE_SECONDS)
        self._lag_seconds = max(lag_seconds, decayed_seconds) if len(self._pacers) > 1 else 0.0
        self._lag_sampled_at = now

    def _release_waiters(self) -> None:
        now = self._loop.time()
        self._record_lag(now)
        if now >= self._rate_expires_at:
            self._rate, self._rate_expires_at = self._compute_rate(now), now + tuning.QUEUE_SECONDS
        self._timer, self._free_at = None, max(self._free_at, now - tuning.QUEUE_SECONDS)
        while (
            pacer := self._find_next_pacer()
        ) and self._free_at <= now + self._lag_seconds + tuning.QUEUE_SECONDS / 2:
            _, _, byte_count, future = heapq.heappop(pacer.waiters)
            if not future.done():
                future.set_result(None)
                self._byte_count = max(self._byte_count, pacer.sent_byte_count)
                pacer.sent_byte_count, pacer.used_at = pacer.sent_byte_count + byte_count, now
                self._reply_bytes = byte_count
                self._free_at += byte_count / self._rate
        if pacer is not None:
            self._timer_at = min(self._free_at - self._lag_seconds, now + tuning.RATE_SAMPLE_SECONDS / 2)
            self._timer = self._loop.call_at(self._timer_at, self._release_waiters)
