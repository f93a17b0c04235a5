"""The NumPy decoder takes several int2 updates at once, and whole blocks in 16-bit integers."""

import numpy as np
import pytest

from swarmledger.merge import int2, native, quantization
from swarmledger.merge.hadamard import rotate_values_back
from swarmledger.merge.quantization import Quantization
from swarmledger.merge.steps import run_steps


@pytest.mark.skipif(not native.IS_AVAILABLE, reason="installed without a C compiler")
@pytest.mark.parametrize("element_count", [5, 256, 20_001, 140_000])
def test_sum_of_many_updates_equals_the_native_one(element_count):
    generator = np.random.default_rng(element_count)
    runs = Quantization(np.array([native.KERNEL_TYPES.index("F32"), 0, element_count, 77], np.int64).tobytes(), 2)
    base = generator.standard_normal(element_count, np.float32) * (generator.random(element_count) < 0.9)

    def encode_update(seed):
        is_changed = np.repeat(generator.random(element_count) < 0.7, generator.choice([1, 40, 600]))[:element_count]
        update = base + is_changed * (base != 0) * generator.standard_normal(element_count, np.float32)
        return (yield "quantize_update", (runs, update, base, 1e300, seed))[0]

    inputs = tuple((run_steps(encode_update(seed)), seed + 1, (None, 0.3)[seed % 2], 2) for seed in range(17))
    assert quantization.sum_codes(runs, inputs, base.data) == native.kernels.sum_codes(runs, inputs, base.data)
    for position in (0, 9, 16):
        truncated = (*inputs[:position], (inputs[position][0][:-1], *inputs[position][1:]), *inputs[position + 1 :])
        assert quantization.sum_codes(runs, truncated, base.data) is None


def test_codes_with_the_largest_possible_value_do_not_overflow():
    """The signs turn the first transform of a bent function, which is flat, into a constant."""
    indices = np.arange(int2.BLOCK_SIZE)
    is_negative = np.bitwise_count(indices // 16 & indices % 16).astype(np.uint32) % 2
    fields = is_negative.reshape(16, 16)
    words = ((1 + 2 * fields) << np.arange(0, 32, 2, dtype=np.uint32)[:, None]).sum(axis=0, dtype=np.uint32)
    sign_words = (fields << np.arange(16, 32, dtype=np.uint32)[:, None]).sum(axis=0, dtype=np.uint32)[None]
    expected = np.where(is_negative, np.float32(-10), np.float32(10))
    for signs in int2._expand_signs(sign_words)[0, ::-1]:
        rotate_values_back(expected, signs)
    assert expected.max() * int2.BLOCK_SIZE > 2**15
    assert np.array_equal(int2._decode_whole_blocks(words[None].view(np.uint8), sign_words)[:, 0], expected)
