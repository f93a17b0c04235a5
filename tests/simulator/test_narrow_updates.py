"""Small sites on slow links send fewer bits, and no committed list exceeds the limit on the rounding error.

The simulator's checker reproduces every model from its entry.
"""

from unittest import mock

import numpy as np
import pytest

from simulator.reference import train_model
from simulator.trainer import Trainer
from swarmledger.round.own_update import OwnUpdate
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    get_leader,
    wait_for_more_rounds,
    wait_for_phase,
    wait_until,
)

MEMBER_COUNT = 8
SLOW_BYTES_PER_SECOND = 6000
INTERVAL_SECONDS = 30.0
STUDY = {"compression": "int8", "close_early": True, "round_interval_seconds": INTERVAL_SECONDS}
each_group_count = pytest.mark.parametrize("max_group_size", [4, pytest.param(64, marks=pytest.mark.slow)])


class UnevenStudy:
    """The first site dominates, and the last two have slow links. The model is too small for a measured link rate."""

    def __init__(self, study, monkeypatch):
        self.study = study
        self.dominant_site, *_ = study.sites
        self.slow_sites = study.sites[-2:]
        self.sample_counts = {site.key: 100 for site in study.sites} | {self.dominant_site.key: 15_000}
        self.training_seconds = {site.key: 1.0 for site in study.sites}

        def train_update(trainer, base_round, base_model_hash, base):
            tensors = train_model(base, trainer._generator)
            step = tensors["weights"] - base["weights"]
            return tensors | {"weights": base["weights"] + step / step.std()}, self.sample_counts[trainer._site.key]

        def describe_upload(own_update):
            rate = SLOW_BYTES_PER_SECOND * (1 if study.get_current_site() in self.slow_sites else 100)
            with mock.patch.multiple(own_update._services.bandwidth, upload_rate=rate, _capacity=rate):
                return describe_measured_upload(own_update)

        monkeypatch.setattr(Trainer, "_train_update", train_update)
        monkeypatch.setattr(Trainer, "_draw_training_seconds", lambda trainer: self.training_seconds[trainer._site.key])
        describe_measured_upload = OwnUpdate.describe_upload
        monkeypatch.setattr(OwnUpdate, "describe_upload", describe_upload)
        for site in self.slow_sites:
            study.fabric.set_bandwidth(site.host, SLOW_BYTES_PER_SECOND)

    def list_narrow_sites(self):
        keys = {update.signer for update in get_latest_entry(self.study).updates if update.code_bits}
        return [site for site in self.study.sites if site.key in keys]

    async def wait_for_narrow_round(self):
        def is_narrow():
            return self.study.checker.state.round and self.list_narrow_sites() == self.slow_sites

        await wait_until(self.study, is_narrow, "a round with narrow updates", 8 * INTERVAL_SECONDS)

    async def wait_for_narrow_headers(self):
        def are_signed():
            headers = [site.peer.data.session.own_update.header for site in self.slow_sites]
            return all(item and item.code_bits and item.round > self.study.checker.state.round for item in headers)

        await wait_until(self.study, are_signed, "the narrow updates of the open round")

    def assert_error_is_small(self):
        checker, entry = self.study.checker, get_latest_entry(self.study)
        base, merged = (checker.models[number]["weights"] for number in (entry.round - 1, entry.round))
        clip_distance = checker.state.settings.effective_clip_distance
        steps = [
            (checker.submissions[item.update_hash].tensors["weights"] - base) * min(1, clip_distance / item.distance)
            for item in entry.updates
        ]
        exact = np.average(steps, axis=0, weights=[update.sample_count for update in entry.updates])
        assert np.linalg.norm(merged - base - exact) < 0.015 * np.linalg.norm(exact)

    def assert_slow_sites_sent_8_bits(self):
        widths = {update.signer: update.code_bits for update in get_latest_entry(self.study).updates}
        assert [widths.get(site.key) for site in self.slow_sites] == [0, 0]
        self.assert_error_is_small()


def run_uneven_study(monkeypatch, run_scenario, **settings):
    async def run_study(study):
        await run_scenario(study, UnevenStudy(study, monkeypatch))

    assert_scenario_passes(run_study, MEMBER_COUNT, parameter_count=12_000, **(STUDY | settings))


@pytest.mark.parametrize("settings", [{}, {"max_group_size": 4}, {"merge": "clipped_mean", "clip_distance": 50.0}])
def test_small_slow_sites_send_fewer_bits_after_the_first_round(monkeypatch, settings):
    async def run_scenario(study, sites):
        await wait_for_more_rounds(study, 1)
        assert not sites.list_narrow_sites()
        await sites.wait_for_narrow_round()
        sites.assert_error_is_small()

    run_uneven_study(monkeypatch, run_scenario, **settings)


@pytest.mark.parametrize(
    "settings", [{"close_early": False}, {"compression": "lossless"}, {"compression": "int4"}, {}], ids=str
)
def test_no_update_is_narrow_in_another_study_or_beside_a_slow_dominant_site(monkeypatch, settings):
    async def run_scenario(study, sites):
        if not settings:
            sites.sample_counts |= {sites.dominant_site.key: 100, sites.slow_sites[0].key: 15_000}
        for _ in range(4):
            await wait_for_more_rounds(study, 1)
            assert not sites.list_narrow_sites()

    run_uneven_study(monkeypatch, run_scenario, **settings)


def test_slow_sites_that_submit_early_keep_8_bits(monkeypatch):
    async def run_scenario(study, sites):
        sites.training_seconds[sites.dominant_site.key] = 12.0
        for _ in range(4):
            await wait_for_more_rounds(study, 1)
            sites.assert_slow_sites_sent_8_bits()

    run_uneven_study(monkeypatch, run_scenario)


@each_group_count
@pytest.mark.parametrize("change", ["crash", "straggler", "sample_count"])
def test_narrow_updates_are_replaced_if_the_weights_change(monkeypatch, max_group_size, change):
    async def run_scenario(study, sites):
        await sites.wait_for_narrow_round()
        if change == "sample_count":
            sites.sample_counts[sites.slow_sites[0].key] = 10_000
        else:
            sites.dominant_site.trainer_task.cancel()
        await sites.wait_for_narrow_headers()
        if change == "crash":
            sites.dominant_site.stop_process(loses_power=False)
        await wait_for_more_rounds(study, 1)
        sites.assert_slow_sites_sent_8_bits()

    run_uneven_study(monkeypatch, run_scenario, max_group_size=max_group_size)


def test_second_upload_ends_by_the_deadline_that_the_dominant_site_misses(monkeypatch):
    async def run_scenario(study, sites):
        await sites.wait_for_narrow_round()
        sites.dominant_site.trainer_task.cancel()
        await sites.wait_for_narrow_headers()
        await wait_for_phase(study, "sealed")
        assert not any(site.peer.data.session.own_update.upload_remaining_fraction for site in sites.slow_sites)

    run_uneven_study(monkeypatch, run_scenario)


@each_group_count
def test_narrow_updates_are_replaced_if_the_dominant_site_fails_after_the_seal(monkeypatch, max_group_size):
    async def run_scenario(study, sites):
        await sites.wait_for_narrow_round()
        study.fabric.set_bandwidth(sites.dominant_site.host, SLOW_BYTES_PER_SECOND // 2)
        await sites.wait_for_narrow_headers()
        await wait_for_phase(study, "sealed")
        sites.dominant_site.stop_process(loses_power=False)
        await wait_for_more_rounds(study, 1)
        assert len(get_latest_entry(study).updates) == MEMBER_COUNT - 1
        sites.assert_slow_sites_sent_8_bits()

    run_uneven_study(monkeypatch, run_scenario, max_group_size=max_group_size)


def test_refused_update_of_a_failed_site_does_not_block_the_round(monkeypatch):
    async def run_scenario(study, sites):
        await sites.wait_for_narrow_round()
        failed_site, other_site = sites.slow_sites
        sites.sample_counts[failed_site.key] = 10_000
        sites.training_seconds[sites.dominant_site.key] = 8.0
        await sites.wait_for_narrow_headers()
        await wait_until(
            study, lambda: not failed_site.peer.data.session.own_update.upload_remaining_fraction, "upload"
        )
        failed_site.peer.data.session.own_update.apply_directive = lambda _: None
        await wait_until(study, lambda: not other_site.peer.data.session.own_update.header.code_bits, "the refusal")
        failed_site.stop_process(loses_power=False)
        await wait_for_more_rounds(study, 1, INTERVAL_SECONDS / 2)
        assert len(get_latest_entry(study).updates) == MEMBER_COUNT - 1
        sites.assert_error_is_small()

    run_uneven_study(monkeypatch, run_scenario)


def test_successor_keeps_the_narrow_updates_of_a_failed_leader(monkeypatch):
    async def run_scenario(study, sites):
        await sites.wait_for_narrow_round()
        await sites.wait_for_narrow_headers()
        while (leader := get_leader(study)) in (sites.dominant_site, *sites.slow_sites):
            await wait_for_more_rounds(study, 1)
            await sites.wait_for_narrow_headers()
        leader.stop_process(loses_power=False)
        await wait_for_more_rounds(study, 1)
        assert sites.list_narrow_sites() == sites.slow_sites
        sites.assert_error_is_small()

    run_uneven_study(monkeypatch, run_scenario)
