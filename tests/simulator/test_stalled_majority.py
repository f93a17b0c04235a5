"""With a majority of voters online, rounds commit, or a warning names the true cause."""

import asyncio

import pytest

from simulator.disk import SimulatedDisk
from simulator.operators import apply_change
from swarmledger import tuning
from swarmledger.api.warnings import find_warnings
from swarmledger.errors import RequestError
from swarmledger.ledger.governance import SetLifecycle
from swarmledger.peer.approvals import confirm_disk
from swarmledger.peer.view import create_view
from swarmledger.storage.models import get_model_name
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    isolate_site,
    wait_for_leader,
    wait_for_more_rounds,
    wait_for_phase,
    wait_until,
)


def get_warnings(site):
    return {alert.code: alert.message for alert in find_warnings(create_view(site.peer))}


def reboot_site(study, site):
    site.stop_process(loses_power=False)
    site.disk.marker = b""
    study.start_site(site)


def wipe_site(study, site):
    site.stop_process(loses_power=False)
    study.checker.damaged[site] = study.checker.state.round + 1
    site.disk = SimulatedDisk(site.generator)
    study.start_site(site)


async def lose_voted_model(study, *, has_other_copy):
    """Leave the leader with the only vote and without its model, and one more member. Return the absent member."""
    await wait_for_more_rounds(study, 1)
    leader = await wait_for_phase(study, "proposed")
    paths = isolate_site(study, leader)
    assert await wait_for_phase(study, "voted") is leader
    await asyncio.sleep(0.3)
    model_name = get_model_name(leader.peer.replica.voter.create_report().acceptance.model_hash)
    holder = next(site for site in study.sites if site is not leader and model_name in site.disk.files)
    assert not holder.peer.replica.voter.create_report().acceptance and study.record_damage(leader)
    for site in study.sites:
        site.stop_process(loses_power=False)
    for site in (leader,) if has_other_copy else (leader, holder):
        for name in [model_name, *(name for name in site.disk.files if name.startswith("partial/"))]:
            site.disk.remove_file(name)
    study.fabric.unblock_paths(paths)
    for site in (leader, holder):
        study.start_site(site)
    return next(site for site in study.sites if site not in (leader, holder))


def test_model_of_a_vote_is_taken_from_a_restarted_member_that_did_not_vote():
    async def run_scenario(study):
        await lose_voted_model(study, has_other_copy=True)
        await wait_for_more_rounds(study, 1, timeout_seconds=4)

    assert_scenario_passes(run_scenario, 3)


def test_vote_without_a_model_is_reported_until_the_absent_member_returns():
    async def run_scenario(study):
        absent = await lose_voted_model(study, has_other_copy=False)
        await asyncio.sleep(20)
        assert all("undecidable_round" in get_warnings(site) for site in study.sites if site is not absent)
        study.start_site(absent)
        await wait_for_more_rounds(study, 2)
        assert not any("undecidable_round" in get_warnings(site) for site in study.sites)

    assert_scenario_passes(run_scenario, 3)


async def run_original_after_its_copy(study):
    """The second site's block-level copy and the third site stop during an all-member ballot."""
    trusted, moved, rebooted = study.sites
    await wait_for_more_rounds(study, 1)
    moved.stop_process(loses_power=False)
    original = moved.disk.create_snapshot()
    for site in (moved, rebooted):
        reboot_site(study, site)
    while not trusted.peer.replica.voter.create_report().has_promised_all_member_ballot:
        await wait_for_phase(study, "promised")
    for site in (moved, rebooted):
        site.stop_process(loses_power=False)
    moved.disk = original
    study.start_site(moved)


def test_original_whose_copy_may_have_voted_is_reported_and_cannot_be_confirmed():
    async def run_scenario(study):
        trusted, moved, rebooted = study.sites
        await run_original_after_its_copy(study)
        await asyncio.sleep(20)
        assert f"directory of {moved.name} may have voted" in get_warnings(trusted)["undecidable_round"]

        async def request_confirmation():
            with pytest.raises(RequestError, match="another copy"):
                await confirm_disk(moved.peer)

        await study.loop.start_task(moved.process, request_confirmation())
        study.start_site(rebooted)
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 3)


def test_reboot_beyond_the_limit_of_decisions_is_recorded_in_a_paused_study():
    async def run_scenario(study):
        tuning.MAX_ROUND_COMMAND_BYTES, study.is_healed, site = 200, True, study.sites[2]
        await apply_change(study, SetLifecycle("pause"))
        paused_round = study.checker.state.round
        for _ in range(4):
            await asyncio.sleep(5)
            reboot_site(study, site)
            await wait_until(study, lambda: site.peer and site.peer.replica.voter.is_trusted, "the vote")
        await asyncio.sleep(20)
        assert site.peer.replica.commands.limits.is_log_full and study.checker.state.round == paused_round

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.slow
def test_voter_leads_without_waiting_for_the_turns_of_non_voters():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        first_index = study.checker.state.members.indices[study.checker.state.next_leader]
        *rebooted, absent = study.sites[first_index : first_index + 21]
        absent.stop_process(loses_power=True)
        for site in rebooted:
            reboot_site(study, site)
        # By then, the heartbeats that the starting peers sent to all members have expired.
        await asyncio.sleep(14)
        position = study.checker.state.position
        await study.loop.start_task(rebooted[-1].process, confirm_disk(rebooted[-1].peer))
        await wait_until(study, lambda: study.checker.state.position > position, "a decision", 5)

    assert_scenario_passes(run_scenario, 41, max_group_size=8)


def test_every_member_of_several_groups_reports_a_lost_majority():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        for site in study.sites[:9]:
            wipe_site(study, site)
        await asyncio.sleep(30)
        for _ in range(3):
            await asyncio.sleep(4)
            assert all("`seeds`" in get_warnings(site)["lost_majority"] for site in study.sites)

    assert_scenario_passes(run_scenario, 16, max_group_size=4)


def test_leader_that_is_alone_in_its_group_owns_its_chunks():
    async def run_scenario(study):
        tuning.MAX_SMALL_STUDY_MEMBER_COUNT, leader = 4, study.sites[2]
        members = study.checker.state.members
        for site in study.sites:
            if site is not leader and site.key in members.get_group(members.get_group_index(leader.key)):
                site.stop_process(loses_power=True)
        await wait_for_leader(study, leader)
        await wait_for_more_rounds(study, 1, timeout_seconds=6)
        assert leader.key in {update.signer for update in get_latest_entry(study).updates}

    assert_scenario_passes(run_scenario, 8, max_group_size=4)


def test_bare_majority_resumes_after_a_clean_reboot(tmp_path):
    async def run_scenario(study):
        study.set_vote_witness(study.sites[1], tmp_path)
        study.sites[2].stop_process(loses_power=True)
        await wait_for_more_rounds(study, 2)
        reboot_site(study, study.sites[1])
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 3)


def test_all_members_resume_after_a_lost_voted_model_and_a_reboot(tmp_path):
    async def run_scenario(study):
        for site in study.sites:
            study.set_vote_witness(site, tmp_path)
        absent = await lose_voted_model(study, has_other_copy=False)
        committed_names = {get_model_name(model_hash) for model_hash in study.checker.history.model_hashes}
        for name in [name for name in absent.disk.files if name.startswith(("models/", "partial/"))]:
            if name not in committed_names:
                absent.disk.remove_file(name)
        reboot_site(study, absent)
        await wait_for_more_rounds(study, 1)

    assert_scenario_passes(run_scenario, 3)
