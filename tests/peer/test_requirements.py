"""`require_secure_aggregation` and `require_min_updates` in peer.toml."""

import socket

import pytest

from swarmledger import Client
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.ledger.members import split_address
from swarmledger.peer.config import PeerConfig
from swarmledger.site.config import parse_config
from swarmledger.site.directory import Site
from tests.ledger.builders import Study
from tests.support.cluster import compute_update, create_weights, run_command


@pytest.mark.parametrize(
    ("line", "assignment"),
    [("require_secure_aggregation = true", "secure_aggregation=true"), ("require_min_updates = 3", "min_updates=3")],
)
def test_peer_refuses_updates_and_votes_until_the_study_meets_its_requirement(create_cluster, line, assignment):
    cluster = create_cluster(3, start=False, weights=create_weights(4_000_000), min_updates=1, round_interval_seconds=2)
    strict, other, late = cluster.peers
    with (strict.path / "peer.toml").open("a") as file:
        file.write(f"\n{line}\n")
    cluster.start()
    cluster.wait_for_all_voters()
    late.kill()
    task = next(Client(strict.path).iter_tasks())
    with pytest.raises(RequestError, match=f"{line}, but .* study set SITE_DIR {assignment}") as raised:
        task.submit(compute_update(task.weights, strict.name, 1), 100)
    assert raised.value.code == "requirement_unmet"
    assert not strict.has_update(1)

    # The refusal precedes the body, so the peer holds no byte that another member could fetch.
    host, port = split_address(Site(strict.path).config.api_listen)
    with socket.create_connection((host, port), 20) as connection:
        token = (strict.path / "api.token").read_text().strip()
        path = f"/v1/rounds/1/update?base_model_hash={task.base_model_hash}&sample_count=1"
        head = f"PUT {path} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\nContent-Length: 1000\r\n\r\n"
        connection.sendall(head.encode())
        assert connection.recv(4096).startswith(b"HTTP/1.1 403")

    other.submit_update(1)
    cluster.wait_for_round(1)
    entry = strict.get_entry(1)
    assert strict.name in entry["voters"] and [update["member"] for update in entry["updates"]] == [other.name]

    late.start()
    for peer in (strict, other):
        run_command("study", "set", peer.path, assignment)
    cluster.wait_for_round(2)
    cluster.start_trainers()
    cluster.wait_for_round(3)
    assert len(strict.get_entry(3)["updates"]) == 3


def test_requirement_applies_to_the_sum_of_each_group():
    config = PeerConfig("site-0", bytes(32), None, require_min_updates=6)
    assert config.find_unmet_requirement(Study(12, secure_aggregation=True, min_updates=6).state) is None
    state = Study(12, secure_aggregation=True, min_updates=6, max_group_size=8).state
    assert "4 groups, whose sums need only 3 updates" in config.find_unmet_requirement(state)


@pytest.mark.parametrize("table", [{"require_min_updates": 0}, {"require_secure_aggregation": "yes"}])
def test_invalid_requirement_is_refused(table):
    with pytest.raises(SwarmLedgerError, match=next(iter(table))):
        parse_config({"name": "site", "api_listen": "127.0.0.1:1", **table})
