"""An acknowledged score is on a majority of all members, and stays there while disks are lost and replaced."""

import asyncio

import pytest

from simulator.disk import SimulatedDisk
from simulator.operators import apply_change
from swarmledger import tuning
from swarmledger.api.warnings import find_warnings
from swarmledger.ledger.entry import MAX_METRIC_COUNT
from swarmledger.ledger.governance import SetLifecycle
from swarmledger.peer.approvals import confirm_disk
from swarmledger.peer.evaluations import create_scoreboard, submit_evaluation
from swarmledger.peer.view import create_view, get_peer_state
from swarmledger.protocol.requests import EntriesRequest
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_catch_up import intercept_requests
from tests.simulator.test_evaluations import count_score_holders, report_score
from tests.simulator.test_proposal_requests import send_request


async def stop_rounds(study, action):
    await wait_for_more_rounds(study, 2)
    await apply_change(study, SetLifecycle(action))
    await asyncio.sleep(2)


def restart_with_disk(study, site, disk):
    site.stop_process(loses_power=False)
    study.checker.damaged[site] = study.checker.state.round + 1
    site.disk = disk
    study.start_site(site)


def get_score(peer, site):
    return create_scoreboard(peer).get_values(1, "auc").get(site.key, (0, None))[1]


@pytest.mark.slow
def test_majority_of_a_group_does_not_acknowledge_a_score():
    async def run_scenario(study):
        await stop_rounds(study, "pause")
        site, members = study.sites[0], study.checker.state.members
        group = members.get_group(members.get_group_index(site.key))
        others = [item for item in study.sites if item.key not in group]
        assert "metrics" in await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.1})
        assert count_score_holders(study, site, 0.1) >= members.majority
        await asyncio.sleep(1)
        assert sum(get_score(item.peer, site) == 0.1 for item in study.sites) >= members.majority
        for item in others:
            item.stop_process(loses_power=False)
        assert await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.9}) == {"state": "no_quorum"}

    assert_scenario_passes(run_scenario, 66, parameter_count=100, round_interval_seconds=10.0, max_group_size=64)


def test_rollback_that_loses_only_a_score_is_detected():
    async def run_scenario(study):
        await stop_rounds(study, "pause")
        site, holder, other = study.sites
        other.stop_process(loses_power=False)
        await asyncio.sleep(20)
        snapshot = site.disk.create_snapshot()
        await study.loop.start_task(site.process, report_score(site, 0.1))
        holder.stop_process(loses_power=False)
        snapshot.marker = site.disk.marker
        site.hardware.clock_offset_seconds -= 7200
        restart_with_disk(study, site, snapshot)
        study.start_site(other)
        await asyncio.sleep(1)
        correction = study.loop.start_task(site.process, report_score(site, 0.9))
        await asyncio.sleep(20)
        study.start_site(holder)
        await correction
        await asyncio.sleep(20)
        assert [get_score(item.peer, site) for item in study.sites] == [0.9] * 3

    assert_scenario_passes(run_scenario, 3)


def test_new_disk_of_a_finished_study_warns_until_it_has_every_score():
    async def run_scenario(study):
        await stop_rounds(study, "finish")
        # Each reply then has one entry or one decision.
        tuning.MAX_ENTRY_REPLY_BYTES = tuning.MIN_ENTRY_BATCH_BYTES = 1
        for index in range(9):
            await send_request(study, study.sites[0], submit_evaluation, 1, 40, {f"metric_{index}": 0.5})

        async def delay_pulls(_, request):
            if isinstance(request, EntriesRequest):
                await asyncio.sleep(3)

        def is_replaced(site):
            is_finished = site.peer and get_peer_state(site.peer) == "finished"
            return is_finished and not any(find_warnings(create_view(item.peer)) for item in study.sites)

        for site in study.sites:
            intercept_requests(study, site, delay_pulls)
            restart_with_disk(study, site, SimulatedDisk(site.generator))
            await wait_until(study, lambda site=site: is_replaced(site), "the end of the warnings")
            assert len(site.peer.history.state.list_commands()) == 9

    assert_scenario_passes(run_scenario, 3)


def test_site_whose_disk_was_replaced_earlier_reports_with_a_bare_majority():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        site, _, offline_site = study.sites
        restart_with_disk(study, site, SimulatedDisk(site.generator))
        await wait_for_more_rounds(study, 4)
        for item in (site, offline_site):
            item.stop_process(loses_power=False)
        study.start_site(site)
        await wait_for_more_rounds(study, 2)
        assert "metrics" in await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.9})

    assert_scenario_passes(run_scenario, 3)


def test_concurrent_evaluations_respect_the_metric_limit():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        await send_request(study, study.sites[0], submit_evaluation, 0, 40, {"auc": 0.5})
        study.sites[0].hardware.job_seconds = 0.1
        tables = [{f"{prefix}_{index}": 0.5 for index in range(MAX_METRIC_COUNT - 2)} for prefix in "abc"]
        requests = (send_request(study, study.sites[0], submit_evaluation, 1, 40, metrics) for metrics in tables)
        states = [response.get("state") for response in await asyncio.gather(*requests)]
        assert (states.count(None), states.count("invalid_evaluation")) == (1, 2)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.slow
def test_outbound_only_sites_report_while_the_first_relays_are_offline():
    async def run_scenario(study):
        await stop_rounds(study, "pause")
        await asyncio.sleep(20)
        await apply_change(study, SetLifecycle("finish"))
        await asyncio.sleep(5)
        for site in study.sites[:2]:
            site.stop_process(loses_power=True)
        await asyncio.sleep(30)
        relay_keys = {site.key for site in study.sites[2:4]}
        for site in study.sites[4:]:
            assert relay_keys <= site.peer.links.by_key.keys()
            assert "metrics" in await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.9})

    assert_scenario_passes(run_scenario, 16, outbound_only_indices=tuple(range(4, 16)), max_group_size=4)


def test_replaced_disk_of_a_finished_study_can_be_confirmed_after_a_reboot():
    async def run_scenario(study):
        await stop_rounds(study, "finish")
        site, _, offline_site = study.sites
        restart_with_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and site.peer.replica.voter.is_trusted, "the records")
        for item in (offline_site, site):
            item.stop_process(loses_power=True)
        study.start_site(site)
        await asyncio.sleep(5)
        assert await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.9}) == {"state": "no_quorum"}
        assert await send_request(study, site, confirm_disk) is None
        assert "metrics" in await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.9})

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("is_backup_after_start", [False, True])
def test_rollback_of_a_replaced_disk_that_loses_a_score_is_detected(is_backup_after_start):
    async def run_scenario(study):
        await stop_rounds(study, "finish")
        site, _, offline_site = study.sites
        restart_with_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and site.peer.replica.voter.is_trusted, "the records")
        for item in (offline_site, site):
            item.stop_process(loses_power=False)
        snapshots = [site.disk.create_snapshot()]
        study.start_site(site)
        await asyncio.sleep(5)
        snapshots.append(site.disk.create_snapshot())
        assert "metrics" in await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.1})
        snapshots[is_backup_after_start].marker = site.disk.marker
        restart_with_disk(study, site, snapshots[is_backup_after_start])
        await asyncio.sleep(5)
        assert await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.9}) == {"state": "no_quorum"}

    assert_scenario_passes(run_scenario, 3)
