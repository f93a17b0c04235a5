"""A request resumes a suspended study at every member, because the neighbors of a site may be no majority."""

import asyncio

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from simulator.consortium.machine import Machine
from simulator.runtime import Hardware
from swarmledger.peer.evaluations import submit_evaluation
from tests.simulator import test_consortium_members
from tests.simulator.test_consortium_members import NAME, get_peer, get_state, run_at_site
from tests.simulator.test_open_consortium_bugs import start_subset_study

pytestmark = pytest.mark.slow

run_script = test_consortium_members.run_script


def test_score_resumes_an_idle_study_with_several_groups_at_every_member(run_script, monkeypatch):
    monkeypatch.setattr("swarmledger.consortium.reconciler._MAX_SEED_COUNT", 1)

    async def run_steps(scenario):
        sites, ledgers = scenario.operators.members, scenario.ledgers
        for index in range(12):
            path, hardware = scenario.directory / f"added-{index}", Hardware(0.001, is_compute_inline=True)
            sites.append(Machine(scenario.loop, path, f"added-{index}.invalid:7400", hardware, 0, ledgers.hooks))
            ledgers.machines.append(sites[-1])
            scenario.backups[sites[-1]] = []
        scenario.genesis = replace(scenario.genesis, founders=tuple(machine.member for machine in sites))
        await start_subset_study(scenario, sites, max_rounds=1, max_group_size=4, min_updates=len(sites))
        runners = [machine.supervisor.runners[NAME] for machine in sites]
        await scenario._wait_until(lambda: all(runner.is_suspended for runner in runners), "the suspension")
        await asyncio.sleep(10)
        assert get_state(scenario).members.group_count > 1
        request = make_mocked_request("PUT", "/v1/rounds/1/evaluation")
        assert await run_at_site(sites[-1], runners[-1]._wait_for_peer(request)) is None
        assert await run_at_site(sites[-1], submit_evaluation(get_peer(sites[-1]), 1, 40, {"auc": 0.5})) is None
        assert not any(runner.is_suspended for runner in runners)

    run_script(run_steps)
