"""A study that has failed, finished or removed a site neither hides a fault, nor blocks the site for good."""

import functools

import numpy as np
import pytest
import safetensors.numpy

from harness.polling import wait_until
from harness.processes import run_command
from tests.consortium.test_isolation import get_metrics
from tests.consortium.test_suspended_studies import wait_for_passing_check
from tests.support.cluster import create_weights

pytestmark = pytest.mark.slow


def test_metrics_warn_of_a_failed_study(create_consortium):
    consortium = create_consortium(1)
    study = consortium.create_study("study")
    consortium[0].stop()
    study[0].data_path.rename(study[0].path / "moved")
    study[0].data_path.symlink_to(study[0].path / "absent" / "data")
    consortium.start()
    wait_until(lambda: 'swarmledger_warnings{code="study_failed",study="study"} 1' in get_metrics(consortium[0]))


def test_site_that_has_left_a_study_has_room_for_another(create_consortium):
    consortium, weights = create_consortium(3, start=False), create_weights(2_000_000)
    consortium.set_config(consortium[0], max_memory_bytes=120_000_000)
    consortium.start()
    study = consortium.create_study("first", weights=weights)
    arguments = consortium.list_creation_arguments("second", weights=weights)
    assert "max_memory_bytes" in run_command(*arguments, check=False).stderr
    study[0].wait_for_state("ready")
    run_command("member", "remove", study[0].path, study[0].name)
    study[0].wait_for_state("removed")
    wait_until(lambda: run_command(*arguments, check=False).returncode == 0, "the second study", 20)


def test_tensor_that_the_last_round_withheld_fails_no_check(create_consortium):
    weights = {"weight": np.zeros(4, np.float32), "index": np.arange(4)}
    consortium = create_consortium(2)
    study = consortium.create_study("study", weights=weights, max_rounds=1, min_updates=2)
    for shift, peer in enumerate(study.peers, 1):
        update = {"weight": np.ones(4, np.float32), "index": np.roll(weights["index"], shift)}
        query = {"base_model_hash": peer.get_entry(0)["model_hash"], "sample_count": 1}
        wait_until(functools.partial(peer.put_update, 1, safetensors.numpy.save(update), **query))
    wait_until(lambda: any("did not merge" in text for text in consortium[0].get_status()["warnings"]))
    study[0].wait_for_state("finished")
    wait_for_passing_check(consortium[0])
    run_command("status", consortium[0].path, "--check")


def test_deleted_study_verifies_without_the_model_that_it_had_lost(create_consortium):
    consortium = create_consortium(1)
    study = consortium.create_study("study", max_rounds=1)
    model_hash = study[0].get_entry(0)["model_hash"]
    study.start_trainers()
    study[0].wait_for_state("finished")
    study.stop_trainers()
    consortium[0].stop()
    (study[0].data_path / "models" / f"{model_hash}.safetensors").unlink()
    consortium.start()
    wait_until(lambda: "no member has" in run_command("verify", study[0].path, check=False).stderr, "the loss")
    run_command("study", "delete", study[0].path)
    wait_until((study[0].path / "deleted").exists, "the deletion")
    wait_until(lambda: run_command("verify", consortium[0].path, check=False).returncode == 0, "a valid site")
