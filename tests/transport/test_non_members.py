"""What a former member's key and a malformed HTTP request can do to real peers."""

import asyncio
import contextlib
import socket

import msgspec

from swarmledger.ledger.entry import CommittedEntry
from swarmledger.ledger.governance import Proposal, SetSettings
from swarmledger.ledger.members import split_address
from swarmledger.ledger.segment import Segment
from swarmledger.ledger.signing import Signer
from swarmledger.protocol.messages import MESSAGE_DECODER, Heartbeat
from swarmledger.protocol.requests import ChunkReply, EntriesReply, ModelChunkRequest
from swarmledger.site.directory import Site
from swarmledger.transport.links import Links
from swarmledger.transport.router import Router
from swarmledger.transport.rpc import Rpc
from swarmledger.transport.tls import TlsNetwork
from tests.ledger.builders import Study
from tests.support.cluster import wait_until


class ScriptedPeer:
    """Uses a stopped site's key. It keeps the last heartbeat, and answers each request with `reply`."""

    def __init__(self, site_path, study_id, reply=None):
        site, self._reply, self._tasks = Site(site_path), reply, []
        self.heartbeat, self.request_count = None, 0
        self.links = Links(Signer(site.read_private_key(), study_id).key, study_id, b"session", self)
        self.rpc = Rpc(Router(self.links, print), self, lambda task: self._tasks.append(asyncio.create_task(task)), 0)
        self._network = TlsNetwork(site.read_private_key(), None)

    async def connect_to(self, peer):
        await self._network.start(self.links.add_connection)
        key = await self._network.dial(Site(peer.path).config.address, None)
        while key not in self.links.by_key:
            await asyncio.sleep(0.01)
        return key

    def is_authorized(self, key):
        return True

    may_relay = is_authorized

    def create_handshake_payload(self, key):
        return msgspec.msgpack.encode(None)

    def handle_link_opened(self, key, handshake_payload=None):
        pass

    handle_link_closed = handle_link_opened

    def handle_message(self, source, body):
        if isinstance(message := MESSAGE_DECODER.decode(body), Heartbeat) and message.status:
            self.heartbeat = message

    async def handle_request(self, source, body):
        self.request_count += 1
        return self._reply


def create_unhashable_entry():
    study = Study()
    committed = study.certify_entry(study.create_entry())
    proposals = (Proposal(SetSettings({"training": {1: 2}}), 0),)
    return CommittedEntry(msgspec.structs.replace(committed.entry, proposals=proposals), committed.certificate)


def remove_member(cluster, approvers, leaver):
    """Return the leaver's last entry."""
    for peer in approvers:
        wait_until(lambda peer=peer: peer.request("POST", "/v1/proposals", {"type": "remove", "member": leaver.name}))
    wait_until(lambda: any(entry["changes"] for entry in cluster.assert_agreement(approvers)))
    return next(entry for entry in cluster.assert_agreement(approvers) if entry["changes"])


def test_former_member_cannot_read_a_later_model_or_stop_the_rounds(create_cluster):
    cluster = create_cluster(3, round_interval_seconds=0.3)
    (target, member, leaver), members = cluster, cluster[:2]
    leaver.kill()
    cluster.start_trainers(members)
    cluster.wait_for_round(1)
    study_id = bytes.fromhex(target.get_entry(0)["entry_hash"])

    async def capture_heartbeat():
        client = ScriptedPeer(leaver.path, study_id)
        with contextlib.closing(client.links):
            await client.connect_to(target)
            while client.heartbeat is None:
                await asyncio.sleep(0.01)
        return client.heartbeat

    heartbeat = asyncio.run(asyncio.wait_for(capture_heartbeat(), 60))
    voter = msgspec.structs.replace(heartbeat.status.voter, position=(10**9 + 1, 0))
    heartbeat = msgspec.structs.replace(
        heartbeat, status=msgspec.structs.replace(heartbeat.status, committed_round=10**9, voter=voter)
    )
    last_hash = bytes.fromhex(remove_member(cluster, members, leaver)["model_hash"])

    async def claim_later_round():
        client = ScriptedPeer(leaver.path, study_id, EntriesReply(Segment((create_unhashable_entry(),)), None))
        with contextlib.closing(client.links):
            keys = [await client.connect_to(peer) for peer in members]
            rounds = asyncio.create_task(asyncio.to_thread(cluster.wait_for_more_rounds, 5))
            while not rounds.done():
                client.rpc.send_message(keys, heartbeat)
                await asyncio.sleep(0.02)
            assert client.request_count > 0
            cluster.stop_trainers()
            await rounds
            later_hash = bytes.fromhex(target.get_entry(target.get_status()["model_round"])["model_hash"])
            return await client.rpc.call(keys[0], ModelChunkRequest(b"", last_hash, [0], later_hash), ChunkReply)

    reply, _ = asyncio.run(claim_later_round())
    assert [encoding for _, _, encoding in reply.chunks] == [""]
    assert target.is_running and member.is_running


def test_token_with_a_carriage_return_is_not_logged(create_cluster):
    (peer,) = create_cluster(1)
    token = (peer.path / "api.token").read_text().strip()
    with socket.create_connection(split_address(Site(peer.path).config.api_listen), 30) as client:
        client.sendall(f"GET /v1/status HTTP/1.1\r\nHost: peer\r\nAuthorization: Bearer {token}\r\r\n\r\n".encode())
        assert b" 400 " in client.recv(1024)
    assert "Error handling request" in peer.log_path.read_text()
    assert token not in peer.log_path.read_text()
