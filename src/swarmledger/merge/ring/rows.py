"""The flags that remove the rounding noise from the rows that no site changes, such as unused embedding rows.

A run has one wide lane for each row that it overlaps. A site sends 0 for an unchanged row, and otherwise a value that
is random to all others. So the sum shows whether any site changed the row, and not how many.
The values depend on a secret of the site and the round, so that those of a repeated update do not cancel in two sums.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge import native
from swarmledger.merge.manifest import hash_chunk
from swarmledger.merge.ring.lanes import LANE_BITS
from swarmledger.merge.ring.rotation import RunInput
from swarmledger.merge.ring.segments import MatrixRun
from swarmledger.merge.schema import NUMPY_DTYPES

_LANE_MASK = (1 << LANE_BITS) - 1


def encode_row_flags(run: MatrixRun, values: RunInput, flag_seed: bytes) -> NDArray[np.int64]:
    """Another sign of a zero is no change. NumPy compares 16-bit floats slowly, so their bits are compared."""
    dtype = NUMPY_DTYPES[native.KERNEL_TYPES[run.element_type]]
    data, base = (np.frombuffer(item, np.uint16 if dtype.itemsize == 2 else dtype) for item in values[:2])
    is_changed = data != base
    if dtype.itemsize == 2:
        is_changed &= (data | base) << 1 != 0
    is_row_changed = np.logical_or.reduceat(is_changed, _find_row_starts(run))
    random_bytes = hashlib.shake_128(flag_seed + hash_chunk(values.data)).digest(8 * len(is_row_changed))
    return np.where(is_row_changed, np.frombuffer(random_bytes, "<i8") & _LANE_MASK, 0)


def find_unchanged_elements(run: MatrixRun, flag_sums: NDArray[np.int64]) -> NDArray[np.bool]:
    """The flags of a changed row sum to 0 with probability 2^-48."""
    row_lengths = np.diff(_find_row_starts(run), append=run.code_range.stop - run.code_range.start)
    return np.repeat(flag_sums & _LANE_MASK == 0, row_lengths)


def _find_row_starts(run: MatrixRun) -> NDArray[np.int64]:
    return np.arange(-run.first_column, run.code_range.stop - run.code_range.start, run.row_size).clip(min=0)
