"""Time a site's operations on a small cluster, for several model sizes. Prints one JSON object per size.

The operations are `Client` download and submit, `export`, `audit`, `verify`, a restart, and catch-up from an empty
disk, each with the peak anonymous memory of the process that performs it. With --link-mbit, catch-up is compared with
the time that one model takes on the site's link, and a second one is killed halfway and resumed. Files are usually in
the page cache.
"""

import argparse
import contextlib
import hashlib
import multiprocessing
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from benchmarks import run_benchmark
from benchmarks.cluster import LocalCluster, open_cluster
from benchmarks.report import print_json
from benchmarks.resources import MemorySampler
from benchmarks.scenario import parse_positive_float, parse_positive_integer
from benchmarks.workload import BLOCK_LENGTH, Workload
from harness import HarnessError
from harness.namespaces import Namespace
from harness.rendezvous import Rendezvous
from swarmledger import Client


@contextlib.contextmanager
def measure_operation(results: dict, name: str, get_process: Callable[[], psutil.Process]) -> Iterator[psutil.Process]:
    """Time `get_process` and the block, and track the memory of that process."""
    start_time = time.monotonic()
    process = get_process()
    with MemorySampler(lambda: {0: process.pid}) as memory:
        yield process
        seconds = time.monotonic() - start_time
        results[name] = {"seconds": seconds, "peak_anonymous_mb": memory.collect_peaks()[0] / 1e6}


def train_site(site_directory: Path, site_index: int, namespace: Namespace | None, workload: Workload) -> dict:
    """Run in a new process, so that the peak memory is one trainer's."""
    if namespace:
        namespace.enter()
    results: dict = {}
    with Client(site_directory) as client:
        with measure_operation(results, "client_download", psutil.Process):
            task = next(client.iter_tasks())
        for weights in task.weights.values():
            values = weights.reshape(-1)
            for block_index, block in enumerate(np.split(values, range(BLOCK_LENGTH, len(values), BLOCK_LENGTH))):
                block += workload.get_noise(task.round, site_index, block_index, len(block))
        with measure_operation(results, "client_submit", psutil.Process):
            outcome = task.submit(task.weights, sample_count=100 + site_index)
    if outcome.state != "pending":
        raise HarnessError(f"the update of {site_directory.name} was not taken: {outcome}")
    return results


def measure_round(cluster: LocalCluster, workload: Workload, timeout_seconds: float) -> dict:
    """Sites submit one after another, so that each trainer's figures are those of an otherwise idle machine."""
    context = multiprocessing.get_context("spawn")
    with (
        MemorySampler(cluster.get_process_ids) as memory,
        ProcessPoolExecutor(1, context, max_tasks_per_child=1) as executor,
    ):
        trainers = [
            executor.submit(train_site, site.path, index, site.namespace, workload)
            for index, site in cluster.sites.items()
        ]
        results = [trainer.result() for trainer in trainers]
        cluster.wait_for_status(cluster.sites, is_current, timeout_seconds)
        return results[0] | {"peer_peak_anonymous_mb": max(memory.collect_peaks().values()) / 1e6}


def is_current(status: dict) -> bool:
    return status["state"] == "ready" and (status["model_round"] or 0) >= 1


def measure_command(results: dict, cluster: LocalCluster, name: str, *arguments: object) -> None:
    site = cluster.sites[0]
    command = [*(site.namespace.prefix if site.namespace else ()), *site.command, name, site.path, *arguments]
    with measure_operation(results, name, lambda: psutil.Popen(command, stdout=subprocess.DEVNULL)) as process:
        if exit_code := process.wait():
            raise HarnessError(f"`swarmledger {name}` exited with {exit_code}")


def measure_export(results: dict, cluster: LocalCluster) -> None:
    output_path = cluster.directory / "export.safetensors"
    measure_command(results, cluster, "export", "--round", "1", "--output", output_path)
    entry = cluster.request_sites([1], "/v1/rounds/1")[1]
    with output_path.open("rb") as file:
        if (actual_hash := hashlib.file_digest(file, "sha256").hexdigest()) != entry["model_hash"]:
            raise HarnessError(f"the exported model has the hash {actual_hash}, expected {entry['model_hash']}")
    output_path.unlink()


def measure_shards(results: dict, cluster: LocalCluster) -> None:
    """`audit` fails unless the shards hold a committed model."""
    directory, export_results = cluster.directory / "shards", {}
    measure_command(export_results, cluster, "export", "--max-shard-gb", "0.5", "--output", directory)
    measure_command(results, cluster, "audit", "--model", directory, "--output", cluster.directory / "bundle.json")
    results["export_shards"] = export_results["export"]
    shutil.rmtree(directory)


def measure_resumed_catch_up(results: dict, cluster: LocalCluster, timeout_seconds: float) -> None:
    cluster.inject_fault(0, "kill")
    cluster.sites[0].wipe()
    cluster.undo_fault(0, "kill")
    cluster.wait_for_status([0], lambda status: 2 * status["bytes_received"] > cluster.model_size, timeout_seconds)
    cluster.inject_fault(0, "kill")
    measure_start(results, cluster, "resumed_catch_up", timeout_seconds)
    received_bytes = cluster.request_sites([0])[0]["bytes_received"]
    results["resumed_catch_up"]["received_models"] = received_bytes / cluster.model_size


def measure_start(results: dict, cluster: LocalCluster, name: str, timeout_seconds: float) -> None:
    """Time site 0 from the start of its process until it is ready and holds the newest model."""

    def start_peer() -> psutil.Process:
        cluster.undo_fault(0, "kill")
        return cluster.sites[0].process

    with measure_operation(results, name, start_peer):
        cluster.wait_for_status([0], is_current, timeout_seconds)


def measure_size(options: argparse.Namespace, parameter_count: int) -> dict:
    rates_mbit = options.link_mbit and [options.link_mbit] * options.peers
    workload = Workload(parameter_count)
    with open_cluster(options.directory, list(range(options.peers)), rates_mbit, options.log_directory) as cluster:
        settings = {"close_early": True, "min_updates": options.peers, "retention.keep_last": 1}
        cluster.create_sites(settings, workload, ["127.0.0.1"], options.base_port, Rendezvous())
        cluster.start_peers(options.timeout_seconds)
        results = {"model_bytes": cluster.model_size} | measure_round(cluster, workload, options.timeout_seconds)
        measure_export(results, cluster)
        measure_shards(results, cluster)
        measure_command(results, cluster, "verify")
        cluster.inject_fault(0, "kill")
        measure_start(results, cluster, "restart", options.timeout_seconds)
        cluster.inject_fault(0, "kill")
        cluster.sites[0].wipe()
        measure_start(results, cluster, "catch_up", options.timeout_seconds)
        if options.link_mbit:
            measure_resumed_catch_up(results, cluster, options.timeout_seconds)
        measure_export({}, cluster)
    if options.link_mbit:
        floor_seconds = 8e-6 * results["model_bytes"] / options.link_mbit
        results["catch_up"] |= {"floor_seconds": floor_seconds, "ratio": results["catch_up"]["seconds"] / floor_seconds}
    return results


def measure_sizes(options: argparse.Namespace) -> bool:
    for parameter_count in options.parameters:
        print_json(measure_size(options, parameter_count))
    return True


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.operations", description=__doc__)
    add = parser.add_argument
    add("--peers", type=int, choices=range(3, 9), default=3)
    add(
        "--parameters",
        type=parse_positive_integer,
        nargs="+",
        default=[50_000_000, 200_000_000, 750_000_000],
        help="float32 values of each model; default: %(default)s",
    )
    add(
        "--link-mbit", type=parse_positive_float, help="give each site a rate-limited network namespace (requires root)"
    )
    add("--base-port", type=int, default=7000)
    add("--timeout-seconds", type=parse_positive_float, default=600, help="for each operation")
    add("--directory", type=Path, help="parent of the temporary site directories; default: the system's")
    add("--log-directory", type=Path, help="keep the peers' logs of the last size here")
    return parser.parse_args()


if __name__ == "__main__":
    run_benchmark(lambda: measure_sizes(parse_options()))
