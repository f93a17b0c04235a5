"""One scenario for each guard of the data path. It must pass, and must fail once the guard is deleted."""

import asyncio

import pytest

from simulator.deleted_guards import DELETED_GUARDS
from simulator.loop import Violation
from swarmledger.protocol.requests import ModelChunkRequest, RoundChunkRequest
from swarmledger.replica.actions import Write
from swarmledger.round.reduce import PlainReducer
from swarmledger.storage.models import ChunkFile
from swarmledger.transfer.assembly import ModelAssembly
from swarmledger.transfer.chunks import EncodedChunk
from swarmledger.transport.rpc import RpcError
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_more_rounds,
    wait_for_phase,
    wait_until,
)


def check_guard(is_effective, message):
    if not is_effective:
        raise Violation("guard", message)


async def check_corrupt_reply_is_fetched_again(study, request_type):
    """Flip one bit in the first reply that a site gets to such a request. Any holder may serve the chunk again."""
    await wait_for_more_rounds(study, 1)
    client = study.sites[0].peer.data.client
    fetch_chunks = client.fetch_chunks
    requested_chunks = []
    gathers = []

    async def fetch_and_corrupt(source, request):
        chunks = await fetch_chunks(source, request)
        if isinstance(request, request_type):
            requested_chunks.append((request.indices[0], chunks[0].digest))
            if len(requested_chunks) == 1:
                gathers.append(study.sites[0].peer.data.session.gather)
                data = bytearray(chunks[0].data)
                data[len(data) // 2] ^= 1
                return [chunks[0]._replace(data=bytes(data)), *chunks[1:]]
        return chunks

    client.fetch_chunks = fetch_and_corrupt
    await wait_until(study, lambda: requested_chunks, "a corrupt reply")
    await asyncio.sleep(0.5)
    check_guard(requested_chunks[0] in requested_chunks[1:], "the corrupt chunk was accepted")
    check_guard(not gathers[0]._disputed_results, "the corrupt chunk gave a wrong result")
    await wait_for_more_rounds(study, 1)
    assert not get_latest_entry(study).excluded


async def check_input_digests(study):
    await check_corrupt_reply_is_fetched_again(study, RoundChunkRequest)


async def check_download_digests(study):
    await check_corrupt_reply_is_fetched_again(study, ModelChunkRequest)


async def check_chunks_are_verified_when_read_back(study):
    """The disk changes a chunk of a merged model before its SHA-256 is computed."""
    await wait_for_more_rounds(study, 1)
    write_chunks = ChunkFile.write_chunks
    hash_model = ModelAssembly.hash_model
    corrupt_files = []

    def write_and_corrupt(content, chunks):
        write_chunks(content, chunks)
        if chunks and not corrupt_files:
            index, data = next(iter(chunks.items()))
            content.write_chunk(index, bytes([data[0] ^ 1]))
            corrupt_files.append(content)

    async def hash_and_check(assembly, *arguments):
        model = await hash_model(assembly, *arguments)
        check_guard(model.content not in corrupt_files, "the SHA-256 covers bytes that the manifest does not")
        return model

    ChunkFile.write_chunks = write_and_corrupt
    ModelAssembly.hash_model = hash_and_check
    await wait_for_more_rounds(study, 2)
    assert corrupt_files


async def check_updates_are_not_passed_on(study):
    """A member asks an owner for another site's update: once before the owner has heard of it, and once after."""
    await wait_for_more_rounds(study, 1)
    await asyncio.sleep(0.2)
    site, owner, member, *_ = study.sites
    session = owner.peer.data.session
    indices = session._assignment.owned_chunks[:1]
    own_update = site.peer.data.session.own_update
    await site.peer.stepper.wait_until(lambda: own_update.announcement)
    request = RoundChunkRequest(own_update.announcement.update_id, indices)
    assert request.object_id not in session._inputs.fetch_specs
    for description in ("before", "after"):
        try:
            await owner.peer.data.serve_request(member.key, request)
        except RpcError:
            assert session._inputs.get_chunks(request.object_id).has_chunks(indices)
        else:
            check_guard(False, f"the owner served an update that was requested {description} it pulled it")


async def check_released_input_keeps_its_bytes(study):
    """The event loop releases an input, and stores other chunks, while a worker thread merges that input."""
    await wait_for_more_rounds(study, 1)
    merge_chunks = PlainReducer.merge_chunks
    checked_indices = []

    def release_and_merge(reducer, batch, bases):
        if not checked_indices:
            index, inputs = next(iter(batch.items()))
            expected_inputs = [bytes(data) for data in inputs]
            for update in reducer.merge.updates:
                if update.update_id in reducer._inputs._fetched_ids:
                    reducer._inputs.get_chunks(update.update_id).release_chunks()
            other_chunk = EncodedChunk(b"\xff" * max(map(len, inputs)), b"")
            reducer._inputs.get_chunks(b"other").store_chunks(dict.fromkeys(range(len(inputs)), other_chunk))
            check_guard([bytes(data) for data in inputs] == expected_inputs, "an input changed while it was merged")
            checked_indices.append(index)
        return merge_chunks(reducer, batch, bases)

    PlainReducer.merge_chunks = release_and_merge
    await wait_until(study, lambda: checked_indices, "a merge")


async def check_merge_precedes_the_seal(study):
    """Every trainer submits well before the deadline."""
    await wait_for_more_rounds(study, 2)
    await wait_for_phase(study, "sealed")
    results = {site.peer.data.session.gather.merge_result for site in study.sites}
    check_guard(None not in results, "a member had no merged model at the seal")
    await wait_for_more_rounds(study, 1)
    assert {result.model.model_hash for result in results} == {get_latest_entry(study).model_hash}


async def check_voted_model_is_pinned(study):
    """The gather pins the model too, but a vote must not depend on that, so each vote starts without any pin."""
    await wait_for_more_rounds(study, 1)
    peer = study.sites[0].peer
    take_actions = peer.replica.take_actions
    start_actions = peer.driver.start_actions
    voted_hashes = []
    prunable_hashes = []

    def take_and_unpin():
        actions = take_actions()
        for action in actions:
            if isinstance(action, Write) and action.voter and action.voter.accepted_entry:
                voted_hashes.append(action.voter.accepted_entry.model_hash)
                peer.store._pinned_rounds.clear()
        return actions

    def start_and_check():
        start_actions()
        prunable_hashes.extend(set(voted_hashes) & set(peer.store.find_prunable()))

    peer.replica.take_actions = take_and_unpin
    peer.driver.start_actions = start_and_check
    await wait_until(study, lambda: voted_hashes, "a vote")
    check_guard(not prunable_hashes, "the model of a vote could be pruned")


SCENARIOS = {
    "no_input_digest_check": check_input_digests,
    "no_download_digest_check": check_download_digests,
    "no_read_back_check": check_chunks_are_verified_when_read_back,
    "no_update_origin_check": check_updates_are_not_passed_on,
    "no_buffer_reference_count": check_released_input_keeps_its_bytes,
    "no_merge_before_the_seal": check_merge_precedes_the_seal,
    "no_pin_before_a_vote": check_voted_model_is_pinned,
}


def run_scenario(scenario):
    assert_scenario_passes(scenario, 4, parameter_count=12_000, round_interval_seconds=8.0, compression="int8")


@pytest.mark.parametrize("name", DELETED_GUARDS)
def test_guard_holds_and_its_deletion_is_caught(name):
    async def run_without_guard(study):
        DELETED_GUARDS[name]()
        await SCENARIOS[name](study)

    run_scenario(SCENARIOS[name])
    with pytest.raises(AssertionError, match=r"^guard: "):
        run_scenario(run_without_guard)
