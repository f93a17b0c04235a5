"""What the callbacks for Lightning and Hugging Face have in common."""

import logging
import os
import signal
from collections.abc import Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack
from typing import Any

from swarmledger.client.update import convert_count
from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.callback import SwarmCallback
from swarmledger.torch.metric_schedule import is_metric_scheduler
from swarmledger.torch.options import CallbackOptions
from swarmledger.torch.overrides import override_members, skip_repeated_calls
from swarmledger.torch.ranks import get_shared_ranks
from swarmledger.torch.session import fetch_study_limits
from swarmledger.torch.step_track import get_schedule_length, is_step_scheduler
from swarmledger.torch.termination import TerminationGuard, WaitInterrupted

logger = logging.getLogger("swarmledger.torch")

NOMINAL_STEP_COUNT = 10_000
"""The length of a schedule in a study whose settings do not determine its number of steps."""
FOREIGN_ROUND = -1
"""The recorded round of another study's checkpoint."""


class FrameworkAdapter:
    """The arguments of a framework's callback. `overrides` undoes all that one run changes in the script's objects."""

    def __init__(
        self,
        site_directory: str | os.PathLike[str] | None,
        sample_count: int,
        train_until_finished: bool,
        schedule_length: int | None,
        options: CallbackOptions,
    ) -> None:
        if schedule_length is not None and convert_count("schedule_length", schedule_length) < 1:
            raise ValueError(f"schedule_length must be at least 1, got {schedule_length}")
        self.train_until_finished = train_until_finished
        self.schedule_length = schedule_length
        self.options = options
        self.overrides = ExitStack()
        self._site_directory = site_directory
        self._sample_count = sample_count

    def fetch_study_step_count(self) -> int:
        """Return a length for step schedules that depends neither on the site's size nor on the time of the call."""
        guard = TerminationGuard()
        try:
            with guard.defer_handler():
                max_rounds, max_steps = get_shared_ranks().run_on_rank_zero(
                    lambda: guard.run_wait(lambda: fetch_study_limits(self._site_directory))
                )
        except WaitInterrupted:
            raise SystemExit(128 + signal.SIGTERM) from None
        steps_per_round = max_steps or self.options.get("sync_frequency")
        return max_rounds * steps_per_round if max_rounds and steps_per_round else NOMINAL_STEP_COUNT

    def create_callback(self, model: Any, optimizer: Any, is_dry_run: bool = False) -> SwarmCallback:
        options: CallbackOptions = self.options | {"dry_run": True} if is_dry_run else self.options
        swarm = SwarmCallback(
            model, self._site_directory, sample_count=self._sample_count, optimizer=optimizer, **options
        )
        swarm.framework.has_explicit_steps = True
        self.overrides.callback(swarm.close)
        return swarm

    def add_override(self, override: AbstractContextManager[None]) -> None:
        self.overrides.enter_context(override)

    def share_method(self, swarm: SwarmCallback, trainer: object, name: str) -> None:
        """Let `on_merged_model`, which runs on rank 0, call a method of the Trainer that waits for all ranks."""
        swarm.framework.collective_functions[name] = getattr(trainer, name)

        def call_on_all_ranks(trainer: object, *arguments: object, **options: object) -> object:
            return swarm.call_on_all_ranks(name, *arguments, **options)

        self.add_override(override_members(trainer, **{name: call_on_all_ranks}))

    def call_once_per_model(self, swarm: SwarmCallback, target: object, method_name: str) -> None:
        """Validation scores the committed model. A repeated score must not count as one without improvement."""
        self.add_override(skip_repeated_calls(target, method_name, lambda *arguments, **options: swarm.model_hash))

    def follow_metric_scheduler(self, swarm: SwarmCallback, scheduler: Any, metric_names: Sequence[str]) -> None:
        if self.train_until_finished:
            if not metric_names or not is_metric_scheduler(scheduler):
                raise SwarmLedgerError(
                    f"{type(scheduler).__name__} would follow this site's own validation, so the sites would use "
                    "different learning rates; use a ReduceLROnPlateau whose metric the Trainer's settings name, "
                    "or a scheduler that counts steps"
                )
            swarm.attach_scheduler(scheduler, monitor=metric_names)
            return
        self.call_once_per_model(swarm, scheduler, "step")
        logger.warning(
            "%s gets one score per merged model, from this site's validation data; other sites may use other rates",
            type(scheduler).__name__,
        )

    def attach_scheduler(self, swarm: SwarmCallback, scheduler: Any, inferred_length: float | None) -> None:
        """`inferred_length` is None unless the Trainer's settings give the same length at every site."""
        name = type(scheduler).__name__
        if not is_step_scheduler(scheduler):
            raise SwarmLedgerError(
                f"{name} is no torch.optim.lr_scheduler.LRScheduler, so it cannot follow the study's progress, and "
                "sites of different size would use different learning rates; express the schedule as a LambdaLR"
            )
        has_own_length = get_schedule_length(scheduler) is not None
        length = self.schedule_length or (None if has_own_length else inferred_length)
        if length is None and not has_own_length:
            raise SwarmLedgerError(
                f"the Trainer's settings give {name} no length that is the same at every site (Lightning's default of "
                "max_epochs=1000 counts as none), so sites of different size would use different learning rates; "
                "pass SwarmCallback(schedule_length=N), the number of "
                "scheduler.step() calls in the whole schedule, and build the schedule for the same N at every site"
            )
        swarm.attach_scheduler(scheduler, length)


def is_reverted(round_number: int | None, reverted_ranges: Sequence[range]) -> bool:
    """A checkpoint without a round precedes the callback's record, so any revert may have undone it."""
    return round_number == FOREIGN_ROUND or any(
        round_number is None or round_number in item for item in reverted_ranges
    )


def select_best_key(scores: Mapping[str, float], is_greater_better: bool) -> str | None:
    return (max if is_greater_better else min)(scores, key=scores.__getitem__, default=None)
