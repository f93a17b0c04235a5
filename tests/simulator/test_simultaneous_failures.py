"""With several groups, members that fail together leave the sealed list together, and soon."""

import asyncio

import pytest

from swarmledger import tuning
from swarmledger.protocol.requests import EntriesRequest
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_next_leader,
    wait_for_phase,
    withhold_merged_chunks,
)

MEMBER_COUNT = 32
STUDY = {"parameter_count": 12_000, "max_group_size": 16, "round_interval_seconds": 40.0, "close_early": True}
# A power loss is noticed by pings, whose phases depend on the seed.
FAILURES = [
    *((victim_count, False, 1, 0) for victim_count in (1, 6)),
    *((victim_count, True, 1.5, 0) for victim_count in (1, 6)),
    *(pytest.param(6, True, 1.5, seed, marks=pytest.mark.slow) for seed in range(1, 21)),
]


@pytest.fixture(autouse=True)
def use_heartbeat_interval_of_1000_members(monkeypatch):
    monkeypatch.setattr(tuning, "LEADER_HEARTBEATS_PER_SECOND", MEMBER_COUNT / 2.5)


@pytest.mark.parametrize(("victim_count", "loses_power", "max_heartbeat_count", "seed"), FAILURES)
def test_failed_members_cost_one_new_list(victim_count, loses_power, max_heartbeat_count, seed):
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        detector = leader.peer.replica.detector
        # One victim is the leader's neighbor, and the others are not.
        neighbors = [site for site in study.sites if site.key in leader.peer.get_neighbors()]
        others = [site for site in study.sites if site is not leader and site not in neighbors]
        victims = [others[0], neighbors[0], *others[4::4]][:victim_count]
        for site in victims:
            withhold_merged_chunks(site)
        assert await wait_for_phase(study, "sealed") is leader
        failed_at = study.loop.now
        planner = leader.peer.replica.election.leadership.builder.planner
        for site in victims:
            site.stop_process(loses_power=loses_power)
        list_sizes = set()
        round_number = study.checker.state.round
        while study.checker.state.round == round_number:
            list_sizes.add(len(planner.plan.updates))
            await asyncio.sleep(0.01)
        assert list_sizes == {MEMBER_COUNT, MEMBER_COUNT - victim_count}
        assert study.loop.now - failed_at < max_heartbeat_count * detector.heartbeat_seconds

    assert_scenario_passes(run_scenario, MEMBER_COUNT, seed=seed, **STUDY)


@pytest.mark.parametrize(("victim_count", "loses_power", "max_heartbeat_count", "seed"), FAILURES)
def test_members_without_a_link_to_the_failed_leader_replace_it_soon(
    victim_count, loses_power, max_heartbeat_count, seed
):
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        withhold_merged_chunks(leader)
        assert await wait_for_phase(study, "sealed") is leader
        failed_at = study.loop.now
        heartbeat_seconds = leader.peer.replica.detector.heartbeat_seconds
        successor = leader.peer.replica.election.directive.successor
        others = [site for site in study.sites if site is not leader and site.key != successor]
        for site in [leader, *others][:victim_count]:
            site.stop_process(loses_power=loses_power)
        await wait_for_more_rounds(study, 1)
        assert len(get_latest_entry(study).updates) == MEMBER_COUNT - victim_count
        assert study.loop.now - failed_at < max_heartbeat_count * heartbeat_seconds

    assert_scenario_passes(run_scenario, MEMBER_COUNT, seed=seed, **STUDY)


def test_member_that_stalls_briefly_keeps_its_update():
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_phase(study, "sealed")
        site = next(site for site in study.sites if site is not leader)
        site.process.is_paused = True
        await asyncio.sleep(1.2)
        study.loop.resume_process(site.process)
        await wait_for_more_rounds(study, 1)
        assert len(get_latest_entry(study).updates) == MEMBER_COUNT

    assert_scenario_passes(run_scenario, MEMBER_COUNT, **STUDY)


def test_member_whose_links_are_reset_keeps_its_update():
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_phase(study, "sealed")
        site = next(site for site in study.sites if site is not leader and site.key not in leader.peer.get_neighbors())
        for connection in [connection for connection in study.fabric.connections if connection.host is site.host]:
            connection.close()
        await wait_for_more_rounds(study, 1)
        assert len(get_latest_entry(study).updates) == MEMBER_COUNT

    assert_scenario_passes(run_scenario, MEMBER_COUNT, **STUDY)


def test_leaders_of_a_large_study_do_not_dial_failed_members(monkeypatch):
    async def run_scenario(study):
        await wait_for_full_round(study)
        victims = study.sites[-8:]
        for site in victims:
            site.stop_process(loses_power=True)
        await wait_for_more_rounds(study, 1)
        await asyncio.sleep(40)
        round_number = study.checker.state.round
        while study.checker.state.round < round_number + 3:
            for site in study.sites[:-8]:
                dialed_keys = {state.remote_key for state in site.peer.dialer.states.values()}
                assert dialed_keys.intersection(victim.key for victim in victims) <= set(site.peer.get_neighbors())
            await asyncio.sleep(0.5)
        for site in victims:
            study.start_site(site)
        await wait_for_full_round(study, timeout_seconds=120)

    monkeypatch.setattr(tuning, "MAX_PENDING_CONNECTIONS", MEMBER_COUNT - 1)
    assert_scenario_passes(run_scenario, MEMBER_COUNT, **STUDY | {"close_early": False, "round_interval_seconds": 15.0})


def test_members_that_return_together_fetch_entries_from_their_neighbors():
    async def run_scenario(study):
        await wait_for_full_round(study)
        victims = study.sites[-10:]
        for site in victims:
            site.process.is_paused = True
        await wait_for_more_rounds(study, 1)
        sources = []
        for site in victims:
            record_entry_sources(site, sources)
            study.loop.resume_process(site.process)
        await wait_for_full_round(study)
        assert {site for site, _ in sources} == set(victims)
        assert all(key in site.peer.get_neighbors() for site, key in sources)

    assert_scenario_passes(run_scenario, MEMBER_COUNT, **STUDY)


def record_entry_sources(site, sources):
    call = site.peer.rpc.call

    def record_call(destination, request, reply_type):
        if isinstance(request, EntriesRequest):
            sources.append((site, destination))
        return call(destination, request, reply_type)

    site.peer.rpc.call = record_call
