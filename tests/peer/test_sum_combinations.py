"""Three or more masked sums from one base model on real peers."""

import numpy as np
import pytest

from harness.repeated_updates import EarlierRound
from harness.withholding import WithholdingLimits, list_withholding_errors
from tests.operations.sites import wait_for_warning
from tests.peer.test_contributions import SETTINGS, WEIGHTS, list_reasons, load_model, submit_weights
from tests.support.cluster import compute_update, run_command


def submit_sum(cluster, sample_counts, seed=0):
    """`sample_counts` has the index of each site that submits. Return the round's entry."""
    round_number = cluster.get_committed_round() + 1
    for index, peer in enumerate(cluster):
        if index not in sample_counts:
            peer.request("POST", "/v1/trainer/end")
    for index, sample_count in sample_counts.items():
        submit_weights(cluster[index], round_number, compute_update(WEIGHTS, cluster[index].name, seed), sample_count)
    cluster.wait_for_round(round_number)
    return cluster[0].get_entry(round_number)


def revert_last_round(cluster):
    round_number = cluster.get_committed_round()
    for peer in cluster[: len(cluster) // 2 + 1]:
        run_command("study", "revert", peer.path, "--round", round_number - 1)
    cluster.wait_for_round(round_number + 1)


def test_third_weighting_of_four_repeated_updates_is_refused_until_the_seeds_change(create_cluster):
    """A combination of the three sums has only two sites."""
    cluster = create_cluster(4, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    for sample_counts in ([100] * 4, [100, 200, 400, 800]):
        assert len(submit_sum(cluster, dict(enumerate(sample_counts)))["updates"]) == 4
        revert_last_round(cluster)
    sample_counts = dict(enumerate([800, 400, 200, 100]))
    assert list_reasons(submit_sum(cluster, sample_counts)) == ["repeated_update"] * 4
    wait_for_warning(cluster[0], "no_merge", "too few for reweighting")
    assert len(submit_sum(cluster, sample_counts, seed=1)["updates"]) == 4


@pytest.mark.slow
def test_sites_that_another_sum_cancels_hide_nothing(create_cluster):
    """The first sum minus the other two is the update of the last site. No site of the third is in the second."""
    cluster = create_cluster(7, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    update_counts = []
    for site_indices in (range(7), range(3), range(3, 6)):
        update_counts.append(len(submit_sum(cluster, dict.fromkeys(site_indices, 100))["updates"]))
        if update_counts[-1]:
            revert_last_round(cluster)
    assert update_counts == [7, 3, 0]


@pytest.mark.slow
def test_matrix_that_a_combination_of_three_sums_exposes_is_withheld(create_cluster):
    """Four sites repeat their updates at three weightings. The other three have new steps, and do not train `head`."""
    base = {"weight": WEIGHTS["weight"], "head": WEIGHTS["weight"]}
    cluster = create_cluster(7, weights=base, secure_aggregation=True, **SETTINGS)
    earlier_rounds = []
    for round_number, sample_counts in ((1, [100] * 4), (3, [100, 200, 400, 800]), (5, [800, 400, 200, 100])):
        if earlier_rounds:
            revert_last_round(cluster)
        updates = [compute_update(base, peer.name, 0) for peer in cluster[:4]]
        updates += [compute_update(base, peer.name, round_number) | {"head": base["head"]} for peer in cluster[4:]]
        for peer, update, sample_count in zip(cluster, updates, [*sample_counts, 100, 100, 100], strict=True):
            submit_weights(peer, round_number, update, sample_count)
        cluster.wait_for_round(round_number)
        entry = cluster[0].get_entry(round_number)
        expected = {"head": "repeated_update"} if round_number == 5 else None
        assert entry["ring_scale"].get("withheld_tensors") == expected
        assert not list(list_withholding_errors(entry, base, updates, WithholdingLimits(3, 1000, earlier_rounds)))
        earlier_rounds.append(EarlierRound(entry, updates, 1000, has_same_members=True))


def create_step(site_index, variant):
    """Variant 0 is the site's step, and each other one deviates from it by 1% in its own direction.

    All of the deviation is in row 0, where it exceeds the int8 rounding of the merged difference.
    """
    steps = np.random.default_rng(site_index).normal(0, 0.01, (4, 64, 64))
    steps[0, 0] += 0.08 * steps[variant, 0] * bool(variant)
    return steps[0]


def submit_steps(cluster, steps):
    """`steps` has the step of each tensor, by site index. Return the sum that the model reveals of each tensor."""
    round_number = cluster.get_committed_round() + 1
    base = load_model(cluster[0], round_number - 1)
    for index, peer in enumerate(cluster):
        # An absent site submits the base model, so that the round waits for every site.
        tensors = steps.get(index, {})
        update = base | {name: (base[name] + step).astype("f4") for name, step in tensors.items()}
        submit_weights(peer, round_number, update)
    cluster.wait_for_round(round_number)
    return {name: len(cluster) * (values - base[name]) for name, values in load_model(cluster[0], round_number).items()}


def replay_rounds(cluster, rounds):
    """Submit each item of `rounds` from the same base model, and return the sums of the tensor `weight`."""
    sums = []
    for steps in rounds:
        if sums and any(values.any() for values in sums[-1].values()):
            revert_last_round(cluster)
        sums.append(submit_steps(cluster, steps))
    return np.array([item["weight"] for item in sums])


def create_rounds(variants):
    """`variants` has a word for each round, with each site's variant, or a dash if the site is absent."""
    return [
        {index: {"weight": create_step(index, int(variant))} for index, variant in enumerate(word) if variant != "-"}
        for word in variants.split()
    ]


def estimate_first_site_error(rounds, sums, coefficients):
    """Return the relative distance of the combination of `sums` from that of the first site's steps, in row 0."""
    terms = [factor * steps[0]["weight"][0] for factor, steps in zip(coefficients, rounds, strict=True) if 0 in steps]
    return np.linalg.norm(coefficients @ sums[:, 0] - sum(terms)) / np.linalg.norm(sum(terms))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("variants", "coefficients"),
    [
        pytest.param("00000 11100 20011 31111", [1, -1, -1, 1], id="repeated_deviations"),
        pytest.param("1111111 -000--- ----000 0000000", [0, -1, -1, 1], id="multiple_of_a_similar_sum"),
        pytest.param("-000000 -111000 -111--- 0000---", [-1, 1, -1, 1], id="absent_sites_of_a_similar_sum"),
    ],
)
def test_combination_with_inexact_multiples_exposes_no_site(create_cluster, variants, coefficients):
    rounds = create_rounds(variants)
    cluster = create_cluster(variants.index(" "), weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    sums = replay_rounds(cluster, rounds)
    assert estimate_first_site_error(rounds, sums, coefficients) > 0.5
    assert [item.any() for item in sums] == [True, True, True, False]


@pytest.mark.slow
def test_matrix_whose_deviations_cancel_in_a_combination_is_withheld(create_cluster):
    """Three further sites have new steps, and train only `head`."""
    rounds = create_rounds("00000 11100 20011 31111")
    for number, steps in enumerate(rounds):
        steps |= {index: {"head": create_step(8 * number + index, 0)} for index in range(5, 8)}
    cluster = create_cluster(8, weights=WEIGHTS | {"head": WEIGHTS["weight"]}, secure_aggregation=True, **SETTINGS)
    sums = replay_rounds(cluster, rounds)
    assert estimate_first_site_error(rounds, sums, [1, -1, -1, 1]) > 0.5
    assert [item.any() for item in sums] == [True, True, True, False]
    assert cluster[0].get_entry(7)["ring_scale"]["withheld_tensors"] == {"weight": "repeated_update"}


@pytest.mark.slow
def test_replays_with_new_deviations_or_none_are_merged(create_cluster):
    cluster = create_cluster(3, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    noise = np.random.default_rng(9).normal(0, 1e-6, (3, 3, 64, 64))
    rounds = [
        {index: {"weight": create_step(index, 0) + noise[number, index]} for index in range(3)}
        for number in (0, 1, 2, 1)
    ]
    assert all(item.any() for item in replay_rounds(cluster, rounds))


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site compares one earlier step at a time")
def test_collinear_deviations_do_not_expose_the_deviation_of_another_site(create_cluster):
    rounds = create_rounds("000 111 222")
    for index in (1, 2):
        rounds[2][index] = {"weight": 2 * create_step(index, 1) - create_step(index, 0)}
    cluster = create_cluster(3, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    assert estimate_first_site_error(rounds, replay_rounds(cluster, rounds), [1, -2, 1]) > 0.5
