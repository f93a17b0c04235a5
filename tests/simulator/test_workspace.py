"""The buffers that a peer prepares while its site trains."""

import asyncio

from swarmledger.archive.model_store import ModelStore
from swarmledger.round.workspace import Workspace
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds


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
