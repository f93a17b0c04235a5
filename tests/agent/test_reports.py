"""What a peer does with its agent's report."""

import time
from unittest import mock

import pytest

from swarmledger.api.warnings import code
from swarmledger.client.http import HttpStatusError
from swarmledger.protocol.agent_report import AgentReport, AgentState
from tests.agent.studies import approve_code, get_agent_states, propose_code
from tests.support.cluster import run_json_command, wait_until


def send_report(peer, state, exit_code=None):
    return peer.request("PUT", "/v1/agent", {"report": {"state": state, "exit_code": exit_code}})


@pytest.mark.slow
@pytest.mark.parametrize("state", ["waiting", "starting"])
def test_only_the_first_merge_waits_for_a_queued_site(create_cluster, state):
    cluster = create_cluster(3, round_interval_seconds=0.5, min_updates=2)
    cluster[0].wait_for_state("ready")
    assert not send_report(cluster[0], state)["is_viable"]
    for peer in cluster:
        wait_until(lambda peer=peer: get_agent_states(peer) == {cluster[0].name: (state, None)}, "the report")
    cluster.start_trainers(cluster[1:])
    wait_until(lambda: send_report(cluster[0], state)["is_viable"], "the other sites' trainers")
    overdue_seconds = cluster[0].get_status()["seconds_to_deadline"] - 6

    def is_overdue():
        status = send_report(cluster[0], state)["status"]
        assert status["committed_round"] == 0
        return status["seconds_to_deadline"] < overdue_seconds

    wait_until(is_overdue, "the deadline")

    def has_only_the_queue_warning(peer):
        send_report(cluster[0], state)
        warnings = peer.request("GET", "/v1/diagnostics")["warnings"]
        assert {warning["code"] for warning in warnings} <= {"trainer_queued"}
        return warnings and cluster[0].name in warnings[0]["message"]

    for peer in cluster:
        wait_until(lambda peer=peer: has_only_the_queue_warning(peer), f"the warning at {peer.name}")
    send_report(cluster[0], "failed", 1)
    cluster.wait_for_round(1)
    wait_until(lambda: send_report(cluster[0], state)["status"]["committed_round"] > 3, "further rounds")


@pytest.mark.slow
@pytest.mark.parametrize("state", ["waiting", "starting"], ids=["occupied_slot", "pending_job"])
def test_trainer_that_stays_queued_raises_a_warning(create_cluster, state):
    cluster = create_cluster(2, round_interval_seconds=0.5, min_updates=1)
    cluster[0].wait_for_state("ready")
    wait_until(lambda: send_report(cluster[0], state) and cluster[1].get_status()["agents"], "the report")
    cluster.start_trainers(cluster[1:])
    wait_until(lambda: send_report(cluster[0], state) and cluster[1].has_update(1), "the other site's update")
    started_at = time.monotonic()
    wait_until(lambda: send_report(cluster[0], state) and time.monotonic() > started_at + 10, "20 intervals")
    warnings = send_report(cluster[0], state)["status"]["warnings"]
    assert any("end-training" in warning and "queue" in warning for warning in warnings)
    run_json_command("end-training", cluster[0].path)
    wait_until(lambda: send_report(cluster[0], state)["status"]["committed_round"], "the first merge")


@pytest.mark.parametrize(
    ("state", "seconds", "expected_count"),
    [(AgentState.STARTING, 599, 0), (AgentState.STARTING, 601, 1), (AgentState.WAITING, 601, 0)],
)
def test_only_a_pending_job_raises_a_warning_while_no_site_trains(state, seconds, expected_count):
    status = mock.Mock(update=None, agent=AgentReport(state, None))
    view = mock.Mock(key=b"own", status=status, agent_state_seconds=seconds, **{"list_names.return_value": ["own"]})
    with mock.patch.object(code, "list_member_statuses", return_value={view.key: status}):
        assert len(list(code.check_queued_trainers(view))) == expected_count


def test_change_does_not_wait_for_the_deadline_if_every_trainer_has_failed(create_cluster):
    cluster = create_cluster(2, round_interval_seconds=600, close_early=True)
    cluster[0].wait_for_state("ready")
    for peer in cluster:
        status = send_report(peer, "failed", 3)["status"]
        assert any("keeps crashing" in warning for warning in status["warnings"])
        wait_until(lambda peer=peer: peer.get_status()["trainer"] == "lost", "the lost trainer")
    proposal = run_json_command("study", "set", cluster[0].path, "max_rounds=7")
    cluster.approve_proposal(proposal["proposal_id"], [cluster[1]])
    cluster.wait_for_round(1)
    send_report(cluster[0], "waiting", 3)
    wait_until(lambda: cluster[0].get_status()["trainer"] == "training", "the awaited trainer")


def test_revocation_refuses_the_updates_of_any_trainer(create_cluster, code_directory):
    peer = create_cluster(1, close_early=True)[0]
    propose_code(peer, code_directory)
    run_json_command("code", "revoke", peer.path)
    status = peer.get_status()
    query = {"base_model_hash": peer.get_entry(0)["model_hash"], "sample_count": 1, "code_hash": status["code"]["hash"]}
    with pytest.raises(HttpStatusError, match="has revoked the study's code"):
        peer.put_update(status["committed_round"] + 1, peer.get_model(0), **query)
    approve_code(peer)
    peer.put_update(status["committed_round"] + 1, peer.get_model(0), **query)


def test_report_can_carry_no_text(create_cluster):
    peer = create_cluster(1)[0]
    for state, exit_code in (("patient 4711", 0), ("failed", 4711), ("failed", "4711")):
        with pytest.raises(HttpStatusError) as error:
            send_report(peer, state, exit_code)
        assert error.value.code == "bad_request"
    assert peer.get_status()["agents"] == []
