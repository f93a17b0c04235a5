"""One host's sequence of steps in a run. All hosts move from round to round together.

A step waits for every local site except the victim of a fault, which is awaited again once it has caught up, and
before the next fault.
"""

import collections
import time
from collections.abc import Iterator
from concurrent.futures import Future

import psutil

from benchmarks.churn import ChurnOperator
from benchmarks.cluster import LocalCluster
from benchmarks.pool import DriverPool
from benchmarks.resources import ConnectionCounter, MemorySampler, read_cpu_seconds
from benchmarks.scenario import Scenario
from harness import HarnessError
from harness.rendezvous import Rendezvous

_START_MARGIN_SECONDS = 0.2
_PROCESS_CHECK_INTERVAL_SECONDS = 2


class Controller:
    def __init__(
        self, scenario: Scenario, cluster: LocalCluster, pool: DriverPool, rendezvous: Rendezvous, memory: MemorySampler
    ) -> None:
        self._scenario, self._cluster, self._pool = scenario, cluster, pool
        self._rendezvous, self._memory = rendezvous, memory
        self._round = 0
        self._events: list[dict] = []
        self._newest_rounds: dict[tuple[str, int], int] = collections.defaultdict(lambda: -1)
        self._scheduled_faults: list[dict] = []
        self._active_faults: list[dict] = []
        self._recovering_sites: set[int] = set()
        self._churn_operator = ChurnOperator(scenario, cluster, rendezvous) if scenario.churn else None
        self._approvals: list[Future[dict]] = []
        self._counters: dict[int, dict] = {}
        self._driver_cpu_seconds = 0.0

    def run_rounds(self) -> Iterator[list[dict]]:
        """After each round yield all hosts' new events on host 0, and an empty list elsewhere."""
        self._wait_for_sites("adopted")
        self._finish_round()
        while self._round < self._scenario.rounds:
            self._round += 1
            if self._scenario.is_synchronized or self._round == 1:
                self._measure_usage()
            if self._churn_operator and (approval := self._churn_operator.start_changes(self._round)):
                self._approvals.append(approval)
            if self._scenario.is_synchronized:
                time.sleep(self._scenario.training_seconds)
                start_time = self._rendezvous.agree_on_start_time(_START_MARGIN_SECONDS)
                self._pool.announce_step("start", self._round, start_time)
            self._wait_for_sites("adopted")
            self._rendezvous.wait_for_hosts()
            self._events += self._measure_usage()
            self._undo_faults()
            self._finish_round()
            yield self._gather_events()

    def _finish_round(self) -> None:
        if self._round == self._scenario.rounds or self._scenario.get_fault(self._round + 1):
            self._recovering_sites.clear()
        self._pool.announce_step("finished", self._round)
        self._wait_for_sites("prepared")
        self._rendezvous.measure_clock_offset()

    def _gather_events(self) -> list[dict]:
        for approval in [approval for approval in self._approvals if approval.done()]:
            self._approvals.remove(approval)
            self._events.append(approval.result())
        offset_seconds = self._rendezvous.clock_offset_seconds
        events = [
            {key: value + offset_seconds if key.endswith("_time") else value for key, value in event.items()}
            for event in self._events
        ]
        self._events = []
        return [event for host_events in self._rendezvous.gather_values(events) for event in host_events]

    def _wait_for_sites(self, event_type: str) -> None:
        scenario = self._scenario
        # A host whose only site is recovering waits for nothing, and must still learn that the site has caught up.
        while events := self._pool.receive_events(0):
            for event in events:
                self._handle_event(event)
        now = time.monotonic()
        deadline = now + scenario.timeout_seconds + scenario.spread_seconds + (scenario.interval or 0)
        check_time = now + _PROCESS_CHECK_INTERVAL_SECONDS
        while (sites := self._find_pending_sites(event_type)) or self._has_scheduled_fault():
            wake_time = min([check_time, *(fault["fault_time"] for fault in self._scheduled_faults)])
            for event in self._pool.receive_events(max(0, wake_time - time.monotonic())):
                self._handle_event(event)
            self._inject_due_faults()
            if (now := time.monotonic()) > check_time:
                check_time = now + _PROCESS_CHECK_INTERVAL_SECONDS
                self._cluster.check_processes()
                if sites and now > deadline:
                    details = self._cluster.describe_sites(sites)
                    raise HarnessError(f"timeout in round {self._round}; not {event_type}: {details}")

    def _find_pending_sites(self, event_type: str) -> list[int]:
        absent = self._cluster.failed_sites | self._recovering_sites
        sites = self._cluster.sites
        return [site for site in sites if self._newest_rounds[event_type, site] < self._round and site not in absent]

    def _has_scheduled_fault(self) -> bool:
        return any(fault["round"] <= self._round for fault in self._scheduled_faults)

    def _handle_event(self, event: dict) -> None:
        if event["type"] == "victim":
            self._scheduled_faults.append(event)
            return
        if event["type"] in ("adopted", "prepared") and event["round"] >= self._round:
            self._recovering_sites.discard(event["site"])
        self._newest_rounds[event["type"], event["site"]] = event["round"]
        self._events.append(event)

    def _inject_due_faults(self) -> None:
        for fault in [fault for fault in self._scheduled_faults if fault["fault_time"] <= time.monotonic()]:
            self._scheduled_faults.remove(fault)
            self._cluster.inject_fault(fault["site"], self._scenario.get_fault(fault["round"]).action)
            self._active_faults.append(fault | {"type": "fault", "fault_time": time.monotonic()})

    def _undo_faults(self) -> None:
        for fault in [fault for fault in self._active_faults if fault["round"] <= self._round]:
            self._active_faults.remove(fault)
            self._events.append(fault | {"undo_time": time.monotonic()})
            self._cluster.undo_fault(fault["site"], self._scenario.get_fault(fault["round"]).action)
            self._recovering_sites.add(fault["site"])

    def _measure_usage(self) -> list[dict]:
        """Return the usage since the previous call of each peer that ran throughout, and of the drivers."""
        previous, previous_driver_seconds = self._counters, self._driver_cpu_seconds
        self._driver_cpu_seconds = self._pool.read_cpu_seconds()
        sites = [site for site in self._cluster.sites if site not in self._cluster.failed_sites]
        process_ids = self._cluster.get_process_ids()
        cpu_seconds = {site: read_cpu_seconds(process_ids[site]) for site in sites}
        self._counters = {
            site: {"cpu_seconds": cpu_seconds[site]} | {name: status[name] for name in ("bytes_sent", "bytes_received")}
            for site, status in self._cluster.request_sites(sites).items()
        }
        peak_bytes, connections = self._memory.collect_peaks(), ConnectionCounter()
        driver_seconds = self._driver_cpu_seconds - previous_driver_seconds
        events = [{"type": "host", "round": self._round, "driver_cpu_seconds": driver_seconds}]
        for site in self._counters.keys() & previous.keys():
            memory = psutil.Process(process_ids[site]).memory_full_info()
            events.append(
                {"type": "usage", "site": site, "round": self._round, "peak_anonymous_bytes": peak_bytes[site]}
                | {"pss_bytes": memory.pss, "uss_bytes": memory.uss}
                | {"connections": connections.count_connections(process_ids[site])}
                | {name: value - previous[site][name] for name, value in self._counters[site].items()}
            )
        return events
