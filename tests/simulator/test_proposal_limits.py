"""The known cases in which an acknowledged request is not applied."""

import asyncio

import pytest

from swarmledger.ledger.governance import AddMember
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds
from tests.simulator.test_proposal_requests import open_round, propose_at_sites, set_rate, start_joiner


@pytest.mark.xfail(strict=True, reason="the first addition raises the majority above the second one's approvals")
def test_approved_addition_is_applied_after_another():
    async def run_scenario(study):
        await open_round(study)
        *approvers, _, first_joiner, second_joiner = study.sites
        for site in (first_joiner, second_joiner):
            await propose_at_sites(study, approvers, AddMember(site.member))
        for site in (first_joiner, second_joiner):
            start_joiner(study, site)
            await wait_for_more_rounds(study, 4)
        assert second_joiner in study.members

    assert_scenario_passes(run_scenario, 3, joiner_count=2)


@pytest.mark.xfail(strict=True, reason="a peer remembers only in memory which proposals a correction has replaced")
def test_correction_is_renewed_after_a_restart():
    async def run_scenario(study):
        await open_round(study)
        first, second, _ = study.sites
        await propose_at_sites(study, study.sites, set_rate(10))
        await propose_at_sites(study, [first], set_rate(1))
        first.stop_process(loses_power=False)
        study.start_site(first)
        await wait_for_more_rounds(study, 2)
        await asyncio.sleep(1)
        await propose_at_sites(study, [second], set_rate(1))
        await wait_for_more_rounds(study, 2)
        assert study.checker.state.settings.training == {"rate": 1}

    assert_scenario_passes(run_scenario, 3)
