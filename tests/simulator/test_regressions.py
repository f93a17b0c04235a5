"""Bugs that random schedules found. Each script asserts that it has reached the state in which its bug occurred."""

import asyncio
import contextlib
import sqlite3

import pytest

from simulator.operators import apply_change
from simulator.stored_models import holds_model
from simulator.trainer import download_model
from swarmledger.consensus.proposer import VoterReport
from swarmledger.errors import RequestError
from swarmledger.ledger.entry import ExclusionReason
from swarmledger.ledger.governance import RemoveMember
from swarmledger.peer.approvals import confirm_disk
from swarmledger.peer.view import get_peer_state
from swarmledger.protocol.requests import RoundReportRequest
from swarmledger.storage.models import CorruptModelError, get_model_name
from swarmledger.transport.rpc import RpcError
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    isolate_site,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_phase,
    wait_until,
)


def list_neighbors(study, site):
    members = study.checker.state.members
    keys = {*members.get_group(members.get_group_index(site.key)), *members.get_column(site.key)}
    return [other for other in study.sites if other.key in keys and other is not site]


def restart_site(study, site, disk=None):
    site.stop_process(loses_power=False)
    site.disk = disk or site.disk
    study.start_site(site)


def test_single_request_for_a_link_is_dialed_by_the_higher_key():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        callee, caller = sorted((study.sites[3], study.sites[6]), key=lambda site: site.key)
        assert callee.key not in caller.peer.links.by_key
        caller.peer.dialer.request_link(callee.key, True)
        await wait_until(study, lambda: callee.key in caller.peer.links.by_key, "the link", 1)

    assert_scenario_passes(run_scenario, 8, max_group_size=2)


def test_outbound_only_sites_without_a_common_neighbor_are_merged():
    async def run_scenario(study):
        first, second = study.sites[1], study.sites[5]
        assert second in list_neighbors(study, first)
        assert not {site for site in list_neighbors(study, first) if site.host.address} & {
            *list_neighbors(study, second)
        }
        await wait_for_full_round(study, timeout_seconds=12)
        assert first.peer.router.find_route(second.key)

    assert_scenario_passes(run_scenario, 8, outbound_only_indices=(1, 2, 5, 6), max_group_size=2)


def test_leaver_whose_group_only_dials_out_is_removed():
    async def run_scenario(study):
        leaver = study.sites[4]
        await wait_for_more_rounds(study, 1)
        await apply_change(study, RemoveMember(leaver.name, leaver.key))
        await wait_until(study, lambda: leaver.key in leaver.peer.history.departures, "the departure")
        members = study.checker.state.members
        assert not any(
            members.get_member(key).address for key in members.get_group(members.get_group_index(leaver.key))
        )
        await wait_for_more_rounds(study, 1)
        # The leaver also dials the leader that its last entry names, which must therefore be away.
        (leader,) = (site for site in study.sites if site.key == leaver.peer.history.state.next_leader)
        leader.stop_process(loses_power=False)
        restart_site(study, leaver)
        await wait_until(study, lambda: leaver.peer and get_peer_state(leaver.peer) == "removed", "`removed`")

    assert_scenario_passes(run_scenario, 5, outbound_only_indices=(1, 3), max_group_size=2, seed=2)


def test_call_whose_reply_is_lost_fails_while_other_calls_succeed():
    async def run_scenario(study):
        caller, callee = study.sites[:2]
        await wait_for_more_rounds(study, 1)
        router, dropped_replies = callee.peer.router, []
        send_reply = router.send_reply

        def drop_first_report(link, destination, kind, call_id, body, *arguments, **options):
            if isinstance(body, VoterReport) and not dropped_replies:
                dropped_replies.append(body)
            else:
                send_reply(link, destination, kind, call_id, body, *arguments, **options)

        async def send_calls():
            rpc = caller.peer.rpc
            lost_call = asyncio.ensure_future(rpc.call(callee.key, RoundReportRequest(), VoterReport))
            while not lost_call.done():
                await asyncio.sleep(1)
                await rpc.call(callee.key, RoundReportRequest(), VoterReport)
            return lost_call.exception()

        router.send_reply = drop_first_report
        task = study.loop.start_task(caller.process, send_calls())
        await wait_until(study, task.done, "the failure of the call")
        assert dropped_replies
        assert isinstance(task.result(), RpcError)

    assert_scenario_passes(run_scenario, 3)


def test_round_commits_when_an_original_directory_returns_after_an_all_member_promise():
    """The site that promised refuses ordinary ballots, although it forms a trusted majority with the original."""

    async def run_scenario(study):
        trusted, returning, copied = study.sites
        await wait_for_more_rounds(study, 1)
        for site in (returning, copied):
            site.stop_process(loses_power=False)
        original_disk = returning.disk
        assert study.record_copy()
        for site in (returning, copied):
            # Only a block-level copy takes part in this ballot.
            disk = site.disk.create_snapshot()
            disk.lose_power()
            restart_site(study, site, disk)
        while not trusted.peer.replica.voter.create_report().has_promised_all_member_ballot:
            await wait_for_phase(study, "promised")
        assert study.record_damage(returning)
        restart_site(study, returning, original_disk)
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize(("member_count", "copy_count"), [(2, 0), (4, 0), (3, 1)])
def test_round_is_merged_again_after_the_only_accepted_model_is_destroyed(member_count, copy_count):
    assert_merge_after_destroyed_model(member_count, copy_count, confirms_copies=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy may be a backup from before its vote")
def test_round_with_a_destroyed_model_and_a_copied_disk_needs_no_confirmation():
    assert_merge_after_destroyed_model(3, 1, confirms_copies=False)


def assert_merge_after_destroyed_model(member_count, copy_count, *, confirms_copies):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        leader = await wait_for_phase(study, "proposed")
        paths = isolate_site(study, leader)
        assert await wait_for_phase(study, "voted") is leader
        acceptance, others = (
            leader.peer.replica.voter.create_report().acceptance,
            [s for s in study.sites if s is not leader],
        )
        assert not any(site.peer.replica.voter.create_report().acceptance for site in others)
        # With four members, the three promises are one more than intersects every majority.
        running_sites, acceptance_round = [leader, *others[:2]], study.checker.state.round + 1
        assert study.record_damage(leader)
        for site in study.sites:
            site.stop_process(loses_power=False)
            for name in [name for name in site.disk.files if name.startswith("partial/")]:
                site.disk.remove_file(name)
            site.disk.remove_file(get_model_name(acceptance.model_hash))
        for site in others[:copy_count]:
            site.disk = site.disk.copy_files()
        study.fabric.unblock_paths(paths)
        for site in running_sites:
            study.start_site(site)
        for site in others[:copy_count] if confirms_copies else ():
            await asyncio.sleep(30)
            assert study.checker.state.round == acceptance_round - 1
            await study.loop.start_task(site.process, confirm_disk(site.peer))
        await wait_for_more_rounds(study, 2)
        assert acceptance.model_hash not in {entry.model_hash for entry in study.checker.entries.values()}

    assert_scenario_passes(run_scenario, member_count)


def test_peer_starts_with_a_stored_blob_that_is_damaged_into_text():
    async def run_scenario(study):
        site = study.sites[0]
        await wait_for_more_rounds(study, 2)
        site.stop_process(loses_power=True)
        with contextlib.closing(sqlite3.connect(":memory:", isolation_level=None)) as connection:
            connection.deserialize(site.disk.database)
            connection.execute("UPDATE named_values SET content = CAST(content AS TEXT)")
            with pytest.raises(sqlite3.OperationalError, match="decode"):
                connection.execute("SELECT content FROM named_values").fetchall()
            site.disk.database = site.disk.synced_database = connection.serialize()
        assert study.record_damage(site)
        study.start_site(site)
        await wait_for_more_rounds(study, 1)
        await wait_for_full_round(study)

    assert_scenario_passes(run_scenario, 3)


def test_update_of_a_group_whose_only_disk_is_full_does_not_stall_the_round():
    async def run_scenario(study):
        site, members = study.sites[1], study.checker.state.members
        assert members.get_group(members.get_group_index(site.key)) == (site.key,)
        await wait_for_more_rounds(study, 2)
        number = study.checker.state.round + 1
        submissions = study.checker.submissions.values()
        await wait_until(study, lambda: any(item[:2] == (site.key, number) for item in submissions), "its update")
        site.disk.capacity_bytes = 0
        await wait_for_more_rounds(study, 3, timeout_seconds=20)
        assert [index for index, _ in get_latest_entry(study).excluded] == [1]

    assert_scenario_passes(run_scenario, 3, max_group_size=2)


@pytest.mark.parametrize("is_quota", [False, True])
def test_member_whose_database_is_full_is_recorded_as_disk_full(is_quota):
    async def run_scenario(study):
        site = study.sites[0]
        await wait_for_more_rounds(study, 1)
        await wait_for_phase(study, "chosen")
        site.disk.capacity_bytes, site.disk.is_capacity_a_quota = 0, is_quota
        await wait_for_more_rounds(study, 1)
        for _ in range(5):
            await wait_for_more_rounds(study, 1)
            assert site.peer.history.state.round == 1
            assert get_latest_entry(study).excluded == ((0, ExclusionReason.DISK_FULL),)

    assert_scenario_passes(run_scenario, 3)


def test_silently_corrupted_old_model_is_repaired_after_a_read():
    async def run_scenario(study):
        site, model_hash = study.sites[0], study.genesis.model_hash
        await wait_for_more_rounds(study, 3)
        inode = site.disk.files[get_model_name(model_hash)]
        inode.data = inode.data[:-1] + bytes([inode.data[-1] ^ 1])
        inode.synced = inode.data, inode.size
        assert not holds_model(site.disk, model_hash)

        async def read_model():
            with pytest.raises((CorruptModelError, RequestError)):
                await download_model(site, site.peer, study.checker, 0)

        await study.loop.start_task(site.process, read_model())
        await wait_until(study, lambda: holds_model(site.disk, model_hash), "the repair")

    assert_scenario_passes(run_scenario, 3)
