"""One site as an operator sees it: a directory, a peer process and the command line.

Signals go through a pidfd, so they never reach a process that reuses the ID. Child processes die with the checker.
"""

import asyncio
import contextlib
import ctypes
import json
import os
import select
import signal
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from checker.settings import CheckerError, Settings, format_site_id, get_listen_host

PRODUCT_COMMAND = [sys.executable, "-m", "swarmledger"]
COMMAND_TIMEOUT_SECONDS = 300
PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)


class CommandRunner:
    """Runs the product's commands, at most `job_count` at a time."""

    def __init__(self, job_count: int) -> None:
        self.semaphore = asyncio.Semaphore(job_count)

    async def run(self, *arguments: object) -> dict[str, Any]:
        """Return the command's JSON output, or raise `CheckerError` with its error output."""
        command = [*PRODUCT_COMMAND, *map(str, arguments), "--json"]
        async with self.semaphore:
            try:
                result = await asyncio.to_thread(
                    subprocess.run, command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS
                )
            except subprocess.TimeoutExpired as error:
                raise CheckerError(str(error)) from error
        if result.returncode != 0:
            output = (result.stderr + result.stdout)[:1000].strip()
            raise CheckerError(f"`{' '.join(command[2:])}` exited with code {result.returncode}: {output}")
        return dict(json.loads(result.stdout))


def spawn_process(command: list[str], log_path: Path) -> subprocess.Popen[bytes]:
    with log_path.open("ab") as log_file:
        return subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            preexec_fn=lambda: LIBC.prctl(PR_SET_PDEATHSIG, int(signal.SIGKILL)),
        )


async def wait_until(condition: Callable[[], object], timeout_seconds: float) -> bool:
    deadline = asyncio.get_running_loop().time() + timeout_seconds
    while not condition():
        if asyncio.get_running_loop().time() > deadline:
            return False
        await asyncio.sleep(0.02)
    return True


@dataclass(eq=False)
class Site:
    """`site_id` identifies the key and the directory. `name` differs from it after a replacement under the old name."""

    index: int
    name: str
    fingerprint: str
    directory: Path
    process_id: int | None = None
    process_descriptor: int | None = None
    child: subprocess.Popen[bytes] | None = None
    start_count: int = 0
    has_lost_disk: bool = False
    # The kind of the fault that controls this site's process, if any.
    fault_kind: str | None = None
    # The latest answers of the current process.
    status: dict[str, Any] = field(default_factory=dict)
    reported_round: int = -1

    @property
    def site_id(self) -> str:
        return format_site_id(self.index)

    @property
    def is_started(self) -> bool:
        return self.process_descriptor is not None

    def describe(self) -> dict[str, Any]:
        return {"index": self.index, "name": self.name, "fingerprint": self.fingerprint}

    def attach_process(self, process_id: int) -> None:
        self.process_id, self.process_descriptor = process_id, os.pidfd_open(process_id)
        self.start_count += 1
        self.status, self.reported_round = {}, -1

    def send_signal(self, signal_number: int) -> None:
        if self.process_descriptor is not None:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self.process_descriptor, signal_number)

    def has_exited(self) -> bool:
        if self.process_descriptor is None:
            return True
        poller = select.poll()
        poller.register(self.process_descriptor, select.POLLIN)
        return bool(poller.poll(0))

    async def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        if not await wait_until(self.has_exited, 120):
            raise CheckerError(f"process {self.process_id} of {self.site_id} still runs 120 s after SIGKILL")
        if self.child is not None:
            self.child.wait()
        if self.process_descriptor is not None:
            os.close(self.process_descriptor)
        self.process_id = self.process_descriptor = self.child = None
        self.status = {}


def get_site_directory(state_directory: Path, settings: Settings, site_index: int) -> Path:
    """Founders have their own parent directory, because `cluster up` starts every site in it."""
    return state_directory / ("founders" if site_index < settings.peer_count else "spares") / format_site_id(site_index)


async def create_site(runner: CommandRunner, state_directory: Path, settings: Settings, index: int, name: str) -> Site:
    directory = get_site_directory(state_directory, settings, index)
    host = settings.get_host(index)
    address_options = [
        f"--address={host}:{settings.get_advertised_port(index)}",
        f"--listen={get_listen_host(host)}:{settings.get_listen_port(index)}",
    ]
    result = await runner.run(
        *("init", directory, "--name", name),
        *(["--outbound-only"] if settings.is_outbound_only(index) else address_options),
        *("--api-listen", settings.get_api_address(index)),
    )
    return Site(index, name, result["fingerprint"], directory)
