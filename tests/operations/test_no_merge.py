"""Every cause of a round without a merge is named at every site, and the suggested remedy leads to a merge."""

import re

import numpy as np
import pytest
import safetensors.numpy

from tests.operations.sites import wait_for_warning
from tests.support.cluster import compute_update, run_command, wait_until

SETTINGS = {"round_interval_seconds": 0.5, "close_early": True}


def wait_for_cause(cluster, *fragments):
    messages = [wait_for_warning(peer, "no_merge", *fragments) for peer in cluster.running_peers]
    return messages[0]


def apply_suggestion(cluster, message, setting):
    (assignment,) = re.findall(rf"`swarmledger study set SITE_DIR ({setting}=\d+)`", message)
    change_setting(cluster, assignment)
    return assignment


def change_setting(cluster, assignment):
    run_command("study", "set", cluster[0].path, assignment)
    (proposal,) = cluster[0].request("GET", "/v1/proposals")["proposals"]
    cluster.approve_proposal(proposal["proposal_id"], cluster[1 : len(cluster) // 2 + 1])


def wait_for_merge(cluster):
    wait_until(lambda: cluster[0].get_status()["last_merged_round"], "a merge")
    for peer in cluster.running_peers:
        wait_until(lambda peer=peer: not list_warnings(peer))


def list_warnings(peer):
    return [
        item["message"] for item in peer.request("GET", "/v1/diagnostics")["warnings"] if item["code"] == "no_merge"
    ]


def scale_updates(peer, factor):
    """Make the trainer of `peer` take steps that are `factor` times as long."""

    def submit_update(round_number):
        weights = safetensors.numpy.load(peer.get_model(round_number - 1))
        step = compute_update(weights, peer.name, round_number)["weight"] - weights["weight"]
        body = safetensors.numpy.save({**weights, "weight": weights["weight"] + np.float32(factor) * step})
        base_model_hash = peer.get_entry(round_number - 1)["model_hash"]
        return peer.put_update(round_number, body, base_model_hash=base_model_hash, sample_count=peer.sample_count)

    peer.submit_update = submit_update


def test_too_few_updates_are_reported_in_the_status_the_log_and_the_dashboard(create_cluster):
    cluster = create_cluster(3, min_updates=3, **SETTINGS)
    cluster.start_trainers(cluster[:2])
    message = wait_for_cause(cluster, "round 1 cannot merge, with 2 of the 3", f"deadline_missed at {cluster[2].name}")
    assert run_command("status", cluster[1].path, "--check", check=False).returncode == 1
    assert message in str(cluster[1].request("GET", "/v1/dashboard")["diagnostics"]["warnings"][0]["message"])
    wait_until(lambda: "round 1 cannot merge" in cluster[1].log_path.read_text())
    assert apply_suggestion(cluster, message, "min_updates") == "min_updates=2"
    wait_for_merge(cluster)


def test_sites_outside_the_leaders_group_learn_the_cause(create_cluster):
    cluster = create_cluster(6, max_group_size=2, min_updates=6, **SETTINGS)
    cluster.start_trainers(cluster[:5])
    wait_for_cause(cluster, "with 5 of the 6", f"at {cluster[5].name}:", "min_updates=5")
    cluster.start_trainers()
    wait_for_merge(cluster)


def test_secure_aggregation_suggests_no_min_updates_below_three(create_cluster):
    cluster = create_cluster(4, secure_aggregation=True, min_updates=4, **SETTINGS)
    run_command("end-training", cluster[3].path)
    cluster.start_trainers(cluster[:2])
    message = wait_for_cause(cluster, "with 2 of the 4", "no fewer than 3", f"training_ended at {cluster[3].name}")
    assert "min_updates=" not in message
    cluster.start_trainers(cluster[:3])
    assert apply_suggestion(cluster, wait_for_cause(cluster, "with 3 of the 4"), "min_updates") == "min_updates=3"
    wait_for_merge(cluster)


@pytest.mark.slow
def test_secure_groups_with_too_few_updates_each_are_joined(create_cluster):
    cluster = create_cluster(12, secure_aggregation=True, max_group_size=8, **SETTINGS)
    cluster.start_trainers([cluster.get_peer(name) for name in cluster[0].get_status()["members"][:8]])
    message = wait_for_cause(cluster, "needs 3 updates in one group", "has 2", "max_group_size=12")
    assert "min_updates=" not in message
    apply_suggestion(cluster, message, "max_group_size")
    wait_for_merge(cluster)


@pytest.mark.parametrize("is_secure", [False, True])
def test_unchanged_update_is_named(create_cluster, is_secure):
    cluster = create_cluster(3, min_updates=3, secure_aggregation=is_secure, **SETTINGS)
    scale_updates(cluster[2], 0)
    cluster.start_trainers()
    wait_for_cause(cluster, "committed without a merge, with 2 of the 3", f"unchanged update at {cluster[2].name}")
    wait_until(lambda: "round 1 kept its base model" in cluster[0].log_path.read_text())
    scale_updates(cluster[2], 1)
    wait_for_merge(cluster)


def test_outlier_by_distance_is_merged_under_a_higher_ratio(create_cluster):
    cluster = create_cluster(3, min_updates=3, max_distance_ratio=10, **SETTINGS)
    scale_updates(cluster[2], 50)
    cluster.start_trainers()
    wait_for_cause(cluster, "committed without a merge", f"outlier at {cluster[2].name}", "raise max_distance_ratio")
    change_setting(cluster, "max_distance_ratio=100")
    wait_for_merge(cluster)


def test_dominant_sample_count_is_merged_without_the_limit(create_cluster):
    cluster = create_cluster(3, min_updates=3, **SETTINGS)
    cluster[2].sample_count = 10**9
    cluster.start_trainers()
    message = wait_for_cause(cluster, f"dominant sample_count at {cluster[2].name}")
    apply_suggestion(cluster, message, "max_sample_count_ratio")
    wait_for_merge(cluster)


def test_refused_updates_are_merged_once_the_study_meets_the_requirement(create_cluster):
    cluster = create_cluster(3, start=False, min_updates=3, **SETTINGS)
    settings_path = cluster[2].path / "peer.toml"
    settings_path.write_text("require_secure_aggregation = true\n" + settings_path.read_text())
    cluster.start()
    cluster.start_trainers()
    wait_for_cause(cluster, f"update_refused at {cluster[2].name}", "require_secure_aggregation")
    wait_for_warning(cluster[2], "requirement_unmet", "`swarmledger study set SITE_DIR secure_aggregation=true`")
    change_setting(cluster, "secure_aggregation=true")
    wait_for_merge(cluster)
