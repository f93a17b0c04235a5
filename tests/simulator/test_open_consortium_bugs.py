"""Known issues between a consortium and its studies. Each test states the right behavior."""

import asyncio
import functools

import pytest
from msgspec.structs import replace

from simulator.consortium.ledgers import CONSORTIUM_NAME
from simulator.network import Host
from swarmledger.api.warnings.erasure import check_erasure
from swarmledger.consortium.budget import Reservation, StudyUsage
from swarmledger.consortium.extensions import Invitee
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import SetLifecycle, SetSettings
from swarmledger.peer.approvals import propose_change
from swarmledger.peer.statistics import submit_statistics
from swarmledger.peer.view import get_peer_state
from tests.simulator import test_consortium_members
from tests.simulator.test_consortium_members import (
    NAME,
    finish_study,
    get_peer,
    get_state,
    replace_key,
    run_at_site,
    start_study,
)
from tests.simulator.test_statistics import ARRAYS

pytestmark = pytest.mark.slow

run_script = test_consortium_members.run_script


async def start_consortium(scenario):
    scenario.operators.trusting = []
    for machine in scenario.operators.members:
        if machine.supervisor is None:
            scenario._start_site(machine)
    await scenario._wait_for_recovery()


async def propose_study(scenario, invited, names=(NAME,), **settings):
    """Start the consortium, and return the plan of studies that only the first site of `invited` has approved."""
    operators = scenario.operators
    await start_consortium(scenario)
    plan = operators.plan_study()
    scenario.ledgers.initial_models |= dict.fromkeys(names, scenario.ledgers.initial_models[plan.names[0]])
    plan.names, plan.settings = list(names), {"round_interval_seconds": 4.0} | settings
    plan.proposer, plan.invited = invited[0], list(invited)
    operators._record_consent(plan, plan.proposer)
    await plan.proposer.run_operation(functools.partial(operators._propose_studies, plan))
    return plan


async def approve_study(scenario, plan, machines):
    await asyncio.gather(*(scenario.operators.approve_studies(plan, machine) for machine in machines))


async def start_subset_study(scenario, members, **settings):
    await approve_study(scenario, plan := await propose_study(scenario, members, **settings), members[1:])
    await scenario._wait_for_recovery()
    return plan


def restart_without_study(scenario, machine):
    machine.stop_process(loses_power=False)
    machine.wipe_directories([path := machine.path / "studies" / NAME])
    scenario.ledgers.by_name[NAME].record_loss(machine)
    machine.start_process()
    return path


def set_address(scenario, machine, address):
    """The machine is stopped. A dial of its earlier address times out."""
    for ledger in scenario.ledgers.by_name.values():
        host = ledger.sites[machine].host
        ledger.fabric.hosts[host.address] = Host(host.key, host.address, host.latency_seconds)
        ledger.fabric.hosts[host.address].has_power = False
        host.address, ledger.fabric.hosts[address] = address, host
    machine.member = replace(machine.member, address=address)


def test_new_address_reaches_a_study_whose_other_members_are_outbound_only(run_script):
    async def run_steps(scenario):
        moved, _, *outbound_sites = sites = scenario.operators.members
        for machine in outbound_sites:
            machine.member = replace(machine.member, address=None)
        scenario.genesis = replace(scenario.genesis, founders=tuple(machine.member for machine in sites))
        await start_subset_study(scenario, [moved, *outbound_sites])
        moved.stop_process(loses_power=False)
        set_address(scenario, moved, address := "moved.invalid:7400")
        moved.start_process()
        root = outbound_sites[0].supervisor.root
        await scenario._wait_until(lambda: root.pending.get_address(moved.member.key) == address, "the new address")
        round_number = get_state(scenario).round
        await asyncio.sleep(90)
        assert get_state(scenario).round > round_number + 1

    run_script(run_steps)


def test_study_commits_after_its_approvers_were_restored_in_turn_before_the_founding(run_script):
    async def run_steps(scenario):
        *approvers, last_site = members = scenario.operators.members[:3]
        await approve_study(scenario, plan := await propose_study(scenario, members, min_updates=3), approvers[1:])
        consortium = scenario.ledgers.by_name[CONSORTIUM_NAME]
        for machine in approvers:
            machine.stop_process(loses_power=False)
            scenario._back_up_site(machine)
            machine.restore_backup(scenario.backups[machine][-1], is_snapshot=False)
            consortium.record_loss(machine)
            machine.start_process()
            await scenario._wait_until(functools.partial(consortium.is_current, machine), "the vote")
        scenario.ledgers.damaged_machines += approvers
        await approve_study(scenario, plan, [last_site])
        await asyncio.sleep(60)
        assert get_state(scenario).round

    run_script(run_steps)


def test_secure_sweep_merges_after_a_founder_has_left_before_its_first_sum(run_script):
    async def run_steps(scenario):
        *_, leaver = sites = scenario.operators.members
        leaver.hooks = leaver.hooks._replace(run_trainer=lambda *_: asyncio.sleep(3600))
        plan = await propose_study(scenario, sites, (NAME, "fold"), secure_aggregation=True, min_first_updates=4)
        await approve_study(scenario, plan, sites[1:])
        await scenario._wait_until(lambda: NAME in scenario.ledgers.by_name, "the founding")
        await scenario.operators.change_members(leaver, None)
        await asyncio.sleep(60)
        assert any(entry.updates for entry in scenario.ledgers.by_name[NAME].checker.entries.values())

    run_script(run_steps)


def test_remaining_members_invite_a_site_after_half_of_the_study_has_left(run_script):
    async def run_steps(scenario):
        operators, invitee = scenario.operators, scenario.spares[0]
        members, leavers = operators.members[:2], operators.members[2:]
        plan = await start_subset_study(scenario, operators.members, min_updates=2)
        for machine in leavers:
            await operators.exclude_site(plan, machine)
        scenario._start_site(invitee)
        await operators.change_members(None, invitee)

        async def approve_invitation(supervisor):
            invitation = Invitee(plan.get_proposal(supervisor), invitee.member.key)
            return await supervisor.decide_extension(invitation, is_approved=True)

        responses = [await machine.run_operation(approve_invitation) for machine in members]
        assert responses[-1]["state"] == "applied"

    run_script(run_steps)


def test_site_that_a_study_has_removed_does_not_recreate_its_directory(run_script):
    """The recreated directory has no model, so `verify` fails at that site."""

    async def run_steps(scenario):
        *_, leaver = sites = scenario.operators.members
        await scenario.operators.exclude_site(await start_study(scenario, sites), leaver)
        await asyncio.sleep(20)
        path = restart_without_study(scenario, leaver)
        await asyncio.sleep(30)
        assert not path.exists()

    run_script(run_steps)


def test_study_that_has_lost_its_majority_can_be_retired(run_script):
    async def run_steps(scenario):
        member, lost_site = members = scenario.operators.members[:2]
        await start_subset_study(scenario, members)
        await replace_key(scenario, lost_site)
        await scenario._wait_until(lambda: get_peer_state(get_peer(member)) == "no_quorum", "the loss of the quorum")
        assert await run_at_site(member, propose_change(get_peer(member), SetLifecycle("finish"))) is None
        await asyncio.sleep(60)
        assert member.supervisor.find_study_warnings([NAME]) == []
        assert member.supervisor.runners[NAME].get_summary().state == "abandoned"

    run_script(run_steps)


@pytest.fixture
def disable_suspension(monkeypatch):
    monkeypatch.setattr("simulator.consortium.scenario._SUSPENSION_SECONDS", 600)


def test_check_before_a_disk_replacement_passes_in_a_finished_study_with_a_replaced_key(run_script, disable_suspension):
    async def run_steps(scenario):
        member, _, old_site = members = scenario.operators.members[:3]
        await start_subset_study(scenario, members)
        await finish_study(scenario, members[:2])
        await asyncio.sleep(10)
        await replace_key(scenario, old_site)
        await asyncio.sleep(60)
        result = await member.run_operation(lambda _: check_erasure(get_peer(member), 600))
        assert not result.alerts

    run_script(run_steps)


def test_finished_study_pools_a_statistic_again_after_a_contributor_was_removed(run_script, disable_suspension):
    async def run_steps(scenario):
        *members, leaver = sites = scenario.operators.members
        await start_study(scenario, sites)
        await finish_study(scenario, members)
        await asyncio.sleep(5)
        await members[0].run_operation(lambda _: submit_statistics(get_peer(members[0]), "first", ARRAYS, None))
        await scenario.operators.change_members(leaver, None)
        await asyncio.sleep(20)
        names = [machine.member.name for machine in members]
        assert await run_at_site(members[0], submit_statistics(get_peer(members[0]), "second", ARRAYS, names)) is None

    run_script(run_steps)


def test_extended_study_leaves_the_reserved_disk_space_of_another(run_script):
    async def run_steps(scenario):
        sites = scenario.operators.members
        await start_study(scenario, sites, max_rounds=100)
        budget = sites[0].supervisor._budget
        usage = budget.usages[NAME]
        reserved_bytes = usage.reservation.disk_bytes
        budget._max_disk_bytes = 2 * reserved_bytes
        budget.usages["other"] = StudyUsage(usage.device, 0, Reservation(reserved_bytes))
        change = SetSettings({"max_rounds": 100_000})
        scenario.ledgers.by_name[NAME].checker.approvers[hash_value(change)] = {item.member.key for item in sites}
        for machine in sites[:3]:
            await run_at_site(machine, propose_change(get_peer(machine), change))
        await asyncio.sleep(20)
        assert usage.used_bytes + budget.compute_available_bytes(usage, 2**50) <= reserved_bytes
        assert budget.compute_available_bytes(budget.usages["other"], 2**50) == reserved_bytes
        del budget.usages["other"]
        budget.compute_available_bytes(usage, 2**50)
        assert usage.used_bytes + usage.unused_bytes > reserved_bytes

    run_script(run_steps)


def test_new_disk_recovers_the_ledger_of_a_deleted_study(run_script):
    async def run_steps(scenario):
        sites = scenario.operators.members
        plan = await start_study(scenario, sites)
        await finish_study(scenario, sites[:3])
        await asyncio.sleep(20)

        def approve_deletion(supervisor):
            return supervisor.consent.set_deletion_approval(plan.get_proposal(supervisor).studies[0], is_approved=True)

        for machine in sites[:3]:
            await machine.run_operation(approve_deletion)
        await asyncio.sleep(10)
        path = restart_without_study(scenario, sites[0])
        await asyncio.sleep(60)
        assert path in sites[0].disks and sites[0].disks[path].database
        first, second = (machine.supervisor.runners[NAME].deleted_ledger.state for machine in sites[:2])
        assert first.is_finished and first.position == second.position

    run_script(run_steps)
