"""Every encoding keeps the bits of unchanged values and the sign of non-negative tensors."""

import contextlib
from unittest import mock

import msgspec
import numpy as np
import pytest

from harness.reference_merge import merge_model
from swarmledger.merge import native
from swarmledger.merge.codecs import COMPRESSION_NAMES, create_codec
from swarmledger.merge.ring import codec as ring_codec
from swarmledger.merge.ring import lanes, payloads
from swarmledger.merge.ring.fitting import find_inaccurate_matrices
from swarmledger.merge.ring.segments import RingLayout
from swarmledger.merge.ring.summary import check_vector_resolution
from swarmledger.merge.schema import NUMPY_DTYPES, SchemaError
from tests.merge.helpers import FLOAT_NAMES, create_layout, split_chunks
from tests.merge.ring_rounds import RingRound
from tests.merge.test_codecs import get_bytes, run_round, use_numpy

SHAPE = (23, 150)
SAMPLE_COUNTS = [7, 1301, 97, 450]
SECURE_ENCODINGS = ["secure-int8", "secure-int2"]


def merge_updates(encoding, base, updates, clip_distance=None):
    """Return the model of two groups, after comparing it with that of the NumPy kernels and of the reference."""

    def run_merge():
        if encoding in SECURE_ENCODINGS:
            merged_encoding = encoding.removeprefix("secure-")
            ring_round = RingRound(base, updates, SAMPLE_COUNTS, clip_distance, 2, merged_encoding=merged_encoding)
            scale = ring_round.choose_scale()
            model, expected = ring_round.merge_updates(scale), ring_round.compute_expected_model(scale)
        else:
            rule = "clipped_mean" if clip_distance else "mean"
            entry, model, _ = run_round(
                encoding, base, updates, SAMPLE_COUNTS, rule, clip_distance, 2, format_version=6
            )
            expected = merge_model(entry, base, updates)
        assert get_bytes(model) == get_bytes(expected)
        return model

    with use_numpy():
        run_merge()
    return run_merge()


def create_models(dtype_name, base, create_update):
    """An odd vector precedes the matrix, so that no block is aligned with it."""
    dtype = NUMPY_DTYPES[dtype_name]
    tensors = [base, *(create_update() for _ in SAMPLE_COUNTS)]
    return [{"a": np.ones(37, dtype), "w": values.astype(dtype)} for values in tensors]


def create_moments(dtype_name, base_offset=0.0):
    generator = np.random.default_rng(0)
    moments = 10 ** generator.uniform(-6, 0, SHAPE) * (generator.random(SHAPE) > 0.1)
    return create_models(dtype_name, moments + base_offset, lambda: moments * generator.uniform(0, 2, SHAPE))


def create_partly_constant_models(dtype_name):
    """Return the models, and which elements no site changes: scattered ones, a column and a row."""
    generator = np.random.default_rng(0)
    base = generator.normal(size=SHAPE)
    base[::2, 3] = -0.0
    is_constant = generator.random(SHAPE) < 0.3
    is_constant[:, 3] = is_constant[9] = True

    def create_update():
        return np.where(is_constant, base, base + generator.normal(0, 0.1, SHAPE))

    return create_models(dtype_name, base, create_update), is_constant


@pytest.mark.parametrize("encoding", [*COMPRESSION_NAMES, *SECURE_ENCODINGS])
@pytest.mark.parametrize("dtype_name", FLOAT_NAMES)
@pytest.mark.parametrize(("base_offset", "clip_distance"), [(0, None), (0, 1.0), (-0.01, None), (-0.01, 1e9)])
def test_non_negative_updates_give_a_non_negative_matrix(encoding, dtype_name, base_offset, clip_distance):
    base, *updates = create_moments(dtype_name, base_offset)
    assert merge_updates(encoding, base, updates, clip_distance)["w"].astype("f8").min() >= 0


@pytest.mark.parametrize("encoding", ["int8", "int4", "int2", *SECURE_ENCODINGS])
def test_negative_mean_stays_negative(encoding):
    base, *updates = create_moments("F32", -10)
    assert merge_updates(encoding, base, updates, clip_distance=1.0)["w"].max() < -8
    base, *updates = create_moments("F32")
    updates[1]["w"][5, 5] = -100
    assert merge_updates(encoding, base, updates)["w"][5, 5] < -30


@pytest.mark.parametrize("encoding", COMPRESSION_NAMES)
@pytest.mark.parametrize("dtype_name", FLOAT_NAMES)
@pytest.mark.parametrize("clip_distance", [None, 1.0])
def test_unchanged_elements_keep_their_bits(encoding, dtype_name, clip_distance):
    (base, *updates), is_constant = create_partly_constant_models(dtype_name)
    merged = merge_updates(encoding, base, updates, clip_distance)["w"]
    assert merged[is_constant].tobytes() == base["w"][is_constant].tobytes()
    assert np.mean(merged[~is_constant] != base["w"][~is_constant]) > 0.7


@pytest.mark.parametrize("encoding", [*COMPRESSION_NAMES, *SECURE_ENCODINGS])
@pytest.mark.parametrize(
    ("dtype_name", "shape"), [("F32", (512, 256)), ("BF16", (900, 6)), ("F16", (1, 10, 700)), ("F64", (40, 3, 3, 3))]
)
def test_unchanged_rows_of_a_changed_matrix_keep_their_bits(encoding, dtype_name, shape):
    """No site changes every fifth row, and each changes about half of the others."""
    generator, row_count = np.random.default_rng(0), shape[1] if shape[0] == 1 else shape[0]
    values = generator.normal(size=shape).reshape(row_count, -1)

    def create_update():
        is_changed = (np.arange(row_count) % 5 > 0) & (generator.random(row_count) < 0.5)
        return (values + is_changed[:, None] * generator.normal(0, 0.3, values.shape)).reshape(shape)

    base, *updates = create_models(dtype_name, values.reshape(shape), create_update)
    merged = merge_updates(encoding, base, updates)
    merged_rows, base_rows, *site_rows = (model["w"].reshape(row_count, -1) for model in (merged, base, *updates))
    is_changed = np.any([rows != base_rows for rows in site_rows], axis=(0, 2))
    assert merged_rows[~is_changed].tobytes() == base_rows[~is_changed].tobytes()
    assert np.mean((merged_rows != base_rows).any(axis=1)[is_changed]) > 0.8


@pytest.mark.xfail(strict=True, reason="a masked sum has a flag for each row, and none for each element")
@pytest.mark.parametrize("encoding", SECURE_ENCODINGS)
def test_unchanged_elements_of_a_changed_row_keep_their_bits_in_a_secure_round(encoding):
    generator = np.random.default_rng(0)
    values = generator.normal(size=(512, 256))
    steps = 10 ** generator.uniform(-3, -1, (512, 1)) * (np.arange(256) % 5 > 0)
    base, *updates = create_models("F32", values, lambda: values + steps * generator.normal(size=values.shape))
    assert np.array_equal(merge_updates(encoding, base, updates)["w"][:, ::5], base["w"][:, ::5])


def test_sum_of_the_row_flags_does_not_count_the_sites():
    base, *updates = create_models("F32", np.zeros((4, 8)), lambda: np.zeros((4, 8)))
    for number, update in enumerate(updates):
        update["w"][:3] = 1 + number
    ring_round = RingRound(base, updates)
    payloads = [ring_round.encode_chunk(name, 0, ring_round.choose_scale()) for name in ring_round.updates]
    flags = np.array([lanes.unpack_payload(payload, 0, 16)[-6:-2] for payload in payloads])
    assert not flags[:, 3].any()
    assert len(set(abs(flags[:, :3]).ravel() >> 24)) == 12


@pytest.mark.parametrize("encoding", [*COMPRESSION_NAMES, *SECURE_ENCODINGS])
@pytest.mark.parametrize("dtype_name", FLOAT_NAMES)
def test_unchanged_tensors_keep_their_bits(encoding, dtype_name):
    """Multiplying by a pruning mask can change the sign of a zero, and no value."""
    (base, *updates), _ = create_partly_constant_models(dtype_name)
    frozen = {"frozen": base["w"], "vector": base["w"][:, 3].copy(), "pruned": base["w"]}
    resigned = {"pruned": np.where(base["w"] == 0, np.zeros_like(base["w"]), base["w"])}
    model = merge_updates(encoding, base | frozen, [update | frozen | resigned for update in updates])
    assert [name for name, values in frozen.items() if model[name].tobytes() != values.tobytes()] == []


def test_reference_reproduces_entries_of_format_3():
    base, *updates = create_moments("F64")
    base, *updates = ({**model, "frozen": base["w"].reshape(-1)} for model in (base, *updates))
    entry = run_round("int4", base, updates, SAMPLE_COUNTS)[0]
    model = merge_model(entry | {"format_version": 3}, base, updates)
    assert model["w"].min() < 0
    assert (model["frozen"] != base["frozen"]).any()


def test_masked_sums_of_format_3_give_the_model_of_format_3():
    """A list that was decided before the upgrade has no non-negative flags, and is committed in a later format."""
    base, *updates = create_moments("F32")
    ring_round = RingRound(base, updates, merged_encoding="int2")
    scale = msgspec.structs.replace(ring_round.choose_scale(), format_version=3, has_row_flags=False)
    ring_round.codec = ring_codec.RingCodec(ring_round.layout, "mean", None, bytes(range(32)), 16, "int2", False)
    with mock.patch.object(payloads, "NON_NEGATIVE_UNIT", 0), native.use_numpy_kernels():
        model = ring_round.merge_updates(scale)
    assert "format_version" not in ring_round.describe_entry(scale)["ring_scale"]
    assert get_bytes(model) == get_bytes(ring_round.compute_expected_model(scale))
    assert model["w"].min() < 0


def test_truncated_flags_are_refused():
    (base, update, *_), _ = create_partly_constant_models("F32")
    layout = create_layout(base)
    encoded = bytes(run_round("int2", base, [update])[2][-1][1])
    flag_size = int.from_bytes(encoded[:4], "little") - 2**31
    codec, base_chunk = create_codec(layout, "int2", "mean", None, b""), split_chunks(layout, base)[1]
    for flags in (encoded[4 : 4 + flag_size // 2], b"\xff" * flag_size):
        with pytest.raises(SchemaError, match="flags of a chunk"):
            codec.decode_merged(
                1, (2**31 + len(flags)).to_bytes(4, "little") + flags + encoded[4 + flag_size :], base_chunk
            )


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_vector_that_every_site_clamps_at_zero_is_non_negative_in_a_secure_round(dtype):
    generator = np.random.default_rng(0)
    base = {"bias": generator.normal(0, 0.1, 512).astype(dtype)}
    updates = [{"bias": (base["bias"] + generator.normal(0, 0.001, 512)).clip(0).astype(dtype)} for _ in SAMPLE_COUNTS]
    assert merge_updates(SECURE_ENCODINGS[0], base, updates)["bias"].min() == 0


def create_models_with_constants(dtype_name, shape, constant, seed):
    """Return the models, and which elements hold `constant` in all of them. The others have steps of about 0.01."""
    generator = np.random.default_rng(seed)
    is_constant = generator.random(shape) < generator.choice([0.01, 0.5, 0.9])
    is_constant.flat[generator.choice(is_constant.size, 2, replace=False)] = True, False
    base = np.where(is_constant, constant, generator.normal(0, 0.05, shape))
    models = create_models(dtype_name, base, lambda: base + ~is_constant * generator.normal(0, 0.01, shape))
    return models, is_constant


def measure_relative_error(base, updates, merged):
    """Return the L2 error of the tensor `w`, divided by the sites' mean step."""
    steps = [update["w"].astype("f8") - base["w"].astype("f8") for update in updates]
    error = merged["w"].astype("f8") - base["w"].astype("f8") - np.average(steps, 0, SAMPLE_COUNTS)
    return np.linalg.norm(error) / np.average([np.linalg.norm(step) for step in steps], 0, SAMPLE_COUNTS)


LARGE_CONSTANTS = [
    *(("F64", value) for value in (1e30, -1e300)),
    *(("F32", value) for value in (-1e9, 1e20, float(np.finfo("f4").min), float(np.finfo("f4").max))),
    *(("BF16", value) for value in (-1e9, -(2.0**127))),
    ("F16", -65504.0),
]


@pytest.mark.parametrize("encoding", [*COMPRESSION_NAMES, *SECURE_ENCODINGS])
@pytest.mark.parametrize(("dtype_name", "constant"), LARGE_CONSTANTS)
@pytest.mark.parametrize("clip_distance", [None, 1e3])
def test_vector_with_large_constants_is_trained(encoding, dtype_name, constant, clip_distance):
    for seed in range(3):
        (base, *updates), is_constant = create_models_with_constants(dtype_name, (700,), constant, seed)
        merged = merge_updates(encoding, base, updates, clip_distance)
        assert merged["w"][is_constant].tobytes() == base["w"][is_constant].tobytes()
        assert measure_relative_error(base, updates, merged) < (0.05 if base["w"].itemsize == 2 else 1e-6)


@pytest.mark.parametrize("encoding", [*COMPRESSION_NAMES, *SECURE_ENCODINGS])
@pytest.mark.parametrize(("dtype_name", "constant"), LARGE_CONSTANTS)
def test_matrix_with_large_constants_is_trained_or_withheld(encoding, dtype_name, constant):
    """The codes of a 16-bit matrix must hold the dither of its constants, so a secure round may withhold it."""
    max_error = {"int4": 0.2, "int2": 0.7, "secure-int2": 0.7}.get(encoding, 0.05)
    for seed in range(3):
        (base, *updates), is_constant = create_models_with_constants(dtype_name, SHAPE, constant, seed)
        if encoding in SECURE_ENCODINGS and base["w"].itemsize == 2:
            ring_round = RingRound(base, updates, SAMPLE_COUNTS, group_count=2)
            if find_inaccurate_matrices(ring_round.choose_scale(), ring_round.weigh_updates()) == ["w"]:
                continue
        merged = merge_updates(encoding, base, updates)
        assert merged["w"][is_constant].tobytes() == base["w"][is_constant].tobytes()
        assert measure_relative_error(base, updates, merged) < max_error


@pytest.mark.parametrize("dtype_name", ["F32", "F64"])
@pytest.mark.parametrize("exponent", range(8, 39, 2))
def test_vector_with_a_decaying_mask_value_is_trained_in_a_secure_round(dtype_name, exponent):
    (base, *updates), is_large = create_models_with_constants(dtype_name, (700,), -(10.0**exponent), 0)
    for update in updates:
        update["w"][is_large] *= 0.999
    merged = merge_updates(SECURE_ENCODINGS[0], base, updates)
    for is_selected, max_error in ((is_large, 1e-4), (~is_large, 1e-6)):
        models = [{"w": item["w"][is_selected]} for item in (base, *updates, merged)]
        assert measure_relative_error(models[0], models[1:-1], models[-1]) < max_error


@pytest.mark.parametrize("dtype_name", ["F32", "F64"])
@pytest.mark.parametrize("exponent", range(8, 39, 2))
def test_vector_with_a_decaying_mask_value_is_trained_or_refused_in_format_5(dtype_name, exponent):
    (base, *updates), is_constant = create_models_with_constants(dtype_name, (700,), -(10.0**exponent), 0)
    for update in updates:
        update["w"][is_constant] *= 0.999
    ring_round = RingRound(base, updates, format_version=5)
    for chunks in ring_round.chunks.values():
        results = ring_round.codec.measure_chunks(dict(enumerate(chunks)), ring_round.base_chunks, 1)
        refusal = pytest.raises(SchemaError, match="tensor 'w' has a large value that changes")
        with refusal if exponent > 14 else contextlib.nullcontext():
            check_vector_resolution(RingLayout(ring_round.layout), [item.measurement for item in results.values()])
    if exponent <= 14:
        merged = RingRound(base, updates, SAMPLE_COUNTS, format_version=5).merge_updates()
        models = [{"w": item["w"][~is_constant]} for item in (base, *updates, merged)]
        assert measure_relative_error(models[0], models[1:-1], models[-1]) < 0.05
