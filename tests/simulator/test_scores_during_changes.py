"""A score that is acknowledged around a change of the members is on a majority of the next members."""

import asyncio

import pytest

from swarmledger.ledger.governance import AddMember
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.protocol.changes import select_changes
from swarmledger.protocol.messages import ProposalRecords, ProposalSyncRequest, StoreRequest
from swarmledger.replica import entry_builder
from swarmledger.transport.rpc import RpcError
from tests.simulator.scenarios import assert_scenario_passes, wait_until
from tests.simulator.test_catch_up import intercept_requests
from tests.simulator.test_changed_majority import delay_vote_on_members
from tests.simulator.test_proposal_requests import open_round, propose_at_sites, send_request, start_joiner
from tests.simulator.test_score_copies import get_score


def block_record_exchange(study, unreachable_keys):
    """Fail gossip, a leaver's handover, and the calls to `unreachable_keys`, as a partition after the votes does."""

    async def raise_error(destination, request):
        is_blocked_store = isinstance(request, StoreRequest) and destination in unreachable_keys
        if is_blocked_store or isinstance(request, ProposalSyncRequest | ProposalRecords):
            raise RpcError("the link failed")

    for site in study.sites:
        intercept_requests(study, site, raise_error)


def ignore_proposed_entries(study, site, seconds):
    election, end_time = site.peer.replica.election, study.loop.now + seconds
    handle_directive = election.handle_directive

    def handle_unless_proposed(directive, now):
        if directive.entry is None or study.loop.now > end_time:
            handle_directive(directive, now)

    election.handle_directive = handle_unless_proposed


@pytest.mark.parametrize(
    ("is_leader_reachable", "is_proposal_delivered"),
    [
        (True, True),
        (True, False),
        (False, True),
        pytest.param(
            False, False, marks=pytest.mark.xfail(strict=True, reason="no holder of the score knows of the entry")
        ),
    ],
)
def test_score_between_the_proposal_and_the_votes_is_on_the_next_majority(is_leader_reachable, is_proposal_delivered):
    async def run_scenario(study):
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
        followers = [site for site in founders if site is not leader]
        if is_proposal_delivered:
            await asyncio.sleep(0.2)
        else:
            for site in followers:
                ignore_proposed_entries(study, site, 1)
        block_record_exchange(study, [] if is_leader_reachable else [leader.key])
        assert "metrics" in await send_request(study, followers[0], submit_evaluation, 1, 40, {"auc": 0.3})
        await wait_until(study, lambda: study.members == study.sites, "the additions")
        assert sum(get_score(site.peer, followers[0]) == 0.3 for site in study.sites) >= 4

    assert_scenario_passes(run_scenario, 3, joiner_count=3)
