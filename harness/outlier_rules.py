"""The outliers of spec/merge.md that would stop a sum from merging. It imports nothing from swarmledger."""

import math
from collections.abc import Sequence
from typing import NamedTuple

MAX_DOMINANCE_RATIO = 40
MAX_CHANGE_PER_SAMPLE_RATIO = 10
NORM_ROUNDING_MARGIN = 1.2
DEFAULT_MAX_DISTANCE_RATIO = 1000


class UpdateChange(NamedTuple):
    member: str
    group: int
    distance: float
    matrix_distance: float
    sample_count: int = 1


class SumLimits(NamedTuple):
    """`min_group_updates` is None without secure aggregation, and `clip_distance` infinite without clipping."""

    max_ratio: float
    clip_distance: float
    min_updates: int
    min_group_updates: int | None


def list_blocking_members(changes: Sequence[UpdateChange], limits: SumLimits) -> set[str]:
    """`changes` are the round's updates without the other outliers."""
    has_matrices = any(item.matrix_distance for item in changes)
    sizes = {item.member: size for item in changes if (size := item.matrix_distance if has_matrices else item.distance)}
    if not sizes or not limits.max_ratio:
        return set()
    min_excluded_size = math.sqrt(limits.max_ratio) * sorted(sizes.values())[(len(sizes) - 1) // 2]

    def select_members(members: list[str], required_count: int) -> list[str]:
        """Return the most members that form a valid sum, or none."""
        members = sorted(members, key=sizes.__getitem__, reverse=True)
        for index in range(len(members) - required_count + 1):
            largest, smallest = sizes[members[index]], sizes[members[index + required_count - 1]]
            if smallest > min(largest, limits.clip_distance) / limits.max_ratio:
                return [member for member in members if sizes[member] <= largest]
            if largest <= min_excluded_size:
                break
        return []

    excluded, summed = set[str](), list(sizes)
    if limits.min_group_updates is not None:
        summed = []
        for group in {item.group for item in changes}:
            members = [item.member for item in changes if item.group == group and item.member in sizes]
            if selected := select_members(members, limits.min_group_updates):
                excluded |= set(members) - set(selected)
                summed += selected
    if selected := select_members(summed, limits.min_updates):
        excluded |= set(summed) - set(selected)
    return excluded


def list_dominant_members(changes: Sequence[UpdateChange], limits: SumLimits) -> set[str]:
    """`changes` are the round's updates without the other outliers, and without the blocking members."""
    changed = [item for item in changes if item.matrix_distance]
    if limits.min_group_updates is None or not limits.max_ratio or not changed:
        return set()
    median = sorted(item.matrix_distance for item in changed)[(len(changed) - 1) // 2]
    sizes = {
        item: item.matrix_distance
        * (limits.clip_distance / item.distance if item.distance > limits.clip_distance else 1)
        for item in changed
    }

    def count_contributors(items: list[UpdateChange]) -> int:
        largest = min(max((item.matrix_distance for item in items), default=0), limits.clip_distance)
        return sum(item.matrix_distance > largest / limits.max_ratio for item in items)

    required_count = limits.min_group_updates

    def causes_withholding(largest: UpdateChange, others: list[UpdateChange]) -> bool:
        size, total = sizes[largest], math.fsum(sizes[item] for item in others)
        weighted_total = math.fsum(sizes[item] * item.sample_count for item in others)
        count_ratio = largest.sample_count / sum(item.sample_count for item in others)
        is_diverged = size > MAX_DOMINANCE_RATIO * total or size > MAX_CHANGE_PER_SAMPLE_RATIO * count_ratio * total
        return (is_diverged and size * largest.sample_count > MAX_DOMINANCE_RATIO * weighted_total) or (
            count_contributors([largest, *others]) >= required_count
            and NORM_ROUNDING_MARGIN * size >= limits.max_ratio * sizes[others[required_count - 2]]
        )

    min_excluded_distance = math.sqrt(min(limits.max_ratio, DEFAULT_MAX_DISTANCE_RATIO)) * median
    excluded, summed = set[str](), list[UpdateChange]()
    for group in {item.group for item in changed}:
        items = sorted((item for item in changed if item.group == group), key=sizes.__getitem__, reverse=True)
        index = 0
        while (others := items[index + 1 :]) and (
            items[index].matrix_distance > min_excluded_distance and causes_withholding(items[index], others)
        ):
            index += 1
        if count_contributors(items[index:]) >= limits.min_group_updates:
            excluded |= {item.member for item in items[:index]}
            summed += items[index:]
        elif index:
            return set()
    return excluded if count_contributors(summed) >= limits.min_updates else set()


def list_sum_outliers(changes: Sequence[UpdateChange], limits: SumLimits) -> set[str]:
    """Return the blocking and the dominant members. `changes` are the round's updates without the other outliers."""
    blocking = list_blocking_members(changes, limits)
    return blocking | list_dominant_members([item for item in changes if item.member not in blocking], limits)
