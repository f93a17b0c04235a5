"""The disk space that a site has granted to an extended study."""

import asyncio

import pytest

from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import SetSettings
from swarmledger.peer.approvals import propose_change
from tests.simulator import test_consortium_members
from tests.simulator.test_consortium_members import NAME, get_peer, run_at_site, start_study

pytestmark = pytest.mark.slow

run_script = test_consortium_members.run_script


def test_start_restores_the_granted_disk_space_before_the_study_runs(run_script):
    """Another extended study would otherwise take that space, if it asks first."""

    async def run_steps(scenario):
        sites = scenario.operators.members
        await start_study(scenario, sites, max_rounds=100)
        supervisor = sites[0].supervisor
        usage = supervisor._budget.usages[NAME]
        initial_bytes = usage.reservation.disk_bytes
        change = SetSettings({"max_rounds": 500})
        scenario.ledgers.by_name[NAME].checker.approvers[hash_value(change)] = {item.member.key for item in sites}
        for machine in sites[:3]:
            await run_at_site(machine, propose_change(get_peer(machine), change))
        await asyncio.sleep(20)
        supervisor._budget.compute_available_bytes(usage, 2**50)
        await asyncio.sleep(20)
        _, opened_usage = supervisor._open_study(NAME)
        assert opened_usage.used_bytes + opened_usage.unused_bytes == usage.reservation.disk_bytes > initial_bytes

    run_script(run_steps)
