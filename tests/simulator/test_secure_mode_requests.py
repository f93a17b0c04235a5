"""No sequence of requests gives the members an unmasked update, or a plain and a masked sum of one base model."""

import asyncio

import pytest

from simulator.operators import apply_change
from swarmledger.ledger.governance import AddMember, RemoveMember, SetSettings
from swarmledger.peer.approvals import propose_change
from tests.simulator.scenarios import assert_scenario_passes, wait_for_full_round, wait_for_more_rounds
from tests.simulator.test_proposal_requests import (
    create_revert,
    list_states,
    open_round,
    propose_at_sites,
    send_request,
)

TURN_ON = SetSettings({"secure_aggregation": True})
TURN_OFF_SPELLINGS = [SetSettings({"secure_aggregation": value}) for value in (False, None)]


async def assert_refused(study, sites, change):
    responses = [await send_request(study, site, propose_change, change) for site in sites]
    assert set(list_states(responses)) == {"invalid_proposal"}


def is_secure_since(study, first_round):
    states = study.checker.states
    return all(
        states[number].settings.secure_aggregation for number in range(first_round, study.checker.state.round + 1)
    )


@pytest.mark.parametrize("turn_off", TURN_OFF_SPELLINGS)
def test_members_cannot_turn_it_off_between_the_removal_and_the_readmission_of_a_site(turn_off):
    async def run_scenario(study):
        await open_round(study)
        *others, absent = study.sites
        absent.stop_process(loses_power=False)
        await apply_change(study, RemoveMember(absent.name, absent.key))
        await asyncio.sleep(1)
        await assert_refused(study, others, turn_off)
        study.start_site(absent)
        await apply_change(study, AddMember(absent.member))
        await wait_for_full_round(study)
        assert absent.key in study.checker.state.members and is_secure_since(study, 0)

    assert_scenario_passes(run_scenario, 4, secure_aggregation=True)


def test_requests_from_before_the_switch_do_not_turn_it_off_again():
    async def run_scenario(study):
        await open_round(study)
        for change in TURN_OFF_SPELLINGS:
            await propose_at_sites(study, study.sites, change)
        await apply_change(study, TURN_ON)
        first_round = study.checker.state.round
        await wait_for_more_rounds(study, 3)
        for change in TURN_OFF_SPELLINGS:
            await assert_refused(study, study.sites, change)
        await wait_for_full_round(study)
        assert is_secure_since(study, first_round)

    assert_scenario_passes(run_scenario, 3)


def test_revert_to_the_base_model_of_a_plain_sum_is_refused_after_the_switch():
    async def run_scenario(study):
        await open_round(study)
        await apply_change(study, TURN_ON)
        await asyncio.sleep(1)
        await assert_refused(study, study.sites, create_revert(study, 0))

    assert_scenario_passes(run_scenario, 4)
