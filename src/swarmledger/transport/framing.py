"""Frames on a TLS stream. A frame is a MessagePack header and an optional bulk payload.

Each unit on the stream starts with two 32-bit lengths:

| Lengths | Followed by |
|---|---|
| header, 0 | A frame without payload |
| header, payload | The header of the next bulk frame |
| 0, fragment | The next fragment of that frame's payload |

Frames without payload are sent between two fragments, so control messages never wait for a bulk frame.
"""

import asyncio
import collections
import ssl
import struct
from collections.abc import Callable

import numpy as np

from swarmledger.ledger.signing import Key
from swarmledger.transport.network import MAX_UNAUTHORIZED_FRAME_BYTES, Buffer, BufferList, Payload, Traffic
from swarmledger.transport.tls_stream import TlsStream
from swarmledger.tuning import SLICE_BYTES

_LENGTHS = struct.Struct("<II")
# With its lengths, a fragment fills whole TLS records. A separate record costs more than the copy.
_FRAGMENT_BYTES = SLICE_BYTES - _LENGTHS.size
_EMPTY = memoryview(b"")


class FramedConnection(TlsStream):
    """A `Connection` that allocates a frame only after checking its length against the limit."""

    def __init__(
        self, context: ssl.SSLContext, server_name: str | None, traffic: Traffic, on_handshake: Callable[[bytes], None]
    ) -> None:
        """`on_handshake` must set `remote_key` or close the connection."""
        super().__init__(context, server_name, on_handshake)
        self.remote_key: Key = b""
        self.max_frame_bytes = MAX_UNAUTHORIZED_FRAME_BYTES
        self._get_time = asyncio.get_running_loop().time
        self.last_received_at = self._get_time()
        self._traffic = traffic
        self._on_frame: Callable[[bytes, Buffer], None] = lambda header, payload: None
        self._on_close: Callable[[], None] | None = None
        # Sending.
        self._bulk_frames: collections.deque[tuple[bytes, list[memoryview]]] = collections.deque()
        """Each frame's unsent prefix, and the unsent buffers of its payload in reverse order."""
        self._bulk_byte_count = 0
        self._is_drained = asyncio.Event()
        self._is_drained.set()
        # Receiving.
        self._prefix = memoryview(bytearray(_LENGTHS.size))
        self._target = self._prefix
        self._lengths: tuple[int, int] | None = None
        self._header = self._payload = self._unfilled_payload = _EMPTY
        self._bulk_header = b""

    @property
    def is_receiving_frame(self) -> bool:
        return self._lengths is not None or bool(self._payload)

    def count_unacknowledged_bytes(self) -> int:
        return self._bulk_byte_count + super().count_unacknowledged_bytes()

    def start(self, on_frame: Callable[[bytes, Buffer], None], on_close: Callable[[], None]) -> None:
        self._on_frame, self._on_close, self.last_received_at = on_frame, on_close, self._get_time()

    def send_frame(self, header: bytes, payload: Payload = b"") -> None:
        if self.is_closed:
            return
        prefix = _LENGTHS.pack(len(header), len(payload)) + header
        self._traffic.bytes_sent += len(prefix) + len(payload)
        if payload:
            buffers = payload.buffers if isinstance(payload, BufferList) else [payload]
            self._bulk_frames.append((prefix, [memoryview(buffer) for buffer in reversed(buffers) if buffer]))
            self._bulk_byte_count += len(payload)
            self._write_fragments()
        else:
            self.write(prefix)
        # One frame may wait behind the one that is being sent. More means that the other end does not read.
        max_queued_bytes = 2 * self.max_frame_bytes
        if not self.is_writable and self.queued_byte_count + self._bulk_byte_count > max_queued_bytes:
            self.close()

    async def wait_writable(self) -> None:
        await self._is_drained.wait()

    def resume_writing(self) -> None:
        super().resume_writing()
        self._write_fragments()

    def _write_fragments(self) -> None:
        while self._bulk_frames and self.is_writable and not self.is_closed:
            prefix, buffers = self._bulk_frames.popleft()
            pieces = []
            free_count = _FRAGMENT_BYTES
            while buffers and free_count:
                buffer = buffers.pop()
                if len(buffer) > free_count:
                    buffers.append(buffer[free_count:])
                    buffer = buffer[:free_count]
                pieces.append(buffer)
                free_count -= len(buffer)
            if buffers:
                self._bulk_frames.appendleft((b"", buffers))
            byte_count = _FRAGMENT_BYTES - free_count
            self._bulk_byte_count -= byte_count
            self.write(prefix, b"".join([_LENGTHS.pack(0, byte_count), *pieces]))
        if self._bulk_frames and not self.is_closed:
            self._is_drained.clear()
        else:
            self._is_drained.set()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._bulk_frames.clear()
        self._is_drained.set()
        self._lengths, self._payload = None, _EMPTY
        on_close, self._on_close, self._on_frame = self._on_close, None, lambda header, payload: None
        if on_close is not None:
            on_close()

    def get_read_buffer(self) -> memoryview:
        return self._target

    def handle_read(self, byte_count: int) -> None:
        self.last_received_at = self._get_time()
        self._traffic.bytes_received += byte_count
        if not self.is_loopback:
            self._traffic.remote_bytes_received += byte_count
        if max(len(self._header), len(self._payload)) > self.max_frame_bytes:
            # The limit was lowered after this frame began.
            self.close()
        elif byte_count < len(self._target):
            self._target = self._target[byte_count:]
        elif self._lengths is None:
            self._start_unit(*_LENGTHS.unpack(self._prefix))
        else:
            lengths, self._lengths, self._target = self._lengths, None, self._prefix
            self._finish_unit(*lengths)

    def _start_unit(self, header_byte_count: int, payload_byte_count: int) -> None:
        self._lengths = header_byte_count, payload_byte_count
        is_oversized = header_byte_count + payload_byte_count > self.max_frame_bytes
        is_second_bulk_frame = payload_byte_count > 0 and len(self._payload) > 0
        if not header_byte_count and 0 < payload_byte_count <= len(self._unfilled_payload):
            self._target = self._unfilled_payload[:payload_byte_count]
            self._unfilled_payload = self._unfilled_payload[payload_byte_count:]
        elif not header_byte_count or is_oversized or is_second_bulk_frame:
            self.close()
        else:
            self._target = self._header = memoryview(bytearray(header_byte_count))

    def _finish_unit(self, header_byte_count: int, payload_byte_count: int) -> None:
        header, self._header = bytes(self._header), _EMPTY
        if not payload_byte_count:
            self._on_frame(header, b"")
        elif header_byte_count:
            # Unlike a bytearray, this buffer is not zeroed first.
            self._bulk_header, self._payload = header, np.empty(payload_byte_count, np.uint8).data
            self._unfilled_payload = self._payload
        elif not self._unfilled_payload:
            payload, self._payload, self._unfilled_payload = self._payload, _EMPTY, _EMPTY
            self._on_frame(self._bulk_header, payload)
