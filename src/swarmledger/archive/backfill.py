"""Downloads the retained models that this peer lacks, except the newest one, which the catch-up downloads."""

import collections
import functools
import math
from collections.abc import Awaitable, Callable

from swarmledger.archive.model_copies import ModelCopyTracker
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.reports import ModelId
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import TRANSIENT_ERRORS
from swarmledger.storage.capacity import WORKING_MODEL_COUNT
from swarmledger.storage.database import Database
from swarmledger.tuning import BACKFILL_BYTES, FREE_SPACE_MARGIN_BYTES, MAX_BACKFILL_DOWNLOAD_COUNT

DownloadModel = Callable[[int, ModelId, Callable[[], list[Key]]], Awaitable[object]]


class Backfill:
    """Runs several downloads at once, and leaves disk space for the open round.

    `is_space_reserved` returns whether the file for the open round's merged model is allocated.
    """

    def __init__(
        self,
        history: History,
        database: Database,
        store: ModelStore,
        replicas: ModelCopyTracker,
        download_model: DownloadModel,
        is_space_reserved: Callable[[], bool],
        context: TaskContext,
    ) -> None:
        self._history = history
        self._database = database
        self._store = store
        self._replicas = replicas
        self._download_model = download_model
        self._context = context
        self._is_space_reserved = is_space_reserved
        self._file_size = store.files.layout.file_size
        self._max_worker_count = min(BACKFILL_BYTES // self._file_size + 1, MAX_BACKFILL_DOWNLOAD_COUNT)
        self._worker_count = 0
        self._queued_rounds = collections.deque[int]()
        self._running_hashes: set[bytes] = set()
        self._next_start_at = 0.0
        self._refused_at = -math.inf
        """When the disk last had no space for a single download."""

    @property
    def lacks_space(self) -> bool:
        return self._context.get_time() < self._refused_at + self._context.get_timeout_seconds()

    def start_downloads(self, retry_seconds: float) -> None:
        """No worker waits for another, so a download that is stuck delays only its own model."""
        now = self._context.get_time()
        if self._store.missing and now >= self._next_start_at and self._worker_count < self._max_worker_count:
            self._next_start_at = now + retry_seconds
            if not self._queued_rounds:
                self._queued_rounds.extend(filter(self._is_needed, self._replicas.list_obtainable_rounds()))
            for _ in range(min(len(self._queued_rounds), self._max_worker_count - self._worker_count)):
                self._worker_count += 1
                self._context.tasks.start_task(self._run_worker())

    async def _run_worker(self) -> None:
        try:
            while self._queued_rounds:
                round_number = self._queued_rounds.popleft()
                if self._may_start(round_number) and not await self._download_round(round_number):
                    return
        finally:
            self._worker_count -= 1

    async def _download_round(self, round_number: int) -> bool:
        """Return False if the disk has no space for a further download."""
        model_hash, run_blocking = self._store.missing[round_number], self._context.runtime.run_blocking
        self._running_hashes.add(model_hash)
        try:
            required_bytes = self._compute_required_bytes()
            if await run_blocking(self._store.files.get_free_bytes) < required_bytes:
                # The repair of a damaged model has its space already.
                partial_names = set(await run_blocking(self._store.files.list_partials))
                if model_hash.hex() not in partial_names:
                    if len(self._running_hashes) == 1:
                        self._refused_at = self._context.get_time()
                    self._keep_repairs(partial_names)
                    return False
            self._refused_at = -math.inf
            model = await run_blocking(functools.partial(self._read_model_id, round_number))
            if self._is_needed(round_number):
                await self._download_model(round_number, model, functools.partial(self._list_holders, round_number))
        except TRANSIENT_ERRORS as error:
            self._context.tasks.on_transient_error(error)
        finally:
            self._running_hashes.remove(model_hash)
        return True

    def _compute_required_bytes(self) -> int:
        """The running downloads may not have allocated their files yet."""
        working_count = 0 if self._history.state.is_finished else WORKING_MODEL_COUNT - self._is_space_reserved()
        return (len(self._running_hashes) + working_count) * self._file_size + FREE_SPACE_MARGIN_BYTES

    def _keep_repairs(self, partial_names: set[str]) -> None:
        """Empty the queue of the other rounds, unless a running download continues with them."""
        if len(self._running_hashes) == 1:
            missing = self._store.missing
            self._queued_rounds = collections.deque(
                number for number in self._queued_rounds if missing.get(number, b"").hex() in partial_names
            )

    def _may_start(self, round_number: int) -> bool:
        return bool(self._list_holders(round_number)) and self._store.missing[round_number] not in self._running_hashes

    def _list_holders(self, round_number: int) -> list[Key]:
        """The reports count a pruned round as held."""
        return self._replicas.list_holders(round_number) if self._is_needed(round_number) else []

    def _is_needed(self, round_number: int) -> bool:
        return self._store.missing.get(round_number) not in (None, self._history.state.model_hash)

    def _read_model_id(self, round_number: int) -> ModelId:
        if round_number == 0:
            return ModelId(self._history.genesis.model_hash, self._history.genesis.manifest_hash)
        (committed,) = self._database.read_entries(round_number, round_number)
        return ModelId(committed.entry.model_hash, committed.entry.manifest_hash)
