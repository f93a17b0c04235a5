"""The faults of `harness/compute_faults.py` in a simulation. Each affects one process, so a restart ends it."""

import contextlib
import functools
import random
from collections.abc import Iterator
from typing import Any
from unittest import mock

from harness.compute_faults import WRONG_KERNEL_KINDS, ComputeFaults
from simulator.loop import get_current_process
from simulator.site import Site
from swarmledger.round.checks import self_test

_active_faults: list[tuple[str, object]] = []


@contextlib.contextmanager
def inject_compute_fault(kind: str, site: Site) -> Iterator[None]:
    """A bit flip happens at its first opportunity, and a wrong kernel in every call until the end of the block."""
    _install_faults()
    _active_faults.append(fault := (kind, site.process))
    yield
    if fault in _active_faults:
        _active_faults.remove(fault)


def is_fault_pending(kind: str, site: Site) -> bool:
    return (kind, site.process) in _active_faults


def skip_needless_self_tests() -> None:
    """A self-test takes as long as several simulated rounds, and fails only with an injected fault."""
    run_self_test = self_test.run_self_test

    def run_needed_test(*arguments: Any, **options: Any) -> list[str]:
        return run_self_test(*arguments, **options) if _active_faults else []

    mock.patch.object(self_test, "run_self_test", run_needed_test).start()


def _take_fault(kind: str) -> bool:
    try:
        is_active = (fault := (kind, get_current_process())) in _active_faults
    except LookupError:
        # The simulator's own checks decode models outside any process.
        return False
    if is_active and kind not in WRONG_KERNEL_KINDS:
        _active_faults.remove(fault)
    return is_active


@functools.cache
def _install_faults() -> None:
    """The patches stay, because each simulation has its own operating system process."""
    ComputeFaults(_take_fault, random.Random(0)).install_faults()
