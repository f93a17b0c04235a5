"""A step of only weight decay is a multiple of the base model, so it neither needs nor gives any cover."""

import functools

import numpy as np
import pytest
import safetensors.numpy

from harness.withholding import WithholdingLimits, _is_decayed, list_withholding_errors
from swarmledger.masking.weight_decay import find_undecayed_matrices
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.ring.segments import RingLayout
from swarmledger.merge.schema import NUMPY_DTYPES, TensorSpec
from tests.peer.test_contributions import SETTINGS, revert_to_initial_model
from tests.peer.test_repeated_matrices import BASE, create_steps, create_updates
from tests.peer.test_sum_combinations import submit_steps
from tests.support.cluster import wait_until


def apply_weight_decay(values, step_count=100, rate=1e-5):
    for _ in range(step_count):
        values = values * np.float32(1 - rate)
    return values


def create_decay_steps(site_count, head_seed, decayed_count):
    """The first `decayed_count` sites have no gradient in the tensor `weight`."""
    steps = create_steps(site_count, head_seed)
    for index in range(decayed_count):
        steps[index]["weight"] = apply_weight_decay(BASE["weight"], rate=1e-4) - BASE["weight"]
    return steps


@pytest.mark.parametrize(("site_count", "decayed_count", "is_merged"), [(3, 3, True), (4, 2, False)])
def test_repeated_matrix_is_merged_only_if_no_site_trains_it(create_cluster, site_count, decayed_count, is_merged):
    cluster = create_cluster(site_count + 1, weights=BASE, secure_aggregation=True, **SETTINGS)
    assert submit_steps(cluster, create_decay_steps(site_count + 1, 1, decayed_count + is_merged))["weight"].any()
    revert_to_initial_model(cluster, cluster.peers)
    sums = submit_steps(cluster, create_decay_steps(site_count, 2, decayed_count))
    assert sums["head"].any() and sums["weight"].any() == is_merged


def test_weight_decay_does_not_hide_the_only_site_that_trains_a_matrix(create_cluster):
    cluster = create_cluster(4, weights=BASE, secure_aggregation=True, **SETTINGS)
    steps = create_decay_steps(4, 1, 3)
    submit_steps(cluster, steps)
    entry = cluster[0].get_entry(1)
    assert entry["ring_scale"].get("withheld_tensors") == {"weight": "too_few_sites"}
    limits = WithholdingLimits(3, 1000)
    assert not list(list_withholding_errors(entry, BASE, create_updates(steps), limits))
    rates = np.random.default_rng(0).uniform(0.01, 0.015, (64, 64))
    uneven_steps = {index: item | {"weight": -rates * BASE["weight"]} for index, item in steps.items()}
    for other_steps in (create_decay_steps(4, 1, 4), uneven_steps):
        [error] = list_withholding_errors(entry, BASE, create_updates(other_steps), limits)
        assert error.startswith("withholds 'weight'")
    del entry["ring_scale"]["withheld_tensors"]
    [error] = list_withholding_errors(entry, BASE, create_updates(steps), limits)
    assert error.startswith("merges 'weight'")


def test_weight_decay_of_the_site_with_the_most_steps_withholds_nothing(create_cluster):
    cluster = create_cluster(3, weights=BASE, secure_aggregation=True, **SETTINGS)
    for peer, update, step_count in zip(cluster, create_updates(create_steps(3, 1)), (3000, 500, 400), strict=False):
        body = safetensors.numpy.save(update | {"weight": apply_weight_decay(BASE["weight"], step_count, 1e-6)})
        query = {"base_model_hash": peer.get_entry(0)["model_hash"], "sample_count": 100, "step_count": step_count}
        wait_until(functools.partial(peer.put_update, 1, body, **query))
    cluster.wait_for_round(1)
    entry = cluster[0].get_entry(1)
    assert len(entry["updates"]) == 3 and not entry["ring_scale"].get("withheld_tensors")


def is_decayed(values, base=BASE["weight"], dtype="F32", step_count=0):
    layout = ModelLayout([TensorSpec("weight", dtype, base.shape)])
    models, size = [item.astype(NUMPY_DTYPES[dtype]).tobytes() for item in (values, base)], layout.chunk_size
    return not any(
        find_undecayed_matrices(
            RingLayout(layout), index, *(data[index * size :][:size] for data in models), step_count
        )
        for index in range(layout.chunk_count)
    )


@pytest.mark.parametrize(("step_count", "rate"), [(1, 1e-5), (1000, 1e-6), (1000, 1e-5), (100, 1e-2)])
def test_weight_decay_is_recognized_unless_one_element_has_a_gradient(step_count, rate):
    values = apply_weight_decay(BASE["weight"], step_count, rate)
    assert is_decayed(values)
    values[5, 5] *= 0.999
    assert not is_decayed(values)


@pytest.mark.parametrize("rate", [6e-8, 1e-7, 3e-7, 5e-7, 1e-6, 1e-5])
@pytest.mark.parametrize("step_count", [1, 400, 1500, 20000])
def test_weight_decay_is_recognized_at_every_step_count(step_count, rate):
    values = apply_weight_decay(BASE["weight"], step_count, rate)
    assert is_decayed(values, step_count=step_count)
    values[5, 5] *= 0.99
    assert not is_decayed(values, step_count=step_count)


@pytest.mark.parametrize("rate", [6e-8, 1e-7, 2e-7, 1e-6])
@pytest.mark.parametrize("step_count", [1, 40, 1024])
def test_weight_decay_at_a_small_rate_is_recognized_without_a_step_count(step_count, rate):
    values = apply_weight_decay(BASE["weight"], step_count, rate)
    assert is_decayed(values)
    values[5, 5] *= 0.999
    assert not is_decayed(values)


def test_unchanged_matrix_and_constant_step_are_no_weight_decay():
    ones = np.ones((8, 8))
    assert not is_decayed(BASE["weight"]) and not is_decayed(ones - 0.01, ones) and not is_decayed(0 * ones, 0 * ones)


@pytest.mark.parametrize("step_count", [1, 30, 1000, 5000])
def test_peer_recognizes_weight_decay_within_the_bounds_of_the_harness(step_count):
    generator, outcomes = np.random.default_rng(step_count), set()
    base = BASE["weight"]
    for _ in range(300):
        rate, deviation = 10 ** generator.uniform((-7, -9), (-1, -2))
        values = (base * (1 - rate + deviation * generator.uniform(-1, 1, base.shape))).astype("f4")
        must, may = (_is_decayed(base.ravel(), values.ravel(), step_count, is_certain) for is_certain in (True, False))
        assert must <= is_decayed(values, step_count=step_count) <= may, (rate, deviation)
        # Between the harness's bounds, the limits of the rates' spread decide.
        rates = 1 - values.astype("f8") / base
        max_spread = max(min(2**-13, rates.min() / 4), min(step_count * 2**-23, rates.min()))
        expected = 0 < rates.max() < 1 and np.ptp(rates) <= max_spread
        assert is_decayed(values, step_count=step_count) == expected, (rate, deviation)
        outcomes.add((must, may))
    assert outcomes >= {(True, True), (False, False)}
