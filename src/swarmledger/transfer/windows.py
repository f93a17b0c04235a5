"""How many bytes the scheduler may have in flight. No I/O."""

import math

from swarmledger import tuning
from swarmledger.merge.layout import ModelLayout


def compute_window_bytes(layout: ModelLayout, download_rate: float | None, round_trip_seconds: float) -> float:
    """Return the window that fills a link of `download_rate` bytes per second."""
    if download_rate is None:
        byte_count = min(layout.data_size, tuning.MAX_WINDOW_BYTES) / 8
    else:
        byte_count = compute_path_window_bytes(download_rate, round_trip_seconds)
    min_bytes = min(tuning.MIN_WINDOW_BYTES, tuning.ROUTER_QUEUE_SECONDS * (download_rate or math.inf))
    return min(max(byte_count, min_bytes, 3 * max(layout.chunk_size, tuning.SLICE_BYTES)), tuning.MAX_WINDOW_BYTES)


def compute_path_window_bytes(download_rate: float, round_trip_seconds: float) -> float:
    """Return a window that fills the link if the sources reply at once, and queues little."""
    return tuning.WINDOW_GAIN * download_rate * (round_trip_seconds + tuning.QUEUE_SECONDS)


def compute_loopback_window_bytes(layout: ModelLayout) -> float:
    """Loopback has no rate. A request stays in the window until a thread has processed its reply."""
    return max(compute_window_bytes(layout, None, 0), min(layout.data_size / 64, tuning.MAX_WINDOW_BYTES))


def compute_request_bytes(share_bytes: float, download_rate: float, round_trip_seconds: float) -> float:
    """Return the size of one request to a source that has to send `share_bytes` of the object in all."""
    path_bytes = download_rate * (tuning.QUEUE_SECONDS + round_trip_seconds)
    efficient_bytes = max(tuning.QUEUE_SECONDS / 2 * download_rate, min(path_bytes / 2, tuning.EFFICIENT_REQUEST_BYTES))
    min_bytes = tuning.MIN_REQUEST_ROUND_TRIPS * round_trip_seconds * download_rate
    byte_count = min(efficient_bytes, max(share_bytes / tuning.MIN_REQUESTS_PER_SHARE, min_bytes))
    return max(byte_count, tuning.MIN_REQUEST_BYTES)


def is_transfer_tail(layout: ModelLayout, missing_count: int, chunk_bytes: float) -> bool:
    """Return whether duplicates of the `missing_count` chunks cost less than waiting for a retransmission."""
    is_small_part = missing_count <= tuning.MAX_TAIL_FRACTION * layout.chunk_count
    return is_small_part and missing_count * chunk_bytes <= tuning.MAX_TAIL_BYTES


class BackfillWindow:
    """Follows the latency of the replies, because a request that was sent cannot yield to a round's transfers.

    On a slow link, the minimum of `compute_window_bytes` would queue several rounds' worth of old models.
    """

    def __init__(self, min_byte_count: int) -> None:
        self.byte_count: float = min_byte_count
        self._min_byte_count = min_byte_count

    def record_reply(self, byte_count: int, queue_seconds: float, max_byte_count: float) -> None:
        """The window doubles per round trip while `queue_seconds` is within the limit, and each late reply halves it.

        A link with a short queue drops packets instead of delaying them, so only the retransmitted replies are late.
        """
        is_timely = queue_seconds < tuning.MAX_BACKFILL_QUEUE_SECONDS
        next_byte_count = self.byte_count + byte_count if is_timely else self.byte_count / 2
        self.byte_count = min(max(next_byte_count, self._min_byte_count), max_byte_count)
