"""Workload L in the simulator, where only the links take time. `benchmarks.many_studies` runs it on real peers.

Usage: python -m benchmarks.simulated_studies concurrent|mixed [--sites N] [--large-megabytes M] [--uncoordinated]
"""

import argparse
import asyncio
import statistics
from typing import Any

from benchmarks.report import print_json
from simulator.loop import VirtualLoop
from simulator.shared_links import SharedSites, wait_for_models

BYTES_PER_SECOND = 100e6 / 8


async def measure_concurrent(
    sites: SharedSites, site_count: int, study_count: int = 8, parameter_count: int = 5_000_000, round_count: int = 2
) -> dict[str, Any]:
    studies, rounds = await sites.start_studies([parameter_count] * study_count), []
    for _ in range(round_count):
        rounds.append(await asyncio.gather(*map(sites.run_round, studies)))
        await asyncio.gather(*map(wait_for_models, studies))
    link_seconds = study_count * 2 * 1.02 * parameter_count * (site_count - 1) / site_count / BYTES_PER_SECOND
    return {
        "link_seconds": link_seconds,
        "first_commit_ratios": [min(results).commit_seconds / link_seconds for results in rounds],
        "last_commit_ratios": [max(results).commit_seconds / link_seconds for results in rounds],
        "inclusion": statistics.mean(result.merged_count / site_count for results in rounds for result in results),
    }


async def measure_mixed(sites: SharedSites, site_count: int, large_parameter_count: int) -> dict[str, Any]:
    small, large = await sites.start_studies([1_250_000, large_parameter_count])
    alone, shared = [], []
    for _ in range(3):
        alone.append(await sites.run_round(small))
        await wait_for_models(small)
    large_round = asyncio.ensure_future(sites.run_round(large))
    await asyncio.sleep(0.2)
    while not large_round.done():
        result = await sites.run_round(small)
        shared += [] if large_round.done() else [result]
        await wait_for_models(small)
    alone_seconds = statistics.median(result.commit_seconds for result in alone)
    return {
        "alone_seconds": alone_seconds,
        "shared_ratios": [result.commit_seconds / alone_seconds for result in shared],
        "large_seconds": large_round.result().commit_seconds,
        "inclusion": statistics.mean(
            result.merged_count / site_count for result in (*alone, *shared, large_round.result())
        ),
    }


async def run_scenario(loop: VirtualLoop, arguments: argparse.Namespace) -> None:
    sites = SharedSites(loop, arguments.sites, BYTES_PER_SECOND, is_coordinated=not arguments.uncoordinated)
    if arguments.scenario == "concurrent":
        print_json(await measure_concurrent(sites, arguments.sites))
    else:
        print_json(await measure_mixed(sites, arguments.sites, int(arguments.large_megabytes * 1e6 / 4)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["concurrent", "mixed"])
    parser.add_argument("--sites", type=int, default=16)
    parser.add_argument("--large-megabytes", type=float, default=400)
    parser.add_argument("--uncoordinated", action="store_true", help="Each study schedules as if it were alone.")
    virtual_loop = VirtualLoop()
    virtual_loop.run_simulation(run_scenario(virtual_loop, parser.parse_args()))
