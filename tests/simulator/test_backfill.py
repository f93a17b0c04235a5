"""The backfill ends on any disk that can hold the retained models, and bounds the holders' open files."""

from swarmledger.archive.model_index import ModelIndex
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
