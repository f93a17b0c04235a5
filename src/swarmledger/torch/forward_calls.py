"""Reports the forward passes of a module's layers, without an effect on a script that compiles or exports them."""

import importlib
import inspect
import threading
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, contextmanager
from functools import wraps
from types import FunctionType
from typing import Any

import torch
from torch.nn.modules import module as module_globals

# `torch.compile` compiles again for each new key of a global hook, and PyTorch's functions never reuse a key.
_HOOK_KEY = -1

LayerHook = Callable[[Any], None]


@contextmanager
def watch_forward_calls(layers: Collection[torch.nn.Module], on_enter: LayerHook, on_exit: LayerHook) -> Iterator[None]:
    """Calls may be nested. A direct call of `forward` runs no hooks, and counts if its code may write a parameter."""

    def enter_call(layer: Any, *arguments: object) -> None:
        if not _is_traced() and layer in layers:
            on_enter(layer)

    def exit_call(layer: Any, *arguments: object) -> None:
        if not _is_traced() and layer in layers:
            on_exit(layer)

    entries: list[tuple[dict[int, Any], object]] = [
        (module_globals._global_forward_pre_hooks, enter_call),
        (module_globals._global_forward_hooks, exit_call),
        (module_globals._global_forward_hooks_always_called, True),
    ]
    with ExitStack() as stack:
        for hooks, value in entries:
            hooks[_HOOK_KEY] = value
            stack.callback(hooks.pop, _HOOK_KEY, None)
        stack.enter_context(_suspend_hooks_in_export([hooks for hooks, _ in entries]))
        for owner in (*layers, *{base for layer in layers for base in type(layer).__mro__}):
            if inspect.isfunction(function := vars(owner).get("forward")) and _may_write_parameters(function):
                stack.enter_context(_wrap_forward(owner, enter_call, exit_call))
        yield


@contextmanager
def _suspend_hooks_in_export(registries: list[dict[int, Any]]) -> Iterator[None]:
    """A strict `torch.export.export` fails with any global hook. It looks up `_export` in each call."""
    namespace, thread_id = vars(importlib.import_module("torch.export._trace")), threading.get_ident()
    export = namespace["_export"]

    def export_without_hooks(*arguments: object, **options: object) -> object:
        with ExitStack() as stack:
            for hooks in registries:
                # Another thread could restore the hooks after the block.
                if _HOOK_KEY in hooks and threading.get_ident() == thread_id:
                    stack.callback(hooks.update, {_HOOK_KEY: hooks.pop(_HOOK_KEY)})
            return export(*arguments, **options)

    namespace["_export"] = export_without_hooks
    try:
        yield
    finally:
        namespace["_export"] = export


def _is_traced() -> bool:
    """Inside `torch.compile`, `export`, `jit.trace` or `vmap`, the values of a module's tensors cannot be read."""
    return torch.compiler.is_compiling() or torch._C._is_tracing() or torch._C._are_functorch_transforms_active()


def _may_write_parameters(function: FunctionType) -> bool:
    """Autograd allows that only through `data`, or with an in-place operation that it does not record."""
    names = set(getattr(getattr(inspect.unwrap(function), "__code__", None), "co_names", ()))
    has_in_place_call = any(name.endswith("_") and not name.endswith("__") for name in names)
    return "data" in names or (has_in_place_call and not names.isdisjoint({"no_grad", "detach"}))


@contextmanager
def _wrap_forward(owner: Any, enter_call: LayerHook, exit_call: LayerHook) -> Iterator[None]:
    """`owner` is the class or instance that defines it. A subclass would change the types that a script may check."""
    original_forward, is_class = vars(owner)["forward"], isinstance(owner, type)

    def report_call(*arguments: object, **options: object) -> object:
        # This runs with the script's globals, which may shadow any builtin.
        layer = arguments[0] if is_class and arguments else owner
        enter_call(layer)
        try:
            return original_forward(*arguments, **options)
        finally:
            exit_call(layer)

    # TorchScript reads the source of the wrapped function, and resolves its names in the globals of the wrapper.
    wrapper = FunctionType(report_call.__code__, original_forward.__globals__, closure=report_call.__closure__)
    owner.forward = wraps(original_forward)(wrapper)
    try:
        yield
    finally:
        if vars(owner).get("forward") is wrapper:
            owner.forward = original_forward
