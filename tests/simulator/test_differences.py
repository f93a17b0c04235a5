"""Faults between a vote on a difference and the sync of the full file."""

import asyncio
import contextlib
import errno
import hashlib
import math

import pytest

from simulator.disk import SimulatedFile
from simulator.operators import apply_change
from simulator.runtime import SimulatedRuntime
from simulator.stored_models import holds_model
from simulator.trainer import download_model
from swarmledger.archive.model_store import ModelStore
from swarmledger.archive.writeback import DirtyPageLimit
from swarmledger.ledger.governance import RemoveMember, Revert
from swarmledger.peer.view import get_peer_state
from swarmledger.storage.differences import DifferenceWriter
from swarmledger.storage.models import CorruptModelError, ModelFiles, create_layout, get_difference_name, get_model_name
from swarmledger.storage.ranges import advance_writeback
from swarmledger.transfer.decoding import ChunkDecoder
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_phase,
    wait_until,
)

PARAMETER_COUNT = 2000


@pytest.fixture(autouse=True, params=["cached", "decoded"])
def is_decoded(request, monkeypatch):
    """Until the commit, the full file is in the page cache, or each read decodes the difference."""
    monkeypatch.setattr(DirtyPageLimit, "would_delay_vote", lambda *_: request.param == "decoded")
    return request.param == "decoded"


def run_scenario(scenario, member_count=3, **settings):
    settings = {"compression": "int8", "retention": {"keep_last": 1}} | settings
    assert_scenario_passes(scenario, member_count, parameter_count=PARAMETER_COUNT, **settings)


@pytest.fixture
def writeback(monkeypatch):
    """While `is_suspended`, a full file is written only when the next round's vote needs it as a base."""

    class Writeback:
        is_suspended = True

    find_model = ModelStore.find_incomplete_model
    monkeypatch.setattr(
        ModelStore,
        "find_incomplete_model",
        lambda *arguments: None if Writeback.is_suspended else find_model(*arguments),
    )
    return Writeback


def is_pending(site, model_hash):
    return get_difference_name(model_hash) in site.disk.files and get_model_name(model_hash) not in site.disk.files


def has_only_full_file(site, model_hash):
    return get_difference_name(model_hash) not in site.disk.files and holds_model(site.disk, model_hash)


async def approve_change(study, change):
    study.is_healed = True
    await asyncio.wait_for(apply_change(study, change), 60)


def stop_trainers(study):
    study.restart_trainer = lambda site: None
    for site in study.sites:
        site.trainer_task.cancel()


async def stop_with_pending_model(study):
    """Return the hashes of the last merged model, which every site holds as a difference, and of its base."""
    await wait_for_more_rounds(study, 2)
    await wait_for_full_round(study)
    await wait_for_phase(study, "committed")
    stop_trainers(study)
    base_hash, model_hash = (state.model_hash for state in study.checker.states[-2:])
    await wait_until(study, lambda: all(is_pending(site, model_hash) for site in study.sites), "the differences")
    return model_hash, base_hash


def export_model(study, site, model_hash):
    blocks = []
    with contextlib.suppress(CorruptModelError):
        ModelFiles(site.disk, create_layout(study.genesis)).open_model(model_hash, blocks.append)
    return b"".join(blocks)


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"compression": "int2"},
        {"secure_aggregation": True, "min_updates": 3},
        {"secure_aggregation": True, "min_updates": 3, "compression": "int2"},
    ],
)
def test_majority_exports_the_model_after_a_power_loss_at_the_commit(settings):
    async def lose_power_at_commits(study):
        for _ in range(3):
            await wait_for_full_round(study)
            await wait_for_phase(study, "committed")
            model_hash = study.checker.state.model_hash
            for site in study.sites:
                site.stop_process(loses_power=True)
            contents = [export_model(study, site, model_hash) for site in study.sites]
            assert sum(hashlib.sha256(content).digest() == model_hash for content in contents) >= 3
            assert sum(is_pending(site, model_hash) for site in study.sites) >= 2
            for site in study.sites:
                study.start_site(site)
        stop_trainers(study)
        await wait_until(
            study,
            lambda: all(has_only_full_file(site, study.checker.state.model_hash) for site in study.sites),
            "the full files",
        )

    run_scenario(lose_power_at_commits, 5, **settings)


def test_replies_that_exceed_a_batch_are_decoded_in_parts(monkeypatch):
    lengths = set()
    decode_batch = ChunkDecoder.decode_batch

    def record_length(decoder, batch, *arguments):
        lengths.add(len(batch.indices))
        return decode_batch(decoder, batch, *arguments)

    async def close_round(study):
        await wait_for_full_round(study)
        assert max(lengths) == 2 and study.checker.counters["stored differences"]

    monkeypatch.setattr("swarmledger.transfer.scheduler.TransferScheduler._get_batch_size", lambda *_: 3)
    monkeypatch.setattr("swarmledger.transfer.decoding.get_max_batch_bytes", lambda layout: 2 * layout.chunk_size)
    monkeypatch.setattr(ChunkDecoder, "decode_batch", record_length)
    run_scenario(close_round)


def test_only_member_gathers_its_own_chunks_in_batches(monkeypatch):
    lengths = []
    decode_reply = ChunkDecoder.decode_reply

    def record_length(decoder, batch, *arguments):
        lengths.append(len(batch.indices))
        return decode_reply(decoder, batch, *arguments)

    async def close_round(study):
        await wait_for_full_round(study)
        assert min(lengths) > 1

    monkeypatch.setattr("swarmledger.transfer.scheduler.compute_request_bytes", lambda *_: 1)
    monkeypatch.setattr(ChunkDecoder, "decode_reply", record_length)
    run_scenario(close_round, 1)


def test_lossless_round_writes_only_the_full_file():
    async def count_differences(study):
        await wait_for_full_round(study)
        assert not study.checker.counters["stored differences"]

    run_scenario(count_differences, compression="lossless")


def test_base_outlives_rounds_without_a_merge_until_the_full_file_is_synced(writeback):
    async def delay_writeback(study):
        model_hash, base_hash = await stop_with_pending_model(study)
        await asyncio.sleep(30)
        assert base_hash not in study.checker.history.retained
        assert all(is_pending(site, model_hash) and holds_model(site.disk, base_hash) for site in study.sites)
        writeback.is_suspended = False
        await wait_until(
            study, lambda: all(len(site.disk.list_files("models")) == 1 for site in study.sites), "pruning"
        )
        assert all(has_only_full_file(site, model_hash) for site in study.sites)

    run_scenario(delay_writeback)


def test_reverts_to_the_base_and_back_keep_every_model(writeback):
    async def revert_twice(study):
        await stop_with_pending_model(study)
        for target in study.checker.states[-2:]:
            await approve_change(study, Revert(target.round, target.model_hash, target.manifest_hash))
            assert study.checker.state.model_hash == target.model_hash
        assert study.checker.counters["applied Revert"] == 2
        for site in study.sites:
            site.stop_process(loses_power=True)
        for model_hash in study.checker.history.retained.model_hashes.values():
            assert sum(holds_model(site.disk, model_hash) for site in study.sites) >= 2

    run_scenario(revert_twice, retention={"keep_last": 8})


def test_leaver_is_released_by_differences(writeback):
    async def remove_site(study):
        model_hash, _ = await stop_with_pending_model(study)
        leaver, *others = study.sites
        await approve_change(study, RemoveMember(leaver.name, leaver.key))
        await wait_until(study, lambda: get_peer_state(leaver.peer) == "removed", "the release")
        for site in others:
            site.stop_process(loses_power=True)
        assert all(is_pending(site, model_hash) and holds_model(site.disk, model_hash) for site in others)

    run_scenario(remove_site, 4)


def run_failed_fsync(writeback, monkeypatch):
    async def fail_fsync_once(study):
        model_hash, _ = await stop_with_pending_model(study)
        site = study.sites[0]
        (inode,) = (inode for name, inode in site.disk.files.items() if name.startswith("partial/pending-"))
        sync_file, failures = SimulatedFile.sync, []

        def sync_or_fail(file):
            if file._inode is inode and not failures:
                failures.append(file)
                site.disk.write_error_probability = 1.0
            try:
                sync_file(file)
            finally:
                site.disk.write_error_probability = 0.0

        monkeypatch.setattr(SimulatedFile, "sync", sync_or_fail)
        writeback.is_suspended = False
        await wait_until(study, lambda: has_only_full_file(site, model_hash), "the full file")
        assert failures
        assert site.disk.files[get_model_name(model_hash)] is not inode

    run_scenario(fail_fsync_once)


def test_full_file_is_rebuilt_after_a_failed_fsync(writeback, monkeypatch):
    run_failed_fsync(writeback, monkeypatch)


def test_second_fsync_of_the_same_file_breaks_the_invariant(writeback, monkeypatch):
    install_partial = ModelFiles.install_partial

    def retry_fsync(files, name, content, model_hash):
        with contextlib.suppress(OSError):
            content.file.sync()
        install_partial(files, name, content, model_hash)

    monkeypatch.setattr(ModelFiles, "install_partial", retry_fsync)
    with pytest.raises(AssertionError, match="stored_difference"):
        run_failed_fsync(writeback, monkeypatch)


@pytest.mark.parametrize("failed_offset", [0, 3072])
def test_write_error_that_the_gather_takes_from_a_window_loses_no_page(is_decoded, monkeypatch, failed_offset):
    """The window at `failed_offset` ends only after the last chunk is hashed."""
    finish_writeback, run_blocking, failed_inodes = SimulatedFile.finish_writeback, SimulatedRuntime.run_blocking, []

    def finish_or_fail(file, offset, byte_count):
        if offset == failed_offset and file._inode not in failed_inodes:
            failed_inodes.append(file._inode)
            file._disk.write_error_probability = 1.0
        try:
            finish_writeback(file, offset, byte_count)
        finally:
            file._disk.write_error_probability = 0.0

    async def delay_window(runtime, function):
        if getattr(function, "func", None) is advance_writeback and function.args[1] == failed_offset + 1024:
            await asyncio.sleep(0.2)
        return await run_blocking(runtime, function)

    async def close_rounds(study):
        for _ in range(4):
            await wait_for_full_round(study)
        assert failed_inodes or is_decoded

    monkeypatch.setattr("swarmledger.tuning.WRITEBACK_WINDOW_BYTES", 1024)
    monkeypatch.setattr("swarmledger.archive.model_store.get_writeback_delay", lambda files: 0.0)
    monkeypatch.setattr(SimulatedFile, "finish_writeback", finish_or_fail)
    monkeypatch.setattr(SimulatedRuntime, "run_blocking", delay_window)
    run_scenario(close_rounds)


def test_corrupt_unsynced_file_is_replaced_from_the_difference(writeback):
    async def corrupt_unsynced_files(study):
        model_hash, _ = await stop_with_pending_model(study)
        for site in study.sites:
            (inode,) = (inode for name, inode in site.disk.files.items() if name.startswith("partial/pending-"))
            inode.write_data(1000, b"\x5a" * 10)
        for site in study.sites:
            with contextlib.suppress(CorruptModelError):
                await download_model(site, site.peer, study.checker, study.checker.state.round)
        writeback.is_suspended = False
        await wait_until(study, lambda: all(has_only_full_file(site, model_hash) for site in study.sites), "files", 600)

    run_scenario(corrupt_unsynced_files)


def test_difference_that_is_corrupted_during_the_gather_does_not_stall_the_round(is_decoded, monkeypatch):
    add_chunks = DifferenceWriter.add_chunks

    def add_and_corrupt(writer, chunks):
        offsets = add_chunks(writer, chunks)
        if is_decoded and 1 in offsets:
            writer.file.write(offsets[1] + 20, b"\x5a" * 10)
        return offsets

    async def close_rounds(study):
        for _ in range(2):
            await wait_for_full_round(study)
        assert bool(study.checker.counters["stored differences"]) != is_decoded

    monkeypatch.setattr(DifferenceWriter, "add_chunks", add_and_corrupt)
    run_scenario(close_rounds)


def test_unwritable_difference_falls_back_to_the_full_file(monkeypatch):
    create_writer = DifferenceWriter.__init__

    def refuse_write(offset, data):
        raise OSError(errno.ENOSPC, "No space left on device")

    def create_failing_writer(writer, *arguments):
        create_writer(writer, *arguments)
        writer.file.write = refuse_write

    async def close_rounds(study):
        for _ in range(3):
            await wait_for_full_round(study)
        assert not study.checker.counters["stored differences"]

    monkeypatch.setattr(DifferenceWriter, "__init__", create_failing_writer)
    run_scenario(close_rounds)


def test_full_disks_serve_the_model_from_its_difference_after_a_restart(writeback):
    async def restart_without_space(study):
        model_hash, _ = await stop_with_pending_model(study)
        round_number = study.checker.state.round
        writeback.is_suspended = False
        for site in study.sites:
            site.stop_process(loses_power=True)
            # One released step of the reserve would hold this small model.
            for name in [name for name in site.disk.files if name.startswith(("partial/", "reserve"))]:
                site.disk.remove_file(name)
            site.disk.capacity_bytes = site.disk.get_used_bytes() + 4 * PARAMETER_COUNT - 1
            study.start_site(site)
        await asyncio.sleep(30)
        for site in study.sites:
            assert is_pending(site, model_hash)
            await download_model(site, site.peer, study.checker, round_number)
            site.disk.capacity_bytes = math.inf
        await wait_until(study, lambda: all(has_only_full_file(site, model_hash) for site in study.sites), "rebuilds")

    run_scenario(restart_without_space)


@pytest.mark.parametrize("damaged_file", ["base", "difference"])
@pytest.mark.parametrize("damage", ["header", "data", "truncation", "removal", "read_error"])
def test_damaged_file_is_no_copy_and_the_model_is_fetched_again(writeback, damaged_file, damage):
    async def damage_and_restart(study):
        model_hash, base_hash = await stop_with_pending_model(study)
        site = study.sites[0]
        site.stop_process(loses_power=True)
        assert study.record_damage(site)
        name = get_model_name(base_hash) if damaged_file == "base" else get_difference_name(model_hash)
        inode = site.disk.files[name]
        if damage == "removal":
            site.disk.remove_file(name)
        elif damage == "read_error":
            inode.read_errno = errno.EIO
        elif damage == "truncation":
            inode.data, inode.size = inode.data[:1000], 1000
        else:
            # A rebuild does not read the base's header, so the damage extends into its first chunk.
            inode.write_data(0 if damage == "header" else 1000, b"\x5a" * 500)
        assert hashlib.sha256(export_model(study, site, model_hash)).digest() != model_hash
        study.start_site(site)
        await wait_until(study, lambda: has_only_full_file(site, model_hash), "the repair")
        assert all(is_pending(other, model_hash) for other in study.sites[1:])
        await download_model(site, site.peer, study.checker, get_latest_entry(study).round)

    run_scenario(damage_and_restart)


def test_difference_is_no_copy_while_its_base_is_unreadable(writeback):
    async def fail_base_reads(study):
        model_hash, base_hash = await stop_with_pending_model(study)
        for site in study.sites:
            site.stop_process(loses_power=False)
            site.disk.files[get_model_name(base_hash)].read_errno = errno.EIO
            study.start_site(site)
        await asyncio.sleep(1)
        await wait_until(study, lambda: all(site.peer.store.missing for site in study.sites), "the invalidation")
        for site in study.sites:
            site.disk.files[get_model_name(base_hash)].read_errno = 0
        await wait_until(study, lambda: all(model_hash in site.peer.store.held for site in study.sites), "a copy", 600)
        assert all(holds_model(site.disk, model_hash) for site in study.sites)

    run_scenario(fail_base_reads)
