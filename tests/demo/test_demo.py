import contextlib
import os
import signal
import socket
import subprocess

import psutil
import pytest
from rich.console import Console

from benchmarks.resources import is_running
from swarmledger.demo.study import run_demo
from swarmledger.demo.workspace import Workspace
from swarmledger.errors import SwarmLedgerError
from swarmledger.site.directory import Site
from tests.support.cluster import COMMAND, run_json_command, wait_until
from tests.support.ports import PortReservations


@pytest.mark.slow
@pytest.mark.long_running
def test_default_demo_beats_the_best_single_site():
    result = run_json_command("demo")
    assert 4_500_000 < result["parameter_count"] < 5_500_000
    assert result["swarm_auc"] >= 0.95
    assert result["swarm_auc"] == result["study_aucs"]["steps-8"] > result["study_aucs"]["steps-2"]
    assert result["swarm_auc"] > result["best_single_site_auc"]


def test_swarm_of_one_site_equals_that_site_alone():
    result = run_json_command("demo", "--peers", 1, "--rounds", 2)
    quantized = run_json_command("demo", "--peers", 1, "--rounds", 2, "--compression", "int8")
    assert quantized["model_hash"] != result["model_hash"]
    assert quantized["swarm_auc"] == pytest.approx(result["swarm_auc"], abs=0.02)
    assert result["swarm_auc"] == pytest.approx(result["best_single_site_auc"], abs=1e-4)
    assert result["swarm_auc"] > 0.7


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, pytest.param(signal.SIGKILL, marks=pytest.mark.slow)])
def test_interrupted_demo_leaves_no_process(tmp_path, stop_signal):
    command = [*COMMAND, "demo", "--peers=2", "--rounds=1000"]
    process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env=os.environ | {"TMPDIR": str(tmp_path)})
    try:
        assert any(line.startswith("round") for line in process.stderr)
        descendants = psutil.Process(process.pid).children(recursive=True)
        assert len(descendants) >= 5
        process.send_signal(stop_signal)
        assert "Traceback" not in process.communicate(timeout=60)[1]
    finally:
        process.kill()
    wait_until(lambda: not any(map(is_running, descendants)), "the demo's processes to exit")
    if stop_signal == signal.SIGINT:
        assert process.returncode == 130
        assert list(tmp_path.iterdir()) == []


def assign_duplicate_port(workspace):
    """Both sites pass the launcher's check of their ports, and then one peer cannot bind."""
    first, second = (Site(workspace.directory / "cluster" / f"site-000{index}") for index in range(2))
    path = second.path / "peer.toml"
    path.write_text(path.read_text().replace(second.config.listen, first.config.listen))


@pytest.mark.slow
def test_demo_uses_the_ports_from_its_base_port():
    with contextlib.closing(socket.socket()) as listener, contextlib.ExitStack() as stack:
        stack.callback((ports := PortReservations()).release)
        options = ("--peers", 2, "--rounds", 1, "--base-port", base_port := ports.reserve(4))
        assert run_json_command("demo", *options)["model_hash"]
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind(("127.0.0.1", base_port + 3))
        listener.listen()
        result = subprocess.run([*COMMAND, "demo", *map(str, options)], capture_output=True, text=True, check=False)
    assert result.returncode == 1 and str(base_port + 3) in result.stderr and "Traceback" not in result.stderr


def test_demo_names_a_peer_that_cannot_bind_its_port(monkeypatch):
    def start_process(workspace, name, *arguments, start=Workspace.start_process):
        if name == "cluster":
            assign_duplicate_port(workspace)
        start(workspace, name, *arguments)

    monkeypatch.setattr(Workspace, "start_process", start_process)
    with pytest.raises(SwarmLedgerError, match=r"site-000[01] exited with code 1 .*already in use"):
        run_demo(2, 2, 0, "lossless", False, Console(quiet=True))


@pytest.mark.parametrize("stopped_name", ["cluster", "trainer"])
def test_demo_ends_when_a_process_exits_early_with_code_0(monkeypatch, stopped_name):
    def start_process(workspace, name, *arguments, start=Workspace.start_process):
        start(workspace, name, *(("swarmledger", "--version") if name == stopped_name else arguments))

    monkeypatch.setattr(Workspace, "start_process", start_process)
    with pytest.raises(SwarmLedgerError, match=f"{stopped_name} process was stopped before round 1"):
        run_demo(1, 2, 0, "lossless", False, Console(quiet=True))
