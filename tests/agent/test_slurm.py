"""`--launcher slurm` against a real Slurm of one node, with its own configuration, key and ports."""

import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.processes import start_process
from tests.agent.studies import approve_code, propose_code, wait_for_agent_state
from tests.support.certificates import Authority
from tests.support.cluster import run_json_command, wait_until
from tests.support.ports import PortReservations

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(
        os.getuid() != 0 or not all(map(shutil.which, ("munged", "slurmctld", "slurmd", "sbatch"))),
        reason="needs root, munge, slurmctld and slurmd",
    ),
]
CONFIG = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={port}
SlurmdPort={node_port}
SlurmUser=root
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
ProctrackType=proctrack/linuxproc
MpiDefault=none
MailProg=/bin/true
MessageTimeout=5
ReturnToService=2
SchedulerParameters=batch_sched_delay=0,sched_interval=1
SlurmdParameters=config_overrides
NodeName=node NodeHostname={host} NodeAddr=127.0.0.1 CPUs=1
PartitionName=gpu Nodes=node State=UP
"""


class Slurm:
    def __init__(self, directory, port):
        self._directory, self._processes = directory, {}
        self.environment = {"SLURM_CONF": str(directory / "slurm.conf")}
        host = socket.gethostname().partition(".")[0]
        (directory / "slurm.conf").write_text(
            CONFIG.format(host=host, port=port, node_port=port + 1, directory=directory)
        )
        (directory / "munge.key").touch(0o600)
        (directory / "munge.key").write_bytes(os.urandom(128))

    def start(self):
        names = {"socket": "socket", "key-file": "key", "pid-file": "pid", "seed-file": "seed"}
        paths = (f"--{option}={self._directory}/munge.{suffix}" for option, suffix in names.items())
        self.start_daemon("munged", "--foreground", "--force", *paths)
        wait_until((self._directory / "munge.socket").exists, "the socket of munged")
        self.start_daemon("slurmctld", "-D")
        self.start_daemon("slurmd", "-D", "-N", "node")
        wait_until(lambda: self.run_command("sinfo", "--noheader", "--format=%T") == ["idle"], "an idle node")

    def start_daemon(self, *command):
        self._processes[command[0]] = start_process(
            command, self._directory / f"{command[0]}.log", env=os.environ | self.environment
        )

    def stop_daemon(self, name):
        (process := self._processes.pop(name)).terminate()
        process.wait(60)

    def run_command(self, *command):
        return subprocess.run(command, env=os.environ | self.environment, capture_output=True, text=True).stdout.split()

    def list_job_states(self):
        return self.run_command("squeue", "--noheader", "--format=%T")

    def set_partition_state(self, state):
        self.run_command("scontrol", "update", "PartitionName=gpu", f"State={state}")

    def close(self):
        for name in reversed(list(self._processes)):
            self.stop_daemon(name)
            print((self._directory / f"{name}.log").read_text()[-2000:])


@pytest.fixture
def slurm():
    ports = PortReservations()
    # The path of a Unix socket may have 107 bytes.
    with tempfile.TemporaryDirectory() as directory:
        cluster = Slurm(Path(directory), ports.reserve(2))
        try:
            cluster.start()
            yield cluster
        finally:
            cluster.close()
            ports.release()


def test_jobs_train_a_study_through_faults(slurm, create_cluster, create_agent, code_directory, tmp_path):
    cluster = create_cluster(1, start=False, close_early=True)
    peer = cluster[0]
    Authority(tmp_path / "ca.pem").enable_https(peer.path)
    peer.start()
    propose_code(peer, code_directory)
    config = {"work_directory": str(tmp_path / "shared %j 'x'"), "process_environment": slurm.environment}
    agent = create_agent(peer, "--launcher", "slurm", **config).start()
    wait_until(lambda: "sbatch has exited with code 1" in agent.log_path.read_text(), "the refusal of sbatch")
    agent.stop()

    slurm.set_partition_state("DOWN")
    agent = create_agent(peer, "--launcher", "slurm", sbatch_options=["--partition=gpu"], **config).start()
    wait_until(lambda: slurm.list_job_states() == ["PENDING"], "a pending job")
    wait_for_agent_state(peer, "starting")
    agent.kill()
    run_json_command("code", "revoke", peer.path)
    slurm.set_partition_state("UP")
    wait_until(lambda: "not started: this site has revoked" in agent.format_logs(), "the runner's refusal")
    assert not agent.list_runs()

    approve_code(peer)
    assert "SLURM_JOB_ID" in agent.start().wait_for_run(1)["environment"]
    slurm.stop_daemon("slurmctld")
    agent.kill()
    agent.start()
    wait_until(lambda: "squeue has exited" in agent.log_path.read_text(), "the failure of squeue")
    slurm.start_daemon("slurmctld", "-D")
    wait_for_agent_state(peer, "running")
    Authority(tmp_path / "ca.pem").issue_certificate(peer.path)
    cluster.wait_for_more_rounds(2)
    assert len(agent.list_runs()) == 1

    wait_until(lambda: slurm.list_job_states() == ["RUNNING"], "the recovered job")
    slurm.run_command("scancel", agent.list_runs()[0]["environment"]["SLURM_JOB_ID"])
    agent.wait_for_run(2)
    cluster.wait_for_more_rounds(2)
    run_json_command("study", "finish", peer.path)
    assert wait_for_agent_state(peer, "finished") == 0
    assert not slurm.list_job_states()
    assert not agent.list_live_runs()
