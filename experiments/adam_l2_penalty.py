"""Measures whether a smoothness test separates the L2 penalty of `torch.optim.Adam` from training.

Run `python -m experiments.adam_l2_penalty`. The results are in journal/bug-adam-l2-penalty-counts-as-a-contribution.md.
"""

import collections
import itertools
from collections.abc import Iterator

import numpy as np
import torch

MAX_ROUGHNESS = 0.1
SHAPES = (2, 32), (8, 128), (64, 256)
LEARNING_RATES = 1e-4, 1e-3, 1e-2
WEIGHT_DECAYS = 1e-5, 1e-4, 1e-2
STEP_COUNTS = 1, 20, 200, 1000
GRADIENT_FACTORS = 0.0, 1e-6, 1e-4, 1e-2, 1.0


def compute_roughness(base: torch.Tensor, values: torch.Tensor) -> float:
    """Return the largest deviation of a step from the interpolation of its neighbors by |base|, over the RMS step.

    Without a gradient, an elementwise optimizer applies one odd function to every element of `base`.
    """
    sorted_magnitudes, order = base.double().abs().flatten().sort()
    magnitudes = sorted_magnitudes.numpy()
    steps = ((values.double() - base) * base.sign()).flatten()[order].numpy()
    widths = magnitudes[2:] - magnitudes[:-2]
    fractions = np.divide(magnitudes[1:-1] - magnitudes[:-2], widths, out=np.zeros_like(widths), where=widths > 0)
    residuals = steps[1:-1] - steps[:-2] - fractions * (steps[2:] - steps[:-2])
    return float(abs(residuals).max() / np.sqrt(np.mean(steps**2)))


def measure_training(base: torch.Tensor, learning_rate: float, weight_decay: float) -> Iterator[tuple[float, float]]:
    """Yield each of GRADIENT_FACTORS with the roughness of a linear classifier, after each of STEP_COUNTS."""
    teacher = torch.randn_like(base)
    weights = {factor: base.clone() for factor in GRADIENT_FACTORS}
    optimizer = torch.optim.Adam(weights.values(), lr=learning_rate, weight_decay=weight_decay)
    for step_count in range(1, max(STEP_COUNTS) + 1):
        inputs = torch.tanh(torch.randn(32, base.shape[1]))
        targets = torch.nn.functional.one_hot((inputs @ teacher.T).argmax(1), base.shape[0])
        for factor, values in weights.items():
            values.grad = factor * ((inputs @ values.T).softmax(1) - targets).T @ inputs / len(inputs)
        optimizer.step()
        if step_count in STEP_COUNTS:
            yield from ((factor, compute_roughness(base, values)) for factor, values in weights.items())


def main() -> None:
    torch.set_num_threads(1)
    print(f"base, gradient factor, smallest roughness, largest roughness, cases below {MAX_ROUGHNESS}")
    for distribution in ("normal", "student_t"):
        results = collections.defaultdict(list)
        for shape, learning_rate, weight_decay in itertools.product(SHAPES, LEARNING_RATES, WEIGHT_DECAYS):
            torch.manual_seed(0)
            generator = np.random.default_rng(0)
            samples = generator.normal(size=shape) if distribution == "normal" else generator.standard_t(3, shape)
            for factor, roughness in measure_training(torch.tensor(0.1 * samples).float(), learning_rate, weight_decay):
                results[factor].append(roughness)
        for factor, scores in results.items():
            smooth_count = sum(score < MAX_ROUGHNESS for score in scores)
            print(f"{distribution}, {factor:g}, {min(scores):.2g}, {max(scores):.2g}, {smooth_count} of {len(scores)}")


if __name__ == "__main__":
    main()
