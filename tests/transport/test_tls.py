import contextlib
import gc
import os
import socket
import ssl
import weakref

import pytest

from swarmledger.transport.network import InternalError
from swarmledger.transport.tls import TlsNetwork
from tests.support.cluster import wait_until
from tests.transport.endpoints import CLOSED, encode_unit


def assert_handshake_refused(listener, context, alert):
    with pytest.raises(ssl.SSLError, match=alert):
        # A TLS 1.3 client finishes its handshake before the server has checked its certificate.
        listener.connect_client(context).recv(1)
    assert listener.connections.empty()


def dial_listener(listener, expected_key, connections):
    network = TlsNetwork(listener.client_private_key, None)
    listener.run_coroutine(network.start(connections.append))
    return listener.run_coroutine(network.dial(listener.address, expected_key))


def test_both_ends_learn_the_other_key(listener):
    connections = []
    assert dial_listener(listener, listener.key, connections) == listener.key
    assert listener.get_connection().remote_key == listener.client_key
    listener.call_in_loop(connections[0].close)
    assert listener.get_event() == CLOSED


def test_server_with_another_key_is_refused(listener):
    connections = []
    with pytest.raises(ConnectionError, match="another key"):
        dial_listener(listener, bytes(32), connections)
    assert connections == []


def test_client_without_a_certificate_is_refused(listener):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    assert_handshake_refused(listener, context, "certificate required")


def test_tls_1_2_is_refused(listener):
    context = listener.create_client_context()
    context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
    assert_handshake_refused(listener, context, "protocol version")


def test_plaintext_is_refused(listener):
    client = listener.connect_socket()
    client.sendall(b"GET / HTTP/1.1\r\n\r\n")
    with contextlib.suppress(ConnectionResetError):
        while client.recv(1024):
            pass
    assert listener.connections.empty()


def test_server_issues_no_session_ticket(listener):
    """A resumed session would skip the proof of the key."""
    client = listener.connect_client()
    listener.call_in_loop(listener.get_connection().send_frame, b"h")
    assert client.recv(1024) == encode_unit(b"h")
    assert not client.session.has_ticket


def test_oldest_unfinished_handshake_is_closed_at_the_limit(listener, monkeypatch):
    monkeypatch.setattr("swarmledger.tuning.MAX_PENDING_CONNECTIONS", 1)
    monkeypatch.setattr("swarmledger.tuning.HANDSHAKE_TIMEOUT_SECONDS", 3600)
    oldest, _ = listener.connect_socket(), listener.connect_socket()
    listener.connect_client()
    assert listener.get_connection().remote_key == listener.client_key
    assert oldest.recv(1) == b""


def test_contexts_need_no_temporary_directory(listener, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", "/nonexistent")
    assert listener.dial_address(listener.address).remote_key == listener.key


@pytest.mark.parametrize("option_number", [None, 9999])
def test_connection_needs_no_optional_socket_feature(listener, monkeypatch, option_number):
    monkeypatch.setattr("swarmledger.transport.handshake._TCP_NOTSENT_LOWAT", option_number)
    monkeypatch.delattr("termios.TIOCOUTQ")
    connection = listener.dial_address(listener.address)
    listener.call_in_loop(connection.send_frame, b"h")
    assert listener.get_event() == (b"h", b"")
    wait_until(lambda: listener.call_in_loop(connection.count_unacknowledged_bytes) == 0, "the acknowledgement")


def test_unacknowledged_bytes_include_the_kernels_queue(listener):
    _client, connection = listener.connect_client(), listener.get_connection()
    listener.call_in_loop(connection.send_frame, b"h", bytes(2**20))

    def count_kernel_bytes():
        return connection.count_unacknowledged_bytes() - connection.queued_byte_count

    wait_until(lambda: listener.call_in_loop(count_kernel_bytes) > 2**16, "the socket to be full")


def test_both_ends_disable_nagles_algorithm(listener):
    for connection in listener.dial_address(listener.address), listener.get_connection():
        with socket.socket(fileno=os.dup(connection.descriptor)) as duplicate:
            assert duplicate.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)


@pytest.mark.parametrize("function_name", ["connect_endpoint", "x509.load_der_x509_certificate"])
def test_exception_during_a_dial_is_reported_as_an_internal_error(listener, monkeypatch, caplog, function_name):
    monkeypatch.setattr(f"swarmledger.transport.tls.{function_name}", lambda argument: argument.missing_attribute)
    with pytest.raises(InternalError, match=r"internal error in this site's peer \(AttributeError\)"):
        listener.dial_address(listener.address)
    assert "missing_attribute" in caplog.text


def test_closed_connection_is_freed_without_a_garbage_collection(listener):
    gc.disable()
    listener.callback(gc.enable)
    client, reference = listener.connect_client(), weakref.ref(listener.get_connection())
    client.close()
    assert listener.get_event() == CLOSED
    wait_until(lambda: reference() is None, "the connection to be freed")
