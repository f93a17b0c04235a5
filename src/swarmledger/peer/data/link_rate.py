"""Measures this site's download rate while transfers are running. Loopback traffic says nothing about a link."""

from swarmledger.transport.network import Traffic

_MIN_SAMPLE_SECONDS = 0.15
_MIN_SAMPLE_BYTES = 512 * 1024
_MAX_SAMPLE_BYTES = 64 * 1024 * 1024
_MAX_SAMPLE_GAP_SECONDS = 1.0
_CAPACITY_DECAY = 0.95


class LinkRate:
    """The rate is the peak of the current and the previous round, since a sample can only be too low."""

    def __init__(self, traffic: Traffic, model_size: int) -> None:
        # TCP releases megabytes at once after a loss, so a sample must be much larger than that.
        self._min_sample_bytes = min(max(model_size // 10, _MIN_SAMPLE_BYTES), _MAX_SAMPLE_BYTES)
        self._traffic = traffic
        self._capacity = self._upload_rate = 0.0
        self._peaks = [0.0, 0.0]
        self._provisional_rate: float | None = None
        self._sampled_at = self._observed_at = -_MAX_SAMPLE_GAP_SECONDS
        self._sampled_byte_count = 0

    @property
    def bytes_per_second(self) -> float | None:
        """Before the first full sample, this is the rate of the incomplete one."""
        return max(self._peaks) or self._provisional_rate

    @property
    def capacity_bytes_per_second(self) -> float:
        """The highest rate in either direction, forgotten slowly. It is 0 until a probe or a round fills the link."""
        return max(self._capacity, self._peaks[1]) if self._capacity else 0.0

    def record_probe(self, bytes_per_second: float) -> None:
        self._peaks[0] = max(self._peaks[0], bytes_per_second)
        self._capacity = max(self._capacity, *self._peaks)

    def record_upload(self, bytes_per_second: float) -> None:
        """One slow download must not limit later uploads."""
        self._upload_rate = bytes_per_second

    def observe_transfer(self, now: float) -> None:
        """Call repeatedly while requests are in flight."""
        byte_count, seconds = self._traffic.remote_bytes_received - self._sampled_byte_count, now - self._sampled_at
        was_idle, self._observed_at = now - self._observed_at > _MAX_SAMPLE_GAP_SECONDS, now
        if not was_idle:
            if seconds < _MIN_SAMPLE_SECONDS or byte_count < _MIN_SAMPLE_BYTES:
                return
            if byte_count < self._min_sample_bytes:
                self._provisional_rate = byte_count / seconds
                return
            self._peaks[1] = max(self._peaks[1], byte_count / seconds)
        self._sampled_at, self._sampled_byte_count = now, self._traffic.remote_bytes_received

    def open_round(self) -> None:
        if self._peaks[1]:
            self._capacity = max(self._peaks[1], self._upload_rate, _CAPACITY_DECAY * self._capacity)
            self._peaks = [self._peaks[1], 0.0]
