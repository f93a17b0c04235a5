"""One seed's operators: they create studies and change the members while sites fail, and then await the recovery."""

import asyncio
import dataclasses
import functools
import gc
import logging
import operator
import random
import tempfile
import traceback
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import safetensors.numpy
from msgspec.structs import replace

from simulator.compute_faults import skip_needless_self_tests
from simulator.consortium.faults import CRASH_KINDS, LOSS_KINDS, inject_fault
from simulator.consortium.ledgers import CONSORTIUM_NAME, Ledgers
from simulator.consortium.machine import Backup, Machine, patch_site_files
from simulator.loop import START_TIME, Violation, VirtualLoop, get_current_process
from simulator.reference import create_model
from simulator.runtime import Hardware
from simulator.schedule import create_scripted_schedule
from simulator.simulation import Result, configure_logging
from swarmledger.api.supervisor import StudySupervisor
from swarmledger.consortium.consent import get_catalog
from swarmledger.consortium.founding import parse_draft
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.study_records import StudyProposal
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.genesis import StudyOrigin
from swarmledger.ledger.governance import AddMember, MembershipChange, RemoveMember, ReplaceMember
from swarmledger.ledger.members import INCARNATION_SIZE
from swarmledger.ledger.settings import parse_settings
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.peer.approvals import propose_change
from swarmledger.peer.view import get_peer_state
from swarmledger.protocol.messages import DraftRequest
from swarmledger.site.founding import create_consortium_genesis, create_genesis, encode_genesis
from swarmledger.site.model_file import ModelFile
from swarmledger.transport.rpc import RpcError

logger = logging.getLogger(__name__)

_STEP_COUNT = 3
_MIN_MEMBER_COUNT = 3
_STEP_TIMEOUT_SECONDS = 150
_POLL_SECONDS = 0.25


@dataclasses.dataclass
class StudyPlan:
    """One proposal. `invited` is None if every member is, and `secret` occurs only in its settings."""

    names: list[str]
    settings: dict[str, Any]
    secret: str
    model_path: Path
    proposer: Machine
    invited: list[Machine] | None


class ConsortiumScenario:
    def __init__(self, loop: VirtualLoop, directory: Path, seed: int) -> None:
        self.loop, self.directory, self.generator = loop, directory, (generator := random.Random(f"{seed}/consortium"))
        schedule = dataclasses.replace(
            create_scripted_schedule(seed, 1, {}), latency_seconds=generator.choice((0.001, 0.02))
        )
        self.ledgers, founder_count = Ledgers(loop, schedule), generator.choice((3, 4, 4, 5))
        self.machines = self.ledgers.machines
        outbound_index = generator.choice((None, None, generator.randrange(1, founder_count + 1)))
        for index in range(founder_count + _STEP_COUNT):
            address = None if index == outbound_index else f"site-{index}.invalid:7400"
            hardware = Hardware(generator.choice((0.001, 0.02)), is_compute_inline=True)
            self.machines.append(
                Machine(loop, directory / f"site-{index}", address, hardware, seed, self.ledgers.hooks)
            )
        self.members, self.spares = self.machines[:founder_count], self.machines[founder_count:]
        self.trusting = [machine for machine in self.machines if generator.random() < 0.5]
        self.plans: list[StudyPlan] = []
        self.backups: dict[Machine, list[Backup]] = {machine: [] for machine in self.machines}
        patch_site_files(loop, self.machines, seed)

    async def run_steps(self) -> None:
        generator, settings = self.generator, parse_settings({"name": CONSORTIUM_NAME, "round_interval_seconds": 2.0})
        genesis = create_consortium_genesis(settings, [machine.member for machine in self.members])
        fingerprints = [format_fingerprint(machine.member.key) for machine in self.machines]
        seeds = [machine.member.address for machine in self.machines if machine.member.address]
        for machine in self.machines:
            machine.create_site(
                replace(genesis, created_at_milliseconds=0), fingerprints * (machine in self.trusting), seeds
            )
        for machine in self.members:
            machine.start_process()
        await self._wait_for_recovery()
        for index in range(_STEP_COUNT):
            for machine in (*self.members, *self.spares[:1]):
                self.backups[machine].append(machine.create_backup(self.directory / f"{machine.name}.backup-{index}"))
            kinds = generator.choice((["create"], ["create", "change"], *[["change"]] * 2 * bool(index)))
            await self._run_step(kinds)
            await self._check_isolation()

    async def _run_step(self, kinds: list[str]) -> None:
        generator, victims = self.generator, list(self.members)
        plan = self._plan_study() if "create" in kinds else None
        requests = [self._create_studies(plan)] if plan else []
        leaver, is_leaver_dead = None, False
        if "change" in kinds:
            leaver, joiner = self._plan_change(plan)
            is_leaver_dead = leaver is not None and joiner is not None and plan is None and generator.random() < 0.3
            requests.append(self._change_members(leaver, joiner, is_leaver_dead))
            victims += [joiner] * 2 if joiner else []
        victims += [plan.proposer] if plan else []
        # A disk loss beside a member that never returns would exceed the fault model.
        fault_kinds = ["kill"] if is_leaver_dead else [*CRASH_KINDS, *LOSS_KINDS]
        victims = [victim for victim in victims if not (is_leaver_dead and victim is leaver)]
        first_victim = generator.choice(victims)
        faults = [
            self._inject_faults(
                first_victim, [generator.choice(fault_kinds) for _ in range(generator.choice((1, 1, 2)))]
            )
        ]
        if generator.random() < 0.3:
            faults.append(
                self._inject_faults(generator.choice([item for item in victims if item is not first_victim]), ["kill"])
            )
        tasks = list(map(self._start_task, requests))
        await asyncio.gather(*map(self._start_task, faults))
        # The operators repeat the requests that a lost disk has undone.
        tasks += (
            [self._start_task(self._create_studies(plan))]
            if plan and plan.proposer in self.ledgers.damaged_machines
            else []
        )
        await self._wait_until(lambda: all(task.done() for task in tasks), "the operators' requests")
        tasks = [
            self._start_task(self._approve_studies(item, machine))
            for item in self.plans
            for machine in self._list_invited(item)
        ]
        await self._wait_until(lambda: all(task.done() for task in tasks), "the late approvals")
        await self._wait_for_recovery()
        if leaver is not None:
            leaver.stop_process(loses_power=True)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        return self.loop.start_task(get_current_process(), coroutine)

    async def _inject_faults(self, machine: Machine, kinds: list[str]) -> None:
        for kind in kinds:
            await inject_fault(
                self.ledgers, machine, kind, self.generator.choice(self.backups[machine]), self.generator
            )

    def _plan_study(self) -> StudyPlan:
        generator, name = self.generator, f"study{len(self.plans)}"
        invited = generator.sample(self.members, _MIN_MEMBER_COUNT) if generator.random() < 0.4 else None
        secret, is_sweep = generator.randbytes(8).hex(), generator.random() < 0.2
        settings = {
            "round_interval_seconds": 4.0,
            "compression": generator.choice(("lossless", "int8")),
            "secure_aggregation": not is_sweep and generator.random() < 0.25,
            "training": {"secret": secret},
        }
        names = [f"{name}-0", f"{name}-1"] if is_sweep else [name]
        model, model_path = create_model(100 + 2 * len(self.plans)), self.directory / f"{name}.safetensors"
        safetensors.numpy.save_file(model, model_path)
        self.ledgers.initial_models |= dict.fromkeys(names, model)
        self.plans.append(
            plan := StudyPlan(names, settings, secret, model_path, generator.choice(invited or self.members), invited)
        )
        for machine in self.trusting if invited is None else set(invited) & set(self.trusting):
            self._record_consent(plan, machine)
        logger.info("%s proposes %s for %s", plan.proposer.name, names, invited and [item.name for item in invited])
        return plan

    def _plan_change(self, new_plan: StudyPlan | None) -> tuple[Machine | None, Machine | None]:
        """Return the leaver and the joiner. No study falls below `_MIN_MEMBER_COUNT`, and no proposer leaves."""
        kind = self.generator.choice(("add", "remove", "replace"))
        candidates = [machine for machine in self.members if not (new_plan and machine is new_plan.proposer)]
        if kind == "remove":
            member_lists = [self.members, *map(self._list_invited, self.plans)]
            candidates = [
                item
                for item in candidates
                if all(len(keys) > _MIN_MEMBER_COUNT for keys in member_lists if item in keys)
            ]
        leaver = self.generator.choice(candidates) if candidates and kind != "add" else None
        return leaver, None if leaver and kind == "remove" else self.spares.pop(0)

    def _list_invited(self, plan: StudyPlan) -> list[Machine]:
        return [machine for machine in self.members if plan.invited is None or machine in plan.invited]

    def _record_consent(self, plan: StudyPlan, machine: Machine) -> None:
        for name in plan.names:
            self.ledgers.consenting_keys[name].add(machine.member.key)

    async def _create_studies(self, plan: StudyPlan) -> None:
        model = ModelFile(plan.model_path)
        digest = model.compute_digest()

        async def propose_studies(supervisor: StudySupervisor) -> None:
            """Follow `study create`."""
            state, keys = supervisor.root.history.state, {item.member.key for item in plan.invited or self.machines}
            invited = [replace(item, incarnation=bytes(INCARNATION_SIZE)) for item in state.members if item.key in keys]
            drafts = []
            for name in plan.names:
                genesis = create_genesis(parse_settings(plan.settings | {"name": name}), invited, model.layout, digest)
                origin = StudyOrigin(state.study_id, self.generator.randbytes(32))
                content = encode_genesis(replace(genesis, created_at_milliseconds=0, origin=origin))
                drafts.append(parse_draft(content, state.study_id))
            await supervisor.consent.propose_studies(drafts, plan.invited is None, plan.model_path)

        self._record_consent(plan, plan.proposer)
        early = [machine for machine in self._list_invited(plan) if self.generator.random() < 0.8]
        for machine in early:
            self._start_task(self._approve_studies(plan, machine))
        await plan.proposer.run_operation(propose_studies)
        self.ledgers.counters["proposals of studies"] += 1

    async def _approve_studies(self, plan: StudyPlan, machine: Machine) -> None:
        async def approve_proposal(supervisor: StudySupervisor) -> None:
            await supervisor.consent.approve_proposal(_get_proposal(supervisor, plan).proposal_id)

        if machine not in self.trusting:
            await asyncio.sleep(self.generator.random())
            self._record_consent(plan, machine)
            await machine.run_operation(approve_proposal, lambda: machine not in self.members)

    async def _change_members(self, leaver: Machine | None, joiner: Machine | None, is_leaver_dead: bool) -> None:
        change: MembershipChange
        if leaver and joiner:
            change = ReplaceMember(leaver.name, leaver.member.key, joiner.member)
        else:
            change = RemoveMember(leaver.name, leaver.member.key) if leaver else AddMember(self._require(joiner).member)
        logger.info(
            "%s: %s leaves (dead: %s), %s joins",
            type(change).__name__,
            leaver and leaver.name,
            is_leaver_dead,
            joiner and joiner.name,
        )
        checker = self.ledgers.by_name[CONSORTIUM_NAME].checker
        for plan in self.plans if joiner and leaver else ():
            if joiner and plan.invited and leaver in plan.invited:
                plan.invited.append(joiner)
                if joiner in self.trusting:
                    self._record_consent(plan, joiner)
        if leaver and is_leaver_dead:
            leaver.stop_process(loses_power=True)
        if joiner:
            joiner.start_process()
        expected_keys = {item.member.key for item in (*self.members, joiner) if item and item is not leaver}

        def is_applied() -> bool:
            return checker.member_keys[-1] == expected_keys

        async def approve_change(supervisor: StudySupervisor) -> None:
            await propose_change(supervisor.root, change)

        await asyncio.sleep(self.generator.random())
        voters = [machine for machine in self.members if machine is not leaver]
        checker.approvers[hash_value(change)] = {machine.member.key for machine in voters}
        await asyncio.gather(*(machine.run_operation(approve_change, is_applied) for machine in voters))
        while not is_applied():
            await asyncio.sleep(_POLL_SECONDS)
        self.members = [*voters, *filter(None, [joiner])]
        self.ledgers.counters[f"consortium changes: {type(change).__name__}"] += 1

    @staticmethod
    def _require(machine: Machine | None) -> Machine:
        assert machine is not None
        return machine

    def _find_unsettled_ledger(self) -> str | None:
        expected = {CONSORTIUM_NAME: self.members} | {
            name: self._list_invited(plan) for plan in self.plans for name in plan.names
        }
        for name, machines in expected.items():
            if (ledger := self.ledgers.by_name.get(name)) is None:
                return f"{name} has not started"
            if ledger.checker.member_keys[-1] != {machine.member.key for machine in machines}:
                return f"{name} has the members {[member.name for member in ledger.checker.state.members]}"
            if names := [machine.name for machine in machines if not ledger.is_current(machine)]:
                return f"{name} is not current at {names}"
        return None

    async def _wait_for_recovery(self) -> None:
        """Every ledger gets the expected members, all of which vote, and every study then merges."""
        await self._wait_until(lambda: self._find_unsettled_ledger() is None, "the recovery")
        checkers = [ledger.checker for name, ledger in self.ledgers.by_name.items() if name != CONSORTIUM_NAME]
        rounds = [checker.state.round for checker in checkers]
        for checker, number in zip(checkers, rounds, strict=True):
            entries = checker.entries
            await self._wait_until(
                functools.partial(
                    lambda entries, number: any(entries[item].updates for item in entries if item > number),
                    entries,
                    number,
                ),
                f"a merge of {checker.state.settings.name}",
            )
        await self._wait_until(lambda: self._find_unsettled_ledger() is None, "the recovery")
        self.ledgers.damaged_machines.clear()
        for ledger in self.ledgers.by_name.values():
            ledger.checker.damaged.clear()

    async def _wait_until(self, predicate: Callable[[], bool], subject: str) -> None:
        deadline = self.loop.now + _STEP_TIMEOUT_SECONDS
        while not predicate():
            if self.loop.now > deadline:
                raise Violation(
                    "stall", f"timeout of {subject}: {self._find_unsettled_ledger()}\n{self._describe_sites()}"
                )
            await asyncio.sleep(_POLL_SECONDS)

    def _describe_sites(self) -> str:
        lines = []
        for machine in self.machines:
            if (supervisor := machine.supervisor) is not None:
                studies = [
                    (item["name"], item["state"], item["committed_round"]) for item in supervisor.describe_studies()
                ]
                warnings = [alert.message[:200] for alert in supervisor.find_warnings()]
                lines.append(
                    f"  {machine.name}: {get_peer_state(supervisor.root)} {studies} {warnings} {machine.last_refusal}"
                )
        return "\n".join(lines)

    async def _check_isolation(self) -> None:
        """A site that is not invited stores nothing of a study, and is refused its draft."""
        for plan in self.plans:
            secrets = plan.secret.encode(), self.ledgers.by_name[plan.names[0]].checker.history.genesis.model_hash
            for machine in self.members:
                if plan.invited is not None and machine not in plan.invited:
                    contents = [path.read_bytes() for path in machine.path.rglob("*") if path.is_file()]
                    contents += [disk.database for disk in machine.disks.values()]
                    has_draft = await machine.run_operation(functools.partial(self._request_draft, plan))
                    if has_draft or any(secret in content for secret in secrets for content in contents):
                        raise Violation("isolation", f"{machine.name} can read the settings of {plan.names}")
                    self.ledgers.counters["uninvited sites checked"] += 1

    async def _request_draft(self, plan: StudyPlan, supervisor: StudySupervisor) -> bool:
        request = DraftRequest(_get_proposal(supervisor, plan).studies[0].draft_hash)
        try:
            await supervisor.root.rpc.call(self._list_invited(plan)[0].member.key, request, bytes)
        except RpcError:
            return False
        return True


def _get_proposal(supervisor: StudySupervisor, plan: StudyPlan) -> StudyProposal:
    for proposal in get_catalog(supervisor.root):
        if proposal.studies[0].name == plan.names[0]:
            return proposal
    raise RequestError("not_found", f"this site knows no proposal of {plan.names}")


def run_consortium_seed(seed: int, should_log: bool = False) -> Result:
    gc.disable()
    skip_needless_self_tests()
    loop, invariant, message = VirtualLoop(), None, ""
    configure_logging(loop, should_log)
    with tempfile.TemporaryDirectory(prefix="swarmledger-simulation-") as directory:
        scenario = ConsortiumScenario(loop, Path(directory), seed)
        try:
            loop.run_simulation(scenario.run_steps())
        except Violation as violation:
            invariant, message = violation.invariant, str(violation)
        except Exception as error:
            invariant, message = f"exception_{type(error).__name__}", traceback.format_exc()
    ledgers, counters = scenario.ledgers.by_name.values(), scenario.ledgers.counters
    for ledger in ledgers:
        counters += ledger.checker.counters
    counters["virtual seconds"] = round(loop.now - START_TIME)
    return Result(
        seed,
        invariant,
        message,
        functools.reduce(operator.xor, (item.fabric.checksum for item in ledgers), 0),
        counters,
    )
