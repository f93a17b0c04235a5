import hashlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from swarmledger.merge import native
from swarmledger.merge.delta import _choose_dtype, _decode_with_numpy, decode_delta, encode_delta
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import NUMPY_DTYPES, SchemaError, TensorSpec
from tests.merge.helpers import create_layout, create_random_bits, seeded, split_chunks

pytestmark = pytest.mark.skipif(not native.IS_AVAILABLE, reason="installed without a C compiler")

LARGE_LAYOUT = ModelLayout([TensorSpec("w", "F32", (200_000_000,))])
SMALL_LAYOUT = ModelLayout([TensorSpec("w", "F32", (256,))])


def create_step(layout, scale, seed=0):
    generator = np.random.default_rng(seed)
    base = generator.standard_normal(layout.chunk_size // 4, "f4")
    return (base + scale * generator.standard_normal(base.size, "f4")).tobytes(), base.tobytes()


@seeded
@given(
    sizes=st.dictionaries(st.sampled_from(list(NUMPY_DTYPES)), st.integers(1, 600), min_size=1),
    density=st.sampled_from([0, 0.01, 0.2, 0.6, 1]),
    shift_bits=st.integers(0, 63),
    buffer_type=st.sampled_from([bytes, bytearray, memoryview]),
)
def test_any_bit_patterns_round_trip(sizes, density, shift_bits, buffer_type):
    generator = np.random.default_rng(shift_bits)
    base = {dtype: create_random_bits(generator, dtype, size) for dtype, size in sizes.items()}
    model = {}
    for name, values in base.items():
        bits = values.view(f"i{values.itemsize}")
        step = create_random_bits(generator, name, bits.size).view(bits.dtype) >> shift_bits % (8 * bits.itemsize)
        model[name] = (bits + step * (generator.random(bits.size) < density)).view(values.dtype)
    layout = create_layout(base)
    chunks = zip(split_chunks(layout, model), split_chunks(layout, base), strict=True)
    for index, (chunk, base_chunk) in enumerate(chunks):
        encoded = encode_delta(layout, index, buffer_type(chunk), buffer_type(base_chunk))
        assert len(encoded) <= len(chunk)
        assert decode_delta(layout, index, buffer_type(encoded), buffer_type(base_chunk)) == chunk
        if len(encoded) < len(chunk):
            assert _decode_with_numpy(encoded, base_chunk, _choose_dtype(layout, index, base_chunk)) == chunk


@pytest.mark.parametrize(("scale", "max_ratio"), [(0.1, 0.76), (0.01, 0.64), (0.001, 0.54), (0, 0.0003)])
def test_compression_ratio(scale, max_ratio):
    data, base = create_step(LARGE_LAYOUT, scale)
    encoded = encode_delta(LARGE_LAYOUT, 0, data, base)
    assert len(encoded) <= max_ratio * len(data)
    assert decode_delta(LARGE_LAYOUT, 0, encoded, base) == data


def test_threads_round_trip_concurrently():
    def check_round_trip(seed):
        data, base = create_step(LARGE_LAYOUT, 0.01, seed)
        return decode_delta(LARGE_LAYOUT, 0, encode_delta(LARGE_LAYOUT, 0, data, base), base) == data

    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(check_round_trip, range(200)))


@pytest.mark.parametrize("encoded", [b"", bytes(8), bytes(1025), b"\1" + bytes(100), b"\xff" * 9, b"\xff" * 5000])
def test_malformed_delta_is_refused(encoded):
    with pytest.raises(SchemaError, match="malformed"):
        decode_delta(SMALL_LAYOUT, 0, encoded, bytes(1024))


def test_truncated_base_is_refused():
    with pytest.raises(SchemaError, match="has 1020 bytes, expected 1024"):
        encode_delta(SMALL_LAYOUT, 0, bytes(1024), bytes(1020))


def test_corrupt_delta_is_refused_or_has_the_chunk_size():
    data, base = create_step(SMALL_LAYOUT, 0.001)
    encoded = encode_delta(SMALL_LAYOUT, 0, data, base)
    for offset in range(len(encoded)):
        with pytest.raises(SchemaError):
            decode_delta(SMALL_LAYOUT, 0, encoded[:offset], base)
        for bit in range(8):
            corrupt = bytearray(encoded)
            corrupt[offset] ^= 1 << bit
            try:
                decoded = decode_delta(SMALL_LAYOUT, 0, corrupt, base)
            except SchemaError:
                continue
            assert len(decoded) == len(data)


@pytest.mark.parametrize(
    ("dtype", "expected_digest"),
    [("BF16", "24e0b1cbcb5b1a1c"), ("F16", "6db7d15ee40450e9"), ("I16", "17e0114e9d181058")],
)
def test_16_bit_deltas_have_the_bytes_of_the_scalar_encoder(dtype, expected_digest):
    """The digests are those of 0.5.0. The steps give every mode, and groups of fields that exceed a word."""
    layout, digest = ModelLayout([TensorSpec("w", dtype, (2**21,))]), hashlib.sha256()
    for shift_bits, density, exponent_mask in itertools.product(range(16), (0, 3, 60, 256), (0x8FFF, 0x81FF, 0xFFFF)):
        noise = hashlib.shake_128(f"{shift_bits} {density}".encode()).digest(3 * layout.chunk_size)
        base, step, draws = np.frombuffer(noise, "<i2").reshape(3, -1)
        base = (base.view("<u2") & exponent_mask).view("<i2")
        step = np.where(draws >> 8 > 120, step, step >> shift_bits) * (draws & 255 < density)
        data = (base + step).tobytes()
        digest.update(encoded := encode_delta(layout, 0, data, base.tobytes()))
        assert decode_delta(layout, 0, encoded, base.tobytes()) == data
    assert digest.hexdigest()[:16] == expected_digest
