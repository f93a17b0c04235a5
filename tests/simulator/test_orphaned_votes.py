"""A vote of a deposed leader cannot apply a change whose approvals were withdrawn since."""

import asyncio

import pytest

from simulator.operators import apply_change
from swarmledger.ledger.governance import RemoveMember
from swarmledger.peer.approvals import withdraw_approval
from swarmledger.peer.evaluations import submit_evaluation
from tests.simulator.scenarios import assert_scenario_passes, isolate_site, wait_until
from tests.simulator.test_proposal_requests import (
    PAUSE,
    list_states,
    open_round,
    propose_at_sites,
    send_request,
    set_rate,
)


async def pause_study(study):
    """Return the three sites in the order in which they lead."""
    await open_round(study)
    await apply_change(study, PAUSE)
    await asyncio.sleep(2)
    index = study.checker.state.members.indices[study.checker.state.next_leader]
    return [study.sites[(index + offset) % 3] for offset in range(3)]


@pytest.mark.parametrize("is_leader_withdrawing", [False, True])
def test_vote_of_an_isolated_leader_does_not_override_a_withdrawal(is_leader_withdrawing):
    async def run_scenario(study):
        isolated, successor, follower = await pause_study(study)
        site = successor if is_leader_withdrawing else follower
        proposal_id = (await propose_at_sites(study, [site], set_rate(1)))[0]["proposal_id"]
        await send_request(study, isolated, withdraw_approval, proposal_id)
        await asyncio.sleep(1)
        paths = isolate_site(study, isolated)
        assert list_states(await propose_at_sites(study, [isolated], set_rate(1))) == ["no_quorum"]
        assert isolated.peer.replica.voter.current.accepted_decision
        assert (await send_request(study, site, withdraw_approval, proposal_id))["state"] == "withdrawn"
        assert successor.peer.replica.election.leadership
        study.fabric.unblock_paths(paths)
        await asyncio.sleep(30)
        successor.stop_process(loses_power=False)
        await wait_until(
            study, lambda: any(item.peer.replica.election.leadership for item in (isolated, follower)), "a ballot"
        )
        await asyncio.sleep(30)
        assert not study.checker.state.settings.training

    assert_scenario_passes(run_scenario, 3)


def test_vote_of_an_isolated_leader_for_other_members_does_not_block_scores():
    async def run_scenario(study):
        isolated, successor, follower = await pause_study(study)
        # The leader proposes its own removal while it still counts the others as online.
        await propose_at_sites(study, [isolated], set_rate(1))
        await asyncio.sleep(1)
        paths = isolate_site(study, isolated)
        await propose_at_sites(study, [isolated], RemoveMember(isolated.name, isolated.key))
        assert isolated.peer.replica.voter.current.accepted_decision.commands
        await asyncio.sleep(10)
        study.fabric.unblock_paths(paths)
        await asyncio.sleep(10)
        follower.stop_process(loses_power=False)
        assert isolated in study.members and isolated.peer.replica.voter.current.accepted_decision
        assert "metrics" in await send_request(study, successor, submit_evaluation, 1, 40, {"auc": 0.3})

    assert_scenario_passes(run_scenario, 3)
