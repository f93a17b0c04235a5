"""Fetches the newest committed model while rounds keep closing. journal/catch-up.md has the reason for each rule."""

import collections
from collections.abc import Callable

from swarmledger import tuning
from swarmledger.archive.download import Download, Downloader
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.entry import Entry
from swarmledger.ledger.history import History
from swarmledger.protocol.messages import ModelId
from swarmledger.runtime.tasks import RETRY_SECONDS, Tasks


class CatchUp:
    """Owns the download of a committed model that this peer needs in order to take part in the open round."""

    def __init__(
        self,
        history: History,
        store: ModelStore,
        downloader: Downloader,
        tasks: Tasks,
        get_timeout_seconds: Callable[[], float],
    ) -> None:
        self.download: Download | None = None
        self.download_seconds: float | None = None
        """How long a whole model took at the rate of the last catch-up."""
        self._history = history
        self._store = store
        self._chunk_count = store.files.layout.chunk_count
        self._downloader = downloader
        self._get_time = tasks.loop.time
        self._get_timeout_seconds = get_timeout_seconds
        self._recent_models = collections.deque[tuple[int, ModelId]](maxlen=tuning.KEPT_DIFFERENCE_COUNT - 1)
        self._start_round = history.state.round
        self._retry_at = 0.0
        self._discarded_chunk_count = 0

    @property
    def is_progressing(self) -> bool:
        return self.download is not None and not self.download.is_stalled(self._get_time(), self._get_timeout_seconds())

    @property
    def is_link_too_slow(self) -> bool:
        max_seconds = tuning.ESTIMATE_MARGIN * self._history.state.settings.round_interval_seconds
        return self.download is not None and (self.download_seconds or 0) > max_seconds

    def estimate_remaining_seconds(self) -> float | None:
        """Return the time until this peer holds the newest committed model."""
        if (download := self.download) is None or self.download_seconds is None:
            return None
        is_newest = download.target is not None and download.target.model_hash == self._history.state.model_hash
        chunk_count = self._chunk_count if download.result else download.received_chunk_count
        return self.download_seconds * ((1 if is_newest else 2) - chunk_count / self._chunk_count)

    def handle_commit(self, entry: Entry, download: Download | None) -> None:
        """Take over `download`, the committed round's unfinished download of its model."""
        self._recent_models.append((entry.round, ModelId(entry.model_hash, entry.manifest_hash)))
        if download is not None:
            self._replace_download(download)

    def update_download(self, is_far_behind: bool) -> None:
        """No download starts while `is_far_behind`, because later entries will name a newer model."""
        if (download := self.download) is not None and download.task is None:
            if download.result is None or download.result.model_hash not in self._store.held:
                self._retry_at = self._get_time() + RETRY_SECONDS
            self.download, self._discarded_chunk_count = None, 0
            # If rounds overtake a download, another intermediate model would be outdated too when it arrives.
            self._recent_models.clear()
        if (download := self.download) is not None:
            self._measure_download(download)
            if self._history.state.model_hash in self._store.held or (
                is_far_behind and not download.received_chunk_count
            ):
                download.cancel()
        if self._history.state.model_hash in self._store.held or is_far_behind or self._get_time() < self._retry_at:
            return
        round_number, target = self._choose_target()
        if download is None or (download.target != target and self._should_switch(download)):
            self._discarded_chunk_count += download.received_chunk_count if download else 0
            self._replace_download(
                self._downloader.start_download(Download(round_number, target.model_hash.hex(), target))
            )

    def _choose_target(self) -> tuple[int, ModelId]:
        """The quantized differences of a few rounds are smaller than one model, so those are fetched in order."""
        state = self._history.state
        if state.settings.compression != "lossless" and self.download and not self.is_progressing:
            self._recent_models.clear()
        for round_number, model in self._recent_models if state.settings.compression != "lossless" else ():
            if round_number == self._store.newest_round + 1 and round_number in self._store.missing:
                return round_number, model
        return state.round, ModelId(state.model_hash, state.manifest_hash)

    def _should_switch(self, download: Download) -> bool:
        """Leave an outdated model if the newest one will arrive within its round, until too much was discarded."""
        # The first download may precede the first fetched entry, and ask for a model that the others have pruned.
        if download.round_number == self._start_round and not download.received_chunk_count:
            return True
        is_fast = self.download_seconds is not None and not self.is_link_too_slow
        may_discard = self._discarded_chunk_count < tuning.MAX_DISCARDED_FRACTION * self._chunk_count
        return not self.is_progressing or (is_fast and may_discard and download.result is None)

    def _measure_download(self, download: Download) -> None:
        """The first chunks share the link with those of a cancelled download, so an earlier rate is the better one."""
        has_enough_samples = self.download_seconds is None or 10 * download.received_chunk_count >= self._chunk_count
        if has_enough_samples and (rate := download.meter.get_rate(self._get_time())):
            self.download_seconds = self._chunk_count / rate

    def _replace_download(self, download: Download) -> None:
        if self.download is not None:
            self.download.cancel()
        self.download, download.is_committed = download, True
