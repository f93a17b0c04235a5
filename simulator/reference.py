"""The stand-in model and its training. `head` and `weights` are matrices, so they are quantized. `bias` is exact."""

import random
from typing import Any

import numpy as np
from numpy.typing import NDArray

Tensors = dict[str, NDArray[Any]]
_HEAD_SIZE = 4
_BIAS_LENGTH = 6
# From about one base model in four, all sites shrink the head's step, which makes a secure round replace its scale.
_SMALL_STEP_PERIOD = 4
_SMALL_STEP_FACTOR = 1e-3


def create_model(parameter_count: int) -> Tensors:
    return {"steps": np.zeros(2, np.int64), **_split_parameters(np.linspace(-1, 1, parameter_count))}


def train_model(base: Tensors, generator: random.Random) -> Tensors:
    noise, parameters = np.random.default_rng(generator.getrandbits(64)), _join_parameters(base)
    step = noise.normal(0, generator.uniform(0.1, 2), parameters.shape)
    if base["steps"][0] % _SMALL_STEP_PERIOD == 1:
        step[:_HEAD_SIZE] *= _SMALL_STEP_FACTOR
    return {"steps": base["steps"] + noise.integers(1, 100, 2), **_split_parameters(parameters + step)}


def compute_distance(tensors: Tensors, base: Tensors) -> float:
    return float(np.linalg.norm(_join_parameters(tensors) - _join_parameters(base)))


def compute_matrix_distance(tensors: Tensors, base: Tensors) -> float:
    return compute_distance(tensors | {"bias": base["bias"]}, base)


def _join_parameters(tensors: Tensors) -> NDArray[np.float64]:
    return np.concatenate([tensors[name].reshape(-1) for name in ("head", "bias", "weights")], dtype=np.float64)


def _split_parameters(values: NDArray[Any]) -> Tensors:
    """`weights` has two rows, so `bias` takes the last value of an odd count."""
    head, bias, weights = np.split(values.astype(np.float32), [_HEAD_SIZE, _HEAD_SIZE + _BIAS_LENGTH + len(values) % 2])
    return {"head": head.reshape(2, 2), "bias": bias, "weights": weights.reshape(2, -1)}
