"""Checks at run time that the training continues from the model that the callback has loaded.

`ModelGuard` cannot see an optimizer that writes outdated master weights inside a step. This check compares samples of
the shared parameters, so it does not depend on the class that holds those weights. See journal/trainer-callbacks.md.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager

import torch
from torch.optim import Optimizer

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.dtensors import get_local_tensor
from swarmledger.torch.state import is_dense_tensor, sample_tensor
from swarmledger.torch.weight_copies import WeightCopies, is_builtin_optimizer

_MAX_SAMPLED_PARAMETER_COUNT = 8
# The weights have returned if they are this many times closer to the replaced weights than to the loaded ones.
_RETURN_RATIO = 2
# An ordinary step can lead back to the replaced weights, unless those are this many steps away.
_MIN_DISTANCE_IN_STEPS = 4


def _sample_parameters(parameters: Sequence[torch.Tensor]) -> torch.Tensor:
    """Return some values of `parameters` on the device of the first, without waiting for the device."""
    samples = [sample_tensor(parameter).to(parameters[0].device) for parameter in parameters]
    return torch.cat(samples) if samples else torch.zeros(0)


class ContinuityCheck:
    def __init__(self) -> None:
        self._copies = WeightCopies()
        self._parameters: list[torch.Tensor] = []
        self._step_samples: list[torch.Tensor] = []
        self._pending_load: _Load | None = None
        self._hooks = ExitStack()
        self.has_stepped = False

    @contextmanager
    def watch_load(self, shared_parameters: Iterable[torch.Tensor], optimizers: Sequence[Optimizer]) -> Iterator[None]:
        """The block loads a committed model. The next `check_step` checks the training against it."""
        # Without samples of the last step, `check_step` takes the length of the second step after the load.
        step_distance = _compute_distance(*self._step_samples) if len(self._step_samples) == 2 else math.inf
        self.release()
        parameters = [
            item for item in shared_parameters if item.requires_grad and is_dense_tensor(get_local_tensor(item))
        ]
        self._parameters = parameters[:: len(parameters) // _MAX_SAMPLED_PARAMETER_COUNT + 1]
        replaced_sample = _sample_parameters(self._parameters)
        with self._copies.follow_parameters(optimizers):
            yield
        self._step_samples = [_sample_parameters(self._parameters)]
        load = self._pending_load = _Load(replaced_sample, self._step_samples[0], step_distance)
        load.replaces_training = self.has_stepped

        def record_step_input(*arguments: object) -> None:
            if load.step_input_sample is None:
                load.step_input_sample = _sample_parameters(self._parameters)

        def record_step_output(*arguments: object) -> None:
            load.step_output_sample = _sample_parameters(self._parameters)

        for optimizer in optimizers:
            if "_optimizer_step_pre_hooks" in vars(optimizer):
                self._hooks.callback(optimizer.register_step_pre_hook(record_step_input).remove)
            if is_builtin_optimizer(optimizer):
                self._hooks.callback(optimizer.register_step_post_hook(record_step_output).remove)

    def check_step(self, optimizers: Sequence[Optimizer]) -> None:
        """Call after each step. Raises if the first one after a load has discarded the loaded model."""
        if not self.has_stepped:
            # Most optimizers create their state in a step.
            self.has_stepped = True
            self._copies.find_copies(optimizers)
        if (load := self._pending_load) is None:
            self._step_samples = []
            return
        self._step_samples = [self._step_samples[-1], _sample_parameters(self._parameters)]
        # The weights stay unchanged during gradient accumulation, and if a step is skipped.
        if (step_distance := _compute_distance(*self._step_samples)) == 0:
            return
        self._hooks.close()
        if load.trained_sample is None:
            load.trained_sample = self._step_samples[-1]
        else:
            load.step_distance = step_distance
        if load.step_distance < math.inf:
            self._pending_load = None
        if load.is_discarded(load.trained_sample):
            raise SwarmLedgerError(
                "the training does not continue from the study's model: after one step, the parameters are back at "
                "the values that it replaced. An optimizer or a callback holds a copy of the weights, such as master "
                "weights or a backup, and writes it to the module; remove it, or refresh the copy in on_merged_model"
            )

    def release(self) -> None:
        self._pending_load = None
        self._hooks.close()


class _Load:
    """The samples around one load. `step_distance` is the length of the last step before it."""

    def __init__(self, replaced_sample: torch.Tensor, loaded_sample: torch.Tensor, step_distance: float) -> None:
        self.replaces_training = False
        self.trained_sample: torch.Tensor | None = None
        self.step_input_sample: torch.Tensor | None = None
        self.step_output_sample: torch.Tensor | None = None
        self._replaced_sample = replaced_sample
        self._loaded_sample = loaded_sample
        self.step_distance = step_distance
        self._is_unpruned = torch.ones(len(replaced_sample), dtype=torch.bool, device="cpu")

    def is_discarded(self, trained_sample: torch.Tensor) -> bool:
        # A pruning mask returns its elements to zero from the noise of a lossy encoding.
        self._is_unpruned = ((trained_sample != 0) | (self._replaced_sample != 0)).cpu()
        if self.step_input_sample is not None and self._has_returned(self.step_input_sample):
            # A forward pass before `on_train_begin` may have applied the same weight constraint as this step's.
            return self.replaces_training
        if self.step_output_sample is not None:
            # The step of a built-in optimizer may lead anywhere, as with L-BFGS. Other code must not lead back.
            has_returned_later = self._has_returned(trained_sample) and not self._has_returned(self.step_output_sample)
            return has_returned_later and self._is_far()
        is_trained = self._compute_distance(trained_sample, self._replaced_sample) > 0
        return is_trained and self._has_returned(trained_sample) and self._is_far()

    def _is_far(self) -> bool:
        load_distance = self._compute_distance(self._loaded_sample, self._replaced_sample)
        return load_distance > _MIN_DISTANCE_IN_STEPS * self.step_distance

    def _has_returned(self, sample: torch.Tensor) -> bool:
        replaced_distance = self._compute_distance(sample, self._replaced_sample)
        return _RETURN_RATIO * replaced_distance < self._compute_distance(sample, self._loaded_sample)

    def _compute_distance(self, first_sample: torch.Tensor, second_sample: torch.Tensor) -> float:
        return _compute_distance(first_sample.cpu()[self._is_unpruned], second_sample.cpu()[self._is_unpruned])


def _compute_distance(first_sample: torch.Tensor, second_sample: torch.Tensor) -> float:
    return float((first_sample.cpu() - second_sample.cpu()).norm())
