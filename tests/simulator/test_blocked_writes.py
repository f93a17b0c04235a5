"""A site whose compute threads all wait for its disk still sends the chunks that it holds."""

import asyncio

from swarmledger import tuning
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_phase,
)


def test_update_is_merged_while_the_compute_threads_of_its_site_are_blocked(monkeypatch):
    monkeypatch.setattr(tuning, "SCRATCH_MEMORY_BYTES", 1)

    async def run_scenario(study):
        await wait_for_full_round(study)
        for site in study.sites:
            site.host.bytes_per_second = 2e5
        site = await wait_for_phase(study, "sealed")
        runtime, is_blocked = site.peer.data.session._services.context.runtime, True

        async def run_compute(byte_count, function, run=runtime.run_compute):
            while is_blocked and byte_count:
                await asyncio.sleep(0.1)
            return await run(byte_count, function)

        runtime.run_compute = run_compute
        await wait_for_more_rounds(study, 1)
        assert len(get_latest_entry(study).updates) == len(study.sites)
        is_blocked = False
        await wait_for_full_round(study)

    assert_scenario_passes(run_scenario, 5, parameter_count=100_000, close_early=True, round_interval_seconds=30.0)
