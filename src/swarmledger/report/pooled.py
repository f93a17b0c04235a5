"""The pooled statistics and ROC curves of a report, without the counts below `min_count`.

A total or a margin must not reveal a hidden count. So along each axis, the index before each run of small counts is
hidden too, and a hidden block always has a second row and column. The position selects them and not the value, which
the choice would reveal. Arrays that may describe the same categories hide the same cells.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmledger.client.score_histograms import NEGATIVES_NAME, POSITIVES_NAME
from swarmledger.ledger.commands.statistic_records import Statistic
from swarmledger.ledger.commands.statistics import describe_missing_total, describe_statistic
from swarmledger.report.records import PooledStatistic, RocCurve
from swarmledger.report.roc import estimate_auc, list_curve_points


def collect_statistics(
    statistics: Iterable[Statistic], min_count: int, notes: list[str]
) -> tuple[list[PooledStatistic], list[RocCurve]]:
    """Append the cause of each omission to `notes`."""
    tables, curves, omitted_totals = [], [], set()
    for statistic in statistics:
        if not statistic.total:
            notes.append(f"Omitted: {describe_missing_total(statistic, statistic.name)}.")
            continue
        table = PooledStatistic(statistic.name, **describe_statistic(statistic))
        positives, negatives = (np.array(table.sums.get(name, 0)) for name in (POSITIVES_NAME, NEGATIVES_NAME))
        if positives.ndim == 1 and positives.shape == negatives.shape and _is_count(np.stack([positives, negatives])):
            del table.sums[POSITIVES_NAME], table.sums[NEGATIVES_NAME]
            counts = int(sum(positives.tolist())), int(sum(negatives.tolist()))
            if min(counts) < (required_count := max(1, min_count)):
                omitted_totals.add(sum(counts))
                notes.append(
                    f"Omitted: the ROC curve {table.name!r} needs {required_count} or more samples of each class."
                )
            else:
                points = list_curve_points(positives, negatives, min_count)
                estimate = estimate_auc(positives, negatives)
                curves.append((RocCurve(table.name, table.members, *counts, *estimate, points), counts))
        if table.sums:
            tables.append(table)
    hidden_values = hide_small_counts(tables, min_count)
    # With one curve for each of several classes, the other classes' counts would reveal that of a rare one.
    for curve, counts in curves:
        if min_count > 1 and (sum(counts) in omitted_totals or not hidden_values.isdisjoint(counts)):
            notes.append(f"Omitted: the counts of the ROC curve {curve.name!r}, which could reveal a hidden one.")
            _hide_class_counts(curve)
    return tables, [curve for curve, _ in curves]


def _hide_class_counts(curve: RocCurve) -> None:
    """Every exact value of the curve is a function of the counts, so all are rounded, and the bounds outward."""
    curve.positive_count = curve.negative_count = None
    curve.auc, curve.max_binning_error = round(curve.auc, 3), math.ceil(curve.max_binning_error * 1000 + 0.5) / 1000
    curve.lower_bound = math.floor(curve.lower_bound * 100) / 100
    curve.upper_bound = math.ceil(curve.upper_bound * 100) / 100
    curve.points = [(round(x, 2), round(y, 2)) for x, y in curve.points]


def hide_small_counts(tables: Sequence[PooledStatistic], min_count: int) -> set[float]:
    """Replace them and their complements with None, and return the replaced values.

    Two arrays of one shape share their hidden cells if they have the same statistic or the same name.
    """
    hidden_values: set[float] = set()
    groups: list[tuple[set[tuple[str, str, tuple[int, ...]]], list[tuple[PooledStatistic, str]]]] = []
    for table in tables:
        for name, values in table.sums.items():
            keys = {("statistic", table.name, np.shape(values)), ("array", name, np.shape(values))}
            arrays = [(table, name)]
            for group in [group for group in groups if group[0] & keys]:
                keys, arrays = keys | group[0], arrays + group[1]
            groups = [*(group for group in groups if not group[0] & keys), (keys, arrays)]
    for _, arrays in groups:
        values = [np.array(table.sums[name]) for table, name in arrays]
        is_hidden = _add_complements(np.any([(item < min_count) & _is_count(item) for item in values], axis=0))
        for (table, name), item in zip(arrays, values, strict=True):
            hidden_values.update(item[is_hidden].tolist())
            table.sums[name] = np.where(is_hidden, np.array(None), item.astype(object)).tolist()
    return hidden_values


def _is_count(values: NDArray[Any]) -> bool:
    """Counts may be floats, as those of `torch.histc` are."""
    return bool(np.all((values >= 0) & (values % 1 == 0)))


def _add_complements(is_small: Any) -> NDArray[np.bool_]:
    is_hidden = np.full(is_small.shape, is_small.any())
    for axis in range(is_small.ndim):
        is_selected = is_small.any(tuple(other for other in range(is_small.ndim) if other != axis), keepdims=True)
        flags = is_selected.ravel().copy()
        flags[:-1] |= is_selected.ravel()[1:]
        # A run at the start has no index before it, so it takes the one after it.
        flags[is_selected.argmin()] |= is_selected.flat[0]
        is_hidden &= flags.reshape(is_selected.shape)
    return is_hidden
