"""Undoes what `validation_step` collects in the module and in the objects that it uses while `evaluate_model` calls it.

The Trainer's next validation would otherwise include those outputs, some of which are of the local weights.
"""

import operator
import zlib
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from functools import wraps
from numbers import Number
from types import MethodType
from typing import Any

import numpy as np
import torch

from swarmledger.lightning.reachable_state import Variable, find_data_objects, find_variables
from swarmledger.torch.overrides import override_attribute
from swarmledger.torch.state import are_identical, is_dense_tensor

_AttributeName = tuple[int, str]
"""The index of an owner, because the hash of a TorchMetrics object follows its state, and a name in it."""
_MODULE_ATTRIBUTES = frozenset(vars(torch.nn.Module()))
_CONTAINER_TYPES = (list, deque, set, dict)
# Enough for a dictionary of lists per data loader.
_MAX_DEPTH = 3
_MAX_CHILD_COUNT = 1024
# Enough for a confusion matrix of 1,024 classes.
_MAX_ELEMENT_COUNT = 1024**2
_MAX_CONTAINER_ELEMENT_COUNT = 4 * _MAX_ELEMENT_COUNT


class _Snapshot:
    """A value, and the content that a step may change in place."""

    def __init__(self, value: Any, depth: int = 0) -> None:
        self.value = value
        self._content: Any = _list_content(value)
        if _count_accumulator_elements(value):
            self._content = value.copy() if isinstance(value, np.ndarray) else value.clone()
        self._children = [_Snapshot(item, depth + 1) for item in _list_children(value, depth)]

    def restore_content(self) -> None:
        """Write only what differs, because an expanded tensor or an immutable container refuses any write."""
        for child in self._children:
            child.restore_content()
        value, content = self.value, self._content
        if isinstance(content, np.ndarray):
            if value.flags.writeable and value.shape == content.shape:
                value[...] = content
        elif isinstance(content, torch.Tensor):
            with torch.inference_mode(value.is_inference()):
                if (value.shape, value.dtype, value.device) != (content.shape, content.dtype, content.device):
                    value.data = content
                elif not are_identical(value, content):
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
    validation_step = module.validation_step
    owners: list[Any] = [*module.modules(), *find_variables(module)]
    owners += find_data_objects(list(_get_attributes(owners).values()))
    snapshots = {name: _Snapshot(value) for name, value in _get_attributes(owners).items()}
    buffers = _get_buffers(owners)
    changed_names: set[_AttributeName] = set()

    def describe_versions() -> dict[_AttributeName, object]:
        """An attribute that has changed once is not read again, because it may grow with each batch."""
        attributes = _get_attributes(owners)
        versions = {name: _describe_version(attributes[name]) for name in attributes.keys() - changed_names}
        # A persistent buffer that changes its shape is a cache too, and must keep matching its key.
        return {name: getattr(value, "shape", None) for name, value in _get_buffers(owners).items()} | versions

    @wraps(validation_step)
    def watch_step(instance: Any, *arguments: Any, **options: Any) -> Any:
        if instance is not module:
            # A copy of the module has copied this method.
            return type(instance).validation_step(instance, *arguments, **options)
        old_versions = describe_versions()
        try:
            return validation_step(*arguments, **options)
        finally:
            versions = describe_versions()
            changed_names.update(key for key in old_versions | versions if old_versions.get(key) != versions.get(key))

    try:
        # Another class would make `torch.compile` recompile the module.
        with override_attribute(module, "validation_step", MethodType(watch_step, module)):
            yield
    finally:
        for index, name in changed_names:
            if (index, name) in snapshots or (index, name) not in buffers:
                _restore_attribute(owners[index], name, snapshots.get((index, name)))
            else:
                owners[index]._buffers[name] = buffers[index, name]


def _restore_attribute(owner: Any, name: str, snapshot: _Snapshot | None) -> None:
    if snapshot is not None:
        snapshot.restore_content()
    if isinstance(owner, Variable):
        if snapshot is not None:
            owner.write_value(snapshot.value)
        elif owner.read_values():
            owner.delete_value()
        return
    attributes = owner._buffers if (0, name) in _get_buffers([owner]) else vars(owner)
    if snapshot is not None:
        attributes[name] = snapshot.value
    elif name in attributes:
        del attributes[name]
        vars(owner).get("_non_persistent_buffers_set", set()).discard(name)


def _get_buffers(owners: list[Any]) -> dict[_AttributeName, Any]:
    modules = [(index, owner) for index, owner in enumerate(owners) if isinstance(owner, torch.nn.Module)]
    return {(index, name): value for index, owner in modules for name, value in owner._buffers.items()}


def _get_attributes(owners: list[Any]) -> dict[_AttributeName, Any]:
    """Return the attributes and buffers of `owners` that are not in the `state_dict`."""
    attributes: dict[_AttributeName, Any] = {}
    for index, owner in enumerate(owners):
        if isinstance(owner, torch.nn.Module):
            values = {name: value for name, value in vars(owner).items() if name not in _MODULE_ATTRIBUTES}
            values |= {name: owner._buffers.get(name) for name in owner._non_persistent_buffers_set}
        else:
            values = owner.read_values() if isinstance(owner, Variable) else vars(owner)
        attributes |= {(index, name): value for name, value in values.items()}
    return attributes


def _list_content(value: Any) -> list[Any]:
    """A dictionary's keys alternate with its values."""
    if isinstance(value, dict):
        return [part for item in value.items() for part in item]
    return list(value) if isinstance(value, _CONTAINER_TYPES) else []


def _describe_version(value: Any, depth: int = 0) -> object:
    """Return a value that differs after an assignment, an append or an addition in place."""
    if isinstance(value, (*_CONTAINER_TYPES, tuple)):
        return id(value), len(value), [_describe_version(item, depth + 1) for item in _list_children(value, depth)]
    if _count_accumulator_elements(value):
        if isinstance(value, np.ndarray):
            return id(value), zlib.crc32(value.tobytes())
        return id(value), value.shape, repr(value.sum().item()) if value.is_inference() else value._version
    return repr(value) if isinstance(value, Number) else id(value)


def _list_children(value: Any, depth: int) -> list[Any]:
    """A large container is data, or a list of outputs that changes its length."""
    if not isinstance(value, list | dict | tuple) or depth >= _MAX_DEPTH or len(value) > _MAX_CHILD_COUNT:
        return []
    children = list(value.values() if isinstance(value, dict) else value)
    return children if sum(map(_count_accumulator_elements, children)) <= _MAX_CONTAINER_ELEMENT_COUNT else []


def _count_accumulator_elements(value: Any) -> int:
    """Return 0 unless a step may add to `value` in place. An empty one counts as 1, because it may be resized."""
    if type(value) is np.ndarray and value.flags.writeable and not value.dtype.hasobject:
        element_count = int(value.size)
    elif type(value) is torch.Tensor and not value.requires_grad and is_dense_tensor(value):
        element_count = value.numel()
    else:
        return 0
    return max(1, element_count) if element_count <= _MAX_ELEMENT_COUNT else 0
