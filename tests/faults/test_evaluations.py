"""Scores, the best model and audits on real peers."""

import csv
import io
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from swarmledger import Client
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.entry import MAX_METRIC_COUNT
from swarmledger.ledger.keep_best import SCORE_TIMEOUT_MERGES
from tests.support.cluster import run_command, run_json_command, wait_until

KEEP_BEST = {"metric": "auc", "mode": "max"}


def start_study(create_cluster, **settings):
    weights = {"weight": np.zeros((4, 4), np.float32)}
    cluster = create_cluster(3, weights=weights, close_early=True, round_interval_seconds=3, min_updates=3, **settings)
    return cluster, [Client(peer.path) for peer in cluster]


def merge_round(cluster, clients, **options):
    for task in [next(client.iter_tasks()) for client in clients]:
        task.submit({"weight": task.weights["weight"] + task.round}, sample_count=5000, **options)
    cluster.wait_for_round(task.round)
    return task.round


def audit_round(peer, round_number, directory):
    model_path, bundle_path = directory / "model.safetensors", directory / "bundle.json"
    run_command("export", peer.path, "--round", round_number, "--output", model_path)
    output = run_command("audit", peer.path, "--model", model_path, "--output", bundle_path).stdout
    return output, run_json_command("verify", "--bundle", bundle_path, "--model", model_path)


def test_concurrent_metrics_survive_a_wiped_disk_with_their_own_counts(create_cluster, tmp_path):
    cluster, clients = start_study(create_cluster)
    merge_round(cluster, clients, base_model_metrics={"auc": 0.5})
    counts = {f"metric_{index}": 10 + index for index in range(8)}
    with ThreadPoolExecutor(len(counts)) as executor:
        list(executor.map(lambda name: clients[0].submit_evaluation(0, {name: 0.25}, counts[name]), counts))
    cluster[0].wipe()
    cluster[0].start()
    clients[0].submit_evaluation(0, {"uncounted": 1.0})
    expected_counts = counts | {"auc": None, "uncounted": None}
    for client in clients:
        wait_until(lambda client=client: client.get_evaluations(0)[0].get("sample_counts") == expected_counts)
    round_number = merge_round(cluster, clients, base_model_metrics={"auc": 0.75}, evaluation_sample_count=100)
    assert audit_round(cluster[1], 0, tmp_path)[1]["evaluations"][0]["sample_counts"] == expected_counts
    rows = list(csv.DictReader(io.StringIO(run_command("log", cluster[1].path, "--csv").stdout)))
    assert (rows[0]["evaluation_sample_count"], rows[0]["evaluation_sample_count.metric_3"]) == ("", "13")
    assert {row["evaluation_sample_count"] for row in rows} == {"", "100"}
    assert clients[1].get_entry(round_number)["updates"][0]["evaluation_sample_count"] == 100


def test_response_and_metric_limit_count_the_evaluations_of_a_former_key(create_cluster):
    cluster = create_cluster(3)
    metrics = {f"metric_{index}": 0.5 for index in range(MAX_METRIC_COUNT - 1)}

    def put_metrics(peer, values):
        return peer.request("PUT", "/v1/rounds/0/evaluation", {"metrics": values})["metrics"]

    wait_until(lambda: put_metrics(cluster[2], metrics))
    replacement = cluster.add_site(cluster[2].name)
    replacement.start()
    for peer in cluster[:2]:
        run_command("member", "replace", peer.path, cluster[2].name, replacement.path / "member.json")
    replacement.wait_for_state("ready")
    assert wait_until(lambda: put_metrics(replacement, {"auc": 0.7})) == metrics | {"auc": 0.7}
    with pytest.raises(SwarmLedgerError, match=f"would have {MAX_METRIC_COUNT + 1} metrics"):
        Client(replacement.path).submit_evaluation(0, {"loss": 0.1})
    assert wait_until(lambda: put_metrics(replacement, {"metric_0": 0.25}))["metric_0"] == 0.25


def test_scores_that_follow_the_next_commit_keep_the_best_model(create_cluster):
    cluster, clients = start_study(create_cluster, retention={"keep_best": KEEP_BEST})
    for auc in (0.5, 0.9, 0.8, 0.7, *[0.6] * SCORE_TIMEOUT_MERGES):
        round_number = merge_round(cluster, clients)
        for client in clients:
            client.submit_evaluation(round_number - 1, {"auc": auc}, 50)
    best = run_json_command("log", cluster[0].path, "--best", "auc", "--mode", "max")
    assert best["round"] == best["best_retained_round"] == 1 and cluster[0].get_model(1)
    assert "pruned" in run_command("export", cluster[0].path, "--round", 2, "--output", "model", check=False).stderr


def test_log_and_audit_mark_a_reverted_round_and_name_a_later_member(create_cluster, tmp_path):
    cluster, clients = start_study(create_cluster)
    for auc in (0.5, 0.7, 0.99):
        merge_round(cluster, clients, base_model_metrics={"auc": auc})
    for peer in cluster[:2]:
        run_command("study", "revert", peer.path, "--round", 1)
    wait_until(lambda: "reverted by round" in run_command("log", cluster[0].path).stdout)
    entries = run_json_command("log", cluster[0].path)["entries"]
    revert_round = next(entry["round"] for entry in entries if entry["changes"])
    assert [entry.get("reverted_by") for entry in entries[:4]] == [None, None, revert_round, revert_round]
    assert run_json_command("log", cluster[0].path, "--best", "auc", "--mode", "max")["round"] == 1
    output, summary = audit_round(cluster[0], 2, tmp_path)
    assert f"Round {revert_round} reverted this model" in output and summary["reverted_by"] == revert_round
    assert {item["update_count"] for item in summary["contributors"]} == {2}

    joiner = cluster.add_site("late-site")
    joiner.start()
    for peer in cluster[:2]:
        run_command("member", "add", peer.path, joiner.path / "member.json")
    joiner.wait_for_state("ready")
    Client(joiner.path).submit_evaluation(1, {"auc": 0.25}, 40)
    wait_until(lambda: len(clients[0].get_evaluations(1)) == 4)
    summary = audit_round(cluster[0], 1, tmp_path)[1]
    assert summary["evaluations"][0] == {"member": "late-site", "sample_count": 40, "metrics": {"auc": 0.25}}
    assert (summary["round"], summary["reverted_by"], len(summary["contributors"])) == (1, None, 3)
