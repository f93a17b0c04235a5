"""Evaluators on real peers: their scores stay apart and survive wipes, before and after the finish."""

import csv
import io
import json

import numpy as np
import pytest

from harness import HarnessError
from swarmledger import Client
from swarmledger.errors import RequestError
from tests.faults.test_published_models import NAME, assert_weights, publish_weights
from tests.support.cluster import compute_update, create_weights, run_command, run_json_command, wait_until


def admit_evaluator(members, evaluator):
    arguments = evaluator.path / "member.json", "--role", "evaluator"
    proposal = run_json_command("member", "add", members[0].path, *arguments)
    assert proposal["state"] == "pending"
    assert run_json_command("proposal", "approve", members[1].path, proposal["proposal_id"])["state"] == "applied"


def remove_evaluator(members, evaluator):
    states = [run_json_command("member", "remove", peer.path, evaluator.name)["state"] for peer in members]
    assert states == ["pending", "applied", "applied"][: len(members)]


def wipe_peer(peer):
    peer.kill()
    peer.wipe()
    peer.start()


def create_score(site, value, sample_count):
    return {"member": site.name, "sample_count": sample_count, "metrics": {"auc": value}}


@pytest.mark.slow
def test_scores_stay_apart_and_survive_wipes_before_and_after_the_finish(create_cluster, tmp_path):
    cluster = create_cluster(3, secure_aggregation=True)
    members, early, late = list(cluster.peers), cluster.add_site(), cluster.add_site(outbound_only=True)
    cluster.start_trainers(members)
    cluster.start([early, late])
    admit_evaluator(members, early)
    cluster.wait_for_round(2, [*members, early])
    client, member_client = Client(early.path), Client(members[0].path)
    assert client.get_model(1).model_hash == member_client.get_model(1).model_hash
    status = early.get_status()
    assert (status["role"], status["voting"], status["evaluators"]) == ("evaluator", False, [early.name])
    assert status["members"] == [peer.name for peer in members]
    # `submit_update` reads its base model, which an evaluator downloads only after the commit.
    wait_until(lambda: early.get_model(status["committed_round"]), "the base model")
    for request in (
        lambda: next(client.iter_tasks()),
        lambda: early.submit_update(status["committed_round"] + 1),
        lambda: early.request("POST", "/v1/proposals", {"type": "pause"}),
        lambda: client.submit_statistics("cohort", {"labels": [1]}),
    ):
        with pytest.raises(RequestError, match="is an evaluator"):
            request()

    member_client.submit_evaluation(1, {"auc": 0.92}, 100)
    client.submit_evaluation(1, {"auc": 0.6}, 900)
    wipe_peer(early)
    early_score = create_score(early, 0.6, 900)
    assert wait_until(lambda: [client.get_evaluator_scores(1)], "the scores") == [[early_score]]
    assert [item["metrics"]["auc"] for item in client.get_evaluations(1) if "auc" in item["metrics"]] == [0.92]
    early.kill()
    cluster.wait_for_more_rounds(2, members)
    remove_evaluator(members, early)
    last_readable_round = cluster.get_committed_round(members) + 1
    cluster.wait_for_more_rounds(3, members)
    early.start()
    early.wait_for_state("removed")
    assert early.get_status()["committed_round"] <= last_readable_round
    with pytest.raises(RequestError, match="removed the evaluator"):
        client.submit_evaluation(1, {"auc": 0.0})

    for peer in members[:2]:
        run_json_command("study", "finish", peer.path)
    for peer in members:
        peer.wait_for_state("finished")
    weights = compute_update(create_weights(), "local", 1)
    publish_weights(members[0], weights, tmp_path / "local.safetensors")
    members[2].kill()
    admit_evaluator(members, late)
    client = Client(late.path)
    assert np.array_equal(client.get_model().weights["weight"], member_client.get_model().weights["weight"])
    assert_weights(client, weights)
    with pytest.raises(HarnessError, match="is an evaluator"):
        publish_weights(late, weights, tmp_path / "local.safetensors", "own")
    client.submit_published_evaluation(NAME, {"auc": 0.5}, 7)
    client.submit_evaluation(1, {"auc": 0.1}, 7)
    wipe_peer(late)
    client.submit_evaluation(1, {"auc": 0.7}, 7)
    client.get_model(1)
    (model,) = client.list_published_models()
    assert (model["evaluations"], model["evaluator_scores"]) == ([], [create_score(late, 0.5, 7)])
    remove_evaluator(members[:2], late)
    late.wait_for_state("removed")

    expected_scores = [early_score, create_score(late, 0.7, 7)]
    best = run_json_command("log", members[1].path, "--best", "auc", "--mode", "max")
    assert (best["value"], best["evaluator_scores"]) == (0.92, expected_scores)
    rows = list(csv.DictReader(io.StringIO(run_command("log", members[1].path, "--csv").stdout)))
    assert [row["evaluation.auc"] for row in rows if row["evaluation.auc"]] == ["0.92"]
    assert [row["evaluator_score.auc"] for row in rows if row["outcome"] == "evaluator"] == ["0.6", "0.7"]
    cells = run_json_command("report", members[1].path, "--round", 1)["scores"]
    values = [(cell["scope"], cell["value"]) for cell in cells if cell["metric"] == "auc"]
    assert {value for scope, value in values if scope.endswith("mean")} == {0.92}
    assert [value for scope, value in values if scope == "evaluator"] == [0.6, 0.7, 0.5]
    model_path, bundle_path = tmp_path / "model.safetensors", tmp_path / "bundle.json"
    run_json_command("export", late.path, "--round", 1, "--output", model_path)
    run_json_command("audit", late.path, "--model", model_path, "--output", bundle_path)
    summary = run_json_command("verify", "--bundle", bundle_path)
    assert summary["evaluator_scores"] == expected_scores
    assert {item["member"] for item in summary["evaluations"]} <= {peer.name for peer in members}
    assert [item["name"] for item in summary["evaluators"] if item["removed_in_round"]] == [early.name, late.name]
    assert run_json_command("verify", late.path)["is_valid"]
    bundle = json.loads(bundle_path.read_text())
    bundle_path.write_text(json.dumps(bundle | {"decisions": []}))
    with pytest.raises(HarnessError, match="not one of a member"):
        run_json_command("verify", "--bundle", bundle_path)


def test_evaluator_with_a_rolled_back_disk_reads_no_outdated_score(create_study):
    cluster = create_study(1)
    member, evaluator = cluster[0], cluster.add_site()
    run_json_command("member", "add", member.path, evaluator.path / "member.json", "--role", "evaluator")
    client = Client(evaluator.path)
    evaluator.start()
    client.submit_evaluation(1, {"auc": 0.1}, 7)
    evaluator.take_snapshot()
    evaluator.start()
    client.submit_evaluation(1, {"auc": 0.2}, 7)
    member.kill()
    evaluator.roll_back_disk()
    evaluator.start()
    with pytest.raises(RequestError, match="may have lost scores"):
        client.get_evaluator_scores(1)
    member.start()
    assert wait_until(lambda: client.get_evaluator_scores(1), "the scores") == [create_score(evaluator, 0.2, 7)]
