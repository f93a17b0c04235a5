"""Schedulers that follow a metric, such as `ReduceLROnPlateau`, and the scores that all sites give them.

The scores are the `base_model_metrics` of merged updates. Unlike evaluations, they never change after their commit.
"""

import bisect
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from swarmledger.torch.dtensors import get_class_names
from swarmledger.torch.scheduler_counters import SchedulerCounters

_METRIC_SCHEDULERS = {"ReduceLROnPlateau", "GreedyLR"}
# An older score leaves the mean, which it could dominate so that the others' progress stays below a relative threshold.
_MAX_ABSENT_ROUND_COUNT = 2

_Reports = dict[str, tuple[int, float]]
"""The weight and the value of one metric, by the name of each site."""


@dataclass(frozen=True)
class RoundScore:
    """The metrics after the updates that `round` has merged. They describe the model of the round before."""

    round: int
    metrics: dict[str, float]
    later_empty_round_count: int = field(default=0, compare=False)
    """The committed rounds after `round` that have no update."""


def is_metric_scheduler(scheduler: object) -> bool:
    return bool(get_class_names(scheduler) & _METRIC_SCHEDULERS)


class _PooledMetric:
    """The weighted mean of each member's latest score. It changes only if a site's own score does.

    A scheduler compares each value with its best one, so the presence and the weights of sites must not move it.
    """

    def __init__(self) -> None:
        self._reports: _Reports = {}
        """Those in the mean."""
        self._latest_reports: _Reports = {}
        self._absent_round_counts: dict[str, int] = {}
        self._scale, self._offset = 1.0, 0.0

    def add_reports(self, reports: _Reports, members: Collection[str]) -> float | None:
        """Return the round's value, or None if only sites without an earlier score have reported."""
        known_reports = {name: self._latest_reports[name] for name in reports if name in self._latest_reports}
        has_value = bool(known_reports) or not self._reports
        if self._reports:
            self._replace_reports(self._reports | known_reports)
            self._reports |= {name: (weight, reports[name][1]) for name, (weight, _) in known_reports.items()}
        else:
            self._reports = dict(reports)
        result = self._compute_value()
        latest = {name: report for name, report in self._latest_reports.items() if name in members} | reports
        counts = {name: 0 if name in reports else self._absent_round_counts[name] + 1 for name in latest}
        self._latest_reports, self._absent_round_counts = latest, counts
        self._replace_reports({name: latest[name] for name in latest if counts[name] <= _MAX_ABSENT_ROUND_COUNT})
        return result if has_value else None

    def _compute_value(self) -> float:
        return self._scale * _compute_mean(self._reports) + self._offset

    def _replace_reports(self, reports: _Reports) -> None:
        """Change the sites or the weights of the mean, and keep the value."""
        if reports != self._reports:
            value, mean, self._reports = self._compute_value(), _compute_mean(reports), reports
            # A factor keeps the sign, on which a scheduler's relative threshold depends.
            self._scale, self._offset = (value / mean, 0.0) if value * mean > 0 else (1.0, value - mean)


class ScoreHistory:
    """`fetch_entry` returns the description of a committed round."""

    def __init__(self, fetch_entry: Callable[[int], Mapping[str, Any]]) -> None:
        self._fetch_entry = fetch_entry
        self._parent_rounds: dict[int, int] = {}
        """For each round that was read, the round from whose model it continues."""
        self._scores: list[RoundScore] = []
        self._empty_rounds: list[int] = []
        self._metrics: defaultdict[str, _PooledMetric] = defaultdict(_PooledMetric)

    def fetch_scores(self, model_round: int) -> list[RoundScore]:
        """Return the scores of the rounds from which the model of `model_round` descends, the oldest first."""
        for round_number in range(len(self._parent_rounds) + 1, model_round + 1):
            entry = self._fetch_entry(round_number)
            targets = [change["round"] for change in entry["changes"] if change["type"] == "revert"]
            if targets:
                self._replay_rounds(targets[-1])
            self._add_entry(entry)
            self._parent_rounds[round_number] = targets[-1] if targets else round_number - 1
            if not entry["updates"]:
                self._empty_rounds.append(round_number)
        rounds = self._empty_rounds
        return [
            replace(score, later_empty_round_count=len(rounds) - bisect.bisect(rounds, score.round))
            for score in self._scores
        ]

    def _replay_rounds(self, last_round: int) -> None:
        """Fetch the entries again, because each site's score of each round would take too much memory."""
        rounds = []
        while last_round > 0:
            rounds.append(last_round)
            last_round = self._parent_rounds[last_round]
        self._scores.clear()
        self._metrics.clear()
        for round_number in reversed(rounds):
            self._add_entry(self._fetch_entry(round_number))

    def _add_entry(self, entry: Mapping[str, Any]) -> None:
        reports: defaultdict[str, _Reports] = defaultdict(dict)
        for update in entry["updates"]:
            weight = update.get("evaluation_sample_count") or update.get("reported_sample_count")
            for name, value in update["base_model_metrics"].items():
                reports[name][update["member"]] = (weight or update["sample_count"], value)
        members = set(entry["members"])
        values = {name: self._metrics[name].add_reports(items, members) for name, items in reports.items()}
        if metrics := {name: value for name, value in values.items() if value is not None}:
            self._scores.append(RoundScore(entry["round"], metrics))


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


def _compute_mean(reports: _Reports) -> float:
    total_weight = sum(weight for weight, _ in reports.values())
    return math.fsum(weight / total_weight * value for weight, value in reports.values())
