"""Which sites upload narrow updates, and with how many bits per code.

The allocation predicts the round from the previous merge. It affects only the time: the collector seals no list that
exceeds the error limit of `ledger/narrow_updates.py`, and makes the sites send their 8-bit encodings instead.
"""

import bisect
import math
import statistics
from collections.abc import Mapping, Sequence

from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.narrow_updates import (
    FULL_CODE_BITS,
    VARIANCE_FACTORS,
    allows_narrow_updates,
    compute_variance_ratio,
    compute_variance_shares,
    exceeds_error_limit,
)
from swarmledger.ledger.signing import Key
from swarmledger.planning.collection import UpdateCollector
from swarmledger.planning.member_table import MemberTable
from swarmledger.planning.plan import PlanDraft
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.reports import UploadProfile

# Below the ledger's limit, so that the usual change of the sites' steps causes no second upload.
PLANNED_VARIANCE_RATIO = 1.35
# Measured rates of equal links differ by about this factor, so a smaller difference of two times is no gain.
_MIN_TIME_RATIO = 1.25
_MIN_GAIN_SECONDS = 0.25


def estimate_upload_seconds(upload: UploadProfile, code_bits: int = FULL_CODE_BITS) -> float:
    saved_bytes = (FULL_CODE_BITS - code_bits) * upload.bytes_per_code_bit
    return (upload.update_bytes - saved_bytes) / upload.upload_bytes_per_second


def allocate_code_bits(uploads: Mapping[Key, UploadProfile], shares: Mapping[Key, float]) -> dict[Key, int]:
    """Return the narrow widths that end the last upload earliest. Each site keeps as many bits as fit in that time.

    Times count from the last site's submission. A commit also needs a majority's download, so no upload has to be
    shorter than that. A site without an item in `shares` keeps 8 bits.
    """
    if not uploads:
        return {}
    min_lead_seconds = min(upload.lead_seconds for upload in uploads.values())
    end_times = {
        key: {
            code_bits: estimate_upload_seconds(upload, code_bits) - (upload.lead_seconds - min_lead_seconds)
            for code_bits in (FULL_CODE_BITS, *(VARIANCE_FACTORS if key in shares else ()))
        }
        for key, upload in uploads.items()
    }

    def select_widths(seconds: float) -> dict[Key, int]:
        widths = {key: max(bits for bits in times if times[bits] <= seconds) for key, times in end_times.items()}
        return {key: code_bits for key, code_bits in widths.items() if code_bits != FULL_CODE_BITS}

    def is_accurate(seconds: float) -> bool:
        return compute_variance_ratio(shares, select_widths(seconds)) <= PLANNED_VARIANCE_RATIO

    download_seconds = statistics.median(
        item.update_bytes / item.capacity_bytes_per_second for item in uploads.values()
    )
    min_seconds = max(_MIN_TIME_RATIO * download_seconds, *(min(times.values()) for times in end_times.values()))
    full_seconds = max(times[FULL_CODE_BITS] for times in end_times.values())
    max_seconds = min(full_seconds / _MIN_TIME_RATIO, full_seconds - _MIN_GAIN_SECONDS)
    all_times = {min_seconds, *(seconds for times in end_times.values() for seconds in times.values())}
    candidates = sorted(seconds for seconds in all_times if min_seconds <= seconds <= max_seconds)
    index = bisect.bisect_left(candidates, True, key=is_accurate)
    return select_widths(candidates[index]) if index < len(candidates) else {}


class WidthAllocator:
    """Serves one planner. Without `close_early`, the sites end their uploads by the deadline, so it allocates none."""

    def __init__(
        self,
        draft: PlanDraft,
        table: MemberTable,
        collector: UpdateCollector,
        detector: FailureDetector,
        last_updates: Sequence[UpdateHeader],
    ) -> None:
        self._draft = draft
        self._table = table
        self._collector = collector
        self._detector = detector
        self._state = state = draft.state
        is_enabled = allows_narrow_updates(state) and state.settings.close_early
        self._shares = (
            compute_variance_shares(last_updates, state.settings.effective_clip_distance) if is_enabled else {}
        )
        self._next_allocation_at = -math.inf
        self._narrow_keys: set[Key] = set()
        self._full_upload_seconds = -math.inf
        """The longest upload of an 8-bit encoding among `_narrow_keys`."""

    def review_collection(self) -> None:
        """The widths share one error limit, so they are final once a site may have used its own."""
        draft, table = self._draft, self._table
        if not self._shares or table.refuses_narrow_updates:
            return
        if self._narrow_keys.isdisjoint(table.announced.keys() | table.submitting):
            # Every new update causes a review, and an allocation reads all members.
            if draft.now >= self._next_allocation_at:
                self._next_allocation_at = draft.now + self._detector.tick_seconds
                self._allocate_widths()
        elif draft.now >= draft.deadline - _MIN_TIME_RATIO * self._full_upload_seconds and not table.submitting:
            # The sites that are still training may miss the deadline, by which a second upload has to end.
            if exceeds_error_limit(self._collector.selection.updates, self._state):
                self._collector.refuse_narrow_updates()

    def _allocate_widths(self) -> None:
        keys, online = self._table.training | self._table.announced.keys(), self._detector.online
        uploads = {key: profile for key in keys if (profile := online[key].progress.upload_profile)}
        widths = allocate_code_bits(uploads, self._shares)
        self._narrow_keys = set(widths)
        self._full_upload_seconds = max((estimate_upload_seconds(uploads[key]) for key in widths), default=-math.inf)
        indices = self._state.members.indices
        self._draft.set_narrow_code_bits(tuple(sorted((indices[key], bits) for key, bits in widths.items())))
