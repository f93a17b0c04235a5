"""Finds the script's variables and objects outside a LightningModule in which its methods can collect outputs."""

import dis
import io
import queue
import socket
import sys
import threading
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Iterator, Sequence
from contextlib import suppress
from numbers import Number
from types import CellType, CodeType, FunctionType
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import tree_leaves
from torch.utils.data import ConcatDataset, DataLoader, Subset

from swarmledger.torch.dtensors import get_class_names

_FRAMEWORK_PACKAGES = sys.stdlib_module_names - {"__main__"} | {
    "lightning",
    "lightning_fabric",
    "pytorch_lightning",
    "swarmledger",
    "torch",
}
_METRIC_CLASS_NAMES = {"Metric", "MetricCollection"}
_EXCLUDED_CLASS_NAMES = {"Logger", "SwarmCallback", "Tensor", "Trainer", "type"}
_RESOURCE_TYPES = (
    io.IOBase,
    queue.Queue,
    socket.socket,
    threading.Event,
    threading.Thread,
    type(threading.Lock()),
    type(threading.RLock()),
)
_SCALAR_TYPES = {bool, bytes, float, int, str, type(None)}
# Other subclasses of `dict` may refuse a write, or keep a second copy of each item.
NAMESPACE_TYPES = {dict, Counter, OrderedDict, defaultdict}
_MAX_NAMESPACE_KEY_COUNT = 64
# Each step reads every attribute of these objects twice.
_MAX_OBJECT_COUNT = 256
_MAX_DEPTH = 3
_MAX_ITEM_COUNT = 1024


class Variable(NamedTuple):
    """A global variable in its file's namespace, an attribute of a class, or a closure's cell."""

    storage: dict[str, Any] | type | CellType
    name: str

    def read_values(self) -> dict[str, Any]:
        """The result is empty while the variable is unbound."""
        with suppress(KeyError, ValueError):
            storage = self.storage
            if isinstance(storage, type):
                return {self.name: vars(storage)[self.name]}
            return {self.name: storage[self.name] if isinstance(storage, dict) else storage.cell_contents}
        return {}

    def write_value(self, value: Any) -> None:
        if isinstance(self.storage, dict):
            self.storage[self.name] = value
        elif isinstance(self.storage, type):
            setattr(self.storage, self.name, value)
        else:
            self.storage.cell_contents = value

    def delete_value(self) -> None:
        if isinstance(self.storage, dict):
            del self.storage[self.name]
        elif isinstance(self.storage, type):
            delattr(self.storage, self.name)
        else:
            del self.storage.cell_contents


def find_variables(module: torch.nn.Module) -> list[Variable]:
    """Return those of the module's classes, and those that its methods use, also through functions of the same files.

    A scalar counts only if such a function assigns it, because a signal handler may set a flag that they read.
    """
    classes = [item for item in type(module).__mro__ if not _is_framework_class(item)]
    functions = [item for owner in classes for value in vars(owner).values() for item in _unwrap_functions(value)]
    namespace_ids = {id(function.__globals__) for function in functions}
    variables = {
        (id(owner), name): Variable(owner, name)
        for owner in classes
        for name, value in vars(owner).items()
        if not (name.startswith("__") or hasattr(type(value), "__get__"))
    }
    for function in functions:
        cells = dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))
        for item in _iterate_instructions(function.__code__):
            if item.opname.endswith("_GLOBAL") or (item.opname.endswith("_DEREF") and item.argval in cells):
                variable = Variable(cells.get(item.argval, function.__globals__), item.argval)
                value = variable.read_values().get(variable.name)
                if item.opname.startswith("STORE") or not isinstance(value, Number | str | None):
                    variables[id(variable.storage), variable.name] = variable
                for callee in _unwrap_functions(value):
                    if id(callee.__globals__) in namespace_ids and callee not in functions:
                        functions.append(callee)
    return list(variables.values())


def find_data_objects(roots: Sequence[Any]) -> list[Any]:
    """Return the objects that `roots` refer to, such as MONAI's metrics. Restoring a writer would corrupt it."""
    objects: dict[int, Any] = {}
    pending_items = deque((value, 0) for value in roots)
    while pending_items and len(objects) < _MAX_OBJECT_COUNT:
        value, depth = pending_items.popleft()
        if _is_script_object(value):
            if id(value) in objects or any(position is None for _, position in describe_resources(value)):
                continue
            objects[id(value)] = value
            if describe_resources(value) or is_data_source(value):
                # Its members may hold a position in the file, or are records.
                continue
        if depth < _MAX_DEPTH:
            pending_items += ((item, depth + 1) for item in _list_members(value))
    return list(objects.values())


def list_trainer_objects(trainer: Any) -> list[Any]:
    """Return the Trainer's callbacks, its data module and the validation's data sets."""
    if trainer is None:
        return []
    values = [*trainer.callbacks, getattr(trainer, "datamodule", None), *tree_leaves(trainer.val_dataloaders)]
    for value in values:
        if isinstance(value, DataLoader | Subset):
            values.append(value.dataset)
        elif isinstance(value, ConcatDataset):
            values += value.datasets
    return values


def is_data_source(value: object) -> bool:
    return not {"Dataset", "LightningDataModule"}.isdisjoint(get_class_names(value))


def describe_resources(value: object, depth: int = 0) -> list[tuple[int, int | None]]:
    """Return the ID of each resource that `value` refers to, with its position if it is a seekable file."""
    if issubclass(type(value), _RESOURCE_TYPES) or "SummaryWriter" in get_class_names(value):
        with suppress(OSError, ValueError):
            if isinstance(value, io.IOBase) and value.seekable():
                return [(id(value), value.tell())]
        return [(id(value), None)]
    if is_data_source(value):
        depth = _MAX_DEPTH if depth else _MAX_DEPTH - 1
    members = _list_members(value) if depth < _MAX_DEPTH else ()
    return [resource for item in members for resource in describe_resources(item, depth + 1)]


def find_namespaces(roots: Sequence[Any]) -> list[dict[Any, Any]]:
    """Return the small dictionaries among `roots` and inside each other, whose keys are like separate variables."""
    namespaces: dict[int, dict[Any, Any]] = {}
    pending_values = deque(roots)
    while pending_values and len(namespaces) < _MAX_OBJECT_COUNT:
        value = pending_values.popleft()
        if type(value) in NAMESPACE_TYPES and len(value) <= _MAX_NAMESPACE_KEY_COUNT and id(value) not in namespaces:
            namespaces[id(value)] = value
            pending_values += value.values()
    return list(namespaces.values())


def _unwrap_functions(value: object) -> Iterator[FunctionType]:
    """Yield the script's function below its decorators, such as `torch.no_grad` and `staticmethod`."""
    while issubclass(type(value), FunctionType | staticmethod | classmethod):
        if (wrapped := getattr(value, "__wrapped__", None)) is None and isinstance(value, FunctionType):
            yield value
        value = wrapped


def _iterate_instructions(code: CodeType) -> Iterator[dis.Instruction]:
    yield from dis.get_instructions(code)
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _iterate_instructions(constant)


def _is_framework_class(value_class: type) -> bool:
    return str(value_class.__module__).partition(".")[0] in _FRAMEWORK_PACKAGES


def _is_script_object(value: object) -> bool:
    """Only the class is inspected, because a proxy runs code for any attribute."""
    if _is_framework_class(type(value)) and type(value).__name__ not in ("Namespace", "SimpleNamespace"):
        return False
    if issubclass(type(value), torch.nn.Module):
        return not _METRIC_CLASS_NAMES.isdisjoint(get_class_names(value))
    return type(value).__dictoffset__ != 0 and _EXCLUDED_CLASS_NAMES.isdisjoint(get_class_names(value))


def _list_members(value: Any) -> list[Any]:
    if issubclass(type(value), dict | list | tuple):
        members = () if len(value) > _MAX_ITEM_COUNT else value.values() if isinstance(value, dict) else value
    elif not _is_script_object(value):
        return []
    else:
        members = value.children() if isinstance(value, torch.nn.Module) else vars(value).values()
    return [item for item in list(members) if type(item) not in _SCALAR_TYPES]
