"""The site directories of a cluster. They are ordinary ones: a cluster directory has no state of its own."""

import contextlib
import multiprocessing
import random
import shutil
import signal
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import PUBLIC_MODE, SECRET_MODE, open_atomically
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.members import split_address
from swarmledger.site.addresses import join_address, parse_ip_address
from swarmledger.site.config import AUTOMATIC_PORTS, LOOPBACK_HOST, find_bind_error
from swarmledger.site.creation import NewSite, generate_site, write_site
from swarmledger.site.directory import CONFIG_NAME, DATA_NAME, GENESIS_NAME, Site
from swarmledger.site.founding import join_study
from swarmledger.site.model_file import ModelFile, ProgressCallback, ignore_progress
from swarmledger.storage.models import create_layout, get_model_name

_WRITER_PROCESS_COUNT = 8
_COPY_BYTES = 1024 * 1024


def choose_base_port(peer_count: int) -> int:
    """Return the start of a free range. It is random, so that clusters created before any runs rarely overlap."""
    for base_port in random.sample(AUTOMATIC_PORTS[: -2 * peer_count], 100):
        ports = range(base_port, base_port + 2 * peer_count)
        if not any(find_bind_error(join_address(LOOPBACK_HOST, port)) for port in ports):
            return base_port
    raise SwarmLedgerError(f"found no range of {2 * peer_count} free ports; pass --base-port")


def generate_sites(peer_count: int, hosts: Sequence[str], base_port: int) -> list[NewSite]:
    if base_port + 2 * peer_count > 65536:
        raise SwarmLedgerError(f"{peer_count} peers need the ports {base_port} to {base_port + 2 * peer_count - 1}")
    sites = []
    for index in range(peer_count):
        host, port = hosts[index % len(hosts)], base_port + 2 * index
        # A machine often resolves its own name to a loopback address, which the others cannot reach.
        listen_host = host if _is_loopback(host) or parse_ip_address(host) else "0.0.0.0"
        addresses = join_address(host, port), join_address(listen_host, port), join_address(LOOPBACK_HOST, port + 1)
        sites.append(generate_site(f"site-{index:04d}", *addresses))
    return sites


def write_cluster(
    directory: Path,
    new_sites: Sequence[NewSite],
    genesis: Genesis,
    model: ModelFile | None,
    on_progress: ProgressCallback = ignore_progress,
) -> None:
    """Write every site with its own copy of the model, or none of them."""
    if existing_path := min(directory.glob("site-[0-9]*"), default=None):
        raise SwarmLedgerError(f"{existing_path} already exists; a cluster is never overwritten")
    directory.mkdir(parents=True, exist_ok=True)
    required_bytes, free_bytes = len(new_sites) * create_layout(genesis).file_size, shutil.disk_usage(directory).free
    if required_bytes > free_bytes:
        raise SwarmLedgerError(
            f"not enough disk space: the model copies need {required_bytes / 1e9:.1f} GB, "
            f"and {directory} has {free_bytes / 1e9:.1f} GB free"
        )
    paths = [directory / new_site.member.name for new_site in new_sites]
    with contextlib.ExitStack() as rollback:
        for path in paths:
            path.mkdir()
            rollback.callback(shutil.rmtree, path, ignore_errors=True)
        write_site(paths[0], new_sites[0])
        join_study(Site(paths[0]), genesis, model)
        on_progress(1)
        write_sibling = partial(_write_sibling, paths[0], get_model_name(genesis.model_hash))
        # Processes, because threads would contend for the GIL; see journal/cluster-launcher.md.
        process_count = min(len(paths), _WRITER_PROCESS_COUNT)
        context = multiprocessing.get_context("fork")
        ignore_interrupt = partial(signal.signal, signal.SIGINT, signal.SIG_IGN)
        with ProcessPoolExecutor(process_count, context, ignore_interrupt) as executor:
            for _ in executor.map(write_sibling, paths[1:], new_sites[1:]):
                on_progress(1)
        rollback.pop_all()


def find_sites(directory: Path, host: str | None) -> list[Site]:
    """Return the sites below `directory` that run on this machine."""
    sites = [Site(path.parent) for path in sorted(directory.glob(f"*/{CONFIG_NAME}"))]
    if not sites:
        raise SwarmLedgerError(f"{directory} contains no site directory; see `swarmledger cluster init`")
    hosts = sorted({site_host for site in sites if (site_host := _get_host(site))})
    if host is None:
        if len(hosts) > 1 and not all(map(_is_loopback, hosts)):
            raise SwarmLedgerError(f"the sites are on {len(hosts)} hosts; pass --host with one of {', '.join(hosts)}")
        return sites
    if host not in hosts:
        raise SwarmLedgerError(f"no site is on the host {host!r}; the hosts are {', '.join(hosts)}")
    return [site for site in sites if _get_host(site) == host]


def _write_sibling(source_path: Path, model_name: str, path: Path, new_site: NewSite) -> None:
    write_site(path, new_site)
    for name, mode in ((f"{DATA_NAME}/{model_name}", SECRET_MODE), (GENESIS_NAME, PUBLIC_MODE)):
        with (source_path / name).open("rb") as source, open_atomically(path / name, mode) as target:
            shutil.copyfileobj(source, target, _COPY_BYTES)


def _get_host(site: Site) -> str | None:
    return split_address(site.config.address)[0] if site.config.address else None


def _is_loopback(host: str) -> bool:
    ip_address = parse_ip_address(host)
    return ip_address.is_loopback if ip_address else host == "localhost"
