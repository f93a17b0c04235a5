"""What a start concludes about a data directory without a matching marker, on a real file system."""

import os
import secrets
import shutil
from pathlib import Path

import pytest

from swarmledger.consensus.recovery import DistrustCause
from swarmledger.errors import RequestError
from swarmledger.storage.data_directory import confirm_data_directory, initialize_data_directory, open_data_directory
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from swarmledger.storage.identity import IDENTITY_NAME, read_birth_time
from swarmledger.storage.marker import get_marker_path, remove_markers
from tests.ledger.builders import Study


@pytest.fixture
def study(tmp_path):
    study = Study()
    initialize_data_directory(LocalDisk(tmp_path / "data"), study.records[0].incarnation)
    shutil.copytree(tmp_path / "data", tmp_path / "backup")
    # File times advance with the kernel's tick.
    while (tmp_path / "backup").stat().st_ctime_ns <= (tmp_path / "data" / DATABASE_NAME).stat().st_ctime_ns:
        (tmp_path / "backup").touch()
    return study


def load_state(path, study):
    stored = open_data_directory(LocalDisk(path), study.genesis, study.keys[0], secrets.token_bytes)
    stored.database.close()
    return stored


def replace_directory(backup_path, data_path):
    shutil.rmtree(data_path)
    shutil.copytree(backup_path, data_path)


def overwrite_files(backup_path, data_path):
    shutil.copytree(backup_path, data_path, dirs_exist_ok=True)


def replace_database(backup_path, data_path):
    (backup_path / DATABASE_NAME).rename(data_path / DATABASE_NAME)


def remove_identity(_backup_path, data_path):
    (data_path / IDENTITY_NAME).unlink()


@pytest.mark.parametrize("restore_files", [replace_directory, overwrite_files, replace_database, remove_identity])
def test_file_level_restore_stays_a_copy_through_reboots(study, tmp_path, restore_files):
    restore_files(tmp_path / "backup", tmp_path / "data")
    for expected_cause in (DistrustCause.COPIED, DistrustCause.UNCONFIRMED):
        remove_markers(tmp_path)
        stored = load_state(tmp_path / "data", study)
        assert (stored.distrust_cause, stored.voter.is_copy) == (expected_cause, True)


def test_reboot_and_rename_are_no_copy(study, tmp_path):
    remove_markers(tmp_path)
    stored = load_state((tmp_path / "data").rename(tmp_path / "renamed"), study)
    assert (stored.distrust_cause, stored.voter.is_copy) == (DistrustCause.UNCONFIRMED, False)


def test_marker_of_a_deleted_directory_with_the_same_inode_is_ignored(study, tmp_path):
    new_path = tmp_path / "new"
    new_path.mkdir()
    if not read_birth_time(new_path):
        pytest.skip("the file system has no birth times")
    get_marker_path(tmp_path / "data").rename(get_marker_path(new_path))
    assert [LocalDisk(new_path, read_only=read_only).read_marker() for read_only in (True, False, True)] == [b""] * 3


def test_start_syncs_the_files_that_it_did_not_write(study, tmp_path, monkeypatch):
    data_path, synced_paths = tmp_path / "backup", set()
    (data_path / "models" / "copied.safetensors").write_bytes(b"model")
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_paths.add(Path(f"/proc/self/fd/{descriptor}").resolve()))
    load_state(data_path, study)
    assert {data_path / name for name in (DATABASE_NAME, "models", "models/copied.safetensors")} <= synced_paths


@pytest.mark.parametrize(("name", "expected_code"), [("empty", "lost_state"), ("data", "not_member")])
def test_disk_of_a_site_that_its_ledger_does_not_list_cannot_be_confirmed(study, tmp_path, name, expected_code):
    with pytest.raises(RequestError) as raised:
        confirm_data_directory(LocalDisk(tmp_path / name), study.genesis, study.keys[9], secrets.token_bytes)
    assert raised.value.code == expected_code
