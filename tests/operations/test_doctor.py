import contextlib
import subprocess

import psutil
import pytest

from swarmledger.ledger.segment import Fork, Segment
from swarmledger.storage.data_directory import FORK_NAME
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk
from tests.operations.sites import parse_doctor_output, run_doctor, wait_for_warning, wait_until_healthy
from tests.support.cluster import COMMAND, run_command, wait_until


def list_peer_connections(cluster):
    ports = {peer.port for peer in cluster}
    connections = (item for peer in cluster for item in psutil.Process(peer.process.pid).net_connections("tcp"))
    return {(item.laddr, item.raddr) for item in connections if item.raddr and item.raddr.port in ports}


def test_doctor_leaves_the_links_of_a_running_study_alone(cluster):
    for name in "abc":
        cluster.create_site(name, outbound_only=name == "c")
    cluster.found_study(round_interval_seconds=600, close_early=True, min_updates=3)
    cluster.start()
    wait_until_healthy(cluster)
    for peer in cluster:
        peer.submit_update(1)
    cluster.wait_for_round(1)
    connections = wait_until(lambda: len(found := list_peer_connections(cluster)) == 3 and found)
    checks, members = run_doctor(cluster[0].path)
    assert {name: check["outcome"] for name, check in checks.items()} == {
        "peer": "ok",
        "disk": "ok",
        "link": "unknown",
        "trainer": "ok",
        "hand-over": "ok",
    }
    assert (members["b"]["outcome"], members["b"]["outbound"]) == ("ok", True)
    assert (members["c"]["outcome"], members["c"]["outbound"], members["c"]["inbound"]) == ("ok", None, True)
    assert list_peer_connections(cluster) == connections
    assert "omit --listen" in run_command("doctor", cluster[0].path, "--listen", check=False).stderr


def test_sites_test_both_directions_before_a_study_exists(cluster):
    for name in "abc":
        cluster.create_site(name, outbound_only=name == "c")
    _, members = run_doctor(cluster[0].path, *cluster.member_paths)
    assert (members["b"]["outcome"], members["b"]["outbound"], members["c"]["outcome"]) == ("failed", False, "unknown")
    options = *cluster.member_paths, "--listen", "--listen-seconds", "120", "--json"
    processes = [
        subprocess.Popen([*COMMAND, "doctor", peer.path, *options], stdout=subprocess.PIPE) for peer in cluster
    ]
    outputs = [process.communicate()[0] for process in processes]
    directions = [
        {
            name: (item["outbound"], item["inbound"])
            for name, item in parse_doctor_output(process.returncode, output)[1].items()
        }
        for process, output in zip(processes, outputs, strict=True)
    ]
    assert directions == [
        {"b": (True, True), "c": (None, True)},
        {"a": (True, True), "c": (None, True)},
        {"a": (True, None), "b": (True, None)},
    ]
    assert [process.returncode for process in processes] == [0, 0, 0]


@pytest.mark.slow
def test_stopped_site_finds_another_key_another_study_and_a_stopped_member(cluster):
    cluster.start_mismatched_sites("stopped")
    checks, members = run_doctor(cluster[0].path)
    assert (checks["peer"]["outcome"], checks["disk"]["outcome"]) == ("failed", "ok")
    assert "0.264 Mbit/s" in checks["link"]["message"]
    for name, cause in {"other-study": "another study", "other-key": "another key", "stopped": "refused"}.items():
        assert members[name]["outcome"] == "failed"
        assert cause in members[name]["message"]
    result = run_command("doctor", cluster[0].path, check=False)
    assert result.stderr == "error: failed checks: peer, other-study, other-key, stopped\n"
    assert "another key" in result.stdout


@pytest.mark.slow
def test_doctor_fails_on_a_stopped_trainer(create_cluster):
    (peer,) = create_cluster(1, round_interval_seconds=0.5)
    wait_for_warning(peer, "trainer_stopped")
    assert run_doctor(peer.path)[0]["trainer"]["outcome"] == "failed"


@pytest.mark.slow
def test_doctor_fails_on_a_forked_peer(create_cluster):
    (peer,) = create_cluster(1, round_interval_seconds=600)
    peer.stop()
    with contextlib.closing(Database(LocalDisk(peer.data_path))) as database:
        database.write({FORK_NAME: Fork((1, 0), (bytes(32), b"1" * 32), Segment())})
    peer.start()
    wait_for_warning(peer, "forked")
    assert run_doctor(peer.path)[0]["forked"]["outcome"] == "failed"
