"""A repeated merge sends patches of the superseded one. The simulator's checker verifies every committed model."""

import pytest

from swarmledger import tuning
from swarmledger.round import patches
from swarmledger.round.patches import Patches
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_until,
)

MEMBER_COUNT = 12
STUDY = {"founder_count": MEMBER_COUNT, "parameter_count": 60_000, "round_interval_seconds": 40.0}


@pytest.fixture
def sizes(monkeypatch):
    """The size of each applied patch, and of the chunk that it gave."""
    pairs, apply_patch = [], patches.apply_patch

    def record_sizes(previous, patch, max_byte_count):
        current = apply_patch(previous, patch, max_byte_count)
        pairs.append((len(patch), len(current)))
        return current

    monkeypatch.setattr(patches, "apply_patch", record_sizes)
    return pairs


async def gather_without_straggler(study, sizes):
    """Return the straggler, once every member holds the merge of the others."""
    await wait_for_full_round(study)
    straggler = next(site for site in study.sites if site.key != study.checker.state.next_leader)
    straggler.trainer_task.cancel()

    def is_gathered():
        sessions = [site.peer.data.session for site in study.sites]
        return all(item.round_number > study.checker.state.round and item.gather.merge_result for item in sessions)

    await wait_until(study, is_gathered, "the predicted merge")
    sizes.clear()
    return straggler


async def merge_late_update(study, straggler):
    study.restart_trainer(straggler)
    await wait_for_more_rounds(study, 1)
    assert len(get_latest_entry(study).updates) == MEMBER_COUNT
    await wait_until(
        study, lambda: all(site.peer.store.newest_round == study.checker.state.round for site in study.sites), "models"
    )


@pytest.mark.parametrize("compression", ["int8", "int4", "int2"])
def test_late_update_is_sent_as_patches(sizes, compression):
    async def run_scenario(study):
        await merge_late_update(study, await gather_without_straggler(study, sizes))
        chunk_count = study.sites[0].peer.layout.chunk_count
        assert len(sizes) >= 0.9 * (MEMBER_COUNT - 1) * chunk_count
        patch_bytes, chunk_bytes = map(sum, zip(*sizes, strict=True))
        assert patch_bytes < 0.9 * chunk_bytes
        differences = [
            site.peer.data._services.differences._by_round[study.checker.state.round] for site in study.sites
        ]
        assert not any(difference.patches for difference in differences)

    assert_scenario_passes(run_scenario, compression=compression, **STUDY)


def test_wrong_patch_is_replaced_by_the_chunk(sizes, monkeypatch):
    async def run_scenario(study):
        straggler = await gather_without_straggler(study, sizes)
        encode_patch = patches.encode_patch
        monkeypatch.setattr(patches, "encode_patch", lambda previous, current: encode_patch(previous[:-1], current))
        await merge_late_update(study, straggler)
        assert sizes
        assert not get_latest_entry(study).faulty_members

    assert_scenario_passes(run_scenario, compression="int8", **STUDY)


def test_site_without_space_for_two_merges_asks_for_chunks(sizes, monkeypatch):
    async def run_scenario(study):
        straggler = await gather_without_straggler(study, sizes)
        full_site, patched_sites, apply_patches = study.sites[-1], set(), Patches.apply_patches
        full_site.peer.store.files.get_free_bytes = lambda: tuning.FREE_SPACE_MARGIN_BYTES

        def record_site(*arguments):
            patched_sites.add(study.get_current_site())
            return apply_patches(*arguments)

        monkeypatch.setattr(Patches, "apply_patches", record_site)
        await merge_late_update(study, straggler)
        assert patched_sites == set(study.sites) - {full_site}

    assert_scenario_passes(run_scenario, compression="int8", **STUDY)
