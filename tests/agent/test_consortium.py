"""The agents of a consortium's sites, through faults and with fewer slots than studies."""

import contextlib
import json
import os
import signal

import pytest

from tests.agent.studies import approve_code, assert_full_rounds, create_study, wait_for_agent_state
from tests.support.cluster import run_json_command, wait_until

pytestmark = pytest.mark.slow


def test_one_command_and_the_approvals_train_a_study_through_faults(create_consortium, create_agent, code_directory):
    consortium = create_consortium(3)
    agents = [create_agent(peer).start() for peer in consortium]
    study = create_study(consortium, "trial", code_directory, max_rounds=24, round_interval_seconds=60)
    agents[0].wait_for_run(1)
    for member in study[1:]:
        wait_for_agent_state(study[0], "unapproved", member)
    assert not agents[1].list_runs()
    for peer in study[1:]:
        approve_code(peer)

    def kill_trainer(agent):
        for run in agent.list_live_runs():
            with contextlib.suppress(ProcessLookupError):
                os.kill(run["pid"], signal.SIGKILL)

    for agent, peer in zip(agents, consortium, strict=True):
        study.wait_for_more_rounds(1)
        kill_trainer(agent)
        study.wait_for_more_rounds(1)
        agent.kill()
        kill_trainer(agent)
        peer.kill()
        agent.start()
        peer.start()
        wait_until(study.get_peer(peer.name).get_status)
    assert_full_rounds(study, 24)
    code_hash = study[0].get_status()["code"]["hash"]
    assert {update["code_hash"] for update in study[0].get_entry(24)["updates"]} == {code_hash}
    for agent, member in zip(agents, study, strict=True):
        assert wait_for_agent_state(study[0], "finished", member) == 0
        assert len(agent.list_runs()) == 3
        assert not agent.list_live_runs()
        assert "patient 4711" in (agent.work_path / "trial" / "trainer.log").read_text()
    assert len(study[0].request("GET", "/v1/rounds/24/evaluations")["evaluations"]) == 3
    agent_reports = consortium[0].get_status()["agents"]
    assert agent_reports[1] == {"study": "trial", "member": study[1].name, "state": "finished", "exit_code": 0}
    assert "patient" not in json.dumps(agent_reports) + consortium.format_logs(100_000)
    run_json_command("verify", study[2].path)


def test_folds_finish_with_every_site_although_one_has_fewer_slots(create_consortium, create_agent, code_directory):
    consortium = create_consortium(3)
    options = "--code", code_directory, "--sweep", "training.fold=0,1,2,3,4"
    settings = {"code": {"command": ["python", "train.py"]}, "close_early": True, "round_interval_seconds": 60}
    consortium.approve_proposal(consortium.propose_study("cv", *options, max_rounds=2, **settings), consortium[1:])
    folds = [consortium.get_study(f"cv-{index}") for index in range(5)]
    for peer in folds[4][1:]:
        approve_code(peer)
    agents = [create_agent(peer, slots=count) for peer, count in zip(consortium, (1, 3, 3), strict=True)]
    agents[0].start()
    for fold in folds[1:]:
        wait_for_agent_state(fold[1], "waiting", fold[0])
    for agent in agents[1:]:
        agent.start()

    def have_all_finished():
        assert len(agents[0].list_live_runs()) <= 1
        return all(fold[0].get_status()["state"] == "finished" for fold in folds)

    wait_until(have_all_finished, "the finish of the folds", 180)
    for fold in folds:
        assert_full_rounds(fold, 2)


def test_one_slot_serves_any_subsets_and_order_of_approvals(create_consortium, create_agent, code_directory):
    """Each site first runs a study that waits for the next site. Two earlier studies can never merge."""
    consortium = create_consortium(3)
    agents = [create_agent(peer) for peer in consortium]
    unapproved = create_study(consortium, "a-unapproved", code_directory, consortium[:2], max_rounds=2)
    crashing = create_study(consortium, "b-crashing", code_directory, consortium[1:], max_rounds=2)
    (agents[1].data_path / "crash-b-crashing").touch()
    pairs = [[consortium[index], consortium[(index + 1) % 3]] for index in range(3)]
    studies = [
        create_study(consortium, f"pair-{index}", code_directory, peers, max_rounds=2, round_interval_seconds=60)
        for index, peers in enumerate(pairs)
    ]
    for agent in agents:
        agent.start()
    for agent in agents:
        agent.wait_for_run(1)
    for study in (*reversed(studies), crashing):
        approve_code(study[1])
    for study in studies:
        assert_full_rounds(study, 2)
    assert unapproved[0].get_status()["committed_round"] == crashing[0].get_status()["committed_round"] == 0
    assert "a-unapproved" not in {run["study"] for run in agents[1].list_runs()}
