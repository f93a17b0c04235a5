"""A secure round waits for disks that need much longer for the masked sums than the network does."""

import asyncio

import pytest

from simulator.disk import SimulatedFile
from simulator.runtime import SimulatedRuntime
from swarmledger.round.secure.backup import MaskedSumBackup
from swarmledger.storage import masked_sums
from swarmledger.storage.masked_sums import MaskedSumWriter
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_more_rounds,
    wait_until,
    withhold_merged_chunks,
)


def test_secure_round_waits_for_disks_that_save_the_masked_sums_slowly(monkeypatch):
    """Each disk writes one chunk per second. The model has 80 chunks."""
    write_chunks = MaskedSumBackup._write_chunks

    async def write_slowly(backup, writer, chunks, indices):
        for index in indices:
            await asyncio.sleep(1)
            if not await write_chunks(backup, writer, chunks, [index]):
                return False
        return True

    async def run_scenario(study):
        await wait_for_more_rounds(study, 1, timeout_seconds=150)
        assert len(get_latest_entry(study).updates) == 3

    monkeypatch.setattr(MaskedSumBackup, "_write_chunks", write_slowly)
    assert_scenario_passes(run_scenario, 3, parameter_count=20_000, secure_aggregation=True)


def test_secure_round_waits_for_disks_whose_writeback_of_the_masked_sums_is_slow(monkeypatch):
    """The page cache takes the file at once, and the disk writes 512 bytes of it per second."""
    run_blocking, finish_writeback = SimulatedRuntime.run_blocking, SimulatedFile.finish_writeback
    written_offsets = {}

    def record_writeback(file, offset, byte_count):
        finish_writeback(file, offset, byte_count)
        if file in written_offsets:
            written_offsets[file] = offset + byte_count

    async def run_and_wait(runtime, function):
        if not isinstance(writer := getattr(function, "__self__", None), MaskedSumWriter):
            return await run_blocking(runtime, function)
        offset = written_offsets.setdefault(writer.file, 0)
        if function == writer.finish_file:
            await asyncio.sleep((writer.file.get_size() - offset) / 512)
        await run_blocking(runtime, function)
        await asyncio.sleep((written_offsets[writer.file] - offset) / 512)

    async def run_scenario(study):
        await wait_for_more_rounds(study, 1, timeout_seconds=200)
        assert len(get_latest_entry(study).updates) == 3

    monkeypatch.setattr(masked_sums, "WRITEBACK_WINDOW_BYTES", 1024, raising=False)
    monkeypatch.setattr(SimulatedFile, "finish_writeback", record_writeback)
    monkeypatch.setattr(SimulatedRuntime, "run_blocking", run_and_wait)
    assert_scenario_passes(run_scenario, 3, parameter_count=20_000, secure_aggregation=True)


def delay_saves(monkeypatch, sites):
    """Make the disks of `sites` write a chunk every 10 s. Each holds about 48 of the model's 80 chunks."""
    write_chunks, slow_disks = MaskedSumBackup._write_chunks, [site.disk for site in sites]

    async def write_slowly(backup, writer, chunks, indices):
        for index in indices:
            await asyncio.sleep(10 if writer.file._disk in slow_disks else 0)
            if not await write_chunks(backup, writer, chunks, [index]):
                return False
        return True

    monkeypatch.setattr(MaskedSumBackup, "_write_chunks", write_slowly)


@pytest.mark.parametrize(("member_count", "slow_count"), [(3, 1), (5, 1), (5, 2)])
def test_secure_round_does_without_a_minority_of_slow_disks(monkeypatch, member_count, slow_count):
    async def run_scenario(study):
        delay_saves(monkeypatch, study.sites[-slow_count:])
        await wait_for_more_rounds(study, 1, timeout_seconds=30)
        assert len(get_latest_entry(study).updates) == member_count

    assert_scenario_passes(run_scenario, member_count, parameter_count=20_000, secure_aggregation=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no plan replaces the holders of a masked sum")
def test_secure_round_does_without_the_slow_disks_of_all_holders_of_one_sum(monkeypatch):
    async def run_scenario(study):
        delay_saves(monkeypatch, study.sites[1::2])
        await wait_for_more_rounds(study, 1, timeout_seconds=40)

    assert_scenario_passes(run_scenario, 7, parameter_count=20_000, secure_aggregation=True)


def test_list_that_was_decided_without_two_slow_disks_survives_a_power_loss_of_all_members(monkeypatch):
    async def run_scenario(study):
        delay_saves(monkeypatch, study.sites[-2:])
        for site in study.sites:
            await wait_until(study, lambda site=site: site.peer, "the start")
            withhold_merged_chunks(site)
        await wait_until(study, lambda: study.checker.state.masked_list, "the decision")
        for site in study.sites:
            site.stop_process(loses_power=True)
        for site in study.sites:
            study.start_site(site)
        await wait_for_more_rounds(study, 1, timeout_seconds=60)
        assert get_latest_entry(study).round == 1 and len(get_latest_entry(study).updates) == 5

    assert_scenario_passes(run_scenario, 5, parameter_count=20_000, secure_aggregation=True)
