import math

import numpy as np
import pytest

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.rules import RULE_NAMES, MergeInput, create_rule
from swarmledger.merge.rules.clipped_mean import compute_squared_distance
from swarmledger.merge.schema import NUMPY_DTYPES, SchemaError
from tests.merge.helpers import FLOAT_NAMES, create_layout, merge_models, split_chunks


def compute_distance(arrays, base):
    layout = create_layout(base)
    chunks = zip(split_chunks(layout, arrays), split_chunks(layout, base), strict=True)
    return math.sqrt(math.fsum(compute_squared_distance(layout, index, *pair) for index, pair in enumerate(chunks)))


def merge_rows(rule_name, rows, sample_counts, dtype="F32", base=None, clip_distance=1.0):
    models = [{"w": np.array(row, NUMPY_DTYPES[dtype])} for row in rows]
    base = {"w": np.zeros_like(models[0]["w"]) if base is None else np.array(base, NUMPY_DTYPES[dtype])}
    group = [(model, count, compute_distance(model, base)) for model, count in zip(models, sample_counts, strict=True)]
    return np.frombuffer(merge_models(create_rule(rule_name, clip_distance), [group], base), NUMPY_DTYPES[dtype])


@pytest.mark.parametrize("dtype", FLOAT_NAMES)
def test_mean_is_weighted_by_sample_count(dtype):
    assert merge_rows("mean", [[1, -8], [5, 0]], [3, 1], dtype).tolist() == [2, -6]


def test_mean_of_negative_zeros_is_positive_zero():
    assert merge_rows("mean", [[-0.0]], [1]).tobytes() == bytes(4)


@pytest.mark.parametrize(("dtype", "spacing"), [("BF16", 2**-7), ("F16", 2**-10), ("F32", 2**-23)])
def test_mean_close_to_a_tie_is_rounded_once(dtype, spacing):
    rows = [[1, 1 + 2 * spacing], [1 + spacing, 1 + spacing]]
    assert merge_rows("mean", rows, [2**25, 2**25 + 1], dtype).tolist() == [1 + spacing, 1 + spacing]
    assert merge_rows("mean", rows, [1, 1], dtype).tolist() == [1, 1 + 2 * spacing]


def test_mean_adds_within_groups_first():
    large, one, negative = [({"w": np.array([value])}, 1, 0.0) for value in (2.0**53, 1.0, -(2.0**53))]
    rule = create_rule("mean", None)
    assert np.frombuffer(merge_models(rule, [[large, one, negative]])) == 0
    assert np.frombuffer(merge_models(rule, [[large], [one, negative]])) == 1 / 3


@pytest.mark.parametrize("rule_name", RULE_NAMES)
@pytest.mark.parametrize(
    ("dtype", "base", "rows", "expected"),
    [
        ("I64", [0, 1, 2, 3], [[0, 1, 2, 3], [0, 1, 2, 3], [3, 2, 1, 0]], [0, 1, 2, 3]),
        ("I32", [0, 1, 2, 3], [[3, 2, 1, 0], [3, 2, 1, 0], [0, 1, 2, 3]], [3, 2, 1, 0]),
        ("U8", [7], [[7], [255]], [7]),
        ("I64", [0, 0], [[-5, 2**63 - 1], [-7, 1]], [-5, 2**63 - 1]),
        ("BOOL", [0, 0, 1, 1], [[1, 1, 0, 0], [0, 1, 1, 0], [0, 0, 1, 1]], [False, True, True, False]),
    ],
)
def test_integers_and_booleans_change_only_with_most_updates(rule_name, dtype, base, rows, expected):
    assert merge_rows(rule_name, rows, [1000] * len(rows), dtype, base).tolist() == expected


@pytest.mark.parametrize("rule_name", RULE_NAMES)
def test_counter_takes_the_maximum_also_if_one_site_advances_it(rule_name):
    base = {"a": np.zeros(1, "u8"), "b": np.zeros(130, "i8"), "counter": np.array(4), "d": np.zeros(2, "i8")}
    advanced = {name: np.asarray(values + 5) for name, values in base.items()}
    merged = merge_models(create_rule(rule_name, 1.0), [[(base, 9, 0.0), (advanced, 1, 0.0), (base, 9, 0.0)]], base)
    assert np.frombuffer(merged, "i8").tolist() == [0] * 131 + [9, 0, 0]


def test_median_is_the_lower_weighted_median():
    rows = [[1, 9], [2, -3], [3, -4]]
    assert merge_rows("median", rows, [1, 1, 1]).tolist() == [2, -3]
    assert merge_rows("median", rows, [2, 1, 1]).tolist() == [1, -3]
    assert merge_rows("median", rows, [1, 1, 3]).tolist() == [3, -4]


def test_median_orders_negative_zero_first():
    assert np.signbit(merge_rows("median", [[0.0, -0.0], [-0.0, 0.0]], [1, 1])).tolist() == [True, True]


def test_median_refuses_two_groups():
    group = [({"w": np.ones(1)}, 1, 0.0)]
    with pytest.raises(ValueError, match="exactly 1 group"):
        merge_models(create_rule("median", None), [group, group])


def test_clipped_mean_scales_only_distant_updates():
    merged = merge_rows("clipped_mean", [[7, 9], [2, 1]], [1, 1], base=[1, 1], clip_distance=5.0)
    assert merged.tolist() == [3, 3]


def test_distance_ignores_integer_tensors():
    base = {"a": np.zeros(400, "f4"), "b": np.zeros(225, "f2"), "steps": np.array(0)}
    assert compute_distance({name: array + 2 for name, array in base.items()}, base) == 50


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("value", [1e300, 1e153])
def test_overflowing_distance_gives_the_base(value):
    assert merge_rows("clipped_mean", [[value] * 1000], [1], "F64", base=[2] * 1000).tolist() == [2] * 1000


def test_large_base_with_large_sample_count_stays_finite():
    assert np.isfinite(merge_rows("clipped_mean", [[0]], [2**40], "F64", base=[1e304])).all()


@pytest.mark.parametrize("rule_name", RULE_NAMES)
def test_inputs_may_share_one_buffer(rule_name):
    buffer = np.zeros(1, "f4")

    def generate_inputs():
        for value in (1, 2, 3):
            buffer[0] = value
            yield MergeInput(buffer.data.cast("B"), 1, 0.0)

    layout, rule = create_layout({"w": buffer}), create_rule(rule_name, 1.0)
    partial = rule.reduce_group(layout, 0, generate_inputs(), bytes(4))
    assert np.frombuffer(rule.combine_groups(layout, 0, [partial], 3, bytes(4)), "f4") == 2
    with pytest.raises(SchemaError, match="bytes, expected"):
        rule.combine_groups(layout, 0, [partial + b"\0"], 3, bytes(4))


@pytest.mark.parametrize("scales_weights", [True, False])
def test_one_small_site_scaled_by_1000_corrupts_only_the_mean(scales_weights):
    generator = np.random.default_rng(0)
    base, step = generator.normal(size=2000), generator.normal(scale=0.01, size=2000)
    rows = [base + step + generator.normal(scale=0.002, size=2000) for _ in range(10)]
    rows[0] = 1000 * rows[0] if scales_weights else base + 1000 * (rows[0] - base)
    step_norm = np.linalg.norm(step)
    errors = {
        name: np.linalg.norm(merge_rows(name, rows, [100] + [1000] * 9, "F32", base, 2 * step_norm) - base - step)
        for name in RULE_NAMES
    }
    assert errors["mean"] > 10 * step_norm
    assert errors["median"] < 0.1 * step_norm
    assert errors["clipped_mean"] < 0.1 * step_norm


@pytest.mark.parametrize("clip_distance", [None, 0.0, -1.0, math.inf, math.nan])
def test_invalid_clip_distance_is_refused(clip_distance):
    with pytest.raises(SwarmLedgerError, match="clip_distance"):
        create_rule("clipped_mean", clip_distance)


def test_unknown_rule_is_refused():
    with pytest.raises(SwarmLedgerError, match="'average', expected one of"):
        create_rule("average", None)
