"""A score that is acknowledged around a change of the members is on a majority of the next members."""

import asyncio

import pytest

from swarmledger.ledger.governance import AddMember
from swarmledger.peer.approvals import withdraw_approval
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.protocol.changes import select_changes
from swarmledger.protocol.messages import EvaluationTransferRequest, ProposalRecords, ProposalSyncRequest, StoreRequest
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


@pytest.mark.parametrize("is_leader_reachable", [True, False])
@pytest.mark.parametrize("is_proposal_delivered", [True, False])
def test_score_between_the_proposal_and_the_votes_is_on_the_next_majority(is_leader_reachable, is_proposal_delivered):
    async def run_scenario(study):
        leader, followers = await propose_additions(study)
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


@pytest.mark.parametrize("fault", ["failed_transfer", "leader_restart", "holder_restart", "withdrawal"])
def test_votes_wait_for_the_transfer_of_a_score_despite_a_fault(fault):
    async def run_scenario(study):
        leader, followers = await propose_additions(study)
        end_time = study.loop.now + 1.5

        async def fail_transfer(destination, request):
            if isinstance(request, EvaluationTransferRequest) and study.loop.now < end_time:
                raise RpcError("the link failed")
            if isinstance(request, ProposalSyncRequest) and not request.is_approvals_only:
                raise RpcError("the link failed")
            if isinstance(request, StoreRequest) and request.records.evaluations and destination == leader.key:
                raise RpcError("the link failed")

        for site in followers:
            ignore_proposed_entries(study, site, 1)
        for site in study.sites:
            intercept_requests(study, site, fail_transfer)
        assert "metrics" in await send_request(study, followers[0], submit_evaluation, 1, 40, {"auc": 0.3})
        for site in {"leader_restart": [leader], "holder_restart": followers}.get(fault, ()):
            site.stop_process(loses_power=False)
            study.start_site(site)
        for site in followers if fault == "withdrawal" else ():
            for proposal_id in site.peer.gossip.pending.proposals:
                task = study.loop.start_task(site.process, withdraw_approval(site.peer, proposal_id.hex()))
                task.add_done_callback(lambda task: task.cancelled() or task.exception())
        await wait_until(study, lambda: len(study.members) == len(study.sites), "the additions")
        assert sum(get_score(site.peer, followers[0]) == 0.3 for site in study.sites) >= 4

    assert_scenario_passes(run_scenario, 3, joiner_count=3)


@pytest.mark.parametrize("fault", ["none", "two_stopped", "all_restarted"])
@pytest.mark.parametrize("outbound_only_indices", [(), (3, 4, 5), (1, 2, 3, 4, 5)])
def test_transfer_reaches_the_joiners_that_are_online(outbound_only_indices, fault):
    async def run_scenario(study):
        _, followers = await propose_additions(study)
        for site in followers:
            ignore_proposed_entries(study, site, 1)
        joiners = study.sites[3:]
        for site in {"two_stopped": joiners[:2], "all_restarted": joiners}.get(fault, ()):
            site.stop_process(loses_power=False)
        block_record_exchange(study, [])
        assert "metrics" in await send_request(study, followers[0], submit_evaluation, 1, 40, {"auc": 0.3})
        if fault == "all_restarted":
            await asyncio.sleep(30)
            for site in joiners:
                study.start_site(site)
        await wait_until(study, lambda: study.members == study.sites, "the additions")
        assert sum(get_score(site.peer, followers[0]) == 0.3 for site in study.sites if site.peer) >= 4

    assert_scenario_passes(run_scenario, 3, joiner_count=3, outbound_only_indices=outbound_only_indices)
