"""A round that cannot merge, because trainers keep crashing, does not delay the change that repairs them."""

import asyncio

import pytest

from swarmledger.ledger.governance import SetSettings
from swarmledger.protocol.agent_report import AgentReport, AgentState
from tests.simulator.scenarios import assert_scenario_passes, wait_for_full_round, wait_until
from tests.simulator.test_shared_files import apply_change


@pytest.mark.parametrize("has_crashed", [True, False])
def test_approved_change_discards_too_few_updates_only_after_a_crash(has_crashed):
    async def run_scenario(study):
        await wait_for_full_round(study, 200)
        healthy_site, *other_sites = study.sites

        async def report_crashes(peer):
            while True:
                peer.trainer.record_agent_report(AgentReport(AgentState.FAILED, 1), peer.now)
                await asyncio.sleep(5)

        for site in other_sites:
            site.trainer_task.cancel()
            study.loop.start_task(
                site.process, report_crashes(site.peer) if has_crashed else site.peer.trainer.end_training()
            )
        await wait_until(study, lambda: healthy_site.peer.data.session.own_update.header, "an update")
        await asyncio.sleep(2)
        started_at = study.loop.time()
        await apply_change(study, SetSettings({"training": {"rate": 1}}))
        assert (study.loop.time() - started_at < 20) == has_crashed

    assert_scenario_passes(run_scenario, 3, min_updates=2, close_early=True, round_interval_seconds=100.0)
