"""Measures what Opacus has clipped for a step. Only the classes and releases whose source was checked are accepted.

In all of them, `pre_step` adds each physical batch's clipped gradients to a sum, and calls `add_noise` after the last
batch. `add_noise` draws from `torch.normal`, with a deviation of at least `noise_multiplier * max_grad_norm`.

Some classes fail that check. `DistributedPerLayerOptimizer` clips and adds noise in backward hooks. Before 1.6.0,
`AdaClipDPOptimizer` replaces `noise_multiplier` with a larger value that omits the cost of its noised count. In
1.5.3, ghost clipping underestimates the norm of a linear layer's bias if the input is a sequence.
"""

import functools
import importlib
import math
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.text import format_list
from swarmledger.torch.dtensors import get_class_names, get_local_tensor
from swarmledger.torch.layer_calls import find_external_use, record_layer_calls
from swarmledger.torch.overrides import override_attribute
from swarmledger.torch.private_layers import watch_layer_calls
from swarmledger.torch.tensor_access import sum_bytes

_COMMON_CLASS_NAMES = frozenset(
    {
        "DPOptimizer",
        "DPPerLayerOptimizer",
        "DistributedDPOptimizer",
        "SimpleDistributedPerLayerOptimizer",
    }
)
_GHOST_CLASS_NAMES = frozenset(
    {
        "DPOptimizerFastGradientClipping",
        "DistributedDPOptimizerFastGradientClipping",
        "GradSampleModuleFastGradientClipping",
    }
)
_CLASS_NAMES_BY_RELEASE = {
    "1.5.3": _COMMON_CLASS_NAMES,
    "1.5.4": _COMMON_CLASS_NAMES | _GHOST_CLASS_NAMES,
    "1.6.0": _COMMON_CLASS_NAMES
    | _GHOST_CLASS_NAMES
    | {
        "AdaClipDPOptimizer",
        "FSDPOptimizerFastGradientClipping",
        "GradSampleHooksFastGradientClipping",
        "GradSampleHooksFastGradientClippingFSDP",
        "GradSampleModuleFastGradientClippingFSDP",
    },
}

_ghost_meters: "dict[object, ClippingMeter]" = {}
"""By their optimizers."""


def create_refusal(subject: str) -> SwarmLedgerError:
    return SwarmLedgerError(f"a study with [privacy] refuses {subject}")


def check_opacus_class(value: object) -> None:
    if (release := importlib.import_module("opacus").__version__) not in _CLASS_NAMES_BY_RELEASE:
        raise create_refusal(
            f"Opacus {release}, whose steps this release of swarmledger cannot verify; install one of "
            f"{format_list(list(_CLASS_NAMES_BY_RELEASE))}"
        )
    value_class = getattr(value, "_script_class", type(value))
    if not value_class.__module__.startswith("opacus.") or value_class.__name__ not in _CLASS_NAMES_BY_RELEASE[release]:
        raise create_refusal(
            f"{value_class.__module__}.{value_class.__name__} with Opacus {release}, because it cannot verify that "
            f"class's clipping and noise; use what make_private returns in Opacus {list(_CLASS_NAMES_BY_RELEASE)[-1]}"
        )


def compute_checksums(tensors: Iterable[torch.Tensor]) -> list[int]:
    """It waits only once for the device."""
    sums = [sum_bytes(shard) if (shard := get_local_tensor(item)).numel() else torch.tensor(0) for item in tensors]
    return torch.stack([item.to(sums[0].device) for item in sums]).tolist() if sums else []


@dataclass
class ClippedSum:
    """The physical batches since the last noise."""

    row_count: int = 0
    clipping_norm: float = 0.0
    """The largest norm to which a row was clipped."""
    unclipped_count: int = 0
    """The rows within that norm, with adaptive clipping."""

    def add_rows(self, row_count: int, clipping_norm: float) -> None:
        self.row_count += row_count
        self.clipping_norm = max(self.clipping_norm, clipping_norm)


class _GhostPass(NamedTuple):
    """A backward pass of the loss of ghost clipping."""

    module: Any
    loss_shape: torch.Size
    gradient_checksums: list[int]
    reused_parameter_name: str | None


class ClippingMeter:
    """Observes `optimizer` until `hooks` is closed."""

    def __init__(self, module: torch.nn.Module, optimizer: Any, hooks: ExitStack) -> None:
        self._optimizer, self._sum = optimizer, ClippedSum()
        self._ghost_pass: _GhostPass | None = None
        self._layer_problems: set[str] = set()
        method: Callable[[Callable[[], None]], None]
        if "DPOptimizerFastGradientClipping" in get_class_names(optimizer):
            _patch_ghost_loss()
            record_layer_calls(module, hooks)
            watch_layer_calls(module, hooks, self._layer_problems)
            _ghost_meters[optimizer] = self
            hooks.callback(_ghost_meters.pop, optimizer)
            name, method = "accumulate", self._accumulate_ghost_gradients
        else:
            name, method = "clip_and_accumulate", self._clip_gradients
        hooks.enter_context(override_attribute(optimizer, name, functools.partial(method, getattr(optimizer, name))))

    def finish_sum(self) -> ClippedSum:
        """Call before `add_noise`."""
        optimizer, clipped_sum, self._sum = self._optimizer, self._sum, ClippedSum()
        if "AdaClipDPOptimizer" in get_class_names(optimizer):
            # The count's noise suffices only if one record changes it by 1/2 and leaves its divisor constant. Opacus
            # counts 0 or 1 for each row of the last physical batch, and divides by the size of that batch.
            optimizer.sample_size = optimizer.expected_batch_size
            centered_count = clipped_sum.unclipped_count - clipped_sum.row_count / 2
            optimizer.unclipped_num = torch.tensor(centered_count + optimizer.sample_size / 2)
        return clipped_sum

    def compute_sum_norm(self) -> float:
        """Return the norm of the clipped sum, or of this rank's shard of it."""
        states = getattr(self._optimizer, "grad_state", None)
        sums = [states[item]["summed_grad"] if states else item.summed_grad for item in self._optimizer.params]
        norms = [
            torch.linalg.vector_norm(item, dtype=torch.promote_types(item.dtype, torch.float32))
            for item in map(get_local_tensor, sums)
        ]
        return math.hypot(*torch.stack([norm.to(norms[0]) for norm in norms]).tolist())

    def _clip_gradients(self, clip_gradients: Callable[[], None]) -> None:
        optimizer = self._optimizer
        if optimizer.accumulated_iterations > 1:
            raise create_refusal(
                f"a step that accumulates {optimizer.accumulated_iterations} backward passes, because Opacus divides "
                "the noised sum by their number; use Opacus's BatchMemoryManager"
            )
        if len(row_counts := {len(rows) for rows in optimizer.grad_samples}) > 1:
            raise create_refusal(
                f"per-sample gradients with {format_list(list(map(str, sorted(row_counts))))} rows in one batch; give "
                "each layer an input with one row per record"
            )
        previous_count = int(getattr(optimizer, "unclipped_num", 0))
        clip_gradients()
        self._sum.unclipped_count += int(getattr(optimizer, "unclipped_num", 0)) - previous_count
        layer_norms = getattr(optimizer, "max_grad_norms", [optimizer.max_grad_norm])
        self._sum.add_rows(row_counts.pop(), math.hypot(*map(float, layer_norms)))

    def _accumulate_ghost_gradients(self, accumulate_gradients: Callable[[], None]) -> None:
        """With ghost clipping, the loss's `backward` clips. The optimizer takes any gradient that it finds."""
        ghost_pass, self._ghost_pass = self._ghost_pass, None
        if ghost_pass is None or ghost_pass.gradient_checksums != self._compute_gradient_checksums():
            raise create_refusal(
                "gradients that ghost clipping has not clipped; compute the whole loss with the criterion that "
                "PrivacyEngine.make_private returns, and leave the gradients of its backward pass unchanged"
            )
        module, loss_shape, _, reused_name = ghost_pass
        check_opacus_class(module)
        if not set(self._optimizer.params) <= set(module.trainable_parameters):
            raise create_refusal("a parameter that was frozen in make_private, because ghost clipping omits its norm")
        if self._layer_problems:
            raise create_refusal(min(self._layer_problems))
        if reused_name is not None:
            raise create_refusal(
                f"a loss that uses {reused_name!r} outside the forward pass of its layer, as a tied head or a penalty "
                "does, because ghost clipping omits that gradient from the norm; untie it, or use weight_decay"
            )
        if loss_shape != (norm_shape := module.per_sample_gradient_norms.shape):
            raise create_refusal(
                f"a per-sample loss of shape {tuple(loss_shape)}, across which ghost clipping would broadcast its "
                f"factors of shape {tuple(norm_shape)}; make the criterion return one value per record"
            )
        accumulate_gradients()
        self._sum.add_rows(norm_shape[0], float(module.max_grad_norm))

    def _compute_gradient_checksums(self) -> list[int]:
        return compute_checksums(item.grad for item in self._optimizer.params if item.grad is not None)


@functools.cache
def _patch_ghost_loss() -> None:
    """The criterion creates an instance for each batch. The subclass for adaptive clipping has its own `backward`."""
    loss_class = importlib.import_module("opacus.utils.fast_gradient_clipping_utils").DPTensorFastGradientClipping
    run_backward = loss_class.backward

    def run_recorded_backward(loss: Any) -> None:
        meter = _ghost_meters.get(loss.optimizer)
        reused_name = None if meter is None else find_external_use(loss.module._module, loss.loss_per_sample)
        run_backward(loss)
        if meter is not None:
            checksums = meter._compute_gradient_checksums()
            meter._ghost_pass = _GhostPass(loss.module, loss.loss_per_sample.shape, checksums, reused_name)

    loss_class.backward = run_recorded_backward
