"""A list that was decided before the upgrade to ledger format 3 has codes that no member can merge."""

from unittest import mock

import numpy as np
import pytest

from simulator import trainer
from swarmledger.round.secure import aggregation, update
from tests.simulator.scenarios import assert_scenario_passes, wait_for_full_round
from tests.simulator.test_secure_rounds import stop_sites_at_decision


def test_round_keeps_its_base_model_and_the_study_continues():
    async def run_scenario(study):
        round_number = await stop_sites_at_decision(study, loses_power=False)

        def has_format_2_scale(masked_list):
            return masked_list.updates[0].round == round_number

        with mock.patch.object(aggregation, "has_format_2_scale", has_format_2_scale):
            for site in study.sites:
                study.start_site(site)
            await wait_for_full_round(study, 200)
        assert not study.checker.entries[round_number].updates
        assert study.checker.counters["excluded as sum_unrecoverable"] == 3

    assert_scenario_passes(run_scenario, 3, secure_aggregation=True)


def apply_sign_step(base, generator):
    """All results have nearly the same distance from `base`."""
    noise = np.random.default_rng(generator.getrandbits(64))
    return {name: values + noise.choice([-1, 1], values.shape).astype(values.dtype) for name, values in base.items()}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a header without a sketch fits a near repeat too")
def test_three_sites_merge_new_steps_of_the_same_length_after_an_interrupted_round(monkeypatch):
    async def run_scenario(study):
        with mock.patch.object(update, "encode_sketch", return_value=b""):
            round_number = await stop_sites_at_decision(study, loses_power=False)
        monkeypatch.setattr(aggregation, "has_format_2_scale", lambda item: item.updates[0].round == round_number)
        for site in study.sites:
            study.start_site(site)
        await wait_for_full_round(study, 200)

    monkeypatch.setattr(trainer, "train_model", apply_sign_step)
    assert_scenario_passes(run_scenario, 3, secure_aggregation=True)
