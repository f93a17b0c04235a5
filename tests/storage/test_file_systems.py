"""Where a site directory may be."""

import ctypes
import os
import subprocess
import sys
from pathlib import Path

import pytest

from swarmledger.storage.disk import LocalDisk
from tests.support.cluster import run_command

_PR_CAPBSET_DROP, _CAP_DAC_OVERRIDE, _CAP_DAC_READ_SEARCH = 24, 1, 2
_MOUNT_TABLE_WRAPPER = """
import sys, types, psutil
mounts = psutil.disk_partitions(all=True)
mounts += [types.SimpleNamespace(mountpoint=sys.argv[1], fstype=sys.argv[2])]
psutil.disk_partitions = lambda all: mounts
from swarmledger.cli.main import main
main(sys.argv[3:])
"""


def run_with_mount(mount_path, file_system_type, *arguments):
    """Run a command that finds one more line in the mount table."""
    command = [sys.executable, "-c", _MOUNT_TABLE_WRAPPER, mount_path, file_system_type, *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def test_init_needs_no_readable_parent_directory(tmp_path):
    def apply_mode_bits_to_root():
        for capability in (_CAP_DAC_OVERRIDE, _CAP_DAC_READ_SEARCH):
            ctypes.CDLL(None).prctl(_PR_CAPBSET_DROP, capability, 0, 0, 0)

    (site_path := tmp_path / "home" / "site").mkdir(parents=True)
    site_path.parent.chmod(0o111)
    try:
        run_command("init", site_path, "--name", "a", "--outbound-only", preexec_fn=apply_mode_bits_to_root)
    finally:
        site_path.parent.chmod(0o755)
    assert (site_path / "data" / "ledger.sqlite3").exists()


@pytest.mark.parametrize("file_system_type", ["nfs4", "fuse.sshfs", "virtiofs", "9p", "vboxsf"])
def test_init_refuses_a_network_file_system(tmp_path, file_system_type):
    result = run_with_mount(tmp_path, file_system_type, "init", tmp_path / "site", "--name", "a", "--outbound-only")
    assert result.returncode == 1 and f"network file system {tmp_path} ({file_system_type})" in result.stderr
    assert not list(tmp_path.glob("site/*"))


def test_only_the_data_directory_must_be_local(create_cluster, tmp_path):
    cluster = create_cluster(1, start=False)
    peer = cluster[0]
    result = run_with_mount(cluster.directory, "cifs", "run", peer.path)
    assert result.returncode == 1 and "network file system" in result.stderr
    assert run_with_mount(cluster.directory, "cifs", "verify", peer.path).returncode == 0
    (peer.path / "data").symlink_to((peer.path / "data").rename(tmp_path / "local"))
    peer.start(command=(sys.executable, "-c", _MOUNT_TABLE_WRAPPER, cluster.directory, "cifs"))
    peer.wait_for_state("ready")


def test_device_write_count_grows_with_a_synced_write(tmp_path):
    if os.major(tmp_path.stat().st_dev) == 0 or not Path("/sys/dev/block").is_dir():
        pytest.skip("tmp_path is not on a Linux block device")
    disk = LocalDisk(tmp_path / "data")
    write_count = disk.get_device_write_count()
    file = disk.open_file("scratch/file", create=True)
    file.write(0, b"data")
    file.sync()
    assert disk.get_device_write_count() > write_count > 0
