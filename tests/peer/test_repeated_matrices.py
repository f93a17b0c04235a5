"""A repeated matrix stays hidden although other tensors of the update or of the base model differ."""

import numpy as np
import pytest

from harness.repeated_updates import EarlierRound
from harness.withholding import WithholdingLimits, list_withholding_errors
from swarmledger.masking.sketches import list_equal_matrices
from tests.peer.test_contributions import SETTINGS, WEIGHTS, list_reasons, revert_to_initial_model
from tests.peer.test_near_repeats import create_sketch
from tests.peer.test_sum_combinations import create_step, submit_steps

BASE = WEIGHTS | {"head": WEIGHTS["weight"]}


def create_steps(site_count, head_seed):
    return {
        index: {"weight": create_step(index, 0), "head": create_step(10 * head_seed + index, 0)}
        for index in range(site_count)
    }


def create_updates(steps):
    site_steps = (steps.get(index, {}) for index in range(4))
    return [BASE | {name: (BASE[name] + step).astype("f4") for name, step in item.items()} for item in site_steps]


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(4, weights=BASE, secure_aggregation=True, **SETTINGS)


def test_matrix_that_is_repeated_beside_a_new_one_is_withheld_until_the_absent_site_returns(cluster):
    first, second = create_steps(4, 1), create_steps(3, 2)
    submit_steps(cluster, first)
    revert_to_initial_model(cluster, cluster.peers)
    for round_number, steps in enumerate([second, create_steps(3, 3), create_steps(3, 4)], 3):
        sums = submit_steps(cluster, steps)
        assert sums["head"].any() and not sums["weight"].any()
        assert cluster[0].get_entry(round_number)["ring_scale"]["withheld_tensors"] == {"weight": "repeated_update"}
    earlier = EarlierRound(cluster[0].get_entry(1), create_updates(first), 1000, has_same_members=True)
    limits = WithholdingLimits(3, 1000, [earlier])
    entry, updates = cluster[0].get_entry(3), create_updates(second)
    assert not list(list_withholding_errors(entry, BASE, updates, limits))
    del entry["ring_scale"]["withheld_tensors"]
    [error] = list_withholding_errors(entry, BASE, updates, limits)
    assert error == "merges 'weight', which must be withheld as repeated_update"
    assert submit_steps(cluster, create_steps(4, 5))["weight"].any()


@pytest.mark.parametrize("is_before_revert", [False, True])
def test_round_that_changes_only_statistics_hides_no_repeat(cluster, is_before_revert):
    statistics = {index: {"running_mean": create_step(index, 0)[0]} for index in range(4)}
    if is_before_revert:
        assert submit_steps(cluster, statistics)["running_mean"].any()
    submit_steps(cluster, create_steps(4, 1))
    revert_to_initial_model(cluster, cluster.peers)
    if not is_before_revert:
        assert submit_steps(cluster, statistics)["running_mean"].any()
    submit_steps(cluster, create_steps(3, 1))
    assert list_reasons(cluster[0].get_entry(4)) == ["repeated_update"] * 4
    assert submit_steps(cluster, create_steps(3, 1))["weight"].any()


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sketch has only a digest of each matrix")
def test_matrix_that_is_nearly_repeated_beside_a_new_one_is_withheld(cluster):
    submit_steps(cluster, create_steps(4, 1))
    revert_to_initial_model(cluster, cluster.peers)
    steps = create_steps(3, 2)
    for index, tensors in steps.items():
        tensors["weight"] += np.random.default_rng([1, index]).normal(0, 1e-7, (64, 64))
    assert not submit_steps(cluster, steps)["weight"].any()


def create_head_steps(head_seed):
    return {index: {"head": tensors["head"]} for index, tensors in create_steps(4, head_seed).items()}


@pytest.mark.parametrize(("count_before_revert", "count_after_revert"), [(0, 1), (0, 3), (2, 0)])
def test_round_that_freezes_a_matrix_hides_no_repeat(cluster, count_before_revert, count_after_revert):
    for number in range(count_before_revert):
        submit_steps(cluster, create_head_steps(10 + number))
    submit_steps(cluster, create_steps(4, 1))
    revert_to_initial_model(cluster, cluster.peers)
    for number in range(count_after_revert):
        submit_steps(cluster, create_head_steps(20 + number))
    for head_seed in (3, 4):
        sums = submit_steps(cluster, create_steps(3, head_seed))
        assert sums["head"].any() and not sums["weight"].any()
    assert submit_steps(cluster, create_steps(4, 5))["weight"].any()


def test_new_steps_in_a_matrix_that_was_frozen_are_merged(cluster):
    submit_steps(cluster, create_steps(4, 1))
    revert_to_initial_model(cluster, cluster.peers)
    submit_steps(cluster, create_head_steps(2))
    assert submit_steps(cluster, {index: {"weight": create_step(50 + index, 0)} for index in range(3)})["weight"].any()


def test_round_that_withholds_a_matrix_of_too_few_sites_hides_no_repeat(cluster):
    submit_steps(cluster, create_steps(4, 1))
    revert_to_initial_model(cluster, cluster.peers)
    steps = create_head_steps(2)
    steps[0]["weight"] = create_step(50, 0)
    submit_steps(cluster, steps)
    assert not submit_steps(cluster, create_steps(3, 3))["weight"].any()


def test_matrix_that_differs_only_outside_its_sample_is_no_repeat():
    step = np.random.default_rng(0).normal(size=(2**15, 256))
    other_step = step.copy()
    other_step[0, 1] += 1
    assert list_equal_matrices(create_sketch(step), create_sketch(step), 1) == (0,)
    assert list_equal_matrices(create_sketch(other_step), create_sketch(step), 1) == ()


def test_second_replay_after_a_round_of_only_statistics_is_compared(cluster):
    second = {index: {"weight": create_step(50 + index, 0)} for index in range(4)}
    submit_steps(cluster, create_steps(4, 1))
    submit_steps(cluster, second)
    revert_to_initial_model(cluster, cluster.peers)
    submit_steps(cluster, {index: {"running_mean": create_step(index, 0)[0]} for index in range(4)})
    assert submit_steps(cluster, create_steps(4, 1))["weight"].any()
    del second[3]
    assert not submit_steps(cluster, second)["weight"].any()


@pytest.mark.parametrize("deviation", [1e-4, 1e-2])
def test_exact_multiple_of_a_matrix_is_merged_although_one_whole_update_is_similar(cluster, deviation):
    first, second = create_steps(4, 1), create_steps(4, 2)
    second[0]["head"] = first[0]["head"] + deviation * second[0]["head"]
    submit_steps(cluster, first)
    revert_to_initial_model(cluster, cluster.peers)
    assert submit_steps(cluster, second)["weight"].any()


@pytest.mark.slow
def test_rounds_in_which_only_a_new_site_trains_a_matrix_hide_no_repeat(create_cluster):
    cluster = create_cluster(5, weights=BASE, secure_aggregation=True, **SETTINGS)
    submit_steps(cluster, create_steps(4, 1))
    revert_to_initial_model(cluster, cluster.peers)
    for head_seed in (2, 3):
        submit_steps(cluster, create_head_steps(head_seed) | {4: {"weight": create_step(50 + head_seed, 0)}})
    assert not submit_steps(cluster, create_steps(3, 4))["weight"].any()
