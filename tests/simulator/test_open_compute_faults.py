"""Known limits of the checks against one faulty machine. Each test states the right behavior."""

import pytest

from swarmledger.peer import submission
from tests.simulator.scenarios import assert_scenario_passes, wait_for_full_round, wait_for_more_rounds
from tests.simulator.test_checked_merges import corrupt_sums


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no second member recomputes an owner's chunks")
def test_repeatable_fault_that_passes_the_self_test_changes_no_model():
    """The simulator compares every committed model with the reference."""

    async def run_scenario(study):
        await wait_for_full_round(study)
        corrupt_sums(study, study.sites[1], 0.5)
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 4, parameter_count=2000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no checksum covers a value outside the chunk buffers")
def test_bit_flip_in_a_sample_count_changes_no_model(monkeypatch):
    async def run_scenario(study):
        def flip_bit(peer, request):
            if peer is study.sites[1].peer:
                object.__setattr__(request, "sample_count", request.sample_count ^ 2**10)
            return apply_weight_factor(peer, request)

        await wait_for_full_round(study)
        apply_weight_factor = submission._apply_weight_factor
        monkeypatch.setattr(submission, "_apply_weight_factor", flip_bit)
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 4)
