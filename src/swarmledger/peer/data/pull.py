"""The scheduler of chunk requests. Receivers pull, interleaved over all sources, under one window of bytes in flight.

A request that takes much longer than the window allows is overdue. It no longer counts against the window, its
source gets fewer requests, and another holder may be asked for the same chunk. So a slow or stalled source delays
only its own chunks. A request covers several chunks if the link is fast enough that the processor is the limit.
"""

import asyncio
import collections
import dataclasses
import heapq
import math
from collections.abc import Awaitable, Callable, Iterable, Mapping

from swarmledger.ledger.signing import Key
from swarmledger.peer.context import Context
from swarmledger.peer.data.link_rate import LinkRate
from swarmledger.transport.rpc import RpcError

MAX_REQUEST_BYTES = 1024 * 1024
_REQUEST_SECONDS = 0.01
_MAX_UNMEASURED_WINDOW_BYTES = 8 * 1024 * 1024
_MIN_WINDOW_BYTES = 1024 * 1024
_MAX_WINDOW_BYTES = 64 * 1024 * 1024
_MIN_WINDOW_REQUESTS = 4
# The window counts decoded bytes, of which delta coding sends about two thirds.
_WINDOW_GAIN = 3.0
_PROCESSING_DELAY_SECONDS = 0.02
_MIN_SOURCE_LIMIT = 2
_MAX_DUPLICATES = 4
_TIMER_SECONDS = 0.1
_RECENT_SECONDS = 0.25
_BUSY_FRACTION = 0.5
_MAX_RETRY_SECONDS = 1.0


@dataclasses.dataclass(slots=True)
class _Source:
    """`priority` is random, so that receivers do not all start with the same source."""

    priority: float
    limit: int = _MIN_SOURCE_LIMIT
    in_flight_count: int = 0
    overdue_count: int = 0
    failure_count: int = 0
    retry_at: float = 0.0


@dataclasses.dataclass(slots=True, eq=False)
class _Request:
    pull: "Pull"
    source: Key
    items: list[int]
    started_at: float
    is_duplicate: bool
    is_overdue: bool = False
    task: asyncio.Task[None] | None = None


class Pull:
    """A set of items to fetch. Each has an assigned source or none, and a holder can serve any of them."""

    def __init__(
        self,
        window: "PullWindow",
        fetch_items: Callable[[Key, list[int]], Awaitable[None]],
        on_error: Callable[[Exception], None],
    ) -> None:
        """`fetch_items` raises RpcError to have the items retried. Its other errors go to `on_error`."""
        self.fetch_items = fetch_items
        self.on_error = on_error
        self.is_paused = False
        self._is_closed = False
        self.holders: tuple[Key, ...] = ()
        self.missing: dict[int, Key | None] = {}
        self.requests: dict[int, list[_Request]] = {}
        self.queues: dict[Key | None, collections.deque[int]] = {}
        self.issued_counts: collections.Counter[Key] = collections.Counter()
        self._window = window

    def assign_items(self, sources: Mapping[int, Key | None]) -> None:
        """Replace the missing items. They are requested from each source in the order of `sources`."""
        self.missing, self.queues = {} if self._is_closed else dict(sources), {}
        for item, source in self.missing.items():
            if not any(request.source == source for request in self.requests.get(item, ())):
                self.queues.setdefault(source, collections.deque()).append(item)
        self._window.add_pull(self)

    def set_holders(self, holders: Iterable[Key]) -> None:
        if (holders := tuple(holders)) != self.holders:
            self.holders = holders
            self._window.issue_requests()

    def complete_item(self, item: int) -> None:
        self.missing.pop(item, None)

    def close(self) -> None:
        """Stop for good. The callbacks form a cycle with their owner, which would keep its deleted files open."""
        if not self._is_closed:
            del self.fetch_items, self.on_error
        self.missing, self.queues, self._is_closed = {}, {}, True
        for requests in self.requests.values():
            for request in requests:
                assert request.task is not None
                request.task.cancel()

    def take_items(self, source: Key | None, max_count: int) -> list[int]:
        queue, items = self.queues.get(source), list[int]()
        while queue and len(items) < max_count:
            if (item := queue.popleft()) in self.missing:
                items.append(item)
        if not queue:
            self.queues.pop(source, None)
        return items


class PullWindow:
    def __init__(self, context: Context, link_rate: LinkRate, should_yield: Callable[[], bool] = lambda: False) -> None:
        """This window issues no requests while `should_yield` is true."""
        self._should_yield = should_yield
        self._recent_bytes, self._recent_at = 0.0, 0.0
        self._context = context
        self._link_rate = link_rate
        self._item_bytes = context.layout.chunk_size
        self._pulls: dict[Pull, None] = {}
        self._sources: dict[Key, _Source] = {}
        self._requests: dict[_Request, None] = {}
        self._timely_bytes = 0
        self._duplicate_count = 0
        self._mean_latency_seconds = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._is_issue_scheduled = False

    def add_pull(self, pull: Pull) -> None:
        self._pulls[pull] = None
        self._timer = self._timer or self._context.tasks.loop.call_later(_TIMER_SECONDS, self._check_requests)
        self.issue_requests()

    def issue_requests(self) -> None:
        """Fill the window, once for all the events of this event loop iteration."""
        if not self._is_issue_scheduled:
            self._is_issue_scheduled = True
            self._context.tasks.loop.call_soon(self._fill_window)

    def close(self) -> None:
        for pull in self._pulls:
            pull.close()

    def is_saturated(self) -> bool:
        """Whether this peer's link or processor limits the transfer, and not the sources."""
        rate, now = self._link_rate.bytes_per_second, self._context.tasks.loop.time()
        if rate is None or not any(pull.queues for pull in self._pulls):
            return False
        is_link_busy = self._decay_recent_bytes(now) / _RECENT_SECONDS > _BUSY_FRACTION * rate
        return is_link_busy or self._timely_bytes > _BUSY_FRACTION * self._get_window_bytes()

    def _decay_recent_bytes(self, now: float) -> float:
        self._recent_bytes *= math.exp((self._recent_at - now) / _RECENT_SECONDS)
        self._recent_at = now
        return self._recent_bytes

    def _get_window_bytes(self) -> float:
        if (rate := self._link_rate.bytes_per_second) is None:
            return min(max(self._context.layout.data_size / 8, _MIN_WINDOW_BYTES), _MAX_UNMEASURED_WINDOW_BYTES)
        delay_seconds = self._context.links.round_trip_seconds + _PROCESSING_DELAY_SECONDS
        return min(max(_WINDOW_GAIN * rate * delay_seconds, _MIN_WINDOW_BYTES), _MAX_WINDOW_BYTES)

    def _get_batch_size(self, key: Key) -> int:
        link = self._context.router.find_route(key)
        is_loopback = link is not None and link.connection.is_loopback
        byte_count = MAX_REQUEST_BYTES if is_loopback else _REQUEST_SECONDS * (self._link_rate.bytes_per_second or 0)
        return max(1, int(min(byte_count, MAX_REQUEST_BYTES)) // self._item_bytes)

    def _fill_window(self) -> None:
        self._is_issue_scheduled = False
        now = self._context.tasks.loop.time()
        window_bytes = max(self._get_window_bytes(), _MIN_WINDOW_REQUESTS * self._item_bytes)
        if self._timely_bytes >= window_bytes or self._should_yield():
            return
        candidates: list[tuple[tuple[int, int, float, int], Key, Pull]] = []
        for pull in self._pulls:
            if pull.missing and not pull.is_paused:
                for key in dict.fromkeys((*pull.queues, *pull.holders)) if pull.holders else pull.queues:
                    if key is not None and (source := self._get_source(key)).in_flight_count < source.limit:
                        if source.retry_at <= now:
                            rank = source.in_flight_count, pull.issued_counts[key], source.priority, len(candidates)
                            candidates.append((rank, key, pull))
        heapq.heapify(candidates)
        while candidates and self._timely_bytes < window_bytes:
            rank, key, pull = heapq.heappop(candidates)
            source = self._sources[key]
            if source.in_flight_count < source.limit and (items := self._choose_items(pull, key, now)):
                self._start_request(_Request(pull, key, items, now, is_duplicate=items[0] in pull.requests))
                heapq.heappush(candidates, ((source.in_flight_count, pull.issued_counts[key], *rank[2:]), key, pull))

    def _get_source(self, key: Key) -> _Source:
        if key not in self._sources:
            self._sources[key] = _Source(self._context.runtime.random.random())
        return self._sources[key]

    def _choose_items(self, pull: Pull, key: Key, now: float) -> list[int]:
        """Prefer the source's own items, then unassigned ones, then those of a source that is failing or slow."""
        batch_size = self._get_batch_size(key)
        if (items := pull.take_items(key, batch_size)) or key not in pull.holders:
            return items
        for other_key in list(pull.queues):
            other = None if other_key is None else self._get_source(other_key)
            is_troubled = (
                other is None or other.failure_count or (other.overdue_count and not self._sources[key].overdue_count)
            )
            if is_troubled and (items := pull.take_items(other_key, batch_size)):
                return items
        if self._duplicate_count >= _MAX_DUPLICATES:
            return []
        started_before = now - 2 * self._mean_latency_seconds
        for item, (request, *duplicates) in pull.requests.items():
            if not duplicates and request.is_overdue and request.source != key and item in pull.missing:
                if request.started_at < started_before:
                    return [item for item in request.items if item in pull.missing]
        return []

    def _start_request(self, request: _Request) -> None:
        for item in request.items:
            request.pull.requests.setdefault(item, []).append(request)
        request.pull.issued_counts[request.source] += len(request.items)
        self._sources[request.source].in_flight_count += 1
        self._requests[request] = None
        self._duplicate_count += request.is_duplicate
        self._timely_bytes += len(request.items) * self._item_bytes
        request.task = self._context.tasks.start_task(self._run_request(request))
        request.task.add_done_callback(lambda _: self._finish_request(request))

    async def _run_request(self, request: _Request) -> None:
        pull, source, get_time = request.pull, self._sources[request.source], self._context.tasks.loop.time
        on_error = pull.on_error
        try:
            await pull.fetch_items(request.source, request.items)
        except RpcError:
            if source.retry_at <= get_time():
                source.failure_count += 1
                source.retry_at = get_time() + min(0.025 * 2 ** min(source.failure_count, 8), _MAX_RETRY_SECONDS)
            source.limit = _MIN_SOURCE_LIMIT
        except Exception as error:
            pull.close()
            on_error(error)
            raise
        else:
            for item in request.items:
                pull.complete_item(item)
            self._recent_bytes = self._decay_recent_bytes(get_time()) + len(request.items) * self._item_bytes
            source.failure_count = 0
            if not request.is_overdue and source.in_flight_count >= source.limit:
                source.limit += 1
            self._mean_latency_seconds += (get_time() - request.started_at - self._mean_latency_seconds) / 16
            self._context.round.processed_chunk_count += len(request.items)
            for duplicate in pull.requests[request.items[0]]:
                if duplicate is not request and duplicate.task and pull.missing.keys().isdisjoint(duplicate.items):
                    duplicate.task.cancel()

    def _finish_request(self, request: _Request) -> None:
        pull, source = request.pull, self._sources[request.source]
        del self._requests[request]
        request.task = None
        source.in_flight_count -= 1
        source.overdue_count -= request.is_overdue
        self._timely_bytes -= 0 if request.is_overdue else len(request.items) * self._item_bytes
        self._duplicate_count -= request.is_duplicate
        for item in reversed(request.items):
            pull.requests[item].remove(request)
            if not pull.requests[item]:
                del pull.requests[item]
                if item in pull.missing:
                    queue = pull.queues.setdefault(pull.missing[item], collections.deque())
                    if item not in queue:
                        queue.appendleft(item)
        self._link_rate.observe_transfer(self._context.tasks.loop.time())
        self.issue_requests()

    def _check_requests(self) -> None:
        context, now = self._context, self._context.tasks.loop.time()
        self._pulls = {pull: None for pull in self._pulls if pull.missing}
        if not self._pulls and not self._requests:
            self._timer = None
            self._sources = {key: source for key, source in self._sources.items() if key in context.links.by_key}
            return
        self._timer = context.tasks.loop.call_later(_TIMER_SECONDS, self._check_requests)
        if self._requests:
            self._link_rate.observe_transfer(now)
        rate = self._link_rate.bytes_per_second
        drain_seconds = self._get_window_bytes() / rate if rate else 0.25
        overdue_before = now - 2 * (context.links.round_trip_seconds + drain_seconds) - _TIMER_SECONDS
        for request in self._requests:
            if not request.is_overdue and request.started_at < overdue_before - context.timing.lag_seconds:
                request.is_overdue = True
                self._timely_bytes -= len(request.items) * self._item_bytes
                source = self._sources[request.source]
                source.overdue_count += 1
                source.limit = max(source.limit - 1, _MIN_SOURCE_LIMIT)
        self.issue_requests()
