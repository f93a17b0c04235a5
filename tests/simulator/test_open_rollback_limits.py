"""Known issues of disks that may have been rolled back, and of former members. Each test states the right behavior."""

import asyncio

import pytest

from simulator.operators import apply_change
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember, SetSettings
from swarmledger.peer.approvals import confirm_disk
from swarmledger.peer.view import get_peer_state
from swarmledger.storage.data_directory import initialize_data_directory
from swarmledger.storage.models import get_model_name
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_outdated_ledgers import (
    SETTINGS,
    admit_joiners,
    assert_stall_and_recovery,
    replace_disk,
    split_network,
)
from tests.simulator.test_proposal_requests import send_request
from tests.simulator.test_stalled_majority import lose_voted_model, reboot_site, run_original_after_its_copy


def take_rebooted_snapshot(site):
    snapshot = site.disk.create_snapshot()
    snapshot.lose_power()
    return snapshot


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rollback with a reboot looks like a power loss")
def test_founder_that_is_rolled_back_without_a_vote_witness_forks_no_round():
    async def run_scenario(study):
        (founder,) = study.active_sites
        await wait_for_more_rounds(study, 1)
        snapshot = take_rebooted_snapshot(founder)
        await admit_joiners(study)
        await assert_stall_and_recovery(study, [founder], [snapshot])

    assert_scenario_passes(run_scenario, 1, 2, **SETTINGS)


async def commit_rounds_after_snapshot(study, change=None):
    """Return two sites that are cut off from the third, and have lost or missed the latest rounds."""
    _, restored, outdated = study.sites
    study.is_healed = True
    await wait_for_more_rounds(study, 1)
    snapshot = take_rebooted_snapshot(restored)
    outdated.stop_process(loses_power=False)
    if change is not None:
        await apply_change(study, change)
    await wait_for_more_rounds(study, 2)
    split_network(study, [restored, outdated])
    replace_disk(study, restored, snapshot)
    study.start_site(outdated)
    await asyncio.sleep(20)
    return restored, outdated


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the snapshot runs with the earlier max_rollback_count")
def test_snapshot_from_before_a_raised_max_rollback_count_forks_no_round():
    async def run_scenario(study):
        await commit_rounds_after_snapshot(study, SetSettings({"max_rollback_count": 1}))

    assert_scenario_passes(run_scenario, 3, max_rollback_count=0, **SETTINGS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="confirm-disk cannot detect a block-level snapshot")
def test_confirmation_of_a_restored_disk_forks_no_round():
    async def run_scenario(study):
        restored, _ = await commit_rounds_after_snapshot(study)
        await send_request(study, restored, confirm_disk)
        await asyncio.sleep(20)

    assert_scenario_passes(run_scenario, 3, **SETTINGS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reboot cannot be told from a rollback")
def test_bare_majority_without_a_vote_witness_resumes_after_a_clean_reboot():
    async def run_scenario(study):
        study.sites[2].stop_process(loses_power=True)
        await wait_for_more_rounds(study, 2)
        reboot_site(study, study.sites[1])
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rebooted member may have voted for the lost model")
def test_members_without_a_vote_witness_resume_after_a_lost_voted_model_and_a_reboot():
    async def run_scenario(study):
        absent = await lose_voted_model(study, has_other_copy=False)
        committed_names = {get_model_name(model_hash) for model_hash in study.checker.history.model_hashes}
        for name in [name for name in absent.disk.files if name.startswith(("models/", "partial/"))]:
            if name not in committed_names:
                absent.disk.remove_file(name)
        reboot_site(study, absent)
        await wait_for_more_rounds(study, 1)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy and the absent member may have committed")
def test_majority_with_the_original_of_a_copy_commits():
    async def run_scenario(study):
        await run_original_after_its_copy(study)
        await wait_for_more_rounds(study, 1)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a founder with another incarnation looks like a restore")
def test_founders_that_reuse_their_keys_and_send_their_earlier_records_commit(monkeypatch):
    def initialize_with_another_key(disk, key, incarnation):
        initialize_data_directory(disk, key[::-1], incarnation[::-1])

    monkeypatch.setattr("simulator.site.initialize_data_directory", initialize_with_another_key)
    assert_scenario_passes(lambda study: wait_for_more_rounds(study, 1), 3)


NO_DIAL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it knows no member, and no member dials it")


@pytest.mark.parametrize("is_readmitted", [pytest.param(False, marks=NO_DIAL), True])
def test_former_member_without_seeds_learns_its_state_after_all_known_members_were_replaced(is_readmitted):
    async def run_scenario(study):
        study.is_healed, (*founders, leaver), joiners = True, study.sites[:3], study.sites[3:]
        await wait_for_more_rounds(study, 1)
        removal = asyncio.ensure_future(apply_change(study, RemoveMember(leaver.name, leaver.key)))
        if is_readmitted:
            await wait_until(study, lambda: get_peer_state(leaver.peer) == "removed", "the release")
        leaver.stop_process(loses_power=False)
        await removal
        for founder, joiner in zip(founders, joiners, strict=True):
            study.start_site(joiner)
            await apply_change(study, ReplaceMember(founder.name, founder.key, joiner.member))
            await wait_until(study, lambda site=founder: get_peer_state(site.peer) == "removed", "the replacement")
            study.retire_site(founder)
        if is_readmitted:
            study.loop.create_task(apply_change(study, AddMember(leaver.member)))
        leaver.seeds = ()
        study.start_site(leaver)
        await asyncio.sleep(60)
        assert (get_peer_state(leaver.peer) == "removed") != is_readmitted, get_peer_state(leaver.peer)
        assert (leaver.key in study.checker.state.members) == is_readmitted

    assert_scenario_passes(run_scenario, 3, 2, **SETTINGS)
