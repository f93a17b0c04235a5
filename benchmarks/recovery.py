"""Measure how many rounds a site needs to become current after an outage of its slow link. Requires root.

python -m benchmarks.recovery --outages 10 --queue-ms 300

Each slow host runs one peer of every study, so the studies compete for its link. All slow hosts fail together. When
they return, some of the other peers are killed or paused. The exit code is 1 if a recovery misses promise 5.
"""

import argparse
import bisect
import collections
import contextlib
import logging
import math
import multiprocessing
import random
import statistics
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks import run_benchmark
from benchmarks.cluster import LocalCluster, open_cluster
from benchmarks.report import print_json
from benchmarks.workload import Workload
from harness.namespaces import Namespace, PrivateNetwork
from harness.rendezvous import Rendezvous
from harness.site import Site
from harness.wide_area_link import LinkConditions, open_link
from swarmledger import Client
from swarmledger.errors import SwarmLedgerError

_MAX_ROUND_COUNT = 3
_POLL_SECONDS = 0.1
_OBSERVER_COUNT = 2
_STUDY_SETTINGS = [
    {"compression": "int8"},
    {"compression": "lossless"},
    {"compression": "int2"},
    {"secure_aggregation": True},
]


class Observation(NamedTuple):
    time: float
    committed_round: int
    model_round: int


class Outage(NamedTuple):
    """The times are relative to the start of the measurement. The recovery is observed until `judged_at`."""

    started_at: float
    ended_at: float
    judged_at: float


class Schedule:
    """Shared by the forked processes of the links and the studies."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        generator = random.Random(arguments.seed)
        self.outages: list[Outage] = []
        for _ in range(arguments.outages):
            started_at = self.outages[-1].judged_at if self.outages else 3 * arguments.interval
            ended_at = started_at + generator.uniform(2, 7) * arguments.interval
            self.outages.append(Outage(started_at, ended_at, ended_at + 6 * arguments.interval))
        self._start_time = multiprocessing.RawValue("d", math.inf)
        self._barrier = multiprocessing.Barrier(arguments.studies, self._set_start_time)

    def wait_for_studies(self) -> None:
        self._barrier.wait()

    def get_time(self) -> float:
        return time.monotonic() - self._start_time.value

    def sleep_until(self, end_time: float) -> None:
        time.sleep(max(0.0, end_time - self.get_time()))

    def is_connected(self) -> bool:
        now = self.get_time()
        return not any(outage.started_at <= now < outage.ended_at for outage in self.outages)

    def _set_start_time(self) -> None:
        self._start_time.value = time.monotonic()


def run_trainer(site: Site, workload: Workload, site_index: int) -> None:
    values = workload.allocate_values()
    with Client(site.path) as client:
        for task in client.iter_tasks():
            workload.fill_variant(task.weights, task.round, site_index, values)
            time.sleep(random.uniform(0, task.seconds_left / 2))
            task.submit(workload.view_tensors(values), 100)


def observe_site(site: Site, schedule: Schedule, observations: list[Observation]) -> None:
    while True:
        with contextlib.suppress(SwarmLedgerError):
            status = site.get_status()
            model_round = -1 if status["model_round"] is None else status["model_round"]
            observations.append(Observation(schedule.get_time(), status["committed_round"], model_round))
        time.sleep(_POLL_SECONDS)


def start_thread(site: Site, function: Callable[..., None], *arguments: object) -> None:
    def run_in_namespace() -> None:
        site.namespace.enter()
        function(site, *arguments)

    threading.Thread(target=run_in_namespace, daemon=True).start()


def inject_faults(cluster: LocalCluster, schedule: Schedule, outage: Outage, arguments: argparse.Namespace) -> None:
    """Wipe the slow sites if that is the outage's kind, and fail other members during the first download."""
    slow_sites = [cluster.sites[index] for index in range(arguments.slow_hosts)] if arguments.wipe else []
    schedule.sleep_until(outage.started_at)
    for site in slow_sites:
        site.wipe()
    schedule.sleep_until(outage.ended_at)
    for site in slow_sites:
        site.start(wait=False)
    candidates = range(arguments.slow_hosts + _OBSERVER_COUNT, arguments.peers)
    faults = [(index, random.choice(["kill", "pause"])) for index in random.sample(candidates, arguments.failed_peers)]
    for fault in faults:
        time.sleep(random.uniform(0, arguments.interval / len(faults)))
        cluster.inject_fault(*fault)
    schedule.sleep_until(outage.ended_at + 3 * arguments.interval)
    for fault in faults:
        cluster.undo_fault(*fault)


def describe_recovery(observations: list[Observation], commit_times: list[float], outage: Outage) -> dict:
    """Count as the history checker does: until the site holds a model while its round is the latest."""

    def get_latest_round(at_time: float) -> int:
        return bisect.bisect_right(commit_times, at_time) - 1

    observations = [item for item in observations if outage.ended_at <= item.time <= outage.judged_at]
    start_time = observations[0].time if observations else outage.ended_at
    start_round = get_latest_round(start_time)
    ledger_time = next((item.time for item in observations if item.committed_round >= start_round), outage.judged_at)
    current_times = (item.time for item in observations if item.model_round >= get_latest_round(item.time))
    current_time = next(current_times, None)
    end_time = current_time or outage.judged_at
    return {
        "start_round": start_round,
        "rounds": get_latest_round(end_time) - start_round + (current_time is None),
        "seconds": end_time - start_time,
        "ledger_seconds": ledger_time - start_time,
        "is_current": current_time is not None,
    }


def list_commit_times(observations: list[list[Observation]]) -> list[float]:
    """Return the time of the first report of each round."""
    commit_times: list[float] = []
    for item in sorted(item for site_observations in observations for item in site_observations):
        commit_times += [item.time] * (item.committed_round + 1 - len(commit_times))
    return commit_times


def run_study(
    study_index: int,
    namespaces: list[Namespace],
    schedule: Schedule,
    arguments: argparse.Namespace,
    results: multiprocessing.SimpleQueue,
) -> None:
    logging.disable()
    workload = Workload(arguments.parameters, seed=study_index)
    settings = _STUDY_SETTINGS[study_index % len(_STUDY_SETTINGS)]
    settings |= {"round_interval_seconds": arguments.interval, "retention.keep_last": 6}
    log_directory = arguments.log_directory and arguments.log_directory / f"study-{study_index}"
    indices = list(range(arguments.peers))
    with open_cluster(arguments.directory, indices, None, log_directory, arguments.program, namespaces) as cluster:
        cluster.create_sites(settings, workload, [""], 10000 + 2 * arguments.peers * study_index, Rendezvous())
        cluster.start_peers(timeout_seconds=120)
        for index, site in cluster.sites.items():
            start_thread(site, run_trainer, workload, index)
        schedule.wait_for_studies()
        observations: list[list[Observation]] = [[] for _ in range(arguments.slow_hosts + _OBSERVER_COUNT)]
        for index, site_observations in enumerate(observations):
            start_thread(cluster.sites[index], observe_site, schedule, site_observations)
        for outage_index, outage in enumerate(schedule.outages):
            inject_faults(cluster, schedule, outage, arguments)
            schedule.sleep_until(outage.judged_at)
            commit_times = list_commit_times(observations)
            wall_time = time.time() - (schedule.get_time() - outage.ended_at)
            for index in range(arguments.slow_hosts):
                recovery = describe_recovery(observations[index], commit_times, outage)
                results.put({"outage": outage_index, "time": wall_time, "study": study_index, "site": index} | recovery)


def measure_recoveries(arguments: argparse.Namespace) -> bool:
    conditions = LinkConditions(
        arguments.link_mbit, arguments.queue_ms / 1e3, arguments.round_trip_ms / 1e3, arguments.loss, arguments.mtu
    )
    schedule = Schedule(arguments)
    results = multiprocessing.SimpleQueue()
    recoveries = []
    with PrivateNetwork() as network:
        core = network.add_host()
        slow_hosts = [network.add_host() for _ in range(arguments.slow_hosts)]
        core.run_tool("sysctl", "net.ipv4.ip_forward=1")
        for index, host in enumerate(slow_hosts):
            network.enter_context(open_link(core, host, f"wan{index}", conditions, schedule.is_connected))
            for other in slow_hosts:
                if other is not host:
                    host.run_tool("ip", "route", "add", other.address, "dev", f"wan{index}", "src", host.address)
        namespaces = slow_hosts + [core] * (arguments.peers - len(slow_hosts))
        studies = [
            multiprocessing.Process(target=run_study, args=(index, namespaces, schedule, arguments, results))
            for index in range(arguments.studies)
        ]
        for study in studies:
            study.start()
            network.callback(study.join)
            network.callback(study.terminate)
        while not any(study.exitcode for study in studies):
            if not results.empty():
                recoveries.append(results.get())
                print_json(recoveries[-1])
            elif all(study.exitcode == 0 for study in studies):
                return print_summary(recoveries)
            else:
                time.sleep(_POLL_SECONDS)
    return False


def print_summary(recoveries: list[dict]) -> bool:
    """Return whether every recovery kept promise 5."""
    round_counts = collections.Counter(sorted(recovery["rounds"] for recovery in recoveries))
    seconds = [recovery["seconds"] for recovery in recoveries]
    figures = {"median": statistics.median(seconds), "p90": float(np.quantile(seconds, 0.9)), "max": max(seconds)}
    print_json({"recoveries": len(recoveries), "recoveries_by_rounds": round_counts, "seconds": figures})
    return max(round_counts) <= _MAX_ROUND_COUNT and all(recovery["is_current"] for recovery in recoveries)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--studies", type=int, default=5)
    parser.add_argument("--peers", type=int, default=20, help="members of each study")
    parser.add_argument("--slow-hosts", type=int, default=4)
    parser.add_argument("--failed-peers", type=int, default=3, help="other members that fail during each recovery")
    parser.add_argument("--outages", type=int, default=5)
    parser.add_argument("--wipe", action="store_true", help="the slow sites also lose their data in each outage")
    parser.add_argument("--parameters", type=int, default=50_000)
    parser.add_argument("--interval", type=float, default=3)
    parser.add_argument("--link-mbit", type=float, default=8)
    parser.add_argument("--queue-ms", type=float, default=100)
    parser.add_argument("--round-trip-ms", type=float, default=90)
    parser.add_argument("--loss", type=float, default=0.002, help="fraction of the packets, in each direction")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--seed", type=int, default=0, help="fixes the lengths of the outages")
    parser.add_argument("--program", type=Path, help="another installation's `swarmledger`")
    parser.add_argument("--directory", type=Path, help="parent of the temporary site directories")
    parser.add_argument("--log-directory", type=Path, help="keeps the peers' logs")
    return parser.parse_args()


if __name__ == "__main__":
    run_benchmark(lambda: measure_recoveries(parse_arguments()))
