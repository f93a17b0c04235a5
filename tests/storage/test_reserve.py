"""A running peer leaves enough of its reserve for the next start."""

import contextlib
import subprocess
import sys

from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk
from tests.support.mounts import mount_privately

WRITER = """
import contextlib, itertools, os, pathlib, sqlite3, sys
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk

root = pathlib.Path(sys.argv[1])
database = Database(LocalDisk(root / "data"))
database.refill_reserve()
with contextlib.suppress(OSError):
    (root / "filler").write_bytes(bytes(2**25))
with contextlib.suppress(sqlite3.OperationalError):
    for number in itertools.count():
        database.write({f"value/{number}": bytes(18_000)})
os._exit(0)
"""


def test_database_that_has_filled_the_disk_opens_after_a_kill(tmp_path):
    with mount_privately(tmp_path, "-t", "tmpfs", "-o", "size=16m", "tmpfs"):
        subprocess.run([sys.executable, "-c", WRITER, tmp_path], check=True)
        with contextlib.closing(Database(LocalDisk(tmp_path / "data"))) as database:
            database.write({"opened": bytes(18_000)})
            assert len(database.read_values("value/", bytes)) > 100
