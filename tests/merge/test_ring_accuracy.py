"""Secure aggregation merges each tensor within 5% of the sites' weighted steps, and rarely replaces a scale."""

import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from swarmledger.merge.ring.fitting import choose_code_bits, find_inaccurate_matrices
from tests.merge.helpers import seeded
from tests.merge.ring_rounds import RingRound, RingStudy

SHAPES = st.one_of(
    st.lists(st.integers(1, 12), max_size=4).map(tuple),
    st.tuples(st.integers(2, 60), st.integers(2, 60)),
    st.tuples(st.just(1), st.integers(1, 300), st.just(1)),
)
PATTERNS = ["independent", "equal", "cancelling", "heavy_tailed", "one_element", "one_row", "one_site", "frozen"]
SIMILAR_COUNTS = np.geomspace(500, 2000, 40).astype(int).tolist()
UNEVEN_COUNTS = np.geomspace(5, 50_000, 40).astype(int).tolist()
DOMINANT_COUNTS = [*np.geomspace(100, 9400, 39).astype(int).tolist(), 90_000]


def create_steps(generator, pattern, shape, site_count):
    """Return a step for each site, of about unit size."""
    steps = generator.standard_normal((site_count, math.prod(shape)))
    if pattern in ("equal", "cancelling"):
        steps = steps[:1] * np.resize([1, -1 if pattern == "cancelling" else 1], (site_count, 1))
    elif pattern == "heavy_tailed":
        steps = generator.standard_cauchy(steps.shape)
    elif pattern == "one_element":
        steps = np.eye(1, steps.shape[1]) * np.ones((site_count, 1))
    elif pattern == "one_row":
        steps[:, shape[-1] if shape else 1 :] *= 1e-3
    elif pattern in ("one_site", "frozen"):
        steps[pattern == "one_site" :] = 0
    return steps.reshape(site_count, *shape)


def create_updates(generator, tensors, site_count, dtype="f4"):
    """`tensors` has a shape, a pattern and a step size for each tensor. The base model is zero."""
    steps = [size * create_steps(generator, pattern, shape, site_count) for shape, pattern, size in tensors]
    base = {f"t{index}": np.zeros(shape, dtype) for index, (shape, _, _) in enumerate(tensors)}
    return base, [
        dict(zip(base, (np.asarray(rows[site], dtype) for rows in steps), strict=True)) for site in range(site_count)
    ]


@seeded
@given(data=st.data(), seed=st.integers(0, 2**32), dtype=st.sampled_from(["f4", "f8"]))
def test_each_tensor_is_within_5_percent_in_consecutive_rounds(data, seed, dtype):
    """Each tensor's step changes up to 1,000-fold between rounds, so a predicted scale may or may not suit."""
    generator, site_count = np.random.default_rng(seed), data.draw(st.sampled_from([3, 3, 4, 7, 20]))
    shapes = data.draw(st.lists(SHAPES, min_size=1, max_size=4))
    exponents = np.array([data.draw(st.floats(-22, 22)) for _ in shapes])
    max_count_exponent = data.draw(st.sampled_from([0, 1, 4, 12]))
    counts = (10 ** generator.uniform(0, max_count_exponent, site_count)).astype(int)
    study = RingStudy(site_count, data.draw(st.integers(1, site_count // 3)))
    for _ in range(3):
        exponents += generator.uniform(-1, 1, len(shapes)) * data.draw(st.sampled_from([0, 0.5, 1, 3]))
        patterns = [data.draw(st.sampled_from(PATTERNS)) for _ in shapes]
        indices = generator.permutation(site_count)[: max(3, site_count - 2)]
        tensors = list(zip(shapes, patterns, 10**exponents, strict=True))
        base, updates = create_updates(generator, tensors, len(indices), dtype)
        ring_round, scale = study.run_round(base, updates, counts[indices].tolist(), indices, generator.bytes(32))
        assert ring_round.measure_max_error(scale) < 0.05
        assert not find_inaccurate_matrices(scale, ring_round.weigh_updates())


def test_a_matrix_that_no_scale_can_merge_accurately_is_named():
    """One site needs the whole range of 16 bits, and each of the 999 others adds a rounding error."""
    base, updates = create_updates(np.random.default_rng(0), [((8, 32), "independent", 1.0)], 1000)
    ring_round = RingRound(base, updates, [100_000] + [10] * 999, group_count=32)
    assert find_inaccurate_matrices(ring_round.choose_scale(), ring_round.weigh_updates()) == ["t0"]


@pytest.mark.parametrize("pattern", ["equal", "one_element", "heavy_tailed"])
@pytest.mark.parametrize("sample_counts", [[7] * 64, [1] * 39 + [300]])
def test_the_coarsest_scale_that_the_leader_keeps_is_within_5_percent(pattern, sample_counts):
    """Equal steps have equal rounding errors, which add up instead of averaging out."""

    def create_round(step_size):
        tensors = [((16, 16), pattern, step_size)]
        return RingRound(*create_updates(np.random.default_rng(0), tensors, len(sample_counts)), sample_counts)

    scale, step_size = create_round(1.0).choose_scale(), 0.8
    while (ring_round := create_round(step_size)).choose_scale(scale) == scale:
        assert ring_round.measure_max_error(scale) < 0.05
        step_size *= 0.8
    assert step_size < 0.5


def run_rounds(sample_counts, step_sizes, is_smallest_first=False):
    """Return each round's number of scales. Four sites miss each round, and the largest one every third round."""
    generator, study = np.random.default_rng(0), RingStudy(len(sample_counts))
    for round_index, step_size in enumerate(step_sizes):
        indices = generator.permutation(len(sample_counts) - (round_index % 3 == 2))[: len(sample_counts) - 4]
        indices = np.sort(indices) if is_smallest_first else indices
        tensors = [((16, 32), "independent", step_size), ((4, 4), "equal", step_size / 100), ((9,), "equal", step_size)]
        base, updates = create_updates(generator, tensors, len(indices))
        ring_round, scale = study.run_round(base, updates, [sample_counts[index] for index in indices], indices)
        assert ring_round.measure_max_error(scale) < 0.05
    return study.scale_counts


@pytest.mark.parametrize("sample_counts", [SIMILAR_COUNTS, UNEVEN_COUNTS, DOMINANT_COUNTS])
def test_every_round_has_one_scale_while_the_steps_change_slowly(sample_counts):
    assert run_rounds(sample_counts, 1.3 ** np.array([0, 1, 2, 3, 2, 1, 0, -1, -2])) == [1] * 9


@pytest.mark.parametrize(("sample_counts", "expected_count"), [(DOMINANT_COUNTS, 1), (UNEVEN_COUNTS, 2)])
def test_the_first_scale_has_room_for_larger_sites(sample_counts, expected_count):
    assert run_rounds(sample_counts, [1, 1], is_smallest_first=True) == [expected_count, 1]


@pytest.mark.parametrize("is_smallest_first", [False, True])
@pytest.mark.parametrize("sample_counts", [SIMILAR_COUNTS, UNEVEN_COUNTS, DOMINANT_COUNTS])
def test_a_jump_of_the_steps_replaces_the_scale_once(sample_counts, is_smallest_first):
    assert run_rounds(sample_counts, [1, 100, 100, 0.1, 0.1], is_smallest_first)[1:] == [2, 1, 2, 1]


def test_the_embedding_rows_of_an_absent_site_keep_their_room():
    generator, study, sample_counts = np.random.default_rng(0), RingStudy(40), DOMINANT_COUNTS
    base = {"embedding": np.zeros((40, 1024), "f4")}
    for indices in (range(39, -1, -1), range(40), range(39), range(40)):
        rows = [np.eye(40, dtype="f4")[:, index, None] * generator.standard_normal(1024, "f4") for index in indices]
        study.run_round(
            base, [{"embedding": item} for item in rows], [sample_counts[index] for index in indices], indices
        )
    assert study.scale_counts[1:] == [1, 1, 1]


@pytest.mark.parametrize(
    ("sample_counts", "group_count", "expected_bits"),
    [
        ([], 1, 24),
        ([10] * 3, 1, 16),
        ([10] * 64, 1, 16),
        ([10] * 1000, 32, 16),
        (DOMINANT_COUNTS, 1, 16),
        ([10] * 20 + [5000], 1, 24),
        ([10] * 999 + [10_000], 32, 24),
    ],
)
def test_codes_are_extended_only_if_the_narrow_window_is_too_small(sample_counts, group_count, expected_bits):
    counts = {str(index): count for index, count in enumerate(sample_counts)}
    assert choose_code_bits(counts, {name: int(name) % group_count for name in counts}) == expected_bits
