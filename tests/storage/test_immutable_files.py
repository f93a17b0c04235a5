"""A database whose files refuse writes must raise an error instead of terminating the process."""

import shutil
import subprocess
import sys

import pytest

SCRIPT = """
import contextlib, pathlib, resource, sqlite3, subprocess, sys
from swarmledger.storage.disk import LocalDisk
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
root = pathlib.Path(sys.argv[1])
connection = LocalDisk(root).connect_database()
connection.execute("CREATE TABLE items (value)")
subprocess.run(["sync", *root.glob("*-shm")], check=True)
if subprocess.run(["chattr", "-R", "+i", root]).returncode:
    sys.exit(77)
with contextlib.suppress(sqlite3.Error):
    connection.execute("INSERT INTO items VALUES (1)")
"""
DATABASE_SCRIPT = """
import contextlib, pathlib, resource, subprocess, sys
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
root = pathlib.Path(sys.argv[1])
database = Database(LocalDisk(root))
database.write({"value": 1})
# The first write after a checkpoint restarts the log, which changes the index before any other file.
database._connection.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()
subprocess.run(["sync", *root.glob("*-shm")], check=True)
if subprocess.run(["chattr", "-R", "+i", root]).returncode:
    sys.exit(77)
with contextlib.suppress(PermissionError):
    database.write({"value": 2})
assert database.read_value("value", int) == 1
subprocess.run(["chattr", "-R", "-i", root], check=True)
database.write({"value": 3})
assert database.read_value("value", int) == 3
"""

pytestmark = pytest.mark.skipif(not shutil.which("chattr"), reason="requires chattr")


def run_script(script, path):
    """Return the exit code."""
    if not subprocess.check_output(["stat", "-f", "-c", "%T", path]).startswith(b"ext"):
        pytest.skip("requires ext4")
    try:
        result = subprocess.run([sys.executable, "-c", script, path], check=False)
    finally:
        subprocess.run(["chattr", "-R", "-i", path], check=False)
    if result.returncode == 77:
        pytest.skip("requires CAP_LINUX_IMMUTABLE")
    return result.returncode


def test_transaction_on_an_immutable_database_raises_and_succeeds_after_the_repair(tmp_path):
    assert run_script(DATABASE_SCRIPT, tmp_path) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a write to SQLite's mapped log index raises SIGBUS")
def test_process_survives_a_write_to_an_immutable_database(tmp_path):
    assert run_script(SCRIPT, tmp_path) == 0
