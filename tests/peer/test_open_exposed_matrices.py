"""Known leaks of secure sums. Each test states the right behavior."""

import numpy as np
import pytest

from tests.peer.test_contributions import SETTINGS, submit_weights
from tests.peer.test_decayed_matrices import apply_weight_decay
from tests.peer.test_repeated_matrices import BASE, create_steps, create_updates
from tests.peer.test_sum_combinations import submit_steps
from tests.support.cluster import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="data can also move all elements of a vector inward")
def test_undeclared_l2_penalty_of_adam_does_not_hide_the_only_site_that_trains_a_vector(create_cluster):
    weights = BASE | {"norm": np.linspace(0.5, 1.5, 64, dtype="f4")}
    cluster, steps = create_cluster(3, weights=weights, secure_aggregation=True, **SETTINGS), create_steps(3, 1)
    steps[0]["norm"] = np.random.default_rng(0).normal(0, 0.01, 64)
    steps[1]["norm"] = steps[2]["norm"] = -1e-3 * np.sign(weights["norm"])
    assert not submit_steps(cluster, steps)["norm"].any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only step_count separates rounding from a weak gradient")
def test_unreported_weight_decay_steps_do_not_hide_the_only_site_that_trains_a_pretrained_gain(create_cluster):
    weights = BASE | {"norm": np.linspace(0.5, 1.5, 64, dtype="f4")}
    cluster, steps = create_cluster(3, weights=weights, secure_aggregation=True, **SETTINGS), create_steps(3, 1)
    steps[0]["norm"] = np.random.default_rng(0).normal(0, 0.01, 64)
    steps[1]["norm"] = steps[2]["norm"] = apply_weight_decay(weights["norm"]) - weights["norm"]
    assert not submit_steps(cluster, steps)["norm"].any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a step that moves every element inward hides no other")
def test_matrix_is_merged_if_weight_decay_outweighs_the_gradient_at_one_site(create_cluster):
    cluster, steps = create_cluster(3, weights=BASE, secure_aggregation=True, **SETTINGS), create_steps(3, 1)
    steps[0]["weight"] = -np.sign(BASE["weight"]) * abs(steps[0]["weight"])
    assert submit_steps(cluster, steps)["weight"].any()


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a secure update is not compared with plain rounds")
def test_matrix_with_the_values_of_the_preceding_plain_round_is_withheld(create_cluster):
    cluster = create_cluster(4, weights=BASE, min_updates=3, **SETTINGS)
    change = {"type": "set", "settings": {"secure_aggregation": True}}
    for peer in cluster[:3]:
        wait_until(lambda peer=peer: peer.request("POST", "/v1/proposals", change))
    submit_steps(cluster, create_steps(3, 1))
    while not cluster[0].get_entry(cluster.get_committed_round())["changes"]:
        submit_steps(cluster, {})
    round_number = cluster.get_committed_round() + 1
    for peer, update in zip(cluster, create_updates(create_steps(4, 2)), strict=True):
        submit_weights(peer, round_number, update)
    cluster.wait_for_round(round_number)
    assert cluster[0].get_entry(round_number)["ring_scale"].get("withheld_tensors") == {"weight": "repeated_update"}
