"""How far this site's update has reached the chunk owners. No I/O; time is an argument."""

from collections.abc import Callable, Mapping

from swarmledger.ledger.signing import Key
from swarmledger.transfer.bandwidth import BandwidthEstimator, RateMeter

_UNMEASURED_FRACTION = 0.1
_MIN_MEASURED_FRACTION = 0.5


class Upload:
    """Reports its mean rate to `bandwidth`. The rate counts from the signature, so that a slow trainer is left out."""

    def __init__(
        self, key: Key, chunk_count: int, bandwidth: BandwidthEstimator, count_other_bytes: Callable[[], int] = int
    ) -> None:
        """`count_other_bytes` is `Pacer.count_other_bytes`. The reported rate includes those bytes."""
        self._key = key
        self._chunk_count = chunk_count
        self._bandwidth = bandwidth
        self._sent: set[tuple[int, Key]] = set()
        self._unsent: set[tuple[int, Key]] = set()
        self._owners: Mapping[int, Key] = {}
        self._moved_indices: dict[Key, set[int]] = {}
        """What each heir has inherited, and may not need."""
        self._meter: RateMeter | None = None
        self._last_sent_at = 0.0
        self._count_other_bytes = count_other_bytes
        self._first_other_bytes = self._last_other_bytes = 0

    @property
    def remaining_fraction(self) -> float:
        return len(self._unsent) / self._chunk_count

    def start_measurement(self) -> None:
        """Call at the signature. An upload that has kept up with the trainer was not limited by the link."""
        if self.remaining_fraction > _MIN_MEASURED_FRACTION:
            self._meter = RateMeter()
        else:
            self._bandwidth.upload_rate = None

    def finish_measurement(self) -> None:
        if self._meter is not None and self._meter.started_at is not None:
            rate = self._meter.get_rate(self._last_sent_at)
            if rate is not None:
                rate += (self._last_other_bytes - self._first_other_bytes) / (
                    self._last_sent_at - self._meter.started_at
                )
            self._bandwidth.upload_rate = rate
        self._meter = None

    def set_owners(self, owners: Mapping[int, Key]) -> None:
        self._unsent = {item for item in owners.items() if item[1] != self._key} - self._sent
        for index, owner in self._unsent:
            if self._owners.get(index, owner) != owner:
                self._moved_indices.setdefault(owner, set()).add(index)
        self._owners = owners
        if self._meter is not None:
            # Restart the measurement, because it includes the wait for the replaced owner.
            self._meter = RateMeter()

    def record_sent_chunks(self, indices: list[int], recipient: Key, byte_count: int, now: float) -> None:
        items = [(index, recipient) for index in indices]
        if inherited := (moved := self._moved_indices.get(recipient, set())).intersection(indices):
            # An heir asks in ascending order, and skips the chunks that it has already gathered.
            items += [(index, recipient) for index in moved if index < min(inherited)]
            moved.difference_update(index for index, _ in items)
        self._sent.update(items)
        self._unsent.difference_update(items)
        self._last_sent_at, self._last_other_bytes = now, self._count_other_bytes()
        if self._meter is not None:
            if self._meter.started_at is None:
                self._first_other_bytes = self._last_other_bytes
            self._meter.record_delivery(byte_count, now)
        # End the measurement early, because the rate of the last chunks is that of the slowest owner.
        if self.remaining_fraction <= _UNMEASURED_FRACTION:
            self.finish_measurement()

    def estimate_remaining_seconds(self, update_bytes: float, now: float) -> float:
        byte_count = self.remaining_fraction * update_bytes
        rate = self._meter.get_rate(now) if self._meter else None
        return byte_count / rate if rate else self._bandwidth.estimate_upload_seconds(byte_count)
