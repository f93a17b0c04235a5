"""A former member is `leaving` until it knows that a majority of the remaining members has committed its removal."""

import asyncio
from unittest import mock

import pytest

from simulator.operators import apply_change
from swarmledger.api.warnings.erasure import check_erasure
from swarmledger.ledger.governance import RemoveMember, SetLifecycle
from swarmledger.peer.view import get_peer_state
from tests.simulator.scenarios import assert_scenario_passes, wait_for_phase, wait_until
from tests.simulator.test_model_copies import list_warning_codes
from tests.simulator.test_outdated_ledgers import split_network
from tests.simulator.test_proposal_requests import open_round, propose_at_sites


async def restart_site(study, site):
    site.stop_process(loses_power=False)
    study.start_site(site)
    await asyncio.sleep(30)


def test_leaving_and_removed_persist_across_restarts():
    async def run_scenario(study):
        await open_round(study)
        leader = next(site for site in study.sites if site.peer.replica.election.led_ballot)
        leaver, isolated = (site for site in study.sites if site is not leader)
        await propose_at_sites(study, [leaver], RemoveMember(leaver.name, leaver.key))
        await wait_for_phase(study, "committed")
        study.fabric.block_paths(paths := [(site.host, isolated.host) for site in (leader, leaver)])
        await asyncio.sleep(2)
        await restart_site(study, leaver)
        assert get_peer_state(leaver.peer) == "leaving"
        assert "members_unknown" in list_warning_codes(leaver)
        with mock.patch("swarmledger.api.warnings.erasure.find_warnings", return_value=[]):
            result = await study.loop.start_task(leaver.process, check_erasure(leaver.peer, 0.0))
        assert "has confirmed the removal" in result.alerts[0].message
        study.fabric.unblock_paths(paths)
        await wait_until(study, lambda: get_peer_state(leaver.peer) == "removed", "the state `removed`")
        split_network(study, [leaver])
        await restart_site(study, leaver)
        assert get_peer_state(leaver.peer) == "removed"
        assert "members_unknown" in list_warning_codes(leaver)

    assert_scenario_passes(run_scenario, 3, round_interval_seconds=20.0)


def test_notice_of_one_member_confirms_a_removal_from_a_paused_study():
    """No later record exists, so the site relies on the member's report of a completed phase 1."""

    async def run_scenario(study):
        await apply_change(study, SetLifecycle("pause"))
        member, *_, leaver = study.sites
        removal = leaver.peer.replica.own_removal
        record_notice = removal.record_notice
        removal.record_notice = lambda source, notice: source == member.key and record_notice(source, notice)
        await apply_change(study, RemoveMember(leaver.name, leaver.key))
        await wait_until(study, lambda: get_peer_state(leaver.peer) == "removed", "the state `removed`")
        assert study.checker.state.position == (leaver.peer.history.state.round + 1, 0)

    assert_scenario_passes(run_scenario, 4)


def test_site_that_the_last_round_removes_is_leaving_until_a_majority_has_that_round():
    async def run_scenario(study):
        await open_round(study)
        leader = next(site for site in study.sites if site.peer.replica.election.led_ballot)
        leaver, isolated = (site for site in study.sites if site is not leader)
        await propose_at_sites(study, [leaver], RemoveMember(leaver.name, leaver.key))
        await propose_at_sites(study, study.sites, SetLifecycle("finish"))
        await wait_for_phase(study, "committed")
        study.fabric.block_paths(paths := [(site.host, isolated.host) for site in (leader, leaver)])
        await asyncio.sleep(10)
        assert leaver.peer.history.state.is_finished and not isolated.peer.history.state.is_finished
        assert get_peer_state(leaver.peer) == "leaving"
        study.fabric.unblock_paths(paths)
        await wait_until(study, lambda: get_peer_state(leaver.peer) == "removed", "the state `removed`")

    assert_scenario_passes(run_scenario, 3, round_interval_seconds=20.0)


@pytest.mark.parametrize(("member_count", "max_group_size"), [(4, 64), (16, 4)])
@pytest.mark.parametrize("is_online", [False, True])
def test_removal_in_the_last_round_is_confirmed(member_count, max_group_size, is_online):
    async def run_scenario(study):
        await open_round(study)
        *members, leaver = study.sites
        if not is_online:
            leaver.stop_process(loses_power=False)
        await propose_at_sites(study, members, RemoveMember(leaver.name, leaver.key))
        await propose_at_sites(study, members, SetLifecycle("finish"))
        await wait_until(study, lambda: study.checker.state.is_finished, "the finish")
        assert study.checker.history.departures[leaver.key].round == study.checker.state.round
        if not is_online:
            await asyncio.sleep(30)
            study.start_site(leaver)
        await wait_until(study, lambda: leaver.peer and get_peer_state(leaver.peer) == "removed", "`removed`")

    assert_scenario_passes(run_scenario, member_count, round_interval_seconds=20.0, max_group_size=max_group_size)
