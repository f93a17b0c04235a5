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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a write to SQLite's mapped log index raises SIGBUS")
@pytest.mark.skipif(not shutil.which("chattr"), reason="requires chattr")
def test_process_survives_a_write_to_an_immutable_database(tmp_path):
    if not subprocess.check_output(["stat", "-f", "-c", "%T", tmp_path]).startswith(b"ext"):
        pytest.skip("requires ext4")
    try:
        result = subprocess.run([sys.executable, "-c", SCRIPT, tmp_path], check=False)
    finally:
        subprocess.run(["chattr", "-R", "-i", tmp_path], check=False)
    if result.returncode == 77:
        pytest.skip("requires CAP_LINUX_IMMUTABLE")
    assert result.returncode == 0
