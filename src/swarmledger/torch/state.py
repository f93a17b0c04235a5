"""Reading and writing a module's `state_dict` in place, under names without the prefixes that wrappers add."""

import copy
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import Any

import ml_dtypes
import numpy as np
import torch
from numpy.typing import NDArray

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.tensor_catalog import hash_tensor_bytes
from swarmledger.merge.schema import SchemaError, describe_tensor

Tensors = dict[str, torch.Tensor]

_SAMPLE_LENGTH = 64
_HASH_THREAD_COUNT = 4
_LOAD_METHOD = "_load_from_state_dict"
_COMPILE_ATTRIBUTE = "_orig_mod"
_IGNORED_NAME_COMPONENTS = (_COMPILE_ATTRIBUTE, "_checkpoint_wrapped_module")
# Classes are matched by name, so that their packages need not be installed.
_WRAPPED_ATTRIBUTE_BY_CLASS = {
    "DataParallel": "module",
    "DistributedDataParallel": "module",
    "OptimizedModule": _COMPILE_ATTRIBUTE,
    "AbstractGradSampleModule": "_module",
    "DifferentiallyPrivateDistributedDataParallel": "module",
    "_FabricModule": "_original_module",
}
_SHARDING_CLASSES = {"FullyShardedDataParallel", "FSDPModule", "FlatParameter", "DTensor", "DeepSpeedEngine"}
SHARDING_REMEDY = (
    "sharded training (FSDP, DeepSpeed, tensor parallelism) is not supported, because every rank must hold the whole "
    "model; use DistributedDataParallel, with ZeroRedundancyOptimizer or activation checkpointing if memory is short"
)


def get_class_names(value: object) -> set[str]:
    return {base.__name__ for base in type(value).__mro__}


def unwrap_model(model: torch.nn.Module) -> torch.nn.Module:
    for class_name in get_class_names(model) & _WRAPPED_ATTRIBUTE_BY_CLASS.keys():
        return unwrap_model(getattr(model, _WRAPPED_ATTRIBUTE_BY_CLASS[class_name]))
    return model


def normalize_name(key: str) -> str:
    """Remove the path components that `torch.compile` and `checkpoint_wrapper` add for a submodule."""
    return ".".join(part for part in key.split(".") if part not in _IGNORED_NAME_COMPONENTS)


def remove_wrapper_components(name: str) -> str:
    """Remove every path component that a wrapper could have added. Distinct tensors may get the same result."""
    return ".".join(part for part in name.split(".") if part not in _WRAPPED_ATTRIBUTE_BY_CLASS.values())


def get_state(module: torch.nn.Module) -> dict[str, Any]:
    """Return the `state_dict` of an unwrapped module. Its tensors share memory with the module's."""
    # `state_dict` of a sharded model is a collective operation, which could block.
    for name, value in (*module.named_modules(), *module.named_parameters()):
        if get_class_names(value) & _SHARDING_CLASSES or hasattr(value, "ds_id"):
            raise SwarmLedgerError(f"{name or 'the model'} is sharded: {SHARDING_REMEDY}")
        if isinstance(value, torch.nn.UninitializedParameter):
            raise SwarmLedgerError(f"{describe_tensor(name)} of a lazy module has no shape; run one forward pass first")
    return {normalize_name(key): value for key, value in module.state_dict().items()}


def is_dense_tensor(value: object) -> bool:
    """Return whether `value` has its elements in its own strided storage. A wrapper subclass has none."""
    if not isinstance(value, torch.Tensor) or hasattr(value, "__tensor_flatten__"):
        return False
    return value.layout == torch.strided and not (value.is_meta or value.is_nested or value.is_quantized)


def are_identical(first: torch.Tensor, second: torch.Tensor) -> bool:
    """Compare the bytes, so that a NaN equals itself."""
    if (first.dtype, first.shape) != (second.dtype, second.shape):
        return False
    values = [_get_bytes(first), _get_bytes(second)]
    # `equal` takes about the same time per element, whatever its size.
    if all(len(value) and not (len(value) | int(value.storage_offset()) | value.data_ptr()) % 8 for value in values):
        values = [value.view(torch.int64) for value in values]
    return values[0].equal(values[1])


def hash_tensors(state: Mapping[str, torch.Tensor], names: Collection[str]) -> dict[str, str]:
    def hash_tensor(name: str) -> str:
        return hash_tensor_bytes([_get_bytes(state[name]).numpy().data])

    with ThreadPoolExecutor(_HASH_THREAD_COUNT) as executor:
        try:
            digests = executor.map(hash_tensor, names)
        except RuntimeError:
            # An executor refuses work once the main thread has returned.
            digests = map(hash_tensor, names)
        return dict(zip(names, digests, strict=True))


def _get_bytes(tensor: torch.Tensor) -> torch.Tensor:
    values = tensor.detach().cpu().contiguous()
    # A contiguous tensor with one element or none may have any stride, which `view` refuses.
    return values.as_strided((values.numel(),), (1,)).view(torch.uint8)


def is_finite(tensor: torch.Tensor) -> bool:
    """A finite sum proves it in one pass. `isfinite` allocates several temporaries of the tensor's size."""
    if not (tensor.is_floating_point() or tensor.is_complex()):
        return True
    # The 8-bit floating-point types have no sum.
    tensor = tensor.float() if tensor.itemsize == 1 else tensor
    return bool(tensor.sum().isfinite() or tensor.isfinite().all())


def sample_tensor(tensor: torch.Tensor) -> torch.Tensor:
    """Return a float32 copy of evenly spaced elements, on the tensor's device."""
    # `reshape` would copy a whole tensor in the channels-last format.
    indexes = torch.arange(0, tensor.numel(), tensor.numel() // _SAMPLE_LENGTH + 1, device=tensor.device)
    values = tensor.detach().take(indexes)
    return (values.real if values.is_complex() else values).float()


def map_parameters_to_state_names(module: torch.nn.Module) -> dict[torch.nn.Parameter, str]:
    """Return a name in `get_state` for each parameter that has one. A wrapper may give it another name there."""
    state = get_state(module)
    names = {_get_storage_key(value): name for name, value in state.items() if is_dense_tensor(value)}
    parameters = [parameter for parameter in module.parameters() if is_dense_tensor(parameter) and parameter.numel()]
    return {parameter: names[key] for parameter in parameters if (key := _get_storage_key(parameter)) in names}


def _get_storage_key(tensor: torch.Tensor) -> tuple[object, ...]:
    return tensor.device, tensor.data_ptr(), tensor.dtype, tensor.shape, tensor.stride()


def group_aliases(state: Mapping[str, Any]) -> list[list[str]]:
    """Return the sorted names of each distinct value. A tied tensor has several."""
    groups: dict[object, list[str]] = defaultdict(list)
    for name in sorted(state):
        value = state[name]
        # Empty tensors all have the null address without being tied.
        if is_dense_tensor(value) and value.data_ptr():
            groups[_get_storage_key(value)].append(name)
        else:
            groups[name].append(name)
    return list(groups.values())


def copy_to_cpu(tensors: Mapping[str, torch.Tensor]) -> Tensors:
    copies: Tensors = {}
    for aliases in group_aliases(tensors):
        copies |= dict.fromkeys(aliases, tensors[aliases[0]].to("cpu", copy=True))
    return copies


def replace_values(state_dict: dict[str, Any], tensors: Mapping[str, torch.Tensor]) -> dict[str, Any]:
    """Return `state_dict` with the values of `tensors`, and with the version metadata that load hooks read."""
    replaced = copy.copy(state_dict)
    replaced.update({key: tensors[name] for key in state_dict if (name := normalize_name(key)) in tensors})
    return replaced


def load_tensors(module: torch.nn.Module, tensors: Mapping[str, torch.Tensor], *, allow_resize: bool = False) -> None:
    """Copy `tensors` into an unwrapped module in place, and leave its other state unchanged.

    With `allow_resize`, a buffer that has another shape or does not exist yet is replaced, such as a memory bank.
    """
    # Autocast would go on using its copies of the replaced weights until the script's `autocast` block ends.
    torch.clear_autocast_cache()
    with torch.inference_mode(False):
        if allow_resize:
            _resize_buffers(module, tensors)
        _make_buffers_writable(module)
        if not tensors:
            # A module's own `load_state_dict` may read a key.
            return
        current_state = module.state_dict()
        state_dict = replace_values(current_state, tensors)
        for key in [key for key in state_dict if normalize_name(key) not in tensors]:
            del state_dict[key]
        # Only parameters and buffers are copied. `set_extra_state` may keep its argument, and later modify it.
        members = (*module.named_parameters(remove_duplicate=False), *module.named_buffers(remove_duplicate=False))
        member_names = {normalize_name(name) for name, _ in members}
        for key in state_dict:
            if normalize_name(key) not in member_names and is_dense_tensor(state_dict[key]):
                state_dict[key] = state_dict[key].clone()
        trainable_names = {normalize_name(name) for name, value in members if value.requires_grad}
        unchanged_keys = {
            key
            for key, value in state_dict.items()
            if normalize_name(key) not in trainable_names
            and is_dense_tensor(current_state[key])
            and are_identical(current_state[key], value)
        }
        with _skip_unchanged_layers(module, unchanged_keys):
            result = module.load_state_dict(state_dict, strict=False)
    if ignored_names := getattr(result, "unexpected_keys", None):
        raise SwarmLedgerError(
            f"the module's state_dict has {describe_tensor(ignored_names[0])}, but its load_state_dict ignores that "
            "name, so the merged model cannot be loaded; use the same names in both"
        )


@contextmanager
def _skip_unchanged_layers(module: torch.nn.Module, unchanged_keys: set[str]) -> Iterator[None]:
    """A quantized layer may require all of its keys even without `strict`, or refuse some that it has saved."""

    def load_layer(load: Callable[..., None], state_dict: dict[str, Any], prefix: str, *arguments: object) -> None:
        if any(key.startswith(prefix) and key not in unchanged_keys for key in state_dict):
            load(state_dict, prefix, *arguments)

    # A container's hooks may rename its children's keys, such as those of a wrapper.
    layers = [
        layer
        for layer in module.modules()
        if not (layer._modules and (layer._load_state_dict_pre_hooks or layer._state_dict_hooks))
    ]
    own_methods = {layer: vars(layer).get(_LOAD_METHOD) for layer in layers}
    try:
        for layer in layers:
            vars(layer)[_LOAD_METHOD] = partial(load_layer, getattr(layer, _LOAD_METHOD))
        yield
    finally:
        for layer, method in own_methods.items():
            vars(layer).pop(_LOAD_METHOD, None)
            vars(layer).update({} if method is None else {_LOAD_METHOD: method})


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


def _resize_buffers(module: torch.nn.Module, tensors: Mapping[str, torch.Tensor]) -> None:
    state, owners = get_state(module), map_modules_by_prefix(module)
    default_device = next((value.device for value in state.values() if is_dense_tensor(value)), None)
    for name, value in tensors.items():
        if name not in state or state[name].shape != value.shape:
            path, _, attribute = name.rpartition(".")
            device = state[name].device if name in state else default_device
            owners[path].register_buffer(attribute, value.to(device, copy=True))


def _make_buffers_writable(module: torch.nn.Module) -> None:
    """Replace buffers that refuse an in-place copy: inference tensors, and results of `expand`."""
    clones: dict[torch.Tensor, torch.Tensor] = {}
    for name, buffer in list(module.named_buffers(remove_duplicate=False)):
        if is_dense_tensor(buffer) and (buffer.is_inference() or (0 in buffer.stride() and not buffer.is_contiguous())):
            if buffer not in clones:
                clones[buffer] = buffer.clone(memory_format=torch.contiguous_format)
            owner_name, _, attribute = name.rpartition(".")
            setattr(module.get_submodule(owner_name), attribute, clones[buffer])
