"""The limits of secure aggregation that docs/secure-aggregation.md lists."""

import itertools

import numpy as np
import pytest

from swarmledger.masking.earlier_sums import _WIDE_WEIGHT_FACTORS
from tests.ledger.builders import Study
from tests.ledger.test_contributions import TRAINED, create_updates, repeat_updates
from tests.merge.test_withheld_tensors import create_study
from tests.peer.test_contributions import (
    SETTINGS,
    WEIGHTS,
    revert_to_initial_model,
    run_round,
    submit_weights,
)


@pytest.mark.xfail(strict=True, reason="some multiple of the earlier sum cancels a repeated update at any weight")
def test_three_sites_merge_after_a_revert_although_one_repeats_its_update():
    study = Study(3, secure_aggregation=True)
    earlier = create_updates(study, [TRAINED] * 3)
    updates = repeat_updates(study, earlier, study.state.members, {0: 5.0, 1: None, 2: None})
    assert study.state.contribution_rule.select_updates(updates).updates


@pytest.mark.parametrize(
    "count", [12, pytest.param(13, marks=pytest.mark.xfail(strict=True, reason="the 13th site shares a weight factor"))]
)
def test_k_sites_that_repeat_their_parts_of_a_larger_sum_are_reweighted(count):
    study = create_study(22, min_updates=count)
    earlier = create_updates(study, [TRAINED] * (count + 1))
    factors = dict(zip(range(count), itertools.cycle(_WIDE_WEIGHT_FACTORS)))
    updates = repeat_updates(study, earlier, study.state.members, factors)
    assert study.state.contribution_rule.select_updates(updates).updates


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="another order of the same batches gives updates that are as similar")
def test_similar_updates_without_one_site_are_refused(create_cluster):
    cluster = create_cluster(4, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    _, updates = run_round(cluster, cluster.peers)
    revert_to_initial_model(cluster, cluster.peers)
    cluster[3].kill()
    round_number = cluster.get_committed_round(cluster[:3]) + 1
    for peer in cluster[:3]:
        update = updates[peer.name]
        noise = np.random.default_rng(0).normal(0, 1e-4, update["weight"].shape).astype(np.float32)
        submit_weights(peer, round_number, update | {"weight": update["weight"] + noise})
    cluster.wait_for_round(round_number, cluster[:3])
    assert not cluster[0].get_entry(round_number)["updates"]


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="a sketch compares steps at their own length")
def test_halved_steps_without_one_site_are_refused(create_cluster):
    cluster = create_cluster(4, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    _, updates = run_round(cluster, cluster.peers)
    revert_to_initial_model(cluster, cluster.peers)
    cluster[3].kill()
    round_number = cluster.get_committed_round(cluster[:3]) + 1
    for peer in cluster[:3]:
        update = updates[peer.name]
        submit_weights(peer, round_number, update | {"weight": (update["weight"] + WEIGHTS["weight"]) / 2})
    cluster.wait_for_round(round_number, cluster[:3])
    assert not cluster[0].get_entry(round_number)["updates"]


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="earlier sums are looked up in the study's own ledger")
def test_second_study_from_the_same_model_refuses_repeated_updates_without_one_site(create_cluster):
    """A successor of round 0 is such a study."""
    entries = []
    for site_count in (4, 3):
        cluster = create_cluster(site_count, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
        entries.append(run_round(cluster, cluster.peers)[0])
    assert [len(entry["updates"]) for entry in entries] == [4, 0]
