"""Measures this site's link once per start, so that its first round has the right owners and `seconds_left`.

The peer exchanges padding with its neighbors. Every request is as large as its reply, so the bytes arrive at the rate
of the slower direction, even while the neighbors probe this peer. A request grows only while its replies are prompt,
so a probe floods neither this link nor a slower neighbor's.

Only a time in which padding has kept arriving measures the link. After refusals, a neighbor's restart or an outage, the
probe is repeated. If the last attempt fails too, the link stays unmeasured, and so unpaced, until a round measures it.
"""

import asyncio
import collections
import contextlib
import itertools
from collections.abc import Callable

from swarmledger import tuning
from swarmledger.ledger.signing import Key
from swarmledger.protocol.requests import MAX_REQUEST_BYTES, ProbeRequest
from swarmledger.runtime.tasks import run_until_first
from swarmledger.transfer.bandwidth import BandwidthEstimator
from swarmledger.transport.network import Traffic
from swarmledger.transport.rpc import Rpc, RpcError

# In model sizes. Where hundreds of peers start together, the first ones would answer every neighbor's whole probe.
_MAX_SERVED_MODELS_PER_ROUND = 2
_MAX_ATTEMPT_COUNT = 3
# A neighbor that is shutting down fails requests before its link closes.
_RETRY_SECONDS = 0.25


class LinkProbe:
    """`is_pending` tells whether the trainer still has to wait for its `seconds_left`."""

    def __init__(self, rpc: Rpc, traffic: Traffic, bandwidth: BandwidthEstimator, model_bytes: int) -> None:
        self.is_pending = model_bytes >= tuning.MIN_MEASURABLE_MODEL_BYTES
        self._rpc = rpc
        self._traffic = traffic
        self._bandwidth = bandwidth
        self._model_bytes = model_bytes
        self._served_byte_counts = collections.Counter[Key]()
        self._reply_times: list[float] = []
        self._failed_stream_count = self._attempt_count = 0
        self._get_time = asyncio.get_running_loop().time

    def open_round(self) -> None:
        self._served_byte_counts.clear()

    def serve_request(self, source: Key, request: ProbeRequest, neighbor_count: int) -> bytes:
        """Every neighbor also gets its share of one model, because the fast ones use up the limit before a slow one."""
        has_share = self._served_byte_counts[source] * neighbor_count < self._model_bytes
        byte_count = self._served_byte_counts.total()
        if request.padding and not has_share and byte_count > _MAX_SERVED_MODELS_PER_ROUND * self._model_bytes:
            raise RpcError(f"this peer has answered probes of {byte_count} bytes in this round")
        self._served_byte_counts[source] += len(request.padding)
        return request.padding

    async def measure_link(self, keys: list[Key], grace_seconds: float, is_link_needed: Callable[[], bool]) -> None:
        """Probe against `keys`, for at most the grace period of an upload.

        While `is_pending` stays true, the caller repeats this with the neighbors that it has then.
        """
        self._attempt_count += 1
        is_retry_needed = False
        stream_keys = [keys[index % len(keys)] for index in range(max(len(keys), tuning.PROBE_STREAM_COUNT))]

        def is_interrupted() -> bool:
            """The neighbors that still answer may be the slow ones."""
            return 2 * self._failed_stream_count >= len(stream_keys) or is_link_needed()

        try:
            await run_until_first(
                self._sample_rate(grace_seconds, is_interrupted), *map(self._exchange_padding, stream_keys)
            )
            if self.is_pending and self._attempt_count < _MAX_ATTEMPT_COUNT:
                await asyncio.sleep(_RETRY_SECONDS)
                is_retry_needed = not is_link_needed()
        finally:
            self.is_pending = is_retry_needed
            self._reply_times, self._failed_stream_count = [], 0

    async def _sample_rate(self, grace_seconds: float, is_interrupted: Callable[[], bool]) -> None:
        """Record the rate of the probe's second half. It ends early after a model's size."""
        samples = [(self._get_time(), self._traffic.remote_bytes_received)]
        max_seconds = min(tuning.PROBE_SECONDS, grace_seconds)
        end_time, end_count = samples[0][0] + max_seconds, samples[0][1] + self._model_bytes
        is_done = False
        while not is_done:
            await asyncio.sleep(max(tuning.QUEUE_SECONDS, min(tuning.SCHEDULER_TICK_SECONDS, grace_seconds / 30)))
            samples.append((self._get_time(), self._traffic.remote_bytes_received))
            (first_time, first_count), (last_time, last_count) = samples[(len(samples) - 1) // 2], samples[-1]
            rate = (last_count - first_count) / (last_time - first_time)
            is_done = last_time >= end_time or last_count >= end_count or is_interrupted()
            # The requests are still growing in a shorter probe.
            is_complete = is_done and (last_time >= end_time - max_seconds / 2 or last_count >= end_count)
            # On a fast link, the grace period covers the error of an early rate. A small sample is only the burst of
            # the neighbors' first requests.
            is_sample_large = last_count - first_count >= tuning.MIN_WINDOW_BYTES // 2
            is_link_fast = is_sample_large and rate * grace_seconds / 2 >= self._model_bytes
            if is_link_fast or (is_complete and self._has_continuous_replies(first_time, last_time)):
                self._bandwidth.record_probe(rate)
                self.is_pending = False

    def _has_continuous_replies(self, first_time: float, last_time: float) -> bool:
        """Return whether each half of the time between the two arguments, wherever it starts, has a reply."""
        times = [first_time, *(time for time in self._reply_times if time > first_time), last_time]
        return max(later - earlier for earlier, later in itertools.pairwise(times)) < (last_time - first_time) / 2

    async def _exchange_padding(self, key: Key) -> None:
        min_bytes = byte_count = 4 * tuning.KIB
        min_seconds = float("inf")
        with contextlib.suppress(RpcError):
            while True:
                sent_at = self._get_time()
                await self._rpc.call(key, ProbeRequest(bytes(byte_count)), bytes)
                self._reply_times.append(self._get_time())
                seconds = self._reply_times[-1] - sent_at
                min_seconds = min(min_seconds, seconds)
                is_below_delay_limit = seconds < min_seconds + tuning.RATE_SAMPLE_SECONDS
                byte_count = 2 * byte_count if is_below_delay_limit else byte_count // 2
                byte_count = min(max(byte_count, min_bytes), MAX_REQUEST_BYTES // 4)
        self._failed_stream_count += 1
        await asyncio.Future()
