"""In a secure round, the change of a large value must not make the step of its vector too coarse."""

import contextlib
import functools

import numpy as np
import pytest
import safetensors.numpy

from swarmledger.errors import RequestError
from tests.consortium.test_previous_release import old_command  # noqa: F401
from tests.peer.test_contributions import SETTINGS
from tests.peer.test_repeated_matrices import BASE, create_steps
from tests.peer.test_sum_combinations import submit_steps


def test_vector_whose_mask_value_decays_is_merged(create_cluster):
    bias, step = np.zeros((2, 40_000), "f4")
    bias[0], step[0], step[-1] = -1e30, 1e27, 1e-3
    cluster = create_cluster(3, weights=BASE | {"logits": bias}, secure_aggregation=True, **SETTINGS)
    for seed in (1, 2):
        steps = {index: item | {"logits": step} for index, item in create_steps(3, seed).items()}
        assert submit_steps(cluster, steps)["logits"] == pytest.approx(3 * step, rel=1e-3)


def test_small_elements_of_a_statistic_are_merged_beside_one_large_element(create_cluster):
    is_large = np.arange(64) < 1
    variances, step = np.where(is_large, 1e10, 1e-4).astype("f4"), np.where(is_large, 4e9, -7e-5).astype("f4")
    cluster = create_cluster(3, weights=BASE | {"norm.running_var": variances}, secure_aggregation=True, **SETTINGS)
    steps = {index: item | {"norm.running_var": step} for index, item in create_steps(3, 1).items()}
    assert submit_steps(cluster, steps)["norm.running_var"] == pytest.approx(3 * step, rel=1e-3)


@pytest.fixture
def create_format_5_cluster(create_cluster, old_command):  # noqa: F811
    return functools.partial(create_cluster, founder_command=old_command)


@pytest.mark.slow
def test_update_whose_mask_value_decays_is_refused_in_format_5_until_that_value_is_constant(create_format_5_cluster):
    # The mask value is in another chunk than the trained element.
    bias, step = np.zeros((2, 40_000), "f4")
    bias[0], step[-1] = -1e30, 1e-3
    cluster = create_format_5_cluster(3, weights=BASE | {"logits": bias}, secure_aggregation=True, **SETTINGS)
    cluster[0].wait_for_state("ready")
    body = safetensors.numpy.save(BASE | {"logits": bias * np.float32(0.999) + step})
    with pytest.raises(RequestError, match=r"tensor 'logits' has a large value that changes by 1e\+27") as error:
        cluster[0].put_update(1, body, base_model_hash=cluster[0].get_entry(0)["model_hash"], sample_count=100)
    assert error.value.code == "invalid_update"
    steps = {index: item | {"logits": step} for index, item in create_steps(3, 1).items()}
    assert submit_steps(cluster, steps)["logits"] == pytest.approx(3 * step)


@pytest.mark.slow
@pytest.mark.parametrize("large_count", [1, 63])
def test_statistic_is_refused_only_if_most_of_its_elements_are_unresolved(create_format_5_cluster, large_count):
    is_large = np.arange(64) < large_count
    variances, step = np.where(is_large, 1e10, 1e-4).astype("f4"), np.where(is_large, 4e9, -7e-5).astype("f4")
    cluster = create_format_5_cluster(
        3, weights=BASE | {"norm.running_var": variances}, secure_aggregation=True, **SETTINGS
    )
    cluster[0].wait_for_state("ready")
    body = safetensors.numpy.save(BASE | {"norm.running_var": variances + step})
    with pytest.raises(RequestError, match="has a large value") if large_count == 1 else contextlib.nullcontext():
        cluster[0].put_update(1, body, base_model_hash=cluster[0].get_entry(0)["model_hash"], sample_count=100)
