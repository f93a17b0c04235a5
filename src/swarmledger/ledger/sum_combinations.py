"""A lower bound for the contributors of a masked sum minus any combination of several earlier ones.

The exact minimum is the sparsest vector of a subspace, and needs terms that no header of the round describes. So the
sites are partitioned by the earlier sums that they repeat, and each part may cancel with its own coefficients.
"""

import bisect
import collections
import itertools
import math
from collections.abc import Collection, Mapping, Sequence

from swarmledger.ledger.masked_sums import ALL_GROUPS, EarlierSum
from swarmledger.ledger.signing import Key

CANCELLING_WEIGHT_RATIO = 1.25
"""Repeated updates whose weights changed by factors this close to each other nearly cancel in one difference."""
_RATIO_TOLERANCE = 1e-9

SumId = tuple[int, int]
"""The round and the group index of a sum."""
SumRecords = Mapping[SumId, Mapping[Key, EarlierSum]]


def count_combination_contributors(
    earlier_sums: SumRecords, contributors: set[Key], multiple_ids: Collection[SumId] = ()
) -> int:
    """Return how many sites remain at least in the new sum of `contributors` minus any combination of other sums.

    `earlier_sums` has the records of all groups of the new round, whose sums can be a part of the combination.
    The new sum is a multiple of those in `multiple_ids`, up to deviations that hide each other. A combination with one
    of them keeps a site's deviation, unless a second sum has its earlier step and a third one its new step.
    """
    if sum(key[1] != ALL_GROUPS and not contributors.isdisjoint(item) for key, item in earlier_sums.items()) < 3:
        earlier_sums = {sum_id: records for sum_id, records in earlier_sums.items() if sum_id not in multiple_ids}
    repeats = find_distinct_repeats(earlier_sums, contributors)
    parts: dict[tuple[SumId, ...], list[list[EarlierSum]]] = collections.defaultdict(list)
    for key in contributors:
        if sum_ids := tuple(sum_id for sum_id, repeated in repeats.items() if key in repeated):
            parts[sum_ids].append([repeats[sum_id][key] for sum_id in sum_ids])
    cancelled_counts: collections.Counter[int] = collections.Counter()
    for sum_ids, rows in parts.items():
        absent_count = _count_absent_sites(earlier_sums[sum_ids[0]], contributors) if len(sum_ids) == 1 else 0
        cancelled_counts[absent_count] += _count_cancelled_sites(rows)
    # Two earlier sums may have the same absent sites, so only the highest count of those in use remains.
    return min(
        len(contributors) + limit - sum(count for absent, count in cancelled_counts.items() if absent <= limit)
        for limit in {0, *cancelled_counts}
    )


def find_distinct_repeats(earlier_sums: SumRecords, contributors: set[Key]) -> dict[SumId, dict[Key, EarlierSum]]:
    """Return the records of `contributors` that repeat each earlier sum, unless it is a multiple of a previous one."""
    repeats: dict[SumId, dict[Key, EarlierSum]] = {}
    for sum_id, records in sorted(earlier_sums.items()):
        repeated = {key: item for key, item in records.items() if item.is_repeated and key in contributors}
        # A total is a combination of its groups' sums. The rounds of format 3 did not have this rule.
        if sum_id[1] == ALL_GROUPS or all(item.is_overlapping is None for item in repeated.values()):
            continue
        if not any(_is_multiple(repeated, other) for other in repeats.values()):
            repeats[sum_id] = repeated
    return repeats


def count_cancelled_ratios(ratios: Sequence[float]) -> int:
    """Return how many of the sorted weight `ratios` one multiple of an earlier sum can cancel."""
    counts = (
        bisect.bisect_right(ratios, ratio * CANCELLING_WEIGHT_RATIO) - index for index, ratio in enumerate(ratios)
    )
    return max(counts, default=0)


def _is_multiple(first: Mapping[Key, EarlierSum], second: Mapping[Key, EarlierSum]) -> bool:
    if first.keys() != second.keys() or not all(map(_has_ratio, (*first.values(), *second.values()))):
        return False
    quotients = [record.weight_ratio / second[key].weight_ratio for key, record in first.items()]
    return math.isclose(min(quotients), max(quotients), rel_tol=_RATIO_TOLERANCE)


def _has_ratio(record: EarlierSum) -> bool:
    return record.is_verified and 0 < record.weight_ratio < math.inf


def _count_absent_sites(records: Mapping[Key, EarlierSum], contributors: set[Key]) -> int:
    """Return the earlier sum's sites that are not among `contributors`, and whose terms no other sum can cancel.

    A similar update in another group may be the exact term of an inexact multiple of that sum.
    """
    if any(record.is_overlapping for record in records.values()):
        return 0
    known_count = sum(
        item.was_contributor and (key in contributors or item.is_repeated_or_similar) for key, item in records.items()
    )
    return max(0, min(record.contributor_count for record in records.values()) - known_count)


def _count_cancelled_sites(rows: Sequence[Sequence[EarlierSum]]) -> int:
    """Each row has one site's records of the same earlier sums. Three or more sums count as cancelling every site."""
    ratios = sorted([item.weight_ratio for item in row] for row in rows if all(map(_has_ratio, row)))
    unknown_count = len(rows) - len(ratios)
    if len(rows[0]) == 1:
        return unknown_count + count_cancelled_ratios([ratio for (ratio,) in ratios])
    if len(rows[0]) == 2:
        points = [(1 / first, 1 / second) for first, second in ratios]
        return unknown_count + max((_count_cancelled_points(points, anchor) for anchor in set(points)), default=0)
    return len(rows)


def _count_cancelled_points(points: Sequence[tuple[float, float]], anchor: tuple[float, float]) -> int:
    """Return the most points (x, y) with 1 <= a * x + b * y <= CANCELLING_WEIGHT_RATIO, if `anchor` has the value 1.

    That leaves b as the only variable, for which each point gives an interval.
    """
    constant_count, events = 0, []
    for x, y in points:
        offset = x / anchor[0]
        if abs(slope := y - offset * anchor[1]) <= _RATIO_TOLERANCE * y:
            constant_count += 1 <= offset <= CANCELLING_WEIGHT_RATIO
        else:
            start, end = sorted((bound - offset) / slope for bound in (1, CANCELLING_WEIGHT_RATIO))
            events += [(start, False), (end, True)]
    depths = itertools.accumulate(-1 if is_end else 1 for _, is_end in sorted(events))
    return constant_count + max(depths, default=0)
