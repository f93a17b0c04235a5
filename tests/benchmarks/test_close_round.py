"""Smoke test of the benchmark on real peers. It asserts no timing."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks import scenario
from swarmledger import tuning
from tests.support.ports import PortReservations

REPOSITORY = Path(__file__).parents[2]


def test_scenario_has_the_limit_of_the_peers():
    assert scenario.SIMILAR_RATE_RATIO == tuning.SIMILAR_RATE_RATIO


@pytest.mark.parametrize(
    ("text", "expected_joins", "expected_removals"),
    [("2", [2, 4, 6, 8], [0, 0, 2, 4]), ("2:2:3", [0, 2, 2, 2], [0, 0, 2, 2])],
)
def test_churn_counts_the_changes_that_are_due(text, expected_joins, expected_removals):
    churn = scenario.parse_churn(text)
    for kind, expected_counts in (("join", expected_joins), ("removal", expected_removals)):
        due_rounds = [churn.get_due_round(kind, index) for index in range(expected_joins[-1])]
        assert [churn.count_due_changes(kind, last_round) for last_round in range(1, 5)] == expected_counts
        assert [sum(due <= last_round for due in due_rounds) for last_round in range(1, 5)] == expected_counts


@pytest.mark.skipif(sys.platform != "linux", reason="the benchmark reads /proc")
@pytest.mark.parametrize(("host_count", "compression"), [(1, "lossless"), (3, "int4"), (2, "int2")])
def test_benchmark_checks_every_round_and_deletes_its_data(tmp_path, request, host_count, compression):
    ports = PortReservations()
    request.addfinalizer(ports.release)
    base_port = ports.reserve(7) + 1
    options = ["--peers", "3", "--parameters", "200000", "--rounds", "2", "--base-port", str(base_port)]
    options += ["--compression", compression, "--hosts", ",".join(["127.0.0.1"] * host_count)]
    command = [sys.executable, "-m", "benchmarks.close_round", *options, "--directory", tmp_path, "--host-index"]
    hosts = [
        subprocess.Popen([*command, str(index)], cwd=REPOSITORY, stdout=subprocess.PIPE) for index in range(host_count)
    ]
    for host in hosts:
        request.addfinalizer(host.terminate)
    outputs = [host.communicate()[0] for host in hosts]
    assert [host.returncode for host in hosts] == [0] * host_count
    *rounds, summary = map(json.loads, outputs[0].splitlines())
    assert [(item["kind"], item["merged_updates"]) for item in rounds] == [("first", 3), ("steady", 3)]
    assert summary["checks"] == {"passed": True, "failures": [], "hashed_downloads": 6, "reproduced_fraction": 1}
    assert summary["steady"]["inclusion"] == 1
    assert summary["steady"]["median_received_models"] > 0
    assert list(tmp_path.iterdir()) == []


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux" or os.geteuid() != 0, reason="rate-limited links need root on Linux")
def test_small_site_on_a_slow_link_sends_a_narrow_update(tmp_path):
    options = ["--peers", "5", "--parameters", "2000000", "--rounds", "3", "--link-mbit", "4x100,1x5"]
    options += ["--compression", "int8", "--sample-counts", "descending", "--directory", tmp_path]
    output = subprocess.check_output([sys.executable, "-m", "benchmarks.close_round", *options], cwd=REPOSITORY)
    *rounds, summary = map(json.loads, output.splitlines())
    assert summary["checks"] == {"passed": True, "failures": [], "hashed_downloads": 15, "reproduced_fraction": 1}
    assert [item["merged_updates"] for item in rounds] == [5] * 3
    assert "narrow_code_bits" not in rounds[0]
    assert any("narrow_code_bits" in item for item in rounds)
