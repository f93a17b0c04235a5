"""The agent of one site: what starts, stops and restarts a trainer."""

import os
import signal
import time

import psutil
import pytest

from swarmledger.client.http import ApiConnection, HttpStatusError
from tests.agent.studies import approve_code, create_study, get_agent_states, propose_code, wait_for_agent_state
from tests.support.agents import is_process_alive
from tests.support.certificates import Authority
from tests.support.cluster import run_command, run_json_command, wait_until

pytestmark = pytest.mark.slow


def test_revocation_and_new_code_stop_the_trainer(create_cluster, create_agent, code_directory, tmp_path):
    peer = create_cluster(1, start=False, close_early=True)[0]
    Authority(tmp_path / "ca.pem").enable_https(peer.path, "localhost")
    peer.start()
    propose_code(peer, code_directory)
    agent = create_agent(peer, gpus=["2,3"], environment={"TEXT": "$HOME {x}"}).start()
    first_run = agent.wait_for_run(1)
    environment = first_run["environment"]
    assert (environment["CUDA_VISIBLE_DEVICES"], environment["TEXT"]) == ("2,3", "$HOME {x}")
    connection = ApiConnection.from_environment(environment)
    for method, path in (("POST", "/v1/proposals"), ("PUT", "/v1/agent")):
        with pytest.raises(HttpStatusError, match="does not open"):
            connection.request_json(method, path)
    assert "already running" in run_command("agent", peer.path, check=False).stderr
    wait_until(lambda: peer.get_status()["last_merged_round"], "a merge")

    run_json_command("code", "revoke", peer.path)
    wait_for_agent_state(peer, "unapproved")
    assert not agent.list_live_runs()
    with pytest.raises(HttpStatusError, match="revoked"):
        connection.request_json("GET", "/v1/status")
    approve_code(peer)
    agent.wait_for_run(2)

    propose_code(peer, code_directory, "python train.py second")
    assert agent.wait_for_run(3)["arguments"] == ["second"]
    assert len(agent.list_live_runs()) == 1

    code_hash = peer.get_status()["code"]["hash"]
    peer.kill()
    run_json_command("code", "revoke", peer.path, "--hash", code_hash)
    agent.wait_for_no_run()
    peer.start()
    wait_for_agent_state(peer, "unapproved")
    assert len(agent.list_runs()) == 3


def test_trainer_outlives_a_killed_agent_and_is_adopted(create_cluster, create_agent, code_directory):
    peer = create_cluster(1, close_early=True)[0]
    propose_code(peer, code_directory)
    agent = create_agent(peer).start()
    run = agent.wait_for_run(1)
    wait_for_agent_state(peer, "running")
    agent.kill()
    wait_for_agent_state(peer, "offline")
    agent.start()
    wait_for_agent_state(peer, "running")
    assert agent.list_runs() == agent.list_live_runs() == [run]

    psutil.Process(run["pid"]).parent().kill()
    run = agent.wait_for_run(2)
    assert agent.list_live_runs() == [run]
    os.kill(run["pid"], signal.SIGKILL)
    agent.wait_for_run(3)
    assert wait_for_agent_state(peer, "running") == -signal.SIGKILL

    assert agent.stop() == 0
    assert not agent.list_live_runs()
    assert run_json_command("token", "list", peer.path) == {"tokens": []}
    agent.start().wait_for_run(4)
    agent.kill()
    run_json_command("code", "revoke", peer.path)
    agent.wait_for_no_run()


def test_crashes_back_off_and_a_completed_trainer_is_not_restarted(create_cluster, create_agent, code_directory):
    peer = create_cluster(1, close_early=True)[0]
    propose_code(peer, code_directory, "python train.py --end-early")
    agent = create_agent(peer)
    (agent.data_path / "crash-study").touch()
    agent.start().wait_for_run(1)
    started_at = time.monotonic()
    assert wait_for_agent_state(peer, "failed") == 3
    assert len(agent.list_runs()) == 4
    assert time.monotonic() - started_at > 6
    assert "failed, last exit code 3" in run_command("status", peer.path).stdout
    (agent.data_path / "crash-study").unlink()
    assert wait_for_agent_state(peer, "completed") == 0
    agent.stop()
    wait_for_agent_state(peer, "offline")
    agent.start()
    wait_for_agent_state(peer, "completed")
    assert len(agent.list_runs()) == 5
    agent.stop()
    run_json_command("code", "revoke", peer.path)
    approve_code(peer)
    agent.start().wait_for_run(6)
    propose_code(peer, code_directory, "missing-program")
    assert wait_for_agent_state(peer, "restarting") == 127
    assert "cannot execute 'missing-program'" in agent.format_logs()


def test_trainer_that_ignores_the_finish_is_stopped(create_cluster, create_agent, code_directory):
    peer = create_cluster(1, close_early=True, max_rounds=3)[0]
    propose_code(peer, code_directory, "python train.py --ignore-finish")
    agent = create_agent(peer).start()
    peer.wait_for_state("finished")
    assert wait_for_agent_state(peer, "finished") == -signal.SIGTERM
    assert len(agent.list_runs()) == 1
    assert not agent.list_live_runs()


def test_final_scoring_is_repeated_after_a_crash(create_consortium, create_agent, code_directory):
    consortium = create_consortium(1)
    study = create_study(consortium, "trial", code_directory, max_rounds=1)
    agent = create_agent(consortium[0])
    (agent.data_path / "crash-scoring").touch()
    agent.start()
    assert wait_for_agent_state(study[0], "finished") == 4
    assert len(agent.list_runs()) == 4
    assert any("may not have scored" in warning for warning in study[0].get_status()["warnings"])
    agent.stop()
    (agent.data_path / "crash-scoring").unlink()
    agent.start().wait_for_run(5)
    wait_until(lambda: get_agent_states(study[0]) == {study[0].name: ("finished", 0)}, "the final run")
    assert len(study[0].request("GET", "/v1/rounds/1/evaluations")["evaluations"]) == 1
    assert not study[0].get_status()["warnings"]


def test_agent_refuses_invalid_settings_at_its_start(create_cluster, create_agent, tmp_path):
    cluster = create_cluster(2, start=False)
    first_agent = create_agent(cluster[0], work_directory=str(tmp_path / "shared")).start()
    wait_until((tmp_path / "shared" / ".site").exists, "the first agent")
    first_agent.stop()
    for config, message in (
        ({"url": "peer.example:7401"}, "agent.toml: url must be"),
        ({"ca_file": "missing.pem"}, "cannot read"),
        ({"work_directory": str(tmp_path / "shared")}, "is the work_directory of site-0000"),
    ):
        agent = create_agent(cluster[1], **config).start()
        assert agent.process.wait(60) == 1
        assert message in agent.log_path.read_text()


def test_stop_by_the_runner_after_new_code_is_no_crash(create_cluster, create_agent, code_directory):
    peer = create_cluster(1, close_early=True)[0]
    propose_code(peer, code_directory)
    agent = create_agent(peer).start()
    runner_pid = psutil.Process(agent.wait_for_run(1)["pid"]).ppid()
    agent.process.send_signal(signal.SIGSTOP)
    propose_code(peer, code_directory, "python train.py second")
    wait_until(lambda: not is_process_alive(runner_pid), "the end of the first run")
    agent.process.send_signal(signal.SIGCONT)
    agent.wait_for_run(2)
    assert [line.split()[2] for line in agent.log_path.read_text().splitlines() if "has ended" in line] == ["INFO"]
