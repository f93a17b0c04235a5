"""A connection in Python, for installations that cannot use `NativeConnection`.

It encrypts and decrypts in slices. The event loop's own TLS layer keeps buffers as large as the largest write and read
of each connection, which came to over 2 MB per link. See journal/scale.md.
"""

import asyncio
import collections
import contextlib
import fcntl
import ssl
import sys
import termios
from collections.abc import Sequence
from typing import cast

import numpy as np

from swarmledger.transport.base_connection import LENGTHS, BaseConnection, Origin
from swarmledger.transport.network import MAX_UNAUTHORIZED_FRAME_BYTES, Buffer
from swarmledger.tuning import SLICE_BYTES

# With its lengths, a fragment fills whole TLS records. A separate record costs more than the copy.
_FRAGMENT_BYTES = SLICE_BYTES - LENGTHS.size
_EMPTY = memoryview(b"")
_SHARED_RECEIVE_BUFFER = memoryview(bytearray(4 * SLICE_BYTES))


class FramedConnection(BaseConnection, asyncio.BufferedProtocol):
    """Takes over the handshake's transport and its TLS object."""

    def __init__(
        self,
        origin: Origin,
        transport: asyncio.Transport,
        tls: ssl.SSLObject,
        incoming: ssl.MemoryBIO,
        outgoing: ssl.MemoryBIO,
    ) -> None:
        super().__init__(origin, transport.get_extra_info("socket").fileno())
        self.max_frame_bytes = MAX_UNAUTHORIZED_FRAME_BYTES
        self.last_received_at = self._loop.time()
        self.encrypted_byte_count = 0
        self._transport = transport
        self._tls = tls
        self._incoming = incoming
        self._outgoing = outgoing
        # Sending.
        self._is_writable = True
        self._bulk_frames: collections.deque[tuple[bytes, list[memoryview]]] = collections.deque()
        """Each frame's unsent prefix, and the unsent buffers of its payload in reverse order."""
        self._bulk_byte_count = 0
        # Receiving.
        self._prefix = memoryview(bytearray(LENGTHS.size))
        self._target = self._prefix
        self._lengths: tuple[int, int] | None = None
        self._header = self._payload = self._unfilled_payload = _EMPTY
        self._bulk_header = b""
        transport.set_protocol(self)
        self._loop.call_soon(self._decrypt_input)

    @property
    def is_receiving_frame(self) -> bool:
        return self._lengths is not None or bool(self._payload)

    @property
    def queued_byte_count(self) -> int:
        return 0 if self.is_closed else self._bulk_byte_count + self._transport.get_write_buffer_size()

    def count_unacknowledged_bytes(self) -> int:
        """Include the socket's send queue on systems that report its length."""
        kernel_count = bytes(4)
        if not self.is_closed:
            with contextlib.suppress(AttributeError, OSError):
                kernel_count = fcntl.ioctl(self.descriptor, termios.TIOCOUTQ, kernel_count)
        return self.queued_byte_count + int.from_bytes(kernel_count, sys.byteorder)

    def close(self) -> None:
        self.is_closed = True
        self._transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_closed = True
        self.error = self.error or exc
        self._bulk_frames.clear()
        self._lengths = None
        self._payload = _EMPTY
        self._report_closing()

    # Sending.

    def pause_writing(self) -> None:
        self._is_writable = False

    def resume_writing(self) -> None:
        self._is_writable = True
        self._write_fragments()

    def _queue_frame(self, prefix: bytes, payload_buffers: Sequence[Buffer]) -> None:
        if payload_buffers:
            self._bulk_frames.append((prefix, [memoryview(buffer) for buffer in reversed(payload_buffers) if buffer]))
            self._bulk_byte_count += sum(map(len, payload_buffers))
            self._write_fragments()
        else:
            self._write(prefix)

    def _write_fragments(self) -> None:
        while self._bulk_frames and self._is_writable and not self.is_closed:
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
            self._write(prefix, b"".join([LENGTHS.pack(0, byte_count), *pieces]))
        if self._bulk_frames and not self.is_closed:
            self._is_drained.clear()
        else:
            self._is_drained.set()

    def _write(self, *pieces: Buffer) -> None:
        for piece in pieces:
            for offset in range(0, len(piece), SLICE_BYTES):
                if self._outgoing.pending >= SLICE_BYTES:
                    self._flush()
                if not self.is_closed:
                    self._tls.write(memoryview(piece)[offset : offset + SLICE_BYTES])
        self._flush()

    def _flush(self) -> None:
        if self._outgoing.pending and not self._transport.is_closing():
            self.encrypted_byte_count += self._outgoing.pending
            self._transport.write(self._outgoing.read())
        elif self._outgoing.pending:
            self.is_closed = True

    # Receiving.

    def get_buffer(self, sizehint: int) -> memoryview:
        return _SHARED_RECEIVE_BUFFER

    def buffer_updated(self, nbytes: int) -> None:
        self.encrypted_byte_count += nbytes
        for offset in range(0, nbytes, SLICE_BYTES):
            self._incoming.write(_SHARED_RECEIVE_BUFFER[offset : min(offset + SLICE_BYTES, nbytes)])
            self._decrypt_input()

    def _decrypt_input(self) -> None:
        try:
            while not self.is_closed and (self._incoming.pending or self._tls.pending()):
                self._fill_buffer(self._target)
        except ssl.SSLWantReadError:
            self._flush()
        except ssl.SSLError as error:
            self.error = error.with_traceback(None)
            self._flush()
            self.close()
        except Exception as error:
            self._close_after_internal_error(error)

    def _fill_buffer(self, buffer: memoryview) -> None:
        """OpenSSL returns one record of 16 KiB per call, so this loop does as little as possible."""
        size, offset, read, incoming = len(buffer), 0, self._tls.read, self._incoming
        try:
            while byte_count := cast(int, read(size - offset, buffer[offset:])):
                offset += byte_count
                if offset == size or not incoming.pending:
                    return
            self.close()
        finally:
            if offset and not self.is_closed:
                self._handle_plaintext(offset)

    def _handle_plaintext(self, byte_count: int) -> None:
        self.last_received_at = self._loop.time()
        self._traffic.bytes_received += byte_count
        if not self.is_loopback:
            self._traffic.remote_bytes_received += byte_count
        if max(len(self._header), len(self._payload)) > self.max_frame_bytes:
            # The limit was lowered after this frame began.
            self.close()
        elif byte_count < len(self._target):
            self._target = self._target[byte_count:]
        elif self._lengths is None:
            self._start_unit(*LENGTHS.unpack(self._prefix))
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
