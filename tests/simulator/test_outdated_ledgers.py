"""Disks from before a change of the members must not commit among the members of their own time."""

import asyncio

import pytest

from simulator import study as study_module
from simulator.disk import SimulatedDisk
from simulator.operators import apply_change
from swarmledger.api.warnings import find_warnings
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember, SetSettings
from swarmledger.peer.approvals import confirm_disk, propose_change
from swarmledger.peer.view import create_view, get_peer_state
from swarmledger.storage.models import get_model_name
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until

SETTINGS = {"round_interval_seconds": 2.0, "min_updates": 1}


async def admit_joiners(study):
    study.is_healed = True
    for site in study.sites[study.schedule.founder_count :]:
        study.active_sites.append(site)
        study.start_site(site)
        await asyncio.wait_for(apply_change(study, AddMember(site.member)), 120)
    await wait_for_more_rounds(study, 2)


def split_network(study, sites):
    paths = [(site.host, other.host) for site in sites for other in study.sites if other not in sites]
    paths += [path[::-1] for path in paths]
    study.fabric.block_paths(paths)
    return paths


def replace_disk(study, site, disk):
    """The site forgets its seeds, as a founder has none."""
    site.stop_process(loses_power=False)
    study.checker.damaged[site] = study.checker.state.round + 1
    site.disk, site.seeds = disk, ()
    study.start_site(site)


async def wait_for_votes(study):
    def is_voting(site):
        return site.peer and site.peer.replica.voter.is_trusted and site.peer.history.state.round >= round_number

    round_number = study.checker.state.round
    await wait_until(study, lambda: all(map(is_voting, study.members)), "the votes of all members")


async def assert_stall_and_recovery(study, sites, disks):
    """`sites` run from `disks` without the other members. The simulator's checker fails on a second certificate."""
    paths = split_network(study, sites)
    for site, disk in zip(sites, disks, strict=True):
        replace_disk(study, site, disk)
    await asyncio.sleep(40)
    assert [get_peer_state(site.peer) for site in sites] == ["no_quorum"] * len(sites)
    study.fabric.unblock_paths(paths)
    await wait_for_votes(study)


async def run_restored_founders(study):
    founders = list(study.active_sites)
    await wait_for_more_rounds(study, 1)
    backups = [site.disk.copy_files() for site in founders]
    await admit_joiners(study)
    await assert_stall_and_recovery(study, founders, backups)


async def run_removed_site_and_wiped_founder(study):
    removed, wiped = study.active_sites
    backup = removed.disk.copy_files()
    await admit_joiners(study)
    await asyncio.wait_for(apply_change(study, RemoveMember(removed.name, removed.key)), 60)
    await assert_stall_and_recovery(study, [removed, wiped], [backup, SimulatedDisk(wiped.generator)])


async def run_outdated_member(study):
    restored, wiped, outdated = founders = list(study.active_sites)
    await wait_for_more_rounds(study, 2)
    outdated.stop_process(loses_power=False)
    backup = restored.disk.copy_files()
    await admit_joiners(study)
    await assert_stall_and_recovery(study, founders, [backup, SimulatedDisk(wiped.generator), outdated.disk])


@pytest.mark.parametrize(
    ("scenario", "founder_count", "joiner_count"),
    [
        (run_restored_founders, 1, 2),
        (run_restored_founders, 2, 3),
        (run_removed_site_and_wiped_founder, 2, 2),
        (run_outdated_member, 3, 4),
    ],
)
def test_former_member_set_stalls_until_it_reaches_the_members(scenario, founder_count, joiner_count):
    assert_scenario_passes(scenario, founder_count, joiner_count, **SETTINGS)


def test_copies_of_a_majority_vote_only_after_a_confirmation():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        for site in study.sites:
            site.stop_process(loses_power=False)
        position = study.checker.state.position
        for site in study.sites[:2]:
            site.disk = site.disk.copy_files()
        # A reboot must not make a copy pass as a disk that stayed in place.
        for _ in range(2):
            for site in study.sites:
                site.stop_process(loses_power=site is not study.sites[2])
                study.start_site(site)
            await asyncio.sleep(20)
        assert study.checker.state.position == position
        await study.loop.start_task(study.sites[0].process, confirm_disk(study.sites[0].peer))
        await wait_for_votes(study)

    assert_scenario_passes(run_scenario, 3, **SETTINGS)


@pytest.mark.parametrize("member_count", [1, 2, 3])
def test_members_resume_by_themselves_after_a_power_loss_of_all(member_count):
    async def run_scenario(study):
        for _ in range(2):
            await wait_for_more_rounds(study, 2)
            for site in study.sites:
                site.stop_process(loses_power=True)
                study.start_site(site)
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, member_count, **SETTINGS)


@pytest.mark.parametrize("seed", range(3))
def test_founder_that_is_rolled_back_with_a_reboot_waits_for_the_dials_of_later_members(seed):
    async def run_scenario(study):
        (founder,) = study.active_sites
        await wait_for_more_rounds(study, 1)
        snapshot = founder.disk.create_snapshot()
        snapshot.lose_power()
        await admit_joiners(study)
        founder.stop_process(loses_power=True)
        await asyncio.sleep(30)
        replace_disk(study, founder, snapshot)
        await wait_for_votes(study)

    assert_scenario_passes(run_scenario, 1, 2, seed=seed, **SETTINGS)


@pytest.mark.parametrize("rollback_count", [1, 2])
def test_marker_shows_a_rollback_to_a_snapshot_from_before_a_reboot(rollback_count):
    async def run_scenario(study):
        (site,) = study.sites
        await wait_for_more_rounds(study, 1)
        site.stop_process(loses_power=True)
        snapshot = site.disk.create_snapshot()
        study.start_site(site)
        await wait_for_more_rounds(study, 3)
        for _ in range(rollback_count):
            site.stop_process(loses_power=False)
            disk = snapshot.create_snapshot()
            disk.marker = site.disk.marker
            replace_disk(study, site, disk)
            await asyncio.sleep(20)
            assert site.peer.replica.voter.create_report().has_lost_state

    assert_scenario_passes(run_scenario, 1, **SETTINGS)


def test_power_loss_after_unsynced_copies_loses_no_round():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        for site in study.sites:
            site.stop_process(loses_power=False)
            site.disk = site.disk.copy_files(is_synced=False)
            study.start_site(site)
            await wait_for_votes(study)
        await wait_for_more_rounds(study, 1)
        for site in study.sites:
            site.stop_process(loses_power=True)
            study.start_site(site)
        await wait_for_more_rounds(study, 1)
        initial_model_name = get_model_name(study.genesis.model_hash)
        assert all(site.disk.files[initial_model_name].data for site in study.sites)

    assert_scenario_passes(run_scenario, 3, **SETTINGS)


def stop_checking_agreement(study):
    study_module.watch_history = study.checker.watch_peer = lambda *arguments: None
    study.restart_trainer = lambda site: None
    for site in study.sites:
        site.stop_process(loses_power=False)


@pytest.mark.parametrize("own_round_count", [0, 30], ids=["behind", "ahead"])
def test_both_branches_of_a_fork_between_member_sets_stop_once_they_meet(own_round_count):
    """A rollback in place with a reboot, while the other members are away, cannot be told from a power loss."""

    async def run_scenario(study):
        founder, *joiners = study.sites
        await wait_for_more_rounds(study, 1)
        snapshot = founder.disk.create_snapshot()
        snapshot.lose_power()
        await admit_joiners(study)
        stop_checking_agreement(study)
        replace_disk(study, founder, snapshot)
        for index in range(own_round_count):
            await asyncio.sleep(5)
            change = SetSettings({"training.index": index})
            await study.loop.start_task(founder.process, propose_change(founder.peer, change))
        await asyncio.sleep(10)
        for site in joiners:
            study.start_site(site)
        await wait_until(
            study, lambda: all(site.peer and get_peer_state(site.peer) == "forked" for site in study.sites), "forks"
        )
        assert (founder.peer.history.state.round > joiners[0].peer.history.state.round) == bool(own_round_count)

    assert_scenario_passes(run_scenario, 1, 2, **SETTINGS)


def test_site_that_is_restored_to_its_pending_readmission_learns_of_its_second_removal():
    async def run_scenario(study):
        *members, site = study.sites
        removal = RemoveMember(site.name, site.key)

        async def approve_change(change):
            for member in members:
                study.checker.approvers[hash_value(change)].add(member.key)
                await study.loop.start_task(member.process, propose_change(member.peer, change))

        await wait_for_more_rounds(study, 1)
        await approve_change(removal)
        await wait_until(study, lambda: get_peer_state(site.peer) == "removed", "the first removal")
        await wait_for_more_rounds(study, 1)
        await approve_change(AddMember(site.member))
        await wait_until(study, lambda: get_peer_state(site.peer) == "learner", "the approval")
        backup = site.disk.copy_files()
        await wait_until(study, lambda: get_peer_state(site.peer) == "ready", "the readmission")
        await approve_change(removal)
        await wait_until(study, lambda: get_peer_state(site.peer) == "removed", "the second removal")
        replace_disk(study, site, backup)
        await asyncio.sleep(30)
        assert get_peer_state(site.peer) == "removed"

    assert_scenario_passes(run_scenario, 3, **SETTINGS)


@pytest.mark.parametrize("has_stored_removal", [True, False])
def test_removed_site_is_released_after_all_members_that_it_knows_were_replaced(has_stored_removal):
    async def run_scenario(study):
        study.is_healed, (*founders, leaver), joiners = True, study.sites[:3], study.sites[3:]
        await wait_for_more_rounds(study, 1)
        removal = asyncio.ensure_future(apply_change(study, RemoveMember(leaver.name, leaver.key)))
        while has_stored_removal and get_peer_state(leaver.peer) != "removed":
            await asyncio.sleep(0.001)
        leaver.stop_process(loses_power=True)
        await removal
        for founder, joiner in zip(founders, joiners, strict=True):
            study.start_site(joiner)
            await apply_change(study, ReplaceMember(founder.name, founder.key, joiner.member))
            await wait_until(study, lambda site=founder: get_peer_state(site.peer) == "removed", "the replacement")
            study.retire_site(founder)
        leaver.seeds = () if has_stored_removal else (joiners[0].member.address,)
        study.start_site(leaver)
        await wait_until(study, lambda: leaver.peer and get_peer_state(leaver.peer) == "removed", "the release")

    assert_scenario_passes(run_scenario, 3, 2, **SETTINGS)


def list_warnings(site):
    return {alert.code: alert.message for alert in find_warnings(create_view(site.peer))}


@pytest.mark.parametrize("has_seed", [True, False])
def test_readmitted_site_does_not_stay_removed_after_all_members_that_it_knows_were_replaced(has_seed):
    async def run_scenario(study):
        study.is_healed, (*founders, leaver), joiners = True, study.sites[:3], study.sites[3:]
        await wait_for_more_rounds(study, 1)
        await apply_change(study, RemoveMember(leaver.name, leaver.key))
        await wait_until(study, lambda: get_peer_state(leaver.peer) == "removed", "the release")
        leaver.stop_process(loses_power=False)
        for founder, joiner in zip(founders, joiners, strict=True):
            study.start_site(joiner)
            await apply_change(study, ReplaceMember(founder.name, founder.key, joiner.member))
            await wait_until(study, lambda site=founder: get_peer_state(site.peer) == "removed", "the replacement")
            study.retire_site(founder)
        if not has_seed:
            leaver.seeds = ()
            study.start_site(leaver)
            await asyncio.sleep(60)
            assert "`seeds`" in list_warnings(leaver)["members_unknown"]
            leaver.stop_process(loses_power=False)
        # Without a seed, the members dial the site once they have approved its readmission.
        readmission = asyncio.ensure_future(apply_change(study, AddMember(leaver.member)))
        leaver.seeds = (joiners[0].member.address,) * has_seed
        study.start_site(leaver)
        await asyncio.sleep(60)
        assert get_peer_state(leaver.peer) != "removed"
        assert readmission.done()
        assert "members_unknown" not in list_warnings(leaver)

    assert_scenario_passes(run_scenario, 3, 2, **SETTINGS)


def test_founder_that_is_rolled_back_with_a_reboot_behind_a_partition_stalls(tmp_path):
    """Without a vote witness, this cannot be told from a power loss."""

    async def run_scenario(study):
        (founder,) = study.active_sites
        study.set_vote_witness(founder, tmp_path)
        await wait_for_more_rounds(study, 1)
        snapshot = founder.disk.create_snapshot()
        snapshot.lose_power()
        await admit_joiners(study)
        await assert_stall_and_recovery(study, [founder], [snapshot])

    assert_scenario_passes(run_scenario, 1, 2, **SETTINGS)
