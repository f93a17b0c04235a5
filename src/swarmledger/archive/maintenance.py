"""Background work on the data directory: free space, snapshots, and completing, pruning and scrubbing models."""

import asyncio
import random
from collections.abc import Callable

from swarmledger.archive.file_store import FileStore
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.history import History
from swarmledger.ledger.shared_files import FileId
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Job
from swarmledger.storage.database import Database
from swarmledger.storage.history import is_snapshot_due, prepare_snapshot
from swarmledger.storage.models import LOST_MODELS_NAME
from swarmledger.tuning import FREE_SPACE_MARGIN_BYTES, SCRUB_BYTES_PER_SECOND, SCRUB_INTERVAL_RANGE_SECONDS

_PROBE_NAME = "space-probe"


class DiskMaintenance:
    """Deletes a model only while the ledger is current, because an unknown one may yet prove to be retained.

    `is_space_reserved` returns whether the file for the open round's merged model is allocated.
    """

    def __init__(
        self,
        history: History,
        store: ModelStore,
        file_store: FileStore,
        database: Database,
        context: TaskContext,
        is_space_reserved: Callable[[], bool],
    ) -> None:
        self.free_bytes = store.files.get_free_bytes()
        self.partial_bytes = 0
        """The space that the open round and the downloads have taken from `free_bytes` already."""
        self.stored_lost_hashes = frozenset(database.read_value(LOST_MODELS_NAME, list[bytes]) or ())
        self._history = history
        self._store = store
        self._file_store = file_store
        self._database = database
        self._context = context
        self._is_space_reserved = is_space_reserved
        self._required_bytes = store.files.layout.file_size + FREE_SPACE_MARGIN_BYTES
        self._full_until = 0.0
        self._prune_job = Job(context.tasks)
        self._complete_job = context.create_job()
        self._sweep_job = Job(context.tasks)
        self._scrub_job = Job(context.tasks)
        self._restore_job = Job(context.tasks)
        self._record_job = Job(context.tasks)
        self._snapshot_job = Job(context.tasks)
        min_seconds, max_seconds = SCRUB_INTERVAL_RANGE_SECONDS
        self.scrub_seconds = min(min_seconds + store.files.layout.file_size / SCRUB_BYTES_PER_SECOND, max_seconds)
        self._scrub_queue: list[bytes | FileId] = []
        self._scrub_job.delay(self.scrub_seconds)

    @property
    def can_store_model(self) -> bool:
        has_space = self._is_space_reserved() or self.free_bytes >= self._required_bytes
        return has_space and self._context.get_time() >= self._full_until

    def record_full_disk(self) -> None:
        self._full_until = self._context.get_time() + self._context.get_timeout_seconds()

    def start_writeback(self, *, is_round_busy: bool) -> None:
        """Write the full file of a model that is stored as a difference. Call it in every step."""
        if self._complete_job.is_idle and (model_hash := self._store.find_incomplete_model(is_round_busy)):
            self._complete_job.start(self._store.complete_model(model_hash))

    def start_jobs(self, lost_hashes: frozenset[bytes], *, is_current: bool, is_busy: bool) -> None:
        """`lost_hashes` is stored for `verify`. The scrub waits while the peer `is_busy`."""
        if self._sweep_job.is_idle:
            self._sweep_job.start(self._sweep_disk(is_current))
            self._sweep_job.delay(self._context.get_timeout_seconds() / 2)
        if self._prune_job.is_idle and is_current and self._store.find_prunable():
            self._prune_job.start(self._store.prune_models())
        if self._scrub_job.is_idle and not is_busy:
            self._scrub_job.start(self._scrub_model())
            self._scrub_job.delay(self.scrub_seconds)
        if self._restore_job.is_idle and self._store.missing:
            self._restore_job.start(self._store.restore_models())
            self._restore_job.delay(self.scrub_seconds)
        if self._record_job.is_idle and lost_hashes != self.stored_lost_hashes:
            self._record_job.start(self._store_lost_hashes(lost_hashes))
        if self._snapshot_job.is_idle and is_snapshot_due(self._history):
            self._snapshot_job.start(self._store_snapshot())

    async def _store_snapshot(self) -> None:
        history, rows = self._history, self._history.rows
        if is_snapshot_due(history):
            saved_round, saved_rows = history.state.round, rows.unsaved.copy()
            await self._context.runtime.run_blocking(prepare_snapshot(self._database, history))
            rows.record_saved(saved_round, saved_rows)

    async def _sweep_disk(self, is_current: bool) -> None:
        await self._store.remove_abandoned_partials(is_current)
        self.free_bytes, self.partial_bytes = await self._context.runtime.run_blocking(self._refill_reserve)
        if self.free_bytes < self._required_bytes:
            self._context.on_change()
        # The free space ignores quotas, so only an allocation shows that a disk is no longer full.
        is_full = self._context.get_time() < self._full_until
        if is_full and self.free_bytes >= self._required_bytes and not self._is_space_reserved():
            await self._context.runtime.run_blocking(self._probe_space)

    def _refill_reserve(self) -> tuple[int, int]:
        """Return the free bytes that remain, and those of the partial files."""
        self._database.refill_reserve()
        return self._store.files.get_free_bytes(), self._store.files.measure_partial_bytes()

    def _probe_space(self) -> None:
        self._store.files.open_partial(_PROBE_NAME)
        self._store.files.remove_partial(_PROBE_NAME)

    async def _scrub_model(self) -> None:
        """The shared files take their turns with the models."""
        held: dict[bytes | FileId, None] = dict.fromkeys([*self._store.held, *self._file_store.manifests])
        self._scrub_queue = [value for value in self._scrub_queue if value in held]
        if not self._scrub_queue:
            # In a fixed order, a peer that restarts often would never reach the last models.
            self._scrub_queue = random.Random(self._context.runtime.get_wall_time()).sample(list(held), len(held))
        if self._scrub_queue:
            if isinstance(item := self._scrub_queue.pop(), FileId):
                await self._file_store.verify_file(item)
            else:
                await asyncio.shield(self._store.verify_model(item))

    async def _store_lost_hashes(self, lost_hashes: frozenset[bytes]) -> None:
        await self._context.runtime.run_blocking(lambda: self._database.write({LOST_MODELS_NAME: sorted(lost_hashes)}))
        self.stored_lost_hashes = lost_hashes
