"""The batch encoder gives the results of the codecs, for any mix of tensors."""

import itertools
import math

import numpy as np
import pytest

from swarmledger.merge import layout as layout_module
from swarmledger.merge.checksums import compute_checksums
from swarmledger.merge.codecs import create_codec
from swarmledger.merge.codecs.batch_encoder import create_batch, encode_batches, is_batch_encoder_enabled
from swarmledger.merge.codecs.quantized import subtract_vector_distance
from swarmledger.merge.manifest import hash_chunk
from swarmledger.merge.schema import NUMPY_DTYPES
from tests.merge.helpers import FLOAT_NAMES, create_layout, split_chunks

pytestmark = pytest.mark.skipif(not is_batch_encoder_enabled(), reason="needs the native modules and AVX2")

ENCODINGS = [("lossless", 0), ("int8", 0), ("int8", 3), ("int8", 7), ("int4", 0), ("int2", 0)]


def create_models(generator, max_element_count):
    """Return a base and an update. Steps have many sizes and densities, so that codes, deltas and flags all occur."""
    base, update = {}, {}
    for number in range(generator.integers(1, 12)):
        dtype_name = generator.choice([*FLOAT_NAMES, *FLOAT_NAMES, "I64", "I32", "I16", "U8"])
        row_count, column_count = generator.choice([1, 2, 7]), generator.integers(1, max_element_count // 7)
        values = generator.normal(size=(row_count, column_count))
        values = np.abs(values) if generator.random() < 0.3 else values
        values *= generator.random(values.shape) < generator.choice([0.5, 1])
        step = generator.normal(size=values.shape) * generator.choice([0, 1e-3, 0.03, 1])
        step *= generator.random(values.shape) < generator.choice([0.02, 1])
        for model, data in ((base, values), (update, values + step)):
            data = data if dtype_name in FLOAT_NAMES else 10 * np.abs(data)
            model[f"tensor{number}"] = data.astype(NUMPY_DTYPES[dtype_name])
    return base, update


def prepare_batch(base, update, compression, code_bits=0):
    layout = create_layout(base)
    bases, chunks = (dict(enumerate(split_chunks(layout, model))) for model in (base, update))
    codec = create_codec(layout, compression, "mean", None, b"seed", code_bits)
    return layout, codec, create_batch(layout, codec.get_encoding_parameters(7, "site"), chunks, bases)


@pytest.mark.parametrize(("compression", "code_bits"), ENCODINGS)
@pytest.mark.parametrize(("chunk_size", "seed_count"), [(1024, 30), (2**16, 12)])
def test_results_equal_those_of_the_codec(monkeypatch, compression, code_bits, chunk_size, seed_count):
    monkeypatch.setattr(layout_module, "MIN_CHUNK_SIZE", chunk_size)
    for seed in range(seed_count):
        models = create_models(np.random.default_rng(seed), 2 * chunk_size)
        layout, codec, batch = prepare_batch(*models, compression, code_bits)
        first, second = encode_batches(batch._replace(with_outputs=True), batch._replace(with_checksums=True))
        expected = codec.encode_chunks(dict(enumerate(batch.chunks)), dict(enumerate(batch.bases)), 7, "site")
        assert first.outputs == [bytes(data) for data, _ in expected.values()], seed
        assert first.figures == second.figures
        assert second.chunk_checksums == compute_checksums(batch.chunks)
        assert second.base_checksums == compute_checksums(batch.bases)
        for index, (digest, square, matrix_square) in enumerate(first.iterate_figures()):
            data, expected_square = expected[index]
            chunk, base = batch.chunks[index], batch.bases[index]
            assert digest == hash_chunk(data)
            assert square == pytest.approx(expected_square, rel=1e-9, abs=0)
            expected_matrix_square = subtract_vector_distance(layout, index, chunk, base, expected_square)
            assert matrix_square == pytest.approx(expected_matrix_square, rel=1e-6, abs=0)


@pytest.mark.parametrize("compression", ["lossless", "int8", "int2"])
@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf])
def test_any_non_finite_value_gives_a_non_finite_distance(compression, value):
    shapes = {"matrix": (2, 9), "vector": (5,)}
    base = {f"{dtype}{kind}": np.ones(shapes[kind], NUMPY_DTYPES[dtype]) for dtype in FLOAT_NAMES for kind in shapes}
    for name, names in itertools.chain(((name, base) for name in base), ((name, [name]) for name in base)):
        model = {item: base[item] for item in names}
        changed = base[name].copy()
        changed.flat[-1] = value
        (result,) = encode_batches(prepare_batch(model, model | {name: changed}, compression)[2])
        assert not math.isfinite(sum(square for _, square, _ in result.iterate_figures())), name


def test_inconsistent_batch_is_refused_and_its_buffers_are_released():
    model = {"matrix": np.ones((4, 9), np.float32), "vector": np.ones(3, np.float32)}
    batch = prepare_batch(model, model, "int8")[2]
    (plan,), chunk = batch.plans, bytearray(batch.chunks[0])
    batch = batch._replace(chunks=(chunk,), with_outputs=True)
    for changes in (
        {"bases": (bytes(4),)},
        {"chunks": (bytes(4),), "bases": (bytes(4),)},
        {"bases": ()},
        {"plans": (plan._replace(exact_type=0),)},
        {"plans": (plan._replace(delta_type=99),)},
        {"plans": (plan._replace(exact_float_runs=plan.matrix_runs),)},
        {"plans": (plan._replace(matrix_runs=2 * plan.matrix_runs),)},
        {"parameters": batch.parameters._replace(code_bits=9)},
    ):
        with pytest.raises(ValueError, match=r"plan|code_bits"):
            encode_batches(batch, batch._replace(**changes))
    chunk.clear()
