import hashlib
import os
import shutil
from pathlib import Path

import pytest

from swarmledger.consensus.recovery import VoteWitness
from swarmledger.ledger.encoding import encode_value
from swarmledger.storage import marker
from swarmledger.storage.disk import LocalDisk


def open_disk(path, *, read_only=False):
    disk = LocalDisk(path, read_only=read_only)
    disk.open_marker(b"key")
    return disk


def encode_witness(sequence, incarnation=b"a" * 16):
    return encode_value(VoteWitness(incarnation, sequence))


def write_legacy_marker(data_path, content=None):
    """Write the marker as 0.3.0 does."""
    status, content = data_path.stat(), content or encode_witness(1)
    identity = f"{Path('/proc/sys/kernel/random/boot_id').read_text()} {status.st_dev} {status.st_ino}"
    path = marker.MARKER_DIRECTORY / f"swarmledger-marker-{hashlib.sha256(identity.encode()).hexdigest()[:32]}"
    path.write_bytes((bytes([len(content)]) + content).ljust(64, b"\0") + os.fsencode(data_path) + b"\0")
    return path


def test_marker_of_an_earlier_release_is_read_and_removed_by_the_first_write(tmp_path):
    legacy_path = write_legacy_marker(tmp_path)
    for read_only in (True, False, True):
        disk = open_disk(tmp_path, read_only=read_only)
        assert (disk.read_marker(), disk.is_marker_displaced()) == (encode_witness(1), False)
    open_disk(tmp_path).write_marker(encode_witness(2))
    assert not legacy_path.exists()
    assert open_disk(tmp_path).read_marker() == encode_witness(2)


@pytest.mark.parametrize(("legacy_sequence", "is_legacy_expected"), [(4, False), (5, True), (6, True)])
def test_second_upgrade_reads_the_marker_with_the_highest_sequence(tmp_path, legacy_sequence, is_legacy_expected):
    content, legacy_content = encode_witness(5), encode_witness(legacy_sequence, b"b" * 16)
    open_disk(tmp_path).write_marker(content)
    write_legacy_marker(tmp_path, legacy_content)
    assert open_disk(tmp_path).read_marker() == (legacy_content if is_legacy_expected else content)


@pytest.mark.parametrize(("incarnation", "expected"), [(b"a" * 16, encode_witness(1)), (b"b" * 16, b"")])
def test_incarnation_identifies_a_legacy_marker_despite_a_wrong_clock(tmp_path, monkeypatch, incarnation, expected):
    write_legacy_marker(tmp_path)
    monkeypatch.setattr(marker, "read_birth_time", lambda _: 2**62)
    disk = LocalDisk(tmp_path)
    disk.open_marker(b"key", b"study", incarnation)
    assert disk.read_marker() == expected


def test_no_outdated_legacy_marker_remains_if_the_new_one_cannot_be_created(tmp_path):
    write_legacy_marker(tmp_path)
    marker.get_marker_path(tmp_path, b"key").mkdir()
    assert open_disk(tmp_path).read_marker() == encode_witness(1)
    open_disk(tmp_path).write_marker(encode_witness(2))
    assert open_disk(tmp_path).read_marker() == b""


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
