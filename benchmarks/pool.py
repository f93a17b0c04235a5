"""The processes that run a host's site drivers, one per core at most. They exit when their pipe closes."""

import contextlib
import functools
import multiprocessing
import os
import subprocess
import sys
import threading
import traceback
from collections.abc import Iterator
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Self

from benchmarks.cluster import LocalCluster
from benchmarks.driver import Schedule, SharedVariants, SiteDriver
from benchmarks.resources import read_cpu_seconds
from benchmarks.scenario import Scenario
from harness import HarnessError
from harness.namespaces import Namespace
from harness.site import format_site_name


class DriverPool:
    def __init__(self, scenario: Scenario, cluster: LocalCluster) -> None:
        context = multiprocessing.get_context("spawn")
        sites = [(index, site.path, site.namespace) for index, site in cluster.sites.items()]
        process_count = min(len(sites), len(os.sched_getaffinity(0)))
        self._pipes, self._processes = [], []
        for index in range(process_count):
            pipe, child_pipe = context.Pipe()
            arguments = (child_pipe, scenario, sites[index::process_count])
            process = context.Process(target=_run_drivers, args=arguments, daemon=True)
            with _prefer_client_of(scenario.program):
                process.start()
            child_pipe.close()
            self._pipes.append(pipe)
            self._processes.append(process)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        for process, pipe in zip(self._processes, self._pipes, strict=True):
            process.kill()
            process.join()
            pipe.close()

    def announce_step(self, step: str, round_number: int, step_time: float | None = None) -> None:
        for pipe in self._pipes:
            pipe.send(((step, round_number), step_time))

    def receive_events(self, timeout_seconds: float) -> list[dict]:
        try:
            events = [pipe.recv() for pipe in wait(self._pipes, timeout_seconds)]
        except (EOFError, ConnectionError):
            raise HarnessError("a driver process exited unexpectedly") from None
        for event in events:
            if event["type"] == "error":
                raise HarnessError(f"the driver of {format_site_name(event['site'])} failed:\n{event['traceback']}")
        return events

    def read_cpu_seconds(self) -> float:
        return sum(read_cpu_seconds(process.pid) for process in self._processes)


@contextlib.contextmanager
def _prefer_client_of(program: Path | None) -> Iterator[None]:
    """Make spawned processes, which inherit `sys.path`, import `swarmledger` from the installation of `program`."""
    directories = [] if program is None else [_find_package_directory(program)]
    sys.path[:0] = directories
    try:
        yield
    finally:
        del sys.path[: len(directories)]


@functools.cache
def _find_package_directory(program: Path) -> str:
    command = [program.with_name("python"), "-c", "import swarmledger; print(swarmledger.__file__)"]
    return str(Path(subprocess.check_output(command, text=True).strip()).parents[1])


def _run_drivers(pipe: Connection, scenario: Scenario, sites: list[tuple]) -> None:
    schedule, variants, send_lock = Schedule(), SharedVariants(), threading.Lock()

    def send_event(event: dict) -> None:
        with send_lock:
            pipe.send(event)

    def run_site(site_index: int, site_directory: Path, namespace: Namespace | None) -> None:
        try:
            if namespace:
                namespace.enter()
            SiteDriver(scenario, site_index, site_directory, schedule, variants, send_event).run_rounds()
        except Exception:
            send_event({"type": "error", "site": site_index, "traceback": traceback.format_exc()})

    for site in sites:
        threading.Thread(target=run_site, args=site, daemon=True).start()
    try:
        while True:
            schedule.set_value(*pipe.recv())
    except (EOFError, KeyboardInterrupt):
        pass
