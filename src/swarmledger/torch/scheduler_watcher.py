"""Refuses the schedulers that a script steps by itself beside a `StudySchedule` of the same optimizer."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

from swarmledger.torch.metric_schedule import (
    check_unattached_schedulers,
    create_unattached_error,
    find_unattached_schedulers,
)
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
        self._watch_schedulers(check_unattached_schedulers(self._optimizer, self._list_known_schedulers()))

    def watch_new_schedulers(self, round_end: float) -> None:
        """A rate that the schedule has not set may stem from a new scheduler. Search at most once per round.

        The search follows one step later, because Lightning's callback attaches a new scheduler before the next batch.
        """
        if self._needs_search:
            self._needs_search, self._searched_round_end = False, round_end
            self._watch_schedulers(find_unattached_schedulers(self._optimizer, self._list_known_schedulers()))
        elif self.scheduled_rates and round_end != self._searched_round_end:
            self._needs_search = self._get_rates() != self.scheduled_rates

    def _watch_schedulers(self, schedulers: Sequence[object]) -> None:
        @contextmanager
        def check_step(scheduler: object) -> Iterator[None]:
            rates = self._get_rates()
            yield
            if self._get_rates() != rates and not self.is_updating:
                raise create_unattached_error(scheduler)

        self._watched_schedulers += schedulers
        for scheduler in schedulers:
            self._overrides.enter_context(wrap_method(scheduler, "step", partial(check_step, scheduler)))

    def _list_known_schedulers(self) -> list[object]:
        return self._list_attached_schedulers() + self._watched_schedulers

    def _get_rates(self) -> list[float]:
        return [float(group["lr"]) for group in self._optimizer.param_groups]
