"""Downloads the retained models that this peer lacks, except the newest one, which the catch-up downloads."""

import asyncio
import functools
from collections.abc import Awaitable, Callable, Iterator

from swarmledger.archive.model_copies import ModelCopyTracker
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.messages import ModelId
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import TRANSIENT_ERRORS, Job
from swarmledger.storage.database import Database
from swarmledger.tuning import BACKFILL_BYTES, FREE_SPACE_MARGIN_BYTES, MAX_BACKFILL_DOWNLOAD_COUNT

DownloadModel = Callable[[int, ModelId, Callable[[], list[Key]]], Awaitable[object]]


class Backfill:
    """Runs several downloads at once, and leaves disk space for the open round."""

    def __init__(
        self,
        history: History,
        database: Database,
        store: ModelStore,
        replicas: ModelCopyTracker,
        download_model: DownloadModel,
        context: TaskContext,
    ) -> None:
        self._history = history
        self._database = database
        self._store = store
        self._replicas = replicas
        self._download_model = download_model
        self._context = context
        self._job = Job(context.tasks)
        file_size = store.files.layout.file_size
        self._download_count = min(BACKFILL_BYTES // file_size + 1, MAX_BACKFILL_DOWNLOAD_COUNT)
        # A round takes up to three models: the merged one, this site's update, and the inputs of its chunks.
        self._required_bytes = self._download_count * file_size + 3 * (file_size + FREE_SPACE_MARGIN_BYTES)

    def start_downloads(self, retry_seconds: float) -> None:
        if self._job.is_idle and self._store.missing:
            self._job.delay(retry_seconds)
            if rounds := list(filter(self._is_needed, self._replicas.list_obtainable_rounds())):
                self._job.start(self._run_workers(iter(rounds)))

    async def _run_workers(self, rounds: Iterator[int]) -> None:
        workers = (self._context.tasks.start_task(self._download_models(rounds)) for _ in range(self._download_count))
        await asyncio.gather(*workers)

    async def _download_models(self, rounds: Iterator[int]) -> None:
        for round_number in rounds:
            if not (self._is_needed(round_number) and self._replicas.list_holders(round_number)):
                continue
            try:
                if await self._context.runtime.run_blocking(self._store.files.get_free_bytes) < self._required_bytes:
                    return
                model = await self._context.runtime.run_blocking(functools.partial(self._read_model_id, round_number))
                if self._is_needed(round_number):
                    get_holders = functools.partial(self._replicas.list_holders, round_number)
                    await self._download_model(round_number, model, get_holders)
            except TRANSIENT_ERRORS as error:
                self._context.tasks.on_transient_error(error)

    def _is_needed(self, round_number: int) -> bool:
        return self._store.missing.get(round_number) not in (None, self._history.state.model_hash)

    def _read_model_id(self, round_number: int) -> ModelId:
        if round_number == 0:
            return ModelId(self._history.genesis.model_hash, self._history.genesis.manifest_hash)
        (committed,) = self._database.read_entries(round_number, round_number)
        return ModelId(committed.entry.model_hash, committed.entry.manifest_hash)
