"""Keeps this process from opening a database's files with plain descriptors while it has a connection to them.

Closing any descriptor of a file releases all of the process's POSIX locks on it. The next connection of another
process would then take itself for the only one, and truncate the log's index or delete the log.
"""

import contextlib
import sqlite3
import threading
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from swarmledger.errors import SwarmLedgerError

_lock = threading.Lock()
_users: dict[object, tuple[int, int, bool]] = {}
"""The device and the inode of each user's database, and whether the user is a connection."""


class _Connection(sqlite3.Connection):
    unregister: Callable[[], object]

    def close(self) -> None:
        super().close()
        self.unregister()


def open_connection(path: Path, query: str = "", **options: Any) -> sqlite3.Connection:
    """Connect in autocommit mode to the existing database `path`. `query` has the parameters of SQLite's URI."""
    with contextlib.ExitStack() as rollback:
        unregister = _register_user(path, is_connection=True)
        rollback.callback(unregister)
        uri = f"{path.as_uri()}?{query}"
        connection = sqlite3.connect(uri, uri=True, isolation_level=None, timeout=30, factory=_Connection, **options)
        connection.unregister = weakref.finalize(connection, unregister)
        rollback.pop_all()
    return connection


@contextlib.contextmanager
def exclude_connections(path: Path) -> Iterator[None]:
    """Only this block may open the database `path`, or its log's index, without SQLite."""
    unregister = _register_user(path, is_connection=False)
    try:
        yield
    finally:
        unregister()


def _register_user(path: Path, *, is_connection: bool) -> Callable[[], object]:
    try:
        status = path.stat()
    except (FileNotFoundError, PermissionError, NotADirectoryError):
        # The user cannot open the file either.
        return lambda: None
    token = object()
    with _lock:
        # The garbage collector can remove a user at any time, so that takes no lock.
        if (status.st_dev, status.st_ino, not is_connection) in _users.copy().values():
            raise SwarmLedgerError(f"cannot open {path}: this process is already using it")
        _users[token] = status.st_dev, status.st_ino, is_connection
    return lambda: _users.pop(token)
