"""Known issues of slow disks, links and trainers, and of returning peers. Each test states the right behavior."""

import asyncio
import hashlib

import pytest
import safetensors.numpy

from simulator.reference import create_model
from simulator.trainer import Trainer
from swarmledger.errors import RequestError
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import ExclusionReason
from swarmledger.ledger.governance import AddEvaluator, RemoveEvaluator, RemoveMember
from swarmledger.ledger.shared_files import FileId
from swarmledger.peer.approvals import propose_change
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.peer.published_models import get_published_model, publish_model
from swarmledger.peer.queries import get_latest_round
from swarmledger.peer.statistics import wait_for_total
from swarmledger.peer.submission import submit_update
from swarmledger.peer.view import get_peer_state
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    isolate_site,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_phase,
    wait_until,
)
from tests.simulator.test_evaluators import admit_evaluator, retry_request
from tests.simulator.test_proposal_requests import propose_at_sites, send_request, set_rate, start_joiner

PARAMETER_COUNT = 50_000
MODEL_BYTES = 4 * PARAMETER_COUNT
# A link that needs minutes for this model still has room for the heartbeats.
LARGE_PARAMETER_COUNT = 1_000_000


def get_exclusion_reason(study, site):
    return dict(get_latest_entry(study).excluded).get(study.checker.state.members.indices[site.key])


def set_training_seconds(monkeypatch, get_seconds):
    monkeypatch.setattr(Trainer, "_draw_training_seconds", lambda trainer: get_seconds(trainer._site))


@pytest.mark.slow
@pytest.mark.parametrize("resumes_after_seal", [False, True])
def test_one_stalled_request_of_a_trainer_costs_only_its_round(monkeypatch, resumes_after_seal):
    async def run_scenario(study):
        site, stalled_rounds = study.sites[3], set()

        def is_resumption_due():
            directive = site.peer.replica.election.directive
            return resumes_after_seal and directive is not None and directive.sealed_updates

        async def submit_stalled_update(peer, request, body):
            async def iterate_body():
                content = b"".join([block async for block in body])
                yield content[:500]
                if peer is site.peer and request.round in stalled_rounds:
                    await study.wait_until(lambda: study.checker.state.round >= request.round or is_resumption_due())
                yield content[500:]

            return await submit_update(peer, request, iterate_body())

        monkeypatch.setattr("simulator.trainer.submit_update", submit_stalled_update)
        set_training_seconds(
            monkeypatch, lambda item: 5 if item is site and study.checker.state.round + 1 not in stalled_rounds else 0.1
        )
        for item in study.sites:
            study.fabric.set_bandwidth(item.host, MODEL_BYTES / 5)
        # A stall has this effect only if the leader moves all of the site's chunks.
        for _ in range(8):
            await wait_for_more_rounds(study, 1, 300)
            stalled_rounds.add(study.checker.state.round + 1)
            await wait_for_more_rounds(study, 3, 300)
            assert get_exclusion_reason(study, site) is None

    settings = {"close_early": True, "round_interval_seconds": 20.0}
    # About one seed in eight has no such stall.
    for seed in range(2 if resumes_after_seal else 8):
        assert_scenario_passes(run_scenario, 5, seed=seed, parameter_count=PARAMETER_COUNT, **settings)


def test_outage_during_the_seal_is_not_recorded_as_a_missed_deadline(monkeypatch):
    async def run_scenario(study):
        set_training_seconds(monkeypatch, lambda _: 20)
        await wait_for_full_round(study)
        site = next(item for item in study.sites if item.key != study.checker.state.next_leader)
        await asyncio.sleep(1)
        set_training_seconds(monkeypatch, lambda _: 0.1)
        study.restart_trainer(site)
        for item in study.sites:
            study.fabric.set_bandwidth(item.host, MODEL_BYTES / 50)
        await asyncio.sleep(1)
        site.process.is_paused = True
        await wait_for_phase(study, "sealed")
        study.loop.resume_process(site.process)
        await wait_for_more_rounds(study, 1, 300)
        assert get_exclusion_reason(study, site) is ExclusionReason.OFFLINE

    settings = {"close_early": True, "round_interval_seconds": 600.0}
    assert_scenario_passes(run_scenario, 5, parameter_count=PARAMETER_COUNT, **settings)


def limit_links(study, sites, model_seconds, parameter_count=PARAMETER_COUNT):
    """Stop the trainers of `sites`, and make their download of one model take at least `model_seconds`."""
    for site in sites:
        site.trainer_task.cancel()
        study.fabric.set_bandwidth(site.host, 4 * parameter_count / model_seconds)


@pytest.mark.parametrize("request_kind", ["approval", "latest_round"])
@pytest.mark.parametrize(
    "parameter_count",
    [
        LARGE_PARAMETER_COUNT,
        pytest.param(
            PARAMETER_COUNT,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="heartbeats fill a link of 1 kB/s"),
        ),
    ],
)
def test_request_succeeds_while_a_slow_majority_downloads_the_proposed_model(request_kind, parameter_count):
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = next(site for site in study.sites if site.key == study.checker.state.next_leader)
        limit_links(study, [site for site in study.sites if site is not leader][1:], 200, parameter_count)
        await wait_for_phase(study, "proposed", 600)
        await asyncio.sleep(1)
        if request_kind == "approval":
            (response,) = await propose_at_sites(study, [leader], set_rate(1))
        else:
            response = await send_request(study, leader, get_latest_round)
        assert response.get("state") not in ("no_quorum", "recovering")

    assert_scenario_passes(run_scenario, 4, 0, parameter_count, min_updates=2, round_interval_seconds=30.0)


def test_request_that_outlasts_a_slow_download_names_it(monkeypatch):
    monkeypatch.setattr("swarmledger.peer.commands._MAX_DOWNLOAD_WAIT_SECONDS", 40)

    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = next(site for site in study.sites if site.key == study.checker.state.next_leader)
        limit_links(study, [site for site in study.sites if site is not leader][1:], 200, LARGE_PARAMETER_COUNT)
        await wait_for_phase(study, "proposed", 600)

        async def propose_rate():
            with pytest.raises(RequestError, match="a majority of the members is still downloading the model"):
                await propose_change(leader.peer, set_rate(1))

        study.checker.approvers[hash_value(set_rate(1))].add(leader.key)
        await study.loop.start_task(leader.process, propose_rate())

    assert_scenario_passes(run_scenario, 4, 0, LARGE_PARAMETER_COUNT, min_updates=2, round_interval_seconds=30.0)


def test_removal_is_applied_although_a_majority_needs_several_intervals_for_a_model():
    async def run_scenario(study):
        await wait_for_full_round(study)
        leaver = study.sites[-1]
        await propose_at_sites(study, study.sites[:3], RemoveMember(leaver.name, leaver.key))
        limit_links(study, study.sites[2:], 60)
        await wait_for_more_rounds(study, 1, 400)
        assert get_latest_entry(study).updates
        assert leaver not in study.members

    # The slow sites have no address, so they neither lead nor own chunks.
    assert_scenario_passes(run_scenario, 5, 0, PARAMETER_COUNT, outbound_only_indices=(2, 3, 4), min_updates=2)


def test_returning_member_of_a_finished_study_does_not_deny_a_published_model():
    async def run_scenario(study):
        publisher, _, site = study.sites
        await wait_until(study, lambda: site.peer and site.peer.history.state.is_finished, "the finish")
        site.stop_process(loses_power=False)
        content = safetensors.numpy.save(create_model(study.schedule.parameter_count))

        async def iterate_blocks():
            yield content

        file_id = FileId(hashlib.sha256(content).digest(), len(content))
        await retry_request(study, publisher, lambda peer: publish_model(peer, "baseline", file_id, iterate_blocks()))
        isolate_site(study, site)
        study.start_site(site)
        await asyncio.sleep(1)
        assert await send_request(study, site, get_published_model, "baseline") == {"state": "recovering"}
        assert await send_request(study, site, wait_for_total, "counts", 0) == {"state": "recovering"}

    assert_scenario_passes(run_scenario, 3, max_rounds=1)


def test_readmitted_evaluator_is_not_refused_as_a_non_member_before_it_has_caught_up():
    async def run_scenario(study):
        members, evaluator = await admit_evaluator(study)
        start_joiner(study, evaluator)
        await retry_request(study, evaluator, submit_evaluation, 1, 40, {"auc": 0.5})
        await propose_at_sites(study, members, RemoveEvaluator(evaluator.name, evaluator.key))
        await wait_until(study, lambda: get_peer_state(evaluator.peer) == "removed", "the removal")
        evaluator.stop_process(loses_power=False)
        await propose_at_sites(study, members, AddEvaluator(evaluator.member))
        isolate_site(study, evaluator)
        study.start_site(evaluator)
        await asyncio.sleep(1)
        assert await send_request(study, evaluator, submit_evaluation, 1, 40, {"auc": 0.6}) == {"state": "recovering"}

    assert_scenario_passes(run_scenario, 3, joiner_count=1)
