"""A score that is acknowledged around a change of the members is on a majority of the next members."""

import asyncio
import contextlib
import functools
import math
from unittest import mock

import pytest

from swarmledger.ledger.commands.records import list_evaluations
from swarmledger.ledger.governance import AddMember, RemoveMember
from swarmledger.protocol.changes import select_changes
from swarmledger.replica import entry_builder
from swarmledger.replica.command_queue import CommandQueue
from tests.simulator.scenarios import assert_scenario_passes, wait_until
from tests.simulator.test_changed_majority import delay_vote_on_members
from tests.simulator.test_evaluations import report_score
from tests.simulator.test_proposal_requests import open_round, propose_at_sites, start_joiner
from tests.simulator.test_score_copies import get_score


def ignore_proposed_entries(study, site, seconds):
    election, end_time = site.peer.replica.election, study.loop.now + seconds
    handle_directive = election.handle_directive

    def handle_unless_proposed(directive, now):
        if directive.entry is None or study.loop.now > end_time:
            handle_directive(directive, now)

    election.handle_directive = handle_unless_proposed


def has_stored_score(peer, scorer):
    """A voter has stored a decision before it learns of the commit."""
    decision = peer.replica.voter.state.accepted_decision
    accepted = list_evaluations(decision.commands) if decision else ()
    return get_score(peer, scorer) == 0.3 or any(item.signer == scorer.key for item in accepted)


async def propose_additions(study):
    """Return the leader and the other founders once one entry adds all joiners. Nobody votes for it within 1 s."""
    await open_round(study)
    founders, joiners = study.sites[:3], study.sites[3:]

    def select_all_or_none(history, pending, online, **options):
        changes = select_changes(history, pending, online, **options)
        is_complete = len(changes.proposals) == len(joiners)
        return changes if is_complete else select_changes(history, pending, online, allows_membership=False)

    entry_builder.select_changes = select_all_or_none
    for joiner in joiners:
        await propose_at_sites(study, founders, AddMember(joiner.member))
        start_joiner(study, joiner)
    leader = await delay_vote_on_members(study, 1)
    return leader, [site for site in founders if site is not leader]


@pytest.mark.parametrize("fault", ["none", "leader_restart", "follower_restart", "two_joiners_stopped"])
@pytest.mark.parametrize("outbound_only_indices", [(), (1, 2, 3, 4, 5)])
@pytest.mark.parametrize("is_proposal_delivered", [True, False])
def test_score_between_the_proposal_and_the_votes_is_on_the_next_majority(
    is_proposal_delivered, outbound_only_indices, fault
):
    async def run_scenario(study):
        leader, (scorer, follower) = await propose_additions(study)
        for site in () if is_proposal_delivered else (scorer, follower):
            ignore_proposed_entries(study, site, 1)
        request = study.loop.start_task(scorer.process, report_score(scorer, 0.3))
        await asyncio.sleep(0.2)
        for site in {"leader_restart": [leader], "follower_restart": [follower]}.get(fault, ()):
            site.stop_process(loses_power=False)
            study.start_site(site)
        for site in study.sites[4:] if fault == "two_joiners_stopped" else ():
            site.stop_process(loses_power=False)
        await asyncio.wait_for(request, 60)
        await wait_until(study, lambda: len(study.members) == len(study.sites), "the additions")
        assert sum(has_stored_score(site.peer, scorer) for site in study.sites if site.peer) >= 4

    assert_scenario_passes(run_scenario, 3, joiner_count=3, outbound_only_indices=outbound_only_indices)


@pytest.mark.parametrize("is_scorer_removed", [False, True])
def test_score_in_the_entry_of_a_change_is_acknowledged_once_the_next_majority_has_it(is_scorer_removed):
    async def run_scenario(study):
        await open_round(study)
        founders, joiners, scorer = study.sites[:3], study.sites[3:], study.sites[2]
        entry_builder.select_changes = functools.partial(select_changes, allows_membership=False)
        for joiner in joiners:
            await propose_at_sites(study, founders, AddMember(joiner.member))
            start_joiner(study, joiner)
        if is_scorer_removed:
            await propose_at_sites(study, founders, RemoveMember(scorer.name, scorer.key))
        await asyncio.sleep(10)
        await open_round(study)

        def select_after_score(history, pending, online, **options):
            has_score = any(site.peer.replica.commands.select_commands(study.loop.now) for site in founders)
            return select_changes(history, pending, online, **options | {"allows_membership": has_score})

        # No decision is due, so only the entry can carry the score.
        entry_builder.select_changes = select_after_score
        with mock.patch.object(CommandQueue, "get_due_time", return_value=math.inf):
            await study.loop.start_task(scorer.process, report_score(scorer, 0.3))
        entry = scorer.peer.history.last_entry
        assert entry.changes_members and entry.commands
        members = scorer.peer.history.state.members
        holders = [site for site in study.sites if site.key in members and get_score(site.peer, scorer) == 0.3]
        assert len(holders) >= members.majority

    assert_scenario_passes(run_scenario, 3, joiner_count=3)


@pytest.mark.parametrize("are_scores_continuous", [False, True])
def test_change_waits_until_the_next_majority_has_the_decisions_of_its_round(are_scores_continuous):
    async def report_scores(site):
        while len(site.peer.history.state.members) == 3:
            await report_score(site, 0.5)

    async def run_scenario(study):
        await open_round(study)
        founders, joiners, scorer = study.sites[:3], study.sites[3:], study.sites[2]
        entry_builder.select_changes = functools.partial(select_changes, allows_membership=False)
        for joiner in joiners:
            await propose_at_sites(study, founders, AddMember(joiner.member))
            start_joiner(study, joiner)
        await asyncio.sleep(10)
        await open_round(study)
        with contextlib.ExitStack() as stack:
            for joiner in joiners:
                stack.enter_context(mock.patch.object(joiner.peer.replica.replication, "advance_replication"))
            await study.loop.start_task(scorer.process, report_score(scorer, 0.3))
            if are_scores_continuous:
                study.loop.start_task(founders[0].process, report_scores(founders[0]))
            entry_builder.select_changes = select_changes
            open_round_number = scorer.peer.history.state.round + 1
            await asyncio.sleep(6)
            holders = [site for site in study.sites if get_score(site.peer, scorer) == 0.3]
            assert holders == founders and len(study.members) == len(founders)
        await wait_until(study, lambda: len(study.members) == len(study.sites), "the additions")
        assert study.sites[0].peer.history.state.round <= open_round_number

    assert_scenario_passes(run_scenario, 3, joiner_count=3)
