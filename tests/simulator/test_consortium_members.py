"""Scripted changes of a consortium's members, in which the order of events decides."""

import asyncio
import functools

import pytest

from simulator.consortium.scenario import ConsortiumScenario
from simulator.runner import run_seeds
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.records import ChangeApprovals
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import RemoveMember, SetLifecycle
from swarmledger.peer.approvals import propose_change, withdraw_approval
from swarmledger.peer.consortium_view import ConsortiumView
from swarmledger.peer.queries import get_latest_round
from swarmledger.protocol.requests import ModelManifestRequest
from swarmledger.transport.rpc import RpcError

pytestmark = pytest.mark.slow

SEED = 1
"""It has four founders, each with an address."""
NAME = "study0"


@pytest.fixture
def run_script(monkeypatch):
    def run_steps(script):
        monkeypatch.setattr(ConsortiumScenario, "run_steps", script)
        (result,) = run_seeds([SEED], is_consortium=True)
        assert result.invariant is None, result.message

    return run_steps


async def start_study(scenario, founders, **settings):
    """Return the plan of a plain study that invites every member."""
    operators = scenario.operators
    assert len(operators.members) == 4
    operators.trusting = []
    for machine in operators.members:
        scenario._start_site(machine)
    await scenario._wait_for_recovery()
    plan = operators.plan_study()
    plan.names, scenario.ledgers.initial_models[NAME] = [NAME], scenario.ledgers.initial_models[plan.names[0]]
    plan.settings, plan.proposer, plan.invited = {"round_interval_seconds": 4.0} | settings, founders[0], None
    operators._record_consent(plan, plan.proposer)
    await plan.proposer.run_operation(functools.partial(operators._propose_studies, plan))
    await asyncio.gather(*(operators.approve_studies(plan, machine) for machine in founders[1:]))
    await scenario._wait_until(lambda: NAME in scenario.ledgers.by_name and get_state(scenario).round > 1, "two rounds")
    return plan


def get_state(scenario):
    return scenario.ledgers.by_name[NAME].checker.state


def get_peer(machine):
    return machine.supervisor.runners[NAME].peer


def run_at_site(machine, coroutine):
    """Return the error of `coroutine`, or None."""

    async def catch_error():
        try:
            await coroutine
        except (RequestError, RpcError) as error:
            return error

    return machine.loop.start_task(machine.process, catch_error())


async def finish_study(scenario, members):
    for machine in members:
        assert await run_at_site(machine, propose_change(get_peer(machine), SetLifecycle("finish"))) is None
    await scenario._wait_until(lambda: get_state(scenario).is_finished, "the finish")


async def consent_and_stop(scenario, plan, machine):
    await scenario.operators.approve_studies(plan, machine)
    machine.stop_process(loses_power=False)


def test_offline_joiner_delays_no_finish_and_reads_nothing_after_it(run_script):
    async def run_steps(scenario):
        *members, joiner = scenario.operators.members
        await consent_and_stop(scenario, await start_study(scenario, members), joiner)
        peer = get_peer(members[0])
        await scenario._wait_until(lambda: joiner.member.key in peer.pending.learners, "the approved admission")
        error = await run_at_site(members[0], withdraw_approval(peer, next(iter(peer.pending.approved)).hex()))
        assert "approves it automatically" in str(error)
        last_known_round = get_state(scenario).round
        await finish_study(scenario, members)
        joiner.start_process()
        for _ in range(120):
            await asyncio.sleep(0.25)
            if (joiner_peer := scenario.ledgers.by_name[NAME].sites[joiner].peer) is not None:
                assert joiner_peer.history.state.round <= last_known_round

    run_script(run_steps)


def test_rounds_continue_while_the_new_key_is_offline(run_script):
    async def run_steps(scenario):
        operators, new_site = scenario.operators, scenario.spares[0]
        plan, old_site = (
            await start_study(scenario, operators.members, round_interval_seconds=30.0),
            operators.members[3],
        )
        scenario._start_site(new_site)
        old_site.stop_process(loses_power=True)
        round_number = get_state(scenario).round
        await operators.change_members(old_site, new_site)
        await consent_and_stop(scenario, plan, new_site)
        assert get_state(scenario).round == round_number
        await scenario._wait_until(lambda: old_site.member.key not in get_state(scenario).members, "the removal")
        new_site.start_process()
        await scenario._wait_for_recovery()

    run_script(run_steps)


async def replace_key(scenario, old_site):
    scenario._start_site(new_site := scenario.spares[0])
    old_site.stop_process(loses_power=True)
    await scenario.operators.change_members(old_site, new_site)
    await asyncio.sleep(2)


def request_removal(machine, leaver):
    return run_at_site(machine, propose_change(get_peer(machine), RemoveMember(leaver.member.name, leaver.member.key)))


def test_removal_of_a_replaced_key_is_refused_because_it_would_not_exclude_the_site(run_script):
    async def run_steps(scenario):
        member, *_, old_site = sites = scenario.operators.members
        await start_study(scenario, sites, round_interval_seconds=30.0)
        await replace_key(scenario, old_site)
        assert old_site.member.key in get_state(scenario).members
        assert "once the study has admitted its new key" in str(await request_removal(member, old_site))
        await scenario._wait_until(
            lambda: old_site.member.key not in get_peer(member).history.state.members, "the entry"
        )
        assert "once the study has admitted its new key" in str(await request_removal(member, old_site))

    run_script(run_steps)


@pytest.mark.parametrize("is_approver_slow", [False, True])
def test_approvals_of_a_removal_without_a_majority_outlast_a_key_replacement(run_script, is_approver_slow):
    async def run_steps(scenario):
        member, *others, old_site = sites = scenario.operators.members
        plan, new_site = await start_study(scenario, sites, min_updates=2), scenario.spares[0]
        removal, checker = (
            RemoveMember(new_site.member.name, new_site.member.key),
            scenario.ledgers.by_name[NAME].checker,
        )
        assert await request_removal(member, old_site) is None
        if is_approver_slow:
            # The entry ends its approval, instead of its own approval of the consortium's removal.
            get_peer(member).consortium._reconcile_study = lambda: asyncio.sleep(0)
        scenario._start_site(new_site)
        await scenario.operators.change_members(old_site, new_site)
        await scenario._wait_until(lambda: old_site.member.key not in get_state(scenario).members, "the removal")
        member.stop_process(loses_power=True)
        member.start_process()
        await scenario.operators.approve_studies(plan, new_site)
        await scenario._wait_for_recovery()
        await asyncio.sleep(5)
        (proposal,) = get_state(scenario).command_state.proposals
        assert (proposal.proposal.change, proposal.approvers) == (removal, (member.member.key,))
        assert not get_state(scenario).command_state.deferred_removals
        checker.approvers[hash_value(removal)] = {machine.member.key for machine in (member, *others)}
        for machine in others:
            assert await request_removal(machine, new_site) is None
        await scenario._wait_until(lambda: removal.key not in get_state(scenario).members, "the study's removal")

    run_script(run_steps)


def test_new_disks_do_not_approve_a_late_joiner_that_the_study_has_removed(run_script, monkeypatch):
    async def run_steps(scenario):
        async def delay_poll(peer):
            """The consortium answers when the study's peer has heard its members, but has none of their entries."""
            result = await get_latest_round(peer)
            machine = next(item for item in scenario.operators.members if item.member.key == peer.key)
            if peer.history.genesis.is_consortium and (study_peer := get_peer(machine)):
                await study_peer.stepper.wait_until(lambda: study_peer.replica.quorum.has_quorum)
            return result

        monkeypatch.setattr("swarmledger.consortium.reconciler.get_latest_round", delay_poll)
        *members, joiner = scenario.operators.members
        plan = await start_study(scenario, members)
        await scenario.operators.approve_studies(plan, joiner)
        await scenario._wait_for_recovery()
        await scenario.operators.exclude_site(plan, joiner)
        for machine in members * 3:
            machine.stop_process(loses_power=True)
            machine.wipe_directories([machine.path / "studies" / NAME])
            scenario.ledgers.by_name[NAME].record_loss(machine)
            machine.start_process()
            await scenario._wait_for_recovery()

    run_script(run_steps)


@pytest.mark.parametrize("is_leader", [False, True])
def test_finished_study_ignores_a_removed_key(run_script, monkeypatch, is_leader):
    monkeypatch.setattr("simulator.consortium.scenario._SUSPENSION_SECONDS", 600)

    async def run_steps(scenario):
        sites = scenario.operators.members
        await start_study(scenario, sites)
        await finish_study(scenario, sites[:3])
        await asyncio.sleep(2)
        leader_key = get_peer(sites[0]).replica.election.leader
        leaver = next(machine for machine in sites if (machine.member.key == leader_key) == is_leader)
        members = [machine for machine in sites if machine is not leaver]
        # It ignores its removal, as release 0.5.0 or the holder of a stolen key does.
        get_peer(leaver).consortium = ConsortiumView()
        await scenario.operators.change_members(leaver, None)
        await asyncio.sleep(20)
        position = get_peer(leaver).history.state.position
        request = ModelManifestRequest(get_peer(leaver).history.model_hashes[0])
        for machine in (leaver, members[1]):
            peer = get_peer(machine)
            errors = [
                await run_at_site(machine, peer.rpc.call(members[0].member.key, request, object)),
                await run_at_site(machine, peer.commands.submit_command(lambda _: ChangeApprovals())),
            ]
            assert [error is not None for error in errors] == [machine is leaver] * 2
        await asyncio.sleep(10)
        assert get_peer(leaver).history.state.position == position < get_peer(members[0]).history.state.position

    run_script(run_steps)
