"""Verifies this peer's copies on request. A file may be damaged or deleted long before the scrub reads it."""

import asyncio
import contextlib
import functools
import itertools
import math
from collections.abc import Collection

from swarmledger.archive.file_store import FileStore
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.history import History
from swarmledger.ledger.shared_files import FileId
from swarmledger.protocol.model_copy_count import CopyId
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import wait_for_futures
from swarmledger.storage.database import CorruptDatabaseError, Database
from swarmledger.storage.models import CorruptModelError

_BATCH_SIZE = 16
# A read counts as hung after this timeout plus the time that one file takes at this rate.
_READ_TIMEOUT_SECONDS = 60
_MIN_READ_BYTES_PER_SECOND = 1e6


class CopyVerifier:
    """A round's *copy* is its entry, and its model unless that is pruned. Concurrent requests share each read."""

    def __init__(
        self, history: History, database: Database, store: ModelStore, file_store: FileStore, context: TaskContext
    ) -> None:
        self._history = history
        self._database = database
        self._store = store
        self._file_store = file_store
        self._context = context
        self._verified_at: dict[CopyId, float] = {}
        self._queued_ids: dict[CopyId, None] = {}
        self._task: asyncio.Task[None] | None = None
        self._read_deadline = math.inf

    async def confirm_copies(self, copy_ids: Collection[CopyId], max_age_seconds: float) -> tuple[set[CopyId], bool]:
        """Return those of `copy_ids` that were read at most `max_age_seconds` before this call, or during it.

        The call waits for up to half a failure timeout, and also returns whether the verification continues. That is
        False after a hung read, so that no caller repeats its request indefinitely.
        """
        min_time = self._context.get_time() - max_age_seconds

        def is_verified(copy_id: CopyId) -> bool:
            return self._verified_at.get(copy_id, -math.inf) >= min_time

        is_verifying = False
        if outdated_ids := [item for item in copy_ids if self.has_copy(item) and not is_verified(item)]:
            self._queued_ids |= dict.fromkeys(outdated_ids)
            if self._task is None or self._task.done():
                self._task = self._context.tasks.start_task(self._verify_queued_copies())
            _, running = await wait_for_futures([self._task], timeout_seconds=self._context.get_timeout_seconds() / 2)
            is_verifying = bool(running) and self._context.get_time() < self._read_deadline
        return {item for item in copy_ids if self.has_copy(item) and is_verified(item)}, is_verifying

    def has_copy(self, copy_id: CopyId) -> bool:
        if isinstance(copy_id, FileId):
            return copy_id in self._file_store.manifests
        is_stored = self._history.first_round <= copy_id <= self._history.state.round
        return is_stored and copy_id not in self._store.missing

    async def _verify_queued_copies(self) -> None:
        while batch := list(itertools.islice(self._queued_ids, _BATCH_SIZE)):
            started_at = self._context.get_time()
            copy_ids = list(filter(self.has_copy, batch))
            await self._verify_rounds([item for item in copy_ids if isinstance(item, int)])
            for file_id in (item for item in copy_ids if isinstance(item, FileId)):
                self._extend_read_deadline(file_id.byte_count)
                await self._file_store.verify_file(file_id)
            self._verified_at |= dict.fromkeys(filter(self.has_copy, copy_ids), started_at)
            for copy_id in batch:
                del self._queued_ids[copy_id]

    async def _verify_rounds(self, rounds: list[int]) -> None:
        model_bytes = self._store.files.layout.file_size
        self._extend_read_deadline(model_bytes)
        await self._context.runtime.run_blocking(functools.partial(self._verify_entries, rounds))
        for model_hash in dict.fromkeys(map(self._history.retained.model_hashes.get, rounds)):
            if model_hash is not None and model_hash in self._store.held:
                self._extend_read_deadline(model_bytes)
                # The store reports a corrupt model as missing.
                with contextlib.suppress(CorruptModelError):
                    await asyncio.shield(self._store.verify_model(model_hash))

    def _extend_read_deadline(self, byte_count: int) -> None:
        read_seconds = byte_count / _MIN_READ_BYTES_PER_SECOND
        self._read_deadline = self._context.get_time() + _READ_TIMEOUT_SECONDS + read_seconds

    def _verify_entries(self, rounds: list[int]) -> None:
        for round_number in filter(None, rounds):
            if not any(self._database.iterate_encoded_entries(round_number, round_number)):
                raise CorruptDatabaseError(f"entry {round_number} is missing")
