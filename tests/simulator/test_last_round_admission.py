"""An entry that only admits late sites must not finish the study before they can train."""

from simulator.operators import apply_change
from swarmledger.ledger.governance import SetSettings
from tests.simulator.scenarios import assert_scenario_passes
from tests.simulator.test_late_admissions import (
    approve_late,
    count_merges,
    create_consortium_study_without_trainers,  # noqa: F401
)


def test_late_approvals_do_not_use_up_the_last_round():
    async def run_scenario(study):
        await approve_late(study, study.sites[3:])
        assert study.checker.state.round == 0
        await apply_change(study, SetSettings({"max_rounds": 2}))
        assert await count_merges(study, study.sites) == 1

    assert_scenario_passes(run_scenario, 3, joiner_count=1, max_rounds=1, min_updates=3, min_ready_trainers=4)
