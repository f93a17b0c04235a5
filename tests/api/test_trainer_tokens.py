"""A trainer's token trains and scores one study, opens nothing else, and stops working when it is revoked."""

import pytest

from swarmledger import Client
from swarmledger.api import access, server
from swarmledger.api.connections import ConnectionLimiter
from swarmledger.client.http import ApiConnection, HttpStatusError
from swarmledger.errors import RequestError
from tests.support.cluster import run_json_command, wait_until
from tests.support.consortium import Consortium


def create_token(directory, output_path):
    return run_json_command("token", "create", directory, "--role", "trainer", "--output", output_path)["token_id"]


def connect(peer, token_path):
    url = ApiConnection.from_site(peer.path).url
    return ApiConnection.from_environment({"SWARMLEDGER_URL": url, "SWARMLEDGER_TOKEN_FILE": str(token_path)})


def get_error_code(connection, method, path):
    with pytest.raises(HttpStatusError) as error:
        connection.request_json(method, path)
    return error.value.code


def list_routes():
    application = server.create_application(None, ConnectionLimiter(), server.RouteOverrides())
    return {(route.method, route.resource.canonical) for route in application.router.routes()}


def test_token_trains_and_scores_and_opens_no_other_route(create_cluster, tmp_path, monkeypatch):
    peer, token_path = create_cluster(1, max_rounds=2, close_early=True)[0], tmp_path / "gpu.token"
    token_id = create_token(peer.path, token_path)
    assert token_path.stat().st_mode & 0o777 == 0o600
    assert token_path.read_text().strip() not in "".join(path.read_text() for path in peer.path.glob("tokens/*"))
    connection = connect(peer, token_path)
    public_paths = {route.path for route in server.dashboard.PUBLIC_ROUTES}
    closed_routes = {route for route in list_routes() - access.TRAINER_ROUTES if route[1] not in public_paths}
    assert {("POST", "/v1/proposals"), ("POST", "/v1/proposals/{id}/approve")} < closed_routes
    for method, path in closed_routes:
        if method != "HEAD":
            path = path.format(id="00", round=1, archive_hash="0" * 64, name="name")
            assert get_error_code(connection, method, path) == "forbidden", path

    monkeypatch.setenv("SWARMLEDGER_URL", connection.url)
    monkeypatch.setenv("SWARMLEDGER_TOKEN_FILE", str(token_path))
    client = Client()
    for task in client.iter_tasks():
        task.submit(task.weights, sample_count=1)
    client.submit_evaluation(2, {"auc": 0.5})
    assert [item["metrics"] for item in client.get_evaluations(2)] == [{"auc": 0.5}]
    assert len(peer.get_entry(2)["updates"]) == 1

    run_json_command("token", "revoke", peer.path, token_id[:8])
    with pytest.raises(RequestError, match="revoked"):
        client.get_model()
    assert run_json_command("token", "list", peer.path) == {"tokens": []}


def test_revocation_ends_an_open_lease(create_cluster, tmp_path):
    peer = create_cluster(1)[0]
    for name in ("first", "second"):
        create_token(peer.path, tmp_path / name)
    with connect(peer, tmp_path / "first").open_stream("POST", "/v1/trainer/lease", {}) as lease:
        assert lease.recv(4096).startswith(b"HTTP/1.1 200")
        run_json_command("token", "revoke", peer.path, "first")
        wait_until(lambda: peer.get_status()["trainer"] == "lost", "the end of the lease")
    assert connect(peer, tmp_path / "second").request_json("GET", "/v1/status")["name"] == peer.name


@pytest.mark.slow
def test_token_opens_one_study_of_a_consortium(tmp_path):
    consortium = Consortium(tmp_path / "consortium", 1)
    try:
        consortium.start()
        site = consortium[0]
        studies = {name: consortium.create_study(name)[0] for name in ("first", "second")}
        for name, study in studies.items():
            create_token(study.path, tmp_path / name)
        with pytest.raises(Exception, match="pass its directory"):
            create_token(site.path, tmp_path / "site")
        with pytest.raises(Exception, match="0 tokens"):
            run_json_command("token", "revoke", studies["first"].path, "second")
        site.stop()
        run_json_command("token", "revoke", site.path, "second")
        consortium.start()
        connection = connect(site, tmp_path / "first")
        assert connection.request_json("GET", "/v1/status")["study_id"] == studies["first"].get_status()["study_id"]
        assert get_error_code(connection, "GET", "/v1/studies") == "not_found"
        assert get_error_code(connect(site, tmp_path / "second"), "GET", "/v1/status") == "unauthorized"
        assert [token["study"] for token in run_json_command("token", "list", site.path)["tokens"]] == ["first"]
    finally:
        consortium.close()
