"""A joiner also waits for the rounds that commit after its approval, and those rounds do not starve it."""

import asyncio

import pytest

from simulator.trainer import Trainer
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_model_handover import (
    assert_waits_for_the_backfill,
    start_join,
    suspend_backfill,
)
from tests.simulator.test_shared_files import apply_change


def test_delayed_replacement_waits_for_the_models_after_its_approval():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        resume_backfill, (leaver, _, returning, joiner) = suspend_backfill(), study.sites
        study.is_healed = True
        admission = start_join(study, joiner, ReplaceMember(leaver.name, leaver.key, joiner.member))
        await wait_until(study, lambda: joiner.peer, "the joiner's start")
        joiner.disk.capacity_bytes = joiner.disk.get_used_bytes() + 300_000
        await wait_for_more_rounds(study, 4)
        returning.stop_process(loses_power=False)
        await wait_for_more_rounds(study, 6)
        study.start_site(returning)
        await wait_for_more_rounds(study, 3)
        assert not admission.done()
        study.retire_site(leaver)
        await asyncio.sleep(10)
        joiner.disk.capacity_bytes = float("inf")
        await assert_waits_for_the_backfill(study, resume_backfill, admission.done)

    assert_scenario_passes(run_scenario, 3, 1, parameter_count=150_000)


@pytest.mark.parametrize(
    ("founder_count", "joiner_count", "max_group_size", "bytes_per_second"),
    [(3, 1, 64, 40_000), (2, 4, 64, 100_000), (7, 3, 3, 40_000)],
)
def test_slow_joiners_are_admitted_during_short_rounds(founder_count, joiner_count, max_group_size, bytes_per_second):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 4)
        study.is_healed, joiners = True, study.sites[founder_count:]
        for site in joiners:
            study.fabric.set_bandwidth(site.host, bytes_per_second)
        admissions = [start_join(study, site, AddMember(site.member)) for site in joiners]
        await wait_until(study, lambda: all(item.done() for item in admissions), "the admissions")

    settings = {"round_interval_seconds": 1.0, "close_early": True, "max_group_size": max_group_size}
    assert_scenario_passes(run_scenario, founder_count, joiner_count, parameter_count=20_000, **settings)


def test_former_member_on_a_slow_link_is_admitted_again():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        study.is_healed, site = True, study.sites[3]
        await apply_change(study, RemoveMember(site.name, site.key))
        await wait_for_more_rounds(study, 3)
        study.fabric.set_bandwidth(site.host, 20_000)
        Trainer._draw_training_seconds = lambda trainer: 0.2
        await apply_change(study, AddMember(site.member))
        await wait_until(study, lambda: site in study.members, "the readmission")

    assert_scenario_passes(run_scenario, 4, parameter_count=40_000, round_interval_seconds=30.0, close_early=True)
