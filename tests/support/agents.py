"""A site's `swarmledger agent` as a real process."""

import json
import os
import signal

import psutil
import tomlkit

from harness.polling import wait_until
from harness.processes import COMMAND, read_log_tail, start_process
from swarmledger.agent.runs import Run


def is_process_alive(process_id):
    try:
        return psutil.Process(process_id).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


class AgentProcess:
    """`config` is the content of agent.toml. The trainer gets `data_path` as DATA_DIRECTORY."""

    def __init__(self, peer, *arguments, process_environment=None, **config):
        self.peer, self.process = peer, None
        self.data_path = peer.path.with_name(f"{peer.name}-data")
        self.log_path = peer.path.with_name(f"{peer.name}-agent.log")
        self.work_path = peer.path / config.get("work_directory", "agent")
        self._arguments, self._environment = arguments, os.environ | (process_environment or {})
        self.data_path.mkdir(exist_ok=True)
        config["environment"] = {"DATA_DIRECTORY": str(self.data_path)} | config.get("environment", {})
        (peer.path / "agent.toml").write_text(tomlkit.dumps(config))

    def start(self):
        command = [*COMMAND, "agent", self.peer.path, *self._arguments]
        self.process = start_process(command, self.log_path, env=self._environment)
        return self

    def stop(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        return self.process.wait(90)

    def kill(self):
        self.stop(signal.SIGKILL)

    def list_runs(self):
        """Return the records of tests/agent/trainer.py."""
        path = self.data_path / "runs.jsonl"
        return list(map(json.loads, path.read_text().split("\n")[:-1])) if path.exists() else []

    def wait_for_run(self, number):
        return wait_until(lambda: self.list_runs()[number - 1 :], f"run {number} at {self.peer.name}")[0]

    def list_live_runs(self):
        return [run for run in self.list_runs() if is_process_alive(run["pid"]) or is_process_alive(run["worker_pid"])]

    def wait_for_no_run(self, timeout_seconds=60):
        wait_until(lambda: not self.list_live_runs(), f"the end of the trainers at {self.peer.name}", timeout_seconds)

    def format_logs(self):
        paths = self.log_path, *self.work_path.glob("*/trainer.log")
        return "\n".join(f"--- {path}\n{read_log_tail(path)}" for path in paths)

    def close(self):
        if self.process is not None:
            self.kill()
        for path in self.work_path.glob("*/runs/*"):
            Run(path.resolve()).kill_processes()
