"""A paused or partitioned peer never causes a second model for a round."""

import time

import pytest

from swarmledger import tuning
from tests.support.invariants import check_invariants

PHASES = ("leading", "promised", "sealed", "reduced", "gathered", "stored", "proposed", "voted", "decided", "committed")


@pytest.mark.parametrize(
    "phase", [phase if phase == "decided" else pytest.param(phase, marks=pytest.mark.slow) for phase in PHASES]
)
def test_paused_leader_is_replaced_and_resumes(create_study, phase):
    cluster = create_study(3)
    successor = cluster.start_site()
    leader = cluster.pause_at_phase("leader", phase)
    survivors = [peer for peer in cluster[:3] if peer is not leader]
    entry = cluster.apply_change(survivors, "replace", member=leader.name, record=successor.record)
    cluster.wait_for_round(entry["round"] + 3)
    leader.resume()
    leader.wait_for_state("removed")
    cluster.wait_until_merged([*survivors, successor])
    chain = check_invariants(cluster)
    assert leader.get_status()["committed_round"] == entry["round"]
    assert leader.list_model_hashes().isdisjoint(later["model_hash"] for later in chain[entry["round"] + 2 :])


@pytest.mark.parametrize("phase", PHASES)
@pytest.mark.slow
def test_leader_is_killed_and_restarts(create_study, phase):
    cluster = create_study(3)
    leader = cluster.pause_at_phase("leader", phase)
    leader.kill()
    leader.start()
    cluster.wait_until_merged(cluster)
    leader.wait_until_voting()
    assert not any(entry["new_incarnations"] for entry in check_invariants(cluster))


@pytest.mark.slow
def test_heartbeats_buffered_during_a_long_pause_give_no_quorum(create_study):
    cluster = create_study(5)
    resumed, observer, *majority = cluster
    resumed.pause()
    cluster.wait_for_more_rounds(2, majority)
    for peer in majority:
        peer.pause()
    observer.wait_for_state("no_quorum")
    # Event loop lag can raise the failure timeout above its minimum.
    time.sleep(2 * tuning.STALL_TIMEOUTS * tuning.MIN_FAILURE_TIMEOUT_SECONDS)
    resumed.resume()
    end_time = time.monotonic() + tuning.MIN_FAILURE_TIMEOUT_SECONDS
    while time.monotonic() < end_time:
        assert observer.get_status()["state"] == "no_quorum"
    assert resumed.get_status()["state"] in ("catching_up", "no_quorum")
    for peer in majority:
        peer.resume()
    cluster.wait_until_merged(cluster)
    check_invariants(cluster)


def test_even_split_stalls_both_sides_and_heals(create_study):
    cluster = create_study(4, has_proxy=True)
    cluster.proxy.partition([0, 1], [2, 3])
    cluster.assert_stall(cluster)
    cluster.proxy.heal()
    cluster.wait_until_merged(cluster)
    check_invariants(cluster)


@pytest.mark.slow
@pytest.mark.parametrize("sides", [([0], [1, 2]), ([1, 2], [0])], ids=["cannot_send", "cannot_receive"])
def test_majority_commits_during_a_one_way_partition(create_study, sides):
    cluster = create_study(3, has_proxy=True)
    cluster.proxy.partition(*sides, is_one_way=True)
    cluster.wait_for_more_rounds(20, cluster[1:])
    cluster.proxy.heal()
    cluster.wait_until_merged(cluster)
    check_invariants(cluster)


@pytest.mark.slow
def test_two_members_without_a_link_are_both_merged(create_study):
    cluster = create_study(3, has_proxy=True)
    cluster.proxy.partition([0], [1])
    cluster.wait_for_more_rounds(15)
    cluster.wait_until_merged(cluster)
    check_invariants(cluster)


@pytest.mark.slow
def test_bare_majority_restarts_after_all_are_killed(create_study):
    cluster = create_study(5)
    round_number = cluster.get_committed_round()
    for peer in cluster:
        peer.process.kill()
    for peer in cluster:
        peer.kill()
    cluster.start(cluster[2:])
    cluster.wait_for_round(round_number + 3)
    cluster.wait_until_merged(cluster[2:])
    check_invariants(cluster)
