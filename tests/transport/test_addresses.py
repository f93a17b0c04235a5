"""Dialing and listening for each IP version and for host names with several addresses."""

import asyncio
import contextlib
import errno
import socket
import threading

import pytest
import uvloop

from swarmledger.errors import SwarmLedgerError
from swarmledger.site.config import parse_config
from swarmledger.transport.sockets import Endpoint, bind_setting, bind_sockets, race_connections, resolve_host
from swarmledger.transport.tls import TlsNetwork
from tests.transport.endpoints import Listener, generate_keys


def has_ipv6_loopback():
    with contextlib.suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return True
    return False


needs_ipv6 = pytest.mark.skipif(not has_ipv6_loopback(), reason="needs the address ::1")


def create_address_infos(hosts, port):
    return [(socket.AF_INET6 if ":" in host else socket.AF_INET, 0, 0, "", (host, port)) for host in hosts]


def set_resolved_hosts(monkeypatch, *hosts):
    async def resolve_host(host, port):
        return [Endpoint(info[0], info[4]) for info in create_address_infos(hosts, port)]

    monkeypatch.setattr("swarmledger.transport.tls.resolve_host", resolve_host)


@needs_ipv6
@pytest.mark.parametrize(
    ("listen_host", "dial_host"),
    [("[::]", "127.0.0.1"), ("[::]", "[::1]"), ("[::1]", "[::1]"), ("0.0.0.0", "localhost")],
)
def test_each_ip_version_connects_and_is_recognized_as_loopback(listen_host, dial_host):
    with Listener(listen_host) as listener:
        assert listener.dial_address(f"{dial_host}:{listener.port}").is_loopback
        assert listener.get_connection().is_loopback


@pytest.mark.parametrize("first_host", ["refusing", "dropping", "other_key", pytest.param("ipv6", marks=needs_ipv6)])
def test_second_address_of_a_host_name_is_dialed(listener, monkeypatch, first_host):
    set_resolved_hosts(monkeypatch, "::1" if first_host == "ipv6" else "127.0.0.2", "127.0.0.1")
    if first_host == "dropping":
        # Linux drops SYN packets while the accept queue is full.
        listener.enter_context(socket.create_server(("127.0.0.2", listener.port), backlog=0))
        listener.enter_context(socket.create_connection(("127.0.0.2", listener.port)))
    elif first_host == "other_key":
        network = TlsNetwork(generate_keys()[0], f"127.0.0.2:{listener.port}")
        listener.run_coroutine(network.start(lambda connection: None))
        listener.callback(listener.call_in_loop, network.close)
    assert listener.dial_address(f"site.test:{listener.port}").remote_key == listener.key


def test_dial_fails_once_every_address_refuses(listener, monkeypatch):
    set_resolved_hosts(monkeypatch, "127.0.0.2", "127.0.0.3")
    with pytest.raises(ConnectionRefusedError):
        listener.dial_address(f"site.test:{listener.port}")


@pytest.mark.parametrize(
    ("host", "server_name"),
    [
        ("site.test", "site.test"),
        ("site.test.", "site.test"),
        ("hôpital.test", "xn--hpital-ixa.test"),
        ("127.0.0.1", None),
    ],
)
def test_client_hello_carries_the_host_name(listener, monkeypatch, host, server_name):
    set_resolved_hosts(monkeypatch, "127.0.0.1")
    server_names = []
    listener.network._server_context.sni_callback = lambda stream, name, context: server_names.append(name)
    listener.dial_address(f"{host}:{listener.port}")
    assert server_names == [server_name]


def test_listening_skips_an_address_that_this_machine_lacks(listener, monkeypatch):
    hosts = ["2001:db8::1", "127.0.0.2", "127.0.0.3"]
    monkeypatch.setattr(socket, "getaddrinfo", lambda host, port, **options: create_address_infos(hosts, port))
    sockets = [listener.enter_context(item) for item in bind_sockets(f"site.test:{listener.port}")]
    assert [item.getsockname()[0] for item in sockets] == hosts[1:]
    with pytest.raises(SwarmLedgerError, match=r"\(listen in peer.toml\): Address already in use$"):
        bind_setting("listen", f"site.test:{listener.port}")
    del hosts[1:]
    with pytest.raises(OSError) as raised:
        bind_sockets(f"site.test:{listener.port}")
    assert raised.value.errno in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT)


def test_unanswered_host_names_delay_no_other_and_take_one_thread_each(monkeypatch):
    is_released, queried_hosts = threading.Event(), []

    def get_address_infos(host, port, flags=0, **options):
        if not flags and host == "online.test":
            return create_address_infos(["127.0.0.1"], port)
        if not flags:
            queried_hosts.append(host)
            is_released.wait()
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    async def resolve_hosts():
        hosts = [f"offline-{index}.test" for index in range(50)]
        cancelled, pending = ([asyncio.create_task(resolve_host(host, 1)) for host in hosts] for _ in range(2))
        try:
            assert await asyncio.wait_for(resolve_host("online.test", 1), 30) == [(socket.AF_INET, ("127.0.0.1", 1))]
            for task in cancelled:
                task.cancel()
            await asyncio.wait(cancelled)
        finally:
            is_released.set()
        errors = await asyncio.gather(*pending, return_exceptions=True)
        assert {type(error) for error in errors} == {socket.gaierror} and sorted(queried_hosts) == sorted(hosts)

    monkeypatch.setattr(socket, "getaddrinfo", get_address_infos)
    asyncio.run(resolve_hosts())


@pytest.mark.parametrize(
    ("address", "listen", "local_hosts", "expected"),
    [
        ("site.test:7400", None, ["127.0.1.1"], "[::]:7400"),
        ("site.test:7400", None, ["192.0.2.1"], "site.test:7400"),
        ("site.test:7400", "tunnel.test:7400", ["127.0.1.1"], "tunnel.test:7400"),
        ("localhost:7400", None, ["127.0.0.1", "::1"], "localhost:7400"),
        ("127.0.1.1:7400", None, ["127.0.1.1"], "127.0.1.1:7400"),
    ],
)
def test_public_name_that_maps_to_loopback_listens_on_all_interfaces(
    monkeypatch, address, listen, local_hosts, expected
):
    monkeypatch.setattr(socket, "getaddrinfo", lambda host, port, **options: create_address_infos(local_hosts, port))
    config = parse_config({"name": "site", "address": address, "listen": listen, "api_listen": "127.0.0.1:7401"})
    assert config.resolve_listen_address() == expected


@pytest.mark.parametrize("answered_index", [0, 5])
def test_first_attempt_stays_pending_while_later_ones_are_made(answered_index):
    attempts = []

    async def connect(endpoint):
        attempts.append(attempt := asyncio.get_running_loop().create_future())
        if len(attempts) == 6:
            attempts[answered_index].set_result("socket")
        return await attempt

    assert uvloop.run(race_connections(["endpoint"], connect, 0.01)) == ("endpoint", "socket")
    assert sum(attempt.cancelled() for attempt in attempts) == len(attempts) - 1
