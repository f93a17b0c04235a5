"""An acknowledged score is on a majority of all members, and stays there while disks are lost and replaced."""

import asyncio
import contextlib

import pytest

from simulator.disk import SimulatedDisk
from simulator.operators import apply_change
from swarmledger.api.warnings import find_warnings
from swarmledger.ledger.entry import MAX_METRIC_COUNT, Evaluation
from swarmledger.ledger.governance import SetLifecycle
from swarmledger.ledger.signing import Signer
from swarmledger.peer import gossip, record_quorum
from swarmledger.peer.approvals import confirm_disk
from swarmledger.peer.evaluations import create_scoreboard, submit_evaluation
from swarmledger.peer.view import create_view, get_peer_state
from swarmledger.protocol import proposals
from swarmledger.protocol.messages import ProposalRecords, ProposalSyncRequest
from swarmledger.storage.data_directory import RECOVERED_INCARNATION_NAME
from swarmledger.storage.database import Database
from tests.simulator.scenarios import assert_scenario_passes, isolate_site, wait_for_more_rounds, wait_until
from tests.simulator.test_catch_up import intercept_requests
from tests.simulator.test_evaluations import report_score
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
        # The first calls then go to a bare majority, as in a study of hundreds of members.
        record_quorum.DEFAULT_MAX_GROUP_SIZE = 0
        assert "metrics" in await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.1})
        assert sum(get_score(item.peer, site) == 0.1 for item in study.sites) >= members.majority
        for item in others:
            item.stop_process(loses_power=False)
        assert await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.9}) == {"state": "no_quorum"}

    assert_scenario_passes(run_scenario, 66, parameter_count=100, round_interval_seconds=10.0)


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
        proposals.MAX_ENTRY_EVALUATION_COUNT = gossip.MAX_ENTRY_EVALUATION_COUNT = 2
        for index in range(9):
            await send_request(study, study.sites[0], submit_evaluation, 1, 40, {f"metric_{index}": 0.5})

        async def delay_pulls(_, request):
            if isinstance(request, ProposalSyncRequest):
                await asyncio.sleep(3)

        def is_replaced(site):
            is_finished = site.peer and get_peer_state(site.peer) == "finished"
            return is_finished and not any(find_warnings(create_view(item.peer)) for item in study.sites)

        for site in study.sites:
            intercept_requests(study, site, delay_pulls)
            restart_with_disk(study, site, SimulatedDisk(site.generator))
            await wait_until(study, lambda site=site: is_replaced(site), "the end of the warnings")
            assert len(site.peer.gossip.pending.evaluations) == 9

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
        await wait_until(study, lambda: site.peer and site.peer.gossip.has_records, "the records")
        for item in (offline_site, site):
            item.stop_process(loses_power=True)
        study.start_site(site)
        await asyncio.sleep(5)
        assert await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.9}) == {"state": "recovering"}
        assert await send_request(study, site, confirm_disk) is None
        assert "metrics" in await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.9})

    assert_scenario_passes(run_scenario, 3)


def remove_values_of_this_release(site):
    with contextlib.closing(Database(site.disk)) as database:
        database.write({RECOVERED_INCARNATION_NAME: None, "identity": None})


@pytest.mark.parametrize("loses_power", [False, True])
def test_replaced_disk_of_a_finished_study_reports_with_a_bare_majority_after_the_upgrade(loses_power):
    async def run_scenario(study):
        await stop_rounds(study, "finish")
        site, _, offline_site = study.sites
        restart_with_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and site.peer.gossip.has_records, "the records")
        for item in (offline_site, site):
            item.stop_process(loses_power=loses_power)
        remove_values_of_this_release(site)
        study.start_site(site)
        await asyncio.sleep(5)
        if loses_power:
            assert await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.9}) == {"state": "recovering"}
            assert await send_request(study, site, confirm_disk) is None
        assert "metrics" in await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.9})
        assert not site.peer.gossip.has_records
        study.start_site(offline_site)
        await wait_until(study, lambda: site.peer.gossip.has_records, "the earlier records")

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("is_backup_upgraded", [False, True])
def test_rollback_of_an_upgraded_disk_that_loses_a_score_is_detected(is_backup_upgraded):
    async def run_scenario(study):
        await stop_rounds(study, "finish")
        site, _, offline_site = study.sites
        restart_with_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and site.peer.gossip.has_records, "the records")
        for item in (offline_site, site):
            item.stop_process(loses_power=False)
        remove_values_of_this_release(site)
        snapshots = [site.disk.create_snapshot()]
        study.start_site(site)
        await asyncio.sleep(5)
        snapshots.append(site.disk.create_snapshot())
        assert "metrics" in await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.1})
        snapshots[is_backup_upgraded].marker = site.disk.marker
        restart_with_disk(study, site, snapshots[is_backup_upgraded])
        await asyncio.sleep(5)
        assert await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.9}) == {"state": "recovering"}

    assert_scenario_passes(run_scenario, 3)


def test_correction_follows_an_unreserved_score_that_a_missed_entry_has_recorded():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        site, *others = study.sites
        # Release 0.3.0 took its sequence numbers from the wall clock.
        unsigned = Evaluation(b"", b"", 1, study.checker.states[1].model_hash, 2**40, 40, {"auc": 0.1}, True)
        records = ProposalRecords(
            (), (), (Signer(site.private_key, study.checker.state.study_id).sign_record(unsigned),)
        )
        paths = isolate_site(study, site)
        for other in others:
            await study.loop.start_task(other.process, other.peer.gossip.store_records(records))
        await wait_for_more_rounds(study, 1)
        correction = study.loop.start_task(site.process, report_score(site, 0.9))
        await asyncio.sleep(0.1)
        study.fabric.unblock_paths(paths)
        await correction
        await wait_for_more_rounds(study, 2)
        assert [get_score(item.peer, site) for item in study.sites] == [0.9] * 3

    assert_scenario_passes(run_scenario, 3)
