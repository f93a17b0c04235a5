"""An index tensor is the previous model's, or one that most sites submitted whole."""

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from harness.reference_ring import reproduce_model
from swarmledger.ledger.entry import compute_merge_id
from swarmledger.masking.seeds import Keyring
from swarmledger.merge.ring.vectors import compute_index_codes, encode_integers, has_index_conflict
from tests.ledger.builders import Study
from tests.operations.sites import wait_for_warning
from tests.peer.test_contributions import SETTINGS, WEIGHTS, load_model, submit_weights
from tests.support.cluster import compute_update

# `index` spans several chunks, and `order` shares one with a matrix.
BASE = WEIGHTS | {
    "index": np.arange(700),
    "order": np.arange(-25, 25, dtype=np.int16),
    "half": np.ones((3, 5), np.float16),
    "class_counts": np.zeros(3, np.int32),
    "num_batches_tracked": np.array(0),
}
INDEX_NAMES = ("index", "order")


def permute_indices(seed):
    return {name: np.random.default_rng(seed).permutation(BASE[name]) for name in INDEX_NAMES}


def merge_indices(cluster, site_indices):
    """Commit a round in which the sites submit `site_indices`, and return its index tensors as lists."""
    round_number = cluster.get_committed_round() + 1
    base = load_model(cluster[0], round_number - 1)
    updates = []
    for number, (peer, indices) in enumerate(zip(cluster, site_indices, strict=True)):
        counts = {"class_counts": base["class_counts"] + 1 + number}
        updates.append(compute_update(base, peer.name, round_number) | counts | indices)
        submit_weights(peer, round_number, updates[-1])
    cluster.wait_for_round(round_number)
    entry, model = cluster[0].get_entry(round_number), load_model(cluster[0], round_number)
    assert len(entry["updates"]) == len(cluster)
    assert safetensors.numpy.save(model) == safetensors.numpy.save(reproduce_model(entry, base, updates))
    assert model["num_batches_tracked"] == round_number
    assert np.all(model["class_counts"] > base["class_counts"])
    assert not np.array_equal(model["weight"], base["weight"])
    return list_indices(model)


def list_indices(tensors):
    return [tensors[name].tolist() for name in INDEX_NAMES]


@pytest.mark.parametrize(
    ("site_count", "settings"),
    [
        (3, {}),
        (3, {"compression": "int8"}),
        (3, {"secure_aggregation": True}),
        pytest.param(3, {"merge": "median"}, marks=pytest.mark.slow),
        pytest.param(9, {"max_group_size": 8}, marks=pytest.mark.slow),
        pytest.param(12, {"max_group_size": 8, "secure_aggregation": True}, marks=pytest.mark.slow),
    ],
)
def test_index_tensors_are_never_mixed(create_cluster, site_count, settings):
    # With several groups, the first round could otherwise close before the leader has heard of every member.
    cluster = create_cluster(site_count, weights=BASE, min_updates=site_count, **SETTINGS, **settings)
    assert merge_indices(cluster, map(permute_indices, range(site_count))) == list_indices(BASE)
    if settings.get("secure_aggregation"):
        assert {update["index_digest"] for update in cluster[0].get_entry(1)["updates"]} == {"00"}
    else:
        wait_for_warning(cluster[0], "withheld_tensors", "round 1 did not merge the integer tensors")

    agreed, other = permute_indices(0), permute_indices(0)
    other["index"][-2:] = other["index"][-2:][::-1]
    assert merge_indices(cluster, [*[agreed] * (site_count - 1), other]) == list_indices(BASE)

    unchanged = {name: BASE[name] for name in INDEX_NAMES}
    assert merge_indices(cluster, [unchanged, *[agreed] * (site_count - 1)]) == list_indices(agreed)


def test_list_with_a_conflict_is_not_the_predicted_merge():
    study = Study(3)
    predicted = [study.create_update(index) for index in range(3)]

    def compute_id(digests):
        return compute_merge_id(b"", [replace(item, index_digest=next(digests)) for item in predicted])

    assert compute_id(iter([b"a", b"a", b""])) == compute_merge_id(b"", predicted)
    assert compute_id(iter([b"a", b"b", b""])) != compute_merge_id(b"", predicted)


@pytest.mark.parametrize("dtype", ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8"])
def test_index_codes_cancel_only_for_equal_digests(dtype):
    study = Study(3, secure_aggregation=True)
    keyrings = [Keyring(signer, study.state, bytes) for signer in study.signers[:3]]
    for value in (np.iinfo(dtype).min, 1, np.iinfo(dtype).max):
        lane = int(encode_integers(np.array([value], dtype), np.ones(1, dtype), is_counter=False)[0])
        for digests in ([b"a", b"a", b"a"], [b"a", b"a", b"b"]):
            masks = map(Keyring.list_index_masks, keyrings, [study.keys[:3]] * 3, digests)
            codes = (compute_index_codes(item, 0, slice(0, 1)).item() for item in masks)
            assert has_index_conflict(3 * lane + sum(codes), 3) == (b"b" in digests)
