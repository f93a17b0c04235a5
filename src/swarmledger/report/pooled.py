"""The pooled statistics and ROC curves of a report, without the counts below `min_count`.

A total or a margin must not reveal a hidden count. So along each axis, the index before each run of small counts is
hidden too, and a hidden block always has a second row and column. The position selects them and not the value, which
the choice would reveal. Arrays that may describe the same categories hide the same cells.

The difference of two counts may be a count too, such as that of a cohort and its subset. If it is small, one is hidden.
Two cells at different positions are often close by chance, as in any histogram, so their array is rounded instead.
The cells of a partition, an array whose total is a scalar count, are disjoint, so their differences count nothing.
"""

import bisect
import collections
import itertools
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger.ledger.commands.statistic_records import Statistic
from swarmledger.ledger.commands.statistics import describe_missing_total, describe_statistic
from swarmledger.ledger.statistics import list_histogram_names
from swarmledger.report.records import PooledStatistic, RocCurve
from swarmledger.report.roc import estimate_auc, list_curve_points

_ArrayKey = tuple[str, str]
"""The names of a statistic and of its array."""


class _Count(NamedTuple):
    value: int
    shape: tuple[int, ...]
    flat_index: int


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
        names = next(iter(list_histogram_names(table.sums)), ("", ""))
        negatives, positives = (np.array(table.sums.get(name, 0)) for name in names)
        if positives.ndim == 1 and positives.shape == negatives.shape and _is_count(np.stack([positives, negatives])):
            del table.sums[names[0]], table.sums[names[1]]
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
    totals = [_sum_counts(item) for table in tables for item in map(np.array, table.sums.values()) if _is_count(item)]
    hidden_values = hide_small_counts(tables, min_count)
    notes += (
        f"Rounded to multiples of {min_count}: the array {name!r} of {table.name!r}, because the difference between "
        "one of its counts and another could be a small count."
        for table in tables
        for name in table.rounded_arrays
    )
    totals += (count for table, name in _list_exact_counts(tables) for count in _get_shown_cells(table, name).values())
    shown_counts: list[tuple[int, int]] = []
    # With one curve for each of several classes, the other classes' counts would reveal that of a rare one.
    for curve, counts in curves:
        differences = [count - total for count in (*counts, sum(counts)) for total in totals]
        differences += (counts[index] - other[index] for other in shown_counts for index in (0, 1))
        has_small_difference = any(0 < abs(difference) < min_count for difference in differences)
        reveals_hidden_count = sum(counts) in omitted_totals or not hidden_values.isdisjoint(counts)
        if min_count > 1 and (reveals_hidden_count or has_small_difference):
            notes.append(f"Omitted: the counts of the ROC curve {curve.name!r}, which could reveal a hidden one.")
            _hide_class_counts(curve)
        else:
            shown_counts.append(counts)
    return tables, [curve for curve, _ in curves]


def _hide_class_counts(curve: RocCurve) -> None:
    """Every exact value of the curve is a function of the counts, so all are rounded, and the bounds outward."""
    curve.positive_count = curve.negative_count = None
    curve.auc, curve.max_binning_error = round(curve.auc, 3), math.ceil(curve.max_binning_error * 1000 + 0.5) / 1000
    curve.lower_bound = math.floor(curve.lower_bound * 100) / 100
    curve.upper_bound = math.ceil(curve.upper_bound * 100) / 100
    curve.points = [(round(x, 2), round(y, 2)) for x, y in curve.points]


def hide_small_counts(tables: Sequence[PooledStatistic], min_count: int) -> set[float]:
    """Replace them and their complements with None, round close counts, and return the values that must stay unknown.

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
    all_values = {(table.name, name): np.array(item) for table in tables for name, item in table.sums.items()}
    counts = {key: item for key, item in all_values.items() if _is_count(item)}
    close_cells, close_totals = _find_close_cells(counts, min_count), _find_close_totals(counts, min_count)
    for _, arrays in groups:
        array_keys = [(table.name, name) for table, name in arrays]
        values = [all_values[key] for key in array_keys]
        is_small = np.zeros(values[0].shape, bool)
        for key in counts.keys() & array_keys:
            is_small |= (counts[key] < min_count) | close_cells[key]
        if not is_small.any() and not close_totals.isdisjoint(array_keys):
            is_small.flat[-1] = True
        is_hidden = _add_complements(is_small)
        for (table, name), item in zip(arrays, values, strict=True):
            hidden_values.update(item[is_hidden].tolist())
            table.sums[name] = np.where(is_hidden, np.array(None), item.astype(object)).tolist()
    scalars = {_sum_counts(item) for item in counts.values() if item.size == 1}
    partitions = {key for key, item in counts.items() if _sum_counts(item) in scalars}
    return hidden_values | _round_close_counts(tables, partitions, min_count)


def _round_close_counts(tables: Sequence[PooledStatistic], partitions: set[_ArrayKey], min_count: int) -> set[float]:
    """Round each array with a small difference from an exact array with no more cells, or within a non-partition.

    Return those cells' values. The whole array is rounded, because its total and its other cells would give them.
    """
    close_values: set[float] = set()
    exact_counts: list[_Count] = []
    for table, name in sorted(_list_exact_counts(tables), key=lambda pair: np.size(pair[0].sums[pair[1]])):
        values, cells = np.array(table.sums[name], object), _get_shown_cells(table, name)
        counts = [_Count(value, values.shape, index) for index, value in cells.items()]
        all_counts = sorted(exact_counts + counts)
        compared_counts = exact_counts if (table.name, name) in partitions else all_counts
        if close_counts := [count for count in counts if _has_close_count(count, compared_counts, min_count)]:
            close_values.update(count.value for count in close_counts)
            for index, value in cells.items():
                values.flat[index] = (value + min_count // 2) // min_count * min_count
            table.sums[name] = values.tolist()
            table.rounded_arrays.append(name)
        else:
            exact_counts = all_counts
    return close_values


def _has_close_count(count: _Count, sorted_counts: Sequence[_Count], min_count: int) -> bool:
    """Equal positions of one shape are left out, because `_find_close_cells` has hidden those of a subset."""
    limits = count.value - min_count + 1, count.value, count.value + 1, count.value + min_count
    start, first_equal, after_equal, end = (bisect.bisect_left(sorted_counts, (limit,)) for limit in limits)
    indices = itertools.chain(range(start, first_equal), range(after_equal, end))
    return any(count[1:] != sorted_counts[index][1:] for index in indices)


def _list_exact_counts(tables: Sequence[PooledStatistic]) -> list[tuple[PooledStatistic, str]]:
    """Return the arrays whose shown cells are unrounded counts."""
    return [
        (table, name)
        for table in tables
        for name, values in table.sums.items()
        if name not in table.rounded_arrays and _is_count(np.nan_to_num(np.array(values, float)))
    ]


def _get_shown_cells(table: PooledStatistic, name: str) -> dict[int, int]:
    values = np.array(table.sums[name], object).flat
    return {index: int(value) for index, value in enumerate(values) if value is not None}


def _find_close_cells(counts: Mapping[_ArrayKey, NDArray[Any]], min_count: int) -> dict[_ArrayKey, Any]:
    """Flag the cells that differ slightly from an earlier array, if one of both may count a subset of the other."""
    flags, earlier_arrays = {}, collections.defaultdict[tuple[int, ...], list[NDArray[Any]]](list)
    for key, item in counts.items():
        differences = np.reshape(earlier_arrays[item.shape], (-1, item.size)) - item.ravel()
        distances = np.abs(differences[(differences >= 0).all(axis=1) | (differences <= 0).all(axis=1)])
        flags[key] = ((distances > 0) & (distances < min_count)).any(axis=0).reshape(item.shape)
        earlier_arrays[item.shape].append(item)
    return flags


def _find_close_totals(counts: Mapping[_ArrayKey, NDArray[Any]], min_count: int) -> set[_ArrayKey]:
    """Of two arrays whose totals differ slightly, return the one with fewer cells, or else the later one."""
    keys, totals = set(), set[int]()
    for key, item in sorted(counts.items(), key=lambda pair: -pair[1].size):
        total = _sum_counts(item)
        if any(0 < abs(total - other) < min_count for other in totals):
            keys.add(key)
        totals.add(total)
    return keys


def _sum_counts(counts: NDArray[Any]) -> int:
    return sum(map(int, counts.ravel().tolist()))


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
