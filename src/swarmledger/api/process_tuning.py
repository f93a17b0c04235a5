"""Process-wide settings that suit a peer's pattern of short-lived megabyte buffers. See journal/data-path.md."""

import asyncio
import ctypes
import gc
import time

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_MMAP_THRESHOLD_BYTES = 32 * 1024 * 1024
_YOUNG_COLLECTION_THRESHOLD = 10_000
_FULL_COLLECTION_INTERVAL_SECONDS = 30
_MAX_COLLECTION_CPU_FRACTION = 1 / 20


def tune_process(model_size: int) -> None:
    """Make glibc reuse freed buffers, which it would otherwise return to the kernel and fault in again."""
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(_M_MMAP_THRESHOLD, _MMAP_THRESHOLD_BYTES)
        set_option(_M_TRIM_THRESHOLD, min(model_size // 4, 256 * 1024 * 1024) + 1024 * 1024)
        set_option(_M_ARENA_MAX, 1)
    gc.set_threshold(_YOUNG_COLLECTION_THRESHOLD)


def start_periodic_collection() -> None:
    """CPython collects by object count, and so never frees a few cycles that hold large buffers or deleted files.

    Libraries create such cycles from tracebacks, so the peer cannot avoid them (journal/round-session.md).
    Freezing the imported modules keeps each collection short. Many idle studies make it long and create no garbage, so
    it also waits until the process has done other work.
    """
    loop = asyncio.get_running_loop()

    def collect_garbage(due_cpu_seconds: float = 0.0) -> None:
        if (cpu_seconds := time.process_time()) >= due_cpu_seconds:
            first_seconds = time.thread_time()
            gc.collect()
            due_cpu_seconds = cpu_seconds + (time.thread_time() - first_seconds) / _MAX_COLLECTION_CPU_FRACTION
        loop.call_later(_FULL_COLLECTION_INTERVAL_SECONDS, collect_garbage, due_cpu_seconds)

    gc.freeze()
    collect_garbage()
