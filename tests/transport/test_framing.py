import random
import socket
import ssl
import struct
import threading
import time
import tracemalloc
import weakref

import numpy as np
import pytest

from harness.polling import wait_until
from swarmledger.transport.network import MAX_FRAME_BYTES, MAX_UNAUTHORIZED_FRAME_BYTES, BufferList
from tests.transport.endpoints import CLOSED, LENGTHS, encode_fragment, encode_unit


def split_randomly(generator, data):
    offset = 0
    while offset < len(data):
        byte_count = generator.choice([1, 3, 8, generator.randint(1, 300), generator.randint(1, 100_000)])
        yield data[offset : offset + byte_count]
        offset += byte_count


def generate_stream(generator):
    """Return valid plaintext with control frames between the fragments, and its frames in order of completion."""
    units, frames = [], []
    for _ in range(8):
        header = generator.randbytes(generator.randint(1, 200))
        payload = generator.randbytes(generator.choice([0, 1, 65536, generator.randint(1, 300_000)]))
        units.append(encode_unit(header, len(payload)))
        for fragment in split_randomly(generator, payload):
            if generator.random() < 0.3:
                frames.append((generator.randbytes(generator.randint(1, 50)), b""))
                units.append(encode_unit(frames[-1][0]))
            units.append(encode_fragment(fragment))
        frames.append((header, payload))
    return b"".join(units), frames


def read_frames(client):
    """Yield the frames that the listener sends."""
    with client.makefile("rb") as stream:
        while True:
            header_byte_count, payload_byte_count = LENGTHS.unpack(stream.read(LENGTHS.size))
            if not payload_byte_count:
                yield stream.read(header_byte_count), b""
            elif header_byte_count:
                bulk_header, bulk_byte_count, payload = stream.read(header_byte_count), payload_byte_count, bytearray()
            else:
                payload += stream.read(payload_byte_count)
                if len(payload) == bulk_byte_count:
                    yield bulk_header, bytes(payload)


def start_handshake(listener):
    """Return a socket, its TLS object, and the BIO that still has the client's last handshake messages."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls, client = listener.create_client_context().wrap_bio(incoming, outgoing), listener.connect_socket()
    while tls.version() is None:
        try:
            tls.do_handshake()
        except ssl.SSLWantReadError:
            client.sendall(outgoing.read())
            incoming.write(client.recv(65536))
    return client, tls, outgoing


@pytest.mark.parametrize("seed", range(10))
def test_any_split_into_tls_records_and_tcp_segments_gives_the_same_frames(listener, seed):
    generator = random.Random(seed)
    client, tls, outgoing = start_handshake(listener)
    plaintext, frames = generate_stream(generator)
    for piece in split_randomly(generator, plaintext):
        tls.write(piece)
    for segment in split_randomly(generator, outgoing.read()):
        client.sendall(segment)
        # A pass through the event loop makes the listener read this segment by itself.
        listener.call_in_loop(int)
    assert [listener.get_event() for _ in frames] == frames


@pytest.mark.parametrize("sizes", [(1,), (0, 3, 0), (65_528, 65_528), (65_527, 2, 200_000, 0), (1000,) * 300])
def test_buffer_list_arrives_as_one_payload(listener, sizes):
    client, connection = listener.connect_client(), listener.get_connection()
    generator = random.Random(0)
    buffers = [generator.randbytes(size) for size in sizes]
    listener.call_in_loop(connection.send_frame, b"h", BufferList(buffers))
    assert next(read_frames(client)) == (b"h", b"".join(buffers))


def test_control_frame_overtakes_queued_bulk_frames(listener):
    client, connection = listener.connect_client(), listener.get_connection()
    connection.max_frame_bytes = MAX_FRAME_BYTES
    frames = [(b"first", random.Random(0).randbytes(16 * 2**20 + 1)), (b"second", b"x"), (b"control", b"")]
    for frame in frames:
        listener.call_in_loop(connection.send_frame, *frame)
    drained = listener.start_coroutine(connection.wait_writable())
    listener.call_in_loop(int)
    assert not drained.done()
    received = read_frames(client)
    assert [next(received) for _ in frames] == [frames[2], frames[0], frames[1]]
    drained.result(30)


@pytest.mark.parametrize(
    "data",
    [
        LENGTHS.pack(0, 0),
        LENGTHS.pack(0, 1),
        LENGTHS.pack(2**32 - 1, 0),
        LENGTHS.pack(1, 2**32 - 1),
        LENGTHS.pack(1, MAX_UNAUTHORIZED_FRAME_BYTES),
        encode_unit(b"h", 4) + LENGTHS.pack(0, 5),
        encode_unit(b"h", 4) + encode_fragment(b"ab") + LENGTHS.pack(1, 4),
    ],
    ids=["empty", "no_header", "large_header", "large_payload", "limit_plus_one", "long_fragment", "two_bulk_frames"],
)
def test_invalid_lengths_close_the_connection_before_any_allocation(listener, data):
    client = listener.connect_client()
    tracemalloc.start()
    client.sendall(data)
    event, peak_bytes = listener.get_event(), tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert event == CLOSED
    assert peak_bytes < MAX_UNAUTHORIZED_FRAME_BYTES / 4


def test_frame_at_the_limit_is_delivered_and_a_truncated_one_is_not(listener):
    client, payload = listener.connect_client(), bytes(MAX_UNAUTHORIZED_FRAME_BYTES - 1)
    client.sendall(encode_unit(b"h", len(payload)) + encode_fragment(payload))
    client.sendall(encode_unit(b"h", 4) + encode_fragment(b"abc"))
    assert listener.get_event() == (b"h", payload)
    client.close()
    assert listener.get_event() == CLOSED


def test_mutated_stream_raises_nothing(listener, caplog):
    context = listener.create_client_context()
    for seed in range(100):
        generator = random.Random(seed)
        units = [encode_unit(b"h", 6), encode_fragment(b"abc"), encode_unit(b"c"), encode_fragment(b"def")]
        data = bytearray(b"".join(generator.choices(units, k=4) if seed % 2 else units * 2))
        data[generator.randrange(len(data))] = generator.randrange(8)
        with listener.connect_client(context) as client:
            client.sendall(data)
        assert sum(len(header) + len(payload) for header, payload in iter(listener.get_event, CLOSED)) < len(data)
    assert caplog.records == []


def test_unread_frames_of_an_unauthorized_key_are_bounded(listener):
    _client, connection = listener.connect_client(), listener.get_connection()
    for _ in range(32):
        listener.call_in_loop(connection.send_frame, bytes(MAX_UNAUTHORIZED_FRAME_BYTES))
    assert listener.get_event() == CLOSED


def test_lowered_limit_applies_to_a_frame_in_progress(listener):
    client, connection = listener.connect_client(), listener.get_connection()
    connection.max_frame_bytes = MAX_FRAME_BYTES
    client.sendall(encode_unit(b"h", MAX_FRAME_BYTES - 1) + encode_unit(b"control"))
    assert listener.get_event() == (b"control", b"")
    connection.max_frame_bytes = MAX_UNAUTHORIZED_FRAME_BYTES
    client.sendall(encode_fragment(b"x"))
    assert listener.get_event() == CLOSED


def test_limit_that_a_frame_handler_raises_applies_to_the_next_frame(listener):
    def raise_limit_after_first_frame(connection):
        def handle_frame(header, payload):
            connection.max_frame_bytes = MAX_FRAME_BYTES
            listener.events.put((header, len(payload)))

        connection.start(handle_frame, lambda: listener.events.put(CLOSED))

    listener.on_connection = raise_limit_after_first_frame
    client, payload = listener.connect_client(), bytes(2 * MAX_UNAUTHORIZED_FRAME_BYTES)
    client.sendall(encode_unit(b"hello") + encode_unit(b"large", len(payload)) + encode_fragment(payload))
    assert [listener.get_event(), listener.get_event()] == [(b"hello", 0), (b"large", len(payload))]


def test_frames_in_the_segment_that_ends_the_handshake_precede_a_corrupt_record(listener):
    client, tls, outgoing = start_handshake(listener)
    tls.write(encode_unit(b"valid"))
    tls.write(encode_unit(b"corrupt"))
    ciphertext = bytearray(outgoing.read())
    ciphertext[-1] ^= 1
    client.sendall(ciphertext)
    connection = listener.get_connection()
    assert [listener.get_event(), listener.get_event()] == [(b"valid", b""), CLOSED]
    assert "record" in str(connection.error)


def test_blocked_event_loop_stops_the_sender_and_loses_no_frame(listener):
    client, _, is_released = listener.connect_client(), listener.get_connection(), threading.Event()
    unit, sent_count = encode_unit(bytes(16_000)), 0

    async def block_loop():
        is_released.wait()

    listener.start_coroutine(block_loop())
    client.settimeout(0.5)
    try:
        with pytest.raises(TimeoutError):
            while sent_count * len(unit) < MAX_FRAME_BYTES:
                client.sendall(unit)
                sent_count += 1
    finally:
        is_released.set()
    assert all(listener.get_event() == (bytes(16_000), b"") for _ in range(sent_count))


@pytest.mark.parametrize("seed", range(3))
def test_sent_frames_of_any_size_keep_their_order(listener, seed):
    client, connection = listener.connect_client(), listener.get_connection()
    connection.max_frame_bytes = MAX_FRAME_BYTES
    generator, sizes = random.Random(seed), [1, 100, *range(65_510, 65_540), 200_000]
    frames = [
        (generator.randbytes(generator.choice(sizes)), generator.randbytes(generator.choice([0, *sizes[seed::16]])))
        for _ in range(300)
    ]

    def send_frames():
        for frame in frames:
            connection.send_frame(*frame)

    listener.call_in_loop(send_frames)
    received = [frame for _, frame in zip(frames, read_frames(client), strict=False)]
    # The sort is stable, so it keeps the order among the control frames and among the bulk frames.
    assert sorted(received, key=lambda frame: not frame[1]) == sorted(frames, key=lambda frame: not frame[1])


def test_control_frame_is_sent_before_an_immediate_close(listener):
    def send_and_close(connection):
        connection.send_frame(b"last")
        connection.close()

    listener.on_connection = send_and_close
    assert next(read_frames(listener.connect_client())) == (b"last", b"")


@pytest.mark.parametrize("is_read", [True, False])
def test_payload_is_released_when_it_was_sent_or_the_connection_closes(listener, is_read):
    client, connection = listener.connect_client(), listener.get_connection()
    connection.max_frame_bytes = MAX_FRAME_BYTES
    payload = np.zeros(16 * 2**20, np.uint8)
    reference = weakref.ref(payload)
    listener.call_in_loop(connection.send_frame, b"h", payload.data)
    del payload
    assert reference() is not None
    next(read_frames(client)) if is_read else client.close()
    wait_until(lambda: reference() is None, "the payload to be released")


def test_traffic_counts_a_frame_before_it_is_complete(listener):
    client, connection = listener.connect_client(), listener.get_connection()
    data, opened_at = encode_unit(b"h", 4) + encode_fragment(b"abc"), connection.last_received_at
    client.sendall(data)
    wait_until(lambda: listener.network.traffic.bytes_received == len(data), "the bytes to be counted")
    wait_until(lambda: connection.is_receiving_frame, "the frame to be in progress")
    assert listener.network.traffic.remote_bytes_received == 0
    assert opened_at <= connection.last_received_at <= time.monotonic()


@pytest.mark.parametrize("is_reset", [False, True])
def test_end_of_the_stream_inside_a_frame_delivers_only_whole_frames(listener, is_reset):
    client, connection = listener.connect_client(), listener.get_connection()
    data = encode_unit(b"bulk", 4) + encode_fragment(b"abc") + encode_unit(b"whole") + encode_unit(b"partial")[:-1]
    client.sendall(data)
    if is_reset:
        wait_until(lambda: listener.network.traffic.bytes_received == len(data), "the bytes to arrive")
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.close()
    else:
        client.shutdown(socket.SHUT_WR)
    assert [listener.get_event(), listener.get_event()] == [(b"whole", b""), CLOSED]
    assert isinstance(connection.error, ConnectionResetError) == is_reset
    assert not connection.is_receiving_frame
