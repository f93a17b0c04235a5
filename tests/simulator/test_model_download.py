"""A returning peer needs few round trips for the newest model, and discards few bytes. All times are virtual."""

import asyncio

import pytest

from swarmledger import tuning
from swarmledger.merge.manifest import hash_chunk
from swarmledger.protocol.requests import ModelChunkRequest, ModelManifestRequest
from swarmledger.transfer.client import DataClient
from tests.simulator.scenarios import assert_scenario_passes, wait_until
from tests.simulator.test_catch_up import has_newest_model, intercept_requests, stop_for_rounds

SETTINGS = {"parameter_count": 50_000, "round_interval_seconds": 20.0}


def is_catch_up_request(request):
    return isinstance(request, ModelChunkRequest) and not request.is_backfill and not request.merge_id


def test_small_model_takes_a_few_requests_and_no_manifest():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 3)
        requests = []

        async def record_request(destination, request):
            if is_catch_up_request(request) or isinstance(request, ModelManifestRequest):
                requests.append(request)

        intercept_requests(study, site, record_request)
        study.start_site(site)
        await wait_until(study, lambda: has_newest_model(study, site), "the model")
        assert all(map(is_catch_up_request, requests))
        assert len(requests) <= site.peer.layout.data_size // tuning.MIN_REQUEST_BYTES + 1

    assert_scenario_passes(run_scenario, 8, **SETTINGS)


def test_catch_up_doubles_its_requests_per_round_trip():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 3)
        request_times = []

        async def delay_reply(destination, request):
            if is_catch_up_request(request):
                request_times.append(study.loop.now)
                await asyncio.sleep(0.15)

        intercept_requests(study, site, delay_reply)
        study.start_site(site)
        await wait_until(study, lambda: has_newest_model(study, site), "the model")
        assert [sum(time < request_times[0] + seconds for time in request_times) for seconds in (0.15, 0.3)] == [3, 9]

    assert_scenario_passes(run_scenario, 8, **SETTINGS)


def test_wrong_chunks_with_matching_digests_are_replaced():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 2, is_wiped=True)
        fetch_chunks = DataClient.fetch_chunks
        sources, wrong_indices = [], []

        async def fetch_wrong_chunks(client, source, request):
            chunks = await fetch_chunks(client, source, request)
            if not is_catch_up_request(request):
                return chunks
            sources.append(source)
            if source != sources[0]:
                return chunks
            wrong_indices.extend(request.indices)
            zeros = [bytes(len(chunk.data)) for chunk in chunks]
            return [
                chunk._replace(data=data, digest=hash_chunk(data)) for chunk, data in zip(chunks, zeros, strict=True)
            ]

        DataClient.fetch_chunks = fetch_wrong_chunks
        study.start_site(site)
        await wait_until(study, lambda: has_newest_model(study, site), "the model", timeout_seconds=4)
        assert wrong_indices

    assert_scenario_passes(run_scenario, 4, **SETTINGS)


def test_tail_is_hedged_to_a_responsive_holder_while_late_replies_keep_arriving():
    """After losses, TCP delivers the replies one by one, so the transfer never counts as stalled."""

    async def run_scenario(study):
        # A single missed round has no slow start, so all requests leave at once.
        site = await stop_for_rounds(study, 1)
        reply_times = {}
        replied_keys = set()
        hedged_keys = []

        async def delay_replies(destination, request):
            if not is_catch_up_request(request):
                return
            # At this rate the window takes 10 s, so no request becomes overdue.
            site.peer.data.bandwidth.record_probe(100_000)
            if request.indices[0] in reply_times:
                hedged_keys.append(destination)
                return
            delay_seconds = 0.15 * len(reply_times)
            reply_times[request.indices[0]] = study.loop.now + delay_seconds
            await asyncio.sleep(delay_seconds or 60)
            replied_keys.add(destination)

        intercept_requests(study, site, delay_replies)
        study.start_site(site)
        await wait_until(study, lambda: has_newest_model(study, site), "the model")
        assert study.loop.now < max(reply_times.values())
        assert 0 < len(hedged_keys) <= tuning.MAX_DUPLICATE_REQUEST_COUNT
        assert set(hedged_keys) <= replied_keys

    assert_scenario_passes(run_scenario, 16, **SETTINGS)


@pytest.mark.slow
@pytest.mark.parametrize(("compression", "max_model_fraction"), [("int8", 0.56), ("int4", 0.31), ("int2", 0.19)])
def test_peer_two_rounds_behind_receives_only_two_differences(compression, max_model_fraction):
    """Two differences take 0.51, 0.26 or 0.14 of a model. One lossless delta takes more than 0.6."""

    async def run_scenario(study):
        site = await stop_for_rounds(study, 2)
        for other in study.sites:
            other.trainer_task.cancel()
        study.start_site(site)
        await wait_until(study, lambda: has_newest_model(study, site) and not site.peer.store.missing, "both models")
        assert site.peer.network.traffic.bytes_received < max_model_fraction * site.peer.layout.file_size

    assert_scenario_passes(run_scenario, 3, parameter_count=1_000_000, compression=compression, min_updates=2)


def test_quantized_model_that_is_mostly_downloaded_becomes_the_base_of_the_next():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 4)
        first_round = study.checker.state.round
        base_hashes = {}

        async def delay_requests(destination, request):
            if is_catch_up_request(request):
                base_hashes[request.model_hash] = request.base_hash
                await asyncio.sleep(0.1 + request.indices[0] / 500)
                if 0 in request.indices:
                    await study.wait_until(lambda: site.peer.history.state.round > first_round)

        intercept_requests(study, site, delay_requests)
        await asyncio.sleep(16.5)
        study.start_site(site)
        await wait_until(study, lambda: has_newest_model(study, site), "the model")
        model_hashes = study.checker.history.model_hashes
        assert base_hashes[model_hashes[first_round + 1]] == model_hashes[first_round]

    assert_scenario_passes(run_scenario, 6, compression="int8", **SETTINGS)


def test_backfill_starts_one_failure_timeout_after_the_catch_up():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 3)
        request_times = {False: [], True: []}

        async def record_time(destination, request):
            if isinstance(request, ModelChunkRequest):
                request_times[request.is_backfill].append(study.loop.now)

        intercept_requests(study, site, record_time)
        study.start_site(site)
        await wait_until(study, lambda: has_newest_model(study, site) and not site.peer.store.missing, "all models", 10)
        assert request_times[True][0] - request_times[False][0] > 0.9 * site.peer.replica.detector.timeout_seconds

    assert_scenario_passes(run_scenario, 3, **SETTINGS)
