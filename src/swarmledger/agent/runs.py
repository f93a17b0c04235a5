"""A *run* is one start of a study's trainer. Its directory is all that the agent and the runner share.

The agent writes the run's specification before it launches the runner, and removes it once it has seen the run end. So
a restarted agent finds every run that may be alive. A runner that starts later than that, from a queue, runs nothing.
The other files stay, because the trainer may have written its results into its working directory.
"""

import contextlib
import datetime
import hashlib
import os
import secrets
import sys
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import psutil

from swarmledger.files import SECRET_MODE, write_file

# Every process of a run inherits this variable, also one that has left the run's process group, as under torchrun.
RUN_VARIABLE = "SWARMLEDGER_RUN_DIRECTORY"
KILL_TIMEOUT_SECONDS = 10.0
"""The time from SIGTERM to SIGKILL."""
_RUNS_NAME = "runs"
# The copy of the newest run's result in the study's directory, because the operator may delete the runs.
_LAST_RESULT_NAME = "last-result.json"

RecordT = TypeVar("RecordT")


class RunSpecification(msgspec.Struct, frozen=True):
    launcher: str
    slot_index: int
    code: dict[str, Any]
    """The `code` of the study's status."""
    command: list[str]
    environment: dict[str, str]
    revoked_at: datetime.datetime | None
    """The code's last revocation before the start."""
    hidden_paths: list[str] = []
    hidden_work_paths: list[str] = []
    visible_paths: list[str] = []
    """The arguments of `create_isolated_command`."""
    certificate_path: str | None = None
    """The file of which the run has a copy."""


class RunResult(msgspec.Struct, frozen=True):
    code_hash: str
    exit_code: int | None
    """The negated number of a fatal signal, or None if the trainer never started or its runner was killed."""
    is_final: bool = False
    """Whether the trainer has exited with code 0 by itself, or has used up its time after the finish."""
    revoked_at: datetime.datetime | None = None
    """That of the run's specification."""


class Run:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.code_path = path / "code"
        self.token_path = path / "trainer.token"
        self.mounts_path = path / "mounts.json"
        self.lock_path = path / "lock"
        self.log_path = path.parents[1] / "trainer.log"
        self._specification_path, self._result_path = path / "run.json", path / "result.json"
        self._stop_path = path / "stop"
        self._lock_limit = 2**62 + int.from_bytes(hashlib.sha256(bytes(path)).digest()[:7])

    @property
    def has_started(self) -> bool:
        return self.code_path.exists()

    @property
    def is_stop_requested(self) -> bool:
        return self._stop_path.exists() or not self._specification_path.exists()

    def request_stop(self, reason: str) -> None:
        self._stop_path.touch()
        # The empty file suffices on a full disk.
        with contextlib.suppress(OSError), self._stop_path.open("a") as file:
            file.write(f"{reason}\n")

    def read_stop_reason(self) -> str:
        with contextlib.suppress(OSError, IndexError):
            return self._stop_path.read_text(errors="replace").splitlines()[0]
        return "the agent has requested it"

    def mark_process(self) -> None:
        """Make `kill_processes` find every later descendant of this process, whatever its session and environment.

        The mark is a value of RLIMIT_LOCKS. A process inherits it, and Linux has ignored that limit since 2.4.25.
        """
        if sys.platform == "linux":
            with contextlib.suppress(psutil.AccessDenied):
                psutil.Process().rlimit(psutil.RLIMIT_LOCKS, (self._lock_limit, self._lock_limit))

    def read_specification(self) -> RunSpecification | None:
        return _read_record(self._specification_path, RunSpecification)

    def write_specification(self, specification: RunSpecification) -> None:
        write_file(self._specification_path, msgspec.json.encode(specification), SECRET_MODE)

    def remove_specification(self) -> None:
        self.token_path.unlink(missing_ok=True)
        self._specification_path.unlink(missing_ok=True)

    def read_result(self) -> RunResult | None:
        return _read_record(self._result_path, RunResult)

    def write_result(self, result: RunResult) -> None:
        for path in (self._result_path, self.path.parents[1] / _LAST_RESULT_NAME):
            write_file(path, msgspec.json.encode(result), overwrite=True)

    def kill_processes(self) -> bool:
        """Send SIGKILL to this machine's other processes of the run, and return whether there were any."""
        processes = set()
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                if self._is_marked(process):
                    processes |= {process, *process.children(recursive=True)}
        is_any_alive = False
        for process in processes - {psutil.Process()}:
            with contextlib.suppress(psutil.Error):
                if process.status() != psutil.STATUS_ZOMBIE:
                    process.kill()
                    is_any_alive = True
        return is_any_alive

    def _is_marked(self, process: psutil.Process) -> bool:
        with contextlib.suppress(psutil.AccessDenied):
            if sys.platform == "linux" and process.rlimit(psutil.RLIMIT_LOCKS)[1] == self._lock_limit:
                return True
        return process.environ().get(RUN_VARIABLE) == str(self.path)


def find_newest_run(study_directory: Path) -> Run | None:
    """Only this run can be alive, because the agent creates a run after the previous one has ended."""
    paths = (study_directory / _RUNS_NAME).glob("[0-9]" * 8 + "-*")
    return next(map(Run, sorted(paths, reverse=True)), None)


def read_last_result(study_directory: Path) -> RunResult | None:
    """A runner of release 0.5.0 writes no copy."""
    if result := _read_record(study_directory / _LAST_RESULT_NAME, RunResult):
        return result
    return run.read_result() if (run := find_newest_run(study_directory)) else None


def create_run(study_directory: Path) -> Run:
    """The name's random part makes it unique among a cluster's jobs."""
    newest_run = find_newest_run(study_directory)
    number = int(newest_run.path.name.partition("-")[0]) + 1 if newest_run else 1
    study_directory.mkdir(mode=0o700, exist_ok=True)
    (study_directory / _LAST_RESULT_NAME).unlink(missing_ok=True)
    path = study_directory / _RUNS_NAME / f"{number:08d}-{secrets.token_hex(6)}"
    path.mkdir(parents=True)
    return Run(path)


def _read_record(path: Path, record_type: type[RecordT]) -> RecordT | None:
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        # Listing the directory makes an NFS client discard its cached absence of the file.
        if path.name in os.listdir(path.parent):
            return msgspec.json.decode(path.read_bytes(), type=record_type)
    return None
