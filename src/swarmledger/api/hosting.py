"""Runs the peer of one site directory behind the two ports of its process."""

import asyncio
import contextlib
import threading
from collections.abc import AsyncIterator, Coroutine, Sequence
from typing import Any, NamedTuple

from aiohttp import web

from swarmledger.api import code, handover
from swarmledger.api.listener import ApiListener, StudyEndpoint
from swarmledger.api.process_tuning import tune_process
from swarmledger.api.server import RouteOverrides, create_application
from swarmledger.api.stored_seeds import store_seeds
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.signing import Signer
from swarmledger.peer.config import PeerConfig
from swarmledger.peer.peer import Peer
from swarmledger.runtime.tasks import run_until_first
from swarmledger.runtime.threads import ThreadRuntime
from swarmledger.site.directory import Site
from swarmledger.storage.data_directory import StoredState, open_data_directory
from swarmledger.storage.disk import LocalDisk
from swarmledger.transfer.sharing import SharedLink
from swarmledger.transport.dispatch import ConnectionDispatcher
from swarmledger.transport.tls import TlsNetwork

_WATCH_INTERVAL_SECONDS = 2


class HostedPeer(NamedTuple):
    peer: Peer
    site: Site
    disk: LocalDisk
    inodes: list[int]

    async def run_until_failure(self, *coroutines: Coroutine[Any, Any, object]) -> None:
        """Raise the error that stops the peer, or return once one of `coroutines` has returned."""
        peer = self.peer
        await run_until_first(
            peer.wait_for_failure(), self._watch_data_directory(), store_seeds(peer, self.site), *coroutines
        )

    async def _watch_data_directory(self) -> None:
        """Raise once the data directory is gone, because writes to the open database would still succeed.

        One thread polls, because handing each poll to a worker would wake the event loop twice.
        """
        loop, stop_event, is_replaced = asyncio.get_running_loop(), threading.Event(), asyncio.Event()

        def poll_inodes() -> None:
            while not stop_event.wait(_WATCH_INTERVAL_SECONDS):
                # The loop may have closed while a frozen volume blocked the poll.
                with contextlib.suppress(OSError, RuntimeError):
                    if self.disk.read_inodes() != self.inodes:
                        loop.call_soon_threadsafe(is_replaced.set)

        threading.Thread(target=poll_inodes, name="directory-watch", daemon=True).start()
        try:
            await is_replaced.wait()
        finally:
            stop_event.set()
        raise SwarmLedgerError(
            f"{self.site.data_path} or a part of it was deleted or replaced while the peer was running; start the "
            "peer again to recover"
        )


class PeerHost:
    """What the peers of one process share. `local_peer_count` processes, this one included, share the disk."""

    def __init__(self, site: Site, local_peer_count: int) -> None:
        self._site = site
        self.local_peer_count = local_peer_count
        self._private_key = site.read_private_key()
        network = TlsNetwork(self._private_key, site.config.resolve_listen_address(), site.config.get_proxy())
        self.dispatcher = ConnectionDispatcher(network)
        self.api_listener = ApiListener(site)
        self._max_model_bytes = 0
        self._shared_link = SharedLink()

    @contextlib.asynccontextmanager
    async def run_peer(
        self, site: Site, *, is_restored: bool, disk: LocalDisk | None = None, seeds: Sequence[str] | None = None
    ) -> AsyncIterator[HostedPeer]:
        """Each peer has its own threads, so that a study whose disk hangs blocks no other."""
        local_config = self._site.config
        config = PeerConfig(
            local_config.name,
            self._private_key,
            local_config.address,
            (*(local_config.seeds if seeds is None else seeds), *site.read_stored_seeds()),
            is_restored,
            local_config.require_secure_aggregation,
            local_config.require_min_updates or 1,
        )
        runtime = ThreadRuntime()
        disk = disk or LocalDisk(
            site.data_path, local_peer_count=self.local_peer_count, vote_witness_path=site.resolve_vote_witness()
        )
        async with contextlib.AsyncExitStack() as stack:

            def open_directory() -> tuple[Genesis, StoredState]:
                genesis, key = site.read_genesis(), Signer(config.private_key, b"").key
                stored = open_data_directory(disk, genesis, key, runtime.create_token, is_restored=is_restored)
                databases.callback(stored.database.close)
                return genesis, stored

            # The threads end before the database closes.
            databases = stack.enter_context(contextlib.ExitStack())
            stack.push_async_callback(asyncio.to_thread, runtime.close)
            genesis, stored = await runtime.run_blocking(open_directory)
            network = self.dispatcher.create_network(hash_value(genesis))
            peer = Peer(config, genesis, runtime, disk, network, stored, self._shared_link)
            runtime.add_compute_threads(peer.layout.data_size)
            self._max_model_bytes = max(self._max_model_bytes, peer.layout.data_size)
            tune_process(self._max_model_bytes)
            hosted = HostedPeer(peer, site, disk, disk.read_inodes())
            async with peer.run():
                yield hosted

    def create_application(
        self, hosted: HostedPeer, endpoint: StudyEndpoint, overrides: RouteOverrides
    ) -> web.Application:
        limiter = self.api_listener.limiter
        application = create_application(hosted.peer, limiter, overrides)
        application[handover.CHANNELS] = handover.ChannelTable(hosted.peer, hosted.site.path)
        application[code.APPROVAL_READER] = approval_reader = code.ApprovalReader(hosted.peer, hosted.site)
        application.cleanup_ctx.append(approval_reader.follow_approvals)
        application.on_shutdown.append(_close_channels)
        return application


async def _close_channels(application: web.Application) -> None:
    application[handover.CHANNELS].close()
