"""With several groups, a member that hears only a part of the others reports the leader's `quorum_margin`."""

import asyncio

from swarmledger.api.monitoring import describe_status
from swarmledger.peer.view import create_view
from tests.simulator.scenarios import assert_scenario_passes, wait_for_full_round, wait_until
from tests.simulator.test_stalled_majority import get_warnings


def test_every_member_of_several_groups_reports_the_margin_of_the_study():
    async def run_scenario(study):
        await wait_for_full_round(study)
        await asyncio.sleep(20)
        assert [site.peer.replica.quorum.margin for site in study.sites] == [3] * 8
        assert not any(map(get_warnings, study.sites))
        leader_key = study.checker.state.next_leader
        for site in [site for site in study.sites if site.key != leader_key][-3:]:
            site.stop_process(loses_power=False)
        await asyncio.sleep(20)
        running_sites = [site for site in study.sites if site.peer]
        assert [site.peer.replica.quorum.margin for site in running_sites] == [0] * 5
        assert all("thin_quorum" in get_warnings(site) for site in running_sites)

    assert_scenario_passes(run_scenario, 8, max_group_size=4, round_interval_seconds=50.0)


def test_finished_study_with_several_groups_reports_no_margin():
    async def run_scenario(study):
        await wait_until(
            study, lambda: all(site.peer and site.peer.history.state.is_finished for site in study.sites), "the end"
        )
        assert {describe_status(create_view(site.peer))["quorum_margin"] for site in study.sites} == {None}

    assert_scenario_passes(run_scenario, 8, max_group_size=4, max_rounds=2)
