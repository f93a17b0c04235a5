"""What a trainer and its peer agree on to hand over models without HTTP bodies. See journal/hand-over.md.

A channel is a Unix socket and a ring of slots in shared memory. It grants nothing by itself: each transfer is an HTTP
request with the token, whose CHANNEL_HEADER names the channel.

- Update: the trainer fills the slots in turn, and sends a BLOCK_MESSAGE for each. The peer copies the block into its
  own memory, checks the copy against the message, and sends ACKNOWLEDGEMENT to free the slot.
- Model: the peer sends DESCRIPTOR_MESSAGE with a read-only descriptor of the file, and responds with the digests of its
  chunks.

A proxy can fail or repeat a request that the peer has handled. A channel therefore ends with any failed request or
unexpected message.
"""

import contextlib
import os
import select
import socket
import struct
import sys
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from urllib.parse import urlencode

IS_SUPPORTED = sys.platform == "linux"
SOCKET_DIRECTORY_NAME = "handover"
OPEN_PATH = "/v1/trainer/channels/3"
"""It ends with the version of this protocol, so that a client and a peer of different versions use HTTP bodies."""
CHANNEL_HEADER = "X-Channel"
UPDATE_LENGTH_HEADER = "X-Update-Length"
HEADER_DIGEST_HEADER = "X-Header-Digest"
UPDATE_HASH_HEADER = "X-Update-Hash"
QUERY_CHECKSUM_HEADER = "X-Query-Checksum"
SLOT_COUNT = 2
BLOCK_MESSAGE = struct.Struct("=QI32s")
"""A block's offset in the update, its length and its checksum (`merge/checksums.py`)."""
ACKNOWLEDGEMENT = b"a"
DESCRIPTOR_MESSAGE = b"d"
CONNECT_TIMEOUT_SECONDS = 10.0


def compute_query_checksum(parameters: Iterable[tuple[str, object]]) -> str:
    """It does not depend on the order of an update's parameters, or on how a proxy escapes them."""
    return f"{zlib.crc32(urlencode(sorted(parameters), errors='replace').encode()):08x}"


def create_socket() -> socket.socket:
    return socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)


@contextlib.contextmanager
def shorten_socket_path(path: Path) -> Iterator[str]:
    """Yield an alias of `path` that fits in the 108 bytes of a socket address."""
    directory_descriptor = os.open(path.parent, os.O_PATH | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{directory_descriptor}/{path.name}"
    finally:
        os.close(directory_descriptor)


def is_disconnected(stream: socket.socket) -> bool:
    return _has_event(stream, select.POLLHUP)


def is_readable(stream: socket.socket) -> bool:
    """Return whether the other end has sent a message or disconnected."""
    return _has_event(stream, select.POLLIN)


def _has_event(stream: socket.socket, event: int) -> bool:
    poller = select.poll()
    poller.register(stream, event)
    return bool(poller.poll(0))
