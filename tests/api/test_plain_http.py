"""No token crosses a network without TLS. These tests open no connection beyond a loopback interface."""

import os
import subprocess
import sys

import pytest

from harness.processes import COMMAND
from swarmledger.client.http import ApiConnection
from swarmledger.errors import SwarmLedgerError


@pytest.mark.parametrize("host", ["0.0.0.0", "[::]"])
def test_peer_refuses_plain_http_beyond_loopback(create_cluster, host):
    peer = create_cluster(1, start=False)[0]
    path = peer.path / "peer.toml"
    path.write_text(path.read_text().replace('api_listen = "127.0.0.1', f'api_listen = "{host}'))
    result = subprocess.run([*COMMAND, "run", peer.path], capture_output=True, text=True, timeout=30)
    assert result.returncode == 1 and "api_tls_certificate" in result.stderr


def test_client_refuses_plain_http_beyond_loopback(tmp_path):
    (tmp_path / "token").write_text(os.urandom(32).hex())

    def create_connection(url, **variables):
        variables |= {"SWARMLEDGER_URL": url, "SWARMLEDGER_TOKEN_FILE": str(tmp_path / "token")}
        return ApiConnection.from_environment(variables)

    with pytest.raises(SwarmLedgerError, match="unencrypted"):
        create_connection("http://192.0.2.1:7401")
    assert create_connection("http://192.0.2.1:7401", SWARMLEDGER_ALLOW_PLAIN_HTTP="1").host == "192.0.2.1"
    for url in ("https://192.0.2.1:7401", "http://localhost:7401", "http://[::1]:7401"):
        assert create_connection(url).url == url


LATE_RESOLUTION_SCRIPT = """
import socket
from unittest import mock
from swarmledger.client.http import ApiConnection
from swarmledger.errors import SwarmLedgerError

server = socket.create_server(("192.0.2.1", 7401))
with mock.patch("socket.getaddrinfo", side_effect=socket.gaierror):
    connection = ApiConnection.from_environment()
try:
    connection.request_json("GET", "/v1/status", timeout_seconds=1)
except SwarmLedgerError as error:
    print("unencrypted" in str(error), b"Bearer" in server.accept()[0].recv(4096))
"""


def test_client_refuses_plain_http_to_a_host_that_resolves_after_its_start(tmp_path):
    (tmp_path / "token").write_text(os.urandom(32).hex())
    variables = {"SWARMLEDGER_URL": "http://192.0.2.1:7401", "SWARMLEDGER_TOKEN_FILE": str(tmp_path / "token")}
    setup = 'ip link set lo up && ip address add 192.0.2.1/32 dev lo && exec "$@"'
    command = "unshare", "-rn", "sh", "-c", setup, "sh", sys.executable, "-c", LATE_RESOLUTION_SCRIPT
    assert subprocess.check_output(command, env=os.environ | variables, text=True).split() == ["True", "False"]
