"""Measures this site's link once per start, so that its first round has the right owners and `seconds_left`.

The peer exchanges padding with its neighbors. Every request is as large as its reply, so the bytes arrive at the rate
of the slower direction, even while the neighbors probe this peer. A request grows only while its replies are prompt,
so a probe floods neither this link nor a slower neighbor's.
"""

import asyncio
import contextlib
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


class LinkProbe:
    """`is_pending` tells whether the trainer still has to wait for its `seconds_left`."""

    def __init__(self, rpc: Rpc, traffic: Traffic, bandwidth: BandwidthEstimator, model_bytes: int) -> None:
        self.is_pending = model_bytes >= tuning.MIN_MEASURABLE_MODEL_BYTES
        self._rpc = rpc
        self._traffic = traffic
        self._bandwidth = bandwidth
        self._model_bytes = model_bytes
        self._served_byte_count = 0
        self._get_time = asyncio.get_running_loop().time

    def open_round(self) -> None:
        self._served_byte_count = 0

    def serve_request(self, request: ProbeRequest) -> bytes:
        if request.padding and self._served_byte_count > _MAX_SERVED_MODELS_PER_ROUND * self._model_bytes:
            raise RpcError(f"this peer has answered probes of {self._served_byte_count} bytes in this round")
        self._served_byte_count += len(request.padding)
        return request.padding

    async def measure_link(self, keys: list[Key], grace_seconds: float, is_link_needed: Callable[[], bool]) -> None:
        """Probe against `keys`, for at most the grace period of an upload."""
        stream_keys = (keys[index % len(keys)] for index in range(max(len(keys), tuning.PROBE_STREAM_COUNT)))
        try:
            await run_until_first(
                self._sample_rate(grace_seconds, is_link_needed), *map(self._exchange_padding, stream_keys)
            )
        finally:
            self.is_pending = False

    async def _sample_rate(self, grace_seconds: float, is_link_needed: Callable[[], bool]) -> None:
        """Record the rate of the probe's second half. It ends early after a model's size."""
        samples = [(self._get_time(), self._traffic.remote_bytes_received)]
        end_time, end_count = (
            samples[0][0] + min(tuning.PROBE_SECONDS, grace_seconds),
            samples[0][1] + self._model_bytes,
        )
        is_done = False
        while not is_done:
            await asyncio.sleep(max(tuning.QUEUE_SECONDS, min(tuning.SCHEDULER_TICK_SECONDS, grace_seconds / 30)))
            samples.append((self._get_time(), self._traffic.remote_bytes_received))
            (first_time, first_count), (last_time, last_count) = samples[(len(samples) - 1) // 2], samples[-1]
            rate = (last_count - first_count) / (last_time - first_time)
            is_done = last_time >= end_time or last_count >= end_count or is_link_needed()
            # On a fast link, the grace period covers the error of an early rate. A small sample is only the burst of
            # the neighbors' first requests.
            is_sample_large = last_count - first_count >= tuning.MIN_WINDOW_BYTES // 2
            if rate and (is_done or (is_sample_large and rate * grace_seconds / 2 >= self._model_bytes)):
                self._bandwidth.record_probe(rate)
                self.is_pending = False

    async def _exchange_padding(self, key: Key) -> None:
        min_bytes = byte_count = 4 * tuning.KIB
        min_seconds = float("inf")
        with contextlib.suppress(RpcError):
            while True:
                sent_at = self._get_time()
                await self._rpc.call(key, ProbeRequest(bytes(byte_count)), bytes)
                seconds = self._get_time() - sent_at
                min_seconds = min(min_seconds, seconds)
                is_below_delay_limit = seconds < min_seconds + tuning.RATE_SAMPLE_SECONDS
                byte_count = 2 * byte_count if is_below_delay_limit else byte_count // 2
                byte_count = min(max(byte_count, min_bytes), MAX_REQUEST_BYTES // 4)
        await asyncio.Future()
