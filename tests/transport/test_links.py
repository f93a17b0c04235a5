"""What the links do with the frames of a key that the ledger does not authorize."""

import asyncio
import types

import msgspec
import pytest

from swarmledger.transport.frames import PROTOCOL_VERSION, Hello, Neighbors, Packet, PacketKind, encode_frame
from swarmledger.transport.links import Links
from swarmledger.transport.network import MAX_UNAUTHORIZED_FRAME_BYTES
from swarmledger.transport.router import Router
from swarmledger.transport.rpc import Rpc, RpcError
from swarmledger.versions import MIN_PROTOCOL_VERSION
from tests.transport.endpoints import CLOSED, LENGTHS, TIMEOUT_SECONDS, encode_unit
from tests.transport.test_framing import read_frames

STUDY_ID = b"s" * 32


def start_links(listener):
    delegate = types.SimpleNamespace(
        is_authorized=lambda key: False,
        may_relay=lambda key: False,
        create_handshake_payload=lambda key: b"",
        handle_link_opened=lambda key, handshake_payload: listener.events.put(key),
        handle_link_closed=lambda key: listener.events.put(CLOSED),
        handle_message=lambda source, body: listener.events.put((source, msgspec.msgpack.decode(body))),
    )
    links = listener.call_in_loop(Links, listener.key, STUDY_ID, b"session", delegate)
    listener.on_connection = links.add_connection
    return links, listener.call_in_loop(Rpc, Router(links, print), delegate, asyncio.create_task, 0)


def open_link(listener):
    client = listener.connect_client()
    client.sendall(encode_unit(encode_frame(Hello(PROTOCOL_VERSION, STUDY_ID))))
    assert listener.get_event() == listener.client_key
    return client


def encode_packet(kind, value, **fields):
    return encode_unit(encode_frame(Packet(kind, 0, msgspec.Raw(encode_frame(value)), **fields)))


@pytest.mark.parametrize(
    ("hello", "message"),
    [
        (Hello(PROTOCOL_VERSION + 2, STUDY_ID, min_protocol_version=PROTOCOL_VERSION + 1), "release at this site"),
        (Hello(MIN_PROTOCOL_VERSION - 1, STUDY_ID), "release at that site"),
        (Hello(PROTOCOL_VERSION + 1, min_protocol_version=PROTOCOL_VERSION), "another study"),
    ],
)
def test_other_version_or_study_is_refused(listener, hello, message):
    links, _ = start_links(listener)
    client = listener.connect_client()
    client.sendall(encode_unit(encode_frame(hello)))
    while client.recv(1024):
        pass
    assert message in links.mismatches[listener.client_key]
    assert links.by_key == {}


@pytest.mark.parametrize(
    "header",
    [
        b"\xc1",
        encode_frame([99]),
        b"\x92\x01\xdd\xff\xff\xff\xff",
        b"\x94\x02\x00\x00" + b"\x91" * 500_000 + b"\x00",
        encode_frame(Neighbors((b"k",) * 100_000)),
    ],
    ids=["reserved_type", "unknown_tag", "false_array_length", "deep_nesting", "too_many_neighbors"],
)
def test_malformed_header_closes_the_link(listener, caplog, header):
    start_links(listener)
    open_link(listener).sendall(encode_unit(header))
    assert listener.get_event() == CLOSED
    assert caplog.records == []


def test_changes_cannot_exceed_the_limit_of_neighbors(listener):
    start_links(listener)
    client = open_link(listener)
    for first_index in range(0, 6000, 1000):
        keys = tuple(index.to_bytes(32) for index in range(first_index, first_index + 1000))
        client.sendall(encode_unit(encode_frame(Neighbors(keys, ()))))
    assert listener.get_event() == CLOSED


def test_packet_that_names_another_source_is_dropped(listener):
    start_links(listener)
    relayed_packet = encode_packet(PacketKind.MESSAGE, "relayed", source=b"m" * 32)
    open_link(listener).sendall(relayed_packet + encode_packet(PacketKind.MESSAGE, "direct"))
    assert listener.get_event() == (listener.client_key, "direct")


def test_frame_limit_is_raised_only_during_a_call(listener):
    _, rpc = start_links(listener)
    client, reply = open_link(listener), bytes(2 * MAX_UNAUTHORIZED_FRAME_BYTES)
    call = listener.start_coroutine(rpc.call(listener.client_key, "request", bytes))
    next(header for header, _ in read_frames(client) if b"request" in header)
    client.sendall(encode_packet(PacketKind.REPLY, reply))
    assert call.result(TIMEOUT_SECONDS) == (reply, b"")
    client.sendall(LENGTHS.pack(len(reply), 0))
    assert listener.get_event() == CLOSED


def test_relayed_call_fails_when_one_announcement_omits_its_destination(listener):
    links, rpc = start_links(listener)
    links.delegate.may_relay = lambda key: True
    client, destination = open_link(listener), b"d" * 32
    announcement = encode_unit(encode_frame(Neighbors((listener.key, destination))))
    client.sendall(announcement + encode_packet(PacketKind.MESSAGE, "announced"))
    assert listener.get_event() == (listener.client_key, "announced")
    call = listener.start_coroutine(rpc.call(destination, "request", bytes))
    next(header for header, _ in read_frames(client) if b"request" in header)
    client.sendall(encode_unit(encode_frame(Neighbors((listener.key,)))) + announcement)
    with pytest.raises(RpcError, match="the relay lost its link"):
        call.result(TIMEOUT_SECONDS)
