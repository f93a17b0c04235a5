"""Which machines are too slow to own chunks."""

from types import SimpleNamespace

import msgspec
import pytest

from swarmledger.planning.owners import find_slow_machines
from tests.protocol.leader import Leader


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
