"""One seed: each step creates studies or changes the members while sites fail, and then awaits the recovery."""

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

from msgspec.structs import replace

from simulator.compute_faults import skip_needless_self_tests
from simulator.consortium.faults import CRASH_KINDS, LOSS_KINDS, inject_fault
from simulator.consortium.ledgers import CONSORTIUM_NAME, Ledger, Ledgers
from simulator.consortium.machine import Backup, Machine, patch_site_files
from simulator.consortium.operators import MIN_MEMBER_COUNT, POLL_SECONDS, Operators, StudyPlan
from simulator.loop import START_TIME, Violation, VirtualLoop, get_current_process
from simulator.runtime import Hardware
from simulator.schedule import create_scripted_schedule
from simulator.simulation import Result, configure_logging
from swarmledger.api import study_runner
from swarmledger.api.supervisor import StudySupervisor
from swarmledger.consortium.consent import get_catalog
from swarmledger.ledger.commands.studies import iterate_studies
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION
from swarmledger.ledger.settings import parse_settings
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.peer.view import get_peer_state
from swarmledger.protocol.requests import DraftRequest
from swarmledger.site.founding import create_consortium_genesis
from swarmledger.transport.rpc import RpcError

logger = logging.getLogger(__name__)

_STEP_COUNT = 3
_STEP_TIMEOUT_SECONDS = 150
_SUSPENSION_SECONDS = 6.0
_TRAINING_CODES = "score_dropped", "divergent_update"


class ConsortiumScenario:
    consortium_format_version = study_format_version = LEDGER_FORMAT_VERSION

    def __init__(self, loop: VirtualLoop, directory: Path, seed: int) -> None:
        self.loop, self.directory = loop, directory
        self.generator = generator = random.Random(f"{seed}/consortium")
        self._exclusion_generator = random.Random(f"{seed}/exclusions")
        schedule = dataclasses.replace(
            create_scripted_schedule(seed, 1, {}), latency_seconds=generator.choice((0.001, 0.02))
        )
        self.ledgers, founder_count = Ledgers(loop, schedule), generator.choice((3, 4, 4, 5))
        machines, outbound_index = (
            self.ledgers.machines,
            generator.choice((None, None, generator.randint(1, founder_count))),
        )
        for index in range(founder_count + _STEP_COUNT):
            address = None if index == outbound_index else f"site-{index}.invalid:7400"
            hardware = Hardware(generator.choice((0.001, 0.02)), is_compute_inline=True)
            machines.append(Machine(loop, directory / f"site-{index}", address, hardware, seed, self.ledgers.hooks))
        self.operators = Operators(self.ledgers, directory, machines[:founder_count], generator)
        self.spares = machines[founder_count:]
        self.backups: dict[Machine, list[Backup]] = {machine: [] for machine in machines}
        settings = parse_settings({"name": CONSORTIUM_NAME, "round_interval_seconds": 2.0})
        genesis = create_consortium_genesis(settings, [machine.member for machine in self.operators.members])
        self.genesis = replace(genesis, created_at_milliseconds=0, format_version=self.consortium_format_version)
        self.operators.study_format_version = self.study_format_version
        patch_site_files(loop, machines, seed)
        study_runner.IDLE_SECONDS = _SUSPENSION_SECONDS

    async def run_steps(self) -> None:
        generator = self.generator
        for machine in self.operators.members:
            self._start_site(machine)
        await self._wait_for_recovery()
        for index in range(_STEP_COUNT):
            for machine in self.operators.members:
                self._back_up_site(machine)
            await self._run_step(generator.choice((["create"], ["create", "change"], *[["change"]] * 2 * bool(index))))
            await self._check_isolation()
            await self._exclude_site()
            if any(map(self.operators.is_finished, self.operators.plans)) and generator.random() < 0.7:
                await asyncio.sleep(2.5 * _SUSPENSION_SECONDS)

    async def _exclude_site(self) -> None:
        """Sometimes remove a site from one proposal's studies. The next steps' faults and replacements follow that."""
        generator, operators = self._exclusion_generator, self.operators
        plans = [
            plan
            for plan in operators.plans
            if "max_rounds" not in plan.settings and len(operators.list_participants(plan)) > MIN_MEMBER_COUNT
        ]
        if plans and generator.random() < 0.4:
            plan = generator.choice(plans)
            task = self._start_task(operators.exclude_site(plan, generator.choice(operators.list_participants(plan))))
            await self._wait_until(task.done, "the removal from a study")
            await self._wait_for_recovery()

    def _start_site(self, machine: Machine) -> None:
        machines = self.ledgers.machines if machine in self.operators.trusting else ()
        seeds = [member.member.address for member in self.operators.members if member.member.address]
        machine.create_site(self.genesis, [format_fingerprint(item.member.key) for item in machines], seeds)
        self._back_up_site(machine)
        machine.start_process()

    def _back_up_site(self, machine: Machine) -> None:
        path = self.directory / f"{machine.name}.backup-{len(self.backups[machine])}"
        self.backups[machine].append(machine.create_backup(path))

    async def _run_step(self, kinds: list[str]) -> None:
        generator, operators = self.generator, self.operators
        victims, fault_kinds, requests = list(operators.members), [*CRASH_KINDS, *LOSS_KINDS], []
        invitations = [
            (plan, machine)
            for plan in operators.plans
            for machine in victims
            if machine not in operators.list_invited(plan)
            # Before format 6, the sites that a study has removed still count as voters of its invitations.
            if self.genesis.rules.records_study_endings
            or 2 * len(operators.list_participants(plan)) > len(operators.list_invited(plan))
        ]
        if invitations and "change" not in kinds:
            requests.append(operators.invite_member(*generator.choice(invitations)))
        if plan := operators.plan_study() if "create" in kinds else None:
            requests.append(operators.create_studies(plan))
            victims.append(plan.proposer)
        leaver, joiner = self._choose_change() if "change" in kinds else (None, None)
        if joiner is not None:
            self._start_site(joiner)
            victims += [joiner, joiner]
        if leaver and joiner and not plan and generator.random() < 0.3:
            logger.info("%s never returns", leaver.name)
            leaver.stop_process(loses_power=True)
            # A disk loss beside a member that never returns would exceed the fault model.
            victims, fault_kinds = [item for item in victims if item is not leaver], ["kill"]
        if leaver or joiner:
            requests.append(operators.change_members(leaver, joiner))
        tasks = list(map(self._start_task, requests))
        await self._inject_faults(victims, fault_kinds)
        tasks += [self._start_task(self._retire_site(leaver))] if leaver else []
        # The manual asks for a repetition if the only copy of the initial model may be lost.
        if plan and (plan.proposer in self.ledgers.damaged_machines or plan.proposer is leaver):
            await self._wait_until(lambda: not leaver or leaver not in operators.members, "the change")
            tasks.append(self._start_task(operators.create_studies(plan)))
        await self._wait_until(lambda: joiner is None or joiner in operators.members, "the admission")
        for item in operators.plans:
            tasks += [
                self._start_task(operators.approve_studies(item, machine)) for machine in operators.list_invited(item)
            ]
        await self._wait_until(lambda: all(task.done() for task in tasks), "the operators' requests")
        await self._wait_for_recovery()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        return self.loop.start_task(get_current_process(), coroutine)

    def _choose_change(self) -> tuple[Machine | None, Machine | None]:
        """Return the leaver and the joiner. Half of the replacements keep the name."""
        kind, members = self.generator.choice(("add", "remove", "replace")), self.operators.members
        candidates = list(filter(self.operators.may_remove, members)) if kind == "remove" else members
        leaver = self.generator.choice(candidates) if candidates and kind != "add" else None
        joiner = None if leaver and kind == "remove" else self.spares.pop(0)
        if leaver and joiner and self.generator.random() < 0.5:
            joiner.member = replace(joiner.member, name=leaver.member.name)
        return leaver, joiner

    async def _inject_faults(self, victims: list[Machine], kinds: list[str]) -> None:
        """One site has up to two faults of `kinds`, and another one may be killed meanwhile."""
        generator = self.generator

        async def inject_faults(machine: Machine, kinds: list[str]) -> None:
            for kind in kinds:
                await inject_fault(self.ledgers, machine, kind, generator.choice(self.backups[machine]), generator)

        victim = generator.choice(victims)
        faults = [inject_faults(victim, generator.choices(kinds, k=generator.choice((1, 1, 2))))]
        if generator.random() < 0.3:
            faults.append(inject_faults(generator.choice([item for item in victims if item is not victim]), ["kill"]))
        await asyncio.gather(*map(self._start_task, faults))

    async def _retire_site(self, machine: Machine) -> None:
        """Switch a removed site off as soon as the manual permits."""
        while (supervisor := machine.supervisor) is not None or machine.process is not None:
            if supervisor is not None and get_peer_state(supervisor.root) == "removed":
                if {state for _, state in _list_states(machine)} <= {"removed", "finished"}:
                    logger.info("retiring %s", machine.name)
                    machine.stop_process(loses_power=True)
            await asyncio.sleep(POLL_SECONDS)

    def _find_unsettled_ledger(self) -> str | None:
        expected = {CONSORTIUM_NAME: self.operators.members}
        expected |= {
            name: self.operators.list_participants(plan) for plan in self.operators.plans for name in plan.names
        }
        for name, machines in expected.items():
            if (ledger := self.ledgers.by_name.get(name)) is None:
                return f"{name} has not started"
            if ledger.checker.state.is_finished:
                keys, rules = ledger.checker.member_keys[-1], self.ledgers.by_name[CONSORTIUM_NAME].checker.state.rules
                must_follow = rules.has_closing_entries or not ledger.checker.state.is_closed
                if must_follow and not keys <= {machine.member.key for machine in self.operators.members}:
                    return f"the finished {name} keeps a key that has left the consortium"
                if names := [
                    item.name for item in machines if rules.replaces_final_keys and _is_returning(ledger, item)
                ]:
                    return f"the finished {name} lacks the new keys of {names}"
                machines = [machine for machine in machines if machine.member.key in keys]
                names = [machine.name for machine in machines if not ledger.holds_last_round(machine)]
                if learners := [
                    item.name for item in self.operators.members if (name, "learner") in _list_states(item)
                ]:
                    return f"the finished {name} has the learners {learners}"
                if 0 < len(names) < len(machines) or len(names) > 1:
                    return f"the finished {name} is missing at {names}"
            elif ledger.checker.member_keys[-1] != {machine.member.key for machine in machines}:
                return f"{name} has the members {[member.name for member in ledger.checker.state.members]}"
            elif names := [machine.name for machine in machines if not ledger.is_current(machine)]:
                return f"{name} is not current at {names}"
        return self._find_unrecorded_exclusion() if self.genesis.rules.records_study_endings else None

    def _find_unrecorded_exclusion(self) -> str | None:
        """The consortium lists exactly the consenting keys of the sites that a study's operators have removed."""
        for machine in self.operators.members:
            for proposal, _, study in iterate_studies(
                get_catalog(machine.supervisor.root) if machine.supervisor else ()
            ):
                keys = self._list_excluded_keys(study.name).intersection(item.key for item in proposal.consents)
                if set(study.excluded_keys) != keys:
                    return f"{machine.name} has {len(study.excluded_keys)} exclusions of {study.name}, not {len(keys)}"
        return None

    def _list_excluded_keys(self, name: str) -> set[bytes]:
        """Include the keys that a removed site had before."""
        replaced_keys = self.ledgers.by_name[CONSORTIUM_NAME].checker.history.replaced_keys
        keys = set(self.ledgers.excluded_keys[name])
        while earlier_keys := {replaced_keys[key] for key in keys if key in replaced_keys} - keys:
            keys |= earlier_keys
        return keys

    async def _wait_for_recovery(self) -> None:
        """Every ledger gets the expected members, all of which vote, and every study then merges or finishes."""

        def has_merged(ledger: Ledger, first_round: int) -> bool:
            entries = ledger.checker.entries
            return ledger.checker.state.is_finished or any(
                entries[number].updates for number in entries if number >= first_round
            )

        await self._wait_until(lambda: self._find_unsettled_ledger() is None, "the recovery")
        studies = {name: ledger for name, ledger in self.ledgers.by_name.items() if name != CONSORTIUM_NAME}
        conditions = {
            name: functools.partial(has_merged, item, item.checker.state.round + 1) for name, item in studies.items()
        }
        for name, condition in conditions.items():
            await self._wait_until(condition, f"a merge of {name}")
        await self._wait_until(lambda: self._find_unsettled_ledger() is None, "the recovery")
        self.ledgers.damaged_machines.clear()
        for ledger in self.ledgers.by_name.values():
            ledger.checker.damaged.clear()

    async def _wait_until(self, predicate: Callable[[], bool], subject: str) -> None:
        deadline = self.loop.now + _STEP_TIMEOUT_SECONDS
        while not predicate():
            if self.loop.now > deadline:
                lines = filter(None, map(_describe_site, self.ledgers.machines))
                raise Violation(
                    "stall", "\n  ".join([f"timeout of {subject}: {self._find_unsettled_ledger()}", *lines])
                )
            await asyncio.sleep(POLL_SECONDS)

    async def _check_isolation(self) -> None:
        """A site that is not invited stores nothing of a study, and is refused its draft."""
        for plan in self.operators.plans:
            secrets = plan.secret.encode(), self.ledgers.by_name[plan.names[0]].checker.history.genesis.model_hash
            for machine in self.operators.members:
                if plan.invited is not None and machine not in plan.invited:
                    contents = [path.read_bytes() for path in machine.path.rglob("*") if path.is_file()]
                    contents += [disk.database for disk in machine.disks.values()]
                    has_draft = await machine.run_operation(functools.partial(self._request_draft, plan))
                    if has_draft or any(secret in content for secret in secrets for content in contents):
                        raise Violation("isolation", f"{machine.name} can read the settings of {plan.names}")
                    self.ledgers.counters["uninvited sites checked"] += 1

    async def _request_draft(self, plan: StudyPlan, supervisor: StudySupervisor) -> bool:
        request = DraftRequest(plan.get_proposal(supervisor).studies[0].draft_hash)
        try:
            await supervisor.root.rpc.call(self.operators.list_invited(plan)[0].member.key, request, bytes)
        except RpcError:
            return False
        return True


def _is_returning(ledger: Ledger, machine: Machine) -> bool:
    """Return whether `machine` has replaced a former member of the study under the same name, and is no member."""
    history = ledger.checker.history
    has_former_key = any(departure.name == machine.member.name for departure in history.departures.values())
    return has_former_key and machine.member.key not in history.state.members


def _list_states(machine: Machine) -> list[tuple[str, str]]:
    return (
        [(item["name"], item["state"]) for item in machine.supervisor.describe_studies()] if machine.supervisor else []
    )


def _describe_site(machine: Machine) -> str | None:
    if (supervisor := machine.supervisor) is None:
        return None
    warnings = [alert.message[:200] for alert in supervisor.find_warnings() if alert.code not in _TRAINING_CODES]
    return (
        f"{machine.name}: {get_peer_state(supervisor.root)} {_list_states(machine)} {warnings} {machine.last_refusal}"
    )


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
