"""The faults of `harness/stalling_faults.py` in a simulation. Each affects one process, so a restart ends it."""

import contextlib
import functools
from collections.abc import Iterator

from harness.stalling_faults import install_stalling_faults
from simulator.loop import get_current_process
from simulator.site import Site


@contextlib.contextmanager
def inject_stalling_fault(kind: str, site: Site) -> Iterator[None]:
    _get_active_faults().append(fault := (kind, site.process))
    yield
    _get_active_faults().remove(fault)


@functools.cache
def _get_active_faults() -> list[tuple[str, object]]:
    """The first call installs the patches. They stay, because each simulation has its own operating system process."""
    faults: list[tuple[str, object]] = []
    install_stalling_faults(lambda kind: (kind, get_current_process()) in faults)
    return faults
