"""A probe records a rate only for a time in which padding has kept the link busy."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from simulator.loop import VirtualLoop
from swarmledger.transfer.bandwidth import BandwidthEstimator
from swarmledger.transfer.probe import LinkProbe
from swarmledger.transport.rpc import RpcError

LINK_RATE = 1e6
MODEL_BYTES = 10**8
KEYS = [b"a", b"b", b"c", b"d"]


def measure_link(refusal_times=(), outage=(0.0, 0.0), slow_keys=(), needed_at=math.inf, retry_keys=None):
    """Return the recorded rate. The first neighbors refuse from `refusal_times` on. Heartbeats always arrive.

    Each attempt after the first has the neighbors `retry_keys`, or all of them.
    """
    bandwidth, traffic = BandwidthEstimator(MODEL_BYTES), SimpleNamespace(remote_bytes_received=0)

    async def run_probe():
        link_lock, loop = asyncio.Lock(), asyncio.get_running_loop()
        started_at = loop.time()

        async def call_neighbor(key, request, _):
            await asyncio.sleep(0.5 if key in slow_keys else 0.01)
            if loop.time() - started_at >= dict(zip(KEYS, refusal_times, strict=False)).get(key, math.inf):
                raise RpcError("this peer has answered enough probes")
            async with link_lock:
                await asyncio.sleep(len(request.padding) / LINK_RATE)
                if outage[0] <= (seconds := loop.time() - started_at) < outage[1]:
                    await asyncio.sleep(outage[1] - seconds)
            traffic.remote_bytes_received += len(request.padding)

        async def receive_heartbeats():
            while True:
                await asyncio.sleep(0.05)
                traffic.remote_bytes_received += 10

        heartbeats = asyncio.create_task(receive_heartbeats())
        probe = LinkProbe(SimpleNamespace(call=call_neighbor), traffic, bandwidth, MODEL_BYTES)
        for keys in (KEYS, retry_keys or KEYS, retry_keys or KEYS):
            if probe.is_pending:
                await probe.measure_link(keys, 30.0, lambda: loop.time() - started_at >= needed_at)
                assert not probe.is_pending or loop.time() - started_at < needed_at
        heartbeats.cancel()
        assert not probe.is_pending

    VirtualLoop().run_simulation(run_probe())
    return bandwidth.link_rate


@pytest.mark.parametrize(
    "conditions",
    [{}, {"refusal_times": [0]}, {"refusal_times": [2.0] * 4}, {"outage": (0.2, 1.0)}, {"needed_at": 2.0}],
    ids=["no_fault", "one_refusal", "late_refusals", "early_outage", "late_submission"],
)
def test_probe_measures_a_busy_link(conditions):
    assert measure_link(**conditions) == pytest.approx(LINK_RATE, rel=0.15)


@pytest.mark.parametrize(
    "conditions",
    [
        pytest.param({"refusal_times": [0] * 4}, id="refused"),
        pytest.param({"refusal_times": [0.5] * 4}, id="refused_after_a_start"),
        pytest.param({"refusal_times": [0] * 3, "slow_keys": KEYS[3:]}, id="only_a_slow_neighbor_answers"),
        pytest.param({"outage": (1.0, 100.0)}, id="outage_until_the_end"),
        pytest.param({"outage": (1.0, 2.9), "needed_at": 3.1}, id="outage_until_just_before_the_end"),
        pytest.param({"slow_keys": KEYS, "needed_at": 0.0}, id="submission_before_the_first_reply"),
    ],
)
def test_interrupted_probe_leaves_the_link_unmeasured(conditions):
    assert measure_link(**conditions) is None


@pytest.mark.parametrize(
    "conditions",
    [
        pytest.param({"refusal_times": [0.5] * 2, "retry_keys": KEYS[2:]}, id="half_of_the_neighbors_stop"),
        pytest.param({"outage": (1.0, 2.9)}, id="outage_in_the_first_attempt"),
        pytest.param({"outage": (1.0, 6.0)}, id="outage_in_two_attempts"),
    ],
)
def test_interrupted_probe_is_repeated(conditions):
    assert measure_link(**conditions) == pytest.approx(LINK_RATE, rel=0.15)
