"""The answers to requests while a member's removal of itself is pending, deferred or applied."""

import asyncio
from unittest import mock

import pytest

from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import RemoveMember, SetSettings
from swarmledger.peer import approvals
from swarmledger.peer.view import get_peer_state
from tests.simulator.scenarios import assert_scenario_passes, wait_for_phase
from tests.simulator.test_proposal_requests import list_states, open_round, propose_at_sites, send_request, set_rate


@pytest.mark.parametrize(("is_deferred", "expected_state"), [(False, "invalid_proposal"), (True, "pending")])
def test_follower_refuses_a_setting_that_is_invalid_after_an_own_removal(is_deferred, expected_state):
    async def run_scenario(study):
        await open_round(study)
        leaver, *others = study.sites
        # By then, the statuses from the election have expired.
        await asyncio.sleep(10)
        follower = min(others, key=lambda site: len(site.peer.replica.detector.online.keys() - {leaver.key}))
        assert len(follower.peer.replica.detector.online.keys() - {leaver.key}) < 6
        await propose_at_sites(study, [leaver], RemoveMember(leaver.name, leaver.key))
        # Every removal is deferred until the members have verified their models.
        await asyncio.sleep(2)
        assert follower.peer.pending.approved
        # With 11 members, the smallest group is too small for a secure sum.
        responses = await propose_at_sites(study, [follower], SetSettings({"secure_aggregation": True}))
        assert leaver in study.members and list_states(responses) == [expected_state]

    # The removal of the only member with an address is deferred.
    outbound_only_indices = tuple(range(1, 12)) if is_deferred else ()
    assert_scenario_passes(
        run_scenario, 12, outbound_only_indices=outbound_only_indices, max_group_size=6, round_interval_seconds=20.0
    )


def test_site_that_is_removed_while_it_approves_all_reports_no_skipped_proposal():
    async def run_scenario(study):
        await open_round(study)
        first, *_, site = study.sites
        for change in (set_rate(1), RemoveMember(site.name, site.key)):
            await propose_at_sites(study, [first], change)
            study.checker.approvers[hash_value(change)].add(site.key)
        await asyncio.sleep(0.5)
        peer, submit_command = site.peer, site.peer.commands.submit_command

        async def submit_until_removal(*arguments):
            await submit_command(*arguments)
            await peer.stepper.wait_until(lambda: peer.key not in peer.history.state.members)

        peer.commands.submit_command = submit_until_removal
        assert await send_request(study, site, approvals.approve_all_proposals) == {"state": "not_member"}

    assert_scenario_passes(run_scenario, 5)


@pytest.mark.parametrize("is_by_id", [False, True])
def test_approval_that_overlaps_the_removal_of_its_site_is_refused(is_by_id):
    async def run_scenario(study):
        await open_round(study)
        first, *_, site = study.sites
        (response,) = await propose_at_sites(study, [first], set_rate(1))
        await propose_at_sites(study, [site], RemoveMember(site.name, site.key))
        peer, submit_command = site.peer, site.peer.commands.submit_command

        async def submit_after_removal(*arguments):
            await peer.stepper.wait_until(lambda: peer.key not in peer.history.state.members)
            await submit_command(*arguments)

        assert site in study.members
        with mock.patch.object(peer.commands, "submit_command", submit_after_removal):
            if is_by_id:
                response = await send_request(study, site, approvals.approve_proposal, response["proposal_id"])
            else:
                (response,) = await propose_at_sites(study, [site], set_rate(2))
        assert response == {"state": "not_member"}

    assert_scenario_passes(run_scenario, 5)


def test_site_reports_its_removal_only_after_a_majority_of_the_others_has_the_entry():
    """Until then, a reboot or a lost disk at the others needs the removed site's peer."""

    async def run_scenario(study):
        await open_round(study)
        leader = next(site for site in study.sites if site.peer.replica.election.led_ballot)
        leaver, isolated = (site for site in study.sites if site is not leader)
        await propose_at_sites(study, [leaver], RemoveMember(leaver.name, leaver.key))
        await wait_for_phase(study, "committed")
        study.fabric.block_paths(paths := [(site.host, isolated.host) for site in (leader, leaver)])
        await asyncio.sleep(2)
        assert leaver.peer.history.has_left(leaver.key) and not isolated.peer.history.has_left(leaver.key)
        assert get_peer_state(leaver.peer) != "removed"
        study.fabric.unblock_paths(paths)

    assert_scenario_passes(run_scenario, 3, round_interval_seconds=20.0)
