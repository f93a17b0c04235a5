"""Keeps a round from closing early if that would add models faster than the next members can download them."""

import logging
from collections.abc import Iterable

from swarmledger.ledger.governance import MembershipChange
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.changes import ChangeSet
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.model_copy_count import decode_rounds
from swarmledger.protocol.proposals import PendingProposals
from swarmledger.text import format_list

logger = logging.getLogger(__name__)


class HandoverDelay:
    """Serves one ballot. A site that downloads the newest model quickly, or has no space, delays no round."""

    def __init__(self, history: History, detector: FailureDetector, now: float) -> None:
        self._history = history
        self._detector = detector
        self._started_at = now
        self._download_times: dict[Key, float] = {}
        """When each site was last downloading the newest committed model."""
        self._models_missing_at: float | None = None
        """When the next members last lacked a retained model, once the entry has begun to wait for that."""

    def record_downloads(self, keys: Iterable[Key], now: float) -> None:
        self._download_times.update(dict.fromkeys(keys, now))

    def should_wait(self, changes: ChangeSet, pending: PendingProposals, now: float) -> bool:
        """The wait outlasts the downloads by a failure timeout, in which the next members survey the copies."""
        if self._models_missing_at is None and not self._is_round_too_short(changes, pending, now):
            return False
        if self._models_missing_at is None or changes.unprepared_keys:
            self._models_missing_at = now
        deferred_changes = (pending.approved[key].change for key in changes.deferral_reasons)
        is_deferred = any(isinstance(change, MembershipChange) for change in deferred_changes)
        return is_deferred and now < self._models_missing_at + self._detector.timeout_seconds

    def _is_round_too_short(self, changes: ChangeSet, pending: PendingProposals, now: float) -> bool:
        """Return whether a next member had less than half of the round for older models, or no time to report."""
        state, midpoint = self._history.state, (self._started_at + now) / 2
        online = {key: seen for key, seen in self._detector.online.items() if key in changes.unprepared_keys}
        self.record_downloads((key for key, seen in online.items() if seen.status.is_catching_up), now)
        if keys := [key for key, time in self._download_times.items() if key in online and time >= midpoint]:
            names = sorted((pending.learners.get(key) or state.members.get_member(key)).name for key in keys)
            message = "round %d may last until its deadline: a change of the members needs the downloads of %s"
            logger.warning(message, state.round + 1, format_list(names))
            return True
        # A peer of protocol 7 renews `missing_rounds` only once per tick.
        return any(
            len(decode_rounds(seen.progress.missing_rounds, state.round)) <= seen.status.committed_round == state.round
            for seen in online.values()
        )
