"""The numbers with which a scheduler was constructed. A subclass may count steps or cycles in attributes of its own."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from torch.optim.lr_scheduler import LRScheduler

from swarmledger.errors import SwarmLedgerError

# The initial values of the numbers that steps have changed. As an attribute, it is in the scheduler's `state_dict`.
INITIAL_VALUES_ATTRIBUTE = "_swarmledger_initial_values"
# A restart computes these for PyTorch's own classes.
_BUILTIN_COUNTERS = {"last_epoch", "_step_count", "T_cur", "T_i"}


class SchedulerCounters:
    """Covers `scheduler` and those that it chains or wraps. It may have loaded a checkpoint."""

    def __init__(self, scheduler: Any) -> None:
        self._initial_numbers: list[tuple[Any, dict[str, float]]] = []
        self._unknown_parts: list[Any] = []
        for part in list_scheduler_parts(scheduler):
            initial_values = vars(part).get(INITIAL_VALUES_ATTRIBUTE)
            if initial_values is not None or get_position(scheduler) <= 0:
                self._initial_numbers.append((part, _get_numbers(part) | (initial_values or {})))
            else:
                self._unknown_parts.append(part)

    def restore_initial_values(self) -> None:
        for part, numbers in self._initial_numbers:
            vars(part).update(numbers)

    def record_initial_values(self) -> None:
        """Call after steps, so that a checkpoint has the values from which its replay must start."""
        for part, numbers in self._initial_numbers:
            attributes = vars(part)
            changes = {name: value for name, value in numbers.items() if attributes.get(name) != value}
            attributes[INITIAL_VALUES_ATTRIBUTE] = changes

    @contextmanager
    def refuse_unknown_counters(self) -> Iterator[None]:
        """The block makes a step. Raises if it changes a counter whose initial value is not known."""
        previous_numbers = [_get_numbers(part) for part in self._unknown_parts]
        yield
        for part, numbers in zip(self._unknown_parts, previous_numbers, strict=True):
            for name in numbers.keys() - _BUILTIN_COUNTERS:
                if type(numbers[name]) is int and vars(part).get(name) != numbers[name]:
                    raise SwarmLedgerError(
                        f"{type(part).__name__} counts in its attribute {name!r}, and was stepped or loaded before "
                        "attach_scheduler, so its initial value is unknown; attach a new scheduler, which needs no "
                        "checkpoint to continue the study's schedule"
                    )


def list_scheduler_parts(scheduler: Any) -> list[Any]:
    """Return `scheduler`, and then each scheduler that an attribute of a part holds, also in a list."""
    parts = [scheduler]
    for part in parts:
        parts += [item for item in list_wrapped_schedulers(part) if item not in parts]
    return parts


def list_wrapped_schedulers(scheduler: Any) -> list[Any]:
    values = [value if isinstance(value, list | tuple) else [value] for value in vars(scheduler).values()]
    return list(dict.fromkeys(item for items in values for item in items if isinstance(item, LRScheduler)))


def _get_numbers(scheduler: Any) -> dict[str, float]:
    return {name: value for name, value in vars(scheduler).items() if isinstance(value, int | float)}


def get_position(scheduler: Any) -> int:
    """`ChainedScheduler` has no position of its own."""
    if hasattr(scheduler, "last_epoch"):
        return int(scheduler.last_epoch)
    return max(map(get_position, getattr(scheduler, "_schedulers", [])), default=0)
