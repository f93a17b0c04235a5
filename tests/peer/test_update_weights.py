"""Real peers merge a distant or dominant update with a limited weight, and the references reproduce the model."""

import numpy as np
import pytest
import safetensors.numpy

from harness.reference_ring import reproduce_model
from harness.repeated_updates import EarlierRound
from harness.weight_limits import LIMIT_FIELDS, compute_limit_fields
from harness.withholding import WithholdingLimits, list_withholding_errors
from tests.consortium.test_previous_release import old_command  # noqa: F401
from tests.peer.test_contributions import SETTINGS, list_reasons, load_model, revert_to_initial_model, submit_weights

BASE = {
    "weight": np.random.default_rng(0).normal(0, 0.1, (64, 64)).astype("f4"),
    "bias": np.zeros(64, "f4"),
}


def submit_steps(cluster, step_sizes, sample_counts=None, seed=0):
    """Return the committed entry, and the length of the merged step in units of a step of size 1."""
    round_number, updates = cluster.get_committed_round() + 1, {}
    base = load_model(cluster[0], round_number - 1)
    for index, (peer, size) in enumerate(zip(cluster, step_sizes, strict=False)):
        generator = np.random.default_rng([seed, index, 1])
        steps = {name: generator.normal(0, 1e-3 * size, values.shape) for name, values in base.items()}
        updates[peer.name] = {name: (values + steps[name]).astype("f4") for name, values in base.items()}
        submit_weights(peer, round_number, updates[peer.name], sample_counts[index] if sample_counts else 100)
    cluster.wait_for_round(round_number, cluster[: len(step_sizes)])
    entry, model = cluster[0].get_entry(round_number), load_model(cluster[0], round_number)
    expected = reproduce_model(entry, base, [updates[fields["member"]] for fields in entry["updates"]])
    assert safetensors.numpy.save(model) == safetensors.numpy.save(expected)
    limits = [{name: item[name] for name in LIMIT_FIELDS if name in item} for item in entry["updates"]]
    assert limits == compute_limit_fields(entry, 1000)
    return entry, np.std(model["weight"] - base["weight"]) / 1e-3


def list_field_values(entry, name):
    return {fields["member"]: fields[name] for fields in entry["updates"] if name in fields}


@pytest.mark.parametrize(
    ("site_count", "settings"),
    [
        (3, {}),
        (4, {"compression": "int8", "max_group_size": 2}),
        (3, {"secure_aggregation": True}),
    ],
)
def test_update_at_700_median_distances_moves_the_model_like_an_ordinary_one(create_cluster, site_count, settings):
    cluster = create_cluster(site_count, weights=BASE, **settings, **SETTINGS)
    for seed, size in enumerate([700, 700, 1]):
        entry, step_size = submit_steps(cluster, [size] + [1] * (site_count - 1), seed=seed)
        assert list_field_values(entry, "step_scale") == ({cluster[0].name: 1 / 512} if size > 1 else {})
        assert len(entry["updates"]) == site_count and 0.4 < step_size < 0.8
    cluster.assert_agreement()


def test_statistic_of_a_site_whose_matrix_diverges_does_not_count_toward_a_masked_sum(create_cluster):
    """At 1/512 of its weight, it would let each of the two other sites compute the other's."""
    cluster = create_cluster(3, weights=BASE, secure_aggregation=True, **SETTINGS)
    generator = np.random.default_rng(1)
    for peer, size in zip(cluster, [700, 1, 1], strict=True):
        steps = {"weight": generator.normal(0, 1e-3 * size, (64, 64)), "bias": generator.normal(0, 1e-3, 64)}
        submit_weights(peer, 1, {name: (BASE[name] + step).astype("f4") for name, step in steps.items()})
    cluster.wait_for_round(1)
    model = load_model(cluster[0], 1)
    assert not model["bias"].any() and not np.array_equal(model["weight"], BASE["weight"])
    assert cluster[0].get_entry(1)["ring_scale"]["withheld_tensors"] == {"bias": "too_few_sites"}


def test_site_that_dominates_a_masked_sum_is_merged_with_a_lower_sample_count(create_cluster):
    cluster = create_cluster(3, weights=BASE, secure_aggregation=True, **SETTINGS)
    for seed in range(2):
        entry, step_size = submit_steps(cluster, [20, 1, 1], [2000, 100, 100], seed)
        assert list_field_values(entry, "merged_sample_count") == {cluster[0].name: 128}
        assert step_size == pytest.approx(20 * 128 / 328, rel=0.1)
    assert not entry["ring_scale"].get("is_replacement")


@pytest.mark.parametrize(("step_sizes", "sample_counts"), [([20, 1, 1], None), ([20, 1, 1], [3000, 100, 100])])
def test_repeated_sum_with_a_limited_weight_is_merged_after_a_revert(create_cluster, step_sizes, sample_counts):
    cluster = create_cluster(3, weights=BASE, secure_aggregation=True, **SETTINGS)
    first, step_size = submit_steps(cluster, step_sizes, sample_counts)
    assert any(list_field_values(first, name) for name in LIMIT_FIELDS)
    revert_to_initial_model(cluster, cluster.peers)
    repeated, repeated_step_size = submit_steps(cluster, step_sizes, sample_counts)
    assert list_reasons(repeated) == [] and repeated_step_size == pytest.approx(step_size, rel=0.01)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a limit also scales the step to zero")
def test_weight_that_every_site_prunes_is_zero_beside_a_scaled_step(create_cluster):
    cluster, generator = create_cluster(3, weights=BASE, **SETTINGS), np.random.default_rng(3)
    for peer, size in zip(cluster, [300, 1, 1], strict=True):
        weight = (BASE["weight"] + generator.normal(0, 1e-3 * size, (64, 64))).astype("f4")
        weight[0, :8] = 0
        submit_weights(peer, 1, BASE | {"weight": weight})
    cluster.wait_for_round(1)
    assert not load_model(cluster[0], 1)["weight"][0, :8].any()


CLIPPING = {"merge": "clipped_mean", "clip_distance": 0.12}


def list_withheld_tensors_after_revert(create_cluster, step_sizes, **options):
    """Site 0 has `step_sizes` in its head before and after a revert. Site 2 then stops, and sites 3 and 4 repeat.

    Only the step of site 0 hides that of site 2 from site 1, in the difference of the two sums.
    """
    base, generator = {"weight": BASE["weight"], "head": BASE["weight"]}, np.random.default_rng(2)
    cluster = create_cluster(5, weights=base, secure_aggregation=True, min_updates=3, **options, **SETTINGS)

    def create_update(head_size=1):
        sizes = {"weight": 1e-3, "head": 1e-3 * head_size}
        return {name: (base[name] + generator.normal(0, size, (64, 64))).astype("f4") for name, size in sizes.items()}

    def submit_updates(updates):
        round_number = cluster.get_committed_round() + 1
        for peer, update in zip(cluster, updates, strict=True):
            submit_weights(peer, round_number, update)
        cluster.wait_for_round(round_number)
        return cluster[0].get_entry(round_number)

    first = [create_update(size) for size in (step_sizes[0], 1, 1, 1, 1)]
    earlier_round = EarlierRound(submit_updates(first), first, 1000, has_same_members=True)
    revert_to_initial_model(cluster, cluster.peers)
    second = [create_update(step_sizes[1]) if step_sizes[1] else base, create_update(), base, *first[3:]]
    entry = submit_updates(second)
    assert list(list_withholding_errors(entry, base, second, WithholdingLimits(3, 1000, [earlier_round]))) == []
    return entry["ring_scale"].get("withheld_tensors", {})


@pytest.mark.slow
@pytest.mark.parametrize(
    ("step_sizes", "settings", "is_exposed"),
    [((100, 100), {}, True), ((100, 0), {}, True), ((100, 100), CLIPPING, True), ((100, 1), {}, False)],
)
def test_attenuated_matrix_hides_no_other_site_in_a_difference(create_cluster, step_sizes, settings, is_exposed):
    expected = {"weight": "repeated_update"} if is_exposed else {}
    assert list_withheld_tensors_after_revert(create_cluster, step_sizes, **settings) == expected


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a header of format 5 has no unattenuated_counts")
def test_clipped_matrix_hides_no_other_site_in_a_difference_of_format_5(create_cluster, old_command):  # noqa: F811
    assert list_withheld_tensors_after_revert(create_cluster, (100, 100), founder_command=old_command, **CLIPPING)
