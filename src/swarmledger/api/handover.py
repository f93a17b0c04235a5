"""The peer's ends of the channels to trainers on its machine. swarmledger/channels.py has the protocol.

Each channel has its own listening socket, which exists only until the trainer has connected, so that a copy of the
site directory contains no special file. The peer reads a block of the ring once, into its private memory.
"""

import asyncio
import contextlib
import ctypes
import fcntl
import hmac
import mmap
import os
import secrets
import socket
import struct
import weakref
from collections.abc import Iterator
from pathlib import Path

from aiohttp import web

from swarmledger import channels
from swarmledger.api.handling import create_json_response
from swarmledger.errors import RequestError
from swarmledger.files import SECRET_MODE
from swarmledger.merge.layout import ModelLayout
from swarmledger.peer.peer import Peer
from swarmledger.storage.ranges import choose_batch_bytes

BODY_IDLE_TIMEOUT_SECONDS = 60.0
_MAX_CHANNEL_COUNT = 8
# Each block costs several thread handovers.
_MIN_SLOT_BYTES = 1024 * 1024
# A Python that was built against glibc 2.17, as conda-forge's is, lacks `os.memfd_create` and these constants.
_LIBC = ctypes.CDLL(None, use_errno=True)
# Its calls keep the GIL. Taking that back costs a busy peer 2 ms, and a message that need not wait takes microseconds.
_LIBC_WITH_GIL = ctypes.PyDLL(None)
_MFD_CLOEXEC = 1
_MFD_ALLOW_SEALING = 2
_F_ADD_SEALS = 1033
_F_SEAL_SEAL = 1
_F_SEAL_SHRINK = 2
_F_SEAL_GROW = 4


class Channel:
    """Carries one transfer at a time. Its socket and ring close with the last reference, which a thread may hold."""

    def __init__(self, stream: socket.socket, slot_bytes: int) -> None:
        self.is_busy = False
        self.slot_bytes = slot_bytes
        self._stream = stream
        self._slot_index = 0
        weakref.finalize(self, stream.close)
        # With `settimeout`, each call would release the GIL twice.
        stream.setblocking(True)
        timeout = struct.pack("ll", *divmod(int(1e6 * BODY_IDLE_TIMEOUT_SECONDS), 10**6))
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, timeout)
        with open(_create_memory_file(), "r+b", buffering=0) as file:
            os.fchmod(file.fileno(), SECRET_MODE)
            os.posix_fallocate(file.fileno(), 0, channels.SLOT_COUNT * slot_bytes)
            # Reading a mapping of a truncated file would kill the peer with SIGBUS.
            fcntl.fcntl(file, _F_ADD_SEALS, _F_SEAL_SHRINK | _F_SEAL_GROW | _F_SEAL_SEAL)
            self._ring = memoryview(mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ))
            self._send_descriptor(file.fileno())

    @property
    def is_disconnected(self) -> bool:
        return channels.is_disconnected(self._stream)

    def disconnect(self) -> None:
        """End the trainer's transfer, and wake the thread that waits for a block."""
        self._stream.shutdown(socket.SHUT_RDWR)

    def send_file(self, descriptor: int) -> None:
        """Send the file of `descriptor`, opened again for reading only."""
        with open(f"/proc/self/fd/{descriptor}", "rb", buffering=0) as file:
            self._send_descriptor(file.fileno())

    def receive_block(self, offset: int, max_byte_count: int) -> tuple[memoryview, bytes]:
        """Wait in a thread for the trainer's block at `offset`. Return its shared memory and its stated checksum."""
        with contextlib.suppress(OSError, struct.error):
            message = self._receive_message(channels.BLOCK_MESSAGE.size + 1)
            sent_offset, byte_count, checksum = channels.BLOCK_MESSAGE.unpack(message)
            if sent_offset == offset and 0 < byte_count <= min(self.slot_bytes, max_byte_count):
                block = self._ring[self._slot_index * self.slot_bytes :][:byte_count]
                self._slot_index = (self._slot_index + 1) % channels.SLOT_COUNT
                return block, checksum
        raise RequestError("upload_interrupted", "the update in shared memory ended early, stalled or has a bad block")

    def release_slot(self) -> None:
        """Let the trainer overwrite the oldest block. If it has disconnected, the next `receive_block` fails."""
        message, flags = channels.ACKNOWLEDGEMENT, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL
        _LIBC_WITH_GIL.send(self._stream.fileno(), message, ctypes.c_size_t(len(message)), flags)

    def _receive_message(self, max_byte_count: int) -> bytes:
        buffer, size = ctypes.create_string_buffer(max_byte_count), ctypes.c_size_t(max_byte_count)
        byte_count: int = _LIBC_WITH_GIL.recv(self._stream.fileno(), buffer, size, socket.MSG_DONTWAIT)
        return buffer.raw[:byte_count] if byte_count >= 0 else self._stream.recv(max_byte_count)

    def _send_descriptor(self, descriptor: int) -> None:
        rights = socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", descriptor)
        self._stream.sendmsg([channels.DESCRIPTOR_MESSAGE], [rights], socket.MSG_DONTWAIT)


class ChannelTable:
    """The open channels by their secret IDs, and the listeners that wait for their trainers."""

    def __init__(self, peer: Peer, site_directory: Path) -> None:
        self._peer = peer
        self._directory = site_directory.absolute() / channels.SOCKET_DIRECTORY_NAME
        self._channels: dict[str, Channel] = {}
        self._listener_count = 0
        with contextlib.suppress(OSError):
            for path in self._directory.glob("*.sock"):
                path.unlink()

    async def offer_channel(self) -> tuple[str, Path]:
        """Return the ID of a new channel, and the socket to which the trainer sends that ID."""
        if self._listener_count >= _MAX_CHANNEL_COUNT:
            raise RequestError("no_channel", f"{self._listener_count} channels are already waiting for their trainers")
        channel_id = secrets.token_hex(16)
        path = self._directory / f"{secrets.token_hex(16)}.sock"
        is_listening = asyncio.get_running_loop().create_future()
        self._listener_count += 1
        self._peer.tasks.start_task(self._open_channel(channel_id, path, is_listening))
        if (error := await asyncio.shield(is_listening)) is not None:
            raise RequestError("no_channel", f"cannot create a socket in {self._directory}: {error.strerror}")
        return channel_id, path

    @contextlib.contextmanager
    def use_channel(self, channel_id: str) -> Iterator[Channel]:
        """An exception in the block ends the channel, because a part of the transfer may be left in it."""
        channel = self._channels.get(channel_id)
        if channel is None or channel.is_busy:
            raise RequestError("no_channel", f"the {channels.CHANNEL_HEADER} header names no idle channel of this peer")
        channel.is_busy = True
        try:
            yield channel
        except BaseException:
            self._channels.pop(channel_id).disconnect()
            raise
        channel.is_busy = False

    def close(self) -> None:
        for channel in self._channels.values():
            channel.disconnect()

    async def _open_channel(self, channel_id: str, path: Path, is_listening: asyncio.Future[OSError | None]) -> None:
        try:
            with await asyncio.to_thread(_create_listener, path) as listener:
                is_listening.set_result(None)
                try:
                    async with asyncio.timeout(channels.CONNECT_TIMEOUT_SECONDS):
                        stream = await _accept_trainer(listener, channel_id)
                finally:
                    await asyncio.to_thread(path.unlink, missing_ok=True)
            self._remove_unused_channels()
            self._channels[channel_id] = Channel(stream, _choose_slot_bytes(self._peer.layout))
        except OSError as error:
            if not is_listening.done():
                is_listening.set_result(error)
        finally:
            self._listener_count -= 1

    def _remove_unused_channels(self) -> None:
        """Remove the channels of trainers that have exited, and the oldest idle ones beyond the limit."""
        for channel_id, channel in list(self._channels.items()):
            if not channel.is_busy and (channel.is_disconnected or len(self._channels) >= _MAX_CHANNEL_COUNT):
                self._channels.pop(channel_id).disconnect()


CHANNELS = web.AppKey("channels", ChannelTable)


def _choose_slot_bytes(layout: ModelLayout) -> int:
    """Return a multiple of the chunk size."""
    file_bytes = layout.file_size + -layout.file_size % layout.chunk_size
    return max(choose_batch_bytes(layout), min(_MIN_SLOT_BYTES, file_bytes))


def _create_memory_file() -> int:
    """Return the descriptor of an empty file in memory that accepts seals."""
    descriptor: int = _LIBC.memfd_create(b"swarmledger-ring", _MFD_CLOEXEC | _MFD_ALLOW_SEALING)
    if descriptor < 0:
        code = ctypes.get_errno()
        raise OSError(code, os.strerror(code))
    return descriptor


def _create_listener(path: Path) -> socket.socket:
    """Any user who can reach `path` may connect, because the channel's ID authenticates the trainer."""
    path.parent.mkdir(mode=0o711, exist_ok=True)
    with contextlib.ExitStack() as stack, channels.shorten_socket_path(path) as address:
        listener = stack.enter_context(channels.create_socket())
        listener.bind(address)
        path.chmod(0o666)
        listener.listen()
        listener.setblocking(False)
        stack.pop_all()
    return listener


async def _accept_trainer(listener: socket.socket, channel_id: str) -> socket.socket:
    loop = asyncio.get_running_loop()
    while True:
        with contextlib.ExitStack() as stack:
            stream = stack.enter_context((await loop.sock_accept(listener))[0])
            if hmac.compare_digest(await loop.sock_recv(stream, len(channel_id) + 1), channel_id.encode()):
                stack.pop_all()
                return stream


async def create_channel(request: web.Request) -> web.Response:
    if not channels.IS_SUPPORTED or not hasattr(_LIBC, "memfd_create"):
        raise RequestError("no_channel", "shared memory needs a peer on Linux with memfd_create (glibc 2.27 or later)")
    channel_id, path = await request.app[CHANNELS].offer_channel()
    return create_json_response({"channel": channel_id, "socket": os.fsencode(path).decode(errors="replace")}, 201)


FULL_ROUTES = [web.post(channels.OPEN_PATH, create_channel)]
