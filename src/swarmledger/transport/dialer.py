"""Keeps links open to a set of peers, and opens further ones on demand.

Both ends of a link between neighbors dial, and the lower key's connection wins (`links.py`). So the higher key defers
its dial, and cancels it once the other's has arrived. A second handshake would cost bytes when a repaired link is
busiest, and would fail the calls on the first connection.
"""

import asyncio
import dataclasses
import math
import random
from collections.abc import Callable, Collection, Iterable

from swarmledger import tuning
from swarmledger.ledger.signing import Key
from swarmledger.transport.links import Links
from swarmledger.transport.network import Network, RefusalError, describe_error


@dataclasses.dataclass
class DialState:
    next_attempt_at: float
    remote_key: Key | None
    attempt_count: int = 0
    task: asyncio.Task[None] | None = None
    error: str | None = None
    is_refused: bool = False
    """Whether `error` describes a `RefusalError`."""


class Dialer:
    """Runs at most one dial for each address, and at most `MAX_PENDING_CONNECTIONS` in all."""

    def __init__(
        self, network: Network, links: Links, get_address: Callable[[Key], str | None], generator: random.Random
    ) -> None:
        self.states: dict[str, DialState] = {}
        """The attempts for each address that is being dialed."""
        self.next_dial_at = -math.inf
        """Until then `maintain_links` starts no dial, unless `Links.on_change` is called."""
        self.on_connection_refused: Callable[[Key], None] = lambda key: None
        """Called when no process listens at the address of a key."""
        self._network = network
        self._links = links
        self._get_address = get_address
        self._generator = generator
        self._neighbor_keys: Collection[Key] = ()
        self._requested_keys: dict[Key, None] = {}
        self._request_times: dict[Key, tuple[float, float]] = {}
        self._request_delay_seconds = 0.0
        self._loop = asyncio.get_running_loop()
        self._isolated_at = self._loop.time()

    @property
    def has_tried_every_address(self) -> bool:
        links = self._links.by_key
        return all(state.error is not None or state.remote_key in links for state in self.states.values())

    def request_link(self, key: Key, is_urgent: bool) -> None:
        """Dial `key` soon. Just after a start, a pause or an outage, a request that is not urgent must persist first.

        Most routes that are missing then appear by themselves, and a multicast would dial every member.
        """
        now = self._loop.time()
        first_requested_at, _ = self._request_times.get(key, (now, now))
        self._request_times[key] = first_requested_at, now
        is_connecting = now - self._isolated_at < 2 * tuning.STALL_TIMEOUTS * self._request_delay_seconds
        if is_urgent or not is_connecting or now - first_requested_at >= self._request_delay_seconds:
            self._requested_keys[key] = None
            if key not in self._neighbor_keys:
                self._links.on_change()

    def maintain_links(self, keys: Collection[Key], seeds: Iterable[str], max_retry_seconds: float) -> None:
        """Dial the missing links and those that need a replacement. `max_retry_seconds` is half a failure timeout."""
        now = self._loop.time()
        self._neighbor_keys = keys
        # With few neighbors, their failure is as likely as this peer's own outage, and there are few members to dial.
        relay_count = sum(link.is_live and self._links.key in link.neighbors for link in self._links.by_key.values())
        if 1 + relay_count < len(keys) // 4:
            self._isolated_at = now
        if len(self._links.by_key) > 2 * len(keys):
            self.close_surplus_links(keys)
        usable_keys = {key for key, link in self._links.by_key.items() if not link.needs_replacement}
        targets: dict[str, Key | None] = dict.fromkeys(seeds)
        missing_keys: dict[str, list[Key]] = {}
        for key in dict.fromkeys((*keys, *self._requested_keys, *self._links.by_key)):
            if key not in usable_keys and key != self._links.key and (address := self._get_address(key)):
                missing_keys.setdefault(address, []).append(key)
        # A member may have moved to the address of another one, so the attempts expect each of them in turn.
        expected_keys = {
            address: items[self._count_attempts(address) % len(items)] for address, items in missing_keys.items()
        }
        targets |= {address: key for address, key in expected_keys.items() if address not in targets}
        requested_keys, self._requested_keys = self._requested_keys, {}
        self._request_delay_seconds = max_retry_seconds
        self._request_times = {
            key: times for key, times in self._request_times.items() if now - times[1] < 2 * max_retry_seconds
        }
        for address, state in self.states.items():
            remote_key = state.remote_key
            is_linked = remote_key in usable_keys and address not in expected_keys
            if state.task and remote_key is not None and is_linked and self._is_deferring(remote_key):
                if not self._links.by_key[remote_key].connection.is_outbound:
                    state.task.cancel()
                    state.task = None
        self.states = {
            address: state
            for address, state in self.states.items()
            if address in targets or state.task or (state.error and now < state.next_attempt_at + max_retry_seconds)
        }
        dial_count = sum(state.task is not None for state in self.states.values())
        self.next_dial_at = math.inf
        # Addresses that failed before go last, so that hundreds of dead members cannot crowd out the live ones.
        for address, expected_key in sorted(targets.items(), key=lambda item: self._count_attempts(item[0])):
            if address not in self.states:
                # A request lasts for one call, so it cannot wait.
                is_deferred = self._is_deferring(expected_key) and expected_key not in requested_keys
                delay_seconds = is_deferred * self._generator.random() * max_retry_seconds / 4
                self.states[address] = DialState(now + delay_seconds, expected_key)
            state = self.states[address]
            if state.remote_key in usable_keys:
                # Accepting any key could duplicate the link to the last owner of the address.
                expected_key = expected_keys.get(address)
            if state.task or (expected_key is None and state.remote_key in usable_keys):
                continue
            if now < state.next_attempt_at:
                self.next_dial_at = min(self.next_dial_at, state.next_attempt_at)
            elif dial_count < tuning.MAX_PENDING_CONNECTIONS:
                dial_count += 1
                state.task = self._loop.create_task(self._dial(address, expected_key, state, max_retry_seconds))
            elif expected_key is not None and expected_key in requested_keys:
                self._requested_keys[expected_key] = None

    def close_surplus_links(self, keys: Iterable[Key]) -> None:
        """Close links that this peer dialed on demand, once a relay can replace them. `keys` are always kept."""
        required_keys, opened_before = set(keys), self._loop.time() - tuning.HANDSHAKE_TIMEOUT_SECONDS / 2
        relays = [link for key, link in self._links.by_key.items() if key in required_keys and not link.was_late]
        for key, link in list(self._links.by_key.items()):
            if link.connection.is_outbound and key not in required_keys and link.opened_at < opened_before:
                # A peer with so many links was late because of them, and not because of a slow network.
                is_slow = link.was_late and len(link.neighbors) <= 2 * len(required_keys)
                if not is_slow and any(relay.is_live and key in relay.neighbors for relay in relays):
                    self._links.close_link(link)

    def close(self) -> None:
        for state in self.states.values():
            if state.task:
                state.task.cancel()

    def _is_deferring(self, key: Key | None) -> bool:
        own_key = self._links.key
        return key is not None and key < own_key and key in self._neighbor_keys and bool(self._get_address(own_key))

    def _count_attempts(self, address: str) -> int:
        return self.states[address].attempt_count if address in self.states else 0

    async def _dial(self, address: str, expected_key: Key | None, state: DialState, max_retry_seconds: float) -> None:
        started_at = self._loop.time()
        retry_seconds = max_retry_seconds / 4
        # The other end's next SYN takes up to `retry_seconds`, and its handshake gets twice that.
        defer_seconds = 3 * retry_seconds if self._is_deferring(expected_key) else 0.0
        try:
            state.remote_key = await self._network.dial(address, expected_key, retry_seconds, defer_seconds)
            # The link exists only after the hello arrives.
            started_at, delay_seconds, state.is_refused = self._loop.time(), max_retry_seconds, False
        except OSError as error:
            state.error, state.is_refused = describe_error(error), isinstance(error, RefusalError)
            if expected_key is not None and isinstance(error, ConnectionRefusedError):
                self.on_connection_refused(expected_key)
            delay_seconds = min(tuning.MIN_REDIAL_SECONDS * 2 ** min(state.attempt_count, 10), max_retry_seconds)
        finally:
            state.task = None
            self._links.on_change()
        state.attempt_count += 1
        state.next_attempt_at = max(started_at + delay_seconds * self._generator.uniform(0.75, 1.25), self._loop.time())
