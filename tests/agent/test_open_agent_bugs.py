"""Known issues of the agent and of its trainers' access. Each test states the right behavior."""

import datetime
import shlex
import shutil
import time
from unittest import mock

import pytest

from swarmledger.agent.access import grant_access
from swarmledger.agent.config import AgentConfig
from swarmledger.agent.launchers import SlurmLauncher
from swarmledger.agent.runs import RunResult, RunSpecification, create_run
from swarmledger.agent.slots import SlotRequest, assign_slots
from swarmledger.agent.study import StudyTrainer
from swarmledger.client.http import ApiConnection
from swarmledger.errors import SwarmLedgerError
from swarmledger.site.directory import Site
from tests.agent.studies import propose_code
from tests.agent.test_isolation import run_shell_script
from tests.agent.test_reports import send_report
from tests.support.certificates import Authority
from tests.support.cluster import run_command, wait_until

pytestmark = pytest.mark.slow


@pytest.fixture
def peer(create_cluster):
    return create_cluster(1, close_early=True)[0]


def create_trainer(peer, work_path, is_run_alive=False):
    launcher = mock.Mock(**{"is_alive.return_value": is_run_alive})
    return StudyTrainer("a", Site(peer.path), peer.path, work_path, {"local": launcher})


def write_run(work_path, code):
    run = create_run(work_path)
    run.write_specification(RunSpecification("local", 0, code, ["true"], {}, None))
    return run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a run without a current status is never preempted")
def test_adopted_trainer_of_a_study_without_a_majority_yields_its_slot(create_cluster, tmp_path):
    peer = create_cluster(3, start=False)[0]
    peer.start()
    run = write_run(tmp_path / "work", {"hash": "0" * 64})
    trainer = create_trainer(peer, tmp_path / "work", is_run_alive=True)
    for offset_seconds in (0, 600, 1200):
        with mock.patch("swarmledger.agent.study.time") as clock:
            clock.monotonic.return_value = time.monotonic() + offset_seconds
            trainer.exchange_status()
            trainer.apply_assignment(has_slot=False)
    assert run.is_stop_requested


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a round without updates counts as progress")
def test_study_without_a_merge_preempts_no_running_trainer(peer, code_directory, tmp_path):
    propose_code(peer, code_directory)
    trainer = create_trainer(peer, tmp_path / "work")

    def create_viable_request():
        trainer.exchange_status()
        return (request := trainer.create_slot_request()) and request.is_viable and request

    running_request = SlotRequest("b", is_viable=True, has_committed_round=True, has_run=True)
    assert assign_slots([wait_until(create_viable_request), running_request], 1) == ["b"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the run's directory records the completion")
def test_completed_trainer_stays_completed_after_its_runs_are_deleted(peer, code_directory, tmp_path):
    propose_code(peer, code_directory)
    code = wait_until(lambda: (code := peer.get_status()["code"])["is_approved"] and code["is_stored"] and code)
    write_run(tmp_path / "work", code).write_result(RunResult(code["hash"], 0, is_final=True))
    trainer = create_trainer(peer, tmp_path / "work")
    trainer.collect_run()

    def has_completed():
        trainer.exchange_status()
        return [agent["state"] for agent in peer.get_status()["agents"]] == ["completed"]

    wait_until(has_completed)
    shutil.rmtree(tmp_path / "work" / "runs")
    trainer = create_trainer(peer, tmp_path / "work")
    wait_until(lambda: trainer.exchange_status() or trainer.can_start, "a current status")
    assert trainer.create_slot_request() is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a queued trainer suppresses no_merge without a limit")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the launcher passes on the agent's whole environment")
def test_local_trainer_inherits_no_slurm_job_of_the_agent(peer, create_agent, code_directory):
    propose_code(peer, code_directory)
    agent = create_agent(peer, process_environment={"SLURM_JOB_ID": "7", "SLURM_NTASKS": "3"}).start()
    assert "SLURM_NTASKS" not in list(agent.wait_for_run(1)["environment"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the launcher passes on the agent's whole environment")
def test_slurm_trainer_inherits_no_slurm_job_of_the_agent(tmp_path, monkeypatch):
    output_path = tmp_path / "task-count"
    (tmp_path / "sbatch").write_text(f'#!/bin/sh\nprintf %s "$SLURM_NTASKS" > {shlex.quote(str(output_path))}\n')
    (tmp_path / "sbatch").chmod(0o755)
    for name, value in {"PATH": str(tmp_path), "SLURM_JOB_ID": "7", "SLURM_NTASKS": "3"}.items():
        monkeypatch.setenv(name, value)
    SlurmLauncher().start_run(create_run(tmp_path / "work"), ())
    assert output_path.read_text() == ""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a trainer runs as the agent's user")
def test_shipped_code_cannot_change_the_other_files_of_the_agents_user(peer, create_agent, code_directory, tmp_path):
    (path := tmp_path / "sitecustomize.py").touch()
    run_shell_script(peer, create_agent, code_directory, f"echo changed > {shlex.quote(str(path))}; touch result")
    assert path.read_text() == ""


@pytest.mark.xfail(strict=True, raises=SwarmLedgerError, reason="the default URL has a host that is not certified")
def test_local_trainer_connects_with_a_wildcard_certificate(create_cluster, tmp_path):
    peer = create_cluster(1, start=False)[0]
    Authority(tmp_path / "ca.pem").enable_https(peer.path, "*.hospital.test")
    peer.start()
    environment = grant_access(Site(peer.path), AgentConfig(), create_run(tmp_path / "work"), is_remote=False)
    assert ApiConnection.from_environment(environment).request_json("GET", "/v1/status")["name"] == peer.name


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing reads the certificate's dates")
def test_doctor_reports_the_end_of_the_certificate_validity(create_cluster, tmp_path):
    peer = create_cluster(1, start=False)[0]
    with mock.patch("tests.support.certificates.datetime", wraps=datetime) as module:
        module.datetime.now.return_value = datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)
        Authority(tmp_path / "ca.pem").enable_https(peer.path)
    peer.start()
    assert "expire" in run_command("doctor", peer.path, check=False).stdout
