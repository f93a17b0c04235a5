"""A change needs a majority of the members that apply it, and the records follow a change of the members."""

import asyncio

import pytest

from swarmledger.api.warnings.site import check_proposals
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember, SetSettings
from swarmledger.peer.approvals import withdraw_approval
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.peer.view import create_view
from swarmledger.protocol.changes import select_changes
from swarmledger.replica import entry_builder
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_for_phase, wait_until
from tests.simulator.test_proposal_requests import (
    FINISH,
    create_revert,
    list_states,
    open_round,
    propose_at_sites,
    send_request,
    set_rate,
    start_joiner,
)


def test_deferred_addition_needs_a_majority_of_the_enlarged_study():
    async def run_scenario(study):
        await open_round(study)
        *approvers, third, first_joiner, second_joiner = study.sites
        for site in (first_joiner, second_joiner):
            await propose_at_sites(study, approvers, AddMember(site.member))
        for site in (first_joiner, second_joiner):
            start_joiner(study, site)
            await wait_for_more_rounds(study, 4)
        assert second_joiner not in study.members and second_joiner.peer.history.state.round == 0
        assert all(list(check_proposals(create_view(site.peer))) for site in study.members)
        assert list_states(await propose_at_sites(study, [third], AddMember(second_joiner.member))) == ["approved"]
        await wait_until(study, lambda: second_joiner in study.members, "the second addition")

    assert_scenario_passes(run_scenario, 3, joiner_count=2)


async def delay_vote_on_members(study, delay_seconds):
    """Return when a leader has proposed a change of the members, for which nobody votes within `delay_seconds`."""
    while True:
        leader = await wait_for_phase(study, "proposed")
        await asyncio.sleep(0)
        entry = leader.peer.replica.election.leadership.directive.entry
        if entry is not None and entry.changes_members:
            break
    for site in (item for item in study.members if item.peer):
        holds_model, end_time = site.peer.store.holds_model, study.loop.now + delay_seconds
        site.peer.store.holds_model = lambda model, holds=holds_model, end=end_time: (
            study.loop.now > end and holds(model)
        )
    return leader


def test_request_during_the_vote_on_an_addition_is_answered_for_the_next_members():
    async def run_scenario(study):
        await open_round(study)
        *approvers, _, joiner = study.sites
        await propose_at_sites(study, approvers[:1], set_rate(1))
        await propose_at_sites(study, approvers, AddMember(joiner.member))
        start_joiner(study, joiner)
        await delay_vote_on_members(study, 1)
        assert list_states(await propose_at_sites(study, approvers[1:], set_rate(1))) == ["pending"]

    assert_scenario_passes(run_scenario, 3, joiner_count=1)


@pytest.mark.parametrize("is_during_vote", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_withdrawal_survives_the_replacement_of_one_holder_and_the_failure_of_the_other(is_during_vote, is_restarted):
    async def run_scenario(study):
        await open_round(study)
        site, replaced, absent, joiner = study.sites
        finish_id = (await propose_at_sites(study, [site], FINISH))[0]["proposal_id"]
        absent.stop_process(loses_power=False)
        await propose_at_sites(study, [site, replaced], ReplaceMember(replaced.name, replaced.key, joiner.member))
        start_joiner(study, joiner)
        await wait_until(study, lambda: joiner.peer and joiner.peer.pending.learners, "the joiner's records")
        if is_during_vote:
            await delay_vote_on_members(study, 1)
        assert joiner not in study.members
        assert (await send_request(study, site, withdraw_approval, finish_id))["state"] == "withdrawn"
        await wait_until(study, lambda: joiner.key in joiner.peer.history.state.members, "the replacement")
        for item in (site, replaced):
            item.stop_process(loses_power=False)
        study.start_site(absent)
        await wait_for_more_rounds(study, 2)
        if is_restarted:
            for item in (absent, joiner):
                item.stop_process(loses_power=False)
                study.start_site(item)
            await wait_for_more_rounds(study, 2)
        assert list_states(await propose_at_sites(study, [absent], FINISH)) == ["pending"]
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 3, joiner_count=1)


def test_approved_change_that_became_invalid_is_reported_and_can_be_withdrawn():
    async def run_scenario(study):
        await open_round(study)
        leaver, *others, joiner = study.sites
        (response,) = await propose_at_sites(study, [leaver], RemoveMember(leaver.name, leaver.key))
        await asyncio.sleep(0.5)
        assert not list(check_proposals(create_view(leaver.peer)))
        await propose_at_sites(study, others, SetSettings({"secure_aggregation": True}))
        await open_round(study)
        (alert,) = check_proposals(create_view(leaver.peer))
        assert "applies as soon as it is valid again" in alert.message
        assert (await send_request(study, leaver, withdraw_approval, response["proposal_id"]))["state"] == "withdrawn"
        start_joiner(study, joiner)
        await propose_at_sites(study, others, AddMember(joiner.member))
        await wait_for_more_rounds(study, 5)
        assert study.members == study.sites

    assert_scenario_passes(run_scenario, 3, joiner_count=1, outbound_only_indices=(1, 2))


def test_withdrawal_during_the_vote_on_the_own_removal_is_refused():
    async def run_scenario(study):
        await open_round(study)
        leaver = study.sites[0]
        (response,) = await propose_at_sites(study, [leaver], RemoveMember(leaver.name, leaver.key))
        await delay_vote_on_members(study, 1)
        response = await send_request(study, leaver, withdraw_approval, response["proposal_id"])
        assert response["state"] == "invalid_proposal"

    assert_scenario_passes(run_scenario, 3)


def test_revert_keeps_its_model_after_the_replacement_of_one_holder_and_the_failure_of_the_other():
    async def run_scenario(study):
        await open_round(study)
        site, replaced, absent, joiner = study.sites
        absent.stop_process(loses_power=False)
        await propose_at_sites(study, [site, replaced], ReplaceMember(replaced.name, replaced.key, joiner.member))
        revert = create_revert(study, study.checker.state.round - 1)
        await propose_at_sites(study, [site], revert)
        start_joiner(study, joiner)
        await wait_until(study, lambda: joiner.peer and joiner.key in joiner.peer.history.state.members, "the entry")
        for item in (site, replaced):
            item.stop_process(loses_power=False)
        study.start_site(absent)
        await wait_for_more_rounds(study, 4)
        assert revert.model_hash in study.checker.history.retained

    assert_scenario_passes(run_scenario, 3, joiner_count=1, retention={"keep_last": 2})


@pytest.mark.parametrize("is_score", [False, True])
def test_former_majority_acknowledges_nothing_after_its_votes_for_two_additions(is_score):
    async def run_scenario(study):
        await open_round(study)
        founders, joiners = study.sites[:3], study.sites[3:]
        finish_id = (await propose_at_sites(study, founders[:1], FINISH))[0]["proposal_id"]

        def select_both_or_none(history, pending, online, **options):
            changes = select_changes(history, pending, online, **options)
            is_complete = len(changes.proposals) == len(joiners)
            return changes if is_complete else select_changes(history, pending, online, allows_membership=False)

        entry_builder.select_changes = select_both_or_none
        for joiner in joiners:
            await propose_at_sites(study, founders, AddMember(joiner.member))
            start_joiner(study, joiner)
        while True:
            leader = await wait_for_phase(study, "chosen")
            if (entry := leader.peer.replica.election.directive.entry) and entry.changes_members:
                break
        voters = [site for site in founders if site is not leader]
        paths = [(first.host, second.host) for first in (leader, *joiners) for second in voters]
        study.fabric.block_paths(paths + [path[::-1] for path in paths])
        await asyncio.sleep(0.1)
        arguments = (submit_evaluation, 1, 40, {"auc": 0.3}) if is_score else (withdraw_approval, finish_id)
        assert await send_request(study, voters[0], *arguments) == {"state": "no_quorum"}

    assert_scenario_passes(run_scenario, 3, joiner_count=2)
