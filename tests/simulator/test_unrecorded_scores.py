"""A new `keep_best` policy prunes no model for lack of a score that was acknowledged before it was proposed."""

import asyncio

import pytest

from simulator.operators import apply_change
from swarmledger import tuning
from swarmledger.ledger import keep_best
from swarmledger.ledger.governance import SetLifecycle, SetSettings
from swarmledger.peer.evaluations import submit_evaluation
from tests.simulator.scenarios import (
    assert_scenario_passes,
    wait_for_more_rounds,
    wait_for_phase,
    wait_until,
    withhold_decisions,
)
from tests.simulator.test_proposal_requests import send_request

SCORES = {1: 0.5, 2: 0.6, 3: 0.7, 4: 0.9}


async def pause_after_score_timeout(study):
    """Return the leader."""
    await wait_for_more_rounds(study, keep_best.MAX_SCORE_TIMEOUT_MERGES + len(SCORES) + 1, 1000)
    await apply_change(study, SetLifecycle("pause"))
    await asyncio.sleep(2)
    return next(site for site in study.sites if site.peer.replica.election.leadership)


async def report_scores(study, site):
    for round_number, value in SCORES.items():
        await study.loop.start_task(site.process, submit_evaluation(site.peer, round_number, 40, {"auc": value}))


async def set_policy(study):
    await apply_change(study, SetSettings({"retention.keep_best": {"metric": "auc", "mode": "max"}}))


def test_leader_that_missed_the_scores_gets_them_before_it_applies_a_policy():
    async def run_scenario(study):
        leader = await pause_after_score_timeout(study)
        successor_key = leader.peer.replica.election.directive.successor
        (successor,) = (site for site in study.sites if site.key == successor_key)
        resume_decisions = withhold_decisions(successor)
        await report_scores(study, leader)
        assert not successor.peer.history.state.decisions
        leader.stop_process(loses_power=False)
        resume_decisions()
        study.is_healed = True
        await set_policy(study)
        assert SCORES.keys() & study.checker.history.retained.model_hashes.keys() == {4}

    assert_scenario_passes(run_scenario, 3, close_early=True)


def test_policy_keeps_the_best_model_if_its_scores_exceed_the_limit_of_a_round():
    async def run_scenario(study):
        leader = await pause_after_score_timeout(study)
        tuning.MAX_ROUND_COMMAND_BYTES, paused_round = 400, study.checker.state.round
        await report_scores(study, leader)
        assert study.checker.state.round > paused_round
        await set_policy(study)
        assert SCORES.keys() & study.checker.history.retained.model_hashes.keys() == {4}

    assert_scenario_passes(run_scenario, 3, close_early=True)


@pytest.mark.parametrize("is_correction", [True, False], ids=["correction", "missing_score"])
@pytest.mark.parametrize("is_during_vote", [False, True])
def test_score_that_is_sent_in_the_last_round_of_its_timeout_keeps_the_model(is_correction, is_during_vote):
    async def run_scenario(study):
        timeout_merges = keep_best.SCORE_TIMEOUT_MERGES if is_correction else keep_best.MAX_SCORE_TIMEOUT_MERGES

        async def report_score(round_number, value):
            requests = (
                send_request(study, site, submit_evaluation, round_number, 40, {"auc": value}) for site in study.sites
            )
            assert all("metrics" in response for response in await asyncio.gather(*requests))

        def count_later_merges():
            return sum(bool(entry.updates) for number, entry in study.checker.entries.items() if number > 1)

        await wait_for_more_rounds(study, 5)
        await report_score(0, 0.5)
        if is_correction:
            await report_score(1, 0.1)
        await set_policy(study)
        await wait_until(study, lambda: count_later_merges() == timeout_merges - 1, "the timeout's last round", 1000)
        while is_during_vote and not (await wait_for_phase(study, "proposed")).peer.replica.election.directive.entry:
            pass
        await report_score(1, 0.9)
        assert count_later_merges() == timeout_merges - 1 + is_during_vote
        assert 1 in study.checker.history.retained.model_hashes
        await wait_for_more_rounds(study, 6)
        assert {0, 1} & study.checker.history.retained.model_hashes.keys() == {1}

    assert_scenario_passes(run_scenario, 3, close_early=True)
