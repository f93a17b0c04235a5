"""Three masked sums from one base model on real peers."""

import pytest

from harness.repeated_updates import EarlierRound
from harness.withholding import WithholdingLimits, list_withholding_errors
from tests.operations.sites import wait_for_warning
from tests.peer.test_contributions import SETTINGS, WEIGHTS, list_reasons, submit_weights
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
