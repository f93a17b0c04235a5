"""The state, memory, CPU time and connections of processes, from /proc.

Anonymous memory is sampled, so a peak shorter than the sampling interval can be missed. It counts pages that forked
peers share once per peer; PSS divides those among the peers, and USS omits them.
"""

import contextlib
import os
import threading
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Self

import psutil

_MIN_SAMPLING_INTERVAL_SECONDS = 0.05
_SAMPLING_SECONDS_PER_PROCESS = 0.001
_STAT_BLOCK_BYTES = 512
_TCP_ESTABLISHED = "01"


class MemorySampler:
    """Tracks the peak anonymous memory of the processes that `get_process_ids` returns at each sample."""

    def __init__(self, get_process_ids: Callable[[], Mapping[int, int]]) -> None:
        self._get_process_ids = get_process_ids
        self._peak_bytes: dict[int, int] = {}
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stop_event.set()
        self._thread.join()

    def collect_peaks(self) -> dict[int, int]:
        """Return each process's peak in bytes since the previous call, plus the shared memory that it holds now."""
        self._sample_processes()
        peaks, self._peak_bytes = self._peak_bytes, {}
        for key, process_id in self._get_process_ids().items():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, KeyError):
                peaks[key] += read_shared_memory_bytes(process_id)
        return peaks

    def _sample_until_stopped(self) -> None:
        process_count = len(self._get_process_ids())
        interval_seconds = max(_MIN_SAMPLING_INTERVAL_SECONDS, _SAMPLING_SECONDS_PER_PROCESS * process_count)
        while not self._stop_event.wait(interval_seconds):
            self._sample_processes()

    def _sample_processes(self) -> None:
        for key, process_id in self._get_process_ids().items():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                self._peak_bytes[key] = max(self._peak_bytes.get(key, 0), read_anonymous_bytes(process_id))


def read_anonymous_bytes(process_id: int) -> int:
    _, resident_pages, shared_pages, *_ = Path(f"/proc/{process_id}/statm").read_bytes().split()
    return (int(resident_pages) - int(shared_pages)) * os.sysconf("SC_PAGE_SIZE")


def read_shared_memory_bytes(process_id: int) -> int:
    """Return the allocated size of the process's memory files, which its RSS omits unless it maps them."""
    byte_counts = {}
    for descriptor in os.scandir(f"/proc/{process_id}/fd"):
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(descriptor).startswith("/memfd:"):
                status = descriptor.stat()
                byte_counts[status.st_ino] = status.st_blocks * _STAT_BLOCK_BYTES
    return sum(byte_counts.values())


def is_running(process: psutil.Process) -> bool:
    """A process whose main thread is a zombie holds its ports and locks until its other threads have exited."""
    if isinstance(process, psutil.Popen):
        return process.poll() is None
    try:
        return process.is_running() and (process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1)
    except psutil.NoSuchProcess:
        return False


def read_cpu_seconds(process_id: int) -> float:
    times = psutil.Process(process_id).cpu_times()
    return times.user + times.system


class ConnectionCounter:
    """Reads each namespace's TCP table once. psutil reads it once per process, which is quadratic in the peer count."""

    def __init__(self) -> None:
        self._sockets_by_namespace: dict[str, set[str]] = {}

    def count_connections(self, process_id: int) -> int:
        directory = Path(f"/proc/{process_id}")
        namespace = os.readlink(directory / "ns/net")
        if namespace not in self._sockets_by_namespace:
            rows = map(str.split, (directory / "net/tcp").read_text().splitlines()[1:])
            self._sockets_by_namespace[namespace] = {f"socket:[{row[9]}]" for row in rows if row[3] == _TCP_ESTABLISHED}
        count = 0
        for descriptor in os.scandir(directory / "fd"):
            with contextlib.suppress(FileNotFoundError):
                count += os.readlink(descriptor) in self._sockets_by_namespace[namespace]
        return count
