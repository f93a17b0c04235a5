"""The records of earlier members keep their effect if gossip does not reach the next members."""

import asyncio

import pytest
from msgspec.structs import replace

from simulator.disk import SimulatedDisk
from swarmledger.ledger.governance import ReplaceMember
from swarmledger.peer.approvals import withdraw_approval
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.protocol.messages import ProposalSyncRequest, StoreRequest
from swarmledger.protocol.proposals import PendingProposals
from swarmledger.transport.rpc import RpcError
from tests.simulator.scenarios import assert_scenario_passes, isolate_site, wait_for_more_rounds, wait_until
from tests.simulator.test_catch_up import intercept_requests
from tests.simulator.test_checkpoints import suspend_entry_backfill, wait_for_checkpoint
from tests.simulator.test_proposal_requests import (
    FINISH,
    open_round,
    propose_at_sites,
    send_request,
    set_rate,
    start_joiner,
)
from tests.simulator.test_score_copies import get_score, restart_with_disk


def filter_gossip(select_records):
    """Pass each reply to a pull through `select_records`. Each scenario has its own OS process."""
    select_missing_records = PendingProposals.select_missing_records
    PendingProposals.select_missing_records = lambda *arguments: select_records(select_missing_records(*arguments))


@pytest.mark.parametrize("is_score", [False, True])
def test_unacknowledged_record_of_a_lost_disk_loses_after_a_change_of_the_members(is_score):
    async def run_scenario(study):
        await open_round(study)
        site, holder, replaced, *others, joiner = study.sites
        reachable_keys = {holder.key, replaced.key}

        async def fail_stores(destination, request):
            if isinstance(request, StoreRequest) and reachable_keys and destination not in reachable_keys:
                raise RpcError("the link failed")

        def hide_records(records):
            approval_records = tuple(item for item in records.approval_records if item.signer != site.key)
            hidden = replace(records, approval_records=approval_records, evaluations=(), reservations=())
            return hidden if reachable_keys else records

        filter_gossip(hide_records)
        intercept_requests(study, site, fail_stores)
        await send_request(study, site, submit_evaluation, 0, 40, {"auc": 0.5})
        await propose_at_sites(study, [holder, *others], ReplaceMember(replaced.name, replaced.key, joiner.member))
        start_joiner(study, joiner)
        await wait_until(study, lambda: joiner in study.members, "the replacement")
        await wait_for_more_rounds(study, 1)

        async def send_value(value):
            if is_score:
                return await send_request(study, site, submit_evaluation, 1, 40, {"auc": value})
            return (await propose_at_sites(study, [site], set_rate(value)))[0]

        request = asyncio.ensure_future(send_value(0.1))
        await asyncio.sleep(0.3)
        assert not request.done()
        request.cancel()
        for item in (holder, site):
            item.stop_process(loses_power=False)
        reachable_keys.clear()
        restart_with_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and site.peer.replica.voter.is_trusted, "the recovery")
        assert (await send_value(0.9)).get("state") in (None, "pending")
        study.start_site(holder)
        await wait_for_more_rounds(study, 4)
        for member in study.members:
            if is_score:
                assert get_score(member.peer, site) == 0.9
            else:
                approved = member.peer.gossip.pending.select_approved_by(site.key).values()
                assert [proposal.change for proposal in approved] == [set_rate(0.9)]

    assert_scenario_passes(run_scenario, 5, joiner_count=1)


def test_records_of_an_entry_survive_a_checkpoint_and_a_restart():
    async def run_scenario(study):
        await open_round(study)
        site, replaced, absent, joiner = study.sites
        finish_id = (await propose_at_sites(study, [site], FINISH))[0]["proposal_id"]
        absent.stop_process(loses_power=False)
        await propose_at_sites(study, [site, replaced], ReplaceMember(replaced.name, replaced.key, joiner.member))
        start_joiner(study, joiner)
        await wait_until(study, lambda: joiner.peer and joiner.peer.gossip.pending.learners, "the joiner's records")

        async def fail_pulls(_, request):
            if isinstance(request, ProposalSyncRequest) and joiner not in study.members:
                raise RpcError("the link failed")

        intercept_requests(study, joiner, fail_pulls)
        assert (await send_request(study, site, withdraw_approval, finish_id))["state"] == "withdrawn"
        assert joiner not in study.members
        await wait_until(study, lambda: joiner.key in joiner.peer.history.state.members, "the replacement")
        await wait_for_more_rounds(study, 1)
        backup = joiner.disk.create_snapshot()
        await wait_for_more_rounds(study, 1)
        backup.marker = joiner.disk.marker
        for item in (replaced, joiner):
            item.stop_process(loses_power=False)
        study.start_site(absent)
        await wait_for_more_rounds(study, 6, 200)
        suspend_entry_backfill()
        restart_with_disk(study, joiner, backup)
        await wait_for_checkpoint(study, joiner)
        await wait_until(study, lambda: joiner.peer.replica.voter.is_trusted, "the recovery")
        joiner.stop_process(loses_power=False)
        paths = isolate_site(study, joiner)
        study.start_site(joiner)
        await wait_until(study, lambda: joiner.peer, "the restart")
        gossip = joiner.peer.gossip
        assert gossip.has_records and not gossip.pending.select_approved_by(site.key)
        assert gossip.pending.approval_digest == site.peer.gossip.pending.approval_digest
        study.fabric.unblock_paths(paths)

    assert_scenario_passes(run_scenario, 3, joiner_count=1, checkpoint_round_count=2)
