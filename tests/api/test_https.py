"""The API over HTTPS, with real peers, clients and commands."""

import contextlib
import select
import socket
import ssl
import threading

import numpy as np
import pytest

from swarmledger import Client
from swarmledger.client.handover import ChannelPool
from swarmledger.client.http import ApiConnection
from swarmledger.client.retry import is_transient
from swarmledger.errors import SwarmLedgerError
from tests.support.certificates import Authority
from tests.support.cluster import create_weights, run_json_command, wait_until
from tests.support.consortium import Consortium

PARAMETER_COUNT = 2_000_000


@pytest.fixture
def authority(tmp_path):
    return Authority(tmp_path / "ca.pem")


@pytest.fixture
def peer(create_cluster, authority):
    peer = create_cluster(1, start=False, weights=create_weights(PARAMETER_COUNT), max_rounds=2, close_early=True)[0]
    authority.enable_https(peer.path)
    peer.start()
    yield peer
    assert peer.stop() == 0
    assert "Traceback" not in peer.log_path.read_text()


def create_environment(peer, ca_path, url=None):
    return {
        "SWARMLEDGER_URL": url or ApiConnection.from_site(peer.path).url,
        "SWARMLEDGER_TOKEN_FILE": str(peer.path / "api.token"),
        "SWARMLEDGER_CA_FILE": str(ca_path or ""),
    }


def train_to_finish(environment, monkeypatch):
    for name, value in environment.items():
        monkeypatch.setenv(name, value)
    client = Client()
    for task in client.iter_tasks():
        task.submit(task.weights | {"weight": np.full(PARAMETER_COUNT, task.round, np.float32)}, sample_count=1)
    assert (client.get_model().weights["weight"] == 2).all()


@pytest.mark.parametrize("has_shared_memory", [False, True])
def test_trainer_finishes_a_study(peer, authority, monkeypatch, has_shared_memory):
    if has_shared_memory:
        with ApiConnection.from_site(peer.path).use_channel() as channel:
            assert channel is not None
    else:
        monkeypatch.setattr(ChannelPool, "take_channel", lambda *_: None)
    train_to_finish(create_environment(peer, authority.path), monkeypatch)
    assert run_json_command("status", peer.path)["state"] == "finished"
    assert run_json_command("dashboard", peer.path)["url"].startswith("https://")


def test_unverified_certificates_and_plaintext_are_refused(peer, authority, tmp_path):
    port = ApiConnection.from_site(peer.path).port
    for ca_path, url, message in (
        (None, None, "SWARMLEDGER_CA_FILE is not set"),
        (Authority(tmp_path / "other.pem").path, None, "cannot verify the certificate"),
        (authority.path, f"https://localhost:{port}", "Hostname mismatch"),
        (peer.path / "api.key", None, "has no certificate"),
        (authority.path, f"http://127.0.0.1:{port}", "serves HTTPS"),
    ):
        with pytest.raises(SwarmLedgerError, match=message):
            ApiConnection.from_environment(create_environment(peer, ca_path, url)).request_json("GET", "/v1/status")
    environment = create_environment(peer, peer.path / "api.pem")
    assert ApiConnection.from_environment(environment).request_json("GET", "/v1/status")["name"] == peer.name


def test_renewed_certificate_needs_no_restart(peer, authority, tmp_path):
    (peer.path / "api.key").write_text("incomplete")
    assert peer.get_status()
    Authority(tmp_path / "other.pem").issue_certificate(tmp_path)
    (tmp_path / "api.pem").replace(peer.path / "api.pem")
    with pytest.raises(SwarmLedgerError, match="presents another certificate"):
        peer.get_status()
    authority.issue_certificate(peer.path, "peer.example")
    assert peer.get_status()


def test_mismatch_is_transient_only_after_a_success_and_until_the_timeout(peer, authority, tmp_path, monkeypatch):
    environment = create_environment(peer, peer.path / "api.pem")
    connection = ApiConnection.from_environment(environment)

    def is_failure_transient(connection):
        with pytest.raises(SwarmLedgerError, match="cannot verify the certificate") as caught:
            connection.request_json("GET", "/v1/status")
        return is_transient(caught.value)

    for timeout_seconds in (300, 0):
        monkeypatch.setattr("swarmledger.client.tls.RENEWAL_TIMEOUT_SECONDS", timeout_seconds)
        assert connection.request_json("GET", "/v1/status")
        authority.issue_certificate(tmp_path)
        (tmp_path / "api.pem").replace(peer.path / "api.pem")
        assert is_failure_transient(connection) == (timeout_seconds > 0)
        assert not is_failure_transient(ApiConnection.from_environment(environment))
        (tmp_path / "api.key").replace(peer.path / "api.key")


def test_stalled_handshakes_lock_no_client_out(peer):
    connection = ApiConnection.from_site(peer.path)
    with contextlib.ExitStack() as stack:
        streams = [stack.enter_context(socket.create_connection((connection.host, connection.port))) for _ in range(99)]
        for stream in streams[::2]:
            stream.send(b"\x16")
        assert peer.get_status()
        wait_until(lambda: len(select.select(streams, [], [], 0)[0]) >= 35, "the end of the oldest handshakes")


def test_trainer_behind_a_tls_proxy_with_session_tickets(create_cluster, authority, tmp_path, monkeypatch):
    peer = create_cluster(1, weights=create_weights(PARAMETER_COUNT), max_rounds=2, close_early=True)[0]
    upstream = ApiConnection.from_site(peer.path)
    environment = create_environment(peer, authority.path, f"https://127.0.0.1:{upstream.port}")
    with pytest.raises(SwarmLedgerError, match="does not serve HTTPS"):
        ApiConnection.from_environment(environment).request_json("GET", "/v1/status")
    authority.issue_certificate(tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "api.pem", tmp_path / "api.key")

    def forward_connection(stream):
        with (
            contextlib.suppress(OSError),
            context.wrap_socket(stream, server_side=True) as client,
            socket.create_connection((upstream.host, upstream.port)) as server,
        ):
            while content := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                (server if source is client else client).sendall(content)

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=forward_connection, args=(listener.accept()[0],), daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        train_to_finish(create_environment(peer, authority.path, url), monkeypatch)
        listener.shutdown(socket.SHUT_RDWR)


def test_peer_refuses_to_start_with_a_wrong_key(create_cluster, authority, tmp_path):
    peer = create_cluster(1, start=False)[0]
    authority.enable_https(peer.path)
    authority.issue_certificate(tmp_path)
    (tmp_path / "api.key").replace(peer.path / "api.key")
    with pytest.raises(Exception, match="cannot load api_tls_certificate"):
        peer.start()


@pytest.mark.slow
def test_commands_reach_a_study_whatever_the_names_of_the_certificate(authority, tmp_path):
    consortium = Consortium(tmp_path / "consortium", 1)
    try:
        authority.enable_https(consortium[0].path, "peer.example")
        consortium.start()
        study = consortium.create_study("first", max_rounds=1)
        study.start_trainers()
        study.wait_for_round(1)
        assert run_json_command("status", study[0].path)["state"] == "finished"
    finally:
        consortium.close()
