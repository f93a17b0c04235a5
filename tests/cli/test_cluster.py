import contextlib
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import numpy as np
import psutil
import pytest
import safetensors.numpy

from benchmarks.resources import is_running
from swarmledger.cluster import resources
from swarmledger.cluster.launcher import _choose_slice_seconds
from swarmledger.cluster.sites import find_sites
from swarmledger.demo.model import create_initial_weights
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.members import split_address
from swarmledger.storage.models import create_layout
from tests.support.cluster import COMMAND, TIMEOUT_SECONDS, create_weights, run_command, wait_until

INPUTS = ("--study", "study.toml", "--model", "initial.safetensors")


@pytest.fixture(autouse=True)
def create_inputs(cli):
    Path("study.toml").write_text('name = "trial"\n')
    safetensors.numpy.save_file(create_weights(), "initial.safetensors")


@pytest.fixture
def launched_cluster(create_cluster):
    with launch_cluster(create_cluster(3, start=False, round_interval_seconds=0.5)) as result:
        yield result


@contextlib.contextmanager
def launch_cluster(cluster, *options):
    """Run `cluster up`, and yield the cluster, the launcher and the peers' processes."""
    with open("launcher.log", "w") as log:
        launcher = subprocess.Popen([*COMMAND, "cluster", "up", cluster.directory, *options], stdout=log, stderr=log)
    for peer in cluster:
        peer.log_path = peer.path / "peer.log"
    try:
        wait_until(lambda: "3 of 3 peers are up" in Path("launcher.log").read_text(), "the launcher's report")
        yield cluster, launcher, [psutil.Process(int((peer.path / "peer.pid").read_text())) for peer in cluster]
    finally:
        launcher.kill()
        launcher.wait()


def test_sites_are_spread_over_hosts_with_separate_models(cli):
    cli.get_output("cluster", "init", "trial", "--peers", 5, *INPUTS, "--hosts", "left,right", "--base-port", 7000)
    sites = find_sites(Path("trial"), "right")
    assert [(site.config.name, site.config.address, site.config.api_listen) for site in sites] == [
        ("site-0001", "right:7002", "127.0.0.1:7003"),
        ("site-0003", "right:7006", "127.0.0.1:7007"),
    ]
    assert len({path.stat().st_ino for path in Path("trial").glob("*/data/models/*")}) == 5
    assert cli.get_json("verify", sites[1].path)["verified_model_count"] == 1
    assert "pass --host with one of left, right" in cli.get_error("cluster", "up", "trial")
    assert "no site is on the host 'top'" in cli.get_error("cluster", "up", "trial", "--host", "top")
    assert "never overwritten" in cli.get_error("cluster", "init", "trial", "--peers", 5, *INPUTS)


def test_cluster_init_keeps_the_marker_of_an_unmounted_site(cli):
    cli.get_output("cluster", "init", "first", "--peers", 1, *INPUTS)
    Path("first").rename("unmounted")
    cli.get_output("cluster", "init", "second", "--peers", 1, *INPUTS)
    Path("unmounted").rename("first")
    assert cli.get_json("inspect", "first/site-0000")["data_directory"] == "original"


def test_refused_cluster_leaves_no_directory(cli):
    assert "need the ports" in cli.get_error("cluster", "init", "trial", "--peers", 5, *INPUTS, "--base-port", 65530)
    Path("study.toml").write_text('name = "trial"\nmerge = "median"')
    assert "at most 96 members" in cli.get_error("cluster", "init", "trial", "--peers", 97, *INPUTS)
    assert not Path("trial").exists()


def test_port_and_file_limit_shortages_are_named_together(create_cluster):
    cluster = create_cluster(2, start=False)
    address = find_sites(cluster.directory, None)[1].config.api_listen
    with socket.create_server(split_address(address)):
        options = {"check": False, "preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))}
        result = run_command("cluster", "up", cluster.directory, **options)
    assert result.returncode == 1
    assert f"site-0001 cannot listen on {address}" in result.stderr
    assert "(ulimit -n): 260 needed, the hard limit is 100" in result.stderr
    assert not list(cluster.directory.glob("*/peer.log"))


def test_memory_and_disk_shortages_are_named(create_cluster, monkeypatch):
    cluster = create_cluster(2, start=False)
    monkeypatch.setattr(resources, "PEER_MEMORY_BYTES", 10**15)
    monkeypatch.setattr(resources, "estimate_peak_bytes", lambda *_, **__: 10**18)
    with pytest.raises(SwarmLedgerError, match=r"memory: 2000000\.0 GB needed.*; disk: "):
        resources.check_resources(find_sites(cluster.directory, None))


def measure_used_bytes(peer):
    """Include the files that are deleted, but still open.

    The peer is paused, because a sample of a running one adds up files that never existed at the same time.
    """
    peer.pause()
    wait_until(lambda: psutil.Process(peer.process.pid).status() == psutil.STATUS_STOPPED, poll_seconds=0.001)
    descriptors = Path(f"/proc/{peer.process.pid}/fd").iterdir()
    sizes = {}
    for path in (*peer.data_path.rglob("*"), *descriptors):
        with contextlib.suppress(OSError):
            if path.resolve().is_relative_to(peer.data_path.resolve()):
                status = path.stat()
                sizes[status.st_ino] = 512 * status.st_blocks
    peer.resume()
    return sum(sizes.values())


@pytest.mark.parametrize("compression", ["int8", pytest.param("int2", marks=pytest.mark.slow)])
def test_demanded_disk_space_covers_the_peak(create_cluster, compression):
    weights = {"matrix": np.ones((2000, 2000), np.float32)}
    settings = {"compression": compression, "close_early": True, "round_interval_seconds": 600}
    cluster = create_cluster(2, weights=weights, retention={"keep_last": 1}, **settings)
    genesis = find_sites(cluster.directory, None)[0].read_genesis()
    layout, samples = create_layout(genesis), []
    cluster.start_trainers()
    wait_until(lambda: samples.append(measure_used_bytes(cluster[0])) or cluster.get_committed_round() >= 6)
    assert (
        2 * layout.file_size
        < max(samples)
        <= resources.estimate_peak_bytes(layout, genesis.settings, 2, has_equal_links=True)
    )


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_peer_outlives_the_launcher(launched_cluster, stop_signal):
    _, launcher, processes = launched_cluster
    processes[0].suspend()
    launcher.send_signal(stop_signal)
    assert launcher.wait(TIMEOUT_SECONDS) == (-signal.SIGKILL if stop_signal == signal.SIGKILL else 0)
    wait_until(lambda: not any(map(is_running, processes)), "the exit of all peers")


def test_dead_peer_is_reported_and_the_others_approve_and_commit(launched_cluster, cli):
    cluster, launcher, processes = launched_cluster
    cluster.start_trainers()
    cluster.wait_for_round(1, cluster.peers)
    os.kill(processes[2].pid, signal.SIGKILL)
    wait_until(lambda: "site-0002 was killed by signal 9" in Path("launcher.log").read_text())
    assert not (cluster[2].path / "peer.pid").exists()
    cli.get_output("study", "pause", cluster[0].path)
    wait_until(lambda: cli.get_json("proposal", "list", cluster[1].path)["proposals"])
    result = cli.get_json("cluster", "approve", cluster.directory, "--all")
    assert (result["approved_count"], list(result["failures"])) == (2, ["site-0002"])
    cluster[1].wait_for_state("paused")
    assert "already running" in cli.get_error("cluster", "up", cluster.directory)
    for process in processes[:2]:
        process.kill()
    assert launcher.wait(TIMEOUT_SECONDS) == 1


def test_failed_start_is_reported_with_its_cause(create_cluster):
    cluster = create_cluster(1, start=False)
    (cluster[0].path / "identity.key").unlink()
    result = run_command("cluster", "up", cluster.directory, check=False)
    assert result.returncode == 1
    assert "site-0000 exited with code 1 (error: cannot read" in result.stdout
    assert "identity.key" in result.stdout


def test_copied_cluster_trains_and_its_trainers_end_with_the_launcher(create_cluster):
    cluster = create_cluster(3, start=False, weights=create_initial_weights(0), min_updates=3, max_rounds=2)
    shutil.copytree(cluster.directory.rename("original"), cluster.directory)
    with launch_cluster(cluster, "--confirm-disks", "--train", "--straggler-fraction", "0") as (_, launcher, _):
        process = psutil.Process(launcher.pid)
        wait_until(lambda: len(process.children(recursive=True)) > len(cluster) + 1, "the trainer pool's workers")
        descendants = process.children(recursive=True)
        cluster.wait_for_round(2, cluster.peers)
        assert len(cluster.assert_agreement(cluster.peers)[2]["updates"]) == 3
    wait_until(lambda: not any(map(is_running, descendants)), "the exit of all peers and trainers")


def test_site_whose_disk_cannot_be_confirmed_still_starts(create_cluster):
    cluster = create_cluster(3, start=False)
    shutil.rmtree(cluster[2].data_path)
    with launch_cluster(cluster, "--confirm-disks"):
        cluster[2].wait_for_state("ready")
    assert "the disk was not confirmed" in (cluster[2].path / "peer.log").read_text()


@pytest.mark.parametrize(("peer_count", "expected_seconds"), [(40, 0.0), (256, 0.05), (1000, 0.032), (1280, 0.025)])
def test_only_crowded_peers_get_long_time_slices(monkeypatch, peer_count, expected_seconds):
    monkeypatch.setattr("swarmledger.cluster.launcher.get_core_count", lambda: 32)
    assert _choose_slice_seconds(peer_count) == pytest.approx(expected_seconds)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has SCHED_BATCH")
def test_batch_scheduling_keeps_the_niceness():
    script = (
        "import os; from swarmledger.processes import set_batch_scheduling; niceness = os.nice(1); "
        "set_batch_scheduling(0.02); assert (os.sched_getscheduler(0), os.nice(0)) == (os.SCHED_BATCH, niceness)"
    )
    subprocess.run([sys.executable, "-c", script], check=True)
