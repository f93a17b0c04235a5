"""An entry repeats its round's decisions, but no member that has them is sent them again."""

import asyncio
import random

import pytest

from simulator.network import SimulatedConnection
from swarmledger.ledger.commands.statistic_records import AddStatistic
from swarmledger.ledger.encoding import encode_value
from swarmledger.ledger.governance import SetLifecycle
from swarmledger.ledger.statistics import ArrayValues
from swarmledger.peer.statistics import submit_statistics
from swarmledger.protocol.messages import CommandBatch, Commit
from swarmledger.replica import leader
from swarmledger.replica.replica import Replica
from tests.simulator.scenarios import assert_scenario_passes, discard_messages, wait_until
from tests.simulator.test_proposal_requests import send_request
from tests.simulator.test_shared_files import apply_change


def record_frame_sizes():
    enqueue_frame, byte_counts = SimulatedConnection._enqueue_frame, []

    def enqueue_recorded_frame(connection, header, *arguments):
        byte_counts.append(len(header or b""))
        enqueue_frame(connection, header, *arguments)

    SimulatedConnection._enqueue_frame = enqueue_recorded_frame
    return byte_counts


def drop_commit_messages():
    handle_message = Replica.handle_message
    Replica.handle_message = lambda replica, source, message, now: (
        not isinstance(message, Commit) and handle_message(replica, source, message, now)
    )


def replace_leader_after_votes():
    """The first leader counts no vote for its entry, so a later one has to propose that again."""
    collect_votes, ballots = leader.Leader._collect_votes, []

    def collect_later_votes(self, value, *arguments):
        if hasattr(value, "decisions") and self.prepare.ballot in (ballots or [self.prepare.ballot]):
            ballots[:] = [self.prepare.ballot]
            return collect_votes(self, value, {}, *arguments[1:])
        return collect_votes(self, value, *arguments)

    leader.Leader._collect_votes = collect_later_votes


@pytest.mark.parametrize("inject_fault", [None, drop_commit_messages, replace_leader_after_votes])
def test_entry_is_sent_without_its_decisions(inject_fault):
    async def run_scenario(study):
        await asyncio.sleep(5)
        for site in study.sites:
            arrays = {"sums": ArrayValues("int64", list(range(4000)))}
            assert "members" in await send_request(study, site, submit_statistics, "sums", arrays, None)
        await asyncio.sleep(5)
        round_number, byte_counts = study.checker.state.round + 1, record_frame_sizes()
        if inject_fault:
            inject_fault()
        await apply_change(study, SetLifecycle("resume"))
        await wait_until(study, lambda: all(site.peer.history.state.round >= round_number for site in study.sites), "")
        assert max(byte_counts) < len(encode_value(study.checker.entries[round_number].decisions)) / 10

    assert_scenario_passes(run_scenario, 4, start_paused=True)


def test_concurrent_statistics_take_decisions_that_the_leader_can_broadcast():
    async def run_scenario(study):
        await asyncio.sleep(5)
        arrays = {"sums": ArrayValues("int64", list(range(20_000)))}
        requests = (send_request(study, site, submit_statistics, "sums", arrays, None) for site in study.sites)
        assert all("members" in response for response in await asyncio.gather(*requests))
        decisions = study.sites[0].peer.history.state.decisions
        byte_counts = [len(encode_value(decision.commands[:-1])) for decision in decisions]
        assert 0 < max(byte_counts) * len(study.sites) < 2**20

    assert_scenario_passes(run_scenario, 8, start_paused=True)


def submit_concurrent_statistics(study):
    values = random.Random(0).choices(range(2**40), k=20_000)
    arrays = {"sums": ArrayValues("int64", values)}
    return asyncio.gather(*(send_request(study, site, submit_statistics, "sums", arrays, None) for site in study.sites))


def test_concurrent_statistics_on_slow_links_reach_the_leader_once():
    async def run_scenario(study):
        await asyncio.sleep(5)
        study.is_healed, commands = True, []
        for site in study.sites:
            study.fabric.set_bandwidth(site.host, 1_000_000)
            discard_messages(site, lambda message: commands.extend(getattr(message, "commands", ())))
        assert all("members" in response for response in await submit_concurrent_statistics(study))
        assert sum(isinstance(command.operation, AddStatistic) for command in commands) < 2 * len(study.sites)

    assert_scenario_passes(run_scenario, 16, start_paused=True, round_interval_seconds=20.0)


def test_leader_requests_a_large_batch_that_it_has_not_received():
    async def run_scenario(study):
        await asyncio.sleep(5)
        restore_functions = [
            discard_messages(site, lambda message: isinstance(message, CommandBatch)) for site in study.sites
        ]
        requests = submit_concurrent_statistics(study)
        await asyncio.sleep(5)
        for restore_messages in restore_functions:
            restore_messages()
        assert all("members" in response for response in await requests)

    assert_scenario_passes(run_scenario, 4, start_paused=True)
