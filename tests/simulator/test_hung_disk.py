"""A member whose disk hangs delays a commit by at most one failure timeout more than its crash. Times are virtual."""

import asyncio

import pytest

from simulator.operators import apply_change
from simulator.runtime import SimulatedRuntime
from swarmledger.ledger.governance import AddMember, RemoveMember, SetLifecycle
from swarmledger.storage import scratch
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_for_phase,
    wait_until,
)
from tests.simulator.test_fault_rounds import MAX_ADDED_SECONDS
from tests.simulator.test_proposal_requests import propose_at_sites, start_joiner

INTERVAL_SECONDS = 4
TIMEOUT_SECONDS = 5


@pytest.mark.parametrize("max_group_size", [64, pytest.param(8, marks=pytest.mark.slow)], ids=["one_group", "groups"])
@pytest.mark.parametrize("phase", ["committed", "promised", "sealed"])
@pytest.mark.parametrize("role", ["leader", "member"])
@pytest.mark.parametrize("is_secure", [False, True], ids=["plain", "secure"])
def test_hung_disk_costs_about_as_much_as_a_crash(is_secure, role, phase, max_group_size):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        await wait_for_phase(study, phase)
        leader_index = [site.key for site in study.sites].index(study.checker.state.next_leader)
        site = study.sites[leader_index if role == "leader" else leader_index - 1]
        site.hardware.is_disk_hung = True
        remaining_seconds = 0 if phase == "sealed" else INTERVAL_SECONDS
        await wait_for_more_rounds(study, 1, timeout_seconds=remaining_seconds + TIMEOUT_SECONDS + MAX_ADDED_SECONDS)
        # The two other members of a group of three are too few for a masked sum.
        max_excluded_count = 3 if is_secure and study.checker.state.members.group_count > 1 else 1
        assert len(get_latest_entry(study).excluded) <= max_excluded_count
        # The member stays hung, and the next rounds run at their normal pace.
        await wait_for_more_rounds(study, 3, timeout_seconds=3 * (INTERVAL_SECONDS + 1) + TIMEOUT_SECONDS)
        site.hardware.is_disk_hung = False
        await wait_for_full_round(study)

    settings = {"secure_aggregation": is_secure, "max_group_size": max_group_size}
    assert_scenario_passes(run_scenario, 5 if max_group_size == 64 else 12, parameter_count=4000, **settings)


@pytest.mark.parametrize("offset", [1, 2, 3, 4])
def test_paused_study_with_several_groups_resumes_while_two_disks_hang(offset):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        study.is_healed = True
        await apply_change(study, SetLifecycle("pause"))
        await asyncio.sleep(2 * TIMEOUT_SECONDS)
        leader_index = [site.key for site in study.sites].index(study.checker.state.next_leader)
        for site in (study.sites[leader_index], study.sites[leader_index - offset]):
            site.hardware.is_disk_hung = True
        change = asyncio.ensure_future(apply_change(study, SetLifecycle("resume")))
        await wait_until(study, change.done, "the resumption")
        await wait_for_more_rounds(study, 3)

    assert_scenario_passes(run_scenario, 5, max_group_size=2, min_updates=2)


@pytest.mark.parametrize("is_hung", [False, True], ids=["failed", "hung"])
def test_outbound_only_sites_replace_relays_whose_disks_have_stalled(is_hung):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        for site in study.sites[:2]:
            site.hardware.is_disk_hung = is_hung
            site.disk.write_error_probability = float(not is_hung)
        await asyncio.sleep(4 * TIMEOUT_SECONDS)
        for site in study.sites[3:]:
            site.stop_process(loses_power=False)
            await asyncio.sleep(3)
            study.start_site(site)
            await wait_for_more_rounds(study, 3)
        last_round = study.checker.state.round
        await wait_until(
            study, lambda: all(site.peer.store.newest_round >= last_round for site in study.sites[2:]), "the model"
        )

    assert_scenario_passes(run_scenario, 7, outbound_only_indices=(3, 4, 5, 6), max_group_size=3, min_updates=2)


@pytest.mark.parametrize("is_hung", [False, True], ids=["failed", "hung"])
def test_joiner_replaces_relays_whose_disks_cannot_store_its_approval(is_hung):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        members = study.checker.state.members
        # A joiner also dials the group that its key selects, which must lack the only healthy member with a port.
        healthy_group = members.get_group_index(study.sites[2].key)
        joiner = next(site for site in study.sites[7:] if members.get_group_index(site.key) != healthy_group)
        for site in study.sites[:2]:
            site.hardware.is_disk_hung = is_hung
            site.disk.write_error_probability = float(not is_hung)
        await asyncio.sleep(4 * TIMEOUT_SECONDS)
        joiner.seeds = ()
        start_joiner(study, joiner)
        await propose_at_sites(study, study.sites[2:7], AddMember(joiner.member))
        await wait_until(study, lambda: joiner in study.members, "the admission")
        await wait_for_more_rounds(study, 4)
        joiner.stop_process(loses_power=False)
        await asyncio.sleep(3)
        study.start_site(joiner)
        await wait_for_more_rounds(study, 4)
        last_round = study.checker.state.round
        await wait_until(study, lambda: joiner.peer.store.newest_round >= last_round, "the model")

    settings = {"max_group_size": 3, "min_updates": 2}
    assert_scenario_passes(run_scenario, 7, joiner_count=4, outbound_only_indices=range(3, 11), **settings)


@pytest.mark.parametrize("seed", [3, 4, 6])
def test_former_member_replaces_relays_whose_disks_cannot_store_its_readmission(seed):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        # With seven members in three groups, this key does not select the group of site 2.
        leaver = next(site for site in study.sites[3:] if int.from_bytes(site.key[:2]) % 3 != 2)
        leaver.seeds = ()
        await apply_change(study, RemoveMember(leaver.name, leaver.key))
        await wait_until(study, lambda: leaver.key in leaver.peer.history.departures, "the release")
        leaver.stop_process(loses_power=False)
        for site in study.sites[:2]:
            site.hardware.is_disk_hung = True
        await asyncio.sleep(4 * TIMEOUT_SECONDS)
        study.start_site(leaver)
        await propose_at_sites(
            study, [site for site in study.sites[2:] if site is not leaver], AddMember(leaver.member)
        )
        await wait_until(study, lambda: leaver in study.members, "the readmission")
        # The stalled relays still treat the restarted member as a former one.
        leaver.stop_process(loses_power=False)
        await asyncio.sleep(4 * TIMEOUT_SECONDS)
        study.start_site(leaver)
        target_round = study.checker.state.round + 3
        await wait_until(study, lambda: leaver.peer and leaver.peer.history.state.round >= target_round, "the catch-up")

    assert_scenario_passes(
        run_scenario, 8, seed=seed, outbound_only_indices=range(3, 8), max_group_size=3, min_updates=2
    )


@pytest.mark.parametrize("is_hung", [False, True], ids=["failed", "hung"])
@pytest.mark.parametrize(("member_count", "max_group_size"), [(3, 64), (5, 64), (5, 3)])
def test_only_member_with_a_port_relays_while_its_disk_is_stalled(member_count, max_group_size, is_hung):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        study.sites[0].hardware.is_disk_hung = is_hung
        study.sites[0].disk.write_error_probability = float(not is_hung)
        await asyncio.sleep(4 * TIMEOUT_SECONDS)
        await wait_for_more_rounds(study, 8)
        assert len(get_latest_entry(study).updates) == member_count - 1

    settings = {"max_group_size": max_group_size, "min_updates": 2}
    assert_scenario_passes(run_scenario, member_count, outbound_only_indices=range(1, member_count), **settings)


def test_long_job_on_a_healthy_disk_is_no_stall():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        peer = study.sites[0].peer
        with peer.runtime.blocking_jobs.track_job():
            for _ in range(8 * TIMEOUT_SECONDS):
                await asyncio.sleep(0.5)
                assert not peer.create_status().is_disk_stalled

    assert_scenario_passes(run_scenario, 3)


def test_study_continues_after_all_disks_have_hung():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        for site in study.sites:
            site.hardware.is_disk_hung = True
        await wait_until(
            study, lambda: all(site.peer.create_status().is_disk_stalled for site in study.sites), "stalls"
        )
        await asyncio.sleep(TIMEOUT_SECONDS)
        for site in study.sites:
            site.hardware.is_disk_hung = False
        await wait_for_full_round(study)

    assert_scenario_passes(run_scenario, 5, secure_aggregation=True)


async def delay_disk_writes(site, delay_seconds, has_device_counter):
    """Complete the site's writes once per `delay_seconds`, as an overloaded device does, until cancelled."""
    try:
        while True:
            site.hardware.is_disk_hung = True
            for _ in range(2 * delay_seconds):
                await asyncio.sleep(0.5)
                site.disk.foreign_write_count += has_device_counter
            site.hardware.is_disk_hung = False
            await asyncio.sleep(0.15)
    finally:
        site.hardware.is_disk_hung = False


@pytest.mark.parametrize(
    ("delays", "has_device_counter"),
    [((0, 0, 0, 12, 12), True), ((6, 6, 6, 12, 12), True), ((5, 5, 5, 9, 9), False)],
    ids=["minority", "all", "all_without_counter"],
)
def test_slow_disks_make_nobody_offline(delays, has_device_counter):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        slow_sites = [(site, seconds) for site, seconds in zip(study.sites, delays, strict=True) if seconds]
        tasks = [asyncio.create_task(delay_disk_writes(*slow_site, has_device_counter)) for slow_site in slow_sites]
        has_stall_report = False
        for _ in range(400):
            await asyncio.sleep(0.25)
            has_stall_report |= any(site.peer.create_status().is_disk_stalled for site in study.sites)
            assert not any(site.peer.replica.detector.suspected_keys for site in study.sites)
        assert has_stall_report != has_device_counter
        for task in tasks:
            task.cancel()
        await wait_for_full_round(study)
        # The earlier delays must not hide a later hang.
        study.sites[0].hardware.is_disk_hung = True
        detector = study.sites[1].peer.replica.detector
        await asyncio.sleep(INTERVAL_SECONDS + 2 * TIMEOUT_SECONDS)
        assert detector.suspected_keys == {study.sites[0].key}
        study.sites[0].hardware.is_disk_hung = False

    assert_scenario_passes(run_scenario, 5, parameter_count=4000)


def test_fetched_chunks_that_spill_count_as_work_for_a_thread(monkeypatch):
    """`run_compute` runs a job of 0 bytes on the event loop, which a write to a slow disk would block."""
    job_byte_counts, spilling_job_byte_counts = [], []

    async def run_compute(runtime, byte_count, function, run=SimulatedRuntime.run_compute):
        def run_job():
            job_byte_counts.append(byte_count)
            try:
                return function()
            finally:
                job_byte_counts.pop()

        return await run(runtime, byte_count, run_job)

    def write_ranges(*arguments, write=scratch.write_ranges):
        spilling_job_byte_counts.extend(job_byte_counts)
        write(*arguments)

    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        assert spilling_job_byte_counts
        assert 0 not in spilling_job_byte_counts

    monkeypatch.setattr(SimulatedRuntime, "run_compute", run_compute)
    monkeypatch.setattr(scratch, "write_ranges", write_ranges)
    assert_scenario_passes(run_scenario, 9, parameter_count=40_000, max_group_size=4)
