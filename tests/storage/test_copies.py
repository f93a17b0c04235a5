"""What a start concludes about a data directory without a matching marker, on a real file system."""

import contextlib
import os
import secrets
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmledger.consensus.recovery import DistrustCause, VoteWitness
from swarmledger.errors import RequestError
from swarmledger.ledger.encoding import encode_value, hash_value
from swarmledger.ledger.governance import Proposal, RemoveMember
from swarmledger.storage.data_directory import confirm_data_directory, initialize_data_directory, open_data_directory
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from swarmledger.storage.identity import STAMP_NAMES
from swarmledger.storage.last_vote import LAST_VOTE_NAME
from swarmledger.storage.marker import VolatileMarker, remove_markers
from swarmledger.storage.votes import write_voter
from tests.ledger.builders import Study


@pytest.fixture
def study(tmp_path):
    study = Study()
    initialize_data_directory(LocalDisk(tmp_path / "data"), study.keys[0], study.records[0].incarnation)
    shutil.copytree(tmp_path / "data", tmp_path / "backup")
    wait_for_next_file_time(tmp_path)
    return study


def wait_for_next_file_time(path):
    """File times advance with the kernel's tick."""
    path.touch()
    first_time = path.stat().st_ctime_ns
    while path.stat().st_ctime_ns == first_time:
        path.touch()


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
    for name in STAMP_NAMES:
        (data_path / name).unlink()


@pytest.mark.parametrize("restore_files", [replace_directory, overwrite_files, replace_database, remove_identity])
def test_file_level_restore_stays_a_copy_through_reboots(study, tmp_path, restore_files):
    restore_files(tmp_path / "backup", tmp_path / "data")
    for expected_cause in (DistrustCause.COPIED, DistrustCause.UNCONFIRMED):
        remove_markers(tmp_path)
        stored = load_state(tmp_path / "data", study)
        assert (stored.distrust_cause, stored.voter.is_copy) == (expected_cause, True)


def overwrite_database(backup_path, data_path):
    """As `rsync --inplace` does, which skips the unchanged files."""
    for name in (DATABASE_NAME, f"{DATABASE_NAME}-wal"):
        (data_path / name).write_bytes((backup_path / name).read_bytes() if (backup_path / name).exists() else b"")


def test_database_from_before_a_start_is_a_copy(study, tmp_path):
    load_state(tmp_path / "data", study)
    overwrite_database(tmp_path / "backup", tmp_path / "data")
    remove_markers(tmp_path)
    assert load_state(tmp_path / "data", study).distrust_cause is DistrustCause.COPIED


def test_database_from_before_a_vote_that_changes_the_members_is_a_copy(study, tmp_path):
    disk, proposal = LocalDisk(tmp_path / "data"), Proposal(RemoveMember(study.records[1].name, study.keys[1]), 0)
    stored = open_data_directory(disk, study.genesis, study.keys[0], secrets.token_bytes)
    with contextlib.closing(stored.database):
        overwrite_files(tmp_path / "data", tmp_path / "backup")
        wait_for_next_file_time(tmp_path)
        entry = replace(study.create_entry(), proposals=(proposal,))
        write_voter(disk, stored.database, replace(stored.voter, sequence=1, round=1, accepted_entry=entry))
    (tmp_path / "data" / LAST_VOTE_NAME).unlink()
    overwrite_database(tmp_path / "backup", tmp_path / "data")
    remove_markers(tmp_path)
    assert load_state(tmp_path / "data", study).distrust_cause is DistrustCause.COPIED


def test_stamps_that_are_deleted_under_a_running_peer_do_not_stop_its_votes(study, tmp_path):
    disk = LocalDisk(tmp_path / "data")
    stored = open_data_directory(disk, study.genesis, study.keys[0], secrets.token_bytes)
    for name in STAMP_NAMES:
        (tmp_path / "data" / name).unlink()
    with contextlib.closing(stored.database):
        write_voter(disk, stored.database, stored.voter, is_start=True)
    remove_markers(tmp_path)
    assert load_state(tmp_path / "data", study).distrust_cause is DistrustCause.UNCONFIRMED


@pytest.mark.parametrize("completed_count", [1, 2])
def test_power_loss_while_the_identity_is_renewed_is_no_copy(study, tmp_path, monkeypatch, completed_count):
    renew_identity, indices = LocalDisk.renew_identity, []

    def lose_power(disk, index):
        renew_identity(disk, index)
        indices.append(index)
        if len(indices) == completed_count:
            raise InterruptedError

    monkeypatch.setattr(LocalDisk, "renew_identity", lose_power)
    with pytest.raises(InterruptedError):
        load_state(tmp_path / "data", study)
    remove_markers(tmp_path)
    assert load_state(tmp_path / "data", study).distrust_cause is DistrustCause.UNCONFIRMED


def write_marker(data_path, study, sequence, *, is_displaced=False):
    marker = VolatileMarker(data_path, study.keys[0], hash_value(study.genesis), read_only=False)
    if is_displaced:
        marker._device = b"another!"
    marker.write_content(encode_value(VoteWitness(study.records[0].incarnation, sequence)))


@pytest.mark.parametrize(("sequence", "expected"), [(0, DistrustCause.UNCONFIRMED), (1, DistrustCause.ROLLED_BACK)])
def test_marker_from_another_device_shows_a_rollback(study, tmp_path, sequence, expected):
    write_marker(tmp_path / "data", study, sequence, is_displaced=True)
    assert load_state(tmp_path / "data", study).distrust_cause is expected


def test_return_to_a_device_does_not_hide_the_votes_on_another_one(study, tmp_path):
    assert load_state(tmp_path / "data", study).distrust_cause is None
    write_marker(tmp_path / "data", study, 1, is_displaced=True)
    assert load_state(tmp_path / "data", study).distrust_cause is DistrustCause.ROLLED_BACK


def test_marker_of_another_key_with_the_same_path_and_birth_time_is_ignored(study, tmp_path):
    witness = VoteWitness(study.records[1].incarnation, 5)
    marker = VolatileMarker(tmp_path / "data", study.keys[1], hash_value(study.genesis), read_only=False)
    marker.write_content(encode_value(witness))
    assert load_state(tmp_path / "data", study).distrust_cause is None


@pytest.mark.parametrize(("has_initial_key", "index"), [(True, 1), (True, 9), (False, 1)])
def test_key_that_is_restored_into_a_new_site_has_lost_state(study, tmp_path, has_initial_key, index):
    disk = LocalDisk(tmp_path / "data")
    if not has_initial_key:
        with contextlib.closing(disk.connect_database()) as connection:
            assert connection.execute("DELETE FROM named_values WHERE name = 'initial_key'").rowcount == 1
    stored = open_data_directory(disk, study.genesis, study.keys[index], secrets.token_bytes)
    stored.database.close()
    assert (stored.distrust_cause, stored.voter.has_lost_state) == (DistrustCause.EMPTY, True)


def test_unstarted_directory_of_an_earlier_release_has_lost_state_unless_it_is_recorded(study, tmp_path):
    """Its key may be that of a joiner, whose member record has this incarnation, or a restored one."""
    disk = LocalDisk(tmp_path / "joiner")
    initialize_data_directory(disk, study.keys[9], study.records[9].incarnation)
    with contextlib.closing(disk.connect_database()) as connection:
        assert connection.execute("DELETE FROM named_values WHERE name = 'initial_key'").rowcount == 1
    stored = open_data_directory(disk, study.genesis, study.keys[9], secrets.token_bytes)
    stored.database.close()
    assert (stored.voter.incarnation, stored.voter.has_lost_state) == (study.records[9].incarnation, True)


def test_model_file_that_cannot_be_opened_does_not_prevent_the_start(study, tmp_path):
    (tmp_path / "data" / "models" / "loop.safetensors").symlink_to("loop.safetensors")
    assert load_state(tmp_path / "data", study).distrust_cause is None


def test_reboot_and_rename_are_no_copy(study, tmp_path):
    remove_markers(tmp_path)
    stored = load_state((tmp_path / "data").rename(tmp_path / "renamed"), study)
    assert (stored.distrust_cause, stored.voter.is_copy) == (DistrustCause.UNCONFIRMED, False)


def test_directory_that_reuses_an_inode_neither_reads_nor_erases_the_marker(study, tmp_path, monkeypatch):
    data_path = tmp_path / "data"
    write_marker(data_path, study, 1)
    with monkeypatch.context() as patch:
        patch.setattr("swarmledger.storage.marker.read_birth_time", lambda _: 2**62)
        for read_only in (True, False, True):
            marker = VolatileMarker(data_path, study.keys[0], hash_value(study.genesis), read_only=read_only)
            assert marker.read_content() == b""
        write_marker(data_path, study, 0)
    assert load_state(data_path, study).distrust_cause is DistrustCause.ROLLED_BACK


def test_votes_of_a_block_level_copy_in_another_study_are_no_rollback(study, tmp_path):
    assert load_state(tmp_path / "data", study).distrust_cause is None
    marker = VolatileMarker(tmp_path / "data", study.keys[0], bytes(32), read_only=False)
    marker.write_content(encode_value(VoteWitness(study.records[0].incarnation, 5)))
    assert load_state(tmp_path / "data", study).distrust_cause is None


def test_rollback_is_detected_after_a_reboot_with_a_lost_database(study, tmp_path):
    data_path = tmp_path / "data"
    disk = LocalDisk(data_path)
    stored = open_data_directory(disk, study.genesis, study.keys[0], secrets.token_bytes)
    write_voter(disk, stored.database, replace(stored.voter, sequence=15))
    stored.database.close()
    snapshot_path = shutil.copytree(data_path, tmp_path / "snapshot")
    remove_markers(tmp_path)
    for path in data_path.glob(f"{DATABASE_NAME}*"):
        path.unlink()
    stored = open_data_directory(disk, study.genesis, study.keys[0], secrets.token_bytes)
    write_voter(disk, stored.database, replace(stored.voter, sequence=1))
    stored.database.close()
    overwrite_files(snapshot_path, data_path)
    assert load_state(data_path, study).distrust_cause is DistrustCause.ROLLED_BACK


def test_rollback_is_detected_after_the_markers_of_a_running_peer_were_deleted(study, tmp_path):
    data_path = tmp_path / "data"
    disk = LocalDisk(data_path)
    stored = open_data_directory(disk, study.genesis, study.keys[0], secrets.token_bytes)
    snapshot_path = shutil.copytree(data_path, tmp_path / "snapshot")
    remove_markers(tmp_path)
    write_voter(disk, stored.database, replace(stored.voter, sequence=15))
    stored.database.close()
    overwrite_files(snapshot_path, data_path)
    assert load_state(data_path, study).distrust_cause is DistrustCause.ROLLED_BACK


def test_start_syncs_the_files_that_it_did_not_write(study, tmp_path, monkeypatch):
    data_path, synced_paths = tmp_path / "backup", set()
    (data_path / "models" / "copied.safetensors").write_bytes(b"model")
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_paths.add(Path(f"/proc/self/fd/{descriptor}").resolve()))
    load_state(data_path, study)
    assert {data_path / name for name in (DATABASE_NAME, "models", "models/copied.safetensors")} <= synced_paths


@pytest.mark.parametrize(("name", "expected_code"), [("empty", "lost_state"), ("joiner", "not_member")])
def test_disk_of_a_site_that_its_ledger_does_not_list_cannot_be_confirmed(study, tmp_path, name, expected_code):
    initialize_data_directory(LocalDisk(tmp_path / "joiner"), study.keys[9], secrets.token_bytes(16))
    with pytest.raises(RequestError) as raised:
        confirm_data_directory(LocalDisk(tmp_path / name), study.genesis, study.keys[9], secrets.token_bytes)
    assert raised.value.code == expected_code
