"""A scheduler that counts steps: its length, its position, and its return to the start."""

import itertools
import math
from collections.abc import Callable, Sequence
from typing import Any

from torch.optim.lr_scheduler import (
    CosineAnnealingLR,
    LRScheduler,
    OneCycleLR,
    PolynomialLR,
    ReduceLROnPlateau,
    SequentialLR,
)

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.metric_schedule import is_metric_scheduler
from swarmledger.torch.optimization import get_rates
from swarmledger.torch.overrides import override_members
from swarmledger.torch.parameter_groups import record_loaded_rate
from swarmledger.torch.scheduler_counters import (
    INITIAL_VALUES_ATTRIBUTE,
    SchedulerCounters,
    get_position,
    list_scheduler_parts,
    list_wrapped_schedulers,
)

# The product of a progress and a length may be rounded to just below an integer.
_POSITION_TOLERANCE = 1e-6
# Each position costs one `step()` call of 10 to 30 microseconds.
_MAX_SCHEDULE_LENGTH = 10**7
# Without `max_rounds`, a scheduler's own length spans this many steps, since it may follow from the site's size.
_OWN_LENGTH_STEP_COUNT = 1000
# The position that a Trainer's checkpoint has loaded into a scheduler, until it is attached.
_LOADED_POSITION_ATTRIBUTE = "_swarmledger_loaded_position"


def is_step_scheduler(scheduler: object) -> bool:
    """Return whether the learning rate depends on the number of `step()` calls, and not on a metric."""
    return isinstance(scheduler, LRScheduler) and not isinstance(scheduler, ReduceLROnPlateau)


def get_schedule_length(scheduler: LRScheduler) -> int | None:
    """Return the number of steps that `OneCycleLR`, `CosineAnnealingLR` or `PolynomialLR` was configured for."""
    if isinstance(scheduler, PolynomialLR):
        return int(scheduler.total_iters)
    if isinstance(scheduler, CosineAnnealingLR):
        return scheduler.T_max
    return scheduler.total_steps if isinstance(scheduler, OneCycleLR) else None


def save_configuration(scheduler: Any) -> Callable[[], None]:
    """Return a function that undoes what a checkpoint loads into `scheduler`, such as the length of another study."""
    if not (is_metric_scheduler(scheduler) or is_step_scheduler(scheduler)):
        return lambda: None
    state = scheduler.state_dict()
    settings = [
        {"initial_lr": float(group["lr"])}
        | {key: value for key, value in group.items() if key.endswith(("_lr", "_momentum"))}
        for group in scheduler.optimizer.param_groups
    ]

    def restore_configuration() -> None:
        # A fine-tuning callback may have added groups, whose settings only the checkpoint has.
        if len(settings) == len(scheduler.optimizer.param_groups):
            for part in list_scheduler_parts(scheduler):
                vars(part).pop(INITIAL_VALUES_ATTRIBUTE, None)
            if is_step_scheduler(scheduler):
                vars(scheduler)[_LOADED_POSITION_ATTRIBUTE] = get_position(scheduler)
            scheduler.load_state_dict(state)
            for group, values in zip(scheduler.optimizer.param_groups, settings, strict=True):
                record_loaded_rate(group)
                group.update(values)

    return restore_configuration


class StepTrack:
    """One scheduler, and the number of steps that it has made."""

    def __init__(self, scheduler: LRScheduler, total_steps: float | None) -> None:
        name = type(scheduler).__name__
        if not is_step_scheduler(scheduler):
            raise SwarmLedgerError(f"{name} does not follow a step count; step it yourself instead of attaching it")
        self._has_own_length = total_steps is None
        total_steps = get_schedule_length(scheduler) if total_steps is None else total_steps
        if total_steps is None or not 0 < total_steps < math.inf:
            raise SwarmLedgerError(f"pass total_steps, the number of step() calls in the whole schedule of {name}")
        if total_steps > _MAX_SCHEDULE_LENGTH:
            raise SwarmLedgerError(
                f"the schedule of {name} has {total_steps:,.0f} steps, and the limit is {_MAX_SCHEDULE_LENGTH:,}; "
                "the study ends the training, so the script's limit only needs to give the schedule's length"
            )
        self.scheduler = scheduler
        self.position = 0
        self._scheduler_class = type(scheduler)
        self._total_steps = total_steps
        self.counters = SchedulerCounters(scheduler)
        self.loaded_position: int = vars(scheduler).pop(_LOADED_POSITION_ATTRIBUTE, get_position(scheduler))
        """The position of the last loaded checkpoint, until the next `advance`."""
        groups = scheduler.optimizer.param_groups
        matches = [group["lr"] == rate for group, rate in zip(groups, getattr(scheduler, "_last_lr", ()), strict=False)]
        # The script has loaded the optimizer from the scheduler's checkpoint, or without the scheduler.
        if self.loaded_position > 0 or (self.loaded_position == 0 and not all(matches)):
            for group in itertools.compress(groups, matches) if self.loaded_position else groups:
                record_loaded_rate(group)

    def get_scale(self, has_end: bool) -> float:
        """Return the scheduler's steps in the whole study, or without an end, in one step of the study."""
        if has_end:
            return self._total_steps
        return self._total_steps / _OWN_LENGTH_STEP_COUNT if self._has_own_length else 1.0

    def compute_position(self, study_time: float, has_end: bool) -> int:
        return min(int(study_time * self.get_scale(has_end) + _POSITION_TOLERANCE), math.ceil(self._total_steps) - 1)

    def step_scheduler(self) -> None:
        self._scheduler_class.step(self.scheduler)
        self.position += 1

    def restart_scheduler(self) -> None:
        self.counters.restore_initial_values()
        with override_members(self.scheduler, step=self._scheduler_class.step), self.counters.refuse_unknown_counters():
            _reset_position(self.scheduler, sets_rate=True)
        self.counters.restore_initial_values()
        self.position = 0


def _reset_position(scheduler: Any, sets_rate: bool, wrappers: Sequence[object] = ()) -> None:
    """Repeat what the constructor does. `SequentialLR` starts with the rate of its first scheduler alone."""
    is_sequential = isinstance(scheduler, SequentialLR)
    children = getattr(scheduler, "_schedulers", [])
    for index, child in enumerate(children):
        _reset_position(child, sets_rate and (index == 0 or not is_sequential), [*wrappers, scheduler])
    if is_sequential:
        scheduler.last_epoch = 0 if sets_rate else -1
    elif not children:
        for part in list_wrapped_schedulers(scheduler):
            if is_step_scheduler(part) and part not in (*wrappers, scheduler):
                _reset_position(part, sets_rate, [*wrappers, scheduler])
        scheduler.last_epoch = -1
        if hasattr(scheduler, "T_0"):
            scheduler.T_i, scheduler.T_cur = scheduler.T_0, 0
        if sets_rate:
            scheduler._initial_step()
    scheduler._last_lr = get_rates(scheduler.optimizer)
