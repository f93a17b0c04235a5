"""Measure the CPU time and the memory of peers that wait for their trainers. Takes the options of `close_round`.

python -m benchmarks.idle_peers --peers 60
"""

import statistics
import time

import psutil

from benchmarks import run_benchmark
from benchmarks.cluster import open_cluster
from benchmarks.report import print_json
from benchmarks.resources import read_cpu_seconds
from benchmarks.scenario import Scenario, parse_scenario
from harness.rendezvous import Rendezvous

_SETTLING_SECONDS = 15
_MEASURED_SECONDS = 30


def measure_idle_peers(scenario: Scenario) -> bool:
    """Return whether every peer still has a leader at the end."""
    sites = scenario.local_sites
    with (
        Rendezvous(scenario.hosts, scenario.host_index, scenario.base_port - 1, scenario.timeout_seconds) as rendezvous,
        open_cluster(scenario.directory, sites, None, scenario.log_directory, scenario.program) as cluster,
    ):
        cluster.create_sites(scenario.study_settings, scenario.workload, scenario.hosts, scenario.base_port, rendezvous)
        cluster.start_peers(scenario.timeout_seconds)
        process_ids = list(cluster.get_process_ids().values())
        time.sleep(_SETTLING_SECONDS)
        start_samples = [(read_cpu_seconds(process_id), time.monotonic()) for process_id in process_ids]
        time.sleep(_MEASURED_SECONDS)
        rates = [
            1000 * (read_cpu_seconds(process_id) - cpu_seconds) / (time.monotonic() - started_at)
            for process_id, (cpu_seconds, started_at) in zip(process_ids, start_samples, strict=True)
        ]
        megabytes = [psutil.Process(process_id).memory_full_info().pss / 1e6 for process_id in process_ids]
        figures = {"mean_cpu_ms_per_second": statistics.mean(rates), "max_cpu_ms_per_second": max(rates)}
        print_json({"peers": scenario.peers, **figures, "median_pss_mb": statistics.median(megabytes)})
        statuses = cluster.request_sites(sites)
        return len(statuses) == len(sites) and all(status["leader"] for status in statuses.values())


if __name__ == "__main__":
    run_benchmark(lambda: measure_idle_peers(parse_scenario(__doc__)))
