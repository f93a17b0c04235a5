"""Time whole rounds of `swarmledger cluster up --train`, whose sites really train the stand-in model.

A round lasts from one commit to the next, as the first site sees them, so it includes the download, the evaluation, the
training and the submission. The exit code is 1 unless every round merged all sites, all of them report the same last
entry, and their mean AUC has risen.

  python -m benchmarks.trained_rounds --peers 250 --compression int2
"""

import argparse
import itertools
import statistics
import time
from pathlib import Path
from typing import NamedTuple

import psutil

from benchmarks import run_benchmark
from benchmarks.cluster import LocalCluster, open_cluster
from benchmarks.report import print_json
from benchmarks.resources import read_cpu_seconds
from benchmarks.scenario import parse_positive_float, parse_positive_integer
from harness.polling import wait_until
from harness.site import Site
from swarmledger import Client
from swarmledger.demo.model import save_initial_model

_LONG_POLL_SECONDS = 5


class Sample(NamedTuple):
    """The clock, and the CPU seconds of all peers and of all trainers, at one commit."""

    seconds: float
    peer_cpu_seconds: float
    trainer_cpu_seconds: float


def create_sites(cluster: LocalCluster, options: argparse.Namespace) -> None:
    """The study has no last round, so that the trainers still run when their CPU time is read."""
    cluster.study_path.write_text(
        f'name = "benchmark"\nclose_early = true\ncompression = "{options.compression}"\nretention.keep_last = 1\n'
    )
    save_initial_model(cluster.model_path)
    paths = cluster.create_loopback_sites(cluster.directory / "sites", options.peers, options.base_port)
    cluster.sites = {index: Site(path, cluster.command) for index, path in enumerate(paths)}


def sample_usage(cluster: LocalCluster, launcher: psutil.Process) -> Sample:
    seconds = time.monotonic()
    peer_ids = set(cluster.get_process_ids().values())
    trainer_ids = {child.pid for child in launcher.children(recursive=True)} - peer_ids
    return Sample(seconds, sum(map(read_cpu_seconds, peer_ids)), sum(map(read_cpu_seconds, trainer_ids)))


def compute_mean_auc(entry: dict) -> float:
    return statistics.mean(update["base_model_metrics"]["auc"] for update in entry["updates"])


def measure_rounds(options: argparse.Namespace) -> bool:
    """The first round is not timed, because its trainers start while the peers connect."""
    with open_cluster(options.directory, [], None, options.log_directory, options.program) as cluster:
        create_sites(cluster, options)
        launcher = cluster.start_training()
        entries, samples = [], []
        with Client(cluster.sites[0].path) as client:
            for round_number in range(1, options.rounds + 1):
                entry = wait_until(
                    lambda round_number=round_number: client.get_entry(round_number, _LONG_POLL_SECONDS),
                    f"the commit of round {round_number}",
                    options.timeout_seconds,
                )
                entries.append(entry)
                samples.append(sample_usage(cluster, launcher))
        path = f"/v1/rounds/{options.rounds}"
        cluster.wait_for_status(
            cluster.sites, lambda status: status["committed_round"] >= options.rounds, options.timeout_seconds
        )
        hashes = [entry["entry_hash"] for entry in cluster.request_sites(cluster.sites, path).values()]
    first, last = samples[0], samples[-1]
    site_round_count = options.peers * (options.rounds - 1)
    merged_counts = [len(entry["updates"]) for entry in entries]
    aucs = [compute_mean_auc(entry) for entry in entries]
    has_agreement = hashes == [entries[-1]["entry_hash"]] * options.peers
    has_passed = has_agreement and merged_counts == [options.peers] * options.rounds and aucs[-1] > aucs[0]
    print_json(
        {
            "peers": options.peers,
            "compression": options.compression,
            "merged_updates": merged_counts,
            "base_model_auc": aucs,
            "round_seconds": [end.seconds - start.seconds for start, end in itertools.pairwise(samples)],
            "mean_round_seconds": (last.seconds - first.seconds) / (options.rounds - 1),
            "peer_cpu_seconds": (last.peer_cpu_seconds - first.peer_cpu_seconds) / site_round_count,
            "trainer_cpu_seconds": (last.trainer_cpu_seconds - first.trainer_cpu_seconds) / site_round_count,
            "passed": has_passed,
        }
    )
    return has_passed


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.trained_rounds", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--peers", type=parse_positive_integer, default=100, help="default: %(default)s")
    add("--rounds", type=parse_positive_integer, default=4, help="including the first; default: %(default)s")
    add("--compression", choices=["lossless", "int8", "int4", "int2"], default="lossless", help="the study setting")
    add("--program", type=Path, help="the `swarmledger` program of another installation, to run peers and trainers")
    add("--base-port", type=int, default=7000, help="uses two ports per site from this one")
    add("--timeout-seconds", type=parse_positive_float, default=300, help="for each round")
    add("--directory", type=Path, help="parent of the temporary site directories; default: the system's")
    add("--log-directory", type=Path, help="keep the peers' logs here")
    options = parser.parse_args()
    if options.rounds < 2:
        parser.error(f"--rounds must be at least 2, got {options.rounds}")
    return options


if __name__ == "__main__":
    run_benchmark(lambda: measure_rounds(parse_options()))
