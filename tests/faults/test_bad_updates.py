"""A faulty trainer, the revert to an earlier model, and the scores that distinguish the two models."""

import json

import numpy as np
import pytest
import safetensors.numpy

from swarmledger.client.http import HttpStatusError
from tests.support.cluster import create_weights, run_command, run_json_command, wait_until

SETTINGS = {"round_interval_seconds": 600, "close_early": True}


def commit_round(cluster, round_number, faulty_peer=None):
    for peer in cluster.running_peers:
        if peer is faulty_peer:
            content = safetensors.numpy.save(create_weights() | {"weight": np.full(4096, 1e30, np.float32)})
            query = {"base_model_hash": peer.get_entry(round_number - 1)["model_hash"], "sample_count": 1}
            wait_until(lambda peer=peer, content=content, query=query: peer.put_update(round_number, content, **query))
        else:
            wait_until(lambda peer=peer: peer.submit_update(round_number))
    cluster.wait_for_round(round_number)
    return cluster.running_peers[0].get_entry(round_number)


def audit_round(peer, round_number, directory):
    model_path, bundle_path = directory / "model.safetensors", directory / "bundle.json"
    model_path.write_bytes(peer.get_model(round_number))
    run_command("audit", peer.path, "--model", model_path, "--output", bundle_path)
    return bundle_path, run_json_command("verify", "--bundle", bundle_path)


def put_evaluation(peer, round_number, **metrics):
    return peer.request("PUT", f"/v1/rounds/{round_number}/evaluation", {"sample_count": 10, "metrics": metrics})


def get_values(peer, round_number, metric):
    evaluations = peer.request("GET", f"/v1/rounds/{round_number}/evaluations")["evaluations"]
    return [item["metrics"].get(metric) for item in evaluations]


def test_outlier_is_excluded_and_reported(create_cluster):
    cluster = create_cluster(3, **SETTINGS)
    entry = commit_round(cluster, 1, cluster[2])
    assert entry["excluded"] == [{"member": cluster[2].name, "reason": "outlier"}]
    assert entry["excluded_updates"][0]["distance"] == pytest.approx(64e30)
    assert np.abs(safetensors.numpy.load(cluster[2].get_model(1))["weight"]).max() < 10
    assert any(f"divergent update from {cluster[2].name}" in text for text in cluster[0].get_status()["warnings"])
    assert len(commit_round(cluster, 2)["updates"]) == 3
    expected_line = f"round 1 committed: 2 of 3 updates, model {entry['model_hash'][:12]}\n"
    wait_until(lambda: expected_line in cluster[0].log_path.read_text(), "the log line")


@pytest.mark.parametrize("settings", [SETTINGS, {"round_interval_seconds": 1}], ids=["close_early", "deadline"])
def test_round_ends_without_a_merge_if_an_outlier_leaves_too_few_updates(create_cluster, settings):
    cluster = create_cluster(3, min_updates=3, **settings)
    entry = commit_round(cluster, 1, cluster[2])
    assert [item["reason"] for item in entry["excluded"]] == ["no_merge", "no_merge", "outlier"]
    assert entry["model_hash"] == cluster[0].get_entry(0)["model_hash"]
    assert len(commit_round(cluster, 2)["updates"]) == 3


def test_revert_persists_after_retention_and_reaches_a_wiped_member(create_cluster, tmp_path):
    cluster = create_cluster(3, min_updates=3, max_distance_ratio=0, retention={"keep_last": 2}, **SETTINGS)
    good_hash = commit_round(cluster, 1)["model_hash"]
    commit_round(cluster, 2, cluster[2])
    assert (
        "pruned the model of round 0"
        in run_command("study", "revert", cluster[0].path, "--round", 0, check=False).stderr
    )
    assert run_json_command("study", "revert", cluster[0].path, "--round", 1)["state"] == "pending"
    for round_number in (3, 4):
        commit_round(cluster, round_number)
    cluster[2].wipe()
    run_command("study", "revert", cluster[1].path, "--round", 1)
    cluster.wait_for_round(5)
    cluster[2].start()
    cluster.wait_for_round(5)
    entry = cluster[2].get_entry(5)
    assert (entry["model_hash"], entry["changes"][0]["round"], entry["updates"]) == (good_hash, 1, [])
    assert run_json_command("study", "revert", cluster[1].path, "--round", 1)["state"] == "applied"
    assert {update["base_model_hash"] for update in commit_round(cluster, 6)["updates"]} == {good_hash}
    _, summary = audit_round(cluster[2], 6, tmp_path)
    assert [item["update_count"] for item in summary["contributors"]] == [2, 2, 2]
    cluster.assert_agreement()


def test_late_revert_command_undoes_no_later_round(create_cluster):
    cluster = create_cluster(3, min_updates=3, retention={"keep_last": 2}, **SETTINGS)

    def propose_revert(peer, round_number):
        return run_json_command("study", "revert", peer.path, "--round", round_number)

    good_hash = commit_round(cluster, 1)["model_hash"]
    commit_round(cluster, 2)
    proposal_id, _ = (propose_revert(peer, 1)["proposal_id"] for peer in cluster[:2])
    cluster.wait_for_round(3)
    commit_round(cluster, 4)
    expected = {"proposal_id": proposal_id, "state": "applied", "applied_round": 3}
    assert propose_revert(cluster[2], 1) == expected
    assert "pass --round 3" in run_command("study", "revert", cluster[0].path, "--round", 1).stdout
    assert all(peer.request("GET", "/v1/proposals")["proposals"] == [] for peer in cluster)
    for peer in cluster[:2]:
        propose_revert(peer, 3)
    cluster.wait_for_round(5)
    assert cluster[2].get_entry(5)["model_hash"] == good_hash
    for round_number in (6, 7):
        commit_round(cluster, round_number)
    assert "pruned" in run_command("study", "revert", cluster[2].path, "--round", 5, check=False).stderr
    assert propose_revert(cluster[2], 1) == expected


@pytest.mark.slow
def test_revert_to_a_lost_model_waits_for_its_file_and_stalls_no_round(create_cluster):
    cluster = create_cluster(3, min_updates=3, **SETTINGS)
    lost_hash = commit_round(cluster, 1)["model_hash"]
    content = cluster[0].get_model(1)
    commit_round(cluster, 2)
    paths = [peer.path / "data/models" / f"{lost_hash}.safetensors" for peer in cluster]
    for peer, path in zip(cluster, paths, strict=True):
        peer.stop()
        path.unlink(missing_ok=True)
    cluster.start()
    for peer in cluster:
        wait_until(lambda peer=peer: peer.request("POST", "/v1/proposals", {"type": "revert", "round": 1}))
    for round_number in (3, 4):
        entry = commit_round(cluster, round_number)
        assert (len(entry["updates"]), entry["changes"]) == (3, [])
    (proposal,) = cluster[0].request("GET", "/v1/proposals")["proposals"]
    assert proposal["is_approved"] and "model of round 1" in proposal["deferral_reason"]
    cluster[2].stop()
    paths[2].write_bytes(content)
    cluster[2].start()
    cluster.wait_for_round(5)
    assert all(peer.get_model(5) == content for peer in cluster)
    cluster.assert_agreement()


def test_second_evaluation_keeps_the_metrics_that_it_does_not_name(create_cluster):
    cluster = create_cluster(1, max_rounds=2, **SETTINGS)
    (peer,) = cluster
    commit_round(cluster, 1)
    put_evaluation(peer, 1, auc=0.8, loss=2.0)
    commit_round(cluster, 2)
    put_evaluation(peer, 2, auc=0.9, loss=2.0)
    for round_number, auc in ((1, 0.8), (2, 0.9)):
        put_evaluation(peer, round_number, test_auc=0.7, loss=1.0)
        assert [get_values(peer, round_number, name) for name in ("auc", "test_auc", "loss")] == [[auc], [0.7], [1.0]]
    assert run_json_command("log", peer.path, "--best", "auc", "--mode", "max")["round"] == 2
    with pytest.raises(HttpStatusError, match="would have 33 metrics"):
        put_evaluation(peer, 2, **{f"dice_{index}": 0.5 for index in range(30)})


def test_final_evaluations_survive_a_lost_disk_and_enter_the_bundle(create_cluster, tmp_path):
    cluster = create_cluster(3, min_updates=3, max_rounds=2, **SETTINGS)
    commit_round(cluster, 1)
    put_evaluation(cluster[0], 1, auc=0.8)
    commit_round(cluster, 2)
    put_evaluation(cluster[0], 2, auc=0.1)
    put_evaluation(cluster[0], 2, auc=0.9)
    put_evaluation(cluster[1], 2, auc=0.7)
    cluster[0].wipe()
    for peer in cluster[1:]:
        peer.kill()
    cluster.start()
    wait_until(lambda: get_values(cluster[0], 2, "auc") == [0.9, 0.7], "the evaluations at the wiped site")
    assert get_values(cluster[0], 1, "auc") == [0.8, None, None] and None not in get_values(cluster[0], 1, "mean")
    best = run_json_command("log", cluster[0].path, "--best", "auc", "--mode", "max")
    assert (best["round"], best["value"], best["members_without_score"]) == (2, pytest.approx(0.8), [cluster[2].name])
    cluster.wait_for_round(2)
    for round_number in (1, 2):
        bundle_path, summary = audit_round(cluster[1], round_number, tmp_path)
        assert (
            summary["evaluations"] == cluster[1].request("GET", f"/v1/rounds/{round_number}/evaluations")["evaluations"]
        )
    bundle = json.loads(bundle_path.read_text())
    bundle["summary"]["evaluations"][0]["metrics"]["auc"] = 0.99
    bundle_path.write_text(json.dumps(bundle))
    assert "'evaluations' differs" in run_command("verify", "--bundle", bundle_path, check=False).stderr


def test_evaluation_is_refused_with_its_cause(create_cluster):
    cluster = create_cluster(2, **SETTINGS)
    wait_until(lambda: put_evaluation(cluster[0], 0, auc=0.5))
    cluster[1].kill()
    for round_number, metrics, cause in (
        (1, {"auc": 0.5}, "not committed"),
        (0, {}, "at least one"),
        (0, {"auc": "high"}, "metrics"),
        (0, {str(index): 1.0 for index in range(33)}, "the limit is 32"),
        (0, {"auc": 0.5}, "has not committed"),
    ):
        with pytest.raises(HttpStatusError, match=cause):
            put_evaluation(cluster[0], round_number, **metrics)
