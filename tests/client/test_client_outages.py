"""The client and the lease beside a real peer that is paused, restarted or restored."""

import select
import socket
import subprocess
import sys
import threading

import pytest
from click.testing import CliRunner

from swarmledger import Client
from swarmledger.cli.main import root_command
from swarmledger.client import client as client_module
from swarmledger.client import model, presence, update
from swarmledger.client.http import ApiConnection, PeerUnreachableError
from swarmledger.client.presence import TrainerLease
from tests.support.cluster import create_weights, wait_until
from tests.support.faults import get_refusal

MANUAL_ROUNDS = {"round_interval_seconds": 600, "close_early": True}


@pytest.fixture
def peer(create_cluster):
    """Its study has a second site, so that a round stays open after this site's update."""
    cluster = create_cluster(2, weights=create_weights(3_000_000), min_updates=2, **MANUAL_ROUNDS)
    cluster[0].wait_for_state("ready")
    return cluster[0]


def run_trainer(peer, script):
    prefix = "import sys\nfrom swarmledger import Client\nclient = Client(sys.argv[1])\n"
    return subprocess.run([sys.executable, "-c", prefix + script, peer.path], capture_output=True, text=True)


def wait_for_trainer_state(peer, state):
    wait_until(lambda: peer.get_status()["trainer"] == state, f"the trainer state {state}")


def test_wiped_joiner_gives_no_final_refusal_before_it_has_caught_up(create_cluster):
    cluster = create_cluster(2, round_interval_seconds=0.5)
    cluster.start_trainers()
    joiner = cluster.add_site()
    joiner.start()
    for founder in cluster[:2]:
        wait_until(
            lambda founder=founder: founder.request("POST", "/v1/proposals", {"type": "add", "record": joiner.record})
        )
    joiner.wait_for_state("ready")
    for site in cluster:
        site.kill()
    joiner.wipe()
    joiner.start()
    query = {"base_model_hash": "00" * 32, "sample_count": 1}
    assert get_refusal(lambda: joiner.put_update(5, b"", **query))[0] == 503
    assert get_refusal(lambda: joiner.get_entry(1))[0] == 503
    assert get_refusal(lambda: joiner.get_model(1))[0] == 503
    assert get_refusal(lambda: joiner.request("PUT", "/v1/rounds/1/evaluation", {"metrics": {"auc": 1}}))[0] == 503


def test_timeout_limits_a_call_to_a_paused_peer(peer, monkeypatch):
    """Without the caller's limit, each call would outlast the test."""
    for module in (model, update):
        monkeypatch.setattr(module, "TRANSFER_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(client_module.ApiConnection.request_json, "__defaults__", (None, 3600))
    client = Client(peer.path)
    task = wait_until(client.poll_task)
    peer.pause()
    for call in (
        lambda: task.submit(task.weights, 1, timeout_seconds=0),
        lambda: client.get_model(0, timeout_seconds=0),
        lambda: client.submit_evaluation(0, {"auc": 1}, timeout_seconds=0),
    ):
        with pytest.raises(PeerUnreachableError):
            call()


def test_commands_outlast_the_default_timeout(peer, monkeypatch):
    monkeypatch.setattr(client_module.ApiConnection.request_json, "__defaults__", (None, 1e-6))
    Client(peer.path).submit_evaluation(0, {"auc": 1}, timeout_seconds=20)
    for words in (["study", "pause", str(peer.path)], ["cluster", "approve", str(peer.path.parent), "--all"]):
        CliRunner().invoke(root_command, words, catch_exceptions=False)


def test_exception_in_the_first_task_loses_the_trainer(peer):
    assert "KeyError" in run_trainer(peer, "for task in client.iter_tasks(): raise KeyError").stderr
    wait_for_trainer_state(peer, "lost")


def test_process_for_one_round_releases_only_its_own_lease(peer):
    script = "task = next(client.iter_tasks())\ntask.submit(task.weights, 1)"
    assert run_trainer(peer, script).returncode == 0
    assert peer.get_status()["trainer"] == "training"
    with client_module.ApiConnection.from_site(peer.path).open_response("POST", "/v1/trainer/lease"):
        assert run_trainer(peer, script).returncode == 0
    wait_for_trainer_state(peer, "lost")


@pytest.mark.parametrize("has_ended", [False, True])
def test_lease_survives_a_restart_of_the_peer_during_a_task(peer, monkeypatch, has_ended):
    # `end_training` may arrive after the renewal has read the status.
    monkeypatch.setattr(TrainerLease, "_has_training_ended", lambda lease: False)
    client = Client(peer.path)
    next(tasks := client.iter_tasks())
    lease = tasks.gi_frame.f_locals["lease"]
    first_request = lease._request
    if has_ended:
        client.end_training()
    peer.kill()
    peer.start()

    def is_renewed():
        request = lease._request
        return request is not first_request and request.has_response.is_set() and request.is_open

    wait_until(is_renewed, "the renewal of the lease")
    assert peer.get_status()["trainer"] == ("ended" if has_ended else "training")
    lease.close()
    wait_for_trainer_state(peer, "ended" if has_ended else "lost")


def test_lease_survives_a_replacement_of_the_token_during_a_task(peer, monkeypatch):
    next(tasks := Client(peer.path).iter_tasks())
    lease, old_token = tasks.gi_frame.f_locals["lease"], (peer.path / "api.token").read_text()
    open_stream, renewal_event = ApiConnection.open_stream, threading.Event()

    def record_renewal(connection, *arguments):
        has_new_token = connection._token.value != old_token.strip()
        stream = open_stream(connection, *arguments)
        if has_new_token:
            renewal_event.set()
        return stream

    monkeypatch.setattr(ApiConnection, "open_stream", record_renewal)
    peer.kill()
    peer.start("--restored")
    wait_until(renewal_event.is_set, "a renewal with the new token")
    wait_until(lambda: (request := lease._request).has_response.is_set() and request.is_open, "the lease")
    lease.close()
    wait_for_trainer_state(peer, "lost")


def test_restart_of_the_peer_does_not_undo_end_training(peer, monkeypatch):
    client = Client(peer.path)
    tasks = client.iter_tasks()
    next(tasks)
    client.end_training()
    peer.kill()
    peer.start()
    peer.wait_for_state("ready")
    monkeypatch.setattr(client, "_wait_for_commit", lambda _: client.close())
    assert next(tasks, None) is None
    assert peer.get_status()["trainer"] == "ended"


@pytest.mark.parametrize("uses_shared_memory", [True, False])
def test_thread_trains_after_the_main_thread_has_returned(peer, uses_shared_memory):
    script = f"""
import threading
from swarmledger import channels
channels.IS_SUPPORTED = {uses_shared_memory}
def train():
    threading.main_thread().join()
    task = next(client.iter_tasks())
    print(task.submit(task.weights, 1).state)
threading.Thread(target=train).start()
"""
    result = run_trainer(peer, script)
    assert (result.stdout, result.stderr) == ("pending\n", "")


def test_lease_carries_data_so_that_a_proxy_keeps_it_open(peer):
    connection = client_module.ApiConnection.from_site(peer.path)
    lease = TrainerLease(connection)
    lease.renew()
    request = lease._request
    with (
        connection.open_response("POST", "/v1/trainer/lease") as unnamed_lease,
        connection.open_response("POST", "/v1/trainer/lease", {"X-Lease": "named"}) as named_lease,
    ):
        assert named_lease.read(2) == unnamed_lease.read(2) == b"\n\n"
        lease.renew()
    assert lease._request is request and peer.get_status()["trainer"] == "training"
    lease.close()
    wait_for_trainer_state(peer, "lost")


def test_lease_of_the_client_receives_keepalive_bytes(peer, monkeypatch):
    lines, discard_bytes = [], presence._discard_bytes

    def record_lines(reader, has_response):
        while reader.readline() not in (b"\r\n", b""):
            pass
        has_response.set()
        # The body is chunked, so only a keepalive byte makes a line without a carriage return.
        while lines.count(b"\n") < 2 and (line := reader.readline()):
            lines.append(line)
        discard_bytes(reader, has_response)

    monkeypatch.setattr(presence, "_discard_bytes", record_lines)
    (lease := TrainerLease(client_module.ApiConnection.from_site(peer.path))).renew()
    wait_until(lambda: lines.count(b"\n") == 2, "two keepalive bytes")
    assert lease._request.is_open
    lease.close()


def test_process_exits_with_an_open_first_task(peer):
    assert run_trainer(peer, "tasks = client.iter_tasks()\ntask = next(tasks)").returncode == 0
    wait_for_trainer_state(peer, "lost")


@pytest.mark.parametrize("library", ["ctypes.PyDLL(None)", "os"])
def test_child_of_a_fork_does_not_keep_the_lease(peer, library):
    """Python's own `fork` needs no C module."""
    script = f"""
import ctypes, os, sys
from swarmledger import Client
from swarmledger.client import presence
presence._IS_BUILT &= {library != "os"}
tasks = Client(sys.argv[1]).iter_tasks()
next(tasks)
if {library}.fork() == 0:
    os.read(0, 1)
os._exit(0)
"""
    with subprocess.Popen([sys.executable, "-c", script, peer.path], stdin=subprocess.PIPE) as trainer:
        trainer.wait()
        wait_for_trainer_state(peer, "lost")


@pytest.mark.parametrize("is_built", [False, True])
def test_forked_child_does_not_end_the_lease_of_its_parent(peer, is_built):
    script = f"""
import os
from swarmledger.client import presence
presence._IS_BUILT &= {is_built}
(lease := presence.TrainerLease(client._connection)).renew()
if os.fork() == 0:
    lease.close()
    os._exit(0)
os.wait()
lease._request._thread.join(0.5)
print(lease._request.is_open, client.get_status()["trainer"])
"""
    assert run_trainer(peer, script).stdout == "True training\n"


def test_lease_needs_no_response_and_reads_a_long_one(monkeypatch):
    """The server acts as a proxy that holds the response back, and then as a peer during a task of many days."""
    monkeypatch.setattr(presence, "_RESPONSE_TIMEOUT_SECONDS", 0.01)
    with socket.create_server(("127.0.0.1", 0)) as server:
        lease = TrainerLease(client_module.ApiConnection(*server.getsockname(), "token"))
        for _ in range(2):
            lease.renew()
        with server.accept()[0] as stream:
            assert not select.select([server], [], [], 0)[0]
            stream.settimeout(60)
            assert stream.recv(65536).startswith(b"POST /v1/trainer/lease")
            stream.sendall(b"\n" * 50_000_000)
            lease.close()


def test_refused_lease_is_requested_again(peer):
    connection = client_module.ApiConnection.from_site(peer.path)
    lease = TrainerLease(client_module.ApiConnection(connection.host, connection.port, "wrong-token"))
    lease.renew()
    wait_until(lambda: not lease._request.is_open, "the end of the refused request")
