"""The demo's temporary directory and child processes, which are removed together on every exit path.

Each child has its own session, so Ctrl-C reaches only this process, which then stops the children in order.
"""

import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from types import FrameType

from swarmledger.errors import SwarmLedgerError
from swarmledger.processes import SINGLE_THREAD_ENVIRONMENT, set_parent_death_signal
from swarmledger.storage.marker import remove_markers

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
_STOP_TIMEOUT_SECONDS = 10


class Workspace:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_process(self, name: str, module: str, *arguments: object) -> None:
        """Start `python -m module`, with its output in files."""
        with (self.directory / f"{name}.out").open("wb") as out, (self.directory / f"{name}.err").open("wb") as errors:
            self._processes[name] = subprocess.Popen(
                [sys.executable, "-m", module, *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=errors,
                env=os.environ | SINGLE_THREAD_ENVIRONMENT,
                start_new_session=True,
                preexec_fn=lambda: set_parent_death_signal(signal.SIGTERM),
            )

    def wait_for_output(self, name: str) -> str:
        self._processes[name].wait()
        self.check_processes()
        return (self.directory / f"{name}.out").read_text()

    def has_exited(self, name: str) -> bool:
        return name in self._processes and self._processes[name].poll() is not None

    def check_processes(self) -> None:
        """Raise if a child has failed."""
        for name, process in self._processes.items():
            if process.poll():
                lines = (self.directory / f"{name}.err").read_text(errors="replace").splitlines() or ["no output"]
                cause = next(
                    (line[len("error: ") :] for line in lines if line.lower().startswith("error: ")), lines[-1]
                )
                raise SwarmLedgerError(f"the demo's {name} process exited with code {process.returncode}: {cause}")

    def stop_processes(self) -> None:
        running = [process for process in self._processes.values() if process.poll() is None]
        for process in running:
            process.terminate()
        for process in running:
            try:
                process.wait(_STOP_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                process.wait()


@contextmanager
def create_workspace() -> Iterator[Workspace]:
    previous_handlers = {number: signal.signal(number, _exit_on_signal) for number in _STOP_SIGNALS}
    try:
        with tempfile.TemporaryDirectory(prefix="swarmledger-demo-") as directory:
            workspace = Workspace(Path(directory))
            try:
                yield workspace
            finally:
                _ignore_stop_signals()
                workspace.stop_processes()
                remove_markers(Path(directory))
    finally:
        for number, handler in previous_handlers.items():
            signal.signal(number, handler)


def _ignore_stop_signals() -> None:
    """Keep a second Ctrl-C from interrupting the cleanup."""
    for number in _STOP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)


def _exit_on_signal(signal_number: int, _frame: FrameType | None) -> None:
    _ignore_stop_signals()
    sys.exit(128 + signal_number)
