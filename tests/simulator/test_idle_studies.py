"""An idle study of a consortium sends few heartbeats, wakes at once for work, and still notices every failure."""

import asyncio
import collections
import dataclasses

import pytest
from msgspec.structs import replace

from simulator.runner import run_simulations
from simulator.schedule import create_scripted_schedule
from simulator.simulation import run_scenario
from simulator.study import Study
from simulator.trainer import Trainer
from swarmledger.ledger.genesis import StudyOrigin
from swarmledger.peer.view import get_peer_state
from tests.simulator.scenarios import get_latest_entry, get_leader, isolate_site, wait_until

TRAINING_SECONDS = 100


@pytest.fixture(autouse=True)
def use_consortium_study(monkeypatch):
    create_genesis = Study._create_genesis
    monkeypatch.setattr(
        Study,
        "_create_genesis",
        lambda *arguments: replace(create_genesis(*arguments), origin=StudyOrigin(bytes(32), bytes(32))),
    )
    monkeypatch.setattr(Trainer, "_draw_training_seconds", lambda _: TRAINING_SECONDS)


def run_study(scenario, outbound_only_indices=(), **settings):
    settings = {"name": "idle", "round_interval_seconds": 600.0, "close_early": True} | settings
    schedule = create_scripted_schedule(0, 5, settings, outbound_only_indices=outbound_only_indices)

    async def run_after_sleep(study):
        for site in study.sites:
            site.hardware.clock_offset_seconds = 8 * site.generator.random()
        await asyncio.sleep(30)
        assert all(site.peer.replica.idleness.is_sleeping for site in study.sites)
        await scenario(study)

    (result,) = run_simulations(
        [lambda: run_scenario(dataclasses.replace(schedule, is_loopback=False), run_after_sleep)]
    )
    assert result.invariant is None, result.message


@pytest.mark.parametrize("outbound_only_indices", [(), (1, 2)])
def test_sleeping_peers_stay_online_with_an_eighth_of_the_heartbeats(outbound_only_indices):
    async def count_steps(study):
        counts, versions = collections.Counter(), [site.peer.replica.detector.version for site in study.sites]
        for site in study.sites:
            step = site.peer.stepper._step
            site.peer.stepper._step = lambda lag, site=site, step=step: counts.update([site]) or step(lag)
        first_counts = [site.peer.replica._heartbeat_count for site in study.sites]
        await asyncio.sleep(64)
        assert [site.peer.replica.detector.version for site in study.sites] == versions
        assert all(
            site.peer.replica._heartbeat_count - count <= 17
            for site, count in zip(study.sites, first_counts, strict=True)
        )
        assert max(counts.values()) <= 24, counts

    run_study(count_steps, outbound_only_indices)


@pytest.mark.parametrize("settings", [{}, {"close_early": False, "round_interval_seconds": 150.0}])
def test_round_after_a_sleep_is_complete_and_prompt(settings):
    async def close_round(study):
        peer = get_leader(study).peer
        await wait_until(study, lambda: peer.replica.table.submitters, "the first update", TRAINING_SECONDS)
        seconds = 3 if peer.history.state.settings.close_early else peer.replica.clock.deadline - peer.now + 1
        await wait_until(study, lambda: study.checker.state.round, "the commit", seconds)
        assert not get_latest_entry(study).excluded

    run_study(close_round, **settings)


@pytest.mark.parametrize("is_leader", [False, True])
@pytest.mark.parametrize(("fault", "max_seconds"), [("kill", 3), ("isolate", 14)])
def test_failure_during_a_sleep_is_noticed(is_leader, fault, max_seconds):
    async def fail_member(study):
        leader = get_leader(study)
        victim = leader if is_leader else next(site for site in study.sites if site is not leader)
        others = [site for site in study.sites if site is not victim]
        victim.stop_process(loses_power=False) if fault == "kill" else isolate_site(study, victim)
        await wait_until(
            study,
            lambda: all(victim.key not in site.peer.replica.detector.online for site in others),
            "the failure",
            max_seconds,
        )
        if fault == "isolate":
            await wait_until(study, lambda: get_peer_state(victim.peer) == "no_quorum", "the refusal", 10)
        assert all(len(site.peer.replica.detector.online) == len(others) for site in others)
        await wait_until(study, lambda: all(site.peer.replica.idleness.is_sleeping for site in others), "the sleep", 40)
        await wait_until(study, lambda: study.checker.state.round, "the commit", TRAINING_SECONDS)
        assert len(get_latest_entry(study).updates) == len(others)

    run_study(fail_member)
