"""A site's last acknowledged command keeps its effect through changes of the members and lost disks."""

import asyncio

import pytest

from simulator.disk import SimulatedDisk
from swarmledger.ledger.governance import ReplaceMember
from swarmledger.peer.approvals import withdraw_approval
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.protocol.messages import CommandBatch
from tests.simulator.scenarios import (
    assert_scenario_passes,
    discard_messages,
    isolate_site,
    wait_for_more_rounds,
    wait_until,
)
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


@pytest.mark.parametrize("is_score", [False, True])
def test_unacknowledged_record_of_a_lost_disk_loses_after_a_change_of_the_members(is_score):
    async def run_scenario(study):
        await open_round(study)
        site, holder, replaced, *others, joiner = study.sites
        await send_request(study, site, submit_evaluation, 0, 40, {"auc": 0.5})
        await propose_at_sites(study, [holder, *others], ReplaceMember(replaced.name, replaced.key, joiner.member))
        start_joiner(study, joiner)
        await wait_until(study, lambda: joiner in study.members, "the replacement")
        await wait_for_more_rounds(study, 1)

        async def send_value(value):
            if is_score:
                return await send_request(study, site, submit_evaluation, 1, 40, {"auc": value})
            return (await propose_at_sites(study, [site], set_rate(value)))[0]

        delayed_batches = []

        def delay_batch(message):
            is_first = isinstance(message, CommandBatch) and message.commands[0].signer == site.key
            delayed_batches.extend([message] * is_first)
            return is_first

        stop_functions = [discard_messages(member, delay_batch) for member in study.members]
        request = asyncio.ensure_future(send_value(0.1))
        await asyncio.sleep(0.3)
        assert not request.done()
        request.cancel()
        for item in (holder, site):
            item.stop_process(loses_power=False)
        for stop_discarding in stop_functions:
            stop_discarding()
        restart_with_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and site.peer.replica.voter.is_trusted, "the recovery")
        assert (await send_value(0.9)).get("state") in (None, "pending")
        for member in (site, *others, joiner):
            member.peer.replica.handle_message(site.key, delayed_batches[0], member.peer.now)
        study.start_site(holder)
        await wait_for_more_rounds(study, 4)
        for member in study.members:
            if is_score:
                assert get_score(member.peer, site) == 0.9
            else:
                approved = member.peer.pending.select_approved_by(site.key).values()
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
        await wait_until(study, lambda: joiner.peer and joiner.peer.pending.learners, "the joiner's records")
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
        assert not joiner.peer.pending.proposals and not site.peer.pending.proposals
        command_state = joiner.peer.history.state.command_state
        assert command_state.next_sequences and command_state == site.peer.history.state.command_state
        study.fabric.unblock_paths(paths)

    assert_scenario_passes(run_scenario, 3, joiner_count=1, checkpoint_round_count=2)
