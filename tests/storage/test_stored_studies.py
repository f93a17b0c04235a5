"""Studies that releases 0.3.0 and 0.4.0 ran upgrade in place. Never regenerate them. Their keys are throwaways.

alpha, beta and gamma founded each with keep_last = 3 and the best 2 models by auc. Round 6 reverts to round 2. Later
rounds admit delta, replace the key of beta and remove gamma. The databases have an evaluation of the last round that no
entry records, and the pending proposal `training.dropout=0.25`, which only alpha approves. `recorded.json` has what
that release reported.

`format-3-study` also has the proposal `max_rounds=400`, which is approved and was already in effect. `format-4-study`
turned secure aggregation on, off and on again, its unrecorded evaluation is a correction, and alpha has withdrawn its
approval of `training.momentum=0.5`.
"""

import json
from pathlib import Path

import pytest

from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from tests.storage.test_upgrade import open_stored_cluster, read_metrics
from tests.support.cluster import run_command, run_json_command, wait_until

COMPRESSIONS = {3: {10: "lossless", 11: "int8", 15: "int2"}, 4: {11: "lossless", 12: "int8"}}


@pytest.fixture(params=COMPRESSIONS)
def format_version(request):
    return request.param


@pytest.fixture
def fixture_path(format_version):
    return Path(__file__).with_name(f"format-{format_version}-study")


@pytest.fixture
def recorded(fixture_path):
    return json.loads((fixture_path / "recorded.json").read_text())


@pytest.fixture
def last_round(recorded):
    return recorded["verify"]["committed_round"]


@pytest.fixture
def cluster(tmp_path, fixture_path, format_version):
    addresses = [(f"127.80.{58 + format_version}.{number}", 17058 + format_version) for number in range(1, 6)]
    with open_stored_cluster(tmp_path / "study", fixture_path, addresses) as cluster:
        yield cluster


def test_stored_sites_verify_and_have_every_score_and_model(cluster, recorded, last_round):
    for peer in cluster:
        report = run_json_command("verify", peer.path)
        assert {field: report[field] for field in recorded["verify"]} == recorded["verify"]
        assert read_metrics(peer.path, last_round) == recorded["metrics"]
        with SiteReader(Site(peer.path)) as reader:
            assert list(reader.history.retained.model_hashes) == recorded["retained_rounds"]


@pytest.mark.parametrize("name", ["bundle.json", "last-bundle.json"])
def test_old_bundle_verifies(name, fixture_path, recorded, last_round):
    summary = run_json_command("verify", "--bundle", fixture_path / name, "--study-id", recorded["verify"]["study_id"])
    assert summary["round"] == (2 if name == "bundle.json" else last_round) and summary["evaluations"]


def test_study_continues_and_loses_no_score_model_or_approval(cluster, recorded, last_round, format_version, tmp_path):
    cluster.start()
    cluster.start_trainers()
    cluster.wait_for_round(last_round + 2)
    cluster.approve_proposal(recorded["open_proposal_id"], [cluster.get_peer("delta")])
    wait_until(lambda: cluster[0].get_status()["training"].get("dropout") == 0.25, "the stored proposal")
    wait_until(lambda: (cluster[0].get_status()["last_merged_round"] or 0) >= last_round + 5, "five new rounds")
    cluster.stop_trainers()
    assert "momentum" not in run_command("proposal", "list", cluster[0].path).stdout
    chain = cluster.assert_agreement()
    assert chain[last_round + 1]["parent_hash"] == recorded["verify"]["entry_hash"]
    for number, compression in COMPRESSIONS[format_version].items():
        assert chain[number]["compression"] == compression
    assert chain[17]["secure_aggregation"] and chain[-1]["secure_aggregation"]
    for peer in cluster:
        metrics = read_metrics(peer.path, last_round)
        assert metrics[:last_round] == recorded["metrics"][:last_round]
        assert metrics[last_round]["beta"]["auc"] == recorded["metrics"][last_round]["beta"]["auc"]
        assert peer.get_model(2)
    assert run_json_command("log", cluster[0].path, "--best", "auc", "--mode", "max")["round"] == recorded["best_round"]

    model_path, bundle_path = tmp_path / "model.safetensors", tmp_path / "bundle.json"
    run_command("export", cluster[0].path, "--round", 2, "--output", model_path)
    run_command("audit", cluster[0].path, "--model", model_path, "--output", bundle_path)
    summary = run_json_command("verify", "--bundle", bundle_path)
    assert {item["member"]: item["metrics"] for item in summary["evaluations"]} == recorded["metrics"][2]
