"""An intact database that lacks a vote, after a reboot has erased the markers."""

import contextlib
import secrets
import shutil

import pytest
from msgspec.structs import replace

from swarmledger.consensus.recovery import DistrustCause
from swarmledger.errors import RequestError
from swarmledger.storage import votes
from swarmledger.storage.data_directory import (
    check_directory_markers,
    confirm_data_directory,
    initialize_data_directory,
    open_data_directory,
)
from swarmledger.storage.database import Database
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from swarmledger.storage.last_vote import LAST_VOTE_NAME
from swarmledger.storage.marker import remove_markers
from tests.ledger.builders import Study
from tests.storage.test_copies import load_state, wait_for_next_file_time


def lose_power_after_vote(data_path, get_log_size):
    """`get_log_size` gets the size of the write-ahead log before and after the vote."""
    study, disk, log_path = Study(), LocalDisk(data_path), data_path / f"{DATABASE_NAME}-wal"
    initialize_data_directory(disk, study.keys[0], study.records[0].incarnation)
    stored = open_data_directory(disk, study.genesis, study.keys[0], secrets.token_bytes)
    with contextlib.closing(stored.database):
        earlier_size = log_path.stat().st_size
        votes.write_voter(disk, stored.database, replace(stored.voter, sequence=1))
        database, log = (data_path / DATABASE_NAME).read_bytes(), log_path.read_bytes()
    (data_path / DATABASE_NAME).write_bytes(database)
    log_path.write_bytes(log[: get_log_size(earlier_size, len(log))])
    remove_markers(data_path)
    return study


@pytest.mark.parametrize("get_log_size", [min, lambda before, after: after - 1, lambda before, after: 0])
def test_truncated_log_cannot_be_confirmed(tmp_path, get_log_size):
    study = lose_power_after_vote(tmp_path, get_log_size)
    with contextlib.closing(Database(disk := LocalDisk(tmp_path, read_only=True))) as database:
        assert check_directory_markers(disk, database) == (False, True)
    for _ in range(2):
        with pytest.raises(RequestError, match="known to have lost votes"):
            confirm_data_directory(LocalDisk(tmp_path), study.genesis, study.keys[0], secrets.token_bytes)
        remove_markers(tmp_path)


@pytest.mark.parametrize("edit_content", [bytes, lambda data: b"", lambda data: data[:40], lambda data: data[::-1]])
def test_complete_log_is_a_reboot_whatever_happened_to_the_last_vote(tmp_path, edit_content):
    study, path = lose_power_after_vote(tmp_path, max), tmp_path / LAST_VOTE_NAME
    path.write_bytes(edit_content(path.read_bytes()))
    assert load_state(tmp_path, study).distrust_cause is DistrustCause.UNCONFIRMED


def test_backup_with_a_later_vote_than_its_database_is_a_copy(tmp_path):
    study = lose_power_after_vote(tmp_path / "data", min)
    backup_path = shutil.copytree(tmp_path / "data", tmp_path / "backup")
    assert load_state(backup_path, study).distrust_cause is DistrustCause.INCOMPLETE_COPY


def test_copy_of_a_truncated_log_cannot_be_confirmed(tmp_path):
    study = lose_power_after_vote(tmp_path / "data", min)
    disk = LocalDisk(shutil.copytree(tmp_path / "data", tmp_path / "copy"))
    for _ in range(2):
        with pytest.raises(RequestError, match=r"known to have lost votes.*--accept-vote-loss"):
            confirm_data_directory(disk, study.genesis, study.keys[0], secrets.token_bytes)
        remove_markers(tmp_path)
    confirm_data_directory(disk, study.genesis, study.keys[0], secrets.token_bytes, accepts_vote_loss=True)
    assert load_state(tmp_path / "copy", study).voter.confirmed_incarnation == study.records[0].incarnation


def test_interrupted_start_keeps_the_evidence(tmp_path, monkeypatch):
    study, renew_identity = lose_power_after_vote(tmp_path, min), LocalDisk.renew_identity

    def lose_power(disk, index):
        wait_for_next_file_time(tmp_path)
        renew_identity(disk, index)
        raise InterruptedError

    with monkeypatch.context() as patches, pytest.raises(InterruptedError):
        patches.setattr(LocalDisk, "renew_identity", lose_power)
        load_state(tmp_path, study)
    assert load_state(tmp_path, study).distrust_cause is DistrustCause.ROLLED_BACK
