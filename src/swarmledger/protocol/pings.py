"""Finds a silent member sooner than its heartbeats can, while a round closes and everybody waits for that member.

A large study has long heartbeat intervals, and one outage lengthens a member's tolerated gap. See journal/groups.md.
"""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

import msgspec

from swarmledger import tuning
from swarmledger.ledger.signing import Key

# A review pings the links that have received nothing since the previous one.
_REVIEW_SECONDS = tuning.MAX_HEARTBEAT_SECONDS / 2
# A healthy process can stall for a second.
_MIN_REPLY_SECONDS = 1.25


class LinkActivity(msgspec.Struct, frozen=True, gc=False):
    """What a direct link has received. `neighbors` are the peers to which its other end has a live link."""

    last_received_at: float
    is_receiving_frame: bool
    neighbors: Collection[Key]
    round_trips: Collection[float] = ()
    """Those of the last pings, in seconds."""
    is_loopback: bool = False


class _Ping(NamedTuple):
    sent_at: float
    expires_at: float


def _compute_reply_seconds(link: LinkActivity) -> float:
    """Ignore the round trips that span an outage, which must not delay finding the next one."""
    round_trips = (seconds for seconds in link.round_trips if seconds < _MIN_REPLY_SECONDS)
    return max(_MIN_REPLY_SECONDS, 2 * max(round_trips, default=0.0))


class PingMonitor:
    """Any byte answers a ping. A member is silent from the expiry of a ping until its next byte."""

    def __init__(self) -> None:
        self.due_keys: list[Key] = []
        """The peers to ping now. The next `update_pings` replaces the list."""
        self.next_review_at = math.inf
        self._unanswered: dict[Key, _Ping] = {}
        self._reviewed_at = -math.inf

    def postpone_expiries(self, lag_seconds: float) -> None:
        """A reply may have arrived while this peer was stalled."""
        for key, ping in self._unanswered.items():
            self._unanswered[key] = ping._replace(expires_at=ping.expires_at + lag_seconds)

    def update_pings(
        self, links: Mapping[Key, LinkActivity], slack_seconds: float, now: float, *, is_active: bool
    ) -> set[Key]:
        """Choose the quiet links if `is_active`, and return the peers whose ping has expired."""
        self.due_keys = []
        # Peers on one machine lose neither their network nor their power alone, and may be hundreds.
        is_active = is_active and not all(link.is_loopback for link in links.values())
        pings = self._unanswered = {
            key: ping
            for key, ping in self._unanswered.items()
            if key in links and links[key].last_received_at < ping.sent_at
        }
        if is_active and now >= self._reviewed_at + _REVIEW_SECONDS:
            self._reviewed_at = now
            for key, link in links.items():
                if key not in pings and now - link.last_received_at > _REVIEW_SECONDS:
                    reply_seconds = _compute_reply_seconds(link)
                    earliest_at = link.last_received_at + tuning.MIN_FAILURE_TIMEOUT_SECONDS
                    pings[key] = _Ping(now, max(now + reply_seconds, earliest_at) + slack_seconds)
                    self.due_keys.append(key)
        review_times = [ping.expires_at for ping in pings.values() if ping.expires_at >= now]
        review_times += [self._reviewed_at + _REVIEW_SECONDS] if is_active else []
        self.next_review_at = min(review_times, default=math.inf)
        return {key for key, ping in pings.items() if ping.expires_at < now}
