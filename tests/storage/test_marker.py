import hashlib
import os
import shutil
from pathlib import Path

import pytest

from swarmledger.storage import marker
from swarmledger.storage.disk import LocalDisk


@pytest.fixture(autouse=True)
def marker_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(marker, "MARKER_DIRECTORY", tmp_path / "shm")
    marker.MARKER_DIRECTORY.mkdir()
    return marker.MARKER_DIRECTORY


def open_disk(path, *, read_only=False):
    disk = LocalDisk(path, read_only=read_only)
    disk.open_marker(b"key")
    return disk


def write_legacy_marker(data_path):
    """Write the marker as 0.3.0 does."""
    status = data_path.stat()
    identity = f"{Path('/proc/sys/kernel/random/boot_id').read_text()} {status.st_dev} {status.st_ino}"
    path = marker.MARKER_DIRECTORY / f"swarmledger-marker-{hashlib.sha256(identity.encode()).hexdigest()[:32]}"
    path.write_bytes(b"\x06legacy".ljust(64, b"\0") + os.fsencode(data_path) + b"\0")
    return path


def test_first_writer_converts_the_marker_of_an_earlier_release(tmp_path):
    legacy_path = write_legacy_marker(tmp_path)
    for read_only in (True, False, True):
        disk = open_disk(tmp_path, read_only=read_only)
        assert (disk.read_marker(), disk.is_marker_displaced()) == (b"legacy", False)
    assert not legacy_path.exists()


def test_legacy_marker_from_before_the_directory_is_ignored(tmp_path, monkeypatch):
    write_time = write_legacy_marker(tmp_path).stat().st_mtime_ns
    monkeypatch.setattr(marker, "read_birth_time", lambda _: write_time + 1)
    assert open_disk(tmp_path).read_marker() == b""


def test_marker_belongs_to_one_directory_and_one_boot(tmp_path, monkeypatch):
    open_disk(tmp_path / "first").write_marker(b"a longer content")
    open_disk(tmp_path / "first").write_marker(b"first")
    open_disk(tmp_path / "second").write_marker(b"second")
    assert open_disk(tmp_path / "first", read_only=True).read_marker() == b"first"
    assert open_disk(shutil.copytree(tmp_path / "first", tmp_path / "copy")).read_marker() == b""
    assert open_disk((tmp_path / "second").rename(tmp_path / "renamed")).read_marker() == b"second"
    monkeypatch.setattr(marker, "_BOOT_ID_PATH", tmp_path / "boot_id")
    (tmp_path / "boot_id").write_text("another boot")
    assert open_disk(tmp_path / "first").read_marker() == b""


def test_unusable_shared_memory_means_no_marker(tmp_path, marker_directory, caplog):
    marker_directory.rmdir()
    disk = open_disk(tmp_path / "data")
    disk.write_marker(b"content")
    assert disk.read_marker() == b""
    assert "each restart counts as a reboot" in caplog.text


def test_marker_of_another_user_is_ignored(tmp_path, monkeypatch):
    open_disk(tmp_path / "data").write_marker(b"content")
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    assert open_disk(tmp_path / "data").read_marker() == b""


def test_only_markers_of_deleted_directories_are_orphans(tmp_path, marker_directory):
    for name in ("kept", "deleted"):
        open_disk(tmp_path / name).write_marker(b"content")
    shutil.rmtree(tmp_path / "deleted")
    marker.remove_orphaned_markers()
    assert list(marker_directory.iterdir()) == [marker.get_marker_path(tmp_path / "kept", b"key")]
