"""Finds a call of a layer for which ghost clipping would compute the norm of another gradient than the real one.

Opacus scales each row's real gradient by a factor that follows from its own per-sample gradients. The other modes add
up those per-sample gradients themselves, so their errors affect no bound. See journal/bug-ghost-norms-are-too-small.md.
"""

import inspect
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from typing import Any

import torch
from torch.utils.hooks import RemovableHandle

from swarmledger.torch.dtensors import get_class_names


def watch_layer_calls(module: torch.nn.Module, hooks: ExitStack, problems: set[str]) -> None:
    """Until `hooks` is closed, add the description of each such call to `problems`."""
    # Opacus differentiates a custom layer as a whole, and uses no formula for the layers inside it.
    inner_layers = {item for layer in filter(_is_custom_layer, module.modules()) for item in list(layer.modules())[1:]}
    for name, layer in module.named_modules():
        if list(layer.parameters(recurse=False)) and layer not in inner_layers:
            watcher = _LayerWatcher(f"the layer {name!r} of class {type(layer).__name__}", problems)
            hooks.enter_context(layer.register_forward_pre_hook(watcher.check_call, with_kwargs=True))
            watcher.first_hook_id = hooks.enter_context(layer.register_forward_hook(watcher.record_output)).id
            watcher.last_hook_id = hooks.enter_context(layer.register_forward_hook(watcher.check_output)).id
            hooks.callback(watcher.remove_global_hook)


class _LayerWatcher:
    """Its hooks are methods, so that a script can pickle the module. A copy of the module gets its own `problems`."""

    first_hook_id: int
    last_hook_id: int

    def __init__(self, subject: str, problems: set[str]) -> None:
        self._subject, self._problems = subject, problems
        self._outputs: list[tuple[torch.Tensor, int]] = []
        self._global_hook: RemovableHandle | None = None
        self._layer_id = 0

    def check_call(self, layer: Any, arguments: Sequence[Any], options: Mapping[str, Any]) -> None:
        self._outputs.clear()
        self.remove_global_hook()
        self._layer_id = id(layer)
        if _is_trained(layer):
            # The script may have added a hook since the last call. Global hooks precede the layer's own.
            layer._forward_hooks.move_to_end(self.first_hook_id, last=False)
            layer._forward_hooks.move_to_end(self.last_hook_id)
            if global_hooks := vars(torch.nn.modules.module)["_global_forward_hooks"]:
                self._global_hook = torch.nn.modules.module.register_module_forward_hook(self.record_output)
                global_hooks.move_to_end(self._global_hook.id, last=False)
            if problem := _describe_problem(layer, arguments, options):
                self._problems.add(f"{self._subject} {problem}")

    def remove_global_hook(self) -> None:
        if self._global_hook is not None:
            self._global_hook.remove()
            self._global_hook = None

    def record_output(self, layer: torch.nn.Module, arguments: Sequence[Any], output: object) -> None:
        if id(layer) == self._layer_id and not self._outputs and _is_trained(layer) and torch.is_tensor(output):
            self._outputs.append((output, output._version))
            if _has_replaced_forward(layer, arguments, output):
                self._problems.add(
                    f"{self._subject} with a replaced forward, because ghost clipping computes "
                    "the norms for the forward of its class; change the output in the calling module instead"
                )

    def check_output(self, layer: torch.nn.Module, arguments: object, output: object) -> None:
        self.remove_global_hook()
        if any(value._version != version or not _is_kept(layer, value, output) for value, version in self._outputs):
            self._problems.add(
                f"{self._subject} with a forward hook that changes its output, because ghost clipping omits the hook "
                "from its norms; change the output in the calling module instead"
            )
        self._outputs.clear()


def _is_trained(layer: torch.nn.Module) -> bool:
    parameters = layer.parameters(recurse=_is_custom_layer(layer))
    return layer.training and torch.is_grad_enabled() and any(item.requires_grad for item in parameters)


def _is_kept(layer: torch.nn.Module, value: torch.Tensor, output: object) -> bool:
    """FSDP's own hook may cast the output."""
    if output is value or "FSDPModule" not in get_class_names(layer):
        return output is value
    return torch.is_tensor(output) and _are_equal(value, output)


def _has_replaced_forward(layer: torch.nn.Module, arguments: Sequence[Any], output: torch.Tensor) -> bool:
    """A wrapper that only logs is valid, unless Opacus's copy of a custom layer would call the original through it."""
    if "forward" not in vars(layer):
        return False
    if _is_custom_layer(layer) and getattr(layer.forward, "__self__", None) is not layer:
        return True
    with torch.no_grad():
        return not _are_equal(type(layer).forward(layer, *arguments), output)


def _are_equal(value: torch.Tensor, output: torch.Tensor) -> bool:
    return value.shape == output.shape and torch.allclose(value.to(output), output, 0, 0, equal_nan=True)


def _is_custom_layer(layer: torch.nn.Module) -> bool:
    return "ft_compute_sample_grad" in vars(layer)


def _describe_problem(layer: torch.nn.Module, arguments: Sequence[Any], options: Mapping[str, Any]) -> str | None:
    if any(getattr(item, "scale_grad_by_freq", False) for item in layer.modules()):
        return "with scale_grad_by_freq, which counts the indices of all records; turn that option off"
    if _is_custom_layer(layer):
        if names := _list_further_arguments(layer, arguments, options):
            return (
                f"with the argument {names[0]!r}, because ghost clipping repeats the call with only the first one; "
                "apply that argument outside the layer"
            )
    elif isinstance(layer, torch.nn.modules.conv._ConvNd) and layer.padding_mode != "zeros" and _has_padding(layer):
        return (
            f"with padding_mode={layer.padding_mode!r}, because ghost clipping pads with zeros for its norms; "
            "pad the input with torch.nn.functional.pad instead"
        )
    return None


def _has_padding(layer: torch.nn.modules.conv._ConvNd) -> bool:
    return any(layer._reversed_padding_repeated_twice)


def _list_further_arguments(layer: torch.nn.Module, arguments: Sequence[Any], options: Mapping[str, Any]) -> list[str]:
    """Return the names of the arguments after the first one that differ from their defaults."""
    if len(arguments) == 1 and not options:
        return []
    parameters = inspect.signature(layer.forward).parameters
    names = [
        name for name, item in parameters.items() if item.kind in (item.POSITIONAL_ONLY, item.POSITIONAL_OR_KEYWORD)
    ]
    names += [f"args[{index}]" for index in range(len(names), len(arguments))]
    values = dict(zip(names[1:], arguments[1:], strict=False)) | dict(options)
    defaults = {name: item.default for name, item in parameters.items()}
    return [name for name, value in values.items() if not _is_default(value, defaults.get(name))]


def _is_default(value: object, default: object) -> bool:
    """Transformers passes None for a flag whose default is False."""
    if all(item is None or item is False for item in (value, default)):
        return True
    return value is default or (
        isinstance(value, int | float | str) and type(value) is type(default) and value == default
    )
