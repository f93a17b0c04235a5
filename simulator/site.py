"""One hospital's machine: its key, disk and host, and the peer process that runs on it."""

import asyncio
import math
import random
from collections.abc import Callable
from pathlib import Path

from nacl.signing import SigningKey

from simulator.disk import SimulatedDisk, is_injected_error
from simulator.loop import Process
from simulator.network import Fabric, Host, SimulatedNetwork
from simulator.runtime import Hardware, SimulatedRuntime
from swarmledger.errors import RestartRequiredError
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.members import INCARNATION_SIZE, Member
from swarmledger.peer.config import PeerConfig
from swarmledger.peer.peer import Peer
from swarmledger.storage.data_directory import initialize_data_directory
from swarmledger.storage.database import CorruptDatabaseError
from swarmledger.storage.vote_witness import WitnessDirectory
from swarmledger.transfer.sharing import SharedLink
from swarmledger.transport.network import Traffic


class Site:
    def __init__(
        self, name: str, address: str | None, fabric: Fabric, hardware: Hardware, latency_seconds: float, seed: int
    ) -> None:
        self.name = name
        self.generator = generator = random.Random(f"{seed}/{name}")
        self.private_key = generator.randbytes(32)
        self.key = bytes(SigningKey(self.private_key).verify_key)
        self.member = Member(name, self.key, address, generator.randbytes(INCARNATION_SIZE))
        self.host = Host(self.key, address, latency_seconds)
        self.hardware = hardware
        self.disk = SimulatedDisk(generator)
        self.dirty_limit_bytes = math.inf if self.key[0] % 3 else 0
        """With 0, a gather writes only the difference."""
        self.seeds: tuple[str, ...] = ()
        self.is_restored = False
        """Whether the next start passes --restored."""
        self.vote_witness_path: Path | None = None
        self.is_slow_evaluator = False
        self.has_injected_read_error = False
        """Whether a read of the database has failed, after which the peer may restart without corruption."""
        self.is_retired = False
        """Whether the machine is gone permanently."""
        self.damage_count = self.reboot_count = self.copy_count = 0
        self.traffic: Traffic | None = None
        self.shared_link: SharedLink | None = None
        """Both are set if the machine runs further studies."""
        self.process: Process | None = None
        self.peer: Peer | None = None
        self.peer_task: asyncio.Task[None] | None = None
        self.trainer_task: asyncio.Task[None] | None = None
        self.on_disk_operation: Callable[[], None] = lambda: None
        self._fabric = fabric
        if address is not None:
            fabric.hosts[address] = self.host
        initialize_data_directory(self.disk, self.member.key, self.member.incarnation)

    def start_process(self, genesis: Genesis, on_start: Callable[["Site", Peer], None]) -> None:
        if self.process is None and not self.is_retired:
            self.process, self.host.has_power = Process(self.name), True
            self.disk.dirty_limit_bytes = self.dirty_limit_bytes
            self.disk.vote_witness = WitnessDirectory(self.vote_witness_path) if self.vote_witness_path else None
            self.disk.on_operation = self._record_disk_operation
            self.peer_task = self._fabric.loop.start_task(self.process, self._run_peer(self.process, genesis, on_start))

    def stop_process(self, *, loses_power: bool) -> None:
        if self.process is not None:
            self.process.is_alive = False
            self.process = self.peer = self.host.listener = None
            self.disk.on_operation = lambda: None
            self.disk = self.disk.create_snapshot()
            for connection in list(self._fabric.connections):
                if connection.host is self.host:
                    connection.close(is_silent=loses_power)
        if loses_power:
            self.host.has_power = False
            self.disk.lose_power()
            self.reboot_count += 1

    def _record_disk_operation(self) -> None:
        self.hardware.disk_operation_count += 1
        self.on_disk_operation()

    async def _run_peer(self, process: Process, genesis: Genesis, on_start: Callable[["Site", Peer], None]) -> None:
        """Restart after the failures that the product documents. Any other exception fails the simulation."""
        loop = self._fabric.loop
        config = PeerConfig(self.member.name, self.private_key, self.host.address, self.seeds, self.is_restored)
        runtime = SimulatedRuntime(loop, self.hardware, self.generator)
        try:
            network = SimulatedNetwork(self._fabric, self.host, process)
            network.traffic = self.traffic or network.traffic
            peer = Peer(config, genesis, runtime, self.disk, network, shared_link=self.shared_link)
        except Exception as error:
            if not is_injected_error(error) and not isinstance(error, CorruptDatabaseError):
                raise
        else:
            if not process.is_alive:
                return
            self.peer, self.is_restored = peer, False
            try:
                async with peer.run():
                    on_start(self, peer)
                    await peer.wait_for_failure()
            except RestartRequiredError as error:
                is_expected = self.has_injected_read_error or "vote_witness" in str(error)
                if not isinstance(error, CorruptDatabaseError) and not is_expected:
                    raise
        await asyncio.sleep(1)
        self.stop_process(loses_power=False)
        self.start_process(genesis, on_start)
