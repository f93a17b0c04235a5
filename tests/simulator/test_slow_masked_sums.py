"""A secure round waits for disks that need much longer for the masked sums than the network does."""

import asyncio

import pytest

from simulator.disk import SimulatedFile
from simulator.runtime import SimulatedRuntime
from swarmledger.round.secure.backup import MaskedSumBackup
from swarmledger.storage import masked_sums
from swarmledger.storage.masked_sums import MaskedSumWriter
from tests.simulator.scenarios import assert_scenario_passes, get_latest_entry, wait_for_more_rounds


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no plan replaces a holder whose disk makes progress")
def test_secure_round_does_without_the_only_slow_disk(monkeypatch):
    """One of five disks writes a chunk every 10 s, and holds about 48 of the model's 80 chunks."""
    write_chunks, slow_disks = MaskedSumBackup._write_chunks, []

    async def write_slowly(backup, writer, chunks, indices):
        for index in indices:
            await asyncio.sleep(10 if writer.file._disk in slow_disks else 0)
            if not await write_chunks(backup, writer, chunks, [index]):
                return False
        return True

    async def run_scenario(study):
        slow_disks.append(study.sites[-1].disk)
        await wait_for_more_rounds(study, 1, timeout_seconds=150)
        assert len(get_latest_entry(study).updates) == 5

    monkeypatch.setattr(MaskedSumBackup, "_write_chunks", write_slowly)
    assert_scenario_passes(run_scenario, 5, parameter_count=20_000, secure_aggregation=True)
