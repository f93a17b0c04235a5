"""A running peer leaves enough of its reserve for the next start."""

import contextlib
import errno
import itertools
import os
import secrets
import subprocess
import sys

from swarmledger.storage import reserve
from swarmledger.storage.data_directory import open_data_directory
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.identity import STAMP_NAMES
from tests.ledger.builders import Study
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


def test_directory_without_stamps_opens_without_a_free_inode(tmp_path):
    study, data_path = Study(), tmp_path / "data"
    with mount_privately(tmp_path, "-t", "tmpfs", "-o", "size=64m,nr_inodes=40", "tmpfs"):
        open_data_directory(LocalDisk(data_path), study.genesis, study.keys[0], secrets.token_bytes).database.close()
        for name in STAMP_NAMES:
            (data_path / name).unlink()
        with contextlib.suppress(OSError):
            for number in itertools.count():
                (tmp_path / str(number)).touch()
        open_data_directory(LocalDisk(data_path), study.genesis, study.keys[0], secrets.token_bytes).database.close()
        assert all((data_path / name).exists() for name in STAMP_NAMES)


def test_reserve_is_released_if_even_an_allocated_range_cannot_be_allocated(tmp_path, monkeypatch):
    """A full XFS answers every `fallocate` with ENOSPC."""

    def raise_disk_full(*_arguments):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def write_value():
        if reserve.get_reserve_bytes(disk) == reserve.RESERVE_BYTES:
            raise_disk_full()

    reserve.refill_reserve(disk := LocalDisk(tmp_path), 0)
    monkeypatch.setattr(os, "posix_fallocate", raise_disk_full)
    reserve.retry_with_reserve(disk, write_value)
    assert 0 < reserve.get_reserve_bytes(disk) < reserve.RESERVE_BYTES


def test_missing_subdirectory_is_created_with_the_reserve(tmp_path):
    """Release 0.1.0 had no directory `masked`."""
    study = Study()
    with mount_privately(tmp_path, "-t", "tmpfs", "-o", "size=16m,nr_inodes=60", "tmpfs"):
        data_path = tmp_path / "data"
        open_data_directory(LocalDisk(data_path), study.genesis, study.keys[0], secrets.token_bytes).database.close()
        reserve.refill_reserve(LocalDisk(data_path), 0)
        (data_path / "masked").rmdir()
        with contextlib.suppress(OSError):
            for number in itertools.count():
                (tmp_path / str(number)).touch()
        open_data_directory(LocalDisk(data_path), study.genesis, study.keys[0], secrets.token_bytes).database.close()
        assert (data_path / "masked").is_dir()
