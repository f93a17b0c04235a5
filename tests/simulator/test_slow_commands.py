"""A request outlasts the slow instances that precede its command, but not a log that never takes it."""

import asyncio

from swarmledger import tuning
from swarmledger.protocol.messages import CommandBatch
from tests.simulator.scenarios import assert_scenario_passes, discard_messages, get_leader, wait_for_more_rounds
from tests.simulator.test_proposal_requests import list_states, open_round, propose_at_sites, set_rate

ROUND_SECONDS = 0.75 * tuning.MIN_COMMAND_TIMEOUT_SECONDS


async def start_discarded_request(study):
    """Return the request's task, and the functions that make each possible leader take its command again."""
    await open_round(study)
    await asyncio.sleep(1)
    restore_functions = [
        discard_messages(site, lambda message: isinstance(message, CommandBatch)) for site in study.sites
    ]
    site = next(site for site in study.sites if site is not get_leader(study))
    return asyncio.ensure_future(propose_at_sites(study, [site], set_rate(1))), restore_functions


def test_request_that_misses_two_slow_entries_succeeds():
    async def run_scenario(study):
        request, restore_functions = await start_discarded_request(study)
        await wait_for_more_rounds(study, 2)
        await asyncio.sleep(ROUND_SECONDS / 2)
        for restore_messages in restore_functions:
            restore_messages()
        assert list_states(await request) == ["pending"]

    assert_scenario_passes(run_scenario, 3, round_interval_seconds=ROUND_SECONDS)


def test_request_that_misses_every_entry_fails():
    async def run_scenario(study):
        request, _ = await start_discarded_request(study)
        await wait_for_more_rounds(study, 4, 5 * ROUND_SECONDS)
        assert list_states(request.result()) == ["no_quorum"]

    assert_scenario_passes(run_scenario, 3, round_interval_seconds=ROUND_SECONDS)


def test_request_outlasts_one_full_commit_per_member(monkeypatch):
    async def run_scenario(study):
        monkeypatch.setattr("swarmledger.peer.commands.compute_decision_bytes", lambda member_count: 0)
        request, _ = await start_discarded_request(study)
        await wait_for_more_rounds(study, 5, 6 * ROUND_SECONDS)
        assert not request.done()
        await wait_for_more_rounds(study, 2, 3 * ROUND_SECONDS)
        assert list_states(request.result()) == ["no_quorum"]

    assert_scenario_passes(run_scenario, 3, round_interval_seconds=ROUND_SECONDS)
