"""The operators of a consortium. Each step creates studies or changes the members, while one site has a fault."""

import asyncio
import contextlib
import itertools
import json
import random
import signal
from collections.abc import Callable, Coroutine
from dataclasses import asdict
from pathlib import Path
from typing import Any

import aiohttp

from checker.agent import Plan
from checker.client import SiteClient
from checker.consortium.faults import SiteFaults
from checker.consortium.isolation import probe_isolation
from checker.consortium.studies import StudyMachine
from checker.history import get_time
from checker.machine import Machine
from checker.membership import add_spare, propose_change
from checker.site import Site
from checker.workload import INITIAL_MODEL_SEED
from harness import HarnessError
from harness.polling import poll_until

STEP_KINDS = "create", "add", "create_subset", "replace", "create_sweep", "remove"
_STEP_TIMEOUT_STALL_LIMITS = 4
_MAX_FAULT_DELAY_SECONDS = 2.5
_RETRY_SECONDS = 1.0


async def run_consortium_agent(directory: Path, plan: Plan, peer_command: list[str] | None, job_count: int) -> None:
    machine = Machine(directory, directory, peer_command, job_count)
    with machine.close_on_exit():
        await ConsortiumAgent(machine, plan).run()


class ConsortiumAgent:
    """The sites with an even index trust every founder's proposals. The others approve with a command."""

    def __init__(self, machine: Machine, plan: Plan) -> None:
        self.machine, self.plan, self.settings = machine, plan, machine.settings
        self.random = random.Random(f"{self.settings.seed}/consortium")
        self.studies: list[StudyMachine] = []
        self.faults = SiteFaults(machine, self.studies)
        self.proposal_ids: dict[StudyMachine, str] = {}
        self.tasks: list[asyncio.Task[Any]] = []

    async def run(self) -> None:
        machine = self.machine
        machine.record("agent", settings=asdict(self.settings), scenarios=self.plan.scenarios)
        timeout = aiohttp.ClientTimeout(total=30 + self.settings.interval_seconds)
        async with (
            aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=timeout) as self.session,
            asyncio.TaskGroup() as self.task_group,
        ):
            self._start_task(machine.monitor_processes())
            for site in machine.sites:
                machine.record("site", **site.describe())
                self._prepare_site(site)
            await machine.start_founders()
            try:
                await self._run_steps()
                await self._resume_finished_studies()
            except TimeoutError as error:
                machine.record("error", site=None, message=str(error))
            for recorder in (machine, *self.studies):
                recorder.record("finish")
            for task in self.tasks:
                task.cancel()
        await self._stop_and_inspect()

    def _start_task(self, coroutine: Coroutine[Any, Any, Any]) -> None:
        self.tasks.append(self.task_group.create_task(coroutine))

    def _prepare_site(self, site: Site) -> None:
        if site.index % 2 == 0:
            fingerprints = [item.fingerprint for item in self.machine.sites[: self.settings.peer_count]]
            with (site.path / "peer.toml").open("a") as file:
                file.write(f"trusted_proposers = {json.dumps(fingerprints)}\n")
        client = SiteClient(self.machine, site, self.session)
        self._start_task(client.observe_rounds(None))
        self._start_task(client.poll_status())

    async def _run_steps(self) -> None:
        """Each selected fault is injected at least once, and so is each of the first three kinds of steps."""
        end_time, scenarios = get_time() + self.plan.duration_seconds, self.plan.scenarios
        faults = (name for _ in itertools.count() for name in self.random.sample(scenarios, len(scenarios)))
        await self._wait_for_recovery()
        for index, (kind, fault) in enumerate(zip(itertools.cycle(STEP_KINDS), faults)):
            if index >= max(3, len(scenarios)) and get_time() > end_time:
                return
            await (
                self._create_studies(kind, fault) if kind.startswith("create") else self._change_members(kind, fault)
            )
            await self._wait_for_recovery()
            await probe_isolation(self.machine, self.studies, self.session)
            for study in self._list_running_studies()[: -self.settings.max_study_count]:
                await self._finish_study(study)

    def _list_running_studies(self) -> list[StudyMachine]:
        return [study for study in self.studies if not study.is_finished]

    def _list_invited(self, study: StudyMachine) -> list[Site]:
        return list(filter(study.is_invited, self.machine.get_members()))

    async def _run_with_fault(self, operation: Coroutine[Any, Any, Any], fault: str, victim: Site) -> None:
        if "restore" in fault:
            await self.faults.back_up_site(victim)
        task = self.task_group.create_task(operation)
        self.tasks.append(task)
        await asyncio.sleep(self.random.uniform(0.2, _MAX_FAULT_DELAY_SECONDS))
        await self.faults.inject_fault(fault, victim)
        await self._wait_until(task.done, f"the requests after the {fault} of {victim.site_id}")

    async def _repeat_command(self, *arguments: object, is_obsolete: Callable[[], bool] = lambda: False) -> Any:
        while not is_obsolete():
            with contextlib.suppress(HarnessError):
                return await self.machine.runner.run(*arguments)
            await asyncio.sleep(_RETRY_SECONDS)
        return None

    async def _create_studies(self, kind: str, fault: str) -> None:
        machine, name = self.machine, f"study{len(self.studies)}"
        invited = machine.get_members()
        invited = self.random.sample(invited, len(invited) - 1) if kind == "create_subset" else invited
        proposer = self.random.choice([site for site in invited if site.index < self.settings.peer_count] or invited)
        invited_ids = {site.site_id for site in invited} if kind == "create_subset" else None
        options = ["--members", ",".join(site.name for site in invited)] if invited_ids else []
        options += ["--sweep", "max_rounds=100000,200000"] if kind == "create_sweep" else []
        names = [f"{name}-100000", f"{name}-200000"] if kind == "create_sweep" else [name]
        seed, secret = self.random.getrandbits(32), self.random.randbytes(8).hex()
        studies = [StudyMachine(machine, item, seed, secret, invited_ids, len(names) > 1) for item in names]
        study_path, model_path = (studies[0].state_directory / item for item in ("study.toml", "initial.safetensors"))
        study_path.write_text(studies[0].format_study(name))
        model_path.write_bytes(studies[0].workload.encode_update(INITIAL_MODEL_SEED))
        for study in studies:
            self.studies.append(study)
            self._record_invitations(study, invited, proposer)
            self._start_task(study.run_clients(self.session))

        async def propose_studies() -> None:
            result = await self._repeat_command(
                "study", "create", proposer.path, study_path, "--model", model_path, *options
            )
            self.proposal_ids |= dict.fromkeys(studies, result["proposal_id"])

        async def create_studies() -> None:
            await propose_studies()
            # These may fail for good if the proposer loses its disk, so `_wait_for_recovery` repeats them.
            await asyncio.gather(*(self._approve_study(studies[0], site) for site in invited if site is not proposer))

        victim = self.random.choice([proposer, *invited])
        await self._run_with_fault(create_studies(), fault, victim)
        if victim is proposer:
            await self._wait_until(asyncio.ensure_future(propose_studies()).done, "the repeated proposal")

    def _record_invitations(self, study: StudyMachine, sites: list[Site], proposer: Site | None = None) -> None:
        for site in sites:
            study.record("invitation", site=site.site_id)
            if site is proposer or site.index % 2 == 0:
                study.record("consent", site=site.site_id)

    async def _approve_study(self, study: StudyMachine, site: Site) -> bool:
        """A trusting site needs no command, unless the proposer is no founder."""
        proposal_id = self.proposal_ids[study]
        for other in (other for other in self.studies if self.proposal_ids.get(other) == proposal_id):
            other.record("consent", site=site.site_id)
        try:
            await self.machine.runner.run("proposal", "approve", site.path, proposal_id)
        except HarnessError:
            return False
        return True

    async def _change_members(self, kind: str, fault: str) -> None:
        machine = self.machine
        members = machine.get_members()
        old = (
            None
            if kind == "add"
            else self.random.choice([site for site in members if self._may_leave(site, kind)] or [None])
        )
        if kind != "add" and old is None:
            kind = "add"
        new = None if kind == "remove" else await add_spare(machine, None, self._prepare_site)
        for study in self._list_running_studies() if new else ():
            if new and (study.invited_ids is None or (old and study.is_invited(old))):
                if study.invited_ids is not None:
                    study.invited_ids.add(new.site_id)
                self._record_invitations(study, [new])
        voters = [site for site in members if site is not old]

        def is_applied() -> bool:
            return new in machine.get_members() if new else old not in machine.get_members()

        async def approve_change(site: Site) -> None:
            while not is_applied():
                await propose_change(machine, site, kind, old, new)
                await poll_until(is_applied, 3 * _RETRY_SECONDS)

        async def change_members() -> None:
            await asyncio.gather(*map(approve_change, voters))

        await self._run_with_fault(change_members(), fault, self.random.choice([*voters, *filter(None, [new])]))
        if old is not None:
            await self._wait_for_recovery()
            await self._wait_until(lambda: old.status.get("state") == "removed", f"the state `removed` at {old.name}")
            old.fault_kind = "retired"
            await old.kill_process()
            machine.record("fault", id=next(self.faults.fault_ids), kind="retired", sites=[old.site_id], groups=[])

    def _may_leave(self, site: Site, kind: str) -> bool:
        """A removal leaves each running study three members, and a finished one keeps more than a majority."""
        for study in self.studies:
            members = [
                item for item in study.get_members() if self.machine.sites[item.index] in self.machine.get_members()
            ]
            if study.get_site(site) in members:
                if len(members) <= (len(study.member_names) // 2 + 2 if study.is_finished else 3 * (kind == "remove")):
                    return False
        return True

    async def _finish_study(self, study: StudyMachine) -> None:
        async def approve_finish(site: Site) -> None:
            study.record("propose", site=site.site_id, kind="finish", old=None, new=None)
            await self._repeat_command("study", "finish", site.path, is_obsolete=lambda: study.is_finished)

        await asyncio.gather(*map(approve_finish, study.get_members()))
        await self._wait_until(
            lambda: study.is_finished and not self._list_unsettled(study), f"the finish of {study.name}"
        )
        study.has_clients = False

    def _list_unsettled(self, study: StudyMachine) -> list[str]:
        """Return the expected members that do not vote, or lack the newest models."""
        sites = [study.get_site(site) for site in self._list_invited(study)]
        sites = [site for site in sites if site in study.get_members()] if study.is_finished else sites
        names = study.member_names if study.is_finished else [site.name for site in sites]
        return [
            f"{study.name} at {site.site_id}: {[site.status.get(key) for key in ('state', 'members', 'warnings')]}"
            for site in sites
            if not site.status.get("voting")
            or sorted(site.status["members"]) != sorted(names)
            or (site.status["model_round"] or 0) < study.latest_round - 1
        ]

    async def _wait_for_recovery(self) -> None:
        """Every invited member approves, joins and votes, and each study then commits two rounds."""
        machine, studies = self.machine, self._list_running_studies()

        async def approve_late(study: StudyMachine, site: Site) -> None:
            while not await poll_until(lambda: study.get_site(site).read_token(), 3 * _RETRY_SECONDS):
                await self._approve_study(study, site)

        def list_unsettled() -> list[str]:
            sites = [site.site_id for site in machine.get_members() if not site.status.get("voting")]
            return sites + [text for study in studies for text in self._list_unsettled(study)]

        await self._wait_until(lambda: bool(machine.member_names), "the consortium's first entry")
        for study in studies:
            for site in self._list_invited(study):
                self._start_task(approve_late(study, site))
        await self._wait_until(lambda: not list_unsettled(), "the recovery", list_unsettled)
        await asyncio.gather(*(study.wait_for_rounds(2) for study in studies))

    async def _resume_finished_studies(self) -> None:
        """A finished study's directory may have been wiped or restored while the study was suspended."""
        for study in self.studies:
            study.has_clients = True

        def list_unsettled() -> list[str]:
            return [text for study in self.studies for text in self._list_unsettled(study)]

        await self._wait_until(lambda: not list_unsettled(), "the finished studies", list_unsettled)
        await asyncio.gather(*(study.wait_for_rounds(3) for study in self._list_running_studies()))

    async def _wait_until(
        self, condition: Callable[[], bool], subject: str, describe: Callable[[], object] = list
    ) -> None:
        timeout_seconds = _STEP_TIMEOUT_STALL_LIMITS * self.settings.stall_limit_seconds
        if not await poll_until(condition, timeout_seconds, 0.1):
            raise TimeoutError(f"timeout after {timeout_seconds:g} s of waiting for {subject}: {describe()}")

    async def _stop_and_inspect(self) -> None:
        machine = self.machine
        for site in machine.sites:
            site.send_signal(signal.SIGKILL)
        await asyncio.gather(*(site.kill_process() for site in machine.sites))
        await machine.inspect_disks(machine.get_members())
        for study in self.studies:
            sites = [
                site for site in map(study.get_site, machine.sites) if site in study.get_members() and site.read_token()
            ]
            await study.inspect_disks(sites)
            await asyncio.gather(*map(study.verify_disk, [site for site in sites if not site.has_lost_disk][-1:]))
