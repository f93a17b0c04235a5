"""No step of a catch-up depends on one peer or one timeout. All times are virtual."""

import asyncio

import pytest

from simulator.disk import SimulatedDisk
from simulator.network import SimulatedConnection, SimulatedNetwork
from swarmledger.archive.model_store import ModelStore
from swarmledger.protocol.requests import (
    CheckpointRequest,
    EntriesRequest,
    LatestRoundRequest,
    ModelChunkRequest,
    ModelManifestRequest,
)
from swarmledger.transport.frames import Neighbors, decode_frame
from swarmledger.transport.rpc import Rpc
from swarmledger.tuning import MIN_ENTRY_BATCH_BYTES, MIN_REQUEST_BYTES
from tests.simulator.scenarios import assert_scenario_passes, isolate_site, wait_for_more_rounds, wait_until
from tests.simulator.test_latest_round import request_latest_round

FAILURE_TIMEOUT_SECONDS = 5
"""That of a study with the default round interval of the scenarios."""


def intercept_requests(study, site, intercept):
    """Await `intercept(destination, request)` before each call of `site`. Each scenario has its own OS process."""
    call = Rpc.call

    async def call_after_interception(rpc, destination, request, reply_type):
        if study.get_current_site() is site:
            await intercept(destination, request)
        return await call(rpc, destination, request, reply_type)

    Rpc.call = call_after_interception


def withhold_replies(study, site, request_type, peer_count=2):
    """The first `peer_count` peers that get a `request_type` from `site` never answer one. Return their keys."""
    keys = set()

    async def withhold_reply(destination, request):
        if isinstance(request, request_type):
            if len(keys) < peer_count:
                keys.add(destination)
            if destination in keys:
                await asyncio.Event().wait()

    intercept_requests(study, site, withhold_reply)
    return keys


async def stop_for_rounds(study, round_count, is_wiped=False):
    """Return a stopped site that has missed `round_count` merges, just after the last one."""
    await wait_for_more_rounds(study, 2)
    await asyncio.sleep(1)
    site = next(site for site in reversed(study.sites) if not site.peer.replica.election.led_ballot)
    site.stop_process(loses_power=is_wiped)
    if is_wiped:
        study.checker.record_lost_votes(site)
        site.disk = SimulatedDisk(site.generator)
    await wait_for_more_rounds(study, round_count, timeout_seconds=200)
    return site


def create_partial_file(study, site):
    """A download of the newest model then resumes, for which it needs the manifest."""
    site.disk.open_file(f"partial/{study.checker.state.model_hash.hex()}", create=True)


def has_newest_model(study, site):
    return site.peer and study.checker.state.model_hash in site.peer.store.held


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("request_type", "missed_round_count", "settings"),
    [
        (EntriesRequest, 3, {}),
        (CheckpointRequest, 5, {"checkpoint_round_count": 2}),
        (ModelManifestRequest, 3, {}),
        (ModelManifestRequest, 3, {"max_group_size": 3}),
        (ModelChunkRequest, 3, {}),
        (ModelChunkRequest, 3, {"max_group_size": 3}),
        (ModelChunkRequest, 2, {"compression": "int8"}),
    ],
    ids=["entries", "checkpoint", "manifest", "manifest_in_groups", "chunks", "chunks_in_groups", "differences"],
)
def test_two_unresponsive_peers_cost_less_than_a_failure_timeout(request_type, missed_round_count, settings, seed):
    async def run_scenario(study):
        site = await stop_for_rounds(study, missed_round_count, is_wiped=request_type is CheckpointRequest)
        unresponsive_keys = withhold_replies(study, site, request_type)
        if request_type is ModelManifestRequest:
            create_partial_file(study, site)
        study.start_site(site)
        await wait_until(study, lambda: has_newest_model(study, site), "the model", FAILURE_TIMEOUT_SECONDS - 1)
        assert len(unresponsive_keys) == 2

    assert_scenario_passes(run_scenario, 6, seed=seed, round_interval_seconds=20.0, **settings)


def test_reconnection_announces_only_the_changes_of_the_neighbors():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 2)
        others = [other for other in study.sites if other is not site]
        send_frame, key_counts = SimulatedConnection.send_frame, []

        def count_keys(connection, header, payload=b""):
            is_old_link = site.host not in (connection.host, connection.remote.host)
            if is_old_link and isinstance(frame := decode_frame(header), Neighbors):
                key_counts.append(len(frame.keys))
            send_frame(connection, header, payload)

        SimulatedConnection.send_frame = count_keys
        study.start_site(site)
        await wait_for_more_rounds(study, 2)
        assert set(key_counts) - {0} == {1}
        for other in others:
            for key, link in other.peer.links.by_key.items():
                assert link.neighbors == {item.key for item in study.sites} - {key}

    assert_scenario_passes(run_scenario, 8)


@pytest.mark.parametrize("outage_seconds", [8, 25], ids=["stalled_links", "closed_links"])
def test_repaired_link_gets_one_handshake_per_neighbor(outage_seconds):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        site = sorted(study.sites, key=lambda site: site.key)[len(study.sites) // 2]
        paths = isolate_site(study, site)
        await asyncio.sleep(outage_seconds)
        connect_to, pairs = SimulatedNetwork._connect_to, []

        def record_handshake(network, listener):
            pairs.append(frozenset([network.host.key, listener.host.key]))
            connect_to(network, listener)

        SimulatedNetwork._connect_to = record_handshake
        study.fabric.unblock_paths(paths)
        await wait_for_more_rounds(study, 3)
        assert len(site.peer.links.by_key) == len(study.sites) - 1
        assert len(pairs) == len(set(pairs)) > 0

    assert_scenario_passes(run_scenario, 8)


def test_entries_that_are_arriving_are_not_requested_again():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 20, is_wiped=True)
        first_rounds = []

        async def record_request(destination, request):
            if isinstance(request, EntriesRequest):
                first_rounds.append(request.first_round)

        intercept_requests(study, site, record_request)
        study.fabric.set_bandwidth(site.host, 12_000)
        study.start_site(site)
        await wait_until(study, lambda: first_rounds, "the request")
        started_at = study.loop.now
        await wait_until(study, lambda: site.peer.history.state.round >= 20, "the entries")
        assert study.loop.now - started_at > 1.5 * site.peer.replica.detector.heartbeat_seconds
        assert first_rounds.count(1) == 1

    assert_scenario_passes(run_scenario, 6)


def test_entries_that_stop_arriving_are_requested_again():
    """A connection in TCP's retransmission backoff stays in the middle of its frame."""

    async def run_scenario(study):
        site = await stop_for_rounds(study, 20, is_wiped=True)
        sources = []

        async def record_request(destination, request):
            if isinstance(request, EntriesRequest):
                sources.append(next(other for other in study.sites if other.key == destination))

        intercept_requests(study, site, record_request)
        study.fabric.set_bandwidth(site.host, 12_000)
        study.start_site(site)
        await wait_until(study, lambda: sources, "the request")
        await asyncio.sleep(0.6)
        assert site.peer.links.by_key[sources[0].key].connection.is_receiving_frame
        study.fabric.block_paths([(sources[0].host, site.host)])
        await wait_until(
            study, lambda: len(sources) > 1, "the hedge", 1.5 * site.peer.replica.detector.heartbeat_seconds
        )

    assert_scenario_passes(run_scenario, 6)


def test_batches_of_entries_double_and_a_hedge_makes_them_small():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 30, is_wiped=True)
        sizes = []

        async def withhold_first_reply(destination, request):
            if isinstance(request, EntriesRequest):
                sizes.append(request.max_bytes)
                if len(sizes) == 1:
                    await asyncio.Event().wait()

        intercept_requests(study, site, withhold_first_reply)
        study.start_site(site)
        await wait_until(study, lambda: has_newest_model(study, site), "the model", FAILURE_TIMEOUT_SECONDS)
        assert sizes[:3] == [MIN_ENTRY_BATCH_BYTES, MIN_REQUEST_BYTES, 2 * MIN_REQUEST_BYTES]

    assert_scenario_passes(run_scenario, 6)


def test_unresponsive_reporter_does_not_delay_the_latest_round():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        await asyncio.sleep(FAILURE_TIMEOUT_SECONDS)
        site = next(site for site in study.sites if not site.peer.replica.table.counter.has_quorum)
        site.peer.replica.latest_round.confirmed_round = None
        unresponsive_keys = withhold_replies(study, site, LatestRoundRequest, peer_count=1)
        async with asyncio.timeout(FAILURE_TIMEOUT_SECONDS - 1):
            assert await request_latest_round(study, site) == study.checker.state.round
        assert unresponsive_keys

    assert_scenario_passes(run_scenario, 25, max_group_size=5, round_interval_seconds=20.0)


def test_unresponsive_peers_do_not_stop_the_backfill_of_entries():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 3, is_wiped=True)
        unresponsive_keys = withhold_replies(study, site, EntriesRequest)
        study.start_site(site)
        await wait_until(study, lambda: site.peer and not site.peer.history.is_complete, "the checkpoint")
        await wait_until(study, lambda: site.peer.history.is_complete, "the old entries", timeout_seconds=19)
        assert unresponsive_keys

    assert_scenario_passes(run_scenario, 5, checkpoint_round_count=2, round_interval_seconds=20.0)


def test_old_entries_wait_for_the_newest_model_and_start_with_a_small_batch():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 3, is_wiped=True)
        requests = []

        async def record_request(destination, request):
            if isinstance(request, EntriesRequest) and request.first_round < site.peer.history.first_round:
                requests.append((has_newest_model(study, site), request.max_bytes))

        intercept_requests(study, site, record_request)
        study.start_site(site)
        await wait_until(study, lambda: requests and site.peer.history.is_complete, "the old entries")
        assert requests[0] == (True, MIN_ENTRY_BATCH_BYTES)

    assert_scenario_passes(run_scenario, 5, checkpoint_round_count=2, round_interval_seconds=20.0)


@pytest.mark.parametrize("request_type", [ModelManifestRequest, ModelChunkRequest])
def test_download_of_a_pruned_model_is_abandoned_without_a_failure_timeout(request_type):
    async def run_scenario(study):
        site = await stop_for_rounds(study, 2)
        pruned_hash = study.checker.state.model_hash
        withheld_requests = []

        async def withhold_pruned_model(destination, request):
            if isinstance(request, request_type) and request.model_hash == pruned_hash:
                withheld_requests.append(request)
                await asyncio.Event().wait()

        intercept_requests(study, site, withhold_pruned_model)
        if request_type is ModelManifestRequest:
            create_partial_file(study, site)
        await asyncio.sleep(18.5)
        study.start_site(site)
        await wait_until(study, lambda: site.peer and site.peer.data.catch_up.download, "the download", 1)
        await wait_for_more_rounds(study, 1)
        assert withheld_requests and pruned_hash not in study.checker.history.retained
        await wait_until(study, lambda: has_newest_model(study, site), "the model", timeout_seconds=1)

    assert_scenario_passes(run_scenario, 3, round_interval_seconds=20.0, retention={"keep_last": 1})


def test_backfill_sends_no_request_while_the_catch_up_waits_for_a_manifest():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 8)
        backfill_times = []
        manifest_times = []

        async def delay_requests(destination, request):
            if isinstance(request, ModelChunkRequest) and request.is_backfill:
                backfill_times.append(study.loop.now)
                await asyncio.sleep(0.2)
            elif isinstance(request, ModelManifestRequest) and request.model_hash == study.checker.state.model_hash:
                if backfill_times:
                    manifest_times.append(study.loop.now)
                    await asyncio.sleep(1)

        intercept_requests(study, site, delay_requests)
        study.start_site(site)
        await wait_until(study, lambda: backfill_times, "the backfill")
        # A process that sleeps through two commits needs a second catch-up.
        site.process.is_paused = True
        await wait_for_more_rounds(study, 3)
        start_download = site.peer.data.downloader.start_download

        def start_with_partial_file(*arguments, **options):
            """The sweep would remove a file that exists before the peer knows its model."""
            create_partial_file(study, site)
            return start_download(*arguments, **options)

        site.peer.data.downloader.start_download = start_with_partial_file
        study.loop.resume_process(site.process)
        await wait_until(study, lambda: has_newest_model(study, site), "the model")
        assert [time for time in backfill_times if manifest_times[0] < time < manifest_times[0] + 1] == []
        assert site.peer.store.missing
        await wait_until(study, lambda: not site.peer.store.missing, "the older models")

    assert_scenario_passes(run_scenario, 3, parameter_count=100_000)


def test_overtaken_catch_up_skips_the_intermediate_differences():
    async def run_scenario(study):
        site = await stop_for_rounds(study, 2)
        first_round = study.checker.state.round - 1
        requested_hashes = []

        async def delay_first_chunk(destination, request):
            if isinstance(request, ModelChunkRequest) and not request.is_backfill:
                requested_hashes.append(request.model_hash)
            if isinstance(request, ModelChunkRequest) and 0 in request.indices:
                await study.wait_until(lambda: site.peer.history.state.round > first_round + 1)

        intercept_requests(study, site, delay_first_chunk)
        await asyncio.sleep(3.5)
        study.start_site(site)
        await wait_until(study, lambda: has_newest_model(study, site), "the model")
        model_hashes = study.checker.history.model_hashes
        assert list(dict.fromkeys(requested_hashes)) == [model_hashes[first_round], model_hashes[first_round + 2]]

    assert_scenario_passes(run_scenario, 3, parameter_count=100_000, compression="int8")


def test_restarted_peer_verifies_its_newest_model_before_it_requests_chunks():
    """Without a verified base model, the holders would send the whole model instead of a difference."""

    async def run_scenario(study):
        site = await stop_for_rounds(study, 1)
        verify_file = ModelStore._verify_file
        base_hashes = []

        async def verify_file_slowly(store, model_hash):
            await asyncio.sleep(3)
            return await verify_file(store, model_hash)

        async def record_base_hash(destination, request):
            if isinstance(request, ModelChunkRequest):
                base_hashes.append(request.base_hash)

        ModelStore._verify_file = verify_file_slowly
        intercept_requests(study, site, record_base_hash)
        study.start_site(site)
        await wait_until(study, lambda: has_newest_model(study, site), "the model")
        assert base_hashes
        assert b"" not in base_hashes

    assert_scenario_passes(run_scenario, 3, parameter_count=100_000, compression="int8")
