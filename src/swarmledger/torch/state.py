"""A module's `state_dict`, under names without the prefixes that wrappers add, and comparisons of its tensors."""

import cmath
import sys
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any, TypeGuard, TypeVar

import ml_dtypes
import numpy as np
import torch
from numpy.typing import NDArray

from swarmledger.client.threads import count_usable_cores, run_in_threads
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.tensor_catalog import hash_tensor_bytes
from swarmledger.merge.schema import SchemaError, describe_tensor
from swarmledger.torch.dtensors import get_class_names, get_dtensor, get_local_tensor
from swarmledger.torch.host_buffers import (
    allocate_tensor,
    copy_values,
    iterate_bytes,
    read_to_host,
    split_rows,
    view_bytes,
)
from swarmledger.torch.termination import defer_signals

Tensors = dict[str, torch.Tensor]
Item = TypeVar("Item")
Result = TypeVar("Result")

_SAMPLE_LENGTH = 64
# Each thread may hold a tensor that `state` has loaded or converted.
_MAX_HASH_THREAD_COUNT = 4
# Below this size, passing the GIL to another thread takes longer than the work.
_MIN_THREADED_BYTES = 512 * 1024
_COMPILE_ATTRIBUTE = "_orig_mod"
_CHECKPOINT_ATTRIBUTE = "_checkpoint_wrapped_module"
_IGNORED_NAME_COMPONENTS = (_COMPILE_ATTRIBUTE, _CHECKPOINT_ATTRIBUTE)
# Classes are matched by name, so that their packages need not be installed.
_WRAPPED_ATTRIBUTE_BY_CLASS = {
    "DataParallel": "module",
    "DistributedDataParallel": "module",
    "OptimizedModule": _COMPILE_ATTRIBUTE,
    "AbstractGradSampleModule": "_module",
    "DifferentiallyPrivateDistributedDataParallel": "module",
    "_FabricModule": "_original_module",
}
_REFUSED_SHARDING_CLASSES = {"FullyShardedDataParallel", "FlatParameter", "DeepSpeedEngine"}
SHARDING_REMEDY = "FSDP1 and DeepSpeed are not supported; use DistributedDataParallel or FSDP2 (fully_shard)"


def unwrap_model(model: torch.nn.Module) -> torch.nn.Module:
    for class_name in get_class_names(model) & _WRAPPED_ATTRIBUTE_BY_CLASS.keys():
        return unwrap_model(getattr(model, _WRAPPED_ATTRIBUTE_BY_CLASS[class_name]))
    return model


def normalize_name(key: str) -> str:
    """Remove the path components that `torch.compile` and `checkpoint_wrapper` add for a submodule."""
    if _COMPILE_ATTRIBUTE not in key and _CHECKPOINT_ATTRIBUTE not in key:
        return key
    return ".".join(part for part in key.split(".") if part not in _IGNORED_NAME_COMPONENTS)


def remove_wrapper_components(name: str) -> str:
    """Remove every path component that a wrapper could have added. Distinct tensors may get the same result."""
    return ".".join(part for part in name.split(".") if part not in _WRAPPED_ATTRIBUTE_BY_CLASS.values())


def get_state(module: torch.nn.Module) -> dict[str, Any]:
    """Return the `state_dict` of an unwrapped module, with this rank's shards. Its tensors are the module's memory."""
    layers = list(module.modules())
    members = [*layers, *(value for layer in layers for value in layer._parameters.values())]
    class_names = frozenset[str]().union(*map(get_class_names, {type(value): value for value in members}.values()))
    if class_names & (_REFUSED_SHARDING_CLASSES | {"UninitializedParameter"}) or "deepspeed" in sys.modules:
        _check_members(module)
    for layer in layers if "FSDPModule" in class_names else ():
        if "FSDPModule" in get_class_names(layer):
            # After a forward pass without a backward pass, the layer may hold gathered copies of its parameters.
            layer.reshard()  # type: ignore[operator]
    return {normalize_name(key): get_local_tensor(value) for key, value in module.state_dict().items()}


def get_parameters(module: torch.nn.Module) -> dict[str, torch.nn.Parameter]:
    """Return the parameters under all their names, without those of wrappers."""
    return {normalize_name(name): value for name, value in module.named_parameters(remove_duplicate=False)}


def _check_members(module: torch.nn.Module) -> None:
    for name, value in (*module.named_modules(), *module.named_parameters()):
        # Their `state_dict` is a collective operation, which could block.
        if get_class_names(value) & _REFUSED_SHARDING_CLASSES or hasattr(value, "ds_id"):
            raise SwarmLedgerError(f"{name or 'the model'} is sharded: {SHARDING_REMEDY}")
        if isinstance(value, torch.nn.UninitializedParameter):
            raise SwarmLedgerError(f"{describe_tensor(name)} of a lazy module has no shape; run one forward pass first")


def map_tensors(function: Callable[[str], Result], tensors: Mapping[str, torch.Tensor]) -> dict[str, Result]:
    """Call `function` with each name. Large tensors use the cores that PyTorch's own threads leave idle."""
    sizes = {
        name: value.nbytes
        for name, value in tensors.items()
        if value.nbytes >= _MIN_THREADED_BYTES and (value.is_cpu or value.is_cuda)
    }
    results = {name: function(name) for name in tensors if name not in sizes}

    def call_function(name: str) -> None:
        results[name] = function(name)

    if sizes:
        with defer_signals():
            names = sorted(sizes, key=lambda name: -sizes[name])
            run_on_current_streams(call_function, names, count_usable_cores() // torch.get_num_threads())
    return results


def run_on_current_streams(function: Callable[[Item], object], items: Iterable[Item], thread_count: int) -> None:
    """Like `run_in_threads`, but each thread uses the caller's CUDA streams. A new thread has the default ones."""
    device_count = torch.cuda.device_count() if torch.cuda.is_initialized() else 0
    streams = [torch.cuda.current_stream(index) for index in range(device_count)]

    def call_function(item: Item) -> None:
        for index, stream in enumerate(streams):
            # Setting a stream creates a context on its device. `torch.cuda.stream` would also restore that of GPU 0.
            if torch.cuda.current_stream(index) != stream:
                torch.cuda.set_stream(stream)
        function(item)

    run_in_threads(call_function, items, thread_count)


def is_dense_tensor(value: object) -> TypeGuard[torch.Tensor]:
    """Return whether `value` has its elements in its own strided storage. A wrapper subclass has none."""
    if not isinstance(value, torch.Tensor) or hasattr(value, "__tensor_flatten__"):
        return False
    return value.layout == torch.strided and not (value.is_meta or value.is_nested or value.is_quantized)


def are_identical(first: torch.Tensor, second: torch.Tensor) -> bool:
    """Compare the bytes, so that a NaN equals itself."""
    if (first.dtype, first.shape) != (second.dtype, second.shape):
        return False
    if first.is_contiguous() and _get_storage_key(first) == _get_storage_key(second):
        return True
    return all(_have_equal_bytes(first[rows], second[rows]) for rows in split_rows(first.shape, first.itemsize))


def _have_equal_bytes(*tensors: torch.Tensor) -> bool:
    values = [view_bytes(read_to_host(tensor)) for tensor in tensors]
    # `equal` takes about the same time per element, whatever its size.
    if all(len(value) and not (len(value) | int(value.storage_offset()) | value.data_ptr()) % 8 for value in values):
        values = [value.view(torch.int64) for value in values]
    return values[0].equal(values[1])


def hash_tensors(state: Mapping[str, torch.Tensor], names: Collection[str]) -> dict[str, str]:
    digests: dict[str, str] = {}

    def hash_tensor(name: str) -> None:
        digests[name] = hash_tensor_bytes(iterate_bytes(state[name]))

    run_on_current_streams(hash_tensor, names, min(_MAX_HASH_THREAD_COUNT, count_usable_cores()))
    return {name: digests[name] for name in names}


def is_finite(tensor: torch.Tensor) -> bool:
    """A finite sum proves it in one pass. `isfinite` allocates several temporaries of the tensor's size."""
    if not (tensor.is_floating_point() or tensor.is_complex()):
        return True
    # The 8-bit floating-point types have no sum.
    tensor = tensor.float() if tensor.itemsize == 1 else tensor
    return cmath.isfinite(tensor.sum().item()) or bool(tensor.isfinite().all())


def sample_tensor(tensor: torch.Tensor) -> torch.Tensor:
    """Return a float32 copy of evenly spaced elements, on the tensor's device."""
    tensor = get_local_tensor(tensor)
    # `reshape` would copy a whole tensor in the channels-last format.
    indexes = torch.arange(0, tensor.numel(), tensor.numel() // _SAMPLE_LENGTH + 1, device=tensor.device)
    values: torch.Tensor = tensor.detach().take(indexes)
    return (values.real if values.is_complex() else values).float()


def map_parameters_to_state_names(
    module: torch.nn.Module, state: Mapping[str, Any] | None = None
) -> dict[torch.nn.Parameter, str]:
    """Return a name in `get_state` for each parameter that has one. A wrapper may give it another name there."""
    state = get_state(module) if state is None else state
    names = {value: normalize_name(name) for name, value in module.named_parameters() if value.numel()}
    values = {parameter: value for parameter in names if is_dense_tensor(value := get_local_tensor(parameter))}
    renamed_keys = {
        parameter: _get_storage_key(value)
        for parameter, value in values.items()
        if not (is_dense_tensor(entry := state.get(names[parameter])) and entry.data_ptr() == value.data_ptr() != 0)
    }
    if renamed_keys:
        state_names = {_get_storage_key(value): name for name, value in state.items() if is_dense_tensor(value)}
        names |= {parameter: state_names.get(key, "") for parameter, key in renamed_keys.items()}
    return {parameter: names[parameter] for parameter in values if names[parameter]}


def _get_storage_key(tensor: torch.Tensor) -> tuple[object, ...]:
    """An empty shard has no address."""
    address = tensor.data_ptr() or tensor.untyped_storage()._cdata
    return tensor.device, address, tensor.dtype, tensor.shape, tensor.stride()


def group_aliases(state: Mapping[str, Any]) -> list[list[str]]:
    """Return the sorted names of each distinct value. A tied tensor has several."""
    groups: dict[object, list[str]] = defaultdict(list)
    for name in sorted(state):
        value = state[name]
        # Empty tensors all have the null address without being tied.
        if is_dense_tensor(value) and (value.data_ptr() or get_dtensor(value) is not None):
            groups[_get_storage_key(value)].append(name)
        else:
            groups[name].append(name)
    return list(groups.values())


def _copy_tensor(tensor: torch.Tensor) -> torch.Tensor:
    if type(tensor) is torch.Tensor and tensor.is_contiguous():
        return copy_values(allocate_tensor(tensor.shape, tensor.dtype), tensor)
    return tensor.to("cpu", copy=True)


def copy_to_cpu(tensors: Mapping[str, torch.Tensor]) -> Tensors:
    groups = group_aliases(tensors)
    sources = {aliases[0]: tensors[aliases[0]] for aliases in groups}
    copies = map_tensors(lambda name: _copy_tensor(sources[name].detach()), sources)
    return {name: copies[aliases[0]] for aliases in groups for name in aliases}


def convert_to_array(name: str, tensor: torch.Tensor) -> NDArray[Any]:
    """Return an array that shares memory with a CPU tensor."""
    try:
        if tensor.dtype == torch.bfloat16:
            return np.asarray(tensor.view(torch.int16).numpy(force=True).view(ml_dtypes.bfloat16))
        return np.asarray(tensor.numpy(force=True))
    except TypeError as error:
        raise SchemaError(f"{describe_tensor(name)} is not supported: {error}; list it in local_tensors") from error


def convert_to_tensor(array: NDArray[Any]) -> torch.Tensor:
    if array.dtype == ml_dtypes.bfloat16:
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(array)


def map_modules_by_prefix(module: torch.nn.Module) -> dict[str, torch.nn.Module]:
    """Return the module that owns the tensors with each path in `get_state`. A wrapper precedes what it wraps."""
    return {normalize_name(path): owner for path, owner in module.named_modules(remove_duplicate=False)}
