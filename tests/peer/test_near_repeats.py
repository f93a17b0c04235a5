"""Steps that repeat earlier ones only up to rounding do not cancel in a difference of two sums."""

import numpy as np
import pytest

from swarmledger.masking.sketches import (
    MAX_REPEAT_DISTANCE,
    compute_chunk_sketches,
    encode_sketch,
    estimate_relative_distance,
)
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.ring.segments import RingLayout
from swarmledger.merge.schema import TensorSpec
from tests.peer.test_contributions import SETTINGS, list_reasons, load_model, revert_to_initial_model, submit_weights

BASE = {name: np.random.default_rng(0).normal(0, 0.1, (64, 64)).astype("f4") for name in ("body", "head")}


def create_sketch(step):
    layout = ModelLayout([TensorSpec("weight", "F32", step.shape)])
    ring_layout, data, size = RingLayout(layout), step.astype("f4").tobytes(), layout.chunk_size
    chunks = dict(enumerate(data[start : start + size] for start in range(0, len(data), size)))
    bases = {index: bytes(len(chunk)) for index, chunk in chunks.items()}
    return encode_sketch(compute_chunk_sketches(ring_layout, chunks, bases).values())


@pytest.mark.parametrize("shape", [(32, 32), (1, 512), (512,)])
def test_sketch_recognizes_steps_within_the_documented_distance_and_no_steps_at_five_times_that(shape):
    for step, deviation in np.random.default_rng(0).normal(size=(200, 2, *shape)):
        sketch, near, far = (create_sketch(step + distance * deviation) for distance in (0, 1e-3, 5e-3))
        assert estimate_relative_distance(near, sketch) < MAX_REPEAT_DISTANCE < estimate_relative_distance(far, sketch)


def test_sketch_estimates_the_distance_of_steps_with_correlated_elements():
    """A layer with non-negative inputs has steps whose rows are nearly equal."""
    generator = np.random.default_rng(0)
    correlated, independent = np.ones((2**13, 256)), generator.normal(size=(2**13, 256))
    for step, deviation in ((correlated, independent), (independent, correlated)):
        distance = estimate_relative_distance(create_sketch(step + 1e-3 * deviation), create_sketch(step))
        assert 0.5e-3 < distance < MAX_REPEAT_DISTANCE


def test_sketch_covers_the_last_row_of_a_large_matrix():
    step = np.zeros((2**14, 256))
    step[-1] = np.random.default_rng(0).normal(size=256)
    assert estimate_relative_distance(create_sketch(1.0001 * step), create_sketch(step)) < MAX_REPEAT_DISTANCE


def submit_steps(cluster, peers, seed, deviations=(0, 0, 0, 0), head_factors=(1, 1, 1, 1)):
    """A site's step depends on `seed` and on its relative deviation, not on the base. Return the round's entry."""
    round_number = cluster.get_committed_round(peers) + 1
    for index, peer in enumerate(peers):
        base = load_model(peer, round_number - 1)
        steps, noise = np.random.default_rng([seed, index]).normal(0, 0.01, (2, 2, 64, 64))
        body, head = (steps + deviations[index] * noise).astype("f4")
        weights = {"body": base["body"] + body, "head": base["head"] + head_factors[index] * head}
        submit_weights(peer, round_number, weights)
    cluster.wait_for_round(round_number, peers)
    return peers[0].get_entry(round_number)


def test_repeats_from_a_recreated_model_without_one_site_are_reweighted(create_cluster):
    cluster = create_cluster(4, weights=BASE, secure_aggregation=True, **SETTINGS)
    entries = [submit_steps(cluster, cluster.peers, seed) for seed in range(3)]
    revert_to_initial_model(cluster, cluster.peers)
    for seed in range(2):
        replayed = submit_steps(cluster, cluster.peers, seed)
        assert len(replayed["updates"]) == 4 and replayed["model_hash"] != entries[seed]["model_hash"]
    cluster[3].kill()
    assert list_reasons(submit_steps(cluster, cluster[:3], 2)) == [*["repeated_update"] * 3, "offline"]
    assert len(submit_steps(cluster, cluster[:3], 2)["updates"]) == 3


@pytest.mark.parametrize(("deviation", "expected_count"), [(0.01, 3), (1, 0)])
def test_three_sites_merge_while_their_steps_drift_past_the_limit_for_a_repeat(
    create_cluster, deviation, expected_count
):
    cluster = create_cluster(3, weights=BASE, secure_aggregation=True, **SETTINGS)
    submit_steps(cluster, cluster.peers, 0)
    revert_to_initial_model(cluster, cluster.peers)
    entry = submit_steps(cluster, cluster.peers, 0, deviations=(5e-4, 5e-4, deviation))
    assert len(entry["updates"]) == expected_count
    assert not entry.get("ring_scale", {}).get("withheld_tensors")


def test_matrix_that_the_earlier_round_withheld_has_no_difference(create_cluster):
    cluster = create_cluster(4, weights=BASE, secure_aggregation=True, **SETTINGS)
    assert submit_steps(cluster, cluster.peers, 0, head_factors=(1, 1, 0, 0))["ring_scale"]["withheld_tensors"]
    revert_to_initial_model(cluster, cluster.peers)
    entry = submit_steps(cluster, cluster.peers, 0, deviations=(0, 1, 1, 1), head_factors=(1, 1, 1, 0))
    assert len(entry["updates"]) == 4 and "withheld_tensors" not in entry["ring_scale"]


@pytest.mark.parametrize("deviations", [(1e-5, 1e-5, 1e-5, 0.03), (1e-6, 1e-6, 1e-6, 1e-3), (1e-7, 1e-7, 1e-7, 1e-4)])
def test_rounding_noise_does_not_hide_the_deviation_of_one_site(create_cluster, deviations):
    cluster = create_cluster(4, weights=BASE, secure_aggregation=True, **SETTINGS)
    submit_steps(cluster, cluster.peers, 0)
    revert_to_initial_model(cluster, cluster.peers)
    refused, reweighted = (submit_steps(cluster, cluster.peers, 0, deviations) for _ in range(2))
    assert list_reasons(refused) == ["repeated_update"] * 4
    assert len(reweighted["updates"]) == 4


@pytest.mark.parametrize(("deviations", "expected_count"), [((1e-6, 3e-6, 1e-5), 3), ((1e-8, 1e-7, 1e-4), 0)])
def test_three_sites_merge_their_rounding_noise_unless_one_dominates_it(create_cluster, deviations, expected_count):
    cluster = create_cluster(3, weights=BASE, secure_aggregation=True, **SETTINGS)
    submit_steps(cluster, cluster.peers, 0)
    revert_to_initial_model(cluster, cluster.peers)
    entry = submit_steps(cluster, cluster.peers, 0, deviations)
    assert len(entry["updates"]) == expected_count
    assert not entry.get("ring_scale", {}).get("withheld_tensors")


@pytest.mark.parametrize(("deviation", "expected_counts"), [(1e-3, [4]), (0.02, [0, 4])])
def test_spare_site_is_used_to_reweight_a_deviation_that_is_20_times_the_others(
    create_cluster, deviation, expected_counts
):
    cluster = create_cluster(4, weights=BASE, secure_aggregation=True, **SETTINGS)
    submit_steps(cluster, cluster.peers, 0)
    revert_to_initial_model(cluster, cluster.peers)
    entries = [submit_steps(cluster, cluster.peers, 0, (1e-3, 1e-3, 1e-3, deviation)) for _ in expected_counts]
    assert [len(entry["updates"]) for entry in entries] == expected_counts


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="replayed steps that drift apart differ as widely, and must be merged")
def test_deviation_that_is_20_times_the_others_is_refused_without_a_spare_site(create_cluster):
    cluster = create_cluster(3, weights=BASE, secure_aggregation=True, **SETTINGS)
    submit_steps(cluster, cluster.peers, 0)
    revert_to_initial_model(cluster, cluster.peers)
    assert not submit_steps(cluster, cluster.peers, 0, deviations=(1e-3, 1e-3, 0.02))["updates"]


def test_unequal_rounding_noise_is_merged_once_reweighting_is_no_longer_possible(create_cluster):
    cluster = create_cluster(4, weights=BASE, secure_aggregation=True, **SETTINGS)
    submit_steps(cluster, cluster.peers, 0)
    deviations = (1e-5, 1e-5, 1e-5, 1e-4)
    revert_to_initial_model(cluster, cluster.peers)
    refused, reweighted = (submit_steps(cluster, cluster.peers, 0, deviations) for _ in range(2))
    assert list_reasons(refused) == ["repeated_update"] * 4 and len(reweighted["updates"]) == 4
    revert_to_initial_model(cluster, cluster.peers, 2)
    entry = submit_steps(cluster, cluster.peers, 0, deviations)
    assert len(entry["updates"]) == 4 and not entry["ring_scale"].get("withheld_tensors")
