"""With several groups, a follower too knows whether a member's removal of itself is deferred."""

import asyncio

import pytest

from swarmledger.ledger.governance import RemoveMember, SetSettings
from tests.simulator.scenarios import assert_scenario_passes
from tests.simulator.test_proposal_requests import list_states, open_round, propose_at_sites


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
        assert follower.peer.gossip.pending.approved
        # With 11 members, the smallest group is too small for a secure sum.
        responses = await propose_at_sites(study, [follower], SetSettings({"secure_aggregation": True}))
        assert leaver in study.members and list_states(responses) == [expected_state]

    # The removal of the only member with an address is deferred.
    outbound_only_indices = tuple(range(1, 12)) if is_deferred else ()
    assert_scenario_passes(
        run_scenario, 12, outbound_only_indices=outbound_only_indices, max_group_size=6, round_interval_seconds=20.0
    )
