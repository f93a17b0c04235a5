"""The faults of a consortium's site. Each hits one site, and all of its studies at once."""

import asyncio
import shutil
from collections.abc import Sequence
from pathlib import Path

from checker import disks
from checker.consortium.studies import StudyMachine
from checker.fault_actions import FaultActions
from checker.machine import Machine
from checker.site import Site

CRASH_SCENARIOS = "kill", "pause", "partition"
LOSS_SCENARIOS = "wipe", "wipe_consortium", "wipe_studies", "restore", "undeclared_restore"
CONSORTIUM_SCENARIOS = *CRASH_SCENARIOS, *LOSS_SCENARIOS
_IGNORED_PATTERNS = shutil.ignore_patterns("handover", "peer.log", "peer.pid")


class SiteFaults(FaultActions):
    def __init__(self, machine: Machine, studies: Sequence[StudyMachine]) -> None:
        super().__init__(machine, None)
        self._studies = studies

    async def back_up_site(self, site: Site) -> None:
        path = self.get_backup_path(site)
        async with self.stop_peers("pause", [site]):
            shutil.rmtree(path, ignore_errors=True)
            await asyncio.sleep(0.05)
            await asyncio.to_thread(shutil.copytree, site.path, path, ignore=_IGNORED_PATTERNS)

    async def inject_fault(self, kind: str, site: Site) -> None:
        """A restore needs an earlier `back_up_site`."""
        seconds = self.random.uniform(0.1, 3) * self.settings.interval_seconds
        if kind == "partition":
            async with self.isolate_groups([site]):
                await asyncio.sleep(2 * seconds)
        else:
            async with self.stop_peers(
                "pause" if kind == "pause" else "kill", [site], *["--restored"] * (kind == "restore")
            ):
                for study in self._studies if kind != "pause" else ():
                    study.stop_client(site)
                if kind in LOSS_SCENARIOS:
                    await self._lose_state(kind, site)
                await asyncio.sleep(seconds)
        self.machine.record("scenario", name=kind)

    async def _lose_state(self, kind: str, site: Site) -> None:
        if kind != "wipe_studies":
            site.has_lost_disk = True
            self.machine.record("disk_loss", site=site.site_id, kind=kind)
        for study in self._studies if kind != "wipe_consortium" else ():
            if (study_site := study.get_site(site)).read_token():
                study_site.has_lost_disk = True
                study.record("disk_loss", site=site.site_id, kind=kind)
        if "restore" in kind:
            await asyncio.to_thread(_restore_site, site.path, self.get_backup_path(site))
        for name in {"wipe": ("data", "studies"), "wipe_consortium": ("data",), "wipe_studies": ("studies",)}.get(
            kind, ()
        ):
            await asyncio.to_thread(disks.wipe_directory, site.path / name, site.path)


def _restore_site(site_path: Path, backup_path: Path) -> None:
    for name in ("data", "studies"):
        (backup_path / name).mkdir(exist_ok=True)
        disks.restore_backup(site_path / name, backup_path / name)
