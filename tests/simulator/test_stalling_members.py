"""A member that is online, but hashes wrongly, leads idly or exchanges no chunks, holds no round."""

import asyncio
import contextlib
import math

import pytest

from simulator.stalling_faults import inject_stalling_fault
from simulator.trainer import Trainer
from swarmledger import tuning
from swarmledger.api.warnings import find_warnings
from swarmledger.archive.catch_up import CatchUp
from swarmledger.ledger.entry import ExclusionReason
from swarmledger.ledger.governance import SetLifecycle
from swarmledger.peer.view import create_view
from swarmledger.round.gather import Gather
from swarmledger.transport.rpc import BulkReply
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_next_leader,
    wait_for_phase,
    wait_until,
    withhold_merged_chunks,
)
from tests.simulator.test_model_copies import replace_disk
from tests.simulator.test_proposal_requests import propose_at_sites

EARLY_SETTINGS = {"close_early": True, "round_interval_seconds": 30.0, "parameter_count": 12_000}
TOPOLOGIES = [
    pytest.param(5, {}, id="plain"),
    pytest.param(5, {"secure_aggregation": True}, id="secure", marks=pytest.mark.slow),
    pytest.param(12, {"max_group_size": 8}, id="groups", marks=pytest.mark.slow),
]


def list_subjects(site, code):
    return [name for alert in find_warnings(create_view(site.peer)) if alert.code == code for name in alert.subjects]


async def measure_longest_round(study, round_count):
    durations = []
    for _ in range(round_count):
        started_at = study.loop.now
        await wait_for_more_rounds(study, 1, 200)
        durations.append(study.loop.now - started_at)
    return max(durations)


@pytest.mark.parametrize(("member_count", "settings"), TOPOLOGIES)
def test_wrong_hashes_delay_no_round_and_their_member_recovers(member_count, settings):
    async def run_scenario(study):
        site = await wait_for_next_leader(study)
        site.hardware.job_seconds = 1e-5
        with inject_stalling_fault("wrong_hash", site):
            assert await measure_longest_round(study, 3) < 6
        await wait_for_full_round(study)

    assert_scenario_passes(run_scenario, member_count, **settings)


def test_only_member_commits_no_wrong_hash():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        with inject_stalling_fault("wrong_hash", study.sites[0]):
            await asyncio.sleep(6)
            assert study.checker.state.round == 1
        await wait_for_full_round(study, 2)

    assert_scenario_passes(run_scenario, 1)


@pytest.mark.parametrize("member_count", [2, 3])
def test_two_voters_settle_a_disputed_hash(member_count):
    async def run_scenario(study):
        for site in study.sites[2:]:
            site.stop_process(loses_power=False)
        await wait_for_more_rounds(study, 2)
        await asyncio.sleep(0.2)
        site, gather = study.sites[0], study.sites[0].peer.data.session.gather
        assert gather.merge_result is None
        with inject_stalling_fault("wrong_hash", site):
            while gather.merge_result is None:
                await asyncio.sleep(0.0001)
        await wait_for_more_rounds(study, 1, timeout_seconds=5)
        assert len(get_latest_entry(study).updates) == 2

    assert_scenario_passes(run_scenario, member_count)


@pytest.mark.parametrize("is_timer_broken", [False, True])
@pytest.mark.parametrize(("member_count", "settings"), TOPOLOGIES)
def test_idle_leader_is_deposed_and_skips_its_next_turn(member_count, settings, is_timer_broken):
    async def run_scenario(study):
        leader = await wait_for_next_leader(study)
        others = [site for site in study.sites if site is not leader]
        if is_timer_broken:
            leader.peer.replica.election.overdue.review_ballot = lambda *arguments: False
        with inject_stalling_fault("idle_leader", leader):
            await wait_for_more_rounds(study, 1, timeout_seconds=40)
            assert len(get_latest_entry(study).updates) == member_count
            assert all(list_subjects(site, "round_overdue") == [leader.name] for site in others)
            assert await measure_longest_round(study, member_count + 1) < 6
        leader.stop_process(loses_power=False)
        study.start_site(leader)
        await wait_for_full_round(study)
        assert not list_subjects(others[0], "round_overdue")

    assert_scenario_passes(run_scenario, member_count, **settings)


def test_leader_that_seals_no_list_is_deposed():
    async def run_scenario(study):
        leader = await wait_for_next_leader(study)
        await asyncio.sleep(0.1)
        leader.peer.replica.election.leadership.advance_ballot = lambda *arguments: None
        await wait_for_more_rounds(study, 1, timeout_seconds=45)
        assert get_latest_entry(study).leader != leader.key

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize(("member_count", "settings"), TOPOLOGIES)
def test_leader_of_a_long_collection_stays(member_count, settings):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1, 150)
        leader_key = study.checker.state.next_leader
        await wait_for_more_rounds(study, 1, 150)
        assert get_latest_entry(study).leader == leader_key
        assert not any(list_subjects(site, "round_overdue") for site in study.sites)

    assert_scenario_passes(run_scenario, member_count, round_interval_seconds=100.0, **settings)


@pytest.mark.parametrize("action", ["pause", "finish"])
def test_leader_of_a_paused_or_finished_study_stays(action):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        await propose_at_sites(study, study.sites, SetLifecycle(action))
        await wait_until(study, lambda: not study.checker.state.is_training, action)
        await asyncio.sleep(10)
        ballot = study.sites[0].peer.replica.election.directive.prepare.ballot
        await asyncio.sleep(150)
        assert study.sites[0].peer.replica.election.directive.prepare.ballot == ballot
        assert not any(list_subjects(site, "round_overdue") for site in study.sites)

    assert_scenario_passes(run_scenario, 3)


def test_leader_of_a_round_without_updates_stays():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        for site in study.sites:
            site.trainer_task.cancel()
        await asyncio.sleep(10)
        ballot = study.sites[0].peer.replica.election.directive.prepare.ballot
        await asyncio.sleep(150)
        assert study.sites[0].peer.replica.election.directive.prepare.ballot == ballot
        assert not any(list_subjects(site, "round_overdue") for site in study.sites)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.slow
@pytest.mark.parametrize("is_secure", [False, True])
def test_leader_of_a_long_transfer_stays(is_secure):
    """The transfers take several times the time after which a round without progress is overdue."""

    async def run_scenario(study):
        leader = await wait_for_next_leader(study)
        for site in study.sites:
            study.fabric.set_bandwidth(site.host, 15_000)
        assert await measure_longest_round(study, 1) > 100
        assert get_latest_entry(study).leader == leader.key and not get_latest_entry(study).excluded
        for site in study.sites:
            study.fabric.set_bandwidth(site.host, math.inf)
            assert not list_subjects(site, "round_overdue") + list_subjects(site, "link_degraded")

    assert_scenario_passes(run_scenario, 3, parameter_count=1_000_000, secure_aggregation=is_secure)


async def assert_site_is_bypassed(study, site, baseline_seconds):
    await wait_for_more_rounds(study, 1, 100)
    assert await measure_longest_round(study, 12) < baseline_seconds + 1
    assert dict(get_latest_entry(study).excluded).keys() == {study.sites.index(site)}


@pytest.mark.parametrize("kind", ["non_serving", "withholding"])
@pytest.mark.parametrize(("member_count", "settings"), TOPOLOGIES)
def test_member_that_serves_nothing_delays_one_round(member_count, settings, kind):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        site, baseline_seconds = study.sites[4], await measure_longest_round(study, 2)
        with inject_stalling_fault(kind, site):
            await assert_site_is_bypassed(study, site, baseline_seconds)
            assert get_latest_entry(study).excluded == ((4, ExclusionReason.UPLOAD_TOO_SLOW),)
            assert list_subjects(study.sites[0], "link_degraded")[0] == site.name
        await wait_for_full_round(study, 80)
        await wait_until(study, lambda: not list_subjects(study.sites[0], "link_degraded"), "no warning", 80)

    assert_scenario_passes(run_scenario, member_count, **EARLY_SETTINGS, **settings)


@pytest.mark.parametrize("pause_seconds", [1.5, 6])
def test_owner_that_pauses_and_returns_with_an_empty_disk_is_not_withholding(pause_seconds):
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        site, *others = [site for site in study.sites if site is not leader]
        withhold_merged_chunks(site)
        await wait_for_phase(study, "sealed")
        site.process.is_paused = True
        await asyncio.sleep(pause_seconds)
        # The new process answers the probes, but gets no model, so it has no chunk to send and no owner weight.
        update_download, obtain_model = CatchUp.update_download, Gather.obtain_model
        CatchUp.update_download = lambda *items: study.get_current_site() is site or update_download(*items)
        Gather.obtain_model = lambda *items, **options: (
            study.get_current_site() is site or obtain_model(*items, **options)
        )
        replace_disk(study, site)
        for _ in range(3):
            await wait_for_more_rounds(study, 1)
            assert not any(other.peer.create_status().non_serving_members for other in others)

    assert_scenario_passes(run_scenario, 5, **EARLY_SETTINGS)


@pytest.mark.parametrize("is_merged", [True, False], ids=["merged", "straggler"])
def test_members_without_a_weight_are_not_blamed_by_a_receiver_that_got_none_of_their_chunks(is_merged):
    async def run_scenario(study):
        receiver, slow_sites = study.sites[0], study.sites[-2:]
        await wait_for_more_rounds(study, 1)
        for site in study.sites:
            site.peer.data.bandwidth.record_probe(1e6 if site in slow_sites else 1e8)
        await wait_for_full_round(study)
        await wait_for_phase(study, "committed")
        for site in () if is_merged else slow_sites:
            site.trainer_task.cancel()
        await asyncio.sleep(0.1)
        assert study.checker.state.owner_weights[-2:] == bytes(2)
        health = receiver.peer.data.health
        # The receiver's own pause has the same effect: its requests wait, and its probes then pass at once.
        for site in slow_sites:
            study.loop.start_task(receiver.process, health.track_request(site.key, asyncio.Future()))
        handle_commit = health.handle_commit

        def commit_without_deliveries(*arguments):
            assert {site.key for site in slow_sites} <= health._probed_processes.keys()
            health._delivering_keys.clear()
            health.handle_commit = handle_commit
            handle_commit(*arguments)

        health.handle_commit = commit_without_deliveries
        await wait_for_more_rounds(study, 1)
        await asyncio.sleep(0.1)
        assert health.handle_commit == handle_commit and not receiver.peer.create_status().non_serving_members

    assert_scenario_passes(run_scenario, 6, parameter_count=12_000, round_interval_seconds=12.0)


def test_round_that_needs_a_formerly_withholding_member_awaits_it_again():
    async def run_scenario(study):
        await wait_for_full_round(study)
        tuning.MIN_WITHHOLDING_ROUND_COUNT, site = 4, study.sites[1]
        with inject_stalling_fault("withholding", site):
            await wait_until(study, lambda: study.sites[0].peer.create_status().non_serving_members, "the report")
            await wait_for_more_rounds(study, 1)
            for other in study.sites[2:4]:
                other.trainer_task.cancel()
        await wait_for_more_rounds(study, 2)
        assert site.key in {update.signer for update in get_latest_entry(study).updates}

    assert_scenario_passes(run_scenario, 5, parameter_count=12_000, min_updates=3, max_group_size=3)


@pytest.mark.parametrize(
    ("has_outlier", "withholding_index", "settings"),
    [
        (False, 1, {}),
        *((True, index, {}) for index in (0, 1, 3, 4)),
        (True, 1, {"close_early": True}),
        (True, 1, {"compression": "int4"}),
        (True, 1, {"secure_aggregation": True}),
    ],
)
def test_withholding_member_holds_no_round_that_lacks_another_update(
    monkeypatch, has_outlier, withholding_index, settings
):
    async def run_scenario(study):
        await wait_for_full_round(study)
        last_round, train_update = study.checker.state.round, Trainer._train_update

        def diverge_once(trainer, base_round, *arguments):
            tensors, sample_count = train_update(trainer, base_round, *arguments)
            is_outlier = has_outlier and base_round == last_round and study.get_current_site() is study.sites[2]
            return tensors | {"weights": tensors["weights"] + 1e6 * is_outlier}, sample_count

        monkeypatch.setattr(Trainer, "_train_update", diverge_once)
        with inject_stalling_fault("withholding", study.sites[withholding_index]):
            await wait_for_more_rounds(study, 1, 30)
            await wait_for_more_rounds(study, 1, 170)
        assert len(get_latest_entry(study).updates) == 4

    assert_scenario_passes(run_scenario, 5, parameter_count=12_000, min_updates=4, **settings)


def test_withholding_member_without_a_trainer_delays_rounds_at_doubling_distances():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        (site := study.sites[4]).trainer_task.cancel()
        await wait_for_more_rounds(study, 2, 100)
        tuning.MIN_WITHHOLDING_ROUND_COUNT = 4
        with inject_stalling_fault("withholding", site):
            await wait_for_more_rounds(study, 16, 600)
        times = study.sites[0].peer.replica.clock.recent_rounds
        assert [item.round for item in times if item.commit_seconds > 1] == [4, 9, 18]

    assert_scenario_passes(run_scenario, 5, parameter_count=12_000)


@pytest.mark.slow
@pytest.mark.parametrize("directions", [(1,), (-1,), (1, -1)], ids=["outgoing", "incoming", "both"])
@pytest.mark.parametrize("path_count", [1, 4])
def test_black_hole_delays_one_round(path_count, directions):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        site, *others = study.sites
        paths = [(site.host, other.host)[::step] for other in others[:path_count] for step in directions]
        study.fabric.add_black_holes(paths)
        await wait_for_more_rounds(study, 1, 100)
        first_round = study.checker.state.round + 1
        await wait_for_more_rounds(study, 8, 400)
        times = [item for item in others[0].peer.replica.clock.recent_rounds if item.round >= first_round]
        assert max(item.commit_seconds for item in times) < 1
        for round_number in range(first_round, first_round + 8):
            assert len(study.checker.entries[round_number].updates) == (4 if path_count == len(others) else 5)
        assert site.name in list_subjects(others[0], "link_degraded")
        study.fabric.remove_black_holes(paths)
        await wait_for_full_round(study, 150)
        await wait_until(study, lambda: not list_subjects(others[0], "link_degraded"), "no warning", 80)

    assert_scenario_passes(run_scenario, 5, round_interval_seconds=30.0, parameter_count=12_000)


def test_source_that_loads_its_chunks_slowly_has_no_degraded_links():
    async def run_scenario(study):
        await wait_for_full_round(study)
        source, is_slow, delayed_count = study.sites[0], True, 0
        delegate = source.peer.data.client._rpc._delegate
        handle_request = delegate.handle_request

        async def handle_slowly(key, body):
            reply = await handle_request(key, body)

            async def produce_slowly():
                nonlocal delayed_count
                header, payload = await reply.produce()
                if is_slow and len(payload) != tuning.PROBE_CHUNK_BYTES:
                    delayed_count += 1
                    await asyncio.sleep(10)
                return header, payload

            return BulkReply(produce_slowly) if isinstance(reply, BulkReply) else reply

        delegate.handle_request = handle_slowly
        await wait_until(study, lambda: delayed_count, "a delayed reply")
        for _ in range(100):
            await asyncio.sleep(0.1)
            assert not any(list_subjects(site, "link_degraded") for site in study.sites)
        is_slow = False
        await wait_for_full_round(study)

    assert_scenario_passes(run_scenario, 5, **EARLY_SETTINGS)


def test_owners_that_find_three_sources_withholding_stay_in_the_rounds():
    async def run_scenario(study):
        await wait_for_full_round(study)
        with contextlib.ExitStack() as stack:
            for site in study.sites[4:]:
                stack.enter_context(inject_stalling_fault("withholding", site))
            for site in study.sites[2:]:
                site.peer.data.health.handle_commit = lambda *arguments: None
            for _ in range(4):
                await wait_for_more_rounds(study, 1, 200)
                assert dict(get_latest_entry(study).excluded).keys() == {4, 5, 6}
            assert set(study.sites[0].peer.create_status().non_serving_members) == {4, 5, 6}

    assert_scenario_passes(run_scenario, 7, **EARLY_SETTINGS)
