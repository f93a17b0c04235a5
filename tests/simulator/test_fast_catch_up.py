"""A catch-up ends within three rounds, also if they are shorter than its waits for a holder."""

import asyncio

import pytest

from swarmledger.archive.model_server import ModelServer
from swarmledger.transport.rpc import RpcError
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until


async def assert_catches_up(study, site):
    await wait_until(study, lambda: site.peer and site.peer.replica.quorum.is_recovered, "the missed entries")
    first_round = study.checker.state.round
    await wait_until(study, lambda: site.peer.store.newest_round >= first_round, "a recent model", 20)
    assert study.checker.state.round - first_round <= 3


@pytest.mark.parametrize("is_neighbor_offline", [False, True], ids=["outbound_only", "offline"])
def test_member_without_a_linked_neighbor_catches_up(is_neighbor_offline):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        neighbor, site = study.sites[0], study.sites[4]
        assert set(study.checker.state.members.get_group(0)) == {neighbor.key, site.key}
        site.stop_process(loses_power=False)
        if is_neighbor_offline:
            neighbor.stop_process(loses_power=False)
        await asyncio.sleep(8)
        study.start_site(site)
        await assert_catches_up(study, site)

    outbound_only_indices = () if is_neighbor_offline else (0, 4)
    assert_scenario_passes(
        run_scenario, 5, outbound_only_indices=outbound_only_indices, max_group_size=4, round_interval_seconds=0.2
    )


def test_refusals_of_pruned_models_do_not_delay_the_newest_one():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        (site := study.sites[0]).stop_process(loses_power=False)
        await asyncio.sleep(8)
        open_model, last_refused_round = ModelServer._open_model, study.checker.state.round + 8

        async def refuse_early_models(server, model_hash):
            if model_hash in study.checker.history.model_hashes[: last_refused_round + 1]:
                raise RpcError("the model is not held")
            return await open_model(server, model_hash)

        ModelServer._open_model = refuse_early_models
        study.start_site(site)
        await wait_until(study, lambda: site.peer and site.peer.store.newest_round > last_refused_round, "a model")
        assert site.peer.store.newest_round == last_refused_round + 1

    assert_scenario_passes(run_scenario, 5, round_interval_seconds=0.3, retention={"keep_last": 1})
