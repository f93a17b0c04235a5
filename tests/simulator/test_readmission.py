"""A readmitted site that replays its old removal has not left the study."""

from simulator.disk import SimulatedDisk
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import AddMember, RemoveMember
from swarmledger.peer.approvals import propose_change
from swarmledger.peer.view import get_peer_state
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_outdated_ledgers import SETTINGS, replace_disk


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
