"""Injects one fault and undoes it after its duration. Faults overlap freely.

A fault that would make a majority lose state, which is outside the fault model, becomes a plain power loss.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import random
from collections.abc import Iterator

from harness.compute_faults import BIT_FLIP_KINDS, MASKED_BIT_FLIP_KINDS, WRONG_KERNEL_KINDS
from simulator.checker import read_stored_voter
from simulator.compute_faults import inject_compute_fault
from simulator.disk import SimulatedDisk
from simulator.network import Host
from simulator.schedule import Fault
from simulator.site import Site
from simulator.stalling_faults import inject_stalling_fault
from simulator.study import Study
from swarmledger.storage.votes import read_marker

logger = logging.getLogger(__name__)

_DATABASE_HEADER_BYTES = 100
# A ballot of all members starts after one failure timeout.
_RESTORED_FOUNDERS_SECONDS = 15


async def restore_founders(study: Study, backups: dict[Site, SimulatedDisk]) -> None:
    """Run the founders, removed ones too, from `backups` or empty disks, and cut them off from the later members.

    They can complete no ballot, whatever the later members are. Nothing is promised of the study after this fault.
    """
    generator = random.Random(f"{study.schedule.seed}/founders")
    paths = [(site.host, other.host) for site in backups for other in study.sites if other not in backups]
    study.fabric.block_paths([*paths, *(path[::-1] for path in paths)])
    for site in backups:
        site.stop_process(loses_power=True)
        study.checker.damaged[site] = study.checker.state.round + 1
        site.disk = backups[site] if generator.random() < 0.8 else SimulatedDisk(site.generator)
        site.is_retired = False
    for site in backups:
        study.start_site(site)
    study.checker.counters["restores of all founders"] += 1
    await asyncio.sleep(_RESTORED_FOUNDERS_SECONDS)


class FaultInjector:
    """Each `inject_KIND` method is a generator that yields while the fault lasts."""

    def __init__(self, study: Study, fault: Fault) -> None:
        self._study = study
        self._fault = fault
        self._generator = random.Random(fault.seed)
        self._is_lasting = False
        self._backups: dict[Site, SimulatedDisk] = {}

    async def run_fault(self) -> None:
        study, fault = self._study, self._fault
        backup_seconds = self._generator.uniform(0, fault.start_seconds)
        await asyncio.sleep(backup_seconds)
        self._backups = {site: site.disk.create_snapshot() for site in study.sites}
        await asyncio.sleep(fault.start_seconds - backup_seconds)
        site = await self._choose_target()
        logger.info("%s of %s for %.2f s", fault.kind, site.name, fault.duration_seconds)
        study.checker.counters[f"fault {fault.kind}"] += 1
        for _ in getattr(self, f"inject_{fault.kind}")(site):
            await asyncio.sleep(fault.duration_seconds)
        logger.info("end of %s of %s", fault.kind, site.name)

    async def start_lasting_fault(self) -> Iterator[None]:
        """Return the started fault, which affects one site. Exhausting the iterator ends it."""
        await asyncio.sleep(self._fault.start_seconds)
        site, self._is_lasting = await self._choose_target(), True
        logger.info("lasting %s of %s", self._fault.kind, site.name)
        self._study.checker.counters["lasting faults"] += 1
        steps: Iterator[None] = getattr(self, f"inject_{self._fault.kind}")(site)
        next(steps, None)
        return steps

    async def _choose_target(self) -> Site:
        """Wait for the fault's phase, and prefer the site that reached it."""
        study, actor = self._study, None
        if self._fault.phase is not None:
            future: asyncio.Future[Site] = study.loop.create_future()
            study.phase_waiters.append((self._fault.phase, future))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(min(study.genesis.settings.round_interval_seconds, 600) + 5):
                    actor = await future
        if actor in study.active_sites and self._generator.random() < 0.6:
            return actor
        return self._generator.choice(study.active_sites)

    def _stop_sites(self, sites: list[Site], *, loses_power: bool) -> Iterator[None]:
        for site in sites:
            site.stop_process(loses_power=loses_power)
        yield
        for site in sites:
            self._study.start_site(site)

    def inject_power_loss(self, site: Site) -> Iterator[None]:
        return self._stop_sites([site], loses_power=True)

    def inject_kill(self, site: Site) -> Iterator[None]:
        return self._stop_sites([site], loses_power=False)

    def inject_crash_all(self, site: Site) -> Iterator[None]:
        return self._stop_sites(list(self._study.active_sites), loses_power=True)

    def inject_reboot_all(self, site: Site) -> Iterator[None]:
        """Every site reboots, and only `site` stays down."""
        list(self.inject_crash_all(site))
        return self._stop_sites([site], loses_power=True)

    def inject_crash_in_disk_job(self, site: Site) -> Iterator[None]:
        remaining_count, loses_power = self._generator.randint(1, 20), self._generator.random() < 0.6

        def count_operation() -> None:
            nonlocal remaining_count
            remaining_count -= 1
            if remaining_count == 0:
                logger.info("%s crashes between two disk operations", site.name)
                self._study.checker.counters["crashes between disk operations"] += 1
                site.stop_process(loses_power=loses_power)

        site.on_disk_operation = count_operation
        yield
        site.on_disk_operation = lambda: None
        self._study.start_site(site)

    def inject_shut_down(self, site: Site) -> Iterator[None]:
        """SIGTERM, and SIGKILL when the fault ends."""
        if site.peer is not None and site.peer_task is not None and site.trainer_task is not None:
            site.trainer_task.cancel()
            site.peer_task.cancel()
            site.peer = None
            yield
            site.stop_process(loses_power=False)
            self._study.start_site(site)

    def inject_restart_trainer(self, site: Site) -> Iterator[None]:
        self._study.restart_trainer(site)
        yield from ()

    def inject_move_address(self, site: Site) -> Iterator[None]:
        """The site announces its new address itself, so it must be able to dial every other site."""
        study, schedule, host = self._study, self._study.schedule, site.host
        if schedule.outbound_only_indices or schedule.changes or study.has_moved_site or host.address is None:
            return
        site.stop_process(loses_power=False)
        study.fabric.hosts[host.address] = Host(b"", host.address, host.latency_seconds)
        study.has_moved_site, host.address = True, "moved.invalid:7400"
        study.fabric.hosts[host.address] = host
        yield
        study.start_site(site)

    def inject_fail_disk_writes(self, site: Site) -> Iterator[None]:
        disk = site.disk
        disk.write_error_probability = self._generator.choice((0.05, 0.3, 1.0))
        yield
        disk.write_error_probability = 0.0

    def inject_pause(self, site: Site) -> Iterator[None]:
        if (process := site.process) is not None:
            process.is_paused = True
            yield
            self._study.loop.resume_process(process)

    def inject_stall_disk(self, site: Site) -> Iterator[None]:
        site.hardware.max_stall_seconds = self._generator.choice((0.3, 1, 4))
        site.hardware.is_disk_hung = self._generator.random() < 0.5
        yield
        site.hardware.is_disk_hung = False
        site.hardware.max_stall_seconds = 0.0

    def inject_jump_clock(self, site: Site) -> Iterator[None]:
        site.hardware.clock_offset_seconds += self._generator.choice((-1, 1)) * self._generator.choice((5, 7200, 1e8))
        yield

    def inject_straggle(self, site: Site) -> Iterator[None]:
        self._study.stragglers.append(site)
        yield
        self._study.stragglers.remove(site)

    def _block_paths(self, pairs: list[tuple[Site, Site]], *, is_symmetric: bool = True) -> Iterator[None]:
        paths = [(source.host, destination.host) for source, destination in pairs]
        paths += [path[::-1] for path in paths if is_symmetric]
        self._study.fabric.block_paths(paths)
        yield
        self._study.fabric.unblock_paths(paths)

    def _shuffle_others(self, site: Site) -> list[Site]:
        others = [other for other in self._study.sites if other is not site]
        return self._generator.sample(others, len(others))

    def inject_isolate(self, site: Site) -> Iterator[None]:
        return self._block_paths([(site, other) for other in self._shuffle_others(site)])

    def inject_split(self, site: Site) -> Iterator[None]:
        sites = [site, *self._shuffle_others(site)]
        count = self._generator.randint(1, (len(sites) + 1) // 2)
        return self._block_paths(list(itertools.product(sites[:count], sites[count:])))

    def inject_one_way(self, site: Site) -> Iterator[None]:
        is_outgoing = self._generator.random() < 0.5
        pairs = [(site, other) if is_outgoing else (other, site) for other in self._shuffle_others(site)]
        return self._block_paths(pairs, is_symmetric=False)

    def inject_pairwise(self, site: Site) -> Iterator[None]:
        return self._block_paths(
            [(site, other) for other in self._shuffle_others(site)[: self._generator.randint(1, 2)]]
        )

    def inject_ring(self, site: Site) -> Iterator[None]:
        sites = [site, *self._shuffle_others(site)]
        pairs = itertools.combinations(range(len(sites)), 2)
        return self._block_paths([(sites[low], sites[high]) for low, high in pairs if 1 < high - low < len(sites) - 1])

    def inject_black_hole(self, site: Site) -> Iterator[None]:
        others = self._shuffle_others(site)[: self._generator.choice((1, 2, None))]
        steps = self._generator.choice(((1,), (-1,), (1, -1)))
        paths = [(site.host, other.host) if step > 0 else (other.host, site.host) for other in others for step in steps]
        self._study.fabric.add_black_holes(paths)
        yield
        self._study.fabric.remove_black_holes(paths)

    def inject_wrong_hash(self, site: Site) -> Iterator[None]:
        """A study that has, or may shrink to, one member cannot commit meanwhile."""
        schedule = self._study.schedule
        if schedule.founder_count - sum(change.kind in ("remove", "leave") for change in schedule.changes) > 1:
            with inject_stalling_fault("wrong_hash", site):
                yield
        else:
            self._study.checker.counters.update({"fault wrong_hash": -1, "skipped faults": 1})

    def inject_bit_flip(self, site: Site) -> Iterator[None]:
        with inject_compute_fault(self._generator.choice((*BIT_FLIP_KINDS, *MASKED_BIT_FLIP_KINDS)), site):
            yield

    def inject_wrong_kernel(self, site: Site) -> Iterator[None]:
        with inject_compute_fault(self._generator.choice(WRONG_KERNEL_KINDS), site):
            yield

    def inject_idle_leader(self, site: Site) -> Iterator[None]:
        with inject_stalling_fault("idle_leader", site):
            yield

    def inject_non_serving(self, site: Site) -> Iterator[None]:
        with inject_stalling_fault(self._generator.choice(("non_serving", "withholding")), site):
            yield

    def inject_reset(self, site: Site) -> Iterator[None]:
        for connection in list(self._study.fabric.connections):
            if site.host in (connection.host, connection.remote.host) and self._generator.random() < 0.6:
                connection.close(is_silent=self._generator.random() < 0.3)
        yield from ()

    def inject_delay(self, site: Site) -> Iterator[None]:
        site.host.extra_delay_seconds = self._generator.choice((0.2, 1, 4))
        yield
        site.host.extra_delay_seconds = 0.0

    def inject_throttle(self, site: Site) -> Iterator[None]:
        """Heartbeats alone can saturate the two lower rates."""
        return self._limit_rate(site, self._generator.choice((1000, 1000, 3000, 10000)))

    def inject_saturate_link(self, site: Site) -> Iterator[None]:
        self._study.checker.counters["lasting links of 1 kB/s"] += 1
        return self._limit_rate(site, 1000)

    def _limit_rate(self, site: Site, bytes_per_second: float) -> Iterator[None]:
        self._study.fabric.set_bandwidth(site.host, bytes_per_second)
        yield
        self._study.fabric.set_bandwidth(site.host, math.inf)

    def _replace_disk(self, site: Site, disk: SimulatedDisk, *, is_declared: bool = False) -> Iterator[None]:
        study = self._study
        site.stop_process(loses_power=True)
        if study.record_damage(site):
            logger.info("%s loses state", site.name)
            study.checker.counters["replaced disks"] += 1
            study.checker.record_lost_votes(site)
            site.disk, disk.capacity_bytes = disk, site.disk.capacity_bytes
            site.is_restored |= is_declared
        return self._stop_sites([site], loses_power=True)

    def inject_wipe(self, site: Site) -> Iterator[None]:
        return self._replace_disk(site, SimulatedDisk(site.generator))

    def inject_restore_backup(self, site: Site) -> Iterator[None]:
        return self._replace_disk(site, self._backups[site].copy_files())

    def inject_restore_snapshot(self, site: Site) -> Iterator[None]:
        """Roll the disk back to a block-level snapshot, and reboot. Mostly the operator does not declare it."""
        self._study.checker.counters["rollbacks with a reboot"] += 1
        is_declared = self._generator.random() < 0.3 or not self._study.record_rollback(site)
        return self._replace_disk(site, self._backups[site], is_declared=is_declared)

    def inject_roll_back(self, site: Site) -> Iterator[None]:
        """Roll the disk back without a reboot, so that the marker survives."""
        snapshot = self._backups[site]
        site.stop_process(loses_power=False)
        if self._study.record_rollback(site) and self._study.record_damage(site):
            logger.info("%s is rolled back without a reboot", site.name)
            self._study.checker.counters["rollbacks without a reboot"] += 1
            snapshot.lose_power()
            voter = read_stored_voter(snapshot)
            # A vote that has not reached the marker has not been revealed either.
            if voter is None or (marker := read_marker(site.disk)) is None or voter.sequence < marker.sequence:
                self._study.checker.record_lost_votes(site)
            elif voter.incarnation == marker.incarnation and self._study.checker.state.is_trusted(
                site.key, voter.incarnation
            ):
                # A snapshot with every revealed vote undoes an earlier rollback after which the peer has not started.
                self._study.checker.forgotten_positions.pop(site, None)
            snapshot.site_marker = site.disk.site_marker
            snapshot.marker, snapshot.capacity_bytes, site.disk = site.disk.marker, site.disk.capacity_bytes, snapshot
        return self._stop_sites([site], loses_power=False)

    def _copy_directories(self, sites: list[Site]) -> Iterator[None]:
        if self._study.record_copy():
            for site in sites:
                site.stop_process(loses_power=False)
                site.disk = site.disk.copy_files()
                site.copy_count += 1
        return self._stop_sites(sites, loses_power=False)

    def inject_copy(self, site: Site) -> Iterator[None]:
        return self._copy_directories([site])

    def inject_copy_all(self, site: Site) -> Iterator[None]:
        return self._copy_directories(list(self._study.active_sites))

    def inject_run_original(self, site: Site) -> Iterator[None]:
        """Run a copy for a while, and then its original, whose marker is intact."""
        study = self._study
        site.stop_process(loses_power=False)
        if not study.record_damage(site):
            study.start_site(site)
            return
        original, was_restored, site.disk = site.disk, site.is_restored, site.disk.copy_files()
        study.start_site(site)
        yield
        site.stop_process(loses_power=False)
        if study.record_rollback(site) and study.record_damage(site):
            study.checker.forgotten_positions.pop(site, None)
            site.disk, site.is_restored, original.capacity_bytes = original, was_restored, math.inf
        study.start_site(site)

    def inject_corrupt_database(self, site: Site) -> Iterator[None]:
        site.stop_process(loses_power=True)
        image = site.disk.database
        if image and self._study.record_damage(site):
            start = self._generator.choice((0, _DATABASE_HEADER_BYTES))
            damaged = bytes(16) + image[16:] if start == 0 else self._corrupt_bytes(image, start)
            site.disk.database = site.disk.synced_database = damaged
        return self._stop_sites([site], loses_power=True)

    def inject_corrupt_model(self, site: Site) -> Iterator[None]:
        """Damage model files and partial files under the running peer."""
        if self._study.record_damage(site):
            for name, inode in site.disk.files.items():
                if name.startswith(("models/", "partial/")) and inode.data and self._generator.random() < 0.7:
                    inode.data = self._corrupt_bytes(inode.data, 0)
                    inode.synced, inode.size = (inode.data, len(inode.data)), len(inode.data)
        yield from ()

    def _corrupt_bytes(self, data: bytes, start: int) -> bytes:
        """Truncate `data`, zero a block of it or flip one bit, at a non-zero byte from `start` on."""
        offset = self._generator.choice([index for index in range(start, len(data), 7) if data[index]] or [start])
        match self._generator.randrange(4):
            case 0:
                return data[:offset]
            case 1:
                return (data[:offset] + bytes(512) + data[offset + 512 :])[: len(data)]
            case _:
                return data[:offset] + bytes([data[offset] ^ 1 << self._generator.randrange(8)]) + data[offset + 1 :]

    def inject_fill_disk(self, site: Site) -> Iterator[None]:
        """With capacity 0, another program takes all the space that the peer releases."""
        sites = list(self._study.active_sites) if self._generator.random() < 0.3 and not self._is_lasting else [site]
        for target in sites:
            used_bytes = target.disk.get_used_bytes()
            target.disk.capacity_bytes = self._generator.choice((0, used_bytes, used_bytes, used_bytes + 2**20 + 9000))
        yield
        for target in sites:
            target.disk.capacity_bytes = math.inf
