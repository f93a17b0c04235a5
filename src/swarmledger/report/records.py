"""The content of a report. `report --json` prints these records, and the HTML and the CSV show no other value."""

from typing import Any, Literal

import msgspec

SWARM_MODEL_NAME = "swarm"

Scope = Literal["member", "weighted_mean", "mean", "site_count", "evaluator", "pooled"]


class ScoreKey(msgspec.Struct, frozen=True):
    model: str
    source: Literal["round", "published", "histogram"]
    metric: str
    scope: Scope
    site: str | None = None


class ScoreCell(ScoreKey, frozen=True, kw_only=True):
    value: float
    sample_count: int | None = None


class FoldCell(ScoreKey, frozen=True, kw_only=True):
    """`values` has one element for each fold. If one is missing, there is no mean."""

    values: list[float | None]
    mean: float | None
    standard_deviation: float | None


class Fold(msgspec.Struct):
    """`round` is None if this site cannot read the fold's model."""

    study: str
    round: int | None


class Folds(msgspec.Struct):
    key: str
    studies: list[Fold]
    scores: list[FoldCell]


class LearningCurve(msgspec.Struct):
    source: Literal["merged_model", "local_models"]
    metric: str
    points: list[tuple[int, float]]
    estimate_counts: list[tuple[int, int]] = []
    """Each round whose point includes estimates, with their number."""


class Participation(msgspec.Struct):
    """The counts cover the rounds that merged updates while the site was a member."""

    site: str
    round_count: int = 0
    merged_count: int = 0
    reverted_count: int = 0
    """The merged updates that the reported model does not contain."""
    first_round: int | None = None
    last_round: int | None = None
    sample_count: int | None = None
    exclusions: dict[str, int] = {}


class PooledStatistic(msgspec.Struct):
    """A hidden value in `sums` is None."""

    name: str
    members: list[str]
    sums: dict[str, Any]
    rounded_arrays: list[str] = []
    """The names in `sums` whose counts are rounded to multiples of the report's `min_count`."""


class RocCurve(msgspec.Struct):
    name: str
    members: list[str]
    positive_count: int | None
    negative_count: int | None
    """If the counts are hidden, the other values are rounded."""
    auc: float
    lower_bound: float
    upper_bound: float
    max_binning_error: float
    points: list[tuple[float, float]]


class Report(msgspec.Struct):
    study: str
    study_id: str
    round: int
    model_hash: str
    min_count: int
    notes: list[str]
    scores: list[ScoreCell]
    folds: Folds | None
    roc_curves: list[RocCurve]
    learning_curves: list[LearningCurve]
    participation: list[Participation]
    statistics: list[PooledStatistic]
    privacy: dict[str, Any] | None
    """The budget's `epsilon` and `delta`, and the `sites` with all their spending so far, as in an audit bundle."""
