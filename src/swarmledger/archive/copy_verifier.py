"""Verifies this peer's copies on request. A file may be damaged or deleted long before the scrub reads it."""

import asyncio
import contextlib
import functools
import itertools
import math
from collections.abc import Collection

from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.history import History
from swarmledger.protocol.model_copy_count import encode_round_set
from swarmledger.protocol.requests import ModelCopiesReply
from swarmledger.runtime.context import TaskContext
from swarmledger.storage.database import CorruptDatabaseError, Database
from swarmledger.storage.models import CorruptModelError

_BATCH_ROUND_COUNT = 16
# A read counts as hung after this timeout plus the time that one model takes at this rate.
_READ_TIMEOUT_SECONDS = 60
_MIN_READ_BYTES_PER_SECOND = 1e6


class CopyVerifier:
    """A round's *copy* is its entry, and its model unless that is pruned. Concurrent requests share each read."""

    def __init__(self, history: History, database: Database, store: ModelStore, context: TaskContext) -> None:
        self._history = history
        self._database = database
        self._store = store
        self._context = context
        self._verified_at: dict[int, float] = {}
        self._queued_rounds: dict[int, None] = {}
        self._task: asyncio.Task[None] | None = None
        self._read_deadline = math.inf

    async def confirm_copies(self, rounds: Collection[int], max_age_seconds: float) -> ModelCopiesReply:
        """Return those of `rounds` whose copy was read at most `max_age_seconds` before this call, or during it.

        The call waits for up to half a failure timeout, and the verification continues after it. A hung read ends
        `is_verifying`, so that no caller repeats its request indefinitely.
        """
        min_time = self._context.get_time() - max_age_seconds

        def is_verified(round_number: int) -> bool:
            return self._verified_at.get(round_number, -math.inf) >= min_time

        is_verifying = False
        if outdated_rounds := [number for number in rounds if self._has_copy(number) and not is_verified(number)]:
            self._queued_rounds |= dict.fromkeys(outdated_rounds)
            if self._task is None or self._task.done():
                self._task = self._context.tasks.start_task(self._verify_queued_rounds())
            _, running = await asyncio.wait([self._task], timeout=self._context.get_timeout_seconds() / 2)
            is_verifying = bool(running) and self._context.get_time() < self._read_deadline
        confirmed_rounds = [number for number in rounds if self._has_copy(number) and is_verified(number)]
        return ModelCopiesReply(encode_round_set(confirmed_rounds), is_verifying)

    def _has_copy(self, round_number: int) -> bool:
        is_stored = self._history.first_round <= round_number <= self._history.state.round
        return is_stored and round_number not in self._store.missing

    async def _verify_queued_rounds(self) -> None:
        while batch := list(itertools.islice(self._queued_rounds, _BATCH_ROUND_COUNT)):
            started_at = self._context.get_time()
            rounds = list(filter(self._has_copy, batch))
            self._extend_read_deadline()
            await self._context.runtime.run_blocking(functools.partial(self._verify_entries, rounds))
            for model_hash in dict.fromkeys(map(self._history.retained.model_hashes.get, rounds)):
                if model_hash is not None and model_hash in self._store.held:
                    self._extend_read_deadline()
                    # The store reports a corrupt model as missing.
                    with contextlib.suppress(CorruptModelError):
                        await asyncio.shield(self._store.verify_model(model_hash))
            self._verified_at |= dict.fromkeys(filter(self._has_copy, rounds), started_at)
            for round_number in batch:
                del self._queued_rounds[round_number]

    def _extend_read_deadline(self) -> None:
        read_seconds = self._store.files.layout.file_size / _MIN_READ_BYTES_PER_SECOND
        self._read_deadline = self._context.get_time() + _READ_TIMEOUT_SECONDS + read_seconds

    def _verify_entries(self, rounds: list[int]) -> None:
        for round_number in filter(None, rounds):
            if not any(self._database.iterate_encoded_entries(round_number, round_number)):
                raise CorruptDatabaseError(f"entry {round_number} is missing")
