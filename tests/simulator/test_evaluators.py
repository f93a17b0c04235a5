"""An evaluator delays no round, and its acknowledged scores survive its own and the members' faults."""

import asyncio
import contextlib
import random

import pytest

from simulator.disk import SimulatedDisk
from swarmledger.errors import RequestError
from swarmledger.ledger.governance import AddEvaluator, RemoveEvaluator, RemoveMember, SetLifecycle
from swarmledger.peer import evaluations
from swarmledger.peer.evaluations import create_scoreboard, require_own_evaluations, submit_evaluation
from swarmledger.peer.view import get_peer_state
from swarmledger.protocol.requests import ChunkReply, ModelChunkRequest
from swarmledger.transfer.chunks import EncodedChunk
from swarmledger.transport.rpc import RpcError
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_proposal_requests import open_round, propose_at_sites, start_joiner


async def admit_evaluator(study):
    *members, evaluator = study.sites
    await open_round(study)
    responses = await propose_at_sites(study, members, AddEvaluator(evaluator.member))
    assert responses[-1]["state"] == "applied"
    return members, evaluator


async def retry_request(study, site, function, *arguments):
    async def run_request():
        while True:
            with contextlib.suppress(RequestError):
                return await function(site.peer, *arguments)
            await asyncio.sleep(0.1)

    await wait_until(study, lambda: site.peer, f"the start of {site.name}")
    return await asyncio.wait_for(study.loop.start_task(site.process, run_request()), 120)


def get_scores(site, evaluator):
    reports = create_scoreboard(site.peer).get_evaluator_scores(1).get(evaluator.name, {})
    return {name: report.metrics[name] for name, report in reports.items()}


@pytest.mark.parametrize("bytes_per_second", [3_000, 15_000])
def test_rounds_do_not_wait_for_a_slow_evaluator(bytes_per_second):
    async def run_scenario(study):
        async def measure_rounds():
            started_at = study.loop.now
            await wait_for_more_rounds(study, 10, 600)
            return study.loop.now - started_at

        _, evaluator = await admit_evaluator(study)
        control_seconds = await measure_rounds()
        study.fabric.set_bandwidth(evaluator.host, bytes_per_second)
        start_joiner(study, evaluator)
        assert await measure_rounds() < 1.2 * control_seconds
        assert not any(entry.awaited_keys for entry in study.checker.entries.values())

    assert_scenario_passes(run_scenario, 3, joiner_count=1, parameter_count=12_000, close_early=True)


def test_evaluator_is_refused_the_chunks_of_an_uncommitted_merge():
    """Two merges of one round, or the patch between them, would reveal an update."""

    async def run_scenario(study):
        members, evaluator = await admit_evaluator(study)
        start_joiner(study, evaluator)
        await wait_for_more_rounds(study, 3)
        site, base_hash = members[0], study.checker.state.model_hash
        await wait_until(study, lambda: base_hash in site.peer.store.held, "the committed model")

        async def request_chunk(caller, merge_id, model_hash):
            async def send_request():
                request = ModelChunkRequest(merge_id, model_hash, [0], base_hash)
                with contextlib.suppress(RpcError):
                    return await caller.peer.rpc.call(site.key, request, ChunkReply)

            return await study.loop.start_task(caller.process, send_request())

        assert await request_chunk(evaluator, b"", base_hash)
        difference = site.peer.data.session._replace_difference(b"m" * 32)
        difference.chunks.store_chunk(0, EncodedChunk(b"uncommitted", b"d" * 32, "int8"))
        difference.set_model_hash(b"h" * 32)
        for merge_id, model_hash in (b"m" * 32, b""), (b"", b"h" * 32), (b"m" * 32, base_hash):
            expected = await request_chunk(members[1], merge_id, model_hash)
            assert expected[0].chunks[0][1] == b"d" * 32
            reply = await request_chunk(evaluator, merge_id, model_hash)
            assert reply is None or reply[0] != expected[0]

    assert_scenario_passes(run_scenario, 3, joiner_count=1, compression="int8")


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("founder_count", "max_group_size"), [(4, 64), pytest.param(9, 4, marks=pytest.mark.slow)])
def test_acknowledged_scores_survive_faults_changes_and_checkpoints(founder_count, max_group_size, seed):
    async def run_scenario(study):
        members, evaluator = await admit_evaluator(study)
        start_joiner(study, evaluator)
        generator, expected = random.Random(seed), {}
        for step in range(12):
            if step == 4:
                leaver = members.pop(generator.randrange(len(members)))
                await propose_at_sites(study, [leaver], RemoveMember(leaver.name, leaver.key))
            if step == 8:
                await open_round(study)
                await propose_at_sites(study, members, SetLifecycle("finish"))
            metrics = {generator.choice("abc"): float(step)}
            await retry_request(study, evaluator, submit_evaluation, 1, 40, metrics)
            expected |= metrics
            for site in (evaluator, generator.choice(members)):
                site.stop_process(loses_power=False)
            if generator.random() < 0.5:
                evaluator.disk = SimulatedDisk(evaluator.generator)
            await asyncio.sleep(generator.choice([0, 1, 15]))
            for site in study.sites:
                study.start_site(site)
            await retry_request(study, evaluator, require_own_evaluations)
            await wait_until(study, lambda: evaluator.peer.history.is_complete, "the skipped entries", 300)
            assert get_scores(evaluator, evaluator) == expected
        await wait_until(study, lambda: all(get_scores(site, evaluator) == expected for site in members), "the scores")

        evaluator.stop_process(loses_power=False)
        await propose_at_sites(study, members, RemoveEvaluator(evaluator.name, evaluator.key))
        await retry_request(study, members[0], submit_evaluation, 1, 40, {"later": 1.0})
        study.start_site(evaluator)
        await wait_until(study, lambda: evaluator.peer and get_peer_state(evaluator.peer) == "removed", "the removal")
        await asyncio.sleep(30)
        assert not create_scoreboard(evaluator.peer).get_values(1, "later")
        await propose_at_sites(study, members, AddEvaluator(evaluator.member))
        await wait_until(study, lambda: get_peer_state(evaluator.peer) == "finished", "the readmission")

    assert_scenario_passes(
        run_scenario,
        founder_count,
        joiner_count=1,
        seed=seed,
        outbound_only_indices=(founder_count,) * (seed % 2),
        checkpoint_round_count=3,
        max_group_size=max_group_size,
    )


def test_score_that_commits_just_before_the_removal_is_in_its_response(monkeypatch):
    async def run_scenario(study):
        members, evaluator = await admit_evaluator(study)
        start_joiner(study, evaluator)
        await wait_for_more_rounds(study, 2)

        async def wait_for_removal(peer):
            await wait_until(study, lambda: peer.key not in peer.history.state.evaluators, "the removal")

        monkeypatch.setattr(evaluations, "_wait_for_recorded_disk", wait_for_removal)
        request = retry_request(study, evaluator, evaluations.submit_evaluation, 1, 10, {"auc": 0.5})
        response_task = study.loop.create_task(request)
        await wait_for_more_rounds(study, 2)
        await propose_at_sites(study, members, RemoveEvaluator(evaluator.name, evaluator.member.key))
        assert (await response_task)["metrics"] == {"auc": 0.5}

    assert_scenario_passes(run_scenario, 3, joiner_count=1)
