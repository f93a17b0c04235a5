"""The set-up of child processes. This module must not import NumPy: BLAS reads its thread count on load."""

import contextlib
import ctypes
import os
import platform
import signal
import struct
import sys
import threading
import time
import weakref
from pathlib import Path
from typing import Protocol

SINGLE_THREAD_ENVIRONMENT = dict.fromkeys(
    ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "VECLIB_MAXIMUM_THREADS"), "1"
)
_PARENT_POLL_SECONDS = 0.2
_PR_SET_PDEATHSIG = 1
_SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}
# struct sched_attr: size, policy, flags, nice, priority, runtime, deadline and period.
_SCHED_ATTR = struct.Struct("IIQiIQQQ")


class _Closable(Protocol):
    def close(self) -> object: ...


_UNINHERITED_RESOURCES = weakref.WeakSet[_Closable]()


def close_after_fork(resource: _Closable) -> None:
    """Close each forked child's copy of `resource`, so that its connection ends with this process.

    A DataLoader's worker is such a child, and may outlive the trainer. `close` must only close descriptors.
    """
    _UNINHERITED_RESOURCES.add(resource)


def _close_inherited_resources() -> None:
    for resource in _UNINHERITED_RESOURCES:
        resource.close()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_inherited_resources)


def get_core_count() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def read_memory_limit_bytes(root: Path = Path("/")) -> int:
    """Return the machine's memory, or the lowest limit of this process's cgroup and its ancestors, in cgroup v1 or v2.

    A container may mount its own cgroup as the top of the hierarchy, so that the listed path is missing.
    """
    limits = [os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")]
    try:
        lines = os.fsdecode((root / "proc/self/cgroup").read_bytes()).splitlines()
    except OSError:
        lines = []
    for line in lines:
        controllers, _, name = line.partition(":")[2].partition(":")
        if controllers and "memory" not in controllers.split(","):
            continue
        file_name = "memory.limit_in_bytes" if controllers else "memory.max"
        for path in (cgroup_path := Path(name.lstrip("/")), *cgroup_path.parents):
            # The file is missing, or says "max", without a limit.
            with contextlib.suppress(OSError, ValueError):
                limits.append(int((root / "sys/fs/cgroup" / controllers / path / file_name).read_text()))
    return min(limits)


def set_parent_death_signal(signal_number: int) -> None:
    """Make Linux send `signal_number` when the parent exits. This needs no thread, and stays in effect after exec."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal_number))


def set_batch_scheduling(slice_seconds: float) -> None:
    """Make Linux run this thread and its later ones without preempting others, for up to `slice_seconds` at a time.

    Kernels before 6.12 ignore the slice. A failure costs only speed.
    """
    if sys.platform == "linux" and (number := _SCHED_SETATTR_NUMBERS.get(platform.machine())):
        attributes = _SCHED_ATTR.pack(
            _SCHED_ATTR.size, os.SCHED_BATCH, 0, os.nice(0), 0, round(slice_seconds * 1e9), 0, 0
        )
        ctypes.CDLL(None).syscall(ctypes.c_long(number), ctypes.c_long(0), attributes, ctypes.c_long(0))


def terminate_with_parent(parent_pid: int) -> None:
    """Send SIGTERM to this process once `parent_pid` has exited, which it cannot do itself after SIGKILL."""

    def watch_parent() -> None:
        while os.getppid() == parent_pid:
            time.sleep(_PARENT_POLL_SECONDS)
        os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=watch_parent, daemon=True).start()
