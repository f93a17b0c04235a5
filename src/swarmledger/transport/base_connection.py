"""What the two implementations of `Connection` share: `NativeConnection`, and `FramedConnection` as its fallback.

A frame is a MessagePack header and an optional bulk payload. Each unit of the TLS stream starts with two 32-bit
lengths:

| Lengths | Followed by |
|---|---|
| header, 0 | A frame without payload |
| header, payload | The header of the next bulk frame |
| 0, fragment | The next fragment of that frame's payload |

Frames without payload are sent between two fragments, so control messages never wait for a bulk frame. A frame is
allocated only after its length was checked against `max_frame_bytes`.
"""

import abc
import asyncio
import contextvars
import logging
import struct
from collections.abc import Callable, Sequence
from typing import NamedTuple

from swarmledger.ledger.signing import Key
from swarmledger.transport.network import Buffer, BufferList, InternalError, Payload, Traffic

logger = logging.getLogger(__name__)

LENGTHS = struct.Struct("<II")


class Origin(NamedTuple):
    """What a connection gets from its handshake and its network."""

    remote_key: Key
    is_outbound: bool
    is_loopback: bool
    traffic: Traffic


class BaseConnection(abc.ABC):
    """Every failure closes the connection and is kept in `error`."""

    max_frame_bytes: int

    def __init__(self, origin: Origin, descriptor: int) -> None:
        self.remote_key = origin.remote_key
        self.is_outbound = origin.is_outbound
        self.is_loopback = origin.is_loopback
        self.descriptor = descriptor
        self.is_closed = False
        self.sent_byte_count = 0
        self.error: Exception | None = None
        self._traffic = origin.traffic
        self._loop = asyncio.get_running_loop()
        self._on_frame: Callable[[bytes, Buffer], None] = _ignore_frame
        self._on_close: Callable[[], None] | None = None
        self._is_drained = asyncio.Event()
        self._is_drained.set()

    @property
    @abc.abstractmethod
    def queued_byte_count(self) -> int:
        """The bytes that the socket has not taken yet."""

    @abc.abstractmethod
    def close(self) -> None: ...

    @abc.abstractmethod
    def _queue_frame(self, prefix: bytes, payload_buffers: Sequence[Buffer]) -> None:
        """`payload_buffers` is empty for a frame without payload."""

    def start(self, on_frame: Callable[[bytes, Buffer], None], on_close: Callable[[], None]) -> None:
        """`on_frame` runs in the caller's context, whichever study opened the shared poller."""
        context = contextvars.copy_context()
        self._on_frame = lambda header, payload: context.run(on_frame, header, payload)
        self._on_close = on_close

    def deliver_frame(self, header: bytes, payload: Buffer) -> None:
        """Pass a frame that arrived before the last call of `start` to its `on_frame`."""
        self._on_frame(header, payload)

    def send_frame(self, header: bytes, payload: Payload = b"") -> None:
        if self.is_closed:
            return
        prefix = LENGTHS.pack(len(header), len(payload)) + header
        byte_count = len(prefix) + len(payload)
        self._traffic.bytes_sent += byte_count
        self.sent_byte_count += byte_count
        buffers = payload.buffers if isinstance(payload, BufferList) else (payload,)
        self._queue_frame(prefix, buffers if payload else ())
        # One frame may wait behind the one that is being sent. More means that the other end does not read.
        if self.queued_byte_count > 2 * self.max_frame_bytes:
            self.close()

    async def wait_writable(self) -> None:
        await self._is_drained.wait()

    def _close_after_internal_error(self, error: Exception) -> None:
        logger.exception("internal error in a connection; closing it")
        self.error = InternalError(error)
        self.close()

    def _report_closing(self) -> None:
        """The callbacks refer to this connection. That cycle would keep the TLS state until a garbage collection."""
        on_close = self._on_close
        self._on_close = None
        self._on_frame = _ignore_frame
        self._is_drained.set()
        if on_close is not None:
            on_close()


def _ignore_frame(header: bytes, payload: Buffer) -> None:
    pass
