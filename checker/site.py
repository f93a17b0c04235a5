"""A site with what its client and the faults know about it. Child processes die with the checker."""

import asyncio
import ctypes
import functools
import json
import signal
from pathlib import Path
from typing import Any

import harness.site
from checker.settings import Settings
from harness import HarnessError
from harness.cluster import StudyDirectory
from harness.polling import poll_until
from harness.processes import run_json_command
from harness.rendezvous import get_listen_host
from harness.site import format_site_name
from swarmledger.ledger.encoding import hash_value
from swarmledger.site import directory

PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)


def set_parent_death_signal() -> None:
    LIBC.prctl(PR_SET_PDEATHSIG, int(signal.SIGKILL))


class CommandRunner:
    """Runs the product's commands, at most `job_count` at a time."""

    def __init__(self, job_count: int) -> None:
        self.semaphore = asyncio.Semaphore(job_count)

    async def run(self, *arguments: object) -> Any:
        """Return the command's JSON output, or raise `HarnessError` with its error output."""
        async with self.semaphore:
            return await asyncio.to_thread(run_json_command, *arguments)


class Site(harness.site.Site):
    """`site_id` identifies the key and the directory. `name` differs from it after a replacement under the old name."""

    def __init__(self, path: Path, index: int, fingerprint: str) -> None:
        super().__init__(path)
        self.index, self.site_id, self.fingerprint = index, format_site_name(index), fingerprint
        self.private_key = directory.Site(path).read_private_key()
        self.start_count = 0
        self.has_lost_disk = False
        # Replaces the peer's command while the site has a software fault.
        self.faulty_command: list[str] | None = None
        # The rounds that were open while this site was ready and voting.
        self.voting_rounds: set[int] = set()
        # The kind of the fault that controls this site's process, if any.
        self.fault_kind: str | None = None
        # The latest answers of the current process.
        self.status: dict[str, Any] = {}
        self.reported_round = -1

    @functools.cached_property
    def study_id(self) -> bytes:
        return hash_value(directory.Site(self.path).read_genesis())

    @property
    def is_started(self) -> bool:
        return self.process is not None

    def describe(self) -> dict[str, Any]:
        return {"index": self.index, "name": self.name, "fingerprint": self.fingerprint}

    def count_start(self) -> None:
        self.start_count += 1
        self.status, self.reported_round = {}, -1

    async def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        if not await poll_until(lambda: self.has_exited, 120):
            raise HarnessError(f"the process of {self.site_id} still runs 120 s after SIGKILL")
        self.process, self.status = None, {}


def get_site_path(state_directory: Path, settings: Settings, index: int) -> Path:
    """Founders have their own parent directory, because `cluster up` starts every site in it."""
    return state_directory / ("founders" if index < settings.peer_count else "spares") / format_site_name(index)


def create_site(study: StudyDirectory, settings: Settings, index: int, name: str | None = None) -> Site:
    path, host = get_site_path(study.directory, settings, index), settings.get_host(index)
    address = None if settings.is_outbound_only(index) else f"{host}:{settings.get_advertised_port(index)}"
    listen_address = f"{get_listen_host(host)}:{settings.get_listen_port(index)}"
    output = study.initialize_site(path, name or path.name, address, settings.get_api_address(index), listen_address)
    return Site(path, index, json.loads(output)["fingerprint"])
