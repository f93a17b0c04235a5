"""Frozen weights that a library holds in its own form, quantized or offloaded. They are hashed, and never written.

A library may cast or repack a quantized layer's other entries in any forward pass, and may be unable to load them. So
only the layer's largest entry, its codes, identifies it. See journal/quantized-and-offloaded-bases.md.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Any

import torch

from swarmledger.torch.dtensors import get_whole_shape, is_dtensor
from swarmledger.torch.state import get_state, is_dense_tensor, map_modules_by_prefix


def list_dense_parts(value: Any) -> list[torch.Tensor]:
    """Return the dense tensors of which an entry of a `state_dict` consists."""
    if is_dense_tensor(value):
        return [value]
    if isinstance(value, tuple | list):
        return [part for item in value for part in list_dense_parts(item)]
    if not isinstance(value, torch.Tensor) or value.is_meta:
        return []
    if hasattr(value, "__tensor_flatten__"):
        return list_dense_parts([getattr(value, name) for name in value.__tensor_flatten__()[0]])
    if value.is_quantized:
        if value.qscheme() == torch.per_tensor_affine:
            return [value.int_repr(), torch.tensor(value.q_scale()), torch.tensor(value.q_zero_point())]
        return [value.int_repr(), value.q_per_channel_scales(), value.q_per_channel_zero_points()]
    if "sparse" in str(value.layout):
        value = value.detach().to_sparse_coo().coalesce()
        return [value.indices(), value.values()]
    return list(value.unbind()) if value.is_nested else []


def group_quantized_names(module: torch.nn.Module) -> list[list[str]]:
    """Return the entries of each layer with a frozen, quantized parameter, the largest first. Omits trainable ones."""
    state, layers = get_state(module), map_modules_by_prefix(module)
    names_by_prefix = defaultdict(list)
    for name in sorted(state):
        # An entry such as `weight.absmax` has more components than its layer's path and an attribute.
        prefix = name.rpartition(".")[0]
        while prefix not in layers:
            prefix = prefix.rpartition(".")[0]
        parameters = dict(layers[prefix].named_parameters(prefix, recurse=False))
        is_trainable = name in parameters and parameters[name].requires_grad
        if not is_trainable and any(map(_is_quantized_parameter, parameters.values())):
            names_by_prefix[prefix].append(name)
    return [
        sorted(names, key=lambda name: -sum(part.numel() for part in list_dense_parts(state[name])))
        for names in names_by_prefix.values()
    ]


def _is_quantized_parameter(value: torch.nn.Parameter) -> bool:
    if is_dtensor(value):
        return False
    has_codes = not (value.is_floating_point() or value.is_complex()) or hasattr(value, "__tensor_flatten__")
    return has_codes and type(value) is not torch.nn.Parameter and not value.requires_grad


class ComparableState(Mapping[str, torch.Tensor]):
    """The dense tensor by which each entry of a module is compared with the founder's. Offloaded ones load lazily."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._state, layers = get_state(module), map_modules_by_prefix(module)
        self._offloaded_weights: dict[str, Mapping[str, torch.Tensor]] = {}
        for name, value in list(self._state.items()):
            if getattr(value, "is_meta", False):
                # Accelerate's hook of a layer holds its offloaded tensors, and may be one of a `SequentialHook`.
                hook = getattr(layers.get(name.rpartition(".")[0]), "_hf_hook", None)
                hooks: list[Any] = [item for item in getattr(hook, "hooks", [hook]) if getattr(item, "offload", False)]
                if hooks:
                    self._offloaded_weights[name] = hooks[0].weights_map
                    continue
            if getattr(value, "layout", torch.strided) != torch.strided or not list_dense_parts(value):
                del self._state[name]

    def __getitem__(self, name: str) -> torch.Tensor:
        value = self._state[name]
        if name in self._offloaded_weights:
            # The checkpoint itself may serve as the offloaded file, and have another dtype.
            value = self._offloaded_weights[name][name.rpartition(".")[2]].to(value.dtype)
        return max(list_dense_parts(value), key=torch.numel)

    def __contains__(self, name: object) -> bool:
        return name in self._state

    def __iter__(self) -> Iterator[str]:
        return iter(self._state)

    def __len__(self) -> int:
        return len(self._state)

    def get_type(self, name: str) -> tuple[str, tuple[int, ...]]:
        """Return the dtype and the shape, without loading an offloaded tensor."""
        value = self._state[name] if isinstance(self._state[name], torch.Tensor) else self[name]
        return str(value.dtype).removeprefix("torch."), get_whole_shape(value)
