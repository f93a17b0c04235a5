"""The checker's commands, against real peers."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from checker.history import find_histories, read_events

CHECKER_COMMAND = [sys.executable, "-m", "checker"]
REPOSITORY = Path(__file__).parents[2]


def start_checker(*arguments):
    return subprocess.Popen([*CHECKER_COMMAND, *map(str, arguments)], cwd=REPOSITORY)


def run_checker(*arguments):
    """Return the exit code. pytest shows the captured report if the test fails."""
    with start_checker(*arguments) as process:
        try:
            return process.wait()
        finally:
            process.kill()


def test_short_run_passes(tmp_path):
    options = ["--peers", 3, "--seconds", 10, "--faults", "audit,partition,wipe,membership,settings"]
    assert run_checker("run", "--directory", tmp_path, *options) == 0


@pytest.mark.slow
@pytest.mark.long_running
def test_every_scenario_passes(tmp_path):
    assert run_checker("run", "--directory", tmp_path, "--seconds", 60, "--study", "max_group_size=3") == 0


@pytest.mark.slow
@pytest.mark.parametrize("compression", ["int8", "int4", "int2"])
def test_quantized_study_with_groups_passes(tmp_path, compression):
    options = ["--study", f'compression="{compression}"', "--study", "max_group_size=3", "--seconds", 15]
    assert run_checker("run", "--directory", tmp_path, *options, "--faults", "kill,pause_leader,partition,wipe") == 0


@pytest.mark.slow
@pytest.mark.parametrize("compression", ["lossless", "int8"])
def test_starts_from_checkpoints_pass(tmp_path, compression):
    options = ["--study", f'compression="{compression}"', "--study", "retention.keep_last=6", "--interval", 0.5]
    assert (
        run_checker("run", "--directory", tmp_path, *options, "--seconds", 40, "--faults", "checkpoint,membership") == 0
    )


@pytest.mark.slow
@pytest.mark.long_running
def test_combined_changes_and_statistics_pass(tmp_path):
    options = ["--peers", 3, "--seconds", 20, "--parameters", 500_000, "--faults", "combined_changes,statistics"]
    assert run_checker("run", "--directory", tmp_path, *options) == 0


DIFFERENCE_OPTIONS = ["--peers", 3, "--seconds", 15, "--faults", "audit", "--study", 'compression="int8"']


@pytest.mark.slow
def test_differences_are_durable_at_the_first_report(tmp_path, capfd):
    assert run_checker("run", "--directory", tmp_path, *DIFFERENCE_OPTIONS, "--study", "retention.keep_last=1") == 0
    assert "rounds whose majority depends on difference files" in capfd.readouterr().out


@pytest.mark.slow
@pytest.mark.long_running
def test_planted_chain_of_differences_fails(tmp_path, capfd):
    command = f"{sys.executable} -m simulator.planted_bugs difference_chain --"
    assert run_checker("run", "--directory", tmp_path, *DIFFERENCE_OPTIONS, "--peer-command", command) == 1
    assert "VIOLATION model_durability " in capfd.readouterr().out


def list_keep_best_options(count):
    """About half of the models still await a score at the end, so three can survive a wrong ranking by chance."""
    return ["--study", f'retention.keep_best={{metric="score",mode="max",count={count}}}', "--interval", 0.5]


# `keep_best` holds a model for up to 100 merges, so only a run with twice as many prunes most models.
KEEP_BEST_DURATION = ["--seconds", 120]


@pytest.mark.slow
@pytest.mark.parametrize("count", [3, 20])
@pytest.mark.long_running
def test_keep_best_passes(tmp_path, count):
    options = [
        "--peers",
        3,
        *KEEP_BEST_DURATION,
        "--faults",
        "kill,wipe,membership",
        "--study",
        "retention.keep_last=2",
    ]
    assert run_checker("run", "--directory", tmp_path, *list_keep_best_options(count), *options) == 0


@pytest.mark.slow
@pytest.mark.parametrize(
    ("bug_name", "check", "count"),
    [("evaluation_replaces_metrics", "lost_evaluation", 3), ("worst_model_kept", "final_copies", 20)],
)
@pytest.mark.long_running
def test_planted_score_bug_fails(tmp_path, capfd, bug_name, check, count):
    command = f"{sys.executable} -m simulator.planted_bugs {bug_name} --"
    options = ["--peers", 3, *KEEP_BEST_DURATION, "--faults", "", "--peer-command", command]
    assert run_checker("run", "--directory", tmp_path, *list_keep_best_options(count), *options) == 1
    assert f"VIOLATION {check} " in capfd.readouterr().out


@pytest.mark.slow
@pytest.mark.long_running
def test_study_from_one_founder_replaces_every_disk_and_key(tmp_path):
    options = ["--lifecycle", "--scores", "--peers", 5, "--parameters", 5000, "--study", "max_group_size=3"]
    assert run_checker("run", "--directory", tmp_path, *options) == 0


@pytest.mark.slow
@pytest.mark.long_running
def test_planted_copy_bug_forks_a_grown_study(tmp_path, capfd):
    command = f"{sys.executable} -m simulator.planted_bugs copy_counted_as_reboot --"
    options = ["--lifecycle", "--peers", 3, "--interval", 0.5, "--peer-command", command]
    assert run_checker("run", "--directory", tmp_path, *options) == 1
    assert "VIOLATION fork " in capfd.readouterr().out


@pytest.mark.slow
def test_planted_contribution_bug_fails(tmp_path, capfd):
    command = f"{sys.executable} -m simulator.planted_bugs statistics_counted --"
    options = ["--seconds", 30, "--interval", 0.5, "--faults", "", "--peer-command", command]
    assert run_checker("run", "--directory", tmp_path, *options) == 1
    assert "VIOLATION contribution " in capfd.readouterr().out


@pytest.mark.slow
def test_outbound_only_sites_pass(tmp_path):
    options = ["--seconds", 30, "--outbound-only", 2, "--faults", "kill,clone,partition,membership"]
    assert run_checker("run", "--directory", tmp_path, *options) == 0


@pytest.mark.slow
def test_agents_survive_crash_of_all_machines(tmp_path):
    hosts = [f"127.{1 + index}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}" for index in range(3)]
    options = ["--hosts", ",".join(hosts), "--peers", 6, "--spares", 1]
    setups = [start_checker("setup", tmp_path / host, "--host-index", hosts.index(host), *options) for host in hosts]
    assert [process.wait() for process in setups] == [0, 0, 0]
    record_directory, agents = tmp_path / "records", []

    def start_agents():
        schedule = ["--seconds", 30, "--batch", "5:1:1", "--stop", "2:3:0", "--set", "4:min_updates=2"]
        agents[:] = [start_checker("agent", tmp_path / host, record_directory, *schedule) for host in hosts]

    def kill_agents():
        for process in agents:
            process.kill()
            process.wait()

    try:
        start_agents()
        while not any(event.get("round") == 10 for event in read_events(find_histories([record_directory]))):
            assert [process.poll() for process in agents] == [None, None, None]
            time.sleep(0.2)
        kill_agents()
        start_agents()
        assert [process.wait() for process in agents] == [0, 0, 0]
    finally:
        kill_agents()
    assert run_checker("analyze", record_directory) == 0
