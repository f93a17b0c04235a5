"""Runs a script's `evaluate_model` and hooks without a side effect on its training."""

import inspect
import logging
import math
import random
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress

import numpy as np
import torch
from torch.nn.modules.dropout import _DropoutNd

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
    training_modes = _get_modes(module)
    if not (is_training and all(training_modes.values())):
        # A module of `torch.export` has no modes to switch, so its weights can move but it cannot be evaluated.
        with suppress(NotImplementedError) if is_training else nullcontext():
            _set_mode(module, is_training)
    try:
        yield
    finally:
        _restore_modes(training_modes)


@contextmanager
def undo_evaluation_mode(module: torch.nn.Module) -> Iterator[None]:
    """Undo the block's `eval()` of `module`, or of submodules that together have all of its trainable parameters.

    A change of fewer layers stays, since it may be meant for the training.
    """
    training_modes = _get_modes(module)
    try:
        yield
    finally:
        switched_layers = [layer for layer, mode in training_modes.items() if mode and _is_in_evaluation_mode(layer)]
        networks = [module] if module in switched_layers else _select_trained_networks(module, switched_layers)
        layers = {layer for network in networks for layer in network.modules()}
        _restore_modes({layer: mode for layer, mode in training_modes.items() if layer in layers})


def _is_in_evaluation_mode(module: torch.nn.Module) -> bool:
    """Monte Carlo dropout enables only the dropout layers again."""
    return not module.training and all(
        isinstance(layer, _DropoutNd) for layer, is_training in _get_modes(module).items() if is_training
    )


def _select_trained_networks(module: torch.nn.Module, submodules: list[torch.nn.Module]) -> list[torch.nn.Module]:
    """Return the `submodules` that have trainable parameters, or none if `module` has further ones."""
    # `eval()` of a normalization layer alone freezes its statistics, even if no other layer is trainable.
    networks = [item for item in submodules if not hasattr(item, "running_mean") and _find_trainable_parameters(item)]
    parameters = {parameter for network in networks for parameter in _find_trainable_parameters(network)}
    return networks if networks and parameters == _find_trainable_parameters(module) else []


def _find_trainable_parameters(module: torch.nn.Module) -> set[torch.nn.Parameter]:
    return {parameter for parameter in module.parameters() if parameter.requires_grad}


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


def list_renormalizing_embeddings(module: torch.nn.Module) -> list[torch.nn.Embedding | torch.nn.EmbeddingBag]:
    layers = [layer for layer in module.modules() if isinstance(layer, torch.nn.Embedding | torch.nn.EmbeddingBag)]
    return [layer for layer in layers if layer.max_norm is not None]


@contextmanager
def undo_renormalization(module: torch.nn.Module) -> Iterator[None]:
    """Restore the rows that the block's forward passes scale down in an embedding with `max_norm`, and no others."""
    records = []
    for layer in list_renormalizing_embeddings(module):
        assert layer.max_norm is not None
        weight = layer.weight.detach()
        # Rounding decides whether a row at the limit is scaled.
        tolerance = 4 * torch.finfo(weight.dtype).eps + 1e-6
        indexes = (weight.norm(layer.norm_type, dim=1) > layer.max_norm * (1 - tolerance)).nonzero().flatten()
        records.append((layer, indexes, weight[indexes], layer.max_norm, tolerance))
    try:
        yield
    finally:
        for layer, indexes, rows, max_norm, tolerance in records:
            weight, scaled_rows = layer.weight.data, rows.renorm(layer.norm_type, 0, max_norm)
            is_scaled = torch.isclose(weight[indexes], scaled_rows, rtol=tolerance).all(dim=1)
            weight[indexes[is_scaled]] = rows[is_scaled]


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
