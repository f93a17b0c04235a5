"""The leader's choice of a round's scale, such that the sites upload once.

A matrix's steps must be large enough that no sum overflows, and small enough for its error bound. The ratio of the
largest to the smallest such steps is its *window*: about 13 for 40 sites and 16 bits. A predicted scale lies in the
middle of the window, so that the next round's updates may be larger or smaller. The choice is not bit-reproducible:
one member makes it, and the entry records it. journal/ring-arithmetic.md has the measurements.
"""

import collections
import statistics
from collections.abc import Mapping

import msgspec
import numpy as np

from swarmledger.merge.ring.lanes import EXTENDED_CODE_BITS, MAX_GROUP_SIZE, NARROW_CODE_BITS, get_max_code_sum
from swarmledger.merge.ring.scale import (
    MAX_STEP,
    MIN_STEP,
    SCALE_FORMAT_VERSION,
    RingScale,
    WeightedUpdates,
    bound_code_sums,
    bound_errors,
)
from swarmledger.merge.ring.segments import FloatArray
from swarmledger.merge.ring.vectors import MAX_FLOAT_CODE

# The bound on each matrix's error, relative to the sum of the sites' weighted norms. The manual's 5% also covers the
# int8 rounding of the merged difference.
MAX_RELATIVE_ERROR = 0.045
# A scale that misses the bound is still kept if the finest possible steps would not be better by this factor.
_MIN_IMPROVEMENT = 1.25
# The growth for which a fitted scale has room, if the window allows it.
_MIN_HEADROOM = 2.0
# A first scale has room for other sites that are on average up to this many times as large as the announced ones.
_MAX_FIRST_HEADROOM = 1024
# A vector's peak in units of its step: as fitted, and the least that is accurate. MAX_FLOAT_CODE is about 2^82.
_FITTED_VECTOR_CODE = 2.0**58
_MIN_VECTOR_CODE = 2.0**38
# The significant bits of a matrix's step. Few distinct steps compress well, and these cost at most 6% of its headroom.
_STEP_BITS = 5
# Narrow codes have a window of at least 4 for this many equal sites in one group.
_MAX_NARROW_SITE_COUNT = 128
# A scale records the sample counts of the members that have at least this share of the total.
_MIN_RECORDED_SHARE = 1 / 32


def choose_code_bits(sample_counts: Mapping[str, int], groups: Mapping[str, int]) -> int:
    """Return the size of a round's codes, given the members' earlier sample counts. Every member computes the same.

    Extended codes cost half an upload more and multiply the window by 256. They are chosen if nothing is known, or if
    narrow codes could not hold both the largest group's sum and the precision that the largest site's absence needs.
    """
    group_counts = collections.Counter[int]()
    for name, sample_count in sample_counts.items():
        group_counts[groups[name]] += sample_count
    if not group_counts:
        return EXTENDED_CODE_BITS
    count_without_largest = group_counts.total() - max(sample_counts.values())
    is_narrow = len(sample_counts) * max(group_counts.values()) <= _MAX_NARROW_SITE_COUNT * count_without_largest
    return NARROW_CODE_BITS if is_narrow else EXTENDED_CODE_BITS


def find_inaccurate_matrices(scale: RingScale, updates: WeightedUpdates) -> list[str]:
    """Return the names of the matrices whose error can exceed MAX_RELATIVE_ERROR at `scale`."""
    is_inaccurate = bound_errors(updates, np.array(scale.steps)) > MAX_RELATIVE_ERROR * updates.norms.sum(axis=0)
    return [updates.layout.matrix_names[index] for index in np.flatnonzero(is_inaccurate)]


class ScaleFitter:
    """Chooses the scales of one round. `known_counts` has the sample counts that members had in earlier rounds."""

    def __init__(
        self, code_bits: int, groups: Mapping[str, int], known_counts: Mapping[str, int], has_row_flags: bool = True
    ) -> None:
        self._has_row_flags = has_row_flags
        self._code_bits = code_bits
        self._groups = groups
        self._known_counts = known_counts

    def predict_scale(self, previous_updates: WeightedUpdates, previous_scale: RingScale) -> RingScale | None:
        """Return the scale that the round starts with, or None if the previous list gives no estimate.

        An unchanged segment of a changed matrix keeps its step, because it may be the embedding rows of an absent site.
        """
        if (scale := self.extrapolate_scale(previous_updates)) is None:
            return None
        layout = previous_updates.layout
        peaks = previous_updates.peaks.sum(axis=0)
        is_kept = (peaks == 0) & (layout.sum_by_matrix(peaks) > 0)[layout.segment_matrices]
        steps = np.maximum(scale.steps, is_kept * previous_scale.steps)
        return msgspec.structs.replace(scale, steps=steps.tolist())

    def extrapolate_scale(self, updates: WeightedUpdates) -> RingScale | None:
        """Return the scale for a list of all members with steps like those of `updates`, or None if those are 0."""
        if not _has_change(updates):
            return None
        return self._fit_scale(updates, self._estimate_growth(updates), is_replacement=False)

    def select_scale(self, scale: RingScale | None, updates: WeightedUpdates, is_final: bool) -> RingScale | None:
        """Return `scale` if it suits the announced `updates`, or else a new one. `is_final` means that no more come.

        A replacement makes every site upload again. Before the list is final there is at most one, and only once
        half of the expected samples are announced, because the first and smallest sites predict the others badly.
        """
        if scale is None and not is_final:
            return self._fit_first_scale(updates) if _has_change(updates) else None
        growth = 1.0 if is_final else self._estimate_growth(updates)
        if scale is not None:
            is_replaceable = is_final or (growth <= 2 and not scale.is_replacement)
            if not is_replaceable or self._is_suitable(scale, updates, growth):
                return scale
        return self._fit_scale(updates, growth, is_replacement=scale is not None)

    def _is_suitable(self, scale: RingScale, updates: WeightedUpdates, growth: float) -> bool:
        """`growth` allows for the updates that have yet to add to the sum."""
        steps = np.array(scale.steps)
        if bound_code_sums(updates, steps).max(initial=0) > get_max_code_sum(self._code_bits):
            return False
        part_steps = scale.vector_steps + (scale.large_value_steps or scale.vector_steps)
        vector_codes = updates.vector_part_peaks.max(axis=0, initial=0) / part_steps
        if np.any((vector_codes > MAX_FLOAT_CODE) | ((vector_codes > 0) & (vector_codes < _MIN_VECTOR_CODE))):
            return False
        allowed_errors = growth * MAX_RELATIVE_ERROR * updates.norms.sum(axis=0)
        min_errors = bound_errors(updates, self._find_min_steps(updates))
        errors = bound_errors(updates, steps)
        is_attainable = min_errors <= allowed_errors
        return bool(np.all(errors <= np.where(is_attainable, allowed_errors, _MIN_IMPROVEMENT * min_errors)))

    def _fit_first_scale(self, updates: WeightedUpdates) -> RingScale:
        """Later updates only add to the sum, so the coarsest steps that stay accurate leave them the most room."""
        steps, windows = self._find_windows(updates, 1.0)
        announced_share = len(updates.sample_counts) / len(self._groups)
        headrooms = (windows * announced_share).clip(1, _MAX_FIRST_HEADROOM / announced_share)
        return self._create_scale(updates, steps, headrooms, is_replacement=False)

    def _fit_scale(self, updates: WeightedUpdates, growth: float, *, is_replacement: bool) -> RingScale:
        """Take the geometric middle between the sum of all members and the sum without the largest site."""
        steps, windows = self._find_windows(updates, growth)
        counts = updates.sample_counts.values()
        remaining_share = 1 - max(counts) / sum(counts)
        headrooms = np.maximum(np.sqrt(windows * remaining_share), windows.clip(1, _MIN_HEADROOM))
        return self._create_scale(updates, steps, headrooms, is_replacement=is_replacement)

    def _find_min_steps(self, updates: WeightedUpdates) -> FloatArray:
        """Return the finest steps at which no sum overflows, if every site's largest code is rounded up."""
        code_range = get_max_code_sum(self._code_bits) - MAX_GROUP_SIZE
        return (updates.find_max_group_sums(updates.peaks) / code_range).clip(min=MIN_STEP)

    def _find_windows(self, updates: WeightedUpdates, growth: float) -> tuple[FloatArray, FloatArray]:
        """Return each segment's finest step for a sum that is `growth` times as large, and each matrix's window.

        A segment gets at least its matrix's RMS step if the window allows it, because the size of a small part, such
        as rare embedding rows, varies the most between rounds.
        """
        layout = updates.layout
        min_steps = growth * self._find_min_steps(updates)
        mean_steps = np.sqrt(layout.sum_by_matrix(np.square(min_steps) * layout.segment_sizes) / layout.matrix_sizes)
        even_steps = np.maximum(min_steps, mean_steps[layout.segment_matrices])
        has_room = _compute_windows(updates, even_steps) >= 1
        steps = np.where(has_room[layout.segment_matrices], even_steps, min_steps)
        return steps, _compute_windows(updates, steps)

    def _create_scale(
        self, updates: WeightedUpdates, min_steps: FloatArray, headrooms: FloatArray, *, is_replacement: bool
    ) -> RingScale:
        layout = updates.layout
        is_changed = layout.sum_by_matrix(updates.peaks.sum(axis=0)) > 0
        steps = np.maximum(min_steps, _round_down(min_steps * headrooms[layout.segment_matrices], _STEP_BITS))
        steps *= is_changed[layout.segment_matrices]
        part_steps = _round_down(updates.vector_part_peaks.max(axis=0, initial=0) / _FITTED_VECTOR_CODE, 1)
        vector_steps, large_value_steps = np.split(part_steps, 2)
        typical_peak = _find_typical_value(updates.peaks.max(axis=0, initial=0), 1.0)
        counts = {**self._known_counts, **updates.sample_counts}
        min_count = _MIN_RECORDED_SHARE * sum(counts.values())
        return RingScale(
            self._code_bits,
            _complete_steps(steps, 1.0),
            _complete_steps(vector_steps, typical_peak / _FITTED_VECTOR_CODE),
            {name: count for name, count in counts.items() if count >= min_count},
            is_replacement,
            SCALE_FORMAT_VERSION,
            has_row_flags=self._has_row_flags,
            large_value_steps=_complete_steps(large_value_steps, 1.0) if large_value_steps.any() else [],
        )

    def _estimate_growth(self, updates: WeightedUpdates) -> float:
        """Return the sample count of all members, divided by that of `updates`. An unknown member has the median."""
        counts = {**self._known_counts, **updates.sample_counts}
        unknown_count = (len(self._groups) - len(counts)) * statistics.median(counts.values())
        return (sum(counts.values()) + unknown_count) / sum(updates.sample_counts.values())


def _has_change(updates: WeightedUpdates) -> bool:
    """A forward pass alone changes statistics, so vectors count only in a model without matrices."""
    return bool((updates.peaks if updates.layout.segment_count else updates.vector_peaks).any())


def _compute_windows(updates: WeightedUpdates, steps: FloatArray) -> FloatArray:
    """Return the factor by which each matrix's `steps` can grow within the error bound, or 0 if it is unchanged."""
    layout = updates.layout
    squared_errors = (updates.peaks > 0) * (np.square(steps / 2) * layout.segment_sizes)
    errors = np.sqrt(layout.sum_by_matrix(squared_errors)).sum(axis=0)
    # The factor keeps rounding from moving a scale at the window's end past the bound.
    return np.asarray(0.999 * MAX_RELATIVE_ERROR * updates.norms.sum(axis=0) / np.where(errors > 0, errors, 1))


def _round_down(values: FloatArray, bit_count: int) -> FloatArray:
    fractions, exponents = np.frexp(values)
    return np.asarray(np.ldexp(np.floor(fractions * 2**bit_count), exponents - bit_count))


def _find_typical_value(values: FloatArray, default: float) -> float:
    return float(np.median(values[values > 0])) if values.any() else default


def _complete_steps(steps: FloatArray, default: float) -> list[float]:
    """Give a tensor that nobody changed a typical step, so that it can be unfrozen. Zero codes keep its bits."""
    completed = np.where(steps > 0, steps, _find_typical_value(steps, default))
    return [float(step) for step in completed.clip(MIN_STEP, MAX_STEP)]
