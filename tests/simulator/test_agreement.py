"""Reboots, campaigns and non-members must not disturb a majority that works."""

import asyncio

import pytest

from swarmledger.peer.approvals import confirm_disk
from swarmledger.peer.gateway import Gateway
from swarmledger.protocol.messages import LeaverNotice
from tests.simulator.scenarios import (
    assert_scenario_passes,
    wait_for_full_round,
    wait_for_leader,
    wait_for_more_rounds,
    wait_for_phase,
    wait_until,
)


def test_member_that_does_not_hear_the_leader_loses_the_pre_vote():
    async def run_scenario(study):
        leader, candidate = study.sites[0], study.sites[1]
        await wait_until(
            study, lambda: candidate.peer and candidate.peer.replica.election.leader == leader.key, "a leader"
        )
        ballot, handle_message = leader.peer.replica.election.led_ballot, Gateway.handle_message

        def drop_leader_messages(gateway, source, body):
            if source != leader.key or study.get_current_site() is not candidate:
                handle_message(gateway, source, body)

        Gateway.handle_message = drop_leader_messages
        await wait_until(study, lambda: candidate.peer.replica.election.is_candidate, "a campaign")
        await asyncio.sleep(30)
        assert leader.peer.replica.election.led_ballot == ballot
        assert all(site.peer.replica.voter.state.promised == ballot for site in study.sites)

    assert_scenario_passes(run_scenario, 5, round_interval_seconds=600.0)


def test_non_member_that_claims_a_later_round_does_not_delay_commits():
    async def run_scenario(study):
        non_member, handle_request, ignored_requests = study.sites[3], Gateway.handle_request, []

        async def ignore_request(gateway, source, body):
            if study.get_current_site() is non_member:
                ignored_requests.append(source)
                await asyncio.Event().wait()
            return await handle_request(gateway, source, body)

        async def claim_later_round():
            while True:
                notice = LeaverNotice(10**6, is_confirmed=True)
                non_member.peer.rpc.send_message([site.key for site in study.members], notice)
                await asyncio.sleep(0.1)

        Gateway.handle_request = ignore_request
        study.start_site(non_member)
        await wait_for_more_rounds(study, 2)
        study.loop.start_task(non_member.process, claim_later_round())
        await wait_for_more_rounds(study, 30, timeout_seconds=30.5)
        assert ignored_requests

    assert_scenario_passes(run_scenario, 3, joiner_count=1, round_interval_seconds=1.0)


def test_rebooted_minorities_vote_within_seconds_and_delay_no_round():
    async def run_scenario(study):
        await wait_for_full_round(study)
        started_at, round_number = study.loop.now, study.checker.state.round
        followers = [site for site in study.sites if site.key != study.checker.state.next_leader]
        for minority in (followers[:2], followers[2:]):
            for site in minority:
                site.stop_process(loses_power=True)
                study.start_site(site)
            await wait_until(
                study,
                lambda sites=minority: all(site.peer and site.peer.replica.voter.is_trusted for site in sites),
                "votes",
                3,
            )
        assert (study.checker.state.round, study.checker.counters["recorded incarnations"]) == (round_number, 4)
        await wait_for_full_round(study)
        assert study.checker.state.round == round_number + 1
        assert study.loop.now - started_at < 30.5
        assert study.checker.counters["ballots after the first"] == 0

    assert_scenario_passes(run_scenario, 5, round_interval_seconds=30.0)


def test_rebooted_majority_needs_every_member_once():
    async def run_scenario(study):
        await wait_for_full_round(study)
        absent, *others = study.sites
        for site in study.sites:
            site.stop_process(loses_power=True)
        position = study.checker.state.position
        for site in others:
            study.start_site(site)
        await asyncio.sleep(60)
        assert study.checker.state.position == position
        study.start_site(absent)
        await wait_until(
            study, lambda: all(site.peer and site.peer.replica.voter.is_trusted for site in study.sites), "votes", 10
        )
        absent.stop_process(loses_power=True)
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 8, max_group_size=4, round_interval_seconds=20.0)


def test_member_that_failed_during_the_reboots_does_not_block_confirmed_disks():
    async def run_scenario(study):
        await wait_for_leader(study, study.sites[1])
        await asyncio.sleep(1)
        successor = study.sites[2]
        absent, *rebooted = (site for site in study.sites if site is not successor)
        # The successor still counts the absent member as online when the others are back.
        absent.stop_process(loses_power=True)
        for site in rebooted:
            site.stop_process(loses_power=False)
            site.disk.lose_power()
            study.start_site(site)
        await asyncio.sleep(20)
        assert not successor.peer.replica.quorum.has_quorum
        for site in rebooted:
            await study.loop.start_task(site.process, confirm_disk(site.peer))
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 5)


def test_outbound_only_members_record_the_restored_disk_of_their_only_relay():
    async def run_scenario(study):
        relay, *outbound_only = study.sites
        await wait_for_full_round(study)
        relay.stop_process(loses_power=False)
        relay.is_restored = True
        study.start_site(relay)
        await wait_until(study, lambda: relay.peer and relay.peer.replica.replication.decisions, "a decision")
        (committed,) = relay.peer.replica.replication.decisions
        assert committed.certificate.ballot.proposer in {site.key for site in outbound_only}
        assert [index for index, _ in committed.certificate.votes] == [1, 2]

    assert_scenario_passes(run_scenario, 3, outbound_only_indices=(1, 2), round_interval_seconds=30.0)


@pytest.mark.parametrize("phase", ["promised", "proposed", "voted"])
@pytest.mark.parametrize(("member_count", "reboot_count"), [(3, 2), (3, 3), (5, 4)])
def test_leader_that_fails_in_an_all_member_ballot_does_not_block_confirmed_disks(member_count, reboot_count, phase):
    async def run_scenario(study):
        await wait_for_leader(study, study.sites[1])
        await asyncio.sleep(1)
        for site in study.sites[:reboot_count]:
            site.stop_process(loses_power=True)
            study.start_site(site)

        def list_promised_sites():
            return [s for s in study.sites if s.peer and s.peer.replica.voter.current.has_promised_all_member_ballot]

        while len(list_promised_sites()) < 2:
            await wait_for_phase(study, phase)
        (leader,) = (site for site in study.sites if site.peer.replica.election.led_ballot)
        leader.stop_process(loses_power=True)
        await asyncio.sleep(20)
        assert list_promised_sites()
        for site in study.sites:
            if site is not leader:
                await study.loop.start_task(site.process, confirm_disk(site.peer))
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, member_count)
