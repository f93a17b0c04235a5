"""One member on a slow link does not set the pace of the rounds, and a delay that is bounded deposes nobody."""

import asyncio
import math

import msgspec
import pytest

from swarmledger.protocol.messages import Heartbeat
from swarmledger.round.upload import Upload
from swarmledger.text import format_rate
from tests.simulator.scenarios import assert_scenario_passes, wait_for_leader, wait_for_more_rounds, wait_until
from tests.simulator.test_catch_up import stop_for_rounds
from tests.simulator.test_stalled_majority import get_warnings


def get_latest_entry(study):
    return study.checker.entries[study.checker.state.round]


async def assert_no_member_is_replaced(study, round_count):
    last_round, ballot_count = (
        study.checker.state.round + round_count,
        study.checker.counters["ballots after the first"],
    )

    def is_finished():
        assert not any(site.peer.replica.detector.suspected_keys for site in study.sites)
        return study.checker.state.round >= last_round

    await wait_until(study, is_finished, f"round {last_round}", timeout_seconds=600)
    assert study.checker.counters["ballots after the first"] == ballot_count


@pytest.mark.parametrize(
    ("bytes_per_second", "max_group_size"),
    [
        (1000, 64),
        (3000, 6),
        *(pytest.param(*case, marks=pytest.mark.slow) for case in [(100, 6), (1000, 6), (3000, 64)]),
    ],
)
def test_leader_on_a_saturated_link_is_replaced_and_rejoins(bytes_per_second, max_group_size):
    async def run_scenario(study):
        leader, *others = study.sites
        await wait_for_more_rounds(study, 1)
        await wait_for_leader(study, leader)
        study.fabric.set_bandwidth(leader.host, bytes_per_second)
        await wait_for_more_rounds(study, 1, timeout_seconds=45)
        await wait_for_more_rounds(study, 10)
        assert len(get_latest_entry(study).updates) >= len(others) - 2
        study.fabric.set_bandwidth(leader.host, math.inf)
        await wait_until(study, lambda: not get_latest_entry(study).excluded, "a round with every update")

    assert_scenario_passes(
        run_scenario, 9, parameter_count=12_000, round_interval_seconds=1.0, max_group_size=max_group_size
    )


def test_member_with_a_slow_monotonic_clock_is_not_late():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        rpc = study.sites[0].peer.rpc
        send_message, started_at = rpc.send_message, study.loop.now

        def send_with_slow_clock(destinations, message):
            if isinstance(message, Heartbeat):
                message = msgspec.structs.replace(message, sent_at=(started_at + message.sent_at) / 2)
            send_message(destinations, message)

        rpc.send_message = send_with_slow_clock
        await assert_no_member_is_replaced(study, round_count=20)

    assert_scenario_passes(run_scenario, 3)


def test_late_member_stays_online_if_the_quorum_needs_it():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        for site in study.sites[3:]:
            site.stop_process(loses_power=False)
        await wait_for_more_rounds(study, 2)
        # The delay of the site's frames grows slowly enough for its links to stay live.
        draw_delay, host, started_at = study.fabric.draw_delay, study.sites[0].host, study.loop.now
        study.fabric.draw_delay = lambda source, destination: (
            draw_delay(source, destination) + (source is host) * min((study.loop.now - started_at) / 2, 40)
        )
        peer = study.sites[1].peer

        def is_very_late():
            assert peer.replica.quorum.has_quorum
            observation = peer.replica.detector.observations[host.key]
            return study.loop.now - observation.heartbeat.sent_at > 3.5 * peer.replica.detector.timeout_seconds

        await wait_until(study, is_very_late, "a delay of 3.5 failure timeouts", timeout_seconds=200)

    assert_scenario_passes(run_scenario, 5)


def test_slow_owner_in_a_group_of_two_is_excluded():
    async def run_scenario(study):
        slow_site = study.sites[2]
        await wait_for_more_rounds(study, 1)
        study.fabric.set_bandwidth(slow_site.host, 10_000)
        study.stragglers.append(slow_site)
        await wait_for_more_rounds(study, 6, timeout_seconds=30)
        assert study.checker.counters["owner exclusions"] > 0

    assert_scenario_passes(run_scenario, 3, parameter_count=40_000, max_group_size=2, close_early=True)


@pytest.mark.parametrize("is_straggler", [False, True])
def test_group_whose_only_member_is_slow_is_left_out(is_straggler):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        members = study.checker.state.members
        (slow_site,) = (
            site for site in study.sites if members.get_group(members.get_group_index(site.key)) == (site.key,)
        )
        study.fabric.set_bandwidth(slow_site.host, 10_000)
        if is_straggler:
            study.stragglers.append(slow_site)
        # With that group, a round takes 30 s.
        await wait_for_more_rounds(study, 1, timeout_seconds=20)
        await wait_for_more_rounds(study, 5, timeout_seconds=40)

    assert_scenario_passes(run_scenario, 3, parameter_count=40_000, max_group_size=2, close_early=True)


def test_update_of_a_silent_owner_is_dropped_once_its_chunks_have_moved():
    """Its last heartbeat says that the upload is complete, which was true only for the previous owners."""

    def find_delivered_follower(study):
        if any(site.peer.data.session.own_update.header is None for site in study.sites):
            for site in study.sites:
                peer, directive = site.peer, site.peer.replica.election.directive
                if directive and not peer.replica.election.led_ballot:
                    (leader,) = (other.peer for other in study.sites if other.key == directive.prepare.ballot.proposer)
                    seen = leader.replica.detector.online[site.key]
                    if seen.status.update and not seen.progress.upload_remaining_fraction:
                        return site
        return None

    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        await wait_until(study, lambda: find_delivered_follower(study), "a complete upload before the seal")
        silent_host = find_delivered_follower(study).host
        paths = [pair for site in study.sites for pair in ((site.host, silent_host), (silent_host, site.host))]
        study.fabric.block_paths(paths)
        # The leader's last resort, after four failure timeouts without progress, would take longer.
        await wait_for_more_rounds(study, 1, timeout_seconds=15)

    assert_scenario_passes(run_scenario, 5, parameter_count=40_000, close_early=True)


@pytest.mark.parametrize("is_secure", [False, True], ids=["plain", "secure"])
def test_upload_that_queues_for_longer_than_a_call_waits_sends_each_chunk_once(is_secure):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1, timeout_seconds=1000)
        site = study.sites[-1]
        await wait_until(study, lambda: site.peer.history.state.round == study.checker.state.round, "the commit")
        link_lock = asyncio.Lock()
        sent_indices = []

        async def acquire_slowly(rank, byte_count):
            """The link sends one reply per failure timeout, in the order of the requests."""
            await link_lock.acquire()
            study.loop.call_later(site.peer.replica.detector.timeout_seconds, link_lock.release)

        def record_chunks(upload, indices, *arguments):
            sent_indices.extend(indices if study.get_current_site() is site else [])
            record_sent_chunks(upload, indices, *arguments)

        record_sent_chunks = Upload.record_sent_chunks
        Upload.record_sent_chunks = record_chunks
        site.peer.data._services.pacer.acquire_send_budget = acquire_slowly
        own_update = site.peer.data.session.own_update
        await wait_until(study, lambda: own_update.header, "the update", timeout_seconds=1000)
        await asyncio.sleep(20 * site.peer.replica.detector.timeout_seconds)
        assert len(sent_indices) == len(set(sent_indices)) > 0

    settings = {"round_interval_seconds": 600.0, "secure_aggregation": is_secure}
    assert_scenario_passes(run_scenario, 8, parameter_count=12_000, **settings)


def test_slow_catch_up_warns_with_the_rate_of_a_whole_model():
    """The rate that the rounds of `int2` need is far too low for a catch-up."""

    async def run_scenario(study):
        site = await stop_for_rounds(study, 4, is_wiped=True)
        required_rate = study.sites[0].peer.store.files.layout.file_size / 4.0
        study.fabric.set_bandwidth(site.host, required_rate / 12)
        study.start_site(site)
        await asyncio.sleep(8)
        other = next(other for other in study.sites if other is not site)
        for observer, code in (site, "slow_link"), (other, "slow_link"), (other, "excluded"):
            assert f"needs more than {format_rate(required_rate)}" in get_warnings(observer)[code]
        study.fabric.set_bandwidth(site.host, math.inf)

    assert_scenario_passes(run_scenario, 4, parameter_count=200_000, compression="int2")
