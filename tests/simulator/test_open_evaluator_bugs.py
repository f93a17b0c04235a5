"""Known issues of evaluators. Each test states the right behavior."""

import pytest

from swarmledger.ledger.governance import RemoveEvaluator
from swarmledger.peer import evaluations
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_evaluators import admit_evaluator, retry_request
from tests.simulator.test_proposal_requests import propose_at_sites, start_joiner


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a former evaluator's scores are looked up as a member's")
def test_score_that_commits_just_before_the_removal_is_in_its_response(monkeypatch):
    async def run_scenario(study):
        members, evaluator = await admit_evaluator(study)
        start_joiner(study, evaluator)
        await wait_for_more_rounds(study, 2)

        async def wait_for_removal(peer):
            await wait_until(study, lambda: peer.key not in peer.history.state.evaluators, "the removal")

        monkeypatch.setattr(evaluations, "_wait_for_recorded_disk", wait_for_removal)
        request = retry_request(study, evaluator, evaluations.submit_evaluation, 1, 10, {"auc": 0.5})
        response_task = study.loop.create_task(request)
        await wait_for_more_rounds(study, 2)
        await propose_at_sites(study, members, RemoveEvaluator(evaluator.name, evaluator.member.key))
        assert (await response_task)["metrics"] == {"auc": 0.5}

    assert_scenario_passes(run_scenario, 3, joiner_count=1)
