import json
import random
import tracemalloc

import pytest

from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.reorder import ChunkSplitter
from swarmledger.merge.schema import NUMPY_DTYPES, SchemaError, TensorSpec, compute_tensor_size


def create_splitter(specs):
    """Return the layout, and a splitter for a file whose tensors are in the order of `specs`."""
    header, offset, layout = {}, 0, ModelLayout(specs)
    for spec in specs:
        end = offset + compute_tensor_size(spec)
        header[spec.name], offset = {"dtype": spec.dtype, "shape": spec.shape, "data_offsets": [offset, end]}, end
    return layout, ChunkSplitter(layout, layout.map_header(json.dumps(header).encode()))


def test_any_tensor_order_and_any_split_give_the_canonical_chunks():
    for seed in range(200):
        generator = random.Random(seed)
        sizes = [1, *(generator.choice([0, 1, 256, generator.randrange(900)]) for _ in range(generator.randrange(9)))]
        specs = [
            TensorSpec(f"t{index}", generator.choice([*NUMPY_DTYPES]), (size,)) for index, size in enumerate(sizes)
        ]
        generator.shuffle(specs)
        layout, splitter = create_splitter(specs)
        contents = {spec: generator.randbytes(compute_tensor_size(spec)) for spec in specs}
        remainder, chunks = b"".join(contents.values()), []
        while remainder:
            assert len(chunks) < layout.chunk_count
            byte_count = generator.choice([0, 1, 1024, generator.randrange(5000)])
            chunks += splitter.feed(remainder[:byte_count])
            remainder = remainder[byte_count:]
        canonical = b"".join(contents[spec] for spec in layout.tensors)
        ranges = map(layout.get_chunk_range, range(layout.chunk_count))
        assert sorted(chunks) == list(enumerate(canonical[offset : offset + size] for offset, size in ranges)), seed


def test_bytes_after_the_last_tensor_are_refused():
    _, splitter = create_splitter([TensorSpec("weight", "U8", (10,))])
    with pytest.raises(SchemaError, match="continues after its 10 bytes"):
        splitter.feed(bytes(11))


def test_reversed_file_is_not_buffered():
    block_size, block_count = 65536, 512
    specs = [
        TensorSpec(name, "U8", (block_size * block_count // 4 + extra,))
        for name, extra in zip("dcba", (-3, 1, 1, 1), strict=True)
    ]
    _, splitter = create_splitter(specs)
    tracemalloc.start()
    byte_count = sum(len(chunk) for _ in range(block_count) for _, chunk in splitter.feed(bytes(block_size)))
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert byte_count == block_size * block_count
    assert peak_bytes < byte_count / 16
