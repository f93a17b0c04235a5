"""Fetches and verifies the entries that a checkpoint has skipped, while the peer takes part in the open round."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable, Iterator
from typing import NamedTuple

from swarmledger import tuning
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import CommittedEntry
from swarmledger.ledger.history import History
from swarmledger.ledger.segment import validate_records
from swarmledger.ledger.signing import Key
from swarmledger.peer.driver import Driver
from swarmledger.peer.stepper import Stepper
from swarmledger.protocol.requests import EntriesReply, EntriesRequest
from swarmledger.replica.replica import Replica
from swarmledger.runtime.context import TaskContext
from swarmledger.storage.database import Database
from swarmledger.storage.history import (
    CHECKPOINT_NAME,
    limit_unsaved_rows,
    load_snapshot,
    replay_entries,
    store_snapshot,
)
from swarmledger.transfer.hedging import call_any_source
from swarmledger.transfer.windows import BackfillWindow
from swarmledger.transport.rpc import Rpc, RpcError

logger = logging.getLogger(__name__)


class _Batch(NamedTuple):
    source: Key
    entries: list[CommittedEntry]
    started_at: float


class EntryBackfill:
    """Builds a second history from the genesis, and replaces the peer's with it once both end with the same entry.

    It checks every certificate and rule, as a catch-up without a checkpoint does. A restart resumes after the last
    stored entry. A fetch waits for up to one failure timeout while `is_busy` returns True. A requested batch cannot
    yield to a round's transfers, so its size follows the latency of the replies.
    """

    def __init__(
        self,
        replica: Replica,
        driver: Driver,
        database: Database,
        rpc: Rpc,
        context: TaskContext,
        stepper: Stepper,
        is_busy: Callable[[], bool],
        on_complete: Callable[[], None],
    ) -> None:
        self._replica = replica
        self._history = replica.history
        self._driver = driver
        self._database = database
        self._rpc = rpc
        self._context = context
        self._stepper = stepper
        self._is_busy = is_busy
        self._on_complete = on_complete
        self._job = context.create_job()
        self._prefix: History | None = None
        self._window = BackfillWindow(tuning.MIN_ENTRY_BATCH_BYTES)

    def start_job(self) -> None:
        if not self._history.is_complete and self._job.is_idle and self._replica.replication.fork is None:
            self._job.start(self._complete_history())

    async def _complete_history(self) -> None:
        history, database, run_blocking = self._history, self._database, self._context.runtime.run_blocking
        prefix = self._prefix = self._prefix or await run_blocking(lambda: load_snapshot(database, history.genesis))
        stored_round = await run_blocking(lambda: database.find_previous_round(history.first_round))
        await self._replay_entries(prefix, lambda: stored_round)
        while prefix.state.round < history.first_round:
            await self._stepper.wait_until(lambda: not self._is_busy(), self._replica.detector.timeout_seconds)
            source, entries, started_at = await call_any_source(
                functools.partial(self._fetch_batch, prefix.state.round + 1),
                self._list_sources,
                self._replica.replication.estimate_fetch_seconds(),
                self._context.runtime.random,
            )
            try:
                await self._append_batch(prefix, entries)
            except LedgerError as error:
                self._replica.replication.record_fork(await self._driver.find_fork(source, prefix))
                raise RpcError(f"refused the entries after round {prefix.state.round}: {error}") from error
            # Without a majority, rounds may be waiting for this peer's vote.
            if self._replica.quorum.has_quorum:
                idle_seconds = (self._context.get_time() - started_at) * (1 / tuning.ENTRY_BACKFILL_DUTY_CYCLE - 1)
                # The batch's time may include a pause of this process or a stalled link.
                await asyncio.sleep(min(idle_seconds, self._replica.detector.timeout_seconds))
        await run_blocking(lambda: store_snapshot(database, prefix))
        await run_blocking(lambda: database.write({CHECKPOINT_NAME: None}))
        await self._replay_entries(prefix, lambda: history.state.round)
        logger.info("verified the entries before round %d", history.first_round)
        history.adopt_history(prefix)
        self._prefix = None
        self._on_complete()

    async def _fetch_batch(self, next_round: int, source: Key) -> _Batch:
        """The last batch is the checkpoint's own entry, which must follow the fetched ones."""
        started_at = self._context.get_time()
        first_round = self._history.first_round
        if next_round == first_round:
            entries = await self._driver.read_entries(first_round, first_round)
        else:
            max_bytes = int(self._window.byte_count)
            reply, _ = await self._rpc.call(source, EntriesRequest(next_round, max_bytes), EntriesReply)
            queue_seconds = self._context.get_time() - started_at - self._replica.detector.round_trip_seconds
            self._window.record_reply(max_bytes, queue_seconds, tuning.MAX_ENTRY_REPLY_BYTES)
            entries = list(reply.segment.entries[: first_round - next_round])
        if not entries:
            raise RpcError(f"the source lacks entry {next_round}")
        return _Batch(source, entries, started_at)

    async def _append_batch(self, prefix: History, entries: list[CommittedEntry]) -> None:
        def append_entries() -> None:
            states = validate_records(prefix.state, entries)
            self._database.write({}, entries)
            with self._discard_prefix_on_error():
                for committed, state in zip(entries, states, strict=True):
                    prefix.append_entry(committed.entry, state)
            limit_unsaved_rows(self._database, prefix)

        await self._context.runtime.run_blocking(append_entries)

    async def _replay_entries(self, prefix: History, get_last_round: Callable[[], int]) -> None:
        """Each job is short, because a shutdown waits for it."""
        while prefix.state.round < get_last_round():
            last_round = min(get_last_round(), prefix.state.round + tuning.CHECKPOINT_ROUND_COUNT)
            with self._discard_prefix_on_error():
                await self._context.runtime.run_blocking(
                    functools.partial(replay_entries, self._database, prefix, last_round)
                )

    @contextlib.contextmanager
    def _discard_prefix_on_error(self) -> Iterator[None]:
        """An error may leave an entry half applied, so the next job starts from the stored snapshot."""
        try:
            yield
        except Exception:
            self._prefix = None
            raise

    def _list_sources(self) -> list[Key]:
        """Prefer a neighbor with all entries. Another may have the next ones, and a former member sees no statuses."""
        replica, online = self._replica, self._replica.detector.online
        linked_keys = [key for key in replica.environment.get_linked_keys() if key in self._history.state.members]
        statuses = {key: online[key].status for key in linked_keys if key in online}
        keys = [key for key, status in statuses.items() if status.has_entries(self._history.first_round)]
        return keys or [key for key in (*linked_keys, *online) if key != replica.key]
