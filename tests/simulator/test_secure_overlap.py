"""A secure round adds, copies and saves its masked sums ahead of the seal, and still unmasks only the decided list."""

import asyncio

import pytest

from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_phase,
)
from tests.simulator.test_predicted_lists import (
    MEMBER_COUNT,
    STUDY,
    get_plan,
    list_merge_results,
    stop_trainer_after_a_round,
    stream_update_without_its_end,
)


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


@pytest.mark.parametrize("max_group_size", [8, 64])
def test_masked_sums_are_copied_while_every_update_is_unsigned_and_are_never_unmasked(max_group_size):
    async def run_scenario(study):
        await wait_for_full_round(study)
        for site in study.sites:
            site.trainer_task.cancel()
        await asyncio.sleep(2)
        release_count = study.checker.counters["releases of shares"]
        tasks = [
            study.loop.start_task(site.process, stream_update_without_its_end(study, site, 0.01))
            for site in study.sites
        ]
        await asyncio.sleep(3)
        assert len(get_plan(study).predicted_updates) == MEMBER_COUNT
        for site in study.sites:
            assert site.peer.data.session.own_update.header is None
            reducer = site.peer.data.session._reducer
            owned_chunks = reducer.merge.summed_chunks
            copied_chunks = [index for index in reducer.held_chunks if index not in owned_chunks]
            assert reducer._masked_sum.count_bytes(copied_chunks)
            assert not reducer.merge.difference.chunks.count_bytes(owned_chunks)
        assert study.checker.counters["releases of shares"] == release_count
        for site, task in zip(study.sites, tasks, strict=True):
            task.cancel()
            study.restart_trainer(site)
        await wait_for_full_round(study, 120)

    settings = STUDY | {"parameter_count": 100_000, "secure_aggregation": True}
    assert_scenario_passes(run_scenario, max_group_size=max_group_size, **settings)
