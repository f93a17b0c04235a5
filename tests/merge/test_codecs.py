"""Every encoding and merge rule, through the codec interface, against the independent reference."""

import math
import re
from pathlib import Path
from unittest import mock

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from harness.reference_merge import merge_model, merge_slice
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.settings import parse_settings, update_settings
from swarmledger.merge import layout as layout_module
from swarmledger.merge import native
from swarmledger.merge.codecs import COMPRESSION_NAMES, MergeInput, create_codec
from swarmledger.merge.codecs.batch_merger import merge_chunks
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.quantization import CODE_BITS
from swarmledger.merge.rules import RULE_NAMES
from swarmledger.merge.schema import FLOAT_DTYPES, NUMPY_DTYPES, SchemaError, TensorSpec
from tests.merge.helpers import (
    FLOAT_NAMES,
    STATISTICS_TENSORS,
    create_layout,
    create_random_bits,
    create_variance_models,
    seeded,
    split_chunks,
)

SEED = bytes(range(32))
COMBINATIONS = [(name, rule) for name in COMPRESSION_NAMES for rule in ("mean", "clipped_mean")]
COMBINATIONS.append(("lossless", "median"))

requires_native = pytest.mark.skipif(not native.IS_AVAILABLE, reason="installed without a C compiler")


def use_numpy():
    return mock.patch.object(native, "IS_AVAILABLE", False)


def encode_chunk(codec, index, chunk, base, sample_count, member_name):
    return codec.encode_chunks({index: chunk}, {index: base}, sample_count, member_name)[index]


def run_round(
    compression,
    base,
    updates,
    sample_counts=None,
    rule="mean",
    clip_distance=None,
    group_count=1,
    seed=SEED,
    widths=(),
    format_version=4,
):
    """Return the entry, the merged tensors, and the encoded chunks of each update and then of the merged model.

    `widths` has the `code_bits` of the first updates.
    """
    layout = create_layout(base)
    codec, base_chunks = create_codec(layout, compression, rule, clip_distance, seed), split_chunks(layout, base)
    entry = {"compression": compression, "merge": rule, "clip_distance": clip_distance, "parent_hash": seed.hex()}
    entry["format_version"] = format_version
    entry["updates"], encodings, groups = [], [], {}
    for number, (update, sample_count) in enumerate(zip(updates, sample_counts or [1] * len(updates), strict=True)):
        name, group = f"sité-{number}", -number % group_count
        batch = dict(enumerate(split_chunks(layout, update))), dict(enumerate(base_chunks))
        code_bits = widths[number] if number < len(widths) else 0
        site_codec = create_codec(layout, compression, rule, clip_distance, seed, code_bits, format_version >= 6)
        chunks, shares = zip(*site_codec.encode_chunks(*batch, sample_count, name).values(), strict=True)
        distance = math.sqrt(math.fsum(shares))
        entry["updates"].append({"member": name, "group": group, "sample_count": sample_count, "distance": distance})
        entry["updates"][-1] |= {"code_bits": code_bits} if code_bits else {}
        groups.setdefault(group, []).append((chunks, sample_count, distance))
        encodings.append(chunks)
    total_sample_count, merged, data = sum(fields["sample_count"] for fields in entry["updates"]), [], b""
    for index, base_chunk in enumerate(base_chunks):
        partials = [
            codec.sum_inputs(index, [MergeInput(chunks[index], *rest) for chunks, *rest in groups[group]], base_chunk)
            for group in sorted(groups)
        ]
        merged.append(codec.combine_sums(index, partials, total_sample_count, base_chunk))
        data += codec.decode_merged(index, merged[-1], base_chunk)
    if group_count == 1:
        inputs = {
            index: [MergeInput(chunks[index], *rest) for chunks, *rest in groups[0]] for index in range(len(merged))
        }
        results = merge_chunks(layout, codec, inputs, dict(enumerate(base_chunks)), total_sample_count).values()
        assert ([encoded for encoded, _ in results], b"".join(chunk for _, chunk in results)) == (merged, data)
    model, offset = {}, 0
    for spec in layout.tensors:
        model[spec.name] = np.frombuffer(data, base[spec.name].dtype, base[spec.name].size, offset).reshape(spec.shape)
        offset += model[spec.name].nbytes
    return entry, model, [*encodings, merged]


def get_bytes(model):
    return {name: values.tobytes() for name, values in model.items()}


def create_tensor(generator, dtype_name, shape, distribution, sample_count=1, base=None):
    dtype, size = NUMPY_DTYPES[dtype_name], math.prod(shape)
    values = create_random_bits(generator, dtype_name, size)
    if dtype not in FLOAT_DTYPES:
        return (generator.random(size) < 0.3 if dtype_name == "BOOL" else values).reshape(shape)
    limits = ml_dtypes.finfo(dtype)
    limit, tiny = min(float(limits.max), 2.0**1013 / sample_count), float(limits.smallest_subnormal)
    with np.errstate(all="ignore"):
        if distribution == "bits":
            values = np.nan_to_num(values.astype("f8"))
        elif distribution == "extremes":
            values = generator.choice([limit, -limit, 0.99 * limit, 0.0, -0.0, tiny], size)
        elif distribution == "subnormal":
            values = generator.integers(-300, 300, size) * tiny
        elif base is None:
            values = generator.normal(size=size)
        else:
            is_changed = generator.random(size) < (0.004 if distribution == "sparse" else 1)
            origin = base.reshape(-1).astype("f8")
            values = np.where(is_changed, origin + generator.normal(0, 0.05, size), origin)
    return values.clip(-limit, limit).astype(dtype).reshape(shape)


@st.composite
def draw_round(draw):
    shapes = st.lists(st.integers(0, 30), max_size=2) | st.tuples(st.integers(1, 5), st.integers(1, 300))
    specs = draw(st.lists(st.tuples(st.sampled_from(FLOAT_NAMES * 4 + list(NUMPY_DTYPES)), shapes), max_size=6))
    specs.append((draw(st.sampled_from(FLOAT_NAMES)), (3, draw(st.integers(2, 400)))))
    distributions = st.sampled_from(["normal", "sparse", "bits", "extremes", "subnormal"])
    generator, base_distribution = np.random.default_rng(draw(st.integers(0, 2**32))), draw(distributions)
    base = {f"t{i}": create_tensor(generator, *spec, base_distribution) for i, spec in enumerate(specs)}
    sample_counts = draw(st.lists(st.sampled_from([1, 3, 50_000, 2**40 - 1, 2**40]), min_size=1, max_size=5))
    updates = []
    for count in sample_counts:
        distribution = draw(st.just(base_distribution) | distributions)
        tensors = zip(base, specs, strict=True)
        updates.append(
            {name: create_tensor(generator, *spec, distribution, count, base[name]) for name, spec in tensors}
        )
    return base, updates, sample_counts


@pytest.mark.parametrize(("compression", "rule"), COMBINATIONS)
@pytest.mark.parametrize("version", [4, 6])
@seeded
@given(inputs=draw_round(), clip_distance=st.sampled_from([0.5, 1e30]), group_count=st.integers(1, 3))
def test_both_implementations_match_the_reference(compression, rule, version, inputs, clip_distance, group_count):
    arguments = (compression, *inputs, rule, clip_distance, 1 if rule == "median" else group_count, SEED, (), version)
    entry, model, _ = run_round(*arguments)
    assert get_bytes(model) == get_bytes(merge_model(entry, *inputs[:2]))
    assert all(np.isfinite(values.astype("f8")).all() for values in model.values())
    with use_numpy():
        numpy_entry, numpy_model, _ = run_round(*arguments)
    assert get_bytes(numpy_model) == get_bytes(merge_model(numpy_entry, *inputs[:2]))
    distances = [[fields["distance"] for fields in item["updates"]] for item in (entry, numpy_entry)]
    assert distances[0] == pytest.approx(distances[1], rel=1e-12, abs=0)


@requires_native
@pytest.mark.parametrize("compression", CODE_BITS)
@seeded
@given(inputs=draw_round())
def test_native_and_numpy_codes_are_identical(compression, inputs):
    base, updates, sample_counts = inputs
    names = [
        name
        for name, values in base.items()
        if min(values.shape, default=0) > 1 and values.ndim == 2 and values.dtype in FLOAT_DTYPES
    ]
    base, *updates = ({name: model[name] for name in names} for model in (base, *updates))

    def create_long_delta(*_):
        yield from ()
        return bytes(4096)

    # Only the native module can choose a lossless delta instead of codes.
    with mock.patch("swarmledger.merge.delta.create_encoding_steps", create_long_delta):
        encodings = run_round(compression, base, updates, sample_counts, group_count=2)[2]
        with use_numpy():
            assert run_round(compression, base, updates, sample_counts, group_count=2)[2] == encodings


def test_documentation_quotes_the_reference():
    root = Path(__file__).parents[2]
    code, *_ = re.findall(r"```python\n(.*?)```", (root / "spec" / "merge.md").read_text(), re.DOTALL)
    assert code.startswith("def quantize(")
    assert code + "\n\n" in (root / "harness" / "reference_merge.py").read_text()


def create_steps(site_count, draw_step=np.random.Generator.normal, shape=(200, 500)):
    generator = np.random.default_rng(0)
    base = generator.normal(size=shape).astype("f4")
    return {"w": base}, [{"w": base + 0.01 * draw_step(generator, size=shape).astype("f4")} for _ in range(site_count)]


@pytest.mark.parametrize("draw_step", [np.random.Generator.normal, np.random.Generator.laplace])
@pytest.mark.parametrize("sample_counts", [[1], [100] * 12, [5, 50, 500, 5000, 50_000]])
def test_int8_difference_is_within_two_percent(draw_step, sample_counts):
    base, updates = create_steps(len(sample_counts), draw_step)
    exact, quantized = (run_round(name, base, updates, sample_counts)[1]["w"] for name in ("lossless", "int8"))
    assert 0 < np.linalg.norm(quantized - exact) < 0.02 * np.linalg.norm(exact - base["w"])


def test_int4_rounding_is_unbiased_and_independent_between_sites_and_rounds():
    base, step = {"w": np.zeros((512, 128), "f4")}, np.full((512, 128), 0.3, "f4")
    step[:, 0] = 7
    layout = create_layout(base)

    def decode_update(seed, member_name):
        codec, values = create_codec(layout, "int4", "mean", None, seed), b""
        for index, chunk in enumerate(split_chunks(layout, {"w": step})):
            encoded = encode_chunk(codec, index, chunk, bytes(len(chunk)), 1, member_name)[0]
            values += codec.decode_merged(index, encoded, bytes(len(chunk)))
        return np.frombuffer(values, "f4").reshape(step.shape)[:, 1:].reshape(-1)

    samples = [decode_update(seed, name) for seed in (SEED, SEED[::-1]) for name in ("a", "b", "c")]
    samples.append(np.roll(samples[0], 1))
    assert np.abs(np.mean(samples, axis=1) - 0.3).max() < 0.01
    assert np.abs(np.corrcoef(samples) - np.eye(len(samples))).max() < 0.02


@pytest.mark.parametrize("compression", CODE_BITS)
def test_result_is_independent_of_the_chunk_size_and_of_slicing(compression):
    base, updates = create_steps(3, shape=(70, 99))
    base, *updates = ({**model, "a": model["w"][0, :37]} for model in (base, *updates))
    entry, model, encodings = run_round(compression, base, updates)
    with mock.patch.object(layout_module, "MIN_CHUNK_SIZE", 8192):
        _, other_model, other_encodings = run_round(compression, base, updates)
    assert len(other_encodings[0]) < len(encodings[0])
    assert get_bytes(other_model) == get_bytes(model)
    expected, origin, *values = (item["w"].reshape(-1)[256 - 37 : 1024 - 37] for item in (model, base, *updates))
    assert merge_slice(entry, origin, values, 256, 2).tobytes() == expected.tobytes()


@pytest.mark.parametrize("compression", CODE_BITS)
def test_vectors_stay_exact_and_frozen_tensors_keep_their_bits(compression):
    base, updates = create_steps(3, shape=(40, 50))
    frozen = np.where(base["w"] > 1, np.float32(-0.0), base["w"])
    base, *updates = (
        {**model, "frozen": frozen, "variance": model["w"][0] ** 2, "count": (model["w"] * 1000).astype("i8")}
        for model in (base, *updates)
    )
    exact, quantized = (get_bytes(run_round(name, base, updates, [3, 5, 7])[1]) for name in ("lossless", compression))
    assert [name for name in ("count", "variance", "w") if quantized[name] != exact[name]] == ["w"]
    assert quantized["frozen"] == frozen.tobytes()


@pytest.mark.parametrize(("compression", "fraction"), [("int8", 0.2542), ("int4", 0.1292), ("int2", 0.06476)])
def test_encoded_size(compression, fraction):
    base, updates = create_steps(1, shape=(2048, 2048))
    changed, unchanged, merged = (sum(map(len, chunks)) for chunks in run_round(compression, base, [*updates, base])[2])
    assert changed == pytest.approx(merged, rel=1e-4)
    assert merged == pytest.approx(fraction * base["w"].nbytes, rel=0.001)
    assert unchanged < 0.0004 * base["w"].nbytes
    codec = create_codec(create_layout(base), compression, "mean", None, SEED)
    # The estimate leaves out each chunk's header.
    assert codec.estimate_encoded_fraction() == pytest.approx(fraction, abs=0.0002)


@pytest.mark.parametrize("compression", COMPRESSION_NAMES)
@pytest.mark.parametrize("shape", [(600,), (2, 300)])
@pytest.mark.parametrize(
    ("dtype_name", "value"),
    [*((name, value) for name in FLOAT_NAMES for value in (math.nan, -math.inf)), ("F64", 1e300), ("BOOL", 2)],
)
def test_invalid_value_is_refused(compression, shape, dtype_name, value):
    base = np.zeros(shape, NUMPY_DTYPES[dtype_name])
    update = base.copy()
    (update.view("u1") if dtype_name == "BOOL" else update).flat[555] = value
    for is_native in {native.IS_AVAILABLE, False}:
        with mock.patch.object(native, "IS_AVAILABLE", is_native), pytest.raises(SchemaError, match=r"'w' .* 555 has"):
            run_round(compression, {"w": base}, [{"w": update}], [2**40])


@pytest.mark.parametrize("compression", COMPRESSION_NAMES)
@pytest.mark.parametrize("dtype", ["f8", "f4", "f2"])
def test_corrupt_input_is_refused_or_decoded_equally(compression, dtype):
    base, updates = create_steps(1, shape=(1, 100))
    base, update = ({"a": item["w"][0, :20].astype(dtype), "w": item["w"].astype(dtype)} for item in (base, *updates))
    layout, generator = create_layout(base), np.random.default_rng(0)
    base_chunk, encoded = split_chunks(layout, base)[0], bytes(run_round(compression, base, [update])[2][0][0])
    truncated = [encoded[:size] for size in range(len(encoded))] + [encoded + b"\0"]
    corrupt = [encoded[:i] + generator.bytes(1) + encoded[i + 1 :] for i in range(len(encoded))]

    def decode_chunk(data):
        codec = create_codec(layout, compression, "mean", None, SEED)
        try:
            decoded = bytes(codec.decode_merged(0, data, base_chunk))
        except SchemaError:
            with pytest.raises(SchemaError):
                codec.sum_inputs(0, [MergeInput(data, 1, 0.0)], base_chunk)
            return None
        assert len(decoded) == len(base_chunk)
        return decoded

    results = [decode_chunk(data) for data in truncated + corrupt]
    assert results[: len(truncated)] == [None] * len(truncated)
    with use_numpy():
        assert [decode_chunk(data) for data in truncated + corrupt] == results


@pytest.mark.parametrize("compression", COMPRESSION_NAMES)
def test_wrong_sizes_are_refused(compression):
    codec, chunk = (
        create_codec(create_layout({"w": np.zeros((2, 8), "f4")}), compression, "mean", None, SEED),
        bytes(64),
    )
    partial = codec.sum_inputs(0, [MergeInput(encode_chunk(codec, 0, chunk, chunk, 1, "a")[0], 1, 0.0)], chunk)
    for arguments in [(0, chunk[4:], chunk), (0, chunk, chunk[4:]), (1, chunk, chunk), (-1, chunk, chunk)]:
        with pytest.raises(SchemaError, match="chunk"):
            encode_chunk(codec, *arguments, 1, "a")
    with pytest.raises(SchemaError, match="bytes, expected"):
        codec.combine_sums(0, [partial[:-8]], 1, chunk)


@pytest.mark.parametrize(
    ("compression", "rule"), [("int8", "median"), ("int4", "median"), ("int2", "median"), ("int1", "mean")]
)
def test_unsupported_combination_is_refused(compression, rule):
    with pytest.raises(SwarmLedgerError, match=compression):
        create_codec(create_layout({"w": np.zeros(1)}), compression, rule, None, SEED)


@pytest.mark.parametrize("compression", COMPRESSION_NAMES)
@pytest.mark.parametrize("rule", RULE_NAMES)
def test_settings_accept_exactly_the_supported_combinations(compression, rule):
    settings, values = (
        parse_settings({"name": "study", "clip_distance": 1}),
        {"compression": compression, "merge": rule},
    )
    if (compression, rule) in COMBINATIONS:
        assert update_settings(settings, values).compression == compression
    else:
        with pytest.raises(LedgerError, match='"median" needs compression = "lossless"'):
            update_settings(settings, values)


@requires_native
@pytest.mark.parametrize("compression", CODE_BITS)
def test_small_bfloat16_steps_take_no_more_bytes_than_lossless(compression):
    base, updates = create_steps(3, lambda generator, size: 0.2 * generator.normal(size=size))
    base, *updates = ({"w": model["w"].astype(ml_dtypes.bfloat16)} for model in (base, *updates))
    entry, model, encodings = run_round(compression, base, updates)
    assert get_bytes(model) == get_bytes(merge_model(entry, base, updates))
    deltas = run_round("lossless", base, [*updates, model])[2][:-1]
    for chunks, delta_chunks in zip(encodings, deltas, strict=True):
        assert all(len(chunk) <= len(delta) + 12 for chunk, delta in zip(chunks, delta_chunks, strict=True))


@pytest.mark.parametrize(("dtype_name", "count"), [("F16", 0x7BFF), ("BF16", 0x7F7F)])
def test_every_16_bit_value_is_widened_and_rounded_like_the_reference(dtype_name, count):
    """The mean of a value and its successor is near a tie, and unequal sample counts move it to either side."""
    bits = np.arange(count, dtype="u2") | np.array([[0], [0x8000]], "u2")
    base, update = ({"w": values.view(NUMPY_DTYPES[dtype_name])} for values in (bits, bits + 1))
    for sample_counts in ([1, 1], [31, 33], [33, 31]):
        entry, model, _ = run_round("int8", base, [base, update], sample_counts)
        assert get_bytes(model) == get_bytes(merge_model(entry, base, [base, update]))


@pytest.mark.parametrize("compression", CODE_BITS)
@pytest.mark.parametrize(("name", "shape"), STATISTICS_TENSORS)
def test_statistics_stay_exact_whatever_their_shape(compression, name, shape):
    base, updates = create_variance_models(name, shape)
    entry, model, _ = run_round(compression, base, updates)
    assert get_bytes(model) == get_bytes(run_round("lossless", base, updates)[1])
    assert get_bytes(model) == get_bytes(merge_model(entry, base, updates))
    # The reference still gives the result of an entry of format 2.
    assert merge_model(entry | {"format_version": 2}, base, updates)[name].min() < 0


@pytest.mark.parametrize("name", ["fc_var.weight", "var.blocks.0.weight", "covar", "layers/dense/vars/0"])
def test_a_matrix_is_quantized_unless_its_name_ends_as_a_variance(name):
    base, updates = create_variance_models(name, (16, 32))
    entry, model, _ = run_round("int8", base, updates)
    assert get_bytes(model) != get_bytes(run_round("lossless", base, updates)[1])
    assert get_bytes(model) == get_bytes(merge_model(entry, base, updates))


@requires_native
@pytest.mark.parametrize(("step_scale", "is_delta"), [(0.001, True), (0.1, False)])
def test_sample_of_a_large_chunk_selects_the_shorter_encoding(step_scale, is_delta):
    generator = np.random.default_rng(0)
    layout = ModelLayout([TensorSpec("w", "BF16", (2**14, 2**14))])
    base = generator.standard_normal(layout.chunk_size // 2)
    update = base + step_scale * generator.standard_normal(len(base))
    base, update = (values.astype(NUMPY_DTYPES["BF16"]).tobytes() for values in (base, update))
    encoded, _ = create_codec(layout, "int2", "mean", None, SEED).encode_chunks({0: update}, {0: base}, 1, "a")[0]
    delta, _ = create_codec(layout, "lossless", "mean", None, SEED).encode_chunks({0: update}, {0: base}, 1, "a")[0]
    assert encoded.endswith(delta) if is_delta else len(encoded) < len(delta)
