"""The flags that remove the rounding noise from the rows that no site changes, such as unused embedding rows.

A run has one wide lane for each row that it overlaps. A site sends 0 for an unchanged row, and otherwise a value that
is random to all others. So the sum shows whether any site changed the row, and not how many.
The values depend on a secret of the site and the round, so that those of a repeated update do not cancel in two sums.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.ring.lanes import LANE_BITS
from swarmledger.merge.ring.rotation import find_row_starts
from swarmledger.merge.ring.segments import MatrixRun

_LANE_MASK = (1 << LANE_BITS) - 1


def encode_row_flags(is_row_changed: NDArray[np.bool], run_digest: bytes, flag_seed: bytes) -> NDArray[np.int64]:
    """`run_digest` depends on all values of the run."""
    random_bytes = hashlib.shake_128(flag_seed + run_digest).digest(8 * len(is_row_changed))
    return np.where(is_row_changed, np.frombuffer(random_bytes, "<i8") & _LANE_MASK, 0)


def find_unchanged_elements(run: MatrixRun, flag_sums: NDArray[np.int64]) -> NDArray[np.bool]:
    """The flags of a changed row sum to 0 with probability 2^-48."""
    count = run.code_range.stop - run.code_range.start
    row_lengths = np.diff(find_row_starts(count, run.row_size, run.first_column), append=count)
    return np.repeat(flag_sums & _LANE_MASK == 0, row_lengths)
