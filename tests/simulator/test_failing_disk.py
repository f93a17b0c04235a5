"""A member whose writes all fail, as on a file system that became read-only, is reported and delays few rounds."""

import asyncio
import errno
import itertools
import os
from unittest import mock

import pytest

from swarmledger.peer.view import create_view
from swarmledger.replica.voter import Voter
from swarmledger.storage.vote_witness import WitnessDirectory
from tests.simulator.scenarios import (
    assert_scenario_passes,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_phase,
    wait_until,
)
from tests.simulator.test_stalled_majority import get_warnings

INTERVAL_SECONDS = 4
TIMEOUT_SECONDS = 5


@pytest.mark.parametrize("phase", ["committed", "promised", "sealed"])
@pytest.mark.parametrize("role", ["leader", "member"])
@pytest.mark.parametrize("is_secure", [False, True], ids=["plain", "secure"])
def test_member_whose_writes_fail_counts_as_offline_until_one_succeeds(is_secure, role, phase):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        await wait_for_phase(study, phase)
        leader_index = [site.key for site in study.sites].index(study.checker.state.next_leader)
        site = study.sites[leader_index if role == "leader" else leader_index - 1]
        other = study.sites[leader_index - 2]
        site.disk.write_error_probability = 1.0
        await wait_for_more_rounds(study, 2, timeout_seconds=2 * INTERVAL_SECONDS + 3 * TIMEOUT_SECONDS)
        await wait_until(study, lambda: site.peer.create_status().is_disk_stalled, "the report of the failing disk")
        await wait_for_more_rounds(study, 3, timeout_seconds=3 * (INTERVAL_SECONDS + 1) + TIMEOUT_SECONDS)
        assert site.key not in other.peer.replica.detector.online
        site.disk.write_error_probability = 0.0
        await wait_for_full_round(study)

    assert_scenario_passes(run_scenario, 5, parameter_count=4000, secure_aggregation=is_secure)


@pytest.mark.parametrize("error_code", [errno.EIO, errno.EROFS, errno.EPERM])
def test_quorum_that_needs_a_failing_disk_is_lost(error_code):
    def fail_write():
        raise OSError(error_code, os.strerror(error_code))

    async def run_scenario(study):
        await wait_for_full_round(study)
        healthy, failing, stopped = study.sites
        stopped.stop_process(loses_power=False)
        failing.disk.write_error_probability, failing.disk.draw_write_error = 1.0, fail_write
        await wait_until(study, lambda: healthy.peer.replica.quorum.margin == -1, "the loss of the quorum")
        assert not healthy.peer.replica.quorum.has_quorum
        failing.disk.write_error_probability = 0.0
        del failing.disk.draw_write_error
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 3, min_updates=1)


def test_member_with_a_failed_disk_announces_no_quorum_to_several_groups():
    async def run_scenario(study):
        await wait_for_full_round(study)
        failing, *healthy_sites = study.sites[:4]
        for site in study.sites[4:]:
            site.stop_process(loses_power=False)
        failing.disk.write_error_probability = 1.0
        await asyncio.sleep(12 * TIMEOUT_SECONDS)
        for _ in range(120):
            assert not any(site.peer.replica.quorum.has_quorum for site in healthy_sites)
            await asyncio.sleep(0.5)
        failing.disk.write_error_probability = 0.0
        await wait_for_more_rounds(study, 1)

    assert_scenario_passes(run_scenario, 7, max_group_size=4)


@pytest.mark.parametrize("offset", [1, 2, 3, 4])
def test_leader_with_a_failed_disk_resigns(offset):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        await wait_for_phase(study, "promised")
        leader_index = [site.key for site in study.sites].index(study.checker.state.next_leader)
        leader = study.sites[leader_index]
        for site in (leader, study.sites[leader_index - offset]):
            site.disk.write_error_probability = 1.0
        await wait_until(study, lambda: leader.peer.create_status().has_disk_failed, "the report of the failed disk")
        await asyncio.sleep(TIMEOUT_SECONDS / 2)
        assert leader.peer.replica.election.led_ballot is None
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 5, max_group_size=2, min_updates=2)


@pytest.mark.parametrize("error_code", [errno.EROFS, errno.ENOSPC])
def test_member_whose_vote_witness_refuses_writes_counts_as_no_voter(tmp_path, monkeypatch, error_code):
    async def run_scenario(study):
        def refuse_write(witness, token):
            raise OSError(error_code, os.strerror(error_code))

        observer, site, _ = study.sites
        study.set_vote_witness(site, tmp_path)
        await wait_for_more_rounds(study, 2)
        monkeypatch.setattr(WitnessDirectory, "advance_record", refuse_write)
        await asyncio.sleep(60)
        assert create_view(observer.peer).quorum_margin == 0 and "disk_stalled" in get_warnings(site)
        monkeypatch.undo()
        await wait_for_full_round(study)
        assert create_view(observer.peer).quorum_margin == 1 and "disk_stalled" not in get_warnings(site)
        incarnation = site.peer.replica.voter.state.incarnation
        study.set_vote_witness(site, tmp_path)
        await wait_for_full_round(study)
        assert site.peer.replica.voter.state.incarnation == incarnation

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("has_pending_write", [False, True])
def test_writes_of_other_processes_do_not_hide_a_hung_vote_witness(has_pending_write):
    async def run_scenario(study):
        await wait_for_full_round(study)
        site = study.sites[0]
        site.disk.get_device_write_count = itertools.count().__next__
        site.disk.vote_witness = mock.MagicMock(has_pending_write=has_pending_write)
        site.disk.vote_witness.record_write.return_value.__enter__.return_value = None
        site.hardware.is_disk_hung = True
        await asyncio.sleep(6 * TIMEOUT_SECONDS)
        assert site.peer.is_disk_stalled == has_pending_write

    assert_scenario_passes(run_scenario, 3)


def test_leader_whose_vote_witness_refuses_writes_still_stores_each_entry(tmp_path, monkeypatch):
    async def run_scenario(study):
        def refuse_write(witness, token):
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))

        def authorize_proposal(voter, value):
            if value is not None and voter is site.peer.replica.voter:
                monkeypatch.setattr(WitnessDirectory, "advance_record", refuse_write)
            return authorize_original_proposal(voter, value)

        site, authorize_original_proposal = study.sites[1], Voter.authorize_proposal
        monkeypatch.setattr(Voter, "authorize_proposal", authorize_proposal)
        study.set_vote_witness(site, tmp_path)
        await wait_until(study, lambda: site.peer and site.peer.is_disk_stalled, "a stalled disk")
        await wait_for_more_rounds(study, 4)
        assert site.peer.history.state.round >= study.checker.state.round - 1
        monkeypatch.undo()
        await wait_for_full_round(study)

    assert_scenario_passes(run_scenario, 3)
