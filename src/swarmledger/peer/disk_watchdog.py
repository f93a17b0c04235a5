"""Detects a disk that has stopped completing writes, as a frozen or detached volume does.

The process of such a peer keeps sending heartbeats, so the others would wait for it as a leader, an owner or a holder
of masked sums. Its status reports the stall instead, and their failure detectors treat it as offline.

A long job alone is no evidence, because it may hash a model. It starts a probe, a small write with an fsync, and the
disk is stalled while that probe is overdue.
"""

import logging
import math

from swarmledger import tuning
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Job
from swarmledger.storage.disk import Disk

logger = logging.getLogger(__name__)

_PROBE_NAME = "scratch/probe"


class DiskWatchdog:
    def __init__(self, disk: Disk, context: TaskContext) -> None:
        self.is_stalled = False
        self._disk = disk
        self._context = context
        self._probe_job = Job(context.tasks)
        self._probe_started_at: float | None = None

    def get_deadline(self, timeout_seconds: float) -> float:
        """A job that starts later needs no deadline, because the next heartbeat's tick precedes its probe."""
        if self._probe_started_at is not None:
            return -math.inf
        started_at = min(self._context.runtime.blocking_jobs.start_times, default=math.inf)
        return started_at + tuning.DISK_PROBE_DELAY_TIMEOUTS * timeout_seconds

    def check_disk(self, timeout_seconds: float, queued_bytes: int) -> None:
        """Call once per tick. `queued_bytes` bounds the peer's own writes that the probe may have to wait for."""
        now = self._context.get_time()
        job_seconds = now - min(self._context.runtime.blocking_jobs.start_times, default=now)
        if self._probe_job.is_idle and job_seconds > tuning.DISK_PROBE_DELAY_TIMEOUTS * timeout_seconds:
            self._probe_started_at = now
            self._probe_job.start(self._probe_disk(tuning.DISK_PROBE_DELAY_TIMEOUTS * timeout_seconds))
        max_seconds = tuning.DISK_PROBE_TIMEOUTS * timeout_seconds + queued_bytes / tuning.MIN_DISK_BYTES_PER_SECOND
        if not self.is_stalled and self._probe_started_at is not None and now - self._probe_started_at > max_seconds:
            self.is_stalled = True
            logger.warning(
                "the data directory has completed no write for %.1f s; the other members continue without this peer",
                now - self._probe_started_at,
            )

    async def _probe_disk(self, interval_seconds: float) -> None:
        """A write that fails has completed too, and the peer handles such errors where they occur."""
        try:
            await self._context.runtime.run_blocking(self._write_probe)
        finally:
            if self.is_stalled:
                logger.info("the data directory responds again")
            self.is_stalled = False
            self._probe_started_at = None
            self._probe_job.delay(interval_seconds)

    def _write_probe(self) -> None:
        file = self._disk.open_file(_PROBE_NAME, create=True)
        self._disk.remove_file(_PROBE_NAME)
        file.write(0, b"\0")
        file.sync()
