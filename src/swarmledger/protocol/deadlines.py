"""The margin before a round's deadline, and the grace period after it."""

from swarmledger import tuning
from swarmledger.ledger.settings import StudySettings

_MARGIN_INTERVALS = 1 / 20
_MAX_MARGIN_SECONDS = 2.0


def get_margin_seconds(settings: StudySettings) -> float:
    """Return how long before the deadline a site aims to have uploaded its update."""
    return min(_MARGIN_INTERVALS * settings.round_interval_seconds, _MAX_MARGIN_SECONDS)


def compute_lead_seconds(
    settings: StudySettings, model_bytes: int, submit_seconds: float, upload_seconds: float
) -> float:
    """Return how long before the deadline a trainer has to submit. `submit_seconds` is 0 before its first update.

    The owners pull each chunk as soon as it is encoded, so the upload overlaps the submission. The margin also covers
    the error of the upload's estimate, unless the upload is long.
    """
    submit_seconds = submit_seconds or model_bytes / tuning.ASSUMED_SUBMIT_BYTES_PER_SECOND
    delivery_seconds = max(submit_seconds, upload_seconds)
    return max(delivery_seconds + get_margin_seconds(settings), tuning.ESTIMATE_MARGIN * upload_seconds)


def get_grace_seconds(settings: StudySettings) -> float:
    """Return how long past the deadline the leader waits for an upload that is under way."""
    interval_seconds = settings.round_interval_seconds
    min_seconds = min(tuning.MIN_GRACE_SECONDS, tuning.MAX_GRACE_INTERVALS * interval_seconds)
    return max(tuning.GRACE_INTERVALS * interval_seconds, min_seconds)
