"""Peers that wait for their trainers sleep between heartbeats, repeat no report, and still notice every failure."""

import asyncio
import collections
import math

import pytest

from benchmarks.detection_times import create_idle_schedule, measure_detection
from simulator.runner import run_simulations
from simulator.simulation import run_scenario
from swarmledger.peer.peer import Peer
from swarmledger.peer.stepper import Stepper
from swarmledger.protocol.messages import Heartbeat
from swarmledger.protocol.reports import TrainerState
from tests.simulator.scenarios import wait_until

SEED_WITH_FORCED_TICKS = 1


def run_idle_study(scenario, member_count=5, seed=0, **settings):
    schedule = create_idle_schedule(seed, member_count, **settings)
    (result,) = run_simulations([lambda: run_scenario(schedule, scenario)])
    return result


def list_followers(study):
    return [site for site in study.sites if site.peer.replica.election.leadership is None]


@pytest.mark.parametrize(("member_count", "max_group_size"), [(5, 64), (16, 4)])
def test_idle_follower_ticks_once_per_heartbeat_and_repeats_no_report(monkeypatch, member_count, max_group_size):
    # Each scrub of a model takes two more steps.
    monkeypatch.setattr("swarmledger.archive.maintenance.SCRUB_INTERVAL_RANGE_SECONDS", (300.0, 300.0))

    async def count_work(study):
        await asyncio.sleep(15)
        peer, counts = list_followers(study)[0].peer, collections.Counter()
        advance, publish_status = peer.replica.advance, peer.replica.publish_status
        send_message = peer.rpc.send_message

        def count_complete_step(now):
            counts["complete steps"] += 1
            advance(now)

        def count_step(*arguments):
            counts["steps"] += 1
            return publish_status(*arguments)

        def count_message(destinations, message):
            counts["reports" if not isinstance(message, Heartbeat) or message.status else "heartbeats"] += 1
            send_message(destinations, message)

        peer.replica.advance, peer.replica.publish_status = count_complete_step, count_step
        peer.rpc.send_message = count_message
        await asyncio.sleep(20 * peer.replica.detector.heartbeat_seconds)
        assert counts["reports"] == 0 and counts["heartbeats"] >= 20 and counts["steps"] <= 21, counts
        assert 6 <= counts["complete steps"] <= 8, counts

    result = run_idle_study(count_work, member_count, max_group_size=max_group_size)
    assert result.invariant is None, result.message


def test_lost_report_is_requested_with_the_next_heartbeat():
    async def lose_report(study):
        await asyncio.sleep(15)
        sender, receiver = (site.peer for site in list_followers(study)[:2])
        send_message, lost_messages = sender.rpc.send_message, []

        def drop_first_report(destinations, message):
            if receiver.key in destinations and getattr(message, "status", None) and not lost_messages:
                lost_messages.append(message)
            else:
                send_message(destinations, message)

        sender.rpc.send_message = drop_first_report
        await sender.trainer.end_training()
        await wait_until(study, lambda: lost_messages, "the lost report", 2)
        online = receiver.replica.detector.online
        assert online[sender.key].status.trainer_state is TrainerState.TRAINING
        await wait_until(
            study, lambda: online[sender.key].status.trainer_state is TrainerState.ENDED, "the report", 1.2
        )

    result = run_idle_study(lose_report)
    assert result.invariant is None, result.message


@pytest.mark.parametrize("has_synchronized_clocks", [True, False])
@pytest.mark.parametrize(
    ("fault", "role", "max_seconds"),
    [("kill", "member", 2.0), ("pause", "member", 2.4), ("cut", "leader", 2.4), ("stalled_link", "member", 5.3)],
)
def test_sleeping_peers_detect_a_failure_in_virtual_time(fault, role, max_seconds, has_synchronized_clocks):
    async def detect_failure(study):
        assert await measure_detection(study, fault, role, has_synchronized_clocks) <= max_seconds
        await asyncio.sleep(30)

    result = run_idle_study(detect_failure, seed=SEED_WITH_FORCED_TICKS)
    assert result.invariant is None, result.message
    assert result.counters["forced ticks"] > 50


@pytest.mark.parametrize(
    ("fault", "owner", "method_name", "result"),
    [("kill", Stepper, "request_tick", None), ("stalled_link", Peer, "_compute_deadline", math.inf)],
)
def test_forced_tick_finds_a_missed_wake_up(monkeypatch, fault, owner, method_name, result):
    monkeypatch.setattr(owner, method_name, lambda self, **options: result)

    async def detect_failure(study):
        await measure_detection(study, fault, "member", has_synchronized_clocks=False)
        await asyncio.sleep(30)

    assert run_idle_study(detect_failure, seed=SEED_WITH_FORCED_TICKS).invariant == "missed_wake_up"
