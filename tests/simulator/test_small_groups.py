"""One member's slow link in a group that is too small for its receivers to tell which end is slow."""

import pytest

from swarmledger.ledger.entry import ExclusionReason
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_for_next_leader


def assert_no_other_update_is_dropped(study, slow_site):
    dropped_keys = {
        study.checker.state.members.keys[index]
        for entry in study.checker.entries.values()
        for index, reason in entry.excluded
        if reason is ExclusionReason.UPLOAD_TOO_SLOW
    }
    assert dropped_keys <= {slow_site.key}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(48))
def test_slow_link_costs_no_other_member_its_update(seed):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        slow_site = study.sites[0]
        study.fabric.set_bandwidth(slow_site.host, 10_000)
        await wait_for_more_rounds(study, 4, timeout_seconds=300)
        assert_no_other_update_is_dropped(study, slow_site)

    settings = {"max_group_size": 4, "min_updates": 1, "close_early": True}
    assert_scenario_passes(run_scenario, 8, seed=seed, parameter_count=40_000, **settings)


BLAMES_HEALTHY_END = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the leader takes the healthy end for the slow one"
)


@pytest.mark.parametrize("member_count", [7, pytest.param(5, marks=BLAMES_HEALTHY_END)])
def test_leader_on_a_saturated_link_costs_no_other_member_its_update(member_count):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        slow_site = await wait_for_next_leader(study)
        study.fabric.set_bandwidth(slow_site.host, 1000)
        await wait_for_more_rounds(study, 4, timeout_seconds=300)
        assert_no_other_update_is_dropped(study, slow_site)

    assert_scenario_passes(run_scenario, member_count, seed=1, max_group_size=4, min_updates=1)
