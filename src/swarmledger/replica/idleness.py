"""Lets a consortium's study send fewer heartbeats while nothing happens in it. See journal/idle-studies.md.

A peer is *idle* once it has had no work, and has seen no status change, for two failure timeouts. Its heartbeats say
so, and it then tolerates the silence of the other idle peers. It *sleeps* while all peers that it observes are idle:
it sends a heartbeat, and ticks, only once in `IDLE_HEARTBEAT_FACTOR` intervals. So it sleeps only toward peers that
expect it. A peer that stops being idle or sleeping sends a heartbeat at once, which wakes the others.
"""

import math

from swarmledger import tuning
from swarmledger.ledger.history import History
from swarmledger.protocol.failure_detector import FailureDetector

_JOB_INTERVAL_SLEEPS = 7.5


class IdleMonitor:
    def __init__(self, history: History, detector: FailureDetector) -> None:
        self.is_idle = self.is_sleeping = False
        self._history = history
        self._detector = detector
        self._version = -1
        self._active_at = math.inf
        self._idle_at = self._jobs_started_at = -math.inf

    @property
    def is_enabled(self) -> bool:
        """The consortium's own ledger never sleeps, so a site's `status` shows a failed member as soon as ever."""
        return self._history.genesis.origin is not None and self._history.state.members.group_count == 1

    @property
    def sleep_seconds(self) -> float:
        return tuning.IDLE_HEARTBEAT_FACTOR * self._detector.heartbeat_seconds

    def get_link_timeout_seconds(self, now: float) -> float:
        """A sleeping peer's link needs no keepalive between two heartbeats, and gets time to wake."""
        timeout_seconds = self._detector.timeout_seconds
        return timeout_seconds + 2 * self.sleep_seconds * (now < self._idle_at + timeout_seconds)

    def take_job_turn(self, now: float) -> bool:
        """Return whether this tick starts the disk's periodic jobs, which cost a sleeping peer more than its tick."""
        if self.is_sleeping and now < self._jobs_started_at + _JOB_INTERVAL_SLEEPS * self.sleep_seconds:
            return False
        self._jobs_started_at = now
        return True

    def update_state(self, has_work: bool, now: float) -> bool:
        """Call at the start of each step. Return whether a heartbeat is due at once."""
        detector, was_idle, was_sleeping = self._detector, self.is_idle, self.is_sleeping
        if was_idle:
            self._idle_at = now
            detector.excuse_idle_peers(now)
        if has_work or not self.is_enabled or detector.version != self._version:
            self._version, self._active_at = detector.version, now
        self.is_idle = now > self._active_at + tuning.IDLE_DELAY_TIMEOUTS * detector.timeout_seconds
        self.is_sleeping = self.is_idle and detector.are_peers_idle(now)
        return (was_idle and not self.is_idle) or (was_sleeping and not self.is_sleeping)
