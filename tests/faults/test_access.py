"""What a key gets from a peer when it sends the requests directly."""

import asyncio
import contextlib
import types

from swarmledger.ledger.signing import Signer
from swarmledger.protocol.requests import (
    ChunkReply,
    EntriesReply,
    EntriesRequest,
    ModelChunkRequest,
    ModelManifestRequest,
)
from swarmledger.site.directory import Site
from swarmledger.transport.links import Links
from swarmledger.transport.router import Router
from swarmledger.transport.rpc import Rpc, RpcError
from swarmledger.transport.tls import TlsNetwork
from tests.support.invariants import check_invariants


async def refuse_request(source, body):
    raise RpcError("this test client serves nothing")


PASSIVE_DELEGATE = types.SimpleNamespace(
    is_authorized=lambda key: True,
    may_relay=lambda key: False,
    create_handshake_payload=lambda key: b"\xc0",
    handle_link_opened=lambda key, handshake_payload: None,
    handle_link_closed=lambda key: None,
    handle_message=lambda source, body: None,
    handle_request=refuse_request,
)


@contextlib.asynccontextmanager
async def connect_as_site(site_path, address, study_id):
    """Yield a function that returns the reply to a request, or None if the peer refuses it."""
    site, tasks = Site(site_path), []
    links = Links(Signer(site.read_private_key(), study_id).key, study_id, b"session", PASSIVE_DELEGATE)
    router = Router(links, lambda key: None)
    rpc = Rpc(router, PASSIVE_DELEGATE, lambda coroutine: tasks.append(asyncio.create_task(coroutine)), 0)
    network = TlsNetwork(site.read_private_key(), None)
    await network.start(links.add_connection)
    key = await network.dial(address, None)
    while key not in links.by_key:
        await asyncio.sleep(0.01)

    async def send_request(request, reply_type):
        try:
            return (await rpc.call(key, request, reply_type))[0]
        except RpcError as error:
            assert "not permitted" in str(error)
            return None

    with contextlib.closing(links):
        yield send_request


def probe_access(peer, target, chain):
    """Return the rounds whose entries, and the rounds whose model bytes, `target` sends to the key of `peer`."""

    async def send_requests():
        async with connect_as_site(peer.path, target.address, bytes.fromhex(chain[0]["entry_hash"])) as send_request:
            reply, model_rounds = await send_request(EntriesRequest(1), EntriesReply), set()
            for entry in chain:
                model_hash = bytes.fromhex(entry["model_hash"])
                manifest = await send_request(ModelManifestRequest(model_hash), bytes)
                if await send_request(ModelChunkRequest(b"", model_hash, [0], b""), ChunkReply) or manifest:
                    model_rounds.add(entry["round"])
            return {committed.entry.round for committed in (reply.segment.entries if reply else ())}, model_rounds

    return asyncio.run(asyncio.wait_for(send_requests(), 60))


def test_non_member_gets_no_model_and_a_leaver_no_later_one(create_study):
    cluster = create_study(3)
    target, member, leaver = cluster
    non_member = cluster.start_site()
    cluster.propose_change([target], "add", record=non_member.record)
    last_round = cluster.apply_change([target, member], "remove", member=leaver.name)["round"]
    leaver.wait_for_state("removed")
    cluster.wait_for_round(last_round + 3, [target, member])
    final_round = cluster.apply_change([target, member], "finish")["round"]
    cluster.wait_for_round(final_round, [target])
    chain = check_invariants(cluster)
    assert non_member.list_model_hashes() == set()
    # An entry without a merge repeats the previous model, and a request names a model by its hash.
    last_model_rounds = {entry["round"] for entry in chain if entry["model_hash"] == chain[last_round]["model_hash"]}
    later_hashes = {entry["model_hash"] for entry in chain[max(last_model_rounds) + 1 :]}
    assert later_hashes and leaver.list_model_hashes().isdisjoint(later_hashes)
    for peer in (non_member, leaver, member):
        peer.kill()
    assert probe_access(non_member, target, chain) == (set(), set())
    assert probe_access(leaver, target, chain) == (set(range(1, last_round + 1)), last_model_rounds)
    assert probe_access(member, target, chain) == (set(range(1, final_round + 1)), set(range(final_round + 1)))
