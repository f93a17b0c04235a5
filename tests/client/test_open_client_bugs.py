"""Known issues of the client's requests. Each test states the right behavior."""

import contextlib
import random
from urllib.parse import urlencode

import numpy as np
import pytest
import safetensors.numpy
import yarl

from swarmledger import Client
from swarmledger.channels import compute_query_checksum
from swarmledger.client import http
from swarmledger.errors import SwarmLedgerError


@pytest.fixture
def peer(start_fake_peer):
    return start_fake_peer(safetensors.numpy.save({"weight": np.zeros(4, "f4")}), auto_commit=True)


def test_get_model_does_not_repeat_its_request_for_a_deleted_model(peer, monkeypatch):
    monkeypatch.setattr(peer, "commit", lambda: None)
    peer.download_faults = ["prune"] * 20
    with pytest.raises(SwarmLedgerError, match="pruned"):
        Client(peer.site_directory).get_model()


@pytest.mark.parametrize("field", ["weight", "sample_count"])
def test_bit_that_flips_before_the_peer_reads_an_upload_is_not_merged(create_cluster, monkeypatch, field):
    cluster = create_cluster(1, weights={"weight": np.zeros(4, "f4")}, close_early=True, round_interval_seconds=600)
    open_response, weights, flipped_paths = http.ApiConnection.open_response, {"weight": np.ones(4, "f4")}, []

    def flip_first_upload(connection, method, path, headers=None, body_parts=(), *arguments, **options):
        if method == "PUT" and not flipped_paths:
            flipped_paths.append(path)
            if field == "weight":
                body_parts = [bytearray(b"".join(map(bytes, body_parts)))]
                body_parts[0][-2] ^= 1
            else:
                path = path.replace("sample_count=100", "sample_count=900")
        return open_response(connection, method, path, headers, body_parts, *arguments, **options)

    monkeypatch.setattr(http.ApiConnection, "use_channel", lambda _: contextlib.nullcontext())
    monkeypatch.setattr(http.ApiConnection, "open_response", flip_first_upload)
    with Client(cluster[0].path) as client, contextlib.closing(client.iter_tasks()) as tasks:
        next(tasks).submit(weights, 100)
        merged_values = next(tasks).weights["weight"].tolist()
    assert (merged_values, cluster[0].get_entry(1)["updates"][0]["sample_count"]) == ([1] * 4, 100)


@pytest.mark.parametrize("seed", range(20))
def test_query_checksum_survives_the_decoding_and_reordering_of_parameters(seed):
    generator = random.Random(seed)
    text = "".join(generator.choices('a+ %&=/"{}ä€\U0001f600', k=20))
    query = {"sample_count": generator.randrange(2**40), "metrics": text.encode(), "preprocessing_fingerprint": text}
    parameters = generator.sample(list(yarl.URL(f"/?{urlencode(query)}", encoded=True).query.items()), 3)
    assert compute_query_checksum(parameters) == compute_query_checksum(query.items())
    assert compute_query_checksum(parameters[1:]) != compute_query_checksum(query.items())
