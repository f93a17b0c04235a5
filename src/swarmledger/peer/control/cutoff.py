"""The leader's judgement of which uploads cannot finish in time.

An upload may take until the grace period ends, or twice as long as the median one, whichever is later. Dropping it
restarts the merge and loses the site's training, so it takes an estimate that is neither young nor marginal.
"""

import statistics
from collections.abc import Iterable, Mapping

from swarmledger.ledger.signing import Key
from swarmledger.peer.context import Context
from swarmledger.peer.control.presence import Observation
from swarmledger.peer.timing import get_grace_seconds

_MIN_OBSERVED_GRACE_FRACTION = 1 / 3
_ESTIMATE_DISCOUNT = 0.8


class UploadCutoff:
    def __init__(self, context: Context) -> None:
        self.planned_at = 0.0
        """When the uploads last got new destinations."""
        self._context = context
        self._announced_at: dict[Key, float] = {}
        # A dropped upload stays in the median. Otherwise each drop would lower the cutoff for the others.
        self._end_times: dict[Key, float] = {}

    def record_announcements(self, keys: Iterable[Key]) -> None:
        self._announced_at = {key: self._announced_at.get(key, self._context.now) for key in keys}

    def find_slow_uploads(self, keys: Iterable[Key], current: Mapping[Key, Observation], sealed_at: float) -> list[Key]:
        """Return the sites among `keys` that will miss the cutoff, slowest first."""
        context, now, started_at = self._context, self._context.now, max(sealed_at, self.planned_at)
        seconds_left = {}
        for key in keys:
            if (observation := current.get(key)) and observation.progress.upload_remaining_fraction:
                seconds_left[key] = max(0, observation.received_at + observation.progress.upload_seconds_left - now)
            self._end_times[key] = now + seconds_left[key] if key in seconds_left else started_at
        grace_seconds = max(get_grace_seconds(context.state.settings), context.timeout_seconds / 2)
        median_seconds = statistics.median_high(self._end_times.values()) - started_at
        cutoff = max(context.round.deadline, started_at + 2 * max(median_seconds, 0)) + grace_seconds
        # An upload that is about to finish costs less time than a new merge.
        cutoff = max(cutoff, min(now, cutoff) + min(grace_seconds, context.timeout_seconds))
        observed_since = now - _MIN_OBSERVED_GRACE_FRACTION * grace_seconds
        slow_keys = (
            key
            for key, seconds in seconds_left.items()
            if now + _ESTIMATE_DISCOUNT * seconds > cutoff
            and max(self._announced_at[key], self.planned_at) <= observed_since
        )
        return sorted(slow_keys, key=seconds_left.__getitem__, reverse=True)
