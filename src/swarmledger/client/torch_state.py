"""Conversion between a PyTorch module's state and named arrays.

Names are those of the plain module, without the prefixes that wrappers add. Names of one tied tensor are aliases: a
model file needs any one of them, and `save_model` writes the first in sort order, as the safetensors library does.
"""

import os
from collections import defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import torch
from numpy.typing import NDArray
from safetensors import SafetensorError
from safetensors.torch import load_file

from swarmledger.client.model import Weights
from swarmledger.client.update import encode_weights
from swarmledger.files import open_atomically
from swarmledger.merge.schema import SchemaError, describe_tensor

_COMPILE_ATTRIBUTE = "_orig_mod"


def save_model(model: torch.nn.Module, path: str | os.PathLike[str]) -> None:
    """Write the parameters and buffers of `model` as a canonical safetensors file, replacing `path` atomically."""
    names = [aliases[0] for aliases in _group_aliases(get_tensors(model))]
    _, parts = encode_weights(export_weights(model, names))
    with open_atomically(Path(path), overwrite=True) as file:
        file.writelines(parts)


def load_model(model: torch.nn.Module, path: str | os.PathLike[str]) -> None:
    """Load a safetensors file into `model` in place, casting to its dtypes. A mismatch raises and changes nothing."""
    try:
        sources = load_file(path)
    except SafetensorError as error:
        raise SchemaError(f"{os.fspath(path)} is not a valid safetensors file: {error}") from error
    _load_tensors(model, sources, allow_cast=True)


def load_weights(model: torch.nn.Module, weights: Weights) -> None:
    _load_tensors(model, {name: _convert_to_tensor(array) for name, array in weights.items()}, allow_cast=False)


def export_weights(model: torch.nn.Module, names: Iterable[str]) -> Weights:
    """Return the named tensors as arrays, which share memory with CPU tensors."""
    tensors = get_tensors(model)
    return {name: _convert_to_array(name, tensors[name]) for name in names}


def unwrap_model(model: torch.nn.Module) -> torch.nn.Module:
    if isinstance(model, torch.nn.parallel.DistributedDataParallel | torch.nn.DataParallel):
        return unwrap_model(model.module)
    return unwrap_model(getattr(model, _COMPILE_ATTRIBUTE)) if hasattr(model, _COMPILE_ATTRIBUTE) else model


def get_tensors(model: torch.nn.Module) -> dict[str, torch.Tensor]:
    tensors = {_normalize_name(key): value for key, value in unwrap_model(model).state_dict().items()}
    for name, value in tensors.items():
        if not isinstance(value, torch.Tensor):
            raise SchemaError(f"state_dict entry {name!r} is a {type(value).__name__}; only tensors can be merged")
    return tensors


def _normalize_name(key: str) -> str:
    """Remove the path component that `torch.compile` adds for a compiled submodule."""
    return ".".join(part for part in key.split(".") if part != _COMPILE_ATTRIBUTE)


def _group_aliases(tensors: Mapping[str, torch.Tensor]) -> list[list[str]]:
    groups = defaultdict(list)
    for name, tensor in sorted(tensors.items()):
        # Empty tensors all have the null address without being tied.
        address = tensor.data_ptr() or name
        groups[tensor.device, address, tensor.dtype, tensor.shape, tensor.stride()].append(name)
    return list(groups.values())


def _load_tensors(model: torch.nn.Module, sources: Mapping[str, torch.Tensor], allow_cast: bool) -> None:
    targets = get_tensors(model)
    for name, source in sources.items():
        _check_source(name, source, targets.get(name), allow_cast)
    resolved: dict[str, torch.Tensor] = {}
    for aliases in _group_aliases(targets):
        present = [name for name in aliases if name in sources]
        if not present:
            raise SchemaError(f"{describe_tensor(aliases[0])} of the module is missing from the model file")
        if not all(torch.equal(sources[present[0]], sources[name]) for name in present[1:]):
            raise SchemaError(f"tensors {present} are tied in the module but differ in the model file")
        resolved |= dict.fromkeys(aliases, sources[present[0]])
    module = unwrap_model(model)
    # The module's own state_dict carries the version metadata that its load hooks read.
    state = module.state_dict()
    state.update({key: resolved[_normalize_name(key)] for key in state})
    module.load_state_dict(state)


def _check_source(name: str, source: torch.Tensor, target: torch.Tensor | None, allow_cast: bool) -> None:
    if target is None:
        raise SchemaError(f"{describe_tensor(name)} of the model file does not exist in the module")
    if source.shape != target.shape or (source.dtype != target.dtype and not allow_cast):
        raise SchemaError(
            f"{describe_tensor(name)} is {source.dtype} {list(source.shape)} in the model file, "
            f"but {target.dtype} {list(target.shape)} in the module"
        )


def _convert_to_array(name: str, tensor: torch.Tensor) -> NDArray[Any]:
    try:
        if tensor.dtype == torch.bfloat16:
            return np.asarray(tensor.view(torch.int16).numpy(force=True).view(ml_dtypes.bfloat16))
        return np.asarray(tensor.numpy(force=True))
    except TypeError as error:
        raise SchemaError(f"{describe_tensor(name)} is not supported: {error}") from error


def _convert_to_tensor(array: NDArray[Any]) -> torch.Tensor:
    if array.dtype == ml_dtypes.bfloat16:
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(array)
