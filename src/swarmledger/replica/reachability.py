"""Finds the members that a leader cannot reach although their groups hear them, as in a partial partition.

Such a leader would leave out their updates, or wait for them forever if `min_updates` needs them.
"""

import math
from collections.abc import Callable

from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.protocol.failure_detector import FailureDetector

# Possibly no member reaches all others, so a later ballot resigns only if the round cannot merge.
_MAX_RESIGNING_BALLOT_NUMBER = 3


class ReachabilityMonitor:
    """Serves one ballot."""

    def __init__(self, detector: FailureDetector, has_route: Callable[[Key], bool]) -> None:
        self.unreachable_since: dict[Key, float] = {}
        """The members for which this leader will resign, unless a route appears or their groups lose them too."""
        self._detector = detector
        self._has_route = has_route
        self._next_review_at = -math.inf

    def should_resign(self, members: MemberSet, now: float, *, is_stalled: bool) -> bool:
        """A member gets one failure timeout, which covers a dial and the delay of its group's reports."""
        detector = self._detector
        if now >= self._next_review_at:
            self._next_review_at = now + detector.tick_seconds
            ballot = detector.online[detector.key].status.voter.promised
            may_resign = is_stalled or (ballot is not None and ballot.number <= _MAX_RESIGNING_BALLOT_NUMBER)
            self.unreachable_since = {
                key: self.unreachable_since.get(key, now)
                for key in (members.keys if may_resign else ())
                if key not in detector.observations
                and not self._has_route(key)
                and detector.is_heard_by_group(members, key, min_fraction=0 if is_stalled else 0.5)
            }
        return now - min(self.unreachable_since.values(), default=now) > detector.timeout_seconds
