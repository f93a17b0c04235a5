"""Membership changes under load. Proposals and approvals are repeated until the ledger shows the change."""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable

from checker.history import get_time
from checker.machine import Machine
from checker.site import Site, create_site
from harness import HarnessError
from harness.cluster import map_in_parallel
from harness.polling import poll_until
from harness.site import format_site_name
from swarmledger.errors import SwarmLedgerError

MEMBER_CHANGE_KINDS = ("add", "replace", "remove", "replace_same_name")


async def propose_change(machine: Machine, proposer: Site, kind: str, old: Site | None, new: Site | None) -> None:
    machine.record("propose", site=proposer.site_id, kind=kind, old=old and old.site_id, new=new and new.site_id)
    arguments = [*([old.name] if old else []), *([new.path / "member.json"] if new else [])]
    # A fault may hit the proposer at any time; the caller repeats the proposal.
    with contextlib.suppress(HarnessError):
        await machine.runner.run("member", kind, proposer.path, *arguments)


async def approve_proposals(machine: Machine) -> None:
    machine.record("approve", sites=[site.site_id for site in machine.sites])
    for parent_directory in sorted({site.path.parent for site in machine.get_members()}):
        with contextlib.suppress(HarnessError):
            await machine.runner.run("cluster", "approve", parent_directory, "--all")


async def approve_one_by_one(machine: Machine) -> None:
    """Approve each pending proposal at each site with its own request, as separate operators would."""

    def approve_at_site(site: Site) -> None:
        with contextlib.suppress(SwarmLedgerError):
            for proposal in site.request("GET", "/v1/proposals")["proposals"]:
                if not proposal["is_approved_by_this_site"]:
                    site.request("POST", f"/v1/proposals/{proposal['proposal_id']}/approve", timeout_seconds=60)

    machine.record("approve", sites=[site.site_id for site in machine.sites])
    await asyncio.to_thread(map_in_parallel, approve_at_site, get_ready_members(machine))


def get_ready_members(machine: Machine) -> list[Site]:
    states = ("ready", "paused")
    return [site for site in machine.get_members() if site.fault_kind is None and site.status.get("state") in states]


async def retire_site(machine: Machine, site: Site) -> None:
    """Stop a former member once it reports `removed`, and has had time to submit as a non-member."""
    await machine.wait_for_rounds(3)
    timeout_seconds = 10 * machine.settings.stall_limit_seconds

    def may_stop() -> bool:
        # A new disk may not know any remaining member.
        return site.fault_kind is None and (site.status.get("state") == "removed" or site.has_lost_disk)

    if await poll_until(may_stop, timeout_seconds):
        site.fault_kind = "retired"
        await site.kill_process()
    elif site.fault_kind is None:
        message = (
            f"the state is {site.status.get('state')!r} {timeout_seconds:g} s after the removal; expected 'removed'"
        )
        machine.record("error", site=site.site_id, message=message)


async def add_spare(
    machine: Machine, name: str | None, start_client: Callable[[Site], None], *, is_started: bool = True
) -> Site:
    index, settings = len(machine.sites), machine.settings
    site = await asyncio.to_thread(create_site, machine.study, settings, index, name)
    seeds = [f"--seed={address}" for address in machine.list_seed_addresses()]
    await machine.runner.run("join", site.path, machine.study.genesis_path, *seeds)
    machine.record("site", **site.describe())
    machine.sites.append(site)
    start_client(site)
    if is_started:
        machine.start_peer(site)
    return site


async def change_member(
    machine: Machine, generator: random.Random, change_kind: str, start_client: Callable[[Site], None]
) -> None:
    """Make one change on a single machine. Half of the removals and replacements hit the leader."""
    await poll_until(
        lambda: not any(site.has_lost_disk for site in machine.get_members()), machine.settings.stall_limit_seconds
    )
    machine.pending_removal_count = int(change_kind != "add")
    members = machine.get_members()
    leaders = [site for site in members if site.status.get("leader") == site.name]
    old = None if change_kind == "add" else generator.choice(generator.choice((leaders or members, members)))
    new_name = old.name if old and change_kind == "replace_same_name" else None
    new = None if change_kind == "remove" else await add_spare(machine, new_name, start_client)
    await apply_change(
        machine,
        generator,
        f"`{change_kind}` of {old and old.site_id} and {new and new.site_id}",
        lambda proposer: propose_change(machine, proposer, change_kind.split("_")[0], old, new),
        lambda: new in machine.get_members() if new else old not in machine.get_members(),
    )
    machine.pending_removal_count = 0
    if old is not None and old not in machine.get_members():
        await retire_site(machine, old)


async def apply_change(
    machine: Machine,
    generator: random.Random,
    description: str,
    propose: Callable[[Site], Awaitable[None]],
    is_applied: Callable[[], bool],
) -> None:
    deadline = get_time() + 8 * machine.settings.stall_limit_seconds
    while not is_applied():
        # A machine whose sites have all left learns of no further change.
        if machine.member_names and not machine.get_members():
            return
        if get_time() > deadline:
            machine.record("error", site=None, message=f"the change {description} was never applied")
            return
        if proposers := get_ready_members(machine):
            await propose(generator.choice(proposers))
            # One approval must not be enough, so a round may close before the others approve.
            if machine.is_paused:
                await asyncio.sleep(2 * machine.settings.interval_seconds)
            else:
                await machine.wait_for_rounds(1)
            await approve_proposals(machine)
        await poll_until(is_applied, 2 + 4 * machine.settings.interval_seconds)


async def change_batch(machine: Machine, join_count: int, leave_count: int) -> None:
    """Admit the first spares and remove the last founders of the whole study. Each machine proposes for its sites."""
    peer_count = machine.settings.peer_count
    joiners = {format_site_name(index) for index in range(peer_count, peer_count + join_count)}
    leavers = {format_site_name(index) for index in range(peer_count - leave_count, peer_count)}
    machine.record("batch", joiners=sorted(joiners), leavers=sorted(leavers))
    machine.pending_removal_count = leave_count
    for site in machine.sites:
        if site.site_id in joiners and not site.is_started and site.fault_kind is None:
            machine.start_peer(site)
    while joiners - set(machine.member_names) or leavers & set(machine.member_names):
        members = machine.get_members()
        # A leaver proposes only if its machine has no other ready member.
        if proposers := sorted(get_ready_members(machine), key=lambda site: site.site_id in leavers):
            additions = [site for site in machine.sites if site.site_id in joiners and site not in members]
            removals = [site for site in members if site.site_id in leavers]
            await asyncio.gather(
                *(propose_change(machine, proposers[0], "add", None, site) for site in additions),
                *(propose_change(machine, proposers[0], "remove", site, None) for site in removals),
            )
        await approve_one_by_one(machine)
        await asyncio.sleep(max(2, machine.settings.interval_seconds / 2))
    machine.pending_removal_count = 0
