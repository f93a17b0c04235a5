"""Recognizes a step that consists only of weight decay, as in a layer without a gradient.

Such a step is a multiple of the public base model, so it has no data to expose, and hides no other site's step.
This covers trainers that declare nothing. Any other kind of decay needs a declaration (`merge/untrained.py`).
"""

import numpy as np

from swarmledger.merge import native
from swarmledger.merge.ring.segments import FloatArray, RingLayout
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer

# The rounding of one float32 multiplication separates two elements' decay rates by at most this difference and ratio.
MAX_RATE_SPREAD_PER_STEP = 2.0**-23
_MAX_RATE_RATIO = 2
# The same step must have the same class at a site that reports no `step_count`.
_DEFAULT_STEP_COUNT = 1024
# At any `step_count`, they may differ by the rounding errors of 1,000 steps, and by this fraction of the rate.
_MAX_RATE_SPREAD = 2.0**-13
_MAX_RELATIVE_RATE_SPREAD = 0.25
# A trained run fails on this prefix, which saves a pass over its elements.
_PREFIX_LENGTH = 64


def find_undecayed_matrices(layout: RingLayout, index: int, chunk: Buffer, base: Buffer, step_count: int) -> set[str]:
    """Return the names of the matrices whose run in chunk `index` is not its base times a factor between 0 and 1."""
    names, step_count = set(), step_count or _DEFAULT_STEP_COUNT
    with np.errstate(all="ignore"):
        for run in layout.matrix_runs[index]:
            dtype = NUMPY_DTYPES[native.KERNEL_TYPES[run.element_type]]
            values, base_values = (np.frombuffer(memoryview(data)[run.byte_range], dtype) for data in (chunk, base))
            has_grown = np.any(abs(values[:_PREFIX_LENGTH]) > abs(base_values[:_PREFIX_LENGTH]))
            if has_grown or values[0] == base_values[0] != 0 or not _is_decayed(values, base_values, step_count):
                names.add(run.name)
    return names


def _is_decayed(values: FloatArray, base_values: FloatArray, step_count: int) -> bool:
    is_nonzero = (values != 0) | (base_values != 0)
    base_values = base_values[is_nonzero].astype(np.float64)
    # With base values of similar magnitude, a constant step would pass as a multiple.
    if not len(base_values) or abs(base_values).max() <= _MAX_RATE_RATIO * abs(base_values).min():
        return False
    return has_equal_decay_rates(values[is_nonzero], base_values, step_count)


def has_equal_decay_rates(values: FloatArray, base_values: FloatArray, step_count: int = _DEFAULT_STEP_COUNT) -> bool:
    """`base_values` are float64, and not empty."""
    rates = 1 - values.astype(np.float64) / base_values
    low, high = float(rates.min()), float(rates.max())
    is_rounding = high - low <= step_count * MAX_RATE_SPREAD_PER_STEP and high <= _MAX_RATE_RATIO * low
    return 0 < low <= high < 1 and (is_rounding or high - low <= min(_MAX_RATE_SPREAD, _MAX_RELATIVE_RATE_SPREAD * low))
