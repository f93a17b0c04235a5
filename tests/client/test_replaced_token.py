"""A running client follows the api.token that a restore or a new disk has replaced."""

import numpy as np
import pytest
import safetensors.numpy

from swarmledger import Client
from swarmledger.client.http import ApiConnection, HttpStatusError, PeerUnreachableError
from tests.client import fake_peer


@pytest.fixture
def peer(start_fake_peer):
    return start_fake_peer(safetensors.numpy.save({"weight": np.zeros(4, "f4")}), auto_commit=True)


def replace_token(peer, monkeypatch):
    monkeypatch.setattr(fake_peer, "TOKEN", "new-token")
    (peer.site_directory / "api.token").write_text("new-token\n")


@pytest.mark.parametrize("settings", ["", "is_consortium_study = true\n"])
def test_retry_uses_the_new_token(peer, monkeypatch, settings):
    with (peer.site_directory / "peer.toml").open("a") as file:
        file.write(settings)
    client = Client(peer.site_directory)
    replace_token(peer, monkeypatch)
    assert client.get_model(0, timeout_seconds=3).round == 0


def test_request_is_retried_if_a_concurrent_one_has_already_read_the_new_token(peer, monkeypatch):
    connection = ApiConnection.from_site(peer.site_directory)
    replace_token(peer, monkeypatch)

    def send_concurrent_request(_):
        with pytest.raises(PeerUnreachableError):
            connection.request_json("GET", "/v1/status")

    with (
        pytest.raises(PeerUnreachableError),
        connection.open_response("GET", "/v1/status", on_sent=send_concurrent_request),
    ):
        pass
    assert connection.request_json("GET", "/v1/status")


def test_refusal_of_the_current_token_is_final(peer, monkeypatch):
    connection = ApiConnection.from_site(peer.site_directory)
    monkeypatch.setattr(fake_peer, "TOKEN", "new-token")
    with pytest.raises(HttpStatusError):
        connection.request_json("GET", "/v1/status")
