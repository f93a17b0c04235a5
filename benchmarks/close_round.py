"""Start a cluster, close rounds through the public API, check the results and print the figures.

Host 0 prints one JSON object per line: each round, and last the summary, which has [median, worst] for each kind of
round. The exit code is 1 if a check fails. Peers inherit the environment.

  python -m benchmarks.close_round --peers 40 --link-mbit 100 --spread-seconds 10
  python -m benchmarks.close_round --interval 8 --stragglers 0.1 --rounds 20 --fault 7:kill:leader
  python -m benchmarks.close_round --parameters 200000000 --hosts a,b,c --host-index 0    # once on each host
"""

import contextlib
import os
import sys
import time

from benchmarks import run_benchmark
from benchmarks.activity import ActivitySampler
from benchmarks.cluster import open_cluster
from benchmarks.controller import Controller
from benchmarks.pool import DriverPool
from benchmarks.report import Report, compute_floor, print_json
from benchmarks.resources import MemorySampler
from benchmarks.scenario import Scenario, parse_scenario
from harness.rendezvous import Rendezvous

_PROGRESS_FIELDS = ("round", "kind", "commit_seconds", "last_adoption_seconds", "inclusion")


def run_scenario(scenario: Scenario) -> bool:
    """Return whether the checks passed. Only host 0 checks."""
    if scenario.sample_activity:
        os.environ["SWARMLEDGER_LOG_LEVEL"] = "DEBUG"
    with contextlib.ExitStack() as stack:
        step_seconds = scenario.timeout_seconds + scenario.spread_seconds + (scenario.interval or 0)
        rendezvous = Rendezvous(scenario.hosts, scenario.host_index, scenario.base_port - 1, step_seconds + 30)
        stack.enter_context(rendezvous)
        rates_mbit = scenario.link_mbit if len(scenario.hosts) == 1 else None
        cluster = stack.enter_context(
            open_cluster(scenario.directory, scenario.local_sites, rates_mbit, scenario.log_directory, scenario.program)
        )
        cluster.create_sites(scenario.study_settings, scenario.workload, scenario.hosts, scenario.base_port, rendezvous)
        cluster.start_spares(scenario.local_spares, scenario.hosts[scenario.host_index], scenario.base_port)
        rendezvous.wait_for_hosts()
        start_time = time.monotonic()
        cluster.start_peers(scenario.timeout_seconds)
        rendezvous.wait_for_hosts()
        startup_seconds = time.monotonic() - start_time

        pool = stack.enter_context(DriverPool(scenario, cluster))
        memory = stack.enter_context(MemorySampler(cluster.get_process_ids))
        report = Report(scenario, cluster.model_size)
        if scenario.sample_activity:
            stack.enter_context(ActivitySampler(cluster.get_process_ids, scenario.log_directory))
            if rendezvous.is_root:
                stack.callback(report.write_timeline, scenario.log_directory / "timeline.json")
        _record_rounds(Controller(scenario, cluster, pool, rendezvous, memory), report)
        rendezvous.wait_for_hosts()
        return not rendezvous.is_root or _print_summary(scenario, report, cluster.model_size, startup_seconds)


def _record_rounds(controller: Controller, report: Report) -> None:
    """Print the rounds at the end, when the victims' recoveries are known, and also if a later round fails."""
    try:
        for events in controller.run_rounds():
            if events:
                report.add_round(events)
                description = report.describe_round(report.round_count)
                print_json({name: description.get(name) for name in _PROGRESS_FIELDS}, sys.stderr)
    finally:
        for description in report.describe_rounds():
            print_json(description)


def _print_summary(scenario: Scenario, report: Report, model_size: int, startup_seconds: float) -> bool:
    checks = report.check_results()
    setup = {"peers": scenario.peers, "hosts": len(scenario.hosts), "model_bytes": model_size}
    setup |= {"compression": scenario.compression, "secure_aggregation": scenario.secure_aggregation}
    floor = compute_floor(model_size, scenario.link_mbit)
    summary = report.summarize_run()
    print_json({**setup, "startup_seconds": startup_seconds, "floor_seconds": floor, **summary, "checks": checks})
    return checks["passed"]


if __name__ == "__main__":
    run_benchmark(lambda: run_scenario(parse_scenario(__doc__)))
