"""A write to the database on a full Btrfs must raise an error instead of terminating the process."""

import shutil
import subprocess
import sys

import pytest

from tests.support.mounts import mount_privately

SCRIPT = """
import contextlib, pathlib, resource, sqlite3, subprocess, sys
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
root, index_origin = pathlib.Path(sys.argv[1]), sys.argv[2]
Database(LocalDisk(root)).close()
if index_origin == "reader":
    Database(LocalDisk(root, read_only=True), read_only=True).close()
database = Database(LocalDisk(root))
database.write({"value": 0})
if index_origin == "snapshot":
    subprocess.run(["cp", "--reflink=always", *root.glob("*-shm"), root / "snapshot"], check=True)
with open(root / "filler", "ab", buffering=0) as file:
    for byte_count in (2**20, 4096, 4096):
        subprocess.run(["sync", "-f", root], check=True)
        with contextlib.suppress(OSError):
            while True:
                file.write(bytes(byte_count))
with contextlib.suppress(sqlite3.Error, OSError):
    database.write({"value": 1})
"""
SNAPSHOT_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a shared block is copied in any case")


@pytest.mark.skipif(not shutil.which("mkfs.btrfs"), reason="requires mkfs.btrfs")
@pytest.mark.parametrize("index_origin", ["peer", "reader", pytest.param("snapshot", marks=SNAPSHOT_MARK)])
def test_process_survives_a_write_on_a_full_btrfs(tmp_path, index_origin):
    image_path, volume_path = tmp_path / "image", tmp_path / "volume"
    volume_path.mkdir()
    subprocess.run(["truncate", "-s", "150M", image_path], check=True)
    subprocess.run(["mkfs.btrfs", "-q", image_path], check=True)
    with mount_privately(volume_path, "-o", "loop", image_path):
        assert subprocess.run([sys.executable, "-c", SCRIPT, volume_path, index_origin], check=False).returncode == 0
