"""What the failure detector remembers of each peer process."""

import dataclasses
import math

# Linux changes a clock's rate by at most 500 ppm to follow NTP, and two clocks may do so in opposite directions.
_MAX_CLOCK_DRIFT = 0.001


@dataclasses.dataclass(slots=True)
class Sender:
    """The arrival history of one process. It outlives the observation, so that a late member stays late."""

    process_id: bytes
    heard_at: float
    """When any byte last arrived, moved forward by this peer's own stalls."""
    longest_gap_seconds: float = 0.0
    clock_offset_seconds: float = math.inf
    """The lowest `received_at - sent_at`. Delays are measured against it, so the clocks need not agree."""
    link_closed_at: float = math.inf
    is_connection_refused: bool = False
    """Whether its address has refused a connection since `link_closed_at`."""
    probed_at: float = -math.inf
    is_late: bool = False
    idle_at: float | None = None
    """When its last heartbeat arrived, if that was an idle one."""

    def record_arrival(self, sent_at: float, now: float, *, is_idle: bool) -> None:
        """Call for each heartbeat, after `record_gap`."""
        self.heard_at, self.link_closed_at, self.is_connection_refused = now, math.inf, False
        self.idle_at = now if is_idle else None
        self.clock_offset_seconds = min(self.clock_offset_seconds, now - sent_at)

    def record_refused_connection(self) -> bool:
        """Return whether this is the first refusal since the link closed."""
        is_first = self.link_closed_at < math.inf and not self.is_connection_refused
        self.is_connection_refused |= is_first
        return is_first

    def record_gap(self, round_count: int, previous_received_at: float, now: float) -> None:
        """Call when a heartbeat arrives whose sender has committed `round_count` rounds since its previous one."""
        if self.idle_at is not None:
            self.heard_at, previous_received_at = now, self.idle_at
        if round_count > 0:
            # A link is busy once per round, so a gap halves in two rounds and not in a fixed time.
            self.longest_gap_seconds *= 0.5 ** (round_count / 2)
        self.longest_gap_seconds = max(now - self.heard_at, self.longest_gap_seconds)
        self.clock_offset_seconds += _MAX_CLOCK_DRIFT * (now - previous_received_at)
