"""The arithmetic of secure aggregation, with random masks, against the independent reference."""

import math
import zlib

import ml_dtypes
import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from experiments.sum_leakage import measure_recovered_fraction
from harness import reference_ring
from swarmledger.errors import SwarmLedgerError
from swarmledger.merge import native
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.quantization import Quantization
from swarmledger.merge.ring import decoding, lanes, payloads, rotation
from swarmledger.merge.ring.codec import RingCodec, UpdateProfile
from swarmledger.merge.ring.fitting import ScaleFitter, find_inaccurate_matrices
from swarmledger.merge.ring.scale import RingScale, check_range, decode_scale, encode_scale
from swarmledger.merge.ring.segments import RingLayout
from swarmledger.merge.ring.summary import Measurement, encode_summary
from swarmledger.merge.schema import NUMPY_DTYPES, SchemaError, TensorSpec
from tests.merge.helpers import STATISTICS_TENSORS, create_layout, create_variance_models, seeded
from tests.merge.ring_rounds import RingRound
from tests.merge.test_codecs import SEED, draw_round, get_bytes, requires_native, use_numpy

CODE_SIZES = [lanes.NARROW_CODE_BITS, lanes.EXTENDED_CODE_BITS]


def create_round(sample_counts, step=0.01, frozen_names=(), seed=0, **options):
    """Heavy-tailed, independent steps. The layers differ 100-fold in scale."""
    generator = np.random.default_rng(seed)
    specs = {"a": ((60, 130), 1.0), "b": ((9, 3, 3, 70), 0.3), "c": ((100, 77), 0.01), "bias": ((130,), 5.0)}
    base = {name: np.ones(shape, "f4") for name, (shape, _) in specs.items()}
    updates = [
        {
            name: base[name] + (name not in frozen_names) * (step * size * generator.standard_t(4, shape)).astype("f4")
            for name, (shape, size) in specs.items()
        }
        for _ in sample_counts
    ]
    return RingRound(base, updates, list(sample_counts), **options)


UNEVEN_COUNTS = np.geomspace(5, 50_000, 40).astype(int).tolist()


@pytest.mark.parametrize("code_bits", CODE_SIZES)
@pytest.mark.parametrize("version", [5, 6])
@seeded
@given(inputs=draw_round(), clip_distance=st.sampled_from([None, 0.5, 1e30]), group_count=st.integers(1, 3))
def test_both_implementations_match_the_reference(code_bits, version, inputs, clip_distance, group_count):
    ring_round = RingRound(*inputs, clip_distance, group_count, code_bits=code_bits, format_version=version)
    scale = ring_round.choose_scale()
    model = ring_round.merge_updates(scale)
    assert get_bytes(model) == get_bytes(ring_round.compute_expected_model(scale))
    assert all(np.isfinite(values.astype("f8")).all() for values in model.values())
    with use_numpy():
        numpy_round = RingRound(*inputs, clip_distance, group_count, code_bits=code_bits, format_version=version)
        distances = [[profile.distance for profile in item.profiles.values()] for item in (ring_round, numpy_round)]
        assert distances[0] == pytest.approx(distances[1], rel=1e-12, abs=0)
        numpy_round.profiles = ring_round.profiles
        assert get_bytes(numpy_round.merge_updates(scale)) == get_bytes(model)


@requires_native
@pytest.mark.parametrize("dtype_name", ["F32", "BF16"])
def test_long_runs_match_the_reference_and_the_numpy_payload(dtype_name):
    generator, dtype = np.random.default_rng(0), NUMPY_DTYPES[dtype_name]
    shapes = {"a": (101, 211), "b": (2100, 2001)}
    base = {name: np.zeros(shape, dtype) for name, shape in shapes.items()}
    update = {name: generator.standard_normal(shape, "f4").astype(dtype) for name, shape in shapes.items()}
    ring_round = RingRound(base, [update])
    scale = ring_round.choose_scale()
    assert get_bytes(ring_round.merge_updates(scale)) == get_bytes(ring_round.compute_expected_model(scale))
    payload = ring_round.encode_chunk("sité-0", 1, scale)
    with use_numpy():
        assert RingRound(base, [update]).encode_chunk("sité-0", 1, scale) == payload


@requires_native
@pytest.mark.parametrize("dtype_name", ["BF16", "F16"])
def test_kernels_agree_on_every_finite_16_bit_value(dtype_name):
    dtype, generator = NUMPY_DTYPES[dtype_name], np.random.default_rng(0)
    values = np.arange(2**16, dtype=np.uint16).view(dtype)
    values = values[np.isfinite(values.astype("f4"))]
    element_type, signs = native.KERNEL_TYPES.index(dtype_name), rotation.create_signs(b"", 64)

    table, key = np.array([element_type, 0, 64, 5, 3]).tobytes(), bytes(range(16))

    def run_kernels(encode_payloads, decode_payloads, data, base, factor):
        payload, figures = bytearray(lanes.LANE_BYTES * (32 + 14 + 2)), np.empty(2)
        inputs = data, base, table, np.array([factor]).data, data[:16], signs, key
        encode_payloads((payloads.PayloadEncoding(payload, figures.data, *inputs, 24, True, False),))
        # The first row counts as unchanged, the zeros are kept, and the run counts as non-negative.
        sums, outputs = bytearray(payload), (bytearray(8 * 16), bytearray(8 * 64), bytearray(64))
        lanes.write_lanes(sums, 32, np.array([0, *[1] * 13, payloads.NON_NEGATIVE_UNIT]))
        quantization = Quantization(np.array([element_type, 0, 64, 0]).tobytes(), 8)
        inputs = (sums,), base, table, np.array([2 / factor]).data, signs, quantization
        codes = decode_payloads((decoding.PayloadDecoding(*outputs, *inputs, 0, 1, 24, True, True),))
        return payload, figures[1], codes, outputs[0], np.frombuffer(outputs[1]).tolist(), outputs[2]

    for base in values.reshape(-1, 64):
        data = np.where(generator.random(64) < 0.2, generator.permutation(base), base)
        arguments = data.tobytes(), base.tobytes(), 2.0**18 / float(abs(base.astype("f8")).max())
        expected = run_kernels(payloads.encode_payloads, decoding.decode_payloads, *arguments)
        assert run_kernels(native.kernels.encode_payloads, native.kernels.decode_payloads, *arguments) == expected


@requires_native
@pytest.mark.parametrize("code_bits", CODE_SIZES)
def test_kernels_agree_on_a_run_with_several_tiles_of_noise_and_of_row_flags(code_bits):
    count, generator = 5003, np.random.default_rng(0)
    data, base = (generator.normal(size=count).astype(NUMPY_DTYPES["BF16"]).tobytes() for _ in range(2))
    table = np.array([native.KERNEL_TYPES.index("BF16"), 0, count, 3, 0]).tobytes()
    inputs = data, base, table, np.array([100.0]).data, data[:16], rotation.create_signs(b"", count), base[:16]
    size = lanes.LANE_BYTES * (lanes.count_packed_lanes(count, code_bits) + -(-count // 3) + 2)
    jobs = [payloads.PayloadEncoding(bytearray(size), np.empty(2).data, *inputs, code_bits, True, False) for _ in "ab"]
    native.kernels.encode_payloads((jobs[0],))
    payloads.encode_payloads((jobs[1],))
    assert jobs[0].payload == jobs[1].payload


@requires_native
@pytest.mark.parametrize(
    "change",
    [
        *({"runs": np.array(run).tobytes()} for run in ([4, 0, 8, 4, 0], [1, 4, 8, 4, 0], [1, 0, 8, 4, 4])),
        *({name: bytes(7)} for name in ("base", "factors", "digests", "signs", "flag_key")),
        {"payload": bytearray(6 * lanes.LANE_BYTES)},
        {"code_bits": 8},
    ],
)
def test_native_encoding_refuses_inconsistent_sizes(change):
    inputs = bytes(32), bytes(32), np.array([1, 0, 8, 4, 0]).tobytes(), bytes(8), bytes(16), bytes(8), bytes(16)
    job = payloads.PayloadEncoding(bytearray(7 * lanes.LANE_BYTES), np.empty(2).data, *inputs, 16, True, False)
    native.kernels.encode_payloads((job,))
    with pytest.raises(ValueError, match="invalid"):
        native.kernels.encode_payloads((job._replace(**change),))


def create_decoding(group_sums, code_bits, merged_bits=8):
    """The chunk has two runs, with 6 and 5 rows."""
    base = np.linspace(-1, 1, 51, dtype="f4").tobytes() + np.ones(50, "f2").tobytes()
    runs, quantized_runs = [[1, 0, 51, 10, 3], [3, 204, 50, 10, 0]], [[1, 0, 51, 100], [3, 204, 50, 302]]
    inputs = base, np.array(runs).tobytes(), np.array([1e-3, 1e-7]).data, rotation.create_signs(b"", 51)
    outputs = bytearray(8 * 14), bytearray(8 * 101), bytearray(101)
    quantization = Quantization(np.array(quantized_runs).tobytes(), merged_bits)
    return decoding.PayloadDecoding(*outputs, group_sums, *inputs, quantization, 7, 2, code_bits, True, True)


@requires_native
@pytest.mark.parametrize("merged_bits", [8, 2])
@pytest.mark.parametrize("code_bits", CODE_SIZES)
def test_kernels_agree_on_the_decoding_of_arbitrary_lanes(code_bits, merged_bits):
    generator, size = np.random.default_rng(0), lanes.LANE_BYTES * (lanes.count_packed_lanes(101, code_bits) + 14)
    for group_count in [1, 2, 20] * 30:
        # These bytes give every borrow between the fields, and some flags of 0.
        byte_values = generator.choice(np.array([0, 0, 0, 0, 1, 127, 128, 255], "u1"), (group_count, size))
        jobs = [create_decoding(tuple(map(bytes, byte_values)), code_bits, merged_bits) for _ in range(2)]
        assert native.kernels.decode_payloads((jobs[0],)) == decoding.decode_payloads((jobs[1],))
        assert jobs[0][:3] == jobs[1][:3]


@requires_native
@pytest.mark.parametrize(
    "change",
    [
        *({name: bytearray(7)} for name in ("wide_sums", "differences", "is_unchanged", "base", "factors", "signs")),
        *({"group_sums": sums} for sums in ((), (bytes(282),), (bytes(288), bytes(282)), (bytes(288),) * 257)),
        {"quantization": Quantization(np.array([[1, 0, 52, 0], [3, 208, 48, 0]]).tobytes(), 8)},
        {"quantization": Quantization(b"", 8)},
        {"code_bits": 8},
    ],
)
def test_native_decoding_refuses_inconsistent_sizes(change):
    job = create_decoding((bytes(288),), 16)
    native.kernels.decode_payloads((job,))
    with pytest.raises(ValueError, match="invalid"):
        native.kernels.decode_payloads((job._replace(**change),))


@requires_native
def test_native_crcs_equal_those_of_zlib():
    data = np.random.default_rng(0).bytes(300_000)
    buffers = tuple(memoryview(data)[size % 7 :][:size] for size in (*range(300), 4096, 262_145))
    assert native.kernels.compute_crcs(buffers) in (None, [*map(zlib.crc32, buffers)])


@seeded
@given(inputs=draw_round(), step_factor=st.sampled_from([1.0, 1e-30, 1e30]))
def test_batch_at_any_scale_gives_the_payloads_of_single_chunks_and_the_same_peaks(inputs, step_factor):
    ring_round = RingRound(*inputs)
    scale, codec = ring_round.choose_scale(), ring_round.codec
    scale = msgspec.structs.replace(scale, steps=[step * step_factor for step in scale.steps])
    chunks = dict(reversed(list(enumerate(ring_round.chunks["sité-0"]))))
    for index, measured in codec.measure_chunks(chunks, ring_round.base_chunks, inputs[2][0], scale).items():
        assert measured.payload == ring_round.encode_chunk("sité-0", index, scale)
        unscaled = codec.measure_chunks({index: chunks[index]}, ring_round.base_chunks, inputs[2][0])[index]
        expected_peaks = unscaled.measurement.peaks
        assert measured.measurement.peaks == pytest.approx(expected_peaks, rel=1e-4, abs=0)


@pytest.mark.parametrize(
    ("sample_counts", "group_count"), [([1] * 3, 1), (UNEVEN_COUNTS, 1), ([9] * 64, 1), (UNEVEN_COUNTS * 4, 4)]
)
def test_error_is_below_5_percent_in_the_first_round(sample_counts, group_count):
    ring_round = create_round(sample_counts, group_count=group_count)
    assert ring_round.measure_max_error(ring_round.choose_scale()) < 0.05


@seeded
@given(seed=st.integers(0, 2**32), site_count=st.integers(3, 130), spread=st.floats(0, 4))
def test_a_final_scale_fits_and_is_kept_so_that_replacements_end(seed, site_count, spread):
    generator, scale = np.random.default_rng(seed), None
    base = {f"w{index}": np.zeros((4, 8), "f4") for index in range(4)}
    groups = {f"site-{number}": number % (site_count // 64 + 1) for number in range(site_count)}
    fitter = ScaleFitter(generator.choice(CODE_SIZES).item(), groups, {})
    for _ in range(4):
        names = generator.permutation(list(groups))[: generator.integers(1, site_count)].tolist()
        step_sizes = generator.lognormal(0, spread, (len(names), 4)) * (generator.random((len(names), 4)) < 0.9)
        steps = (step_sizes[..., None, None] * generator.standard_normal((len(names), 4, 4, 8))).astype("f4")
        sample_counts = [math.ceil(generator.lognormal(3, spread)) for _ in names]
        ring_round = RingRound(base, [dict(zip(base, rows, strict=True)) for rows in steps], sample_counts, names=names)
        updates = ring_round.codec.weigh_updates(ring_round.profiles, groups)
        scale = fitter.select_scale(fitter.select_scale(scale, updates, False), updates, True)
        check_range(scale, updates)
        assert fitter.select_scale(scale, updates, True) == fitter.select_scale(scale, updates, False) == scale


def test_frozen_tensors_keep_their_bits_and_can_be_unfrozen():
    frozen = create_round(UNEVEN_COUNTS, frozen_names=("a", "bias"))
    frozen.base["a"][0, 0] = -0.0
    updates = [update | {"a": frozen.base["a"]} for update in frozen.updates.values()]
    frozen = RingRound(frozen.base, updates, UNEVEN_COUNTS)
    model, scale = frozen.merge_updates(), frozen.choose_scale()
    assert [model[name].tobytes() == frozen.base[name].tobytes() for name in ("a", "bias", "b")] == [True, True, False]
    unfrozen = create_round(UNEVEN_COUNTS)
    assert unfrozen.measure_max_error(unfrozen.choose_scale(scale)) < 0.05


@pytest.mark.parametrize("code_bits", CODE_SIZES)
@pytest.mark.parametrize("sign", [1, -1])
def test_equal_updates_of_a_full_group_do_not_overflow_at_the_finest_valid_scale(code_bits, sign):
    """The reference adds unbounded integers, so a wrapped sum or a clamped code would differ from it."""
    base = {"w": np.zeros((8, 32), "f4")}
    update = {"w": sign * np.random.default_rng(0).standard_normal((8, 32), "f4")}
    ring_round = RingRound(base, [update] * 64, [2**40] * 64, code_bits=code_bits)
    scale = ring_round.choose_scale()
    with pytest.raises(SchemaError, match="codes of tensor 'w' can sum to"):
        while True:
            finer_scale = msgspec.structs.replace(scale, steps=[0.99 * scale.steps[0]])
            check_range(finer_scale, ring_round.weigh_updates())
            scale = finer_scale
    payload = ring_round.encode_chunk("sité-0", 0, scale)
    codes = lanes.unpack_payload(payload, lanes.count_packed_lanes(256, code_bits), code_bits)[:256]
    assert 0.8 < 64 * np.abs(codes).max() / lanes.get_max_code_sum(code_bits) <= 1
    assert get_bytes(ring_round.merge_updates(scale)) == get_bytes(ring_round.compute_expected_model(scale))


def test_clipped_mean_limits_a_diverged_site():
    normal = create_round([5] * 6)
    *updates, last = normal.updates.values()
    clip_distance = 1.5 * normal.profiles["sité-0"].distance
    diverged = {name: values * np.float32(1e6) for name, values in last.items()}
    model = RingRound(normal.base, [*updates, diverged], [5] * 6, clip_distance).merge_updates()
    assert 0.2 < math.sqrt(sum(np.square(model[name] - 1).sum() for name in model)) / clip_distance < 0.4


@pytest.mark.parametrize("dtype", ["f8", "f4", "f2"])
@pytest.mark.parametrize("sample_counts", [[1, 1, 1], [3, 50_000, 7], [2**40 - 1, 2**40 - 3, 2**39 + 1]])
def test_variances_stay_non_negative(dtype, sample_counts):
    base = {"variance": np.exp(np.random.default_rng(0).uniform(-40, 9, 3000)).astype(dtype)}
    model = RingRound(base, [{"variance": np.zeros(3000, dtype)}] * 3, sample_counts).merge_updates()
    assert 0 <= model["variance"].min() <= model["variance"].max() < 1e-4


@pytest.mark.parametrize(("name", "shape"), STATISTICS_TENSORS)
def test_statistics_are_nearly_exact_whatever_their_shape(name, shape):
    base, updates = create_variance_models(name, shape)
    ring_round = RingRound(base, updates)
    model = ring_round.merge_updates(scale := ring_round.choose_scale())
    assert model[name] == pytest.approx(np.mean([update[name] for update in updates], 0), rel=1e-6)
    assert get_bytes(model) == get_bytes(ring_round.compute_expected_model(scale))


def test_a_large_variance_does_not_freeze_the_small_ones_of_its_tensor():
    base = {"running_var": np.array([142.0, 9.4e5, 9.6e9, 1.07, 1e-3], "f4")}
    updates = [{"running_var": base["running_var"] * np.float32(factor)} for factor in (0.8, 0.9, 1.6)]
    merged = RingRound(base, updates).merge_updates()["running_var"]
    assert merged == pytest.approx(1.1 * base["running_var"], rel=1e-4)


def test_vectors_are_nearly_exact():
    ring_round = create_round(UNEVEN_COUNTS)
    biases = [update["bias"].astype("f8") for update in ring_round.updates.values()]
    assert ring_round.merge_updates()["bias"] == pytest.approx(np.average(biases, 0, UNEVEN_COUNTS), rel=2e-7)


@pytest.mark.parametrize(("dtype_name", "spacing"), [("F32", 2.0**-23), ("F16", 2.0**-10), ("BF16", 2.0**-7)])
def test_sum_of_two_vectors_cannot_be_solved_on_the_grid_of_their_dtype(dtype_name, spacing):
    """On the grid, the sum modulo the second sample count gives the first site's differences."""
    dtype, counts = NUMPY_DTYPES[dtype_name], [20_011, 31_517]
    differences = np.random.default_rng(0).integers(0, 50, (2, 256))
    updates = [{"norm": (1.25 + spacing * row).astype(dtype)} for row in differences]
    ring_round = RingRound({"norm": np.full(256, 1.25, dtype)}, updates, counts)
    scale = ring_round.choose_scale()
    sums = sum(lanes.unpack_payload(ring_round.encode_chunk(name, 0, scale), 0, 16) for name in ring_round.updates)
    totals = (sums[:256] * 2.0**41 + sums[256:512]) * scale.vector_steps[0] / spacing
    solutions = np.rint(totals).astype(np.int64) * pow(counts[0], -1, counts[1]) % counts[1]
    assert totals == pytest.approx(counts @ differences, abs=sum(counts) / 2)
    assert np.mean(solutions == differences[0]) < 0.02


@pytest.mark.parametrize("dtype_name", ["F64", "F32", "F16", "BF16"])
def test_vector_elements_that_no_site_changed_keep_their_bits(dtype_name):
    magnitudes = np.concatenate([2.0 ** np.arange(-140, 16), np.random.default_rng(0).lognormal(0, 2, 2000)])
    base = {"norm": np.concatenate([[1.0], magnitudes, -magnitudes]).astype(NUMPY_DTYPES[dtype_name])}
    updates = [{"norm": base["norm"].copy()} for _ in range(3)]
    for update in updates:
        update["norm"][0] = 2.0
    merged = RingRound(base, updates, [50_000, 5, 7]).merge_updates()["norm"]
    assert float(merged[0]) == pytest.approx(2.0) and merged[1:].tobytes() == base["norm"][1:].tobytes()


def test_sum_of_two_bfloat16_matrices_cannot_be_solved_on_their_grid():
    """Without dither 99% are recovered. Always guessing a step of 0 is right for 16%."""
    assert measure_recovered_fraction("BF16", (64, 64), 0.02) < 0.25


@pytest.mark.parametrize("dtype_name", ["F16", "BF16"])
def test_dither_keeps_frozen_matrices_and_rare_changes_of_16_bit_matrices(dtype_name):
    generator = np.random.default_rng(0)
    base = {name: generator.uniform(1.3, 1.7, (64, 64)).astype(NUMPY_DTYPES[dtype_name]) for name in ("frozen", "w")}
    changed = (base["w"].view(np.uint16) + (generator.random((64, 64)) < 0.01)).view(base["w"].dtype)
    model = RingRound(base, [base | {"w": changed}] * 3, [10, 20, 30]).merge_updates()
    assert model["frozen"].tobytes() == base["frozen"].tobytes()
    assert np.mean(model["w"] == changed) > 0.99 and np.mean((model["w"] == changed)[changed != base["w"]]) > 0.9


def create_round_with_large_column(dtype_name, large_value, sample_counts, **options):
    generator, dtype = np.random.default_rng(0), NUMPY_DTYPES[dtype_name]
    base = generator.normal(0, 0.02, (64, 256)).astype(dtype).astype(float)
    base[:, 7] = large_value
    updates = [{"w": (base + generator.normal(0, 1e-4, base.shape)).astype(dtype)} for _ in sample_counts]
    return RingRound({"w": base.astype(dtype)}, updates, sample_counts, **options)


def measure_error_beyond_spacing(ring_round, scale, min_spacing=0.0):
    """Return the L2 error beyond one unit in the last place of each element, divided by the sites' weighted steps."""
    model, base = ring_round.merge_updates(scale), ring_round.base["w"]
    assert get_bytes(model) == get_bytes(ring_round.compute_expected_model(scale))
    counts = [profile.sample_count for profile in ring_round.profiles.values()]
    steps = [update["w"].astype(float) - base.astype(float) for update in ring_round.updates.values()]
    expected = base.astype(float) + np.average(steps, 0, counts)
    spacings = np.spacing(np.abs(expected).astype("f4")) * 2.0 ** (23 - ml_dtypes.finfo(base.dtype).nmant)
    errors = (np.abs(model["w"].astype(float) - expected) - spacings.clip(min_spacing)).clip(0)
    return np.linalg.norm(errors) / np.average([np.linalg.norm(step) for step in steps], 0, counts)


@pytest.mark.parametrize(("dtype_name", "large_value"), [("BF16", 100), ("F16", 1000)])
@pytest.mark.parametrize("sample_counts", [[100] * 3, [9700, 200, 100]])
@pytest.mark.parametrize(("merged_encoding", "max_error"), [("int8", 0.05), ("int2", 0.37)])
@pytest.mark.parametrize("format_version", [5, 6])
def test_dither_of_large_elements_does_not_reach_the_other_elements(
    dtype_name, large_value, sample_counts, merged_encoding, max_error, format_version
):
    ring_round = create_round_with_large_column(
        dtype_name, large_value, sample_counts, merged_encoding=merged_encoding, format_version=format_version
    )
    assert measure_error_beyond_spacing(ring_round, ring_round.choose_scale()) <= max_error


def test_narrow_codes_are_accurate_beside_a_large_column_in_format_6():
    ring_round = create_round_with_large_column("BF16", 9984, [100] * 3, code_bits=16)
    assert not find_inaccurate_matrices(ring_round.choose_scale(), ring_round.weigh_updates())
    assert measure_error_beyond_spacing(ring_round, ring_round.choose_scale()) <= 0.05


def test_error_bound_is_relative_to_the_steps_without_their_dither():
    narrow, extended = (
        create_round_with_large_column("BF16", 9984, [100] * 3, code_bits=bits, format_version=5) for bits in (16, 24)
    )
    assert measure_error_beyond_spacing(narrow, narrow.choose_scale()) > 0.05
    assert find_inaccurate_matrices(narrow.choose_scale(), narrow.weigh_updates()) == ["w"]
    assert not find_inaccurate_matrices(extended.choose_scale(), extended.weigh_updates())
    assert measure_error_beyond_spacing(extended, extended.choose_scale()) <= 0.05


@pytest.mark.parametrize("dtype_name", ["BF16", "F16"])
@pytest.mark.parametrize(("site_count", "code_bits"), [(8, 16), (20, 16), (20, 24)])
@pytest.mark.parametrize(("step_size", "zero_share"), [(1e-5, 0), (1e-7, 0), (1e-7, 0.9)])
@pytest.mark.parametrize("format_version", [5, 6])
def test_step_far_below_the_spacing_is_accurate_or_withheld(
    dtype_name, site_count, code_bits, step_size, zero_share, format_version
):
    """Such a step changes only the weights that are nearest to zero. Format 6 withholds none."""
    generator, dtype = np.random.default_rng(0), NUMPY_DTYPES[dtype_name]
    base = (generator.normal(0, 1, (256, 64)) * (generator.random((256, 64)) >= zero_share)).astype(dtype)
    base[5, 5] = 1e-5
    values = (base.astype(float) + (base != 0) * step_size * generator.uniform(1, 2) for _ in range(site_count))
    ring_round = RingRound(
        {"w": base}, [{"w": item.astype(dtype)} for item in values], code_bits=code_bits, format_version=format_version
    )
    scale = ring_round.choose_scale()
    if format_version == 6:
        assert not find_inaccurate_matrices(scale, ring_round.weigh_updates())
        assert measure_error_beyond_spacing(ring_round, scale, float(ml_dtypes.finfo(dtype).smallest_subnormal)) <= 0.05
    elif find_inaccurate_matrices(scale, ring_round.weigh_updates()):
        assert (step_size, code_bits) != (1e-5, 24)
    else:
        assert measure_error_beyond_spacing(ring_round, scale) <= 0.05


def test_scale_of_format_3_keeps_the_dither_in_the_merged_difference(monkeypatch):
    """A peer has only the noise of format 5, so the reference gets that too."""
    create_dither = reference_ring._create_dither
    monkeypatch.setattr(
        reference_ring, "_create_dither", lambda values, size, _, limit: create_dither(values, size, size == 4, limit)
    )
    ring_round = create_round_with_large_column("BF16", 100, [100] * 3, format_version=5)
    scale = msgspec.structs.replace(ring_round.choose_scale(), format_version=3)
    assert measure_error_beyond_spacing(ring_round, scale) > 0.05


@pytest.mark.parametrize("dtype", ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8"])
def test_integers_change_with_most_updates_to_the_mean_of_the_changed_values(dtype):
    low, high = np.iinfo(dtype).min, np.iinfo(dtype).max
    rows = [
        [1, 1, 1, 1, 1],
        [1, 10, 10, low, high],
        [1, 1, 20, low, high],
        [9, 13, 31, 1, high],
        [1, 12, 21, low, high],
    ]
    base, *updates, expected = ({"values": np.array(row, dtype)} for row in rows)
    assert get_bytes(RingRound(base, updates, [1, 1000, 1]).merge_updates()) == get_bytes(expected)


def test_booleans_take_the_majority_and_a_counter_the_mean_of_all_updates():
    def create_model(counter, flags):
        return {"counter": np.array(counter), "flags": np.array(flags, bool)}

    updates = [create_model(10, [1, 1, 0, 0]), create_model(0, [0, 1, 1, 0]), create_model(0, [0, 0, 1, 1])]
    model = RingRound(create_model(0, [0, 0, 1, 1]), updates, [1, 1000, 1]).merge_updates()
    assert get_bytes(model) == get_bytes(create_model(4, [0, 1, 1, 0]))


def test_a_payload_has_two_bytes_per_parameter():
    layout = create_layout({"w": np.broadcast_to(np.float32(0), (20_000, 10_000)), "b": np.zeros(200_000, "f4")})
    codec = RingCodec(layout, "mean", None, SEED, lanes.NARROW_CODE_BITS)
    assert sum(map(codec.get_payload_size, range(layout.chunk_count))) < 2.02 * layout.parameter_count


def test_the_summary_of_1000_tensors_has_less_than_a_byte_for_each():
    """The tensors' steps span a factor of 1,000, and the model has 800 MB."""
    shapes = [(640, 640), (640,)] * 500
    layout = RingLayout(ModelLayout(TensorSpec(f"t{index}", "F32", shape) for index, shape in enumerate(shapes)))
    generator = np.random.default_rng(0)
    amplitudes = 10 ** generator.uniform(-6, -3, 500)
    run_amplitudes = amplitudes[layout.segment_matrices[layout.run_segments]]
    run_sizes = [run.code_range.stop - run.code_range.start for runs in layout.matrix_runs for run in runs]
    peaks = run_amplitudes * generator.uniform(4.2, 4.9, len(run_sizes))
    vector_peaks = amplitudes[layout.run_vectors]
    roundings, changes = [(peak, 0) for peak in vector_peaks], [(0, peak) for peak in vector_peaks]
    measurement = Measurement(run_sizes * run_amplitudes**2, peaks, vector_peaks, roundings, changes, 0 * vector_peaks)
    assert len(encode_summary(layout, [measurement])) < 900


def test_invalid_input_is_refused():
    ring_round = create_round([1, 2, 3])
    codec, groups, scale = ring_round.codec, ring_round.groups, ring_round.choose_scale()
    with pytest.raises(SwarmLedgerError, match="median needs each update"):
        RingCodec(ring_round.layout, "median", None, SEED, 16)
    with pytest.raises(SchemaError, match="non-finite value nan"):
        RingRound(ring_round.base, [ring_round.base | {"c": np.full((100, 77), np.nan, "f4")}])
    for fields in ({"code_bits": 24}, {"steps": scale.steps[:1]}, {"vector_steps": []}):
        with pytest.raises(SchemaError, match="code_bits, steps and vector_steps"):
            codec.check_scale(msgspec.structs.replace(scale, **fields))
    for data in (b"", encode_scale(RingScale(16, [0.0], [])), encode_scale(RingScale(16, [], [math.nan]))):
        with pytest.raises(SchemaError, match="the ring scale"):
            decode_scale(data)
    for summary, message in ((b"", "expands to 0 bytes"), (b"\xff" * 9, "malformed")):
        with pytest.raises(SchemaError, match=message):
            codec.weigh_updates({"sité-0": UpdateProfile(1, 1.0, summary)}, groups)
    with pytest.raises(SchemaError, match="a sum of chunk 0 has 6 bytes"):
        codec.combine_sums({0: [bytes(6)]}, ring_round.base_chunks, 3, 6, scale)
    with pytest.raises(SchemaError, match="payloads of 12 and 6 bytes"):
        lanes.add_payload(bytearray(12), bytes(6))
