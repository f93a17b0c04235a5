"""Tells a callback's permanent change of most weights at the end of a step from a temporary swap, as for an EMA.

Only the later hooks show which it is, so the end of such a step is postponed. Every method is collective.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.callback import SwarmCallback
from swarmledger.torch.continuity import have_most_values_changed, sample_parameters, select_sampled_parameters
from swarmledger.torch.ranks import RankGroup

_SWAP_REMEDY = "swap other weights in during on_step_end, and restore them in on_evaluate"


class SwapTracker:
    """Calls `end_step` once per step, while the module holds the training's weights."""

    def __init__(self, module: torch.nn.Module, swarm: SwarmCallback, end_step: Callable[[], None]) -> None:
        self._is_postponed = False
        self._module = module
        self._swarm = swarm
        self._end_step = end_step
        self._ranks = RankGroup()
        self._is_perturbed = False
        """Whether `on_step_begin` has changed most weights, as with noise that `on_step_end` removes."""
        self._was_change_permanent = False
        self._is_restored_at_step_begin = False
        self._backup: dict[torch.Tensor, torch.Tensor] = {}
        self.record_training_weights()

    def record_training_weights(self) -> None:
        self._parameters = select_sampled_parameters(self._module)
        self._training_sample = sample_parameters(self._parameters)

    @contextmanager
    def watch_step_end(self) -> Iterator[None]:
        self.record_training_weights()
        if self._is_restored_at_step_begin:
            # No `on_step_begin` follows the last step.
            self._backup = {value: value.detach().clone() for value in self._module.parameters() if value.requires_grad}
        yield
        self._is_postponed = not self._swarm.should_stop and self._has_changed_since(self._training_sample)
        if not self._is_postponed:
            self._finish_step()

    @contextmanager
    def watch_save(self) -> Iterator[None]:
        """`on_save` sees the committed model, unless it may have to restore the training's weights."""
        may_be_swapped = not (self._was_change_permanent or self._is_perturbed)
        if may_be_swapped and self._has_changed_since(self._training_sample):
            yield
            return
        with self._swarm.use_committed_model():
            committed_sample = sample_parameters(self._parameters)
            yield
            if self._has_changed_since(committed_sample) and not self._swarm.should_stop:
                raise SwarmLedgerError(
                    "on_save runs on the committed model, and a callback has left other values in most of its "
                    f"parameters there, which cannot become part of the training; {_SWAP_REMEDY}"
                )

    @contextmanager
    def watch_actions(self) -> Iterator[None]:
        """The block evaluates and saves."""
        yield
        if self._is_postponed and (self._is_perturbed or not self._has_changed_since(self._training_sample)):
            self._finish_step()

    @contextmanager
    def watch_step_begin(self) -> Iterator[None]:
        previous_sample = sample_parameters(self._parameters)
        yield
        has_changed = self._has_changed_since(previous_sample)
        self._is_perturbed = has_changed and self._has_changed_since(self._training_sample)
        if not self._is_postponed:
            return
        if self._is_perturbed:
            raise SwarmLedgerError(
                "callbacks have changed most parameters in on_step_end, and to other values again in on_step_begin, "
                f"so it is unknown which are the training's; {_SWAP_REMEDY}"
            )
        self._is_restored_at_step_begin |= has_changed
        self._finish_step()
        self._was_change_permanent = not has_changed

    def finish_training(self) -> None:
        if self._is_postponed:
            for parameter, value in self._backup.items():
                parameter.data.copy_(value)
            self._finish_step()

    def _finish_step(self) -> None:
        self._is_postponed = self._was_change_permanent = False
        self._backup = {}
        self._end_step()
        self.record_training_weights()

    def _has_changed_since(self, sample: torch.Tensor) -> bool:
        return bool(self._ranks.broadcast_number(have_most_values_changed(self._parameters, sample)))
