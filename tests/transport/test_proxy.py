"""The proxy's URL, and responses that a mock proxy sends."""

import asyncio
import socket
import threading
import time
import types

import pytest

from swarmledger.errors import SwarmLedgerError
from swarmledger.transport import proxy_credentials
from swarmledger.transport.network import RefusalError
from swarmledger.transport.proxy import Proxy, parse_proxy


@pytest.mark.parametrize(
    ("url", "address", "credentials"),
    [
        ("http://proxy.test:3128", "proxy.test:3128", b""),
        (" HTTP://[::1]:3128/ ", "[::1]:3128", b""),
        ("http://user@proxy.test:80", "proxy.test:80", b"user:"),
        ("http://DOMAIN%5Cuser:s%40cr%C3%A9t@proxy.test:80", "proxy.test:80", "DOMAIN\\user:s@crét".encode()),
        ("http://user:s@c/r#e:t?@proxy.test:80", "proxy.test:80", b"user:s@c/r#e:t?"),
    ],
)
def test_url_is_parsed(url, address, credentials):
    assert parse_proxy(url) == Proxy(address, credentials)
    assert "user" not in repr(parse_proxy(url))


@pytest.mark.parametrize(
    "url",
    [
        "user:secret@proxy.test:80",
        "https://user:secret@proxy.test:80",
        "http://user:secret@proxy.test",
        "http://user:secret@proxy.test:99999",
        "http://user:secret@proxy.test:80/proxy.pac",
        "http://user:secret:proxy.test:80",
        "http://user:secret\udcff@proxy.test:80",
    ],
)
def test_invalid_url_is_refused_without_quoting_it(url):
    with pytest.raises(SwarmLedgerError, match="expected http://HOST:PORT") as raised:
        parse_proxy(url)
    assert "secret" not in str(raised.value)
    assert raised.value.__context__ is None


@pytest.mark.parametrize(
    ("response", "message", "is_refusal"),
    [
        (b"HTTP/1.1 407 secret\r\n\r\nsecret", "407 Proxy Authentication Required; check the user", True),
        (b"HTTP/1.0 403 secret\n\n", "403 Forbidden; the proxy must allow", True),
        (b"HTTP/1.1 503 secret\r\nA: b\r\n\r\n", "503 Service Unavailable$", False),
        (
            b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Hints\r\nA: b\r\n\r\nHTTP/1.1 502 secret\r\n\r\n",
            "502 Bad",
            False,
        ),
        (b"SSH-2.0-secret\r\n", "no valid HTTP response", True),
        (b"HTTP/1.1 200 OK\r\n" + b"secret: 1\r\n" * 7000, "no valid HTTP response", True),
    ],
    ids=["407", "403", "503", "interim", "other_protocol", "long_header"],
)
def test_error_names_the_status_and_no_text_of_the_proxy(listener, response, message, is_refusal):
    server, requests = listener.enter_context(socket.create_server(("127.0.0.1", 0))), []

    def answer_request():
        with server.accept()[0] as client:
            requests.append(client.recv(4096))
            client.sendall(response)

    threading.Thread(target=answer_request, daemon=True).start()
    with pytest.raises(ConnectionError, match=message) as raised:
        listener.dial_address("[2001:db8::1]:7400", Proxy(f"127.0.0.1:{server.getsockname()[1]}", b"user:secret"))
    assert "secret" not in str(raised.value)
    assert isinstance(raised.value, RefusalError) == is_refusal
    assert requests == [
        b"CONNECT [2001:db8::1]:7400 HTTP/1.1\r\nHost: [2001:db8::1]:7400\r\n"
        b"Proxy-Authorization: Basic dXNlcjpzZWNyZXQ=\r\n\r\n"
    ]


def test_rejected_credentials_are_sent_once_per_retry_delay(monkeypatch):
    clock = types.SimpleNamespace(offset=0, monotonic=lambda: time.monotonic() + clock.offset)
    monkeypatch.setattr(proxy_credentials, "time", clock)
    # Seconds since the previous step, the proxy's answer, and the requests that 20 simultaneous dials may cause.
    steps = [(0, 200, 20), (5, 407, 1), (30, 407, 0), (40, 407, 1), (1800, 200, 0), (1900, 200, 20)]

    async def run_steps():
        requests = []

        async def answer_request(reader, writer):
            if request := await reader.read(4096):
                requests.append(request)
                writer.write(b"HTTP/1.1 %d Text\r\n\r\n" % status_code)
            writer.close()

        async with await asyncio.start_server(answer_request, "127.0.0.1", 0) as server:
            proxy = Proxy(f"127.0.0.1:{server.sockets[0].getsockname()[1]}", b"user:secret")
            (endpoint,) = await proxy.resolve_endpoints()
            for seconds, status_code, expected_count in steps:
                clock.offset += seconds
                requests.clear()
                dials = [proxy.open_tunnel("member.test", 7400, endpoint) for _ in range(20)]
                results = await asyncio.gather(*dials, return_exceptions=True)
                assert len(requests) == expected_count
                if status_code == 200 and expected_count:
                    for tunnel in results:
                        tunnel.close()
                else:
                    assert all("407 Proxy Authentication Required" in str(error) for error in results)

    asyncio.run(run_steps())
