"""Which trainers a round with `close_early` waits for. No round of these studies reaches a deadline of 600 s."""

import contextlib
import http.client
import re
import subprocess
import sys
import time

import pytest
import safetensors.numpy

from swarmledger import Client
from swarmledger.client.http import ApiConnection, HttpStatusError
from swarmledger.peer.trainer import MAX_LEASE_COUNT
from tests.operations.sites import wait_for_warning, wait_until_healthy
from tests.support.cluster import create_weights, run_command, wait_until

LONG_TRAINER = """
import sys, time, swarmledger
for task in swarmledger.Client(sys.argv[1]).iter_tasks():
    print("training", flush=True)
    time.sleep(600)
"""
FORKING_TRAINER = """
import os, sys, time, swarmledger
for task in swarmledger.Client(sys.argv[1]).iter_tasks():
    if os.fork() == 0:
        print("forked", flush=True)
        sys.stdin.read()
        os._exit(0)
    time.sleep(600)
"""


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(3, close_early=True, round_interval_seconds=600)


def get_reasons(cluster, round_number):
    cluster.wait_for_round(round_number)
    return [item["reason"] for item in cluster[0].get_entry(round_number)["excluded"]]


def submit_updates(peers, round_number):
    for peer in peers:
        wait_until(lambda peer=peer: peer.submit_update(round_number), f"the update of {peer.name}")


def assert_round_stays_open(cluster, round_number):
    time.sleep(1.5)
    assert cluster.get_committed_round() == round_number - 1


def wait_for_trainer_state(peer, state):
    wait_until(lambda: peer.get_status()["trainer"] == state, f"the trainer state {state}")


def test_round_waits_for_a_living_trainer_and_not_for_a_killed_one(cluster):
    command = sys.executable, "-c", LONG_TRAINER, cluster[2].path
    with subprocess.Popen(command, stdout=subprocess.PIPE) as trainer:
        try:
            assert trainer.stdout.readline() == b"training\n"
            submit_updates(cluster[:2], 1)
            assert_round_stays_open(cluster, 1)
        finally:
            trainer.kill()
    assert get_reasons(cluster, 1) == ["trainer_lost"]
    cluster.start_trainers(cluster[:2])
    wait_for_warning(cluster[2], "trainer_stopped", "end-training")
    cluster.wait_for_round(22)
    wait_until_healthy(cluster[:2])
    run_command("end-training", cluster[2].path)
    wait_until_healthy(cluster)


def test_forked_child_neither_ends_the_lease_nor_keeps_it(cluster):
    command = sys.executable, "-c", FORKING_TRAINER, cluster[2].path
    # The child runs until its standard input closes, at the end of the block.
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as trainer:
        try:
            assert trainer.stdout.readline() == b"forked\n"
            submit_updates(cluster[:2], 1)
            assert_round_stays_open(cluster, 1)
        finally:
            trainer.kill()
        assert get_reasons(cluster, 1) == ["trainer_lost"]


def test_declaration_persists_after_a_restart_until_a_trainer_starts(cluster):
    client = Client(cluster[2].path)
    client.end_training()
    cluster[2].kill()
    cluster[2].start()
    wait_until_healthy(cluster)
    for round_number in range(1, 5):
        submit_updates(cluster[:2], round_number)
        assert get_reasons(cluster, round_number) == ["training_ended"]
    assert [peer.get_status()["warnings"] for peer in cluster] == [[], [], []]
    task = wait_until(client.poll_task, "a task")
    submit_updates(cluster[:2], 5)
    assert_round_stays_open(cluster, 5)
    task.submit({**task.weights, "weight": task.weights["weight"] + 0.01}, sample_count=100)
    assert get_reasons(cluster, 5) == []


def test_trainer_with_one_process_per_round_is_awaited(cluster):
    task = next(Client(cluster[2].path).iter_tasks())
    submit_updates(cluster[:2], 1)
    assert_round_stays_open(cluster, 1)
    task.submit({**task.weights, "weight": task.weights["weight"] + 0.01}, sample_count=100)
    assert get_reasons(cluster, 1) == []
    assert cluster[2].get_status()["trainer"] == "training"


def test_lease_is_renewed_after_a_restart_of_the_peer(cluster):
    tasks = Client(cluster[2].path).iter_tasks()
    next(tasks)
    cluster[2].kill()
    cluster[2].start()
    # The round waits only for the sites that its leader hears.
    cluster[2].wait_for_state("ready")
    cluster.wait_for_all_voters()
    submit_updates(cluster, 1)
    assert next(tasks).round == 2
    tasks.close()
    wait_for_trainer_state(cluster[2], "lost")


def test_leases_are_limited(cluster):
    connection = ApiConnection.from_site(cluster[0].path)
    with contextlib.ExitStack() as leases, pytest.raises(HttpStatusError, match="16 trainers hold a lease"):
        for _ in range(MAX_LEASE_COUNT + 1):
            leases.enter_context(connection.open_response("POST", "/v1/trainer/lease"))


def test_site_that_only_evaluates_needs_no_declaration(create_cluster):
    cluster = create_cluster(3, close_early=True, round_interval_seconds=1.5)
    reasons = []
    for round_number in range(1, 6):
        submit_updates(cluster[:2], round_number)
        reasons += get_reasons(cluster, round_number)
        Client(cluster[2].path).submit_evaluation(round_number, {"auc": 0.9})
    assert reasons == ["deadline_missed"] * 2 + ["training_ended"] * 3
    # Round 6 gets no update, so warnings about it are correct once it is overdue.
    overdue_pattern = r"round 6 cannot merge, with 0 of|the trainer of site-000[01] has submitted no update for round 6"
    for status in [peer.get_status() for peer in cluster]:
        for warning in status["warnings"]:
            assert status["seconds_to_deadline"] <= 0 and re.match(overdue_pattern, warning), warning


def test_trainer_without_a_lease_is_awaited_again_after_a_refused_update(create_cluster):
    cluster = create_cluster(3, close_early=True, round_interval_seconds=1.5)
    submit_updates(cluster[::-1], 1)
    cluster.wait_for_round(1)
    for round_number in range(2, 5):
        submit_updates(cluster[:2], round_number)
        reasons = get_reasons(cluster, round_number)
    assert reasons == ["trainer_lost"]
    with pytest.raises(HttpStatusError, match="round 4 is committed"):
        cluster[2].submit_update(4)
    assert cluster[2].get_status()["trainer"] == "training"


@pytest.mark.parametrize("close_early", [False, True])
def test_trainer_that_hangs_in_its_upload_delays_no_commit(create_cluster, close_early):
    """The commit needs the vote of the stalled site, and the peer gives up on the upload only after 60 s."""
    weights = create_weights(500_000)
    cluster = create_cluster(2, weights=weights, round_interval_seconds=2, min_updates=1, close_early=close_early)
    wait_until_healthy(cluster)
    body = safetensors.numpy.save(weights)
    api = ApiConnection.from_site(cluster[1].path)
    query = f"base_model_hash={cluster[1].get_entry(0)['model_hash']}&sample_count=100"
    with contextlib.closing(http.client.HTTPConnection(api.host, api.port)) as connection:
        connection.putrequest("PUT", f"/v1/rounds/1/update?{query}")
        connection.putheader("Authorization", f"Bearer {(cluster[1].path / 'api.token').read_text().strip()}")
        connection.putheader("Content-Length", len(body))
        connection.endheaders(body[: len(body) // 2])
        submit_updates(cluster[:1], 1)
        cluster.wait_for_round(1, timeout_seconds=40)
    assert get_reasons(cluster, 1) == ["deadline_missed"]
