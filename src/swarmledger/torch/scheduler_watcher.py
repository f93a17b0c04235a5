"""Refuses the schedulers that a script steps by itself beside a `StudySchedule` of the same optimizer."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.metric_schedule import is_metric_scheduler
from swarmledger.torch.optimization import find_instances, flatten_optimizers, get_rates
from swarmledger.torch.overrides import wrap_method


class SchedulerWatcher:
    """A step scheduler raises only once it changes a rate, because the script may have finished with it."""

    def __init__(
        self, optimizer: Any, list_attached_schedulers: Callable[[], list[object]], overrides: ExitStack
    ) -> None:
        self.scheduled_rates: list[float] = []
        self.is_updating = False
        """Set while the schedule itself steps its schedulers."""
        self._optimizer = optimizer
        self._list_attached_schedulers = list_attached_schedulers
        self._overrides = overrides
        self._watched_schedulers: list[object] = []
        self._needs_search = False
        self._searched_round_end: float | None = None

    def refuse_unattached_schedulers(self) -> None:
        """A replay would undo a plateau scheduler's reductions, so that one is refused at once."""
        for scheduler in self._watch_unknown_schedulers():
            if isinstance(scheduler, ReduceLROnPlateau):
                raise _create_unattached_error(scheduler)

    def watch_new_schedulers(self, round_end: float) -> None:
        """A rate that the schedule has not set may stem from a new scheduler. Search at most once per round.

        The search follows one step later, because Lightning's callback attaches a new scheduler before the next batch.
        """
        if self._needs_search:
            self._needs_search, self._searched_round_end = False, round_end
            self._watch_unknown_schedulers()
        elif self.scheduled_rates and round_end != self._searched_round_end:
            self._needs_search = get_rates(self._optimizer) != self.scheduled_rates

    def _watch_unknown_schedulers(self) -> list[Any]:
        @contextmanager
        def check_step(scheduler: object) -> Iterator[None]:
            rates = get_rates(self._optimizer)
            yield
            if get_rates(self._optimizer) != rates and not self.is_updating:
                raise _create_unattached_error(scheduler)

        known_schedulers = self._list_attached_schedulers() + self._watched_schedulers
        optimizers = flatten_optimizers([self._optimizer])
        schedulers = [item for item in find_instances(LRScheduler) if getattr(item, "optimizer", None) in optimizers]
        schedulers = [item for item in schedulers if item not in known_schedulers]
        self._watched_schedulers += schedulers
        for scheduler in schedulers:
            self._overrides.enter_context(wrap_method(scheduler, "step", partial(check_step, scheduler)))
        return schedulers


def _create_unattached_error(scheduler: object) -> SwarmLedgerError:
    advice = (
        "monitor=NAME)"
        if is_metric_scheduler(scheduler)
        else "total_steps=N), or if it takes over later, as SWALR does, attach one SequentialLR of both instead"
    )
    return SwarmLedgerError(
        f"{type(scheduler).__name__} shares its optimizer with an attached scheduler, so a restart would undo "
        f"its changes of the rate; attach it too, with attach_scheduler(scheduler, {advice}"
    )
