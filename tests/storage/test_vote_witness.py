"""A `vote_witness` detects every directory that lacks a revealed vote, and confirms the others."""

import contextlib
import errno
import random
import secrets
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmledger.consensus.recovery import DistrustCause
from swarmledger.errors import RequestError, RestartRequiredError, SwarmLedgerError
from swarmledger.ledger.entry import Ballot
from swarmledger.storage.data_directory import confirm_data_directory, initialize_data_directory, open_data_directory
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.marker import remove_markers
from swarmledger.storage.vote_witness import WitnessDirectory
from swarmledger.storage.votes import write_voter
from tests.ledger.builders import Study

STUDY = Study()


class Process:
    """A start after a reboot, so that only the witness has evidence."""

    def __init__(self, data_path, witness_name="witness"):
        remove_markers(data_path.parent)
        self.disk = LocalDisk(data_path, vote_witness_path=witness_name and data_path.with_name(witness_name))
        self.stored = open_data_directory(self.disk, STUDY.genesis, STUDY.keys[0], secrets.token_bytes)

    def cast_vote(self):
        voter = self.stored.voter
        voter = replace(voter, sequence=voter.sequence + 1, promised=Ballot(1, secrets.token_bytes(32), b""))
        write_voter(self.disk, self.stored.database, voter)
        self.stored.voter = voter

    def close(self):
        self.stored.database.close()


def run_process(data_path, vote_count=0, **options):
    with contextlib.closing(Process(data_path, **options)) as process:
        for _ in range(vote_count):
            process.cast_vote()
    return process.stored.distrust_cause


@pytest.fixture
def data_path(tmp_path):
    (tmp_path / "witness").mkdir()
    initialize_data_directory(LocalDisk(tmp_path / "data"), STUDY.keys[0], STUDY.records[0].incarnation)
    shutil.copytree(tmp_path / "data", tmp_path / "unused")
    assert run_process(tmp_path / "data", 1) is DistrustCause.UNCONFIRMED
    return tmp_path / "data"


def raise_io_error(*_arguments):
    raise OSError(errno.EIO, "Input/output error")


@pytest.mark.parametrize("seed", range(3))
def test_directory_is_confirmed_exactly_if_it_has_the_last_vote(data_path, seed):
    generator, vote_counts, causes = random.Random(seed), {data_path: 0}, set()
    for index in range(25):
        path, last_count = generator.choice(list(vote_counts)), max(vote_counts.values())
        if index % 5 == 0:
            vote_counts[shutil.copytree(path, path.with_name(f"copy-{index}"))] = vote_counts[path]
        causes.add(cause := run_process(path, vote_count := generator.randrange(3)))
        assert cause is (None if vote_counts[path] == last_count else DistrustCause.WITNESS_AHEAD)
        vote_counts[path] = last_count + vote_count
    assert len(causes) == 2


def test_backup_from_before_the_witness_cannot_be_confirmed(data_path):
    remove_markers(data_path)
    disk = LocalDisk(data_path.with_name("unused"), vote_witness_path=data_path.with_name("witness"))
    for _ in range(2):
        with pytest.raises(RequestError, match="known to have lost votes"):
            confirm_data_directory(disk, STUDY.genesis, STUDY.keys[0], secrets.token_bytes, accepts_vote_loss=True)


def test_only_one_of_two_running_copies_votes(data_path):
    copy_path = shutil.copytree(data_path, data_path.with_name("copy"))
    with contextlib.closing(Process(data_path)) as process:
        run_process(copy_path, 1)
        with pytest.raises(RestartRequiredError, match="another copy has voted"):
            process.cast_vote()
    # Both databases now have the same sequence.
    assert (run_process(data_path), run_process(copy_path)) == (DistrustCause.WITNESS_AHEAD, None)


def test_start_completes_a_vote_that_did_not_reach_the_witness(data_path, monkeypatch):
    copy_path = shutil.copytree(data_path, data_path.with_name("copy"))
    with contextlib.closing(Process(data_path)) as process, monkeypatch.context() as patches:
        patches.setattr(Path, "rename", raise_io_error)
        with pytest.raises(OSError):
            process.cast_vote()
    assert (run_process(data_path), run_process(copy_path)) == (None, DistrustCause.WITNESS_AHEAD)


def test_rename_that_reports_a_false_error_loses_no_state(data_path, monkeypatch):
    rename = Path.rename
    with contextlib.closing(Process(data_path)) as process:
        with monkeypatch.context() as patches, pytest.raises(OSError):
            patches.setattr(Path, "rename", lambda *paths: raise_io_error(rename(*paths)))
            process.cast_vote()
        process.cast_vote()
    assert run_process(data_path) is None


def test_unmounted_witness_stops_the_start_and_loses_no_state(data_path):
    witness_path = data_path.with_name("witness")
    unmounted_path = witness_path.rename(data_path.with_name("unmounted"))
    with pytest.raises(SwarmLedgerError, match="no directory"):
        run_process(data_path)
    witness_path.mkdir()
    with pytest.raises(SwarmLedgerError, match="lacks this site's record"):
        run_process(data_path)
    unmounted_path.rename(witness_path)
    assert run_process(data_path) is None


@pytest.mark.parametrize("witness_name", [None, "other"])
def test_former_witness_confirms_no_backup(data_path, witness_name):
    data_path.with_name("other").mkdir()
    backup_path = shutil.copytree(data_path, data_path.with_name("backup"))
    assert run_process(data_path, 1, witness_name=witness_name) is DistrustCause.UNCONFIRMED
    with pytest.raises(SwarmLedgerError, match="lacks this site's record"):
        run_process(backup_path)


def test_witness_that_returns_after_an_outage_shows_no_loss_and_confirms_no_backup(data_path):
    backup_path = shutil.copytree(data_path, data_path.with_name("backup"))
    unmounted_path = data_path.with_name("witness").rename(data_path.with_name("unmounted"))
    for _ in range(2):
        assert run_process(data_path, 1, witness_name=None) is DistrustCause.UNCONFIRMED
    unmounted_path.rename(data_path.with_name("witness"))
    assert [run_process(data_path, 1) for _ in range(2)] == [DistrustCause.UNCONFIRMED, None]
    assert run_process(backup_path) is DistrustCause.WITNESS_AHEAD


def test_witness_can_be_moved(data_path):
    data_path.with_name("witness").rename(data_path.with_name("other"))
    assert run_process(data_path, 1, witness_name="other") is None


def test_interrupted_creation_of_the_record_loses_no_state(data_path, monkeypatch):
    data_path.with_name("other").mkdir()
    with monkeypatch.context() as patches, pytest.raises(OSError):
        patches.setattr(WitnessDirectory, "create_record", raise_io_error)
        run_process(data_path, witness_name="other")
    assert [run_process(data_path, witness_name="other") for _ in range(2)] == [DistrustCause.UNCONFIRMED, None]
