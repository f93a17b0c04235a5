"""Workload L: how a consortium's studies share each site's link, and what idle and finished studies cost.

| Scenario | Measures |
|---|---|
| `concurrent` | Studies that close at once: the last commit, beside the link's time for the bytes of their updates |
| `mixed` | A small study's commit, alone and while a large one is transferring |
| `idle` | A site's memory and CPU time per study that waits for its trainers, and per finished one |

The first two need root, because each site has a network namespace with a rate limit. Every merged model must be the
mean of the updates within the noise of `int8`. Prints one JSON object per scenario.
"""

import argparse
import contextlib
import json
import statistics
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import safetensors.numpy
import tomlkit

from benchmarks import run_benchmark
from benchmarks.report import print_json
from benchmarks.resources import read_anonymous_bytes, read_cpu_seconds
from harness import HarnessError
from harness.cluster import StudyDirectory, map_in_parallel
from harness.namespaces import PrivateNetwork
from harness.polling import wait_until
from harness.processes import run_command
from harness.site import Site, format_site_name
from swarmledger.api.study_runner import IDLE_SECONDS
from swarmledger.storage.marker import remove_markers
from swarmledger.tuning import PROBE_SECONDS

_COLUMN_COUNT = 1000
_STEP_SCALE = 1e-3
_MAX_STEP_ERROR = 0.1
_TIMEOUT_SECONDS = 900
_ALONE_ROUND_COUNT = 5
_IDLE_SAMPLE_SECONDS = 32


class RoundResult(NamedTuple):
    commit_seconds: float
    merged_count: int
    exclusion_reasons: list[str]


def create_weights(byte_count: float, seed: int) -> np.ndarray:
    return np.random.default_rng(seed).standard_normal(
        (max(1, int(byte_count) // 4 // _COLUMN_COUNT), _COLUMN_COUNT), np.float32
    )


def map_sites(function: Callable[[Site], Any], sites: Sequence[Site]) -> list[Any]:
    """Call `function` for all `sites` at once, each in its namespace."""

    def call_function(site: Site) -> Any:
        if site.namespace:
            site.namespace.enter()
        return function(site)

    with ThreadPoolExecutor(len(sites)) as executor:
        return list(executor.map(call_function, sites))


class Sweep:
    """Studies with one model. The update of site i in round r is `initial + (r + i / n) * step`."""

    def __init__(self, sites: list[Site], name: str, count: int, byte_count: float, **settings: object) -> None:
        self._initial, self._step = create_weights(byte_count, 0), _STEP_SCALE * create_weights(byte_count, 1)
        self._round_number, self._site_count = 0, len(sites)
        self._bodies: dict[str, bytes] = {}
        files = StudyDirectory(sites[0].path.parent / name)
        safetensors.numpy.save_file({"weight": self._initial}, files.model_path)
        table = {"name": name, "close_early": True, "compression": "int8", "retention": {"keep_last": 1}}
        files.study_path.write_text(tomlkit.dumps(table | settings))
        options = "--model", files.model_path, "--sweep", f"training.index={','.join(map(str, range(count)))}", "--json"

        def create_studies(site: Site) -> Any:
            command = *(site.namespace.prefix if site.namespace else ()), *files.command
            return json.loads(
                run_command("study", "create", site.path, files.study_path, *options, command=command).stdout
            )

        # A site that repeats the command approves it, and need not download the model.
        proposal = create_studies(sites[0])
        map_sites(create_studies, sites[1:])
        self.studies = [
            [Site(site.path / "studies" / name, namespace=site.namespace) for site in sites]
            for name in proposal["studies"]
        ]
        self.wait_for_models()
        # The probes of the link continue after the peers are ready.
        time.sleep(PROBE_SECONDS)

    def wait_for_models(self) -> None:
        def has_model(site: Site) -> bool:
            status = site.get_status()
            return status["state"] in ("ready", "finished") and status["model_round"] == self._round_number

        for sites in self.studies:
            map_sites(lambda site: wait_until(lambda: has_model(site), "the model", _TIMEOUT_SECONDS, 0.25), sites)

    def prepare_round(self) -> None:
        self._round_number += 1
        for index, site in enumerate(self.studies[0]):
            factor = np.float32(self._round_number + index / self._site_count)
            self._bodies[site.name] = safetensors.numpy.save({"weight": self._initial + factor * self._step})

    def run_round(self) -> list[RoundResult]:
        """Return each study's time from the submit calls to the first report of its commit."""
        number, all_sites = self._round_number, [site for sites in self.studies for site in sites]
        base_hashes = dict(
            zip(all_sites, map_sites(lambda site: site.get_entry(number - 1)["model_hash"], all_sites), strict=True)
        )
        start_times: list[float] = []
        barrier = threading.Barrier(len(all_sites), lambda: start_times.append(time.monotonic()))

        def submit_update(site: Site) -> RoundResult:
            barrier.wait()
            site.put_update(number, self._bodies[site.name], base_model_hash=base_hashes[site], sample_count=1)
            entry = wait_until(
                lambda: site.request("GET", f"/v1/rounds/{number}?wait=30", None, 60), "the commit", _TIMEOUT_SECONDS
            )
            reasons = [item["reason"] for item in entry["excluded"]]
            return RoundResult(time.monotonic() - start_times[0], len(entry["updates"]), reasons)

        results = map_sites(submit_update, all_sites)
        return [min(results[index : index + self._site_count]) for index in range(0, len(results), self._site_count)]

    def check_round(self) -> None:
        self.wait_for_models()
        number = self._round_number
        for sites in self.studies:
            entries = map_sites(lambda site: site.get_entry(number), sites)
            factor = number + statistics.mean(
                int(item["member"].removeprefix("site-")) for item in entries[0]["updates"]
            ) / len(sites)
            merged = safetensors.numpy.load(map_sites(lambda site: site.get_model(number), sites[-1:])[0])["weight"]
            error = np.std(merged - self._initial - np.float32(factor) * self._step) / np.std(self._step)
            if len({entry["entry_hash"] for entry in entries}) > 1 or error > _MAX_STEP_ERROR:
                raise HarnessError(f"round {number} of {sites[0].path.name} has forked, or has the error {error:.3f}")


@contextlib.contextmanager
def start_consortium(site_count: int, rate_mbit: float | None, base_port: int) -> Iterator[list[Site]]:
    with contextlib.ExitStack() as stack:
        files = StudyDirectory(Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="swarmledger-studies-"))))
        stack.callback(remove_markers, files.directory)
        network = stack.enter_context(PrivateNetwork()) if rate_mbit else None
        namespaces = [network.add_host(rate_mbit) if network else None for _ in range(site_count)]

        def initialize_site(index: int) -> Site:
            name, namespace, port = format_site_name(index), namespaces[index], base_port + 2 * index
            address = f"{namespace.address if namespace else '127.0.0.1'}:{port}"
            files.initialize_site(files.directory / name, name, address, f"127.0.0.1:{port + 1}")
            return Site(files.directory / name, namespace=namespace)

        sites = map_in_parallel(initialize_site, range(site_count))
        files.study_path.write_text('name = "benchmark"\n')
        member_paths = [site.path / "member.json" for site in sites]
        run_command("genesis", files.study_path, *member_paths, "--consortium", "--output", files.genesis_path)
        map_in_parallel(lambda site: run_command("join", site.path, files.genesis_path), sites)
        for site in sites:
            site.start(wait=False)
            stack.callback(site.kill)
        map_sites(lambda site: site.wait_for_state("ready"), sites)
        yield sites


def read_counters(sites: Sequence[Site]) -> np.ndarray:
    """Return each site's CPU time and sent bytes."""
    return np.array(
        map_sites(lambda site: (read_cpu_seconds(site.process.pid), site.get_status()["bytes_sent"]), sites)
    )


def measure_concurrent(sites: list[Site], arguments: argparse.Namespace) -> dict[str, Any]:
    """An `int8` update has 1.02 bytes per parameter. A site sends its update and its merged chunks to the others."""
    byte_count = 20e6 * arguments.scale
    sweep, rounds = Sweep(sites, "fold", arguments.studies or 8, byte_count), []
    cpu_seconds, sent_counts = [], []
    for _ in range(arguments.rounds + 1):
        sweep.prepare_round()
        previous_counters = read_counters(sites)
        rounds.append(sweep.run_round())
        counters = read_counters(sites) - previous_counters
        cpu_seconds.append(float(counters[:, 0].sum()))
        sent_counts.append(float(counters[:, 1].max()))
        sweep.check_round()
    sent_bytes = len(sweep.studies) * 2 * 1.02 * byte_count / 4 * (len(sites) - 1) / len(sites)
    link_seconds = 8 * sent_bytes / (1e6 * arguments.rate_mbit * arguments.scale)
    last_seconds = [max(results).commit_seconds for results in rounds]
    return {
        "link_seconds": link_seconds,
        "max_sent_ratio": [count / sent_bytes for count in sent_counts],
        "peer_cpu_seconds": cpu_seconds,
        "first_commit_seconds": [min(results).commit_seconds for results in rounds],
        "last_commit_seconds": last_seconds,
        "inclusion": statistics.mean(result.merged_count / len(sites) for results in rounds for result in results),
        "exclusions": [reason for results in rounds for result in results for reason in result.exclusion_reasons],
        "median_ratio": statistics.median(last_seconds[1:]) / link_seconds,
    }


def measure_mixed(sites: list[Site], arguments: argparse.Namespace) -> dict[str, Any]:
    small, large = (
        Sweep(sites, "small", 1, 5e6 * arguments.scale),
        Sweep(sites, "large", 1, arguments.large_megabytes * 1e6 * arguments.scale),
    )

    def run_small_round() -> RoundResult:
        small.prepare_round()
        (result,) = small.run_round()
        small.check_round()
        return result

    alone, shared, large_results = [run_small_round() for _ in range(_ALONE_ROUND_COUNT + 1)][1:], [], []
    with ThreadPoolExecutor(1) as executor:
        for _ in range(arguments.rounds):
            large.prepare_round()
            future = executor.submit(large.run_round)
            time.sleep(1)
            while not future.done():
                result = run_small_round()
                shared += [] if future.done() else [result]
            large_results += future.result()
            large.check_round()
    alone_seconds, shared_seconds = ([result.commit_seconds for result in results] for results in (alone, shared))
    return {
        "alone_seconds": statistics.median(alone_seconds),
        "shared_seconds": statistics.median(shared_seconds),
        "max_shared_seconds": max(shared_seconds),
        "shared_round_count": len(shared),
        "large_seconds": [result.commit_seconds for result in large_results],
        "inclusion": statistics.mean(result.merged_count / len(sites) for result in (*alone, *shared, *large_results)),
        "max_ratio": max(shared_seconds) / statistics.median(alone_seconds),
        "median_ratio": statistics.median(shared_seconds) / statistics.median(alone_seconds),
    }


def measure_idle(sites: list[Site], arguments: argparse.Namespace) -> dict[str, Any]:
    study_count, process_id = arguments.studies or 100, sites[-1].process.pid

    def sample_cost() -> np.ndarray:
        cpu_seconds = read_cpu_seconds(process_id)
        time.sleep(_IDLE_SAMPLE_SECONDS)
        return np.array(
            [
                read_anonymous_bytes(process_id) / 1e6,
                1e3 * (read_cpu_seconds(process_id) - cpu_seconds) / _IDLE_SAMPLE_SECONDS,
            ]
        )

    base_cost = sample_cost()
    sweep = Sweep(sites, "idle", study_count, 1e5 * arguments.scale, max_rounds=1)
    # A study sleeps after two failure timeouts without a change.
    time.sleep(_IDLE_SAMPLE_SECONDS)
    costs = {"idle": sample_cost()}
    sweep.prepare_round()
    sweep.run_round()
    sweep.check_round()
    paths = [site.path / "suspended.json" for study_sites in sweep.studies for site in study_sites]
    wait_until(lambda: all(path.exists() for path in paths), "the suspension", _TIMEOUT_SECONDS + IDLE_SECONDS, 1)
    costs["finished"] = sample_cost()
    return {
        f"{state}_{unit}": float(value)
        for state, cost in costs.items()
        for unit, value in zip(
            ("megabytes", "cpu_milliseconds_per_second"), (cost - base_cost) / study_count, strict=True
        )
    }


SCENARIOS = {"concurrent": measure_concurrent, "mixed": measure_mixed, "idle": measure_idle}


def run_scenarios() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=list(SCENARIOS))
    parser.add_argument("--sites", type=int, default=16)
    parser.add_argument("--studies", type=int, help="Default: 8, or 100 for `idle`.")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--rate-mbit", type=float, default=100)
    parser.add_argument("--large-megabytes", type=float, default=400)
    parser.add_argument(
        "--scale", type=float, default=1, help="Multiplies the rate and all sizes, for a small machine."
    )
    parser.add_argument("--base-port", type=int, default=20000)
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        rate_mbit = None if name == "idle" else arguments.rate_mbit * arguments.scale
        with start_consortium(arguments.sites, rate_mbit, arguments.base_port) as sites:
            print_json({"scenario": name, **SCENARIOS[name](sites, arguments)})
    return True


if __name__ == "__main__":
    run_benchmark(run_scenarios)
