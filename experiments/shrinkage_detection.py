"""Counts the steps that `is_shrunk` recognizes, with and without data. Run `python -m experiments.shrinkage_detection`.

A case is the third round of an optimizer that keeps its state. The weights return to the base model in each round, as
those of a withheld layer do.
"""

import itertools
import sys
from collections.abc import Callable

import torch

from swarmledger.masking.shrinkage import is_shrunk

OPTIMIZERS: dict[str, Callable[[list[torch.Tensor], float], torch.optim.Optimizer]] = {
    "Adam, weight_decay=1e-4": lambda weights, rate: torch.optim.Adam(weights, rate, weight_decay=1e-4),
    "AdamW, weight_decay=0.1": lambda weights, rate: torch.optim.AdamW(weights, rate, weight_decay=0.1),
    "SGD, weight_decay=5e-4": lambda weights, rate: torch.optim.SGD(weights, 10 * rate, 0.9, weight_decay=5e-4),
}


def run_case(name: str, data: str, size: int, scale: float, rate: float, step_count: int) -> bool:
    base = torch.randn(size, size) * scale
    weight = base.clone().requires_grad_()
    optimizer, target = OPTIMIZERS[name]([weight], rate), torch.randn(size, size) * scale
    for _ in range(3):
        weight.data.copy_(base)
        for _ in range(step_count):
            inputs = torch.eye(size)[torch.randint(size, (1,))] if data == "one row" else torch.randn(8, size)
            weight.grad = inputs.T @ inputs @ (weight.detach() - target) * (data != "none") / len(inputs)
            optimizer.step()
    # A peer refuses the update of a diverged trainer.
    return bool(weight.isfinite().all() and is_shrunk(weight.detach().numpy().ravel(), base.numpy().ravel()))


def main() -> None:
    torch.manual_seed(int(sys.argv[1]) if sys.argv[1:] else 0)
    torch.set_num_threads(1)
    cases = list(itertools.product((8, 64), (0.02, 1.0), (1e-4, 1e-3, 1e-2), (1, 3, 10, 30, 300)))
    for name, data in itertools.product(OPTIMIZERS, ("none", "dense", "one row")):
        results = {case: run_case(name, data, *case) for case in cases}
        errors = [case for case, result in results.items() if result != (data == "none")]
        print(f"{name}, gradient {data}: {sum(results.values())} of {len(cases)} recognized; errors: {errors}")


if __name__ == "__main__":
    main()
