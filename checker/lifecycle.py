"""A whole study on one machine: it grows from one founder, replaces every disk and key, and finishes.

Between those steps, minorities are restored from file-level backups of any age. They first reach only each other, so
that they would commit a round again if they trusted the members in their outdated ledgers.
"""

import asyncio
import shutil
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from checker import disks
from checker.fault_actions import FaultActions
from checker.membership import add_spare, apply_change, propose_change, retire_site
from checker.site import Site
from checker.study_changes import apply_study_change
from harness.polling import poll_until

# A new disk may download every retained model before it votes.
VOTE_TIMEOUT_STALL_LIMITS = 4


class Backup(NamedTuple):
    path: Path
    committed_round: int


class Lifecycle:
    def __init__(self, actions: FaultActions, start_client: Callable[..., None]) -> None:
        self.actions, self.machine, self.settings = actions, actions.machine, actions.settings
        self.start_client, self.random = start_client, actions.random
        self.backups: dict[Site, list[Backup]] = defaultdict(list)

    async def grow_study(self) -> None:
        """Each step admits a majority of the next members."""
        machine = self.machine
        while (count := len(members := machine.get_members())) < self.settings.full_peer_count:
            await self.create_backups(members)
            joiner_count = min(count + 1, self.settings.full_peer_count - count)
            await self.admit_sites([(None, await self.create_joiner(None)) for _ in range(joiner_count)])
            await self.wait_for_voters()
        await self.create_backups(members)

    async def replace_disks_and_keys(self) -> None:
        machine, founder = self.machine, self.machine.sites[0]
        await self.restore_sites([founder], lambda backups: backups[0])
        # Before the last step of the growth, the oldest members are usually a majority.
        await self.restore_sites(self.list_minorities()[0], lambda backups: backups[-2])
        for sites in self.list_minorities():
            await self.create_backups(machine.get_members())
            await self.actions.replace_disks(sites, "wipe")
            await self.wait_for_voters()
        await self.restore_sites(self.actions.choose_minority(is_largest=True), self.random.choice)
        for index, sites in enumerate(self.list_minorities()):
            await self.replace_keys(sites, are_lost=index % 2 == 1)
            await self.create_backups(machine.get_members())
        await self.restore_sites(self.actions.choose_minority(is_largest=True), lambda backups: backups[0])
        await self.restore_sites(self.actions.choose_minority(is_largest=True), self.random.choice)
        await self.run_former_member(founder)

    async def finish_study(self) -> None:
        machine = self.machine
        await apply_study_change(machine, self.random, "finish", None, lambda: machine.is_finished)

    def list_minorities(self) -> list[list[Site]]:
        """Split the members, the oldest first, into the largest minorities."""
        members = self.machine.get_members()
        size = max(1, (len(members) - 1) // 2)
        return [members[index : index + size] for index in range(0, len(members), size)]

    async def create_backups(self, sites: list[Site]) -> None:
        """The peers are paused one at a time, so that the rounds continue."""
        for site in sites:
            path = self.actions.get_backup_path(site).with_suffix(f".{len(self.backups[site])}")
            async with self.actions.stop_peers("pause", [site]):
                await asyncio.sleep(0.02)
                await asyncio.to_thread(shutil.copytree, site.data_path, path)
            self.backups[site].append(Backup(path, site.status.get("committed_round", 0)))

    async def create_joiner(self, name: str | None) -> Site:
        """The site's oldest backup precedes its first start."""
        site = await add_spare(self.machine, name, self.start_client, is_started=False)
        await self.create_backups([site])
        return site

    async def admit_sites(self, pairs: list[tuple[Site | None, Site]]) -> None:
        """Each pair has the member to replace, or None, and the new site."""
        machine = self.machine
        for _, new in pairs:
            machine.start_peer(new)

        def list_pending_pairs() -> list[tuple[Site | None, Site]]:
            members = machine.get_members()
            return [(old, new) for old, new in pairs if new not in members]

        async def propose_changes(proposer: Site) -> None:
            changes = (("replace" if old else "add", old, new) for old, new in list_pending_pairs())
            await asyncio.gather(*(propose_change(machine, proposer, *change) for change in changes))

        description = f"that admits {[new.site_id for _, new in pairs]}"
        await apply_change(machine, self.random, description, propose_changes, lambda: not list_pending_pairs())
        if list_pending_pairs():
            raise TimeoutError(f"the study cannot continue without the change {description}")

    async def replace_keys(self, sites: list[Site], *, are_lost: bool) -> None:
        """The new keys take the old names. If `are_lost`, the old sites and their disks are destroyed first."""
        lost_sites = sites if are_lost else []
        for site in lost_sites:
            site.fault_kind = "retired"
            await site.kill_process()
            # A status that arrives before the process has exited would reset the flag.
            site.has_lost_disk = True
            self.machine.record("disk_loss", site=site.site_id, kind="lost_key")
            await asyncio.to_thread(shutil.rmtree, site.data_path)
        async with self.actions.record_fault("lost_key", lost_sites, []):
            await self.admit_sites([(site, await self.create_joiner(site.name)) for site in sites])
        await asyncio.gather(*(retire_site(self.machine, site) for site in sites if site.is_started))
        await self.wait_for_voters()

    async def restore_sites(self, sites: list[Site], choose_backup: Callable[[list[Backup]], Backup]) -> None:
        """Run the backups while they reach only each other, and then wait until they vote."""
        async with self.actions.isolate_groups(sites):
            async with self.actions.stop_peers("kill", sites):
                for site in sites:
                    await self.install_backup(site, choose_backup(self.backups[site]))
            await self.wait_for_second_commit(sites)
        await self.wait_for_voters()

    async def run_former_member(self, site: Site) -> None:
        """Run a replaced key from the backup in which it is the only member."""
        await self.install_backup(site, self.backups[site][0])
        self.machine.start_peer(site)
        await self.wait_for_second_commit([site])
        await site.kill_process()

    async def install_backup(self, site: Site, backup: Backup) -> None:
        """The backup runs on a new machine, which has no marker, and with a new trainer."""
        site.has_lost_disk = True
        self.machine.record("disk_loss", site=site.site_id, kind="backup", round=backup.committed_round)
        await asyncio.to_thread(disks.restore_backup, site.data_path, backup.path)
        disks.remove_markers(site.data_path)
        self.start_client(site, backup.committed_round)

    async def wait_for_second_commit(self, sites: list[Site]) -> None:
        """Give the restored peers the time to elect a leader and to close a round."""
        await poll_until(lambda: all(site.status for site in sites), self.settings.stall_limit_seconds)
        await asyncio.sleep(self.settings.refusal_limit_seconds)

    async def wait_for_voters(self) -> None:
        """Another loss before then would exceed the fault model."""

        def list_nonvoters() -> list[str]:
            return [site.site_id for site in self.machine.get_members() if not site.status.get("voting")]

        timeout_seconds = VOTE_TIMEOUT_STALL_LIMITS * self.settings.stall_limit_seconds
        if not await poll_until(lambda: not list_nonvoters(), timeout_seconds):
            raise TimeoutError(f"{list_nonvoters()} do not vote after {timeout_seconds:g} s")
        await self.machine.wait_for_rounds(2)
