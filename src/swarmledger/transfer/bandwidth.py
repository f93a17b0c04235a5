"""The estimate of this site's link rate. No I/O; time is an argument.

Loopback traffic says nothing about a link, so a peer with only loopback neighbors has no download rate. Such a peer is
not paced, and counts as equal to the others when chunks are assigned (journal/scale.md).
"""

from swarmledger import tuning


class RateMeter:
    """The mean rate of one transfer. It counts from the first delivery, which may have waited for other work."""

    def __init__(self) -> None:
        self.started_at: float | None = None
        self._amount = 0.0

    def record_delivery(self, amount: float, now: float) -> None:
        if self.started_at is None:
            self.started_at = now
        else:
            self._amount += amount

    def get_rate(self, now: float) -> float | None:
        """Return the amount per second, or None while the sample is too short."""
        seconds = 0.0 if self.started_at is None else now - self.started_at
        return self._amount / seconds if self._amount and seconds >= tuning.RATE_SAMPLE_SECONDS else None


class BandwidthEstimator:
    """Combines the probe, the downloads and the uploads. All rates are in bytes per second."""

    def __init__(self, model_bytes: int) -> None:
        self.upload_rate: float | None = None
        """The mean rate of the last update's upload, or that of the probe before it."""
        self._model_bytes = model_bytes
        self.update_bytes = model_bytes
        """The expected size of an encoded update."""
        self._is_upload_measurable = model_bytes >= tuning.MIN_MEASURABLE_MODEL_BYTES
        self._previous_peak = self._peak = self._capacity = 0.0
        self._probed_rate = 0.0
        self._retained_peak = 0.0
        """The peak from before the rounds in which the link carried no full share of chunks, forgotten slowly."""
        self._provisional_rate: float | None = None
        self._sample_start: tuple[float, int] | None = None

    @property
    def download_rate(self) -> float | None:
        """The peak of the open and the previous round, since a sample can only be too low."""
        return max(self._previous_peak, self._peak) or self._provisional_rate

    @property
    def link_rate(self) -> float | None:
        """The rate of the slower direction."""
        if (rate := self.download_rate) is None or not self._is_upload_measurable:
            return rate
        rate = max(rate, self._retained_peak)
        if self.update_bytes < rate * tuning.PROBE_SECONDS:
            # A transfer that is shorter than the probe may have been limited by the processors.
            rate = max(rate, min(self._probed_rate, rate / tuning.SHORT_TRANSFER_LINK_FRACTION))
        return rate if self.upload_rate is None else min(rate, self.upload_rate / tuning.UPLOAD_LINK_FRACTION)

    @property
    def capacity(self) -> float:
        """The highest rate in either direction, forgotten slowly. It is 0 until a probe or a round fills the link."""
        return max(self._capacity, self._peak, self.upload_rate or 0.0) if self._capacity else 0.0

    def estimate_upload_seconds(self, byte_count: float) -> float:
        """A short upload mostly measures the socket buffers, so the download rate bounds the estimate."""
        return byte_count / min(filter(None, (self.upload_rate, self.download_rate)), default=float("inf"))

    def record_probe(self, rate: float) -> None:
        self.upload_rate, self._previous_peak = rate, max(self._previous_peak, rate)
        self._capacity = max(self._capacity, rate)
        self._probed_rate = rate

    def record_download(self, total_byte_count: int, now: float) -> None:
        """Call repeatedly while requests are in flight, with the bytes received from other machines so far."""
        started_at, first_byte_count = self._sample_start = self._sample_start or (now, total_byte_count)
        byte_count, seconds = total_byte_count - first_byte_count, now - started_at
        if seconds >= tuning.RATE_SAMPLE_SECONDS and byte_count >= tuning.MIN_WINDOW_BYTES // 2:
            self._provisional_rate = byte_count / seconds
            if byte_count >= self._get_sample_bytes():
                self._peak, self._sample_start = max(self._peak, byte_count / seconds), (now, total_byte_count)
        elif byte_count >= self._get_sample_bytes() and (rate := self.download_rate) is not None:
            # On a fast link no transfer may ever last for a sample. Its bytes still disprove a lower estimate.
            if (min_rate := byte_count / tuning.RATE_SAMPLE_SECONDS) > rate:
                self._peak = min_rate

    def record_idle_link(self) -> None:
        self._sample_start = None

    def open_round(self, *, had_full_share: bool = True) -> None:
        """A member without a share downloads at the pace of the median link, and would never get one again."""
        if self._peak:
            earlier_peak = max(self._retained_peak, self._previous_peak)
            self._retained_peak = 0.0 if had_full_share else tuning.CAPACITY_DECAY * earlier_peak
            # A sample of a small model can span a stalled merge. Pacing at that rate would keep all later ones low.
            if self._is_upload_measurable:
                self._capacity = max(self._peak, tuning.CAPACITY_DECAY * self._capacity)
            self._previous_peak, self._peak = self._peak, 0.0

    def _get_sample_bytes(self) -> int:
        """TCP releases megabytes at once after a loss, so a sample must be much larger than that.

        A round needs several samples, because its mean rate includes the waits for other sites.
        """
        byte_count = min(self._model_bytes // 10, self.update_bytes // 4, tuning.MAX_WINDOW_BYTES)
        return max(byte_count, tuning.MIN_WINDOW_BYTES // 2)
