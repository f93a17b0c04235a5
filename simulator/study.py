"""The sites of one simulated study, and the fault model's limit on how many of them lose state."""

import asyncio
import hashlib
import logging
import random
from collections.abc import Callable
from pathlib import Path

import msgspec
import safetensors.numpy

from simulator.checker import Checker
from simulator.deadlines import force_ticks
from simulator.evaluations import Evaluations
from simulator.histories import watch_history
from simulator.loop import VirtualLoop, get_current_process
from simulator.network import Fabric
from simulator.reference import Tensors, create_model
from simulator.runtime import Hardware
from simulator.schedule import Schedule
from simulator.site import Site
from simulator.stored_models import holds_model
from simulator.trainer import Trainer
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.settings import parse_settings
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import hash_chunk, hash_manifest
from swarmledger.merge.schema import TensorSpec
from swarmledger.peer.peer import Peer
from swarmledger.storage.models import get_model_name

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.05


class Study:
    def __init__(self, loop: VirtualLoop, schedule: Schedule) -> None:
        self.loop = loop
        self.schedule = schedule
        self.fabric = Fabric(loop, random.Random(f"{schedule.seed}/network"), schedule.is_loopback)
        self.sites = [self._create_site(index) for index in range(schedule.site_count)]
        self.active_sites = self.sites[: schedule.founder_count]
        """The sites that were started and have not been retired."""
        self.stragglers: list[Site] = []
        self.is_healed = False
        self.phase_waiters: list[tuple[str, asyncio.Future[Site]]] = []
        self.destroyed_hashes: set[bytes] = set()
        """The models of which a fault destroyed a copy."""
        self.has_moved_site = False
        self._has_copies = False
        self._rolled_back_sites: set[Site] = set()
        initial_model = create_model(schedule.parameter_count)
        content = safetensors.numpy.save(initial_model)
        self.genesis = self._create_genesis(initial_model, content)
        self.checker = Checker(self.genesis, initial_model, self.sites)
        self.evaluations = Evaluations(self.checker, schedule.seed)
        self.checker.on_phase = self._announce_phase
        has_joiners = schedule.site_count > schedule.founder_count
        for site in self.sites:
            site.seeds = tuple(item for item in self.fabric.hosts if item != site.host.address and has_joiners)
        for site in self.active_sites:
            file = site.disk.open_file(get_model_name(self.genesis.model_hash), create=True)
            file.write(0, content)
            file.sync()
            site.disk.sync_directory("models")

    @property
    def members(self) -> list[Site]:
        return [site for site in self.sites if site.key in self.checker.state.members]

    def get_current_site(self) -> Site | None:
        return next((site for site in self.sites if site.process is get_current_process()), None)

    def start_site(self, site: Site) -> None:
        site.start_process(self.genesis, self._handle_start)

    def set_vote_witness(self, site: Site, path: Path) -> None:
        """Restart `site` with a witness, which is a real directory."""
        site.stop_process(loses_power=False)
        site.vote_witness_path = path
        self.start_site(site)

    def restart_trainer(self, site: Site) -> None:
        if site.process is not None and site.peer is not None:
            if site.trainer_task is not None:
                site.trainer_task.cancel()
            trainer = Trainer(site, site.peer, self.checker, self.stragglers, self.schedule)
            site.trainer_task = self.loop.start_task(site.process, trainer.run_rounds())

    def retire_site(self, site: Site) -> None:
        logger.info("retiring %s", site.name)
        site.stop_process(loses_power=True)
        site.is_retired = True
        self.active_sites.remove(site)

    def record_damage(self, site: Site, *, is_permanent: bool = False) -> bool:
        """Record that `site` loses state now, unless a majority of some possible member set could be affected."""
        checker, state = self.checker, self.checker.state
        checker.damaged = {other: number for other, number in checker.damaged.items() if not self._is_repaired(other)}
        affected = {*checker.damaged, site}
        shrink_count = sum(change.kind in ("remove", "leave") for change in self.schedule.changes)
        member_count = self.schedule.founder_count - shrink_count
        # With a member that never returns, no all-member ballot completes, so a trusted majority must remain.
        needs_majority = is_permanent or any(other.is_retired for other in checker.damaged)
        has_unconfirmed = self._has_copies or (is_permanent and any(other.reboot_count for other in self.sites))
        if len(affected) > (member_count - needs_majority) // 2 or (needs_majority and has_unconfirmed):
            return False
        checker.damaged[site] = state.round + 1
        site.damage_count += 1
        self.destroyed_hashes.update(bytes.fromhex(name[:64]) for name in site.disk.list_files("models"))
        return True

    def record_rollback(self, site: Site) -> bool:
        """Record that `site` may lose state without noticing, unless that exceeds `max_rollback_count`."""
        sites = {site, *self._rolled_back_sites.intersection(self.checker.damaged)}
        if (limit := self.genesis.settings.max_rollback_count) is not None and len(sites) > limit:
            return False
        self._rolled_back_sites = sites
        return True

    def record_copy(self) -> bool:
        """Record that directories are copied now, unless the all-member ballot that this may need cannot complete."""
        if any(site.is_retired for site in self.checker.damaged):
            return False
        self._has_copies = True
        return True

    async def wait_until(self, predicate: Callable[[], object]) -> None:
        while not predicate():
            await asyncio.sleep(POLL_SECONDS)

    def _announce_phase(self, phase: str, site: Site) -> None:
        for expected_phase, future in self.phase_waiters:
            if expected_phase == phase and not future.done():
                future.set_result(site)

    def _is_repaired(self, site: Site) -> bool:
        state, peer, damaged_round = self.checker.state, site.peer, self.checker.damaged[site]
        if site.is_retired:
            departure = self.checker.history.departures.get(site.key)
            return departure is not None and state.round > max(departure.round, damaged_round)
        return (
            peer is not None
            and peer.history.state.round > damaged_round
            and state.is_trusted(site.key, peer.replica.voter.state.incarnation)
            # The fault model counts a member until it votes again, and for that it must have learned the decision.
            and peer.replica.voter.is_trusted
            and holds_model(site.disk, state.model_hash)
        )

    def _handle_start(self, site: Site, peer: Peer) -> None:
        self.checker.watch_peer(site, peer)
        watch_history(self.checker, site, peer)
        self.restart_trainer(site)
        # A forced tick also repairs what it does not detect, so half of the schedules run without any.
        if self.schedule.seed % 2 and site.process is not None:
            self.loop.start_task(site.process, force_ticks(self.checker, peer))
        if self.schedule.has_evaluators and site.process is not None:
            self.loop.start_task(site.process, self.evaluations.run_evaluator(site, peer))

    def _create_site(self, index: int) -> Site:
        schedule = self.schedule
        address = None if index in schedule.outbound_only_indices else f"site-{index}.invalid:7400"
        hardware = Hardware(schedule.job_seconds, schedule.is_compute_inline)
        site = Site(f"site-{index}", address, self.fabric, hardware, schedule.latency_seconds, schedule.seed)
        site.is_slow_evaluator = index in schedule.slow_evaluator_indices
        for change in schedule.changes:
            if change.keeps_name and change.joiner_index == index:
                site.member = msgspec.structs.replace(site.member, name=f"site-{change.site_index}")
        return site

    def _create_genesis(self, model: Tensors, content: bytes) -> Genesis:
        tensors = tuple((name, "I64" if name == "steps" else "F32", values.shape) for name, values in model.items())
        layout = ModelLayout(TensorSpec(*tensor) for tensor in tensors)
        offsets = range(len(layout.header), len(content), layout.chunk_size)
        manifest = b"".join(hash_chunk(content[offset : offset + layout.chunk_size]) for offset in offsets)
        return Genesis(
            format_version=LEDGER_FORMAT_VERSION,
            created_at_milliseconds=0,
            settings=parse_settings(self.schedule.settings, LEDGER_FORMAT_VERSION),
            founders=tuple(site.member for site in self.active_sites),
            tensors=tensors,
            model_hash=hashlib.sha256(content).digest(),
            manifest_hash=hash_manifest(manifest),
        )
