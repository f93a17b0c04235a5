"""Which members own chunks."""

from types import SimpleNamespace

import msgspec
import pytest

from swarmledger.ledger.members import Member, MemberSet
from swarmledger.merge.plan import MergePlan
from swarmledger.planning.owners import compute_owner_weights, concentrate_weights, find_slow_machines
from tests.protocol.leader import Leader


@pytest.mark.parametrize(
    ("rates", "expected_weights"),
    [
        pytest.param(24 * [100] + 40 * [30] + 8 * [10], 24 * [4] + 48 * [0], id="majority that only downloads"),
        pytest.param(24 * [80] + 40 * [36] + 8 * [12], 24 * [4] + 40 * [1] + 8 * [0], id="majority with spare time"),
        pytest.param(9 * [100] + 55 * [30] + 7 * [10], 9 * [4] + 55 * [1] + 7 * [0], id="few fast links"),
        pytest.param(2 * [10_000] + 38 * [100], 40 * [4], id="two links carry no whole round"),
        pytest.param([*range(64, 100), None], 37 * [4], id="noisy equal links"),
        pytest.param([100, 10], [4, 0], id="two members"),
    ],
)
def test_owner_weights_equalize_the_transfer_times(rates, expected_weights):
    members = MemberSet([Member(str(index), index.to_bytes(32), None, b"") for index in range(len(rates))], 96)
    progresses = (SimpleNamespace(progress=SimpleNamespace(link_bytes_per_second=rate)) for rate in rates)
    weights = compute_owner_weights(members, members, dict(zip(members.keys, progresses, strict=True)), bool)
    assert list(weights) == expected_weights


def test_owners_are_not_slow_beside_the_members_with_slow_links():
    leader = Leader(member_count=9)
    leader.set_fields(range(3), submit_seconds=2.0)
    leader.set_fields(range(3, 9), submit_seconds=1.0, link_bytes_per_second=30e6)
    leader.run_tick()
    assert not find_slow_machines(leader.state, leader.detector.online, 10**9)


@pytest.mark.parametrize(
    ("weight", "submit_seconds", "is_slow"), [(4, 1.5, False), (4, 1.8, True), (0, 1.1, True), (0, 1.0, False)]
)
def test_slow_machine_owns_chunks_again_only_if_it_is_as_fast_as_the_owners(weight, submit_seconds, is_slow):
    leader = Leader(member_count=8)
    leader.set_fields(range(8), submit_seconds=0.96)
    leader.set_fields([7], submit_seconds=submit_seconds)
    leader.run_tick()
    weights = bytes([4] * 7 + [weight])
    state = SimpleNamespace(members=leader.state.members, settings=leader.state.settings, owner_weights=weights)
    assert find_slow_machines(state, leader.detector.online, 10**12) == ({leader.keys[7]} if is_slow else set())


@pytest.mark.parametrize(
    ("weight", "submit_seconds", "is_slow"), [(4, 3.9, False), (4, 4.1, True), (0, 1.9, False), (0, 2.1, True)]
)
def test_slow_machine_owns_chunks_of_a_secure_round_if_its_upload_takes_longer(weight, submit_seconds, is_slow):
    leader = Leader(member_count=8)
    leader.set_fields(range(8), submit_seconds=1.0, link_bytes_per_second=1e8)
    leader.set_fields([7], submit_seconds=submit_seconds)
    leader.run_tick()
    settings = msgspec.structs.replace(leader.state.settings, secure_aggregation=True)
    state = SimpleNamespace(members=leader.state.members, settings=settings, owner_weights=bytes([4] * 7 + [weight]))
    assert find_slow_machines(state, leader.detector.online, 4 * 10**8) == ({leader.keys[7]} if is_slow else set())


@pytest.mark.parametrize(("submit_seconds", "is_slow"), [(29.0, False), (31.0, True)])
def test_slow_machine_owns_chunks_while_the_median_download_takes_longer(submit_seconds, is_slow):
    members = MemberSet([Member(str(index), index.to_bytes(32), None, b"") for index in range(17)], 96)
    fields = [(submit_seconds, 1e8), *[(4.0, 1e8)] * 7, *[(3.0, 3e7)] * 9]
    progresses = (SimpleNamespace(submit_seconds=seconds, link_bytes_per_second=rate) for seconds, rate in fields)
    online = {key: SimpleNamespace(progress=item) for key, item in zip(members.keys, progresses, strict=True)}
    state = SimpleNamespace(members=members, settings=Leader().state.settings, owner_weights=bytes([4] * 8 + [0] * 9))
    assert find_slow_machines(state, online, 9 * 10**8) == ({members.keys[0]} if is_slow else set())


def concentrate_1000_members(weights, update_bytes, link_rate=None, leader_index=0):
    members = MemberSet([Member(str(index), index.to_bytes(32), None, b"") for index in range(1000)], 64)
    online = {b"": SimpleNamespace(progress=SimpleNamespace(link_bytes_per_second=link_rate))}
    return concentrate_weights(members, bytes(weights), members.keys[leader_index], online, update_bytes)


@pytest.mark.parametrize(
    ("update_bytes", "link_rate", "owner_count"),
    [(10**6, None, 256), (10**6, 1.25e8, 256), (3 * 10**6, None, 384), (10**6, 1.25e7, 1000), (5 * 10**6, None, 1000)],
)
def test_only_a_small_update_on_fast_links_has_fewer_owners(update_bytes, link_rate, owner_count):
    assert concentrate_1000_members([4] * 1000, update_bytes, link_rate).count(4) == owner_count


def test_few_owners_need_no_relay_and_avoid_a_column_with_a_failed_member():
    weights = [4] * 1000
    weights[30 * 32 + 5] = 0
    plan = MergePlan(245, 32, concentrate_1000_members(weights, 10**6, leader_index=29 * 32))
    assert {owner // 32 for owner in plan.active_owners} == {29, *range(7)}
    for owners in zip(*map(plan.get_owners, range(32)), strict=True):
        assert len({owner // 32 for owner in owners}) == 1
    assert len(set(map(plan.get_combiner, range(245)))) == 64


def test_group_without_its_members_in_the_owning_columns_keeps_its_other_owners():
    weights = [
        4 * (index // 32 >= 8 if index % 32 == 0 else index // 32 < 8 or index % 32 > 2) for index in range(1000)
    ]
    concentrated = concentrate_1000_members(weights, 10**6)
    assert concentrated[::32] == bytes(weights[::32])
    assert concentrated[3::32].count(4) == 8
