"""Runs a script's `evaluate_model` and hooks without a side effect on its training."""

import inspect
import logging
import math
import random
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress

import numpy as np
import torch

from swarmledger.client.update import Metrics, convert_metrics, create_evaluation
from swarmledger.errors import SwarmLedgerError

logger = logging.getLogger("swarmledger.torch")


def preserve_random_state(module: torch.nn.Module) -> AbstractContextManager[None]:
    """Even a `DataLoader` that does not shuffle draws a seed, which would change the training's batches and dropout."""
    devices = {parameter.device for parameter in module.parameters() if parameter.is_cuda}
    scope: AbstractContextManager[None] = torch.random.fork_rng(list(devices), device_type="cuda")
    return scope


@contextmanager
def _preserve_all_random_states(module: torch.nn.Module) -> Iterator[None]:
    """Not for `on_merged_model`, which may draw the next round's samples from NumPy or Python."""
    python_state, numpy_state = random.getstate(), np.random.get_state(legacy=False)
    try:
        with preserve_random_state(module):
            yield
    finally:
        random.setstate(python_state)
        np.random.set_state(numpy_state)


@contextmanager
def use_mode(module: torch.nn.Module, is_training: bool) -> Iterator[None]:
    """Switch the modes only through `train()`, in which a layer may fold an adapter into its weight or clear a cache.

    Weights are read and written in training mode, where no layer holds values that it has derived from them.
    """
    training_modes = _get_modes(module)
    if not (is_training and all(training_modes.values())):
        # A module of `torch.export` has no modes to switch, so its weights can move but it cannot be evaluated.
        with suppress(NotImplementedError) if is_training else nullcontext():
            _set_mode(module, is_training)
    try:
        yield
    finally:
        _restore_modes(training_modes)


class ModeGuard:
    """Prevents that a hook's `eval()` disables dropout and normalization statistics for the rest of the training."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._module = module
        self._expected_modes: dict[torch.nn.Module, bool] = {}

    @contextmanager
    def preserve_modes(self, hook_name: str) -> Iterator[None]:
        """Undo the block's `eval()` of the whole module, and raise for that of a submodule."""
        modes = self._expected_modes = _get_modes(self._module)
        try:
            yield
        finally:
            paths = [path for path, layer in self._module.named_modules() if modes.get(layer) and not layer.training]
            is_whole_module = not any(_get_modes(self._module).values())
            if paths:
                _restore_modes(modes)
        # The root may have been in evaluation mode already, while only a submodule trained.
        if paths and paths[0] and not is_whole_module:
            raise SwarmLedgerError(
                f"{hook_name} has left the submodule {paths[0]!r} in evaluation mode. Call eval() on the whole module, "
                "which the callback undoes, or inside `with callback.modify_model():` if it is meant for the training"
            )

    @contextmanager
    def allow_changes(self) -> Iterator[None]:
        previous_modes = _get_modes(self._module)
        yield
        self._expected_modes.update(_get_modes(self._module).items() - previous_modes.items())


def _get_modes(module: torch.nn.Module) -> dict[torch.nn.Module, bool]:
    """A module of `torch.jit.freeze` has no mode."""
    return {submodule: submodule.training for submodule in module.modules() if hasattr(submodule, "training")}


def _restore_modes(training_modes: dict[torch.nn.Module, bool]) -> None:
    # A parent precedes its children, and sets their modes too.
    for submodule, was_training in training_modes.items():
        if submodule.training != was_training:
            _set_mode(submodule, was_training)
            # The `train` of a frozen, scripted layer keeps it in evaluation mode.
            if not isinstance(submodule, torch.jit.ScriptModule):
                submodule.training = was_training


def _set_mode(module: torch.nn.Module, is_training: bool) -> None:
    """A module may override `train` and `eval` without the `mode` parameter."""
    if inspect.signature(module.train).parameters:
        module.train(is_training)
    elif is_training:
        module.train()
    else:
        module.eval()


@contextmanager
def use_evaluation_mode(module: torch.nn.Module) -> Iterator[None]:
    """Inside the script's `autocast` block, a cached copy of a weight would be outdated, or lack its gradient."""
    torch.clear_autocast_cache()
    try:
        with use_mode(module, is_training=False), torch.no_grad(), _preserve_all_random_states(module):
            yield
    finally:
        torch.clear_autocast_cache()


def select_finite_metrics(metrics: Metrics) -> dict[str, float]:
    """An AUC is undefined on a validation set with one class; that must not cost the site its update."""
    numbers = convert_metrics("the result of evaluate_model", metrics)
    # The limits apply to omitted metrics too, which may be finite in a later round.
    create_evaluation(dict.fromkeys(numbers, 0.0), sample_count=1)
    finite_numbers = {name: value for name, value in numbers.items() if math.isfinite(value)}
    if len(finite_numbers) < len(numbers):
        logger.warning("omitted non-finite metrics: %s", ", ".join(sorted(numbers.keys() - finite_numbers.keys())))
    return finite_numbers
