"""The commands that talk to a running peer."""

import hashlib
import re
import socket
import tomllib
from pathlib import Path
from urllib.parse import urlsplit

from swarmledger.client.http import ApiConnection
from swarmledger.ledger.members import split_address
from tests.support.cluster import run_command, wait_until


def find_change(cluster, proposal_id):
    changes = (change for entry in cluster.assert_agreement() for change in entry["changes"])
    return next((change for change in changes if change["proposal_id"] == proposal_id), None)


def start_ready_cluster(create_cluster, peer_count):
    cluster = create_cluster(peer_count, round_interval_seconds=0.5)
    cluster.start_trainers()
    cluster.wait_for_round(1)
    return cluster


def test_status_dashboard_and_export_beside_a_running_peer(create_cluster, cli):
    cluster = start_ready_cluster(create_cluster, 3)
    path = cluster[0].path
    assert cli.get_json("status", path)["name"] == "site-0000"
    assert "3 (site-0000, site-0001, site-0002)" in cli.get_output("status", path)
    url = urlsplit(cli.get_output("dashboard", path).strip())
    read_token = url.fragment.removeprefix("token=")
    assert read_token == (path / "read.token").read_text().strip()
    assert ApiConnection(url.hostname, url.port, read_token).request_json("GET", "/v1/status")["name"] == "site-0000"
    cluster.wait_for_more_rounds(1)
    cli.get_output("export", path, "--round", round_number := cluster[0].get_status()["model_round"], "--output", "out")
    assert hashlib.sha256(Path("out").read_bytes()).hexdigest() == cluster[0].get_entry(round_number)["model_hash"]
    assert cli.get_json("verify", path)["committed_round"] >= round_number
    wait_until(lambda: cli.invoke("status", path, "--check")[0] == 0, "a status without warnings")
    cluster[1].kill()
    cluster[2].kill()
    cluster[0].wait_for_state("no_quorum")
    assert "warnings" in cli.get_error("status", path, "--check")
    assert "cannot reach the peer" in cli.get_error("status", cluster[1].path)


def test_run_refuses_a_second_peer_and_a_port_in_use(create_cluster):
    (peer,) = create_cluster(1)
    result = run_command("run", peer.path, check=False)
    assert (result.returncode, result.stderr) == (1, f"error: a peer is already running on {peer.path}\n")
    assert peer.stop() == 0
    config = tomllib.loads((peer.path / "peer.toml").read_text())
    for address in (config["listen"], config["api_listen"]):
        with socket.create_server(split_address(address)):
            result = run_command("run", peer.path, check=False)
        assert result.returncode == 1
        assert result.stderr.splitlines()[-1].startswith("error: ")
        assert address in result.stderr.splitlines()[-1]


def test_whole_number_and_float_count_as_one_setting(create_cluster, cli):
    first, second, _ = (peer.path for peer in start_ready_cluster(create_cluster, 3))
    proposal_id = cli.get_json("study", "set", first, "round_interval_seconds=300.0")["proposal_id"]
    assert cli.get_json("study", "set", second, "round_interval_seconds=300")["proposal_id"] == proposal_id


def test_settings_change_needs_a_majority_and_can_be_withdrawn(create_cluster, cli):
    cluster = start_ready_cluster(create_cluster, 3)
    first, second, third = (peer.path for peer in cluster)
    assert "min_update" in cli.get_error("study", "set", first, "min_update=2")
    for assignment in ('retention.keep_best={metric="loss"}', "retention.keep_best.metric=loss"):
        assert "needs retention.keep_best.mode" in cli.get_error("study", "set", first, assignment)
    proposal = cli.get_json("study", "set", first, "training.optimizer=adam", "min_updates=2")
    proposal_id = proposal["proposal_id"]
    assert proposal["state"] == "pending"
    wait_until(lambda: "needs 1 more of site-0001, site-0002" in cli.get_output("proposal", "list", second))
    assert 'training.optimizer="adam"' in cli.get_output("proposal", "list", second)
    cli.get_output("proposal", "withdraw", first, proposal_id)
    wait_until(lambda: not any(row["approvers"] for row in cli.get_json("proposal", "list", third)["proposals"]))
    assert cli.get_json("study", "set", second, "min_updates=2", "training.optimizer=adam") == proposal
    wait_until(lambda: cli.get_json("proposal", "list", third)["proposals"])
    cli.get_output("proposal", "approve", third, proposal_id[:8].upper())
    change = wait_until(lambda: find_change(cluster, proposal_id))
    assert change["settings"] == {"min_updates": 2, "training.optimizer": "adam"}
    cluster.wait_for_more_rounds(1)
    cluster[2].stop()
    settings = cli.get_json("study", "show", third)
    assert (settings["min_updates"], settings["training"], settings["max_rounds"]) == (2, {"optimizer": "adam"}, None)
    assert re.search('^training.optimizer: +"adam"$', cli.get_output("study", "show", third), re.MULTILINE)


def test_members_are_added_replaced_and_removed(create_cluster, cli):
    cluster = start_ready_cluster(create_cluster, 1)
    founder = cluster[0]

    def wait_for_members(*names):
        wait_until(lambda: founder.get_status()["members"] == list(names), f"the members {names}")

    joiner = cluster.add_site("[b]東京[/b]")
    joiner.start()
    cli.get_output("member", "add", founder.path, joiner.path / "member.json")
    wait_for_members(founder.name, joiner.name)
    assert joiner.name in cli.get_output("member", "list", founder.path)
    replacement = cluster.add_site("Zürich")
    replacement.start()
    joiner.wait_for_state("ready")
    for peer in (founder, joiner):
        cli.get_output("member", "replace", peer.path, joiner.name, replacement.path / "member.json")
    wait_for_members(founder.name, replacement.name)
    replacement.wait_for_state("ready")
    assert "nobody" in cli.get_error("member", "remove", founder.path, "nobody")
    cli.get_output("member", "remove", replacement.path, "Zu\u0308rich")
    wait_for_members(founder.name)
    assert f"replace {joiner.name} by Zürich" in cli.get_output("log", founder.path)


def test_study_is_paused_resumed_and_finished(create_cluster, cli):
    (peer,) = start_ready_cluster(create_cluster, 1)
    for action, state in (("pause", "paused"), ("resume", "ready"), ("finish", "finished")):
        cli.get_output("study", action, peer.path)
        peer.wait_for_state(state)
    notes = [change["type"] for entry in cli.get_json("log", peer.path)["entries"] for change in entry["changes"]]
    assert notes == ["pause", "resume", "finish"]


def test_change_that_cannot_take_effect_is_refused(create_cluster, cli):
    (peer,) = start_ready_cluster(create_cluster, 1)

    def apply_settings(*assignments):
        wait_until(lambda: cli.get_json("study", "set", peer.path, *assignments)["state"] == "applied")

    for assignments in (["clip_distance=1"], ["merge=clipped_mean"], ["merge=mean", "clip_distance="]):
        apply_settings(*assignments)
    assert "needs clip_distance" in cli.get_error("study", "set", peer.path, "merge=clipped_mean")
    apply_settings("max_rounds=1")
    assert "the study finished" in cli.get_error("study", "set", peer.path, "max_rounds=1000")
