"""The Trainer's limits of epochs and steps, in a study that ends the training."""

import functools
import inspect
import sys
import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from swarmledger.torch.overrides import override_members

_DEFAULT_LIMITS = (1000, -1)
_has_explicit_epoch_limit: "weakref.WeakKeyDictionary[Any, bool]" = weakref.WeakKeyDictionary()


def record_explicit_limits(trainer_class: type) -> None:
    """Lightning sets a `max_epochs` of 1,000 for a script without limits, before any callback runs."""
    namespace = vars(sys.modules[trainer_class.__module__])
    if (parse_limits := namespace.get("_parse_loop_limits")) is None:
        return

    @functools.wraps(parse_limits)
    def record_limits(*arguments: Any, **options: Any) -> Any:
        values = inspect.signature(parse_limits).bind(*arguments, **options).arguments
        if "trainer" in values:
            # A later `fit` passes the value that the first one has set.
            _has_explicit_epoch_limit.setdefault(values["trainer"], values.get("max_epochs") is not None)
        return parse_limits(*arguments, **options)

    namespace["_parse_loop_limits"] = record_limits


class TrainerLimits:
    """The script's `max_epochs` and `max_steps` in a study that ends the training.

    They are raised only once the training reaches them. Modules divide by them, so they are not set to -1.
    """

    def __init__(self, trainer: Any, study_step_count: int) -> None:
        self._trainer = trainer
        self._script_limits = (trainer.max_epochs, trainer.max_steps)
        self._step_count: int = study_step_count if trainer.max_steps == -1 else trainer.max_steps
        self._get_trainer_estimate = type(trainer).estimated_stepping_batches.fget
        self._script_step_count: float | None = None
        self._has_script_read_estimate = False

    def override_step_estimate(self) -> Any:
        """Make `trainer.estimated_stepping_batches`, from which scripts build schedules, the same at every site."""

        def get_estimate(trainer: Any) -> float:
            self._has_script_read_estimate = True
            # Lightning's own estimate sets up the data loader, which draws from the random state.
            self._count_script_steps()
            return self._step_count

        return override_members(self._trainer, estimated_stepping_batches=property(get_estimate))

    def infer_schedule_length(self, config: Any) -> float | None:
        """Return the number of `step()` calls of a scheduler, or None if that depends on the site's size."""
        frequency: int = config.frequency
        max_epochs, max_steps = self._script_limits
        if not self._trainer.lightning_module.automatic_optimization:
            return self._step_count if self._has_script_read_estimate else None
        if config.interval == "epoch":
            is_default = self._script_limits == _DEFAULT_LIMITS and not _has_explicit_epoch_limit.get(self._trainer)
            has_epoch_limit = max_epochs not in (None, -1) and not is_default
            return max_epochs / frequency if has_epoch_limit else None
        # Otherwise, the script may have computed a length from the size of its data set.
        is_shared = self._has_script_read_estimate or max_epochs == -1 or max_steps != -1
        return self._step_count / frequency if is_shared or self._step_count == self._count_script_steps() else None

    def allow_next_epoch(self, epoch_index: int) -> None:
        if self._trainer.max_epochs not in (None, -1):
            self._trainer.fit_loop.max_epochs = max(self._trainer.max_epochs, epoch_index + 2)

    def allow_next_step(self, global_step: int) -> None:
        if self._trainer.max_steps != -1:
            self._trainer.fit_loop.epoch_loop.max_steps = max(self._trainer.max_steps, global_step + 1)

    @contextmanager
    def use_script_limits(self) -> Iterator[None]:
        """A schedule's function may read the limits, which a small site raises sooner than a large one."""
        with restore_stop_conditions(self._trainer):
            self._trainer.fit_loop.max_epochs, self._trainer.fit_loop.epoch_loop.max_steps = self._script_limits
            yield

    def _count_script_steps(self) -> float:
        if self._script_step_count is None:
            with self.use_script_limits():
                self._script_step_count = self._get_trainer_estimate(self._trainer)
        assert self._script_step_count is not None
        return self._script_step_count


@contextmanager
def restore_stop_conditions(trainer: Any) -> Iterator[None]:
    names_by_owner = {
        trainer: ("check_val_every_n_epoch",),
        trainer.fit_loop: ("min_epochs", "max_epochs"),
        trainer.fit_loop.epoch_loop: ("min_steps", "max_steps"),
    }
    values = [(owner, name, getattr(owner, name)) for owner, names in names_by_owner.items() for name in names]
    try:
        yield
    finally:
        for owner, name, value in values:
            setattr(owner, name, value)
