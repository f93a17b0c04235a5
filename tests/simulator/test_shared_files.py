"""Shared files reach every member, and nothing relies on one before a majority stores it."""

import asyncio
import hashlib
import random

import msgspec
import pytest

from simulator import operators
from swarmledger.api.warnings import scores
from swarmledger.archive import file_replication
from swarmledger.archive.maintenance import DiskMaintenance
from swarmledger.ledger.governance import AddMember, RemoveMember, SetSettings
from swarmledger.ledger.shared_files import FileId
from swarmledger.peer.approvals import propose_change, withdraw_approval
from swarmledger.peer.file_copies import wait_for_copies
from swarmledger.protocol.requests import FileChunkRequest, FileManifestRequest
from swarmledger.storage.shared_files import get_file_name, store_content
from swarmledger.transport.rpc import RpcError
from tests.simulator.scenarios import assert_scenario_passes, wait_for_full_round, wait_for_more_rounds, wait_until
from tests.simulator.test_catch_up import intercept_requests
from tests.simulator.test_model_handover import replace_disk, run_check, start_join

CONTENT = random.Random(0).randbytes(1_000_001)
FILE_ID = FileId(hashlib.sha256(CONTENT).digest(), len(CONTENT))
CODE = {"command": ["python"], "archive_hash": FILE_ID.content_hash.hex(), "archive_bytes": len(CONTENT)}
CHANGE = SetSettings({"code": CODE})


def holds_file(site):
    is_held = site.peer is not None and FILE_ID in site.peer.data.files.store.manifests
    assert not is_held or site.disk.open_file(get_file_name(FILE_ID)).read(0, 2 * len(CONTENT)) == CONTENT
    return is_held


async def apply_change(study, change):
    """Every member approves it."""
    study.is_healed = True
    await asyncio.wait_for(operators.apply_change(study, change), 200)


async def upload_file(study, site):
    async def iterate_blocks():
        yield CONTENT

    await study.loop.start_task(site.process, site.peer.data.files.store.store_upload(FILE_ID, iterate_blocks()))


async def propose_file(study, site):
    await upload_file(study, site)
    return (await study.loop.start_task(site.process, propose_change(site.peer, CHANGE)))["proposal_id"]


def block_downloads(study, sites):
    """Return the list whose sites get no chunks of a file."""
    blocked_sites = list(sites)

    async def refuse_chunks(_, request):
        if isinstance(request, FileChunkRequest) and study.get_current_site() in blocked_sites:
            raise RpcError("the link failed")

    for site in sites:
        intercept_requests(study, site, refuse_chunks)
    return blocked_sites


@pytest.mark.parametrize(
    ("site_count", "settings"), [(3, {}), (4, {"secure_aggregation": True}), (9, {"max_group_size": 3})]
)
def test_acknowledged_file_survives_a_power_loss_and_the_disk_of_its_source(site_count, settings):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        source = study.sites[-1]
        await propose_file(study, source)
        assert await study.loop.start_task(source.process, wait_for_copies(source.peer, FILE_ID, 60)) > site_count // 2
        for site in study.sites:
            site.stop_process(loses_power=True)
        assert (
            sum(FILE_ID.content_hash.hex() in site.disk.list_files("files") for site in study.sites) > site_count // 2
        )
        source.disk.remove_file(get_file_name(FILE_ID))
        for site in study.sites:
            study.start_site(site)
        await wait_until(study, lambda: all(map(holds_file, study.sites)), "a copy at every site")
        await apply_change(study, CHANGE)
        await wait_for_full_round(study)

    assert_scenario_passes(run_scenario, site_count, **settings)


def test_approved_code_waits_for_a_majority_of_copies():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        source, blocked_sites = study.sites[0], block_downloads(study, study.sites[1:])
        await upload_file(study, source)
        application = asyncio.ensure_future(apply_change(study, CHANGE))
        await wait_for_more_rounds(study, 4)
        assert study.checker.state.settings.code is None
        assert await study.loop.start_task(source.process, wait_for_copies(source.peer, FILE_ID, 1)) == 1
        blocked_sites.pop()
        await asyncio.wait_for(application, 60)

    assert_scenario_passes(run_scenario, 3)


def test_first_merge_waits_for_a_majority_of_copies():
    async def run_scenario(study):
        blocked_sites = block_downloads(study, study.sites)
        store_content(study.sites[0].disk, CONTENT)
        await asyncio.sleep(30)
        assert study.checker.state.model_hash == study.genesis.model_hash
        blocked_sites.pop()
        await wait_until(study, lambda: study.checker.state.model_hash != study.genesis.model_hash, "a merge", 120)

    assert_scenario_passes(run_scenario, 3, code=CODE)


def test_removal_and_new_disk_wait_for_a_majority_of_copies():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        leaver, replaced, _, _, _ = study.sites
        blocked_sites = block_downloads(study, study.sites[3:])
        await upload_file(study, leaver)
        await apply_change(study, CHANGE)
        removal = asyncio.ensure_future(apply_change(study, RemoveMember(leaver.name, leaver.key)))
        await wait_for_more_rounds(study, 4)
        blocked_replacement = block_downloads(study, [replaced])
        replace_disk(study, replaced)
        await wait_for_more_rounds(study, 5)
        assert not removal.done() and not replaced.peer.replica.voter.is_trusted
        blocked_sites.pop()
        blocked_replacement.pop()
        await asyncio.wait_for(removal, 60)
        await wait_until(study, lambda: replaced.peer.replica.voter.is_trusted, "the new disk's vote")

    assert_scenario_passes(run_scenario, 5)


def test_only_members_and_approved_joiners_read_a_file():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        holder, *_, leaver, joiner = study.sites
        await apply_change(study, RemoveMember(leaver.name, leaver.key))
        await upload_file(study, holder)
        await apply_change(study, CHANGE)
        study.start_site(joiner)
        await wait_for_more_rounds(study, 2)
        for site in (leaver, joiner):
            for request in (FileManifestRequest(FILE_ID), FileChunkRequest(FILE_ID, [0], False)):
                with pytest.raises(RpcError, match="not permitted"):
                    await holder.peer.rpc._delegate.handle_request(site.key, msgspec.msgpack.encode(request))
        await start_join(study, joiner, AddMember(joiner.member))
        await wait_until(study, lambda: holds_file(joiner), "the joiner's copy")
        assert not holds_file(leaver)

    assert_scenario_passes(run_scenario, 4, 1)


def test_download_continues_after_a_restart():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        source, _, receiver = study.sites
        requested_indices, max_index = set(), 3

        async def limit_chunks(_, request):
            if isinstance(request, FileChunkRequest):
                if min(request.indices) > max_index:
                    await asyncio.Event().wait()
                requested_indices.update(request.indices)

        intercept_requests(study, receiver, limit_chunks)
        receiver.peer.data.files._downloader._scheduler._get_batch_size = lambda *_: 2
        await propose_file(study, source)
        await asyncio.sleep(3)
        stored_indices, requested_indices, max_index = requested_indices, set(), len(CONTENT)
        receiver.stop_process(loses_power=False)
        study.start_site(receiver)
        await wait_until(study, lambda: holds_file(receiver), "the copy")
        assert stored_indices and requested_indices and stored_indices.isdisjoint(requested_indices)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("is_applied", [False, True])
def test_only_the_file_of_a_withdrawn_proposal_is_pruned(is_applied):
    async def run_scenario(study):
        file_replication.PRUNING_INTERVAL_SECONDS = 10.0
        await wait_for_more_rounds(study, 2)
        source = study.sites[0]
        proposal_id = await propose_file(study, source)
        await wait_until(study, lambda: all(map(holds_file, study.sites)), "a copy at every site")
        if is_applied:
            await apply_change(study, CHANGE)
            await apply_change(study, SetSettings({"code": None}))
        else:
            await study.loop.start_task(source.process, withdraw_approval(source.peer, proposal_id))
        await asyncio.sleep(40)
        assert [len(site.disk.list_files("files")) for site in study.sites] == [is_applied] * 3

    assert_scenario_passes(run_scenario, 3)


def damage_file(site):
    inode = site.disk.files[get_file_name(FILE_ID)]
    inode.data = inode.data[:-1] + bytes([inode.data[-1] ^ 1])
    inode.synced = inode.data, inode.size


async def distribute_file(study):
    await wait_for_more_rounds(study, 2)
    await upload_file(study, study.sites[0])
    await apply_change(study, CHANGE)
    await wait_until(study, lambda: all(map(holds_file, study.sites)), "a copy at every site")


@pytest.fixture
def disable_scrub(monkeypatch):
    monkeypatch.setattr(DiskMaintenance, "_scrub_model", lambda maintenance: asyncio.sleep(0))


@pytest.mark.parametrize("operation", ["check", "new_disk", "removal"])
def test_damaged_copy_permits_no_erasure(operation, disable_scrub, monkeypatch):
    monkeypatch.setattr(scores, "check_score_drop", lambda history: ())

    async def run_scenario(study):
        await distribute_file(study)
        damaged, erased, _ = study.sites
        blocked_sites = block_downloads(study, [damaged, erased])
        damage_file(damaged)
        if operation == "check":
            assert await run_check(study, erased) == ["under_replicated"]
            blocked_sites.clear()
            await asyncio.sleep(30)
            assert await run_check(study, erased) == []
        else:
            if operation == "new_disk":
                replace_disk(study, erased)
                completion = wait_until(study, lambda: erased.peer.replica.voter.is_trusted, "the new disk's vote")
            else:
                completion = apply_change(study, RemoveMember(erased.name, erased.key))
            task = asyncio.ensure_future(completion)
            await asyncio.sleep(30)
            assert not task.done()
            blocked_sites.clear()
            await task
        await wait_until(study, lambda: holds_file(damaged), "the repair")

    assert_scenario_passes(run_scenario, 3)


def test_removal_of_the_only_holder_needs_the_acceptance_of_the_loss(disable_scrub):
    async def run_scenario(study):
        await distribute_file(study)
        holder, *others = study.sites
        holder.stop_process(loses_power=False)
        for site in others:
            damage_file(site)
        removal = asyncio.ensure_future(apply_change(study, change := RemoveMember(holder.name, holder.key)))
        await asyncio.sleep(40)
        assert not removal.done()
        for site in others:
            site.peer.removal_readiness.accept_model_loss(change)
        await removal

    assert_scenario_passes(run_scenario, 3)


def test_scrub_repairs_a_damaged_file():
    async def run_scenario(study):
        await distribute_file(study)
        damage_file(site := study.sites[0])
        files, name = site.disk.files, get_file_name(FILE_ID)
        await wait_until(study, lambda: name in files and files[name].data == CONTENT, "the repair")

    assert_scenario_passes(run_scenario, 3, retention={"keep_last": 1})
