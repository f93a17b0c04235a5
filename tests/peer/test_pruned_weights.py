"""Real peers commit exact zeros for the weights that every site prunes under a lossy encoding."""

import numpy as np
import pytest
import safetensors.numpy

from harness.reference_ring import reproduce_model
from tests.peer.test_contributions import SETTINGS, WEIGHTS, load_model, submit_weights
from tests.support.cluster import compute_update


@pytest.mark.parametrize("settings", [{"compression": "int8"}, {"compression": "int2", "max_group_size": 2}], ids=str)
def test_pruned_weights_are_zero_at_every_peer_and_stay_so(create_cluster, settings):
    cluster = create_cluster(4, weights=WEIGHTS, **settings, **SETTINGS)
    is_kept = abs(WEIGHTS["weight"]) > 0.05
    for round_number in (1, 2):
        base, updates = load_model(cluster[0], round_number - 1), {}
        for peer in cluster:
            updates[peer.name] = update = compute_update(base, peer.name, round_number)
            update["weight"] *= is_kept
            submit_weights(peer, round_number, update)
        cluster.wait_for_round(round_number)
        entry = cluster[0].get_entry(round_number)
        expected = reproduce_model(entry, base, [updates[fields["member"]] for fields in entry["updates"]])
        assert np.array_equal(expected["weight"] != 0, is_kept)
        assert {peer.get_model(round_number) for peer in cluster} == {safetensors.numpy.save(expected)}
