"""A secure round whose chunks are in files keeps few of them. The simulator compares every merge with the reference."""

import asyncio
import collections

import pytest

from simulator.compute_faults import inject_compute_fault, is_fault_pending
from swarmledger import tuning
from swarmledger.round.secure.update import MaskedUpdate
from tests.simulator.scenarios import assert_scenario_passes, wait_for_full_round, wait_for_more_rounds, wait_until


async def restart_as_large_study(study):
    tuning.SCRATCH_MEMORY_BYTES = tuning.LARGE_MODEL_BYTES = 1
    for site in study.sites:
        site.stop_process(loses_power=False)
        study.start_site(site)
    for _ in range(2):
        await wait_for_full_round(study)


def count_masked_chunks():
    counts, store_payloads = collections.Counter(), MaskedUpdate.store_payloads

    def count_payloads(masked, payloads):
        counts.update((masked, index) for index in payloads)
        store_payloads(masked, payloads)

    MaskedUpdate.store_payloads = count_payloads
    return counts


def list_held_chunks(site):
    """Return the number of chunks that `site` holds of each listed update, its own included."""
    aggregation = site.peer.data.session._aggregation
    listed_sites = aggregation._reducer.listed_sites if aggregation._reducer else ()
    return [aggregation._round.inputs.get_chunks(object_id).chunk_count for object_id in listed_sites]


def withhold_masked_sums(session):
    """A member that has copied these sums would replace their owner without further masked chunks."""
    serve_chunks = session.serve_chunks

    async def serve_only_update(recipient, request, timeout_seconds):
        reply = await serve_chunks(recipient, request, timeout_seconds)
        if not session.own_update.has_object_id(request.object_id):
            await asyncio.sleep(3600)
        return reply

    session.serve_chunks = serve_only_update


def test_sent_and_added_chunks_and_the_inputs_of_a_decided_list_are_freed():
    async def run_scenario(study):
        await restart_as_large_study(study)
        counts, site, next_round = count_masked_chunks(), study.sites[0], study.checker.state.round + 1
        owned_count = site.peer.data.session._chunk_count // 4
        expected_counts = [0, *[owned_count] * 3]
        await wait_until(study, lambda: sorted(list_held_chunks(site)) == expected_counts, "only the others' inputs")
        staged = site.peer.data.session._aggregation._publisher._submission.chunks
        assert {chunk.encoding for chunk in staged.load_chunks([0, 1])} == {"lossless"}
        held_counts = []
        session, close_session = site.peer.data.session, site.peer.data.session.close
        session.close = lambda *a, **k: held_counts.extend(list_held_chunks(site)) or close_session(*a, **k)
        await wait_until(study, lambda: site.peer.history.state.round == next_round, "the commit")
        assert held_counts == [0] * 4 and set(counts.values()) == {1}

    assert_scenario_passes(run_scenario, 4, parameter_count=4000, secure_aggregation=True)


@pytest.mark.parametrize("founder_count", [5, 7])
def test_sent_chunks_are_masked_again_for_the_successors_of_a_failed_owner(founder_count):
    async def run_scenario(study):
        await restart_as_large_study(study)
        counts, site, next_round = count_masked_chunks(), study.sites[1], study.checker.state.round + 1
        await wait_until(study, lambda: site.peer.data.session.round_number == next_round, "the open round")
        withhold_masked_sums(site.peer.data.session)
        await wait_until(study, lambda: site.peer.data.session.stored_plan_id, "the masked sums")
        assert study.checker.state.masked_list is None and study.checker.state.round < next_round
        site.stop_process(loses_power=True)
        await wait_for_more_rounds(study, 1)
        assert len(study.checker.entries[next_round].updates) >= founder_count - 1 and max(counts.values()) == 2

    assert_scenario_passes(run_scenario, founder_count, parameter_count=4000, secure_aggregation=True)


@pytest.mark.parametrize("kind", ["base_buffer", "copied_chunk", "stored_chunk", "received_block"])
def test_bit_flip_beside_a_staged_delta_changes_no_model(kind):
    """With clipping, every chunk is masked again from its delta."""

    async def run_scenario(study):
        await restart_as_large_study(study)
        with inject_compute_fault(kind, study.sites[1]):
            await wait_until(study, lambda: not is_fault_pending(kind, study.sites[1]), kind)
        for _ in range(2):
            await wait_for_full_round(study)

    settings = {"secure_aggregation": True, "merge": "clipped_mean", "clip_distance": 1e-6}
    assert_scenario_passes(run_scenario, 4, parameter_count=4000, **settings)
