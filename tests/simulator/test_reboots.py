"""`max_rollback_count` and `vote_witness`."""

import asyncio

import pytest

from simulator.operators import apply_change
from simulator.runner import run_seeds
from simulator.schedule import ROLLBACK_LIMIT_SEEDS
from swarmledger.ledger.governance import SetSettings
from swarmledger.peer.view import get_peer_state
from tests.simulator.scenarios import assert_scenario_passes, wait_for_leader, wait_for_more_rounds, wait_until
from tests.simulator.test_outdated_ledgers import admit_joiners, wait_for_votes


@pytest.mark.parametrize("max_group_size", [64, 4])
def test_reboot_quorum_follows_the_members_and_the_setting(max_group_size):
    async def run_scenario(study):
        await admit_joiners(study)
        await apply_change(study, SetSettings({"max_rollback_count": 1}))
        await wait_for_votes(study)
        for site in study.sites:
            site.stop_process(loses_power=True)
        for site in study.sites[:4]:
            study.start_site(site)
        await asyncio.sleep(30)
        assert {get_peer_state(site.peer) for site in study.sites[:4]} == {"no_quorum"}
        study.start_site(study.sites[4])
        await wait_for_more_rounds(study, 3)
        await wait_until(study, lambda: all(site.peer.replica.voter.is_trusted for site in study.sites[:5]), "trust")

    assert_scenario_passes(run_scenario, 6, 1, max_rollback_count=0, max_group_size=max_group_size)


def test_resumed_snapshot_of_a_leader_sends_no_proposal(tmp_path):
    async def run_scenario(study):
        leader = study.sites[0]
        study.set_vote_witness(leader, tmp_path)
        await wait_for_leader(study, leader)
        peer, ballot = leader.peer, leader.peer.replica.election.led_ballot
        await wait_until(study, lambda: peer.replica.election.directive.is_unconstrained, "the end of phase 1")
        # The process from which this one was copied has advanced the record.
        (token_path,) = tmp_path.glob("*/*")
        token_path.rename(token_path.with_name("other"))
        values = []
        for site in study.sites[1:]:
            handle_directive = site.peer.replica.election.handle_directive

            def record_value(directive, now, handle_directive=handle_directive):
                values.extend([directive.value] if directive.prepare.ballot == ballot else [])
                handle_directive(directive, now)

            site.peer.replica.election.handle_directive = record_value
        await wait_until(study, lambda: leader.peer not in (peer, None), "the restart")
        assert leader.peer.replica.voter.state.has_lost_state
        await wait_for_more_rounds(study, 2)
        assert values and not any(values)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.slow
@pytest.mark.long_running
def test_random_schedules_with_a_rollback_limit():
    assert [(result.seed, result.message) for result in run_seeds(ROLLBACK_LIMIT_SEEDS[:6]) if result.invariant] == []
