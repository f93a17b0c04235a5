"""What a trainer and its peer agree on to hand over models without HTTP bodies. See journal/hand-over.md.

A channel is a Unix socket and a ring of slots in shared memory. It grants nothing by itself: each transfer is an HTTP
request with the token, whose CHANNEL_HEADER names the channel.

- Update: the trainer fills the slots in turn, and sends each block's length. The peer copies the block into its own
  memory, and sends ACKNOWLEDGEMENT to free the slot.
- Model: the peer sends a read-only descriptor of the file, and responds with the digests of its chunks.
"""

import contextlib
import os
import select
import socket
import struct
import sys
from collections.abc import Iterator
from pathlib import Path

IS_SUPPORTED = sys.platform == "linux"
SOCKET_DIRECTORY_NAME = "handover"
CHANNEL_HEADER = "X-Channel"
UPDATE_LENGTH_HEADER = "X-Update-Length"
HEADER_DIGEST_HEADER = "X-Header-Digest"
SLOT_COUNT = 2
BLOCK_LENGTH = struct.Struct("=I")
ACKNOWLEDGEMENT = b"a"
CONNECT_TIMEOUT_SECONDS = 10.0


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
    poller = select.poll()
    poller.register(stream, select.POLLHUP)
    return bool(poller.poll(0))
