"""No accepted update and no idle site makes a round wait forever."""

import numpy as np
import pytest

from tests.peer.test_contributions import SETTINGS, WEIGHTS, list_reasons, load_model, submit_weights
from tests.support.cluster import compute_update


@pytest.mark.parametrize(
    "settings",
    [
        {"merge": "mean"},
        {"merge": "median"},
        {"merge": "clipped_mean", "clip_distance": 1.0},
        {"compression": "int8"},
        {"compression": "int2"},
        {"secure_aggregation": True},
    ],
)
@pytest.mark.parametrize("diverged_count", [1, 3])
def test_round_with_an_infinite_distance_commits(create_cluster, settings, diverged_count):
    base = {"weight": np.ones((64, 64))}
    cluster = create_cluster(3, weights=base, min_updates=3, max_distance_ratio=0, **SETTINGS, **settings)
    for index, peer in enumerate(cluster):
        update = compute_update(base, peer.name, 1)
        update["weight"][0, 0] = 1e160 if index < diverged_count else 1
        submit_weights(peer, 1, update)
    cluster.wait_for_round(1)
    assert [update["distance"] for update in cluster[0].get_entry(1)["updates"]].count(None) == diverged_count
    assert np.isfinite(load_model(cluster[0], 1)["weight"]).all()


@pytest.mark.parametrize("has_ended", [True, False])
def test_round_without_enough_contributions_ends_beside_an_idle_site(create_cluster, has_ended):
    settings = SETTINGS if has_ended else {"round_interval_seconds": 1}
    cluster = create_cluster(4, weights=WEIGHTS, min_updates=3, **settings)
    if has_ended:
        cluster[3].request("POST", "/v1/trainer/end")
    for index, peer in enumerate(cluster[:3]):
        submit_weights(peer, 1, compute_update(WEIGHTS, peer.name, 1) if index else WEIGHTS)
    cluster.wait_for_round(1)
    assert list_reasons(cluster[0].get_entry(1))[:3] == ["too_few_updates"] * 3
