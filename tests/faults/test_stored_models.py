"""Retained models survive disk replacements and a lack of descriptors, and their loss is reported."""

import contextlib
import http.client
import json
import resource
import socket
import sys
import time
import tomllib

import psutil
import pytest

from tests.support.cluster import PeerProcess, run_command, wait_until
from tests.support.invariants import check_invariants


def run_rounds(create_study, peer_count, round_count):
    """Return an idle cluster, and the model hash of each of its rounds."""
    cluster = create_study(peer_count, start=False, close_early=True, min_updates=peer_count)
    cluster.start()
    cluster.start_trainers()
    cluster.wait_for_round(round_count, timeout_seconds=120)
    cluster.stop_trainers()
    model_hashes = [entry["model_hash"] for entry in check_invariants(cluster)]
    for peer in cluster:
        wait_until(lambda peer=peer: peer.list_model_hashes() >= set(model_hashes), f"the models of {peer.name}")
    return cluster, model_hashes


def get_model_path(peer, model_hash):
    return peer.data_path / "models" / f"{model_hash}.safetensors"


def list_warning_codes(peer):
    return {warning["code"] for warning in peer.request("GET", "/v1/diagnostics")["warnings"]}


def connect_to_api(peer):
    host, _, port = tomllib.loads((peer.path / "peer.toml").read_text())["api_listen"].rpartition(":")
    return socket.create_connection((host, int(port)), timeout=30)


def start_with_patch(peer, statement):
    code = f"import sys; {statement}; from swarmledger.cli.main import main; main(sys.argv[1:])"
    PeerProcess.start(peer, command=(sys.executable, "-c", code))


@pytest.mark.slow
def test_rolling_disk_replacement_keeps_every_model(create_study):
    cluster, model_hashes = run_rounds(create_study, 3, 100)
    cluster.start_trainers()
    for peer in cluster:
        peer.wipe()
        peer.start()
        peer.wait_until_voting()
        stored_hashes = [other.list_model_hashes() for other in cluster]
        assert all(sum(value in hashes for hashes in stored_hashes) >= 2 for value in model_hashes)
    cluster.wait_until_merged(cluster)
    check_invariants(cluster)


@pytest.mark.slow
def test_new_disk_does_not_vote_while_a_model_has_one_copy(create_study):
    cluster, model_hashes = run_rounds(create_study, 3, 3)
    no_backfill = "from swarmledger.archive.backfill import Backfill; Backfill.start_downloads = lambda *_: None"
    cluster[0].wipe()
    start_with_patch(cluster[0], no_backfill)
    cluster[0].wait_until_voting()
    cluster[1].wipe()
    start_with_patch(cluster[1], no_backfill)
    cluster.start_trainers()
    cluster.wait_for_more_rounds(10)
    for peer in cluster:
        wait_until(lambda peer=peer: "under_replicated" in list_warning_codes(peer), f"the warning of {peer.name}")
    assert not cluster[1].get_status()["voting"]
    cluster[1].kill()
    cluster[1].start()
    cluster[1].wait_until_voting()
    assert cluster[1].list_model_hashes() >= set(model_hashes)
    wait_until(lambda: "under_replicated" not in list_warning_codes(cluster[2]), "the end of the warning")


@pytest.mark.slow
def test_lost_model_is_reported_until_its_file_is_copied_back(create_study):
    cluster, model_hashes = run_rounds(create_study, 3, 3)
    content = get_model_path(cluster[0], model_hashes[1]).read_bytes()
    for peer in cluster:
        peer.stop()
        get_model_path(peer, model_hashes[1]).unlink()
    cluster.start()
    for peer in cluster:
        wait_until(lambda peer=peer: "model_lost" in list_warning_codes(peer), f"the warning of {peer.name}")

    def is_loss_reported():
        result = run_command("verify", cluster[0].path, check=False)
        return result.returncode == 1 and result.stderr.rstrip().endswith("retained models of these rounds: 1")

    wait_until(is_loss_reported, "`verify` to name the lost round")
    cluster[0].stop()
    assert is_loss_reported()
    cluster[0].start()
    get_model_path(cluster[2], model_hashes[1]).write_bytes(content)
    for peer in cluster:
        wait_until(lambda peer=peer: peer.holds_round(1), f"the model on {peer.name}")
        wait_until(lambda peer=peer: "model_lost" not in list_warning_codes(peer), "the end of the warning")
        run_command("verify", peer.path)


def test_intact_partial_file_is_restored_without_another_holder(create_study):
    cluster, model_hashes = run_rounds(create_study, 1, 2)
    peer = cluster[0]
    peer.stop()
    for model_hash in model_hashes:
        get_model_path(peer, model_hash).rename(peer.data_path / "partial" / model_hash)
    (peer.data_path / "partial" / model_hashes[1]).write_bytes(b"short")
    peer.start()
    wait_until(lambda: peer.holds_round(0) and peer.holds_round(2), "the restored models")
    assert model_hashes[1] not in peer.list_model_hashes()


def test_lack_of_descriptors_invalidates_no_model(create_study):
    cluster, model_hashes = run_rounds(create_study, 1, 2)
    peer = cluster[0]
    peer.stop()
    peer.start()
    process = psutil.Process(peer.process.pid)
    limits = process.rlimit(resource.RLIMIT_NOFILE)
    with connect_to_api(peer) as connection, connection.makefile("rb") as responses:
        wait_until(lambda: any(item.raddr for item in process.net_connections()), "the connection")
        process.rlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        token = (peer.path / "api.token").read_text().strip()
        connection.sendall(
            f"GET /v1/rounds/0/model HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
        )
        assert b" 503 " in responses.readline()
    process.rlimit(resource.RLIMIT_NOFILE, limits)
    assert all(peer.holds_round(number) for number in range(len(model_hashes)))
    assert "corrupt" not in peer.log_path.read_text()


def test_idle_connections_leave_descriptors_for_requests_and_rounds(create_study):
    cluster = create_study(1, start=False)
    start_with_patch(cluster[0], "import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))")
    with contextlib.ExitStack() as stack:
        long_poll = stack.enter_context(connect_to_api(cluster[0]))
        token = (cluster[0].path / "api.token").read_text().strip()
        long_poll.sendall(
            f"GET /v1/rounds/2?wait=60 HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
        )
        cluster[0].get_status()
        for index in range(300):
            stack.enter_context(connect_to_api(cluster[0])).sendall(b"GET /v1/sta" * (index % 2))
        cluster.start_trainers()
        cluster.wait_for_round(2)
        assert b" 200 " in long_poll.recv(100)


def test_stalled_upload_gets_the_code_that_the_client_retries(create_study):
    cluster = create_study(1, start=False)
    start_with_patch(peer := cluster[0], "from swarmledger.api import rounds; rounds.BODY_IDLE_TIMEOUT_SECONDS = 0.2")
    peer.wait_for_state("ready")
    token = (peer.path / "api.token").read_text().strip()
    with connect_to_api(peer) as connection:
        connection.sendall(
            f"PUT /v1/rounds/1/update?base_model_hash={peer.get_entry(0)['model_hash']}&sample_count=1 HTTP/1.1\r\n"
            f"Host: a\r\nAuthorization: Bearer {token}\r\nContent-Length: 1000\r\n\r\n".encode()
        )
        response = http.client.HTTPResponse(connection)
        response.begin()
        assert (response.status, json.load(response)["error"]) == (408, "upload_interrupted")


def test_idle_connections_time_out(create_study):
    cluster = create_study(1, start=False)
    start_with_patch(cluster[0], "from swarmledger.api import connections; connections.IDLE_TIMEOUT_SECONDS = 1")
    for request in (b"", b"GET /v1/sta", b"GET /v1/status HTTP/1.1\r\nHost: a\r\n\r\n"):
        with connect_to_api(cluster[0]) as connection, contextlib.suppress(ConnectionResetError):
            connection.sendall(request)
            while connection.recv(4096):
                pass
    started_at = time.monotonic()
    with pytest.raises(Exception, match="not committed"):
        cluster[0].request("GET", "/v1/rounds/1?wait=2")
    assert time.monotonic() - started_at > 1
