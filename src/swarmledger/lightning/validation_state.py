"""Undoes what `validation_step` collects in the module while `evaluate_model` calls it.

The Trainer's next validation would otherwise include those outputs, some of which are of the local weights.
"""

import copy
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from functools import wraps
from numbers import Number
from types import MethodType
from typing import Any

import torch

from swarmledger.torch.overrides import override_attribute

_MODULE_ATTRIBUTES = frozenset(vars(torch.nn.Module()))
_CONTAINER_TYPES = (list, deque, set, dict)
# Enough for a dictionary of lists per data loader.
_MAX_DEPTH = 3
_MAX_CHILD_COUNT = 1024
# Enough for a confusion matrix of 1,024 classes.
_MAX_ELEMENT_COUNT = 1024**2


class _Snapshot:
    """A value, and the content that a step may change in place."""

    def __init__(self, value: Any, depth: int = 0) -> None:
        self.value = value
        self._content: Any = copy.copy(value) if isinstance(value, _CONTAINER_TYPES) else None
        if _is_accumulator(value):
            self._content = value.clone()
        self._children = [_Snapshot(item, depth + 1) for item in _list_children(value, depth)]

    def restore_content(self) -> None:
        for child in self._children:
            child.restore_content()
        if _is_accumulator(self.value):
            with torch.inference_mode(self.value.is_inference()):
                self.value.copy_(self._content)
        elif self._content is not None:
            self.value.clear()
            (self.value.update if isinstance(self.value, set | dict) else self.value.extend)(self._content)


@contextmanager
def restore_validation_state(module: Any) -> Iterator[None]:
    """Restore the containers, numbers and tensors that the block's calls of `validation_step` change in `module`.

    Other attributes keep what the block writes, such as a history of scores. The callback's guard covers the buffers.
    """
    validation_step = module.validation_step
    snapshots, changed_names = _take_snapshots(module), set[str]()

    @wraps(validation_step)
    def watch_step(instance: Any, *arguments: Any, **options: Any) -> Any:
        if instance is not module:
            # A copy of the module has copied this method.
            return type(instance).validation_step(instance, *arguments, **options)
        # An attribute that has changed once is not read again, because it may grow with each batch.
        versions = {name: _describe_version(vars(instance).get(name)) for name in snapshots.keys() - changed_names}
        result = validation_step(*arguments, **options)
        changed_names.update(name for name in versions if _describe_version(vars(instance).get(name)) != versions[name])
        return result

    try:
        # Another class would make `torch.compile` recompile the module.
        with override_attribute(module, "validation_step", MethodType(watch_step, module)):
            yield
    finally:
        for name in changed_names:
            vars(module)[name] = snapshots[name].value
            snapshots[name].restore_content()


def _take_snapshots(module: Any) -> dict[str, _Snapshot]:
    types = (*_CONTAINER_TYPES, Number, torch.Tensor)
    attributes = {name: value for name, value in vars(module).items() if name not in _MODULE_ATTRIBUTES}
    return {name: _Snapshot(value) for name, value in attributes.items() if isinstance(value, types)}


def _describe_version(value: Any, depth: int = 0) -> object:
    """Return a value that differs after an assignment, an append or an addition in place."""
    if isinstance(value, _CONTAINER_TYPES):
        return id(value), len(value), [_describe_version(item, depth + 1) for item in _list_children(value, depth)]
    if _is_accumulator(value):
        return id(value), repr(value.sum().item()) if value.is_inference() else value._version
    return repr(value) if isinstance(value, Number) else id(value)


def _list_children(value: Any, depth: int) -> list[Any]:
    """A large container is data, or a list of outputs that changes its length."""
    if not isinstance(value, list | dict) or depth >= _MAX_DEPTH or len(value) > _MAX_CHILD_COUNT:
        return []
    return list(value.values() if isinstance(value, dict) else value)


def _is_accumulator(value: Any) -> bool:
    is_plain_tensor = type(value) is torch.Tensor and not value.requires_grad and value.layout == torch.strided
    return is_plain_tensor and not value.is_meta and value.numel() <= _MAX_ELEMENT_COUNT
