"""Restricted networks, with real nftables rules."""

import os
import shutil
import socket
import subprocess
import time

import pytest

from harness.namespaces import PrivateNetwork
from swarmledger.plain_http import PLAIN_HTTP_VARIABLE
from tests.operations.sites import parse_doctor_output, wait_for_warning, wait_until_healthy
from tests.support.cluster import COMMAND, create_weights, wait_until

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("nft"), reason="needs root, nftables and iproute2"),
]

IDLE_TIMEOUT_SECONDS = 5


@pytest.fixture
def create_site(cluster, monkeypatch):
    monkeypatch.setenv(PLAIN_HTTP_VARIABLE, "1")
    with PrivateNetwork() as network:
        network.enter_as_host()

        def create(name, outbound_only=False):
            namespace = network.add_host()
            peer = cluster.create_site(name, namespace.address, outbound_only, namespace)
            if outbound_only:
                namespace.filter_input("ct state established accept", f"tcp dport != {peer.port + 1} counter drop")
            return peer

        yield create
        cluster.close()


def wait_for_entry(peer, condition, description):
    """Return the first entry after the newest one that satisfies `condition`."""
    round_number = peer.get_status()["committed_round"]

    def check_next_entry():
        nonlocal round_number
        entry = peer.get_entry(round_number + 1)
        round_number += 1
        return condition(entry) and entry

    return wait_until(check_next_entry, description)


def wait_for_complete_merge(peer):
    return wait_for_entry(peer, lambda entry: not entry["excluded"], "a round that merges every site")


def get_link(peer, name):
    return next(member["link"] for member in peer.request("GET", "/v1/members")["members"] if member["name"] == name)


def test_outbound_only_members_vote_contribute_lead_and_catch_up(cluster, create_site):
    hub, first, second = create_site("hub"), create_site("first", True), create_site("second", True)
    cluster.found_study(weights=create_weights(300_000), retention={"keep_last": 20})
    cluster.start()
    cluster.start_trainers()
    wait_for_complete_merge(hub)
    wait_until_healthy(cluster)
    wait_until(lambda: get_link(first, "second") == "relay")
    second.wipe()
    entry = wait_for_entry(hub, lambda entry: "second" not in entry["voters"], "a round without the second site")
    assert entry["voters"] == ["hub", "first"]
    cluster.wait_for_more_rounds(2)
    second.start()
    wait_until(lambda: second.get_status()["voting"])
    entry = wait_for_complete_merge(hub)
    assert wait_until(lambda: second.get_model(entry["round"])) == hub.get_model(entry["round"])

    # The rotation prefers sites that accept connections, so the others lead only when those cannot.
    hub.stop()
    hub.start("--restored")
    wait_until(lambda: hub.get_status()["voting"])
    cluster.wait_for_more_rounds(1)
    (entry,) = (entry for entry in cluster.assert_agreement() if "hub" in entry["new_incarnations"])
    assert entry["leader"] in ("first", "second")
    first.stop()
    wait_for_entry(hub, lambda entry: entry["voters"] == ["hub", "second"], "a round with the second site's vote")


def test_members_that_cannot_connect_are_both_merged_through_a_relay(cluster, create_site):
    left, right, relay = (create_site(name) for name in ("left", "right", "relay"))
    left.namespace.filter_input(f"ip saddr {right.host} counter drop")
    right.namespace.filter_input(f"ip saddr {left.host} counter drop")
    cluster.found_study(
        weights=create_weights(300_000), round_interval_seconds=30, close_early=True, min_updates=3, max_rounds=6
    )
    cluster.start()
    cluster.start_trainers()
    cluster.wait_for_round(6)
    entries = cluster.assert_agreement()[1:]
    assert [len(entry["updates"]) for entry in entries] == [3] * 6
    assert {"left", "right"} <= {entry["leader"] for entry in entries}
    assert left.get_model(6) == right.get_model(6) == relay.get_model(6)
    assert left.namespace.count_dropped_packets() and right.namespace.count_dropped_packets()
    output = left.namespace.run_tool(*COMMAND, "doctor", left.path, "--timeout-seconds", "3", "--json")
    members = parse_doctor_output(0, output)[1]
    assert (members["right"]["outcome"], members["right"]["outbound"]) == ("warning", False)
    assert "relay" in members["right"]["message"]


@pytest.mark.parametrize("has_relay", [True, False])
def test_mtu_black_hole_is_named_and_bypassed(cluster, create_site, has_relay):
    tunneled, far, near = (create_site(name) for name in ("tunneled", "far", "near"))
    cluster.found_study(weights=create_weights(300_000), retention={"keep_last": 20})
    cluster.start()
    cluster.start_trainers()
    wait_for_complete_merge(far)
    others = [far] if has_relay else [far, near]
    for sender, receiver in [pair for other in others for pair in ((tunneled, other), (other, tunneled))]:
        receiver.namespace.filter_input(f"ip saddr {sender.host} meta length > 1400 counter drop")
    wait_for_warning(far, "link_degraded", "from tunneled to far", "MTU")
    command = [*far.namespace.prefix, *COMMAND, "doctor", far.path, "--timeout-seconds", "3", "--json"]
    result = subprocess.run(command, capture_output=True)
    members = parse_doctor_output(result.returncode, result.stdout)[1]
    assert members["tunneled"]["outcome"] == "failed" and "MTU black hole" in members["tunneled"]["message"]
    assert members["near"]["outcome"] == "ok"
    expected_names = {"far", "near"} | ({"tunneled"} if has_relay else set())
    for _ in range(3):
        wait_for_entry(far, lambda entry: {item["member"] for item in entry["updates"]} == expected_names, "a merge")
    for site in cluster:
        site.namespace.run_tool("nft", "flush", "ruleset")
    wait_for_complete_merge(far)
    wait_until_healthy(cluster)


def test_keepalives_hold_a_link_through_a_firewall_that_cuts_idle_connections(cluster, create_site):
    hub, inner = create_site("hub"), create_site("inner", outbound_only=True)
    # A packet of a connection that the firewall has forgotten is invalid.
    hub.namespace.filter_input("ct state invalid counter drop")
    settings = f"nf_conntrack_tcp_timeout_established={IDLE_TIMEOUT_SECONDS}", "nf_conntrack_tcp_loose=0"
    hub.namespace.run_tool("sysctl", *(f"net.netfilter.{setting}" for setting in settings))
    cluster.found_study(round_interval_seconds=86400, start_paused=True)
    cluster.start()
    inner.wait_for_state("paused")

    def list_connections():
        lines = inner.namespace.run_tool("ss", "-Htn", "state", "established", f"dport = :{hub.port}").splitlines()
        return [line.split()[2:] for line in lines]

    (connection,) = list_connections()
    with socket.create_connection((hub.host, hub.port + 1), timeout=2) as idle_stream:
        time.sleep(3 * IDLE_TIMEOUT_SECONDS)
        assert hub.namespace.count_dropped_packets() == 0
        idle_stream.sendall(b"GET / HTTP/1.1\r\nHost: peer\r\n\r\n")
        with pytest.raises(TimeoutError):
            idle_stream.recv(1)
    assert list_connections() == [connection]
    assert [peer.get_status()["warnings"] for peer in cluster] == [[], []]


def test_doctor_finds_a_closed_inbound_port_before_the_study(cluster, create_site):
    open_site, closed_site = create_site("open"), create_site("closed")
    closed_site.namespace.filter_input(f"tcp dport {closed_site.port} counter drop")
    options = *cluster.member_paths, "--listen", "--listen-seconds", "10", "--timeout-seconds", "3", "--json"
    processes = [
        subprocess.Popen([*peer.namespace.prefix, *COMMAND, "doctor", peer.path, *options], stdout=subprocess.PIPE)
        for peer in (open_site, closed_site)
    ]
    outputs = [process.communicate()[0] for process in processes]
    seen_closed = parse_doctor_output(processes[0].returncode, outputs[0])[1]["closed"]
    seen_open = parse_doctor_output(processes[1].returncode, outputs[1])[1]["open"]
    assert (seen_closed["outcome"], seen_closed["outbound"], seen_closed["inbound"]) == ("warning", False, True)
    assert (seen_open["outcome"], seen_open["outbound"], seen_open["inbound"]) == ("warning", True, None)
    assert "inbound firewall" in seen_open["message"]


def test_slow_link_is_reported_with_the_rate_it_needs(cluster, create_site):
    sites = [create_site(name) for name in ("a", "b", "slow")]
    sites[2].namespace.limit_rate("rate 4mbit burst 32kb latency 100ms", limits_upload=False)
    weights = create_weights(500_000)
    weights["weight"] = weights["weight"].reshape(500, -1)
    cluster.found_study(weights=weights, retention={"keep_last": 20})
    cluster.start()
    cluster.start_trainers(sites[:2])
    wait_for_warning(sites[2], "slow_link", "link of slow", "needs more than 32 Mbit/s", 'compression = "int2"')
    wait_for_warning(sites[0], "slow_link", "at slow;", "needs more than 32 Mbit/s", 'compression = "int2"')
    assert 'set compression = "int2"' in wait_until(
        lambda: sites[2].request("GET", "/v1/diagnostics")["compression_advice"]
    )
