"""Rounds with secure aggregation on real peers, reproduced bit for bit from the sites' codes."""

import hashlib
import math

import pytest
import safetensors.numpy

from harness.blinded_hash import blind_update_hash
from swarmledger.site.directory import Site
from tests.peer.test_compression import SETTINGS, commit_round, create_matrices
from tests.support.cluster import compute_update, wait_until
from tests.support.invariants import check_invariants


@pytest.mark.parametrize("settings", [{}, {"merge": "clipped_mean", "clip_distance": 1.0}, {"compression": "int2"}])
def test_every_peer_adopts_the_reference_merge_also_without_one_site(create_cluster, settings):
    cluster = create_cluster(4, weights=create_matrices(), secure_aggregation=True, **SETTINGS, **settings)
    commit_round(cluster, 1)
    cluster[3].kill()
    commit_round(cluster, 2)
    _, *entries = check_invariants(cluster)
    assert [(entry["secure_aggregation"], len(entry["updates"])) for entry in entries] == [(True, 4), (True, 3)]


def submit_first_update(peer, round_number):
    """Submit the site's weights of round 1, as a deterministic trainer does from the initial model."""
    content = safetensors.numpy.save(compute_update(create_matrices(), peer.name, 1), {"round": str(round_number)})
    query = {"base_model_hash": peer.get_entry(0)["model_hash"], "sample_count": peer.sample_count}
    reply = wait_until(lambda: peer.put_update(round_number, content, **query))
    assert reply == {"update_hash": hashlib.sha256(content).hexdigest()}
    return reply["update_hash"]


def test_entry_has_neither_the_hash_nor_the_exact_distance_of_an_update(create_cluster):
    cluster = create_cluster(3, weights=create_matrices(), secure_aggregation=True, **SETTINGS)
    submit_first_update(cluster[0], 1)
    hashes = [submit_first_update(peer, 1) for peer in cluster]
    cluster.wait_for_round(1)
    stored_bytes = b"".join(path.read_bytes() for path in cluster[0].data_path.glob("ledger.sqlite3*"))
    for peer, update_hash, update in zip(cluster, hashes, check_invariants(cluster)[1]["updates"], strict=True):
        study_id = bytes.fromhex(peer.get_status()["study_id"])
        listed_hash = blind_update_hash(Site(peer.path).read_private_key(), study_id, 1, bytes.fromhex(update_hash))
        assert update["update_hash"] == listed_hash.hex()
        assert listed_hash in stored_bytes and bytes.fromhex(update_hash) not in stored_bytes
        assert (math.frexp(update["distance"])[0] * 256).is_integer()
        outcome = peer.request("GET", "/v1/rounds/1/update")
        assert (outcome["state"], outcome["update_hash"]) == ("merged", update_hash)
    cluster[0].kill()
    cluster[0].start()
    assert submit_first_update(cluster[0], 1) == hashes[0]
