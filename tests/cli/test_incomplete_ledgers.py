"""What the commands say about a damaged or forked ledger, and about rounds that repeat a model or were reweighted."""

import csv
import io
import json
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmledger.doctor.checks import inspect_site
from swarmledger.ledger.commands.records import Command, SetAddress
from swarmledger.ledger.entry import Ballot, Certificate, CommittedDecision, Decision
from swarmledger.ledger.genesis import format_genesis
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember
from swarmledger.ledger.segment import Fork, Segment
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.ledger.views import describe_entry
from swarmledger.site.audit import create_bundle, find_model_round
from swarmledger.site.bundle_file import write_bundle
from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from swarmledger.storage.data_directory import FORK_NAME, check_directory_markers
from swarmledger.storage.database import CorruptDatabaseError, Database
from swarmledger.storage.decisions import build_decision_values, read_decisions
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.history import load_history, store_snapshot
from swarmledger.storage.votes import read_voter, write_voter
from tests.cli.test_records import entries, finished_study  # noqa: F401
from tests.ledger.builders import Study

pytestmark = pytest.mark.usefixtures("entries")

AUDIT = "audit", "site", "--model", "model", "--output", "bundle.json"


def open_database():
    return closing(Database(LocalDisk(Path("site/data"))))


def damage_entry(round_number, *, has_snapshot):
    if has_snapshot:
        with open_database() as database:
            store_snapshot(database, load_history(database, Site(Path("site")).read_genesis()))
    with closing(sqlite3.connect("site/data/ledger.sqlite3", isolation_level=None)) as connection:
        connection.execute("UPDATE entries SET content = zeroblob(100) WHERE round = ?", (round_number,))


def check_bundle_is_incomplete(cli, known_round):
    summary = cli.get_json("verify", "--bundle", "bundle.json")
    assert summary["unknown_after_round"] == known_round and "reverted_by" not in summary
    assert f"after round {known_round} are unknown" in cli.get_output("verify", "--bundle", "bundle.json")


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_log_and_audit_use_the_entries_before_the_damage_and_report_it(cli, has_snapshot):
    cli.get_output("export", "site", "--round", 2, "--output", "model")
    damage_entry(4, has_snapshot=has_snapshot)
    exit_code, stdout, stderr = cli.invoke("log", "site", "--json")
    assert (exit_code, len(json.loads(stdout)["entries"])) == (1, 4) and "entry 4 fails its checksum" in stderr
    assert {row["round"] for row in csv.DictReader(io.StringIO(cli.invoke("log", "site", "--csv")[1]))} == set("0123")
    exit_code, _, stderr = cli.invoke(*AUDIT)
    assert exit_code == 0 and "entry 4 fails its checksum" in stderr
    check_bundle_is_incomplete(cli, 3)


def test_commands_report_a_fork_and_audit_certifies_no_branch(cli):
    with open_database() as database:
        database.write({FORK_NAME: Fork((4, 0), (bytes(32), b"1" * 32), Segment(()))})
    Path("study.toml").write_text('name = "successor"')
    successor = "genesis", "study.toml", "site/member.json", "--output", "genesis.json", "--allow-setting-changes"
    for arguments in (
        ("log", "site"),
        ("inspect", "site"),
        (*successor, "--continue-from", "site", "--round", 4),
        ("export", "site", "--round", 4, "--output", "model"),
    ):
        exit_code, _, stderr = cli.invoke(*arguments)
        assert exit_code == 0 and "round 4 has two certificates" in stderr
    assert "round 4 has two certificates" in cli.get_error(*AUDIT) and not Path("bundle.json").exists()
    cli.invoke("export", "site", "--round", 3, "--output", "model")
    assert cli.invoke(*AUDIT)[0] == 0
    check_bundle_is_incomplete(cli, 3)


def test_truncated_database_keeps_the_notice_of_a_fork(cli):
    with open_database() as database:
        database.write({FORK_NAME: Fork((3, 0), (bytes(32), b"1" * 32), Segment(()))})
        database.write({"padding": bytes(20_000)})
    path = Path("site/data/ledger.sqlite3")
    path.write_bytes(path.read_bytes()[:-4096])
    exit_code, _, stderr = cli.invoke("export", "site", "--round", 3, "--output", "model")
    assert exit_code == 0 and "round 3 has two certificates" in stderr


def test_empty_study_id_matches_no_bundle(cli):
    cli.get_output("export", "site", "--output", "model")
    cli.get_output(*AUDIT)
    assert "not the expected study" in cli.get_error("verify", "--bundle", "bundle.json", "--study-id", "")


def test_doctor_of_a_stopped_site_dials_the_announced_address():
    site = Site(Path("site"))
    key = next(founder.key for founder in site.read_genesis().founders if founder.key != site.read_public_key())
    with open_database() as database:
        history, stored = load_history(database, site.read_genesis()), read_decisions(database)
        for committed in stored:
            history.append_decision(committed.decision)
        commands = (Command(key, b"", 1, SetAddress("moved.invalid:7400")),)
        decision = Decision(*history.state.position, history.state.head_hash, commands=commands)
        committed = CommittedDecision(decision, Certificate(Ballot(1, key, b""), ()))
        database.write(build_decision_values(stored, [*stored, committed]))
    addresses = {target.fingerprint: target.address for target in inspect_site(site, [], 1).targets}
    assert addresses[format_fingerprint(key)] == "moved.invalid:7400"


def write_site(cli, study, create_entries):
    """Store the entries that `create_entries` yields, each after the previous one is committed."""
    cli.get_output("init", "written", "--name", "site-0", "--address", "127.0.0.1:7400")
    site = Site(Path("written"))
    site.genesis_path.write_text(json.dumps(format_genesis(study.genesis)))
    with closing(Database(LocalDisk(site.data_path))) as database:
        for entry in create_entries():
            database.write({}, [study.certify_entry(entry)])
            study.commit_entry(entry)
    return site


def test_audit_prefers_the_round_that_reproduced_a_reverted_model(cli):
    study = Study()

    def create_entries():
        for _ in range(2):
            yield study.create_entry([study.create_update(0)])
        yield study.create_revert(1)
        yield replace(study.create_entry([study.create_update(1)]), model_hash=study.history.model_hashes[2])

    with SiteReader(write_site(cli, study, create_entries)) as reader:
        summary = create_bundle(reader, find_model_round(reader, study.state.model_hash)).summary
    assert (summary["round"], summary["reverted_by"]) == (4, None)


def audit_newest_model(cli, study, create_entries):
    with SiteReader(write_site(cli, study, create_entries)) as reader:
        bundle = create_bundle(reader, find_model_round(reader, study.state.model_hash))
        write_bundle(Path("bundle.json"), bundle, reader.iterate_encoded_entries(bundle.summary["last_round"]))
    scores = cli.get_json("verify", "--bundle", "bundle.json")["evaluations"]
    return {item["member"]: item["metrics"]["auc"] for item in scores}


@pytest.mark.parametrize("has_leaver", [False, True])
def test_audit_of_a_reproduced_model_has_the_scores_of_its_reverted_round(cli, has_leaver):
    study = Study()

    def create_entries():
        for _ in range(2):
            yield study.create_entry([study.create_update(0)])
        entry = study.create_entry([study.create_update(0, base_model_metrics={"auc": 0.1})])
        yield replace(entry, evaluations=(study.create_evaluation(2, 2, auc=0.2),))
        yield study.create_revert(1)
        if has_leaver:
            proposal = study.create_proposal(RemoveMember("site-2", study.keys[2]))
            yield study.create_entry(proposals=[proposal], approvers=[0, 1])
        yield replace(study.create_entry([study.create_update(1)]), model_hash=study.history.model_hashes[2])

    assert audit_newest_model(cli, study, create_entries) == {"site-0": 0.1, "site-2": 0.2}


def test_audit_omits_the_corrected_score_of_a_renamed_site(cli):
    study = Study()

    def create_entries():
        for _ in range(2):
            yield study.create_entry([study.create_update(1)])
        yield replace(study.create_revert(1), evaluations=(study.create_evaluation(0, 2, auc=0.1),))
        for change in (
            ReplaceMember("site-0", study.keys[0], replace(study.records[5], name="site-0")),
            RemoveMember("site-0", study.keys[5]),
            AddMember(study.records[5]),
        ):
            yield study.create_entry(proposals=[study.create_proposal(change)], approvers=[1, 2])
        entry, correction = study.create_entry([study.create_update(1)]), study.create_evaluation(5, 2, auc=0.9)
        yield replace(entry, model_hash=study.history.model_hashes[2], evaluations=(correction,))

    assert audit_newest_model(cli, study, create_entries) == {"site-5": 0.9}


@pytest.mark.parametrize(("format_version", "expected_name"), [(4, "site-0"), (5, "site-5")])
def test_audit_continues_to_the_entry_that_links_two_scoring_keys(cli, format_version, expected_name):
    """Format 4 links the keys when the second takes the name of the first, and format 5 at its first admission."""
    study = Study(format_version=format_version)
    replacement = ReplaceMember("site-0", study.keys[0], study.records[5], study.keys[0] if format_version > 4 else b"")

    def create_entries():
        yield study.create_entry([study.create_update(1)])
        for change, evaluations in (
            (replacement, (study.create_evaluation(0, 1, auc=0.99),)),
            (RemoveMember("site-5", study.keys[5]), ()),
            (AddMember(replace(study.records[5], name="site-0")), ()),
        ):
            entry = study.create_entry(proposals=[study.create_proposal(change)], approvers=[1, 2])
            yield replace(entry, evaluations=evaluations)
        yield replace(study.create_entry(), evaluations=(study.create_evaluation(5, 1, 2, auc=0.1),))

    versioned_entries = (replace(entry, format_version=format_version) for entry in create_entries())
    assert audit_newest_model(cli, study, lambda: versioned_entries) == {expected_name: 0.1}


def test_audit_and_csv_state_the_reported_count_of_a_reweighted_update(cli):
    study = Study()
    update = study.create_update(0, sample_count=800, reported_sample_count=100)
    site = write_site(cli, study, lambda: [study.create_entry([update])])
    with SiteReader(site) as reader:
        assert create_bundle(reader, 1).summary["contributors"][0]["last_sample_count"] == 100
    rows = csv.DictReader(io.StringIO(cli.get_unconfirmed_csv(site.path)))
    assert {row["sample_count"] for row in rows} == {"", "100"}


def test_admission_of_a_learner_changes_no_earlier_description():
    study = Study()
    committed = study.certify_entry(replace(study.create_entry(), awaited_keys=(study.keys[1], study.keys[3])))
    study.commit_entry(committed.entry)
    study.commit_change(AddMember(study.records[3]))
    expected = ["site-1", format_fingerprint(study.keys[3])]
    assert describe_entry(study.history, committed)["deadline_extended_for"] == expected


def test_bit_flip_in_a_page_header_hides_no_entry_without_an_error(cli):
    study = Study()
    site = write_site(cli, study, lambda: (study.create_entry([study.create_update(0)]) for _ in range(12)))
    path = site.data_path / "ledger.sqlite3"
    content, hiding_count = path.read_bytes(), 0
    # The second page is the root of the entries, and its header ends with the number of their last page.
    assert content[4096] == 5
    last_page_offset = 4096 * (int.from_bytes(content[4104:4108]) - 1)
    for offset in (*range(4096, 4108), *range(last_page_offset, last_page_offset + 8)):
        for bit_index in range(8):
            path.write_bytes(content[:offset] + bytes([content[offset] ^ 1 << bit_index]) + content[offset + 1 :])
            with SiteReader(site) as reader:
                hiding_count += reader.committed_round < 12
                assert reader.committed_round == 12 or reader.database_error, (offset, bit_index)
                if reader.committed_round == 12:
                    continue
            # A peer's start runs this check.
            disk = LocalDisk(site.data_path, read_only=True)
            with pytest.raises(CorruptDatabaseError), closing(Database(disk, read_only=True)) as database:
                database.check_integrity()
    assert hiding_count


def test_bit_flip_in_the_schema_is_damage(cli):
    study = Study()
    site = write_site(cli, study, lambda: (study.create_entry([study.create_update(0)]) for _ in range(2)))
    path = site.data_path / "ledger.sqlite3"
    path.write_bytes(path.read_bytes().replace(b"INTEGER PRIMARY", b"INTEGER QRIMARY"))
    with SiteReader(site) as reader:
        assert "the definition of a table is damaged" in reader.database_error
    # A peer's start runs this check.
    with pytest.raises(CorruptDatabaseError), closing(Database(LocalDisk(site.data_path))) as database:
        database.check_integrity()


def damage_log_of_a_vote():
    """Store a vote and its marker, and then flip a bit in the only transaction of the write-ahead log."""
    with closing(sqlite3.connect("site/data/ledger.sqlite3")) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    disk = LocalDisk(Path("site/data"))
    with closing(Database(disk)) as database:
        check_directory_markers(disk, database)
        voter = read_voter(database)
        write_voter(disk, database, replace(voter, sequence=voter.sequence + 1))
        contents = {path: bytearray(path.read_bytes()) for path in Path("site/data").glob("ledger.sqlite3*")}
    contents[Path("site/data/ledger.sqlite3-wal")][2000] ^= 1
    for path, content in contents.items():
        path.write_bytes(content)


@pytest.mark.parametrize(
    ("has_index", "cause"), [(False, "lacks later votes of this site"), (True, "hides committed transactions")]
)
def test_successor_needs_the_votes_that_a_damaged_log_hides(cli, has_index, cause):
    damage_log_of_a_vote()
    if not has_index:
        Path("site/data/ledger.sqlite3-shm").unlink()
    Path("study.toml").write_text('name = "successor"\n')
    cli.get_output("init", "founder", "--name", "founder", "--address", "127.0.0.1:7400")
    arguments = "genesis", "study.toml", "founder/member.json", "--continue-from", "site", "--round", 4
    error = cli.get_error(*arguments, "--output", "genesis.json")
    assert f"{cause}, so the settings after round 5 are unknown" in error


def test_verify_fails_on_a_damaged_log(cli):
    damage_log_of_a_vote()
    assert cli.invoke("verify", "site")[0] == 1


def test_damaged_write_version_is_damage(cli):
    site = write_site(cli, Study(), tuple)
    path = site.data_path / "ledger.sqlite3"
    content = bytearray(path.read_bytes())
    content[18] ^= 4
    path.write_bytes(content)
    with SiteReader(site) as reader:
        assert reader.database_error is not None
