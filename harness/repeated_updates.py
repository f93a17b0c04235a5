"""Derives from the submitted tensors which matrices a difference of two sums exposes (docs/secure-aggregation.md).

It imports nothing from swarmledger and reads no `earlier_sums`. The peers decide from rounded figures and sketches, so
each count has a lower and an upper bound.
"""

import copy
import itertools
import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from harness.reference_merge import Array, get_merged_sample_count, get_step_scale

# Relative distances of two steps, at which a peer always, possibly and never finds a repeat or a similar step.
_CERTAIN_REPEAT_DISTANCE, _POSSIBLE_REPEAT_DISTANCE, _DISSIMILAR_DISTANCE = 5e-4, 5e-3, 0.15
# Repeats cancel together if their weights changed by factors within 1.25 of each other.
_CERTAIN_CANCELLING_RATIO, _POSSIBLE_CANCELLING_RATIO = 1.24, 1.26
# A deviation certainly does not count beside one that is this many times as large as both it and rounding noise.
_CERTAIN_DEVIATION_RATIO, _ROUNDING_DISTANCE = 256, 2.0**-22
# A masked header rounds its distances up to 8 bits.
_DISTANCE_TOLERANCE = 0.01


class EarlierRound(NamedTuple):
    """An earlier round from the same base model.

    `entry` lists the masked updates, or all announced ones of a plain round. `updates` is None if their tensors are
    unknown, but no trainer repeats them. `has_same_members` says that no name or key has changed since.
    """

    entry: Mapping[str, Any]
    updates: Sequence[Mapping[str, Array]] | None
    max_distance_ratio: float
    has_same_members: bool


class Contributors(NamedTuple):
    """The names of the sites that certainly and possibly contribute to one matrix of a sum."""

    certain: set[str]
    possible: set[str]


class Repeats:
    """Compares each site's update in `entry` with its update in `earlier`."""

    def __init__(
        self,
        entry: Mapping[str, Any],
        base_model: Mapping[str, Array],
        updates: Sequence[Mapping[str, Array]],
        earlier: EarlierRound,
        tensor_names: tuple[Collection[str], Collection[str]],
    ) -> None:
        """`tensor_names` has the matrices and the float vectors."""
        self.earlier, self.is_masked = earlier, bool(earlier.entry.get("secure_aggregation"))
        self._base_model, self._tensor_names = base_model, tensor_names
        self._update_pairs: dict[str, tuple[Mapping[str, Array], Mapping[str, Array]]] = {}
        self._distances: dict[str, float] = {}
        self._weight_ratios: dict[str, float] = {}
        self._equal_matrix_sites: set[str] = set()
        self.assumed: set[str] = set()
        """The sites that may have a new key, and a distance of an earlier update."""
        earlier_fields = earlier.entry["updates"]
        earlier_updates = {
            fields["member"]: (fields, update)
            for fields, update in zip(earlier_fields, earlier.updates or (), strict=earlier.updates is not None)
        }
        for fields, update in zip(entry["updates"], updates, strict=True):
            if (name := fields["member"]) in earlier_updates:
                old_fields, old_update = earlier_updates[name]
                self._update_pairs[name] = update, old_update
                distances = (_compare_steps(base_model, update, old_update, names) for names in tensor_names)
                self._distances[name] = next((item for item in distances if not math.isnan(item)), math.inf)
                self._weight_ratios[name] = _get_weight(entry, fields) / _get_weight(earlier.entry, old_fields)
            if not earlier.has_same_members and any(_has_same_distance(fields, item) for item in earlier_fields):
                self.assumed.add(name)
        # A new key cannot read its old sketch, and a plain update has none.
        has_sketches = self.is_masked and earlier.has_same_members
        self.certain = self._select_sites(_CERTAIN_REPEAT_DISTANCE if has_sketches else 0)
        self.possible = self._select_sites(_POSSIBLE_REPEAT_DISTANCE) | self.assumed

    def select_matrix(self, matrix_name: str) -> "Repeats":
        """Return a copy in which a site that repeats only the masked matrix `matrix_name` is a possible repeat too.

        The repeat is certain if the site has the same key, and all elements change, because a sketch samples them.
        """
        if not self.is_masked:
            return self
        matrices = {
            name: new[matrix_name]
            for name, (new, old) in self._update_pairs.items()
            if _compare_steps(self._base_model, new, old, [matrix_name]) == 0
        }
        selected = copy.copy(self)
        selected.possible = self.possible | matrices.keys()
        if self.earlier.has_same_members:
            names = {name for name, values in matrices.items() if np.all(values != self._base_model[matrix_name])}
            selected.certain, selected._equal_matrix_sites = self.certain | names, set(matrices)
        return selected

    def is_exact_multiple(self, new: Contributors, old: Contributors) -> bool:
        names = new.possible | old.possible
        is_exact = new.certain == old.certain == names <= (self._select_sites(0) & self.certain) - self.assumed
        return is_exact and len({self._weight_ratios[name] for name in names}) == 1

    def may_overlap(self, other: EarlierRound) -> bool:
        """Return whether a peer may find a repeated or similar step between `earlier` and `other`."""
        entry, updates, _, has_same_members = self.earlier
        if updates is None or not (has_same_members and other.has_same_members):
            return True
        repeats = Repeats(entry, self._base_model, updates, other, self._tensor_names)
        has_equal_matrix = any(repeats.select_matrix(name).possible for name in self._tensor_names[0])
        return has_equal_matrix or bool(repeats._select_sites(_DISSIMILAR_DISTANCE))

    def list_weight_ratios(self, names: set[str]) -> list[dict[str, float]]:
        """Return the weight ratios of the possible repeats among `names`, for each earlier group that has any."""
        groups: dict[int, dict[str, float]] = {}
        for fields in self.earlier.entry["updates"]:
            if (name := fields["member"]) in names and name in self.possible:
                groups.setdefault(fields["group"], {})[name] = self._weight_ratios[name]
        return list(groups.values())

    def may_expose(self, new: Contributors, old: Contributors, min_count: int) -> bool:
        if self.is_exact_multiple(new, old):
            return False
        # An assumed repeat cancels its own term, and may be the term of another name.
        assumed_count = len(self.assumed & (new.possible | old.possible))
        cancelled_count = self._count_cancelled(
            self.possible & (new.possible | old.possible), _POSSIBLE_CANCELLING_RATIO
        )
        return len(new.certain | old.certain) - cancelled_count - 2 * assumed_count < min_count

    def must_expose(self, new: Contributors, old: Contributors, min_count: int) -> bool:
        common = new.certain & old.certain
        ratios = [self._weight_ratios[name] for name in common]
        if not common & self.certain:
            return False
        unequal = common - self._equal_matrix_sites
        negligible_distance = max((self._distances[name] for name in unequal), default=0) / _CERTAIN_DEVIATION_RATIO
        deviating_count = len((new.possible | old.possible) - self._select_sites(negligible_distance))
        has_remainder = bool(
            new.certain - old.possible
            or old.certain - new.possible
            or unequal - self._select_sites(_DISSIMILAR_DISTANCE)
            or (negligible_distance > _ROUNDING_DISTANCE and deviating_count < min_count)
            or max(ratios) > (1 + 2 * _DISTANCE_TOLERANCE) * min(ratios)
        )
        cancelled_count = self._count_cancelled(common & self.certain, _CERTAIN_CANCELLING_RATIO)
        return has_remainder and len(new.possible | old.possible) - cancelled_count < min_count

    def _select_sites(self, max_distance: float) -> set[str]:
        return {name for name, distance in self._distances.items() if distance <= max_distance}

    def _count_cancelled(self, names: set[str], max_ratio: float) -> int:
        ratios = [self._weight_ratios[name] for name in names & self._weight_ratios.keys()]
        return max((sum(low <= ratio <= low * max_ratio for ratio in ratios) for low in ratios), default=0)


def list_contributors(entry: Mapping[str, Any], lower: Array, upper: Array, max_ratio: float) -> Iterator[Contributors]:
    """Yield those of each group's sum and of the total, given the bounds of each update's norm in one matrix."""
    names, groups = (np.array([fields[key] for fields in entry["updates"]]) for key in ("member", "group"))
    for is_listed in (*(groups == group for group in set(groups)), np.ones(len(groups), bool)):
        masks = (
            is_listed & (norms > largest[is_listed].max(initial=0) / (max_ratio or np.inf))
            for norms, largest in ((lower, upper), (upper, lower))
        )
        yield Contributors(*(set(names[mask].tolist()) for mask in masks))


def bound_combination_contributors(new: Contributors, repeats: Sequence[Repeats]) -> int:
    """Return a lower bound on the peers' count of sites in `new` minus a combination of the sums of `repeats`.

    Sites that repeat the same sums cancel together, an uncertain repeat always cancels, and no absent site counts.
    """
    names = new.certain.difference(*((item.possible - item.certain) | item.assumed for item in repeats))
    if any(item.assumed for item in repeats):
        return len(names.difference(*(item.possible for item in repeats)))
    sums: list[dict[str, float]] = []
    for ratios in (ratios for item in repeats for ratios in item.list_weight_ratios(new.possible)):
        if not (ratios.keys() <= names and any(_are_proportional(ratios, other) for other in sums)):
            sums.append(ratios)
    parts: dict[tuple[bool, ...], list[list[float]]] = {}
    for name in names:
        row = [1 / ratios[name] for ratios in sums if name in ratios]
        parts.setdefault(tuple(name in ratios for ratios in sums), []).append(row)
    return len(names) - sum(_count_cancelled_rows(np.array(rows)) for rows in parts.values())


def _are_proportional(first: Mapping[str, float], second: Mapping[str, float]) -> bool:
    if first.keys() != second.keys():
        return False
    quotients = [first[name] / second[name] for name in first]
    return math.isclose(min(quotients), max(quotients), rel_tol=1e-12)


def _count_cancelled_rows(rows: Array) -> int:
    """Each row has a site's earlier weights, divided by its new one. Three earlier sums cancel every site.

    With fewer sums, some best choice of their coefficients puts that many sites at an end of the cancelling interval.
    """
    site_count, sum_count = rows.shape
    if sum_count not in (1, 2):
        return int(site_count) if sum_count else 0
    systems = np.array(list(itertools.combinations_with_replacement(rows, sum_count)))
    bounds = np.array(list(itertools.product((1, _POSSIBLE_CANCELLING_RATIO), repeat=sum_count))).T
    values = rows @ np.linalg.pinv(systems) @ bounds
    return int(((values > 1 - 1e-3) & (values < _POSSIBLE_CANCELLING_RATIO + 1e-3)).sum(axis=1).max())


def _compare_steps(
    base_model: Mapping[str, Array], new: Mapping[str, Array], old: Mapping[str, Array], names: Collection[str]
) -> float:
    """Return the relative distance of two steps in the tensors `names`, or NaN if neither changes them."""
    distance, norm = (
        math.hypot(*(np.linalg.norm(other[name].astype("f8") - old[name].astype("f8")) for name in names))
        for other in (new, base_model)
    )
    return distance / norm if norm else math.inf if distance else math.nan


def _has_same_distance(fields: Mapping[str, Any], other_fields: Mapping[str, Any]) -> bool:
    distances = (math.inf if item["distance"] is None else item["distance"] for item in (fields, other_fields))
    return math.isclose(*distances, rel_tol=_DISTANCE_TOLERANCE)


def _get_weight(entry: Mapping[str, Any], fields: Mapping[str, Any]) -> float:
    return get_merged_sample_count(fields) * get_step_scale(entry, fields)
