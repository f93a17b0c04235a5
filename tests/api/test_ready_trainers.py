"""A study does not silently run without the founders whose trainers have yet to start."""

import pytest

from swarmledger import Client
from tests.support.cluster import run_command, wait_until

pytestmark = pytest.mark.slow


def get_warnings(peer):
    return {item["code"]: item["message"] for item in peer.request("GET", "/v1/diagnostics")["warnings"]}


def test_only_the_first_merge_waits_for_min_ready_trainers(create_cluster):
    cluster = create_cluster(3, min_updates=1, min_ready_trainers=3, close_early=True, round_interval_seconds=1)
    for peer in cluster[:2]:
        peer.submit_update(1)
    wait_until(lambda: "min_ready_trainers" in get_warnings(cluster[0]).get("no_merge", ""), "the warning")
    assert cluster[0].get_status()["committed_round"] == 0
    cluster[2].submit_update(1)
    cluster.wait_for_round(1)
    assert len(Client(cluster[0].path).get_entry(1)["updates"]) == 3
    cluster[0].submit_update(2)
    cluster.wait_for_round(2)


def test_rounds_await_a_founder_without_a_trainer_and_the_finish_warns(create_cluster):
    cluster = create_cluster(3, min_updates=2, max_rounds=4, close_early=True, round_interval_seconds=1)
    for round_number in range(1, 5):
        for peer in cluster[:2]:
            peer.submit_update(round_number)
        cluster.wait_for_round(round_number)
    assert Client(cluster[0].path).get_entry(4)["excluded"][0]["reason"] != "trainer_lost"
    wait_until(lambda: cluster[2].name in get_warnings(cluster[0]).get("never_merged", ""), "the warning")
    run_command("end-training", cluster[2].path)
    wait_until(lambda: "never_merged" not in get_warnings(cluster[0]), "the end of the warning")
