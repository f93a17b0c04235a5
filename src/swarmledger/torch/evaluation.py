"""Runs a script's `evaluate_model` and hooks without a side effect on its training."""

import logging
import math
import random
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress

import numpy as np
import torch

from swarmledger.client.update import Metrics, convert_metrics, create_evaluation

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
    training_modes = {submodule: submodule.training for submodule in module.modules()}
    # A module of `torch.export` has no modes to switch, so its weights can move but it cannot be evaluated.
    with suppress(NotImplementedError) if is_training else nullcontext():
        module.train(is_training)
    try:
        yield
    finally:
        # A parent precedes its children, and sets their modes too.
        for submodule, was_training in training_modes.items():
            if submodule.training != was_training:
                submodule.train(was_training)
                submodule.training = was_training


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
