import ssl
from collections.abc import Callable

from swarmledger.transport.network import Buffer, Traffic

STREAM_SUSPENDED: int
STREAM_ENDED: int

def load_libssl(ssl_module_path: str | None, /) -> bool:
    """Return whether the `_ssl` module, which is part of the program if the path is None, exposes its OpenSSL."""

class Poller:
    """Runs the thread until the last reference is dropped. Each open stream has one."""

    @property
    def event_descriptor(self) -> int:
        """Is readable while `take_notified_streams` has a result."""

    def take_notified_streams(self) -> list[Stream]: ...

class Stream:
    max_frame_bytes: int

    def __init__(self, create_tls: Callable[[], ssl.SSLObject], /) -> None:
        """Raise RuntimeError unless `create_tls` creates exactly one connection in the loaded OpenSSL."""

    @property
    def tls(self) -> ssl.SSLObject:
        """Use it only for the handshake, before `open`."""

    @property
    def encrypted_byte_count(self) -> int: ...
    @property
    def queued_byte_count(self) -> int:
        """The bytes that the socket has not taken yet."""

    @property
    def bulk_frame_count(self) -> int:
        """The frames with a payload whose buffers are still in use."""

    @property
    def last_received_at(self) -> float:
        """The value of `time.monotonic`, or 0."""

    @property
    def is_receiving_frame(self) -> bool: ...
    def open(self, poller: Poller, descriptor: int, ciphertext: bytes, traffic: Traffic, is_loopback: bool, /) -> None:
        """Start suspended, and own `descriptor` unless this raises. `ciphertext` followed the handshake."""

    def send_frame(self, prefix: bytes, /, *payload_buffers: Buffer) -> None: ...
    def take_events(self) -> tuple[list[tuple[bytes, Buffer]], int]:
        """Release the sent frames. Return the received ones, and the stream's state after them."""

    def count_unacknowledged_bytes(self) -> int:
        """Keeps the GIL, unlike `fcntl.ioctl`, because the pacer calls it for every link 50 times per second."""

    def resume(self) -> None: ...
    def create_error(self) -> OSError | None:
        """Call in the state `STREAM_ENDED`."""

    def close(self) -> None: ...
