"""Completes and serves the ledger of a deleted study, which runs no peer. The requests use the consortium's links.

Nothing commits after the deletion, so a copy is complete once it has the finish and every record after that. The
consortium's ledger has only a lower bound of those records, so each process also asks a majority of the members.
"""

import asyncio
import contextlib
import logging
import math
import sqlite3
from collections.abc import Callable, Sequence
from typing import TypeVar

from swarmledger import tuning
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.commands.study_records import StudyRecord
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import Position
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.segment import Segment, validate_records
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState, create_initial_state
from swarmledger.peer.driver import limit_decisions
from swarmledger.peer.peer import Peer
from swarmledger.protocol.requests import DeletedLedgerReply, DeletedLedgerRequest
from swarmledger.storage.data_directory import open_data_directory
from swarmledger.storage.database import Database
from swarmledger.storage.decisions import build_decision_values, read_decisions
from swarmledger.storage.disk import Disk
from swarmledger.storage.history import CHECKPOINT_NAME, is_snapshot_due, load_history, store_snapshot
from swarmledger.transport.rpc import RpcError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_MIN_RETRY_SECONDS = 0.25
_MAX_INCOMPLETE_RETRY_SECONDS = 10.0
_MAX_COMPLETE_RETRY_SECONDS = 3600.0
_END_POSITION = 2**62, 0
"""A request for it transfers no record."""


class DeletedLedger:
    """`lock_database` excludes every other user of the database. No request is sent while it is held."""

    def __init__(
        self,
        root: Peer,
        genesis: Genesis,
        open_disk: Callable[[], Disk],
        lock_database: Callable[[], contextlib.AbstractAsyncContextManager[None]],
    ) -> None:
        self.state = create_initial_state(genesis)
        """That after the stored records that are consecutive from the genesis."""
        self.copies_confirmed_at = -math.inf
        """The start of the last `confirm_copies` that succeeded."""
        self._root, self._genesis, self._open_disk, self._lock_database = root, genesis, open_disk, lock_database
        self._checkpoint_round = 0
        self._loss_event = asyncio.Event()

    def is_complete(self, study: StudyRecord) -> bool:
        return self.state.is_finished and self.state.final_record_count >= study.decision_count

    async def load_state(self) -> None:
        """Create a missing database, and replace a corrupt one."""

        def read_state() -> StudyState:
            stored = open_data_directory(
                self._open_disk(), self._genesis, self._root.key, self._root.runtime.create_token
            )
            stored.database.close()
            self._checkpoint_round = stored.history.first_round
            return stored.history.state if stored.history.is_complete else create_initial_state(self._genesis)

        async with self._lock_database():
            previous_state, self.state = self.state, await asyncio.to_thread(read_state)
        if self.state.position < previous_state.position:
            self._loss_event.set()

    async def serve_request(self, request: DeletedLedgerRequest) -> DeletedLedgerReply:
        def read_segment(database: Database) -> Segment:
            if request.position[0] <= state.round:
                entries = database.read_entries(max(1, request.position[0]), state.round, tuning.MAX_ENTRY_REPLY_BYTES)
                return Segment(tuple(entries))
            decisions = tuple(item for item in read_decisions(database) if item.value.position >= request.position)
            return Segment((), limit_decisions(decisions, tuning.MAX_ENTRY_REPLY_BYTES))

        try:
            if request.is_check:
                await self.load_state()
            state = self.state
            segment = await self._use_database(read_segment) if request.position < state.position else Segment()
        except (SwarmLedgerError, OSError, sqlite3.Error) as error:
            raise RpcError(f"cannot read the deleted study's ledger: {error}") from error
        return DeletedLedgerReply(segment, state.is_finished, state.position)

    async def confirm_copies(self, study: StudyRecord) -> bool:
        """Return whether a majority of the remaining members, or the other one of two, has just read every record."""
        root, started_at, keys = self._root, self._root.now, set(_list_sources(self._root, study))
        required_count = max(1, min((len(keys) + 1) // 2 + 1, len(keys)))
        request, confirmed_keys = DeletedLedgerRequest(study.study_id, _END_POSITION, is_check=True), set[Key]()

        async def check_copy(key: Key) -> None:
            with contextlib.suppress(RpcError):
                if (await _request_records(root, key, request)).position >= self.state.position:
                    confirmed_keys.add(key)

        while True:
            await asyncio.gather(*map(check_copy, keys - confirmed_keys))
            if len(confirmed_keys) >= required_count:
                self.copies_confirmed_at = started_at
                return True
            if root.now > started_at + root.replica.detector.timeout_seconds:
                return False
            await asyncio.sleep(_MIN_RETRY_SECONDS)

    async def maintain_records(self, study: StudyRecord) -> None:
        """Fetch the missing records, and do so again whenever `load_state` finds a loss. This never returns."""
        while True:
            self._loss_event.clear()
            await self._fetch_until_loss(study)

    async def _fetch_until_loss(self, study: StudyRecord) -> None:
        """The requests end once the ledger is complete, and a majority of the final members has no further record."""
        root, confirmed_keys, delay_seconds = self._root, set[Key](), _MIN_RETRY_SECONDS

        def is_confirmed() -> bool:
            has_majority = 2 * len(confirmed_keys) > len(study.final_keys)
            return self.is_complete(study) and (has_majority or confirmed_keys.issuperset(_list_sources(root, study)))

        while not self._loss_event.is_set():
            for key in _list_sources(root, study):
                if key not in confirmed_keys or not self.is_complete(study):
                    with contextlib.suppress(RpcError):
                        if await self._fetch_from_source(key):
                            confirmed_keys.add(key)
                    if is_confirmed():
                        break
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._loss_event.wait(), None if is_confirmed() else delay_seconds)
            max_seconds = _MAX_COMPLETE_RETRY_SECONDS if self.is_complete(study) else _MAX_INCOMPLETE_RETRY_SECONDS
            delay_seconds = min(2 * delay_seconds, max_seconds)

    async def _fetch_from_source(self, key: Key) -> bool:
        """Store all further records of the member `key`, and return whether its ledger has the finish."""
        while True:
            state = self.state
            reply = await _request_records(self._root, key, DeletedLedgerRequest(state.study_id, state.position))
            if not (records := reply.segment.list_records()):
                return reply.is_finished
            try:
                states = await asyncio.to_thread(validate_records, state, records)
            except LedgerError as error:
                logger.warning("refused the deleted study's records after round %d: %s", state.round, error)
                return False
            await self._store_segment(state.position, reply.segment, states[-1])

    async def _store_segment(self, position: Position, segment: Segment, state: StudyState) -> None:
        """`segment` starts at `position`. With a checkpoint, the database may already have records after `state`."""

        def write_records(database: Database) -> None:
            if self.state.position != position:
                # `load_state` has found a loss since the request.
                return
            stored = read_decisions(database)
            decisions = {item.value.position: item for item in (*stored, *segment.decisions)}
            values = build_decision_values(
                stored, [item for item in decisions.values() if item.value.round > state.round]
            )
            if 0 < self._checkpoint_round <= state.round:
                values[CHECKPOINT_NAME] = None
            database.write(values, segment.entries)
            if state.is_finished and is_snapshot_due(history := load_history(database, self._genesis)):
                store_snapshot(database, history)
            self.state = state

        await self._use_database(write_records)

    async def _use_database(self, operation: Callable[[Database], ResultT]) -> ResultT:
        def run_operation() -> ResultT:
            with contextlib.closing(Database(self._open_disk())) as database:
                return operation(database)

        async with self._lock_database():
            return await asyncio.to_thread(run_operation)


async def is_ledger_lost(root: Peer, study: StudyRecord) -> bool | None:
    """Return whether every other final member in the consortium lacks the finish, or None if that is unknown."""
    request, has_all_replies = DeletedLedgerRequest(study.study_id, _END_POSITION), True
    for key in _list_sources(root, study):
        try:
            if (await _request_records(root, key, request)).is_finished:
                return False
        except RpcError:
            has_all_replies = False
    return has_all_replies or None


def _list_sources(root: Peer, study: StudyRecord) -> Sequence[Key]:
    keys = [key for key in study.final_keys if key != root.key and key in root.history.state.members]
    root.runtime.random.shuffle(keys)
    return sorted(keys, key=lambda key: key not in root.replica.detector.online)


async def _request_records(root: Peer, key: Key, request: DeletedLedgerRequest) -> DeletedLedgerReply:
    return (await root.rpc.call(key, request, DeletedLedgerReply))[0]
