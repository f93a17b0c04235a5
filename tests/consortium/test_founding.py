"""From the first key to running studies, on real peer processes."""

import fcntl
import shutil
import threading

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

import swarmledger
from harness.polling import wait_until
from harness.processes import run_command, run_json_command
from swarmledger.client.http import ApiConnection, HttpStatusError
from swarmledger.consortium.founding import Draft, is_same_request
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.settings import parse_settings
from tests.support.cluster import Cluster, PeerProcess, create_weights

pytestmark = pytest.mark.slow


def train_study(directory):
    client = swarmledger.Client(directory)
    for task in client.iter_tasks():
        task.submit(
            {
                name: np.asarray(values + task.config["fold"]).astype(values.dtype)
                for name, values in task.weights.items()
            },
            sample_count=10,
        )


def get_error(*arguments):
    result = run_command(*arguments, check=False)
    assert result.returncode and result.stderr.startswith("error: "), result
    return result.stderr


def test_five_folds_from_the_first_key(tmp_path):
    sites = Cluster(tmp_path)
    try:
        port, paths = sites.ports.reserve(6), [tmp_path / name for name in ("aachen", "bern", "cork")]
        for index, path in enumerate(paths):
            address = f"127.0.0.1:{port + 2 * index}" if index < 2 else None
            sites.initialize_site(path, path.name, address, f"127.0.0.1:{port + 2 * index + 1}")
        (tmp_path / "consortium.toml").write_text('name = "imaging"\n')
        member_paths = [path / "member.json" for path in paths]
        run_command(
            "genesis", tmp_path / "consortium.toml", *member_paths, "--consortium", "--output", sites.genesis_path
        )
        for path in paths:
            run_command("join", path, sites.genesis_path)
        sites.peers = list(map(PeerProcess, paths))
        sites.start()
        for peer in sites.peers:
            peer.wait_for_state("ready")
        safetensors.numpy.save_file(create_weights(), sites.model_path)
        sites.study_path.write_text(
            'name = "cv"\nclose_early = true\nmin_updates = 3\nmax_rounds = 2\n[training]\nfold = 0\n'
        )
        options = "--model", sites.model_path, "--sweep", "training.fold=1,2,3,4,5"
        proposal_id = run_json_command("study", "create", paths[0], sites.study_path, *options)["proposal_id"]

        listing = run_command("proposal", "list", paths[1]).stdout
        assert proposal_id[:16] in listing and "1 | 2 | 3 | 4 | 5" in listing and "every later member" in listing
        assert "is waiting for bern" in run_command("status", paths[1]).stdout
        states = [run_json_command("proposal", "approve", path, proposal_id[:12])["state"] for path in paths[1:]]
        assert states == ["pending", "applied"]

        directories = [path / "studies" / f"cv-{fold}" for path in paths for fold in range(1, 6)]
        trainers = [threading.Thread(target=train_study, args=(path,), daemon=True) for path in directories]
        for trainer in trainers:
            trainer.start()
        wait_until(lambda: not any(trainer.is_alive() for trainer in trainers), "the trainers", 120)

        studies = run_json_command("study", "list", paths[2])["studies"]
        assert [(item["name"], item["state"], item["committed_round"]) for item in studies] == [
            (f"cv-{fold}", "finished", 2) for fold in range(1, 6)
        ]
        assert len({item["study_id"] for item in studies}) == 5
        run_command("export", studies[3]["directory"], "--output", tmp_path / "model.safetensors")
        weights = safetensors.numpy.load_file(tmp_path / "model.safetensors")["weight"]
        np.testing.assert_allclose(weights, create_weights()["weight"] + 2 * 4, atol=1e-5)
        for path in (paths[2], studies[3]["directory"]):
            assert run_json_command("verify", path)["is_valid"]
        run_command(
            "audit", studies[3]["directory"], "--model", tmp_path / "model.safetensors", "--output", tmp_path / "bundle"
        )
        run_command("verify", "--bundle", tmp_path / "bundle", "--study-id", studies[3]["study_id"])
        run_command("status", paths[0], "--check")
        for path in (paths[1], paths[1] / "studies" / "cv-1"):
            assert run_json_command("doctor", path)["ok"]
    finally:
        sites.close()
        print(sites.format_logs())


def test_study_starts_without_its_slowest_invitee_which_joins_later(create_consortium):
    consortium = create_consortium(4)
    proposal_id = consortium.propose_study("late")
    consortium.approve_proposal(proposal_id, consortium[1:3])
    study = consortium.get_study("late", consortium[:3])
    study.start_trainers()
    study.wait_for_round(2)
    assert study[0].get_status()["min_updates"] == 3
    assert consortium.get_states(consortium[3]) == {"late": "invited"}
    assert not (consortium[3].path / "studies").exists()
    assert [len(peer.request("GET", "/v1/proposals")["proposals"]) for peer in consortium[2:]] == [0, 1]

    run_command("proposal", "approve", consortium[3].path, proposal_id)
    joiner = consortium.add_study_peer(study, "late", consortium[3])
    study.start_trainers([joiner])
    wait_until(lambda: joiner.get_status()["last_merged_round"], "a merged update of the joiner")
    study.assert_agreement()


def test_trusted_proposers_need_no_approval_unless_a_requirement_is_unmet(create_consortium):
    consortium = create_consortium(3, start=False)
    consortium.trust_proposer(consortium[0])
    consortium.set_config(consortium[2], require_min_updates=3)
    consortium.start()
    untrusted_id = consortium.propose_study("untrusted", proposer=consortium[1])
    consortium.propose_study("lax", min_updates=2)
    consortium.propose_study("strict", min_updates=3)
    study = consortium.get_study("strict")
    study.start_trainers()
    study.wait_for_round(1)
    assert consortium.get_states(consortium[2]) == {"lax": "invited", "strict": "ready", "untrusted": "invited"}
    assert any("require_min_updates = 3" in warning for warning in consortium[2].get_status()["warnings"])

    assert run_json_command("proposal", "withdraw", consortium[1].path, untrusted_id)["state"] == "withdrawn"
    wait_until(lambda: not (consortium[1].path / "studies" / "untrusted").exists(), "the removal of the directory")
    assert "untrusted" not in consortium.get_states(consortium[2])


def test_uninvited_site_and_other_tokens_read_nothing(create_consortium):
    consortium = create_consortium(3)
    private = consortium.create_study("private", consortium[:2], training={"secret_setting": 1})
    shared = consortium.create_study("shared", weights=create_weights(100))
    for study in (private, shared):
        study.start_trainers()
        study.wait_for_round(2)
    outsider = consortium[2]
    assert consortium.get_states(outsider) == {"shared": "ready"}
    model_hash = bytes.fromhex(private[0].get_entry(0)["model_hash"])
    for content in (path.read_bytes() for path in outsider.path.rglob("*") if path.is_file()):
        assert b"secret_setting" not in content and model_hash not in content

    assert shared[0].get_status()["study_id"] != private[0].get_status()["study_id"]
    assert not (shared[0].path / "identity.key").exists()
    with pytest.raises(HttpStatusError, match="Not Found"):
        shared[0].request("GET", "/v1/studies")
    connection = ApiConnection.from_site(consortium[0].path)
    reader = ApiConnection(connection.host, connection.port, (consortium[0].path / "read.token").read_text().strip())
    with pytest.raises(HttpStatusError, match=r"use api\.token"):
        reader.request_json("POST", "/v1/studies/private/delete")


def test_invalid_requests_name_their_cause(create_consortium):
    consortium = create_consortium(2)
    site_path, list_arguments = consortium[0].path, consortium.list_creation_arguments
    proposal_id = consortium.propose_study("first")
    assert "waits for approvals" in get_error("log", site_path / "studies" / "first")
    assert "waits for approvals" in get_error("status", site_path / "studies" / "first")
    # Each site may run the same command.
    assert consortium.propose_study("first", proposer=consortium[1]) == proposal_id
    study_path = consortium.get_study("first")[0].path
    for arguments, expected in [
        (lambda: list_arguments("First"), "already has a study named 'first'"),
        (lambda: list_arguments("first", max_rounds=3), "already has a study named 'first'"),
        (lambda: list_arguments("first", "--members", "site-0000,site-0001"), "also invites every later member"),
        (lambda: list_arguments(".hidden"), "invalid study name"),
        (lambda: list_arguments("other", "--members", "site-0001"), "must include the proposer"),
        (lambda: list_arguments("other", "--members", "site-0000,nobody"), "'nobody' is not a member"),
        (lambda: list_arguments("other", "--sweep", "training.a=1,1"), "distinct values"),
        (lambda: list_arguments("other", "--sweep", "fold=1,2"), "fold"),
        (lambda: list_arguments("other", min_updates=3), "only 2 sites are invited"),
        (lambda: ("study", "resume", site_path), "a consortium has no rounds"),
        (lambda: ("study", "revert", site_path, "--round", 0), "a consortium has no rounds"),
        (lambda: ("study", "set", site_path, "max_rounds=1"), "passes none to its studies"),
        (lambda: ("study", "delete", study_path), "is not finished"),
        (lambda: ("study", "list", study_path), "is one study"),
        (lambda: ("end-training", site_path), "a consortium has no model"),
        (lambda: ("export", site_path, "--output", consortium.directory / "model"), "a consortium has no model"),
        (lambda: ("run", study_path), "one process runs all studies"),
        (lambda: ("proposal", "withdraw", consortium[1].path, proposal_id), "was applied"),
        (lambda: ("export", study_path, "--round", 0, "--output", site_path / "identity.key"), "belongs to the site"),
    ]:
        assert expected in get_error(*arguments())
    assert consortium.get_states(consortium[0]).keys() == {"first"}


def test_site_downloads_the_initial_model_of_a_sweep_once(create_consortium):
    consortium, weights = create_consortium(2), create_weights(500_000)
    proposal_id = consortium.propose_study("cv", "--sweep", "training.fold=0,1,2,3", weights=weights)
    consortium.approve_proposal(proposal_id, consortium[1:])
    for fold in range(4):
        consortium.get_study(f"cv-{fold}").wait_for_round(0)
    assert 1 < consortium[1].get_status()["bytes_received"] / weights["weight"].nbytes < 2


def test_proposer_that_lost_the_only_draft_repeats_its_command(create_consortium):
    consortium = create_consortium(2)
    lost_id = consortium.propose_study("study")
    shutil.rmtree(consortium[0].path / "studies")
    wait_until(lambda: any("has lost its proposal" in item for item in consortium[0].get_status()["warnings"]))
    assert "site-0000 must repeat" in get_error("proposal", "approve", consortium[1].path, lost_id)
    consortium.create_study("study").wait_for_round(0)


def test_repetition_after_an_upgrade_is_the_same_request():
    genesis = Genesis(5, 0, parse_settings({"name": "a"}), (), (("weight", "F32", (1,)),), bytes(32), bytes(32))
    assert is_same_request(Draft(b"", genesis), Draft(b"", replace(genesis, format_version=5)))
    assert not is_same_request(Draft(b"", genesis), Draft(b"", replace(genesis, model_hash=b"\1" * 32)))


def test_repeated_approval_needs_a_majority_because_a_withdrawal_may_be_in_flight(create_consortium):
    consortium = create_consortium(3)
    path = f"/v1/proposals/{consortium.propose_study('study', min_updates=3)}"
    consortium[1].request("POST", f"{path}/approve")
    for peer in (consortium[0], consortium[2]):
        peer.pause()
    for decision in ("withdraw", "approve"):
        with pytest.raises(HttpStatusError, match="majority"):
            consortium[1].request("POST", f"{path}/{decision}", timeout_seconds=60)


def test_successor_continues_from_a_round(create_consortium):
    consortium = create_consortium(2)
    study = consortium.create_study("first", max_rounds=2)
    study.start_trainers()
    study.wait_for_round(2)
    (path := consortium.directory / "second.toml").write_text('name = "second"\nround_interval_seconds = 1\n')
    options = "--continue-from", study[0].path, "--round", 2
    proposal_id = run_json_command("study", "create", consortium[0].path, path, *options)["proposal_id"]
    consortium.approve_proposal(proposal_id, consortium[1:])
    successor = consortium.get_study("second")
    successor.wait_for_round(0)
    assert successor[1].get_model(0) == study[0].get_model(2)


def test_secure_studies_with_one_initial_model_take_their_first_sums_from_the_same_sites(create_consortium):
    consortium, settings = create_consortium(4), {"secure_aggregation": True}
    proposal_id = consortium.propose_study("sweep", "--sweep", "training.seed=1,2", **settings)
    consortium.approve_proposal(proposal_id, consortium[1:])
    first, second = consortium.get_study("sweep-1"), consortium.get_study("sweep-2")
    first.start_trainers()
    second.start_trainers(second[:3])
    first.wait_for_round(4)
    assert second.get_committed_round() == 0
    second.start_trainers()
    second.wait_for_round(1)
    assert [len(study[0].get_entry(1)["updates"]) for study in (first, second)] == [4, 4]
    assert second[0].get_status()["min_updates"] == 3

    subset = "--members", "site-0000,site-0001,site-0002"
    assert "the same sites" in get_error(*consortium.list_creation_arguments("subset", *subset, **settings))
    assert consortium.create_study("again", **settings)[0].get_status()["min_updates"] == 4


def test_plain_study_follows_the_first_sum_of_a_secure_one_without_releasing_its_locks(create_consortium):
    consortium, subset = create_consortium(4), ("--members", "site-0000,site-0001,site-0002")
    secure = consortium.create_study("secure", secure_aggregation=True, min_ready_trainers=4, min_updates=4)
    assert "no merge yet" in get_error(*consortium.list_creation_arguments("plain"))
    secure.start_trainers()
    secure.wait_for_round(1)
    assert "the same sites" in get_error(*consortium.list_creation_arguments("subset", *subset))
    assert consortium.create_study("plain")[0].get_status()["min_updates"] == 4
    for peer in secure.peers:
        # Another process's exclusive lock conflicts with any lock of the peer.
        with (peer.data_path / "ledger.sqlite3").open("r+b") as file, pytest.raises(BlockingIOError):
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_secure_study_follows_the_first_sum_of_a_plain_one(create_consortium):
    consortium, settings = create_consortium(4), {"secure_aggregation": True}
    subset = consortium.create_study("subset", consortium[:3], min_updates=3)
    paused = consortium.create_study("paused", start_paused=True)
    subset.start_trainers()
    subset.wait_for_round(1)
    assert "the same initial model" in get_error("study", "set", paused[0].path, "secure_aggregation=true")
    proposal_id = run_json_command("study", "set", paused[3].path, "secure_aggregation=true")["proposal_id"]
    assert "the same initial model" in get_error("proposal", "approve", paused[1].path, proposal_id)
    for peer in paused[:3]:
        run_command("study", "finish", peer.path)
    paused[0].wait_for_state("finished")
    assert "--members site-" in get_error(*consortium.list_creation_arguments("secure", **settings))
    run_command("study", "set", subset[0].path, "secure_aggregation=true")


def test_cluster_approve_covers_the_proposals_of_each_study(create_consortium):
    consortium = create_consortium(3)
    study = consortium.create_study("trial")
    output = run_command("study", "pause", study[0].path).stdout
    assert "proposal approve STUDY_DIR" in output
    assert run_json_command("cluster", "approve", consortium.directory, "--all")["approved_count"] == 3
    study[1].wait_for_state("paused")
    proposal_id = run_json_command("study", "resume", study[0].path)["proposal_id"]
    assert run_json_command("cluster", "approve", consortium.directory, proposal_id[:16])["approved_count"] == 3
    study[1].wait_for_state("ready")
    run_command("member", "remove", study[2].path, study[2].name)
    study[2].wait_for_state("removed")
    assert run_json_command("cluster", "approve", consortium.directory, "--all")["failures"] == {}
