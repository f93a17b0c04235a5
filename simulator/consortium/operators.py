"""The operators' requests: they create studies, invite further sites and change the members. Each is repeated."""

import asyncio
import dataclasses
import functools
import logging
import random
from pathlib import Path
from typing import Any

import safetensors.numpy
from msgspec.structs import replace

from simulator.consortium.ledgers import CONSORTIUM_NAME, Ledgers
from simulator.consortium.machine import Machine
from simulator.loop import get_current_process
from simulator.reference import create_model
from swarmledger.api.supervisor import StudySupervisor
from swarmledger.consortium.consent import get_catalog
from swarmledger.consortium.extensions import Invitee
from swarmledger.consortium.founding import parse_draft
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.study_records import StudyProposal
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION, hash_value
from swarmledger.ledger.genesis import StudyOrigin
from swarmledger.ledger.governance import AddMember, MembershipChange, RemoveMember, ReplaceMember
from swarmledger.ledger.members import INCARNATION_SIZE
from swarmledger.ledger.settings import parse_settings
from swarmledger.peer.approvals import propose_change
from swarmledger.site.founding import create_genesis, encode_genesis
from swarmledger.site.model_file import ModelFile

logger = logging.getLogger(__name__)

MIN_MEMBER_COUNT = 3
POLL_SECONDS = 0.25


@dataclasses.dataclass
class StudyPlan:
    """One proposal. `invited` is None if every member is, and `secret` occurs only in its settings."""

    names: list[str]
    settings: dict[str, Any]
    secret: str
    model_path: Path
    proposer: Machine
    invited: list[Machine] | None
    excluded: list[Machine] = dataclasses.field(default_factory=list)
    """The sites that its studies have removed, and their replacements."""

    def get_proposal(self, supervisor: StudySupervisor) -> StudyProposal:
        for proposal in get_catalog(supervisor.root):
            if proposal.studies[0].name == self.names[0]:
                return proposal
        raise RequestError("not_found", f"this site knows no proposal of {self.names}")


class Operators:
    """The sites in `trusting` have every site among their `trusted_proposers`."""

    def __init__(self, ledgers: Ledgers, directory: Path, founders: list[Machine], generator: random.Random) -> None:
        self.members = founders
        self.trusting = [machine for machine in ledgers.machines if generator.random() < 0.5]
        self.plans: list[StudyPlan] = []
        self.study_format_version = LEDGER_FORMAT_VERSION
        self._ledgers, self._directory, self._generator = ledgers, directory, generator

    def list_invited(self, plan: StudyPlan) -> list[Machine]:
        return [machine for machine in self.members if plan.invited is None or machine in plan.invited]

    def list_participants(self, plan: StudyPlan) -> list[Machine]:
        return [machine for machine in self.list_invited(plan) if machine not in plan.excluded]

    def is_finished(self, plan: StudyPlan) -> bool:
        ledgers = map(self._ledgers.by_name.get, plan.names)
        return all(ledger is not None and ledger.checker.state.is_finished for ledger in ledgers)

    def plan_study(self) -> StudyPlan:
        generator, name = self._generator, f"study{len(self.plans)}"
        invited = generator.sample(self.members, MIN_MEMBER_COUNT) if generator.random() < 0.4 else None
        secret, is_sweep = generator.randbytes(8).hex(), generator.random() < 0.2
        settings = {
            "round_interval_seconds": 4.0,
            "compression": generator.choice(("lossless", "int8")),
            "secure_aggregation": int(secret, 16) % 2 == 0 if is_sweep else generator.random() < 0.25,
            "training": {"secret": secret},
        }
        settings |= {"max_rounds": generator.randint(1, 5)} if generator.random() < 0.4 else {}
        names = [f"{name}-0", f"{name}-1"] if is_sweep else [name]
        model, model_path = create_model(100 + 2 * len(self.plans)), self._directory / f"{name}.safetensors"
        safetensors.numpy.save_file(model, model_path)
        self._ledgers.initial_models |= dict.fromkeys(names, model)
        plan = StudyPlan(names, settings, secret, model_path, generator.choice(invited or self.members), invited)
        self.plans.append(plan)
        for machine in self.trusting:
            if invited is None or machine in invited:
                self._record_consent(plan, machine)
        logger.info(
            "%s proposes %s for %s: %s",
            plan.proposer.name,
            names,
            invited and [item.name for item in invited],
            settings,
        )
        return plan

    def may_remove(self, machine: Machine) -> bool:
        member_lists = [self.members, *map(self.list_participants, self.plans)]
        return all(len(members) > MIN_MEMBER_COUNT for members in member_lists if machine in members)

    async def create_studies(self, plan: StudyPlan) -> None:
        """Most sites approve at once. If the proposer leaves the consortium, another site repeats the request."""
        for machine in self.list_invited(plan):
            if self._generator.random() < 0.8:
                machine.loop.start_task(get_current_process(), self.approve_studies(plan, machine))
        while True:
            proposer = plan.proposer = plan.proposer if plan.proposer in self.members else self.list_invited(plan)[0]
            self._record_consent(plan, proposer)
            is_obsolete = functools.partial(lambda site: site not in self.members or self.is_finished(plan), proposer)
            await proposer.run_operation(functools.partial(self._propose_studies, plan), is_obsolete)
            if proposer in self.members:
                self._ledgers.counters["proposals of studies"] += 1
                return

    async def approve_studies(self, plan: StudyPlan, machine: Machine) -> None:
        async def approve_proposal(supervisor: StudySupervisor) -> None:
            await supervisor.consent.approve_proposal(plan.get_proposal(supervisor).proposal_id)

        if machine not in self.trusting:
            await asyncio.sleep(self._generator.random())
            self._record_consent(plan, machine)
            await machine.run_operation(approve_proposal, lambda: machine not in self.members or self.is_finished(plan))

    async def invite_member(self, plan: StudyPlan, invitee: Machine) -> None:
        async def approve_invitation(supervisor: StudySupervisor) -> None:
            await supervisor.decide_extension(
                Invitee(plan.get_proposal(supervisor), invitee.member.key), is_approved=True
            )

        logger.info("inviting %s to %s", invitee.name, plan.names)
        voters = self.list_participants(plan)
        self._record_invitation(plan, invitee)
        await asyncio.gather(
            *(item.run_operation(approve_invitation, lambda: self.is_finished(plan)) for item in voters)
        )
        self._ledgers.counters["invitations"] += 1

    async def exclude_site(self, plan: StudyPlan, machine: Machine) -> None:
        """Remove `machine` from each study of `plan`, which has no `max_rounds`."""
        change = RemoveMember(machine.member.name, machine.member.key)
        voters = [item for item in self.list_participants(plan) if item is not machine]

        async def approve_removal(name: str, supervisor: StudySupervisor) -> None:
            if (runner := supervisor.runners.get(name)) is None or runner.peer is None:
                raise RequestError("recovering", f"{name} does not run")
            await propose_change(runner.peer, change)

        logger.info("removing %s from %s", machine.name, plan.names)
        for name in plan.names:
            checker = self._ledgers.by_name[name].checker
            checker.approvers[hash_value(change)] = {item.member.key for item in voters}
            await asyncio.gather(*(item.run_operation(functools.partial(approve_removal, name)) for item in voters))
            while change.key in checker.member_keys[-1]:
                await asyncio.sleep(POLL_SECONDS)
        self._record_exclusion(plan, machine)
        self._ledgers.counters["removals from studies"] += 1

    async def change_members(self, leaver: Machine | None, joiner: Machine | None) -> None:
        change: MembershipChange
        if leaver is None:
            assert joiner is not None
            change = AddMember(joiner.member)
        elif joiner is None:
            change = RemoveMember(leaver.member.name, leaver.member.key)
        else:
            change = ReplaceMember(leaver.member.name, leaver.member.key, joiner.member)
            for plan in self.plans:
                if plan.invited and leaver in plan.invited:
                    self._record_invitation(plan, joiner)
                if leaver in plan.excluded:
                    self._record_exclusion(plan, joiner)
                elif joiner.member.name == leaver.member.name:
                    if leaver.member.key in self._ledgers.consenting_keys[plan.names[0]]:
                        self._record_consent(plan, joiner)
        logger.info("%s leaves, and %s joins", leaver and leaver.name, joiner and joiner.name)
        checker = self._ledgers.by_name[CONSORTIUM_NAME].checker
        voters = [machine for machine in self.members if machine is not leaver]
        members = [*voters, *filter(None, [joiner])]

        def is_applied() -> bool:
            return checker.member_keys[-1] == {machine.member.key for machine in members}

        async def approve_change(supervisor: StudySupervisor) -> None:
            await propose_change(supervisor.root, change)

        await asyncio.sleep(3 * self._generator.random() ** 2)
        checker.approvers[hash_value(change)] = {machine.member.key for machine in voters}
        await asyncio.gather(*(machine.run_operation(approve_change, is_applied) for machine in voters))
        while not is_applied():
            await asyncio.sleep(POLL_SECONDS)
        self.members = members
        self._ledgers.counters[f"consortium changes: {type(change).__name__}"] += 1

    def _record_invitation(self, plan: StudyPlan, machine: Machine) -> None:
        assert plan.invited is not None
        plan.invited.append(machine)
        if machine in self.trusting:
            self._record_consent(plan, machine)

    def _record_exclusion(self, plan: StudyPlan, machine: Machine) -> None:
        plan.excluded.append(machine)
        for name in plan.names:
            self._ledgers.excluded_keys[name].add(machine.member.key)

    def _record_consent(self, plan: StudyPlan, machine: Machine) -> None:
        for name in plan.names:
            self._ledgers.consenting_keys[name].add(machine.member.key)

    async def _propose_studies(self, plan: StudyPlan, supervisor: StudySupervisor) -> None:
        """Follow `study create`."""
        model, state = ModelFile(plan.model_path), supervisor.root.history.state
        keys = {machine.member.key for machine in plan.invited or self._ledgers.machines}
        invited = [replace(item, incarnation=bytes(INCARNATION_SIZE)) for item in state.members if item.key in keys]
        drafts, values = [], dict(plan.settings)
        if len(plan.names) > 1 and values.get("secure_aggregation"):
            values["min_first_updates"] = len(invited)
            self._ledgers.counters["secure sweeps"] += 1
        for name in plan.names:
            settings = parse_settings(values | {"name": name})
            genesis = create_genesis(
                settings, invited, model.layout, model.compute_digest(), None, self.study_format_version
            )
            origin = StudyOrigin(state.study_id, self._generator.randbytes(32))
            content = encode_genesis(replace(genesis, created_at_milliseconds=0, origin=origin))
            drafts.append(parse_draft(content, state.study_id))
        await supervisor.consent.propose_studies(drafts, plan.invited is None, plan.model_path, b"")
