"""A history that is loaded from a snapshot equals one that was built from every entry."""

import contextlib
import random
import shutil
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from swarmledger import tuning
from swarmledger.ledger.encoding import LedgerError, encode_value
from swarmledger.ledger.governance import AddMember, RemoveMember, SetSettings
from swarmledger.ledger.history import History, Snapshot
from swarmledger.ledger.state import create_initial_state
from swarmledger.ledger.views import describe_entry, describe_evaluations
from swarmledger.site import entry_verification
from swarmledger.site.directory import Site
from swarmledger.storage.database import CorruptDatabaseError, Database
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.history import SNAPSHOT_NAME, load_history, load_snapshot
from tests.ledger.builders import Study

ROUND_COUNT = 40


@pytest.fixture(scope="module")
def ledger():
    """Return a study with scores, late evaluations, pruning and changes, and its entries."""
    study = Study(retention={"keep_last": 2, "keep_best": {"metric": "auc", "mode": "max"}})
    changes = {
        7: AddMember(study.records[3]),
        13: SetSettings({"compression": "int8", "retention.keep_every": 9}),
        22: RemoveMember("site-2", study.keys[2]),
    }
    generator, entries = random.Random(0), []
    for round_number in range(1, ROUND_COUNT + 1):
        indices = [study.keys.index(key) for key in study.state.members.keys]
        updates = [
            study.create_update(index, base_model_metrics={"auc": generator.random()})
            for index in indices
            if generator.random() < 0.7
        ]
        proposals = [study.create_proposal(changes[round_number])] if round_number in changes else []
        evaluation = study.create_evaluation(0, generator.randrange(round_number), round_number, auc=generator.random())
        entry = replace(study.create_entry(updates, proposals, indices if proposals else ()), evaluations=(evaluation,))
        entries.append(study.certify_entry(entry))
        study.commit_entry(entry)
    return study, entries


@pytest.fixture
def database(tmp_path, monkeypatch):
    monkeypatch.setattr(tuning, "CHECKPOINT_ROUND_COUNT", 3)
    monkeypatch.setattr(tuning, "MAX_UNSAVED_ROW_BYTES", 0)
    with contextlib.closing(Database(LocalDisk(tmp_path))) as database:
        yield database


def describe_history(history, entries):
    return (
        [describe_entry(history, committed) for committed in entries],
        [describe_evaluations(history, history.scoreboard, number) for number in range(len(entries) + 1)],
        history.scoreboard.compute_scores(history),
        history.retained.model_hashes,
        msgspec.msgpack.decode(history.encode_snapshot(), type=Snapshot),
    )


@pytest.mark.parametrize("restart_round", [3, 8, 15, 24, 39])
def test_restart_from_a_snapshot_gives_the_same_history(ledger, database, restart_round):
    study, entries = ledger
    database.write({}, entries[:restart_round])
    load_history(database, study.genesis)
    assert load_snapshot(database, study.genesis).state.round == restart_round // 3 * 3
    database.write({}, entries[restart_round:])
    assert describe_history(load_history(database, study.genesis), entries) == describe_history(study.history, entries)


def test_ledger_of_format_1_restarts_from_a_snapshot(database, tmp_path):
    site = Site(shutil.copytree(Path(__file__).with_name("format-1-site"), tmp_path / "site"))
    with contextlib.closing(Database(LocalDisk(site.data_path))) as source:
        database.write({}, entries := list(source.iterate_entries()))
    expected = History(genesis := site.read_genesis())
    for committed in entries:
        expected.append_entry(committed.entry)
    load_history(database, genesis)
    assert load_snapshot(database, genesis).state.round > 0
    assert describe_history(load_history(database, genesis), entries) == describe_history(expected, entries)


def store_format_3_ledger(database):
    """Return the history of a study whose best model was scored before the last two snapshots."""
    study = Study(format_version=3, retention={"keep_best": {"metric": "auc", "mode": "max"}})
    for round_number in range(1, 11):
        updates = [study.create_update(index, base_model_metrics={"auc": 1 / round_number}) for index in range(3)]
        entry = replace(study.create_entry(updates), format_version=3)
        database.write({}, [study.certify_entry(entry)])
        study.commit_entry(entry)
    load_history(database, study.genesis)
    return study.history


def test_snapshot_of_format_3_reads_the_scores_of_an_earlier_snapshot(database):
    expected = store_format_3_ledger(database)
    assert load_snapshot(database, expected.genesis).state.round == 9
    assert load_history(database, expected.genesis).retained.model_hashes == expected.retained.model_hashes


def test_snapshot_without_its_rows_is_rebuilt_from_the_entries(database, tmp_path):
    expected = store_format_3_ledger(database)
    with contextlib.closing(LocalDisk(tmp_path).connect_database()) as connection:
        assert connection.execute("DELETE FROM named_values WHERE name LIKE 'row/%'").rowcount
    assert load_history(database, expected.genesis).retained.model_hashes == expected.retained.model_hashes


def test_reader_moves_rows_out_of_memory_without_writing_to_the_database(ledger, database, tmp_path):
    study, entries = ledger
    database.write({}, entries)
    with contextlib.closing(Database(LocalDisk(tmp_path, read_only=True), read_only=True)) as reader:
        history = load_history(reader, study.genesis)
        assert len(history.rows.unsaved) <= 2
        assert describe_history(history, entries) == describe_history(study.history, entries)
    assert database.read_value(SNAPSHOT_NAME, bytes) is None


def test_snapshot_of_another_release_is_ignored(ledger, database):
    study, entries = ledger
    database.write({SNAPSHOT_NAME: encode_value({"unknown_field": 1})}, entries)
    assert describe_history(load_history(database, study.genesis), entries) == describe_history(study.history, entries)


def test_integrity_check_covers_the_entries_before_the_snapshot(ledger, database, tmp_path):
    study, entries = ledger
    database.write({}, entries)
    load_history(database, study.genesis)
    with contextlib.closing(LocalDisk(tmp_path).connect_database()) as connection:
        connection.execute("UPDATE entries SET content = zeroblob(100) WHERE round = 4")
    with pytest.raises(CorruptDatabaseError, match="entry 4 fails its checksum"):
        database.check_integrity()


def test_scores_of_a_range_equal_those_of_the_whole_ledger(ledger):
    scoreboard, history = ledger[0].history.scoreboard, ledger[0].history
    for round_number, expected in scoreboard.compute_scores(history).items():
        assert scoreboard.compute_scores(history, round_number, round_number) == {round_number: expected}


def test_worker_processes_report_the_first_invalid_round(ledger, monkeypatch):
    study, entries = ledger
    monkeypatch.setattr(entry_verification, "BATCH_BYTES", 3000)
    state, contents = create_initial_state(study.genesis), list(map(encode_value, entries))
    assert [committed for _, committed in entry_verification.verify_entries(state, contents)] == entries
    for index in (17, 20):
        contents[index] = encode_value(replace(entries[index], certificate=entries[index - 1].certificate))
    with pytest.raises(LedgerError, match="round 18 is invalid: the certificate has an invalid signature"):
        list(entry_verification.verify_entries(state, contents))
