"""A readmitted site that replays its old removal has not left the study, and its scores keep their order."""

import pytest
from msgspec.structs import replace

from simulator.disk import SimulatedDisk
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember
from swarmledger.peer.approvals import propose_change
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.peer.view import get_peer_state
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_outdated_ledgers import SETTINGS, replace_disk
from tests.simulator.test_proposal_requests import open_round, propose_at_sites, send_request, start_joiner
from tests.simulator.test_score_copies import get_score


def test_new_disk_reports_no_final_state_during_its_catch_up():
    async def run_scenario(study):
        *members, site = study.sites
        for change, state in (RemoveMember(site.name, site.key), "removed"), (AddMember(site.member), "ready"):
            await wait_for_more_rounds(study, 3)
            for member in members:
                study.checker.approvers[hash_value(change)].add(member.key)
                await study.loop.start_task(member.process, propose_change(member.peer, change))
            await wait_until(study, lambda state=state: get_peer_state(site.peer) == state, state)
        states = set()
        handle_start = study._handle_start

        def record_states(site, peer):
            handle_start(site, peer)
            append_entry = peer.history.append_entry

            def record_and_append(*arguments):
                states.add((site.key in peer.history.state.members, get_peer_state(peer)))
                return append_entry(*arguments)

            peer.history.append_entry = record_and_append

        study._handle_start = record_states
        replace_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and get_peer_state(site.peer) == "ready", "the catch-up")
        assert {state for is_member, state in states if not is_member} == {"recovering"}

    assert_scenario_passes(run_scenario, 3, **SETTINGS)


@pytest.mark.parametrize("is_last_score_by_first_key", [False, True])
def test_last_score_counts_after_the_return_to_a_former_key(is_last_score_by_first_key):
    async def run_scenario(study):
        await open_round(study)
        *approvers, first, second = study.sites

        async def replace_key(previous, site):
            change = ReplaceMember(first.name, previous.key, replace(site.member, name=first.name))
            await propose_at_sites(study, approvers, change)
            await wait_until(study, lambda: site.peer and site.peer.replica.voter.is_trusted, "the replacement")
            await wait_for_more_rounds(study, 2)

        async def report_score(site, value):
            assert "metrics" in await send_request(study, site, submit_evaluation, 1, 40, {"auc": value})

        await report_score(first, 0.1)
        start_joiner(study, second)
        await replace_key(first, second)
        await report_score(second, 0.5)
        await replace_key(second, first)
        if is_last_score_by_first_key:
            await report_score(first, 0.9)
        await wait_for_more_rounds(study, 2)
        assert get_score(approvers[0].peer, first) == (0.9 if is_last_score_by_first_key else 0.5)

    assert_scenario_passes(run_scenario, 3, joiner_count=1)
