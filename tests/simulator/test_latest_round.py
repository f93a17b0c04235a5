"""A peer never calls a round the latest that was superseded before the request."""

import asyncio
import collections

import pytest

from simulator.operators import apply_change
from swarmledger.errors import RequestError
from swarmledger.ledger.governance import SetLifecycle
from swarmledger.peer.queries import get_latest_round
from swarmledger.protocol.requests import LatestRoundRequest, RoundReportRequest
from swarmledger.replica import voter
from swarmledger.transport.rpc import Rpc
from tests.simulator.scenarios import (
    assert_scenario_passes,
    isolate_site,
    wait_for_leader,
    wait_for_more_rounds,
    wait_until,
)


async def request_latest_round(study, site):
    """Return None if the peer refuses."""

    async def send_request():
        try:
            return (await get_latest_round(site.peer))["round"]
        except RequestError:
            return None

    await wait_until(study, lambda: site.peer, f"the start of {site.name}")
    return await study.loop.start_task(site.process, send_request())


@pytest.mark.parametrize("max_group_size", [3, 64], ids=["two_groups", "one_group"])
def test_heartbeats_that_a_partition_held_back_do_not_confirm_a_round(max_group_size):
    async def run_scenario(study):
        neighbor, restarted, *majority = study.sites
        await wait_for_leader(study, majority[0])
        await asyncio.sleep(0.5)
        restarted.stop_process(loses_power=False)
        paths = [(restarted.host, site.host) for site in majority]
        paths += [path[::-1] for path in paths]
        study.fabric.block_paths(paths)
        # The neighbor's links fall silent for less than the time that closes them, and then deliver their backlog.
        draw_delay, hosts = study.fabric.draw_delay, {site.host for site in majority}
        study.fabric.draw_delay = lambda *pair: (
            draw_delay(*pair) + 13 * (neighbor.host in pair and not hosts.isdisjoint(pair))
        )
        await wait_for_more_rounds(study, 1)
        start_round, started_at = study.checker.state.round, study.loop.now
        study.start_site(restarted)
        has_trusted_neighbor = False
        while study.loop.now < started_at + 15:
            assert await request_latest_round(study, restarted) in (None, *range(start_round, start_round + 10))
            peer = restarted.peer
            has_trusted_neighbor |= peer.replica.quorum.is_recovered and peer.history.state.round < start_round
            await asyncio.sleep(0.05)
        assert has_trusted_neighbor, "the held-back heartbeats did not reach the restarted peer"
        study.fabric.draw_delay = draw_delay
        study.fabric.unblock_paths(paths)
        await wait_for_more_rounds(study, 5)
        assert await request_latest_round(study, restarted) >= start_round

    assert_scenario_passes(run_scenario, 5, max_group_size=max_group_size)


def test_peers_without_a_direct_quorum_share_the_polls_of_the_leader(monkeypatch):
    member_count, request_counts, call = 32, collections.Counter(), Rpc.call

    def count_call(rpc, destination, request, reply_type):
        request_counts[type(request)] += 1
        return call(rpc, destination, request, reply_type)

    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        restarted_sites = [site for site in study.sites if not site.peer.replica.election.led_ballot][-12:]
        start_round = study.checker.state.round
        request_counts.clear()
        for site in restarted_sites:
            site.stop_process(loses_power=False)
            study.start_site(site)
        await wait_for_more_rounds(study, 2)
        assert member_count / 2 <= request_counts[RoundReportRequest] <= 4 * member_count
        restart_request_count = request_counts[RoundReportRequest]
        request_counts.clear()
        assert (
            min(await asyncio.gather(*(request_latest_round(study, site) for site in restarted_sites))) >= start_round
        )
        assert request_counts[LatestRoundRequest] >= len(restarted_sites)
        assert member_count / 2 <= request_counts[RoundReportRequest] <= 4 * member_count - restart_request_count

    monkeypatch.setattr(Rpc, "call", count_call)
    assert_scenario_passes(run_scenario, member_count, max_group_size=8)


@pytest.mark.parametrize("is_third_member_online", [True, False])
def test_vote_that_a_later_ballot_superseded_does_not_block_the_answer(is_third_member_online):
    """The vote is for a decision in a paused study, where no commit ever clears it."""

    async def run_scenario(study):
        study.is_healed = True
        await apply_change(study, SetLifecycle("pause"))
        await asyncio.sleep(5)
        (leader,) = (site for site in study.sites if site.peer.replica.election.led_ballot)
        claimant, third = (site for site in study.sites if site is not leader)
        accept_value = voter.accept_value
        voter.accept_value = lambda *arguments: accept_value(*arguments) if arguments[2] == leader.key else None
        claimant.stop_process(loses_power=False)
        original, claimant.disk = claimant.disk, claimant.disk.copy_files()
        study.start_site(claimant)
        await wait_until(study, lambda: leader.peer.replica.voter.current.accepted_value, "the leader's vote")
        for site in study.sites:
            site.stop_process(loses_power=False)
        voter.accept_value, claimant.disk = accept_value, original
        for site in (claimant, third):
            study.start_site(site)
        await asyncio.sleep(20)
        study.start_site(leader)
        await asyncio.sleep(10)
        if not is_third_member_online:
            follower = next(site for site in (claimant, third) if not site.peer.replica.election.led_ballot)
            follower.stop_process(loses_power=False)
        assert leader.peer.replica.voter.current.accepted_value
        assert await request_latest_round(study, leader) == study.checker.state.round

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("max_group_size", [3, 64], ids=["two_groups", "one_group"])
def test_peer_that_was_just_cut_off_refuses_instead_of_answering_an_old_round(max_group_size):
    async def run_scenario(study):
        site = study.sites[4]
        await wait_for_leader(study, study.sites[1])
        assert await request_latest_round(study, site) >= 1
        isolate_site(study, site)
        assert site.peer.replica.quorum.has_quorum
        assert await request_latest_round(study, site) is None

    assert_scenario_passes(run_scenario, 5, max_group_size=max_group_size)


def test_slow_member_of_a_bare_direct_quorum_does_not_block_the_answer(monkeypatch):
    async def run_scenario(study):
        async def call_slowly(rpc, destination, request, reply_type):
            if destination in slow_keys and isinstance(request, RoundReportRequest | LatestRoundRequest):
                await asyncio.sleep(30)
            return await call(rpc, destination, request, reply_type)

        study.is_healed = True
        await apply_change(study, SetLifecycle("pause"))
        await asyncio.sleep(30)
        (leader,) = (site for site in study.sites if site.peer.replica.election.led_ballot)
        site = next(site for site in study.sites if len(site.peer.replica.detector.online) == 4)
        slow_keys, call = [min(site.peer.replica.detector.online.keys() - {site.key, leader.key})], Rpc.call
        monkeypatch.setattr(Rpc, "call", call_slowly)
        assert await request_latest_round(study, site) == study.checker.state.round
        monkeypatch.undo()

    assert_scenario_passes(run_scenario, 7, max_group_size=3)
