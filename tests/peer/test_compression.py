"""Rounds with each `compression` on real peers, reproduced bit for bit by the reference merge."""

import numpy as np
import pytest
import safetensors.numpy

from tests.support.cluster import run_command, wait_until
from tests.support.invariants import check_invariants, compute_expected_model

SETTINGS = {"close_early": True, "round_interval_seconds": 60}


def create_matrices(row_count=301):
    """Tensor boundaries are not multiples of the block size, and the large matrix spans several chunks."""
    generator = np.random.default_rng(0)
    return {
        "bias": generator.standard_normal(77, np.float32),
        "double": generator.standard_normal((13, 29)),
        "half": generator.standard_normal((3, 5, 47)).astype(np.float16),
        "step_count": np.array(0, np.int64),
        "weight": generator.standard_normal((row_count, 1001), np.float32),
    }


def commit_round(cluster, round_number):
    for peer in cluster.running_peers:
        wait_until(lambda peer=peer: peer.submit_update(round_number), f"{peer.name} to take an update")
    cluster.wait_for_round(round_number)


@pytest.mark.parametrize(
    ("compression", "settings", "group_count"),
    [
        ("lossless", {}, 1),
        ("int8", {}, 1),
        ("int4", {}, 1),
        ("int2", {}, 1),
        ("int2", {"max_group_size": 2, "merge": "clipped_mean", "clip_distance": 1.0}, 2),
        ("int8", {"max_group_size": 2}, 2),
        ("int4", {"max_group_size": 2, "merge": "clipped_mean", "clip_distance": 1.0}, 2),
    ],
)
def test_every_peer_adopts_the_reference_merge(create_cluster, compression, settings, group_count):
    settings = SETTINGS | settings | {"compression": compression, "min_updates": 4}
    cluster = create_cluster(4, weights=create_matrices(), **settings)
    for round_number in (1, 2):
        commit_round(cluster, round_number)
    entry = check_invariants(cluster)[2]
    assert (entry["compression"], len({update["group"] for update in entry["updates"]})) == (compression, group_count)
    base, model = (safetensors.numpy.load(cluster[-1].get_model(round_number)) for round_number in (1, 2))
    exact_model = compute_expected_model(base, entry | {"compression": "lossless"})
    inexact_names = {name for name in model if model[name].tobytes() != exact_model[name].tobytes()}
    assert inexact_names == (set() if compression == "lossless" else {"double", "half", "weight"})


def test_proposal_changes_the_compression_of_the_next_round(create_cluster):
    cluster = create_cluster(3, weights=create_matrices(), round_interval_seconds=0.5, compression="int8")
    cluster.start_trainers()

    def wait_for_merge(compression):
        def is_merged():
            entry = cluster[0].request("GET", "/v1/rounds/latest")
            return entry["updates"] and entry["compression"] == compression

        wait_until(is_merged, f"a merge with {compression}")

    wait_for_merge("int8")
    for compression in ("int4", "int2", "lossless", "int8"):
        for peer in cluster[:2]:
            run_command("study", "set", peer.path, f'compression="{compression}"')
        wait_for_merge(compression)
    cluster.stop_trainers()
    expected = "int8"
    for entry in check_invariants(cluster, max_recomputed_rounds=None):
        assert entry["compression"] == expected
        for change in entry["changes"]:
            expected = change["settings"]["compression"]


@pytest.mark.parametrize("compression", ["int8", "int4", "int2"])
def test_peer_two_rounds_behind_fetches_the_merged_differences(create_cluster, compression):
    """A late reply is requested again, so tests/simulator/test_model_download.py limits the bytes, in virtual time."""
    cluster = create_cluster(3, weights=create_matrices(1000), compression=compression, min_updates=2, **SETTINGS)
    commit_round(cluster, 1)
    (returning_peer := cluster[2]).stop()
    for round_number in (2, 3):
        commit_round(cluster, round_number)
    returning_peer.start()
    cluster.wait_for_round(3)
    for round_number in (2, 3):
        model = wait_until(lambda round_number=round_number: returning_peer.get_model(round_number))
        assert model == cluster[0].get_model(round_number)
    check_invariants(cluster)
