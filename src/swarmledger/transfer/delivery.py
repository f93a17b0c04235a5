"""Measures the rate at which sent bytes reach the other peers. It is a lower bound of the link's rate.

TCP's acknowledgments are no such evidence, because a proxy acknowledges the bytes that it queues. A ping follows each
link's bytes of a sample instead, and they count when its reply arrives.
"""

import asyncio
import functools

from swarmledger import tuning
from swarmledger.transport.links import Link

# Heartbeats are not worth a ping.
_MIN_LINK_BYTES = 4 * tuning.KIB


class DeliveryMeter:
    def __init__(self) -> None:
        self.peak_rate = 0.0
        """In bytes per second."""
        self._get_time = asyncio.get_running_loop().time
        self._started_at = -float("inf")
        self._first_byte_counts: dict[Link, int] = {}

    def sample_links(self, links: list[Link], round_trip_seconds: float, min_rate: float) -> None:
        """Call repeatedly while sending. A sample that was sent at less than `min_rate` costs no pings."""
        started_at, now = self._started_at, self._get_time()
        if (sample_seconds := now - started_at) < tuning.RATE_SAMPLE_SECONDS + round_trip_seconds:
            return
        totals = {link: link.connection.sent_byte_count for link in links if not link.connection.is_loopback}
        byte_counts = {link: total - self._first_byte_counts.get(link, total) for link, total in totals.items()}
        self._started_at, self._first_byte_counts = now, totals
        delivered_byte_count = 0

        def record_delivery(byte_count: int) -> None:
            nonlocal delivered_byte_count
            delivered_byte_count += byte_count
            seconds = max(self._get_time() - round_trip_seconds - started_at, sample_seconds)
            self.peak_rate = max(self.peak_rate, delivered_byte_count / seconds)

        if sum(byte_counts.values()) / sample_seconds > min_rate:
            for link, byte_count in byte_counts.items():
                if byte_count >= _MIN_LINK_BYTES:
                    link.request_delivery_confirmation(now, functools.partial(record_delivery, byte_count))
