"""A study that release 0.3.0 ran upgrades in place. Never regenerate `format-3-study`.

Its keys are throwaways. alpha, beta and gamma founded it with keep_last = 3 and the best 2 models by auc. Round 6
reverts to round 2, round 8 admits delta, round 12 replaces the key of beta, and round 19 removes gamma. Rounds 11 to 14
use int8, rounds 15 and 16 int2, and secure aggregation starts with round 17. The databases have an evaluation of round
21 that no entry records, and two pending proposals: `max_rounds=400`, which is approved and was already in effect, and
`training.dropout=0.25`, which only alpha approves. `recorded.json` has what that release reported.
"""

import json
from pathlib import Path

import pytest

from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from tests.storage.test_upgrade import open_stored_cluster, read_metrics
from tests.support.cluster import run_command, run_json_command, wait_until

FIXTURE_PATH = Path(__file__).with_name("format-3-study")
RECORDED = json.loads((FIXTURE_PATH / "recorded.json").read_text())
LAST_ROUND = RECORDED["verify"]["committed_round"]
RECORDED_ADDRESSES = [(f"127.80.61.{number}", 17061) for number in range(1, 6)]


@pytest.fixture
def cluster(tmp_path):
    with open_stored_cluster(tmp_path / "study", FIXTURE_PATH, RECORDED_ADDRESSES) as cluster:
        yield cluster


def test_stored_sites_verify_and_have_every_score_and_model(cluster):
    for peer in cluster:
        report = run_json_command("verify", peer.path)
        assert {field: report[field] for field in RECORDED["verify"]} == RECORDED["verify"]
        assert read_metrics(peer.path, LAST_ROUND) == RECORDED["metrics"]
        with SiteReader(Site(peer.path)) as reader:
            assert list(reader.history.retained.model_hashes) == RECORDED["retained_rounds"]


@pytest.mark.parametrize(("name", "round_number"), [("bundle.json", 2), ("last-bundle.json", LAST_ROUND)])
def test_old_bundle_verifies(name, round_number):
    summary = run_json_command("verify", "--bundle", FIXTURE_PATH / name, "--study-id", RECORDED["verify"]["study_id"])
    assert summary["round"] == round_number and summary["evaluations"]


def test_study_continues_and_loses_no_score_model_or_approval(cluster, tmp_path):
    cluster.start()
    cluster.start_trainers()
    cluster.wait_for_round(LAST_ROUND + 2)
    cluster.approve_proposal(RECORDED["open_proposal_id"], [cluster.get_peer("delta")])
    wait_until(lambda: cluster[0].get_status()["training"].get("dropout") == 0.25, "the proposal of format 3")
    wait_until(lambda: (cluster[0].get_status()["last_merged_round"] or 0) >= LAST_ROUND + 5, "five new rounds")
    cluster.stop_trainers()
    chain = cluster.assert_agreement()
    assert chain[LAST_ROUND + 1]["parent_hash"] == RECORDED["verify"]["entry_hash"]
    assert [chain[number]["compression"] for number in (10, 11, 15)] == ["lossless", "int8", "int2"]
    assert chain[17]["secure_aggregation"] and chain[-1]["secure_aggregation"]
    for peer in cluster:
        metrics = read_metrics(peer.path, LAST_ROUND)
        assert metrics[:LAST_ROUND] == RECORDED["metrics"][:LAST_ROUND]
        assert metrics[LAST_ROUND]["beta"]["auc"] == RECORDED["metrics"][LAST_ROUND]["beta"]["auc"]
        assert peer.get_model(2)
    assert run_json_command("log", cluster[0].path, "--best", "auc", "--mode", "max")["round"] == RECORDED["best_round"]

    model_path, bundle_path = tmp_path / "model.safetensors", tmp_path / "bundle.json"
    run_command("export", cluster[0].path, "--round", 2, "--output", model_path)
    run_command("audit", cluster[0].path, "--model", model_path, "--output", bundle_path)
    summary = run_json_command("verify", "--bundle", bundle_path)
    assert {item["member"]: item["metrics"] for item in summary["evaluations"]} == RECORDED["metrics"][2]
