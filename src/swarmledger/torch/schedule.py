"""Learning-rate schedules that follow the study's progress, so that all sites use the same rate at the same time."""

import logging
import math
import warnings
from contextlib import ExitStack
from typing import Any

from torch.optim.lr_scheduler import LRScheduler, PolynomialLR, ReduceLROnPlateau, SequentialLR

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.overrides import override_members

logger = logging.getLogger("swarmledger.torch")

# The product of a progress and a length may be rounded to just below an integer.
_POSITION_TOLERANCE = 1e-6
# Each position costs one `step()` call of 10 to 30 microseconds.
_MAX_SCHEDULE_LENGTH = 10**7


def is_step_scheduler(scheduler: object) -> bool:
    """Return whether the learning rate depends on the number of `step()` calls, and not on a metric."""
    return isinstance(scheduler, LRScheduler) and not isinstance(scheduler, ReduceLROnPlateau)


def get_schedule_length(scheduler: LRScheduler) -> int | None:
    """Return the number of steps that `OneCycleLR`, `CosineAnnealingLR` or `PolynomialLR` was configured for."""
    if isinstance(scheduler, PolynomialLR):
        return int(scheduler.total_iters)
    length: int | None = getattr(scheduler, "total_steps", getattr(scheduler, "T_max", None))
    return length


class StudySchedule:
    """Spreads the `total_steps` of a scheduler over the study. Until `release`, the script's `step()` does nothing."""

    def __init__(self, scheduler: LRScheduler, total_steps: float | None) -> None:
        name = type(scheduler).__name__
        if not is_step_scheduler(scheduler):
            raise SwarmLedgerError(f"{name} does not follow a step count; step it yourself instead of attaching it")
        total_steps = get_schedule_length(scheduler) if total_steps is None else total_steps
        if total_steps is None or not 0 < total_steps < math.inf:
            raise SwarmLedgerError(f"pass total_steps, the number of step() calls in the whole schedule of {name}")
        if total_steps > _MAX_SCHEDULE_LENGTH:
            raise SwarmLedgerError(
                f"the schedule of {name} has {total_steps:,.0f} steps, and the limit is {_MAX_SCHEDULE_LENGTH:,}; "
                "the study ends the training, so the script's limit only needs to give the schedule's length"
            )
        self._scheduler = scheduler
        self._scheduler_class = type(scheduler)
        self._total_steps = total_steps
        self._last_position = math.ceil(total_steps) - 1
        self._position: int | None = None
        self._is_holding = False
        self._override = ExitStack()
        self._override.enter_context(override_members(scheduler, step=lambda *arguments, **options: None))

    def release(self) -> None:
        self._override.close()

    def advance(self, progress: float | None) -> None:
        """Move to `progress`, from 0 to 1. In a study without an end, make one step of the warm-up."""
        with warnings.catch_warnings():
            # A site that joins late catches up before its first optimizer step.
            warnings.filterwarnings("ignore", r"Detected call of `lr_scheduler\.step")
            if self._position is None:
                # The script may have loaded a checkpoint with a held rate, so a used schedule starts again.
                self._position = _get_position(self._scheduler)
                self._is_holding = progress is not None and self._position > 0
                if progress is None:
                    return
            if progress is None:
                self._step_warm_up(self._position)
            else:
                target = min(int(progress * self._total_steps + _POSITION_TOLERANCE), self._last_position)
                self._move_to_position(self._position, target)

    def _move_to_position(self, position: int, target: int) -> None:
        """The target is behind the position after `max_rounds` was raised. A held rate is not the schedule's."""
        if target < position or self._is_holding:
            self._restart_scheduler()
            position = 0
            self._is_holding = False
        for _ in range(position, target):
            self._scheduler_class.step(self._scheduler)
        self._position = target

    def _restart_scheduler(self) -> None:
        """Most schedulers compute a rate from the previous one, so they cannot step backward."""
        for group in self._scheduler.optimizer.param_groups:
            _set_rate(group, group.get("initial_lr", group["lr"]))
        with override_members(self._scheduler, step=self._scheduler_class.step):
            _reset_position(self._scheduler, sets_rate=True)

    def _step_warm_up(self, position: int) -> None:
        if self._is_holding or position >= self._last_position:
            return
        groups = self._scheduler.optimizer.param_groups
        rates = [float(group["lr"]) for group in groups]
        self._scheduler_class.step(self._scheduler)
        self._position = position + 1
        if any(group["lr"] < rate for group, rate in zip(groups, rates, strict=True)):
            self._is_holding = True
            for group, rate in zip(groups, rates, strict=True):
                _set_rate(group, rate)
            self._scheduler._last_lr = list(rates)
            logger.warning("the study has no max_rounds, so the learning rate stays at %g and does not decay", rates[0])


def _get_position(scheduler: Any) -> int:
    """`ChainedScheduler` has no position of its own."""
    if hasattr(scheduler, "last_epoch"):
        return int(scheduler.last_epoch)
    return max(map(_get_position, getattr(scheduler, "_schedulers", [])), default=0)


def _reset_position(scheduler: Any, sets_rate: bool) -> None:
    """Repeat what the constructor does. `SequentialLR` starts with the rate of its first scheduler alone."""
    is_sequential = isinstance(scheduler, SequentialLR)
    children = getattr(scheduler, "_schedulers", [])
    for index, child in enumerate(children):
        _reset_position(child, sets_rate and (index == 0 or not is_sequential))
    if is_sequential:
        scheduler.last_epoch = 0 if sets_rate else -1
    elif not children:
        scheduler.last_epoch = -1
        if hasattr(scheduler, "T_0"):
            scheduler.T_i = scheduler.T_0
        if sets_rate:
            scheduler._initial_step()
    scheduler._last_lr = [float(group["lr"]) for group in scheduler.optimizer.param_groups]


def _set_rate(group: dict[str, Any], rate: Any) -> None:
    """A compiled or captured optimizer step refers to the tensor that holds its rate."""
    if hasattr(group["lr"], "fill_"):
        group["lr"].fill_(rate)
    else:
        group["lr"] = rate
