"""The tensors that a masked list leaves unchanged, because their sum would expose a site or miss the error bound.

The scale names them, and every site sends codes of 0 for them. The exposure rule reads only the updates' summaries and
uses only reproducible operations, so every voter reaches the leader's result.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.ring.fitting import find_inaccurate_matrices
from swarmledger.merge.ring.scale import RingScale, WeightedUpdates, WithholdingReason
from swarmledger.merge.ring.segments import FloatArray
from swarmledger.merge.ring.summary import VECTOR_PEAK_RESOLUTION

# A site that holds 52% of a consortium's samples, with steps in proportion to them, outweighs the rest 20-fold.
MAX_DOMINANCE_RATIO = 50
# A weight limit may divide the term that hides another site by at most this factor.
_MAX_ATTENUATION = 8
_LAST_NAME_PART = re.compile(r"[^./]*\Z")


def find_significant_changes(changes: FloatArray, max_change_ratio: float) -> NDArray[np.bool]:
    """`changes` has a row for each update, and a column for each matrix."""
    return np.asarray(changes > changes.max(axis=0) / (max_change_ratio or np.inf))


class ExposureRule(NamedTuple):
    """A change is negligible if the largest one is `max_change_ratio` times as large, unless that is 0."""

    min_contributor_count: int
    max_change_ratio: float

    def find_exposed_matrices(self, updates: WeightedUpdates) -> dict[str, WithholdingReason]:
        """Return the matrices whose sum in some group has too few contributors, or is nearly one site's change."""
        sample_counts = np.array([*updates.sample_counts.values()], np.float64)
        trained_norms = np.where(updates.is_decayed, 0.0, updates.norms)
        is_attenuated = find_attenuated_matrices(updates)
        reasons: dict[int, WithholdingReason] = {}
        for group_index in np.unique(updates.group_indices):
            is_in_group = updates.group_indices == group_index
            changes = trained_norms[is_in_group] / sample_counts[is_in_group, None]
            is_significant = find_significant_changes(changes, self.max_change_ratio)
            counts = np.count_nonzero(is_significant & ~is_attenuated[is_in_group], axis=0)
            norms = np.sort(trained_norms[is_in_group], axis=0)
            other_norms = sum(norms[:-1], np.zeros(norms.shape[1]))
            for index in np.flatnonzero(norms[-1] > MAX_DOMINANCE_RATIO * other_norms).tolist():
                reasons.setdefault(index, "dominant_site")
            for index in np.flatnonzero(is_significant.any(axis=0) & (counts < self.min_contributor_count)).tolist():
                reasons[index] = "too_few_sites"
        return {updates.layout.matrix_names[index]: reason for index, reason in sorted(reasons.items())}

    def find_exposed_vectors(self, updates: WeightedUpdates) -> dict[str, WithholdingReason]:
        """A vector's summary is too coarse to compare the changes, so any change counts.

        Rounding noise alone exposes nothing. A bias in front of BatchNorm has it at other sites in every round.
        """
        is_exposed = np.zeros(updates.layout.vector_count, bool)
        for group_index in np.unique(updates.group_indices):
            is_in_group = updates.group_indices == group_index
            is_attenuated = _find_attenuated_changes(updates, is_in_group, updates.vector_peaks, VECTOR_PEAK_RESOLUTION)
            counts = np.count_nonzero((updates.vector_peaks[is_in_group] > 0) & ~is_attenuated, axis=0)
            is_exposed |= updates.trained_vector_peaks[is_in_group].any(axis=0) & (counts < self.min_contributor_count)
        return {updates.layout.vector_names[index]: "too_few_sites" for index in np.flatnonzero(is_exposed)}

    def find_withheld_tensors(
        self, scale: RingScale, updates: WeightedUpdates, repeated_names: Iterable[str]
    ) -> dict[str, WithholdingReason]:
        """`repeated_names` are the matrices that a difference of two sums would expose.

        A vector also follows the matrices of its layer. If no changed matrix remains, all vectors follow, because
        statistics must not advance without the weights. If no changed float remains, so do the integers, because equal
        weights under another model hash would hide that the next round's updates repeat an earlier sum.
        """
        layout = updates.layout
        withheld: dict[str, WithholdingReason] = dict.fromkeys(find_inaccurate_matrices(scale, updates), "inaccurate")
        withheld |= dict.fromkeys(repeated_names, "repeated_update")
        # A shrunk tensor needs to be hidden, but hides no other. Before format 6, voters do not require this.
        unshrunk = omit_shrunk_steps(updates)
        withheld |= self.find_exposed_matrices(unshrunk) | self.find_exposed_matrices(updates)
        layer_reasons = {layer: reason for name, reason in withheld.items() if (layer := _get_layer_name(name))}
        changed_names = {layout.matrix_names[index] for index in np.flatnonzero(updates.norms.any(axis=0))}
        default_reason = None if changed_names - withheld.keys() else next(iter(withheld.values()), None)
        vector_reasons = self.find_exposed_vectors(unshrunk) | self.find_exposed_vectors(updates)
        for name in layout.vector_names:
            if reason := layer_reasons.get(_get_layer_name(name), default_reason) or vector_reasons.get(name):
                withheld[name] = reason
        changed_names |= {layout.vector_names[index] for index in np.flatnonzero(updates.vector_peaks.any(axis=0))}
        if withheld and changed_names <= withheld.keys():
            withheld |= dict.fromkeys(layout.integer_names, next(iter(withheld.values())))
        return withheld


def find_attenuated_matrices(updates: WeightedUpdates) -> NDArray[np.bool]:
    """The result has a row for each update, and a column for each matrix."""
    trained_norms = np.where(updates.is_decayed, 0.0, updates.norms)
    is_attenuated = np.zeros(trained_norms.shape, bool)
    for group_index in np.unique(updates.group_indices):
        is_in_group = updates.group_indices == group_index
        is_attenuated[is_in_group] = _find_attenuated_changes(updates, is_in_group, trained_norms, 1)
    return is_attenuated


def _find_attenuated_changes(
    updates: WeightedUpdates, is_in_group: NDArray[np.bool], figures: FloatArray, resolution: float
) -> NDArray[np.bool]:
    """Return, for each update of a group and each column of `figures`, whether its weight leaves it too small.

    A weight limit or a clip factor applies to all tensors of an update, also to those that did not cause it. Only the
    part that lowers a weight below the group's largest counts. The ratio of two `figures` is known up to the factor
    `resolution`.
    """
    weights, unlimited_weights = updates.weights[is_in_group], updates.unlimited_weights[is_in_group]
    reference_weights = np.minimum(unlimited_weights, weights.max())
    is_limited = _MAX_ATTENUATION * weights < reference_weights
    changes = figures[is_in_group] / np.where(reference_weights > 0, reference_weights, 1.0)[:, None]
    min_change = resolution * changes[~is_limited].max(axis=0, initial=0) / _MAX_ATTENUATION
    return np.asarray(is_limited[:, None] & (changes < min_change))


def omit_shrunk_steps(updates: WeightedUpdates) -> WeightedUpdates:
    is_shrunk_matrix, is_shrunk_vector = np.split(updates.is_shrunk, [len(updates.layout.matrix_names)], axis=1)
    return updates._replace(
        is_decayed=updates.is_decayed | is_shrunk_matrix,
        vector_peaks=np.where(is_shrunk_vector, 0.0, updates.vector_peaks),
        trained_vector_peaks=np.where(is_shrunk_vector, 0.0, updates.trained_vector_peaks),
    )


def _get_layer_name(tensor_name: str) -> str:
    return _LAST_NAME_PART.sub("", tensor_name)
