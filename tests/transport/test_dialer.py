"""Which key the dialer expects at an address whose owner has changed."""

import asyncio
import random
import types

import pytest

from swarmledger.transport.dialer import Dialer
from swarmledger.transport.network import RefusalError

FIRST_KEY, SECOND_KEY = b"1" * 32, b"2" * 32


class Site:
    """An outbound-only site. `listeners` has the key at each address, and `addresses` is what its ledger says."""

    def __init__(self, listeners, addresses, seeds):
        self.listeners, self.addresses, self.seeds, self.connected_keys = listeners, addresses, seeds, []
        self.links = types.SimpleNamespace(key=b"0" * 32, by_key={}, on_change=lambda: None)
        self.dialer = Dialer(self, self.links, lambda key: self.addresses.get(key), random.Random(0))

    async def dial(self, address, expected_key, retry_seconds, defer_seconds):
        if (key := self.listeners.get(address)) is None or expected_key not in (None, key):
            raise RefusalError("the peer at this address has another key")
        self.connected_keys.append(key)
        self.links.by_key[key] = types.SimpleNamespace(is_live=True, neighbors=(), needs_replacement=False)
        return key

    async def maintain_links(self):
        for _ in range(10):
            self.dialer.maintain_links((FIRST_KEY, SECOND_KEY), self.seeds, max_retry_seconds=0)
            await asyncio.sleep(0)


@pytest.mark.parametrize("seeds", [(), ("a:1",)])
def test_address_is_dialed_for_its_new_owner_while_the_former_one_is_linked(seeds):
    async def run_scenario():
        site = Site({"a:1": FIRST_KEY}, {FIRST_KEY: "a:1", SECOND_KEY: "b:1"}, seeds)
        site.dialer.maintain_links((FIRST_KEY, SECOND_KEY), seeds, max_retry_seconds=0)
        await asyncio.sleep(0)
        site.listeners, site.addresses = {"a:1": SECOND_KEY}, {FIRST_KEY: "b:1", SECOND_KEY: "a:1"}
        await site.maintain_links()
        assert site.connected_keys == [FIRST_KEY, SECOND_KEY]

    asyncio.run(run_scenario())


@pytest.mark.parametrize("seeds", [(), ("a:1",)])
@pytest.mark.parametrize("key", [FIRST_KEY, SECOND_KEY])
def test_address_of_two_members_is_tried_for_both_and_its_link_is_not_duplicated(key, seeds):
    async def run_scenario():
        site = Site({"a:1": key}, {FIRST_KEY: "a:1", SECOND_KEY: "a:1"}, seeds)
        await site.maintain_links()
        assert site.connected_keys == [key]

    asyncio.run(run_scenario())
