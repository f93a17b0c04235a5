"""Time catch-up, a restart, `log`, `report`, `verify` and `audit` by the ledger's length, as one JSON object each.

The peers start on a generated ledger (harness/ledgers.py) and run real rounds on top of it. One peer is wiped
meanwhile. It has a core of its own, as it would have a machine, and the commands later run on its refilled directory.
"""

import argparse
import contextlib
import hashlib
import os
import statistics
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import safetensors.numpy

from benchmarks import run_benchmark
from benchmarks.cluster import LocalCluster, open_cluster
from benchmarks.report import print_json
from benchmarks.resources import MemorySampler, read_cpu_seconds
from benchmarks.scenario import parse_positive_float, parse_positive_integer
from benchmarks.workload import Workload
from harness import HarnessError
from harness.ledgers import write_ledger
from harness.polling import wait_until
from harness.reference_merge import merge_model
from harness.rendezvous import Rendezvous
from harness.site import Site
from swarmledger.client.http import HttpStatusError

_ROUND_PAUSE_SECONDS = 0.5
_QUIET_ROUND_COUNT = 20


class Trainers:
    """Submits an update at every site in each round, and reproduces each merge. A round waits for a restarting site."""

    def __init__(self, sites: list[Site]) -> None:
        self.rounds: list[tuple[float, float]] = []
        """The commit time and the inclusion of each round."""
        self.round_lock, self.stop_event = threading.Lock(), threading.Event()
        self._sites = sites
        self._generator = np.random.default_rng(0)

    def run_rounds(self) -> None:
        observer = self._sites[-1]
        entry = observer.get_entry(observer.get_status()["committed_round"])
        model = safetensors.numpy.load(observer.get_model(entry["round"]))
        while not self.stop_event.wait(_ROUND_PAUSE_SECONDS):
            updates = {site.name: self._train_model(model) for site in self._sites}
            contents = [safetensors.numpy.save(update) for update in updates.values()]
            with self.round_lock, ThreadPoolExecutor(len(contents)) as executor:
                started_at = max(executor.map(submit_update, self._sites, [entry] * len(contents), contents))
                entry = observer.request("GET", f"/v1/rounds/{entry['round'] + 1}?wait=60", timeout_seconds=70)
                self.rounds.append((time.monotonic() - started_at, len(entry["updates"]) / len(contents)))
            model = merge_model(entry, model, [updates[update["member"]] for update in entry["updates"]])
            if hashlib.sha256(safetensors.numpy.save(model)).hexdigest() != entry["model_hash"]:
                raise HarnessError(f"the model of round {entry['round']} is not the merge of its updates")

    def summarize_rounds(self) -> dict:
        """Describe the rounds since the previous call."""
        rounds, self.rounds = self.rounds, []
        seconds, inclusions = zip(*rounds, strict=True)
        commit_seconds = [statistics.median(seconds), max(seconds)]
        return {"round_count": len(rounds), "commit_seconds": commit_seconds, "inclusion": statistics.mean(inclusions)}

    def _train_model(self, model: dict) -> dict:
        return {
            name: values + self._generator.standard_normal(values.shape, np.float32) / 5000
            for name, values in model.items()
        }


def submit_update(site: Site, base_entry: dict, content: bytes) -> float:
    """Return when the successful call started, or -1 if the round closed without it."""

    def try_submission() -> float:
        started_at = time.monotonic()
        try:
            site.put_update(base_entry["round"] + 1, content, base_model_hash=base_entry["model_hash"], sample_count=1)
        except HttpStatusError as error:
            if error.code != "stale_round":
                raise
            return -1
        return started_at

    return wait_until(try_submission, f"{site.name} to take an update", timeout_seconds=3600)


def measure_start(
    site: Site, start_peer: Callable[[], float], goals: dict[str, Callable], timeout_seconds: float
) -> dict:
    """Return the cost from the start of the process until the peer's status satisfies each goal, in order."""
    started_at, results, peak_bytes = start_peer(), {}, 0
    with MemorySampler(lambda: {0: site.process.pid}) as memory:
        for name, is_reached in goals.items():

            def poll_status(is_reached: Callable = is_reached) -> dict | None:
                site.check_process()
                time.sleep(min(1, (time.monotonic() - started_at) / 100))
                return status if is_reached(status := site.get_status()) else None

            status = wait_until(poll_status, f"{name} at {site.name}", timeout_seconds, poll_seconds=0.005)
            peak_bytes = max(peak_bytes, memory.collect_peaks()[0])
            results[name] = {
                "seconds": time.monotonic() - started_at,
                "cpu_seconds": read_cpu_seconds(site.process.pid),
                "received_mb": status["bytes_received"] / 1e6,
                "peak_anonymous_mb": peak_bytes / 1e6,
            }
    return results


def measure_catch_up(cluster: LocalCluster, options: argparse.Namespace, round_count: int) -> dict:
    """Only the last repetition waits for the older entries."""
    site, trainers, cores = cluster.sites[0], Trainers(list(cluster.sites.values())), os.sched_getaffinity(0)
    goals = {
        "newest_model": lambda status: status["state"] == "ready" and status["model_round"] >= round_count,
        "voting": lambda status: status["voting"],
    }

    def start_peer(should_wipe: bool = True) -> float:
        with trainers.round_lock:
            site.wipe() if should_wipe else site.kill()
            started_at = time.monotonic()
            site.start(command=("taskset", "--cpu-list", str(min(cores)), *site.command), wait=False)
        return started_at

    def wait_for_rounds(count: int) -> dict:
        wait_until(lambda: task.result() if task.done() else len(trainers.rounds) >= count, "rounds", timeout_seconds)
        return trainers.summarize_rounds()

    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack:
        stack.callback(trainers.stop_event.set)
        stack.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, cores - {min(cores)} or cores)
        cluster.start_peers(timeout_seconds := options.timeout_seconds)
        measure_start(site, lambda: start_peer(should_wipe=False), goals, timeout_seconds)
        task = executor.submit(trainers.run_rounds)
        wait_for_rounds(2)
        results = {"quiet_rounds": wait_for_rounds(_QUIET_ROUND_COUNT)}
        all_goals = [dict(goals) for _ in range(options.repeats)]
        if not options.observed_rounds:
            all_goals[-1]["all_entries"] = lambda status: status["first_round"] == 0
        results["catch_up"] = [measure_start(site, start_peer, item, timeout_seconds) for item in all_goals]
        results["rounds_during_catch_up"] = wait_for_rounds(options.observed_rounds or 1)
    task.result()
    cluster.stop_peers()
    return results


def measure_command(site: Site, *arguments: object) -> dict:
    """The memory is the sum of the peaks of the command and its worker processes."""
    started_at, times = time.monotonic(), os.times()
    process = psutil.Popen([*site.command, *map(str, arguments)], stdout=subprocess.DEVNULL)

    def get_process_ids() -> dict[int, int]:
        with contextlib.suppress(OSError):
            children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
            return {process_id: process_id for process_id in (process.pid, *map(int, children))}
        return {}

    with MemorySampler(get_process_ids) as memory:
        if exit_code := process.wait():
            raise HarnessError(f"`swarmledger {arguments[0]}` exited with {exit_code}")
        return {
            "seconds": time.monotonic() - started_at,
            "cpu_seconds": sum(os.times()[2:4]) - sum(times[2:4]),
            "peak_anonymous_mb": sum(memory.collect_peaks().values()) / 1e6,
        }


def measure_operations(cluster: LocalCluster, timeout_seconds: float) -> dict:
    """A first start, which has no snapshot, follows an upgrade. It is measured only if no peer has run before."""
    site, results = cluster.sites[0], {}
    model_path, bundle_path = cluster.directory / "model.safetensors", cluster.directory / "bundle.json"

    def start_peer() -> float:
        started_at = time.monotonic()
        site.start(wait=False)
        return started_at

    for name in ("restart",) if site.process else ("first_start", "restart"):
        results |= measure_start(site, start_peer, {name: lambda status: status["model_round"]}, timeout_seconds)
        site.stop()
    for name, arguments in {
        "export": ("export", site.path, "--output", model_path),
        "log": ("log", site.path),
        "log_best": ("log", site.path, "--best", "auc", "--mode", "max"),
        "report": ("report", site.path, "--output", cluster.directory / "report.html"),
        "verify": ("verify", site.path),
        "audit": ("audit", site.path, "--model", model_path, "--output", bundle_path),
        "verify_bundle": ("verify", "--bundle", bundle_path, "--model", model_path),
    }.items():
        results[name] = measure_command(site, *arguments)
    return results | {"bundle_mb": bundle_path.stat().st_size / 1e6}


def measure_lengths(options: argparse.Namespace) -> bool:
    settings = {"close_early": True, "retention.keep_last": 1, "compression": options.compression}
    site_indices = list(range(options.peers if "catch_up" in options.measure else 1))
    for round_count in options.rounds:
        with open_cluster(options.directory, site_indices, None, options.log_directory) as cluster:
            cluster.create_sites(settings, Workload(options.parameters), ["127.0.0.1"], options.base_port, Rendezvous())
            write_ledger([site.path for site in cluster.sites.values()], options.members, round_count)
            ledger_bytes = (cluster.sites[0].data_path / "ledger.sqlite3").stat().st_size
            results = {"rounds": round_count, "members": options.members, "ledger_mb": ledger_bytes / 1e6}
            if "catch_up" in options.measure:
                results |= measure_catch_up(cluster, options, round_count)
            if "operations" in options.measure:
                results |= measure_operations(cluster, options.timeout_seconds)
        print_json(results)
    return True


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.ledger_length", description=__doc__)
    add, parts = parser.add_argument, ["catch_up", "operations"]
    add("--rounds", type=parse_positive_integer, nargs="+", default=[500, 5000, 50_000], help="default: %(default)s")
    add("--members", type=parse_positive_integer, default=40, help="of the generated rounds; default: %(default)s")
    add("--peers", type=int, choices=range(3, 41), default=5, metavar="3..40", help="the members with a process")
    add("--measure", nargs="+", choices=parts, default=parts)
    add("--compression", choices=["lossless", "int8", "int4", "int2"], default="lossless")
    add("--parameters", type=parse_positive_integer, default=5_000_000, help="float32 values of the model")
    add("--repeats", type=parse_positive_integer, default=3, help="wipes per length")
    add("--observed-rounds", type=parse_positive_integer, help="stop after these, instead of waiting for all entries")
    add("--base-port", type=int, default=7000)
    add("--timeout-seconds", type=parse_positive_float, default=3600, help="for each operation")
    add("--directory", type=Path, help="parent of the temporary site directories; default: the system's")
    add("--log-directory", type=Path, help="keep the peers' logs of the last length here")
    options = parser.parse_args()
    if options.observed_rounds and options.measure != ["catch_up"]:
        parser.error("--observed-rounds needs --measure catch_up, because the operations need all entries")
    return options


if __name__ == "__main__":
    run_benchmark(lambda: measure_lengths(parse_options()))
