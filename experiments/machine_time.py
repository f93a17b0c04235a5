"""Shows where one machine's time goes in the last round of `close_round`. See journal/thousand-peers.md.

Usage: python -m experiments.machine_time CLOSE_ROUND_OPTIONS...

For each phase, it prints when 50%, 90% and all of the peers had reached it, in seconds after the first submission, and
how the cores spent the time between the medians of the previous phase and this one.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks.phase_times import read_phase_times

_FIGURES = "commit_seconds", "last_adoption_seconds", "median_cpu_seconds", "max_cpu_seconds", "max_sent_models"
_STATES = "user", "system", "softirq", "iowait", "idle", "steal"


def run_benchmark(arguments: list[str], log_directory: str) -> np.ndarray:
    """Return rows of a Unix time and the cores' cumulative seconds in each of `_STATES`."""
    words = [sys.executable, "-m", "benchmarks.close_round", *arguments, "--log-directory", log_directory]
    environment, samples = os.environ | {"SWARMLEDGER_LOG_LEVEL": "DEBUG"}, []
    with tempfile.TemporaryFile() as output, subprocess.Popen(words, stdout=output, env=environment) as process:
        while process.poll() is None:
            times = psutil.cpu_times()
            samples.append((time.time(), *(getattr(times, state) for state in _STATES)))
            time.sleep(0.05)
        output.seek(0)
        for row in map(json.loads, output):
            if "round" in row:
                print(f"round {row['round']}:", *(f"{name} {row.get(name)}" for name in _FIGURES))
    print(f"exit code {process.returncode}")
    return np.array(samples)


def print_phases(phases: dict[str, list[float]], samples: np.ndarray) -> None:
    start_time, previous_time = min(phases["submitted"]), min(phases["started"])
    print("phase: 50% 90% last;", *_STATES)
    for name, times in sorted(phases.items(), key=lambda item: np.median(item[1])):
        quantiles = np.quantile(times, [0.5, 0.9, 1])
        totals = [np.interp([previous_time, quantiles[0]], samples[:, 0], column) for column in samples.T[1:]]
        seconds, previous_time = np.diff(totals).ravel(), quantiles[0]
        print(f"{name}:", *(f"{value - start_time:.1f}" for value in quantiles), end="; ")
        print(*(f"{value:.0%}" for value in seconds / max(seconds.sum(), 1e-9)))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        cpu_samples = run_benchmark(sys.argv[1:], directory)
        rounds = read_phase_times(Path(directory).glob("*.log"))
    print_phases(rounds[max(number for number, times in rounds.items() if times["submitted"])], cpu_samples)
