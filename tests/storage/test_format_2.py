"""A study that release 0.2.0 ran upgrades in place. Never regenerate `format-2-study`.

Its keys are throwaways. alpha, beta and gamma founded it with keep_last = 3 and the best 2 models by auc. Round 7
reverts to round 2 and undoes round 4, which has the highest score. Round 8 admits delta, rounds 11 and 12 use int8,
secure aggregation starts with round 14, and round 16 removes gamma. The databases have a snapshot of round 10, and an
evaluation of round 18 that no entry records. `recorded.json` has what that release reported.
"""

import json
from pathlib import Path

import pytest

from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from tests.storage.test_upgrade import open_stored_cluster, read_metrics
from tests.support.cluster import run_command, run_json_command, wait_until

FIXTURE_PATH = Path(__file__).with_name("format-2-study")
RECORDED = json.loads((FIXTURE_PATH / "recorded.json").read_text())
LAST_ROUND = RECORDED["verify"]["committed_round"]
RECORDED_ADDRESSES = [(f"127.80.60.{number}", 17060) for number in range(1, 5)]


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


def test_study_continues_and_loses_no_score_or_model(cluster, tmp_path):
    cluster.start()
    cluster.start_trainers()
    wait_until(lambda: (cluster[0].get_status()["last_merged_round"] or 0) >= LAST_ROUND + 5, "five new rounds")
    cluster.stop_trainers()
    chain = cluster.assert_agreement()
    assert chain[LAST_ROUND + 1]["parent_hash"] == RECORDED["verify"]["entry_hash"]
    assert [chain[number]["compression"] for number in (9, 11)] == ["lossless", "int8"]
    assert chain[14]["secure_aggregation"] and chain[-1]["secure_aggregation"]
    for peer in cluster:
        metrics = read_metrics(peer.path, LAST_ROUND)
        assert metrics[:LAST_ROUND] == RECORDED["metrics"][:LAST_ROUND]
        assert metrics[LAST_ROUND]["beta"]["auc"] == RECORDED["metrics"][LAST_ROUND]["beta"]["auc"]
        assert peer.get_model(2) and peer.get_model(4)
    assert run_json_command("log", cluster[0].path, "--best", "auc", "--mode", "max")["round"] == 2

    model_path, bundle_path = tmp_path / "model.safetensors", tmp_path / "bundle.json"
    run_command("export", cluster[0].path, "--round", 2, "--output", model_path)
    run_command("audit", cluster[0].path, "--model", model_path, "--output", bundle_path)
    summary = run_json_command("verify", "--bundle", bundle_path)
    assert {item["member"]: item["metrics"] for item in summary["evaluations"]} == RECORDED["metrics"][2]
