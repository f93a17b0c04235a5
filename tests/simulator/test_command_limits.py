"""A limit refuses only commands that add data, and no command uses up a round of `max_rounds`."""

import asyncio

import pytest

from simulator.operators import apply_change
from swarmledger import tuning
from swarmledger.ledger.commands.privacy_records import ReserveSteps
from swarmledger.ledger.commands.records import ChangeApprovals, Command, SetAddress
from swarmledger.ledger.governance import SetLifecycle, SetSettings
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.replica.command_limits import CommandLimits
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_model_copies import replace_disk, wait_until_voting
from tests.simulator.test_proposal_requests import list_states, propose_at_sites, send_request

REFUSAL = {"state": "too_many_requests"}


def send_score(study, site, value=0.5):
    return asyncio.ensure_future(send_request(study, site, submit_evaluation, 0, 40, {"auc": value}))


async def send_scores_until_refusal(study, site):
    """Return how many were accepted. The refusal must not wait for a timeout."""
    for count in range(100):
        started_at = study.loop.now
        if await send_score(study, site) == REFUSAL:
            assert study.loop.now - started_at < 2
            return count
    raise AssertionError("100 scores have reached no limit")


async def withdraw_approvals(peer):
    await peer.commands.submit_command(lambda _: ChangeApprovals())


def test_scores_do_not_end_a_paused_round(monkeypatch):
    """In format 5, that entry would use up one of `max_rounds`."""
    monkeypatch.setattr("simulator.study.LEDGER_FORMAT_VERSION", 5)

    async def run_scenario(study):
        tuning.MAX_ROUND_COMMAND_BYTES, study.is_healed = 2000, True
        await asyncio.sleep(5)
        assert await send_scores_until_refusal(study, study.sites[0]) > 3
        await asyncio.sleep(30)
        assert study.checker.state.round == 0
        await apply_change(study, SetLifecycle("resume"))
        assert await send_score(study, study.sites[0]) != REFUSAL
        await wait_until(study, lambda: study.checker.state.is_finished, "the finish")
        assert study.checker.entries[2].updates

    assert_scenario_passes(run_scenario, 3, start_paused=True, max_rounds=2)


def test_scores_end_paused_rounds_and_use_up_none():
    async def run_scenario(study):
        tuning.MAX_ROUND_COMMAND_BYTES, study.is_healed = 2000, True
        await asyncio.sleep(5)
        for _ in range(40):
            assert await send_score(study, study.sites[0]) != REFUSAL
        assert study.checker.state.round >= 2 and not study.checker.state.is_finished
        await apply_change(study, SetLifecycle("resume"))
        await wait_until(study, lambda: study.checker.state.is_finished, "the finish")
        assert sum(bool(entry.updates) for entry in study.checker.entries.values()) == 2

    assert_scenario_passes(run_scenario, 3, start_paused=True, max_rounds=2)


def test_full_log_ends_a_paused_round_without_max_rounds():
    async def run_scenario(study):
        tuning.MAX_ROUND_COMMAND_BYTES = 2000
        await asyncio.sleep(5)
        for _ in range(20):
            assert await send_score(study, study.sites[0]) != REFUSAL
        assert study.checker.state.round > 0

    assert_scenario_passes(run_scenario, 3, start_paused=True)


@pytest.mark.slow
def test_number_of_decisions_has_no_limit():
    async def run_scenario(study):
        await asyncio.sleep(5)
        for _ in range(1010):
            assert await send_request(study, study.sites[0], withdraw_approvals) is None
        assert study.checker.state.round == 0

    assert_scenario_passes(run_scenario, 1, start_paused=True, max_rounds=2)


def test_score_that_waits_for_the_entry_does_not_delay_an_approval():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1, 200)
        tuning.MAX_ROUND_COMMAND_BYTES, site, last_round = 0, study.sites[0], study.checker.state.round
        await asyncio.sleep(1)
        first, second = send_score(study, site), send_score(study, site, 0.6)
        await asyncio.sleep(3)
        assert not (first.done() or second.done())
        responses = await asyncio.wait_for(propose_at_sites(study, [site], SetSettings({"max_rounds": 9})), 2)
        assert list_states(responses) == ["pending"] and study.checker.state.round == last_round
        assert await first == REFUSAL
        assert await second != REFUSAL and study.checker.state.round == last_round + 1

    assert_scenario_passes(run_scenario, 3, round_interval_seconds=15.0, max_rounds=5)


@pytest.mark.parametrize(
    ("name", "limit"), [("MAX_FINISHED_SITE_COMMAND_COUNT", 4), ("MAX_STORED_DECISION_BYTES", 2000)]
)
def test_limit_of_a_finished_study_blocks_no_approval_address_or_new_disk(name, limit, monkeypatch):
    monkeypatch.setattr("simulator.study.LEDGER_FORMAT_VERSION", 5)

    async def set_address(peer):
        await peer.commands.submit_command(lambda _: SetAddress(peer.config.address))

    async def run_scenario(study):
        await wait_until(study, lambda: study.checker.state.is_finished, "the finish")
        await asyncio.sleep(5)
        setattr(tuning, name, limit)
        scorer, _, replaced = study.sites
        accepted_count = await send_scores_until_refusal(study, scorer)
        assert accepted_count == 4 if name == "MAX_FINISHED_SITE_COMMAND_COUNT" else accepted_count > 2
        for function in (withdraw_approvals, set_address):
            assert await send_request(study, scorer, function) is None
        replace_disk(study, replaced)
        await wait_until_voting(study, replaced)

    assert_scenario_passes(run_scenario, 3, max_rounds=1)


@pytest.mark.parametrize("format_version", [5, 6])
def test_each_site_has_its_own_budget_beyond_the_limit_and_reservations_get_half(monkeypatch, format_version):
    monkeypatch.setattr("simulator.study.LEDGER_FORMAT_VERSION", format_version)
    if format_version == 6:
        # The full log would end the paused round, which renews the budgets.
        monkeypatch.setattr(CommandLimits, "may_end_round", lambda limits, commands: False)

    async def run_scenario(study):
        tuning.MAX_ROUND_COMMAND_BYTES, tuning.CONTROL_COMMAND_BYTES = 0, 3 * 1000
        await asyncio.sleep(5)
        site, other, _ = study.sites
        reservation = Command(site.key, b"", 0, ReserveSteps(*[None] * len(ReserveSteps.__struct_fields__)))
        are_reservations_blocked = []
        while await send_request(study, site, withdraw_approvals) != REFUSAL:
            are_reservations_blocked.append(site.peer.replica.commands.limits.needs_entry(reservation))
            assert len(are_reservations_blocked) < 20
        assert are_reservations_blocked == [False] * 4 + [True] * 5
        assert await send_request(study, other, withdraw_approvals) is None

    assert_scenario_passes(run_scenario, 3, start_paused=True, max_rounds=2)
