"""Smoke test of workload K on real peers, and of its check of the models. It asserts no timing."""

import argparse
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from benchmarks.time_table import print_time_table
from harness import HarnessError
from tests.support.ports import PortReservations

pytest.importorskip("torch")
pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the benchmarks need Linux")


@pytest.mark.slow
@pytest.mark.long_running
def test_benchmark_checks_every_round_and_deletes_its_data(tmp_path, request):
    ports = PortReservations()
    request.addfinalizer(ports.release)
    options = ["--sites=2", "--rounds=2", "--parameters=1e6", "--threads=1", "--training-seconds=0.01"]
    options += [f"--base-port={ports.reserve(4)}", f"--directory={tmp_path}", "--measure-disk"]
    command = [sys.executable, "-m", "benchmarks.large_model", *options]
    result = json.loads(subprocess.check_output(command, cwd=Path(__file__).parents[2]))
    assert len(result["blocked_seconds"]) == 2 and result["step_error"] > 0
    assert not list(tmp_path.iterdir())


@pytest.mark.slow
@pytest.mark.long_running
def test_two_hosts_run_one_study_and_write_the_input_of_the_time_table(tmp_path, request, capsys):
    ports = PortReservations()
    request.addfinalizer(ports.release)
    options = ["--sites=2", "--rounds=1", "--parameters=1e6", "--threads=1", "--training-seconds=2"]
    options += [f"--base-port={ports.reserve(5) + 1}", "--hosts=127.0.0.1,127.0.0.1", f"--log-directory={tmp_path}"]
    command, directory = [sys.executable, "-m", "benchmarks.large_model", *options], Path(__file__).parents[2]
    with subprocess.Popen([*command, "--host-index=1"], cwd=directory) as second_host:
        result = json.loads(subprocess.check_output(command, cwd=directory))
    assert second_host.returncode == 0 and result["step_error"] > 0
    print_time_table(tmp_path)
    assert "| adopted |" in capsys.readouterr().out


@pytest.mark.parametrize(("model_hash", "merged_value", "problem"), [("c", 2.0, "differs"), ("b", 1.0, "error of 1")])
def test_check_refuses_a_wrong_hash_and_a_model_that_has_not_moved(model_hash, merged_value, problem):
    from benchmarks.large_model import check_models
    from benchmarks.large_trainers import SiteRecord

    models = [np.ones(4), np.full(4, merged_value)]
    record = SiteRecord(1, model_hashes=["a", model_hash], models=models, updates=[np.full(4, 2.0)])
    entries = [{"model_hash": "a"}, {"round": 1, "model_hash": "b", "updates": [{}]}]
    with pytest.raises(HarnessError, match=problem):
        check_models([record], entries, argparse.Namespace(dtype="float32", encoding="int2", ranks=1))
