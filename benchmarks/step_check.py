"""Time the check that the PyTorch callback adds to each training step, as a fraction of that step."""

import argparse
import statistics
import time
from collections.abc import Callable

import torch
from torch import nn

from swarmledger.torch.model_guard import ModelGuard
from swarmledger.torch.tensor_access import ModuleTensors


class ResidualStack(nn.Sequential):
    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        for layer in self:
            inputs = torch.add(inputs, layer(inputs), alpha=1 / len(self))
        return inputs


def create_linear_stack(layer_count: int, width: int) -> tuple[nn.Module, torch.Tensor]:
    return ResidualStack(*(nn.Linear(width, width) for _ in range(layer_count))), torch.randn(32, width)


def create_convolutional_network() -> tuple[nn.Module, torch.Tensor]:
    blocks = (nn.Sequential(nn.Conv2d(32, 32, 3, padding=1), nn.BatchNorm2d(32), nn.ReLU()) for _ in range(8))
    return ResidualStack(*blocks), torch.randn(8, 32, 16, 16)


def create_transformer() -> tuple[nn.Module, torch.Tensor]:
    return nn.TransformerEncoder(nn.TransformerEncoderLayer(256, 4, batch_first=True), 6), torch.randn(4, 32, 256)


WORKLOADS: dict[str, Callable[[], tuple[nn.Module, torch.Tensor]]] = {
    "large layers": lambda: create_linear_stack(12, 2048),
    "transformer": create_transformer,
    "convolutional": create_convolutional_network,
    "10,000 tiny layers": lambda: create_linear_stack(10_000, 16),
    "500 tiny layers": lambda: create_linear_stack(500, 16),
    "2 tiny layers": lambda: create_linear_stack(2, 16),
}


def measure_step(model: nn.Module, inputs: torch.Tensor, optimizer_name: str, step_count: int) -> tuple[float, ...]:
    """Return the median seconds of a step without the check and of the check."""
    optimizer = getattr(torch.optim, optimizer_name)(model.parameters(), lr=1e-4)
    tensors = ModuleTensors(model, model.state_dict())
    guard = ModelGuard(model, tensors, has_explicit_steps=False)
    guard.record_committed_model()
    step_seconds, check_seconds = [], []
    for _ in range(step_count):
        start_time = time.perf_counter()
        guard.begin_step()
        step_start_time = time.perf_counter()
        optimizer.zero_grad()
        model(inputs).square().mean().backward()
        optimizer.step()
        step_seconds.append(time.perf_counter() - step_start_time)
        guard.end_step()
        check_seconds.append(time.perf_counter() - start_time - step_seconds[-1])
    guard.release()
    return statistics.median(step_seconds), statistics.median(check_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=9)
    parser.add_argument("--optimizer", choices=["AdamW", "SGD"], default="AdamW")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    for name, create_workload in WORKLOADS.items():
        model, inputs = create_workload()
        step_seconds, check_seconds = measure_step(model, inputs, arguments.optimizer, arguments.steps)
        print(
            f"{name}: {len(model.state_dict())} tensors, step {1000 * step_seconds:.2f} ms, "
            f"check {1000 * check_seconds:.3f} ms, {check_seconds / step_seconds:.2%}"
        )


if __name__ == "__main__":
    main()
