"""A first secure round has 16-bit codes if all sites submit at once."""

import pytest

from simulator.faults import FaultInjector
from simulator.schedule import Fault
from swarmledger.ledger.entry import find_masked_list
from swarmledger.masking import ring
from swarmledger.merge.ring.scale import decode_scale
from swarmledger.round.secure import site_masks
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until


@pytest.mark.parametrize("phase", [None, "sealed", "proposed", "chosen"])
@pytest.mark.parametrize("stores_masks", [False, True])
def test_first_round_with_narrow_codes_is_merged(monkeypatch, phase, stores_masks):
    """The sites announce unfinished updates for too short a time here, so the leader assumes that all have."""
    select_scale = ring.RoundRing.select_scale

    def select_narrow_scale(self, data, updates, *, is_final, pending_counts):
        pending_counts = dict.fromkeys(self._members.keys, max(update.sample_count for update in updates))
        return select_scale(self, data, updates, is_final=is_final, pending_counts=pending_counts)

    async def run_scenario(study):
        if phase:
            await FaultInjector(study, Fault("kill", 0.0, phase, 5, 0)).run_fault()
        await wait_until(study, lambda: study.checker.counters["secure merges"], "a merge")
        entry = next(entry for entry in study.checker.entries.values() if entry.updates)
        assert decode_scale(find_masked_list(entry.decisions).scale).code_bits == 16
        await wait_for_more_rounds(study, 2)

    monkeypatch.setattr(ring, "MIN_NARROW_START_BYTES", 0)
    monkeypatch.setattr(site_masks, "_MAX_UNSTORED_MASK_COUNT", 0 if stores_masks else 8)
    monkeypatch.setattr(ring.RoundRing, "select_scale", select_narrow_scale)
    assert_scenario_passes(run_scenario, 5, parameter_count=2000, secure_aggregation=True)
