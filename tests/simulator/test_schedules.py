"""Random fault schedules. Replay a failure with `python -m simulator --seed SEED --log`."""

import collections
import os
import subprocess
import sys
from pathlib import Path

import pytest

from simulator.runner import run_seeds
from simulator.schedule import FIRST_COMPUTE_FAULT_SEED, STALLING_FAULT_KINDS, STALLING_FAULT_SEEDS


def assert_seeds_pass(seeds):
    """Return the sum of the coverage counters."""
    results = list(run_seeds(seeds, job_count=4))
    assert [f"seed {result.seed}: {result.invariant}: {result.message}" for result in results if result.invariant] == []
    return sum((result.counters for result in results), collections.Counter())


@pytest.mark.parametrize("first_seed", [0, 25])
@pytest.mark.long_running
def test_quick_schedules_pass_and_reach_the_recovery_paths(first_seed):
    counters = assert_seeds_pass(range(first_seed, first_seed + 25))
    for name in ("commits", "re-proposals", "all-member ballots", "recorded incarnations", "applied RemoveMember"):
        assert counters[name] > 0, name
    assert counters["int8 merges"] > 0 and counters["int4 merges"] > 0 and counters["int2 merges"] > 0


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", range(100, 500, 100))
@pytest.mark.long_running
def test_many_schedules_pass(first_seed):
    counters = assert_seeds_pass(range(first_seed, first_seed + 100))
    assert counters["int8 merges with several groups"] + counters["int4 merges with several groups"] > 0
    assert counters["quantized merges after a change of compression"] > 0
    assert counters["lasting links of 1 kB/s"] > 0


@pytest.mark.slow
def test_schedules_with_stalling_members_pass():
    counters = assert_seeds_pass(STALLING_FAULT_SEEDS[:40])
    assert all(counters[f"fault {kind}"] > 0 for kind in STALLING_FAULT_KINDS)


@pytest.mark.slow
def test_schedules_with_wrong_values_pass():
    """In 500076 a site loses its update's only chunk. In 561009 the verification of a removal is repeated."""
    counters = assert_seeds_pass([*range(FIRST_COMPUTE_FAULT_SEED, FIRST_COMPUTE_FAULT_SEED + 10), 500_076, 561_009])
    assert counters["fault bit_flip"] > 0 and counters["fault wrong_kernel"] > 0


def replay_seeds(hash_seed, job_count):
    """Return the sorted log lines and the checksum of all frames."""
    command = [sys.executable, "-m", "simulator", "--seed", "25", "--seeds", "10000:10004", "--log"]
    output = subprocess.run(
        [*command, "--jobs", str(job_count)],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": str(hash_seed)},
        capture_output=True,
        text=True,
        check=True,
    ).stdout
    *lines, summary = output.splitlines()
    return sorted(lines), summary.rpartition("checksum ")[2]


def test_seeds_replay_exactly_in_other_processes_and_with_other_hash_seeds():
    lines, checksum = replay_seeds(hash_seed=1, job_count=1)
    assert any("committed" in line for line in lines)
    assert replay_seeds(hash_seed=2, job_count=2) == (lines, checksum)
