"""The native and the NumPy kernels of the flags give the same bytes, also for malformed input."""

import zlib
from array import array

import numpy as np
import pytest

from swarmledger.merge import bitmap, constraints, native
from swarmledger.merge.codecs import create_codec
from swarmledger.merge.quantization import Quantization
from swarmledger.merge.schema import NUMPY_DTYPES
from tests.merge.helpers import FLOAT_NAMES, create_layout

requires_native = pytest.mark.skipif(not native.IS_AVAILABLE, reason="installed without a C compiler")


def create_random_flags(generator, count):
    """Return noise of any density, which is repeated in runs of a random length."""
    density = generator.choice([0, 0.001, 0.08, 0.3, 0.9, 1])
    return np.repeat(generator.random(count) < density, generator.choice([1, 1, 7, 300]))[:count]


def create_random_chunk(generator):
    """Return the runs, a chunk and its base."""
    table, chunk, base = array("q"), b"", b""
    for dtype_name in generator.choice(FLOAT_NAMES, generator.integers(1, 4)):
        dtype, count = NUMPY_DTYPES[dtype_name], int(generator.choice([1, 9, 128, 2049, 5003]))
        base_values, values = generator.standard_normal((2, count))
        base_values[create_random_flags(generator, count)] = generator.choice([0.0, -0.0])
        values = np.where(create_random_flags(generator, count), np.abs(values), values)
        values = np.where(create_random_flags(generator, count), base_values, values)
        gap = generator.bytes(8 * generator.integers(3) + -len(base) % 8)
        table.extend((native.KERNEL_TYPES.index(dtype_name), len(base + gap), count, int(generator.integers(1000))))
        chunk += gap + values.astype(dtype).tobytes()
        base += gap + base_values.astype(dtype).tobytes()
    return Quantization(table.tobytes(), int(generator.choice([2, 2, 8]))), chunk, base


def call_native(name, *arguments):
    return native.kernels.run_calls(((name, arguments),))[0]


def test_bitmap_is_restored_and_at_most_one_byte_longer():
    generator = np.random.default_rng(0)
    for size in generator.integers(1, 3000, 300).tolist():
        bits = np.packbits(create_random_flags(generator, 8 * size))
        encoded = bitmap.encode_bitmap(bits)
        assert len(encoded) <= size + 1
        assert np.array_equal(bitmap.decode_bitmap(encoded, size), bits)


@pytest.mark.parametrize("seed", range(4))
@requires_native
def test_kernels_agree(seed):
    generator = np.random.default_rng(seed)
    for _ in range(100):
        runs, chunk, base = create_random_chunk(generator)
        flags = constraints.encode_flags(runs, chunk, base)
        assert call_native("encode_flags", runs, chunk, base) == flags
        assert constraints.apply_flags(runs, flags, base, chunk) == chunk
        damaged = bytearray(flags[: generator.choice([len(flags), len(flags), generator.integers(len(flags) + 1)])])
        for index in generator.integers(len(damaged), size=2) if damaged else ():
            damaged[index] ^= 1 << generator.integers(8)
        other = generator.bytes(len(base))
        for encoded in (flags, damaged, b"", constraints.DEFAULT_FLAGS):
            assert call_native("apply_flags", runs, encoded, base, other) == constraints.apply_flags(
                runs, encoded, base, other
            )
            inputs = (encoded, 1, None), (flags, 1, generator.choice([None, 0.5]))
            assert native.kernels.intersect_flags(runs, inputs, base) == constraints.intersect_flags(runs, inputs, base)


def test_deflate_flags_of_format_4_are_applied():
    base = np.ones((16, 16), np.float32)
    codec = create_codec(create_layout({"w": base}), "int2", "mean", None, b"")
    update = base + np.random.default_rng(0).uniform(0.1, 1, base.shape).astype(np.float32)
    encoded = codec.encode_chunks({0: (-update).tobytes()}, {0: base.tobytes()}, 1, "a")[0][0]
    stream = zlib.compress(bytes([0, 0x80]) + bytes(31), 1, -zlib.MAX_WBITS)
    flagged = (2**31 + len(stream)).to_bytes(4, "little") + stream + encoded
    expected, actual = (
        np.frombuffer(codec.decode_merged(0, data, base.tobytes()), "f4") for data in (encoded, flagged)
    )
    assert expected[0] != 1
    assert actual.tolist() == [1, *expected[1:]]
