"""Copies of the weights inside an optimizer, such as master weights or Lookahead's slow weights.

Such a copy would pull the model back to the site's own weights after a merge. It is recognized by its values, and is
moved by the same difference as the parameters. See journal/trainer-callbacks.md.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch.optim import Optimizer

from swarmledger.torch.dtensors import get_local_tensor
from swarmledger.torch.optimization import list_optimized_parameters
from swarmledger.torch.state import is_dense_tensor, sample_tensor

# The distance between a copy and the weights, as a fraction of the weights' norm. Moments are at about 1.
_MAX_RELATIVE_DISTANCE = 0.3
# In a model with few parameters, a statistic of the gradients can equal the weights by chance.
_GRADIENT_STATISTIC_KEY = re.compile("exp_avg|momentum|grad|sum|square")

Pairs = list[tuple[torch.Tensor, torch.Tensor]]
"""Parameters, each with a tensor of the same shape."""


def is_builtin_optimizer(optimizer: object) -> bool:
    """PyTorch's own optimizers compute each step from the parameter's current value."""
    return type(optimizer).__module__.startswith("torch.optim.")


class WeightCopies:
    def __init__(self) -> None:
        # A copy may move far from the weights later.
        self._known_labels: set[tuple[int, object]] = set()

    def find_copies(self, optimizers: Iterable[Optimizer]) -> Pairs:
        copies: dict[torch.Tensor, torch.Tensor] = {}
        for optimizer in optimizers:
            for label, pairs in {} if is_builtin_optimizer(optimizer) else _group_tensors(optimizer).items():
                if (id(optimizer), label) in self._known_labels or _has_values_of_parameters(pairs):
                    self._known_labels.add((id(optimizer), label))
                    copies |= {tensor: parameter for parameter, tensor in pairs}
        return [(parameter, tensor) for tensor, parameter in copies.items()]

    @contextmanager
    def follow_parameters(self, optimizers: Iterable[Optimizer]) -> Iterator[None]:
        """Add the change that the block makes to the parameters to their copies."""
        pairs = self.find_copies(optimizers)
        previous_values = {
            parameter: get_local_tensor(parameter).detach().to("cpu", copy=True) for parameter, _ in pairs
        }
        try:
            yield
        finally:
            with torch.no_grad():
                for parameter, tensor in pairs:
                    values = get_local_tensor(tensor)
                    values += get_local_tensor(parameter).to(values) - previous_values[parameter].to(values)


def _group_tensors(optimizer: Optimizer) -> dict[object, Pairs]:
    """Return the tensors of each key of the state, and of each attribute that lists one tensor per parameter."""
    parameters = list_optimized_parameters(optimizer)
    groups: dict[object, list[tuple[torch.Tensor, Any]]] = defaultdict(list)
    for parameter in parameters:
        for key, value in optimizer.state.get(parameter, {}).items():
            if not _GRADIENT_STATISTIC_KEY.search(str(key)):
                groups["state", key].append((parameter, value))
    for name, attribute in vars(optimizer).items():
        if len(values := _flatten_lists(attribute)) == len(parameters):
            groups["attribute", name] = list(zip(parameters, values, strict=True))
    return {label: [pair for pair in pairs if _can_be_copy(*pair)] for label, pairs in groups.items()}


def _flatten_lists(value: object) -> list[Any]:
    return [leaf for item in value for leaf in _flatten_lists(item)] if isinstance(value, list) else [value]


def _can_be_copy(parameter: torch.Tensor, value: Any) -> bool:
    parameter, value = get_local_tensor(parameter), get_local_tensor(value)
    if not is_dense_tensor(value) or not value.is_floating_point():
        return False
    return bool(value.shape == parameter.shape and value.data_ptr() != parameter.data_ptr())


def _has_values_of_parameters(pairs: Pairs) -> bool:
    if not pairs:
        return False
    weights, values = (torch.cat([sample_tensor(pair[index]).cpu() for pair in pairs]) for index in (0, 1))
    return bool((values - weights).norm() < _MAX_RELATIVE_DISTANCE * weights.norm())
