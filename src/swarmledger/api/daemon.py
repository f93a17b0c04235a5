"""Runs a site's peers and their HTTP API in the foreground."""

import asyncio
import contextlib
import faulthandler
import logging
import os
import resource
import signal
import sqlite3

import uvloop

from swarmledger.api import consortium
from swarmledger.api.hosting import PeerHost
from swarmledger.api.log_format import configure_logging
from swarmledger.api.process_tuning import start_periodic_collection
from swarmledger.api.server import RouteOverrides
from swarmledger.api.supervisor import StudySupervisor
from swarmledger.errors import RestartRequiredError, SwarmLedgerError
from swarmledger.ledger.members import split_address
from swarmledger.plain_http import check_plain_http_host
from swarmledger.site.backups import record_site_path
from swarmledger.site.config import find_bind_error
from swarmledger.site.directory import Site
from swarmledger.site.permissions import check_restored_permissions
from swarmledger.site.studies import list_study_paths, mark_restored
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.last_vote import is_original_directory
from swarmledger.transport.native_connection import find_fallback_reason

logger = logging.getLogger(__name__)


def run_peer(site: Site, *, is_restored: bool, local_peer_count: int = 1) -> None:
    """Block until SIGTERM or SIGINT. `local_peer_count` peers of the study, this one included, share the disk."""
    configure_logging()
    # A refused write to SQLite's mapped log index raises SIGBUS, which would end the process without any output.
    # A closed stderr raises RuntimeError.
    with contextlib.suppress(OSError, RuntimeError):
        faulthandler.enable(all_threads=False)
    if site.config.is_consortium_study:
        raise SwarmLedgerError(f"one process runs all studies of a site; run `swarmledger run {site.root_path}`")
    site.check_addresses()
    if site.config.api_tls_certificate is None:
        address = site.config.api_listen
        check_plain_http_host(split_address(address)[0], os.environ, f"api_listen = {address!r} in peer.toml")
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
        if site.read_genesis().is_consortium:
            # Each study has its own connection to each member.
            _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
            resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        is_data_copy = not is_original_directory(LocalDisk(site.data_path, read_only=True))
        check_restored_permissions(site, is_restored=is_restored, is_data_copy=is_data_copy)
        for path in list_study_paths(site) if is_restored else ():
            mark_restored(path)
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
    host = PeerHost(site, local_peer_count)
    async with contextlib.AsyncExitStack() as stack:
        endpoint = stack.enter_context(host.api_listener.open_endpoint(site))
        root = await stack.enter_async_context(host.run_peer(site, is_restored=is_restored))
        await stack.enter_context(contextlib.closing(host.dispatcher)).start()
        await asyncio.to_thread(record_site_path, site)
        is_consortium, coroutine_functions = root.peer.history.genesis.is_consortium, []
        application = host.create_application(root, endpoint, consortium.ROUTES if is_consortium else RouteOverrides())
        if is_consortium:
            supervisor = application[consortium.SUPERVISOR] = StudySupervisor(site, host, root.peer)
            await stack.enter_async_context(supervisor.host_studies())
            coroutine_functions.append(supervisor.run)
        await stack.enter_async_context(endpoint.serve_application(application, root.peer.layout.data_size))
        await stack.enter_async_context(host.api_listener.listen())
        round_number = root.peer.history.state.round
        logger.info("%s started at round %d; API on %s", site.config.name, round_number, site.config.api_listen)
        await root.run_until_failure(*(function() for function in coroutine_functions))
