"""The backfill ends on any disk that can hold the retained models, and bounds the holders' open files."""

import asyncio

from simulator.operators import apply_change
from swarmledger.archive.model_index import ModelIndex
from swarmledger.ledger.governance import SetLifecycle
from swarmledger.transfer.scheduler import TransferScheduler
from swarmledger.tuning import FREE_SPACE_MARGIN_BYTES
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_model_copies import replace_disk


def test_backfill_of_many_models_bounds_the_open_files_of_a_holder(monkeypatch):
    open_counts, add_open_model = [], ModelIndex._add_open_model

    def count_open_models(index, model):
        add_open_model(index, model)
        open_counts.append(len(index._open_models))

    monkeypatch.setattr(ModelIndex, "_add_open_model", count_open_models)

    async def run_scenario(study):
        await wait_for_more_rounds(study, 90, 600)
        replace_disk(study, site := study.sites[0])
        await wait_until(study, lambda: site.peer and len(site.peer.store.held) > 90, "the backfill")
        assert max(open_counts) <= 50

    assert_scenario_passes(run_scenario, 2, close_early=True)


def test_backfill_ends_on_a_disk_with_room_for_the_models_and_one_round():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 5)
        await apply_change(study, SetLifecycle("pause"))
        await asyncio.sleep(5)
        site = study.sites[0]
        capacity_bytes = site.disk.get_used_bytes() + 2 * site.peer.layout.file_size + FREE_SPACE_MARGIN_BYTES
        replace_disk(study, site)
        site.disk.capacity_bytes = capacity_bytes
        await wait_until(
            study, lambda: site.peer and site.peer.history.state.round and not site.peer.store.missing, "all"
        )

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000, retention={"keep_last": 3})


def test_download_of_a_model_that_is_pruned_meanwhile_ends():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 5)
        # While rounds use the link, the scheduler issues no request of the backfill, and none counts as stalled.
        TransferScheduler.is_backfill_suspended = property(lambda _: True, lambda *_: None)
        replace_disk(study, site := study.sites[0])
        old_names = {value.hex() for value in study.checker.history.retained.model_hashes.values()}
        await wait_until(study, lambda: len(old_names.intersection(site.disk.list_files("partial"))) > 1, "a backfill")
        await wait_for_more_rounds(study, 7)
        assert old_names.isdisjoint(site.disk.list_files("partial"))

    assert_scenario_passes(run_scenario, 3, retention={"keep_last": 4})
