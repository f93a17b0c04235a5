import random

import pytest

from swarmledger.protocol.messages import Commit, Directive, Heartbeat
from swarmledger.protocol.status_table import StatusTable
from swarmledger.replica.actions import Send, Write
from tests.protocol.replica_cluster import ReplicaCluster


def list_messages(cluster, sender_index, message_type):
    return [item for index, item in cluster.sent_messages if index == sender_index and isinstance(item, message_type)]


def test_ballot_and_promise_are_revealed_only_after_their_writes():
    cluster = ReplicaCluster(3)
    cluster.is_held = lambda index, action: isinstance(action, Write)
    cluster.run_for(2)
    assert cluster[0].election.led_ballot is not None
    assert [index for index, _ in cluster.held_actions] == [0]
    assert list_messages(cluster, 0, Directive) == []
    statuses = [heartbeat.status for heartbeat in list_messages(cluster, 0, Heartbeat) if heartbeat.status]
    assert statuses and not any(status.voter.promised for status in statuses)
    cluster.release_actions()
    cluster.run_for(1)
    assert all(replica.voter.state.promised == cluster[0].election.led_ballot for replica in cluster)


def test_failed_write_is_repeated():
    cluster = ReplicaCluster(3)
    cluster.is_held = lambda index, action: isinstance(action, Write)
    cluster.run_for(2)
    _, write = cluster.held_actions.pop()
    cluster[0].handle_result(write, None, cluster.now)
    cluster.run_for(0.1)
    assert cluster[0].voter.state.promised is None
    assert [action.voter for _, action in cluster.held_actions] == [write.voter]


def test_decision_keeps_the_leader_its_ballot_and_the_deadline():
    cluster = ReplicaCluster(3, rebooted_indices=[2])
    cluster.run_for(0.2)
    ballot, deadline = cluster[0].election.led_ballot, cluster[0].clock.deadline
    assert (ballot.number, cluster[2].voter.is_trusted) == (1, False)
    cluster.run_for(2)
    for replica in cluster:
        assert (replica.history.state.position, replica.voter.current.promised) == ((1, 1), ballot)
        assert replica.clock.deadline == pytest.approx(deadline, abs=0.01)


def test_successor_commits_the_decision_that_only_the_failed_leader_knew():
    cluster = ReplicaCluster(5, rebooted_indices=[4])
    cluster.is_held = lambda index, action: isinstance(action, Send) and isinstance(action.message, Commit)
    while not cluster.held_actions:
        cluster.run_for(0.05)
    decision = cluster[0].election.directive.decision
    cluster.stopped_indices = {0, 4}
    cluster.held_actions.clear()
    cluster.release_actions()
    cluster.run_for(20)
    assert [replica.history.state.decisions for replica in cluster[1:4]] == [(decision,)] * 3


def test_status_table_equals_one_that_is_built_anew_and_reads_only_changes(monkeypatch):
    cluster, generator = ReplicaCluster(7, rebooted_indices=[5, 6]), random.Random(0)
    names = "ahead", "coordinators", "reporters", "claimants", "current", "submitters"
    for _ in range(12):
        cluster.stopped_indices = set(generator.sample(range(7), generator.randrange(5)))
        cluster.run_for(generator.choice((0.2, 7)))
        for replica in cluster:
            expected = StatusTable(replica.history, replica.detector)
            for table in (expected, replica.table):
                table.record_changes()
            assert [getattr(replica.table, name) for name in names] == [getattr(expected, name) for name in names]
            assert replica.table.counter.find_quorum_incarnations() == expected.counter.find_quorum_incarnations()
    cluster.run_for(20)
    monkeypatch.setattr(StatusTable, "_index_status", lambda *arguments: pytest.fail("an unchanged status was read"))
    cluster.run_for(3)


def test_leader_whose_plan_failed_leaves_the_next_ballots_to_the_others():
    cluster = ReplicaCluster(3)
    for replica in cluster[1:]:
        replica.election._is_own_turn = lambda now: False
    cluster.run_for(1)
    planner = cluster[0].election.leadership.builder.planner
    planner._draft.request_resignation("its heartbeats reach the members late")
    timeout_seconds = cluster[0].detector.timeout_seconds
    cluster.run_for(2.5 * timeout_seconds)
    assert cluster[0].election.led_ballot is None
    cluster.run_for(2 * timeout_seconds)
    assert cluster[0].election.led_ballot.number == 2
