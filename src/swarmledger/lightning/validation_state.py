"""Undoes what `validation_step` collects in the module and in the objects that it uses while `evaluate_model` calls it.

The Trainer's next validation would otherwise include those outputs, some of which are of the local weights.
"""

import itertools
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

from swarmledger.lightning.reachable_state import (
    NAMESPACE_TYPES,
    Variable,
    describe_resources,
    find_data_objects,
    find_namespaces,
    find_variables,
    is_data_source,
    list_trainer_objects,
)
from swarmledger.lightning.thread_writes import ThreadWrites
from swarmledger.torch.overrides import override_attribute
from swarmledger.torch.state import are_identical, is_dense_tensor
from swarmledger.torch.termination import wrap_signal_handlers

_AttributeName = tuple[int, Any]
"""The index of an owner, because the hash of a TorchMetrics object follows its state, and a name or key in it."""
_MODULE_ATTRIBUTES = frozenset(vars(torch.nn.Module()))
_CONTAINER_TYPES = (list, deque, set, dict)
# Enough for a dictionary of lists per data loader.
_MAX_DEPTH = 3
# Of a data set's attributes, steps read only the identity and the length.
_DATA_DEPTH = _MAX_DEPTH + 1
_MAX_CHILD_COUNT = 1024
# Each step reads them twice. A variable or object outside the module may hold a whole data set.
_MAX_EXTERNAL_ITEM_COUNT = 4096
# A step may add an item per sample to a dictionary. `_FURTHER_KEYS` stands for the items that are not read.
_MAX_READ_KEY_COUNT = 128
_FURTHER_KEYS = object()
# Enough for a confusion matrix of 1,024 classes.
_MAX_ELEMENT_COUNT = 1024**2
_MAX_CONTAINER_ELEMENT_COUNT = 4 * _MAX_ELEMENT_COUNT


class _Snapshot:
    """A value, and the content that a step may change in place."""

    def __init__(self, value: Any, depth: int = 0) -> None:
        self.value = value
        self._content: Any = _list_content(value)
        if depth < _DATA_DEPTH and _count_accumulator_elements(value):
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


class _State:
    """The attributes that a step can reach, with their values at the construction."""

    def __init__(self, module: torch.nn.Module, trainer: Any) -> None:
        owners: list[Any] = list(module.modules())
        owners += find_namespaces(list(_get_attributes(owners).values()))
        module_owner_count = len(owners)
        owners += find_variables(module)
        owners += find_data_objects([*_get_attributes(owners).values(), *list_trainer_objects(trainer)])
        external_owners = [owner for owner in owners[module_owner_count:] if not is_data_source(owner)]
        owners += find_namespaces(list(_get_attributes(external_owners).values()))
        self._owners = list({id(owner): owner for owner in owners}.values())
        self._resources = {
            index: describe_resources(owner)
            for index, owner in enumerate(self._owners)
            if not isinstance(owner, torch.nn.Module | Variable | dict)
        }
        self._namespace_ids = {id(owner) for owner in owners if type(owner) in NAMESPACE_TYPES}
        attributes = _get_attributes(self._owners)
        self._depths = {
            name: 0 if name[0] < module_owner_count else _count_omitted_levels(value)
            for name, value in attributes.items()
        }
        data_indexes = {index for index in self._resources if is_data_source(self._owners[index])}
        self._depths |= {name: _DATA_DEPTH for name in attributes if name[0] in data_indexes}
        self._values, self._buffers = attributes, _get_buffers(self._owners)
        self._snapshots = {
            name: _Snapshot(value, self._depths[name])
            for name, value in attributes.items()
            if id(value) not in self._namespace_ids
        }

    @contextmanager
    def record_changes(self, changed_names: set[_AttributeName]) -> Iterator[None]:
        """An attribute that has changed once is not read again, because it may grow with each batch."""
        old_versions = self._describe_versions(changed_names)
        try:
            yield
        finally:
            versions = self._describe_versions(changed_names)
            changed_names.update(key for key in old_versions | versions if old_versions.get(key) != versions.get(key))

    def list_data_classes(self) -> set[type]:
        return {type(self._owners[index]) for index in self._resources}

    def restore_attributes(self, keys: set[_AttributeName], kept_assignments: set[tuple[int, str]]) -> None:
        """An object that has opened or written a file stays as it is, and so does each of `kept_assignments`."""
        indexes = {index for index, _ in keys} & self._resources.keys()
        writer_indexes = {item for item in indexes if describe_resources(self._owners[item]) != self._resources[item]}
        for index, name in keys:
            if index not in writer_indexes and (id(self._owners[index]), name) not in kept_assignments:
                self._restore_attribute((index, name))

    def _restore_attribute(self, key: _AttributeName) -> None:
        owner, name = self._owners[key[0]], key[1]
        if key in self._snapshots:
            self._snapshots[key].restore_content()
        if name is _FURTHER_KEYS:
            for new_key in [item for item in owner if (key[0], item) not in self._values]:
                del owner[new_key]
        elif key in self._values:
            _write_attribute(owner, name, self._values[key])
        elif key in self._buffers:
            owner._buffers[name] = self._buffers[key]
        else:
            _delete_attribute(owner, name)

    def _describe_versions(self, omitted_names: set[_AttributeName]) -> dict[_AttributeName, object]:
        # A persistent buffer that changes its shape is a cache too, and must keep matching its key.
        buffers = _get_buffers(self._owners)
        versions: dict[_AttributeName, object] = {name: getattr(item, "shape", None) for name, item in buffers.items()}
        for name, value in _get_attributes(self._owners).items():
            if id(value) in self._namespace_ids:
                versions[name] = id(value)
            elif name not in omitted_names:
                versions[name] = _describe_version(value, self._depths.get(name, 0))
        return versions


@contextmanager
def restore_validation_state(module: Any, trainer: Any = None) -> Iterator[None]:
    """Restore each attribute that the block's calls of `validation_step` change, so that a cache still fits its key.

    Other attributes keep what the block writes, such as a history of scores, and so do those that a signal handler
    or another thread changes during a step. The guard covers the `state_dict`.
    """
    validation_step, state, writes = module.validation_step, _State(module, trainer), ThreadWrites()
    changed_names: set[_AttributeName] = set()
    signaled_names: set[_AttributeName] = set()

    @wraps(validation_step)
    def watch_step(instance: Any, *arguments: Any, **options: Any) -> Any:
        if instance is not module:
            # A copy of the module has copied this method.
            return type(instance).validation_step(instance, *arguments, **options)
        # A deferred handler could not end the step, as a timeout's does.
        with (
            writes.watch_step(),
            wrap_signal_handlers(lambda: state.record_changes(signaled_names)),
            state.record_changes(changed_names),
        ):
            return validation_step(*arguments, **options)

    try:
        # Another class would make `torch.compile` recompile the module.
        with (
            override_attribute(module, "validation_step", MethodType(watch_step, module)),
            writes.watch_classes(state.list_data_classes() | {type(module)}),
        ):
            yield
    finally:
        state.restore_attributes(changed_names - signaled_names, writes.assignments)


def _write_attribute(owner: Any, name: Any, value: Any) -> None:
    if isinstance(owner, Variable):
        owner.write_value(value)
    else:
        _get_storage(owner, name)[name] = value


def _delete_attribute(owner: Any, name: Any) -> None:
    if not isinstance(owner, Variable):
        _get_storage(owner, name).pop(name, None)
    elif owner.read_values():
        owner.delete_value()
    if isinstance(owner, torch.nn.Module):
        owner._non_persistent_buffers_set.discard(name)


def _get_storage(owner: Any, name: Any) -> Any:
    if type(owner) in NAMESPACE_TYPES:
        return owner
    return owner._buffers if (0, name) in _get_buffers([owner]) else vars(owner)


def _get_buffers(owners: list[Any]) -> dict[_AttributeName, Any]:
    modules = [(index, owner) for index, owner in enumerate(owners) if isinstance(owner, torch.nn.Module)]
    return {(index, name): value for index, owner in modules for name, value in owner._buffers.items()}


def _get_attributes(owners: list[Any]) -> dict[_AttributeName, Any]:
    """Return the attributes and buffers of `owners` that are not in the `state_dict`."""
    attributes: dict[_AttributeName, Any] = {}
    values: dict[Any, Any]
    for index, owner in enumerate(owners):
        if isinstance(owner, torch.nn.Module):
            values = {name: value for name, value in vars(owner).items() if name not in _MODULE_ATTRIBUTES}
            values |= {name: owner._buffers.get(name) for name in owner._non_persistent_buffers_set}
        elif isinstance(owner, Variable):
            values = owner.read_values()
        elif type(owner) in NAMESPACE_TYPES:
            values = dict(itertools.islice(owner.items(), _MAX_READ_KEY_COUNT))
            values |= {_FURTHER_KEYS: len(owner)} if len(owner) > len(values) else {}
        else:
            values = dict(vars(owner))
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
    if depth < _DATA_DEPTH and _count_accumulator_elements(value):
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


def _count_omitted_levels(value: Any) -> int:
    """Return the depth at which to start reading `value`, so that the levels that are read have few items."""
    items, item_count = [value], 0
    for depth in range(_MAX_DEPTH):
        children: list[Any] = []
        for item in items:
            children += _list_children(item, depth)
            if item_count + len(children) > _MAX_EXTERNAL_ITEM_COUNT:
                return _MAX_DEPTH - depth
        items, item_count = children, item_count + len(children)
    return 0


def _count_accumulator_elements(value: Any) -> int:
    """Return 0 unless a step may add to `value` in place. An empty one counts as 1, because it may be resized."""
    if type(value) is np.ndarray and value.flags.writeable and not value.dtype.hasobject:
        element_count = int(value.size)
    elif type(value) is torch.Tensor and not value.requires_grad and is_dense_tensor(value):
        element_count = value.numel()
    else:
        return 0
    return max(1, element_count) if element_count <= _MAX_ELEMENT_COUNT else 0
