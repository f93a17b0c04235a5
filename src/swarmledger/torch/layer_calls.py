"""Finds a parameter whose gradient does not pass through the output of a call of its layer.

Ghost clipping computes each row's norm from those calls alone, and then scales the row's whole gradient.
"""

from contextlib import ExitStack
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import tree_leaves

_METADATA_KEY = "swarmledger_layer_calls"


class _LayerCall(NamedTuple):
    layer: torch.nn.Module
    input_nodes: frozenset[Any]
    """The autograd nodes at which the call's part of the graph ends."""


def record_layer_calls(module: torch.nn.Module, hooks: ExitStack) -> None:
    """Until `hooks` is closed, store each call of a layer with own parameters in the autograd nodes of its outputs."""
    for layer in module.modules():
        if next(layer.parameters(recurse=False), None) is not None:
            hooks.callback(layer.register_forward_hook(_record_call, prepend=True).remove)


def find_external_use(module: torch.nn.Module, loss: torch.Tensor) -> str | None:
    """Return the name of a parameter that `loss` uses outside its layer's calls. Call it before the backward pass."""
    names = {value: name for name, value in module.named_parameters()}
    # The graph is traversed once for each set of enclosing calls. Autocast shares one cast of a weight among its uses.
    pending_items: list[tuple[Any, tuple[_LayerCall, ...]]] = [(loss.grad_fn, ())]
    visited_items = set()
    while pending_items:
        node, calls = pending_items.pop()
        if node is None:
            continue
        if (variable := getattr(node, "variable", None)) is not None:
            # Opacus keeps the inputs of each layer for which it computes the norms.
            layers = [call.layer for call in calls if getattr(call.layer, "activations", None)]
            if variable in names and not any(variable is item for layer in layers for item in layer.parameters()):
                return names[variable]
            continue
        calls = tuple(call for call in (*calls, *node.metadata.get(_METADATA_KEY, ())) if node not in call.input_nodes)
        if (node, calls) not in visited_items:
            visited_items.add((node, calls))
            pending_items += ((child, calls) for child, _ in node.next_functions)
    return None


def _record_call(layer: torch.nn.Module, inputs: object, outputs: object) -> None:
    """Opacus calls a custom layer again under `vmap`, for its per-sample gradients."""
    if torch._C._are_functorch_transforms_active():
        return
    call = _LayerCall(layer, frozenset(_list_nodes(inputs)))
    for node in _list_nodes(outputs) - call.input_nodes:
        node.metadata.setdefault(_METADATA_KEY, []).append(call)


def _list_nodes(values: object) -> set[Any]:
    return {item.grad_fn for item in tree_leaves(values) if isinstance(item, torch.Tensor)} - {None}
