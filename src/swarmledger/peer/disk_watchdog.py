"""Detects a disk that has stopped completing writes, as a frozen, detached or read-only volume does.

The process of such a peer keeps sending heartbeats, so the others would wait for it as a leader, an owner or a holder
of masked sums. Its status reports the stall instead, and their failure detectors treat it as offline.

A long job alone is no evidence, because it may hash a model. It starts a probe, a small write with an fsync. A pending
probe is no evidence either, because it may queue behind other processes' writes. The disk is stalled once neither the
probe nor any other write to its device has completed for a timeout. A disk error starts a probe too, which stays
pending for as long as the disk refuses it. A probe also completes the last write to the `vote_witness`, without which
the peer cannot vote.

Some file systems have no counter of their device's writes. So each peer also reports how long its probes wait, and
probes when another's wait grows: a delay that most members share makes nobody offline. See journal/hung-disks.md.
"""

import asyncio
import collections
import errno
import logging
import math

from swarmledger import tuning
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Job
from swarmledger.storage.disk import Disk

logger = logging.getLogger(__name__)

_PROBE_NAME = "scratch/probe"
_DISK_FAILURE_CODES = errno.EIO, errno.EROFS, errno.EPERM, errno.EACCES, errno.ESTALE


class DiskWatchdog:
    def __init__(self, disk: Disk, detector: FailureDetector, context: TaskContext) -> None:
        self.is_stalled = False
        self._disk = disk
        self._detector = detector
        self._context = context
        self._probe_job = Job(context.tasks)
        self._probe_started_at: float | None = None
        self._has_error = False
        self._is_probe_failing = False
        self._device_write_count = 0
        self._last_write_at = -math.inf
        self._probe_durations: collections.deque[float] = collections.deque(maxlen=tuning.DISK_DELAY_PROBE_COUNT)

    @property
    def delay_seconds(self) -> float:
        """The longest wait for one of the last probes, the pending one included. Less than a tick counts as 0."""
        return max(self._probe_durations, default=0.0)

    @property
    def has_failed(self) -> bool:
        return self.is_stalled and self._is_probe_failing

    def record_error(self) -> None:
        """Probe the disk at the next tick, because an operation on it may have failed."""
        self._has_error = True

    def get_deadline(self) -> float:
        """A job that starts later needs no deadline, because the next heartbeat's tick precedes its probe."""
        if self._probe_started_at is not None or self._has_error or self._is_other_disk_slow:
            return -math.inf
        started_at = min(self._context.runtime.blocking_jobs.start_times, default=math.inf)
        return started_at + self._probe_interval_seconds

    def check_disk(self, queued_bytes: int) -> None:
        """Call once per tick. `queued_bytes` bounds the peer's own writes that the probe may have to wait for."""
        now = self._context.get_time()
        if self._probe_started_at is None:
            self._start_probe(now)
            return
        self._probe_durations[-1] = now - self._probe_started_at
        write_count = self._disk.get_device_write_count()
        awaits_witness = self._disk.vote_witness is not None and self._disk.vote_witness.has_pending_write
        if write_count != self._device_write_count and not (self._is_probe_failing or awaits_witness):
            self._device_write_count = write_count
            self._last_write_at = now
        queue_seconds = queued_bytes / tuning.MIN_DISK_BYTES_PER_SECOND
        max_seconds = tuning.DISK_PROBE_TIMEOUTS * self._detector.timeout_seconds + queue_seconds
        if not self.is_stalled and now - self._last_write_at > max_seconds:
            self.is_stalled = True
            name = "vote_witness" if awaits_witness else "data directory"
            logger.warning("the %s has completed no write for %.1f s", name, now - self._last_write_at)

    @property
    def _probe_interval_seconds(self) -> float:
        return tuning.DISK_PROBE_DELAY_TIMEOUTS * self._detector.timeout_seconds

    @property
    def _is_other_disk_slow(self) -> bool:
        return self._context.get_time() - self._detector.slow_disk_reported_at < self._probe_interval_seconds

    def _start_probe(self, now: float) -> None:
        """Start a probe if a job of this peer, or the probe of another peer, takes long, or after an error."""
        interval_seconds = self._probe_interval_seconds
        job_seconds = now - min(self._context.runtime.blocking_jobs.start_times, default=now)
        if self._probe_job.is_idle and (job_seconds > interval_seconds or self._has_error or self._is_other_disk_slow):
            self._probe_started_at = now
            self._probe_durations.append(0.0)
            self._last_write_at = now
            self._device_write_count = self._disk.get_device_write_count()
            self._probe_job.start(self._probe_disk(interval_seconds))

    async def _probe_disk(self, interval_seconds: float) -> None:
        try:
            while not await self._context.runtime.run_blocking(self._write_probe):
                self._is_probe_failing = True
                await asyncio.sleep(interval_seconds)
        finally:
            if self.is_stalled:
                logger.info("the disk responds again")
            self.is_stalled = self._is_probe_failing = self._has_error = False
            self._probe_started_at = None
            self._probe_job.delay(interval_seconds)

    def _write_probe(self) -> bool:
        """Return False if the disk has failed. The peer handles other errors, such as a full disk, where they occur."""
        try:
            if self._disk.vote_witness is not None:
                self._disk.vote_witness.complete_write()
            file = self._disk.open_file(_PROBE_NAME, create=True)
            self._disk.remove_file(_PROBE_NAME)
            file.write(0, b"\0")
            file.sync()
        except OSError as error:
            return error.errno not in _DISK_FAILURE_CODES
        return True
