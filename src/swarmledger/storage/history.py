"""Storing a `History`, so that a start replays only the few entries after a snapshot.

The stored entries are consecutive from round 1. While a checkpoint is stored, they may lack any number of the rounds
just before it. Their signatures were verified before they were stored.
"""

import contextlib
import functools
import sqlite3
from collections.abc import Callable

import msgspec

from swarmledger import tuning
from swarmledger.ledger.checkpoint import VerifiedCheckpoint
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.history import History, Snapshot
from swarmledger.ledger.rows import RowStore
from swarmledger.storage.database import CorruptDatabaseError, Database

CHECKPOINT_NAME = "checkpoint"
SNAPSHOT_NAME = "snapshot"
_ROW_VERSIONS_NAME = "row_versions"


def create_history(database: Database, genesis: Genesis) -> History:
    return History(genesis, RowStore(database.read_row))


def load_history(database: Database, genesis: Genesis) -> History:
    if (start := database.read_value(CHECKPOINT_NAME, VerifiedCheckpoint)) is None:
        history = load_snapshot(database, genesis)
    else:
        history = History(genesis)
        history.start_at_state(start.restore_state(), dict(start.departures))
    try:
        replay_entries(database, history)
    except CorruptDatabaseError:
        # A reader meets the gap before a checkpoint that the running peer has stored meanwhile.
        if start is None and database.read_value(CHECKPOINT_NAME, VerifiedCheckpoint) is not None:
            return load_history(database, genesis)
        raise
    return history


def load_snapshot(database: Database, genesis: Genesis) -> History:
    """Return an empty history if no snapshot can be restored, such as one of another release."""
    with contextlib.suppress(msgspec.DecodeError, LedgerError, CorruptDatabaseError):
        snapshot = msgspec.msgpack.decode(database.read_value(SNAPSHOT_NAME, bytes) or b"", type=Snapshot)
        saved_round, versions = database.read_value(_ROW_VERSIONS_NAME, tuple[int, dict[str, int]]) or (0, {})
        # The rounds differ if a running peer has stored its next snapshot between the two reads.
        if saved_round == snapshot.checkpoint.round + 1:
            for committed in database.read_entries(saved_round, saved_round):
                history = create_history(database, genesis)
                history.rows.versions = versions
                history.restore_snapshot(snapshot, committed.entry)
                return history
    return create_history(database, genesis)


def replay_entries(database: Database, history: History, last_round: int = 2**62) -> None:
    """Append the stored entries up to `last_round`, and move the rows to the disk meanwhile."""
    try:
        for committed in database.iterate_entries(history.state.round + 1, last_round):
            history.append_entry(committed.entry)
            limit_unsaved_rows(database, history)
    except LedgerError as error:
        raise CorruptDatabaseError(error) from error


def limit_unsaved_rows(database: Database, history: History) -> None:
    if is_snapshot_due(history) and history.rows.unsaved_byte_count > tuning.MAX_UNSAVED_ROW_BYTES:
        # A full disk must not prevent a start.
        with contextlib.suppress(OSError, sqlite3.OperationalError):
            store_snapshot(database, history)


def store_snapshot(database: Database, history: History) -> None:
    prepare_snapshot(database, history)()
    history.rows.record_saved(history.state.round, history.rows.unsaved)


def discard_snapshot(database: Database) -> None:
    """Make the next start replay every entry, which rebuilds a missing row and finds a missing entry."""
    with contextlib.suppress(CorruptDatabaseError, OSError, sqlite3.Error):
        database.write({SNAPSHOT_NAME: None})


def is_snapshot_due(history: History) -> bool:
    return history.is_complete and history.state.round >= history.rows.saved_round + tuning.CHECKPOINT_ROUND_COUNT


def prepare_snapshot(database: Database, history: History) -> Callable[[], None]:
    """Return a function that stores `history` as it is now. Any thread may call it."""
    saved_round, rows = history.state.round, history.rows.unsaved.copy()
    versions = saved_round, history.rows.compute_versions(saved_round, rows)
    values = {SNAPSHOT_NAME: history.encode_snapshot(), _ROW_VERSIONS_NAME: versions}
    return functools.partial(database.write_rows, saved_round, rows, values)
