"""Starts a run's runner, here or in a Slurm job. A launcher finds a run by its directory alone, without a stored ID."""

import fcntl
import math
import os
import shlex
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Protocol

from swarmledger.agent.runs import RUN_VARIABLE, Run
from swarmledger.errors import SwarmLedgerError

_SLURM_TIMEOUT_SECONDS = 60.0
# A Slurm controller serves a whole cluster, and its administrators ask for few requests.
_SQUEUE_INTERVAL_SECONDS = 10.0
_ENDING_SQUEUE_INTERVAL_SECONDS = 1.0
_JOB_VARIABLE_PREFIXES = "SLURM_", "SLURMD_", "SRUN_", "PMI_", "PMIX_"
# These configure Slurm's commands, and describe no job.
_SLURM_SETTING_VARIABLES = "SLURM_CLUSTERS", "SLURM_CONF", "SLURM_CONF_SERVER", "SLURM_JWT"


class Launcher(Protocol):
    def start_run(self, run: Run, sbatch_options: Sequence[str]) -> None:
        """The run may be alive even after an error."""

    def is_alive(self, run: Run) -> bool:
        """Raises SwarmLedgerError if that is unknown."""

    def cancel_run(self, run: Run, is_overdue: bool) -> None:
        """Follows `Run.request_stop`, and is repeated with `is_overdue` if the run is still alive after the timeout."""


class LocalLauncher:
    """The runner inherits a lock from the agent, so a run is visibly alive from the fork on. It outlives the agent."""

    def __init__(self) -> None:
        self._children: list[subprocess.Popen[bytes]] = []

    def start_run(self, run: Run, sbatch_options: Sequence[str]) -> None:
        # `srun` in command_prefix starts a step of the agent's job, and sets that step's variables.
        is_job_step = (specification := run.read_specification()) and Path(specification.command[0]).name == "srun"
        environment = dict(os.environ) if is_job_step else _create_environment_without_job()
        with open(run.lock_path, "ab") as lock_file, open(run.log_path, "ab") as log_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            process = subprocess.Popen(
                _create_runner_command(run),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=environment | {RUN_VARIABLE: str(run.path)},
                pass_fds=[lock_file.fileno()],
                start_new_session=True,
            )
        self._children.append(process)

    def is_alive(self, run: Run) -> bool:
        self._children = [process for process in self._children if process.poll() is None]
        try:
            with open(run.lock_path, "ab") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        except FileNotFoundError:
            pass
        # A killed runner leaves its trainer behind.
        return run.kill_processes()

    def cancel_run(self, run: Run, is_overdue: bool) -> None:
        if is_overdue:
            run.kill_processes()


class SlurmLauncher:
    """The job's name identifies the run, so an agent that is killed during `sbatch` finds the job too."""

    def __init__(self) -> None:
        self._job_names: set[str] = set()
        self._listed_at = -math.inf
        self._list_error: SwarmLedgerError | None = None

    def start_run(self, run: Run, sbatch_options: Sequence[str]) -> None:
        self._listed_at = -math.inf
        log_text = str(run.log_path)
        # Slurm expands % in a file name, unless the name has a backslash, which it then treats as an escape.
        log_pattern = log_text.replace("\\", "\\\\") if "\\" in log_text else log_text.replace("%", "%%")
        _run_slurm_command(
            "sbatch",
            *sbatch_options,
            f"--job-name={_get_job_name(run)}",
            f"--chdir={run.path}",
            f"--output={log_pattern}",
            "--open-mode=append",
            "--no-requeue",
            f"--wrap=exec {shlex.join(_create_runner_command(run))}",
        )

    def is_alive(self, run: Run) -> bool:
        is_ending = self._list_error is None and (run.is_stop_requested or run.read_result() is not None)
        interval_seconds = _ENDING_SQUEUE_INTERVAL_SECONDS if is_ending else _SQUEUE_INTERVAL_SECONDS
        if time.monotonic() > self._listed_at + interval_seconds:
            try:
                output = _run_slurm_command("squeue", "--me", "--all", "--noheader", "--format=%j")
                self._job_names, self._list_error = set(output.splitlines()), None
            except SwarmLedgerError as error:
                self._list_error = error
            self._listed_at = time.monotonic()
        if self._list_error is not None:
            raise SwarmLedgerError(str(self._list_error))
        return _get_job_name(run) in self._job_names or run.kill_processes()

    def cancel_run(self, run: Run, is_overdue: bool) -> None:
        _run_slurm_command("scancel", f"--user={os.getuid()}", f"--name={_get_job_name(run)}")


def create_launchers() -> dict[str, Launcher]:
    return {"local": LocalLauncher(), "slurm": SlurmLauncher()}


def _create_runner_command(run: Run) -> list[str]:
    return [sys.executable, "-P", "-m", "swarmledger.agent.runner", str(run.path)]


def _create_environment_without_job() -> dict[str, str]:
    """Omit the Slurm job in which the agent may run. Lightning would wait for its tasks, and sbatch would copy it."""
    if "SLURM_JOB_ID" not in os.environ:
        return dict(os.environ)
    return {
        name: value
        for name, value in os.environ.items()
        if name in _SLURM_SETTING_VARIABLES or not name.startswith(_JOB_VARIABLE_PREFIXES)
    }


def _get_job_name(run: Run) -> str:
    return f"swarmledger-{run.path.name}"


def _run_slurm_command(*words: str) -> str:
    # These variables are the user's default filters, which would hide a job.
    variables = _create_environment_without_job().items()
    environment = {name: value for name, value in variables if not name.startswith(("SQUEUE_", "SCANCEL_"))}
    try:
        result = subprocess.run(
            words,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            errors="replace",
            env=environment,
            timeout=_SLURM_TIMEOUT_SECONDS,
        )
    except subprocess.TimeoutExpired:
        raise SwarmLedgerError(f"{words[0]} has not returned within {_SLURM_TIMEOUT_SECONDS:g} s") from None
    except OSError as error:
        raise SwarmLedgerError(f"cannot execute {words[0]}: {error.strerror}") from error
    if result.returncode:
        raise SwarmLedgerError(f"{words[0]} has exited with code {result.returncode}: {result.stderr.strip()}")
    return result.stdout
