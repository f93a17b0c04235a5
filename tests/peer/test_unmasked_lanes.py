"""What an owner reads in the row flags and the integer lanes of an unmasked sum, beyond the merged model."""

import numpy as np
import pytest

from swarmledger.merge.ring import lanes
from tests.peer.test_contributions import SETTINGS, revert_to_initial_model, submit_weights

# The model has one chunk, whose wide lanes are those of `order`, `seen`, the rows, the run's flag and the last lane.
BASE = {"embedding": np.ones((16, 8), "f4"), "order": np.arange(8, dtype="i2"), "seen": np.zeros(8, bool)}
ORDER_LANES, SEEN_LANES, ROW_LANES = slice(-34, -26), slice(-26, -18), slice(-18, -2)
RECORDER_SOURCE = """
import pathlib
from swarmledger.merge.ring.codec import RingCodec

def record_sum(codec, group_sums, *arguments, combine_sums=RingCodec.combine_sums):
    # The self-test's model has several chunks.
    if codec._layout.chunk_count == 1:
        pathlib.Path(__file__).with_name("sum").write_bytes(group_sums[0][0])
    return combine_sums(codec, group_sums, *arguments)

RingCodec.combine_sums = record_sum
"""


@pytest.fixture
def collect_lanes(monkeypatch, tmp_path):
    """The result runs a round with one site for each item of `changes`, and returns the lanes of its sum, if any."""
    (tmp_path / "sitecustomize.py").write_text(RECORDER_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    sum_path = tmp_path / "sum"

    def run_round(cluster, changes):
        sum_path.unlink(missing_ok=True)
        peers = cluster[: len(changes)]
        round_number = cluster.get_committed_round(peers) + 1
        for index, (peer, tensors) in enumerate(zip(peers, changes, strict=True)):
            embedding = np.random.default_rng(index).normal(1, 0.01, (16, 8)).astype("f4")
            submit_weights(peer, round_number, BASE | {"embedding": embedding} | tensors)
        cluster.wait_for_round(round_number, peers)
        return lanes.unpack_payload(sum_path.read_bytes(), 0, 16) if sum_path.exists() else None

    return run_round


def test_row_flags_of_repeated_updates_do_not_cancel(create_cluster, collect_lanes):
    cluster = create_cluster(4, weights=BASE, secure_aggregation=True, **SETTINGS)
    embedding = BASE["embedding"].copy()
    embedding[[3, 7]] += 0.01
    first = collect_lanes(cluster, [{}, {}, {}, {"embedding": embedding}])
    revert_to_initial_model(cluster, cluster.peers)
    cluster[3].kill()
    assert collect_lanes(cluster, [{}] * 3) is None
    difference = first[ROW_LANES] - collect_lanes(cluster, [{}] * 3)[ROW_LANES]
    assert np.flatnonzero(difference).tolist() == list(range(16))


@pytest.mark.parametrize("site_count", [1, 2])
def test_index_tensor_that_is_not_merged_is_not_readable(create_cluster, collect_lanes, site_count):
    cluster = create_cluster(3, weights=BASE, secure_aggregation=True, **SETTINGS)
    orders = np.random.default_rng(0).integers(100, 1000, (site_count, 8), "i2")
    sums = collect_lanes(cluster, [{"order": order} for order in orders] + [{}] * (3 - site_count))
    # A random lane matches with probability 2^-16.
    assert np.count_nonzero(sums[ORDER_LANES] % 2**16 == orders.sum(axis=0)) < 3


@pytest.mark.xfail(strict=True, reason="a sum cannot hide an element until a majority has changed it")
def test_booleans_that_one_site_changes_are_not_readable(create_cluster, collect_lanes):
    cluster = create_cluster(3, weights=BASE, secure_aggregation=True, **SETTINGS)
    sums = collect_lanes(cluster, [{"seen": np.arange(8) == 5}, {}, {}])
    assert np.flatnonzero(sums[SEEN_LANES]).tolist() != [5]
