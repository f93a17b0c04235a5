"""A secure sweep takes all of its first sums from the same sites, also after a founder has left."""

import asyncio

import pytest
from msgspec.structs import replace

from swarmledger.ledger.governance import AddMember
from tests.simulator import test_consortium_members
from tests.simulator.test_consortium_members import NAME, get_state
from tests.simulator.test_open_consortium_bugs import approve_study, propose_study, start_consortium

pytestmark = pytest.mark.slow

run_script = test_consortium_members.run_script
NAMES = NAME, "fold"


def delay_trainer(machine, names, event):
    run_trainer = machine.hooks.run_trainer

    async def run_delayed_trainer(machine, peer):
        while peer.history.genesis.settings.name in names and not event.is_set():
            await asyncio.sleep(1)
        await run_trainer(machine, peer)

    machine.hooks = machine.hooks._replace(run_trainer=run_delayed_trainer)


async def add_members(scenario, count):
    """Return the consortium's members, after `count` spare machines have joined it."""
    operators = scenario.operators
    await start_consortium(scenario)
    for machine in scenario.spares[:count]:
        scenario._start_site(machine)
        await operators.change_members(None, machine)
    return list(operators.members)


async def start_sweep(scenario):
    sites = list(scenario.operators.members)
    plan = await propose_study(scenario, sites, NAMES, secure_aggregation=True, min_first_updates=len(sites))
    await approve_study(scenario, plan, sites[1:])
    await scenario._wait_until(lambda: scenario.ledgers.by_name.keys() >= set(NAMES), "the founding")
    return plan


def list_first_sum_sizes(scenario):
    entries = (scenario.ledgers.by_name[name].checker.entries.values() for name in NAMES)
    return [next((len(entry.updates) for entry in items if entry.updates), 0) for items in entries]


@pytest.mark.parametrize(("delayed_names", "expected"), [(NAMES, [3, 3]), (NAMES[1:], [4, 0])])
def test_folds_continue_without_a_founder_unless_one_has_merged_with_it(run_script, delayed_names, expected):
    async def run_steps(scenario):
        delay_trainer(leaver := scenario.operators.members[-1], delayed_names, asyncio.Event())
        await start_sweep(scenario)
        await asyncio.sleep(20)
        await scenario.operators.change_members(leaver, None)
        await asyncio.sleep(90)
        assert list_first_sum_sizes(scenario) == expected

    run_script(run_steps)


def test_folds_wait_for_the_new_key_of_a_founder(run_script):
    async def run_steps(scenario):
        leaver, joiner = scenario.operators.members[-1], scenario.spares[0]
        delay_trainer(leaver, NAMES, asyncio.Event())
        await start_sweep(scenario)
        joiner.member = replace(joiner.member, name=leaver.member.name)
        scenario._start_site(joiner)
        await scenario.operators.change_members(leaver, joiner)
        await asyncio.sleep(120)
        assert list_first_sum_sizes(scenario) == [4, 4]

    run_script(run_steps)


def test_founder_that_returns_joins_no_fold_before_its_first_merge(run_script):
    async def run_steps(scenario):
        operators, event = scenario.operators, asyncio.Event()
        *members, leaver = operators.members
        delay_trainer(leaver, NAMES, asyncio.Event())
        delay_trainer(members[0], NAMES[1:], event)
        plan = await start_sweep(scenario)
        await operators.change_members(leaver, None)
        await scenario._wait_until(lambda: list_first_sum_sizes(scenario) == [3, 0], "the first fold's merge")
        await operators.change_members(None, leaver)
        await approve_study(scenario, plan, [leaver])
        await asyncio.sleep(30)
        first, second = (scenario.ledgers.by_name[name].checker for name in NAMES)
        assert leaver.member.key in first.state.members and leaver.member.key not in second.state.members
        assert not any(isinstance(item.proposal.change, AddMember) for item in second.state.command_state.proposals)
        event.set()
        await scenario._wait_until(lambda: leaver.member.key in second.state.members, "the admission")
        assert list_first_sum_sizes(scenario) == [3, 3]

    run_script(run_steps)


def test_fold_admits_the_new_key_of_a_site_whose_update_another_fold_has_summed(run_script):
    async def run_steps(scenario):
        operators, joiner = scenario.operators, scenario.spares[1]
        old_site, leaver = operators.members[-1], scenario.spares[0]
        delay_trainer(leaver, NAMES, asyncio.Event())
        delay_trainer(old_site, NAMES[1:], asyncio.Event())
        await add_members(scenario, 1)
        await start_sweep(scenario)
        await operators.change_members(leaver, None)
        await scenario._wait_until(lambda: list_first_sum_sizes(scenario) == [4, 0], "the first fold's merge")
        joiner.member = replace(joiner.member, name=old_site.member.name)
        scenario._start_site(joiner)
        await operators.change_members(old_site, joiner)
        await asyncio.sleep(120)
        assert list_first_sum_sizes(scenario) == [4, 4]

    run_script(run_steps)


def test_approval_of_a_lower_count_yields_to_the_next_one_after_another_departure(run_script, monkeypatch):
    async def run_steps(scenario):
        operators, leavers = scenario.operators, scenario.spares[:2]
        for machine in leavers:
            delay_trainer(machine, NAMES, asyncio.Event())
        sites = await add_members(scenario, 2)
        await start_sweep(scenario)
        await asyncio.sleep(20)
        with monkeypatch.context() as patch:
            # Four of the six sites approve no lowering, like release 0.5.0.
            for machine in sites[2:]:
                for runner in machine.supervisor.runners.values():
                    patch.setattr(runner._reconciler, "_update_founder_action", lambda _: asyncio.sleep(0))
            for machine in leavers:
                await operators.change_members(machine, None)
                await asyncio.sleep(30)
            assert get_state(scenario).settings.min_first_updates == 6
        await asyncio.sleep(60)
        assert list_first_sum_sizes(scenario) == [4, 4]

    run_script(run_steps)
