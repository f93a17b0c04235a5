"""An acknowledged evaluation survives the departure of every member that stored it, and overrides earlier ones."""

import asyncio
import contextlib
import gc

import pytest

from simulator.operators import apply_change
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.records import list_evaluations
from swarmledger.ledger.governance import RemoveMember, SetLifecycle
from swarmledger.peer.approvals import confirm_disk
from swarmledger.peer.evaluations import create_scoreboard, submit_evaluation
from swarmledger.peer.view import get_peer_state
from tests.simulator.scenarios import (
    assert_scenario_passes,
    isolate_site,
    restore_with_earlier_clock,
    wait_for_more_rounds,
    wait_until,
)


def count_score_holders(study, site, value):
    """Count the running peers that have the score `value` of `site` in their log or in their stored vote."""

    def has_stored_score(peer):
        voted_value = peer.replica.voter.current.accepted_value
        evaluations = list_evaluations(voted_value.commands if voted_value else ())
        scores = create_scoreboard(peer).copy_with_evaluations(evaluations).get_values(1, "auc")
        return scores.get(site.key) == (40, value)

    return sum(has_stored_score(other.peer) for other in study.sites if other.peer is not None)


def test_score_that_only_leavers_have_stored_is_recorded():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        *leavers, survivor = study.sites
        paths = isolate_site(study, survivor)
        await study.loop.start_task(leavers[0].process, report_score(leavers[0], 0.5))
        study.fabric.unblock_paths(paths)
        for site in leavers:
            await apply_change(study, RemoveMember(site.name, site.key))
        await wait_until(study, lambda: all(get_peer_state(site.peer) == "removed" for site in leavers), "the release")
        await wait_for_more_rounds(study, 2)
        assert survivor.peer.history.scoreboard.get_values(1, "auc") == {leavers[0].key: (40, 0.5)}

    assert_scenario_passes(run_scenario, 3)


async def report_score(site, value):
    while True:
        with contextlib.suppress(RequestError):
            return await submit_evaluation(site.peer, 1, 40, {"auc": value})
        await asyncio.sleep(0.001)


def test_restored_site_with_an_earlier_clock_replaces_its_recorded_score():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        site = study.sites[0]
        backup = site.disk.copy_files()
        await study.loop.start_task(site.process, report_score(site, 0.1))
        await wait_for_more_rounds(study, 2)
        await restore_with_earlier_clock(study, site, backup)
        # The peer lacks the entry that recorded 0.1, so its next record would get a lower sequence number.
        await study.loop.start_task(site.process, report_score(site, 0.9))
        await wait_for_more_rounds(study, 2)
        assert study.checker.history.scoreboard.get_values(1, "auc") == {site.key: (40, 0.9)}

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("action", ["pause", "finish"])
@pytest.mark.parametrize("is_holder_stopped", [False, True])
def test_restored_site_with_an_earlier_clock_replaces_a_score_that_only_one_member_holds(is_holder_stopped, action):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        await apply_change(study, SetLifecycle(action))
        await asyncio.sleep(2)
        site, holder, other = study.sites
        paths, backup = isolate_site(study, other), site.disk.copy_files()
        await study.loop.start_task(site.process, report_score(site, 0.1))
        study.fabric.unblock_paths(paths)
        paths = isolate_site(study, holder)
        if is_holder_stopped:
            holder.stop_process(loses_power=True)
        await restore_with_earlier_clock(study, site, backup)
        correction = study.loop.start_task(site.process, report_score(site, 0.9))
        await asyncio.sleep(3 * site.peer.replica.detector.timeout_seconds)
        assert not correction.done()
        study.fabric.unblock_paths(paths)
        if is_holder_stopped:
            study.start_site(holder)
            await wait_until(study, lambda: holder.peer, "the start")
            await study.loop.start_task(holder.process, confirm_disk(holder.peer))
        await asyncio.wait_for(correction, 60)
        await asyncio.sleep(10)
        for member in study.sites:
            assert create_scoreboard(member.peer).get_values(1, "auc") == {site.key: (40, 0.9)}

    assert_scenario_passes(run_scenario, 3)


def test_restarted_site_reports_a_score_with_a_bare_majority():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        site, _, offline_site = study.sites
        offline_site.stop_process(loses_power=True)
        site.stop_process(loses_power=False)
        study.start_site(site)
        await wait_for_more_rounds(study, 2)
        await study.loop.start_task(site.process, submit_evaluation(site.peer, 1, 40, {"auc": 0.9}))
        await wait_for_more_rounds(study, 2)
        assert study.checker.history.scoreboard.get_values(1, "auc") == {site.key: (40, 0.9)}

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("offline_indices", [(), (0, 1), (0, 4), (2, 3), (1, 5)])
def test_majority_of_a_study_with_small_groups_stores_each_acknowledged_score(offline_indices):
    async def report_and_count_holders(study, site):
        await report_score(site, 0.9)
        return count_score_holders(study, site, 0.9)

    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        # The six members form groups of one and two.
        for index in offline_indices:
            study.sites[index].stop_process(loses_power=True)
        for site in (site for index, site in enumerate(study.sites) if index not in offline_indices):
            holder_count = await asyncio.wait_for(
                study.loop.start_task(site.process, report_and_count_holders(study, site)), 60
            )
            assert holder_count >= study.checker.state.members.majority
        await wait_for_more_rounds(study, 3)
        assert len(study.checker.history.scoreboard.get_values(1, "auc")) == 6 - len(offline_indices)

    assert_scenario_passes(run_scenario, 6, max_group_size=3)


async def stop_second_site_after_a_score(study):
    await wait_for_more_rounds(study, 2)
    site, other_site = study.sites
    await study.loop.start_task(site.process, report_score(site, 0.1))
    other_site.stop_process(loses_power=False)
    return site


def test_score_without_a_majority_is_refused_after_one_failure_timeout_that_shrinks():
    async def expect_refusal(site):
        with pytest.raises(RequestError, match="has not committed"):
            await submit_evaluation(site.peer, 1, 40, {"auc": 0.2})

    async def run_scenario(study):
        site = await stop_second_site_after_a_score(study)
        detector, start_time = site.peer.replica.detector, study.loop.time()
        # The next update of the detector undoes this, as when a delay of the event loop is forgotten.
        detector.timeout_seconds *= 1.2
        timeout_seconds = detector.timeout_seconds
        await study.loop.start_task(site.process, expect_refusal(site))
        assert study.loop.time() - start_time <= timeout_seconds
        study.start_site(study.sites[1])

    assert_scenario_passes(run_scenario, 2)


def test_refusal_for_a_disconnected_client_is_no_unhandled_exception():
    async def run_scenario(study):
        site, reports = await stop_second_site_after_a_score(study), []
        study.loop.call_exception_handler = reports.append
        request = study.loop.start_task(site.process, submit_evaluation(site.peer, 1, 40, {"auc": 0.2}))
        await asyncio.sleep(0.5)
        assert request.cancel()
        await asyncio.sleep(3 * site.peer.replica.detector.timeout_seconds)
        del request
        gc.collect()
        assert reports == []
        study.start_site(study.sites[1])

    assert_scenario_passes(run_scenario, 2)
