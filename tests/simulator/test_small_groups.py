"""One member's slow link in a group that is too small for its receivers to tell which end is slow."""

import math
import random

import pytest

from swarmledger.ledger.entry import ExclusionReason
from tests.simulator.scenarios import (
    assert_scenario_passes,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_next_leader,
)


def assert_no_other_update_is_dropped(study, slow_site):
    dropped_keys = {
        study.checker.state.members.keys[index]
        for entry in study.checker.entries.values()
        for index, reason in entry.excluded
        if reason is ExclusionReason.UPLOAD_TOO_SLOW
    }
    assert dropped_keys <= {slow_site.key}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(48))
def test_slow_link_costs_no_other_member_its_update(seed):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        slow_site = study.sites[0]
        study.fabric.set_bandwidth(slow_site.host, 10_000)
        await wait_for_more_rounds(study, 4, timeout_seconds=300)
        assert_no_other_update_is_dropped(study, slow_site)

    settings = {"max_group_size": 4, "min_updates": 1, "close_early": True}
    assert_scenario_passes(run_scenario, 8, seed=seed, parameter_count=40_000, **settings)


def assert_saturated_leader_drops_no_other_update(member_count, seed):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        slow_site = await wait_for_next_leader(study)
        study.fabric.set_bandwidth(slow_site.host, 1000)
        await wait_for_more_rounds(study, 4, timeout_seconds=300)
        assert_no_other_update_is_dropped(study, slow_site)

    assert_scenario_passes(run_scenario, member_count, seed=seed, max_group_size=4, min_updates=1)


def test_leader_on_a_saturated_link_costs_no_other_member_its_update():
    assert_saturated_leader_drops_no_other_update(member_count=7, seed=1)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(48))
def test_no_schedule_with_a_saturated_leader_drops_a_healthy_update(seed):
    assert_saturated_leader_drops_no_other_update(member_count=5, seed=seed)


def assert_slow_links_stall_no_round(seed):
    async def run_scenario(study):
        generator = random.Random(seed)
        for _ in range(6):
            await wait_for_full_round(study, timeout_seconds=600)
            leader = await wait_for_next_leader(study)
            slow_site = generator.choice([site for site in study.sites if site is not leader])
            study.fabric.set_bandwidth(slow_site.host, 6000)
            await wait_for_more_rounds(study, 1, timeout_seconds=45)
            study.fabric.set_bandwidth(slow_site.host, math.inf)

    assert_scenario_passes(run_scenario, 6, seed=seed, parameter_count=200_000, max_group_size=2, close_early=True)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(24))
def test_no_schedule_with_one_slow_link_stalls_a_round(seed):
    assert_slow_links_stall_no_round(seed)
