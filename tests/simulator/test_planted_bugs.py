"""The simulator must catch each planted bug, through the invariant that the bug breaks."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from simulator.planted_bugs import PLANTED_BUGS

BROKEN_INVARIANTS = {
    "vote_before_fsync": "durability",
    "model_without_fsync": "durability",
    "difference_without_fsync": "stored_difference",
    "base_pruned_early": "stored_difference",
    "difference_chain": "stored_difference",
    "wrong_member_set": "quorum",
    "stale_update_merged": "merge",
    "chunk_from_old_list": "merge",
    "needless_withholding": "withholding",
    "wrong_matrix_distance": "merge",
    "wiped_voter_trusted": "lost_vote",
    "rolled_back_disk_trusted": "lost_vote",
    "rebooted_disk_trusted": "lost_vote",
    "copy_counted_as_reboot": "agreement",
    "accepted_entry_ignored": "agreement",
    "statistics_counted": "contributions",
    "earlier_sums_forgotten": "contributions",
    "sealed_list_unmasked": "unmasking",
    "evaluation_replaces_metrics": "lost_evaluation",
    "prune_before_scores": "retention",
    "worst_model_kept": "retention",
}


def run_module(*arguments):
    command = [sys.executable, "-m", *arguments]
    return subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)


@pytest.mark.slow
@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_one_of_the_first_100_seeds_catches_the_bug_and_passes_without_it(name):
    """The product's timing decides which schedules trigger a bug, so the test stops at the first one."""
    for first_seed in range(0, 100, 4):
        result = run_module("simulator", "--bug", name, "--jobs=4", f"--seeds={first_seed}:{first_seed + 4}")
        assert " schedules, " in result.stdout, result.stderr
        if match := re.search(rf"seed (\d+) failed: {BROKEN_INVARIANTS[name]}: ", result.stdout):
            break
    else:
        pytest.fail(f"no schedule broke the invariant {BROKEN_INVARIANTS[name]}")
    assert result.returncode == 1
    result = run_module("simulator", f"--seed={match[1]}")
    assert result.returncode == 0, result.stdout + result.stderr


def test_wrapper_passes_its_arguments_to_the_product():
    result = run_module("simulator.planted_bugs", "vote_before_fsync", "--", "--version")
    assert (result.returncode, result.stdout.split(",")[0]) == (0, "swarmledger")
