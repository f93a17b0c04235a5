"""The seeded steps also invite a site to a study that has removed one. Few seeds reach that."""

import pytest

from tests.simulator import test_consortium_members
from tests.simulator.test_open_consortium_bugs import start_subset_study

pytestmark = pytest.mark.slow

run_script = test_consortium_members.run_script


def test_step_invites_a_site_while_the_remaining_members_are_a_majority(run_script):
    async def run_steps(scenario):
        operators, invitee = scenario.operators, scenario.spares.pop(0)
        plan = await start_subset_study(scenario, list(operators.members))
        await operators.exclude_site(plan, operators.members[3])
        scenario._start_site(invitee)
        await operators.change_members(None, invitee)
        await scenario._wait_for_recovery()
        for machine in operators.members:
            scenario._back_up_site(machine)
        await scenario._run_step([])
        assert invitee.member.key in test_consortium_members.get_state(scenario).members

    run_script(run_steps)
