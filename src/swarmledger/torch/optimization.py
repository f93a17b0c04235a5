"""A script's optimizers: their wrappers, their state, and FedProx."""

import gc
import inspect
from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch.optim import Optimizer

from swarmledger.torch.dtensors import get_local_tensor

Anchors = dict[torch.Tensor, torch.Tensor]
StepCall = tuple[tuple[Any, ...], dict[str, Any]]


def list_wrapped_optimizers(optimizer: Any) -> list[Optimizer]:
    """Return the optimizers that a wrapper holds, such as Accelerate's, Opacus's or `ZeroRedundancyOptimizer`."""
    values = [item for value in vars(optimizer).values() for item in (value if type(value) is list else [value])]
    return [value for value in values if isinstance(value, Optimizer) and value is not optimizer]


def flatten_optimizers(optimizers: Iterable[Any]) -> list[Any]:
    """Return `optimizers` and all that they wrap, each once."""
    found = list(dict.fromkeys(optimizers))
    for optimizer in found:
        found += [wrapped for wrapped in list_wrapped_optimizers(optimizer) if wrapped not in found]
    return found


def unwrap_optimizers(optimizers: Iterable[Any]) -> list[Optimizer]:
    """Return the innermost optimizers, which apply the gradients."""
    return [optimizer for optimizer in flatten_optimizers(optimizers) if not list_wrapped_optimizers(optimizer)]


def list_optimized_parameters(optimizer: Optimizer) -> list[torch.Tensor]:
    return [parameter for group in getattr(optimizer, "param_groups", []) for parameter in group["params"]]


def get_rates(optimizer: Optimizer) -> list[float]:
    return [float(group["lr"]) for group in optimizer.param_groups]


def find_instances(base_class: type) -> list[Any]:
    """Search the whole process. `isinstance` would run the code of proxies."""
    return [value for value in gc.get_objects() if base_class in type(value).__mro__]


def find_optimizers(module: torch.nn.Module) -> list[Optimizer]:
    """Return every optimizer of this process that updates a parameter of `module`. A script need not pass them."""
    parameters = set(module.parameters())
    return [item for item in find_instances(Optimizer) if not parameters.isdisjoint(list_optimized_parameters(item))]


def reset_optimizer_state(optimizers: Iterable[Any]) -> None:
    """Return the state to what the constructors create. Some, such as Adagrad's in PyTorch 2.4, create all of it."""
    for optimizer in flatten_optimizers(optimizers):
        if isinstance(optimizer, Optimizer):
            optimizer.state.clear()
    for optimizer in unwrap_optimizers(optimizers):
        for key in _list_group_state_keys(optimizer):
            for group in optimizer.param_groups:
                group[key] = optimizer.defaults[key]
        signature = inspect.signature(type(optimizer))
        options = {name: value for name, value in optimizer.defaults.items() if name in signature.parameters}
        required_names = {
            name
            for name, parameter in signature.parameters.items()
            if parameter.default is parameter.empty and parameter.kind is parameter.POSITIONAL_OR_KEYWORD
        }
        if required_names - options.keys() == {"params"}:
            groups = [dict(group) for group in optimizer.param_groups]
            optimizer.state.update(type(optimizer)(groups, **options).state)


def _list_group_state_keys(optimizer: Optimizer) -> list[str]:
    """Return the keys of the groups that are state and no option, such as Prodigy's step size `d`.

    Such a number has its initial value in `defaults`, is no parameter of a constructor, and is equal in all groups.
    """
    constructors = [vars(item)["__init__"] for item in type(optimizer).__mro__ if "__init__" in vars(item)]
    # A constructor may have other names for the options that schedulers and scripts set.
    option_names = {"lr", "momentum", "weight_decay"}.union(
        *(inspect.signature(item).parameters for item in constructors)
    )
    return [
        key
        for key, value in optimizer.defaults.items()
        if key not in option_names and type(value) in (int, float)
        if len({repr(group.get(key)) for group in optimizer.param_groups}) == 1
    ]


def call_before_update(function: Callable[[], None], arguments: tuple[Any, ...], options: dict[str, Any]) -> StepCall:
    """For a step's pre-hook: call `function` once the gradients exist, which with a closure is after each of its calls.

    `arguments` starts with the optimizer. The functions of several hooks run in the order of those hooks.
    """
    closure = arguments[1] if len(arguments) > 1 else options.get("closure")
    if not callable(closure):
        function()
        return arguments, options

    def run_closure(*closure_arguments: object, **closure_options: object) -> Any:
        loss = closure(*closure_arguments, **closure_options)
        function()
        return loss

    if len(arguments) > 1:
        return (arguments[0], run_closure, *arguments[2:]), options
    return arguments, options | {"closure": run_closure}


class ProximalTerm:
    """FedProx: adds `mu * (w - committed w)` to the gradients, after clipping and before each optimizer step."""

    def __init__(self, optimizers: Iterable[Optimizer], mu: float, anchors: Anchors) -> None:
        self.anchors, self._mu = anchors, mu
        self._hooks = [optimizer.register_step_pre_hook(self._handle_step) for optimizer in optimizers]

    def release(self) -> None:
        for hook in self._hooks:
            hook.remove()
        self.anchors = {}

    def _handle_step(self, optimizer: Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]) -> StepCall:
        return call_before_update(lambda: self._add_gradients(optimizer), arguments, options)

    def _add_gradients(self, optimizer: Optimizer) -> None:
        # GradScaler leaves the gradients of a fused optimizer scaled, and sets this attribute during the step.
        scale = getattr(optimizer, "grad_scale", None)
        factor = self._mu if scale is None else self._mu * float(scale)
        with torch.no_grad():
            for group in optimizer.param_groups:
                for parameter in group["params"]:
                    if parameter.grad is not None and parameter in self.anchors:
                        difference = get_local_tensor(parameter) - self.anchors[parameter]
                        if parameter.grad.is_sparse:
                            difference = difference.sparse_mask(parameter.grad.coalesce())
                        get_local_tensor(parameter.grad).add_(difference, alpha=factor)
