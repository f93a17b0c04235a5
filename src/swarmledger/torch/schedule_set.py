"""The schedules of all of a script's optimizers."""

from collections.abc import Collection, Sequence

from torch.optim.lr_scheduler import LRScheduler

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.metric_schedule import MetricTrack, RoundScore
from swarmledger.torch.schedule import StudySchedule

# The steps of a warm-up that a round counts for, in a study without `max_rounds` and without a limit of steps.
_NOMINAL_STEPS_PER_ROUND = 100


class ScheduleSet:
    def __init__(self) -> None:
        self.is_checked = False
        self._schedules: list[StudySchedule] = []
        self._max_rounds: int | None = None
        self._uncounted_round_count = 0
        self._steps_per_round = _NOMINAL_STEPS_PER_ROUND

    def attach_scheduler(self, scheduler: LRScheduler, total_steps: float | None, metric_names: Sequence[str]) -> None:
        optimizer = getattr(scheduler, "optimizer", None)
        if schedule := next((item for item in self._schedules if item.optimizer is optimizer), None):
            schedule.add_scheduler(scheduler, total_steps, metric_names)
        else:
            self._schedules.append(StudySchedule(scheduler, total_steps, metric_names))

    def release(self) -> None:
        while self._schedules:
            self._schedules.pop().release()

    def refuse_unattached_schedulers(self) -> None:
        """Search the process, unless that has happened since `is_checked` was cleared."""
        if self._schedules and not self.is_checked:
            for schedule in self._schedules:
                schedule.watcher.refuse_unattached_schedulers()
            self.is_checked = True

    def list_metric_tracks(self) -> list[MetricTrack]:
        return [track for schedule in self._schedules for track in schedule.metric_tracks]

    def set_limits(self, max_rounds: int | None, steps_per_round: int | None, uncounted_round_count: int) -> None:
        """`max_rounds` is the last round's number. The uncounted rounds have merged nothing, and move no schedule."""
        self._max_rounds = max_rounds and max_rounds - uncounted_round_count
        self._steps_per_round = steps_per_round or _NOMINAL_STEPS_PER_ROUND
        self._uncounted_round_count = uncounted_round_count

    def set_scores(self, scores: list[RoundScore], metric_names: Collection[str]) -> None:
        """`metric_names` are those that `evaluate_model` has returned."""
        for track in self.list_metric_tracks():
            if not any(name in metric_names for name in track.metric_names):
                raise create_metric_error(track.scheduler, track.metric_names)
        timed_scores = [(self._compute_score_time(score), score.metrics) for score in scores]
        for schedule in self._schedules:
            schedule.set_scores(timed_scores)

    def compute_progress(self, round_number: int, round_fraction: float) -> float | None:
        return self._max_rounds and min(1.0, self._compute_study_time(round_number - 1 + round_fraction))

    def advance_schedules(self, round_number: int, round_fraction: float) -> None:
        progress = self.compute_progress(round_number, round_fraction)
        step_count = (round_number - 1 - self._uncounted_round_count + round_fraction) * self._steps_per_round
        round_end = self.compute_progress(round_number, 1) or self._compute_study_time(round_number)
        for schedule in self._schedules:
            schedule.advance(progress, step_count, round_end)

    def record_hook_rates(self) -> None:
        for schedule in self._schedules:
            schedule.record_hook_rates()

    def _compute_score_time(self, score: RoundScore) -> float:
        """Only the uncounted rounds before a score shift its time. Format 5 has none."""
        return self._compute_study_time(score.round + min(score.later_empty_round_count, self._uncounted_round_count))

    def _compute_study_time(self, round_number: float) -> float:
        round_count = max(0, round_number - self._uncounted_round_count)
        return round_count / self._max_rounds if self._max_rounds else round_count * self._steps_per_round


def create_metric_error(scheduler: object, metric_names: Sequence[str]) -> SwarmLedgerError:
    return SwarmLedgerError(
        f"{type(scheduler).__name__} would give each site another learning rate if it followed the site's own "
        f"validation, so it follows the sites' mean in the ledger; pass an evaluate_model that returns "
        f"{metric_names[0]!r}, or use a scheduler that counts steps"
    )
