"""A partial correction prunes no model that its site asked to keep, and equal numbers count as one proposal."""

import pytest

from swarmledger.ledger.governance import SetSettings
from swarmledger.peer import approvals
from swarmledger.peer.queries import wait_for_proposed_commands
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds
from tests.simulator.test_corrections import list_approved_changes
from tests.simulator.test_proposal_requests import list_states, open_round, propose_at_sites, send_request

METRIC, MODE, COUNT = (f"retention.keep_best.{key}" for key in ("metric", "mode", "count"))
KEEP_LAST, KEEP_EVERY = "retention.keep_last", "retention.keep_every"
RETENTION = {"keep_last": 6, "keep_best": {"metric": "auc", "mode": "max"}}


@pytest.mark.parametrize(
    ("mistake", "correction", "retention", "is_refused"),
    [
        ({METRIC: "loss", MODE: "max"}, {MODE: "min"}, RETENTION, True),
        ({METRIC: "auc", MODE: "min", COUNT: 3}, {METRIC: "auc", MODE: "max"}, RETENTION, True),
        ({KEEP_LAST: 1, METRIC: "auc", MODE: "max"}, {KEEP_LAST: 10}, {}, True),
        ({KEEP_LAST: 1, KEEP_EVERY: 5}, {KEEP_LAST: 10}, {"keep_every": 10}, True),
        ({KEEP_LAST: 60, "training.rate": 10}, {"training.rate": 1}, RETENTION, True),
        ({"retention": None, "training.rate": 10}, {"training.rate": 1}, RETENTION, True),
        ({KEEP_EVERY: 2, "training.rate": 10}, {"training.rate": 1}, {}, True),
        ({KEEP_LAST: 60, "training.rate": 10}, {"training.rate": 1}, {}, True),
        ({KEEP_LAST: None, "training.rate": 10}, {"training.rate": 1}, RETENTION, True),
        ({KEEP_LAST: 1, KEEP_EVERY: 10}, {KEEP_LAST: 10}, {"keep_every": 5}, False),
        ({KEEP_LAST: 1, "training.rate": 10}, {"training.rate": 1}, RETENTION, False),
        ({KEEP_LAST: 1, "training.rate": 10}, {"training.rate": 1}, {}, False),
        ({KEEP_LAST: 1, "training.rate": 10}, {KEEP_LAST: 10}, RETENTION, False),
        ({MODE: "min"}, {MODE: "max", COUNT: 2}, RETENTION, False),
    ],
)
def test_correction_must_repeat_the_keys_that_keep_models(mistake, correction, retention, is_refused):
    async def run_scenario(study):
        await open_round(study)
        site = study.sites[0]
        states = [
            list_states(await propose_at_sites(study, [site], SetSettings(item))) for item in (mistake, correction)
        ]
        assert states == [["pending"], ["invalid_proposal" if is_refused else "pending"]]
        assert list_approved_changes(site) == [SetSettings(mistake if is_refused else correction)]
        complete = SetSettings(mistake | correction)
        assert list_states(await propose_at_sites(study, [site], complete)) == ["pending"]
        assert complete in list_approved_changes(site) and SetSettings(mistake) not in list_approved_changes(site)

    assert_scenario_passes(run_scenario, 3, retention=retention)


def test_partial_correction_is_accepted_after_a_withdrawal():
    async def run_scenario(study):
        await open_round(study)
        site = study.sites[0]
        (response,) = await propose_at_sites(study, [site], SetSettings({KEEP_LAST: 1, KEEP_EVERY: 5}))
        await send_request(study, site, approvals.withdraw_approval, response["proposal_id"])
        assert list_states(await propose_at_sites(study, [site], SetSettings({KEEP_LAST: 10}))) == ["pending"]

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("values", [(300, 300.0), (300.0, 300)])
@pytest.mark.parametrize("key", ["max_distance_ratio", "max_sample_count_ratio", "clip_distance", "training.rate"])
def test_whole_number_and_float_are_one_proposal_except_for_trainers(key, values):
    async def run_scenario(study):
        await open_round(study)
        responses = []
        for site, value in zip(study.sites[:2], values, strict=True):
            responses += await propose_at_sites(
                study, [site], approvals.create_settings_change(site.peer, {key: value})
            )
        assert list_states(responses) == ["pending", "pending" if key == "training.rate" else "approved"]

    assert_scenario_passes(run_scenario, 3)


def test_float_that_an_earlier_release_has_proposed_keeps_its_proposal():
    async def run_scenario(study):
        await open_round(study)
        first, second, third = study.sites
        await propose_at_sites(study, [first], SetSettings({"max_distance_ratio": 300.0}))
        await send_request(study, second, wait_for_proposed_commands)
        change = approvals.create_settings_change(second.peer, {"max_distance_ratio": 300})
        assert list_states(await propose_at_sites(study, [second], change)) == ["approved"]
        await wait_for_more_rounds(study, 2)
        change = approvals.create_settings_change(third.peer, {"max_distance_ratio": 300.0})
        assert type(change.values["max_distance_ratio"]) is float

    assert_scenario_passes(run_scenario, 3)


def test_correction_must_repeat_retention_keys_if_its_other_keys_exclude_those_of_the_mistake():
    async def run_scenario(study):
        await open_round(study)
        mistake = SetSettings({"merge": "median", KEEP_EVERY: 2, "training.rate": 10})
        await propose_at_sites(study, study.sites[:1], mistake)
        correction = SetSettings({"compression": "int8", "training.rate": 1})
        assert list_states(await propose_at_sites(study, study.sites[:1], correction)) == ["invalid_proposal"]

    assert_scenario_passes(run_scenario, 3, retention=RETENTION)
