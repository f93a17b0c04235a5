"""Whether a majority is available, and whether this peer has caught up with one since it started.

With several groups a peer gets heartbeats only from its neighbors and the leader, so it relies on a reporter: a member
that gets them from a majority.
"""

import logging
import math

from swarmledger import tuning
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.status_table import StatusTable

logger = logging.getLogger(__name__)

_THIN_MARGIN_FRACTION = 0.2


class Quorum:
    """A peer votes and leads once it `has_caught_up`, and answers clients once it `is_recovered`. Both stay true."""

    def __init__(self, detector: FailureDetector, table: StatusTable, now: float) -> None:
        self.has_caught_up = self.has_quorum = False
        self.is_recovered = False
        """Also true in a finished study, whose other members are usually stopped."""
        self.margin = 0
        """How many more voters may fail before rounds stall."""
        self.thin_since: float | None = None
        """Since when absent members have left only a small part of the full margin."""
        self.has_lost_majority = False
        """Whether this peer or a candidate has heard of that, and no quorum has existed since."""
        self.started_at = self.gained_at = now
        self._detector = detector
        self._table = table
        self._confirmed_at = -math.inf
        self._is_confirmed = False

    @property
    def is_behind(self) -> bool:
        return bool(self._table.ahead)

    @property
    def is_current(self) -> bool:
        return self.is_recovered and not self.is_behind

    def get_deadline(self) -> float:
        is_steady = (
            self.is_recovered and (self.has_caught_up or not self.has_quorum) and self._is_confirmed == self.has_quorum
        )
        return math.inf if is_steady else -math.inf

    def update_quorum(self, state: StudyState, has_tried_every_address: bool, is_fetching: bool, now: float) -> None:
        """`is_fetching` means that some key, which may be unknown, claims records that this peer lacks."""
        detector, counter, reporters = self._detector, self._table.counter, self._table.reporters
        is_confirmed = counter.has_quorum or bool(reporters)
        if is_confirmed or self._is_confirmed:
            self._confirmed_at = now
        self._is_confirmed = is_confirmed
        # Between two leaders, no member of a study with several groups gets heartbeats from a majority.
        is_between_leaders = state.members.group_count > 1 and now - self._confirmed_at < detector.timeout_seconds
        has_quorum = is_confirmed or is_between_leaders
        # With several groups only a candidate hears a majority, and the turns pass on.
        is_reported = any(status.hears_lost_majority for status in self._table.coordinators.values())
        is_remembered = state.members.group_count > 1 and (self.has_lost_majority or is_reported)
        self.has_lost_majority = not has_quorum and (counter.has_lost_majority or is_remembered)
        if has_quorum != self.has_quorum:
            self.has_quorum, self.gained_at = has_quorum, now if has_quorum else self.gained_at
            if self.is_recovered:
                logger.warning("a majority is available again" if has_quorum else "no majority: rounds stall")
        if is_confirmed or not has_quorum:
            self.margin = self._compute_margin(state)
        full_margin = len(state.members) - state.members.majority
        if self.margin == full_margin or self.margin > _THIN_MARGIN_FRACTION * full_margin:
            self.thin_since = None
        elif self.thin_since is None:
            self.thin_since = now
        # Waiting for every reachable neighbor lets any of them report a vote that this disk lacks.
        waited_timeouts = (now - self.started_at) / detector.timeout_seconds
        has_waited = has_tried_every_address or waited_timeouts > 1
        if self.margin < 0:
            # Only an all-member ballot is possible. The members of a later ledger redial within one failure timeout.
            has_waited = waited_timeouts > (tuning.STALL_TIMEOUTS if is_fetching else 1)
        if not self.has_caught_up and is_confirmed and has_waited and not self.is_behind:
            # The campaign turns must not run out during the wait.
            self.has_caught_up, self.gained_at = True, now if self.margin < 0 else self.gained_at
            logger.info("caught up with a majority at round %d", state.round)
        self.is_recovered = self.has_caught_up or state.is_finished

    def _compute_margin(self, state: StudyState) -> int:
        """With several groups, a follower may hear a majority but not all, and then takes a coordinator's margin.

        A coordinator with a quorum takes none, so that no two members keep an outdated margin alive.
        """
        table = self._table
        margin, keys = len(table.counter.trusted_keys) - state.members.majority, set(table.reporters)
        if table.counter.has_quorum:
            is_partial = state.members.group_count > 1 and margin >= 0 and self._detector.key not in table.coordinators
            keys = keys & table.coordinators.keys() if is_partial else set()
        return max([margin, *(self._detector.online[key].progress.quorum_margin for key in keys)])
