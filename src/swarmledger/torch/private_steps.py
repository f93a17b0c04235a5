"""Verifies that each step of Opacus's optimizer is the mechanism that the ledger accounts for.

1. Its clipped rows are the records of one Poisson sample, which no other step has used.
2. Each row was clipped to at most the norm that scales the noise, and their sum is within that bound.
3. Its noise is from a cryptographic generator.
4. The parameters are those that the previous step has left, and no optimizer steps them without noise.

It cannot verify that a row's gradient depends on its own record alone, except for batch normalization.
"""

import functools
import inspect
import math
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

import torch
from torch.nn.modules.batchnorm import _BatchNorm
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.optimization import flatten_optimizers, list_optimized_parameters
from swarmledger.torch.overrides import override_attribute
from swarmledger.torch.private_clipping import ClippedSum, ClippingMeter, create_refusal
from swarmledger.torch.private_sampling import SampleRegistry
from swarmledger.torch.private_tensors import TensorChecksums
from swarmledger.torch.ranks import RankGroup
from swarmledger.torch.secure_random import SecureNormalMode

_MAX_SUM_RATIO = 1.05
"""The rounding of 16-bit gradients can raise a sum above its bound."""
_MAX_NORM_RATIO = 1 + 1e-5
"""Opacus combines the layers' clipping norms in float32."""


class StepVerifier:
    """Hooks `optimizer` until `release`. `count_step` runs for each verified step, before its noise."""

    def __init__(
        self,
        module: torch.nn.Module,
        optimizer: Any,
        ranks: RankGroup,
        samples: SampleRegistry,
        checksums: TensorChecksums,
        count_step: Callable[[], None],
    ) -> None:
        self.sampling_rate = _get_sampling_rate(optimizer.step_hook)
        self._module, self._optimizer, self._ranks = module, optimizer, ranks
        self._samples, self._checksums, self._count_step = samples, checksums, count_step
        self._batch_norms = {name: item for name, item in module.named_modules() if isinstance(item, _BatchNorm)}
        self._inner_optimizers = flatten_optimizers([optimizer.original_optimizer])
        self._is_noised = False
        self._refusal: SwarmLedgerError | None = None
        self._hooks = ExitStack()
        self._meter = ClippingMeter(module, optimizer, self._hooks)
        add_noise = functools.partial(self._add_noise, optimizer.add_noise)
        self._hooks.enter_context(override_attribute(optimizer, "add_noise", add_noise))
        self._hooks.callback(register_optimizer_step_pre_hook(self._check_optimizer).remove)
        self._hooks.callback(register_optimizer_step_post_hook(self._record_step).remove)

    def release(self) -> None:
        self._hooks.close()

    def _add_noise(self, add_noise: Callable[[], None]) -> None:
        """Collective. A refusal repeats, because the optimizer may keep the refused sum."""
        if self._refusal is not None:
            raise self._refusal
        try:
            self._verify_step()
        except SwarmLedgerError as error:
            self._refusal = error
            raise
        self._count_step()
        with SecureNormalMode() as noise:
            add_noise()
        if self._ranks.rank == 0 and noise.value_count < sum(item.numel() for item in self._optimizer.params):
            raise create_refusal(f"a step whose add_noise has drawn only {noise.value_count} values from torch.normal")
        self._is_noised = True

    def _verify_step(self) -> None:
        sums, sum_norms, noise_norms = zip(*self._ranks.run_on_all_ranks(self._verify_rank), strict=True)
        if (clipping_norm := max(item.clipping_norm for item in sums)) > min(noise_norms) * _MAX_NORM_RATIO:
            raise create_refusal(
                f"gradients that are clipped to {clipping_norm:g} with noise for a max_grad_norm of "
                f"{min(noise_norms):g}; with ghost or per-layer clipping, a scheduler changes only the noise"
            )
        # DDP and FSDP may have averaged the ranks' sums. The callback discards a non-finite update.
        row_count = max(item.row_count for item in sums)
        if (sum_norm := max(filter(math.isfinite, sum_norms), default=0)) > row_count * clipping_norm * _MAX_SUM_RATIO:
            raise create_refusal(
                f"a sum of gradients with the norm {sum_norm:g}, which {row_count} rows with the clipping norm "
                f"{clipping_norm:g} cannot have; use each parameter only in the forward pass of its own layer"
            )

    def _verify_rank(self) -> tuple[ClippedSum, float, float]:
        """Return this rank's sum, its norm, and the norm that scales the noise."""
        optimizer, clipped_sum = self._optimizer, self._meter.finish_sum()
        rank_count = getattr(optimizer, "world_size", 1)
        if not self._samples.consume_sample(clipped_sum.row_count, self.sampling_rate, rank_count):
            raise create_refusal(
                f"a step with {clipped_sum.row_count} rows, because no unused Poisson sample has as many records. "
                "After on_train_begin, draw each step's batch from the loader that make_private returns with "
                "poisson_sampling=True, keep one row per record, and split a batch only with BatchMemoryManager"
            )
        for name, layer in self._batch_norms.items():
            if layer.training or layer.running_mean is None:
                raise create_refusal(
                    f"the layer {name!r}, whose batch statistics mix the records' gradients; replace it with "
                    "GroupNorm, or keep it frozen in evaluation mode"
                )
        self._checksums.verify_parameters(optimizer.params)
        return clipped_sum, self._meter.compute_sum_norm(), float(optimizer.max_grad_norm)

    def _check_optimizer(self, optimizer: Optimizer, arguments: object, options: object) -> None:
        """With a learning rate of 0, such a step changes no parameter, but the optimizer's state."""
        if optimizer in self._inner_optimizers:
            is_permitted = self._is_noised
        else:
            is_wrapper = self._optimizer in flatten_optimizers([optimizer])
            is_permitted = is_wrapper or set(self._module.parameters()).isdisjoint(list_optimized_parameters(optimizer))
        if not is_permitted:
            raise create_refusal(
                f"this step of {type(optimizer).__name__}, which has no noise; step only the optimizer that "
                "make_private has returned"
            )

    def _record_step(self, optimizer: Optimizer, arguments: object, options: object) -> None:
        if optimizer in self._inner_optimizers:
            self._is_noised &= optimizer is not self._optimizer.original_optimizer
            self._checksums.record_parameters(self._optimizer.params)


def _get_sampling_rate(accountant_hook: Callable[[Any], None] | None) -> float:
    """Return the rate of Opacus's own accountant. It rounds the number of batches down, so it is an upper bound."""
    variables = inspect.getclosurevars(accountant_hook).nonlocals if inspect.isfunction(accountant_hook) else {}
    if (rate := variables.get("sample_rate")) is None:
        raise SwarmLedgerError(
            "a study with [privacy] reads the sampling rate from the accountant's step hook, which this DPOptimizer "
            "lacks; create it with PrivacyEngine.make_private, and do not replace that hook"
        )
    return float(rate)
