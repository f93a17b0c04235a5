"""The network and the checker of each ledger, and the promises that connect a study with its consortium."""

import asyncio
import collections
import contextlib
import random
from collections.abc import Callable
from pathlib import Path
from typing import cast

import numpy as np

from simulator.checker import Checker
from simulator.consortium.machine import LedgerHooks, Machine
from simulator.disk import SimulatedDisk
from simulator.histories import watch_history
from simulator.loop import Violation, VirtualLoop, get_current_process
from simulator.network import Fabric, Host, SimulatedNetwork
from simulator.reference import Tensors
from simulator.schedule import Schedule
from simulator.site import Site
from simulator.stored_models import holds_model
from simulator.trainer import Trainer
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import Entry
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.governance import Change, JoinChange, RemoveMember, ReplaceMember, SetFormatVersion
from swarmledger.peer.peer import Peer
from swarmledger.storage.database import Database
from swarmledger.transport.frames import Hello

CONSORTIUM_NAME = "consortium"


class LedgerSite:
    """What `Checker` and `Trainer` need of a `Site`, for one ledger of a machine."""

    is_slow_evaluator = False

    def __init__(self, machine: Machine, path: Path, latency_seconds: float) -> None:
        self.name, self.key = (
            f"{machine.name}/{path.name}" if path != machine.path else machine.name,
            machine.member.key,
        )
        self.private_key, self.generator = machine.private_key, machine.generator
        self.machine, self.path, self.hardware = machine, path, machine.hardware
        self.host = Host(self.key, machine.member.address, latency_seconds)
        self.peer: Peer | None = None
        self.damage_count = 0

    @property
    def disk(self) -> SimulatedDisk:
        return self.machine.disks.get(self.path) or SimulatedDisk(self.generator)


class StudyNetwork(SimulatedNetwork):
    """As the dispatcher does, it passes the hello of a study that does not run to the supervisor."""

    ledger: "Ledger"
    site: LedgerSite

    async def dial(
        self, address: str, expected_key: bytes | None, retry_seconds: float = 1.0, defer_seconds: float = 0.0
    ) -> bytes:
        try:
            return await super().dial(address, expected_key, retry_seconds, defer_seconds)
        except ConnectionRefusedError:
            machine = next(item for item in self.ledger.sites if item.member.address == address)
            if machine.process is not None and machine.supervisor is not None and (peer := self.site.peer) is not None:
                hello = Hello(0, peer.history.state.study_id, is_passive=peer.links.is_passive)
                self.fabric.loop.call_soon(
                    machine.dispatcher.handle_stopped_study, peer.key, hello, context=machine.process.context
                )
            raise


class StudyChecker(Checker):
    """A study changes its members only as its consortium has, and admits only sites whose operators consent.

    It removes a member of the consortium only at its operators' request, and no member then approves that site again.
    """

    consortium: Checker
    consenting_keys: set[bytes]
    excluded_keys: set[bytes]

    def check_approvals(self, peer: Peer) -> None:
        for proposal in peer.pending.select_approved_by(peer.key).values():
            if isinstance(change := proposal.change, JoinChange) and change.member.key in self.excluded_keys:
                # A peer that catches up also sees the approvals of the site's first admission.
                if peer.history.state.round >= self.state.round:
                    raise Violation("readmission", f"{peer.config.name} approves the removed {change.member.name}")

    def _check_approval(self, entry: Entry, change: Change) -> None:
        name, member_sets = self.state.settings.name, self.consortium.member_keys
        if isinstance(change, JoinChange):
            if change.member.key not in self.consenting_keys or not any(
                change.member.key in keys for keys in member_sets
            ):
                raise Violation("consent", f"entry {entry.round} of {name} admits {change.member.name}")
        if isinstance(change, SetFormatVersion) and self.state.is_finished:
            if change.format_version > self.consortium.state.format_version:
                raise Violation("format", f"entry {entry.round} of {name} precedes its consortium's upgrade")
        if isinstance(change, RemoveMember) and not change.follows_consortium:
            super()._check_approval(entry, change)
        elif isinstance(change, RemoveMember | ReplaceMember) and change.key in member_sets[-1]:
            raise Violation("membership", f"entry {entry.round} of {name} removes {change.name}, a consortium's member")


class Ledger:
    def __init__(self, fabric: Fabric, checker: Checker, sites: dict[Machine, LedgerSite]) -> None:
        self.fabric, self.checker, self.sites = fabric, checker, sites
        fabric.hosts = {site.host.address: site.host for site in sites.values() if site.host.address}

    def record_loss(self, machine: Machine) -> None:
        site = cast(Site, self.sites[machine])
        self.checker.damaged[site] = self.checker.state.round + 1
        self.checker.record_lost_votes(site)
        site.damage_count += 1

    def holds_last_round(self, machine: Machine) -> bool:
        """Read the disk, because the peer of a finished study may be suspended."""
        disk, state = self.sites[machine].disk, self.checker.state
        if not holds_model(disk, state.model_hash):
            return False
        with contextlib.closing(Database(disk.create_snapshot(), read_only=True)) as database:
            return len(database.read_entries(1, state.round)) == state.round

    def is_current(self, machine: Machine) -> bool:
        """Return whether the machine votes, and holds the model of the newest round or of the one before it."""
        peer, state = self.sites[machine].peer, self.checker.state
        return (
            peer is not None
            and peer.replica.voter.is_trusted
            and peer.history.is_complete
            and peer.history.state.members.keys == state.members.keys
            and peer.store.get_newest_model() is not None
            and peer.store.newest_round >= state.round - 1
        )


class Ledgers:
    """A ledger is registered when its first peer starts."""

    def __init__(self, loop: VirtualLoop, schedule: Schedule) -> None:
        self.by_name: dict[str, Ledger] = {}
        self.machines: list[Machine] = []
        self.initial_models: dict[str, Tensors] = {CONSORTIUM_NAME: {"placeholder": np.zeros(1, np.float32)}}
        self.consenting_keys = collections.defaultdict[str, set[bytes]](set)
        """The sites whose operators have asked to take part in each study, or trust its proposer."""
        self.excluded_keys = collections.defaultdict[str, set[bytes]](set)
        """The keys of the sites that each study's operators have removed."""
        self.damaged_machines: list[Machine] = []
        self.counters: collections.Counter[str] = collections.Counter()
        self.hooks = LedgerHooks(self._open_network, self._watch_peer, self._run_trainer, self._close_connections)
        self._loop, self._schedule = loop, schedule

    def _open_network(self, machine: Machine, path: Path, genesis: Genesis) -> SimulatedNetwork:
        name = genesis.settings.name
        ledger = self.by_name.get(name) or self._add_ledger(genesis)
        if hash_value(genesis) != ledger.checker.state.study_id:
            raise Violation("agreement", f"{machine.name} runs a second study named {name}")
        if genesis.origin is not None and machine.member.key not in self.consenting_keys[name]:
            raise Violation("consent", f"{machine.name} runs {name} without its operator's consent")
        network = StudyNetwork(ledger.fabric, ledger.sites[machine].host, get_current_process())
        network.ledger, network.site = ledger, ledger.sites[machine]
        return network

    def _add_ledger(self, genesis: Genesis) -> Ledger:
        name, schedule = genesis.settings.name, self._schedule
        sites = {
            machine: LedgerSite(
                machine,
                machine.path if genesis.is_consortium else machine.path / "studies" / name,
                schedule.latency_seconds,
            )
            for machine in self.machines
        }
        checker_type = Checker if genesis.is_consortium else StudyChecker
        checker = checker_type(genesis, self.initial_models[name], [cast(Site, site) for site in sites.values()])
        if isinstance(checker, StudyChecker):
            checker.consortium, checker.consenting_keys = (
                self.by_name[CONSORTIUM_NAME].checker,
                self.consenting_keys[name],
            )
            checker.excluded_keys = self.excluded_keys[name]
            if names := [item.name for item in genesis.founders if item.key not in checker.consenting_keys]:
                raise Violation("consent", f"{names} found {name} without their operators' consent")
        checker.damaged = {cast(Site, sites[machine]): 0 for machine in self.damaged_machines}
        fabric = Fabric(self._loop, random.Random(f"{schedule.seed}/{name}"), schedule.is_loopback)
        return self.by_name.setdefault(name, Ledger(fabric, checker, sites))

    def _watch_peer(self, machine: Machine, peer: Peer) -> Callable[[], None]:
        ledger = self.by_name[peer.history.genesis.settings.name]
        site = ledger.sites[machine]
        site.peer = peer
        ledger.checker.watch_peer(cast(Site, site), peer)
        watch_history(ledger.checker, cast(Site, site), peer)
        check_peer = get_current_process().after_callback

        def check_invariants() -> None:
            check_peer()
            if isinstance(ledger.checker, StudyChecker) and ledger.checker.excluded_keys:
                ledger.checker.check_approvals(peer)

        return check_invariants

    async def _run_trainer(self, machine: Machine, peer: Peer) -> None:
        if peer.history.genesis.is_consortium:
            await asyncio.Future()
        ledger = self.by_name[peer.history.genesis.settings.name]
        await Trainer(cast(Site, ledger.sites[machine]), peer, ledger.checker, [], self._schedule).run_rounds()

    def _close_connections(self, machine: Machine, loses_power: bool) -> None:
        for ledger in self.by_name.values():
            site = ledger.sites[machine]
            site.peer = site.host.listener = None
            for connection in list(ledger.fabric.connections):
                if connection.host is site.host:
                    connection.close(is_silent=loses_power)
