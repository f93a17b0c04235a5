"""The set-up of child processes. This module must not import NumPy: BLAS reads its thread count on load."""

import ctypes
import os
import signal
import sys
import threading
import time

SINGLE_THREAD_ENVIRONMENT = dict.fromkeys(
    ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "VECLIB_MAXIMUM_THREADS"), "1"
)
_PARENT_POLL_SECONDS = 0.2
_PR_SET_PDEATHSIG = 1


def get_core_count() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def set_parent_death_signal(signal_number: int) -> None:
    """Make Linux send `signal_number` when the parent exits. This needs no thread, and stays in effect after exec."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal_number))


def terminate_with_parent(parent_pid: int) -> None:
    """Send SIGTERM to this process once `parent_pid` has exited, which it cannot do itself after SIGKILL."""

    def watch_parent() -> None:
        while os.getppid() == parent_pid:
            time.sleep(_PARENT_POLL_SECONDS)
        os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=watch_parent, daemon=True).start()
