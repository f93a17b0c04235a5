"""Tells a callback's permanent change of the weights at the end of a step from a temporary swap, as for an EMA.

Only the later hooks show which it is, so the end of such a step is postponed. The methods are collective.
"""

import logging
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from enum import IntEnum
from functools import partial
from typing import Any

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.callback import SwarmCallback
from swarmledger.torch.continuity import have_most_values_changed, sample_parameters, select_sampled_parameters
from swarmledger.torch.ranks import RankGroup
from swarmledger.torch.state import copy_to_cpu, get_state, is_dense_tensor, load_tensors, normalize_name

logger = logging.getLogger("swarmledger.torch")

_SWAP_REMEDY = "swap other weights in during on_step_end, and restore them in on_evaluate"
# A callback may invert its change by arithmetic. The weights are restored if this fraction of the change remains.
_MAX_RESTORED_FRACTION = 0.1
# Noise or a weight decay may reduce a change slightly. Nothing is restored if this fraction of it remains.
_MIN_UNRESTORED_FRACTION = 0.9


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

    def compute_change_mask(self) -> torch.Tensor:
        return ~torch.isclose(self._read_values(), self._values, rtol=0, atol=0, equal_nan=True)

    def compute_distant_mask(self) -> torch.Tensor:
        """Ignores rounding errors: a repeated normalization may alternate between two neighboring values."""
        epsilon = max((torch.finfo(value.dtype).eps for value in self._parameters), default=0.0)
        return ~torch.isclose(self._read_values(), self._values, rtol=4 * epsilon, atol=0, equal_nan=True)

    def measure_differences(self) -> torch.Tensor:
        return self._read_values() - self._values

    def _read_values(self) -> torch.Tensor:
        sample = sample_parameters(self._sampled_parameters)
        with torch.no_grad():
            return torch.cat([sample, *(value.as_strided((1,), (1,)).to(sample.device) for value in self._parameters)])


class DiscardedSwapCheck:
    """A swap in the committed model is discarded. If a later hook swaps back, that model replaces the training."""

    def __init__(self, module: torch.nn.Module, remedy: str) -> None:
        self._module = module
        self._remedy = remedy
        self._changes: list[tuple[_WeightSample, torch.Tensor]] = []
        """The committed weights before each change, and its change mask."""

    @property
    def has_changes(self) -> bool:
        return bool(self._changes)

    def record_change(self, sample: _WeightSample) -> None:
        """`sample` has the committed weights."""
        if (mask := sample.compute_change_mask()).any():
            self._changes.append((sample, mask))

    def record_training_weights(self) -> None:
        """Call once they are back. Only the values in which they differ from the committed model can be lost."""
        changes = [(sample, mask & sample.compute_distant_mask()) for sample, mask in self._changes]
        self._changes = [(sample, mask) for sample, mask in changes if mask.any()]

    def check_training_weights(self) -> None:
        """Call before the next optimizer step or update."""
        changes, self._changes = self._changes, []
        if any(not (sample.compute_change_mask() & mask).any() for sample, mask in changes):
            raise SwarmLedgerError(
                "an evaluation, which runs on the committed model, has left other weights in it, and a later hook has "
                f"swapped that model back over the round's training; {self._remedy}"
            )


class SwapTracker:
    """Calls `end_step` once per step, while the module holds the training's weights.

    `run_hooks(name)` calls that hook of all callbacks, although the Trainer takes no further step.
    """

    def __init__(
        self,
        module: torch.nn.Module,
        swarm: SwarmCallback,
        end_step: Callable[[], None],
        run_hooks: Callable[[str], object],
    ) -> None:
        self._module = module
        self._swarm = swarm
        self._end_step = end_step
        self._omitted_hooks = [partial(run_hooks, name) for name in ("on_step_begin", "on_epoch_begin")]
        """The hooks that do not follow the last step, and may restore its weights."""
        self._ranks = RankGroup()
        self._is_postponed = False
        self._awaits_restoration = False
        """Whether the postponed step may last beyond its evaluation."""
        self._perturbation = _Extent.NONE
        """What `on_step_begin` has changed, as with noise that `on_step_end` removes."""
        self._permanent_changes: dict[int, _Extent] = {}
        """The most that each callback, by its `id`, has changed in any step without a restoration."""
        self._new_changes: dict[int, tuple[_Extent, _WeightSample, torch.Tensor]] = {}
        """The changes of this step that exceed those, each with the weights before it and its change mask."""
        self._changing_callback_ids: set[int] = set()
        """The callbacks whose `on_step_end` has changed the weights in this step."""
        self._postponed_sample: _WeightSample | None = None
        self._is_restored_at_step_begin = False
        self._is_restored_by_actions = False
        self._discarded_swaps = DiscardedSwapCheck(module, _SWAP_REMEDY)
        self._has_reported_change = False
        self.record_training_weights()

    def record_training_weights(self) -> None:
        self._training_sample = _WeightSample(self._module)

    @contextmanager
    def watch_step_end(self, control: Any, is_last_step: bool) -> Iterator[None]:
        """`control` is the `TrainerControl`, in which the block requests an evaluation or a checkpoint."""
        self.record_training_weights()
        step_sample, self._new_changes, self._changing_callback_ids = self._training_sample, {}, set()
        yield
        change = self._measure_change(step_sample)
        may_be_swap = bool(
            change and (self._ranks.broadcast_number(len(self._new_changes)) or self._is_restored_at_step_begin)
        )
        self._is_postponed = (may_be_swap or bool(change and control.should_evaluate)) and not self._swarm.should_stop
        self._awaits_restoration = may_be_swap
        self._postponed_sample = _WeightSample(self._module) if self._is_postponed else None
        if not self._is_postponed:
            self._finish_step(change)
        elif is_last_step and may_be_swap and not self._is_restored_by_actions:
            # The last evaluation and checkpoint then have the final model.
            self._finish_if_restored([self._omitted_hooks.pop(0)])

    @contextmanager
    def watch_callback(self, callback: object) -> Iterator[None]:
        """The block is one `on_step_end`. Not collective, because the ranks may have different callbacks."""
        sample = _WeightSample(self._module)
        yield
        if change := sample.measure_change():
            self._changing_callback_ids.add(id(callback))
        if change > self._permanent_changes.get(id(callback), _Extent.NONE):
            if not self._new_changes:
                self._training_sample = sample
            self._new_changes[id(callback)] = (change, sample, sample.compute_change_mask())

    def has_training_weights(self) -> bool:
        """Not collective. False if a hook has changed them since the step, or the module holds the committed model."""
        return not self._training_sample.measure_change()

    def has_postponed_weights(self) -> bool:
        """Not collective. Whether the module holds what the `on_step_end` hooks of a postponed step have left."""
        return self._is_postponed and self._postponed_sample is not None and not self._postponed_sample.measure_change()

    def run_evaluate_hook(self, callback: object, hook: Callable[[], object]) -> None:
        """Run one `on_evaluate` of a postponed step. Not collective.

        A callback that has changed the weights gets those, because it may invert its change. Any other gets the
        committed model, and its write stays only if it has the training's values.
        """
        if id(callback) in self._changing_callback_ids:
            hook()
            return
        restored_tensors = {}
        with self.use_committed_model():
            sample = _WeightSample(self._module)
            hook()
            mask = sample.compute_change_mask()
            if (mask & self._training_sample.compute_change_mask()).any():
                self._record_discarded_change(sample)
            elif mask.any():
                state = get_state(self._module)
                restored_tensors = copy_to_cpu({name: state[name] for name in self._swarm.list_changed_shared_names()})
        load_tensors(self._module, restored_tensors)

    def check_evaluate_hooks(self) -> None:
        """Call after the last `run_evaluate_hook`. A discarded change may have been the inversion of a swap."""
        if self._awaits_restoration and self._discarded_swaps.has_changes and not self.has_training_weights():
            raise SwarmLedgerError(
                "a callback has changed the weights in on_step_end, and another has changed the committed model in "
                f"on_evaluate, so it is unknown which weights are the training's; {_SWAP_REMEDY} of the same callback"
            )

    @contextmanager
    def use_committed_model(self) -> Iterator[None]:
        """Encloses `watch_evaluate_hooks`."""
        with self._swarm.use_committed_model():
            yield
        self._discarded_swaps.record_training_weights()

    @contextmanager
    def watch_evaluate_hooks(self) -> Iterator[None]:
        """The block runs `on_evaluate` on the committed model."""
        sample = _WeightSample(self._module)
        yield
        self._record_discarded_change(sample)

    def _record_discarded_change(self, committed_sample: _WeightSample) -> None:
        self._discarded_swaps.record_change(committed_sample)
        if self._discarded_swaps.has_changes and not self._has_reported_change:
            self._has_reported_change = True
            logger.warning(
                "on_evaluate runs on the committed model, so its change of shared parameters is discarded; to keep "
                "it, make it in on_step_end"
            )

    @contextmanager
    def watch_save(self) -> Iterator[None]:
        """`on_save` sees the committed model, unless it may have to restore the training's weights."""
        known_changes = [] if self._is_postponed and self._awaits_restoration else self._permanent_changes.values()
        if self._ranks.broadcast_number(
            self._training_sample.measure_change() > max([self._perturbation, *known_changes])
        ):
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
            self._is_restored_by_actions |= self._awaits_restoration
            self._finish_step(_Extent.NONE)

    @contextmanager
    def watch_step_begin(self) -> Iterator[None]:
        previous_sample = _WeightSample(self._module)
        previous_differences = self._training_sample.measure_differences() if self._is_postponed else None
        yield
        self._discarded_swaps.check_training_weights()
        change = self._measure_change(previous_sample)
        if not change and not self._is_postponed:
            self._perturbation = _Extent.NONE
            return
        remaining_change = self._measure_change(self._training_sample)
        self._perturbation = min(change, remaining_change)
        if previous_differences is None:
            return
        remaining_fraction = self._measure_remaining_fraction(previous_differences)
        if change <= remaining_change and remaining_fraction < _MAX_RESTORED_FRACTION:
            self._perturbation = remaining_change = _Extent.NONE
        if self._perturbation == _Extent.MOST and remaining_fraction < _MIN_UNRESTORED_FRACTION:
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

    def finish_training(self, end_hooks: Iterable[Callable[[], object]]) -> None:
        """A change that neither the omitted hooks nor the pending `end_hooks` undo is permanent."""
        self._discarded_swaps.check_training_weights()
        if self._is_postponed:
            self._finish_if_restored(self._omitted_hooks, end_hooks)
        if self._is_postponed:
            self._finish_step(_Extent.NONE)

    def _finish_if_restored(
        self, hooks: Iterable[Callable[[], object]], end_hooks: Iterable[Callable[[], object]] = ()
    ) -> None:
        if (
            self._measure_change(self._training_sample) <= self._perturbation
            or any(self._probe_hook(hook, is_omitted=True) for hook in hooks)
            or any(self._probe_hook(hook, is_omitted=False) for hook in end_hooks)
        ):
            self._finish_step(_Extent.NONE)

    def _probe_hook(self, hook: Callable[[], object], is_omitted: bool) -> bool:
        """Return whether `hook` has restored the training's weights. If not, undo its changes of the module.

        A hook that the Trainer would call too keeps its changes of buffers, unless they belong to other weights.
        """
        state, sample = get_state(self._module), _WeightSample(self._module)
        names = {normalize_name(name) for name, _ in self._module.named_buffers(remove_duplicate=False)}
        buffers = copy_to_cpu({name: state[name] for name in names & state.keys() if is_dense_tensor(state[name])})
        backup = {
            value: value.detach().to("cpu", copy=True) for value in self._module.parameters() if value.requires_grad
        }
        previous_differences = self._training_sample.measure_differences()
        hook()
        if self._measure_remaining_fraction(previous_differences) < _MAX_RESTORED_FRACTION:
            return True
        if buffers and (is_omitted or sample.measure_change()):
            load_tensors(self._module, buffers, allow_resize=True)
        for parameter, value in backup.items():
            parameter.data.copy_(value)
        return False

    def _measure_remaining_fraction(self, previous_differences: torch.Tensor) -> float:
        """Only the values that have changed since count. Another callback may have changed the others permanently."""
        differences = self._training_sample.measure_differences()
        is_changed = differences != previous_differences
        distance, previous_distance = (float(item[is_changed].norm()) for item in (differences, previous_differences))
        return self._ranks.broadcast_number(distance / previous_distance if previous_distance else 1.0)

    def _finish_step(self, permanent_change: _Extent) -> None:
        self._is_postponed = False
        if permanent_change:
            # One callback's swap may have been undone while another's change of the same step remains.
            self._permanent_changes |= {
                key: change
                for key, (change, sample, mask) in self._new_changes.items()
                if (sample.compute_change_mask() & mask).any()
            }
        self._discarded_swaps.check_training_weights()
        self._end_step()
        self.record_training_weights()

    def _measure_change(self, sample: _WeightSample) -> _Extent:
        return _Extent(int(self._ranks.broadcast_number(sample.measure_change())))
