"""From format 6 on, only an entry with updates uses up one of `max_rounds`."""

import pytest

from simulator.operators import apply_change
from swarmledger.api.monitoring import describe_status
from swarmledger.ledger.governance import SetFormatVersion, SetLifecycle, SetSettings
from swarmledger.peer.view import create_view
from tests.simulator.scenarios import assert_scenario_passes
from tests.simulator.test_late_admissions import (
    approve_late,
    count_merges,
    create_consortium_study_without_trainers,  # noqa: F401
)


@pytest.fixture
def use_format_6(create_consortium_study_without_trainers, monkeypatch):  # noqa: F811
    monkeypatch.setattr("simulator.study.LEDGER_FORMAT_VERSION", 6)


@pytest.mark.usefixtures("use_format_6")
@pytest.mark.parametrize("max_rounds", [1, 3])
def test_change_without_updates_uses_up_no_round(max_rounds):
    async def run_scenario(study):
        study.is_healed = True
        await apply_change(study, SetSettings({"training.rate": 1}))
        await apply_change(study, SetLifecycle("resume"))
        status = describe_status(create_view(study.sites[0].peer))
        assert status["max_rounds"] - status["uncounted_round_count"] == max_rounds
        assert await count_merges(study, study.sites) == max_rounds

    assert_scenario_passes(run_scenario, 3, max_rounds=max_rounds, start_paused=True)


@pytest.mark.usefixtures("use_format_6")
def test_late_sites_join_at_once_and_use_up_no_round():
    async def run_scenario(study):
        await approve_late(study, study.sites[3:])
        assert study.members == study.sites
        assert await count_merges(study, study.sites) == 1

    assert_scenario_passes(run_scenario, 3, joiner_count=2, max_rounds=1, min_updates=3)


def test_upgrade_in_the_last_round_does_not_finish_the_study():
    async def run_scenario(study):
        study.is_healed = True
        await apply_change(study, SetFormatVersion(6))
        assert await count_merges(study, study.sites) == 1

    assert_scenario_passes(run_scenario, 3, max_rounds=1)
