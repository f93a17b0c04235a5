"""Reports the outermost forward passes of a module's layers.

The hooks are global. Hooks on the layers would enter the module's copies, pickles and TorchScript, and would take time
in proportion to the number of layers in each step.
"""

import functools
import importlib
import itertools
import warnings
import weakref
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from typing import Any

import torch
from torch.nn.modules import module as module_globals

from swarmledger.torch.state import unwrap_model

_REGISTRIES: tuple[dict[int, Any], ...] = (
    module_globals._global_forward_pre_hooks,
    module_globals._global_forward_hooks,
    module_globals._global_forward_hooks_always_called,
)
# `torch.compile` compiles again for each new key of a global hook, and PyTorch's functions never reuse a key.
_hook_keys = itertools.count(-1, -1)


class ForwardWatcher:
    """Does not report passes inside compiled or traced code, or a direct call of `forward`."""

    def __init__(self, on_enter: Callable[[torch.nn.Module], None], on_exit: Callable[[], None]) -> None:
        self._on_enter = on_enter
        self._on_exit = on_exit
        self._layer_ids: set[int] = set()
        self._outermost_layer: torch.nn.Module | None = None
        key = self._key = next(_hook_keys)
        get_watcher = weakref.ref(self)

        def enter_call(layer: torch.nn.Module, inputs: object) -> None:
            if _is_traced():
                return
            if (watcher := get_watcher()) is None:
                # A finalizer could run while `torch.compile` reads the hooks.
                _remove_hooks(key)
            elif watcher._outermost_layer is None:
                watcher._enter_call(layer)

        def exit_call(layer: torch.nn.Module, inputs: object, output: object) -> None:
            if not _is_traced() and (watcher := get_watcher()) and watcher._outermost_layer is layer:
                watcher._outermost_layer = None
                watcher._on_exit()

        self._entries = (enter_call, exit_call, True)
        _suspend_hooks_in_export()
        # The additional call that this warning announces is the one that reports a compiled module's pass.
        warnings.filterwarnings("ignore", r"Using `torch.compile\(module\)` when there are global hooks")

    def set_layers(self, layers: Iterable[torch.nn.Module]) -> None:
        self._layer_ids = set(map(id, layers))

    def enable_hooks(self) -> None:
        self._outermost_layer = None
        for registry, entry in zip(_REGISTRIES, self._entries, strict=True):
            registry[self._key] = entry

    def disable_hooks(self) -> None:
        _remove_hooks(self._key)

    def _enter_call(self, layer: torch.nn.Module) -> None:
        module = unwrap_model(layer)
        # DDP broadcasts the buffers of all submodules before it calls any of them.
        candidates = module.modules() if isinstance(layer, torch.nn.parallel.DistributedDataParallel) else (module,)
        if id(layer) in self._layer_ids or not self._layer_ids.isdisjoint(map(id, candidates)):
            self._outermost_layer = layer
            self._on_enter(layer)


def _remove_hooks(key: int) -> None:
    for registry in _REGISTRIES:
        registry.pop(key, None)


@functools.cache
def _suspend_hooks_in_export() -> None:
    """A strict `torch.export.export` fails with any global hook. It looks up `_export` in each call."""
    namespace = vars(importlib.import_module("torch.export._trace"))
    export = namespace["_export"]

    @functools.wraps(export)
    def export_without_hooks(*arguments: object, **options: object) -> object:
        with ExitStack() as stack:
            for registry in _REGISTRIES:
                stack.callback(registry.update, {key: registry.pop(key) for key in list(registry) if key < 0})
            return export(*arguments, **options)

    namespace["_export"] = export_without_hooks


def _is_traced() -> bool:
    """Inside `torch.compile`, `export`, `jit.trace` or `vmap`, the values of a module's tensors cannot be read."""
    return torch.compiler.is_compiling() or torch._C._is_tracing() or torch._C._are_functorch_transforms_active()
