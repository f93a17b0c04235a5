"""`keep_best` with its documented timeouts, which a random schedule has too few merges to reach."""

import dataclasses

import pytest

from simulator.runner import run_simulations
from simulator.schedule import create_scripted_schedule
from simulator.simulation import run_scenario
from swarmledger.ledger import keep_best
from tests.simulator.scenarios import wait_for_more_rounds

RETENTION = {"keep_best": {"metric": "accuracy", "mode": "max", "count": 2}}


def run_study_with_slow_evaluator():
    async def wait_for_both_timeouts(study):
        await wait_for_more_rounds(study, 130, 600)

    settings = {"name": "scenario", "round_interval_seconds": 1.0, "retention": RETENTION}
    schedule = create_scripted_schedule(0, 3, settings, parameter_count=200)
    schedule = dataclasses.replace(schedule, has_evaluators=True, slow_evaluator_indices=(2,))
    (result,) = run_simulations([lambda: run_scenario(schedule, wait_for_both_timeouts)])
    return result


@pytest.mark.slow
def test_models_are_pruned_only_after_the_documented_timeouts():
    result = run_study_with_slow_evaluator()
    assert result.invariant is None, result.message
    assert result.counters["models pruned under keep_best"] > 30


@pytest.mark.slow
@pytest.mark.parametrize("name", ["SCORE_TIMEOUT_MERGES", "MAX_SCORE_TIMEOUT_MERGES"])
def test_timeout_that_is_one_merge_shorter_violates_the_invariant(monkeypatch, name):
    monkeypatch.setattr(keep_best, name, getattr(keep_best, name) - 1)
    assert run_study_with_slow_evaluator().invariant == "retention"
