"""Several joins that are approved together with a replacement, or with a removal and a revert."""

import asyncio
import random
from collections.abc import Callable

from checker.machine import HASH_PREFIX_LENGTH, Machine
from checker.membership import add_spare, apply_change, approve_proposals, propose_change
from checker.site import Site
from checker.study_changes import pause_and_revert, resume_study
from harness.polling import poll_until

MIN_MODEL_COUNT = 30


async def make_combined_changes(machine: Machine, start_client: Callable[[Site], None]) -> None:
    generator = random.Random(f"{machine.settings.seed}/combined_changes")
    await machine.wait_for_rounds(MIN_MODEL_COUNT - machine.latest_round)
    recording = asyncio.create_task(record_handovers(machine))
    try:
        await change_members(machine, generator, "replace", start_client)
        await asyncio.gather(
            change_members(machine, generator, "remove", start_client), pause_and_revert(machine, generator)
        )
        await resume_study(machine, generator)
    finally:
        recording.cancel()


async def change_members(
    machine: Machine, generator: random.Random, kind: str, start_client: Callable[[Site], None]
) -> None:
    """Add two sites, and replace or remove a member. The new peers start after the approvals, without any model."""
    timeout_seconds = machine.settings.stall_limit_seconds
    await poll_until(lambda: not any(site.has_lost_disk for site in machine.get_members()), timeout_seconds)
    machine.pending_removal_count, old = 1, generator.choice(machine.get_members())
    spares = [await add_spare(machine, None, start_client, is_started=False) for _ in range(2 + (kind == "replace"))]

    async def propose(proposer: Site) -> None:
        await asyncio.gather(
            propose_change(machine, proposer, kind, old, spares[2] if kind == "replace" else None),
            *(propose_change(machine, proposer, "add", None, site) for site in spares[:2]),
        )
        await approve_proposals(machine)
        for site in spares:
            if not site.is_started and site.fault_kind is None:
                machine.start_peer(site)

    def is_applied() -> bool:
        members = machine.get_members()
        return old not in members and all(site in members for site in spares)

    await apply_change(machine, generator, f"`{kind}` of {old.site_id} with two additions", propose, is_applied)
    machine.pending_removal_count = 0
    if old not in machine.get_members():
        old.fault_kind = "retired"
        await old.kill_process()


async def record_handovers(machine: Machine) -> None:
    """List the members' model files as soon as an entry has changed the members."""
    members = machine.get_members()
    while True:
        await asyncio.sleep(0.01)
        if members != (members := machine.get_members()):
            model_hashes = {
                site.site_id: [
                    path.name[:HASH_PREFIX_LENGTH]
                    for path in site.data_path.glob("models/*")
                    if path.suffix in (".safetensors", ".difference")
                ]
                for site in members
            }
            machine.record("handover", round=machine.latest_round, model_hashes=model_hashes)
