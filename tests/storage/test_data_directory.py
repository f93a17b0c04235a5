import contextlib
import os
import random
import secrets
import shutil
import sqlite3

import pytest

from swarmledger.consensus.recovery import DistrustCause
from swarmledger.errors import SwarmLedgerError
from swarmledger.storage.data_directory import initialize_data_directory, open_data_directory
from swarmledger.storage.database import APPLICATION_ID_BASE, Database
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from tests.ledger.builders import Study

ROUND_COUNT = 20


@pytest.fixture
def data_path(tmp_path):
    return tmp_path / "data"


@pytest.fixture
def study(data_path):
    """A study whose entries are stored in `data_path`, which existed before, as a mount point does."""
    study = Study()
    data_path.mkdir(0o755)
    initialize_data_directory(LocalDisk(data_path), study.keys[0], study.records[0].incarnation)
    with contextlib.closing(Database(LocalDisk(data_path))) as database:
        for _ in range(ROUND_COUNT):
            entry = study.create_entry([study.create_update(1)])
            database.write({}, [study.certify_entry(entry)])
            study.commit_entry(entry)
    return study


def load_state(path, study, **options):
    stored = open_data_directory(LocalDisk(path), study.genesis, study.keys[0], secrets.token_bytes, **options)
    stored.database.close()
    return stored


def is_trusted(study, stored):
    return study.state.is_trusted(study.keys[0], stored.voter.incarnation)


def test_only_the_original_directory_stays_trusted(study, data_path, tmp_path):
    copy = load_state(shutil.copytree(data_path, tmp_path / "copy"), study)
    assert (copy.distrust_cause, copy.voter.has_lost_state) == (DistrustCause.COPIED, False)
    empty = load_state(tmp_path / "empty", study)
    assert (empty.distrust_cause, empty.voter.has_lost_state) == (DistrustCause.EMPTY, True)
    original = load_state(data_path, study)
    assert original.history.state.entry_hash == study.state.entry_hash
    restored = load_state(data_path, study, is_restored=True)
    assert [is_trusted(study, stored) for stored in (original, copy, empty, restored)] == [True, False, False, False]
    assert load_state(data_path, study).voter == restored.voter


def test_bit_flip_in_the_database_is_detected_or_harmless(study, data_path, tmp_path):
    expected_voter, generator, causes = load_state(data_path, study).voter, random.Random(0), set()
    for index in range(40):
        path = shutil.copytree(data_path, tmp_path / str(index), ignore=shutil.ignore_patterns("reserve"))
        content = bytearray((path / DATABASE_NAME).read_bytes())
        content[generator.randrange(100, len(content))] ^= 1 << generator.randrange(8)
        (path / DATABASE_NAME).write_bytes(content)
        stored = load_state(path, study)
        causes.add(stored.distrust_cause)
        if stored.distrust_cause is DistrustCause.CORRUPT:
            assert stored.voter.has_lost_state
            assert (path / f"corrupt-{DATABASE_NAME}").exists()
        else:
            assert stored.history.state.entry_hash == study.state.entry_hash
            assert stored.voter.sequence == expected_voter.sequence
        shutil.rmtree(path)
    assert causes == {DistrustCause.CORRUPT, DistrustCause.COPIED}


def test_directory_of_another_study_or_a_later_format_is_refused_and_kept(study, data_path):
    load_state(data_path, study)
    with pytest.raises(SwarmLedgerError, match="belongs to the study"):
        load_state(data_path, Study(name="other-study"))
    with contextlib.closing(sqlite3.connect(data_path / DATABASE_NAME)) as connection:
        connection.executescript(f"PRAGMA user_version = 7; PRAGMA application_id = {APPLICATION_ID_BASE + 7}")
    content = (data_path / DATABASE_NAME).read_bytes()
    with pytest.raises(SwarmLedgerError, match="format version 7"):
        load_state(data_path, study)
    assert (data_path / DATABASE_NAME).read_bytes() == content


@pytest.mark.parametrize(("read_only", "expected_version"), [(True, 1), (False, 5)])
def test_only_a_writer_raises_the_format_version(study, data_path, read_only, expected_version):
    with contextlib.closing(sqlite3.connect(data_path / DATABASE_NAME)) as connection:
        connection.execute("PRAGMA user_version = 1")
        Database(LocalDisk(data_path), read_only=read_only).close()
        assert connection.execute("PRAGMA user_version").fetchone() == (expected_version,)


def test_other_users_cannot_read_any_file(study, data_path):
    stored = open_data_directory(LocalDisk(data_path), study.genesis, study.keys[0], secrets.token_bytes)
    with contextlib.closing(stored.database):
        modes = {path.name: path.stat().st_mode & 0o777 for path in data_path.rglob("*") if path.is_file()}
    assert f"{DATABASE_NAME}-wal" in modes
    assert set(modes.values()) == {0o600}


def test_each_commit_syncs_the_log(data_path):
    with contextlib.closing(LocalDisk(data_path).connect_database()) as connection:
        assert connection.execute("SELECT * FROM pragma_journal_mode, pragma_synchronous").fetchone() == ("wal", 2)


def test_reader_sees_the_log_of_a_running_writer(data_path):
    with contextlib.closing(Database(LocalDisk(data_path))) as writer:
        writer.write({"name": 1})
        with contextlib.closing(Database(LocalDisk(data_path, read_only=True), read_only=True)) as reader:
            assert reader.read_value("name", int) == 1


def test_reader_creates_no_file_on_read_only_media(study, data_path, monkeypatch):
    # Permissions do not restrict root, so the result of the check is replaced.
    monkeypatch.setattr(os, "access", lambda path, mode: False)
    expected_paths = set(data_path.iterdir())
    with contextlib.closing(Database(LocalDisk(data_path, read_only=True), read_only=True)) as reader:
        assert len(list(reader.iterate_entries())) == ROUND_COUNT
        assert set(data_path.iterdir()) == expected_paths
