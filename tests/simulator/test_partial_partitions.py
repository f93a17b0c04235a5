"""A leader that cannot reach a member passes the round on, and its successor continues a deadline extension."""

import asyncio

import pytest
from msgspec.structs import replace

from swarmledger.ledger.entry import ExclusionReason
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_next_leader,
    wait_until,
)


def keep_links(study, site, neighbors):
    paths = [(site.host, other.host) for other in study.sites if other not in neighbors]
    study.fabric.block_paths(paths + [path[::-1] for path in paths])


def separate_sites(study, first, second):
    """Leave the two sites without a link and without a common relay. `first` still reaches every other site."""
    relay, *others = [site for site in study.sites if site not in (first, second)]
    keep_links(study, first, [relay])
    keep_links(study, second, others)


@pytest.mark.parametrize(
    ("member_count", "settings"), [(6, {}), (6, {"round_interval_seconds": 1.0}), (8, {"max_group_size": 4})]
)
def test_poorly_connected_leader_does_not_exclude_a_member_that_the_others_hear(member_count, settings):
    async def run_scenario(study):
        await wait_for_full_round(study)
        separate_sites(study, study.sites[1], study.sites[4])
        await asyncio.sleep(30)
        first_round = study.checker.state.round + 1
        await wait_for_more_rounds(study, 2 * member_count, timeout_seconds=600)
        for round_number in range(first_round, study.checker.state.round + 1):
            assert ExclusionReason.OFFLINE not in dict(study.checker.entries[round_number].excluded).values()

    assert_scenario_passes(run_scenario, member_count, **settings)


def test_round_that_needs_every_update_gets_a_leader_that_reaches_every_member():
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        separate_sites(study, leader, next(site for site in study.sites if site is not leader))
        await wait_for_more_rounds(study, 7, timeout_seconds=600)

    assert_scenario_passes(run_scenario, 6, min_updates=6)


def test_stalled_leader_resigns_for_members_that_only_two_hubs_hear():
    async def run_scenario(study):
        await wait_for_full_round(study)
        for hub, *sites in (study.sites[:3], study.sites[3:]):
            for site in sites:
                keep_links(study, site, [hub])
        await wait_for_more_rounds(study, 7, timeout_seconds=600)

    assert_scenario_passes(run_scenario, 6, min_updates=5)


def test_rounds_continue_in_a_ring_where_no_leader_reaches_every_member():
    async def run_scenario(study):
        await wait_for_full_round(study)
        for index, site in enumerate(study.sites):
            keep_links(study, site, [study.sites[index - 1], study.sites[(index + 1) % 6]])
        await wait_for_more_rounds(study, 6, timeout_seconds=300)

    assert_scenario_passes(run_scenario, 6)


def report_endless_catch_up(site):
    """Make `site` look like a peer that needs the extension, and never completes its download."""
    create_status, create_progress = site.peer.create_status, site.peer._create_progress
    site.trainer_task.cancel()
    site.peer.create_status = lambda: replace(create_status(), is_catching_up=True)
    site.peer._create_progress = lambda: replace(create_progress(), catch_up_seconds_left=9, model_download_seconds=19)


@pytest.mark.parametrize("is_recovering_at_the_failure", [True, False])
def test_next_leader_continues_and_records_a_deadline_extension(is_recovering_at_the_failure):
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        recovering_site = study.sites[study.sites.index(leader) - 1]
        report_endless_catch_up(recovering_site)
        election = leader.peer.replica.election
        await wait_until(
            study, lambda: election.leadership and election.leadership.builder.planner.awaited_keys, "the extension"
        )
        extended_at = study.loop.now
        await asyncio.sleep(10)
        leader.stop_process(loses_power=False)
        if not is_recovering_at_the_failure:
            del recovering_site.peer.create_status
        await wait_for_more_rounds(study, 1)
        assert get_latest_entry(study).awaited_keys == (recovering_site.key,)
        assert (19 if is_recovering_at_the_failure else 10) < study.loop.now - extended_at < 21

    assert_scenario_passes(run_scenario, 5, round_interval_seconds=20.0)


@pytest.mark.parametrize("uptime_seconds", [0, 3])
def test_restarted_successor_does_not_extend_the_deadline_again(uptime_seconds):
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        report_endless_catch_up(recovering_site := study.sites[study.sites.index(leader) - 1])
        election = leader.peer.replica.election
        await wait_until(study, lambda: election.directive and election.directive.awaited_keys, "the extension")
        extended_at = study.loop.now
        await asyncio.sleep(10)
        successor = next(site for site in study.sites if site.key == election.directive.successor)
        successor.stop_process(loses_power=False)
        study.start_site(successor)
        await asyncio.sleep(uptime_seconds)
        leader.stop_process(loses_power=False)
        await wait_for_more_rounds(study, 1)
        assert get_latest_entry(study).awaited_keys == (recovering_site.key,)
        assert 19 < study.loop.now - extended_at < 21

    assert_scenario_passes(run_scenario, 5, round_interval_seconds=20.0)
