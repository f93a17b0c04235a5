"""The process of one run: it unpacks the code, starts the trainer, stops it, and records its exit code.

It has only the trainer's token, and needs no agent. So a revocation, a change of the code or the finish also stops the
trainer while the agent is down, and a job that leaves a queue after one of the first two runs nothing.
"""

import contextlib
import ctypes
import logging
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

import psutil

from swarmledger.agent.isolation import NOT_EXECUTABLE_EXIT_CODE, create_isolated_command
from swarmledger.agent.permission import CURRENT_STATES, can_start_trainer, find_prohibition
from swarmledger.agent.runs import KILL_TIMEOUT_SECONDS, RUN_VARIABLE, Run, RunResult, RunSpecification
from swarmledger.client.http import ApiConnection, HttpStatusError
from swarmledger.client.retry import is_transient
from swarmledger.code.download import unpack_study_code
from swarmledger.errors import SwarmLedgerError

logger = logging.getLogger("swarmledger.runner")

_POLL_SECONDS = 0.1
_STATUS_POLL_SECONDS = 1.0
_CONNECT_TIMEOUT_SECONDS = 60.0
_LAST_STATUS_TIMEOUT_SECONDS = 15.0
_PR_SET_CHILD_SUBREAPER = 36
_MIN_FINISH_TIMEOUT_SECONDS = 30.0
_FINISH_TIMEOUT_REASON = "its time to score the final model is over"
_FINISH_REASON = "the study has finished"
# The errors of GET /v1/status for a deleted study, and for one that has finished before this site's admission.
_ENDED_STUDY_CODES = "pruned", "finished"


class Runner:
    def __init__(self, run: Run, specification: RunSpecification) -> None:
        self._run, self._specification = run, specification
        self._code_hash: str = specification.code["hash"]
        self._stop_reason: str | None = None
        self._study_stop_reason: str | None = None
        """Set if the study's status calls for the stop."""
        self._is_unpacked = self._has_received_signal = False
        # The command's `python` is this interpreter, unless agent.toml sets PATH.
        search_path = os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()])
        defaults = {"PYTHONUNBUFFERED": "1", **os.environ, "PATH": search_path, "PWD": str(run.code_path)}
        self._environment = defaults | specification.environment | {RUN_VARIABLE: str(run.path)}

    def run_trainer(self) -> RunResult:
        """The agent counts a run without a stop request as a crash, so a stop that the study causes records one."""
        result = self._supervise_trainer()
        if reason := self._study_stop_reason or (result.exit_code != 0 and self._fetch_study_stop_reason()):
            with contextlib.suppress(OSError):
                self._run.request_stop(reason)
        return result

    def _fetch_study_stop_reason(self) -> str | None:
        """Read a status from after the run's end, because the trainer may have seen a change before this process."""
        deadline = time.monotonic() + _LAST_STATUS_TIMEOUT_SECONDS
        while not (self._has_received_signal or self._run.is_stop_requested) and time.monotonic() < deadline:
            try:
                connection = ApiConnection.from_environment(self._environment)
                status = connection.request_json("GET", "/v1/status", None, _LAST_STATUS_TIMEOUT_SECONDS)
            except SwarmLedgerError as error:
                if not is_transient(error):
                    return str(error) if _has_study_ended(error) else None
            else:
                if reason := find_prohibition(status, self._code_hash):
                    return reason
                if status["state"] in CURRENT_STATES:
                    return None if can_start_trainer(status) else _FINISH_REASON
            time.sleep(_POLL_SECONDS)
        return None

    def _supervise_trainer(self) -> RunResult:
        for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
            signal.signal(signal_number, self._handle_signal)
        threading.Thread(target=self._follow_study, daemon=True).start()
        while not (self._find_stop_reason() or self._is_unpacked):
            time.sleep(_POLL_SECONDS)
        if reason := self._find_stop_reason():
            logger.info("the trainer is not started: %s", reason)
            return RunResult(self._code_hash, None)
        exit_code = self._execute_command()
        logger.info("the trainer has exited with code %d", exit_code)
        is_final = (exit_code == 0 and self._stop_reason is None) or self._stop_reason == _FINISH_TIMEOUT_REASON
        return RunResult(self._code_hash, exit_code, is_final, self._specification.revoked_at)

    def _execute_command(self) -> int:
        command = self._specification.command
        logger.info("starting %s, of the code %s, in %s", command, self._code_hash, self._run.code_path)
        hidden_paths = self._specification.hidden_paths and (
            self._specification.hidden_paths + self._specification.hidden_work_paths
        )
        # A cluster's node that has none of these paths needs no user namespace.
        if any(map(os.path.exists, hidden_paths)):
            visible_paths = self._specification.visible_paths
            command = create_isolated_command(command, hidden_paths, visible_paths, self._run.mounts_path)
        self._run.mark_process()
        # An orphan then becomes this process's child, whatever its session and its environment.
        if sys.platform == "linux":
            ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, *map(ctypes.c_ulong, (1, 0, 0, 0)))
        try:
            process = subprocess.Popen(
                command, cwd=self._run.code_path, env=self._environment, stdin=subprocess.DEVNULL, process_group=0
            )
        except OSError as error:
            logger.error("cannot execute %r: %s", command[0], error.strerror)
            return NOT_EXECUTABLE_EXIT_CODE
        while process.poll() is None and not self._find_stop_reason():
            time.sleep(_POLL_SECONDS)
            _reap_orphans(process)
        if process.poll() is None:
            logger.info("stopping the trainer: %s", self._stop_reason)
            _terminate_group(process)
        with contextlib.suppress(OSError):
            os.killpg(process.pid, signal.SIGKILL)
        while _kill_descendants():
            time.sleep(_POLL_SECONDS)
        self._run.kill_processes()
        return process.wait()

    def _handle_signal(self, signal_number: int, _: object) -> None:
        self._has_received_signal = True
        self._stop_reason = self._stop_reason or f"the runner has received {signal.Signals(signal_number).name}"

    def _find_stop_reason(self) -> str | None:
        if self._stop_reason is None and self._run.is_stop_requested:
            self._stop_reason = self._run.read_stop_reason()
        return self._stop_reason

    def _follow_study(self) -> None:
        """Runs in a thread, so that an unresponsive peer delays no stop."""
        reason = "an internal error"
        try:
            connection = ApiConnection.from_environment(self._environment)
            reason = self._study_stop_reason = self._wait_for_stop_reason(connection)
        except (SwarmLedgerError, OSError) as error:
            reason = str(error)
        finally:
            self._stop_reason = self._stop_reason or reason

    def _wait_for_stop_reason(self, connection: ApiConnection) -> str:
        """A running trainer waits through the peer's outages. Before its start, the URL may be wrong."""
        connect_deadline, finish_deadline = time.monotonic() + _CONNECT_TIMEOUT_SECONDS, None
        while finish_deadline is None or time.monotonic() < finish_deadline:
            try:
                status = connection.request_json("GET", "/v1/status")
                if reason := find_prohibition(status, self._code_hash) or self._unpack_code(connection, status):
                    return reason
                if status["state"] == "finished" and finish_deadline is None:
                    # The trainer still scores the final model, which takes less than a round.
                    timeout_seconds = max(status["round_interval_seconds"], _MIN_FINISH_TIMEOUT_SECONDS)
                    finish_deadline = time.monotonic() + timeout_seconds
            except SwarmLedgerError as error:
                if _has_study_ended(error):
                    return str(error)
                if not is_transient(error):
                    raise
                if not self._is_unpacked and time.monotonic() > connect_deadline:
                    raise SwarmLedgerError(f"{error}; if the peer is running, check url in agent.toml") from error
            time.sleep(_STATUS_POLL_SECONDS)
        return _FINISH_TIMEOUT_REASON

    def _unpack_code(self, connection: ApiConnection, status: dict[str, Any]) -> str | None:
        """Return why the trainer will not start, if it will not. `status` has no prohibition."""
        if self._is_unpacked:
            return None
        if not can_start_trainer(status):
            return _FINISH_REASON
        if status["code"] is not None and status["code"]["hash"] == self._code_hash:
            unpack_study_code(connection, self._specification.code, self._run.code_path)
            self._is_unpacked = True
        return None


def _has_study_ended(error: SwarmLedgerError) -> bool:
    return isinstance(error, HttpStatusError) and error.code in _ENDED_STUDY_CODES


def _reap_orphans(process: subprocess.Popen[bytes]) -> None:
    """Collect the children that have exited, except `process`, whose exit code is needed."""
    with contextlib.suppress(ChildProcessError):
        while sys.platform == "linux" and (child := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)):
            if child.si_pid == process.pid:
                return
            os.waitpid(child.si_pid, 0)


def _terminate_group(process: subprocess.Popen[bytes]) -> None:
    """Wait for the whole process group, because a wrapper such as `sh` exits before the trainer's handler has run."""
    deadline = time.monotonic() + KILL_TIMEOUT_SECONDS
    with contextlib.suppress(OSError):
        os.killpg(process.pid, signal.SIGTERM)
        while time.monotonic() < deadline:
            time.sleep(_POLL_SECONDS)
            process.poll()
            _reap_orphans(process)
            # This raises once the group is empty.
            os.killpg(process.pid, 0)


def _kill_descendants() -> bool:
    """Return whether any was alive. One may have forked meanwhile, so repeat this until none is."""
    is_any_alive = False
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            is_alive = process.status() != psutil.STATUS_ZOMBIE
            process.kill()
            is_any_alive |= is_alive
    return is_any_alive


def main() -> None:
    logging.basicConfig(format="%(asctime)s %(name)s: %(message)s", level=logging.INFO)
    run = Run(Path(sys.argv[1]))
    if (specification := run.read_specification()) is None:
        sys.exit(f"{run.path} has no active run; it has ended, or this machine does not share work_directory")
    run.write_result(Runner(run, specification).run_trainer())


if __name__ == "__main__":
    main()
