"""Creates the sites of a study with the `swarmledger` program, and launches their peers."""

import os
import subprocess
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from harness import HarnessError
from harness.polling import wait_until
from harness.processes import COMMAND, AttachedProcess, Command, read_log_tail, run_command, start_process
from harness.rendezvous import Rendezvous
from harness.site import Site, format_site_name

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


def map_in_parallel(function: Callable[[ItemT], ResultT], items: Iterable[ItemT]) -> list[ResultT]:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return list(executor.map(function, items))


class StudyDirectory:
    """One machine's files of a study. The caller writes `study_path` and `model_path`."""

    def __init__(self, directory: Path, command: Command = COMMAND) -> None:
        self.directory, self.command = directory, command
        self.study_path, self.model_path = directory / "study.toml", directory / "initial.safetensors"
        self.genesis_path, self.launcher_log_path = directory / "genesis.json", directory / "launcher.log"
        directory.mkdir(parents=True, exist_ok=True)

    def create_loopback_sites(self, parent_path: Path, site_count: int, base_port: int) -> list[Path]:
        """Found the study with `cluster init`, which uses two ports per site. Return the site directories."""
        options = (
            "--peers",
            site_count,
            "--study",
            self.study_path,
            "--model",
            self.model_path,
            "--base-port",
            base_port,
        )
        run_command("cluster", "init", parent_path, *options, command=self.command)
        return [parent_path / format_site_name(index) for index in range(site_count)]

    def initialize_site(
        self, path: Path, name: str, address: str | None, api_address: str, listen_address: str | None = None
    ) -> str:
        """Create a site, which is outbound-only if `address` is None. Return the JSON output of `init`."""
        options = ["--address", address, "--listen", listen_address or address] if address else ["--outbound-only"]
        options += ["--name", name, "--api-listen", api_address, "--json"]
        return run_command("init", path, *options, command=self.command).stdout

    def found_study(
        self, founders: Sequence[Site], sites: Sequence[Site], rendezvous: Rendezvous, *, is_consortium: bool = False
    ) -> None:
        """Create the genesis of all hosts' `founders`, and install it at `sites`. No key leaves its host."""
        model_options = () if is_consortium else ("--model", self.model_path)
        records = {site.name: (site.path / "member.json").read_text() for site in founders}
        all_records = sorted(item for host in rendezvous.gather_values(records) for item in host.items())
        if rendezvous.is_root:
            paths = [self.directory / f"member-{index}.json" for index in range(len(all_records))]
            for path, (_, record) in zip(paths, all_records, strict=True):
                path.write_text(record)
            options = *(model_options or ["--consortium"]), "--output", self.genesis_path
            run_command("genesis", self.study_path, *options, *paths, command=self.command)
        genesis = rendezvous.broadcast_value(self.genesis_path.read_text() if rendezvous.is_root else None)
        self.genesis_path.write_text(genesis)
        arguments = self.genesis_path, *model_options
        map_in_parallel(lambda site: run_command("join", site.path, *arguments, command=self.command), sites)

    def start_launcher(self, sites: Sequence[Site], *arguments: str, **options: Any) -> subprocess.Popen[Any]:
        """Start `cluster up` on the parent directory of `sites`. Its forked peers share memory, and die with it."""
        for site in sites:
            (site.path / "peer.pid").unlink(missing_ok=True)
        words = [*self.command, "cluster", "up", sites[0].path.parent, *arguments]
        return start_process(words, self.launcher_log_path, **options)

    def attach_peer(self, site: Site, launcher: subprocess.Popen[Any]) -> None:
        """Wait until `launcher` has forked the peer of `site`, and make that the site's process."""
        pid_path = site.path / "peer.pid"

        def read_process_id() -> str:
            if launcher.poll() is not None:
                raise HarnessError(f"`cluster up` exited: {read_log_tail(self.launcher_log_path)}")
            return pid_path.read_text().strip() if pid_path.exists() else ""

        site.process = AttachedProcess(int(wait_until(read_process_id, f"{pid_path}", poll_seconds=0.01)))
