"""Clean shutdown, and the messages for incompatible versions."""

import contextlib
import shutil
import signal
import socket
import sqlite3
import time

import psutil
import pytest

from swarmledger.client.http import ApiConnection
from swarmledger.storage.database import APPLICATION_ID_BASE
from swarmledger.transport.frames import PROTOCOL_VERSION
from tests.operations.sites import create_patched_command, run_doctor, wait_for_warning
from tests.support.cluster import create_weights, run_command, wait_until


def assert_clean_stop(peer, stop_signal=signal.SIGTERM):
    assert peer.stop(stop_signal) == 0
    log = peer.log_path.read_text()
    assert log.endswith("INFO stopped\n")
    assert "Traceback" not in log
    assert " ERROR " not in log


def test_sigterm_stops_a_peer_with_requests_in_flight(create_cluster):
    cluster = create_cluster(2, round_interval_seconds=600)
    peer = cluster[0]
    wait_until(lambda: peer.submit_update(1))
    cluster[1].wait_for_state("ready")
    query = f"base_model_hash={peer.get_entry(0)['model_hash']}&sample_count=1"
    with contextlib.ExitStack() as stack:
        for site, request_line, rest in (
            (peer, "GET /v1/rounds/1/model?wait=300", "\r\n"),
            (cluster[1], f"PUT /v1/rounds/1/update?{query}", "Content-Length: 16000\r\n\r\n\x10"),
        ):
            connection = ApiConnection.from_site(site.path)
            stream = stack.enter_context(socket.create_connection((connection.host, connection.port)))
            token = (site.path / "api.token").read_text().strip()
            stream.sendall(f"{request_line} HTTP/1.1\r\nHost: peer\r\nAuthorization: Bearer {token}\r\n{rest}".encode())
            site.get_status()
        assert_clean_stop(cluster[1])
        assert_clean_stop(peer, signal.SIGINT)


@pytest.mark.slow
def test_sigterm_is_clean_at_any_point_of_a_round(create_cluster):
    cluster = create_cluster(3, weights=create_weights(2_000_000), close_early=True, retention={"keep_last": 50})
    cluster.start_trainers()
    for index in range(12):
        cluster.wait_for_more_rounds(1)
        time.sleep(index * 0.03)
        assert_clean_stop(peer := cluster[index % 3])
        peer.start()
    cluster.wait_for_more_rounds(2)
    cluster.assert_agreement()
    assert "new incarnation" not in cluster.format_logs(line_count=10_000)


@pytest.mark.parametrize("name", ["data", "data/models"])
def test_peer_exits_when_its_directory_is_deleted_and_recovers_at_the_next_start(create_cluster, name):
    cluster = create_cluster(3, round_interval_seconds=600)
    peer = cluster[0]
    peer.wait_for_state("ready")
    shutil.rmtree(peer.path / name, ignore_errors=True)
    wait_until(lambda: peer.has_exited)
    assert "was deleted or replaced while the peer was running" in peer.log_path.read_text().splitlines()[-1]
    peer.start()
    wait_until(lambda: peer.get_status()["voting"])
    assert wait_until(lambda: peer.get_model(0)) == cluster[1].get_model(0)


def test_both_ends_name_an_incompatible_protocol_version(cluster):
    old, new = cluster.create_site("old"), cluster.create_site("new")
    cluster.found_study()
    patch = "import swarmledger.versions as v\nv.MIN_PROTOCOL_VERSION = v.PROTOCOL_VERSION = v.PROTOCOL_VERSION + 1"
    new.start(command=create_patched_command(patch))
    old.start()
    cause = f"uses protocol version {PROTOCOL_VERSION + 1}, and this release uses version {PROTOCOL_VERSION}"
    wait_for_warning(old, "incompatible", "connect to new", cause)
    wait_for_warning(new, "incompatible", "connect to old", f"uses protocol version {PROTOCOL_VERSION},")
    assert cause in run_doctor(old.path)[1]["new"]["message"]


def test_newer_data_format_is_refused_and_left_unchanged(cluster):
    peer = cluster.create_site("a")
    cluster.found_study()
    database_path = peer.path / "data" / "ledger.sqlite3"
    with contextlib.closing(sqlite3.connect(database_path)) as database:
        database.executescript(f"PRAGMA user_version = 99; PRAGMA application_id = {APPLICATION_ID_BASE + 99}")
    content = database_path.read_bytes()
    for command in ("run", "doctor", "inspect"):
        result = run_command(command, peer.path, check=False)
        assert result.returncode == 1
        assert result.stderr.startswith("error: the data directory has format version 99, but this release supports")
        assert result.stderr.count("\n") == 1
    assert database_path.read_bytes() == content


def test_bus_error_is_logged(create_cluster):
    peer = create_cluster(1)[0]
    psutil.Process(peer.process.pid).rlimit(psutil.RLIMIT_CORE, (0, 0))
    assert peer.stop(signal.SIGBUS) == -signal.SIGBUS
    assert "Bus error" in peer.log_path.read_text()


def test_peer_runs_with_a_closed_stderr(create_cluster):
    peer = create_cluster(1, start=False)[0]
    peer.start(command=["sh", "-c", 'exec "$@" 2>&-', "sh", *peer.command])
    peer.wait_for_state("ready")
