"""The grace period after a round's deadline."""

from swarmledger import tuning
from swarmledger.ledger.settings import StudySettings


def get_grace_seconds(settings: StudySettings) -> float:
    """Return how long past the deadline the leader waits for an upload that is under way."""
    interval_seconds = settings.round_interval_seconds
    min_seconds = min(tuning.MIN_GRACE_SECONDS, tuning.MAX_GRACE_INTERVALS * interval_seconds)
    return max(tuning.GRACE_INTERVALS * interval_seconds, min_seconds)
