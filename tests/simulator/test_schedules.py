"""Fixed fault schedules. Replay a failure with `python -m simulator --seed SEED --log`."""

import collections
import os
import subprocess
import sys
from pathlib import Path

import pytest

from simulator.runner import run_seeds
from simulator.schedule import FIRST_EXTENDED_SEED, create_schedule
from swarmledger.ledger.encoding import hash_value

REGRESSION_SEEDS = {
    "deferred on-demand dial": (74, 115, 174, 270, 470, 484),
    "ordinary ballot after an all-member ballot": (25, 167, 452, 692),
    "accepted entry without a model": (233,),
    "lost reply": (853, 1333, 1488),
    "outbound-only sites without a common relay": (10416,),
    "leaver whose group only dials out": (110379,),
    "stored blob damaged into text": (213130,),
    "group without an owner": (29466,),
    "outdated latest round": (105, 399, 31719, 36567, 201233),
    "copy and a destroyed model in one round": (26955, 27276, 40936),
    "silent corruption of an old model": (48, 57, 65, 73, 342, 374, 418, 493, 588, 645, 661, 668, 680),
    "handover": (1117, 2872, 5636),
    "saturated link": (2495, 2565, 4710, 10397, 10927),
    "slow owner in a group of two": (212121,),
    "directory superseded after the faults": (409333, 412243),
    "combiner that waits for a slow group": (700936,),
}


def assert_seeds_pass(seeds):
    """Return the sum of the coverage counters."""
    results = list(run_seeds(seeds))
    assert [f"seed {result.seed}: {result.invariant}: {result.message}" for result in results if result.invariant] == []
    return sum((result.counters for result in results), collections.Counter())


@pytest.mark.parametrize("first_seed", [0, FIRST_EXTENDED_SEED])
def test_quick_schedules_pass_and_reach_the_recovery_paths(first_seed):
    counters = assert_seeds_pass(range(first_seed, first_seed + 25))
    for name in ("commits", "re-proposals", "all-member ballots", "recorded incarnations", "applied RemoveMember"):
        assert counters[name] > 0, name


@pytest.mark.parametrize("cause", REGRESSION_SEEDS)
def test_regression_seeds_pass(cause):
    assert_seeds_pass(REGRESSION_SEEDS[cause])


def test_schedules_of_existing_seeds_are_unchanged():
    """A changed draw would silently turn every regression seed into another schedule."""
    schedules = [repr(create_schedule(seed)) for seed in range(0, 2 * FIRST_EXTENDED_SEED, 100)]
    assert hash_value(schedules).hex()[:16] == "fe0438e4faed6114"


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", range(FIRST_EXTENDED_SEED + 100, FIRST_EXTENDED_SEED + 500, 100))
def test_many_schedules_pass(first_seed):
    assert_seeds_pass(range(first_seed, first_seed + 100))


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
