"""What the consortium records about a study's removals and its lost majority, and consents after a disk's loss."""

import asyncio

import pytest

from simulator.consortium.ledgers import CONSORTIUM_NAME
from simulator.consortium.scenario import ConsortiumScenario
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import AddMember, RemoveMember, SetFormatVersion, SetLifecycle
from swarmledger.peer.approvals import propose_change
from swarmledger.peer.view import get_peer_state
from tests.simulator import test_consortium_members
from tests.simulator.test_consortium_members import NAME, get_peer, get_state, request_removal, run_at_site, start_study
from tests.simulator.test_open_consortium_bugs import approve_study, propose_study, restart_without_study

pytestmark = pytest.mark.slow

run_script = test_consortium_members.run_script
FINISH = SetLifecycle("finish")


def get_record(plan, machine):
    return plan.get_proposal(machine.supervisor).studies[0]


def request_finish(machine):
    return run_at_site(machine, propose_change(get_peer(machine), FINISH))


async def wait_for_quorum_loss(scenario, members):
    await scenario._wait_until(lambda: {get_peer_state(get_peer(item)) for item in members} == {"no_quorum"}, "a stall")


async def remove_majority(scenario):
    """Return the plan of a study of four, whose last two sites the consortium has removed while they were offline."""
    operators, sites = scenario.operators, list(scenario.operators.members)
    plan = await start_study(scenario, sites, min_updates=2)
    for machine in scenario.spares[:2]:
        scenario._start_site(machine)
        await operators.change_members(None, machine)
    await asyncio.sleep(10)
    for machine in sites[2:]:
        machine.stop_process(loses_power=False)
    operators.members = [*sites[:2], *scenario.spares[:2]]
    for count, machine in enumerate(sites[2:]):
        await remove_offline_site(scenario, machine, 5 - count)
    await wait_for_quorum_loss(scenario, sites[:2])
    return plan, sites[:2], sites[2:]


async def remove_offline_site(scenario, leaver, member_count):
    checker, voters = scenario.ledgers.by_name[CONSORTIUM_NAME].checker, scenario.operators.members
    change = RemoveMember(leaver.member.name, leaver.member.key)
    checker.approvers[hash_value(change)] = {machine.member.key for machine in voters}
    for machine in voters:
        await machine.run_operation(lambda supervisor: propose_change(supervisor.root, change))
    await scenario._wait_until(lambda: len(checker.state.members) == member_count, "the removal")


@pytest.mark.parametrize("study_version", [5, 6])
def test_abandonment_needs_every_remaining_site_and_outlasts_a_restart(run_script, monkeypatch, study_version):
    monkeypatch.setattr(ConsortiumScenario, "study_format_version", study_version)

    async def run_steps(scenario):
        plan, (first, second), _ = await remove_majority(scenario)
        assert await request_finish(first) is None
        await asyncio.sleep(20)
        assert not get_record(plan, second).is_abandoned
        assert any("study finish" in alert.message for alert in second.supervisor.find_study_warnings([NAME]))
        first.stop_process(loses_power=True)
        assert await request_finish(second) is None
        first.start_process()
        path = restart_without_study(scenario, second)
        await asyncio.sleep(30)
        assert first.supervisor.runners[NAME].get_summary().state == "abandoned" and get_peer(first) is None
        assert first.supervisor._budget.usages[NAME].reservation.disk_bytes == 0
        assert not path.exists() and second.supervisor.find_warnings() == []

    run_script(run_steps)


def test_request_becomes_an_approval_of_the_finish_if_the_majority_returns(run_script):
    async def run_steps(scenario):
        plan, (first, second), leavers = await remove_majority(scenario)
        assert await request_finish(first) is None
        for machine in leavers:
            machine.start_process()
        await scenario._wait_until(lambda: len(get_state(scenario).members) == 2, "the removals")
        await scenario._wait_until(lambda: not get_record(plan, second).abandonment_keys, "the withdrawal")
        scenario.ledgers.by_name[NAME].checker.approvers[hash_value(FINISH)] = {first.member.key, second.member.key}
        assert await request_finish(second) is None
        await scenario._wait_until(lambda: get_state(scenario).is_finished, "the finish")
        assert not get_record(plan, second).is_abandoned

    run_script(run_steps)


def test_outage_of_current_members_abandons_nothing(run_script):
    async def run_steps(scenario):
        member, other_member, *_ = scenario.operators.members
        await approve_study(scenario, plan := await propose_study(scenario, [member, other_member]), [other_member])
        await scenario._wait_for_recovery()
        other_member.stop_process(loses_power=False)
        await wait_for_quorum_loss(scenario, [member])
        assert (await request_finish(member)).code == "no_quorum"
        assert not get_record(plan, member).abandonment_keys

    run_script(run_steps)


def test_consortium_of_format_5_names_the_upgrade(run_script, monkeypatch):
    monkeypatch.setattr(ConsortiumScenario, "consortium_format_version", 5)

    async def run_steps(scenario):
        _, members, _ = await remove_majority(scenario)
        assert "study upgrade" in str(await request_finish(members[0]))

    run_script(run_steps)


def test_consortium_learns_of_an_earlier_removal_after_its_upgrade(run_script, monkeypatch):
    for name in ("consortium_format_version", "study_format_version"):
        monkeypatch.setattr(ConsortiumScenario, name, 5)

    async def run_steps(scenario):
        member, *_, leaver = sites = scenario.operators.members
        await scenario.operators.exclude_site(plan := await start_study(scenario, sites), leaver)
        await asyncio.sleep(10)
        assert not get_record(plan, member).excluded_keys
        upgrade, checker = SetFormatVersion(6), scenario.ledgers.by_name[CONSORTIUM_NAME].checker
        checker.approvers[hash_value(upgrade)] = {machine.member.key for machine in sites}
        for machine in sites[:3]:
            await machine.run_operation(lambda supervisor: propose_change(supervisor.root, upgrade))
        await scenario._wait_until(lambda: get_record(plan, leaver).excluded_keys == (leaver.member.key,), "the record")
        assert get_state(scenario).format_version == 5

    run_script(run_steps)


def test_readmitted_site_recreates_the_directory_that_it_has_deleted(run_script):
    async def run_steps(scenario):
        *members, leaver = sites = scenario.operators.members
        await scenario.operators.exclude_site(plan := await start_study(scenario, sites), leaver)
        await scenario._wait_for_recovery()
        path = restart_without_study(scenario, leaver)
        await asyncio.sleep(30)
        assert not path.exists()
        plan.excluded.clear()
        scenario.ledgers.excluded_keys[NAME].clear()
        for machine in members:
            assert await run_at_site(machine, propose_change(get_peer(machine), AddMember(leaver.member))) is None
        await scenario._wait_for_recovery()

    run_script(run_steps)


def test_study_commits_after_its_approvers_lost_their_directories_before_the_founding(run_script):
    async def run_steps(scenario):
        proposer, *approvers, last_site = members = scenario.operators.members
        await approve_study(scenario, plan := await propose_study(scenario, members, min_updates=4), approvers)
        for machine in approvers:
            machine.stop_process(loses_power=False)
            machine.wipe_directories([machine.path / "studies" / NAME])
            machine.start_process()
            await asyncio.sleep(10)
        await approve_study(scenario, plan, [last_site])
        await scenario._wait_until(lambda: NAME in scenario.ledgers.by_name, "the founding")
        await scenario._wait_until(lambda: get_peer(proposer) and get_state(scenario).round, "the first round")
        assert not any(entry.incarnation_claims for entry in scenario.ledgers.by_name[NAME].checker.entries.values())

    run_script(run_steps)


def test_removed_members_and_lost_directories_add_up_to_a_lost_majority(run_script):
    async def run_steps(scenario):
        *members, leaver = sites = list(scenario.operators.members)
        plan = await start_study(scenario, sites, min_updates=2)
        leaver.stop_process(loses_power=False)
        restart_without_study(scenario, members[2])
        scenario.operators.members = members
        await asyncio.sleep(30)
        assert (await request_finish(members[0])).code == "no_quorum"
        await remove_offline_site(scenario, leaver, 3)
        await wait_for_quorum_loss(scenario, members)
        for machine in members:
            assert await request_finish(machine) is None
        assert get_record(plan, members[2]).is_abandoned

    run_script(run_steps)


def test_joiner_whose_ledger_shows_no_lost_majority_can_approve_the_abandonment(run_script):
    async def run_steps(scenario):
        operators, joiner = scenario.operators, scenario.spares[0]
        sites = list(operators.members)
        plan = await start_study(scenario, sites[:3], min_updates=2)
        await approve_study(scenario, plan, sites[3:])
        scenario._start_site(joiner)
        await operators.change_members(None, joiner)
        await scenario._wait_until(lambda: len(get_state(scenario).members) == 4, "the admission")
        await asyncio.sleep(10)
        for machine in sites[2:]:
            machine.stop_process(loses_power=False)
        operators.members = [*sites[:2], joiner]
        for count, machine in enumerate(sites[2:]):
            await remove_offline_site(scenario, machine, 4 - count)
        await approve_study(scenario, plan, [joiner])
        await asyncio.sleep(30)
        for machine in operators.members:
            assert await request_finish(machine) is None
        assert get_record(plan, joiner).is_abandoned

    run_script(run_steps)


def test_approvals_of_a_removal_outlast_a_departure_that_ends_within_the_round(run_script):
    async def run_steps(scenario):
        operators = scenario.operators
        *approvers, _, leaver = sites = list(operators.members)
        await start_study(scenario, sites, round_interval_seconds=60.0)
        round_number = get_state(scenario).round
        for machine in approvers:
            assert await request_removal(machine, leaver) is None
        await operators.change_members(leaver, None)
        await scenario._wait_until(lambda: get_state(scenario).command_state.deferred_removals, "the deferral")
        await operators.change_members(None, leaver)
        await asyncio.sleep(10)
        state = get_state(scenario)
        assert state.round == round_number and not state.command_state.deferred_removals
        removal = RemoveMember(leaver.member.name, leaver.member.key)
        approver_keys = [
            set(item.approvers) for item in state.command_state.proposals if item.proposal.change == removal
        ]
        assert approver_keys == [{machine.member.key for machine in approvers}]

    run_script(run_steps)
