"""On a full Btrfs, a write to the database must not terminate the process, and the reserve must have all its steps."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys

import pytest

from swarmledger.storage import reserve
from swarmledger.storage.database import Database
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from tests.support.mounts import mount_privately

PRELUDE = """
import contextlib, fcntl, mmap, pathlib, resource, secrets, sqlite3, struct, subprocess, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
root, index_origin = pathlib.Path(sys.argv[1]), sys.argv[2]

def fill_volume():
    if index_origin == "snapshot":
        subprocess.run(["btrfs", "subvolume", "snapshot", "-r", root, root / "snapshot"], check=True)
    with open(root / "filler", "ab", buffering=0) as file:
        for byte_count in (2**20, 4096, 4096):
            subprocess.run(["sync", "-f", root], check=True)
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(byte_count))
"""
KERNEL_SCRIPT = """
FS_IOC_SETFLAGS, FS_NOCOW_FL = 0x40086602, 0x00800000
with open(root / "mapped", "w+b", buffering=0) as mapped_file:
    fcntl.ioctl(mapped_file, FS_IOC_SETFLAGS, struct.pack("l", FS_NOCOW_FL))
    mapped_file.write(bytes(32768))
    mapping = mmap.mmap(mapped_file.fileno(), 0)
fill_volume()
mapping[0] = 1
"""
DATABASE_SCRIPT = """
from swarmledger.storage import marker
from swarmledger.storage.data_directory import open_data_directory
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk
from tests.ledger.builders import Study
Database(LocalDisk(root)).close()
if index_origin == "reader":
    Database(LocalDisk(root, read_only=True), read_only=True).close()
if index_origin == "restore":
    (root / "ledger.sqlite3-shm").write_bytes(bytes(32768))
    study, marker.MARKER_DIRECTORY = Study(), root.parent
    database = open_data_directory(LocalDisk(root), study.genesis, study.keys[0], secrets.token_bytes).database
else:
    database = Database(LocalDisk(root))
database.write({"value": 0})
fill_volume()
with contextlib.suppress(sqlite3.Error, OSError):
    database.write({"value": 1})
"""
RESET_SCRIPT = """
from swarmledger.storage.disk import LocalDisk
LocalDisk(root).reset_log_index()
"""
SNAPSHOT_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a shared block is copied in any case")

pytestmark = pytest.mark.skipif(not all(map(shutil.which, ("mkfs.btrfs", "btrfs"))), reason="requires btrfs-progs")


@contextlib.contextmanager
def mount_btrfs(volume_path):
    image_path = volume_path.with_suffix(".image")
    volume_path.mkdir()
    subprocess.run(["truncate", "-s", "150M", image_path], check=True)
    if subprocess.run(["mkfs.btrfs", "-q", image_path], check=False).returncode:
        pytest.skip("mkfs.btrfs cannot create the image")
    with mount_privately(volume_path, "-o", "loop", image_path):
        yield volume_path


def run_script(script, volume_path, index_origin):
    command = [sys.executable, "-c", PRELUDE + script, volume_path, index_origin]
    return subprocess.run(command, check=False, env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})


@pytest.mark.parametrize("index_origin", ["peer", "reader", "restore", pytest.param("snapshot", marks=SNAPSHOT_MARK)])
def test_process_survives_a_write_on_a_full_btrfs(tmp_path, index_origin):
    with mount_btrfs(tmp_path / "probe") as volume_path:
        exit_code = run_script(KERNEL_SCRIPT, volume_path, index_origin).returncode
    if exit_code != (-signal.SIGBUS if index_origin == "snapshot" else 0):
        pytest.skip(f"without swarmledger, this kernel ends a mapped write with FS_NOCOW_FL with {exit_code=}")
    with mount_btrfs(tmp_path / "volume") as volume_path:
        result = run_script(DATABASE_SCRIPT, volume_path, index_origin)
    assert result.returncode != -signal.SIGBUS
    result.check_returncode()


def test_index_that_another_process_uses_is_not_reset(tmp_path):
    with mount_btrfs(tmp_path / "volume") as volume_path:
        (index_path := volume_path / f"{DATABASE_NAME}-shm").touch()
        with contextlib.closing(Database(LocalDisk(volume_path))):
            expected_bytes = index_path.stat().st_size
            run_script(RESET_SCRIPT, volume_path, "reader").check_returncode()
            assert index_path.stat().st_size == expected_bytes > 0


@pytest.mark.parametrize("has_reserve", [False, True])
def test_each_step_of_the_reserve_frees_space_on_btrfs(tmp_path, has_reserve):
    def measure_free_bytes():
        subprocess.run(["sync", "-f", volume_path], check=True)
        return disk.get_free_bytes()

    with mount_btrfs(tmp_path / "volume") as volume_path:
        disk = LocalDisk(volume_path)
        if has_reserve:
            disk.open_file("reserve", create=True).resize(reserve._FILE_BYTES)
        with contextlib.closing(Database(disk)) as database:
            database.refill_reserve()
        free_bytes = measure_free_bytes()
        for _ in range(4):
            reserve._release_step(disk, reserve._FILE_NAMES)
        assert measure_free_bytes() > free_bytes
