"""Samples how busy each site's link, cores and disk are. `time_table` reads the samples."""

import contextlib
import json
import os
import threading
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple, Self

import psutil

from harness.site import format_site_name

_SAMPLING_INTERVAL_SECONDS = 0.5


class Sample(NamedTuple):
    """The means of the interval that ends at `unix_time`. The last four are those of the whole machine."""

    unix_time: float
    sent_bytes_per_second: float
    received_bytes_per_second: float
    peer_cores: float
    busiest_thread_fraction: float
    """The most that one of the peer's threads ran or waited for a core."""
    cpu_fraction: float
    stolen_cpu_fraction: float
    disk_fraction: float


class _Counters(NamedTuple):
    unix_time: float
    sent_bytes: int
    received_bytes: int
    thread_nanoseconds: dict[str, tuple[int, int]]
    """How long each thread has run, and has waited for a core."""
    cpu_seconds: float
    stolen_seconds: float
    disk_seconds: dict[str, float]


class ActivitySampler:
    """Appends one JSON line per sample to SITE.activity in `output_directory`."""

    def __init__(self, get_process_ids: Callable[[], Mapping[int, int]], output_directory: Path) -> None:
        self._get_process_ids, self._output_directory = get_process_ids, output_directory
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stop_event.set()
        self._thread.join()

    def _sample_until_stopped(self) -> None:
        previous: dict[int, _Counters] = {}
        while not self._stop_event.wait(_SAMPLING_INTERVAL_SECONDS):
            for site, process_id in self._get_process_ids().items():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    counters = _read_counters(process_id)
                    if site in previous:
                        with (self._output_directory / f"{format_site_name(site)}.activity").open("a") as file:
                            print(json.dumps(_compute_sample(previous[site], counters)), file=file)
                    previous[site] = counters


def read_samples(path: Path) -> list[Sample]:
    return [Sample(*json.loads(line)) for line in path.read_text().splitlines()]


def _read_counters(process_id: int) -> _Counters:
    """A tunnel's bytes also pass the interface below it, so only the interface that has received the most counts."""
    directory = Path(f"/proc/{process_id}")
    rows = [line.replace(":", " ").split() for line in (directory / "net/dev").read_text().splitlines()[2:]]
    received_bytes, sent_bytes = max(((int(row[1]), int(row[9])) for row in rows if row[0] != "lo"), default=(0, 0))
    threads = {path.name: (path / "schedstat").read_text().split() for path in (directory / "task").iterdir()}
    cpu = psutil.cpu_times()
    return _Counters(
        time.time(),
        sent_bytes,
        received_bytes,
        {name: (int(fields[0]), int(fields[1])) for name, fields in threads.items()},
        cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
        cpu.steal,
        {name: disk.busy_time / 1000 for name, disk in psutil.disk_io_counters(perdisk=True).items()},
    )


def _compute_sample(first: _Counters, last: _Counters) -> Sample:
    seconds = last.unix_time - first.unix_time
    threads = [
        [(end - start) / 1e9 for start, end in zip(first.thread_nanoseconds.get(name, (0, 0)), values, strict=True)]
        for name, values in last.thread_nanoseconds.items()
    ]
    amounts = (
        last.sent_bytes - first.sent_bytes,
        last.received_bytes - first.received_bytes,
        sum(running for running, _ in threads),
        max(map(sum, threads), default=0),
        (last.cpu_seconds - first.cpu_seconds) / os.cpu_count(),
        (last.stolen_seconds - first.stolen_seconds) / os.cpu_count(),
        max((value - first.disk_seconds.get(name, value) for name, value in last.disk_seconds.items()), default=0),
    )
    return Sample(round(last.unix_time, 3), *(round(amount / seconds, 3) for amount in amounts))
