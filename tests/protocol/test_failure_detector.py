"""Heartbeats are due every second, and the failure timeout is 5 s."""

import pytest

from swarmledger.protocol.pings import LinkActivity
from tests.protocol.leader import Leader


@pytest.fixture
def leader():
    leader = Leader(5, deadline=600)
    leader.run_until(0)
    return leader


def find_offline_time(leader, index):
    while index in leader.online_indices and leader.now < 60:
        leader.run_until(leader.now + 0.25)
    return leader.now


@pytest.mark.parametrize(("reporters", "expected_time"), [([1, 2], 2.25), ([1], 5.25), ([], 5.25)])
def test_silent_member_is_offline_early_only_if_most_of_its_group_agrees(leader, reporters, expected_time):
    leader.stopped_indices.add(4)
    leader.set_fields(reporters, silent_members=(4,))
    assert find_offline_time(leader, 4) == expected_time
    leader.stopped_indices.clear()
    leader.run_until(leader.now + 0.25)
    assert 4 in leader.online_indices


def test_member_whose_bytes_arrive_is_not_silent_until_it_is_late(leader):
    leader.stopped_indices.add(4)
    leader.links[4] = lambda now: LinkActivity(now, True, ())
    leader.set_fields([1, 2, 3], silent_members=(4,))
    assert find_offline_time(leader, 4) == 15.25


def test_recent_gap_lengthens_the_tolerated_silence(leader):
    leader.stopped_indices.add(4)
    leader.run_until(1.75)
    leader.stopped_indices.clear()
    leader.run_until(10)
    leader.stopped_indices.add(4)
    leader.set_fields([1, 2, 3], silent_members=(4,))
    assert find_offline_time(leader, 4) == 13.75


def test_own_stall_is_not_silence_of_the_others(leader):
    leader.stopped_indices.update([1, 2, 3, 4])
    leader.now += 6
    leader.run_tick(lag_seconds=5.75)
    assert (leader.detector.silent_members, len(leader.online_indices)) == ((), 5)


def test_one_stall_raises_the_timeout_by_half_and_sustained_lag_fourfold(leader):
    leader.run_tick(lag_seconds=17)
    assert leader.detector.timeout_seconds == pytest.approx(7.5)
    for _ in range(20):
        leader.run_tick(lag_seconds=17)
    assert leader.detector.timeout_seconds == pytest.approx(20)


@pytest.mark.parametrize(("is_relayed", "expected_time"), [(True, 10.25), (False, 5.25)])
def test_stalled_link_gets_a_second_timeout_if_a_neighbor_hears_the_member(leader, is_relayed, expected_time):
    leader.stopped_indices.add(4)
    leader.links[4] = lambda now: LinkActivity(0, False, ())
    leader.links[1] = lambda now: LinkActivity(now, False, leader.keys[4:5] if is_relayed else ())
    assert find_offline_time(leader, 4) == expected_time


def test_closed_link_expires_after_a_third_of_the_timeout(leader):
    leader.stopped_indices.add(4)
    leader.detector.record_closed_link(leader.keys[4], 0)
    assert find_offline_time(leader, 4) == 1.75


@pytest.mark.parametrize(("late_indices", "expected_indices"), [([4], [0, 1, 2, 3]), ([2, 3, 4], [0, 1, 2, 3, 4])])
def test_late_members_are_offline_unless_they_are_the_majority(leader, late_indices, expected_indices):
    leader.delays = dict.fromkeys(late_indices, 16)
    leader.run_until(1)
    assert leader.online_indices == expected_indices
    assert leader.detector.take_probe_keys(leader.now) == [leader.keys[index] for index in late_indices]
    for index in late_indices:
        leader.detector.record_probe_reply(leader.keys[index], 0.1)
    leader.run_until(2)
    assert len(leader.online_indices) == 5


def test_changed_keys_are_those_with_a_new_status_or_state(leader):
    version = leader.detector.version
    leader.set_fields([1], upload_seconds_left=3)
    leader.set_fields([2], is_receiving_update=True)
    leader.stopped_indices.add(3)
    leader.run_until(6)
    assert leader.detector.list_changed_keys(version) == [leader.keys[3], leader.keys[2]]
    assert leader.detector.list_changed_keys(leader.detector.version) == []


@pytest.mark.parametrize(("delayed_indices", "expected_seconds"), [([1, 2, 3], 0), ([1, 2, 3, 4], 1)])
def test_own_link_delay_is_what_all_heartbeats_share(leader, delayed_indices, expected_seconds):
    leader.links = dict.fromkeys(range(1, 5), lambda now: LinkActivity(now, False, ()))
    leader.delays = dict.fromkeys(delayed_indices, 1)
    leader.run_until(2)
    assert leader.detector.link_delay_seconds == pytest.approx(expected_seconds, abs=0.01)


def test_drift_of_the_own_clock_is_no_link_delay(leader):
    leader.links = dict.fromkeys(range(1, 5), lambda now: LinkActivity(now, False, ()))
    while leader.now < 500:
        leader.delays = dict.fromkeys(leader.links, 0.0005 * leader.now)
        leader.run_until(leader.now + 0.25)
    assert leader.detector.link_delay_seconds < 0.001


@pytest.mark.parametrize(("stalled_indices", "offline_indices"), [([4], {4}), ([3, 4], {3, 4}), ([2, 3, 4], set())])
def test_minority_with_stalled_disks_is_offline_until_they_respond(leader, stalled_indices, offline_indices):
    leader.set_fields(stalled_indices, is_disk_stalled=True)
    leader.run_until(2)
    assert set(range(5)) - set(leader.online_indices) == offline_indices
    leader.set_fields(stalled_indices, is_disk_stalled=False)
    leader.run_until(4)
    assert set(leader.online_indices) == set(range(5))


@pytest.mark.parametrize(("slow_indices", "offline_indices"), [([3], {4}), ([2, 3], set())])
def test_stalled_disk_is_offline_only_once_it_is_far_slower_than_most(leader, slow_indices, offline_indices):
    leader.set_fields(slow_indices, disk_delay_seconds=3.0)
    leader.set_fields([4], is_disk_stalled=True, disk_delay_seconds=11.0)
    leader.run_until(2)
    assert set(range(5)) - set(leader.online_indices) == offline_indices
    leader.set_fields([4], disk_delay_seconds=13.0)
    leader.run_until(4)
    assert leader.online_indices == [0, 1, 2, 3]
