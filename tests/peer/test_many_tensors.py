"""The ledger's size in a secure study whose model has thousands of tensors."""

import contextlib
import hashlib
import math
import random

import msgspec
import numpy as np
import pytest

from harness.reference_ring import reproduce_model
from swarmledger.masking.sketches import (
    ChunkSketch,
    compute_chunk_sketches,
    encode_sketch,
    find_changed_matrices,
    list_equal_matrices,
)
from swarmledger.merge import native
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.ring.scale import RingScale, decode_scale, encode_scale
from swarmledger.merge.ring.segments import RingLayout
from swarmledger.merge.schema import NUMPY_DTYPES, SchemaError, TensorSpec
from tests.peer.test_contributions import SETTINGS, load_model, submit_weights


def create_sketch(matrix_count, other_index=None):
    """Only the matrices from 100 on have changed."""
    sums = {str(index): np.full(32, float(index >= 100)) for index in range(matrix_count)}
    checksums = {name: name.encode() + b"x" * (name == str(other_index)) for name in sums}
    return encode_sketch([ChunkSketch(sums, checksums, np.zeros(32))])


def test_sketch_does_not_grow_above_1024_matrices():
    sketch = create_sketch(4096)
    assert len(sketch) == len(create_sketch(1024)) == len(create_sketch(10_000))
    assert find_changed_matrices(sketch, 4096) == set(range(100, 4096))
    assert list_equal_matrices(create_sketch(4096, 201), sketch, 4096) == (*range(100, 200), *range(204, 4096))


def test_damaged_long_scale_raises_only_schema_errors():
    scale, generator = RingScale(16, [1.0 + index % 16 for index in range(1000)], []), random.Random(0)
    data = encode_scale(scale)
    assert decode_scale(data) == scale and len(data) < len(msgspec.msgpack.encode(scale)) / 10
    for _ in range(300):
        damaged = bytearray(data[: generator.randint(len(data) // 2, len(data))])
        damaged[generator.randrange(len(damaged))] ^= generator.randint(1, 255)
        try:
            assert isinstance(decode_scale(bytes(damaged)), RingScale)
        except SchemaError as error:
            assert "ring scale is malformed" in str(error)


@pytest.mark.slow
def test_round_with_a_compressed_scale_is_reproduced(create_cluster):
    generator = np.random.default_rng(0)
    base = {f"layer{index}.weight": generator.standard_normal((4, 8), np.float32) for index in range(1100)}
    cluster, updates = create_cluster(3, weights=base, secure_aggregation=True, **SETTINGS), {}
    for peer in cluster:
        updates[peer.name] = {name: item + generator.standard_normal((4, 8), np.float32) for name, item in base.items()}
        submit_weights(peer, 1, updates[peer.name])
    cluster.wait_for_round(1)
    entry = cluster[0].get_entry(1)
    assert len(set(entry["ring_scale"]["steps"])) < 100 < len(entry["ring_scale"]["steps"])
    expected = reproduce_model(entry, base, [updates[item["member"]] for item in entry["updates"]])
    np.testing.assert_equal(load_model(cluster[0], 1), expected)


@pytest.mark.parametrize("uses_numpy", [False, True])
def test_sketch_equals_that_of_earlier_releases(uses_numpy):
    specs = [TensorSpec(f"{name}.weight", name, (1100, 1000)) for name in ("F32", "BF16", "F16")]
    layout = ModelLayout([*specs, TensorSpec("bias", "F32", (9000,)), TensorSpec("small", "F64", (3, 5))])
    digests = []
    for changed_names in ({spec.name for spec in layout.tensors}, {"bias"}):
        chunks, bases = (create_chunks(layout, names) for names in (changed_names, ()))
        with native.use_numpy_kernels() if uses_numpy else contextlib.nullcontext():
            sketch = encode_sketch(compute_chunk_sketches(RingLayout(layout), chunks, bases).values())
        digests.append(hashlib.sha256(sketch).hexdigest()[:16])
    assert digests == ["858062b0c3e2a6a3", "72f2ebcf5ae32a86"]


def create_chunks(layout, changed_names):
    data = b"".join(
        (np.arange(math.prod(spec.shape)) % (127 if spec.name in changed_names else 61) / 8)
        .astype(NUMPY_DTYPES[spec.dtype])
        .tobytes()
        for spec in layout.tensors
    )
    return dict(enumerate(data[start : start + layout.chunk_size] for start in range(0, len(data), layout.chunk_size)))
