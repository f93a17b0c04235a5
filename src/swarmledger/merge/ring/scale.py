"""A round's public scale, and the bounds that the updates' summaries prove for it.

Masked codes can be added only if all sites use the same steps. The sites of a group share the range of a code: a
summary bounds a site's codes in each segment, and a list is valid only if those bounds sum to at most the range. So no
code of a listed update is clamped, no sum overflows, and the only error is that of rounding.
"""

from typing import Annotated, Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.ring.lanes import MAX_GROUP_SIZE, get_max_code_sum
from swarmledger.merge.ring.segments import FloatArray, RingLayout
from swarmledger.merge.schema import SchemaError
from swarmledger.packing import compress_map, expand_map

# Steps stay within these, so that their squares are finite and a weighted difference divided by a step is too.
MIN_STEP = 2.0**-300
MAX_STEP = 2.0**300
SCALE_FORMAT_VERSION = 5

Step = Annotated[float, msgspec.Meta(ge=MIN_STEP, le=MAX_STEP)]
WithholdingReason = Literal["too_few_sites", "dominant_site", "inaccurate", "repeated_update"]


class RingScale(msgspec.Struct, frozen=True, omit_defaults=True):
    """`steps` has one item for each segment, and `vector_steps` one for each float vector.

    `sample_counts` has the last known counts of the largest members, so that later scales expect them after an
    absence. `is_replacement` says that the round had another scale before. Neither affects the codes.
    `format_version` is that of the codes: a list that was decided before an upgrade has an entry of a later format.
    `withheld_tensors` get codes of 0 (withholding.py). `needs_extended_codes` selects the next round's code size.
    `index_sites` are the sites that change the index tensors, if they are a majority of the list (vectors.py).
    `has_row_flags` (rows.py) is false until a study's first entry of format 4, because they enlarge the payloads.
    `max_sample_counts` and `step_scales` have the limits of `ledger/update_weights.py`, by member name.
    `large_value_steps` is empty, or replaces `vector_steps` for the large values of the base (vectors.py).
    """

    code_bits: int
    steps: list[Step]
    vector_steps: list[Step]
    sample_counts: dict[str, int] = {}
    is_replacement: bool = False
    format_version: int = 3
    withheld_tensors: dict[str, WithholdingReason] = {}
    needs_extended_codes: bool = False
    index_sites: list[str] = []
    has_row_flags: bool = False
    max_sample_counts: dict[str, Annotated[int, msgspec.Meta(ge=1)]] = {}
    step_scales: dict[str, Annotated[float, msgspec.Meta(gt=0, le=1)]] = {}
    large_value_steps: list[Step] = []

    def limit_sample_count(self, member_name: str, sample_count: int) -> int:
        return min(sample_count, self.max_sample_counts.get(member_name, sample_count))


class WeightedUpdates(NamedTuple):
    """The summaries of a list, multiplied by the updates' weights. Each array has a row for each update.

    `weights` are those factors, and `unlimited_weights` the ones that the updates would have without a weight limit,
    and with the clip factor of the nearest changed update.
    """

    layout: RingLayout
    sample_counts: dict[str, int]
    group_indices: NDArray[np.intp]
    is_decayed: NDArray[np.bool]
    is_shrunk: NDArray[np.bool]
    weights: FloatArray
    unlimited_weights: FloatArray
    peaks: FloatArray
    norms: FloatArray
    vector_peaks: FloatArray
    trained_vector_peaks: FloatArray
    vector_part_peaks: FloatArray

    def find_max_group_sums(self, values: FloatArray) -> FloatArray:
        """Add the rows of each group, and return the largest sum in each column."""
        sums = [values[self.group_indices == index].sum(axis=0) for index in np.unique(self.group_indices)]
        return np.asarray(np.max([np.zeros(values.shape[1]), *sums], axis=0))


def create_decay_mask(layout: RingLayout, decayed_matrices: list[tuple[int, ...]]) -> NDArray[np.bool]:
    """The result has a row for each update's `decayed_matrices`, and a column for each matrix."""
    return _create_mask(decayed_matrices, len(layout.matrix_names))


def encode_shrunk_tensors(indices: set[int]) -> tuple[int, ...]:
    """Return the items of `decayed_matrices` for the shrunk tensors. Release 0.5.0 ignores a negative item."""
    return tuple(~index for index in sorted(indices))


def create_shrinkage_mask(layout: RingLayout, decayed_matrices: list[tuple[int, ...]]) -> NDArray[np.bool]:
    """The result has a row for each update, a column for each matrix, and then one for each vector."""
    indices = [tuple(~item for item in items) for items in decayed_matrices]
    return _create_mask(indices, len(layout.matrix_names) + layout.vector_count)


def _create_mask(row_indices: list[tuple[int, ...]], column_count: int) -> NDArray[np.bool]:
    mask = np.zeros((len(row_indices), column_count), bool)
    for row, indices in zip(mask, row_indices, strict=True):
        row[[index for index in indices if 0 <= index < column_count]] = True
    return mask


def encode_scale(scale: RingScale) -> bytes:
    return compress_map(msgspec.msgpack.encode(scale))


def decode_scale(data: bytes) -> RingScale:
    try:
        return msgspec.msgpack.decode(expand_map(data), type=RingScale)
    except msgspec.DecodeError as error:
        raise SchemaError(f"the ring scale is malformed: {error}") from error


def bound_code_sums(updates: WeightedUpdates, steps: FloatArray) -> FloatArray:
    """Return the largest magnitude that a group's sum can have in each segment. It is the same on every CPU."""
    return updates.find_max_group_sums(np.floor(updates.peaks / steps + 0.5))


def bound_errors(updates: WeightedUpdates, steps: FloatArray) -> FloatArray:
    """Return an upper bound on the L2 error of each matrix's sum. It also holds if the sites' errors are correlated.

    Rounding moves a value by at most half a step, and by at most its own magnitude.
    """
    layout = updates.layout
    squared_errors = np.square(np.minimum(updates.peaks, steps / 2)) * layout.segment_sizes
    return np.asarray(np.sqrt(layout.sum_by_matrix(squared_errors)).sum(axis=0))


def check_range(scale: RingScale, updates: WeightedUpdates) -> None:
    """Raise SchemaError if a group's sum could overflow."""
    if (group_size := np.bincount(updates.group_indices).max(initial=0)) > MAX_GROUP_SIZE:
        raise SchemaError(f"a group has {group_size} updates, expected at most {MAX_GROUP_SIZE}")
    bounds = bound_code_sums(updates, np.array(scale.steps))
    if bounds.max(initial=0) > (max_sum := get_max_code_sum(scale.code_bits)):
        name = updates.layout.matrix_names[updates.layout.segment_matrices[bounds.argmax()]]
        raise SchemaError(f"a group's codes of tensor {name!r} can sum to {bounds.max():.0f}; the limit is {max_sum}")
