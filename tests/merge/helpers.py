"""Builders shared by the merge tests."""

import numpy as np
from hypothesis import settings

from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.rules import MergeInput
from swarmledger.merge.schema import NUMPY_DTYPES, TensorSpec

FLOAT_NAMES = ["F64", "F32", "BF16", "F16"]
DTYPE_NAMES = {dtype: name for name, dtype in NUMPY_DTYPES.items()}
STATISTICS_TENSORS = [
    ("norm.statistic", (1, 512, 1, 1)),
    ("batch_norm/~/var_ema/average", (1, 1, 1, 512)),
    ("column", (512, 1)),
    ("observations.running_var", (3, 16, 16)),
    ("batch_stats/scanned_layers/var", (4, 128)),
    ("normalization/moving_variance", (16, 32)),
]

seeded = settings(derandomize=True, database=None, deadline=None, max_examples=150)


def create_layout(arrays):
    return ModelLayout(TensorSpec(name, DTYPE_NAMES[array.dtype], array.shape) for name, array in arrays.items())


def split_chunks(layout, arrays):
    data = b"".join(arrays[spec.name].tobytes() for spec in layout.tensors)
    return [data[offset : offset + size] for offset, size in map(layout.get_chunk_range, range(layout.chunk_count))]


def merge_models(rule, groups, base=None):
    """Merge `groups`, each a list of (arrays, sample_count, distance), chunk by chunk. Return the data section."""
    layout = create_layout(groups[0][0][0])
    base_chunks = split_chunks(layout, base or groups[0][0][0])
    chunked = [[(split_chunks(layout, arrays), *fields) for arrays, *fields in group] for group in groups]
    total_sample_count = sum(sample_count for group in groups for _, sample_count, _ in group)
    merged = []
    for index, base_chunk in enumerate(base_chunks):
        partials = [
            rule.reduce_group(
                layout, index, (MergeInput(chunks[index], *fields) for chunks, *fields in group), base_chunk
            )
            for group in chunked
        ]
        merged.append(rule.combine_groups(layout, index, iter(partials), total_sample_count, base_chunk))
    return b"".join(merged)


def create_random_bits(generator, dtype_name, count):
    dtype = NUMPY_DTYPES[dtype_name]
    return np.frombuffer(generator.bytes(count * dtype.itemsize), dtype).copy()


def create_variance_models(name, shape):
    """Return a base model of ones, and three updates with positive values from 0.001 to 10."""
    generator = np.random.default_rng(0)
    variances = 10 ** generator.uniform(-3, 1, shape)
    updates = [{name: (variances * generator.uniform(0.8, 1.2, shape)).astype("f4")} for _ in range(3)]
    return {name: np.ones(shape, "f4")}, updates
