"""Finds the sites of protocol 7 whose disks lack space for older models. Their heartbeats do not report that."""

from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from swarmledger import tuning
from swarmledger.ledger.signing import Key
from swarmledger.protocol.failure_detector import FailureDetector, Observation
from swarmledger.protocol.model_copy_count import decode_missing_rounds
from swarmledger.versions import BACKFILL_SPACE_VERSION


class _Backfill(NamedTuple):
    process_id: bytes
    missing_count: int
    progressed_at: float
    is_stalled: bool


class BackfillMonitor:
    """Outlives the ballots, so that each leader waits for a full site once. A downloaded model ends the verdict."""

    def __init__(self, detector: FailureDetector) -> None:
        self._detector = detector
        self._backfills: dict[Key, _Backfill] = {}

    def restart_timers(self, now: float) -> None:
        """Call at the start of a ballot, because only a leader that waits observes a backfill without a pause."""
        self._backfills = {key: item._replace(progressed_at=now) for key, item in self._backfills.items()}

    def mark_full_sites(self, committed_round: int, now: float) -> Mapping[Key, Observation]:
        """Return the online peers, with `lacks_backfill_space` set for those whose backfill has stalled."""
        online = dict(self._detector.online)
        for key, seen in online.items():
            if seen.status.protocol_versions[1] < BACKFILL_SPACE_VERSION and self._is_stalled(
                key, seen, committed_round, now
            ):
                online[key] = replace(seen, progress=replace(seen.progress, lacks_backfill_space=True))
        return online

    def _is_stalled(self, key: Key, seen: Observation, committed_round: int, now: float) -> bool:
        missing_count = len(decode_missing_rounds(seen.progress.missing_rounds, committed_round) - {committed_round})
        item = self._backfills.get(key)
        if (
            item is None
            or item.process_id != seen.process_id
            or not missing_count
            or missing_count < item.missing_count
        ):
            item = _Backfill(seen.process_id, missing_count, now, is_stalled=False)
        elif seen.status.is_catching_up:
            item = item._replace(progressed_at=now)
        # The concurrent downloads may all end together.
        download_seconds = (seen.progress.model_download_seconds or 0) * min(
            missing_count, tuning.MAX_BACKFILL_DOWNLOAD_COUNT
        )
        max_seconds = tuning.ROUND_STALL_TIMEOUTS * self._detector.timeout_seconds + 2 * download_seconds
        is_stalled = item.is_stalled or now > item.progressed_at + max_seconds
        self._backfills[key] = item._replace(missing_count=missing_count, is_stalled=is_stalled)
        return is_stalled
