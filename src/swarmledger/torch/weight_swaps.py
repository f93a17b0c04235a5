"""Tells a callback's permanent change of the weights at the end of a step from a temporary swap, as for an EMA.

Only the later hooks show which it is, so the end of such a step is postponed. Every method is collective.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from enum import IntEnum
from typing import Any

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.callback import SwarmCallback
from swarmledger.torch.continuity import have_most_values_changed, sample_parameters, select_sampled_parameters
from swarmledger.torch.ranks import RankGroup
from swarmledger.torch.state import is_dense_tensor

_SWAP_REMEDY = "swap other weights in during on_step_end, and restore them in on_evaluate"
# A callback may invert its change by arithmetic. The weights are restored if this fraction of the change remains.
_MAX_RESTORED_FRACTION = 0.1


class _Extent(IntEnum):
    """How many of the weights have changed."""

    NONE = 0
    SOME = 1
    MOST = 2


class _WeightSample:
    """Has a value of each trainable parameter, because a swap may cover a single layer."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._sampled_parameters = select_sampled_parameters(module)
        self._parameters = [
            value
            for value in module.parameters()
            if value.requires_grad and type(value) is torch.nn.Parameter and is_dense_tensor(value) and value.numel()
        ]
        self._sample = sample_parameters(self._sampled_parameters)
        self._values = self._read_values()

    def measure_change(self) -> _Extent:
        if torch.allclose(self._read_values(), self._values, rtol=0, atol=0, equal_nan=True):
            return _Extent.NONE
        return _Extent.MOST if have_most_values_changed(self._sampled_parameters, self._sample) else _Extent.SOME

    def measure_distance(self) -> float:
        return float((self._read_values() - self._values).norm())

    def _read_values(self) -> torch.Tensor:
        sample = sample_parameters(self._sampled_parameters)
        with torch.no_grad():
            return torch.cat([sample, *(value.as_strided((1,), (1,)).to(sample.device) for value in self._parameters)])


class SwapTracker:
    """Calls `end_step` once per step, while the module holds the training's weights."""

    def __init__(self, module: torch.nn.Module, swarm: SwarmCallback, end_step: Callable[[], None]) -> None:
        self._module = module
        self._swarm = swarm
        self._end_step = end_step
        self._ranks = RankGroup()
        self._is_postponed = False
        self._awaits_restoration = False
        """Whether the postponed step may last beyond its evaluation."""
        self._perturbation = _Extent.NONE
        """What `on_step_begin` has changed, as with noise that `on_step_end` removes."""
        self._permanent_change = _Extent.NONE
        """The most that the hooks of any step have changed and not restored."""
        self._is_restored_at_step_begin = False
        self._backup: dict[torch.Tensor, torch.Tensor] = {}
        self.record_training_weights()

    def record_training_weights(self) -> None:
        self._training_sample = _WeightSample(self._module)

    @contextmanager
    def watch_step_end(self, control: Any, is_last_step: bool) -> Iterator[None]:
        """`control` is the `TrainerControl`, in which the block requests an evaluation or a checkpoint."""
        self.record_training_weights()
        if self._is_restored_at_step_begin or is_last_step:
            # No `on_step_begin` follows the last step, and an early stop makes any step the last.
            self._backup = {value: value.detach().clone() for value in self._module.parameters() if value.requires_grad}
        yield
        change = self._measure_change(self._training_sample)
        is_unexplained = change > self._permanent_change or (bool(change) and self._is_restored_at_step_begin)
        is_action_due = control.should_evaluate or control.should_save
        may_be_swap = is_unexplained and (change == _Extent.MOST or is_action_due)
        self._is_postponed = (may_be_swap or bool(change and control.should_evaluate)) and not self._swarm.should_stop
        self._awaits_restoration = may_be_swap
        if not self._is_postponed:
            self._finish_step(change)
        elif is_last_step and may_be_swap and change > self._perturbation:
            self.finish_training()

    @contextmanager
    def watch_save(self) -> Iterator[None]:
        """`on_save` sees the committed model, unless it may have to restore the training's weights."""
        if self._measure_change(self._training_sample) > max(self._permanent_change, self._perturbation):
            yield
            return
        with self._swarm.use_committed_model():
            committed_sample = _WeightSample(self._module)
            yield
            if self._measure_change(committed_sample) == _Extent.MOST and not self._swarm.should_stop:
                raise SwarmLedgerError(
                    "on_save runs on the committed model, and a callback has left other values in most of its "
                    f"parameters there, which cannot become part of the training; {_SWAP_REMEDY}"
                )

    @contextmanager
    def watch_actions(self) -> Iterator[None]:
        """The block evaluates and saves."""
        yield
        if self._is_postponed and (
            not self._awaits_restoration or self._measure_change(self._training_sample) <= self._perturbation
        ):
            self._finish_step(_Extent.NONE)

    @contextmanager
    def watch_step_begin(self) -> Iterator[None]:
        previous_sample = _WeightSample(self._module)
        previous_distance = self._training_sample.measure_distance() if self._is_postponed else 0.0
        yield
        change = self._measure_change(previous_sample)
        if not change and not self._is_postponed:
            self._perturbation = _Extent.NONE
            return
        remaining_change = self._measure_change(self._training_sample)
        self._perturbation = min(change, remaining_change)
        if not self._is_postponed:
            return
        remaining_fraction = self._ranks.broadcast_number(
            self._training_sample.measure_distance() / previous_distance if previous_distance else 1.0
        )
        if change <= remaining_change and remaining_fraction < _MAX_RESTORED_FRACTION:
            self._perturbation = remaining_change = _Extent.NONE
        if self._perturbation == _Extent.MOST and remaining_fraction < 1:
            raise SwarmLedgerError(
                "callbacks have changed most parameters in on_step_end, and have undone only part of that in "
                f"on_step_begin, so it is unknown which are the training's; {_SWAP_REMEDY}"
            )
        self._is_restored_at_step_begin |= change > remaining_change
        # Unless they have restored the weights, the hooks may have copied them for the step that now begins.
        self._swarm.framework.defers_update = change <= remaining_change
        try:
            self._finish_step(remaining_change)
        finally:
            self._swarm.framework.defers_update = False

    def finish_training(self) -> None:
        if self._is_postponed:
            for parameter, value in self._backup.items():
                parameter.data.copy_(value)
            self._finish_step(_Extent.NONE)

    def _finish_step(self, permanent_change: _Extent) -> None:
        self._is_postponed, self._backup = False, {}
        self._permanent_change = max(self._permanent_change, permanent_change)
        self._end_step()
        self.record_training_weights()

    def _measure_change(self, sample: _WeightSample) -> _Extent:
        return _Extent(int(self._ranks.broadcast_number(sample.measure_change())))
