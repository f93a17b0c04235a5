"""Learning-rate schedules that follow the study's progress, so that all sites use the same rate at the same time."""

import heapq
import itertools
import logging
import math
import warnings
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any

from torch.optim.lr_scheduler import LRScheduler

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.metric_schedule import MetricTrack, is_metric_scheduler
from swarmledger.torch.optimization import flatten_optimizers, get_rates
from swarmledger.torch.overrides import override_members
from swarmledger.torch.parameter_groups import (
    AWAITS_SCORE_KEY,
    LOADED_RATE_KEY,
    ORIGIN_KEY,
    REDUCED_KEY,
    SCHEDULED_KEY,
    SCRIPT_RATE_KEY,
    TimedScores,
    assign_script_rates_to_scores,
    discard_undone_rates,
    record_loaded_rate,
    set_rate,
)
from swarmledger.torch.scheduler_counters import get_position, list_scheduler_parts
from swarmledger.torch.scheduler_watcher import SchedulerWatcher
from swarmledger.torch.step_track import StepTrack, is_step_scheduler

logger = logging.getLogger("swarmledger.torch")

# The attributes of PyTorch's schedulers with one item per group, which a script may extend for an added group.
_GROUP_LIST_NAMES = ("base_lrs", "lr_lambdas", "max_lrs", "base_momentums", "max_momentums")


class StudySchedule:
    """Spreads the schedulers of one optimizer over the study. Until `release`, the script's `step()` does nothing.

    The rates depend only on the last `advance` and `set_scores`, and not on earlier calls or on loaded checkpoints.
    A parameter group that is added later keeps its first rate up to the position at which it was added. If all
    schedulers follow a metric, so does a rate that the script sets.
    """

    def __init__(self, scheduler: LRScheduler, total_steps: float | None, metric_names: Sequence[str] = ()) -> None:
        self.optimizer: Any = getattr(scheduler, "optimizer", None)
        self.metric_tracks: list[MetricTrack] = []
        self._tracks: list[StepTrack] = []
        self._scores: TimedScores = []
        self._counted_score_count = 0
        self._last_metrics: dict[str, float] | None = None
        self._last_rates: list[float] = []
        self._needs_replay = False
        self._last_arguments: tuple[float | None, float] | None = None
        self._round_end = 0.0
        self._replaced_groups: list[dict[str, Any]] = []
        self._has_end: bool | None = None
        """Whether the positions are those of a study with `max_rounds`. None if they are not known."""
        self._is_holding = False
        self._group_count = 0
        self._overrides = ExitStack()
        self.watcher = SchedulerWatcher(self.optimizer, self._list_attached_schedulers, self._overrides)
        self.add_scheduler(scheduler, total_steps, metric_names)
        for optimizer in flatten_optimizers([self.optimizer]):
            # A wrapper, such as Accelerate's, may skip `Optimizer.__init__`, and then has no hooks.
            if "_optimizer_state_dict_pre_hooks" in vars(optimizer):
                for hook in (
                    optimizer.register_state_dict_pre_hook(self._prepare_checkpoint),
                    optimizer.register_load_state_dict_pre_hook(self._prepare_load),
                    optimizer.register_load_state_dict_post_hook(self._finish_load),
                ):
                    self._overrides.callback(hook.remove)

    def add_scheduler(self, scheduler: Any, total_steps: float | None, metric_names: Sequence[str] = ()) -> None:
        if is_metric_scheduler(scheduler) != bool(metric_names):
            raise SwarmLedgerError(
                "pass monitor, the name of a metric of evaluate_model, for a plateau scheduler and for no other; got "
                f"{type(scheduler).__name__} {'with' if metric_names else 'without'} monitor"
            )
        if metric_names:
            self.metric_tracks.append(MetricTrack(scheduler, metric_names))
        else:
            self._tracks.append(StepTrack(scheduler, total_steps))
        load_state_dict = type(scheduler).load_state_dict

        def load_and_replay(*arguments: object, **options: object) -> None:
            load_state_dict(*arguments, **options)
            for track in self._tracks:
                if track.scheduler is scheduler:
                    track.loaded_position = get_position(scheduler)
            self._replay_after_load()

        members = {"step": lambda *arguments, **options: None, "load_state_dict": load_and_replay}
        self._overrides.enter_context(override_members(scheduler, **members))
        self._has_end = None

    def _list_attached_schedulers(self) -> list[object]:
        parts = [part for track in self._list_all_tracks() for part in list_scheduler_parts(track.scheduler)]
        metric_schedulers = [track.scheduler for track in self.metric_tracks]
        return [*filter(is_step_scheduler, parts), *metric_schedulers]

    def record_hook_rates(self) -> None:
        """A rate that `on_merged_model` has set belongs to the committed round, and not to the open one."""
        if self._has_end is not None:
            self._record_added_groups(is_in_round=False)

    def release(self) -> None:
        self._overrides.close()

    def set_scores(self, scores: TimedScores) -> None:
        """Give the metric schedulers all scores so far, each with the `progress` or `step_count` of its commit."""
        if self.metric_tracks:
            self._needs_replay |= scores[: len(self._scores)] != self._scores
            self._scores = scores

    def advance(self, progress: float | None, step_count: float = 0, round_end: float = 0) -> None:
        """Move to `progress`, from 0 to 1. In a study without an end, move `step_count` steps into the warm-up.

        `round_end` is the `progress` at the end of the open round, or without an end, its `step_count`.
        """
        self._refuse_rates_without_position()
        self.watcher.watch_new_schedulers(round_end)
        self._round_end = round_end
        self._advance_past_checkpoint(has_end=progress is not None)
        self._update_rates(progress, step_count)
        for group in self._get_groups():
            group.pop(LOADED_RATE_KEY, None)
        for track in self._tracks:
            track.loaded_position = 0

    def _refuse_rates_without_position(self) -> None:
        """Without its position, an added group's loaded rate would decay twice, and a plateau reduction be lost."""
        if not self._tracks or any(track.loaded_position for track in self._tracks):
            return
        for index, group in enumerate(self._get_groups()):
            has_unknown_origin = group.get(LOADED_RATE_KEY) not in (None, group.get("initial_lr"))
            if has_unknown_origin and (self.metric_tracks or self._is_added_group(index)):
                raise SwarmLedgerError(
                    f"parameter group {index} has a loaded learning rate of {group[LOADED_RATE_KEY]:g} without its "
                    "position in the schedule; load the scheduler's state_dict from the same checkpoint, or set that "
                    "group's 'lr' and 'initial_lr' in the checkpoint to its rate at the start of the schedule"
                )

    def _is_added_group(self, index: int) -> bool:
        """A plateau scheduler gives `initial_lr` to an added group too, which then has no origin."""
        parts = [part for track in self._tracks for part in list_scheduler_parts(track.scheduler)]
        has_origin = bool(self._tracks) and ORIGIN_KEY in self._get_groups()[index]
        return has_origin or any(index >= len(part.base_lrs) for part in parts if hasattr(part, "base_lrs"))

    def _advance_past_checkpoint(self, has_end: bool) -> None:
        """A restart repeats the open round, but a checkpoint's rates can only be compared at its own position."""
        if any(LOADED_RATE_KEY in group for group in self._get_groups()) and any(
            0 < track.loaded_position <= track.compute_position(self._round_end, has_end) for track in self._tracks
        ):
            self._update_rates(self._round_end if has_end else None, self._round_end)

    def _update_rates(self, progress: float | None, step_count: float) -> None:
        has_end, self._last_arguments = progress is not None, (progress, step_count)
        targets = self._compute_positions(step_count if progress is None else progress, has_end)
        self._record_added_groups()
        self.watcher.is_updating = True
        with warnings.catch_warnings():
            # A site that joins late catches up before its first optimizer step.
            warnings.filterwarnings("ignore", r"Detected call of `lr_scheduler\.step")
            new_times = [study_time for study_time, _ in self._scores[self._counted_score_count :]]
            next_targets = self._compute_positions(new_times[0], has_end) if new_times else targets
            is_ahead = any(
                min(positions) < track.position
                for track, *positions in zip(self._tracks, targets, next_targets, strict=True)
            )
            if is_ahead or has_end != self._has_end or self._needs_replay:
                discard_undone_rates(self._get_groups(), self._scores)
                self._restart_schedulers()
                self._has_end, self._needs_replay = has_end, False
            self._count_new_scores(has_end)
            assign_script_rates_to_scores(self._get_groups(), self._scores)
            self._step_schedulers(targets, has_end)
        self.watcher.is_updating = False
        if all(self._is_holding and track.position < track.loaded_position for track in self._tracks):
            self._keep_loaded_reductions()
        for group in self._get_groups():
            group[SCHEDULED_KEY] = True
        for track in self._list_all_tracks():
            track.counters.record_initial_values()
        self.watcher.scheduled_rates = get_rates(self.optimizer)
        self._last_rates = [] if self._tracks else get_rates(self.optimizer)

    def _keep_loaded_reductions(self) -> None:
        """Call at the checkpoint's position.

        The replay may lack the scores for which a plateau scheduler has reduced a rate, and an added group's origin.
        """
        for index, group in enumerate(self._get_groups()):
            if (rate := group.pop(LOADED_RATE_KEY, None)) is None or math.isclose(rate, group["lr"]):
                continue
            if self._is_added_group(index) or (self.metric_tracks and rate < float(group["lr"])):
                logger.warning(
                    "group %d continues from its checkpoint's learning rate of %g, although the ledger gives "
                    "%g; the sites' rates are equal only if their checkpoints' rates are",
                    index,
                    rate,
                    group["lr"],
                )
                group.setdefault(REDUCED_KEY, ORIGIN_KEY not in group)
                group[ORIGIN_KEY] = (self._get_total_position(), rate, index)
                self._restore_added_rates()

    def _compute_positions(self, study_time: float, has_end: bool) -> list[int]:
        return [track.compute_position(study_time, has_end) for track in self._tracks]

    def _count_new_scores(self, has_end: bool) -> None:
        for study_time, metrics in self._scores[self._counted_score_count :]:
            self._step_schedulers(self._compute_positions(study_time, has_end), has_end)
            for track in self.metric_tracks:
                track.step_scheduler(metrics)
            self._restore_added_rates()
            self._publish_rates()
        self._counted_score_count = len(self._scores)
        self._last_metrics = dict(self._scores[-1][1]) if self._scores else None

    def _step_schedulers(self, targets: list[int], has_end: bool) -> None:
        # The order matters if one scheduler sets the rate and another multiplies it.
        steps = heapq.merge(*(self._list_steps(index, target, has_end) for index, target in enumerate(targets)))
        for _, simultaneous_steps in itertools.groupby(steps, key=lambda step: step[0]):
            if self._is_holding:
                break
            rates = get_rates(self.optimizer)
            with self._hide_later_groups(self._get_total_position()):
                for _, index in simultaneous_steps:
                    self._tracks[index].step_scheduler()
            self._restore_added_rates()
            if not has_end and any(new < old for new, old in zip(get_rates(self.optimizer), rates, strict=True)):
                self._hold_rates(rates)
            if all(track.position == track.loaded_position for track in self._tracks):
                self._keep_loaded_reductions()

    def _list_steps(self, index: int, target: int, has_end: bool) -> Iterator[tuple[float, int]]:
        """Return the time in the study of each step that a track lacks, with `index`."""
        track = self._tracks[index]
        scale = track.get_scale(has_end)
        return ((position / scale, index) for position in range(track.position + 1, target + 1))

    def _get_groups(self) -> list[dict[str, Any]]:
        groups: list[dict[str, Any]] = self.optimizer.param_groups
        return groups

    def _restart_schedulers(self) -> None:
        """Most schedulers compute a rate from the previous one, which a loaded optimizer state has already decayed."""
        for metric_track in self.metric_tracks:
            metric_track.restart_scheduler()
        for group in self._get_groups():
            set_rate(group, group.get("initial_lr", group["lr"]))
        with self._hide_later_groups(0):
            for track in self._tracks:
                track.restart_scheduler()
        self._restore_added_rates()
        self._publish_rates()
        self._is_holding, self._counted_score_count = False, 0

    def _get_total_position(self) -> int:
        return sum(track.position for track in self._list_all_tracks())

    def _list_all_tracks(self) -> list[StepTrack | MetricTrack]:
        return [*self._tracks, *self.metric_tracks]

    def _prepare_checkpoint(self, optimizer: object) -> None:
        """The script may have added a group since the last `advance`."""
        if self._has_end is not None:
            self._record_added_groups()

    def _prepare_load(self, optimizer: object, state_dict: object) -> None:
        self._prepare_checkpoint(optimizer)
        self._replaced_groups = list(self._get_groups())

    def _finish_load(self, optimizer: object) -> None:
        """The checkpoint may be from before the study, and lack the rates from which a replay starts."""
        for group, replaced_group in zip(self._get_groups(), self._replaced_groups, strict=False):
            record_loaded_rate(group)
            keys = {"initial_lr"} if ORIGIN_KEY in group else {"initial_lr", ORIGIN_KEY, SCRIPT_RATE_KEY, REDUCED_KEY}
            for key in replaced_group.keys() & keys:
                group.setdefault(key, replaced_group[key])
        self._last_rates = []
        self._replay_after_load()

    def _replay_after_load(self) -> None:
        """Correct the rates for the next step. The next `advance` repeats this in the framework's scope."""
        if self._last_arguments is not None:
            self._needs_replay, (progress, step_count) = True, self._last_arguments
            self._advance_past_checkpoint(has_end=progress is not None)
            self._update_rates(progress, step_count)
            self._needs_replay = True

    def _record_added_groups(self, is_in_round: bool = True) -> None:
        """A scheduler's constructor sets `initial_lr`, which tells its own groups before the first `advance`."""
        groups, has_started = self._get_groups(), self._has_end is not None
        position = self._get_total_position() if has_started else 0
        for index, group in enumerate(groups):
            # The options of an added group may have been copied into another one.
            if ORIGIN_KEY in group and group[ORIGIN_KEY][2] != index:
                del group[ORIGIN_KEY]
                group.pop(SCRIPT_RATE_KEY, None)
            if "initial_lr" not in group or (has_started and index >= self._group_count):
                group.setdefault(ORIGIN_KEY, (position, float(group["lr"]), index))
            if has_started and index < len(self._last_rates) and float(group["lr"]) != self._last_rates[index]:
                self._last_rates[index] = float(group["lr"])
                former_origin = group[SCRIPT_RATE_KEY][2] if SCRIPT_RATE_KEY in group else group.get(ORIGIN_KEY)
                group[SCRIPT_RATE_KEY] = (self._counted_score_count, self._last_metrics, former_origin)
                group[AWAITS_SCORE_KEY] = is_in_round
                group[ORIGIN_KEY] = (position, self._last_rates[index], index)
        self._group_count = len(groups)

    @contextmanager
    def _hide_later_groups(self, position: int) -> Iterator[None]:
        """A phase of the schedule that has ended before a group was added may lack the settings for it."""
        groups, removed_items = self._get_groups(), []
        indexes = [
            index
            for index, group in enumerate(groups)
            if group.get(ORIGIN_KEY, (0,))[0] > position and not group.get(REDUCED_KEY)
        ]
        try:
            if indexes:
                parts = [part for track in self._tracks for part in list_scheduler_parts(track.scheduler)]
                for items in [groups, *(vars(part).get(name) for part in parts for name in _GROUP_LIST_NAMES)]:
                    if isinstance(items, list):
                        removed_items.append((items, items[indexes[0] :]))
                        del items[indexes[0] :]
            yield
        finally:
            for items, tail in removed_items:
                items.extend(tail)
        if indexes:
            self._publish_rates()

    def _restore_added_rates(self) -> None:
        """Undo the replayed steps that precede the addition of a group."""
        for group in self._get_groups():
            if ORIGIN_KEY in group and self._get_total_position() <= group[ORIGIN_KEY][0]:
                set_rate(group, group[ORIGIN_KEY][1])
                self._publish_rates()

    def _publish_rates(self) -> None:
        """Update what `get_last_lr` returns."""
        for track in self._list_all_tracks():
            track.scheduler._last_lr = get_rates(self.optimizer)

    def _hold_rates(self, rates: list[float]) -> None:
        self._is_holding = True
        for group, rate in zip(self._get_groups(), rates, strict=True):
            set_rate(group, rate)
        self._publish_rates()
        logger.warning("the study has no max_rounds, so the learning rate stays at %g and does not decay", rates[0])
