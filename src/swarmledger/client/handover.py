"""The trainer's ends of the channels to a peer on its machine. swarmledger/channels.py has the protocol."""

import collections
import contextlib
import math
import mmap
import os
import select
import socket
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

from swarmledger import channels
from swarmledger.processes import close_after_fork

_RECONNECT_SECONDS = 60.0


class Channel:
    """Carries one transfer at a time, for the process that opened it."""

    def __init__(self, channel_id: str, socket_path: Path) -> None:
        self.headers = {channels.CHANNEL_HEADER: channel_id}
        self._slot_index = 0
        self._stream = channels.create_socket()
        self.close = weakref.finalize(self, self._stream.close)
        close_after_fork(self)
        self._stream.settimeout(channels.CONNECT_TIMEOUT_SECONDS)
        with channels.shorten_socket_path(socket_path) as address:
            self._stream.connect(address)
        self._stream.send(channel_id.encode())
        with self.receive_descriptor() as descriptor:
            self._ring = memoryview(mmap.mmap(descriptor, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE))
        self._slot_bytes = len(self._ring) // channels.SLOT_COUNT

    @property
    def is_usable(self) -> bool:
        return self.close.alive and not channels.is_readable(self._stream)

    @contextlib.contextmanager
    def receive_descriptor(self) -> Iterator[int]:
        _, descriptors, _, _ = socket.recv_fds(self._stream, len(channels.DESCRIPTOR_MESSAGE), 1)
        if not descriptors:
            raise ConnectionError("the peer sent no descriptor")
        try:
            os.set_inheritable(descriptors[0], False)
            yield descriptors[0]
        finally:
            os.close(descriptors[0])

    def send_update(self, parts: Iterable[memoryview], timeout_seconds: float, request: socket.socket) -> None:
        """Return once the peer has copied all `parts`, or has responded on `request`.

        The header, which is the first part, has blocks of its own, so that no chunk spans two blocks.
        """
        poller = select.poll()
        for stream in (self._stream, request):
            poller.register(stream, select.POLLIN)

        def wait_for_slot() -> bool:
            if not (events := dict(poller.poll(1000 * timeout_seconds))):
                raise TimeoutError(f"the peer read nothing for {timeout_seconds:g} s")
            message = self._stream.recv(len(channels.ACKNOWLEDGEMENT)) if self._stream.fileno() in events else None
            if message == channels.ACKNOWLEDGEMENT:
                return True
            # The next update would take a late acknowledgement for its own, and overwrite a slot that is in use.
            self.close()
            return False

        filled_slot_count = update_offset = 0
        parts = iter(parts)
        for section in ([next(parts)], parts):
            for block in _split_blocks(section, self._slot_bytes):
                if filled_slot_count < channels.SLOT_COUNT:
                    filled_slot_count += 1
                elif not wait_for_slot():
                    return
                self._send_block(block, update_offset)
                update_offset += sum(map(len, block))
        while filled_slot_count and wait_for_slot():
            filled_slot_count -= 1

    def _send_block(self, pieces: list[memoryview], update_offset: int) -> None:
        # The commands that only call the API import this module, and start faster without NumPy.
        from swarmledger.merge.checksums import compute_checksums

        offset = slot_offset = self._slot_index * self._slot_bytes
        for piece in pieces:
            self._ring[offset : offset + len(piece)] = piece
            offset += len(piece)
        block = self._ring[slot_offset:offset]
        self._stream.send(channels.BLOCK_MESSAGE.pack(update_offset, len(block), *compute_checksums([block])))
        self._slot_index = (self._slot_index + 1) % channels.SLOT_COUNT


class ChannelPool:
    """Keeps one idle channel, so that its pages are ready for the next transfer. Threads can share an instance."""

    def __init__(self, site_directory: Path | None) -> None:
        self.failure = ""
        """Why the last attempt to open a channel failed."""
        self._site_directory = site_directory
        self._idle_channels = collections.deque[Channel](maxlen=1)
        self._reconnect_time = -math.inf

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy opens its own channels."""
        return ChannelPool, (self._site_directory,)

    def take_channel(self, request_channel: Callable[[], dict[str, str]]) -> Channel | None:
        """Return None if the peer is on another machine, or its socket is out of this process's reach.

        `request_channel` returns the response of `channels.OPEN_PATH`, or raises ConnectionRefusedError.
        """
        with contextlib.suppress(IndexError):
            if (channel := self._idle_channels.pop()).is_usable:
                return channel
        if not channels.IS_SUPPORTED:
            self.failure = "shared memory needs Linux"
        elif time.monotonic() >= self._reconnect_time:
            try:
                return self._connect(request_channel())
            except OSError as error:
                self.failure = str(error)
                self._reconnect_time = time.monotonic() + _RECONNECT_SECONDS
        return None

    def return_channel(self, channel: Channel) -> None:
        self._idle_channels.append(channel)

    def _connect(self, offer: dict[str, str]) -> Channel:
        """A container may have mounted the site directory at another path than the peer's."""
        path = Path(offer["socket"])
        if self._site_directory is not None:
            own_path = self._site_directory / channels.SOCKET_DIRECTORY_NAME / path.name
            path = own_path if os.path.exists(own_path) else path
        return Channel(offer["channel"], path)


def _split_blocks(parts: Iterable[memoryview], block_bytes: int) -> Iterator[list[memoryview]]:
    """Yield the pieces of each block. All blocks but the last have `block_bytes`."""
    pieces = []
    free_byte_count = block_bytes
    for part in parts:
        while part:
            pieces.append(part[:free_byte_count])
            part = part[free_byte_count:]
            free_byte_count -= len(pieces[-1])
            if free_byte_count == 0:
                yield pieces
                pieces = []
                free_byte_count = block_bytes
    if pieces:
        yield pieces
