"""What the studies of one site know of each other's use of the link. A standalone study is the only one."""

from typing import Protocol

from swarmledger.transfer.bandwidth import BandwidthEstimator
from swarmledger.transfer.pacer import TokenBucket


class Downloads(Protocol):
    @property
    def is_downloading(self) -> bool:
        """Whether requests other than the backfill's are in flight."""


class SharedLink:
    def __init__(self) -> None:
        self.bucket = TokenBucket()
        self.downloads: dict[Downloads, None] = {}
        """The schedulers that have transfers."""
        self.training_studies: dict[BandwidthEstimator, None] = {}

    @property
    def is_downloading(self) -> bool:
        return any(downloads.is_downloading for downloads in self.downloads)

    @property
    def share_count(self) -> int:
        """Into how many equal shares the studies divide the link now."""
        return max(1, len(self.downloads))

    def estimate_upload_seconds(self, bandwidth: BandwidthEstimator, byte_count: float) -> float:
        """Assume that all studies close at once. Each other one sends its update and as many merged bytes."""
        seconds = bandwidth.estimate_upload_seconds(byte_count)
        other_bytes = sum(
            min(byte_count, 2 * other.update_bytes) for other in self.training_studies if other is not bandwidth
        )
        capacity = max((other.capacity for other in self.training_studies), default=0.0)
        return max(seconds, (byte_count + other_bytes) / capacity) if other_bytes and capacity else seconds
