"""No token crosses a network without TLS. These tests open no connection beyond loopback."""

import os
import subprocess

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
