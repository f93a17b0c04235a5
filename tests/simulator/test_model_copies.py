"""A leaver is `removed`, and a new disk votes, exactly when no retained model depends on the former disk."""

import asyncio
import errno

import pytest

from simulator.disk import SimulatedDisk
from simulator.operators import apply_change
from simulator.stored_models import holds_model
from swarmledger.api.warnings import find_warnings
from swarmledger.archive.backfill import Backfill
from swarmledger.archive.model_handover import ModelHandover
from swarmledger.ledger.governance import RemoveMember
from swarmledger.peer.view import create_view, get_peer_state
from swarmledger.storage.models import get_model_name
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until


async def destroy_initial_model(study, sites):
    await wait_for_more_rounds(study, 2)
    for site in sites:
        site.stop_process(loses_power=False)
        site.disk.remove_file(get_model_name(study.genesis.model_hash))
    for site in sites:
        study.start_site(site)


def replace_disk(study, site):
    site.stop_process(loses_power=True)
    study.checker.damaged[site] = study.checker.state.round + 1
    study.checker.record_lost_votes(site)
    site.disk = SimulatedDisk(site.generator)
    study.start_site(site)


async def wait_until_voting(study, site):
    await wait_until(study, lambda: site.peer and site.peer.replica.voter.is_trusted, f"a vote of {site.name}", 300)


def list_warning_codes(site):
    return {alert.code for alert in find_warnings(create_view(site.peer))}


STUDY_SHAPES = pytest.mark.parametrize(("member_count", "max_group_size"), [(3, 64), (9, 3)])


def run_rolling_replacement(member_count, max_group_size):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 30, 300)
        first_round = study.checker.state.round
        for site in study.sites:
            # The backfill then takes several rounds.
            site.host.bytes_per_second = 20_000
            replace_disk(study, site)
            await wait_until_voting(study, site)
            for number, model_hash in study.checker.history.retained.model_hashes.items():
                holder_count = sum(holds_model(other.disk, model_hash) for other in study.sites)
                assert 2 * holder_count > member_count, f"the model of round {number} is on {holder_count} disks"
        assert study.checker.state.round > first_round

    assert_scenario_passes(run_scenario, member_count, parameter_count=2000, max_group_size=max_group_size)


@STUDY_SHAPES
def test_rolling_disk_replacement_keeps_every_model_on_a_majority(member_count, max_group_size):
    run_rolling_replacement(member_count, max_group_size)


def test_rolling_disk_replacement_fails_if_the_claim_does_not_wait(monkeypatch):
    monkeypatch.setattr(ModelHandover, "may_claim_incarnation", lambda *arguments: True)
    with pytest.raises(AssertionError, match="is on 1 disks"):
        run_rolling_replacement(3, 64)


@STUDY_SHAPES
def test_new_disk_votes_without_a_backfill_only_while_a_majority_holds_the_models(
    monkeypatch, member_count, max_group_size
):
    monkeypatch.setattr(Backfill, "start_downloads", lambda *arguments: None)

    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        for site in study.sites[: member_count // 2]:
            replace_disk(study, site)
            await wait_until_voting(study, site)
        assert not any("under_replicated" in list_warning_codes(site) for site in study.sites)
        replace_disk(study, last_site := study.sites[member_count // 2])
        await wait_for_more_rounds(study, 8)
        assert not last_site.peer.replica.voter.is_trusted
        neighbors = [site for site in study.sites if last_site.key in site.peer.get_neighbors()]
        assert len(neighbors) >= 3 and all("not_voting" in list_warning_codes(site) for site in neighbors)
        assert all("under_replicated" in list_warning_codes(site) for site in study.sites)

    assert_scenario_passes(run_scenario, member_count, max_group_size=max_group_size)


@STUDY_SHAPES
def test_many_lost_models_block_neither_a_new_disk_nor_a_leaver(member_count, max_group_size):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 82, 600)
        for site in study.sites:
            site.stop_process(loses_power=False)
            for number in range(0, 80, 2):
                site.disk.remove_file(get_model_name(study.checker.states[number].model_hash))
        for site in study.sites:
            study.start_site(site)
        await wait_for_more_rounds(study, 3)
        assert all(len(site.peer.model_replicas.lost_hashes) == 40 for site in study.sites)
        for site in study.sites:
            assert list_warning_codes(site) & {"model_lost", "under_replicated"} == {"model_lost"}
        leaver, replaced, *_ = study.sites
        replace_disk(study, replaced)
        await wait_until_voting(study, replaced)
        await apply_change(study, RemoveMember(leaver.name, leaver.key))
        await wait_until(study, lambda: get_peer_state(leaver.peer) == "removed", "the state `removed`")

    assert_scenario_passes(run_scenario, member_count, max_group_size=max_group_size, close_early=True)


def test_lost_model_does_not_block_a_new_disk_while_a_member_is_offline():
    async def run_scenario(study):
        await destroy_initial_model(study, study.sites)
        study.sites[0].stop_process(loses_power=False)
        replace_disk(study, study.sites[1])
        await wait_until_voting(study, study.sites[1])

    assert_scenario_passes(run_scenario, 5)


def test_leaver_with_the_only_copy_of_a_model_stays_until_a_majority_holds_it(monkeypatch):
    backfilling_sites, start_downloads = [], Backfill.start_downloads

    def start_permitted_downloads(backfill, retry_seconds):
        if any(site.peer.backfill is backfill for site in backfilling_sites):
            start_downloads(backfill, retry_seconds)

    monkeypatch.setattr(Backfill, "start_downloads", start_permitted_downloads)

    async def run_scenario(study):
        leaver, *others = study.sites
        await destroy_initial_model(study, others)
        removal = asyncio.ensure_future(apply_change(study, RemoveMember(leaver.name, leaver.key)))
        for site in others:
            await asyncio.sleep(20)
            assert not removal.done()
            backfilling_sites.append(site)
        await wait_until(study, lambda: get_peer_state(leaver.peer) == "removed", "the state `removed`")
        assert all(study.genesis.model_hash in site.peer.store.held for site in others)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("round_number", [0, 3], ids=["old", "newest"])
def test_file_with_a_permanent_read_error_is_replaced(round_number):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        await asyncio.sleep(0.5)
        site, name = study.sites[1], get_model_name(study.checker.states[round_number].model_hash)
        (inode := site.disk.files[name]).read_errno = errno.EIO
        await wait_until(study, lambda: site.disk.files[name] is not inode, "a new file")
        assert site.disk.files[name].data == inode.data

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize(("read_errno", "is_counted"), [(errno.EIO, False), (errno.ENOMEM, True)])
def test_unreadable_files_are_kept_but_count_as_copies_only_after_the_error_ends(read_errno, is_counted):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        name = get_model_name(study.genesis.model_hash)
        inodes = [site.disk.files[name] for site in study.sites]
        for inode in inodes:
            inode.read_errno = read_errno
        await wait_for_more_rounds(study, 12)
        assert all(("model_lost" not in list_warning_codes(site)) == is_counted for site in study.sites)
        assert [site.disk.files[name] for site in study.sites] == inodes
        inodes[0].read_errno = 0
        await wait_until(study, lambda: not any(site.peer.store.missing for site in study.sites), "three copies")

    assert_scenario_passes(run_scenario, 3)
