"""A repeated matrix stays hidden although other tensors of the update or of the base model differ."""

import numpy as np
import pytest
import safetensors.numpy

from harness.repeated_updates import EarlierRound
from harness.withholding import WithholdingLimits, list_withholding_errors
from swarmledger.client.http import HttpStatusError
from swarmledger.masking.sketches import list_equal_matrices
from tests.operations.sites import create_patched_command
from tests.peer.test_contributions import SETTINGS, WEIGHTS, list_reasons, revert_to_initial_model, submit_weights
from tests.peer.test_earlier_sums import apply_change
from tests.peer.test_near_repeats import create_sketch
from tests.peer.test_sum_combinations import create_step, submit_steps
from tests.support.cluster import run_command, wait_until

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
    assert not list(list_withholding_errors(cluster[0].get_entry(3), BASE, create_updates(second), limits))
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
    assert list_equal_matrices(create_sketch(step), create_sketch(step)) == (0,)
    assert list_equal_matrices(create_sketch(other_step), create_sketch(step)) == ()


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


@pytest.mark.slow
def test_matrix_that_is_repeated_from_a_plain_round_is_withheld(create_cluster):
    cluster = create_cluster(4, weights=BASE, min_updates=3, **SETTINGS)
    submit_steps(cluster, create_steps(3, 1))
    for peer in cluster.peers[:3]:
        run_command("study", "set", peer.path, "secure_aggregation=true")
    revert_to_initial_model(cluster, cluster.peers)
    for head_seed in (2, 3):
        sums = submit_steps(cluster, create_steps(4, head_seed))
        assert sums["head"].any() and not sums["weight"].any()
    earlier = EarlierRound(cluster[0].get_entry(1), create_updates(create_steps(3, 1)), 1000, has_same_members=True)
    limits, updates = WithholdingLimits(3, 1000, [earlier]), create_updates(create_steps(4, 2))
    entry = cluster[0].get_entry(3)
    assert not list(list_withholding_errors(entry, BASE, updates, limits))
    assert entry["ring_scale"].pop("withheld_tensors") == {"weight": "repeated_update"}
    [error] = list_withholding_errors(entry, BASE, updates, limits)
    assert error == "merges 'weight', which must be withheld as repeated_update"
    assert submit_steps(cluster, {index: {"weight": create_step(50 + index, 0)} for index in range(4)})["weight"].any()


def set_secure_aggregation(cluster, is_secure):
    """Submit unchanged models until an entry has applied the setting."""
    change = {"type": "set", "settings": {"secure_aggregation": is_secure}}
    round_number = cluster.get_committed_round() + 1
    for peer in cluster[:3] if is_secure else cluster:
        wait_until(lambda peer=peer: peer.request("POST", "/v1/proposals", change))
    for peer in cluster:
        wait_until(lambda peer=peer: peer.request("GET", "/v1/proposals")["proposals"][0]["is_approved"])
    submit_steps(cluster, {})
    while not cluster[0].get_entry(round_number)["changes"]:
        submit_steps(cluster, {})
        round_number += 1


@pytest.mark.slow
def test_plain_round_that_freezes_a_matrix_hides_no_repeat(cluster):
    submit_steps(cluster, create_steps(4, 1))
    revert_to_initial_model(cluster, cluster.peers)
    set_secure_aggregation(cluster, False)
    submit_steps(cluster, create_head_steps(2))
    set_secure_aggregation(cluster, True)
    for head_seed in (3, 4):
        sums = submit_steps(cluster, create_steps(3, head_seed))
        assert sums["head"].any() and not sums["weight"].any()
    assert submit_steps(cluster, create_steps(4, 5))["weight"].any()


@pytest.mark.slow
def test_matrix_that_all_sites_repeat_from_a_plain_round_is_merged(create_cluster):
    cluster = create_cluster(4, weights=BASE, min_updates=3, **SETTINGS)
    submit_steps(cluster, create_steps(4, 1))
    set_secure_aggregation(cluster, True)
    revert_to_initial_model(cluster, cluster.peers)
    sums = submit_steps(cluster, create_steps(4, 2))
    assert sums["head"].any() and sums["weight"].any()


def start_cluster_without_digests(create_cluster, **settings):
    """Release 0.3.0 wrote neither `sketch` nor `matrix_digests`."""
    cluster = create_cluster(4, start=False, weights=BASE, min_updates=3, **settings, **SETTINGS)
    patch = (
        "from swarmledger.round import submit\n"
        "from swarmledger.round.secure import update\n"
        "update.encode_sketch = submit.encode_matrix_digests = lambda _: b''"
    )
    for peer in cluster:
        peer.start(command=create_patched_command(patch))
    cluster.wait_for_all_voters()
    return cluster


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the earlier headers fit new steps too")
@pytest.mark.parametrize(("was_secure", "earlier_count", "site_count"), [(False, 3, 4), (True, 4, 3)])
def test_matrix_that_repeats_a_round_without_digests_is_withheld(create_cluster, was_secure, earlier_count, site_count):
    cluster = start_cluster_without_digests(create_cluster, secure_aggregation=was_secure)
    submit_steps(cluster, create_steps(earlier_count, 1))
    if not was_secure:
        set_secure_aggregation(cluster, True)
    revert_to_initial_model(cluster, cluster.peers)
    steps = {index: item | {"head": item["head"] / 2} for index, item in create_steps(site_count, 2).items()}
    assert not submit_steps(cluster, steps)["weight"].any()


@pytest.mark.slow
@pytest.mark.parametrize("is_secure", [True, False])
def test_round_that_freezes_a_matrix_hides_no_repeat_of_a_plain_round(create_cluster, is_secure):
    cluster = create_cluster(4, weights=BASE, min_updates=3, **SETTINGS)
    submit_steps(cluster, create_steps(3, 1))
    revert_to_initial_model(cluster, cluster.peers)
    if not is_secure:
        submit_steps(cluster, create_head_steps(2))
    set_secure_aggregation(cluster, True)
    if is_secure:
        submit_steps(cluster, create_head_steps(2))
    sums = submit_steps(cluster, create_steps(4, 3))
    assert sums["head"].any() and not sums["weight"].any()


def create_weight_steps(site_count, first_seed=0):
    return {index: {"weight": create_step(first_seed + index, 0)} for index in range(site_count)}


@pytest.mark.slow
def test_matrices_that_repeat_two_plain_rounds_are_both_withheld(create_cluster):
    cluster = create_cluster(4, weights=BASE | {"extra": BASE["head"]}, min_updates=3, **SETTINGS)
    submit_steps(cluster, create_weight_steps(3))
    submit_steps(cluster, create_head_steps(1) | {3: {}})
    set_secure_aggregation(cluster, True)
    submit_steps(cluster, create_weight_steps(4, 50))
    revert_to_initial_model(cluster, cluster.peers)
    steps = {index: item | {"extra": create_step(60 + index, 0)} for index, item in create_steps(4, 1).items()}
    sums = submit_steps(cluster, steps)
    assert sums["extra"].any() and not sums["weight"].any() and not sums["head"].any()


@pytest.mark.slow
def test_round_that_withholds_other_steps_hides_no_repeat_of_a_plain_round(create_cluster):
    cluster = create_cluster(4, weights=BASE, min_updates=3, **SETTINGS)
    submit_steps(cluster, create_steps(3, 1))
    set_secure_aggregation(cluster, True)
    revert_to_initial_model(cluster, cluster.peers)
    steps = create_head_steps(2)
    for index, item in create_weight_steps(2, 50).items():
        steps[index] |= item
    assert not submit_steps(cluster, steps)["weight"].any()
    sums = submit_steps(cluster, create_steps(4, 3))
    assert sums["head"].any() and not sums["weight"].any()


@pytest.mark.slow
def test_negligible_step_beside_repeats_of_a_plain_round_is_withheld(create_cluster):
    cluster = create_cluster(4, weights=BASE, min_updates=3, max_distance_ratio=10, **SETTINGS)
    submit_steps(cluster, create_steps(3, 1))
    set_secure_aggregation(cluster, True)
    revert_to_initial_model(cluster, cluster.peers)
    steps = create_steps(4, 2)
    steps[3]["weight"] /= 20
    sums = submit_steps(cluster, steps)
    assert sums["head"].any() and not sums["weight"].any()


@pytest.mark.slow
def test_plain_update_that_repeats_one_masked_matrix_needs_the_consent_of_a_removed_site(cluster):
    submit_steps(cluster, create_steps(4, 1))
    peers = cluster[:3]
    cluster[3].kill()
    apply_change(cluster, peers, type="remove", member=cluster[3].name)
    apply_change(cluster, peers, type="set", settings={"secure_aggregation": False})
    revert_to_initial_model(cluster, peers)
    round_number = cluster.get_committed_round(peers) + 1
    query = {"base_model_hash": cluster[0].get_entry(0)["model_hash"], "sample_count": 100}
    cluster[0].wait_for_state("ready")
    with pytest.raises(HttpStatusError, match="masked sum of round 1"):
        cluster[0].put_update(round_number, safetensors.numpy.save(create_updates(create_steps(1, 2))[0]), **query)
    assert submit_weights(cluster[0], round_number, create_updates(create_head_steps(2))[0])


def remove_last_site_and_revert(cluster):
    """Return the remaining peers."""
    cluster[3].kill()
    apply_change(cluster, cluster[:3], type="remove", member=cluster[3].name)
    revert_to_initial_model(cluster, cluster[:3])
    return cluster[:3]


def submit_updates(cluster, peers, updates):
    """Return the entry of their round."""
    round_number = cluster.get_committed_round(peers) + 1
    for peer, update in zip(peers, updates, strict=False):
        submit_weights(peer, round_number, update)
    cluster.wait_for_round(round_number, peers)
    return peers[0].get_entry(round_number)


def is_refused_as_plain_update(cluster, peers, update):
    """Turn secure aggregation off without a merge, and submit `update` at the first of `peers`."""
    change = {"type": "set", "settings": {"secure_aggregation": False}}
    for peer in peers:
        wait_until(lambda peer=peer: peer.request("POST", "/v1/proposals", change))
    for peer in peers:
        wait_until(lambda peer=peer: peer.request("GET", "/v1/proposals")["proposals"][0]["is_approved"])
    model = safetensors.numpy.load(peers[0].get_model(cluster.get_committed_round(peers)))
    wait_until(lambda: submit_updates(cluster, peers, [model] * len(peers))["changes"])
    round_number = cluster.get_committed_round(peers)
    query = {"base_model_hash": peers[0].get_entry(round_number)["model_hash"], "sample_count": 100}
    peers[0].wait_for_state("ready")
    try:
        peers[0].put_update(round_number + 1, safetensors.numpy.save(update), **query)
    except HttpStatusError as error:
        if "masked sum of round 1" not in str(error):
            raise
        return True
    return False


@pytest.mark.slow
@pytest.mark.parametrize("decay_rate", [0, 0.01])
def test_plain_repeat_of_a_matrix_needs_no_consent_of_a_site_that_did_not_train_it(cluster, decay_rate):
    steps = create_steps(4, 1)
    steps[3]["weight"] = -decay_rate * BASE["weight"]
    assert submit_steps(cluster, steps)["weight"].any()
    peers = remove_last_site_and_revert(cluster)
    assert not is_refused_as_plain_update(cluster, peers, create_updates(create_steps(1, 2))[0])


def is_refused_after_vector_step_of_removed_site(cluster, is_vector_repeated):
    """The removed site changes `running_mean` and freezes `weight`, which the plain update repeats."""
    steps = create_steps(4, 1)
    for index, tensors in steps.items():
        tensors["running_mean"] = create_step(index, 0)[0]
    del steps[3]["weight"]
    submit_steps(cluster, steps)
    peers = remove_last_site_and_revert(cluster)
    plain_steps = create_steps(1, 2)
    plain_steps[0]["running_mean"] = create_step(0 if is_vector_repeated else 9, 0)[0]
    return is_refused_as_plain_update(cluster, peers, create_updates(plain_steps)[0])


@pytest.mark.slow
def test_plain_repeat_of_a_matrix_needs_the_consent_of_a_site_that_changed_a_vector(cluster):
    assert is_refused_after_vector_step_of_removed_site(cluster, is_vector_repeated=True)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a vector has no digest, so it counts as repeated")
def test_plain_repeat_of_a_matrix_with_new_vectors_needs_no_consent_of_a_site_that_froze_it(cluster):
    assert not is_refused_after_vector_step_of_removed_site(cluster, is_vector_repeated=False)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search for a plain update crosses no merge")
def test_plain_repeat_of_a_withheld_matrix_needs_the_consent_of_a_removed_site(cluster):
    submit_steps(cluster, create_steps(4, 1))
    peers = remove_last_site_and_revert(cluster)
    entry = submit_updates(cluster, peers, create_updates(create_steps(3, 2)))
    assert entry["ring_scale"]["withheld_tensors"] == {"weight": "repeated_update"}
    assert is_refused_as_plain_update(cluster, peers, create_updates(create_steps(1, 3))[0])


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a plain merge is compared only after a revert")
def test_matrix_with_the_values_of_the_preceding_plain_round_is_withheld(create_cluster):
    cluster = create_cluster(4, weights=BASE, min_updates=3, **SETTINGS)
    submit_steps(cluster, create_steps(3, 1))
    set_secure_aggregation(cluster, True)
    entry = submit_updates(cluster, cluster.peers, create_updates(create_steps(4, 2)))
    assert entry["ring_scale"].get("withheld_tensors") == {"weight": "repeated_update"}


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the digests would exceed the size limit of an entry")
def test_matrix_that_repeats_a_plain_round_with_many_tensors_is_withheld(create_cluster):
    vectors = {f"vector{index}": np.zeros(1, "f4") for index in range(2**13)}
    cluster = create_cluster(4, weights=BASE | vectors, min_updates=3, **SETTINGS)
    submit_steps(cluster, create_steps(3, 1))
    set_secure_aggregation(cluster, True)
    revert_to_initial_model(cluster, cluster.peers)
    assert not submit_steps(cluster, create_steps(4, 2))["weight"].any()
