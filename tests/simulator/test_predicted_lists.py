"""The members merge the list that the leader predicts, and the round still commits the list that it seals."""

import asyncio

import pytest
import safetensors.numpy

from simulator.reference import train_model
from simulator.trainer import Trainer, download_model
from swarmledger import tuning
from swarmledger.peer.submission import UpdateRequest, submit_update
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_phase,
    wait_until,
)

INTERVAL_SECONDS = 40.0
MEMBER_COUNT = 12
STUDY = {"founder_count": MEMBER_COUNT, "parameter_count": 12_000, "round_interval_seconds": INTERVAL_SECONDS}
each_group_count = pytest.mark.parametrize("max_group_size", [6, 64])


def get_leader(study):
    return next(site for site in study.sites if site.key == study.checker.state.next_leader)


def get_plan(study):
    return get_leader(study).peer.replica.election.leadership.builder.planner.plan


def list_merge_results(study):
    return [site.peer.data.session.gather.merge_result for site in study.sites]


async def stop_trainer_after_a_round(study):
    """Return a site that does not submit in the open round, although its status says that it trains."""
    await wait_for_full_round(study)
    straggler = next(site for site in study.sites if site is not get_leader(study))
    straggler.trainer_task.cancel()
    return straggler


@each_group_count
@pytest.mark.parametrize("settings", [{}, {"compression": "int8"}, {"merge": "clipped_mean", "clip_distance": 0.5}])
def test_model_is_merged_before_a_deadline_that_a_straggler_misses(max_group_size, settings):
    async def run_scenario(study):
        await stop_trainer_after_a_round(study)
        await wait_for_phase(study, "sealed")
        results = list_merge_results(study)
        await wait_for_more_rounds(study, 1)
        assert len(get_latest_entry(study).updates) == MEMBER_COUNT - 1
        assert {result and result.model.model_hash for result in results} == {study.checker.state.model_hash}

    assert_scenario_passes(run_scenario, max_group_size=max_group_size, **STUDY, **settings)


@each_group_count
def test_update_that_arrives_after_the_prediction_is_merged(max_group_size):
    async def run_scenario(study):
        straggler = await stop_trainer_after_a_round(study)
        await wait_until(study, lambda: all(list_merge_results(study)), "the predicted merge")
        assert len(get_plan(study).predicted_updates) == MEMBER_COUNT - 1
        study.restart_trainer(straggler)
        await wait_for_more_rounds(study, 1)
        assert len(get_latest_entry(study).updates) == MEMBER_COUNT

    assert_scenario_passes(run_scenario, max_group_size=max_group_size, **STUDY)


@each_group_count
def test_list_is_predicted_while_the_last_update_streams(max_group_size):
    async def run_scenario(study):
        straggler = await stop_trainer_after_a_round(study)
        await asyncio.sleep(5)
        assert not get_plan(study).predicted_updates
        with straggler.peer.data.session.own_update.open_submission(sample_count=500):
            await asyncio.sleep(1)
            assert len(get_plan(study).predicted_updates) == MEMBER_COUNT
            assert all(site.peer.data.session.gather.is_running for site in study.sites if site is not straggler)
        await wait_for_more_rounds(study, 1)
        assert len(get_latest_entry(study).updates) == MEMBER_COUNT - 1

    assert_scenario_passes(run_scenario, max_group_size=max_group_size, **STUDY)


@each_group_count
def test_sum_with_too_few_contributors_is_not_merged_before_the_seal(max_group_size, monkeypatch):
    train_update = Trainer._train_update

    def train_at_one_site(trainer, base_round, base_model_hash, base):
        tensors, sample_count = train_update(trainer, base_round, base_model_hash, base)
        return tensors if trainer._site.name == "site-0" else base, sample_count

    async def run_scenario(study):
        while not study.checker.state.round:
            assert not any(site.peer and site.peer.data.session.describe_progress() for site in study.sites)
            await asyncio.sleep(0.05)
        assert not get_latest_entry(study).updates

    monkeypatch.setattr(Trainer, "_train_update", train_at_one_site)
    assert_scenario_passes(run_scenario, max_group_size=max_group_size, min_updates=3, **STUDY)


async def stream_update_without_its_end(study, site, step, is_trained=True):
    """Submit the base model, with `step` added to its matrix, and withhold the last byte."""
    state = study.checker.state
    base = safetensors.numpy.load(await download_model(site, site.peer, study.checker, state.round))
    tensors = train_model(base, site.generator) if is_trained else {name: base[name].copy() for name in base}
    tensors["weights"] += step

    async def send_body():
        content = safetensors.numpy.save(tensors)
        yield content[:1000]
        yield content[1000:-1]
        await asyncio.Future()

    await submit_update(site.peer, UpdateRequest(state.round + 1, state.model_hash, 500), send_body())


def count_peers_with_merged_chunks(study):
    reducers = [site.peer.data.session._reducer for site in study.sites]
    return sum(reducer.merge.difference.chunks.count_bytes(range(100)) > 0 for reducer in reducers if reducer)


@each_group_count
@pytest.mark.parametrize(("step", "is_merged"), [(0.0, True), (1e5, False)])
def test_unsigned_update_is_merged_unless_it_makes_the_others_negligible(max_group_size, step, is_merged):
    async def run_scenario(study):
        straggler = await stop_trainer_after_a_round(study)
        await asyncio.sleep(5)
        study.loop.start_task(straggler.process, stream_update_without_its_end(study, straggler, step))
        await asyncio.sleep(2)
        assert len(get_plan(study).predicted_updates) == MEMBER_COUNT
        assert bool(count_peers_with_merged_chunks(study)) == is_merged

    assert_scenario_passes(run_scenario, max_group_size=max_group_size, **STUDY | {"parameter_count": 100_000})


@each_group_count
def test_only_trained_update_is_not_merged_while_it_streams(max_group_size, monkeypatch):
    async def run_scenario(study):
        await wait_until(study, lambda: all(site.peer for site in study.sites), "the start")
        study.sites[-1].trainer_task.cancel()
        await asyncio.sleep(10)
        study.loop.start_task(study.sites[-1].process, stream_update_without_its_end(study, study.sites[-1], 0.0))
        await asyncio.sleep(2)
        assert all(site.peer.data.session.own_update.announcement for site in study.sites)
        assert not any(site.peer.data.session.describe_progress() for site in study.sites)

    monkeypatch.setattr(Trainer, "_train_update", lambda trainer, base_round, base_model_hash, base: (base, 500))
    assert_scenario_passes(run_scenario, max_group_size=max_group_size, min_updates=3, **STUDY)


@each_group_count
@pytest.mark.parametrize(
    ("trained_count", "last_step", "is_merged"),
    [(MEMBER_COUNT, 0.0, True), (3, 0.0, True), (2, 0.0, False), (MEMBER_COUNT, 1e5, False)],
)
def test_large_updates_are_merged_before_any_is_signed(
    max_group_size, trained_count, last_step, is_merged, monkeypatch
):
    async def run_scenario(study):
        await wait_for_full_round(study)
        for site in study.sites:
            site.trainer_task.cancel()
        await asyncio.sleep(5)
        for index, site in enumerate(study.sites):
            step = last_step if index == MEMBER_COUNT - 1 else 0.0
            study.loop.start_task(site.process, stream_update_without_its_end(study, site, step, index < trained_count))
        await asyncio.sleep(3)
        assert all(site.peer.data.session.own_update.is_streaming for site in study.sites)
        assert bool(count_peers_with_merged_chunks(study)) == is_merged

    monkeypatch.setattr(tuning, "EARLY_DISTANCE_BYTES", 1)
    settings = STUDY | {"parameter_count": 100_000, "min_updates": 3}
    assert_scenario_passes(run_scenario, max_group_size=max_group_size, **settings)
