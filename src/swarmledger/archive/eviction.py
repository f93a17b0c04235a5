"""Keeps the ledger of a full disk growing, because only a stored entry can bring the `retention` that frees it."""

import logging
import math

from swarmledger.archive.copy_survey import CopySurvey
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.history import History
from swarmledger.protocol.model_copy_count import CopyId
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Job
from swarmledger.storage.database import Database
from swarmledger.storage.reserve import RESERVE_BYTES

logger = logging.getLogger(__name__)


class ModelEviction:
    """Once half of the database's reserve is used, it is refilled with the space of old models that are safe elsewhere.

    A copy is withdrawn before the survey. So two full peers that evict one model at once cannot count each other.
    """

    def __init__(
        self,
        history: History,
        database: Database,
        store: ModelStore,
        survey: CopySurvey,
        context: TaskContext,
    ) -> None:
        self._history = history
        self._database = database
        self._store = store
        self._survey = survey
        self._context = context
        self._job = Job(context.tasks)

    def start_job(self) -> None:
        """Call it while the disk is full."""
        if self._job.is_idle:
            self._job.start(self._restore_reserve())
            self._job.delay(self._context.get_timeout_seconds() / 2)

    async def _restore_reserve(self) -> None:
        run_blocking = self._context.runtime.run_blocking
        if (missing_bytes := RESERVE_BYTES - await run_blocking(self._database.get_reserve_bytes)) < RESERVE_BYTES / 2:
            return
        # Space that is free already, or that an earlier eviction has left, is used first.
        await run_blocking(lambda: self._database.refill_reserve(min_free_bytes=0))
        if RESERVE_BYTES - await run_blocking(self._database.get_reserve_bytes) >= RESERVE_BYTES / 2:
            await self._evict_models(math.ceil(missing_bytes / self._store.files.layout.file_size))
            await run_blocking(lambda: self._database.refill_reserve(min_free_bytes=0))

    async def _evict_models(self, max_count: int) -> None:
        retained, majority = self._history.retained.model_hashes, self._history.state.members.majority
        held_rounds = [number for number in retained if number not in self._store.missing]
        surplus_rounds, _ = await self._survey.find_safe_copies(held_rounds, math.inf, majority + 1)
        rounds: dict[bytes, int] = {}
        for number in sorted(item for item in retained if item in surplus_rounds):
            if len(rounds) < max_count and self._store.withdraw_model(retained[number]):
                rounds[retained[number]] = number
        started_at, is_verifying = self._context.get_time(), bool(rounds)
        safe_rounds: set[CopyId] = set()
        while is_verifying:
            age_seconds = self._context.get_time() - started_at
            safe_rounds, is_verifying = await self._survey.find_safe_copies(rounds.values(), age_seconds)
        for model_hash, round_number in rounds.items():
            if round_number in safe_rounds:
                logger.warning("the disk is full: deleting the model of round %d, which a majority holds", round_number)
                await self._store.remove_withdrawn_model(model_hash)
        if not safe_rounds.issuperset(rounds.values()):
            await self._store.restore_models()
