"""The event loop reads the history's rows, so such a read must not depend on a write to the volume."""

import concurrent.futures
import contextlib
import os
import threading

from swarmledger.storage.database import Database
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk


def test_row_is_read_while_a_write_hangs(tmp_path):
    is_hanging, may_continue = threading.Event(), threading.Event()

    def hang_at_commit(statement):
        if statement == "COMMIT":
            is_hanging.set()
            may_continue.wait()

    with contextlib.closing(Database(LocalDisk(tmp_path))) as database, concurrent.futures.ThreadPoolExecutor() as pool:
        database.write_rows(100, {"scores": b"first"}, {})
        database._connection.set_trace_callback(hang_at_commit)
        write = pool.submit(database.write_rows, 200, {"scores": b"second"}, {})
        try:
            assert is_hanging.wait(60)
            assert pool.submit(database.read_row, "scores", 100).result(60) == b"first"
        finally:
            may_continue.set()
        write.result()
        assert database.read_row("scores", 200) == b"second"


def test_row_read_changes_no_file(tmp_path):
    """A frozen volume also blocks a write to a mapped page. 300 commits include several restarts of the log."""
    (path := tmp_path / os.fsdecode(b"not-utf-8-\xff")).mkdir()
    with contextlib.closing(Database(LocalDisk(path))) as database:
        database._connection.execute("PRAGMA synchronous=OFF")
        for saved_round in range(300):
            database.write_rows(saved_round, {"scores": b"content"}, {})
            log_index = (path / f"{DATABASE_NAME}-shm").read_bytes()
            assert database.read_row("scores", saved_round) == b"content"
            assert (path / f"{DATABASE_NAME}-shm").read_bytes() == log_index
