"""An acknowledged approval or withdrawal stays in effect."""

import pytest

from swarmledger.errors import RequestError
from swarmledger.ledger.governance import SetLifecycle, SetSettings
from swarmledger.peer.approvals import propose_change, withdraw_approval
from swarmledger.protocol.requests import EntriesRequest
from swarmledger.transport.rpc import RpcError
from tests.simulator.scenarios import (
    assert_scenario_passes,
    restore_with_earlier_clock,
    wait_for_more_rounds,
    wait_until,
)
from tests.simulator.test_catch_up import intercept_requests


async def assert_refused(request):
    with pytest.raises(RequestError, match="has not caught up with a majority"):
        await request


@pytest.mark.parametrize("is_withdrawal", [False, True], ids=["approval", "withdrawal"])
def test_restored_site_with_an_earlier_clock_changes_its_approvals(is_withdrawal):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        site = study.sites[0]
        is_healed = False

        async def approve_change(change):
            return (await study.loop.start_task(site.process, propose_change(site.peer, change)))["proposal_id"]

        async def fail_pulls(_, request):
            if isinstance(request, EntriesRequest) and not is_healed:
                raise RpcError("the link failed")

        first_id = await approve_change(SetLifecycle("pause"))
        backup = site.disk.copy_files()
        await wait_for_more_rounds(study, 1)
        # Only the other members keep the record of this approval, whose sequence number the restored site cannot reach.
        second_id = await approve_change(SetSettings({"min_updates": 2}))
        intercept_requests(study, site, fail_pulls)
        await restore_with_earlier_clock(study, site, backup)
        await wait_until(study, lambda: site.peer.replica.quorum.has_quorum, "the quorum")

        async def change_approvals():
            if is_withdrawal:
                await study.loop.start_task(site.process, withdraw_approval(site.peer, first_id))
                return {second_id}
            return {first_id, second_id, await approve_change(SetSettings({"training.epochs": 3}))}

        await study.loop.start_task(site.process, assert_refused(propose_change(site.peer, SetLifecycle("finish"))))
        await study.loop.start_task(site.process, assert_refused(withdraw_approval(site.peer, first_id)))
        assert not site.peer.replica.voter.is_trusted
        is_healed = True
        await wait_until(study, lambda: site.peer.replica.quorum.is_recovered, "the recovery")
        expected_ids = await change_approvals()
        await wait_for_more_rounds(study, 6)
        for member in study.sites:
            approved = member.peer.pending.select_approved_by(site.key)
            assert {proposal_id.hex() for proposal_id in approved} == expected_ids
            assert {proposal_id.hex() for proposal_id in member.peer.pending.proposals} == expected_ids

    assert_scenario_passes(run_scenario, 3)
