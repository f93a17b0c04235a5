"""Sums from one base model stay private across a change of `secure_aggregation` or of a site's key."""

import json

import numpy as np
import pytest
import safetensors.numpy

from harness.repeated_updates import EarlierRound
from harness.withholding import WithholdingLimits, list_withholding_errors
from tests.operations.sites import create_patched_command, wait_for_warning
from tests.peer.test_contributions import (
    SETTINGS,
    WEIGHTS,
    list_reasons,
    load_model,
    revert_to_initial_model,
    run_round,
    submit_weights,
    train_deterministically,
)
from tests.support.cluster import compute_update, run_command, wait_until


def apply_change(cluster, members, **change):
    """Approve `change`, and merge rounds until an entry has applied it."""
    for peer in members:
        proposal_id = wait_until(lambda peer=peer: peer.request("POST", "/v1/proposals", change))["proposal_id"]
    for peer in members:
        wait_until(lambda peer=peer: peer.request("GET", "/v1/proposals")["proposals"][0]["is_approved"])
    while proposal_id not in [item["proposal_id"] for item in run_round(cluster, members)[0]["changes"]]:
        pass


@pytest.mark.parametrize(("compression", "metadata"), [("lossless", None), ("int8", {"attempt": "2"})])
def test_masked_sum_of_plain_repeats_does_not_expose_the_only_hidden_update(create_cluster, compression, metadata):
    """The plain round has too few updates for a sum, but the owners have pulled them."""
    cluster = create_cluster(4, weights=WEIGHTS, compression=compression, min_updates=4, **SETTINGS)
    for peer in cluster:
        run_command("study", "set", peer.path, "secure_aggregation=true")
    for peer in cluster:
        submit_weights(peer, 1, WEIGHTS if peer is cluster[3] else train_deterministically(peer, 1))
    cluster.wait_for_round(1)
    assert cluster[0].get_entry(1)["changes"] and not cluster[0].get_entry(1)["updates"]
    round_number, base_model_hash = cluster.get_committed_round() + 1, cluster[0].get_entry(0)["model_hash"]
    for peer in reversed(cluster):
        content = safetensors.numpy.save(train_deterministically(peer, round_number), metadata)
        query = {"base_model_hash": base_model_hash, "sample_count": 100}
        wait_until(lambda peer=peer, content=content, query=query: peer.put_update(round_number, content, **query))
    cluster.wait_for_round(round_number)
    entry = cluster[0].get_entry(round_number)
    assert list_reasons(entry) == ["repeated_update"] * 4
    wait_for_warning(cluster[3], "no_merge", f"repeated_update at {', '.join(peer.name for peer in cluster[:3])}: each")
    for peer in reversed(cluster):
        submit_weights(peer, round_number + 1, compute_update(WEIGHTS, peer.name, round_number))
    cluster.wait_for_round(round_number + 1)
    assert len(cluster[0].get_entry(round_number + 1)["updates"]) == 4


@pytest.mark.parametrize("keeps_name", [True, False])
def test_repeat_under_a_new_key_counts_as_a_repeat(create_cluster, keeps_name):
    cluster = create_cluster(5, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    _, updates = run_round(cluster, cluster.peers)
    old = cluster[0]
    new = cluster.add_site(old.name if keeps_name else None)
    new.start()
    apply_change(cluster, cluster[:5], type="replace", member=old.name, record=new.record)
    members = cluster[1:]
    revert_to_initial_model(cluster, [*members])
    cluster[4].kill()
    members.remove(cluster[4])
    round_number = cluster.get_committed_round(members) + 1
    for peer in members:
        submit_weights(peer, round_number, updates[old.name if peer is new else peer.name])
    cluster.wait_for_round(round_number, members)
    assert list_reasons(new.get_entry(round_number)) == [*["repeated_update"] * 4, "offline"]


def test_second_reweighting_merges_one_site_more_than_k(create_cluster):
    cluster = create_cluster(8, weights=WEIGHTS, secure_aggregation=True, min_updates=6, **SETTINGS)
    cluster[7].kill()
    assert len(run_round(cluster, cluster[:7])[0]["updates"]) == 7
    revert_to_initial_model(cluster, cluster[:7])
    cluster[6].kill()
    update_counts = [len(run_round(cluster, cluster[:6])[0]["updates"]) for _ in range(3)]
    assert update_counts == [0, 0, 6]


def submit_sign_steps(cluster, peers, seeds, sample_counts, learning_rate=0.01):
    """All sign steps have the same distance. Return the round's entry."""
    round_number = cluster.get_committed_round(peers) + 1
    for peer, seed, sample_count in zip(peers, seeds, sample_counts, strict=True):
        step = np.random.default_rng(seed).choice([-learning_rate, learning_rate], (64, 64)).astype(np.float32)
        submit_weights(peer, round_number, WEIGHTS | {"weight": WEIGHTS["weight"] + step}, sample_count)
    cluster.wait_for_round(round_number, peers)
    return peers[0].get_entry(round_number)


def test_added_keys_with_ambiguous_distances_count_as_repeats_at_any_weight(create_cluster):
    """Two sites return under new names, while their old keys are still members."""
    cluster = create_cluster(5, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    cluster[4].request("POST", "/v1/trainer/end")
    submit_sign_steps(cluster, cluster[:4], range(4), [100, 200, 400, 800])
    for _ in range(2):
        members = list(cluster.peers)
        (joiner := cluster.add_site()).start()
        apply_change(cluster, members, type="add", record=joiner.record)
    revert_to_initial_model(cluster, cluster.peers)
    for index in (0, 1, 3, 4):
        cluster[index].request("POST", "/v1/trainer/end")
    entry = submit_sign_steps(cluster, [cluster[5], cluster[6], cluster[2]], range(3), [100, 200, 400])
    assert list_reasons(entry).count("repeated_update") == 3


TWO_MATRICES = WEIGHTS | {"head": WEIGHTS["weight"]}


def submit_unequal_steps(cluster, sample_counts, base=TWO_MATRICES):
    """Each of the first two sites has 80 times the others' step in one matrix. Return the round's entry."""
    round_number, peers = cluster.get_committed_round() + 1, cluster[: len(sample_counts)]
    for index, (peer, sample_count) in enumerate(zip(peers, sample_counts, strict=True)):
        update = compute_update(base, peer.name, 3)
        for name in ["weight", "head"][index : index + 1]:
            update[name] = base[name] + 80 * (update[name] - base[name])
        submit_weights(peer, round_number, update, sample_count)
    cluster.wait_for_round(round_number)
    return cluster[0].get_entry(round_number)


def test_round_that_withheld_every_tensor_is_no_earlier_sum(create_cluster):
    cluster = create_cluster(3, weights=TWO_MATRICES, secure_aggregation=True, **SETTINGS)
    assert submit_unequal_steps(cluster, [100, 100, 1])["ring_scale"]["withheld_tensors"].keys() == TWO_MATRICES.keys()
    entry = submit_unequal_steps(cluster, [100, 100, 400])
    assert len(entry["updates"]) == 3 and "withheld_tensors" not in entry["ring_scale"]


def test_audit_credits_no_site_for_a_round_that_withheld_every_tensor(create_cluster, tmp_path):
    cluster = create_cluster(4, weights=TWO_MATRICES, secure_aggregation=True, **SETTINGS)
    assert submit_unequal_steps(cluster, [100, 100, 1, 1])["ring_scale"]["withheld_tensors"]
    cluster[3].request("POST", "/v1/trainer/end")
    submit_unequal_steps(cluster, [100, 100, 400])
    load_model(cluster[0], 2)
    model_path = tmp_path / "model.safetensors"
    wait_until(lambda: run_command("export", cluster[0].path, "--output", model_path, check=False).returncode == 0)
    result = run_command(
        "audit", cluster[0].path, "--model", model_path, "--output", tmp_path / "bundle.json", "--json"
    )
    assert [item["update_count"] for item in json.loads(result.stdout)["contributors"]] == [1, 1, 1]


@pytest.mark.slow
def test_difference_of_two_sums_does_not_reveal_one_matrix(create_cluster):
    base = {"weight": WEIGHTS["weight"], "head": WEIGHTS["weight"]}
    cluster = create_cluster(7, weights=base, secure_aggregation=True, **SETTINGS)
    updates = [compute_update(base, peer.name, 0) for peer in cluster]
    for update in updates[4:]:
        update["head"] = base["head"]
    for peer, update in zip(cluster, updates, strict=True):
        submit_weights(peer, 1, update)
    cluster.wait_for_round(1)
    revert_to_initial_model(cluster, cluster.peers)
    for index in (3, 5, 6):
        cluster[index].request("POST", "/v1/trainer/end")
    for index in (0, 1, 2, 4):
        submit_weights(cluster[index], 3, updates[index])
    cluster.wait_for_round(3)
    entry = cluster[0].get_entry(3)
    assert entry["ring_scale"]["withheld_tensors"] == {"head": "repeated_update"}
    assert np.array_equal(load_model(cluster[0], 3)["head"], base["head"])
    limits = WithholdingLimits(3, 1000, [EarlierRound(cluster[0].get_entry(1), updates, 1000, has_same_members=True)])
    for withheld, error_count in (({"head": "repeated_update"}, 0), ({"weight": "repeated_update"}, 2)):
        changed_entry = entry | {"ring_scale": entry["ring_scale"] | {"withheld_tensors": withheld}}
        errors = list_withholding_errors(changed_entry, base, [updates[index] for index in (0, 1, 2, 4)], limits)
        assert len(list(errors)) == error_count
    assert "withheld tensors: head" in run_command("log", cluster[0].path).stdout
    wait_for_warning(cluster[0], "withheld_tensors", "the tensors head")


def test_counters_do_not_advance_in_a_round_that_withholds_all_weights(create_cluster):
    """The same weights under another hash would hide the repeats of the next round."""
    base = TWO_MATRICES | {"num_batches_tracked": np.array(0), "index": np.arange(3)}
    cluster = create_cluster(4, weights=base, secure_aggregation=True, **SETTINGS)
    _, updates = run_round(cluster, cluster.peers)
    revert_to_initial_model(cluster, cluster.peers)
    entry = submit_unequal_steps(cluster, [100, 100, 1, 1], base)
    assert entry["ring_scale"]["withheld_tensors"] == dict.fromkeys(base, "dominant_site")
    assert entry["model_hash"] == cluster[0].get_entry(0)["model_hash"]
    cluster[3].request("POST", "/v1/trainer/end")
    for peer in cluster[:3]:
        submit_weights(peer, 4, updates[peer.name])
    cluster.wait_for_round(4)
    assert list_reasons(cluster[0].get_entry(4)).count("repeated_update") == 3


def submit_near_repeats(cluster, peers, updates, inexact_count):
    """The first `inexact_count` sites move each weight by one unit in the last place. Return the round's entry."""
    round_number = cluster.get_committed_round(peers) + 1
    for number, peer in enumerate(peers):
        update = updates[peer.name]
        weight = np.nextafter(update["weight"], np.float32(1)) if number < inexact_count else update["weight"]
        submit_weights(peer, round_number, update | {"weight": weight})
    cluster.wait_for_round(round_number, peers)
    return peers[0].get_entry(round_number)


def test_nearly_repeated_updates_without_one_site_are_reweighted(create_cluster):
    cluster = create_cluster(4, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    _, updates = run_round(cluster, cluster.peers)
    revert_to_initial_model(cluster, cluster.peers)
    cluster[3].kill()
    assert list_reasons(submit_near_repeats(cluster, cluster[:3], updates, 3)) == [*["repeated_update"] * 3, "offline"]
    reweighted = submit_near_repeats(cluster, cluster[:3], updates, 3)
    assert sorted(update["sample_count"] for update in reweighted["updates"]) == [300, 500, 800]


def start_cluster_without_sketches(create_cluster, site_count):
    """Release 0.3.0 wrote no sketches."""
    cluster = create_cluster(site_count, start=False, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    patch = "import swarmledger.round.secure.update as update\nupdate.encode_sketch = lambda _: b''"
    for peer in cluster:
        peer.start(command=create_patched_command(patch))
    cluster.wait_for_all_voters()
    return cluster


def test_near_repeats_of_a_round_without_sketches_are_reweighted(create_cluster):
    cluster = start_cluster_without_sketches(create_cluster, 4)
    _, updates = run_round(cluster, cluster.peers)
    for peer in cluster:
        peer.kill()
    cluster.start()
    cluster.wait_for_all_voters()
    revert_to_initial_model(cluster, cluster.peers)
    cluster[3].kill()
    assert list_reasons(submit_near_repeats(cluster, cluster[:3], updates, 3)) == [*["repeated_update"] * 3, "offline"]
    reweighted = submit_near_repeats(cluster, cluster[:3], updates, 3)
    assert sorted(update["sample_count"] for update in reweighted["updates"]) == [300, 500, 800]


@pytest.mark.parametrize(("inexact_count", "expected_count"), [(1, 0), (3, 3)])
def test_near_repeat_of_a_whole_sum_is_merged_unless_few_sites_deviate(create_cluster, inexact_count, expected_count):
    cluster = create_cluster(3, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    _, updates = run_round(cluster, cluster.peers)
    revert_to_initial_model(cluster, cluster.peers)
    entry = submit_near_repeats(cluster, cluster.peers, updates, inexact_count)
    assert len(entry["updates"]) == expected_count
    assert not entry.get("ring_scale", {}).get("withheld_tensors")


def test_one_larger_deviation_from_a_round_without_sketches_is_not_merged(create_cluster):
    cluster = start_cluster_without_sketches(create_cluster, 3)
    _, updates = run_round(cluster, cluster.peers)
    revert_to_initial_model(cluster, cluster.peers)
    update = updates[cluster[0].name]
    step = update["weight"] - WEIGHTS["weight"]
    noise = np.random.default_rng(99).standard_normal(step.shape, np.float32)
    update["weight"] = update["weight"] + 0.01 * step.std() * noise
    assert not submit_near_repeats(cluster, cluster.peers, updates, 3)["updates"]


def test_near_repeats_without_sketches_are_recognized_despite_other_statistics(create_cluster):
    cluster = start_cluster_without_sketches(create_cluster, 4)
    _, updates = run_round(cluster, cluster.peers)
    revert_to_initial_model(cluster, cluster.peers)
    cluster[3].kill()
    for update in updates.values():
        update["running_mean"] = update["running_mean"] + np.float32(0.1)
    assert not submit_near_repeats(cluster, cluster[:3], updates, 3)["updates"]


def test_new_steps_of_the_same_length_without_sketches_merge_with_a_spare_site(create_cluster):
    cluster = start_cluster_without_sketches(create_cluster, 4)
    submit_sign_steps(cluster, cluster.peers, range(4), [100] * 4)
    revert_to_initial_model(cluster, cluster.peers)
    entries = [submit_sign_steps(cluster, cluster.peers, range(4, 8), [100] * 4) for _ in range(2)]
    assert [len(entry["updates"]) for entry in entries] == [0, 4]


def test_warning_names_the_remedy_for_steps_of_the_same_length_without_sketches(create_cluster):
    cluster = start_cluster_without_sketches(create_cluster, 3)
    submit_sign_steps(cluster, cluster.peers, range(3), [100] * 3)
    revert_to_initial_model(cluster, cluster.peers)
    assert not submit_sign_steps(cluster, cluster.peers, range(3, 6), [100] * 3)["updates"]
    wait_for_warning(cluster[0], "no_merge", "random seed", "change the length of its step by at least 2%")
    wait_for_warning(cluster[0], "no_merge", "its weights, or only the length of its step")
    assert len(submit_sign_steps(cluster, cluster.peers, range(3, 6), [100] * 3, 0.0102)["updates"]) == 3


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a header without a sketch fits a near repeat too")
def test_three_sites_merge_new_steps_of_the_same_length_without_sketches(create_cluster):
    cluster = start_cluster_without_sketches(create_cluster, 3)
    submit_sign_steps(cluster, cluster.peers, range(3), [100] * 3)
    revert_to_initial_model(cluster, cluster.peers)
    assert any(
        submit_sign_steps(cluster, cluster.peers, range(seed, seed + 3), [100] * 3)["updates"] for seed in (3, 6)
    )


def test_api_refuses_the_changes_that_would_mix_plain_and_masked_sums(create_cluster):
    cluster = create_cluster(3, weights=WEIGHTS, min_updates=3, **SETTINGS)

    def get_refusal(command, *arguments):
        return run_command("study", command, cluster[0].path, *arguments, check=False).stderr

    run_round(cluster, cluster.peers)
    revert_to_initial_model(cluster, cluster.peers)
    assert "merge a new model first" in get_refusal("set", "secure_aggregation=true")
    submit_sign_steps(cluster, cluster.peers, range(3), [100] * 3)
    apply_change(cluster, cluster.peers, type="set", settings={"secure_aggregation": True})
    change_round = cluster.get_committed_round()
    assert run_round(cluster, cluster.peers)[0]["ring_scale"]
    assert "cannot be turned off" in get_refusal("set", "secure_aggregation=false")
    assert f"revert to round {change_round} or later" in get_refusal("revert", "--round", 3)
    revert_to_initial_model(cluster, cluster.peers, change_round)
