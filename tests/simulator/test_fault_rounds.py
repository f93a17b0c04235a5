"""A failed leader or owner delays a commit by less than the failure timeout, which is 5 s here. Times are virtual."""

import asyncio

import pytest
from msgspec.structs import replace

from swarmledger.ledger.entry import ExclusionReason
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    isolate_site,
    wait_for_full_round,
    wait_for_leader,
    wait_for_more_rounds,
    wait_for_next_leader,
    wait_for_phase,
    wait_until,
    withhold_merged_chunks,
)

MAX_ADDED_SECONDS = 4


def inject_fault(study, site, kind):
    if kind == "kill":
        site.stop_process(loses_power=False)
    elif kind == "pause":
        site.process.is_paused = True
    else:
        isolate_site(study, site)


@pytest.mark.parametrize("max_group_size", [64, 6], ids=["one_group", "four_groups"])
@pytest.mark.parametrize(("role", "phase"), [("leader", "sealed"), ("leader", "proposed"), ("owner", "sealed")])
@pytest.mark.parametrize("kind", ["kill", "pause", "cut"])
def test_fault_adds_less_than_four_seconds(kind, role, phase, max_group_size):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        leader = await wait_for_phase(study, phase)
        inject_fault(study, leader if role == "leader" else study.sites[study.sites.index(leader) - 1], kind)
        await wait_for_more_rounds(study, 1, timeout_seconds=MAX_ADDED_SECONDS)
        assert len(get_latest_entry(study).updates) >= len(study.sites) - 1

    assert_scenario_passes(run_scenario, 9, parameter_count=12_000, max_group_size=max_group_size)


def test_repeated_pause_of_an_owner_is_found_as_soon_as_its_first():
    async def run_scenario(study):
        owner = study.sites[0]
        for _ in range(3):
            await wait_for_full_round(study)
            await wait_for_phase(study, "sealed")
            inject_fault(study, owner, "pause")
            await wait_for_more_rounds(study, 1, timeout_seconds=2.6)
            await asyncio.sleep(1)
            study.loop.resume_process(owner.process)

    settings = {"merge": "clipped_mean", "clip_distance": 1e6, "close_early": True}
    assert_scenario_passes(run_scenario, 9, parameter_count=12_000, **settings)


@pytest.mark.parametrize(
    ("role", "kind", "member_count", "compression"),
    [
        ("owner", "pause", 16, "lossless"),
        ("leader", "kill", 16, "int8"),
        pytest.param("owner", "kill", 64, "int2", marks=pytest.mark.slow),
    ],
    ids=["owner", "leader", "four_groups"],
)
def test_owner_that_fails_after_its_upload_keeps_its_update_and_the_merge(role, kind, member_count, compression):
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        victim = leader if role == "leader" else study.sites[study.sites.index(leader) - 1]
        withhold_merged_chunks(victim)
        assert await wait_for_phase(study, "sealed") is leader
        await asyncio.sleep(0.3)
        assert not any(site.peer.data.session.gather.merge_result for site in study.sites if site is not victim)
        inject_fault(study, victim, kind)
        await wait_for_more_rounds(study, 1, timeout_seconds=MAX_ADDED_SECONDS)
        assert len(get_latest_entry(study).updates) == member_count

    settings = {"compression": compression, "max_group_size": 32, "round_interval_seconds": 4.0}
    assert_scenario_passes(run_scenario, member_count, parameter_count=12_000, **settings)


@pytest.mark.parametrize(("role", "kind"), [("leader", "kill"), ("leader", "cut"), ("owner", "kill")])
def test_site_that_fails_between_the_prediction_and_the_seal_keeps_its_update_and_the_merge(role, kind):
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        victim = leader if role == "leader" else study.sites[study.sites.index(leader) - 1]
        withhold_merged_chunks(victim)
        await asyncio.sleep(0.1)
        witness = study.sites[study.sites.index(leader) - 2].peer.data.session
        await wait_until(study, lambda: witness.gather.is_running, "the predicted merge")
        await asyncio.sleep(1.5)
        merge = witness._reducer.merge
        assert leader.peer.replica.election.directive.predicted_updates
        inject_fault(study, victim, kind)
        await wait_for_more_rounds(study, 1, timeout_seconds=12)
        assert len(get_latest_entry(study).updates) == 16 and witness._reducer.merge is merge

    assert_scenario_passes(run_scenario, 16, parameter_count=12_000, compression="int8", round_interval_seconds=12.0)


@pytest.mark.parametrize("role", ["leader", "owner"])
def test_killed_member_delays_a_round_by_less_than_half_a_second(role):
    async def run_scenario(study):
        await wait_for_full_round(study)
        leader = await wait_for_next_leader(study)
        victim = leader if role == "leader" else study.sites[study.sites.index(leader) - 1]
        withhold_merged_chunks(victim)
        await wait_for_phase(study, "sealed")
        inject_fault(study, victim, "kill")
        await wait_for_more_rounds(study, 1, timeout_seconds=0.5)

    assert_scenario_passes(run_scenario, 9, parameter_count=12_000)


@pytest.mark.parametrize("key_rank", [1, 8], ids=["one_member_dials_at_once", "all_members_dial_at_once"])
def test_member_that_refuses_connections_gets_no_time_to_reconnect(key_rank):
    """Only the members with a lower key dial without a delay. The others follow their reports."""

    async def run_scenario(study):
        await wait_for_full_round(study)
        await wait_for_phase(study, "sealed")
        others = sorted(study.sites, key=lambda site: site.key)
        victim = others.pop(key_rank)
        withhold_merged_chunks(victim)
        inject_fault(study, victim, "kill")
        await asyncio.sleep(0.2)
        assert not any(victim.key in site.peer.replica.detector.online for site in others)

    assert_scenario_passes(run_scenario, 9, parameter_count=12_000)


def test_member_whose_links_are_reset_keeps_its_update_and_its_chunks():
    async def run_scenario(study):
        for site in study.sites:
            await wait_for_full_round(study)
            await wait_for_phase(study, "sealed")
            for connection in [connection for connection in study.fabric.connections if connection.host is site.host]:
                connection.close()
            await wait_for_more_rounds(study, 1)
        counters = study.checker.counters
        assert (counters["ballots after the first"], counters["reseals"], counters["owner exclusions"]) == (0, 0, 0)

    assert_scenario_passes(run_scenario, 5, parameter_count=12_000)


def test_sites_upload_again_only_the_chunks_that_a_failed_owner_had_not_served(monkeypatch):
    async def run_scenario(study):
        await wait_for_full_round(study)
        await wait_for_phase(study, "committed")
        victim = next(site for site in study.sites if site.key != study.checker.state.next_leader)
        data, served_indices, withheld_indices, uploaded_indices = victim.peer.data, set(), set(), set()
        serve_chunks = data._serve_model_chunks

        async def serve_first_half(source, request):
            is_withheld = request.indices[-1] >= victim.peer.layout.chunk_count // 2
            (withheld_indices if is_withheld else served_indices).update(request.indices)
            await asyncio.sleep(3600 * is_withheld)
            return await serve_chunks(source, request)

        data._serve_model_chunks = serve_first_half
        await wait_for_phase(study, "sealed")
        await asyncio.sleep(0.3)
        inject_fault(study, victim, "kill")
        for site in study.sites:
            if site is not victim:
                record_update_requests(site, uploaded_indices)
        await wait_for_more_rounds(study, 1, timeout_seconds=MAX_ADDED_SECONDS)
        assert served_indices and withheld_indices and uploaded_indices == withheld_indices

    # Each request then has one chunk.
    monkeypatch.setattr("swarmledger.transfer.scheduler.get_max_request_chunks", lambda layout: 1)
    assert_scenario_passes(run_scenario, 16, parameter_count=12_000)


def record_update_requests(site, indices):
    session = site.peer.data.session
    serve_chunks = session.serve_chunks

    def record_request(recipient, request, timeout_seconds):
        indices.update(request.indices)
        return serve_chunks(recipient, request, timeout_seconds)

    session.serve_chunks = record_request


@pytest.mark.parametrize("merge", ["mean", "clipped_mean"], ids=["merge_before_the_seal", "merge_after_the_seal"])
def test_successor_keeps_a_merge_that_the_members_have_finished(merge):
    async def run_scenario(study):
        leader, *others = study.sites
        await wait_for_more_rounds(study, 2)
        await wait_for_leader(study, leader)
        # The leader's chunks and directives go out, but it hears of no result.
        detector = leader.peer.replica.detector
        record_heartbeat = detector.record_heartbeat
        detector.record_heartbeat = lambda key, heartbeat, status, progress, now: record_heartbeat(
            key, heartbeat, replace(status, merge_result=None), progress, now
        )
        assert await wait_for_phase(study, "sealed") is leader
        number = study.checker.state.round + 1
        await asyncio.sleep(1.5)
        (result,) = {site.peer.data.session.gather.merge_result for site in others}
        assert result is not None and leader.peer.replica.election.directive.entry is None
        leader.stop_process(loses_power=True)
        await wait_for_more_rounds(study, 1, timeout_seconds=MAX_ADDED_SECONDS)
        entry = study.checker.entries[number]
        assert (entry.leader != leader.key, entry.excluded, entry.model_hash) == (True, (), result.model.model_hash)

    assert_scenario_passes(run_scenario, 5, parameter_count=12_000, merge=merge, clip_distance=1e6)


def test_pause_of_one_heartbeat_interval_changes_nothing():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        for site in study.sites:
            await wait_for_phase(study, "sealed")
            site.process.is_paused = True
            await asyncio.sleep(0.95)
            study.loop.resume_process(site.process)
            await wait_for_more_rounds(study, 1)
        counters = study.checker.counters
        assert (counters["ballots after the first"], counters["reseals"], counters["owner exclusions"]) == (0, 0, 0)

    assert_scenario_passes(run_scenario, 5, parameter_count=12_000)


@pytest.mark.parametrize(
    ("member_count", "max_group_size", "parameter_count"),
    [(3, 64, 200), (3, 2, 500), (4, 2, 500), pytest.param(8, 6, 1200, marks=pytest.mark.slow)],
    ids=["one_chunk", "only_relay", "two_groups", "four_groups"],
)
@pytest.mark.parametrize("slow_index", [0, 1, 2])
def test_rounds_go_on_beside_a_member_on_a_one_kilobyte_link(slow_index, member_count, max_group_size, parameter_count):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        study.fabric.set_bandwidth(study.sites[slow_index].host, 1000)
        await wait_for_more_rounds(study, 3, timeout_seconds=84)
        await wait_for_more_rounds(study, 10, timeout_seconds=80)

    assert_scenario_passes(run_scenario, member_count, parameter_count=parameter_count, max_group_size=max_group_size)


@pytest.mark.parametrize(("member_count", "slow_index"), [(3, 0), (3, 1), (3, 2), (4, 1)])
@pytest.mark.parametrize("is_leader", [False, True], ids=["follower", "leader"])
def test_slow_end_of_a_transfer_is_found_in_a_group_of_two(member_count, slow_index, is_leader):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        await wait_for_leader(study, study.sites[slow_index if is_leader else slow_index - 1])
        study.fabric.set_bandwidth(study.sites[slow_index].host, 1000)
        # The slow link would need 160 s for one model.
        await wait_for_more_rounds(study, 1, timeout_seconds=45)
        reasons = dict(get_latest_entry(study).excluded)
        assert reasons.pop(slow_index, None) is not None
        # A slow leader may hear of a timely update only after its seal.
        assert list(reasons.values()) in ([], [ExclusionReason.DEADLINE_MISSED] * is_leader)
        await wait_for_more_rounds(study, 5, timeout_seconds=40)

    assert_scenario_passes(run_scenario, member_count, parameter_count=40_000, max_group_size=2)
