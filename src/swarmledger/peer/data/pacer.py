"""Sends a site's update at the rate of its link, lowest chunk first.

Left to TCP, some owners would get their chunks several times later than others, and the gather waits for the last.
The pace falls while more bytes are unacknowledged than the path holds. Otherwise a long upload keeps the router's queue
full, and a connection whose retransmissions are lost in it stays silent for longer than the failure timeout.
"""

import asyncio
import heapq
import itertools

from swarmledger.peer.data.link_rate import LinkRate
from swarmledger.transport.links import Links

_BURST_SECONDS = 0.02
# Above 1, so that a capacity that was measured too low corrects itself.
_PACING_GAIN = 1.05
_MIN_PACING_GAIN = 0.25
_QUEUE_SECONDS = 0.04


class Pacer:
    def __init__(self, link_rate: LinkRate, links: Links) -> None:
        self._links = links
        self._link_rate = link_rate
        self._loop = asyncio.get_running_loop()
        self._waiters: list[tuple[int, int, float, asyncio.Future[None]]] = []
        self._arrival_numbers = itertools.count()
        self._free_at = 0.0
        self._timer: asyncio.TimerHandle | None = None

    async def wait_for_turn(self, index: int, byte_count: float) -> None:
        future = self._loop.create_future()
        heapq.heappush(self._waiters, (index, next(self._arrival_numbers), byte_count, future))
        if self._timer is None:
            self._release_waiters()
        await future

    def _compute_rate(self) -> float:
        """Return the pace in bytes per second, or 0 if the link's capacity is unknown."""
        capacity, links = self._link_rate.capacity_bytes_per_second, self._links
        path_bytes = capacity * (links.round_trip_seconds + _QUEUE_SECONDS)
        backlog_bytes = sum(
            link.connection.count_unacknowledged_bytes() for link in links.by_key.values() if link.is_live
        )
        if backlog_bytes <= path_bytes:
            return _PACING_GAIN * capacity
        return max(_PACING_GAIN * path_bytes / backlog_bytes, _MIN_PACING_GAIN) * capacity

    def _release_waiters(self) -> None:
        now, rate = self._loop.time(), self._compute_rate()
        self._timer, self._free_at = None, max(self._free_at, now - _BURST_SECONDS)
        while self._waiters and self._free_at <= now + _BURST_SECONDS / 2:
            _, _, byte_count, future = heapq.heappop(self._waiters)
            if not future.done():
                future.set_result(None)
                self._free_at += byte_count / rate if rate else 0
        if self._waiters:
            self._timer = self._loop.call_at(self._free_at, self._release_waiters)
