"""A new `keep_best` policy prunes no model for lack of a score that was acknowledged before it was proposed."""

import asyncio

import pytest

from simulator.operators import apply_change
from swarmledger.ledger import keep_best
from swarmledger.ledger.governance import SetLifecycle, SetSettings
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.protocol.messages import ProposalRecords
from swarmledger.replica import entry_builder
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_for_phase, wait_until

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


def test_policy_keeps_the_models_whose_scores_exceed_the_entry_limit():
    async def run_scenario(study):
        entry_builder.MAX_ENTRY_EVALUATION_COUNT = keep_best.MAX_ENTRY_EVALUATION_COUNT = 3
        await report_scores(study, await pause_after_score_timeout(study))
        await set_policy(study)
        assert SCORES.keys() & study.checker.history.retained.model_hashes.keys() == {2, 3, 4}
        await apply_change(study, SetLifecycle("resume"))
        assert SCORES.keys() & study.checker.history.retained.model_hashes.keys() == {4}

    assert_scenario_passes(run_scenario, 3, close_early=True)


@pytest.mark.parametrize("delay_seconds", [0.5, 3])
def test_leader_reads_the_scores_of_a_majority_before_it_applies_a_policy(delay_seconds):
    async def run_scenario(study):
        leader = await pause_after_score_timeout(study)
        await study.loop.start_task(leader.process, submit_evaluation(leader.peer, 0, 40, {"auc": 0.1}))
        gossip, is_delayed = leader.peer.gossip, True
        store_records, pull_all_records = gossip.store_records, gossip.pull_all_records

        async def store_without_scores(records):
            if is_delayed and records.evaluations:
                await store_records(ProposalRecords(records.approval_records, records.proposals, (), ()))
                raise TimeoutError
            await store_records(records)

        async def pull_after_delay(source, *, is_approvals_only=False):
            while is_delayed and not is_approvals_only:
                await asyncio.sleep(0.01)
            await pull_all_records(source, is_approvals_only=is_approvals_only)

        gossip.store_records, gossip.pull_all_records = store_without_scores, pull_after_delay
        await report_scores(study, next(site for site in study.sites if site is not leader))
        change = asyncio.ensure_future(set_policy(study))
        await wait_until(study, lambda: gossip.pending.approved or change.done(), "the approval")
        await asyncio.sleep(delay_seconds)
        is_delayed = False
        await change
        assert SCORES.keys() & study.checker.history.retained.model_hashes.keys() == {4}

    assert_scenario_passes(run_scenario, 3, close_early=True)


def withhold_scores_unless_read(site):
    """`site` gets no evaluation from the other members, except through a read of all their records."""
    gossip, read_count = site.peer.gossip, 0
    store_records, pull_all_records = gossip.store_records, gossip.pull_all_records

    async def store_without_scores(records):
        if records.evaluations and not read_count:
            await store_records(ProposalRecords(records.approval_records, records.proposals, (), ()))
            raise TimeoutError
        await store_records(records)

    async def pull_with_scores(source, *, is_approvals_only=False):
        nonlocal read_count
        read_count += not is_approvals_only
        await pull_all_records(source, is_approvals_only=is_approvals_only)

    gossip.store_records, gossip.pull_all_records = store_without_scores, pull_with_scores


def test_leader_after_a_full_entry_reads_the_omitted_scores():
    async def run_scenario(study):
        entry_builder.MAX_ENTRY_EVALUATION_COUNT = keep_best.MAX_ENTRY_EVALUATION_COUNT = 3
        leader = await pause_after_score_timeout(study)
        successor = next(site for site in study.sites if site is not leader)
        entry_builder.choose_next_leader = lambda *_: successor.key
        withhold_scores_unless_read(successor)
        await report_scores(study, leader)
        await set_policy(study)
        await apply_change(study, SetLifecycle("resume"))
        assert study.checker.history.last_entry.leader == successor.key
        assert SCORES.keys() & study.checker.history.retained.model_hashes.keys() == {4}

    assert_scenario_passes(run_scenario, 3, close_early=True)


def test_leader_reads_the_scores_before_a_merge_ends_their_timeout():
    async def run_scenario(study):
        leader, scorer = study.sites[:2]
        entry_builder.choose_next_leader = lambda *_: leader.key
        await wait_for_more_rounds(study, len(SCORES) + 1, 1000)
        await study.loop.start_task(scorer.process, submit_evaluation(scorer.peer, 0, 40, {"auc": 0.1}))
        await set_policy(study)
        withhold_scores_unless_read(leader)
        await report_scores(study, scorer)
        await wait_for_more_rounds(study, keep_best.MAX_SCORE_TIMEOUT_MERGES, 1000)
        assert 4 in study.checker.history.retained.model_hashes

    assert_scenario_passes(run_scenario, 3, close_early=True)


@pytest.mark.parametrize("is_correction", [True, False], ids=["correction", "missing_score"])
def test_score_that_is_acknowledged_during_the_last_vote_of_its_timeout_keeps_the_model(is_correction):
    async def run_scenario(study):
        timeout_merges = keep_best.SCORE_TIMEOUT_MERGES if is_correction else keep_best.MAX_SCORE_TIMEOUT_MERGES

        async def report_score(round_number, value):
            for site in study.sites:
                request = submit_evaluation(site.peer, round_number, 40, {"auc": value})
                await study.loop.start_task(site.process, request)

        def count_later_merges():
            return sum(bool(entry.updates) for number, entry in study.checker.entries.items() if number > 1)

        await wait_for_more_rounds(study, 5)
        await report_score(0, 0.5)
        if is_correction:
            await report_score(1, 0.1)
        await set_policy(study)
        await wait_until(study, lambda: count_later_merges() == timeout_merges - 1, "the timeout's last round", 1000)
        for site in study.sites:
            site.peer.replica.voter._is_data_stored = lambda entry: False
        await wait_for_phase(study, "proposed")
        await report_score(1, 0.9)
        assert count_later_merges() == timeout_merges - 1 and 1 in study.checker.history.retained.model_hashes
        for site in study.sites:
            del site.peer.replica.voter._is_data_stored
        await wait_for_more_rounds(study, 6)
        assert {0, 1} & study.checker.history.retained.model_hashes.keys() == {1}

    assert_scenario_passes(run_scenario, 3, close_early=True)
