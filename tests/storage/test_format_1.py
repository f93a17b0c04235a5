"""Every release must read and continue a site that format version 1 wrote. Never regenerate `format-1-site`.

Its key is a throwaway that belongs to no real study. Its ledger has merges, pruned models, an incarnation claim and
every kind of change except `finish`, and ends with this site as the only member.
"""

import shutil
from pathlib import Path

import pytest

from swarmledger.site.config import format_config, parse_config
from tests.support.cluster import PeerProcess, run_json_command, wait_until
from tests.support.ports import PortReservations

EXPECTED_REPORT = {
    "study_id": "0246dceb10f5b008c6ff0ac491c200343ec913d31828976ca50d3bfafdeafc3f",
    "committed_round": 14,
    "entry_hash": "6bb94e16f3ecc69b503875b4be972fee67aa055bd4f1381fb8febd428a5e6924",
    "verified_model_count": 3,
    "is_valid": True,
    "missing_model_rounds": [],
}


@pytest.fixture
def site_path(tmp_path):
    return shutil.copytree(Path(__file__).with_name("format-1-site"), tmp_path / "site")


@pytest.fixture
def peer(site_path):
    ports, peer = PortReservations(), PeerProcess(site_path)
    config = parse_config({"name": peer.name, "api_listen": f"127.0.0.1:{ports.reserve()}"})
    (site_path / "peer.toml").write_text(format_config(config))
    for name in ("api.token", "read.token"):
        (site_path / name).write_text(f"test-{name}")
    yield peer
    peer.kill()
    ports.release()


def test_site_verifies(peer):
    report = run_json_command("verify", peer.path)
    assert {field: report[field] for field in EXPECTED_REPORT} == EXPECTED_REPORT


def test_peer_continues_the_study(peer):
    run_json_command("confirm-disk", peer.path)
    peer.start()
    peer.wait_for_state("ready")
    wait_until(lambda: peer.get_status()["voting"], "the new incarnation to be recorded")
    round_number = peer.get_status()["committed_round"] + 1
    wait_until(lambda: peer.submit_update(round_number), "the update to be accepted")
    assert wait_until(lambda: peer.get_entry(round_number))["updates"][0]["member"] == peer.name
    entries = [peer.get_entry(number) for number in range(EXPECTED_REPORT["committed_round"] + 2)]
    assert entries[-1]["parent_hash"] == EXPECTED_REPORT["entry_hash"]
    change_types = {change["type"] for entry in entries for change in entry["changes"]}
    assert change_types == {"add", "remove", "replace", "set", "pause", "resume"}
    assert any(entry["new_incarnations"] for entry in entries[:-1])
