"""A list that was decided before the upgrade to ledger format 3 has codes that no member can merge."""

from unittest import mock

from swarmledger.round.secure import aggregation
from tests.simulator.scenarios import assert_scenario_passes, wait_for_full_round
from tests.simulator.test_secure_rounds import stop_sites_at_decision


def test_round_keeps_its_base_model_and_the_study_continues():
    async def run_scenario(study):
        round_number = await stop_sites_at_decision(study, loses_power=False)

        def has_format_2_scale(masked_list):
            return masked_list.updates[0].round == round_number

        with mock.patch.object(aggregation, "has_format_2_scale", has_format_2_scale):
            for site in study.sites:
                study.start_site(site)
            await wait_for_full_round(study, 200)
        assert not study.checker.entries[round_number].updates
        assert study.checker.counters["excluded as sum_unrecoverable"] == 3

    assert_scenario_passes(run_scenario, 3, secure_aggregation=True)
