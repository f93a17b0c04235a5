"""Batches of kernel calls."""

import numpy as np
import pytest

from swarmledger.merge import native
from swarmledger.merge.steps import run_batch

pytestmark = pytest.mark.skipif(not native.IS_AVAILABLE, reason="installed without a C compiler")

FLOAT32 = native.KERNEL_TYPES.index("F32")
BASE = np.linspace(1, 2, 1024, dtype=np.float32)


def test_chunks_with_different_steps_get_their_own_results():
    def code_repeatedly(data, repeat_count):
        for _ in range(repeat_count):
            encoded, _ = yield "encode_delta", (data, BASE, FLOAT32)
            data = yield "decode_delta", (encoded, BASE, FLOAT32)
        return data

    def decode_garbage():
        return (yield "decode_delta", (b"garbage", BASE, FLOAT32))

    chunks = {index: (BASE + np.float32(index * 1e-5)).tobytes() for index in (5, 3, 4, 8)}
    batch = {9: decode_garbage()} | {index: code_repeatedly(data, index % 3) for index, data in chunks.items()}
    assert list(run_batch(batch).items()) == [(9, None), *chunks.items()]


@pytest.mark.parametrize(
    "bad_call",
    [("encode_delta", (b"abcd", BASE, FLOAT32)), ("encode_delta", (BASE, "text", FLOAT32)), ("other_kernel", ())],
)
def test_bad_call_is_refused_and_the_buffers_of_the_batch_are_released(bad_call):
    data = bytearray(BASE.tobytes())
    with pytest.raises((TypeError, ValueError)):
        native.kernels.run_calls((("encode_delta", (data, BASE, FLOAT32)), bad_call))
    data.clear()
    assert not data
