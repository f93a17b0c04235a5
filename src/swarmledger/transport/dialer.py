"""Keeps links open to a set of peers, and opens further ones on demand."""

import asyncio
import dataclasses
import random
from collections.abc import Callable, Iterable

from swarmledger.ledger.signing import Key
from swarmledger.transport.links import Links
from swarmledger.transport.network import Network, describe_dial_error

_MAX_CONCURRENT_DIALS = 256
_FIRST_RETRY_SECONDS = 0.1
_STARTING_REQUEST_DELAYS = 8
_MIN_SURPLUS_LINK_AGE_SECONDS = 10.0


@dataclasses.dataclass
class DialState:
    next_attempt_at: float
    attempt_count: int = 0
    task: asyncio.Task[None] | None = None
    error: str | None = None
    remote_key: Key | None = None


class Dialer:
    def __init__(
        self, network: Network, links: Links, get_address: Callable[[Key], str | None], generator: random.Random
    ) -> None:
        self.states: dict[str, DialState] = {}
        """The attempts for each address that is being dialed."""
        self._network = network
        self._links = links
        self._get_address = get_address
        self._generator = generator
        self._requested_keys: dict[Key, None] = {}
        self._request_times: dict[Key, tuple[float, float]] = {}
        self._request_delay_seconds = 0.0
        self._loop = asyncio.get_running_loop()
        self._started_at = self._loop.time()

    @property
    def has_tried_every_address(self) -> bool:
        links = self._links.by_key
        return all(state.error is not None or state.remote_key in links for state in self.states.values())

    def request_link(self, key: Key, is_urgent: bool) -> None:
        """Dial `key` soon. Just after the start, a request that is not urgent must persist for a while first.

        Most routes that are missing then appear by themselves, and a multicast would dial every member.
        """
        now = self._loop.time()
        first_requested_at, _ = self._request_times.get(key, (now, now))
        self._request_times[key] = first_requested_at, now
        is_starting = now - self._started_at < _STARTING_REQUEST_DELAYS * self._request_delay_seconds
        if is_urgent or not is_starting or now - first_requested_at >= self._request_delay_seconds:
            self._requested_keys[key] = None

    def maintain_links(self, keys: Iterable[Key], seeds: Iterable[str], max_retry_seconds: float) -> None:
        now, links = self._loop.time(), self._links.by_key
        targets: dict[str, Key | None] = dict.fromkeys(seeds)
        for key in (*keys, *self._requested_keys):
            if key not in links and key != self._links.key and (address := self._get_address(key)):
                targets.setdefault(address, key)
        requested_keys, self._requested_keys = self._requested_keys, {}
        self._request_delay_seconds = max_retry_seconds
        self._request_times = {
            key: times for key, times in self._request_times.items() if now - times[1] < 2 * max_retry_seconds
        }
        self.states = {
            address: state
            for address, state in self.states.items()
            if address in targets or state.task or (state.error and now < state.next_attempt_at + max_retry_seconds)
        }
        dial_count = sum(state.task is not None for state in self.states.values())
        # Addresses that failed before go last, so that hundreds of dead members cannot crowd out the live ones.
        for address, expected_key in sorted(targets.items(), key=lambda item: self._count_attempts(item[0])):
            if address not in self.states:
                # The higher key waits briefly, because the other end is likely to dial too. A request lasts for
                # one call, so it cannot wait.
                is_neighbor = expected_key is not None and expected_key not in requested_keys
                is_deferred = is_neighbor and self._links.key > (expected_key or b"")
                self.states[address] = DialState(now + is_deferred * self._generator.random() * max_retry_seconds / 4)
            state = self.states[address]
            if state.task or now < state.next_attempt_at or state.remote_key in links:
                continue
            if dial_count < _MAX_CONCURRENT_DIALS:
                dial_count += 1
                state.task = self._loop.create_task(self._dial(address, expected_key, state, max_retry_seconds))
            elif expected_key is not None and expected_key in requested_keys:
                self._requested_keys[expected_key] = None

    def close_surplus_links(self, keys: Iterable[Key]) -> None:
        """Close links that this peer dialed on demand, once a relay can replace them. `keys` are always kept."""
        required_keys, opened_before = set(keys), self._loop.time() - _MIN_SURPLUS_LINK_AGE_SECONDS
        relays = [link for key, link in self._links.by_key.items() if key in required_keys and not link.was_late]
        for key, link in list(self._links.by_key.items()):
            if link.connection.is_outbound and key not in required_keys and link.opened_at < opened_before:
                if any(relay.is_live and key in relay.neighbors for relay in relays):
                    self._links.close_link(link)

    def close(self) -> None:
        for state in self.states.values():
            if state.task:
                state.task.cancel()

    def _count_attempts(self, address: str) -> int:
        return self.states[address].attempt_count if address in self.states else 0

    async def _dial(self, address: str, expected_key: Key | None, state: DialState, max_retry_seconds: float) -> None:
        try:
            state.remote_key = await self._network.dial(address, expected_key)
            # The link exists only after the hello arrives.
            delay_seconds = max_retry_seconds
        except OSError as error:
            state.error = describe_dial_error(error)
            delay_seconds = min(_FIRST_RETRY_SECONDS * 2 ** min(state.attempt_count, 10), max_retry_seconds)
        finally:
            state.task = None
        state.attempt_count += 1
        state.next_attempt_at = self._loop.time() + delay_seconds * self._generator.uniform(0.75, 1.25)
