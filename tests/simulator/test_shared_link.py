"""A site whose connections share one link, or whose machine is overloaded. All times are virtual."""

import collections

import pytest

from simulator.network import SimulatedConnection
from simulator.trainer import Trainer
from tests.simulator.scenarios import assert_scenario_passes, get_latest_entry, wait_for_more_rounds
from tests.simulator.test_catch_up import has_newest_model, stop_for_rounds

PARAMETER_COUNT = 250_000


def share_link(study, site, seconds_per_model):
    """Queue all frames from `site` behind each other, and likewise those to it."""
    enqueue_frame, free_times = SimulatedConnection._enqueue_frame, collections.defaultdict(float)

    def enqueue_shared_frame(connection, header, payload, transfer_seconds):
        if header and site.host in (connection.host, connection.remote.host):
            is_upload, now = connection.host is site.host, study.loop.now
            seconds = seconds_per_model * (len(header) + len(payload)) / (4 * PARAMETER_COUNT)
            free_times[is_upload] = max(free_times[is_upload], now) + seconds
            transfer_seconds = max(0, free_times[is_upload] - max(connection._drained_at, now))
        enqueue_frame(connection, header, payload, transfer_seconds)

    SimulatedConnection._enqueue_frame = enqueue_shared_frame


@pytest.mark.slow
def test_backfill_costs_its_site_no_round():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 25)
        Trainer._draw_training_seconds = lambda trainer: 3.0
        share_link(study, site, seconds_per_model=0.33)
        study.start_site(site)
        await wait_for_more_rounds(study, 1)
        assert len(site.peer.store.missing) > 20
        for _ in range(6):
            await wait_for_more_rounds(study, 1)
            assert not get_latest_entry(study).excluded
        assert not site.peer.store.missing

    assert_scenario_passes(run_scenario, 4, parameter_count=PARAMETER_COUNT, close_early=True)


@pytest.mark.xfail(strict=True, reason="the other traffic leaves less than one model in three rounds")
def test_site_on_a_filled_link_recovers_within_three_rounds():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 2)
        share_link(study, site, seconds_per_model=30)
        study.start_site(site)
        await wait_for_more_rounds(study, 3)
        assert has_newest_model(study, site)

    assert_scenario_passes(run_scenario, 4, parameter_count=PARAMETER_COUNT)


@pytest.mark.xfail(strict=True, reason="a job that waits for a core or for memory cannot meet the deadline")
def test_site_on_an_overloaded_machine_recovers_within_three_rounds():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 2)
        site.hardware.job_seconds = 8
        study.start_site(site)
        await wait_for_more_rounds(study, 3)
        assert has_newest_model(study, site)

    assert_scenario_passes(run_scenario, 4)
