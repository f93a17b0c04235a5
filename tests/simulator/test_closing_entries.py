"""A finished study changes its members and its models, empties its log, and upgrades from format 5."""

import asyncio
import random

import pytest

from simulator.operators import apply_change
from simulator.stored_models import holds_model
from swarmledger import tuning
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import (
    AddEvaluator,
    DropModels,
    RemoveEvaluator,
    RemoveMember,
    ReplaceMember,
    SetFormatVersion,
    SetSettings,
)
from swarmledger.peer import approvals
from swarmledger.peer.queries import get_latest_round
from swarmledger.peer.view import create_view, get_peer_state
from tests.simulator.scenarios import assert_scenario_passes, wait_until
from tests.simulator.test_command_limits import REFUSAL, send_score, send_scores_until_refusal
from tests.simulator.test_model_copies import replace_disk, wait_until_voting
from tests.simulator.test_proposal_requests import list_states, propose_at_sites, send_request, start_joiner

UPGRADE = SetFormatVersion(6)


async def wait_for_finish(study):
    study.is_healed = True
    await wait_until(study, lambda: study.checker.state.is_finished, "the finish")
    await asyncio.sleep(5)


async def wait_for_retained_models(study):
    """Return once every member has stored exactly the retained models."""
    history = study.checker.history

    def is_stored():
        pairs = ((site, model_hash) for site in study.members for model_hash in history.model_hashes)
        return all(holds_model(site.disk, model_hash) == (model_hash in history.retained) for site, model_hash in pairs)

    await wait_until(study, is_stored, "the retained models")


async def restart_random_sites(study, generator):
    while True:
        await asyncio.sleep(generator.uniform(0.2, 4))
        (site := generator.choice(study.members)).stop_process(loses_power=False)
        await asyncio.sleep(generator.uniform(0, 3))
        if not site.is_retired:
            study.start_site(site)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("settings", [{}, {"secure_aggregation": True}, {"compression": "int8", "max_group_size": 3}])
def test_finished_study_keeps_its_models_and_scores_while_every_key_is_replaced(seed, settings):
    async def run_scenario(study):
        await wait_for_finish(study)
        founders, joiners = study.sites[:4], study.sites[4:]
        assert await send_score(study, founders[0]) != REFUSAL
        faults = asyncio.ensure_future(restart_random_sites(study, random.Random(seed)))
        for leaver, joiner in zip(founders, [*joiners, None], strict=True):
            if joiner is not None:
                study.active_sites.append(joiner)
                study.start_site(joiner)
            change = (
                ReplaceMember(leaver.name, leaver.key, joiner.member)
                if joiner
                else RemoveMember(leaver.name, leaver.key)
            )
            await asyncio.wait_for(apply_change(study, change), 200)
            await wait_until(study, lambda site=leaver: site.peer and get_peer_state(site.peer) == "removed", "removed")
            study.retire_site(leaver)
        faults.cancel()
        for site in joiners:
            if site.process is None:
                study.start_site(site)
        await wait_for_retained_models(study)
        assert study.members == joiners and len(set(study.checker.history.retained.model_hashes.values())) == 4
        for site in joiners:
            await wait_until_voting(study, site)
            assert get_peer_state(site.peer) == "finished" and site.peer.history.state.final_round == 3
            assert founders[0].key in site.peer.history.scoreboard.get_site_scores(0)
        assert await send_score(study, joiners[0]) != REFUSAL

    assert_scenario_passes(run_scenario, 4, joiner_count=3, seed=seed, max_rounds=3, **settings)


def test_member_that_was_offline_deletes_the_models_that_a_finished_study_has_dropped():
    async def run_scenario(study):
        await wait_for_finish(study)
        (offline_site := study.sites[2]).stop_process(loses_power=False)
        assert list_states(await propose_at_sites(study, study.sites[:1], DropModels((1, 4)))) == ["invalid_proposal"]
        await apply_change(study, DropModels((1, 3)))
        assert list(study.checker.history.retained.model_hashes) == [0, 2, 4, 5]
        await apply_change(study, SetSettings({"retention.keep_last": 2}))
        study.start_site(offline_site)
        await wait_for_retained_models(study)
        assert list(study.checker.history.retained.model_hashes) == [2, 4, 5, 6]

    assert_scenario_passes(run_scenario, 3, max_rounds=4)


def test_full_log_of_a_finished_study_refuses_no_score():
    async def run_scenario(study):
        await wait_for_finish(study)
        tuning.MAX_ROUND_COMMAND_BYTES = tuning.MAX_STORED_DECISION_BYTES = 2000
        tuning.MAX_FINISHED_SITE_COMMAND_COUNT = 4
        for index in range(30):
            assert await send_score(study, study.sites[0], index / 100) != REFUSAL
        assert study.checker.state.round > 2 and study.checker.state.final_round == 1

    assert_scenario_passes(run_scenario, 3, max_rounds=1)


@pytest.fixture
def use_format_5(monkeypatch):
    monkeypatch.setattr("simulator.study.LEDGER_FORMAT_VERSION", 5)


def test_finished_study_with_a_full_log_upgrades_once_every_member_supports_it(use_format_5):
    async def run_scenario(study):
        await wait_for_finish(study)
        first, second, third = study.sites
        tuning.MAX_STORED_DECISION_BYTES = 2000
        await send_scores_until_refusal(study, first)
        third.stop_process(loses_power=False)
        await asyncio.sleep(10)
        assert list_states(await propose_at_sites(study, [first], RemoveMember(third.name, third.key))) == [
            "invalid_proposal"
        ]
        (response,) = await propose_at_sites(study, [first], UPGRADE)
        withdrawal = await send_request(study, first, approvals.withdraw_approval, response["proposal_id"])
        assert (response["state"], withdrawal["state"]) == ("pending", "withdrawn")
        assert await propose_at_sites(study, [second, second], UPGRADE) == [response, response]
        study.checker.approvers[hash_value(UPGRADE)].add(first.key)
        approval = await send_request(study, first, approvals.approve_proposal, response["proposal_id"])
        assert approval == response | {"state": "approved"}
        await asyncio.sleep(20)
        assert f"waits for {third.name}" in approvals.list_proposals(create_view(first.peer))[0]["deferral_reason"]
        study.start_site(third)
        await wait_until(study, lambda: study.checker.state.format_version == 6, "the upgrade")
        assert list_states(await propose_at_sites(study, [third], UPGRADE)) == ["applied"]
        assert await send_score(study, first) != REFUSAL
        replace_disk(study, second)
        await wait_until_voting(study, second)
        assert "auc" in str(second.peer.history.scoreboard.get_site_scores(0)[first.key])

    assert_scenario_passes(run_scenario, 3, max_rounds=1)


def test_new_disk_and_new_key_start_at_the_checkpoint_of_a_closing_entry(use_format_5):
    async def run_scenario(study):
        await wait_for_finish(study)
        _, replaced, leaver, joiner = study.sites
        await apply_change(study, UPGRADE)
        replace_disk(study, replaced)
        await wait_until_voting(study, replaced)
        await apply_change(study, DropModels((2, 3)))
        study.active_sites.append(joiner)
        study.start_site(joiner)
        await apply_change(study, ReplaceMember(leaver.name, leaver.key, joiner.member))
        await wait_for_retained_models(study)
        for site in (replaced, joiner):
            await wait_until(study, lambda site=site: site.peer.history.is_complete, "the skipped entries")
            assert site.peer.history.retained.model_hashes == study.checker.history.retained.model_hashes
            assert (await send_request(study, site, get_latest_round))["round"] == 8
        assert sum(count for name, count in study.checker.counters.items() if "checkpoint" in name) >= 2

    assert_scenario_passes(run_scenario, 3, joiner_count=1, checkpoint_round_count=3, max_rounds=8)


def test_upgrade_waits_if_no_new_disk_could_fetch_its_entry(use_format_5):
    async def run_scenario(study):
        await wait_for_finish(study)
        tuning.MAX_UPGRADED_DECISION_BYTES = 100
        await propose_at_sites(study, study.sites, UPGRADE)
        await asyncio.sleep(10)
        assert "exceed 100 bytes" in approvals.list_proposals(create_view(study.sites[0].peer))[0]["deferral_reason"]
        assert study.checker.state.format_version == 5

    assert_scenario_passes(run_scenario, 3, max_rounds=1)


@pytest.mark.parametrize("format_version", [5, 6])
def test_closing_entry_sends_a_removed_evaluator_no_later_score(monkeypatch, format_version):
    monkeypatch.setattr("simulator.study.LEDGER_FORMAT_VERSION", format_version)

    async def run_scenario(study):
        await wait_for_finish(study)
        *members, evaluator = study.sites
        await propose_at_sites(study, members[:2], AddEvaluator(evaluator.member))
        await propose_at_sites(study, members[:2], RemoveEvaluator(evaluator.name, evaluator.key))
        assert await send_score(study, members[0]) != REFUSAL
        await propose_at_sites(study, members, UPGRADE if format_version == 5 else DropModels((0,)))
        await asyncio.sleep(10)
        assert "auc" in members[0].peer.history.scoreboard.index.metric_names
        start_joiner(study, evaluator)
        await asyncio.sleep(30)
        history = evaluator.peer.history
        assert history.state.is_finished and "auc" not in history.scoreboard.index.metric_names
        assert format_version == 5 or get_peer_state(evaluator.peer) == "removed"

    assert_scenario_passes(run_scenario, 3, joiner_count=1, max_rounds=1)
