"""Known leaks of secure sums. Each test states the right behavior."""

import numpy as np
import pytest

from tests.peer.test_contributions import SETTINGS, submit_weights
from tests.peer.test_decayed_matrices import apply_weight_decay, is_decayed
from tests.peer.test_repeated_matrices import BASE, create_steps, create_updates
from tests.peer.test_sum_combinations import submit_steps
from tests.support.cluster import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="16-bit rounding gives each element another decay rate")
def test_undeclared_weight_decay_of_a_16_bit_matrix_is_recognized():
    assert is_decayed(apply_weight_decay(BASE["weight"], rate=1e-4), dtype="BF16")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Adam's normalized L2 term is no multiple of the base")
def test_undeclared_l2_penalty_of_adam_is_recognized():
    gradient = 1e-4 * BASE["weight"]
    assert is_decayed(BASE["weight"] - 1e-3 * gradient / (np.abs(gradient) + 1e-8), step_count=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only step_count bounds the rounding errors")
def test_undeclared_weight_decay_of_many_unreported_steps_is_recognized():
    assert is_decayed(apply_weight_decay(BASE["weight"], 3000, 1e-6))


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
