"""A trainer that ends because of a change of its study has not crashed, whichever process notices the change first."""

import logging
import shlex
import sys

import pytest

from swarmledger.agent import launchers
from swarmledger.agent.config import AgentConfig
from swarmledger.agent.runs import find_newest_run
from swarmledger.agent.study import StudyTrainer
from swarmledger.code.approvals import ApprovalStore
from swarmledger.site.directory import Site
from tests.agent.studies import create_study, propose_code
from tests.support.cluster import run_json_command, wait_until

pytestmark = pytest.mark.slow


def replace_code(peer, code_directory):
    propose_code(peer, code_directory, "python train.py second")


def revoke_code(peer, code_directory):
    """This is the first step of `code revoke`, which then requests the stop."""
    ApprovalStore(Site(peer.path)).revoke_hash(peer.get_status()["code"]["hash"])
    wait_until(lambda: not peer.get_status()["code"]["is_approved"], "the revocation")


def finish_study(peer, code_directory):
    run_json_command("study", "finish", peer.path)
    peer.wait_for_state("finished")


def delete_study(peer, code_directory):
    finish_study(peer, code_directory)
    run_json_command("study", "delete", peer.path)
    wait_until(lambda: peer.site.request("GET", "/v1/studies")["studies"][0]["state"] == "deleted", "the deletion")


def keep_study(peer, code_directory):
    pass


@pytest.mark.parametrize(
    ("change_study", "first_process", "expected_level"),
    [
        (replace_code, "trainer", logging.INFO),
        (revoke_code, "trainer", logging.INFO),
        (finish_study, "trainer", logging.INFO),
        (delete_study, "trainer", logging.INFO),
        (finish_study, "runner", logging.INFO),
        (delete_study, "runner", logging.INFO),
        (keep_study, "trainer", logging.WARNING),
    ],
)
def test_only_a_trainer_without_a_change_of_its_study_has_crashed(
    create_consortium, code_directory, tmp_path, monkeypatch, caplog, change_study, first_process, expected_level
):
    """The agent reads no status after the start. If the trainer is first, neither does the runner while that runs."""
    started_path, exit_path = tmp_path / "started", tmp_path / "exit"
    (code_directory / "run.sh").write_text(
        f"cd {shlex.quote(str(tmp_path))}; touch started; until test -e exit; do sleep 0.05; done; exit 1"
    )
    constant = "_STATUS_POLL_SECONDS = 3600" if first_process == "trainer" else "_MIN_FINISH_TIMEOUT_SECONDS = 0"
    script = f"from swarmledger.agent import runner; runner.{constant}; runner.main()"
    monkeypatch.setattr(launchers, "_create_runner_command", lambda run: [sys.executable, "-c", script, str(run.path)])
    consortium, work_path = create_consortium(1), tmp_path / "work" / "trial"
    settings = {"code": {"command": ["sh", "run.sh"]}, "round_interval_seconds": 1}
    peer = create_study(consortium, "trial", code_directory, **settings)[0]
    work_path.parent.mkdir()
    trainer = StudyTrainer("trial", Site(consortium[0].path), peer.path, work_path, launchers.create_launchers())
    wait_until(lambda: (peer.get_status()["code"] or {}).get("is_stored"), "the code")
    wait_until(lambda: trainer.exchange_status() or trainer.can_start, "a current status")
    trainer.start_run(AgentConfig(), "local", 0)
    try:
        wait_until(started_path.exists, "the trainer")
        change_study(peer, code_directory)
        if first_process == "trainer":
            exit_path.touch()
        with caplog.at_level(logging.INFO, "swarmledger.agent.study"):
            wait_until(lambda: trainer.collect_run() or trainer.specification is None, "the end of the run")
    finally:
        find_newest_run(work_path).kill_processes()
    assert [record.levelno for record in caplog.records if "has ended with" in record.message] == [expected_level]
