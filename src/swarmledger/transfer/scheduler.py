"""Decides which chunk to request next, and from whom. Receivers pull, interleaved over all sources.

A priority gets the part of the window that the higher ones leave, and at least `MIN_LANE_WINDOW_FRACTION` of it,
because a source holds a request until the earlier stages have produced its chunks. The backfill gets an idle link only.
A request that takes much longer than the window allows is overdue. It no longer counts against the window, its
source gets fewer requests, and its chunks are hedged (`protocol/hedging.py`). A transfer that receives nothing has no
queue to wait for, so its requests are *stalled*, and overdue, after about two round trips. So a slow or failed source
delays only its own chunks. The *tail* of an urgent transfer is so small that it is hedged without being overdue.
"""

import asyncio
import collections
import dataclasses
import enum
import heapq
import math
from collections.abc import Awaitable, Callable, Mapping, Sequence

from swarmledger import tuning
from swarmledger.ledger.signing import Key
from swarmledger.merge.layout import ModelLayout
from swarmledger.protocol.hedging import compute_hedge_time
from swarmledger.protocol.requests import MAX_REQUEST_BYTES, get_max_request_chunks
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import TRANSIENT_ERRORS
from swarmledger.transfer.bandwidth import BandwidthEstimator
from swarmledger.transfer.sharing import SharedLink
from swarmledger.transfer.windows import (
    BackfillWindow,
    compute_loopback_window_bytes,
    compute_path_window_bytes,
    compute_request_bytes,
    compute_window_bytes,
    is_transfer_tail,
)
from swarmledger.transport.network import Traffic
from swarmledger.transport.router import Router
from swarmledger.transport.rpc import RpcError

FetchChunks = Callable[[Key, list[int]], Awaitable[int]]
"""Fetches and stores chunks from a source, and returns their encoded size. After a transient error they are retried."""


class Priority(enum.IntEnum):
    """All members wait for an owner's inputs, but a commit needs only a majority's models."""

    UPDATES = 0
    PARTIAL_SUMS = 1
    COMBINED_CHUNKS = 2
    MODEL = 3
    BACKFILL = 4


@dataclasses.dataclass(slots=True)
class _Source:
    """`tie_breaker` is random, so that receivers do not all start with the same source."""

    tie_breaker: float
    request_limit: int = tuning.MIN_SOURCE_REQUEST_COUNT
    request_count: int = 0
    overdue_count: int = 0
    retry_seconds: float = 0.0
    retry_at: float = 0.0
    replied_at: float = -math.inf

    def can_take_request(self, now: float) -> bool:
        return self.request_count < self.request_limit and self.retry_at <= now

    def get_hedge_rank(self) -> tuple[float, ...]:
        """The lowest rank has just replied, so it is running and its connection is in no retransmission backoff."""
        return self.overdue_count, self.retry_seconds, self.request_count, -self.replied_at, self.tie_breaker


@dataclasses.dataclass(slots=True, eq=False)
class _Request:
    transfer: "Transfer"
    source: Key
    indices: list[int]
    byte_count: int
    started_at: float
    is_duplicate: bool
    is_overdue: bool = False
    is_stalled: bool = False


@dataclasses.dataclass(eq=False)
class Transfer:
    """The chunks to fetch of one object. Each has an assigned source or none, and a holder can serve any of them."""

    priority: Priority
    chunk_bytes: float
    """The expected encoded size of a chunk."""
    fetch_chunks: FetchChunks
    find_holders: Callable[[], Sequence[Key]] = tuple
    max_batch_size: int | None = None
    """The most chunks of one request, if they do not have the size of the model's."""
    is_urgent: bool = False
    """Whether the object is a committed model that this peer needs for the open round. A majority can serve it."""
    window_bytes: float = math.inf
    """A further limit on `bytes_in_flight`. Timely replies double it per round trip, as in TCP's slow start."""
    bytes_in_flight: int = 0
    issued_at: float = -math.inf
    progressed_at: float = 0.0
    delivered_at: float | None = None
    has_failed_request: bool = False
    mean_gap_seconds: float = 0.0
    """The moving average of the time between two replies."""
    holders: Sequence[Key] = ()
    chunks_per_source: float = math.inf
    """The mean share of a source. The merge's next stage waits for a whole request of each source."""
    missing: dict[int, Key | None] = dataclasses.field(default_factory=dict)
    queues: dict[Key | None, collections.deque[int]] = dataclasses.field(default_factory=dict)
    requests: dict[int, list[_Request]] = dataclasses.field(default_factory=dict)
    issued_counts: collections.Counter[Key] = dataclasses.field(default_factory=collections.Counter)

    def get_turn(self, source: Key) -> float:
        """Return the rank of the next request to `source`. The lowest chunks go first, except those of updates.

        A slow site starts early and is far ahead, but its link must not be idle while the others catch up.
        """
        return self.issued_at if self.priority is Priority.UPDATES else self.issued_counts[source]

    def take_indices(self, source: Key | None, max_count: int) -> list[int]:
        queue, indices = self.queues.get(source), list[int]()
        while queue and len(indices) < max_count:
            if (index := queue.popleft()) in self.missing:
                indices.append(index)
        if not queue:
            self.queues.pop(source, None)
        return indices

    def record_reply(self, indices: list[int], byte_count: int, now: float) -> None:
        for index in indices:
            self.missing.pop(index, None)
        # An estimate that is too low overfills the link, so it rises at once and falls slowly.
        chunk_bytes = byte_count / len(indices)
        self.chunk_bytes = max(chunk_bytes, (7 * self.chunk_bytes + chunk_bytes) / 8, tuning.KIB)
        if self.delivered_at is not None:
            self.mean_gap_seconds += (now - self.delivered_at - self.mean_gap_seconds) / 8
        self.delivered_at = self.progressed_at = now

    def release_callbacks(self) -> None:
        """Call after `cancel_transfer` if the callbacks refer to the transfer's owner, to break the reference cycle."""
        self.fetch_chunks = _refuse_chunks
        self.find_holders = tuple


async def _refuse_chunks(source: Key, indices: list[int]) -> int:
    raise RpcError(f"the transfer of the chunks {indices} has ended")


@dataclasses.dataclass
class _Lane:
    """The transfers of one priority.

    `bytes_in_flight` leaves out the overdue requests, and `duplicate_count` the stalled ones.
    """

    transfers: dict[Transfer, None] = dataclasses.field(default_factory=dict)
    sources: dict[Key, _Source] = dataclasses.field(default_factory=dict)
    bytes_in_flight: int = 0
    overdue_bytes: int = 0
    duplicate_count: int = 0
    mean_latency_seconds: float = 0.0

    def add_bytes_in_flight(self, transfer: Transfer, byte_count: int) -> None:
        self.bytes_in_flight += byte_count
        transfer.bytes_in_flight += byte_count


class TransferScheduler:
    """Owns all chunk requests of a peer."""

    def __init__(
        self,
        layout: ModelLayout,
        router: Router,
        traffic: Traffic,
        bandwidth: BandwidthEstimator,
        context: TaskContext,
        shared_link: SharedLink,
    ) -> None:
        self.is_backfill_suspended = False
        """Set while a catch-up needs the link, also between its requests."""
        self.is_download_yielding = False
        """If set, a model's download gets no minimum window, and its overdue requests count against that."""
        self._backfill_window = BackfillWindow(tuning.MIN_REQUEST_BYTES)
        self._shared_link = shared_link
        self._layout = layout
        self._router = router
        self._traffic = traffic
        self._bandwidth = bandwidth
        self._context = context
        self._random = context.runtime.random
        self._lanes = [_Lane() for _ in Priority]
        self._requests: dict[_Request, asyncio.Task[None]] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._is_issue_scheduled = False

    @property
    def reply_seconds(self) -> float:
        """How long a healthy peer takes at most to start its reply if only other studies use the link."""
        return self._router.links.round_trip_seconds + tuning.SCHEDULER_TICK_SECONDS * self._shared_link.share_count

    @property
    def is_downloading(self) -> bool:
        return any(lane.bytes_in_flight for lane in self._lanes[: Priority.BACKFILL])

    def assign_chunks(self, transfer: Transfer, sources: Mapping[int, Key | None]) -> None:
        """Replace the missing chunks of `transfer`. They are requested from each source in the order of `sources`."""
        transfer.missing, transfer.queues, transfer.progressed_at = dict(sources), {}, self._context.get_time()
        for index, source in sources.items():
            if not any(request.source == source for request in transfer.requests.get(index, ())):
                transfer.queues.setdefault(source, collections.deque()).append(index)
        transfer.holders = transfer.find_holders()
        if source_count := len({*sources.values()} - {None} or transfer.holders):
            transfer.chunks_per_source = len(sources) / source_count
        self._lanes[transfer.priority].transfers[transfer] = self._shared_link.downloads[self] = None
        self._timer = self._timer or self._context.tasks.loop.call_later(
            tuning.SCHEDULER_TICK_SECONDS, self._check_requests
        )
        self._schedule_issue()

    def cancel_transfer(self, transfer: Transfer) -> None:
        transfer.missing, transfer.queues = {}, {}
        self._lanes[transfer.priority].transfers.pop(transfer, None)
        for requests in transfer.requests.values():
            for request in requests:
                self._requests[request].cancel()

    def clear_retry_delays(self, priority: Priority) -> None:
        for source in self._lanes[priority].sources.values():
            source.retry_at = 0.0

    def close(self) -> None:
        for transfer in [transfer for lane in self._lanes for transfer in lane.transfers]:
            self.cancel_transfer(transfer)

    def _get_window_bytes(self) -> float:
        if not self._traffic.remote_bytes_received:
            return compute_loopback_window_bytes(self._layout)
        return compute_window_bytes(self._layout, self._bandwidth.download_rate, self._router.links.round_trip_seconds)

    def _get_yielding_window_bytes(self) -> float:
        rate = self._bandwidth.download_rate
        return compute_path_window_bytes(rate, self._router.links.round_trip_seconds) if rate else math.inf

    def _get_batch_size(self, transfer: Transfer, key: Key) -> int:
        """A request covers several chunks if the link is fast enough that the processor is the limit."""
        link, max_count = self._router.find_route(key), transfer.max_batch_size or get_max_request_chunks(self._layout)
        # A peer without links is the source of its own chunks.
        if link.connection.is_loopback if link is not None else key == self._router.links.key:
            return max(1, min(int(MAX_REQUEST_BYTES / transfer.chunk_bytes), max_count))
        # Concurrent studies overlap each other's stages. Their first requests stay small, for an early first reply.
        growth = 1 + transfer.issued_counts[key] * tuning.MIN_REQUESTS_PER_SHARE / transfer.chunks_per_source
        byte_count = compute_request_bytes(
            transfer.chunks_per_source * transfer.chunk_bytes * min(growth, self._shared_link.share_count),
            self._bandwidth.download_rate or 0,
            self._router.links.round_trip_seconds,
        )
        return max(1, min(int(byte_count / transfer.chunk_bytes), max_count))

    def _schedule_issue(self) -> None:
        """Fill the windows once for all the events of this event loop iteration."""
        if not self._is_issue_scheduled:
            self._is_issue_scheduled = True
            self._context.tasks.loop.call_soon(self._issue_requests)

    def _issue_requests(self) -> None:
        self._is_issue_scheduled = False
        window_bytes = self._get_window_bytes()
        now = self._context.get_time()
        used_bytes = 0
        for lane in self._lanes:
            if lane is not self._lanes[Priority.BACKFILL]:
                lane_bytes = max(window_bytes - used_bytes, tuning.MIN_LANE_WINDOW_FRACTION * window_bytes)
            elif used_bytes or self.is_backfill_suspended or (lane.transfers and self._shared_link.is_downloading):
                lane_bytes = 0
            else:
                lane_bytes = min(window_bytes, self._backfill_window.byte_count)
            if lane is self._lanes[Priority.MODEL] and self.is_download_yielding:
                lane_bytes = min(lane_bytes, self._get_yielding_window_bytes() - lane.overdue_bytes)
            if lane_bytes <= 0:
                for transfer in lane.transfers:
                    transfer.progressed_at = now
            elif lane.transfers and lane.bytes_in_flight < lane_bytes:
                self._fill_window(lane, lane_bytes, now)
                self._hedge_requests(lane, lane_bytes, now)
            used_bytes += lane.bytes_in_flight

    def _fill_window(self, lane: _Lane, window_bytes: float, now: float) -> None:
        candidates: list[tuple[int, float, float, int, Key, Transfer]] = []
        for transfer in lane.transfers:
            for key in dict.fromkeys((*transfer.queues, *transfer.holders)) if transfer.missing else ():
                if key is not None:
                    source = lane.sources.get(key) or lane.sources.setdefault(key, _Source(self._random.random()))
                    if source.can_take_request(now):
                        rank = source.request_count, transfer.get_turn(key), source.tie_breaker, len(candidates)
                        candidates.append((*rank, key, transfer))
        heapq.heapify(candidates)
        while candidates and lane.bytes_in_flight < window_bytes:
            _, _, tie_breaker, number, key, transfer = heapq.heappop(candidates)
            source = lane.sources[key]
            has_capacity = source.can_take_request(now) and transfer.bytes_in_flight < transfer.window_bytes
            if has_capacity and (indices := self._choose_chunks(transfer, key)):
                self._start_request(transfer, key, indices, now)
                rank = source.request_count, transfer.get_turn(key), tie_breaker, number
                heapq.heappush(candidates, (*rank, key, transfer))

    def _choose_chunks(self, transfer: Transfer, key: Key) -> list[int]:
        """Prefer the source's own chunks, then unassigned ones, then those of a source that is failing or slow."""
        lane, batch_size = self._lanes[transfer.priority], self._get_batch_size(transfer, key)
        if (indices := transfer.take_indices(key, batch_size)) or key not in transfer.holders:
            return indices
        for other_key in list(transfer.queues):
            other = None if other_key is None else lane.sources[other_key]
            is_slower = other is not None and other.overdue_count > 0 and lane.sources[key].overdue_count == 0
            is_degraded = other is None or other.retry_seconds > 0 or is_slower
            if is_degraded and (indices := transfer.take_indices(other_key, batch_size)):
                return indices
        return []

    def _hedge_requests(self, lane: _Lane, window_bytes: float, now: float) -> None:
        for transfer in lane.transfers:
            for index, requests in list(transfer.requests.items()) if transfer.holders else ():
                if lane.duplicate_count >= tuning.MAX_DUPLICATE_REQUEST_COUNT or lane.bytes_in_flight >= window_bytes:
                    return
                if index in transfer.missing and now > self._compute_hedge_time(transfer, requests):
                    asked_keys = {request.source for request in requests}
                    keys = [key for key in transfer.holders if key not in asked_keys]
                    # A holder that took over the chunk of a failing source may hang, and be the only holder.
                    if not keys and all(request.is_stalled for request in requests):
                        owner = transfer.missing[index]
                        is_idle = owner not in asked_keys and owner not in transfer.queues
                        keys = [owner] if is_idle and owner in lane.sources else []
                    if keys := [key for key in keys if lane.sources[key].can_take_request(now)]:
                        key = min(keys, key=lambda key: lane.sources[key].get_hedge_rank())
                        indices = [index for index in requests[-1].indices if index in transfer.missing]
                        self._start_request(transfer, key, indices, now)

    def _compute_hedge_time(self, transfer: Transfer, requests: list[_Request]) -> float:
        """Return when to ask another holder for a chunk for which `requests` are unanswered."""
        is_tail = transfer.is_urgent and is_transfer_tail(self._layout, len(transfer.missing), transfer.chunk_bytes)
        if is_tail or all(request.is_stalled for request in requests):
            expected_seconds = self.reply_seconds
        elif len(requests) == 1 and requests[0].is_overdue:
            expected_seconds = self._lanes[transfer.priority].mean_latency_seconds
        else:
            # The link is busy, so a further request would only queue behind the others.
            return math.inf
        return compute_hedge_time([request.started_at for request in requests], expected_seconds)

    def _start_request(self, transfer: Transfer, key: Key, indices: list[int], now: float) -> None:
        lane, byte_count = self._lanes[transfer.priority], int(len(indices) * transfer.chunk_bytes)
        request = _Request(transfer, key, indices, byte_count, now, is_duplicate=indices[0] in transfer.requests)
        for index in request.indices:
            transfer.requests.setdefault(index, []).append(request)
        transfer.issued_counts[request.source] += len(request.indices)
        transfer.issued_at = now
        lane.sources[request.source].request_count += 1
        lane.duplicate_count += request.is_duplicate
        lane.add_bytes_in_flight(transfer, request.byte_count)
        self._requests[request] = self._context.tasks.start_task(self._run_request(request, lane))
        self._requests[request].add_done_callback(lambda _: self._finish_request(request, lane))

    async def _run_request(self, request: _Request, lane: _Lane) -> None:
        transfer, source, get_time = request.transfer, lane.sources[request.source], self._context.get_time
        try:
            byte_count = await transfer.fetch_chunks(request.source, request.indices)
        except TRANSIENT_ERRORS:
            transfer.has_failed_request = True
            if source.retry_at <= get_time():
                min_seconds, max_seconds = tuning.RETRY_SECONDS_RANGE
                source.retry_seconds = min(max(2 * source.retry_seconds, min_seconds), max_seconds)
                source.retry_at = get_time() + source.retry_seconds
            source.request_limit = tuning.MIN_SOURCE_REQUEST_COUNT
            raise
        transfer.record_reply(request.indices, byte_count, get_time())
        transfer.window_bytes += 0 if request.is_overdue else request.byte_count
        source.retry_seconds = 0.0
        source.replied_at = get_time()
        source.request_limit += not request.is_overdue and source.request_count >= source.request_limit
        latency_seconds = get_time() - request.started_at
        lane.mean_latency_seconds += (latency_seconds - lane.mean_latency_seconds) / 16
        if transfer.priority is Priority.BACKFILL:
            queue_seconds = latency_seconds - self._router.links.round_trip_seconds
            self._backfill_window.record_reply(request.byte_count, queue_seconds, self._get_window_bytes())
        for duplicate in transfer.requests[request.indices[0]]:
            if duplicate is not request and transfer.missing.keys().isdisjoint(duplicate.indices):
                self._requests[duplicate].cancel()

    def _finish_request(self, request: _Request, lane: _Lane) -> None:
        transfer, source = request.transfer, lane.sources[request.source]
        del self._requests[request]
        source.request_count -= 1
        source.overdue_count -= request.is_overdue
        lane.overdue_bytes -= request.is_overdue * request.byte_count
        lane.add_bytes_in_flight(transfer, 0 if request.is_overdue else -request.byte_count)
        lane.duplicate_count -= request.is_duplicate and not request.is_stalled
        for index in reversed(request.indices):
            transfer.requests[index].remove(request)
            if not transfer.requests[index]:
                del transfer.requests[index]
                if index in transfer.missing:
                    queue = transfer.queues.setdefault(transfer.missing[index], collections.deque())
                    if index not in queue:
                        queue.appendleft(index)
        self._bandwidth.record_download(self._traffic.remote_bytes_received, self._context.get_time())
        self._schedule_issue()

    def _mark_late_requests(self, now: float) -> None:
        rate = self._bandwidth.download_rate
        drain_seconds = self._get_window_bytes() / rate if rate else 3 * tuning.SCHEDULER_TICK_SECONDS
        drain_seconds *= self._shared_link.share_count
        overdue_seconds = 2 * (self._router.links.round_trip_seconds + drain_seconds) + tuning.SCHEDULER_TICK_SECONDS
        for request in self._requests:
            # On a very slow link, one chunk takes longer than the failure timeout.
            if (link := self._router.find_route(request.source)) is not None and link.connection.is_receiving_frame:
                request.transfer.progressed_at = max(request.transfer.progressed_at, link.connection.last_received_at)
        for request in self._requests:
            transfer = request.transfer
            lane = self._lanes[transfer.priority]
            idle_seconds = now - max(request.started_at, transfer.progressed_at)
            # Without a holder, the request may be waiting for an earlier stage of the round.
            is_stalled = bool(transfer.holders) and idle_seconds > 2 * (self.reply_seconds + transfer.mean_gap_seconds)
            if is_stalled and not request.is_stalled:
                request.is_stalled = True
                lane.duplicate_count -= request.is_duplicate
            if not request.is_overdue and (is_stalled or now - request.started_at > overdue_seconds):
                request.is_overdue = True
                lane.add_bytes_in_flight(transfer, -request.byte_count)
                lane.overdue_bytes += request.byte_count
                source = lane.sources[request.source]
                source.overdue_count += 1
                source.request_limit = max(source.request_limit - 1, tuning.MIN_SOURCE_REQUEST_COUNT)

    def _check_requests(self) -> None:
        links, now = self._router.links, self._context.get_time()
        self._mark_late_requests(now)
        for lane in self._lanes:
            lane.transfers = {transfer: None for transfer in lane.transfers if transfer.missing}
            for transfer in lane.transfers:
                transfer.holders = transfer.find_holders()
        if self._requests:
            self._bandwidth.record_download(self._traffic.remote_bytes_received, now)
        else:
            self._bandwidth.record_idle_link()
        if self._requests or any(lane.transfers for lane in self._lanes):
            self._timer = self._context.tasks.loop.call_later(tuning.SCHEDULER_TICK_SECONDS, self._check_requests)
            self._schedule_issue()
        else:
            self._timer = None
            self._shared_link.downloads.pop(self, None)
            for lane in self._lanes:
                lane.sources = {key: source for key, source in lane.sources.items() if key in links.by_key}
