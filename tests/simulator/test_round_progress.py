"""Outages cost a round neither its commit nor the updates of the groups that had none."""

import asyncio

import pytest

from swarmledger.ledger.entry import ExclusionReason
from tests.simulator.scenarios import (
    assert_scenario_passes,
    isolate_site,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_until,
)

GROUP_SETTINGS = {"secure_aggregation": True, "max_group_size": 8, "round_interval_seconds": 60.0, "close_early": True}


@pytest.mark.parametrize("is_restart", [True, False])
def test_short_outages_in_a_bare_majority_do_not_postpone_a_round_forever(is_restart):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1, 200)
        absent, flapping, _ = study.sites
        absent.stop_process(loses_power=False)
        first_round = study.checker.state.round
        for _ in range(16):
            if is_restart:
                flapping.stop_process(loses_power=False)
                await asyncio.sleep(12)
                study.start_site(flapping)
            else:
                paths = isolate_site(study, flapping)
                await asyncio.sleep(12)
                study.fabric.unblock_paths(paths)
            await asyncio.sleep(38)
        assert study.checker.state.round >= first_round + 3

    assert_scenario_passes(run_scenario, 3, round_interval_seconds=100.0)


async def isolate_sites_before_the_last_update(study, sites, *, is_noticed):
    """Return the round's entry. The list is unknown until the last update, so nobody has saved the list's shares."""
    await wait_for_full_round(study, 200)
    last, *others = study.sites
    last.trainer_task.cancel()
    round_number = study.checker.state.round + 1
    await asyncio.sleep(5)
    assert all(site.peer.data.session.own_update.header for site in others)
    if not is_noticed:
        study.restart_trainer(last)
        while not last.peer.data.session.own_update.receiving_count:
            await asyncio.sleep(0.001)
    for site in sites:
        isolate_site(study, site)
    if is_noticed:
        await asyncio.sleep(15)
        study.restart_trainer(last)
    await wait_until(study, lambda: study.checker.state.round >= round_number, "the commit", 300)
    return study.checker.entries[round_number]


def test_group_that_loses_its_share_holders_before_the_seal_costs_only_its_own_updates():
    async def run_scenario(study):
        entry = await isolate_sites_before_the_last_update(study, [study.sites[7], study.sites[11]], is_noticed=False)
        assert len(entry.updates) == 9

    assert_scenario_passes(run_scenario, 12, outbound_only_indices=(7, 11), **GROUP_SETTINGS)


def test_punctual_sites_of_a_group_that_lost_a_site_have_too_few_updates():
    async def run_scenario(study):
        entry = await isolate_sites_before_the_last_update(study, [study.sites[11]], is_noticed=True)
        assert dict(entry.excluded) == {
            3: ExclusionReason.TOO_FEW_UPDATES,
            7: ExclusionReason.TOO_FEW_UPDATES,
            11: ExclusionReason.OFFLINE,
        }

    assert_scenario_passes(run_scenario, 12, **GROUP_SETTINGS)


def test_outage_that_postpones_nothing_leaves_the_postponement_for_a_later_one():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1, 200)
        absent, flapping, stable = study.sites
        absent.stop_process(loses_power=False)
        for outage_seconds in (12, 100):
            paths = isolate_site(study, flapping)
            await asyncio.sleep(outage_seconds)
            study.fabric.unblock_paths(paths)
            await asyncio.sleep(15)
        assert study.checker.state.round == 1 and stable.peer.replica.clock.deadline > study.loop.time()

    assert_scenario_passes(run_scenario, 3, round_interval_seconds=100.0)
