import collections

import pytest
from hypothesis import given
from hypothesis import strategies as st

from swarmledger.merge.plan import MergePlan
from tests.merge.helpers import seeded


@st.composite
def generate_arguments(draw):
    group_count = draw(st.sampled_from([1, 2, 4, 8]))
    weights = draw(st.lists(st.integers(0, 4), min_size=group_count, max_size=48).filter(any))
    return draw(st.integers(1, 600)), group_count, bytes(weights)


@seeded
@given(generate_arguments())
def test_each_chunk_has_one_owner_per_group_in_proportion_to_the_weights(arguments):
    (chunk_count, group_count, weights), plan = arguments, MergePlan(*arguments)
    for group in range(group_count):
        members = range(group, len(weights), group_count)
        total_weight = sum(weights[member] for member in members)
        owners = plan.get_owners(group)
        chunks = {member: [index for index, owner in enumerate(owners) if owner == member] for member in members}
        expected_indices = list(range(chunk_count)) if total_weight else []
        assert sorted(index for indices in chunks.values() for index in indices) == expected_indices
        for member, indices in chunks.items():
            fair_count = chunk_count * weights[member] / max(total_weight, 1)
            assert len(indices) <= fair_count + max(1, weights[member]) if weights[member] else not indices
    for index in range(chunk_count):
        combiner = plan.get_combiner(index)
        assert plan.get_owners(combiner % group_count)[index] == combiner


@seeded
@given(generate_arguments(), st.data())
def test_exclusion_moves_only_the_chunks_of_the_excluded_owner(arguments, data):
    previous, group_count = MergePlan(*arguments), arguments[1]
    excluded = data.draw(st.permutations(previous.active_owners))[:6]
    for count, member in enumerate(excluded, 1):
        plan = MergePlan(*arguments, excluded[:count])
        assert plan.active_groups == sorted({owner % group_count for owner in plan.active_owners})
        for group in plan.active_groups:
            for old_owner, owner in zip(previous.get_owners(group), plan.get_owners(group), strict=True):
                assert owner not in excluded[:count]
                assert old_owner in (owner, member)
        previous = plan


@seeded
@given(generate_arguments(), st.data())
def test_inherited_chunks_are_those_that_the_next_exclusion_moves(arguments, data):
    *excluded, heir = data.draw(st.permutations(MergePlan(*arguments).active_owners))[:3]
    plan, group = MergePlan(*arguments, excluded), heir % arguments[1]
    inherited = plan.list_inherited_chunks(heir)
    assert set(inherited) == {owner for owner in plan.active_owners if owner % arguments[1] == group} - {heir}
    for owner, indices in inherited.items():
        pairs = zip(plan.get_owners(group), MergePlan(*arguments, [*excluded, owner]).get_owners(group), strict=True)
        assert indices == [index for index, pair in enumerate(pairs) if pair == (owner, heir)]


@pytest.mark.parametrize(("member_count", "group_count"), [(40, 1), (128, 4), (1024, 32)])
def test_equal_weights_balance_the_combiners_and_keep_each_chunk_in_one_column(member_count, group_count):
    chunk_count = 2048
    plan = MergePlan(chunk_count, group_count, bytes([4]) * member_count)
    counts = collections.Counter(map(plan.get_combiner, range(chunk_count)))
    assert len(counts) == member_count
    assert max(counts.values()) - min(counts.values()) <= 1
    for owners in zip(*map(plan.get_owners, range(group_count)), strict=True):
        assert len({owner // group_count for owner in owners}) == 1


def test_combiner_stays_in_the_column_of_a_chunk_whose_owner_is_excluded():
    group_count = 4
    complete = MergePlan(256, group_count, bytes([4]) * 32)
    plan = MergePlan(256, group_count, bytes([4]) * 32, excluded=(5,))
    for index in range(256):
        assert plan.get_combiner(index) // group_count == complete.get_combiner(index) // group_count
        assert complete.get_combiner(index) in (5, plan.get_combiner(index))
        assert plan.get_combiner(index) != 5
