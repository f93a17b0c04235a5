"""Updates with 3 to 7 bits per code in an int8 round, through the codec interface."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from harness.reference_merge import merge_model, quantize
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.narrow_updates import VARIANCE_FACTORS
from swarmledger.merge.codecs import MergeInput, create_codec
from swarmledger.merge.codecs.sizes import estimate_code_bit_fraction
from swarmledger.merge.distance import compute_max_distance
from swarmledger.merge.quantization import NARROW_CODE_BITS
from swarmledger.merge.schema import SchemaError
from tests.merge.helpers import create_layout, seeded, split_chunks
from tests.merge.test_codecs import SEED, create_steps, draw_round, get_bytes, run_round, use_numpy

each_width = pytest.mark.parametrize("code_bits", NARROW_CODE_BITS)


@seeded
@given(
    inputs=draw_round(),
    widths=st.lists(st.sampled_from([0, *NARROW_CODE_BITS]), min_size=5, max_size=5),
    clip_distance=st.sampled_from([0.5, 1e30]),
    group_count=st.integers(1, 3),
)
def test_both_implementations_match_the_reference(inputs, widths, clip_distance, group_count):
    def assert_reference_is_matched():
        entry, model, _ = run_round("int8", *inputs, "clipped_mean", clip_distance, group_count, widths=widths)
        assert get_bytes(model) == get_bytes(merge_model(entry, *inputs[:2]))
        assert all(np.isfinite(values.astype("f8")).all() for values in model.values())

    assert_reference_is_matched()
    with use_numpy():
        assert_reference_is_matched()


@each_width
def test_encoding_has_the_expected_size_and_is_identical_in_numpy(code_bits):
    base, updates = create_steps(2, shape=(301, 1001))
    narrow_chunks, full_chunks, _ = run_round("int8", base, updates, widths=[code_bits])[2]
    with use_numpy():
        assert run_round("int8", base, updates, widths=[code_bits])[2][0] == narrow_chunks
    expected_ratio = 1 - (8 - code_bits) * estimate_code_bit_fraction(create_layout(base))
    assert sum(map(len, narrow_chunks)) / sum(map(len, full_chunks)) == pytest.approx(expected_ratio, abs=0.01)


@each_width
def test_variance_factor_is_that_of_the_rounding(code_bits):
    entry = {"compression": "int8", "parent_hash": SEED.hex()}
    step = np.random.default_rng(0).normal(size=100_000)
    narrow_error, full_error = (quantize(entry, "site", step, step, 0, bits) - step for bits in (code_bits, 0))
    assert narrow_error.var() / full_error.var() == pytest.approx(VARIANCE_FACTORS[code_bits], rel=0.03)


@each_width
def test_distance_bound_covers_the_longest_rounding(code_bits):
    """Every element but the largest one is nearly 0, and may round to a whole step, which is rounded up by 1/32."""
    longest_distance = 1 + np.sqrt(128) * (33 / 32) / (2 ** (code_bits - 1) - 1)
    narrow_bound, exact_bound = (
        compute_max_distance([(1, 1.0, encoding)], "mean", None, "int8") for encoding in (f"int{code_bits}", "lossless")
    )
    assert longest_distance <= narrow_bound / exact_bound < 1.02 * longest_distance


@each_width
def test_corrupt_chunk_is_refused_or_summed_equally(code_bits):
    base, updates = create_steps(1, shape=(3, 33))
    layout, generator = create_layout(base), np.random.default_rng(code_bits)
    base_chunk = split_chunks(layout, base)[0]
    encoded = bytes(run_round("int8", base, updates, widths=[code_bits])[2][0][0])
    truncated = [encoded[:size] for size in range(len(encoded))] + [encoded + b"\0"]
    corrupt = [encoded[:i] + generator.bytes(1) + encoded[i + 1 :] for i in range(len(encoded))]
    invalid_widths = [encoded[:4] + bytes([bits]) + encoded[5:] for bits in range(256) if bits not in NARROW_CODE_BITS]

    def sum_chunk(data, compression="int8"):
        codec = create_codec(layout, compression, "mean", None, SEED)
        try:
            return bytes(codec.sum_inputs(0, [MergeInput(data, 1, 0.0)], base_chunk))
        except SchemaError:
            return None

    assert sum_chunk(encoded)
    assert not any(
        [*map(sum_chunk, truncated + invalid_widths), sum_chunk(encoded, "int4"), sum_chunk(encoded, "int2")]
    )
    results = [*map(sum_chunk, corrupt)]
    with use_numpy():
        assert [*map(sum_chunk, corrupt)] == results


@pytest.mark.parametrize(("compression", "code_bits"), [("int8", 2), ("int8", 8), ("int4", 3), ("lossless", 4)])
def test_unsupported_width_is_refused(compression, code_bits):
    with pytest.raises(SwarmLedgerError, match=f"narrow_code_bits = {code_bits}"):
        create_codec(create_layout(create_steps(1)[0]), compression, "mean", None, SEED, code_bits)
