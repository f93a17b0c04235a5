"""The rules for more than 128 members, applied to small studies with several groups."""

import asyncio
import errno
import itertools

import pytest

from simulator.runner import run_seeds
from simulator.schedule import create_schedule
from simulator.trainer import Trainer
from swarmledger import tuning
from swarmledger.ledger.governance import SetSettings
from swarmledger.peer.driver import Driver
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.peer.queries import wait_for_proposed_commands
from swarmledger.replica.actions import Write
from swarmledger.replica.entry_builder import EntryBuilder
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_next_leader,
    wait_for_phase,
    wait_until,
    withhold_merged_chunks,
)
from tests.simulator.test_proposal_requests import list_states, propose_at_sites, send_request, set_rate

STUDY = {"parameter_count": 3000, "max_group_size": 16, "round_interval_seconds": 40.0, "close_early": True}


@pytest.fixture(autouse=True)
def lower_limits(monkeypatch):
    monkeypatch.setattr(tuning, "MAX_SMALL_STUDY_MEMBER_COUNT", 4)
    monkeypatch.setattr(tuning, "MIN_OWNER_COLUMN_COUNT", 3)


def test_few_owners_merge_every_update():
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_phase(study, "chosen")
        state, directive = leader.peer.history.state, leader.peer.replica.election.directive
        assert sum(map(bool, directive.owner_weights)) == 3 * state.members.group_count
        await wait_for_more_rounds(study, 1)
        assert len(get_latest_entry(study).updates) == 24

    assert_scenario_passes(run_scenario, 24, merge="clipped_mean", clip_distance=1.0, **STUDY)


@pytest.mark.parametrize("victim_count", [1, 3])
def test_group_keeps_its_other_updates_when_its_owners_fail(victim_count):
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        members = study.checker.state.members
        keys = members.get_group((members.get_group_index(leader.key) + 1) % members.group_count)
        await wait_until(study, lambda: leader.peer.replica.election.directive.owner_weights, "a plan")
        await asyncio.sleep(0.5)
        weights = leader.peer.replica.election.directive.owner_weights
        victims = [site for site in study.sites if site.key in keys and weights[members.indices[site.key]]]
        assert len(victims) == 3
        for site in victims[:victim_count]:
            withhold_merged_chunks(site)
        await wait_for_phase(study, "sealed")
        for site in victims[:victim_count]:
            site.stop_process(loses_power=True)
        await wait_for_more_rounds(study, 1, timeout_seconds=15)
        assert len(get_latest_entry(study).updates) == 24 - victim_count

    assert_scenario_passes(run_scenario, 24, **STUDY)


def test_evaluation_waits_for_the_entry_only_after_the_update_of_its_site():
    async def run_scenario(study):
        def evaluate_model(site):
            return study.loop.start_task(site.process, submit_evaluation(site.peer, 1, 10, {"auc": 0.5}))

        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        await asyncio.sleep(0.1)
        early_site = next(site for site in study.sites if site is not leader)
        await evaluate_model(early_site)
        await wait_until(study, lambda: leader.peer.replica.table.submitters, "an update")
        late_site = next(site for site in study.sites if site.key in leader.peer.replica.table.submitters)
        await evaluate_model(late_site)
        entry = get_latest_entry(study)
        assert [command.signer for item in entry.decisions for command in item.commands] == [early_site.key]
        assert [command.signer for command in entry.commands] == [late_site.key]

    assert_scenario_passes(run_scenario, 8, **STUDY)


def start_continuous_approvals(study, sites):
    async def approve_changes(site):
        for value in itertools.count():
            change = SetSettings({f"training.{site.name}": value})
            assert list_states(await propose_at_sites(study, [site], change)) == ["pending"]
            await asyncio.sleep(0.2)

    return asyncio.gather(*map(approve_changes, sites))


def test_no_decision_runs_from_before_the_deadline_until_the_entry(monkeypatch):
    async def run_scenario(study):
        def record_decision(builder, deadline, now):
            if decision := build_decision(builder, deadline, now):
                seconds_left.append(deadline - now)
            return decision

        await wait_for_full_round(study)
        seconds_left, build_decision = [], EntryBuilder._build_decision
        monkeypatch.setattr(EntryBuilder, "_build_decision", record_decision)
        requests = start_continuous_approvals(study, study.sites[:2])
        await wait_for_more_rounds(study, 2)
        assert not requests.done()
        requests.cancel()
        assert len(seconds_left) > 20
        assert 1 < min(seconds_left) < 2
        assert len(get_latest_entry(study).updates) == 6

    assert_scenario_passes(run_scenario, 6, **STUDY | {"round_interval_seconds": 8.0, "close_early": False})


def test_evaluation_before_an_update_does_not_wait_for_the_closing_round(monkeypatch):
    async def run_scenario(study):
        await wait_for_full_round(study)
        monkeypatch.setattr(Trainer, "_draw_training_seconds", lambda trainer: 1000)
        leader = await wait_for_next_leader(study)
        site = next(site for site in study.sites if site.key not in leader.peer.replica.table.submitters)
        await asyncio.sleep(leader.peer.replica.clock.deadline - leader.peer.now - 2)
        await study.loop.start_task(site.process, submit_evaluation(site.peer, 1, 10, {"auc": 0.5}))
        assert leader.peer.now < leader.peer.replica.clock.deadline - 1

    assert_scenario_passes(run_scenario, 6, **STUDY)


def test_voter_stores_a_decision_and_its_next_promise_in_one_write(monkeypatch):
    async def run_scenario(study):
        def record_write(driver, write):
            if write.records and driver._replica.key != leader.key:
                has_promises.append(write.voter is not None and write.voter.position == write.records[-1][1].position)
            write_state(driver, write)

        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        has_promises, write_state = [], Driver._write_state
        monkeypatch.setattr(Driver, "_write_state", record_write)
        requests = start_continuous_approvals(study, study.sites[:2])
        await wait_until(study, lambda: len(has_promises) >= 50, "ten decisions")
        requests.cancel()
        # The simulated validation is fast, so a write often starts between the commit's arrival and the prepare's.
        assert sum(has_promises) > len(has_promises) / 4

    assert_scenario_passes(run_scenario, 6, **STUDY | {"close_early": False})


def test_voter_that_cannot_store_a_promise_still_stores_each_decision(monkeypatch):
    async def run_scenario(study):
        def refuse_voter_write(driver, write):
            if write.voter is not None and driver._replica.key == site.key:
                raise OSError(errno.EROFS, "Read-only file system")
            write_state(driver, write)

        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        await asyncio.sleep(1)
        site, write_state = next(site for site in study.sites if site is not leader), Driver._write_state
        monkeypatch.setattr(Driver, "_write_state", refuse_voter_write)
        round_number = study.checker.state.round
        assert list_states(await propose_at_sites(study, [site], set_rate(1))) == ["pending"]
        assert study.checker.state.round == round_number
        monkeypatch.undo()

    assert_scenario_passes(run_scenario, 6, **STUDY | {"close_early": False})


def test_read_waits_for_a_decision_that_the_next_prepare_has_overtaken(monkeypatch):
    async def run_scenario(study):
        async def perform_action(driver, action):
            if isinstance(action, Write) and action.records and driver._replica.key == site.key:
                await asyncio.sleep(0.3)
            return await perform_original_action(driver, action)

        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        await asyncio.sleep(1)
        site = next(site for site in study.sites if site is not leader)
        perform_original_action = Driver._perform_action
        monkeypatch.setattr(Driver, "_perform_action", perform_action)
        await propose_at_sites(study, [leader], set_rate(1))
        await asyncio.sleep(0.1)
        assert site.peer.replica.election.directive.value is None and not site.peer.pending.proposals
        await send_request(study, site, wait_for_proposed_commands)
        assert site.peer.pending.proposals

    assert_scenario_passes(run_scenario, 6, **STUDY | {"close_early": False})


@pytest.mark.slow
def test_random_schedules_with_several_groups_pass(monkeypatch):
    monkeypatch.setattr(tuning, "MIN_OWNER_COLUMN_COUNT", 1)
    schedules = map(create_schedule, itertools.count())
    seeds = (item.seed for item in schedules if item.founder_count > item.settings.get("max_group_size", 64))
    results = run_seeds(itertools.islice(seeds, 20), job_count=2)
    assert [f"seed {result.seed}: {result.invariant}: {result.message}" for result in results if result.invariant] == []
