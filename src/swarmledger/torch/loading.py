"""Writing tensors into a module in place: by a copy where that is all that `load_state_dict` does, or else by that."""

import copy
import functools
import operator
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.schema import describe_tensor
from swarmledger.torch.dtensors import get_class_names, get_local_tensor, is_dtensor, replace_shard, select_shard
from swarmledger.torch.host_buffers import copy_values
from swarmledger.torch.state import (
    Tensors,
    are_identical,
    get_state,
    is_dense_tensor,
    map_modules_by_prefix,
    map_tensors,
    normalize_name,
)

_LOAD_METHOD = "_load_from_state_dict"
_STATE_METHODS = frozenset({_LOAD_METHOD, "_save_to_state_dict", "load_state_dict", "state_dict"})
# The overrides of the normalization layers only convert files of early PyTorch versions.
_PLAIN_METHOD_MODULES = {f"torch.nn.modules.{name}" for name in ("module", "batchnorm", "instancenorm")}
_get_state_hooks = operator.attrgetter(
    "_state_dict_pre_hooks",
    "_state_dict_hooks",
    "_load_state_dict_pre_hooks",
    "_load_state_dict_post_hooks",
)


def map_plain_tensors(module: torch.nn.Module, trainable_names: set[str] | None = None) -> Tensors:
    """Return the parameters and buffers, or their shards, whose layer and its ancestors save and load by default."""
    tensors, pending_layers = {}, [("", module)]
    while pending_layers:
        prefix, layer = pending_layers.pop()
        if not _has_default_state(layer):
            continue
        if "FSDPModule" in get_class_names(layer):
            layer.reshard()  # type: ignore[operator]
        for key, value in (*layer._parameters.items(), *layer._buffers.items()):
            is_plain = type(value) in (torch.nn.Parameter, torch.Tensor) and is_dense_tensor(value)
            if value is None or not (is_plain or is_dtensor(value)) or key in layer._non_persistent_buffers_set:
                continue
            if not value.is_inference():
                name = normalize_name(prefix + key)
                tensors[name] = value.detach() if is_plain else get_local_tensor(value)
                if value.requires_grad and trainable_names is not None:
                    trainable_names.add(name)
        pending_layers += [(f"{prefix}{key}.", child) for key, child in layer._modules.items() if child is not None]
    return tensors


def _has_default_state(layer: torch.nn.Module) -> bool:
    """The hooks of FSDP and of activation checkpointing only reshard and rename."""
    layer_type: type = type(layer)
    if not _has_default_methods(layer_type) or not _STATE_METHODS.isdisjoint(vars(layer)):
        return False
    hooks = [hook for registry in _get_state_hooks(layer) for hook in registry.values()]
    return not hooks or all(str(getattr(hook, "__module__", "")).startswith("torch.distributed.") for hook in hooks)


@functools.lru_cache(maxsize=1024)
def _has_default_methods(layer_type: type) -> bool:
    method_modules = {getattr(getattr(layer_type, name), "__module__", "") for name in _STATE_METHODS}
    return method_modules <= _PLAIN_METHOD_MODULES and not issubclass(layer_type, torch.jit.ScriptModule)


def replace_values(state_dict: dict[str, Any], tensors: Mapping[str, torch.Tensor]) -> dict[str, Any]:
    """Return `state_dict` with the values of `tensors`, and with the version metadata that load hooks read."""
    replaced = copy.copy(state_dict)
    for key, template in state_dict.items():
        if (value := tensors.get(normalize_name(key))) is not None:
            replaced[key] = replace_shard(template, select_shard(value, get_local_tensor(template)))
    return replaced


def load_tensors(module: torch.nn.Module, tensors: Mapping[str, torch.Tensor], *, allow_resize: bool = False) -> None:
    """Copy `tensors` into an unwrapped module in place, and leave its other state unchanged.

    The value for a sharded tensor is either this rank's shard or the whole tensor.
    With `allow_resize`, a buffer that has another shape or does not exist yet is replaced, such as a memory bank.
    """
    # Autocast would go on using its copies of the replaced weights until the script's `autocast` block ends.
    torch.clear_autocast_cache()
    with torch.inference_mode(False):
        if allow_resize and tensors:
            _resize_buffers(module, tensors)
        _make_buffers_writable(module)
        # A module's own `load_state_dict` may read a key, and so is not called without any.
        if tensors and (other_tensors := _copy_plain_tensors(module, tensors)):
            _load_state_dict(module, other_tensors)


def _copy_plain_tensors(module: torch.nn.Module, tensors: Mapping[str, torch.Tensor]) -> Tensors:
    """Return the other tensors. An unchanged constant keeps its version, which a pending backward pass checks."""
    trainable_names: set[str] = set()
    targets = map_plain_tensors(module, trainable_names)
    values = {name: select_shard(value, targets[name]) for name, value in tensors.items() if name in targets}
    values = {name: value.detach() for name, value in values.items() if value.shape == targets[name].shape}

    def copy_tensor(name: str) -> None:
        if name in trainable_names or not are_identical(targets[name], values[name]):
            copy_values(targets[name], values[name])

    map_tensors(copy_tensor, {name: targets[name] for name in values})
    return {name: value for name, value in tensors.items() if name not in values}


def _load_state_dict(module: torch.nn.Module, tensors: Mapping[str, torch.Tensor]) -> None:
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


def _resize_buffers(module: torch.nn.Module, tensors: Mapping[str, torch.Tensor]) -> None:
    state, owners = get_state(module), map_modules_by_prefix(module)
    default_device = next((value.device for value in state.values() if is_dense_tensor(value)), None)
    for name, value in tensors.items():
        if name not in state or state[name].shape != select_shard(value, state[name]).shape:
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
