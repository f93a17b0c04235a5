"""One site of a consortium: its directory, a simulated disk for each ledger, and the process that runs them all."""

import asyncio
import contextlib
import functools
import os
import random
import secrets
import shutil
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple, cast
from unittest import mock

from aiohttp import web
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from simulator.disk import SimulatedDisk
from simulator.loop import Process, Violation, VirtualLoop, get_current_process
from simulator.network import SimulatedNetwork
from simulator.runtime import Hardware, SimulatedRuntime
from swarmledger.api import study_runner
from swarmledger.api.hosting import PeerHost
from swarmledger.api.listener import ApiListener
from swarmledger.api.supervisor import StudySupervisor
from swarmledger.consortium import consent
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import write_file
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.members import INCARNATION_SIZE, Member
from swarmledger.peer.config import PeerConfig
from swarmledger.peer.peer import Peer
from swarmledger.runtime.tasks import run_until_first
from swarmledger.site import creation, founding, studies
from swarmledger.site.config import SiteConfig
from swarmledger.site.directory import DATA_NAME, Site
from swarmledger.transfer.sharing import SharedLink

_RETRY_SECONDS = 0.5

Operation = Callable[[StudySupervisor], Awaitable[Any]]


class Backup(NamedTuple):
    path: Path
    disks: dict[Path, SimulatedDisk]


class LedgerHooks(NamedTuple):
    """How the simulation connects and watches a peer. `watch_peer` returns the check that follows each callback."""

    open_network: Callable[["Machine", Path, Genesis], SimulatedNetwork]
    watch_peer: Callable[["Machine", Peer], Callable[[], None]]
    run_trainer: Callable[["Machine", Peer], Coroutine[Any, Any, None]]
    close_connections: Callable[["Machine", bool], None]


class Machine:
    def __init__(
        self, loop: VirtualLoop, path: Path, address: str | None, hardware: Hardware, seed: int, hooks: LedgerHooks
    ) -> None:
        self.loop, self.path, self.name, self.hardware, self.hooks = loop, path, path.name, hardware, hooks
        self.generator = random.Random(f"{seed}/{self.name}")
        self.private_key = self.generator.randbytes(32)
        key = Ed25519PrivateKey.from_private_bytes(self.private_key).public_key().public_bytes_raw()
        self.member = Member(self.name, key, address, self.generator.randbytes(INCARNATION_SIZE))
        self.runtime = SimulatedRuntime(loop, hardware, self.generator)
        self.disks: dict[Path, SimulatedDisk] = {}
        """By the path of the site or study directory."""
        self.process: Process | None = None
        self.supervisor: StudySupervisor | None = None
        self.dispatcher = SimpleNamespace(handle_stopped_study=lambda key, hello: False)
        self.is_restored = False
        self.last_refusal = ""
        self.on_write: Callable[[], None] = lambda: None
        """Called between any two changes of a disk or of a study directory."""

    def create_site(self, genesis: Genesis, trusted_fingerprints: Sequence[str], seeds: Sequence[str]) -> None:
        private_key = Ed25519PrivateKey.from_private_bytes(self.private_key)
        content = private_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        config = SiteConfig(
            name=self.member.name,
            address=self.member.address,
            api_listen="127.0.0.1:7401",
            trusted_proposers=list(trusted_fingerprints),
            max_memory_bytes=2**40,
        )
        creation.write_site(self.path, creation.NewSite(config, self.member, content))
        is_founder = self.member in genesis.founders
        founding.join_study(
            Site(self.path),
            genesis,
            seeds=() if is_founder else [item for item in seeds if item != self.member.address],
        )

    def open_disk(self, directory: Path) -> SimulatedDisk:
        if directory not in self.disks:
            self.disks[directory] = SimulatedDisk(self.generator)
        self.disks[directory].on_operation = self._record_disk_operation
        return self.disks[directory]

    def _record_disk_operation(self) -> None:
        self.hardware.disk_operation_count += 1
        self.on_write()

    def start_process(self) -> None:
        if self.process is None:
            self.process = Process(self.name)
            self.loop.start_task(self.process, self._run_site())

    def stop_process(self, *, loses_power: bool) -> None:
        if self.process is not None:
            self.process.is_alive = False
            self.process = self.supervisor = None
            for disk in self.disks.values():
                disk.on_operation = lambda: None
            self.disks = {path: disk.create_snapshot() for path, disk in self.disks.items()}
        self.hooks.close_connections(self, loses_power)
        for disk in self.disks.values() if loses_power else ():
            disk.lose_power()

    def create_backup(self, path: Path) -> Backup:
        shutil.copytree(self.path, path)
        return Backup(path, {directory: disk.create_snapshot() for directory, disk in self.disks.items()})

    def restore_backup(self, backup: Backup, *, is_snapshot: bool) -> None:
        """The machine is without power. A snapshot keeps the identities of the data directories."""
        shutil.rmtree(self.path)
        shutil.copytree(backup.path, self.path)
        self.disks = {
            path: disk.create_snapshot() if is_snapshot else disk.copy_files() for path, disk in backup.disks.items()
        }
        for disk in self.disks.values():
            disk.lose_power()

    def wipe_directories(self, paths: Sequence[Path]) -> None:
        """The site directory itself loses only its data directory."""
        for path in paths:
            self.disks.pop(path, None)
            if path != self.path:
                shutil.rmtree(path, ignore_errors=True)

    async def run_operation(self, operation: Operation, is_obsolete: Callable[[], bool] = lambda: False) -> Any:
        """Repeat an operator's request until it succeeds, also across restarts of the process."""

        async def attempt_operation(supervisor: StudySupervisor) -> list[Any]:
            try:
                return [await operation(supervisor)]
            except (SwarmLedgerError, OSError) as error:
                self.last_refusal = str(error)
                return []

        while not is_obsolete():
            if (process := self.process) is not None and self.supervisor is not None:
                task = self.loop.start_task(process, attempt_operation(self.supervisor))
                while process.is_alive and not task.done():
                    await asyncio.sleep(_RETRY_SECONDS / 10)
                if task.done() and task.result():
                    return task.result()[0]
            await asyncio.sleep(_RETRY_SECONDS)
        return None

    async def _run_site(self) -> None:
        """Follow `api/daemon.py`."""
        site, host = Site(self.path), _SimulatedHost(self)
        for path in studies.list_study_paths(site) if self.is_restored else ():
            with contextlib.suppress(OSError):
                studies.mark_restored(path)
        if self.process is not get_current_process():
            return
        async with host.run_peer(site, is_restored=self.is_restored) as root:
            self.is_restored = False
            supervisor = StudySupervisor(site, cast(PeerHost, host), root.peer)
            with host.api_listener.open_endpoint(site):
                async with supervisor.host_studies():
                    self.supervisor = supervisor
                    await root.run_until_failure(supervisor.run())


class _HostedPeer(NamedTuple):
    peer: Peer
    run_trainer: Callable[[], Coroutine[Any, Any, None]]

    async def run_until_failure(self, *coroutines: Coroutine[Any, Any, object]) -> None:
        """A runner would restart its study after any error, and no fault here justifies one."""
        try:
            await run_until_first(self.peer.wait_for_failure(), self.run_trainer(), *coroutines)
        except Exception as error:
            loop = cast(VirtualLoop, asyncio.get_running_loop())
            if get_current_process().is_alive:
                loop.failure = loop.failure or error
            raise


class _SimulatedHost:
    """Replaces `PeerHost`."""

    local_peer_count = 1

    def __init__(self, machine: Machine) -> None:
        self.dispatcher, self.api_listener = machine.dispatcher, ApiListener(Site(machine.path))
        self._machine, self._shared_link = machine, SharedLink()
        self._checks: list[Callable[[], None]] = []

    def create_application(self, *_: object) -> web.Application:
        return web.Application()

    @contextlib.asynccontextmanager
    async def run_peer(
        self, site: Site, *, is_restored: bool, disk: object = None, seeds: Sequence[str] | None = None
    ) -> AsyncIterator[_HostedPeer]:
        machine, process, genesis = self._machine, get_current_process(), site.read_genesis()
        seeds = site.config.seeds if seeds is None else seeds
        config = PeerConfig(machine.member.name, machine.private_key, machine.member.address, tuple(seeds), is_restored)
        runtime = SimulatedRuntime(machine.loop, machine.hardware, machine.generator)
        network = machine.hooks.open_network(machine, site.path, genesis)
        peer = Peer(config, genesis, runtime, machine.open_disk(site.path), network, shared_link=self._shared_link)
        if not process.is_alive:
            await asyncio.Future()
        async with peer.run():
            try:
                self._checks.append(check := machine.hooks.watch_peer(machine, peer))
            except Violation as violation:
                machine.loop.failure = violation
                raise
            process.after_callback = self._run_checks
            try:
                yield _HostedPeer(peer, functools.partial(machine.hooks.run_trainer, machine, peer))
            finally:
                self._checks.remove(check)

    def _run_checks(self) -> None:
        for check in self._checks:
            check()


def patch_site_files(loop: VirtualLoop, machines: Sequence[Machine], seed: int) -> None:
    """Redirect the supervisor's threads, data directories and randomness. A dead process writes nothing more."""
    generator = random.Random(f"{seed}/secrets")

    def find_machine(path: Path) -> Machine:
        return next(machine for machine in machines if path.is_relative_to(machine.path))

    def open_disk(data_path: Path, *_: object) -> SimulatedDisk:
        assert data_path.name == DATA_NAME
        return (
            find_machine(data_path).open_disk(data_path.parent)
            if get_current_process().is_alive
            else SimulatedDisk(generator)
        )

    def has_database(path: Path) -> bool:
        return path in (disks := find_machine(path).disks) and bool(disks[path].database)

    def remove_disk(path: Path) -> None:
        _require_live_process()
        find_machine(path).disks.pop(path, None)

    def write_study_file(path: Path, *arguments: Any, **options: Any) -> None:
        _require_live_process()
        write_file(path, *arguments, **options)
        find_machine(path).on_write()

    def run_in_executor(_: object, function: Callable[[], Any]) -> Awaitable[Any]:
        machine = next(machine for machine in machines if machine.name == get_current_process().name)
        return machine.runtime.run_blocking(function)

    for module in (creation, founding, consent):
        mock.patch.object(module, "LocalDisk", open_disk).start()
    replacements: dict[str, Any] = {"has_database": has_database, "write_file": write_study_file}
    mock.patch.multiple(studies, LocalDisk=open_disk, remove_markers=remove_disk, **replacements).start()
    mock.patch.multiple(study_runner, StudyDisk=open_disk, write_file=write_study_file).start()
    mock.patch.multiple(Site, lock=lambda _: contextlib.nullcontext(), sync_files=lambda _: None).start()
    mock.patch.object(secrets, "token_bytes", generator.randbytes).start()
    mock.patch.object(os, "fsync", lambda _: None).start()
    mock.patch.object(loop, "run_in_executor", run_in_executor).start()


def _require_live_process() -> None:
    if not get_current_process().is_alive:
        raise OSError("the simulated process has been killed")
