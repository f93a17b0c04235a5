"""Smoke test of the benchmark of `cluster up --train` on real peers. It asserts no timing."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.ports import PortReservations

REPOSITORY = Path(__file__).parents[2]


@pytest.mark.skipif(sys.platform != "linux", reason="the benchmarks need Linux")
def test_benchmark_trains_every_site_and_deletes_its_data(tmp_path, request):
    ports = PortReservations()
    request.addfinalizer(ports.release)
    options = ["--peers", "3", "--rounds", "3", "--base-port", str(ports.reserve(6)), "--directory", str(tmp_path)]
    command = [sys.executable, "-m", "benchmarks.trained_rounds", *options]
    result = json.loads(subprocess.check_output(command, cwd=REPOSITORY))
    assert result["passed"] and result["merged_updates"] == [3, 3, 3]
    assert len(result["round_seconds"]) == 2 and result["trainer_cpu_seconds"] > 0
    assert not list(tmp_path.iterdir())
