"""Runs a script's `evaluate_model` and hooks without a side effect on its training."""

import logging
import math
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

import torch

from swarmledger.client.update import Metrics, convert_metrics, create_evaluation

logger = logging.getLogger("swarmledger.torch")


def preserve_random_state(module: torch.nn.Module) -> AbstractContextManager[None]:
    """Even a `DataLoader` that does not shuffle draws a seed, which would change the training's batches and dropout."""
    devices = {parameter.device for parameter in module.parameters() if parameter.is_cuda}
    scope: AbstractContextManager[None] = torch.random.fork_rng(list(devices), device_type="cuda")
    return scope


@contextmanager
def use_evaluation_mode(module: torch.nn.Module) -> Iterator[None]:
    training_modes = {submodule: submodule.training for submodule in module.modules()}
    module.eval()
    try:
        with torch.no_grad(), preserve_random_state(module):
            yield
    finally:
        for submodule, is_training in training_modes.items():
            submodule.training = is_training


def select_finite_metrics(metrics: Metrics) -> dict[str, float]:
    """An AUC is undefined on a validation set with one class; that must not cost the site its update."""
    numbers = convert_metrics("the result of evaluate_model", metrics)
    # The limits apply to omitted metrics too, which may be finite in a later round.
    create_evaluation(dict.fromkeys(numbers, 0.0), sample_count=1)
    finite_numbers = {name: value for name, value in numbers.items() if math.isfinite(value)}
    if len(finite_numbers) < len(numbers):
        logger.warning("omitted non-finite metrics: %s", ", ".join(sorted(numbers.keys() - finite_numbers.keys())))
    return finite_numbers
