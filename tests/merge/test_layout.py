import ctypes
import math

import numpy as np
import pytest
from hypothesis import assume, given
from hypothesis import strategies as st
from safetensors.numpy import save

from swarmledger.merge.layout import ModelLayout, Segment
from swarmledger.merge.manifest import get_digest, hash_chunk, hash_manifest
from swarmledger.merge.schema import NUMPY_DTYPES, SchemaError, TensorSpec
from tests.merge.helpers import DTYPE_NAMES, create_layout, create_random_bits, seeded, split_chunks
from tests.merge.test_schema import encode_entry, encode_header


@st.composite
def draw_models(draw):
    names = st.text(max_size=4).filter(lambda name: name != "__metadata__")
    specs = st.tuples(st.sampled_from(list(NUMPY_DTYPES)), st.lists(st.integers(0, 9), max_size=3))
    generator = np.random.default_rng(0)
    arrays = {
        name: create_random_bits(generator, dtype, math.prod(shape)).reshape(shape)
        for name, (dtype, shape) in draw(st.dictionaries(names, specs, min_size=1, max_size=12)).items()
    }
    assume(any(array.size for array in arrays.values()))
    return arrays


def assert_matches_library(arrays):
    layout = create_layout(arrays)
    expected = save(arrays)
    assert layout.header + b"".join(split_chunks(layout, arrays)) == expected
    assert layout.file_size == len(expected)
    assert layout.parameter_count == sum(array.size for array in arrays.values())


@seeded
@given(draw_models())
def test_canonical_file_equals_the_library_output(arrays):
    assert_matches_library(arrays)


def test_dtype_order_and_name_escaping_equal_the_library_output():
    arrays = {name: np.ones(3, dtype) for name, dtype in NUMPY_DTYPES.items()}
    arrays |= {chr(code): np.ones((), "f4") for code in [*range(256), 0x2028, 0xFFFF, 0x1F600]}
    assert_matches_library(arrays)


@seeded
@given(draw_models())
def test_segments_cover_each_chunk_with_whole_elements(arrays):
    layout = create_layout(arrays)
    expected = [spec.dtype for spec in layout.tensors for _ in range(arrays[spec.name].size)]
    actual = []
    for index, chunk in enumerate(split_chunks(layout, arrays)):
        views = layout.view_chunk(index, chunk)
        assert b"".join(view.tobytes() for view in views) == chunk
        assert len({view.dtype for view in views}) == len(views)
        actual += [DTYPE_NAMES[view.dtype] for view in views for _ in range(view.size)]
    assert actual == expected


@seeded
@given(draw_models(), st.randoms(use_true_random=True))
def test_runs_convert_any_tensor_order_to_the_canonical_order(arrays, generator):
    layout = create_layout(arrays)
    entries, source = [], b""
    for name, array in generator.sample(list(arrays.items()), len(arrays)):
        entries.append(
            encode_entry(name, len(source), len(source) + array.nbytes, DTYPE_NAMES[array.dtype], array.shape)
        )
        source += array.tobytes()
    generator.shuffle(entries)
    canonical = bytearray(layout.data_size)
    for offset, byte_count in layout.map_header(encode_header(*entries)):
        assert byte_count > 0
        canonical[offset : offset + byte_count], source = source[:byte_count], source[byte_count:]
    assert layout.header + canonical == save(arrays)
    assert layout.map_header(layout.header[8:]) == [(0, layout.data_size)]


@pytest.mark.parametrize(
    ("data_size", "chunk_size", "chunk_count"),
    [
        (1, 1024, 1),
        (2**19 - 1, 1024, 512),
        (2**19, 2048, 256),
        (20_000_000, 2**16, 306),
        (800_000_000, 2**19, 1526),
        (2**33, 2**19, 16384),
        (2**33 + 1, 2**20, 8193),
    ],
)
def test_chunk_size(data_size, chunk_size, chunk_count):
    layout = ModelLayout([TensorSpec("a", "U8", (data_size,))])
    assert (layout.chunk_size, layout.chunk_count) == (chunk_size, chunk_count)
    assert sum(layout.get_chunk_range(chunk_count - 1)) == data_size
    for index in (-1, chunk_count):
        with pytest.raises(SchemaError, match="chunk index"):
            layout.get_chunk_range(index)


def test_segment_offsets_are_relative_to_the_chunk():
    layout = create_layout({"a": np.ones(257, "f4"), "b": np.ones(1, "f4"), "c": np.ones(3, "?")})
    assert layout.get_segments(1) == [Segment("F32", 0, 8), Segment("BOOL", 8, 3)]


@pytest.mark.parametrize(
    ("specs", "message"),
    [
        ([], "0 bytes"),
        ([("a", "F32", (0, 2))], "0 bytes"),
        ([("a", "F32", ()), ("a", "I8", ())], "'a' is listed more than once"),
        ([("a", "C64", ())], "'a' has unsupported dtype"),
        ([("a", "F32", (-1, -1))], "'a' has a negative dimension"),
        ([("__metadata__", "F32", ())], "reserves"),
    ],
)
def test_invalid_schema_is_refused(specs, message):
    with pytest.raises(SchemaError, match=message):
        ModelLayout(TensorSpec(*spec) for spec in specs)


@pytest.mark.parametrize(
    ("specs", "message"),
    [
        ([("a", "F32", (2, 3))], "'b' is missing"),
        ([("a", "F32", (2, 3)), ("b", "I8", (0,)), ("c", "I8", ())], "'c' is unexpected"),
        ([("a", "I32", (2, 3)), ("b", "I8", (0,))], "'a' has dtype I32, expected F32"),
        ([("a", "F32", (3, 2)), ("b", "I8", (0,))], r"'a' has shape \[3, 2\], expected \[2, 3\]"),
    ],
)
def test_schema_mismatch_names_the_tensor(specs, message):
    layout = ModelLayout([TensorSpec("a", "F32", (2, 3)), TensorSpec("b", "I8", (0,))])
    with pytest.raises(SchemaError, match=message):
        layout.map_header(ModelLayout(TensorSpec(*spec) for spec in specs).header[8:])


def test_manifest_uses_the_published_hash_functions():
    assert hash_chunk(b"").hex() == "af1349b9f5f9a1a6a0404dea36dcc949"
    assert hash_manifest(b"").hex().startswith("e3b0c44298fc1c149afbf4c8996fb924")
    manifest = hash_chunk(b"a") + hash_chunk(memoryview(b"b"))
    assert get_digest(manifest, 1) == hash_chunk(bytearray(b"b"))
    with pytest.raises(SchemaError, match="index 2"):
        get_digest(manifest, 2)


def test_header_that_changes_in_memory_is_rebuilt():
    arrays = {"weight": np.zeros(3, np.float32)}
    layout, expected = create_layout(arrays), save(arrays)[:-12]
    for offset in range(len(expected)):
        ctypes.c_ubyte.from_address(np.frombuffer(layout.header, np.uint8).ctypes.data + offset).value ^= 1
        assert layout.header == expected
    assert layout.header_repair_count == len(expected)
