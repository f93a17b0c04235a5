"""The rounds of `close_round` on shaped links, in the simulator. Only the links take time, and each run is the same.

Usage: python -m benchmarks.simulated_links --link-mbit 24x100,40x30,8x10 --interval 16 --stragglers 0.1
"""

import argparse
import asyncio
import collections
import contextlib
import os
import random
import statistics
from collections.abc import AsyncIterator
from typing import Any

import safetensors.numpy

from benchmarks.report import print_json
from benchmarks.scenario import Fault, parse_fault, parse_link_rates
from simulator.loop import VirtualLoop
from simulator.reference import train_model
from simulator.shared_links import SharedSites, wait_for_models
from simulator.site import Site
from simulator.study import Study
from swarmledger.errors import RequestError
from swarmledger.peer.peer import Peer
from swarmledger.peer.submission import UpdateRequest, submit_update
from swarmledger.peer.view import get_training_seconds

_POLL_SECONDS = 0.005
# The links are idle and the next leader is known by then.
_SETTLE_SECONDS = 1.0


class SimulatedRound:
    """The open round of `study`. Its times count from the deadline, or with `close_early` from the submissions."""

    def __init__(self, study: Study) -> None:
        self._study = study
        self._loop = study.loop
        self._submit_times: dict[bytes, float] = {}
        self._peers = {site: site.peer for site in study.sites if site.peer}
        self._leader = next(site for site, peer in self._peers.items() if peer.replica.election.leadership)
        leader = self._peers[self._leader]
        self._state = leader.history.state
        self._start_time = self._loop.now if self._state.settings.close_early else leader.replica.clock.deadline
        self._content = safetensors.numpy.save(train_model(study.checker.models[0], random.Random(self._state.round)))

    def start_submissions(self, stragglers: list[Site]) -> None:
        """Each trainer uses all of its `seconds_left`."""
        for site, peer in self._peers.items():
            if site not in stragglers:
                seconds = 0 if self._state.settings.close_early else get_training_seconds(peer)
                self._loop.start_task(site.process, self._submit_update(peer, seconds))

    async def inject_fault(self, fault: Fault, delay_seconds: float) -> None:
        sites = self._study.sites
        victim = self._leader if fault.target == "leader" else sites[sites[0] is self._leader]
        await asyncio.sleep(self._start_time + delay_seconds - self._loop.now)
        del self._peers[victim]
        if fault.action == "kill":
            victim.stop_process(loses_power=False)
        else:
            victim.process.is_paused = True

    async def measure_round(self) -> dict[str, Any]:
        round_number = self._state.round + 1
        sent_counts = {site: site.traffic.bytes_sent for site in self._peers}
        while not (
            histories := [peer.history for peer in self._peers.values() if peer.history.state.round >= round_number]
        ):
            await asyncio.sleep(_POLL_SECONDS)
        commit_seconds, entry = self._loop.now - self._start_time, histories[0].last_entry
        idle_seconds = collections.defaultdict[str, list[float]](list)

        async def wait_for_model(site: Site) -> None:
            while self._peers[site].store.newest_round < round_number:
                await asyncio.sleep(_POLL_SECONDS)
            if submitted_at := self._submit_times.get(site.key):
                idle_seconds[f"{site.host.bytes_per_second * 8e-6:g}"].append(self._loop.now - submitted_at)

        await asyncio.gather(*map(wait_for_model, self._peers))
        return {
            "round": round_number,
            "commit_seconds": commit_seconds,
            "last_model_seconds": self._loop.now - self._start_time,
            "idle_seconds_by_mbit": {rate: statistics.median(values) for rate, values in idle_seconds.items()},
            "merged_count": len(entry.updates),
            "owner_count": sum(map(bool, entry.owner_weights)),
            "max_sent_megabytes": max(site.traffic.bytes_sent - sent_counts[site] for site in self._peers) / 1e6,
        }

    async def _submit_update(self, peer: Peer, delay_seconds: float) -> None:
        async def send_body() -> AsyncIterator[bytes]:
            yield self._content

        await asyncio.sleep(delay_seconds)
        self._submit_times[peer.key] = self._loop.now
        with contextlib.suppress(RequestError):
            await submit_update(peer, UpdateRequest(self._state.round + 1, self._state.model_hash, 1), send_body())


async def run_rounds(loop: VirtualLoop, options: argparse.Namespace) -> AsyncIterator[dict[str, Any]]:
    sites = SharedSites(loop, len(options.link_mbit), 0)
    sites.link_rates = [rate * 1e6 / 8 for rate in options.link_mbit]
    sites.round_trip_seconds = options.round_trip_ms / 1000
    settings = {"round_interval_seconds": options.interval, "close_early": False} if options.interval else {}
    settings |= {"max_group_size": options.max_group_size} if options.max_group_size else {}
    (study,) = await sites.start_studies([options.parameters], **settings)
    faults = {fault.round: fault for fault in options.faults}
    for round_number in range(1, options.rounds + 1):
        await asyncio.sleep(_SETTLE_SECONDS)
        simulated = SimulatedRound(study)
        straggler_count = round(options.stragglers * len(study.sites))
        simulated.start_submissions(random.Random(round_number).sample(study.sites, straggler_count))
        if fault := faults.get(round_number):
            injection = asyncio.ensure_future(simulated.inject_fault(fault, options.fault_delay_seconds))
        yield await simulated.measure_round() | {"fault": fault and f"{fault.action}:{fault.target}"}
        if fault:
            await injection
            for site in study.sites:
                site.start_process(study.genesis, lambda *_: None)
                loop.resume_process(site.process)
            await wait_for_models(study)


def parse_options(arguments: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--link-mbit", type=parse_link_rates, required=True, help="COUNTxRATE,...")
    add("--parameters", type=int, default=5_000_000)
    add("--round-trip-ms", type=float, default=2)
    add("--interval", type=float, help="without it, all sites submit at once")
    add("--stragglers", type=float, default=0)
    add("--max-group-size", type=int)
    add("--rounds", type=int, default=3)
    add("--fault", dest="faults", type=parse_fault, action="append", default=[], help="ROUND:kill|pause:leader|owner")
    add("--fault-delay-seconds", type=float, default=0.1, help="from the time at which `commit_seconds` starts")
    return parser.parse_args(arguments)


async def print_rounds(loop: VirtualLoop) -> None:
    async for result in run_rounds(loop, parse_options()):
        print_json(result)


if __name__ == "__main__":
    virtual_loop = VirtualLoop()
    virtual_loop.run_simulation(print_rounds(virtual_loop))
    # The peers' coroutines cannot be closed without their event loop.
    os._exit(0)
