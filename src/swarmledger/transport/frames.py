"""The headers of the wire protocol."""

import enum
import zlib
from typing import Annotated

import msgspec

from swarmledger.ledger.encoding import Record
from swarmledger.ledger.members import MAX_MEMBER_COUNT
from swarmledger.ledger.signing import Key
from swarmledger.tuning import PROBE_CHUNK_BYTES
from swarmledger.versions import MIN_PROTOCOL_VERSION, PROTOCOL_VERSION, has_common_protocol

# Learners and former members are neighbors too.
_MAX_NEIGHBOR_COUNT = 4 * MAX_MEMBER_COUNT
_MIN_COMPRESSED_BYTES = 16 * 1024


class Hello(msgspec.Struct):
    """The first frame in each direction. It is a map, so that every release can read another's version."""

    protocol_version: int
    study_id: bytes = b""
    process_id: bytes = b""
    handshake_payload: bytes = b""
    generation: int = 0
    """That of the sender's current link to the receiver, plus 1 if this connection is to replace that link."""
    is_passive: bool = False
    """Whether the receiver may leave the study suspended (`api/study_runner.py`)."""
    min_protocol_version: int | None = None
    """None means `protocol_version`."""


class Ping(Record, frozen=True, tag=0):
    sent_at: float
    is_reply: bool = False
    padding: Annotated[bytes, msgspec.Meta(max_length=PROBE_CHUNK_BYTES)] = b""
    """The reply repeats it, so that `doctor` can test large packets in both directions."""


class Neighbors(Record, frozen=True, tag=1):
    """The peers for which the sender can relay: all of them, or with `removed_keys` the change since its last frame.

    Complete lists would take 50 KB per changed link at each of 40 members. See journal/catch-up.md.
    """

    keys: Annotated[tuple[Key, ...], msgspec.Meta(max_length=_MAX_NEIGHBOR_COUNT)]
    removed_keys: Annotated[tuple[Key, ...], msgspec.Meta(max_length=_MAX_NEIGHBOR_COUNT)] | None = None

    def apply_to(self, previous_keys: frozenset[Key]) -> frozenset[Key]:
        """Return the sender's neighbors. Raise `msgspec.DecodeError` if they are too many."""
        if self.removed_keys is None:
            return frozenset(self.keys)
        keys = previous_keys.difference(self.removed_keys).union(self.keys)
        if len(keys) > _MAX_NEIGHBOR_COUNT:
            raise msgspec.DecodeError(f"a peer announced {len(keys)} neighbors; the limit is {_MAX_NEIGHBOR_COUNT}")
        return keys


def create_neighbors(previous_keys: frozenset[Key] | None, keys: frozenset[Key]) -> Neighbors:
    """`previous_keys` are those that the connection has carried, or None for a new connection."""
    if previous_keys is None:
        return Neighbors(tuple(sorted(keys)))
    return Neighbors(tuple(sorted(keys - previous_keys)), tuple(sorted(previous_keys - keys)))


class PacketKind(enum.IntEnum):
    MESSAGE = 0
    REQUEST = 1
    REPLY = 2
    ERROR = 3


class Packet(Record, frozen=True, tag=2):
    """`destinations` is set on the hop to a relay, which may be one of them, and `source` on the hop from it."""

    kind: PacketKind
    call_id: int
    body: msgspec.Raw
    destinations: tuple[Key, ...] = ()
    source: Key = b""
    is_compressed: bool = False
    """Whether `body` is a byte string with the zlib stream of the real body."""


encode_frame = msgspec.msgpack.Encoder().encode
decode_hello = msgspec.msgpack.Decoder(Hello).decode
decode_frame = msgspec.msgpack.Decoder(Ping | Neighbors | Packet).decode

HELLO_REQUEST = encode_frame({"protocol_version": 0})
"""A first frame that makes a listener send its hello before the dialer's. `doctor` may not know the study."""


def create_packet(kind: PacketKind, call_id: int, body: object) -> Packet:
    """Compress large records: the approvals of 1,000 members repeat the same proposal IDs.

    Requests and plain bytes stay as they are, because the link probe measures with them.
    """
    encoded = encode_frame(body)
    if len(encoded) < _MIN_COMPRESSED_BYTES or kind is PacketKind.REQUEST or isinstance(body, bytes):
        return Packet(kind, call_id, msgspec.Raw(encoded))
    return Packet(kind, call_id, msgspec.Raw(encode_frame(zlib.compress(encoded, 1))), is_compressed=True)


def decompress_packet(packet: Packet, max_bytes: int) -> Packet:
    """Raise `msgspec.DecodeError` if the stream is malformed, or if its content exceeds `max_bytes`."""
    if not packet.is_compressed:
        return packet
    stream = zlib.decompressobj()
    try:
        body = stream.decompress(msgspec.msgpack.decode(packet.body, type=bytes), max_bytes)
    except zlib.error as error:
        raise msgspec.DecodeError(f"malformed compressed body: {error}") from error
    if not stream.eof:
        raise msgspec.DecodeError(f"a compressed body is truncated, or has more than {max_bytes} bytes")
    return msgspec.structs.replace(packet, body=msgspec.Raw(body), is_compressed=False)


def create_hello(
    study_id: bytes, process_id: bytes = b"", payload: bytes = b"", generation: int = 0, *, is_passive: bool = False
) -> Hello:
    return Hello(PROTOCOL_VERSION, study_id, process_id, payload, generation, is_passive, MIN_PROTOCOL_VERSION)


def find_mismatch(hello: Hello, study_id: bytes) -> str | None:
    """Return why a peer that sent `hello` cannot take part in the study `study_id`."""
    if not has_common_protocol(hello.min_protocol_version or hello.protocol_version, hello.protocol_version):
        return (
            f"it uses protocol version {hello.protocol_version}, and this release uses version {PROTOCOL_VERSION}; "
            f"install a newer release at {'this' if hello.protocol_version > PROTOCOL_VERSION else 'that'} site"
        )
    if hello.study_id != study_id:
        return f"it runs another study, {hello.study_id[:32].hex()}"
    return None
