"""The recording run on one machine. Started again with the same arguments, it continues the same schedule."""

import asyncio
import itertools
import random
import signal
from collections.abc import Callable
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

import aiohttp

from checker.client import SiteClient
from checker.combined_changes import make_combined_changes
from checker.corrections import make_corrections
from checker.disks import find_markers
from checker.faults import FaultInjector
from checker.history import get_time
from checker.lifecycle import Lifecycle
from checker.machine import Machine
from checker.membership import MEMBER_CHANGE_KINDS, change_batch, change_member
from checker.pooled_statistics import pool_statistics
from checker.scoring import Scoring
from checker.site import Site
from checker.study_changes import STUDY_CHANGE_KINDS, change_study, pause_and_revert, resume_study, set_values
from harness import HarnessError
from harness.polling import poll_until

VERIFIED_SITE_COUNT = 5
# These run concurrently with the faults, and need all members on this machine.
CHANGE_SCENARIOS = ("membership", "settings")
# These run likewise, but only if `--faults` names them.
OPTIONAL_SCENARIOS = ("combined_changes", "statistics")


@dataclass(frozen=True)
class StopWindow:
    start_seconds: float
    duration_seconds: float
    # A fraction selects the same random founders on every machine.
    selection: list[int] | float


@dataclass(frozen=True)
class Batch:
    start_seconds: float
    join_count: int
    leave_count: int


@dataclass(frozen=True)
class SettingsChange:
    start_seconds: float
    values: dict[str, Any]


@dataclass(frozen=True)
class PauseWindow:
    start_seconds: float
    duration_seconds: float


@dataclass(frozen=True)
class DiskReplacement:
    start_seconds: float
    batch_size: int


@dataclass(frozen=True)
class Plan:
    """Times count from the first start of the agent."""

    duration_seconds: float
    scenarios: list[str]
    gap_seconds: float = 0
    stop_windows: list[StopWindow] = field(default_factory=list)
    batch: Batch | None = None
    max_fault_site_count: int | None = None
    settings_changes: list[SettingsChange] = field(default_factory=list)
    pause_window: PauseWindow | None = None
    disk_replacement: DiskReplacement | None = None


async def run_agent(
    state_directory: Path, record_directory: Path, plan: Plan, peer_command: list[str] | None, job_count: int
) -> None:
    machine = Machine(state_directory, record_directory, peer_command, job_count)
    if plan.batch and plan.batch.join_count > machine.settings.spare_count:
        raise HarnessError(f"{plan.batch.join_count} joins need as many --spares, not {machine.settings.spare_count}")
    with machine.close_on_exit():
        await Agent(machine, plan).run()


class Agent:
    def __init__(self, machine: Machine, plan: Plan) -> None:
        self.machine, self.plan, self.settings = machine, plan, machine.settings
        self.injector = FaultInjector(machine, plan.max_fault_site_count)
        self.lifecycle, self.scoring = Lifecycle(self.injector, self.start_client), Scoring(machine)
        self.clients: dict[Site, SiteClient] = {}
        self.client_tasks: dict[Site, asyncio.Task[None]] = {}
        previous_events = machine.recorder.previous_events
        self.start_time: float = previous_events[0]["time"] if previous_events else get_time()
        self.end_time = self.start_time + plan.duration_seconds

    async def run(self) -> None:
        machine = self.machine
        machine.record(
            "agent",
            settings=asdict(self.settings),
            scenarios=self.plan.scenarios,
            settings_change_count=len(self.plan.settings_changes),
            reverts_model=self.plan.pause_window is not None,
            replaces_disks=self.plan.disk_replacement is not None,
        )
        for site in machine.sites:
            machine.record("site", **site.describe())
        await self.recover_state()
        # The total timeout exceeds the long polls, and lets a request outlive a short pause of its peer.
        timeout = aiohttp.ClientTimeout(total=30 + self.settings.interval_seconds)
        async with (
            aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=timeout) as self.session,
            asyncio.TaskGroup() as self.task_group,
        ):
            self.background_tasks = [self.task_group.create_task(machine.monitor_processes())]
            for site in machine.sites:
                self.start_client(site)
            await machine.start_founders()
            await self.run_plan()
            for task in self.background_tasks:
                task.cancel()
        await self.stop_and_inspect()

    async def recover_state(self) -> None:
        """After a crash of the machine, read the disks before any peer can repair them."""
        sites = {site.site_id: site for site in self.machine.sites}
        started_sites = set()
        for event in self.machine.recorder.previous_events:
            if event["type"] == "start":
                started_sites.add(sites[event["site"]])
            elif event["type"] == "disk_loss":
                sites[event["site"]].has_lost_disk = True
            elif event["type"] == "status" and event["voting"]:
                sites[event["site"]].has_lost_disk = False
        await self.machine.inspect_disks(started_sites)
        # `export` shows that a model which `inspect` lists, perhaps as a difference, has the entry's bytes.
        intact_sites = [site for site in self.machine.sites if site in started_sites and not site.has_lost_disk]
        await asyncio.gather(*map(self.machine.export_model, intact_sites[:VERIFIED_SITE_COUNT]))
        if not find_markers(self.machine.state_directory):
            for site in started_sites:
                site.has_lost_disk = True
                self.machine.record("disk_loss", site=site.site_id, kind="reboot")

    def start_client(self, site: Site, first_round: int | None = None) -> None:
        """A second call restarts the site's observer and trainer at `first_round`."""
        if site in self.clients:
            self.client_tasks[site].cancel()
        else:
            self.clients[site] = SiteClient(self.machine, site, self.session)
            if self.settings.scores_every_model:
                self.background_tasks.append(self.task_group.create_task(self.scoring.score_models(self.clients[site])))
        self.client_tasks[site] = self.task_group.create_task(self.clients[site].run(first_round))
        self.background_tasks.append(self.client_tasks[site])

    async def run_plan(self) -> None:
        machine = self.machine
        if self.plan.batch is not None:
            self.background_tasks.append(self.task_group.create_task(self.run_batch(self.plan.batch)))
        self.background_tasks.append(self.task_group.create_task(self.run_settings_changes()))
        windows = [self.task_group.create_task(self.run_stop_window(window)) for window in self.plan.stop_windows]
        if self.plan.pause_window is not None:
            windows.append(self.task_group.create_task(self.run_pause_window(self.plan.pause_window)))
        if self.settings.scores_every_model:
            self.background_tasks.append(self.task_group.create_task(self.scoring.change_policies()))
        has_started = await poll_until(lambda: machine.latest_round >= 2, max(self.end_time - get_time(), 30))
        if has_started and self.settings.final_peer_count:
            await self.run_lifecycle()
        elif has_started:
            faults = self.task_group.create_task(self.run_faults())
            if "statistics" in self.plan.scenarios:
                windows.append(self.task_group.create_task(pool_statistics(machine, faults.done)))
            if "combined_changes" in self.plan.scenarios:
                await make_combined_changes(machine, self.start_client)
            if set(CHANGE_SCENARIOS) & set(self.plan.scenarios):
                await self.run_changes(faults.done)
            await faults
            if self.settings.scores_every_model:
                await self.scoring.wait_for_min_round()
        await asyncio.gather(*windows)
        if len(self.settings.hosts) == 1:
            if not machine.is_finished:
                await self.run_undisturbed_rounds()
            await poll_until(self.is_settled, self.settings.stall_limit_seconds)
            if self.settings.scores_every_model:
                await self.scoring.record_final_scores(self.clients)
            machine.record("finish")
        else:
            # Machines cannot wait for each other, so all keep running for a fixed time and a margin.
            await asyncio.sleep(self.end_time + self.settings.stall_limit_seconds - get_time())
            machine.record("finish")
            await asyncio.sleep(5)

    async def run_undisturbed_rounds(self) -> None:
        """Run four rounds, and more if a slow machine has not yet given the check of inclusion three updates."""
        machine = self.machine
        first_round = machine.latest_round + 3

        def has_timely_updates() -> bool:
            return sum(first_round <= number <= machine.latest_round for number in machine.timely_rounds) >= 3

        if await machine.wait_for_rounds(4):
            await poll_until(has_timely_updates, self.settings.stall_limit_seconds)

    async def run_lifecycle(self) -> None:
        """The selected faults run once, after the growth."""
        try:
            await self.lifecycle.grow_study()
            await self.injector.run_scenarios(self.plan.scenarios, 0, self.plan.gap_seconds)
            await self.lifecycle.wait_for_voters()
            await self.lifecycle.replace_disks_and_keys()
            if self.settings.scores_every_model:
                await self.scoring.wait_for_min_round()
            await self.lifecycle.finish_study()
        except TimeoutError as error:
            self.machine.record("error", site=None, message=str(error))

    async def run_faults(self) -> None:
        """The scenarios end before a replacement of all disks, because both together could exceed a minority."""
        replacement, end_time = self.plan.disk_replacement, self.end_time
        if replacement is not None:
            end_time = self.start_time + replacement.start_seconds - self.settings.stall_limit_seconds
        if names := [name for name in self.plan.scenarios if name not in CHANGE_SCENARIOS + OPTIONAL_SCENARIOS]:
            await self.injector.run_scenarios(names, end_time, self.plan.gap_seconds)
        if replacement is not None:
            start_time = self.start_time + replacement.start_seconds
            await self.injector.replace_all_disks(replacement.batch_size, start_time, self.end_time)
        await asyncio.sleep(self.end_time - get_time())

    async def run_pause_window(self, window: PauseWindow) -> None:
        generator, start_time = random.Random(f"{self.settings.seed}/pause"), self.start_time + window.start_seconds
        await asyncio.sleep(start_time - get_time())
        await pause_and_revert(self.machine, generator, start_time + window.duration_seconds)
        await asyncio.sleep(start_time + window.duration_seconds - get_time())
        await poll_until(lambda: self.machine.latest_round >= 0, self.settings.stall_limit_seconds)
        await resume_study(self.machine, generator)

    async def run_changes(self, is_finished: Callable[[], bool]) -> None:
        """Alternate between changes of members and of settings, and make at least one of each selected scenario."""
        generator = random.Random(f"{self.settings.seed}/membership")
        kinds = itertools.cycle(zip(MEMBER_CHANGE_KINDS, STUDY_CHANGE_KINDS, strict=True))
        for revision, (member_kind, study_kind) in enumerate(kinds, start=1):
            if "membership" in self.plan.scenarios:
                await change_member(self.machine, generator, member_kind, self.start_client)
            if "settings" in self.plan.scenarios:
                await make_corrections(self.machine, revision)
                await change_study(self.machine, generator, study_kind, revision)
            if is_finished():
                return
            await self.machine.wait_for_rounds(3)

    async def run_settings_changes(self) -> None:
        generator = random.Random(f"{self.settings.seed}/settings")
        changes = sorted(self.plan.settings_changes, key=lambda change: change.start_seconds)
        for revision, change in enumerate(changes, start=1):
            await asyncio.sleep(self.start_time + change.start_seconds - get_time())
            await set_values(self.machine, generator, revision, change.values)

    def is_settled(self) -> bool:
        state = "finished" if self.machine.is_finished else "ready"
        return all(site.status.get("state") == state and site.status["voting"] for site in self.machine.get_members())

    async def run_batch(self, batch: Batch) -> None:
        await asyncio.sleep(self.start_time + batch.start_seconds - get_time())
        await change_batch(self.machine, batch.join_count, batch.leave_count)

    async def run_stop_window(self, window: StopWindow) -> None:
        start_time = self.start_time + window.start_seconds
        await asyncio.sleep(start_time - get_time())
        await poll_until(lambda: any(site.is_started for site in self.machine.sites), 60)
        if get_time() > start_time + window.duration_seconds:
            return
        indices = window.selection
        if not isinstance(indices, list):
            generator = random.Random(f"{self.settings.seed}/{window}")
            indices = generator.sample(range(self.settings.peer_count), round(indices * self.settings.peer_count))
        async with self.injector.stop_peers("kill", [site for site in self.machine.sites if site.index in indices]):
            await asyncio.sleep(start_time + window.duration_seconds - get_time())

    async def stop_and_inspect(self) -> None:
        sites = [site for site in self.machine.sites if site.start_count]
        for site in sites:
            site.send_signal(signal.SIGKILL)
        await asyncio.gather(*(site.kill_process() for site in sites))
        await self.machine.inspect_disks(sites)
        self.machine.record_checkpoints()
        members = self.machine.get_members()[:VERIFIED_SITE_COUNT]
        await asyncio.gather(*(self.machine.verify_disk(site) for site in members))
