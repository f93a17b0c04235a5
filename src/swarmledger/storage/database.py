"""The SQLite database: committed entries and named values, each with a checksum."""

import contextlib
import hashlib
import itertools
import sqlite3
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple, TypeVar, cast

import msgspec

from swarmledger.errors import RestartRequiredError, SwarmLedgerError
from swarmledger.ledger.encoding import BASE_FORMAT_VERSION, LEDGER_FORMAT_VERSION, encode_value
from swarmledger.ledger.entry import CommittedDecision, CommittedEntry, Position
from swarmledger.storage.disk import Disk
from swarmledger.storage.reserve import (
    RESERVE_BYTES,
    get_reserve_bytes,
    reallocate_reserve,
    refill_reserve,
    retry_with_reserve,
)

DATA_FORMAT_VERSION = LEDGER_FORMAT_VERSION
"""The newest one. A directory has the version of its study, so the previous release can open it until an upgrade."""
_CHECKSUM_SIZE = 16
_PAGE_ENTRY_COUNT = 8
_TABLE_STATEMENTS = (
    "CREATE TABLE entries (round INTEGER PRIMARY KEY, content BLOB NOT NULL)",
    "CREATE TABLE named_values (name TEXT PRIMARY KEY, content BLOB NOT NULL)",
)
# No checksum covers the header. So from format 4 on, the application ID is this value plus the format version.
APPLICATION_ID_BASE = 0x53574C00
_VERSION_QUERY = (
    "SELECT user_version, application_id, (SELECT count(*) FROM sqlite_master) "
    "FROM pragma_user_version, pragma_application_id"
)
_SCHEMA_QUERY = "SELECT sql FROM sqlite_master WHERE sql IS NOT NULL"

ValueT = TypeVar("ValueT")


class CorruptDatabaseError(RestartRequiredError):
    """The database fails an integrity check or a checksum."""

    def __init__(self, cause: object) -> None:
        super().__init__(f"the database is corrupt: {cause}")


class _Reader(NamedTuple):
    connection: sqlite3.Connection
    lock: contextlib.AbstractContextManager[object]


class Database:
    """Safe to call from several threads. The event loop may call `read_row`, which never waits for a write."""

    def __init__(self, disk: Disk, *, read_only: bool = False, may_be_truncated: bool = False) -> None:
        """With `may_be_truncated`, a file that is shorter than its header says fails only where a page is missing."""
        self._disk = disk
        self._lock = threading.Lock()
        self._read_only = read_only
        self._is_starting = True
        """Until the first `refill_reserve`, which ends a peer's start."""
        self._has_own_reserve = False
        self._recorded_position: Position = 0, 0
        self._row_tables = ["main.named_values"]
        with self._detect_corruption(None):
            self._connection = retry_with_reserve(self._disk, disk.connect_database)
        with contextlib.ExitStack() as rollback, self._detect_corruption(self._connection):
            rollback.callback(self._connection.close)
            if may_be_truncated:
                self._connection.execute("PRAGMA writable_schema = ON")
            # A read-only connection creates the log and its index with its first statement.
            (row,) = retry_with_reserve(disk, lambda: self._connection.execute(_VERSION_QUERY).fetchall())
            version, application_id, schema_row_count = row
            self._has_schema = version != 0 or schema_row_count != 0
            self._has_invalid_version = self._has_schema and not 0 < version <= DATA_FORMAT_VERSION
            if not self._has_schema and not read_only:
                self._write_version(*_TABLE_STATEMENTS)
                self._has_schema = True
            if version > DATA_FORMAT_VERSION and application_id == APPLICATION_ID_BASE + version:
                raise SwarmLedgerError(
                    f"the data directory has format version {version}, but this release supports version "
                    f"{DATA_FORMAT_VERSION}; install the release that wrote it, or a later one"
                )
            self._version = max(version, BASE_FORMAT_VERSION)
            if 0 < version < BASE_FORMAT_VERSION and not read_only:
                # An earlier release must refuse the directory. It would take newer values for damage, and discard them.
                retry_with_reserve(disk, self._write_version)
            self._row_reader = self._reader = _Reader(self._connection, self._lock)
            if not read_only:
                self._row_reader = self._connect_row_reader(rollback)
            rollback.pop_all()

    def close(self) -> None:
        with self._row_reader.lock:
            self._row_reader.connection.close()
        with self._lock:
            self._connection.close()

    def check_pages(self) -> None:
        """Read every page. A damaged page header or schema can hide entries, which no checksum or read shows."""
        if self._has_invalid_version:
            raise CorruptDatabaseError("the format version in its header is damaged")
        statements = {row[0] for row in self._query(_SCHEMA_QUERY)}
        if self._has_schema and not statements.issuperset(_TABLE_STATEMENTS):
            raise CorruptDatabaseError("the definition of a table is damaged")
        result = self._query("PRAGMA integrity_check(1)")
        if result and result[0][0] != "ok":
            raise CorruptDatabaseError(repr(result[0][0]))

    def check_integrity(self) -> None:
        """Read every page and verify every checksum and the index of the names, in constant memory."""
        self.check_pages()
        statement = "SELECT 'entry ' || round, content FROM entries UNION ALL SELECT name, content FROM named_values"
        with self._lock, self._detect_corruption(self._connection):
            for subject, content in self._connection.execute(statement) if self._has_schema else ():
                self._check_content(content, subject)

    def check_index_size(self) -> None:
        """Find a value that the index has lost, which no read can notice. This is far faster than `check_integrity`."""
        counts = "(SELECT count(name) FROM named_values INDEXED BY sqlite_autoindex_named_values_1)"
        counts += ", (SELECT count(rowid) FROM named_values NOT INDEXED)"
        for index_count, row_count in self._query(f"SELECT {counts}"):
            if index_count != row_count:
                raise CorruptDatabaseError(f"the index has {index_count} entries for {row_count} values")

    def read_entries(self, first_round: int, last_round: int, max_bytes: int = 2**62) -> list[CommittedEntry]:
        """Return the stored entries of the inclusive range, ending with the one that exceeds `max_bytes`."""
        return _limit_entries(self._iterate_sized_entries(first_round, last_round), max_bytes)

    def select_entries(self, round_numbers: Iterable[int], max_bytes: int) -> list[CommittedEntry]:
        """The same as `read_entries`, for rounds that need not be consecutive."""
        sized_entries = (item for number in round_numbers for item in self._iterate_sized_entries(number, number))
        return _limit_entries(sized_entries, max_bytes)

    def find_previous_round(self, round_number: int) -> int:
        """Return the last stored round before `round_number`, or 0."""
        rows = self._query("SELECT round FROM entries WHERE round < ? ORDER BY round DESC LIMIT 1", round_number)
        return cast(int, rows[0][0]) if rows else 0

    def iterate_entries(self, first_round: int = 1, last_round: int = 2**62) -> Iterator[CommittedEntry]:
        return (entry for entry, _ in self._iterate_sized_entries(first_round, last_round))

    def iterate_encoded_entries(self, first_round: int, last_round: int) -> Iterator[bytes]:
        """Yield the canonical encodings of the inclusive range, which ends early only with the last stored entry."""
        statement = (
            f"SELECT round, content FROM entries WHERE round BETWEEN ? AND ? ORDER BY round LIMIT {_PAGE_ENTRY_COUNT}"
        )
        while first_round <= last_round and (rows := self._query(statement, first_round, last_round)):
            for round_number, content in rows:
                if round_number != first_round:
                    raise CorruptDatabaseError(f"entry {first_round} is missing")
                yield self._check_content(content, f"entry {first_round}")
                first_round += 1

    def read_row(self, name: str, saved_round: int) -> bytes:
        """Return a row of the history, which must have been saved at `saved_round`."""
        row_name = _get_row_name(name, saved_round)
        for table in self._row_tables:
            if contents := self._select_contents(self._row_reader, table, row_name, row_name, max_count=1):
                return self._decode_content(contents[0], bytes, name)
        raise CorruptDatabaseError(f"{name} is missing")

    def write_rows(self, saved_round: int, rows: Mapping[str, bytes], values: Mapping[str, object]) -> None:
        """Store `rows` and `values` in one transaction. A reader stores only `rows`, in a temporary file."""
        versions = {_get_row_name(name, saved_round): content for name, content in rows.items()}
        if not self._read_only:
            self.write({**versions, **values})
            return
        with self._lock:
            self._connection.execute("CREATE TEMP TABLE IF NOT EXISTS rows (name TEXT PRIMARY KEY, content BLOB)")
            contents = [(name, _encode_content(content)) for name, content in versions.items()]
            self._connection.executemany("INSERT OR REPLACE INTO temp.rows VALUES (?, ?)", contents)
            self._row_tables = ["temp.rows", "main.named_values"]

    def read_value(self, name: str, value_type: type[ValueT]) -> ValueT | None:
        contents = self._select_contents(self._reader, "named_values", name, name, max_count=1)
        return self._decode_content(contents[0], value_type, name) if contents else None

    def read_values(self, prefix: str, value_type: type[ValueT]) -> list[ValueT]:
        contents = self._select_contents(self._reader, "named_values", prefix, prefix + "~")
        return [self._decode_content(content, value_type, prefix) for content in reversed(contents)]

    def write(self, values: Mapping[str, object | None], entries: Sequence[CommittedEntry] = ()) -> None:
        """Store `values` and `entries` in one durable transaction. The value None deletes a name."""
        entry_rows = [(committed.entry.round, _encode_content(committed)) for committed in entries]
        value_rows = [(name, _encode_content(value)) for name, value in values.items() if value is not None]
        deleted_names = [(name,) for name, value in values.items() if value is None]

        version = max((committed.entry.next_format_version for committed in entries), default=0)
        decisions = (value.decision for value in values.values() if isinstance(value, CommittedDecision))
        positions = [(item.entry.round + 1, 0) for item in entries] + [
            (item.round, item.index + 1) for item in decisions
        ]
        attempt_numbers = itertools.count()

        def run_transaction() -> None:
            self._disk.check_database_writable()
            if next(attempt_numbers):
                # A log that grew into the reserve would need the same space again to be copied at the next start.
                self._connection.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()
            with self._connection as connection:
                connection.execute("BEGIN IMMEDIATE")
                for statement in _list_version_statements(version) if version > self._version else ():
                    connection.execute(statement)
                connection.executemany("INSERT OR REPLACE INTO entries VALUES (?, ?)", entry_rows)
                connection.executemany("INSERT OR REPLACE INTO named_values VALUES (?, ?)", value_rows)
                connection.executemany("DELETE FROM named_values WHERE name = ?", deleted_names)

        with self._lock, self._detect_corruption(self._connection):
            retry_with_reserve(self._disk, run_transaction, is_starting=self._is_starting)
            self._version = max(self._version, version)
            if positions and max(positions) > self._recorded_position:
                self.record_position(max(positions))
            # The first read after a commit writes a mark into the log's mapped index, which blocks on a frozen volume.
            with contextlib.suppress(sqlite3.Error):
                self._connection.execute("PRAGMA user_version").fetchall()

    def record_position(self, position: Position) -> None:
        """See `last_commit.py`. The database must have synced every record before `position`."""
        self._recorded_position = position
        self._disk.record_commit(position)

    def refill_reserve(self, min_free_bytes: int = 2 * RESERVE_BYTES) -> None:
        """By default, a nearly full disk keeps its space for models."""
        with self._lock:
            self._is_starting = False
            self._has_own_reserve = self._has_own_reserve or reallocate_reserve(self._disk)
            refill_reserve(self._disk, min_free_bytes)

    def get_reserve_bytes(self) -> int:
        with self._lock:
            return get_reserve_bytes(self._disk)

    def _write_version(self, *schema_statements: str) -> None:
        try:
            statements = *schema_statements, *_list_version_statements(BASE_FORMAT_VERSION)
            self._connection.executescript(";".join(("BEGIN", *statements, "COMMIT")))
        except sqlite3.Error:
            self._connection.rollback()
            raise

    def _connect_row_reader(self, rollback: contextlib.ExitStack) -> _Reader:
        """In WAL mode, a second connection reads during a write. A database in memory has no file to wait for."""
        if self._connection.execute("PRAGMA journal_mode").fetchone() != ("wal",):
            return self._reader
        statement = "SELECT CAST(file AS BLOB) FROM pragma_database_list WHERE name = 'main'"
        (path,) = self._connection.execute(statement).fetchone()
        connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False, timeout=30)
        rollback.callback(connection.close)
        connection.executescript("PRAGMA query_only=ON; PRAGMA cache_size=-128; PRAGMA user_version;")
        return _Reader(connection, threading.Lock())

    def _iterate_sized_entries(self, first_round: int, last_round: int) -> Iterator[tuple[CommittedEntry, int]]:
        for round_number, encoded in enumerate(self.iterate_encoded_entries(first_round, last_round), first_round):
            committed = msgspec.msgpack.decode(encoded, type=CommittedEntry)
            if committed.entry.round != round_number:
                raise CorruptDatabaseError(f"entry {round_number} is missing")
            yield committed, len(encoded)

    def _select_contents(
        self, reader: _Reader, table: str, first_name: str, last_name: str, max_count: int = 2**62
    ) -> list[object]:
        """Return the contents of the inclusive range of names, in descending order.

        No checksum covers the index, so each of its entries is compared with the row that it names. The two entries
        next to the range are compared too, because a damaged name moves an entry out of it.
        """
        if not self._has_schema:
            return []
        source = f"FROM {table} AS entry LEFT JOIN {table} AS stored ON stored.rowid = entry.rowid WHERE entry.name"
        columns = "entry.name, stored.name, CASE WHEN entry.name BETWEEN :first AND :last THEN stored.content END"
        bounds = {"first": first_name, "last": last_name}
        contents: list[object] = []
        for condition in ("> :last ORDER BY entry.name", "<= :last ORDER BY entry.name DESC"):
            with reader.lock, self._detect_corruption(reader.connection):
                cursor = reader.connection.execute(f"SELECT {columns} {source} {condition}", bounds)
                with contextlib.closing(cursor):
                    for indexed_name, name, content in cursor:
                        if indexed_name != name or not isinstance(name, str):
                            raise CorruptDatabaseError(f"the index has {indexed_name!r} in place of {name!r}")
                        if not first_name <= name <= last_name:
                            break
                        contents.append(content)
                        if len(contents) == max_count:
                            break
        return contents

    def _query(self, statement: str, *parameters: object) -> list[tuple[object, ...]]:
        if not self._has_schema:
            return []
        with self._lock, self._detect_corruption(self._connection):
            return self._connection.execute(statement, parameters).fetchall()

    @contextlib.contextmanager
    def _detect_corruption(self, connection: sqlite3.Connection | None) -> Iterator[None]:
        try:
            yield
        except sqlite3.DatabaseError as error:
            # Python raises an OperationalError without a code for a blob that damage has turned into invalid text.
            default_code = sqlite3.SQLITE_CORRUPT if isinstance(error, sqlite3.OperationalError) else 0
            code = getattr(error, "sqlite_errorcode", default_code) & 0xFF
            # SQLITE_ERROR also results from a statement that this build of SQLite does not support.
            is_schema_damaged = code == sqlite3.SQLITE_ERROR and not (connection and _is_schema_intact(connection))
            if is_schema_damaged or code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
                raise CorruptDatabaseError(error) from error
            raise
        except UnicodeDecodeError as error:
            raise CorruptDatabaseError("its schema is not text") from error

    def _check_content(self, content: object, subject: str) -> bytes:
        if isinstance(content, bytes):
            encoded = content[_CHECKSUM_SIZE:]
            if hashlib.sha256(encoded).digest()[:_CHECKSUM_SIZE] == content[:_CHECKSUM_SIZE]:
                return encoded
        raise CorruptDatabaseError(f"{subject} fails its checksum")

    def _decode_content(self, content: object, value_type: type[ValueT], subject: str) -> ValueT:
        return msgspec.msgpack.decode(self._check_content(content, subject), type=value_type)


def _is_schema_intact(connection: sqlite3.Connection) -> bool:
    """A new database has neither a schema nor a version."""
    try:
        statements = {row[0] for row in connection.execute(_SCHEMA_QUERY).fetchall()}
        (version,) = connection.execute("PRAGMA user_version").fetchone()
    except (sqlite3.DatabaseError, UnicodeDecodeError):
        return False
    return statements.issuperset(_TABLE_STATEMENTS) or not (statements or version)


def _list_version_statements(version: int) -> list[str]:
    return [f"PRAGMA user_version = {version}", f"PRAGMA application_id = {APPLICATION_ID_BASE + version}"]


def _limit_entries(sized_entries: Iterable[tuple[CommittedEntry, int]], max_bytes: int) -> list[CommittedEntry]:
    entries = []
    for entry, byte_count in sized_entries:
        entries.append(entry)
        max_bytes -= byte_count
        if max_bytes <= 0:
            break
    return entries


def _encode_content(value: object) -> bytes:
    encoded = encode_value(value)
    return hashlib.sha256(encoded).digest()[:_CHECKSUM_SIZE] + encoded


def _get_row_name(name: str, saved_round: int) -> str:
    return f"row/{name}/{saved_round:020d}"
