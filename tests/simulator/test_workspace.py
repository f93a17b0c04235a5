"""The buffers that a peer prepares while its site trains."""

import asyncio
import gc
import weakref

import pytest

from simulator.disk import SimulatedDisk
from swarmledger.archive import maintenance
from swarmledger.archive.model_store import ModelStore
from swarmledger.round.workspace import Workspace
from swarmledger.storage.models import ModelFiles
from swarmledger.storage.reserve import RESERVE_BYTES
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds

PARAMETER_COUNT = 150_000


def limit_disks(study, model_count):
    for site in study.sites:
        site.disk.capacity_bytes = RESERVE_BYTES + len(site.disk.database) + model_count * 4 * PARAMETER_COUNT


def run_int8_scenario(scenario, monkeypatch):
    """The margin exceeds this model."""
    monkeypatch.setattr(maintenance, "FREE_SPACE_MARGIN_BYTES", 0)
    assert_scenario_passes(scenario, 3, parameter_count=PARAMETER_COUNT, compression="int8", retention={"keep_last": 1})


def test_owner_prepares_for_its_inputs_although_the_leader_has_not_seen_its_base_model(monkeypatch):
    verify_file = ModelStore._verify_file
    prepare_round = Workspace.prepare_round
    verification_delays = [0, 0, 1.5]
    input_sizes = []

    async def verify_with_delay(store, model_hash):
        await asyncio.sleep(verification_delays.pop() if verification_delays else 0)
        return await verify_file(store, model_hash)

    def record_sizes(workspace, sizes, capacity_bytes):
        input_sizes.append(sizes.input_bytes)
        return prepare_round(workspace, sizes, capacity_bytes)

    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        first_sizes = input_sizes[:3]
        assert 0 < max(first_sizes) < 1.2 * min(first_sizes)

    monkeypatch.setattr(ModelStore, "_verify_file", verify_with_delay)
    monkeypatch.setattr(Workspace, "prepare_round", record_sizes)
    assert_scenario_passes(run_scenario, 3, parameter_count=12_000, round_interval_seconds=20.0)


@pytest.fixture
def count_unlinked_bytes(monkeypatch):
    """As on a real disk, an unlinked difference keeps its space, a third of a model, while it is open."""
    install_difference, get_used_bytes = ModelFiles.install_difference, SimulatedDisk.get_used_bytes
    difference_files = weakref.WeakSet()

    def install_and_record(files, writer, model_hash):
        install_difference(files, writer, model_hash)
        difference_files.add(writer.file)

    def count_bytes(disk):
        linked_ids = set(map(id, disk.files.values()))
        unlinked = [file for file in difference_files if file._disk is disk and id(file._inode) not in linked_ids]
        return sum(file.get_size() for file in unlinked)

    monkeypatch.setattr(ModelFiles, "install_difference", install_and_record)
    monkeypatch.setattr(SimulatedDisk, "get_used_bytes", lambda disk: get_used_bytes(disk) + count_bytes(disk))
    return count_bytes


@pytest.mark.usefixtures("count_unlinked_bytes")
@pytest.mark.parametrize(("model_count", "may_be_full"), [(2.6, True), (4.05, False)])
def test_rounds_take_the_space_of_earlier_differences(monkeypatch, model_count, may_be_full):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        limit_disks(study, model_count)
        for _ in range(6):
            await asyncio.sleep(1)
            assert may_be_full or all(site.peer.maintenance.can_store_model for site in study.sites)
            await asyncio.sleep(2)
            # The simulator's jobs keep their results in reference cycles.
            gc.collect()
            await wait_for_more_rounds(study, 1)

    run_int8_scenario(run_scenario, monkeypatch)


def test_disk_that_fills_during_a_round_frees_the_earlier_differences(monkeypatch, count_unlinked_bytes):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        await asyncio.sleep(1)
        study.sites[0].peer.maintenance.record_full_disk()
        await asyncio.sleep(2)
        gc.collect()
        assert [count_unlinked_bytes(site.disk) > 0 for site in study.sites] == [False, True, True]

    run_int8_scenario(run_scenario, monkeypatch)


def test_rounds_resume_once_a_full_disk_has_space_for_the_model_but_not_for_its_difference(monkeypatch):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        await asyncio.sleep(1)
        limit_disks(study, model_count=1.9)
        for site in study.sites:
            site.stop_process(loses_power=False)
            for name in site.disk.list_files("partial"):
                site.disk.remove_file(f"partial/{name}")
            study.start_site(site)
        await asyncio.sleep(30)
        assert study.checker.state.round == 1
        limit_disks(study, model_count=2.2)
        await wait_for_more_rounds(study, 2)

    run_int8_scenario(run_scenario, monkeypatch)


def test_secure_owner_prepares_for_merged_chunks_of_half_the_masked_size(monkeypatch):
    """That space stays allocated for three rounds."""
    prepare_round, prepared_sizes = Workspace.prepare_round, []

    def record_sizes(workspace, sizes, capacity_bytes):
        prepared_sizes.append(sizes.difference_bytes)
        return prepare_round(workspace, sizes, capacity_bytes)

    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        assert PARAMETER_COUNT <= sum(prepared_sizes[:3]) < 1.3 * PARAMETER_COUNT

    monkeypatch.setattr(Workspace, "prepare_round", record_sizes)
    assert_scenario_passes(run_scenario, 3, parameter_count=PARAMETER_COUNT, secure_aggregation=True)
