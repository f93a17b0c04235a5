"""The margin before a round's deadline, and the grace period after it."""

import statistics
from collections.abc import Iterable

from swarmledger import tuning
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.failure_detector import Observation

_MARGIN_INTERVALS = 1 / 20
_MAX_MARGIN_SECONDS = 2.0
# A wrong rate, or a majority that cannot keep up, takes no more than this part of the others' training time.
_MAX_COMMON_LEAD_INTERVALS = 1 / 8


def get_margin_seconds(settings: StudySettings) -> float:
    """Return how long before the deadline a site aims to have uploaded its update."""
    return min(_MARGIN_INTERVALS * settings.round_interval_seconds, _MAX_MARGIN_SECONDS)


def is_upload_deferred(state: StudyState) -> bool:
    """Return whether a site's upload can start only when its submission has ended.

    Masked codes depend on the scale, which the first secure round takes from a complete update, and on the clipping.
    """
    settings = state.settings
    return settings.secure_aggregation and (state.previous_masked_list is None or settings.merge == "clipped_mean")


def compute_median_link_rate(observations: Iterable[Observation]) -> float | None:
    """Return the rate of the slowest link that the commit needs, in bytes per second."""
    rates = [rate for seen in observations if (rate := seen.progress.link_bytes_per_second)]
    return statistics.median_low(rates) if rates else None


def compute_common_lead_seconds(
    settings: StudySettings, update_bytes: int, observations: Iterable[Observation]
) -> float:
    """Return how long before the deadline even the fastest site submits: one download of the median member.

    The commit needs a majority's downloads, which cannot start before the last update does. A faster site that trained
    until its own upload was due would wait that much longer afterwards, and so would every other site. A secure round
    downloads nothing before its deadline. The rate is a peak, so it gets the margin of any estimate.
    See journal/slow-majority.md.
    """
    if settings.secure_aggregation or (rate := compute_median_link_rate(observations)) is None:
        return 0.0
    return min(
        tuning.ESTIMATE_MARGIN * update_bytes / rate, _MAX_COMMON_LEAD_INTERVALS * settings.round_interval_seconds
    )


def compute_lead_seconds(
    settings: StudySettings, model_bytes: int, submit_seconds: float, upload_seconds: float, *, is_deferred: bool
) -> float:
    """Return how long before the deadline a trainer has to submit. `submit_seconds` is 0 before its first update.

    Unless the upload `is_deferred`, the owners pull each chunk as soon as it is encoded, so the upload overlaps the
    submission. The margin also covers the error of the upload's estimate, unless the upload is long.
    """
    submit_seconds = submit_seconds or model_bytes / tuning.ASSUMED_SUBMIT_BYTES_PER_SECOND
    upload_delay_seconds = submit_seconds if is_deferred else 0.0
    delivery_seconds = max(submit_seconds, upload_delay_seconds + upload_seconds)
    slow_delivery_seconds = upload_delay_seconds + tuning.ESTIMATE_MARGIN * upload_seconds
    return max(delivery_seconds + get_margin_seconds(settings), slow_delivery_seconds)


def get_grace_seconds(settings: StudySettings) -> float:
    """Return how long past the deadline the leader waits for an upload that is under way."""
    interval_seconds = settings.round_interval_seconds
    min_seconds = min(tuning.MIN_GRACE_SECONDS, tuning.MAX_GRACE_INTERVALS * interval_seconds)
    return max(tuning.GRACE_INTERVALS * interval_seconds, min_seconds)
