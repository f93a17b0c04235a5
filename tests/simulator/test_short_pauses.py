"""A source whose pause ends during the probe of its link does not count as withholding its chunks."""

import asyncio

import pytest
from msgspec.structs import replace

from simulator.stalling_faults import inject_stalling_fault
from swarmledger import tuning
from swarmledger.ledger.entry import ExclusionReason
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_until,
)


@pytest.mark.parametrize("is_paused", [False, True])
def test_source_without_chunks_is_blamed_only_if_its_heartbeats_continue(is_paused):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1, 200)
        await asyncio.sleep(10)
        receiver, source, _ = study.sites
        health, index = receiver.peer.data.health, study.checker.state.members.indices[source.key]
        reply_seconds = tuning.PROBE_REPLY_TIMEOUTS * receiver.peer.replica.detector.timeout_seconds
        health.handle_commit(entry := get_latest_entry(study), ())
        source.process.is_paused = is_paused
        study.loop.start_task(receiver.process, health.track_request(source.key, asyncio.sleep(100)))
        await asyncio.sleep(1.3 * reply_seconds)
        study.loop.resume_process(source.process)
        await asyncio.sleep(reply_seconds / 2)
        health.handle_commit(replace(entry, excluded=((index, ExclusionReason.UPLOAD_TOO_SLOW),)), ())
        assert health.list_degraded_members() == (() if is_paused else (index,))

    assert_scenario_passes(run_scenario, 3, round_interval_seconds=100.0)


@pytest.mark.parametrize(("site_index", "pause_seconds"), [(0, 0), (0, 2.8), (3, 2.6), (4, 2.8)])
def test_withholding_member_delays_one_round_until_its_drop_despite_a_pause(site_index, pause_seconds):
    async def run_scenario(study):
        await wait_for_full_round(study)
        site = study.sites[site_index]
        with inject_stalling_fault("withholding", site):
            await asyncio.sleep(0.05)
            while site.peer.create_status().update is None:
                await asyncio.sleep(0.005)
            first_round = study.checker.state.round + 1
            site.process.is_paused = True
            await asyncio.sleep(pause_seconds)
            study.loop.resume_process(site.process)
            # The drop comes 41 s after the round's start, and a request to the member times out after 15 s or more.
            await wait_until(study, lambda: study.checker.state.round >= first_round + 2, "three rounds", 50)

    assert_scenario_passes(run_scenario, 5, close_early=True, round_interval_seconds=30.0, parameter_count=12_000)
