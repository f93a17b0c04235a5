"""The outliers of docs/configuration.md that leave a sum too few contributors. It imports nothing from swarmledger."""

import math
from collections.abc import Sequence
from typing import NamedTuple


class UpdateChange(NamedTuple):
    member: str
    group: int
    distance: float
    matrix_distance: float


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
