"""A secure round adds, copies and saves its masked sums ahead of the seal, and still unmasks only the decided list."""

import pytest

from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_more_rounds,
    wait_for_phase,
)
from tests.simulator.test_predicted_lists import MEMBER_COUNT, STUDY, list_merge_results, stop_trainer_after_a_round


# A group of three cannot be summed without its straggler.
@pytest.mark.parametrize(("max_group_size", "group_count", "excluded_count"), [(8, 4, 3), (64, 1, 1)])
def test_masked_sums_are_saved_before_a_deadline_that_a_straggler_misses(max_group_size, group_count, excluded_count):
    async def run_scenario(study):
        await stop_trainer_after_a_round(study)
        release_count = study.checker.counters["releases of shares"]
        # The sums are already saved, so the seal and the proposal of the decision are one directive.
        await wait_for_phase(study, "proposed")
        plan_ids = {site.peer.data.session.stored_plan_id for site in study.sites}
        assert len(plan_ids) == 1 and None not in plan_ids
        assert study.checker.counters["releases of shares"] == release_count
        assert not any(list_merge_results(study))
        await wait_for_more_rounds(study, 1)
        assert len(get_latest_entry(study).updates) == MEMBER_COUNT - excluded_count
        assert study.checker.state.members.group_count == group_count

    assert_scenario_passes(run_scenario, max_group_size=max_group_size, secure_aggregation=True, **STUDY)
