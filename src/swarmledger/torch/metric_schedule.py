"""Schedulers that follow a metric, such as `ReduceLROnPlateau`, and the scores that all sites give them.

The scores are the `base_model_metrics` of merged updates. Unlike evaluations, they never change after their commit.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from swarmledger.torch.dtensors import get_class_names
from swarmledger.torch.scheduler_counters import SchedulerCounters

_METRIC_SCHEDULERS = {"ReduceLROnPlateau", "GreedyLR"}


class RoundScore(NamedTuple):
    """The weighted means over the updates that `round` has merged. They describe the model of the round before."""

    round: int
    metrics: dict[str, float]


def is_metric_scheduler(scheduler: object) -> bool:
    return bool(get_class_names(scheduler) & _METRIC_SCHEDULERS)


class ScoreHistory:
    """Holds the scores of the entries up to `last_round`."""

    def __init__(self) -> None:
        self._records: list[tuple[RoundScore, int]] = []
        """Each round's score, and the round from whose model it continues."""

    @property
    def last_round(self) -> int:
        return len(self._records)

    def add_entry(self, entry: Mapping[str, Any]) -> None:
        """`entry` is the description of the round after `last_round`."""
        targets = [change["round"] for change in entry["changes"] if change["type"] == "revert"]
        score = RoundScore(entry["round"], _compute_means(entry["updates"]))
        self._records.append((score, targets[-1] if targets else self.last_round))

    def list_scores(self) -> list[RoundScore]:
        """Return the scores of the rounds from which the model of `last_round` descends, the oldest first."""
        scores, round_number = [], self.last_round
        while round_number > 0:
            score, round_number = self._records[round_number - 1]
            scores.append(score)
        return [score for score in reversed(scores) if score.metrics]


class MetricTrack:
    """One metric scheduler, and the number of scores that it has counted. `metric_names` are spellings of one name."""

    def __init__(self, scheduler: Any, metric_names: Sequence[str]) -> None:
        self.scheduler = scheduler
        self.metric_names = metric_names
        self.position = 0
        self._scheduler_class = type(scheduler)
        self.counters = SchedulerCounters(scheduler)
        record_initial_rates(scheduler)

    def step_scheduler(self, metrics: Mapping[str, float]) -> None:
        if names := [name for name in self.metric_names if name in metrics]:
            self._scheduler_class.step(self.scheduler, metrics[names[0]])
            self.position += 1

    def restart_scheduler(self) -> None:
        self.scheduler._reset()
        self.counters.restore_initial_values()
        self.position = self.scheduler.last_epoch = 0


def record_initial_rates(scheduler: Any) -> None:
    """The constructor of a step scheduler does this. As a key of the group, the rate is in each checkpoint."""
    for group in scheduler.optimizer.param_groups:
        group.setdefault("initial_lr", float(group["lr"]))


def _compute_means(updates: Sequence[Mapping[str, Any]]) -> dict[str, float]:
    reports: dict[str, list[tuple[int, float]]] = {}
    for update in updates:
        weight = update.get("evaluation_sample_count") or update.get("reported_sample_count") or update["sample_count"]
        for name, value in update["base_model_metrics"].items():
            reports.setdefault(name, []).append((weight, value))
    totals = {name: sum(weight for weight, _ in pairs) for name, pairs in reports.items()}
    return {
        name: math.fsum(weight / totals[name] * value for weight, value in pairs) for name, pairs in reports.items()
    }
