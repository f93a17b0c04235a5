"""The flags that remove the rounding noise from the rows that no site changes, such as unused embedding rows.

A run has one wide lane for each row that it overlaps. A site sends 0 for an unchanged row, and otherwise a value that
is random to all others. So the sum shows whether any site changed the row, and not how many.
The values depend on a secret of the site and the round, so that those of a repeated update do not cancel in two sums.
"""

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from swarmledger.merge.ring.lanes import LANE_BITS

_LANE_MASK = (1 << LANE_BITS) - 1


def encode_row_flags(is_row_changed: NDArray[np.bool], run_digest: bytes, flag_key: bytes) -> NDArray[np.int64]:
    """`run_digest` depends on all values of the run. `flag_key` is secret, and has the same size."""
    key = bytes(first ^ second for first, second in zip(run_digest, flag_key, strict=True))
    random_bytes = blake3(key).digest(8 * len(is_row_changed))
    return np.where(is_row_changed, np.frombuffer(random_bytes, "<i8") & _LANE_MASK, 0)


def mark_unchanged_elements(
    is_unchanged: NDArray[np.bool], row_starts: NDArray[np.int64], flag_sums: NDArray[np.int64]
) -> None:
    """`is_unchanged` must be False everywhere. The flags of a changed row sum to 0 with probability 2^-48."""
    if (is_row_unchanged := flag_sums & _LANE_MASK == 0).any():
        is_unchanged[:] = np.repeat(is_row_unchanged, np.diff(row_starts, append=len(is_unchanged)))
