"""Runs one peer and its HTTP API in the foreground."""

import asyncio
import contextlib
import logging
import signal
import sqlite3
import threading

import uvloop

from swarmledger.api.log_format import configure_logging
from swarmledger.api.process_tuning import start_periodic_collection, tune_process
from swarmledger.api.server import serve_api
from swarmledger.api.stored_seeds import store_seeds
from swarmledger.errors import RestartRequiredError, SwarmLedgerError
from swarmledger.peer.peer import Peer, PeerConfig
from swarmledger.runtime.tasks import run_until_first
from swarmledger.runtime.threads import ThreadRuntime
from swarmledger.site.config import find_bind_error
from swarmledger.site.directory import Site
from swarmledger.storage.disk import LocalDisk
from swarmledger.transport.native_connection import find_fallback_reason
from swarmledger.transport.tls import TlsNetwork

logger = logging.getLogger(__name__)

_WATCH_INTERVAL_SECONDS = 2


def run_peer(site: Site, *, is_restored: bool, local_peer_count: int = 1) -> None:
    """Block until SIGTERM or SIGINT. `local_peer_count` peers of the study, this one included, share the disk."""
    configure_logging()
    site.check_addresses()
    if reason := find_fallback_reason():
        logger.info("TLS records are processed in Python, which slows links above 500 Mbit/s: %s", reason)
    with site.lock():
        if cause := find_bind_error(site.config.api_listen):
            raise SwarmLedgerError(f"cannot listen on {site.config.api_listen} (api_listen in peer.toml): {cause}")
        try:
            site.update_member_key()
        except SwarmLedgerError as error:
            logger.warning("cannot make member.json match identity.key: %s", error)
        site.sync_files()
        uvloop.run(_run_until_signal(site, is_restored, local_peer_count))


async def _run_until_signal(site: Site, is_restored: bool, local_peer_count: int) -> None:
    start_periodic_collection()
    task = asyncio.create_task(_run_with_recovery(site, is_restored, local_peer_count))
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, lambda: task.cancelling() or task.cancel())
    with contextlib.suppress(asyncio.CancelledError):
        await task
    logger.info("stopped")


async def _run_with_recovery(site: Site, is_restored: bool, local_peer_count: int) -> None:
    while True:
        try:
            await _run_once(site, is_restored, local_peer_count)
        except RestartRequiredError as error:
            logger.error("%s; restarting the peer to recover", error)
            is_restored = False
            await asyncio.sleep(1)
        except sqlite3.OperationalError as error:
            raise SwarmLedgerError(f"cannot use the database in {site.data_path}: {error}") from error


async def _run_once(site: Site, is_restored: bool, local_peer_count: int) -> None:
    config = PeerConfig(
        site.config.name,
        site.read_private_key(),
        site.config.address,
        (*site.config.seeds, *site.read_stored_seeds()),
        is_restored,
        site.config.require_secure_aggregation,
        site.config.require_min_updates or 1,
    )
    genesis, runtime = site.read_genesis(), ThreadRuntime()
    network = TlsNetwork(config.private_key, site.config.resolve_listen_address(), site.config.get_proxy())
    disk = LocalDisk(site.data_path, local_peer_count=local_peer_count)
    peer = Peer(config, genesis, runtime, disk, network)
    inodes = disk.read_inodes()
    tune_process(peer.layout.data_size)
    with contextlib.closing(peer.database), contextlib.closing(runtime):
        async with peer.run(), serve_api(peer, site):
            logger.info(
                "%s started at round %d; API on %s", config.name, peer.history.state.round, site.config.api_listen
            )
            await run_until_first(
                peer.wait_for_failure(), _watch_data_directory(site, disk, inodes), store_seeds(peer, site)
            )


async def _watch_data_directory(site: Site, disk: LocalDisk, inodes: list[int]) -> None:
    """Raise once the data directory is gone, because writes to the open database would still succeed.

    One thread polls, because handing each poll to a worker would wake the event loop twice.
    """
    stop_event = threading.Event()

    def poll_inodes() -> None:
        while not stop_event.wait(_WATCH_INTERVAL_SECONDS):
            with contextlib.suppress(OSError):
                if disk.read_inodes() != inodes:
                    raise SwarmLedgerError(
                        f"{site.data_path} or a part of it was deleted or replaced while the peer was running; start "
                        "the peer again to recover"
                    )

    try:
        await asyncio.to_thread(poll_inodes)
    finally:
        stop_event.set()
