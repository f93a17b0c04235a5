"""A consortium's finished study follows its members and its format, although its peers are suspended."""

import asyncio

import pytest
from msgspec.structs import replace

from simulator.stored_models import holds_model
from swarmledger.api.warnings.erasure import check_erasure
from swarmledger.ledger.encoding import LedgerError, hash_value
from swarmledger.ledger.governance import RemoveMember, ReplaceMember, SetFormatVersion
from swarmledger.peer.approvals import propose_change
from tests.simulator import test_consortium_members
from tests.simulator.test_consortium_members import NAME, finish_study, get_peer, get_state, run_at_site, start_study
from tests.simulator.test_open_consortium_bugs import restart_without_study, start_subset_study

pytestmark = pytest.mark.slow

run_script = test_consortium_members.run_script


def get_study_state(machine):
    return {item["name"]: item["state"] for item in machine.supervisor.describe_studies()}.get(NAME)


def get_record(plan, machine):
    return plan.get_proposal(machine.supervisor).studies[0]


async def wait_for_suspension(scenario, machines):
    await scenario._wait_until(
        lambda: all(machine.supervisor.runners[NAME].is_suspended for machine in machines), "the suspension"
    )


async def replace_key(scenario, old_site, *, is_online=False):
    """The new key keeps the site's name and ID."""
    new_site = scenario.spares.pop(0)
    new_site.member = replace(new_site.member, name=old_site.member.name)
    scenario._start_site(new_site)
    if is_online:
        change = ReplaceMember(old_site.member.name, old_site.member.key, new_site.member)
        await old_site.run_operation(lambda supervisor: propose_change(supervisor.root, change))
    else:
        old_site.stop_process(loses_power=True)
    await scenario.operators.change_members(old_site, new_site)
    return new_site


async def wait_for_members(scenario, machines):
    """Return once they are the study's members, hold every retained model, and are suspended."""
    ledger, keys = scenario.ledgers.by_name[NAME], {machine.member.key for machine in machines}
    await scenario._wait_until(lambda: set(get_state(scenario).members.keys) == keys, "the members")
    await wait_for_suspension(scenario, machines)
    model_hashes = set(ledger.checker.history.model_hashes)
    assert all(holds_model(ledger.sites[machine].disk, item) for machine in machines for item in model_hashes)
    assert not any(machine.supervisor.find_study_warnings([NAME]) for machine in machines)


@pytest.mark.parametrize("settings", [{}, {"secure_aggregation": True}])
def test_new_keys_inherit_a_finished_study_and_can_delete_it(run_script, settings):
    async def run_steps(scenario):
        plan = await start_subset_study(scenario, sites := scenario.operators.members[:3], **settings)
        await finish_study(scenario, sites[:2])
        await wait_for_members(scenario, sites)
        for index in range(3):
            sites[index] = await replace_key(scenario, sites[index])
            await wait_for_members(scenario, sites)
        study = get_record(plan, sites[0])
        assert (set(study.final_keys), study.returning_keys) == (set(get_state(scenario).members.keys), ())
        for machine in sites[:2]:
            await machine.run_operation(lambda item: item.consent.set_deletion_approval(study, is_approved=True))
        await asyncio.sleep(10)
        restart_without_study(scenario, sites[0])
        await scenario._wait_until(lambda: sites[0].supervisor and get_study_state(sites[0]) == "deleted", "the ledger")
        assert sites[0].supervisor.runners[NAME].deleted_ledger.state.position == get_state(scenario).position

    run_script(run_steps)


def test_old_key_hands_over_a_finished_study_of_two_sites_before_it_shows_removed(run_script):
    async def run_steps(scenario):
        await start_subset_study(scenario, sites := scenario.operators.members[:2])
        await finish_study(scenario, sites)
        await wait_for_members(scenario, sites)
        (member := sites[0]).stop_process(loses_power=False)
        new_site = await replace_key(scenario, old_site := sites[1], is_online=True)
        await asyncio.sleep(30)
        assert get_study_state(old_site) == "leaving"
        member.start_process()
        await wait_for_members(scenario, [member, new_site])
        await wait_for_suspension(scenario, [old_site])
        assert get_study_state(old_site) == "removed"

    run_script(run_steps)


def test_last_member_of_a_finished_study_waits_for_no_removal(run_script):
    async def run_steps(scenario):
        await start_subset_study(scenario, sites := scenario.operators.members[:2])
        await finish_study(scenario, sites)
        for site in sites:
            await scenario.operators.change_members(site, None)
            await asyncio.sleep(60)
        assert list(map(get_study_state, sites)) == ["removed", "finished"]

    run_script(run_steps)


def test_check_before_an_erasure_counts_no_copy_of_a_key_whose_removal_is_pending(run_script, monkeypatch):
    def defer_change(state, *_):
        if state.is_finished:
            raise LedgerError("the test defers it")

    monkeypatch.setattr("simulator.consortium.scenario._SUSPENSION_SECONDS", 600)
    monkeypatch.setattr("swarmledger.protocol.changes._check_readiness", defer_change)

    async def run_steps(scenario):
        member, *_, leaver = sites = scenario.operators.members
        await start_study(scenario, sites)
        await finish_study(scenario, sites[:3])
        await asyncio.sleep(10)
        assert not (await member.run_operation(lambda _: check_erasure(get_peer(member), 600))).alerts
        await scenario.operators.change_members(leaver, None)
        await asyncio.sleep(10)
        result = await member.run_operation(lambda _: check_erasure(get_peer(member), 600))
        assert [alert.code for alert in result.alerts] == ["under_replicated"]
        assert "has not applied that yet" in member.supervisor.find_study_warnings([NAME])[-1].message

    run_script(run_steps)


def test_site_that_a_finished_study_has_removed_stays_outside_under_a_new_key(run_script):
    async def run_steps(scenario):
        *members, leaver = sites = scenario.operators.members
        plan = await start_study(scenario, sites)
        await finish_study(scenario, members)
        change = RemoveMember(leaver.member.name, leaver.member.key)
        scenario.ledgers.by_name[NAME].checker.approvers[hash_value(change)] = {item.member.key for item in members}
        for machine in members:
            assert await run_at_site(machine, propose_change(get_peer(machine), change)) is None
        await wait_for_members(scenario, members)
        await wait_for_suspension(scenario, [leaver])
        assert leaver.member.key not in get_record(plan, leaver).final_keys
        new_site = await replace_key(scenario, leaver)
        await asyncio.sleep(40)
        await wait_for_members(scenario, members)
        assert get_study_state(new_site) is None

    run_script(run_steps)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the upgrade's entry needs a majority of the old keys")
def test_upgrade_repairs_a_finished_study_of_format_5_whose_replaced_key_was_needed(run_script):
    async def run_steps(scenario):
        scenario.genesis = replace(scenario.genesis, format_version=5)
        scenario.operators.study_format_version = 5
        await start_subset_study(scenario, sites := scenario.operators.members[:2])
        await finish_study(scenario, sites)
        await replace_key(scenario, sites[1])
        await upgrade_consortium(scenario)
        await asyncio.sleep(60)
        assert get_state(scenario).format_version == 6

    run_script(run_steps)


async def upgrade_consortium(scenario):
    members, upgrade = scenario.operators.members, SetFormatVersion(6)
    scenario.ledgers.by_name["consortium"].checker.approvers[hash_value(upgrade)] = {
        item.member.key for item in members
    }
    for machine in members[:3]:
        await machine.run_operation(lambda supervisor: propose_change(supervisor.root, upgrade))


def test_upgrade_of_the_consortium_repairs_a_study_that_has_finished_in_format_5(run_script):
    async def run_steps(scenario):
        scenario.genesis = replace(scenario.genesis, format_version=5)
        scenario.operators.study_format_version = 5
        await start_study(scenario, sites := list(scenario.operators.members))
        await finish_study(scenario, sites[:3])
        error = await run_at_site(sites[0], propose_change(get_peer(sites[0]), SetFormatVersion(6)))
        assert "follows its consortium's format" in str(error)
        sites[3] = await replace_key(scenario, old_site := sites[3])
        await asyncio.sleep(30)
        await wait_for_suspension(scenario, sites[:3])
        assert old_site.member.key in get_state(scenario).members and get_state(scenario).format_version == 5
        await upgrade_consortium(scenario)
        await wait_for_members(scenario, sites)

    run_script(run_steps)
