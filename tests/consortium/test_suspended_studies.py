"""A finished study gets the start checks, the scrub, the repairs and the warnings of a running one."""

import contextlib
import shutil
import sys

import numpy as np
import pytest

from harness.polling import wait_until
from harness.processes import run_command, run_json_command
from swarmledger import Client
from tests.consortium.test_founding import get_error
from tests.consortium.test_isolation import SHORT_IDLE_COMMAND, get_metrics, wait_for_suspension

pytestmark = pytest.mark.slow

FREQUENT_SCRUB_COMMAND = (
    sys.executable,
    "-c",
    "from swarmledger.api import study_checks; study_checks.MIN_SCRUB_INTERVAL_SECONDS = 2; " + SHORT_IDLE_COMMAND[2],
)


@pytest.fixture
def consortium(create_consortium):
    consortium = create_consortium(3, start=False)
    for peer in consortium.peers:
        peer.command = SHORT_IDLE_COMMAND
    consortium.start()
    return consortium


def finish_study(study, round_number):
    """Return the path of the last model at each site."""
    study.start_trainers()
    study.wait_for_round(round_number)
    study.stop_trainers()
    name = f"{study[0].get_entry(round_number)['model_hash']}.safetensors"
    wait_for_suspension(study)
    return [peer.data_path / "models" / name for peer in study.peers]


def wait_for_passing_check(peer):
    arguments = "status", peer.path, "--check", "--no-verify"
    wait_until(lambda: run_command(*arguments, check=False).returncode == 0, f"the check at {peer.name}")


def test_start_downloads_a_deleted_model(consortium):
    model_path, *_ = finish_study(consortium.create_study("study", max_rounds=2), 2)
    consortium[0].stop()
    model_path.unlink()
    consortium.start(consortium[:1])
    wait_until(model_path.exists, "the download")


def test_scrub_repairs_a_damaged_model(consortium):
    study = consortium.create_study("study", max_rounds=2)
    model_path = study[0].data_path / "models" / f"{study[0].get_entry(0)['model_hash']}.safetensors"
    finish_study(study, 2)
    consortium[0].stop()
    consortium[0].command = FREQUENT_SCRUB_COMMAND
    content = model_path.read_bytes()
    model_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    consortium.start(consortium[:1])

    def is_repaired():
        with contextlib.suppress(FileNotFoundError):
            return model_path.read_bytes() == content

    wait_until(is_repaired, "the repair", 90)


def test_backup_that_is_copied_over_the_site_catches_up(consortium, tmp_path):
    study = consortium.create_study("study", max_rounds=2)
    study[0].wait_for_state("ready")
    consortium[0].stop()
    backup_path = shutil.copytree(consortium[0].path, tmp_path / "backup")
    consortium.start(consortium[:1])
    finish_study(study, 2)
    consortium[0].stop()
    shutil.copytree(backup_path, consortium[0].path, dirs_exist_ok=True)
    consortium.start(consortium[:1])
    wait_until(lambda: run_json_command("verify", study[0].path)["committed_round"] == 2, "the catch-up")


def test_sites_that_move_in_turn_keep_their_votes(consortium, tmp_path):
    study = consortium.create_study("study", max_rounds=1)
    finish_study(study, 1)
    for peer in consortium[:2]:
        peer.stop()
        shutil.copytree(peer.path.rename(tmp_path / f"original-{peer.name}"), peer.path)
        consortium.start([peer])
        wait_for_passing_check(peer)
    study[2].request("PUT", "/v1/rounds/1/evaluation", {"metrics": {"auc": 0.75}}, timeout_seconds=30)


def test_monitoring_reports_a_lost_model_until_it_is_restored(consortium):
    study = consortium.create_study("study", max_rounds=2)
    model_paths = finish_study(study, 2)
    content = model_paths[0].read_bytes()
    for peer, model_path in zip(consortium.peers, model_paths, strict=True):
        peer.stop()
        model_path.unlink()
    consortium.start()
    wait_until(lambda: 'swarmledger_warnings{code="model_lost",study="study"} 1' in get_metrics(consortium[0]))
    assert "the peer has warnings" in get_error("status", consortium[0].path, "--check", "--no-verify")
    model_paths[1].write_bytes(content)
    wait_for_passing_check(consortium[0])


def test_suspended_study_keeps_its_warning(consortium):
    study = consortium.create_study("study", max_rounds=1, min_ready_trainers=2)
    study.start_trainers(study[:2])
    study.wait_for_round(1)
    study.stop_trainers()
    wait_for_suspension(study)
    assert 'swarmledger_warnings{code="never_merged",study="study"} 1' in get_metrics(consortium[2])
    assert "the peer has warnings" in get_error("status", consortium[2].path, "--check", "--no-verify")


def test_ended_training_clears_the_warning_through_restarts(consortium):
    study = consortium.create_study("study", max_rounds=1, min_ready_trainers=2)
    study.start_trainers(study[:2])
    study.wait_for_round(1)
    study.stop_trainers()
    run_command("end-training", study[2].path)
    wait_for_suspension(study)
    for peer in consortium[::2]:
        peer.stop()
        consortium.start([peer])
        wait_for_passing_check(peer)


def test_tensors_that_the_last_round_has_withheld_fail_no_check(consortium):
    weights = {"weight": np.ones(64, np.float32), "index": np.arange(8)}
    study = consortium.create_study("study", weights=weights, max_rounds=1, min_updates=3)
    for offset, peer in enumerate(study, 1):
        task = wait_until(Client(peer.path).poll_task, "the task")
        task.submit({"weight": task.weights["weight"] + np.float32(0.01), "index": np.arange(8) + offset}, 100)
    wait_for_suspension(study)
    wait_for_passing_check(consortium[0])
    assert "did not merge the integer tensors" in str(study[0].get_status()["warnings"])
    wait_until(lambda: run_command("status", consortium[0].path, "--check", check=False).returncode == 0)
