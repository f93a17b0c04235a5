"""The commands that read the disk, on the directories that a real study left."""

import base64
import hashlib
import json
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
import safetensors.numpy

from swarmledger.consensus.acceptor import VoterState
from swarmledger.ledger.encoding import hash_value
from swarmledger.site.directory import Site
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.votes import write_voter
from tests.support.cluster import Cluster, create_weights, wait_until

LAST_ROUND = 5


@pytest.fixture(scope="module")
def finished_study(tmp_path_factory):
    """Return a site that was killed after the last round, and the entries that its API served."""
    settings = {"max_rounds": LAST_ROUND, "min_updates": 3, "close_early": True, "retention": {"keep_last": 4}}
    with closing(Cluster(tmp_path_factory.mktemp("study"), 3, **settings)) as cluster:
        cluster.start()
        cluster.start_trainers()
        cluster.wait_for_round(LAST_ROUND)
        entries = cluster.assert_agreement([cluster[0]])
        expected_hashes = {entry["model_hash"] for entry in entries[-4:]}
        wait_until(lambda: {path.stem for path in cluster[0].path.glob("data/models/*")} == expected_hashes)
    return cluster[0].path, entries


@pytest.fixture
def entries(finished_study, cli):
    """Copy the site to ./site, and return its entries."""
    shutil.copytree(finished_study[0], "site")
    return finished_study[1]


def hash_file(path):
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def hash_site_files():
    """SQLite rebuilds the -shm file, an index of its log, for any reader."""
    return {path: hash_file(path) for path in Path("site").rglob("*") if path.is_file() and "-shm" not in path.name}


def test_reading_commands_report_the_ledger_and_change_nothing(cli, entries):
    expected_files = hash_site_files()
    assert cli.get_json("log", "site")["entries"] == entries
    assert cli.get_json("log", "site", "--last", 2)["entries"] == entries[-2:]
    for line, entry in zip(cli.get_output("log", "site").splitlines()[1:], entries, strict=True):
        assert entry["model_hash"] in line
    cli.get_output("export", "site", "--output", "model")
    assert hash_file("model") == entries[-1]["model_hash"]
    cli.get_output("export", "site", "--round", 3, "--output", "model")
    assert hash_file("model") == entries[3]["model_hash"]
    assert cli.get_json("verify", "site")["verified_model_count"] == 4
    result = cli.get_json("inspect", "site")
    assert (result["committed_round"], result["accepted"], result["data_directory"]) == (LAST_ROUND, None, "copy")
    assert result["model_hashes"] == sorted(entry["model_hash"] for entry in entries[-4:])
    assert hash_site_files() == expected_files


@pytest.mark.parametrize(("mode", "select"), [("max", max), ("min", min)])
def test_best_round_is_the_one_that_the_next_round_measured(cli, entries, mode, select):
    scores = {entry["round"] - 1: entry["updates"][0]["base_model_metrics"]["mean"] for entry in entries[1:]}
    result = cli.get_json("log", "site", "--best", "mean", "--mode", mode)
    assert result["better_pruned_round"] == (best_round if (best_round := select(scores, key=scores.get)) < 2 else None)
    assert result["round"] == result["best_retained_round"] == select([2, 3, 4], key=scores.get)
    assert "the recorded ones are mean" in cli.get_error("log", "site", "--best", "loss", "--mode", mode)


def test_export_explains_a_missing_model(cli, entries):
    assert "pruned" in cli.get_error("export", "site", "--round", 1, "--output", "model")
    assert "not committed" in cli.get_error("export", "site", "--round", LAST_ROUND + 1, "--output", "model")
    assert "belongs to the site" in cli.get_error("export", "site", "--output", "site/identity.key")
    Path(f"site/data/models/{entries[-1]['model_hash']}.safetensors").unlink()
    assert f"the newest one is of round {LAST_ROUND - 1}" in cli.get_error("export", "site", "--output", "model")
    assert cli.get_json("verify", "site")["missing_model_rounds"] == [LAST_ROUND]
    assert [path.name for path in Path().iterdir()] == ["site"]


@pytest.mark.parametrize("max_shard_gb", [1e-9, 1e-6, 5])
def test_shards_have_the_tensors_of_the_exported_file(cli, entries, max_shard_gb):
    cli.get_output("export", "site", "--output", "model")
    cli.get_output("export", "site", "--output", "shards", "--max-shard-gb", max_shard_gb)
    expected = safetensors.numpy.load_file("model")
    weight_map = json.loads(Path("shards/model.safetensors.index.json").read_text())["weight_map"]
    shards = {path.name: safetensors.numpy.load_file(path) for path in Path("shards").glob("*.safetensors")}
    assert {name: shard_name for shard_name, tensors in shards.items() for name in tensors} == weight_map
    assert {name: shards[shard_name][name].tolist() for name, shard_name in weight_map.items()} == {
        name: array.tolist() for name, array in expected.items()
    }
    for tensors in shards.values():
        sizes = [array.nbytes for array in tensors.values() if array.size]
        assert len(sizes) == 1 or sum(sizes) <= max_shard_gb * 1e9
    assert len(shards) == 1 if max_shard_gb == 5 else len(shards) > 1
    assert cli.get_json("audit", "site", "--model", "shards", "--output", "bundle")["round"] == LAST_ROUND
    assert "already exists" in cli.get_error("export", "site", "--output", "model", "--max-shard-gb", 1)


def test_corrupt_model_is_never_exported_or_listed(cli, entries):
    model_hash = entries[-1]["model_hash"]
    with open(f"site/data/models/{model_hash}.safetensors", "r+b") as file:
        file.seek(5000)
        file.write(b"corruption")
    Path("model").write_bytes(b"previous")
    assert "corrupt" in cli.get_error("export", "site", "--output", "model")
    assert Path("model").read_bytes() == b"previous"
    assert "corrupt" in cli.get_error("export", "site", "--output", "shards", "--max-shard-gb", 1e-6)
    assert sorted(path.name for path in Path().iterdir()) == ["model", "site"]
    assert model_hash in cli.get_error("verify", "site")
    result = cli.get_json("inspect", "site")
    assert result["corrupt_model_hashes"] == [model_hash]
    assert model_hash not in result["model_hashes"]


def test_corrupt_entry_leaves_the_earlier_rounds_readable(cli, entries):
    with closing(sqlite3.connect("site/data/ledger.sqlite3", isolation_level=None)) as connection:
        connection.execute("UPDATE entries SET content = zeroblob(100) WHERE round = 4")
    for arguments in (["verify"], ["log"], ["export", "--output", "model"]):
        assert "entry 4 fails its checksum" in cli.get_error(*arguments, "site")
    result = cli.get_json("inspect", "site")
    assert (result["committed_round"], result["data_directory"]) == (3, "corrupt")
    cli.get_output("export", "site", "--round", 3, "--output", "model")
    assert hash_file("model") == entries[3]["model_hash"]


def test_overwritten_database_is_reported(cli, entries):
    for path in Path("site/data").glob("ledger.sqlite3*"):
        path.write_bytes(b"x" * 8192)
    assert "corrupt" in cli.get_error("verify", "site")
    assert cli.get_json("inspect", "site")["data_directory"] == "corrupt"


def test_verify_finds_a_forged_vote_with_a_valid_checksum(cli, entries):
    with closing(Database(LocalDisk(Path("site/data")))) as database:
        (committed,) = database.read_entries(2, 2)
        (index, _), *other_votes = committed.certificate.votes
        certificate = msgspec.structs.replace(committed.certificate, votes=((index, bytes(64)), *other_votes))
        database.write({}, [msgspec.structs.replace(committed, certificate=certificate)])
    assert "round 2 is invalid: the certificate has an invalid signature" in cli.get_error("verify", "site")


def test_inspect_shows_a_vote_without_a_certificate(cli, entries):
    disk = LocalDisk(Path("site/data"))
    site = Site(Path("site"))
    disk.open_marker(site.read_public_key(), hash_value(site.read_genesis()))
    with closing(Database(disk)) as database:
        (committed,) = database.read_entries(LAST_ROUND, LAST_ROUND)
        write_voter(disk, database, VoterState(bytes(16), round=LAST_ROUND, accepted_entry=committed.entry))
    with closing(disk.connect_database()) as connection:
        connection.execute("DELETE FROM entries WHERE round = ?", [LAST_ROUND])
    result = cli.get_json("inspect", "site")
    assert result["committed_round"] == LAST_ROUND - 1
    assert result["accepted"] == {field: entries[-1][field] for field in ("round", "entry_hash", "model_hash")}
    assert "--model-hash" in cli.get_error("export", "site", "--round", LAST_ROUND, "--output", "model")
    cli.get_output("export", "site", "--model-hash", entries[-1]["model_hash"], "--output", "model")
    assert hash_file("model") == entries[-1]["model_hash"]
    assert "has no model with the hash" in cli.get_error("export", "site", "--model-hash", "", "--output", "model")


@pytest.mark.parametrize("is_deleted", [False, True])
def test_backup_without_a_ledger_fails_verification(cli, entries, is_deleted):
    for path in Path("site/data").glob("ledger.sqlite3*"):
        path.unlink()
    if not is_deleted:
        Path("site/data/ledger.sqlite3").touch()
    assert "has no ledger" in cli.get_error("verify", "site")


def test_site_without_a_ledger_does_not_pass_for_a_study_at_round_0(cli, entries):
    for path in Path("site/data").glob("ledger.sqlite3*"):
        path.unlink()
    for arguments in (("log", "site"), ("study", "show", "site"), ("export", "site", "--output", "model")):
        exit_code, _, stderr = cli.invoke(*arguments)
        assert exit_code == 1 and "has no ledger" in stderr


@pytest.mark.parametrize("output_path", ["site/local-tensors-0-0.safetensors", "link"])
def test_export_keeps_local_tensors(cli, entries, output_path):
    (path := Path("site/local-tensors-0-0.safetensors")).write_bytes(b"trained")
    Path("link").symlink_to(path)
    assert "local tensors" in cli.get_error("export", "site", "--output", output_path)
    assert path.read_bytes() == b"trained"


def test_truncated_database_keeps_its_first_entries_readable(cli, entries):
    with closing(Database(LocalDisk(Path("site/data")))) as database:
        database.write({"padding": bytes(20_000)})
    path = Path("site/data/ledger.sqlite3")
    path.write_bytes(path.read_bytes()[:-4096])
    cli.get_output("export", "site", "--round", 3, "--output", "model")
    assert hash_file("model") == entries[3]["model_hash"]
    assert "corrupt" in cli.get_error("verify", "site")


def test_model_that_is_pruned_during_verification_is_not_missing(cli, entries, monkeypatch):
    with closing(Database(LocalDisk(Path("site/data")))) as database:
        last_entries = database.read_entries(LAST_ROUND, LAST_ROUND)
    with closing(sqlite3.connect("site/data/ledger.sqlite3", isolation_level=None)) as connection:
        connection.execute("DELETE FROM entries WHERE round = ?", [LAST_ROUND])
    Path("site/data/last-commit").unlink()

    def commit_last_round(reader, advance):
        with closing(Database(LocalDisk(Path("site/data")))) as database:
            database.write({}, last_entries)

    assert cli.get_json("verify", "site")["missing_model_rounds"] == [LAST_ROUND - 4]
    monkeypatch.setattr("swarmledger.cli.verification.verify_ledger", commit_last_round)
    assert cli.get_json("verify", "site")["missing_model_rounds"] == []


def test_export_writes_the_target_of_a_symbolic_link(cli, entries):
    Path("target").write_bytes(b"previous")
    Path("link").symlink_to("target")
    cli.get_output("export", "site", "--output", "link")
    assert Path("link").is_symlink()
    assert hash_file("target") == entries[-1]["model_hash"]


def test_deleted_data_directory_is_reported_and_not_created(cli, entries):
    shutil.rmtree("site/data")
    result = cli.get_json("inspect", "site")
    assert (result["committed_round"], result["model_hashes"], result["data_directory"]) == (0, [], "empty")
    assert "holds no model" in cli.get_error("verify", "site")
    assert "it has no model" in cli.get_error("export", "site", "--round", 0, "--output", "model")
    assert not Path("site/data").exists()


def test_audit_bundle_verifies_without_the_site(cli, entries):
    cli.get_output("export", "site", "--round", 3, "--output", "model")
    safetensors.numpy.save_file(safetensors.numpy.load_file("model"), "model", metadata={"note": "saved again"})
    safetensors.numpy.save_file(create_weights(8), "other")
    cli.get_output("audit", "site", "--model", "model", "--output", "bundle.json")
    assert "no round" in cli.get_error("audit", "site", "--model", "other", "--output", "other.json")
    shutil.rmtree("site")
    verify = "verify", "--bundle", "bundle.json"
    result = cli.get_json(*verify, "--model", "model", "--study-id", entries[0]["entry_hash"])
    assert result["entry"] == entries[3]
    counts = {contributor["member"]: contributor["update_count"] for contributor in result["contributors"]}
    assert counts == dict.fromkeys(entries[0]["members"], 3)
    assert "the bundle describes" in cli.get_error(*verify, "--model", "other")
    assert "not the expected study" in cli.get_error(*verify, "--study-id", "0" * 64)


def flip_entry_bit(bundle):
    content = bytearray(base64.b64decode(bundle["entries"][1]))
    content[20] ^= 1
    bundle["entries"][1] = base64.b64encode(content).decode()


@pytest.mark.parametrize(
    ("modify_bundle", "message"),
    [
        (lambda bundle: bundle["summary"]["contributors"].pop(), "'contributors' differs"),
        (lambda bundle: bundle["summary"].update(approved_by="regulator"), "'approved_by' differs"),
        (lambda bundle: bundle["entries"].pop(), "'round' differs"),
        (lambda bundle: bundle["entries"].append("AAAA"), "malformed"),
        (lambda bundle: bundle["genesis"]["founders"][0].update(name="other"), "round 1 is invalid"),
        (flip_entry_bit, "round 2 is invalid"),
    ],
)
def test_edited_bundle_is_refused(cli, entries, modify_bundle, message):
    cli.get_output("export", "site", "--output", "model")
    cli.get_output("audit", "site", "--model", "model", "--output", "bundle.json")
    bundle = json.loads(Path("bundle.json").read_bytes())
    modify_bundle(bundle)
    Path("bundle.json").write_text(json.dumps(bundle))
    assert message in cli.get_error("verify", "--bundle", "bundle.json")


def test_successor_study_records_its_predecessor(cli, entries):
    Path("study.toml").write_text('name = "successor"')
    cli.get_output("init", "new", "--name", "new", "--address", "127.0.0.1:7400")
    cli.get_output("export", "site", "--round", 4, "--output", "model")
    genesis = "genesis", "study.toml", "new/member.json", "--output", "genesis.json", "--continue-from", "site"
    assert "min_updates from 3 to 1" in cli.get_error(*genesis, "--round", 4)
    genesis += ("--allow-setting-changes",)
    assert "not the model of round 3" in cli.get_error(*genesis, "--round", 3, "--model", "model")
    assert cli.get_json(*genesis, "--round", 4)["model_hash"] == entries[4]["model_hash"]
    expected = {"study_id": entries[0]["entry_hash"], "round": 4, "entry_hash": entries[4]["entry_hash"]}
    assert json.loads(Path("genesis.json").read_bytes())["predecessor"] == expected
    cli.get_output("join", "new", "genesis.json", "--model", "model")
    cli.get_output("verify", "new")


def test_successor_of_a_damaged_ledger_needs_a_statement_about_its_settings(cli, entries):
    Path("study.toml").write_text('name = "successor"\nmin_updates = 3')
    members = [f"{name}/member.json" for name in "abc"]
    for index, name in enumerate("abc"):
        cli.get_output("init", name, "--name", name, "--address", f"127.0.0.1:{7400 + index}")
    with closing(sqlite3.connect("site/data/ledger.sqlite3", isolation_level=None)) as connection:
        connection.execute("UPDATE entries SET content = zeroblob(100) WHERE round = 4")
    genesis = "genesis", "study.toml", *members, "--output", "genesis.json", "--continue-from", "site", "--round", 3
    assert "the settings after round 3 are unknown" in cli.get_error(*genesis)
    assert "unknown after round 3" in cli.get_json(*genesis, "--allow-setting-changes")["changed_settings"][-1]


def test_export_does_not_replace_the_local_tensors_of_an_earlier_round(cli, entries):
    (path := Path("site/local-tensor-history/1.safetensors")).parent.mkdir()
    path.write_bytes(b"trained")
    assert "belong to a site's local tensors" in cli.get_error("export", "site", "--output", path)
    assert path.read_bytes() == b"trained"
