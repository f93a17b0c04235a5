"""The contribution rule, checked on the tensors that the trainers submitted.

It reads no distance and no `earlier_sums` from a header, and keeps every sum that the members could unmask.
"""

import collections
import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np

from simulator.loop import Violation
from simulator.reference import Tensors
from swarmledger.ledger.state import StudyState

# A header rounds its distances up to 8 bits, so a value this close to a threshold may count on either side.
_ROUNDING_MARGIN = 1.01


class Term(NamedTuple):
    """One site's part of a sum. `sample_count` is the one in the ledger, after the limits of its weight."""

    tensors: Tensors
    sample_count: float


class _Sum(NamedTuple):
    terms: Mapping[bytes, Term]
    weights: dict[bytes, float]
    contributors: set[bytes]


class ContributionChecker:
    def __init__(self, counters: collections.Counter[str]) -> None:
        self._counters = counters
        self._masked_sums: dict[bytes, list[_Sum]] = collections.defaultdict(list)
        """By the hash of the base model."""

    def check_list(
        self, state: StudyState, base: Tensors, terms: Mapping[bytes, Term], withheld_names: Collection[str]
    ) -> None:
        """Check a decided masked list, or the updates of a plain entry, of the open round of `state`."""
        settings = state.settings
        min_updates, min_group_updates = compute_required_counts(state)
        total = _create_sum(state, base, terms)
        self._check_sum(state, total, min_updates)
        if not settings.secure_aggregation:
            return
        groups: dict[int, dict[bytes, Term]] = collections.defaultdict(dict)
        for key, term in terms.items():
            groups[state.members.get_group_index(key)][key] = term
        sums = [total, *(_create_sum(state, base, group) for group in groups.values() if len(groups) > 1)]
        for new_sum in sums:
            self._check_sum(state, new_sum, min_group_updates)
            for earlier_sum in self._masked_sums[state.model_hash]:
                self._check_difference(state, new_sum, earlier_sum, min_group_updates)
        # All codes of a withheld tensor are 0, so a sum of only those reveals nothing.
        if any(values.dtype.kind == "f" and name not in withheld_names for name, values in base.items()):
            self._masked_sums[state.model_hash] += sums

    def _check_sum(self, state: StudyState, checked: _Sum, required_count: int) -> None:
        self._counters["sums with an update that does not contribute"] += len(checked.contributors) < len(checked.terms)
        if (count := len(checked.contributors or checked.terms)) < required_count:
            raise Violation("contributions", f"round {state.round + 1} reveals a sum of {count} of {required_count}")

    def _check_difference(self, state: StudyState, new: _Sum, earlier: _Sum, required_count: int) -> None:
        """Subtract each multiple of `earlier` that cancels a repeated update."""
        repeated_keys = {
            key
            for key in new.contributors & earlier.contributors
            if all(
                np.array_equal(values, earlier.terms[key].tensors[name])
                for name, values in new.terms[key].tensors.items()
            )
        }
        for factor in {new.weights[key] / earlier.weights[key] for key in repeated_keys}:
            self._counters["differences of sums with repeated updates"] += 1
            cancelled_keys = {
                key
                for key in repeated_keys
                if math.isclose(new.weights[key], factor * earlier.weights[key], rel_tol=0.02)
            }
            if 0 < (count := len((new.contributors | earlier.contributors) - cancelled_keys)) < required_count:
                message = f"round {state.round + 1} reveals a difference of {count} of {required_count}"
                raise Violation("contributions", message)


def compute_required_counts(state: StudyState) -> tuple[int, int]:
    """Return the fewest contributors of the merged model, and of a group's masked sum."""
    member_count = len(state.members)
    min_updates = state.settings.min_updates or min(3, member_count // 2 + 1)
    return min_updates, max(3, min(min_updates, member_count // state.members.group_count // 2 + 2))


def _create_sum(state: StudyState, base: Tensors, terms: Mapping[bytes, Term]) -> _Sum:
    settings = state.settings
    distances = {key: _measure_change(term.tensors, base, min_ndim=0) for key, term in terms.items()}
    changes = {key: _measure_change(term.tensors, base, min_ndim=2) for key, term in terms.items()}
    if not any(changes.values()):
        changes = distances
    clip_distance = (settings.merge == "clipped_mean" and settings.clip_distance) or math.inf
    threshold = min(max(changes.values()), clip_distance) / (settings.max_distance_ratio or math.inf)
    contributors = {key for key, change in changes.items() if change * _ROUNDING_MARGIN > threshold}
    weights = {key: terms[key].sample_count * min(1, clip_distance / distances[key]) for key in contributors}
    return _Sum(terms, weights, contributors)


def _measure_change(tensors: Tensors, base: Tensors, min_ndim: int) -> float:
    names = [name for name, values in base.items() if values.dtype.kind == "f" and values.ndim >= min_ndim]
    return math.hypot(*(np.linalg.norm(np.subtract(tensors[name], base[name], dtype=np.float64)) for name in names))
