"""A source whose pause ends during the probe of its link does not count as withholding its chunks."""

import asyncio

import pytest
from msgspec.structs import replace

from swarmledger import tuning
from swarmledger.ledger.entry import ExclusionReason
from tests.simulator.scenarios import assert_scenario_passes, get_latest_entry, wait_for_more_rounds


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
