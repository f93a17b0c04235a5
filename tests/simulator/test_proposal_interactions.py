"""How a member's own removal, concurrent requests and a restored disk interact with other requests."""

import asyncio
import contextlib

import pytest

from simulator.disk import SimulatedDisk
from swarmledger.errors import RequestError
from swarmledger.ledger.governance import AddMember, RemoveMember, SetSettings
from swarmledger.peer.approvals import confirm_disk
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.storage.data_directory import confirm_data_directory
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_proposal_requests import FINISH, list_states, open_round, propose_at_sites, send_request
from tests.simulator.test_score_copies import restart_with_disk, stop_rounds

SECURE_AGGREGATION = SetSettings({"secure_aggregation": True})


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_stopped_peer_of_a_finished_study_confirms_a_replaced_disk_unless_rolled_back(is_rolled_back):
    async def run_scenario(study):
        await stop_rounds(study, "finish")
        site, _, offline_site = study.sites
        restart_with_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and site.peer.replica.voter.is_trusted, "the records")
        snapshot = site.disk.create_snapshot()
        assert "metrics" in await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.3})
        offline_site.stop_process(loses_power=False)
        site.stop_process(loses_power=not is_rolled_back)
        if is_rolled_back:
            snapshot.marker, site.disk = site.disk.marker, snapshot
        with pytest.raises(RequestError, match="lost votes") if is_rolled_back else contextlib.nullcontext():
            confirm_data_directory(site.disk, study.genesis, site.key, site.generator.randbytes)
        study.start_site(site)
        await asyncio.sleep(5)
        assert site.peer.replica.voter.is_trusted != is_rolled_back

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_replaced_disk_of_a_finished_study_is_confirmed_after_reboots_unless_rolled_back(is_rolled_back):
    async def run_scenario(study):
        await stop_rounds(study, "finish")
        site, _, offline_site = study.sites
        restart_with_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and site.peer.replica.voter.is_trusted, "the records")
        snapshot = site.disk.create_snapshot()
        assert "metrics" in await send_request(study, site, submit_evaluation, 1, 40, {"auc": 0.3})
        offline_site.stop_process(loses_power=False)
        if is_rolled_back:
            snapshot.marker = site.disk.marker
            restart_with_disk(study, site, snapshot)
        for _ in range(2):
            await asyncio.sleep(5)
            site.stop_process(loses_power=True)
            study.start_site(site)
        await asyncio.sleep(5)
        assert await send_request(study, site, confirm_disk) == ({"state": "lost_state"} if is_rolled_back else None)
        assert site.peer.replica.voter.is_trusted != is_rolled_back

    assert_scenario_passes(run_scenario, 3)


def test_corrected_removal_does_not_readmit_a_member_that_leaves_later():
    async def run_scenario(study):
        await open_round(study)
        *others, leaver = study.sites
        removal = RemoveMember(leaver.name, leaver.key)
        await propose_at_sites(study, others[:2], removal)
        assert list_states(await propose_at_sites(study, others[:2], AddMember(leaver.member))) == ["applied"] * 2
        await open_round(study)
        await propose_at_sites(study, [leaver], removal)
        await wait_for_more_rounds(study, 4)
        assert leaver not in study.members
        assert not any(site.peer.pending.proposals for site in others)

    assert_scenario_passes(run_scenario, 4)


def test_finish_waits_for_a_removal_that_a_majority_and_the_member_approve():
    async def run_scenario(study):
        await open_round(study)
        leaver, *others = study.sites
        await propose_at_sites(study, study.sites, RemoveMember(leaver.name, leaver.key))
        assert list_states(await propose_at_sites(study, others, FINISH)) == ["pending", "approved"]
        await asyncio.sleep(60)
        assert not study.checker.state.is_finished

    assert_scenario_passes(run_scenario, 3, outbound_only_indices=(1, 2))


@pytest.mark.parametrize("is_deferred", [False, True])
def test_own_removal_excludes_a_setting_unless_it_is_deferred(is_deferred):
    async def run_scenario(study):
        await open_round(study)
        leaver, *others = study.sites
        await propose_at_sites(study, [leaver], RemoveMember(leaver.name, leaver.key))
        await asyncio.sleep(0.5)
        assert leaver in study.members
        states = list_states(await propose_at_sites(study, others, SECURE_AGGREGATION))
        assert states == (["pending", "approved"] if is_deferred else ["invalid_proposal"] * 2)

    assert_scenario_passes(run_scenario, 3, outbound_only_indices=(1, 2) if is_deferred else ())


def test_one_of_two_concurrent_incompatible_settings_is_refused():
    async def run_scenario(study):
        await open_round(study)
        changes = SetSettings({"merge": "median"}), SECURE_AGGREGATION
        responses = await asyncio.gather(*(propose_at_sites(study, study.sites[:1], change) for change in changes))
        assert sorted(response["state"] for (response,) in responses) == ["invalid_proposal", "pending"]

    assert_scenario_passes(run_scenario, 3)
