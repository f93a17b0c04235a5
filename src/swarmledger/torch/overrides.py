"""Temporary overrides of the methods of a script's objects, for behavior that the frameworks have no hook for.

An override replaces the object's class by a subclass. An instance attribute would enter a scheduler's `state_dict`, and
make checkpoints unpicklable. A pickle or a copy of the object has the original class.
"""

import threading
from abc import ABCMeta
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any

_SUBCLASS_HOOK_LOCK = threading.RLock()


def replace_class(target: object, **members: object) -> None:
    """Give `target` a subclass of its class, with the same name and with `members`."""
    base_class = type(target)

    def reduce_to_base_class(instance: object, protocol: int) -> tuple[Any, ...]:
        return _create_instance, (getattr(instance, "_script_class"),), instance.__getstate__()  # noqa: B009

    members |= {
        "_script_class": getattr(base_class, "_script_class", base_class),
        "__reduce_ex__": reduce_to_base_class,
        "__qualname__": base_class.__qualname__,
        "__module__": base_class.__module__,
    }
    # A metaclass may register its classes too, so its own `__new__` and `__init__` are omitted.
    metaclass: Any = type(base_class)
    create_class: Any = ABCMeta.__new__ if issubclass(metaclass, ABCMeta) else type.__new__
    with _SUBCLASS_HOOK_LOCK, _disable_subclass_hook(base_class):
        try:
            target.__class__ = create_class(metaclass, base_class.__name__, (base_class,), members)
        except TypeError:
            # A metaclass of a C extension requires its own constructor.
            target.__class__ = type(base_class.__name__, (base_class,), members)


@contextmanager
def override_members(target: object, **members: object) -> Iterator[None]:
    """Apply `replace_class` for a `with` block."""
    base_class = type(target)
    replace_class(target, **members)
    try:
        yield
    finally:
        target.__class__ = base_class


@contextmanager
def override_attribute(target: object, name: str, value: object) -> Iterator[None]:
    """Set an instance attribute for a `with` block, for an object whose `state_dict` and pickles omit it."""
    own_values = {name: vars(target)[name]} if name in vars(target) else {}
    vars(target)[name] = value
    try:
        yield
    finally:
        del vars(target)[name]
        vars(target).update(own_values)


@contextmanager
def override_class_attribute(target: type, name: str, value: object) -> Iterator[None]:
    """Set an attribute of a class for a `with` block, without its metaclass. A built-in class raises TypeError."""
    own_values = [vars(target)[name]] if name in vars(target) else []
    type.__setattr__(target, name, value)
    try:
        yield
    finally:
        if own_values:
            type.__setattr__(target, name, own_values[0])
        else:
            type.__delattr__(target, name)


def wrap_method(
    target: object, name: str, create_scope: Callable[[], AbstractContextManager[object]]
) -> AbstractContextManager[None]:
    """Make the method `name` of `target` run inside `create_scope()`."""
    method = getattr(type(target), name)

    def call_in_scope(*arguments: object, **options: object) -> object:
        with create_scope():
            return method(*arguments, **options)

    return override_members(target, **{name: call_in_scope})


def skip_repeated_calls(target: object, name: str, get_key: Callable[..., object]) -> AbstractContextManager[None]:
    """Make the method `name` of `target` do nothing while `get_key` of its arguments is None or as at the last call."""
    method = getattr(type(target), name)
    last_key = object()

    def call_if_key_changed(*arguments: object, **options: object) -> object:
        nonlocal last_key
        if (key := get_key(*arguments, **options)) in (None, last_key):
            return None
        last_key = key
        return method(*arguments, **options)

    return override_members(target, **{name: call_if_key_changed})


def skip_next_call(target: object, name: str) -> None:
    """Make the next call of the method `name` of `target` do nothing. `target` cannot be pickled until that call."""
    own_methods = {name: vars(target)[name]} if name in vars(target) else {}

    def restore_method(*arguments: object, **options: object) -> None:
        del vars(target)[name]
        vars(target).update(own_methods)

    vars(target)[name] = restore_method


@contextmanager
def _disable_subclass_hook(base_class: Any) -> Iterator[None]:
    """A script's `__init_subclass__` may register subclasses. A second base would hide it, but change the layout."""
    if not any("__init_subclass__" in vars(base) for base in base_class.__mro__[:-1]):
        yield
        return
    own_hook = vars(base_class).get("__init_subclass__")
    base_class.__init_subclass__ = staticmethod(lambda **options: None)
    try:
        yield
    finally:
        if own_hook is None:
            del base_class.__init_subclass__
        else:
            base_class.__init_subclass__ = own_hook


def _create_instance(base_class: type[object]) -> object:
    return base_class.__new__(base_class)
