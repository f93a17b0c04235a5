"""A site that restarts after each submission must not fill the other sites' memory or disks."""

import asyncio

import pytest

from swarmledger import tuning
from swarmledger.storage.masked_sums import MaskedSumFiles, MaskedSumHeader
from tests.simulator.scenarios import assert_scenario_passes, wait_for_full_round, wait_for_more_rounds, wait_until

RESTART_COUNT = 12


def count_input_bytes(site):
    space = site.peer.data._services.workspace.input_scratch._space
    return space.memory_extents.peak_offset + space.file_extents.peak_offset


@pytest.mark.parametrize("memory_bytes", [1, tuning.SCRATCH_MEMORY_BYTES], ids=["on_disk", "in_memory"])
@pytest.mark.parametrize("is_secure", [False, True], ids=["plain", "secure"])
def test_owners_store_at_most_two_updates_of_a_restarting_site(is_secure, memory_bytes):
    async def run_scenario(study):
        tuning.SCRATCH_MEMORY_BYTES = memory_bytes
        for site in study.sites:
            site.stop_process(loses_power=False)
            study.start_site(site)
        await wait_for_more_rounds(study, 1, timeout_seconds=400)
        round_number = study.checker.state.round
        failing_site = next(site for site in study.sites if site.key != study.checker.state.next_leader)
        healthy_sites = [site for site in study.sites if site is not failing_site]
        byte_counts = []
        for _ in range(RESTART_COUNT):
            await wait_until(study, lambda: failing_site.peer and failing_site.peer.create_status().update, "an update")
            await asyncio.sleep(4)
            byte_counts.append([count_input_bytes(site) for site in healthy_sites])
            failing_site.stop_process(loses_power=False)
            study.start_site(failing_site)
        assert study.checker.state.round == round_number
        # The first count has one update of each of the three other sites.
        for first_count, last_count in zip(byte_counts[0], byte_counts[-1], strict=True):
            assert 0 < last_count <= 1.5 * first_count, byte_counts
        await wait_for_full_round(study, timeout_seconds=400)

    assert_scenario_passes(
        run_scenario, 4, parameter_count=12_000, round_interval_seconds=200.0, secure_aggregation=is_secure
    )


def test_member_keeps_the_masked_sums_of_its_last_plans_only():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        site = study.sites[0]
        await wait_until(study, lambda: site.peer.history.state.round == study.checker.state.round, "the commit")
        session = site.peer.data.session
        plan_ids = [bytes([index]) for index in range(3 * tuning.KEPT_PLAN_COUNT)]
        for plan_id in plan_ids:
            await session._aggregation._backup._save_file(plan_id, MaskedSumHeader({}, plan_id, []))
        assert MaskedSumFiles(site.disk, session.round_number).list_plan_ids() == plan_ids[-tuning.KEPT_PLAN_COUNT :]

    assert_scenario_passes(run_scenario, 4, secure_aggregation=True)
