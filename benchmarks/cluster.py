"""The peers of one host: their sites, their statuses and their faults."""

import contextlib
import json
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import psutil

from benchmarks.workload import Workload
from harness import HarnessError
from harness.cluster import StudyDirectory, map_in_parallel
from harness.firewall import PortFilter
from harness.namespaces import Namespace, PrivateNetwork
from harness.polling import wait_until
from harness.processes import COMMAND, read_log_tail, run_command
from harness.rendezvous import Rendezvous
from harness.site import Site, format_site_name
from swarmledger.client.http import PeerUnreachableError


class LocalCluster(StudyDirectory):
    """`sites` are this host's, by their index in the study. One that has failed on purpose is in `failed_sites`."""

    def __init__(self, directory: Path, site_indices: list[int], namespaces: list[Namespace], program: Path | None):
        super().__init__(directory, (program,) if program else COMMAND)
        self.sites: dict[int, Site] = {}
        self.spares: list[Site] = []
        self.failed_sites: set[int] = set()
        self.model_size = 0
        self._site_indices, self._namespaces = site_indices, namespaces
        self._launcher: subprocess.Popen | None = None
        self._port_filter = PortFilter(())

    def create_sites(
        self, settings: dict, workload: Workload, hosts: list[str], base_port: int, rendezvous: Rendezvous
    ):
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in {"name": "benchmark", **settings}.items()]
        self.study_path.write_text("".join(lines))
        workload.write_initial_model(self.model_path)
        self._port_filter = PortFilter(base_port + 2 * index for index in range(len(hosts)))
        self.model_size = self.model_path.stat().st_size

        def create_site(index: int) -> Site:
            path, port = self.directory / "sites" / format_site_name(index), base_port + 2 * index
            namespace = self._namespaces[index] if self._namespaces else None
            host = namespace.address if namespace else hosts[rendezvous.host_index]
            self.initialize_site(path, path.name, f"{host}:{port}", f"127.0.0.1:{port + 1}", f"0.0.0.0:{port}")
            return Site(path, self.command, namespace)

        if len(hosts) > 1 or self._namespaces:
            sites = map_in_parallel(create_site, self._site_indices)
            self.found_study(sites, sites, rendezvous)
        else:
            paths = self.create_loopback_sites(self.directory / "sites", len(self._site_indices), base_port)
            sites = [Site(path, self.command) for path in paths]
        self.sites = dict(zip(self._site_indices, sites, strict=True))
        self.model_path.unlink()

    def start_spares(self, site_indices: Iterable[int], host: str, base_port: int) -> None:
        """Start sites that are not founders. They wait for their admission."""
        genesis_path = next(iter(self.sites.values())).path / "genesis.json"

        def create_spare(index: int) -> Site:
            path, port = self.directory / "spares" / format_site_name(index), base_port + 2 * index
            self.initialize_site(path, path.name, f"{host}:{port}", f"127.0.0.1:{port + 1}")
            run_command("join", path, genesis_path, command=self.command)
            return Site(path, self.command)

        self.spares = map_in_parallel(create_spare, site_indices)
        map_in_parallel(Site.start, self.spares)

    def get_process_ids(self) -> dict[int, int]:
        return {index: site.process.pid for index, site in self.sites.items()}

    def request_sites(self, site_indices: Iterable[int], path: str = "/v1/status") -> dict[int, dict]:
        """Return the response of each site that accepts connections."""

        def request_site(index: int) -> tuple[int, dict] | None:
            if self.sites[index].namespace:
                self.sites[index].namespace.enter()
            with contextlib.suppress(PeerUnreachableError):
                return index, self.sites[index].request("GET", path, timeout_seconds=30)

        return dict(filter(None, map_in_parallel(request_site, site_indices)))

    def start_peers(self, timeout_seconds: float) -> None:
        """Return once every local peer is ready. `cluster up` cannot give each peer its own namespace."""
        sites = list(self.sites.values())
        self._launcher = None if self._namespaces else self.start_launcher(sites)
        for site in sites:
            self.attach_peer(site, self._launcher) if self._launcher else site.start(wait=False)
        self.wait_for_status(self.sites, lambda status: status["state"] == "ready", timeout_seconds)

    def start_training(self) -> psutil.Process:
        """Start `cluster up --train`, and return its launcher."""
        self._launcher = self.start_launcher(list(self.sites.values()), "--train")
        for site in self.sites.values():
            self.attach_peer(site, self._launcher)
        return psutil.Process(self._launcher.pid)

    def wait_for_status(self, site_indices: Iterable[int], is_done: Callable, timeout_seconds: float) -> None:
        pending = set(site_indices)

        def poll_sites() -> bool:
            self.check_processes()
            pending.difference_update(site for site, status in self.request_sites(pending).items() if is_done(status))
            return not pending

        try:
            wait_until(poll_sites, "a status", timeout_seconds, poll_seconds=min(1, 0.01 * len(pending)))
        except HarnessError as error:
            raise HarnessError(f"{error}; pending: {self.describe_sites(sorted(pending))}") from None

    def check_processes(self) -> None:
        """Raise if a process has exited without an injected fault."""
        for index in self.sites.keys() - self.failed_sites:
            self.sites[index].check_process()

    def describe_sites(self, site_indices: list[int]) -> str:
        site, status = self.sites[site_indices[0]], self.request_sites(site_indices[:1]).get(site_indices[0], {})
        fields = {name: status.get(name) for name in ("state", "committed_round", "model_round", "leader", "warnings")}
        log_tail = read_log_tail(site.log_path)
        return f"{len(site_indices)} sites, of which {site.name} has {fields} and this log:\n{log_tail}"

    def inject_fault(self, site_index: int, action: str) -> None:
        self.failed_sites.add(site_index)
        if action == "cut":
            (self.sites[site_index].namespace or self._port_filter).set_connected(False)
        else:
            self.sites[site_index].send_signal(signal.SIGKILL if action == "kill" else signal.SIGSTOP)

    def undo_fault(self, site_index: int, action: str) -> None:
        site = self.sites[site_index]
        if action == "kill":
            site.kill()
            site.start(wait=False)
        elif action == "pause":
            site.resume()
        else:
            (site.namespace or self._port_filter).set_connected(True)
        self.failed_sites.remove(site_index)

    def stop_peers(self) -> None:
        self._port_filter.set_connected(True)
        for site in self.sites.values():
            site.send_signal(signal.SIGKILL)
        if self._launcher:
            self._launcher.terminate()
            self._launcher.wait()
        for site in (*self.sites.values(), *self.spares):
            site.kill()


@contextlib.contextmanager
def create_namespaces(rates_mbit: list[float] | None) -> Iterator[list[Namespace]]:
    """Yield one rate-limited namespace for each rate."""
    with PrivateNetwork() if rates_mbit else contextlib.nullcontext() as network:
        yield [network.add_host(rate_mbit) for rate_mbit in rates_mbit or ()]


@contextlib.contextmanager
def open_cluster(
    parent_directory: Path | None,
    site_indices: list[int],
    rates_mbit: list[float] | None,
    log_directory: Path | None,
    program: Path | None = None,
    namespaces: list[Namespace] | None = None,
) -> Iterator[LocalCluster]:
    """Yield a cluster without sites. On exit its processes are ended and its data is deleted.

    The sites run in `namespaces`, or in new ones with `rates_mbit`, or else on loopback.
    """
    for directory in filter(None, (parent_directory, log_directory)):
        directory.mkdir(parents=True, exist_ok=True)
    with (
        create_namespaces(rates_mbit) as new_namespaces,
        tempfile.TemporaryDirectory(prefix="swarmledger-benchmark-", dir=parent_directory) as root,
    ):
        cluster = LocalCluster(Path(root), site_indices, namespaces or new_namespaces, program)
        try:
            yield cluster
        finally:
            cluster.stop_peers()
            for site in (*cluster.sites.values(), *cluster.spares):
                if log_directory and site.log_path.exists():
                    shutil.copyfile(site.log_path, log_directory / f"{site.name}.log")
