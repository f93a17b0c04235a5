"""What is particular to int2. test_codecs.py compares it with the reference."""

import numpy as np
import pytest

from harness.reference_merge import merge_model
from swarmledger.merge import native, quantization
from swarmledger.merge.codecs import create_codec
from swarmledger.merge.quantization import Quantization
from swarmledger.merge.schema import NUMPY_DTYPES, SchemaError
from tests.merge.helpers import FLOAT_NAMES, create_layout, split_chunks
from tests.merge.ring_rounds import RingRound
from tests.merge.test_codecs import SEED, create_steps, get_bytes, run_round, use_numpy


def merge_checked(base, updates, **options):
    """Return the model and the encodings, after comparing both implementations with the reference."""
    entry, model, encodings = run_round("int2", base, updates, **options)
    assert get_bytes(model) == get_bytes(merge_model(entry, base, updates))
    with use_numpy():
        assert get_bytes(run_round("int2", base, updates, **options)[1]) == get_bytes(model)
    return model, encodings


def measure_error(base, updates, model):
    mean = np.mean([update["w"] for update in updates], axis=0, dtype="f8")
    return np.linalg.norm(model["w"] - mean) / np.linalg.norm(mean - base["w"])


@pytest.mark.parametrize("distribution", ["gaussian", "outlier", "two_elements", "constant"])
def test_mean_of_many_estimates_converges_to_the_step(distribution):
    """Every block has the same step and its own signs. An unbiased mean of 4,096 has an error of 0.52 / 64."""
    step = np.random.default_rng(0).normal(size=256).astype("f4")
    if distribution == "outlier":
        step[7] = 300
    elif distribution == "two_elements":
        step = np.array([1, 0.3] + [-1e-9] * 254, "f4")
    elif distribution == "constant":
        step[:] = 1
    updates = [{"w": np.tile(step, (4096, 1))}]
    estimates = run_round("int2", {"w": np.zeros((4096, 256), "f4")}, updates)[1]["w"]
    assert np.linalg.norm(estimates - step) < 0.6 * np.linalg.norm(updates[0]["w"])
    assert np.linalg.norm(estimates.mean(axis=0) - step) < 0.015 * np.linalg.norm(step)


def test_non_negative_step_is_unbiased_and_only_clamped_in_a_non_negative_matrix():
    """A negative weight in each block of 128 turns the clamp off, and leaves the differences as they are."""
    step = np.array([1, 0.3] + [1e-9] * 254, "f4")
    zeros = np.zeros((4096, 256), "f4")
    signed = zeros.copy()
    signed[:, [0, 128]] = -2 * step[[0, 128]]
    estimates, clamped = (
        run_round("int2", {"w": base}, [{"w": base + step}])[1]["w"] - base for base in (signed, zeros)
    )
    assert np.linalg.norm(estimates - step) < 0.6 * np.linalg.norm(zeros + step)
    assert np.linalg.norm(estimates.mean(axis=0) - step) < 0.015 * np.linalg.norm(step)
    assert estimates.min() < 0
    assert np.allclose(clamped, estimates.clip(min=0), rtol=0, atol=1e-6)


@pytest.mark.parametrize(("site_count", "expected"), [(1, 0.53), (16, 0.376)])
def test_errors_of_sites_with_the_same_step_average_out(site_count, expected):
    base, updates = create_steps(1)
    model = run_round("int2", base, updates * site_count)[1]
    assert measure_error(base, updates, model) == pytest.approx(expected, abs=0.01)


@pytest.mark.parametrize("dtype_name", FLOAT_NAMES)
@pytest.mark.parametrize("width", [16, 50, 300])
def test_rows_that_no_site_changes_keep_their_bits(dtype_name, width):
    base, updates = create_steps(3, shape=(120, width))
    is_changed = np.random.default_rng(1).random((3, 120, 1)) < 0.2
    tensors = [
        base["w"],
        *(np.where(rows, item["w"], base["w"]) for rows, item in zip(is_changed, updates, strict=True)),
    ]
    dtype = NUMPY_DTYPES[dtype_name]
    base, *updates = ({"a": np.ones(5, dtype), "w": values.astype(dtype)} for values in tensors)
    model = merge_checked(base, updates, group_count=2)[0]
    assert np.array_equal((model["w"] != base["w"]).any(axis=1), is_changed.any(axis=0)[:, 0])


@pytest.mark.parametrize("dtype_name", FLOAT_NAMES)
@pytest.mark.parametrize("sparsity", [0.01, 0.5, 0.95])
def test_pruned_weights_stay_zero(dtype_name, sparsity):
    base, updates = create_steps(3, shape=(60, 300))
    is_kept = np.random.default_rng(1).random((60, 300)) > sparsity
    base, *updates = ({"w": (item["w"] * is_kept).astype(NUMPY_DTYPES[dtype_name])} for item in (base, *updates))
    model, encodings = merge_checked(base, updates)
    assert model["w"][~is_kept].tobytes() == base["w"][~is_kept].tobytes()
    if dtype_name == "F32":
        assert measure_error(base, updates, model) < 0.6
        # Each chunk has one block: 13 bytes of headers, 66 of codes and 1 for the mask.
        assert np.median([len(chunk) for chunks in encodings for chunk in chunks]) == 80


def test_zeros_of_the_base_can_change():
    base, updates = create_steps(2)
    updates = [{"w": update["w"] - base["w"]} for update in updates]
    base = {"w": np.zeros_like(base["w"])}
    assert measure_error(base, updates, merge_checked(base, updates)[0]) < 0.6


@pytest.mark.parametrize("dtype", ["f8", "f4"])
def test_corrupt_mask_is_refused_or_decoded_equally(dtype):
    base = {"w": np.arange(100, dtype=dtype).reshape(2, 50)}
    update = {"w": base["w"] + (np.arange(50) > 30)}
    layout = create_layout(base)
    encoded = bytes(run_round("int2", base, [{"w": update["w"].astype(dtype)}])[2][0][0])
    assert encoded.endswith(bytes([0x82, 0, 30, 50, 80]))
    inputs = [encoded[:-length] for length in range(1, 7)]
    inputs += [encoded[:i] + bytes([value]) + encoded[i:][1:] for i in range(-5, 0) for value in range(256)]

    def decode_chunk(data):
        try:
            return create_codec(layout, "int2", "mean", None, b"").decode_merged(0, data, split_chunks(layout, base)[0])
        except SchemaError:
            return None

    results = [decode_chunk(data) for data in inputs]
    assert results[:6] == [None] * 6
    assert 0 < results.count(None) < len(results)
    with use_numpy():
        assert [decode_chunk(data) for data in inputs] == results


def test_signs_differ_by_round():
    base, updates = create_steps(1)
    errors = [run_round("int2", base, updates, seed=seed)[1]["w"] - updates[0]["w"] for seed in (SEED, SEED[::-1])]
    assert abs(np.corrcoef(errors[0].reshape(-1), errors[1].reshape(-1))[0, 1]) < 0.02


@pytest.mark.parametrize("dtype_name", FLOAT_NAMES)
def test_secure_round_encodes_the_merged_difference(dtype_name):
    base, updates = create_steps(4)
    models = ({**item, "bias": item["w"][0, :37], "frozen": base["w"][:9]} for item in (base, *updates))
    base, *updates = ({name: item[name].astype(NUMPY_DTYPES[dtype_name]) for name in item} for item in models)
    ring_round = RingRound(base, updates, merged_encoding="int2")
    scale = ring_round.choose_scale()
    model = ring_round.merge_updates(scale)
    assert get_bytes(model) == get_bytes(ring_round.compute_expected_model(scale))
    assert model["frozen"].tobytes() == base["frozen"].tobytes()
    assert model["bias"].tobytes() == RingRound(base, updates).merge_updates(scale)["bias"].tobytes()
    if dtype_name in ("F32", "F64"):
        assert measure_error(base, updates, model) == pytest.approx(0.365, abs=0.01)


@pytest.mark.parametrize("merged_encoding", ["int8", "int2"])
@pytest.mark.parametrize("dtype_name", FLOAT_NAMES)
def test_secure_round_keeps_pruned_zeros_unless_a_site_changes_one(dtype_name, merged_encoding):
    base, updates = create_steps(4)
    is_kept = np.random.default_rng(1).random(base["w"].shape) > 0.8
    base, *updates = ({"w": (item["w"] * is_kept).astype(NUMPY_DTYPES[dtype_name])} for item in (base, *updates))
    regrown_index = tuple(np.argwhere(~is_kept)[0])
    updates[2]["w"][regrown_index] = 0.4
    ring_round = RingRound(base, updates, group_count=2, merged_encoding=merged_encoding)
    scale = ring_round.choose_scale()
    model = ring_round.merge_updates(scale)
    assert get_bytes(model) == get_bytes(ring_round.compute_expected_model(scale))
    assert float(model["w"][regrown_index]) == pytest.approx(0.1, abs=0.02)
    # The first run, which has the regrown weight, is shorter than two rows.
    assert model["w"][2:][~is_kept[2:]].tobytes() == base["w"][2:][~is_kept[2:]].tobytes()


@pytest.mark.skipif(not native.IS_AVAILABLE, reason="needs the native module")
@pytest.mark.parametrize("code_bits", [2, 8])
def test_bfloat16_sums_round_once_at_every_scale(code_bits):
    """A base far below an int8 difference decides its tie. The outer scales give subnormal and limited sums."""
    generator = np.random.default_rng(0)
    scales = 2.0 ** np.arange(-160, 140).repeat(4 * 256)
    factors = 2.0 ** generator.integers(-60, 3, len(scales)) * generator.normal(size=len(scales))
    base = (scales * factors).clip(-3e38, 3e38).astype(NUMPY_DTYPES["BF16"]).tobytes()
    differences = (scales * generator.normal(size=len(scales))).tobytes()
    runs = Quantization(np.array([native.KERNEL_TYPES.index("BF16"), 0, len(scales), 0], "i8").tobytes(), code_bits)
    codes = quantization.quantize_differences(runs, differences, base, 1)
    assert native.kernels.quantize_differences(runs, differences, base, 1) == codes
    expected = quantization.apply_codes(runs, codes, base, b"")
    assert native.kernels.run_calls((("apply_codes", (runs, codes, base, b"")),)) == [expected]
