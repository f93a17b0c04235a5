"""A script's optimizers: their wrappers, their state, and FedProx."""

import gc
import inspect
import logging
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch.optim import Optimizer
from torch.optim.swa_utils import AveragedModel

from swarmledger.torch.dtensors import get_local_tensor
from swarmledger.torch.state import unwrap_model

logger = logging.getLogger("swarmledger.torch")

# The last revert that an optimizer's state follows. As a key of each parameter group, it is in each checkpoint.
_REVERT_KEY = "swarmledger_revert_round"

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


def find_optimizers(module: torch.nn.Module) -> list[Optimizer]:
    """Return every optimizer of this process that updates a parameter of `module`. A script need not pass them."""
    parameters = set(module.parameters())
    candidates = [value for value in gc.get_objects() if Optimizer in type(value).__mro__]
    return [optimizer for optimizer in candidates if not parameters.isdisjoint(list_optimized_parameters(optimizer))]


def reset_averaged_models(module: torch.nn.Module) -> None:
    """Restart from `module` each `AveragedModel` of this process with the same tensors."""

    def get_shapes(model: torch.nn.Module) -> dict[str, object]:
        return {name: getattr(value, "shape", None) for name, value in model.state_dict().items()}

    candidates = [value for value in gc.get_objects() if AveragedModel in type(value).__mro__]
    averages = [value for value in candidates if get_shapes(unwrap_model(value.module)) == get_shapes(module)]
    for average in averages:
        unwrap_model(average.module).load_state_dict(module.state_dict())
        average.n_averaged.zero_()


def reset_optimizer_state(optimizers: Iterable[Any]) -> None:
    """Return the state to what the constructors create. Some, such as Adagrad's in PyTorch 2.4, create all of it."""
    for optimizer in flatten_optimizers(optimizers):
        if isinstance(optimizer, Optimizer):
            optimizer.state.clear()
    for optimizer in unwrap_optimizers(optimizers):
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


def record_revert(optimizers: Iterable[Optimizer], revert_round: int) -> None:
    for optimizer in optimizers:
        for group in getattr(optimizer, "param_groups", []):
            group[_REVERT_KEY] = revert_round


def has_state_before_revert(optimizers: Iterable[Optimizer], revert_round: int) -> bool:
    """Return whether an optimizer has state that is not known to follow the revert of `revert_round`."""
    return revert_round > 0 and any(
        any(map(_is_trained_state, optimizer.state.values()))
        and all(group.get(_REVERT_KEY, 0) < revert_round for group in optimizer.param_groups)
        for optimizer in unwrap_optimizers(optimizers)
    )


def _is_trained_state(state: object) -> bool:
    """Some constructors, such as Adagrad's, create each parameter's state with a `step` of 0."""
    return isinstance(state, dict) and len(state) > 0 and bool(torch.as_tensor(state.get("step", 1)).any())


@contextmanager
def reset_outdated_checkpoints(optimizers: Iterable[Optimizer], revert_round: int) -> Iterator[None]:
    """Reset an optimizer that loads state from before the revert of `revert_round` during the block."""

    def check_state(optimizer: Optimizer) -> None:
        if has_state_before_revert([optimizer], revert_round):
            logger.warning("the optimizer's checkpoint precedes the revert of round %d; reset its state", revert_round)
            reset_optimizer_state([optimizer])
        record_revert([optimizer], revert_round)

    with ExitStack() as hooks:
        for optimizer in unwrap_optimizers(optimizers):
            if "_optimizer_load_state_dict_post_hooks" in vars(optimizer):
                hooks.callback(optimizer.register_load_state_dict_post_hook(check_state).remove)
        yield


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

    def __init__(self, optimizers: Iterable[Optimizer], mu: float) -> None:
        self.anchors: dict[torch.Tensor, torch.Tensor] = {}
        self._mu = mu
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
