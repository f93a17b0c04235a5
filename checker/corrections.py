"""Overlapping, corrected and withdrawn requests about the keys `training.choice` and `training.note`."""

import asyncio
import contextlib
import dataclasses

from checker.machine import Machine
from checker.membership import approve_proposals, get_ready_members
from checker.settings import compute_majority
from checker.site import Site
from harness.request_rules import SettingsRequest, Values
from swarmledger.errors import SwarmLedgerError

CHOICE_KEY = "training.choice"
_TIMEOUT_SECONDS = 60


async def send_request(machine: Machine, site: Site, values: Values, withdrawn_id: str | None = None) -> str | None:
    """Approve `values`, or withdraw their proposal `withdrawn_id`. Return the proposal's ID, if it is known."""
    request = SettingsRequest(values, withdrawn_id is not None, machine.latest_round, proposal_id=withdrawn_id)
    path, body = f"/v1/proposals/{withdrawn_id}/withdraw", None
    if withdrawn_id is None:
        machine.record("propose", site=site.site_id, kind="set", old=None, new=None, settings=values, target_round=None)
        path, body = "/v1/proposals", {"type": "set", "settings": values}
    # A fault may hit the site at any time, which leaves the outcome unknown.
    with contextlib.suppress(SwarmLedgerError):
        request.proposal_id = (await asyncio.to_thread(site.request, "POST", path, body, _TIMEOUT_SECONDS))[
            "proposal_id"
        ]
        request.last_round = (await asyncio.to_thread(site.get_status))["committed_round"]
        request.is_acknowledged = True
    machine.record("request", site=site.site_id, request=dataclasses.asdict(request))
    return request.proposal_id


async def make_corrections(machine: Machine, revision: int) -> None:
    """`revision` makes the values differ from those of every earlier call."""
    if not (sites := get_ready_members(machine)):
        return
    redundant, mistake, correction, withdrawn = ({CHOICE_KEY: 10 * revision + index} for index in range(4))
    await send_request(machine, sites[0], redundant)
    for site in sites[1:]:
        await send_request(machine, site, {**redundant, "training.note": revision})
    await machine.wait_for_rounds(2)
    await approve_proposals(machine)
    for values in (mistake, correction):
        for site in sites:
            await send_request(machine, site, values)
    await machine.wait_for_rounds(2)
    # Without the first site's withdrawal, these would be a majority.
    if proposal_id := await send_request(machine, sites[0], withdrawn):
        await send_request(machine, sites[0], withdrawn, proposal_id)
    for site in sites[1 : compute_majority(len(machine.get_members()))]:
        await send_request(machine, site, withdrawn)
    await machine.wait_for_rounds(2)
