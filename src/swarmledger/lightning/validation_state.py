"""Undoes what `validation_step` collects in the module and its submodules while `evaluate_model` calls it.

The Trainer's next validation would otherwise include those outputs, some of which are of the local weights.
"""

import operator
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from functools import wraps
from numbers import Number
from types import MethodType
from typing import Any

import torch

from swarmledger.torch.overrides import override_attribute
from swarmledger.torch.state import are_identical, is_dense_tensor

_AttributeName = tuple[int, str]
"""The index of a submodule, because the hash of a TorchMetrics object follows its state, and a name in it."""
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
        self._content: Any = value.clone() if _is_accumulator(value) else _list_content(value)
        self._children = [_Snapshot(item, depth + 1) for item in _list_children(value, depth)]

    def restore_content(self) -> None:
        """Write only what differs, because an expanded tensor or an immutable container refuses any write."""
        for child in self._children:
            child.restore_content()
        value, content = self.value, self._content
        if _is_accumulator(value):
            if not are_identical(value, content):
                with torch.inference_mode(value.is_inference()):
                    value.copy_(content)
        elif len(items := _list_content(value)) != len(content) or any(map(operator.is_not, items, content)):
            value.clear()
            if isinstance(value, dict):
                value.update(dict(zip(content[::2], content[1::2], strict=True)))
            else:
                (value.update if isinstance(value, set) else value.extend)(content)


@contextmanager
def restore_validation_state(module: Any) -> Iterator[None]:
    """Restore each attribute that the block's calls of `validation_step` change, so that a cache still fits its key.

    Other attributes keep what the block writes, such as a history of scores. The guard covers the `state_dict`.
    """
    validation_step, owners = module.validation_step, list(module.modules())
    snapshots = {name: _Snapshot(value) for name, value in _get_attributes(owners).items()}
    changed_names: set[_AttributeName] = set()

    def describe_versions() -> dict[_AttributeName, object]:
        """An attribute that has changed once is not read again, because it may grow with each batch."""
        attributes = _get_attributes(owners)
        return {name: _describe_version(attributes[name]) for name in attributes.keys() - changed_names}

    @wraps(validation_step)
    def watch_step(instance: Any, *arguments: Any, **options: Any) -> Any:
        if instance is not module:
            # A copy of the module has copied this method.
            return type(instance).validation_step(instance, *arguments, **options)
        old_versions = describe_versions()
        result = validation_step(*arguments, **options)
        versions = describe_versions()
        changed_names.update(name for name in old_versions | versions if old_versions.get(name) != versions.get(name))
        return result

    try:
        # Another class would make `torch.compile` recompile the module.
        with override_attribute(module, "validation_step", MethodType(watch_step, module)):
            yield
    finally:
        for index, name in changed_names:
            owner = owners[index]
            attributes = owner._buffers if name in owner._buffers else vars(owner)
            if snapshot := snapshots.get((index, name)):
                attributes[name] = snapshot.value
                snapshot.restore_content()
            elif name in attributes:
                delattr(owner, name)


def _get_attributes(owners: list[Any]) -> dict[_AttributeName, Any]:
    """Return the attributes and buffers of `owners` that are not in the `state_dict`."""
    attributes: dict[_AttributeName, Any] = {}
    for index, owner in enumerate(owners):
        attributes |= {(index, name): value for name, value in vars(owner).items() if name not in _MODULE_ATTRIBUTES}
        attributes |= {(index, name): owner._buffers.get(name) for name in owner._non_persistent_buffers_set}
    return attributes


def _list_content(value: Any) -> list[Any]:
    """A dictionary's keys alternate with its values."""
    if isinstance(value, dict):
        return [part for item in value.items() for part in item]
    return list(value) if isinstance(value, _CONTAINER_TYPES) else []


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
    is_plain_tensor = type(value) is torch.Tensor and not value.requires_grad
    return is_plain_tensor and is_dense_tensor(value) and value.numel() <= _MAX_ELEMENT_COUNT
