"""Keeps a few members' addresses outside data/. Nobody dials an outbound-only site, and the founders may have left."""

import asyncio
import functools
import logging

from swarmledger.errors import SwarmLedgerError
from swarmledger.peer.peer import Peer
from swarmledger.site.directory import Site

logger = logging.getLogger(__name__)

_MAX_SEED_COUNT = 8


async def store_seeds(peer: Peer, site: Site) -> None:
    """Run until cancelled. Only a current ledger replaces the stored addresses."""
    # The genesis leads to a founder only under its own key. Its address may have passed to another.
    founders = {(founder.key, founder.address) for founder in peer.history.genesis.founders}
    quorum, stored_seeds = peer.replica.quorum, site.read_stored_seeds()

    def get_version() -> object:
        return peer.history.state.position

    version = None
    while peer.config.address is None:
        await peer.stepper.wait_until(
            functools.partial(lambda old: quorum.is_current and get_version() != old, version)
        )
        version = get_version()
        addresses = {key: peer.pending.get_address(key) for key in peer.get_neighbors()}
        seeds = [value for key, value in addresses.items() if value and (key, value) not in founders][:_MAX_SEED_COUNT]
        if seeds != stored_seeds:
            try:
                await peer.runtime.run_blocking(functools.partial(site.write_stored_seeds, seeds))
                stored_seeds = seeds
            except SwarmLedgerError as error:
                logger.warning("%s; after a loss of data/, this site may need `join --seed`", error)
    await asyncio.Future()
