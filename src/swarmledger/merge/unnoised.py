"""The tensors that a study with a privacy budget keeps constant, because DP-SGD adds no noise to them."""

from collections.abc import Callable, Mapping

from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import FLOAT_DTYPES, NUMPY_DTYPES, Buffer, SchemaError, TensorSpec, describe_tensor

# Those of PyTorch, Keras and Flax.
_STATISTIC_SUFFIXES = "running_mean", "running_var", "moving_mean", "moving_variance"
_STATISTIC_COLLECTION = "batch_stats"


def is_statistic_name(name: str) -> bool:
    return name.endswith(_STATISTIC_SUFFIXES) or _STATISTIC_COLLECTION in name


def is_unnoised_tensor(spec: TensorSpec) -> bool:
    return is_statistic_name(spec.name) or NUMPY_DTYPES[spec.dtype] not in FLOAT_DTYPES


def check_unnoised_tensors(
    layout: ModelLayout, chunks: Mapping[int, Buffer], read_bases: Callable[[list[int]], Mapping[int, Buffer]]
) -> None:
    """`read_bases` returns the base model's chunks by their indices."""
    for index, chunk in chunks.items():
        ranges = [item for item in layout.iterate_tensor_ranges(index) if is_unnoised_tensor(item[0])]
        base = read_bases([index])[index] if ranges else b""
        for spec, begin, end in ranges:
            if bytes(chunk[begin:end]) != bytes(base[begin:end]):
                raise SchemaError(
                    f"a study with [privacy] refuses a change of {describe_tensor(spec.name)}, because integers and "
                    "normalization statistics get no noise; submit the base model's values"
                )
