"""The rules against a scalar reference implementation, and against the example in the documentation."""

import math
from fractions import Fraction

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from swarmledger.merge.rules import RULE_NAMES, create_rule
from swarmledger.merge.rules.mean import round_once
from swarmledger.merge.schema import FLOAT_DTYPES, NUMPY_DTYPES
from tests.merge.helpers import create_layout, create_random_bits, merge_models, seeded

CLIP_DISTANCE = 2.0


def round_with_fractions(value, dtype):
    limits = ml_dtypes.finfo(dtype)
    spacing = Fraction(2) ** (max(math.frexp(value)[1] - 1, limits.minexp) - limits.nmant)
    return math.copysign(float(round(Fraction(value) / spacing) * spacing), value)


def merge_coordinate(rule_name, groups, base, dtype):
    """Merge one coordinate. `groups` holds lists of (value, sample_count, distance)."""
    inputs = [item for group in groups for item in group]
    total = sum(sample_count for _, sample_count, _ in inputs)
    if dtype not in FLOAT_DTYPES:
        changed_values = [value for value, _, _ in inputs if value != base]
        return max(changed_values) if 2 * len(changed_values) > len(inputs) else base
    if rule_name == "median":
        cumulative = 0
        for value, sample_count, _ in sorted(inputs, key=lambda item: (item[0], math.copysign(1, item[0]))):
            cumulative += sample_count
            if 2 * cumulative >= total:
                return value
    weighted_sum, merged_values = 0.0, set()
    for group in groups:
        group_sum = 0.0
        for value, sample_count, distance in group:
            if rule_name == "clipped_mean" and distance > CLIP_DISTANCE:
                value = base + (value - base) * (CLIP_DISTANCE / distance)
            group_sum += sample_count * value
            merged_values.add(value)
        weighted_sum += group_sum
    mean = round_with_fractions(weighted_sum / total, dtype)
    return base if mean == base or merged_values == {base} else mean


def create_values(generator, dtype_name, count):
    """Mix arbitrary bit patterns, values of similar magnitude and signed zeros."""
    dtype = NUMPY_DTYPES[dtype_name]
    if dtype_name == "BOOL":
        return generator.random(count) < 0.2
    values = create_random_bits(generator, dtype_name, count)
    if dtype in FLOAT_DTYPES:
        with np.errstate(invalid="ignore"):
            is_replaced = ~(np.abs(values.astype("f8")) < 1e290) | (np.arange(count) % 3 > 0)
        values[is_replaced] = (generator.normal(size=count) * (np.arange(count) % 7 > 0))[is_replaced]
    return values


@st.composite
def draw_rounds(draw, rule_name):
    sizes = draw(st.dictionaries(st.sampled_from(list(NUMPY_DTYPES)), st.integers(1, 70), min_size=1, max_size=5))
    sample_counts = st.integers(1, 3) | st.integers(1, 2**40)
    distances = st.sampled_from([0.0, CLIP_DISTANCE, math.inf]) | st.floats(0, 100)
    group = st.lists(st.tuples(sample_counts, distances), min_size=1, max_size=5)
    groups = draw(st.lists(group, min_size=1, max_size=1 if rule_name == "median" else 3))
    generator = np.random.default_rng(draw(st.integers(0, 2**32)))

    def create_model():
        return {dtype: create_values(generator, dtype, size) for dtype, size in sizes.items()}

    return [[(create_model(), *fields) for fields in group] for group in groups], create_model()


@pytest.mark.parametrize("rule_name", RULE_NAMES)
@seeded
@given(data=st.data())
def test_rule_equals_the_scalar_reference(rule_name, data):
    groups, base = data.draw(draw_rounds(rule_name))
    expected = b""
    for spec in create_layout(base).tensors:
        dtype = NUMPY_DTYPES[spec.dtype]
        for index, base_value in enumerate(base[spec.name].tolist()):
            scalars = [[(model[spec.name][index].item(), *fields) for model, *fields in group] for group in groups]
            expected += np.array(merge_coordinate(rule_name, scalars, base_value, dtype), dtype).tobytes()
    assert merge_models(create_rule(rule_name, CLIP_DISTANCE), groups, base) == expected


@pytest.mark.parametrize(("dtype_name", "infinity_bits"), [("F16", 0x7C00), ("BF16", 0x7F80)])
@pytest.mark.parametrize("sign", [1, -1])
def test_rounding_at_every_16_bit_midpoint(dtype_name, infinity_bits, sign):
    dtype = NUMPY_DTYPES[dtype_name]
    grid = sign * np.arange(infinity_bits, dtype="u2").view(dtype).astype("f8")
    inner, outer = grid[:-1], grid[1:]
    midpoints = (inner + outer) / 2
    even = np.where(np.arange(inner.size) % 2 == 0, inner, outer)
    cases = [(np.nextafter(midpoints, inner), inner), (np.nextafter(midpoints, outer), outer), (midpoints, even)]
    for values, expected in cases:
        assert round_once(values, dtype).astype("f8").tobytes() == expected.tobytes()


def test_median_of_a_chunk_with_several_blocks():
    rows = np.random.default_rng(0).normal(size=(5, 2**19 + 3)).astype("f4")
    merged = merge_models(create_rule("median", None), [[({"w": row}, 7, 0.0) for row in rows]])
    assert merged == np.sort(rows, axis=0)[2].tobytes()
