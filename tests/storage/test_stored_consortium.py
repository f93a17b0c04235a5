"""A consortium that release 0.5.0 ran upgrades in place. Never regenerate it. Its keys are throwaways.

alpha, beta and delta run three studies, each with two merged rounds, scores of round 2, the statistic `labels` and the
published model `baseline`. `running` has code that every site has approved, and the proposal `training.dropout=0.25`,
which only alpha approves. `secure` has secure aggregation, and `finished` is suspended. `recorded.json` has what that
release reported.
"""

import json
from pathlib import Path

import pytest

from swarmledger import Client
from swarmledger.site.directory import Site
from tests.consortium.test_finished_upgrades import request_change, wait_for_format
from tests.consortium.test_membership import replace_key, wait_for_members
from tests.storage.test_upgrade import open_stored_cluster
from tests.support.client_record import ClientRecord
from tests.support.cluster import Cluster, run_command, run_json_command, wait_until
from tests.support.consortium import StudyPeer

FIXTURE_PATH = Path(__file__).with_name("format-5-consortium")
RECORDED = json.loads((FIXTURE_PATH / "recorded.json").read_text())


@pytest.fixture
def consortium(tmp_path):
    addresses = [(f"127.80.63.{number}", 17063) for number in range(1, 4)]
    with open_stored_cluster(tmp_path / "consortium", FIXTURE_PATH, addresses) as cluster:
        for path in cluster.directory.glob("*/studies/*"):
            # Every site has moved to a free port, and a study does not read the consortium's `seeds`.
            Site(path).write_stored_seeds(cluster.addresses)
            for name in ("api.token", "read.token"):
                (path / name).write_text(f"test-{path.name}-{name}")
        yield cluster


@pytest.fixture
def studies(consortium):
    studies = {name: Cluster(consortium.directory) for name in RECORDED["studies"]}
    for name, study in studies.items():
        study.peers = [StudyPeer(site, name) for site in consortium.peers]
    yield studies
    for study in studies.values():
        study.stop_trainers()


def test_stored_sites_verify(consortium, studies):
    for site in consortium.peers:
        run_command("verify", site.path)
    for name, study in studies.items():
        expected, report = RECORDED["studies"][name]["verify"], run_json_command("verify", study[0].path)
        assert {field: report[field] for field in expected} == expected


@pytest.mark.parametrize("name", RECORDED["studies"])
def test_old_bundle_verifies(name):
    study_id = RECORDED["studies"][name]["verify"]["study_id"]
    summary = run_json_command("verify", "--bundle", FIXTURE_PATH / f"{name}-bundle.json", "--study-id", study_id)
    assert summary["round"] == 2 and len(summary["evaluations"]) == 3


def check_upgrade_and_key_replacement(consortium, finished, tmp_path):
    """It is no test of its own, because two running copies of the stored sites would detect each other's votes."""
    recorded, scores = RECORDED["studies"]["finished"], Client(finished[0].path).get_evaluations(2)
    request_change(consortium[:2], type="upgrade")
    wait_for_format(finished, 6)
    for peer in finished:
        wait_until(lambda peer=peer: peer.get_status()["voting"], f"the vote of {peer.name}")
    seeds = consortium.addresses
    consortium.add_site = lambda name: Cluster.add_site(consortium, name, seeds)
    new_site = replace_key(consortium, consortium[2], consortium[:2])
    wait_until((new_site.path / "studies" / "finished" / "genesis.json").exists, "the new key's directory")
    newcomer = StudyPeer(new_site, "finished")
    wait_until(lambda: newcomer.get_status()["voting"], "the new key's vote")
    wait_for_members(finished[0], [*finished[:2], newcomer])

    client = Client(newcomer.path)
    assert newcomer.request("GET", "/v1/rounds/latest")["entry_hash"] == recorded["verify"]["entry_hash"]
    assert client.get_evaluations(2) == scores
    assert (client.get_published_weights("baseline", 60)["weight"] == 1).all()
    assert client.get_statistics("labels", 60)["counts"].tolist() == [303, 150]
    client.submit_evaluation(2, {"test_auc": 0.5}, timeout_seconds=60)
    wait_until(lambda: run_command("verify", newcomer.path, check=False).returncode == 0, "the new key's copies")
    model_path, bundle_path = tmp_path / "final.safetensors", tmp_path / "bundle.json"
    run_command("export", newcomer.path, "--output", model_path)
    run_command("audit", newcomer.path, "--model", model_path, "--output", bundle_path)
    assert run_json_command("verify", "--bundle", bundle_path, "--model", model_path)["round"] == 2


@pytest.mark.slow
def test_studies_continue_and_lose_no_result_or_approval(consortium, studies, tmp_path):
    consortium.start()
    for name, study in studies.items():
        for peer in study.peers:
            wait_until(peer.get_status, f"the API of {peer.path}")
            client = Client(peer.path)
            assert client.get_evaluations(2) == RECORDED["studies"][name]["evaluations"]
            assert wait_until(client.list_published_models) == RECORDED["studies"][name]["published_models"]
            assert (client.get_published_weights("baseline", 60)["weight"] == 1).all()
            assert client.get_statistics("labels", 60)["counts"].tolist() == [303, 150]

    running, secure, finished = (studies[name] for name in ("running", "secure", "finished"))
    for site in consortium.peers:
        run_command("confirm-permissions", site.path, "--yes")
    for peer in running.peers:
        wait_until(lambda peer=peer: peer.get_status()["code"]["is_approved"], f"the code's approval at {peer.name}")
    running.approve_proposal(RECORDED["open_proposal_id"], running[1:2])
    wait_until(lambda: running[2].get_status()["training"] == {"dropout": 0.25}, "the stored proposal")

    for study, code_hash in ((running, RECORDED["code_hash"]), (secure, None)):
        record, first_round = ClientRecord(study, code_hash), study.get_committed_round()
        study.start_trainers()
        study.wait_for_round(first_round + 3)
        study.stop_trainers()
        record.check_record(first_round)
    for name, study in studies.items():
        recorded = RECORDED["studies"][name]["verify"]
        assert study.assert_agreement()[recorded["committed_round"]]["entry_hash"] == recorded["entry_hash"]
    Client(finished[0].path).submit_evaluation(2, {"test_auc": 0.5}, timeout_seconds=60)
    assert Client(finished[0].path).get_evaluations(2)[0]["metrics"] == {"auc": 0.5, "test_auc": 0.5}
    check_upgrade_and_key_replacement(consortium, finished, tmp_path)
