"""The steps of which the fault scenarios consist: choosing sites, stopping peers, blocking links and replacing disks.

A fault is recorded after it is in force and its end before it is lifted, so the recorded window is never too wide.
Disk losses stay within the fault model: fewer than a majority of the members have lost state and are not yet voting.
"""

import asyncio
import contextlib
import itertools
import random
import shutil
import signal
from collections.abc import AsyncIterator, Callable, Iterable
from pathlib import Path

from checker import disks
from checker.history import get_time
from checker.machine import Machine
from checker.site import Site
from harness.polling import poll_until

# The last kind of disk loss in each scenario. A concurrent change or an earlier loss can leave it without a site.
DISK_LOSS_KINDS = {
    "wipe": "wipe",
    "restore": "restore",
    "clone": "original",
    "corrupt": "corrupt",
    "reboot": "reboot",
    "delete_models": "delete_models",
    "delete_log": "delete_log",
    "rollback": "rollback",
    "rollback_reboot": "rollback_reboot",
}
STOP_SIGNALS = {"kill": signal.SIGKILL, "terminate": signal.SIGTERM, "pause": signal.SIGSTOP}


def get_site_ids(sites: Iterable[Site]) -> list[str]:
    return [site.site_id for site in sites]


class FaultActions:
    def __init__(self, machine: Machine, max_site_count: int | None) -> None:
        self.max_site_count = max_site_count
        self.machine, self.settings = machine, machine.settings
        previous_event_count = len(machine.recorder.previous_events)
        # A restarted agent must not repeat the scenarios of its first start.
        restart_suffix = f"/{previous_event_count}" if previous_event_count else ""
        self.random = random.Random(f"{self.settings.seed}/faults/{machine.host_index}{restart_suffix}")
        self.fault_ids = itertools.count(previous_event_count)
        self.missing_loss_kinds = set(DISK_LOSS_KINDS.values()) if len(self.settings.hosts) == 1 else set()

    def get_idle_members(self) -> list[Site]:
        return [site for site in self.machine.get_members() if site.fault_kind is None and site.is_started]

    def count_minority_share(self, member_count: int) -> int:
        """Return this machine's share of the largest minority. The shares of all machines add up to it."""
        host_count = len(self.settings.hosts)
        return ((member_count - 1) // 2 + host_count - 1 - self.machine.host_index) // host_count

    def choose_minority(self, is_largest: bool = False) -> list[Site]:
        members = self.get_idle_members()
        limit = min(len(members[: self.max_site_count]), self.count_minority_share(len(self.machine.member_names)))
        return self.random.sample(members, limit if is_largest or not limit else self.random.randint(1, limit))

    async def choose_disk_losses(self, candidates: list[Site]) -> list[Site]:
        def count_allowed() -> int:
            member_count = len(self.machine.member_names) - self.machine.pending_removal_count
            lost_count = sum(site.has_lost_disk for site in self.machine.get_members())
            return self.count_minority_share(member_count) - lost_count

        if self.count_minority_share(len(self.machine.member_names)):
            await poll_until(lambda: count_allowed() > 0, self.settings.stall_limit_seconds)
        sites = [site for site in candidates if site.is_started][: max(0, count_allowed())]
        for site in sites:
            site.has_lost_disk = True
        return sites

    async def wait_for_leader_peak(self) -> list[Site]:
        """Return a local leader shortly after its round's collection has ended, or nothing after three rounds."""

        def find_leaders() -> list[Site]:
            return [
                site
                for site in self.get_idle_members()
                if site.status.get("leader") == site.name
                and site.status["committed_round"] == self.machine.latest_round
            ]

        if not await poll_until(find_leaders, 3 * self.settings.interval_seconds):
            return []
        leader = find_leaders()[0]
        peak_time = leader.status["time"] + (leader.status["seconds_left"] or 0)
        delay_seconds = peak_time + self.random.uniform(0, 0.2) * self.settings.interval_seconds - get_time()
        await poll_until(lambda: not find_leaders(), delay_seconds)
        return [leader]

    async def hold_fault(self) -> None:
        """Keep a minority's fault for a random time, or until the majority has shown progress."""
        if self.random.random() < 0.5:
            await self.machine.wait_for_rounds(self.random.randint(2, 4))
        else:
            await asyncio.sleep(self.random.uniform(0.1, 3) * self.settings.interval_seconds)

    async def wait_for_all_voters(self) -> None:
        members = self.machine.get_members
        await poll_until(lambda: not any(site.has_lost_disk for site in members()), self.settings.stall_limit_seconds)

    async def wait_for_refusal(self, sites: list[Site]) -> None:
        timeout_seconds = self.settings.refusal_limit_seconds + 2 * self.settings.interval_seconds
        await poll_until(lambda: all(site.status.get("state") != "ready" for site in sites), timeout_seconds)
        await asyncio.sleep(2 * self.settings.interval_seconds)

    @contextlib.asynccontextmanager
    async def record_fault(self, kind: str, sites: list[Site], groups: list[list[Site]]) -> AsyncIterator[None]:
        """`groups` cannot exchange bytes with each other or with the remaining sites."""
        fault_id = next(self.fault_ids)
        group_ids = [get_site_ids(group) for group in groups]
        self.machine.record("fault", id=fault_id, kind=kind, sites=get_site_ids(sites), groups=group_ids)
        yield
        self.machine.record("heal", id=fault_id)

    @contextlib.asynccontextmanager
    async def stop_peers(self, kind: str, sites: list[Site], *run_options: str) -> AsyncIterator[None]:
        """Send the signal `STOP_SIGNALS[kind]` to the peers, and resume or restart them on exit."""
        sites = [site for site in sites if site.fault_kind is None and site.is_started]
        for site in sites:
            site.fault_kind = kind
            site.send_signal(STOP_SIGNALS[kind])
        if kind == "terminate":
            async with self.record_fault(kind, sites, []):
                await poll_until(lambda: all(site.has_exited for site in sites), self.settings.stall_limit_seconds)
            for site in sites:
                if site.process is not None and (exit_code := site.process.poll()) != 0:
                    self.machine.record("error", site=site.site_id, message=f"exit code {exit_code} after SIGTERM")
        if kind != "pause":
            await asyncio.gather(*(site.kill_process() for site in sites))
        async with self.record_fault(kind, sites, [sites]):
            yield
        for site in sites:
            if kind == "pause":
                site.send_signal(signal.SIGCONT)
            else:
                self.machine.start_peer(site, *run_options)
            site.fault_kind = None

    @contextlib.asynccontextmanager
    async def block_links(
        self,
        kind: str,
        sites: list[Site],
        is_blocked: Callable[[Site, Site], bool],
        groups: list[list[Site]],
        max_passed_bytes: int = -1,
    ) -> AsyncIterator[None]:
        all_sites = self.machine.sites
        self.machine.proxy.block_links(
            lambda sender, receiver: is_blocked(all_sites[sender], all_sites[receiver]), max_passed_bytes
        )
        async with self.record_fault(kind, sites, groups):
            yield
        if self.random.random() < 0.5:
            self.machine.proxy.reset_blocked_connections()
        self.machine.proxy.heal()

    def isolate_groups(self, *groups: list[Site]) -> contextlib.AbstractAsyncContextManager[None]:
        sides = {site: index for index, group in enumerate(groups) for site in group}
        return self.block_links(
            "partition", list(sides), lambda sender, receiver: sides.get(sender) != sides.get(receiver), list(groups)
        )

    async def replace_disks(self, sites: list[Site], kind: str, *run_options: str) -> None:
        """Kill the peers, apply `disks.OPERATIONS[kind]` to their data directories, and start them again."""
        async with self.stop_peers("kill", sites, *run_options):
            for site in sites:
                if not site.is_started:
                    site.has_lost_disk = True
                    self.machine.record("disk_loss", site=site.site_id, kind=kind)
                    self.missing_loss_kinds.discard(kind)
                    await asyncio.to_thread(disks.OPERATIONS[kind], site.data_path, self.get_backup_path(site))

    def get_backup_path(self, site: Site) -> Path:
        return self.machine.state_directory / "backups" / site.site_id

    async def back_up_disks(self, sites: list[Site]) -> None:
        async with self.stop_peers("pause", sites):
            for site in sites:
                shutil.rmtree(self.get_backup_path(site), ignore_errors=True)
                await asyncio.sleep(0.05)
                await asyncio.to_thread(shutil.copytree, site.data_path, self.get_backup_path(site))
