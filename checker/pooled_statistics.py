"""Large pooled statistics, which all members submit at once, and which the round's entry repeats."""

import asyncio
import contextlib
from collections.abc import Callable

import numpy as np

from checker.machine import Machine
from checker.membership import get_ready_members
from checker.site import Site
from swarmledger.errors import SwarmLedgerError

VALUE_COUNT = 20_000
# Each total stays in the study's state, which has room for 4 MiB.
MAX_STATISTIC_COUNT = 12


def generate_values(member_name: str, index: int) -> list[int]:
    generator = np.random.default_rng([index, *member_name.encode()])
    return generator.integers(2**40, size=VALUE_COUNT).tolist()  # type: ignore[no-any-return]


async def pool_statistics(machine: Machine, is_finished: Callable[[], bool]) -> None:
    for index in range(MAX_STATISTIC_COUNT):
        sites = get_ready_members(machine)
        results = await asyncio.gather(*(asyncio.to_thread(fetch_total, site, sites, index) for site in sites))
        for site, is_correct in zip(sites, results, strict=True):
            if is_correct is not None:
                machine.record("statistic", site=site.site_id, index=index, is_correct=is_correct)
        if is_finished() and any(results):
            return
        await machine.wait_for_rounds(3)


def fetch_total(site: Site, contributors: list[Site], index: int) -> bool | None:
    """Submit the values of `site`. Return whether the total is correct, or None if a fault has prevented it."""
    name = f"sums-{index}"
    arrays = {name: {"dtype": "int64", "values": generate_values(site.name, index)}}
    with contextlib.suppress(SwarmLedgerError):
        body = {"arrays": arrays, "members": [item.name for item in contributors]}
        site.request("PUT", f"/v1/statistics/{name}", body, timeout_seconds=30)
        total = site.request("GET", f"/v1/statistics/{name}?wait=10", timeout_seconds=20)
        expected = np.sum([generate_values(member_name, index) for member_name in total["members"]], axis=0)
        return np.array_equal(total["sums"][name], expected)
    return None
