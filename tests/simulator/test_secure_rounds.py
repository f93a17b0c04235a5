"""A decided masked sum is given up only if what it needs is gone."""

import asyncio

import pytest

from simulator.faults import FaultInjector
from simulator.schedule import PHASES, Fault
from swarmledger.api.warnings.no_merge import check_merges
from swarmledger.peer.view import create_view
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_for_phase, wait_until


@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize("kind", ["kill", "pause", "isolate"])
@pytest.mark.parametrize("phase", PHASES)
def test_one_failure_loses_no_decided_list(phase, kind, member_count):
    async def run_scenario(study):
        counters = study.checker.counters
        for seed in range(2):
            await FaultInjector(study, Fault(kind, 0.1, phase, 25, seed)).run_fault()
            merge_count = counters["secure merges"]
            await study.wait_until(lambda merge_count=merge_count: counters["secure merges"] > merge_count + 1)
        assert counters["excluded as sum_unrecoverable"] == 0

    assert_scenario_passes(run_scenario, member_count, parameter_count=2000, secure_aggregation=True)


async def stop_sites_at_decision(study, loses_power=True):
    """Stop every machine when a majority has accepted a list, before anything is unmasked. Return the round."""
    await wait_for_more_rounds(study, 1, 200)
    while True:
        leader = await wait_for_phase(study, "chosen", 200)
        if (decision := leader.peer.replica.election.directive.decision) and decision.masked_list:
            break
    for site in study.sites:
        site.stop_process(loses_power=loses_power)
    return decision.round


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("member_count", "settings"), [(3, {}), (5, {}), (12, {"max_group_size": 8})])
def test_power_loss_of_every_member_loses_no_decided_list(member_count, settings, seed):
    async def run_scenario(study):
        round_number = await stop_sites_at_decision(study)
        for site in study.sites:
            study.start_site(site)
        await wait_for_more_rounds(study, 2)
        assert len(study.checker.entries[round_number].updates) == member_count
        names = [name for site in study.sites for name in site.disk.list_files("masked")]
        assert not [name for name in names if name.startswith(f"{round_number}-")]

    assert_scenario_passes(run_scenario, member_count, seed=seed, secure_aggregation=True, **settings)


def is_unrecoverable_sum_reported(site):
    return site.peer and any("sum_unrecoverable at" in alert.message for alert in check_merges(create_view(site.peer)))


@pytest.mark.parametrize("damage", ["header", "chunk", "truncated"])
def test_damaged_files_lose_the_round_and_give_no_wrong_model(damage):
    async def run_scenario(study):
        round_number = await stop_sites_at_decision(study)
        for site in study.sites:
            for name in site.disk.list_files("masked"):
                file = site.disk.open_file(f"masked/{name}")
                if damage == "truncated":
                    file.resize(file.get_size() - 1)
                else:
                    file.write(50 if damage == "header" else file.get_size() - 8, bytes(8))
            study.start_site(site)
        async with asyncio.timeout(60):
            for site in study.sites:
                await wait_until(study, lambda site=site: is_unrecoverable_sum_reported(site), "the warning no_merge")
            await wait_until(study, lambda: study.checker.state.round > round_number, "the next round")
        entries = study.checker.entries
        assert {reason.name for _, reason in entries[round_number].excluded} == {"SUM_UNRECOVERABLE"}
        assert len(entries[round_number + 1].updates) == 3

    assert_scenario_passes(run_scenario, 3, secure_aggregation=True)


@pytest.mark.parametrize(("outage_seconds", "expected_update_count"), [(45, 7), (100, 0)])
def test_leader_waits_one_interval_for_the_only_holders_of_a_sum(outage_seconds, expected_update_count):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1, 200)
        leader = await wait_for_phase(study, "chosen", 200)
        round_number, members = leader.peer.replica.election.directive.decision.round, study.checker.state.members
        holders = [
            site for site in study.sites if (members.indices[site.key] - members.indices[leader.key]) % 7 in (1, 3, 5)
        ]
        for site in holders:
            site.stop_process(loses_power=False)
        await asyncio.sleep(outage_seconds)
        for site in holders:
            study.start_site(site)
        await wait_until(study, lambda: study.checker.state.round > round_number, "the next round", 200)
        assert len(study.checker.entries[round_number].updates) == expected_update_count

    settings = {"secure_aggregation": True, "round_interval_seconds": 60.0, "close_early": True}
    assert_scenario_passes(run_scenario, 7, parameter_count=12_000, **settings)


def test_failure_of_adjacent_members_loses_no_decided_list():
    async def run_scenario(study):
        round_number = await stop_sites_at_decision(study, loses_power=False)
        for site in study.sites:
            if study.checker.state.members.indices[site.key] >= 3:
                study.start_site(site)
        await wait_for_more_rounds(study, 1)
        assert len(study.checker.entries[round_number].updates) == 7

    assert_scenario_passes(run_scenario, 7, parameter_count=12_000, secure_aggregation=True)
