"""Fetches the newest committed model while rounds keep closing. journal/catch-up.md has the reason for each rule."""

import math

from swarmledger import tuning
from swarmledger.archive.download import Download, DownloadState
from swarmledger.archive.downloader import Downloader
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.history import History
from swarmledger.protocol.reports import ModelId
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import RETRY_SECONDS


class CatchUp:
    """Owns the download of a committed model that this peer needs in order to take part in the open round."""

    def __init__(
        self,
        history: History,
        store: ModelStore,
        downloader: Downloader,
        context: TaskContext,
    ) -> None:
        self.download: Download | None = None
        self.download_seconds: float | None = None
        """How long a whole model took at the rate of the last catch-up."""
        self._history = history
        self._store = store
        self._chunk_count = store.files.layout.chunk_count
        self._downloader = downloader
        self._context = context
        self._skipped_at = -math.inf
        """When a download last progressed while the models of two or more rounds were missing."""
        self._retry_at = 0.0
        self._discarded_chunk_count = 0

    @property
    def is_progressing(self) -> bool:
        download = self.download
        return download is not None and download.idle_seconds <= self._context.get_timeout_seconds()

    @property
    def is_rejoining(self) -> bool:
        """Whether an outage ended so recently that its end may still fill the link.

        This peer's first round follows, and other peers behind the same link are catching up too.
        """
        return self._context.get_time() < self._skipped_at + self._context.get_timeout_seconds()

    @property
    def is_link_too_slow(self) -> bool:
        max_seconds = tuning.ESTIMATE_MARGIN * self._history.state.settings.round_interval_seconds
        return self.download is not None and (self.download_seconds or 0) > max_seconds

    def estimate_remaining_seconds(self) -> float | None:
        """Return the time until this peer holds the newest committed model."""
        if (download := self.download) is None or self.download_seconds is None:
            return None
        model_count = 1 if download.target == self._get_newest_model() else 2
        return self.download_seconds * (model_count - download.received_chunk_count / self._chunk_count)

    def take_download(self, download: Download | None) -> None:
        """Take over `download`, the committed round's unfinished download of its model."""
        if download is not None:
            self._replace_download(download)

    def update_download(self, is_far_behind: bool) -> None:
        """No download starts while `is_far_behind`, because later entries will name a newer model.

        Only the first download of a catch-up may have an intermediate target. A later one would be outdated again.
        """
        state = self._history.state
        is_first_download = self.download is None
        is_current = state.model_hash in self._store.held
        if (download := self.download) is not None and not download.is_running:
            if download.state is DownloadState.FAILED and download.target == self._get_newest_model():
                self._retry_at = self._context.get_time() + RETRY_SECONDS
            self.download = download = None
            self._discarded_chunk_count = 0
        if download is not None:
            self._measure_download(download)
            if self.is_progressing and self._store.newest_round < state.round - 1:
                self._skipped_at = self._context.get_time()
            if is_current or (is_far_behind and not download.received_chunk_count):
                download.cancel()
        if is_current or is_far_behind or self._context.get_time() < self._retry_at:
            return
        if download is None or self._should_switch(download):
            self._discarded_chunk_count += download.received_chunk_count if download else 0
            previous = self._history.previous_state
            if is_first_download and self._is_intermediate_round(previous.round, received_chunk_count=0):
                state = previous
            target = ModelId(state.model_hash, state.manifest_hash)
            download = self._downloader.start_model_download(state.round, target)
            if self.download is not None:
                download.continue_from(self.download)
            if self._store.newest_round < state.round - 1:
                download.use_slow_start()
            self._replace_download(download)

    def _get_newest_model(self) -> ModelId:
        return ModelId(self._history.state.model_hash, self._history.state.manifest_hash)

    def _is_intermediate_round(self, round_number: int, received_chunk_count: int) -> bool:
        """Return whether the rest of that round's model and one quantized difference are smaller than a model."""
        state = self._history.state
        if round_number != state.round - 1 or state.settings.compression == "lossless":
            return False
        is_difference = round_number == self._store.newest_round + 1 and round_number in self._store.missing
        return is_difference or received_chunk_count > tuning.MAX_STORED_DIFFERENCE_FRACTION * self._chunk_count

    def _should_switch(self, download: Download) -> bool:
        """Leave an outdated model if the newest one will arrive within its round, until too much was discarded."""
        if download.target == self._get_newest_model() or download.state is DownloadState.STORING:
            return False
        if self._is_unavailable(download):
            return True
        is_fast = self.download_seconds is not None and not self.is_link_too_slow
        may_discard = self._discarded_chunk_count < tuning.MAX_DISCARDED_FRACTION * self._chunk_count
        is_intermediate = self._is_intermediate_round(download.round_number, download.received_chunk_count)
        return is_fast and may_discard and not is_intermediate

    def _is_unavailable(self, download: Download) -> bool:
        """Return whether no holder is expected to deliver the outdated model of `download`.

        A majority holds a retained model. A pruned one is kept only by the peers that are serving it.
        """
        is_retained = download.target is not None and download.target.model_hash in self._history.retained
        if not is_retained and (download.state is DownloadState.FETCHING_MANIFEST or download.is_refused):
            return True
        timeout_seconds = self._context.get_timeout_seconds()
        if is_retained and download.received_chunk_count:
            return download.idle_seconds > timeout_seconds
        return download.idle_seconds > timeout_seconds / tuning.HEARTBEATS_PER_TIMEOUT

    def _measure_download(self, download: Download) -> None:
        """The first chunks share the link with those of a cancelled download, so an earlier rate is the better one."""
        has_enough_samples = self.download_seconds is None or 10 * download.received_chunk_count >= self._chunk_count
        if has_enough_samples and (rate := download.meter.get_rate(self._context.get_time())):
            self.download_seconds = self._chunk_count / rate

    def _replace_download(self, download: Download) -> None:
        if self.download is not None:
            self.download.cancel()
        self.download = download
        download.mark_committed()
