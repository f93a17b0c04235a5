"""Recognizes a step that may have no data in it, such as a clamp or a penalty that Adam normalizes.

Every member can compute such a step from the base model, so it hides no other site's. A gradient from data moves about
half of the elements away from zero, and these steps do not. A weak gradient can remain, so the step still needs to be
hidden itself. journal/bug-adam-l2-penalty-counts-as-a-contribution.md has the measurements.
"""

import functools
from collections.abc import Callable

import numpy as np

from swarmledger.masking.weight_decay import MAX_RATE_SPREAD_PER_STEP, has_equal_decay_rates
from swarmledger.merge import native
from swarmledger.merge.ring.segments import FloatArray, RingLayout
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer
from swarmledger.merge.unnoised import is_statistic_name

# A gradient moves this many elements toward zero with a probability of 2^-32.
_MIN_ELEMENT_COUNT = 32
# Momentum makes the elements oscillate around zero. A penalty that causes this also moves an element of up to 4 times
# the oscillation's amplitude by twice that amplitude.
_NEAR_ZERO_RATIO, _MIN_STEP_RATIO = 4, 2
_NEAR_ZERO_COUNT = 16
# A trained run usually fails on this prefix, which saves a pass over its elements.
_PREFIX_LENGTH = 256


class ShrinkageDetector:
    """Classifies the float tensors of one update. Several threads may add chunks at once."""

    def __init__(self, layout: RingLayout) -> None:
        self._layout = layout
        self._shrunk_names: set[str] = set()
        self._trained_names: set[str] = set()

    def add_chunk(self, index: int, chunk: Buffer, base: Buffer, step_count: int) -> None:
        """`step_count` is 0 if the trainer has reported none."""

        def classify_run(name: str, byte_range: slice, dtype: np.dtype, test: Callable[..., bool | None]) -> None:
            if name not in self._trained_names:
                result = test(*(np.frombuffer(memoryview(data)[byte_range], dtype) for data in (chunk, base)))
                if result is not None:
                    (self._shrunk_names if result else self._trained_names).add(name)

        is_decayed = functools.partial(_is_decayed_vector, step_count=step_count)
        with np.errstate(all="ignore"):
            for run in self._layout.matrix_runs[index]:
                classify_run(run.name, run.byte_range, NUMPY_DTYPES[native.KERNEL_TYPES[run.element_type]], is_shrunk)
            for vector_run in self._layout.vector_runs[index]:
                if vector_run.vector is not None and not is_statistic_name(vector_run.name):
                    classify_run(vector_run.name, vector_run.byte_range, vector_run.dtype, is_decayed)

    def find_shrunk_tensors(self) -> set[int]:
        """Return indices into the layout's `matrix_names`, followed by its `vector_names`."""
        names, layout = self._shrunk_names - self._trained_names, self._layout
        return {index for index, name in enumerate([*layout.matrix_names, *layout.vector_names]) if name in names}


def _is_decayed_vector(values: FloatArray, base_values: FloatArray, step_count: int) -> bool | None:
    """Return whether all elements decay at one rate, or None if too few have changed."""
    if np.array_equal(values, base_values):
        return None
    is_nonzero = (values != 0) | (base_values != 0)
    values, base_values = values[is_nonzero].astype(np.float64), base_values[is_nonzero].astype(np.float64)
    if not has_equal_decay_rates(values, base_values):
        return False
    # A weak gradient also moves the elements of one sign, such as a gain's, toward zero at similar rates.
    if not base_values.min() < 0 < base_values.max() and not _is_rounded_multiple(values, base_values, step_count):
        return False
    return True if len(values) >= _MIN_ELEMENT_COUNT else None


def _is_rounded_multiple(values: FloatArray, base_values: FloatArray, step_count: int) -> bool:
    """Multiplications preserve the elements' order and equality, and each adds one rounding error to their factors."""
    factors, order = values / base_values, np.argsort(base_values)
    gaps, base_gaps = np.diff(values[order]), np.diff(base_values[order])
    is_rounding = np.ptp(factors) <= max(step_count, 1) * MAX_RATE_SPREAD_PER_STEP * factors.max()
    return bool(is_rounding and gaps.min(initial=0) >= 0 and not gaps[base_gaps == 0].any())


def is_shrunk(values: FloatArray, base_values: FloatArray) -> bool | None:
    """Return whether `values` are only clamped or moved toward zero, or None if too few elements have changed."""
    if _has_trained_prefix(values[:_PREFIX_LENGTH].astype(np.float64), base_values[:_PREFIX_LENGTH].astype(np.float64)):
        return False
    bit_type = f"u{values.itemsize}"
    if not (is_changed := values.view(bit_type) != base_values.view(bit_type)).any():
        return None
    changed, base = values[is_changed].astype(np.float64), base_values[is_changed].astype(np.float64)
    steps = changed - base
    is_outward = (steps * base >= 0) & (steps != 0)
    if len(values) - len(changed) >= _MIN_ELEMENT_COUNT:
        clamp_bounds = np.where(steps < 0, float(values.max()), float(values.min()))
        if np.array_equal(changed, clamp_bounds):
            return True
    if len(changed) < _MIN_ELEMENT_COUNT:
        return False if is_outward.any() else None
    amplitude, magnitudes = np.abs(changed).max(where=is_outward, initial=0), np.abs(base)
    # A short run may have no other element within the amplitude's range.
    near_zero_limit = max(_NEAR_ZERO_RATIO * amplitude, np.partition(magnitudes, _NEAR_ZERO_COUNT)[_NEAR_ZERO_COUNT])
    is_oscillation = np.abs(steps).max(where=magnitudes <= near_zero_limit, initial=0) >= _MIN_STEP_RATIO * amplitude
    is_small = _NEAR_ZERO_RATIO * amplitude < magnitudes.max()
    # If all elements have one sign, a gradient can move them all toward zero.
    return bool(is_oscillation and is_small and base.min() < 0 < base.max())


def _has_trained_prefix(values: FloatArray, base: FloatArray) -> bool:
    """Return whether large elements have grown to more values than the two bounds of a clamp."""
    has_grown = np.abs(values) > np.maximum(np.abs(base), np.abs(base).max() / 2)
    return len(set(values[has_grown].tolist())) > 2
