"""The narrow interface through which a peer reaches the network."""

import ctypes
import os
import socket
from collections.abc import Callable, Sequence
from typing import Protocol, TypeAlias

from swarmledger.ledger.signing import Key

Buffer: TypeAlias = bytes | bytearray | memoryview

MAX_FRAME_BYTES = 128 * 1024 * 1024
MAX_UNAUTHORIZED_FRAME_BYTES = 1024 * 1024


class BufferList:
    """A payload that is sent from several buffers without joining them. They must not change until it is dropped."""

    def __init__(self, buffers: Sequence[Buffer]) -> None:
        self.buffers = buffers
        self._byte_count = sum(map(len, buffers))

    def __len__(self) -> int:
        return self._byte_count

    def __bytes__(self) -> bytes:
        return b"".join(self.buffers)


Payload: TypeAlias = Buffer | BufferList


class RefusalError(ConnectionError):
    """A dial failed for a cause that is neither an outage nor a packet filter. The message is for the operator."""


class InternalError(RefusalError):
    """This peer's own code raised an exception while it handled a connection."""

    def __init__(self, cause: Exception) -> None:
        super().__init__(f"internal error in this site's peer ({type(cause).__name__}); its log has the traceback")


class Traffic(ctypes.Structure):
    """Frame bytes since the start. `remote_bytes_received` leaves out loopback connections.

    The thread of the native connections adds to the received bytes in place.
    """

    bytes_sent: int
    bytes_received: int
    remote_bytes_received: int
    _fields_ = tuple((name, ctypes.c_uint64) for name in ("bytes_sent", "bytes_received", "remote_bytes_received"))


class Connection(Protocol):
    """A stream of (header, payload) frames with a peer that proved possession of `remote_key`.

    Frames keep their order, except that one without payload may overtake those with a payload.
    """

    remote_key: Key
    is_outbound: bool
    is_loopback: bool
    max_frame_bytes: int
    sent_byte_count: int
    """The bytes of all frames that `send_frame` has queued."""
    error: Exception | None
    """Why the connection closed, if that is known."""

    @property
    def last_received_at(self) -> float:
        """The event loop's time when the last byte arrived, even of an incomplete frame."""

    @property
    def encrypted_byte_count(self) -> int:
        """The bytes that the connection's keys have protected, in both directions."""

    @property
    def is_receiving_frame(self) -> bool:
        """Whether part of a frame has arrived."""

    def count_unacknowledged_bytes(self) -> int:
        """Return how many sent bytes the other machine has not confirmed yet."""

    def start(self, on_frame: Callable[[bytes, Buffer], None], on_close: Callable[[], None]) -> None: ...
    def send_frame(self, header: bytes, payload: Payload = b"") -> None:
        """Queue a frame without blocking. Frames on a closed connection are dropped."""

    async def wait_writable(self) -> None:
        """Return when the queued payloads have drained, or the connection is closed."""

    def close(self) -> None:
        """Close at once. `on_close` is called later, from the event loop."""


class Network(Protocol):
    traffic: Traffic

    async def start(self, on_connection: Callable[[Connection], None]) -> None:
        """Listen, unless this peer only dials out. `on_connection` gets each accepted and each dialed connection."""

    async def dial(
        self, address: str, expected_key: Key | None, retry_seconds: float = 1.0, defer_seconds: float = 0.0
    ) -> Key:
        """Connect and return the remote key, or raise OSError. Repeat an unanswered SYN every `retry_seconds`.

        If a SYN was unanswered, wait `defer_seconds` between the connection and its handshake.
        """

    def close(self) -> None: ...


def describe_error(error: OSError) -> str:
    """Return the cause without the error number and the socket address that some libraries add."""
    if error.errno and not isinstance(error, socket.gaierror):
        return os.strerror(error.errno)
    return error.strerror or str(error) or type(error).__name__
