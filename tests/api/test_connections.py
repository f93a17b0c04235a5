"""No client keeps a connection forever, or locks the others out."""

import contextlib
import http.client
import select
import socket

import pytest

from tests.faults.test_stored_models import connect_to_api, start_with_patch
from tests.support.cluster import create_weights, wait_until


def send_request(peer, request_line, token_name="api.token", body=b"", content_length=0):
    connection = connect_to_api(peer)
    token = (peer.path / token_name).read_text().strip()
    head = f"{request_line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\nContent-Length: {content_length}"
    connection.sendall(f"{head}\r\n\r\n".encode() + body)
    return connection


def read_status_code(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response.status


def start_peer(create_cluster, patch, **options):
    peer = create_cluster(1, start=False, round_interval_seconds=600, **options)[0]
    start_with_patch(peer, f"from swarmledger.api import connections, handling, rounds; {patch}")
    peer.wait_for_state("ready")
    return peer


def test_stalled_json_body_is_refused(create_cluster):
    peer = start_peer(create_cluster, "handling._JSON_TIMEOUT_SECONDS = 0.2")
    with send_request(peer, "POST /v1/proposals", body=b"{", content_length=100) as connection:
        assert read_status_code(connection) == 408


@pytest.mark.parametrize("is_update", [True, False])
def test_body_that_ends_early_is_refused(create_cluster, is_update):
    peer = start_peer(create_cluster, "connections._HALF_CLOSED_SECONDS = 60")
    query = f"base_model_hash={peer.get_entry(0)['model_hash']}&sample_count=1"
    request_line = f"PUT /v1/rounds/1/update?{query}" if is_update else "POST /v1/proposals"
    with send_request(peer, request_line, body=b"{", content_length=100) as connection:
        connection.shutdown(socket.SHUT_WR)
        assert read_status_code(connection) == 408
    assert "Traceback" not in peer.log_path.read_text()


def test_download_that_nobody_reads_is_aborted(create_cluster):
    peer = start_peer(create_cluster, "rounds.BODY_IDLE_TIMEOUT_SECONDS = 0.2", weights=create_weights(10_000_000))
    # Writing to a connection that the peer has closed fails.
    with send_request(peer, "GET /v1/rounds/0/model") as connection, pytest.raises(ConnectionError):
        wait_until(lambda: connection.sendall(b"\r\n"), "the abort")


def test_long_polls_of_one_token_leave_connections_for_the_other(create_cluster):
    peer = start_peer(create_cluster, "connections._MAX_CONNECTION_COUNT = 16")
    with contextlib.ExitStack() as stack:
        polls = [stack.enter_context(send_request(peer, "GET /v1/rounds/9?wait=300", "read.token")) for _ in range(8)]
        (refused,), _, _ = select.select(polls, [], [], 60)
        assert read_status_code(refused) == 429
        assert peer.get_status()["state"] == "ready"
