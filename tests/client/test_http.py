import socket
import subprocess
import sys
import threading

import pytest
import safetensors.numpy

from swarmledger import Client
from swarmledger.client.http import ApiConnection, PeerUnreachableError
from swarmledger.errors import RequestError, SwarmLedgerError

EMPTY_MODEL = safetensors.numpy.save({})


def test_importing_the_package_does_not_import_numpy():
    code = "import sys, swarmledger, swarmledger.client.http; print('numpy' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "False"


def test_site_files_with_byte_order_mark_and_wildcard_host(start_fake_peer):
    peer = start_fake_peer(EMPTY_MODEL)
    (peer.site_directory / "peer.toml").write_bytes(f'\ufeffapi_listen = "0.0.0.0:{peer.port}"\r\n'.encode())
    (peer.site_directory / "api.token").write_bytes("\ufefftest-token\r\n".encode())
    connection = ApiConnection.from_site(peer.site_directory)
    assert connection.host == "127.0.0.1"
    assert connection.request_json("GET", "/v1/status")["name"] == "site-a"


def test_environment_configuration_ignores_proxy_variables(start_fake_peer, monkeypatch):
    peer, proxy = start_fake_peer(EMPTY_MODEL), start_fake_peer(EMPTY_MODEL, name="proxy")
    monkeypatch.setenv("http_proxy", f"http://127.0.0.1:{proxy.port}")
    monkeypatch.setenv("no_proxy", "")
    monkeypatch.setenv("SWARMLEDGER_URL", f"http://127.0.0.1:{peer.port}/")
    monkeypatch.setenv("SWARMLEDGER_TOKEN_FILE", str(peer.site_directory / "api.token"))
    assert Client().get_status()["name"] == "site-a"


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (None, "cannot read .*peer.toml"),
        ("api_listen = ", "not valid TOML"),
        ("", "api_listen .* got None"),
        ('api_listen = "localhost"', "HOST:PORT"),
        ('api_listen = "localhost:99999"', "HOST:PORT"),
        ('api_listen = "localhost:7000"', "cannot read .*api.token"),
    ],
)
def test_invalid_site_directory(tmp_path, content, expected_message):
    if content is not None:
        (tmp_path / "peer.toml").write_text(content)
    with pytest.raises(SwarmLedgerError, match=expected_message):
        Client(tmp_path)


def test_missing_environment_variables(monkeypatch):
    monkeypatch.delenv("SWARMLEDGER_URL", raising=False)
    with pytest.raises(SwarmLedgerError, match="SWARMLEDGER_URL"):
        Client()


def test_wrong_token_is_not_retried(start_fake_peer):
    peer = start_fake_peer(EMPTY_MODEL)
    (peer.site_directory / "api.token").write_text("other")
    with pytest.raises(RequestError) as error:
        next(Client(peer.site_directory).iter_tasks())
    assert error.value.code == "unauthorized"


def test_refused_connection_names_the_url():
    with socket.socket() as unlistening:
        unlistening.bind(("127.0.0.1", 0))
        connection = ApiConnection(*unlistening.getsockname(), "token")
        with pytest.raises(PeerUnreachableError, match=connection.url):
            connection.request_json("GET", "/v1/status")


def test_refusal_ends_an_upload_that_the_peer_never_reads():
    body = b'{"error": "stale_round", "message": "late"}'
    streams = []

    def refuse_request():
        streams.append(listener.accept()[0])
        streams[0].sendall(b"HTTP/1.1 409 Conflict\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=refuse_request).start()
        connection = ApiConnection(*listener.getsockname(), "token")
        with pytest.raises(RequestError, match="late"), connection.open_response("PUT", "/", {}, [bytes(64 << 20)]):
            pass
        streams[0].close()
