"""Which members cannot deliver chunks to this peer, although small messages pass. This state outlives the round.

A source may hold a request until the chunk exists, so a missing reply proves nothing, and only starts probes. A probe
is a small request, and then one for a chunk of padding that needs several packets and no work.

| Probes of the direct link | State | Effect |
|---|---|---|
| One has failed | Avoided | A relay carries the traffic, if there is one |
| A later one has lost only its chunk | Degraded | The peers warn with `link_degraded` |
| No chunk has arrived on any route since an earlier round | Not serving | See `planning/degraded_members.py` |

The probes continue with exponential backoff, and the first one that succeeds restores the link.

A source whose first probe passes at once is *withholding* if it sent no chunk in a whole round, and the entry blames
it: it drops its update as slow, or has no update of it and takes its weight. A source whose heartbeats paused
during its last wait is not, nor one whose trainer never completed the announced update. A withholding source counts as
not serving until it sends a chunk, restarts, or gets another try after a doubling number of rounds or round intervals.
"""

import asyncio
import dataclasses
import logging
import math
from collections.abc import Awaitable, Container
from typing import NamedTuple, TypeVar

from swarmledger import tuning
from swarmledger.ledger.entry import Entry, ExclusionReason
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.requests import ChunkProbeRequest, ChunkReply, ProbeRequest
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import wait_for_futures
from swarmledger.transfer.chunks import EncodedChunk, pack_chunks
from swarmledger.transport.links import Link
from swarmledger.transport.router import Router
from swarmledger.transport.rpc import ProbeReply, Rpc, RpcError

logger = logging.getLogger(__name__)

ReplyT = TypeVar("ReplyT")

_PAUSE_TIMEOUTS = 2 / tuning.HEARTBEATS_PER_TIMEOUT
assert _PAUSE_TIMEOUTS < tuning.PROBE_REPLY_TIMEOUTS


@dataclasses.dataclass
class _Source:
    request_count: int = 0
    waiting_since: float = math.inf
    """Since when requests have been pending or failing without a chunk."""
    refused_at: float = -math.inf
    has_timer: bool = False
    receiving_since: float = math.inf
    """Since when each review has found its route in the middle of a frame."""


@dataclasses.dataclass
class _Suspicion:
    unserved_round: float
    """The committed round since which no chunk has arrived on any route, or inf."""
    process_id: bytes | None
    started_at: float
    failure_count: int = 0
    is_degraded: bool = False
    next_probe_at: float = -math.inf
    is_probing: bool = False


class _Withholding(NamedTuple):
    process_id: bytes | None
    end_round: int
    ends_at: float
    """No round may commit without the source, so `end_round` alone may never come."""
    round_count: int


def create_probe_reply() -> ProbeReply:
    return ProbeReply(*pack_chunks([EncodedChunk(bytes(tuning.PROBE_CHUNK_BYTES), b"", "")], 0.0))


class LinkHealth:
    """Sends nothing while every source delivers."""

    def __init__(self, history: History, rpc: Rpc, router: Router, context: TaskContext) -> None:
        self._history = history
        self._rpc = rpc
        self._router = router
        self._links = router.links
        self._context = context
        self._sources: dict[Key, _Source] = {}
        self._suspicions: dict[Key, _Suspicion] = {}
        self._slow_until: dict[Key, float] = {}
        self._withholdings: dict[Key, _Withholding] = {}
        self._delivering_keys: set[Key] = set()
        """The sources that have sent a chunk in this round, or were in the middle of one."""
        self._silent_at: dict[Key, float] = {}
        """When not even a heartbeat arrived during a request of this round, unless a later wait had heartbeats."""
        self._probed_processes: dict[Key, bytes | None] = {}
        """The sources that were asked for chunks in this round, and have passed a probe in it or were withholding."""

    @property
    def _reply_seconds(self) -> float:
        return tuning.PROBE_REPLY_TIMEOUTS * self._context.get_timeout_seconds()

    def list_degraded_members(self, *, is_unserved: bool = False) -> tuple[int, ...]:
        """Return the member indices of the degraded links. With `is_unserved`, only those that no relay replaces."""
        state = self._history.state
        keys = [
            key
            for key, item in self._suspicions.items()
            if item.is_degraded and (not is_unserved or item.unserved_round < state.round)
        ]
        indices = [state.members.indices[key] for key in keys if key in state.members]
        return tuple(dict.fromkeys([*indices, *self.list_withholding_members()]))

    def list_withholding_members(self) -> tuple[int, ...]:
        state, indices = self._history.state, []
        for key, withholding in self._withholdings.items():
            link = self._links.by_key.get(key)
            is_active = state.round < withholding.end_round and self._context.get_time() < withholding.ends_at
            if is_active and key in state.members and (link is None or link.process_id == withholding.process_id):
                indices.append(state.members.indices[key])
        return tuple(indices)

    def handle_commit(self, entry: Entry, planned_keys: Container[Key]) -> None:
        """Find the withholding sources. Call after the history has taken `entry`.

        `planned_keys` had a weight in the round's plan. A member on a slow link has none, which is no blame. Neither
        is the weight that a faulty member loses: it sends no chunks because they fail its checks.
        """
        members, state = self._history.get_members(entry.round), self._history.state
        blameless_keys = self._delivering_keys.union(self._silent_at)
        for key, process_id in self._probed_processes.items() if entry.updates else ():
            if key in blameless_keys or key not in members or key not in state.members:
                continue
            reason = dict(entry.excluded).get(members.indices[key])
            # A merged update has reached the other owners, so the fault is at this end.
            if reason in (None, ExclusionReason.OFFLINE, ExclusionReason.CATCHING_UP):
                continue
            is_dropped = reason == ExclusionReason.UPLOAD_TOO_SLOW
            previous = self._withholdings.get(key)
            is_active = previous and previous.process_id == process_id and entry.round <= previous.end_round
            has_lost_weight = key in planned_keys and not entry.owner_weights[state.members.indices[key]]
            has_lost_weight = has_lost_weight and members.indices[key] not in entry.faulty_members
            if not is_active and (is_dropped or has_lost_weight):
                round_count = 2 * previous.round_count if previous else tuning.MIN_WITHHOLDING_ROUND_COUNT
                ends_at = self._context.get_time() + (round_count + 1) * state.settings.round_interval_seconds
                self._withholdings[key] = _Withholding(process_id, entry.round + round_count, ends_at, round_count)
        self._delivering_keys, self._silent_at, self._probed_processes = set(), {}, {}

    def list_slow_keys(self) -> list[Key]:
        """Return the members whose links have recently been busy with one reply from one review to the next."""
        members = self._history.state.members
        return [key for key in self._slow_until if key in members]

    async def track_request(self, key: Key, request: Awaitable[ReplyT]) -> ReplyT:
        """Await a `request` for chunks of the peer `key`."""
        source = self._sources.get(key) or self._sources.setdefault(key, _Source())
        now = self._context.get_time()
        if not self._is_waiting(source):
            source.waiting_since = now
        source.request_count += 1
        if withholding := self._withholdings.get(key):
            self._probed_processes.setdefault(key, withholding.process_id)
        if not source.has_timer:
            self._review_source(key, source)
        try:
            reply = await request
        except RpcError:
            source.refused_at = self._context.get_time()
            raise
        finally:
            source.request_count -= 1
        source.waiting_since, source.refused_at = self._context.get_time(), -math.inf
        self._delivering_keys.add(key)
        if self._withholdings.pop(key, None):
            self._context.on_change()
        if suspicion := self._suspicions.get(key):
            self._record_delivery(suspicion)
        return reply

    def start_probes(self) -> None:
        """Call in each step. A new process is probed at once."""
        for key, suspicion in list(self._suspicions.items()):
            link = self._links.by_key.get(key)
            if suspicion.is_probing:
                continue
            if not self._is_between_members(key):
                self._restore_link(key)
            elif link is not None and link.is_live:
                if link.process_id != suspicion.process_id or self._context.get_time() >= suspicion.next_probe_at:
                    suspicion.is_probing, suspicion.process_id = True, link.process_id
                    self._context.tasks.start_task(self._probe_link(key, link, suspicion))

    def _is_between_members(self, key: Key) -> bool:
        members = self._history.state.members
        return key in members and self._links.key in members

    def _is_waiting(self, source: _Source) -> bool:
        is_retrying = self._context.get_time() < source.refused_at + 2 * tuning.RETRY_SECONDS_RANGE[1]
        return source.request_count > 0 or is_retrying

    def _review_source(self, key: Key, source: _Source) -> None:
        """A slow or silent link is left to the failure detector, because a probe would only add to its queue."""
        source.has_timer = self._is_waiting(source)
        if not source.has_timer:
            source.receiving_since = math.inf
            return
        self._context.tasks.loop.call_later(self._reply_seconds / 4, self._review_source, key, source)
        now, route = self._context.get_time(), self._router.find_route(key)
        is_receiving = route is not None and self._links.is_receiving_from(
            route.connection.remote_key, self._reply_seconds
        )
        source.receiving_since = min(source.receiving_since, now) if is_receiving else math.inf
        if route is not None and now >= max(source.waiting_since, source.receiving_since) + self._reply_seconds / 4:
            self._record_slow_link(route.connection.remote_key)
        link = self._links.by_key.get(key)
        silence_seconds = now - link.connection.last_received_at if link else 0.0
        if silence_seconds > _PAUSE_TIMEOUTS * self._context.get_timeout_seconds():
            self._silent_at[key] = now
        if now < source.waiting_since + self._reply_seconds or key in self._suspicions:
            return
        if link is None or not link.is_live or self._links.is_receiving_from(key, self._reply_seconds):
            return
        if self._is_between_members(key):
            source.waiting_since = self._context.get_time() + self._context.get_timeout_seconds()
            self._suspicions[key] = _Suspicion(self._history.state.round, link.process_id, now)
            self._context.on_change()

    async def _probe_link(self, key: Key, link: Link, suspicion: _Suspicion) -> None:
        route = self._router.find_route(key)
        relays = [route] if route is not None and route is not link else []
        is_delivered, *relayed = await asyncio.gather(*(self._probe_route(key, item) for item in (link, *relays)))
        suspicion.is_probing = False
        is_refused = is_delivered is None and link.is_live and self._links.by_key.get(key) is link
        is_prompt = self._context.get_time() < suspicion.started_at + self._reply_seconds / 2
        if is_delivered and is_prompt and link.opened_at < suspicion.started_at - self._reply_seconds:
            self._probed_processes[key] = link.process_id
            if self._silent_at.get(key, math.inf) < suspicion.started_at - self._context.get_timeout_seconds():
                del self._silent_at[key]
        if is_delivered or (is_refused and not link.is_suspected and not suspicion.failure_count):
            self._restore_link(key)
            return
        if any(relayed):
            self._record_delivery(suspicion)
        elif suspicion.failure_count:
            suspicion.unserved_round = min(suspicion.unserved_round, self._history.state.round)
        # With many members, a new connection's first frames are large, so that the small request stalls too.
        suspicion.is_degraded |= suspicion.failure_count > (0 if is_delivered is False else 2)
        suspicion.failure_count += 1
        self._links.set_avoided(key, is_avoided=True)
        # The second probe follows at once, or on the next connection.
        delay_timeouts = min(2 ** min(suspicion.failure_count - 1, 16) - 1, tuning.MAX_PROBE_DELAY_TIMEOUTS)
        suspicion.next_probe_at = self._context.get_time() + delay_timeouts * self._context.get_timeout_seconds()
        self._context.tasks.loop.call_at(suspicion.next_probe_at, self._context.on_change)
        self._context.on_change()

    async def _probe_route(self, key: Key, link: Link) -> bool | None:
        """Return whether the chunk arrives over `link`, or None if already the small request fails."""
        try:
            await self._rpc.call_on_link(link, key, ProbeRequest(b""), bytes)
        except RpcError:
            return None
        call = self._context.tasks.start_task(self._rpc.call_on_link(link, key, ChunkProbeRequest(), ChunkReply))
        try:
            while not (await wait_for_futures([call], timeout_seconds=self._reply_seconds))[0]:
                if not self._links.is_receiving_from(link.connection.remote_key, self._reply_seconds):
                    return False
                self._record_slow_link(link.connection.remote_key)
            return call.exception() is None
        finally:
            call.cancel()

    def _record_slow_link(self, key: Key) -> None:
        expires_at = self._context.get_time() + tuning.LATE_TIMEOUTS * self._context.get_timeout_seconds()
        self._slow_until[key] = expires_at
        self._delivering_keys.add(key)
        self._links.on_change()

        def expire_record() -> None:
            if self._slow_until.get(key) == expires_at:
                del self._slow_until[key]
                self._links.on_change()

        self._context.tasks.loop.call_at(expires_at, expire_record)

    def _record_delivery(self, suspicion: _Suspicion) -> None:
        if suspicion.unserved_round < math.inf:
            suspicion.unserved_round = math.inf
            self._context.on_change()

    def _restore_link(self, key: Key) -> None:
        members = self._history.state.members
        if self._suspicions.pop(key).is_degraded and key in members:
            logger.info("chunks arrive from %s again", members.get_member(key).name)
        self._links.set_avoided(key, is_avoided=False)
        self._context.on_change()
