"""Checks that this machine can run a set of peers, made before any of them starts."""

import resource
import shutil
from collections.abc import Iterator, Sequence

import psutil

from swarmledger.errors import SwarmLedgerError
from swarmledger.processes import read_memory_limit_bytes
from swarmledger.site.config import find_bind_error
from swarmledger.site.directory import Site
from swarmledger.storage.capacity import estimate_peak_bytes
from swarmledger.storage.models import create_layout

PEER_MEMORY_BYTES = 80_000_000
INCLUDED_MODEL_BYTES = 20_000_000
_THREADS_PER_PEER = 16


def check_resources(sites: Sequence[Site]) -> None:
    """Raise this process's soft limits, which the peers inherit, and name everything that is insufficient."""
    for site in sites:
        with site.lock():
            pass
    genesis = sites[0].read_genesis()
    layout = create_layout(genesis)
    # A peer has two connections to each neighbor, at most 128 neighbors, and models, databases and API clients.
    file_count = 256 + 2 * min(len(genesis.founders), 128)
    shortages = [
        *_check_memory(len(sites), layout.file_size),
        *_check_disk(sites, estimate_peak_bytes(layout, genesis.settings, len(genesis.founders), has_equal_links=True)),
        *_check_ports(sites),
        *_raise_limit(resource.RLIMIT_NOFILE, file_count, "open files per process (ulimit -n)"),
        *_raise_limit(resource.RLIMIT_NPROC, len(sites) * _THREADS_PER_PEER, "threads (ulimit -u)"),
    ]
    if shortages:
        raise SwarmLedgerError(f"cannot start {len(sites)} peers: {'; '.join(shortages)}")


def _check_memory(peer_count: int, model_bytes: int) -> Iterator[str]:
    required_bytes = peer_count * (PEER_MEMORY_BYTES + 2 * max(0, model_bytes - INCLUDED_MODEL_BYTES))
    available_bytes = min(psutil.virtual_memory().available, read_memory_limit_bytes())
    if required_bytes > available_bytes:
        yield f"memory: {required_bytes / 1e9:.1f} GB needed, {available_bytes / 1e9:.1f} GB available"


def _check_disk(sites: Sequence[Site], peak_bytes: int) -> Iterator[str]:
    """A site that stores more than `peak_bytes` may start on a full disk, so that it can vote for less retention."""
    used_byte_counts = (sum(path.lstat().st_size for path in site.data_path.rglob("*")) for site in sites)
    required_bytes = sum(max(0, peak_bytes - used_bytes) for used_bytes in used_byte_counts)
    free_bytes = shutil.disk_usage(sites[0].path).free
    if required_bytes > free_bytes:
        yield f"disk: {required_bytes / 1e9:.1f} GB more needed, {free_bytes / 1e9:.1f} GB free"


def _check_ports(sites: Sequence[Site]) -> Iterator[str]:
    failures = [
        f"{site.config.name} cannot listen on {address} ({reason})"
        for site in sites
        for address in (site.config.listen, site.config.api_listen)
        if address is not None and (reason := find_bind_error(address))
    ]
    if failures:
        yield f"ports: {failures[0]}" + (f", and {len(failures) - 1} more are unavailable" if failures[1:] else "")


def _raise_limit(kind: int, required_count: int, description: str) -> Iterator[str]:
    soft_limit, hard_limit = resource.getrlimit(kind)
    if hard_limit == resource.RLIM_INFINITY:
        if soft_limit != resource.RLIM_INFINITY:
            resource.setrlimit(kind, (max(soft_limit, 4 * required_count), hard_limit))
    elif hard_limit >= required_count:
        resource.setrlimit(kind, (hard_limit, hard_limit))
    else:
        yield f"{description}: {required_count} needed, the hard limit is {hard_limit}"
