"""The contribution rule on real peers: what a round refuses to reveal, and how training continues."""

import numpy as np
import pytest
import safetensors.numpy

from harness.reference_ring import reproduce_model
from tests.operations.sites import wait_for_warning
from tests.support.cluster import compute_update, run_command, wait_until

SETTINGS = {"close_early": True, "round_interval_seconds": 600}
WEIGHTS = {
    "weight": np.random.default_rng(0).normal(0, 0.1, (64, 64)).astype(np.float32),
    "running_mean": np.zeros(64, np.float32),
}


def load_model(peer, round_number):
    return safetensors.numpy.load(peer.get_model(round_number))


def submit_weights(peer, round_number, weights, sample_count=100):
    query = {"base_model_hash": peer.get_entry(round_number - 1)["model_hash"], "sample_count": sample_count}
    return wait_until(lambda: peer.put_update(round_number, safetensors.numpy.save(weights), **query))


def train_deterministically(peer, round_number):
    """Return weights that depend only on the site and the base model."""
    seed = int(peer.get_entry(round_number - 1)["model_hash"][:8], 16)
    return compute_update(load_model(peer, round_number - 1), peer.name, seed)


def run_round(cluster, peers):
    round_number = cluster.get_committed_round(peers) + 1
    updates = {peer.name: train_deterministically(peer, round_number) for peer in peers}
    for peer in peers:
        submit_weights(peer, round_number, updates[peer.name])
    cluster.wait_for_round(round_number, peers)
    return peers[0].get_entry(round_number), updates


def revert_to_initial_model(cluster, peers, target_round=0):
    """`target_round` has that model. After a revert, it is the round of that revert."""
    round_number = cluster.get_committed_round(peers) + 1
    for peer in peers[: len(cluster) // 2 + 1]:
        run_command("study", "revert", peer.path, "--round", target_round)
    cluster.wait_for_round(round_number, peers)


def list_reasons(entry):
    return [item["reason"] for item in entry["excluded"]]


@pytest.mark.parametrize("is_secure", [False, True])
def test_unchanged_weights_do_not_count_toward_min_updates(create_cluster, is_secure):
    cluster = create_cluster(4, weights=WEIGHTS, secure_aggregation=is_secure, min_updates=3, **SETTINGS)
    statistics_only = WEIGHTS | {"running_mean": np.full(64, 0.05, np.float32)}
    for round_number, trained_count in ((1, 2), (2, 3)):
        updates = [compute_update(WEIGHTS, peer.name, round_number) for peer in cluster[:trained_count]]
        for peer, update in zip(cluster, [*updates, statistics_only, WEIGHTS], strict=False):
            submit_weights(peer, round_number, update)
        cluster.wait_for_round(round_number)
    initial, refused, merged = cluster.assert_agreement()
    assert (refused["model_hash"], list_reasons(refused)) == (initial["model_hash"], ["too_few_updates"] * 4)
    assert len(merged["updates"]) == 4


def test_repeated_updates_are_reweighted_until_no_difference_exposes_the_absent_site(create_cluster):
    cluster = create_cluster(5, weights=WEIGHTS, secure_aggregation=True, min_updates=4, **SETTINGS)
    first, first_updates = run_round(cluster, cluster.peers)
    revert_to_initial_model(cluster, cluster.peers)
    cluster[4].kill()
    refused, _ = run_round(cluster, cluster[:4])
    assert list_reasons(refused) == [*["repeated_update"] * 4, "offline"]
    for peer in cluster[:4]:
        wait_for_warning(peer, "no_merge", "committed without a merge", "repeated_update at", "next round reweights")
    reweighted, updates = run_round(cluster, cluster[:4])
    assert sorted(update["sample_count"] for update in reweighted["updates"]) == [200, 300, 500, 800]
    assert {update["reported_sample_count"] for update in reweighted["updates"]} == {100}
    model = load_model(cluster[0], reweighted["round"])
    assert np.array_equal(model["weight"], reproduce_model(reweighted, WEIGHTS, list(updates.values()))["weight"])
    # A repeated request is still recognized as the merged update.
    assert submit_weights(cluster[0], reweighted["round"], updates[cluster[0].name])

    # Even the least-squares fit of both models and one member's own update misses the absent site's update.
    known = [load_model(cluster[0], first["round"]), model]
    expected = (first_updates[cluster[4].name]["weight"] - WEIGHTS["weight"]).ravel()
    for own_update in updates.values():
        columns = np.stack([(item["weight"] - WEIGHTS["weight"]).ravel() for item in (*known, own_update)], axis=1)
        estimate = columns @ np.linalg.lstsq(columns, expected, rcond=None)[0]
        assert np.linalg.norm(estimate - expected) > 0.4 * np.linalg.norm(expected)

    following, _ = run_round(cluster, cluster[:4])
    assert [update["sample_count"] for update in following["updates"]] == [100] * 4


@pytest.mark.parametrize("repeating_count", [1, 2])
def test_sites_that_must_stop_repeating_are_named_and_the_remedy_works(create_cluster, repeating_count):
    cluster = create_cluster(3, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    run_round(cluster, cluster.peers)
    revert_to_initial_model(cluster, cluster.peers)

    def run_partly_repeated_round(repeating_peers):
        number = cluster.get_committed_round() + 1
        for peer in cluster:
            if peer in repeating_peers:
                submit_weights(peer, number, train_deterministically(peer, number))
            else:
                submit_weights(peer, number, compute_update(WEIGHTS, peer.name, number))
        cluster.wait_for_round(number)
        return cluster[0].get_entry(number)

    # The second attempt is reweighted, and each later one has one repeating site less.
    for count in (repeating_count, *range(repeating_count, 0, -1)):
        assert list_reasons(run_partly_repeated_round(cluster[:count])) == ["repeated_update"] * 3
        names = ", ".join(peer.name for peer in cluster[:count])
        wait_for_warning(cluster[2], "no_merge", f"repeated_update at {names}: each", "too few for reweighting")
    assert len(run_partly_repeated_round([])["updates"]) == 3


def test_exact_repetition_of_a_whole_sum_is_merged(create_cluster):
    cluster = create_cluster(3, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    run_round(cluster, cluster.peers)
    revert_to_initial_model(cluster, cluster.peers)
    repeated, _ = run_round(cluster, cluster.peers)
    assert [update["sample_count"] for update in repeated["updates"]] == [100] * 3


@pytest.mark.parametrize("settings", [{}, {"compression": "int8"}, {"merge": "median"}, {"secure_aggregation": True}])
def test_one_site_cannot_change_an_index_or_a_mask_and_counters_advance(create_cluster, settings):
    base = WEIGHTS | {"index": np.arange(4), "mask": np.array([True, False]), "num_batches_tracked": np.array(0)}
    changes = {"index": np.array([3, 2, 1, 0]), "mask": np.array([False, True])}
    cluster = create_cluster(3, weights=base, min_updates=3, **SETTINGS, **settings)
    for round_number, changing_count, expected in ((1, 1, base), (2, 2, changes)):
        model = load_model(cluster[0], round_number - 1)
        updates = []
        for index, (peer, sample_count) in enumerate(zip(cluster, [5, 1000, 1000], strict=True)):
            integers = {name: (changes if index < changing_count else base)[name] for name in changes}
            updates.append(compute_update(model, peer.name, round_number) | integers)
            submit_weights(peer, round_number, updates[-1], sample_count)
        cluster.wait_for_round(round_number)
        merged = load_model(cluster[0], round_number)
        assert all(merged[name].tolist() == expected[name].tolist() for name in changes)
        assert merged["num_batches_tracked"] == round_number
        reference = reproduce_model(cluster[0].get_entry(round_number), model, updates)
        assert safetensors.numpy.save(reference) == safetensors.numpy.save(merged)


@pytest.mark.parametrize("is_secure", [False, True])
def test_small_change_of_a_matrix_counts_beside_a_large_change_of_statistics(create_cluster, is_secure):
    base = {"weight": np.zeros((4, 4), np.float32), "running_var": np.ones(4, np.float32)}
    cluster = create_cluster(3, weights=base, min_updates=3, secure_aggregation=is_secure, **SETTINGS)
    for peer, variance in zip(cluster, [1e2, 1e3, 1e4], strict=True):
        submit_weights(peer, 1, compute_update(base, peer.name, 1) | {"running_var": np.full(4, variance, np.float32)})
    cluster.wait_for_round(1)
    assert len(cluster[0].get_entry(1)["updates"]) == 3


@pytest.mark.parametrize("is_secure", [False, True])
def test_site_that_counts_voxels_is_excluded_in_its_first_round(create_cluster, is_secure):
    cluster = create_cluster(4, weights=WEIGHTS, secure_aggregation=is_secure, **SETTINGS)
    for peer, sample_count in zip(cluster, [10, 450, 940, 400 * 512 * 512], strict=True):
        submit_weights(peer, 1, compute_update(WEIGHTS, peer.name, 1), sample_count)
    cluster.wait_for_round(1)
    assert cluster[0].get_entry(1)["excluded"] == [{"member": cluster[3].name, "reason": "outlier"}]
    assert any("max_sample_count_ratio" in str(warning) for warning in cluster[0].get_status()["warnings"])


@pytest.mark.parametrize("is_secure", [False, True])
def test_site_below_max_distance_ratio_does_not_stop_the_merge(create_cluster, is_secure):
    cluster = create_cluster(5, weights=WEIGHTS, min_updates=4, secure_aggregation=is_secure, **SETTINGS)
    for peer, step in zip(cluster, [1.5, 1e-3, 1e-3, 2e-3, 2e-3], strict=True):
        submit_weights(peer, 1, WEIGHTS | {"weight": WEIGHTS["weight"] + np.float32(step)})
    cluster.wait_for_round(1)
    assert cluster[0].get_entry(1)["excluded"] == [{"member": cluster[0].name, "reason": "outlier"}]
    assert load_model(cluster[0], 1)["weight"] - WEIGHTS["weight"] == pytest.approx(1.5e-3, rel=0.05)


def test_site_that_dominates_the_masked_sum_does_not_stop_the_merge(create_cluster):
    cluster = create_cluster(5, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    for peer, step in zip(cluster, [0.4, 1e-3, 1e-3, 1e-3, 1e-3], strict=True):
        submit_weights(peer, 1, WEIGHTS | {"weight": WEIGHTS["weight"] + np.float32(step)})
    cluster.wait_for_round(1)
    assert cluster[0].get_entry(1)["excluded"] == [{"member": cluster[0].name, "reason": "outlier"}]
    assert load_model(cluster[0], 1)["weight"] - WEIGHTS["weight"] == pytest.approx(1e-3, rel=0.05)
