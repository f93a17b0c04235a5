"""What the agent makes of its earlier runs, its own environment and the API's certificate."""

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
from swarmledger.peer.agents import is_in_progress
from swarmledger.site.directory import Site
from tests.agent.studies import propose_code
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


def test_adopted_trainer_of_a_study_without_a_majority_yields_its_slot(create_cluster, tmp_path):
    peer = create_cluster(3, start=False)[0]
    peer.start()
    run = write_run(tmp_path / "work", {"hash": "0" * 64})
    trainer = create_trainer(peer, tmp_path / "work", is_run_alive=True)
    viable_request = SlotRequest("b", is_viable=True, has_committed_round=True, has_run=False)
    assignments = []
    for offset_seconds in (0, 600, 1200):
        with mock.patch("swarmledger.agent.study.time") as clock:
            clock.monotonic.return_value = time.monotonic() + offset_seconds
            trainer.exchange_status()
            assert assign_slots([trainer.create_slot_request()], 1) == ["a"]
            assignments += assign_slots([trainer.create_slot_request(), viable_request], 1)
            trainer.apply_assignment(has_slot=False)
    assert run.is_stop_requested and assignments == ["a", "b", "b"]


def test_study_without_a_merge_preempts_no_running_trainer(peer, code_directory, tmp_path):
    propose_code(peer, code_directory)
    trainer = create_trainer(peer, tmp_path / "work")

    def create_viable_request():
        trainer.exchange_status()
        return (request := trainer.create_slot_request()) and request.is_viable and request

    running_request = SlotRequest("b", is_viable=True, has_committed_round=True, has_run=True)
    assert assign_slots([wait_until(create_viable_request), running_request], 1) == ["b"]


@pytest.mark.parametrize(("protocol_version", "expected"), [(7, True), (8, False)])
def test_study_without_a_merge_has_one_rank_beside_the_previous_release(protocol_version, expected):
    view = mock.Mock(**{"history.last_updates": (), "state.round": 1, "state.members.group_count": 1})
    view.get_online_members.return_value = {b"other": mock.Mock(**{"status.protocol_versions": (7, protocol_version)})}
    assert is_in_progress(view) == expected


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


def test_local_trainer_inherits_no_slurm_job_of_the_agent(peer, create_agent, code_directory):
    propose_code(peer, code_directory)
    agent = create_agent(peer, process_environment={"SLURM_JOB_ID": "7", "SLURM_NTASKS": "3"}).start()
    assert "SLURM_NTASKS" not in list(agent.wait_for_run(1)["environment"])


def test_slurm_trainer_inherits_no_slurm_job_of_the_agent(tmp_path, monkeypatch):
    output_path = tmp_path / "task-count"
    (tmp_path / "sbatch").write_text(f'#!/bin/sh\nprintf %s "$SLURM_NTASKS" > {shlex.quote(str(output_path))}\n')
    (tmp_path / "sbatch").chmod(0o755)
    for name, value in {"PATH": str(tmp_path), "SLURM_JOB_ID": "7", "SLURM_NTASKS": "3"}.items():
        monkeypatch.setenv(name, value)
    SlurmLauncher().start_run(create_run(tmp_path / "work"), ())
    assert output_path.read_text() == ""


def test_local_trainer_connects_with_a_wildcard_certificate(create_cluster, tmp_path):
    peer = create_cluster(1, start=False)[0]
    Authority(tmp_path / "ca.pem").enable_https(peer.path, "*.hospital.test")
    peer.start()
    environment = grant_access(Site(peer.path), AgentConfig(), create_run(tmp_path / "work"), is_remote=False)
    assert ApiConnection.from_environment(environment).request_json("GET", "/v1/status")["name"] == peer.name


def test_doctor_reports_the_end_of_the_certificate_validity(create_cluster, tmp_path):
    peer = create_cluster(1, start=False)[0]
    with mock.patch("tests.support.certificates.datetime", wraps=datetime) as module:
        module.datetime.now.return_value = datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)
        Authority(tmp_path / "ca.pem").enable_https(peer.path)
    peer.start()
    result = run_command("doctor", peer.path, check=False)
    assert "expired at 2020-01-02" in result.stdout and result.returncode == 1
    environment = grant_access(Site(peer.path), AgentConfig(), create_run(tmp_path / "work"), is_remote=False)
    assert ApiConnection.from_environment(environment).request_json("GET", "/v1/status")["name"] == peer.name
    Authority(tmp_path / "ca.pem").issue_certificate(peer.path)
    with pytest.raises(SwarmLedgerError, match="another certificate"):
        ApiConnection.from_environment(environment).request_json("GET", "/v1/status")


def test_trainer_accepts_a_renewal_by_the_same_issuer_without_the_agent(create_cluster, tmp_path):
    peer, authority = create_cluster(1, start=False)[0], Authority(tmp_path / "ca.pem")
    authority.enable_https(peer.path)
    with (peer.path / "api.pem").open("a") as file:
        file.write(authority.path.read_text())
    peer.start()
    environment = grant_access(Site(peer.path), AgentConfig(), create_run(tmp_path / "work"), is_remote=False)
    authority.issue_certificate(peer.path)
    assert ApiConnection.from_environment(environment).request_json("GET", "/v1/status")["name"] == peer.name
    authority.issue_certificate(peer.path, "other.hospital.test")
    with pytest.raises(SwarmLedgerError, match="another certificate"):
        ApiConnection.from_environment(environment).request_json("GET", "/v1/status")
