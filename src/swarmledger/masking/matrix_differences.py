"""The contribution rule for each matrix of a difference of two sums from one base model.

The whole difference can have enough contributors while only one of them trains a matrix. A voter has no earlier entries
at hand, so each header declares who contributed to each matrix of its earlier sums.
"""

import collections
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from swarmledger.ledger.contributions import exposes_difference, is_safe_multiple
from swarmledger.ledger.entry import MaskedList, UpdateHeader
from swarmledger.ledger.masked_sums import ALL_GROUPS, EarlierSum
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.ledger.sum_combinations import SumId, SumRecords, count_combination_contributors
from swarmledger.merge.ring.scale import WeightedUpdates, create_decay_mask, decode_scale
from swarmledger.merge.ring.segments import FloatArray, RingLayout
from swarmledger.merge.ring.summary import decode_summaries
from swarmledger.merge.ring.withholding import ExposureRule, find_attenuated_matrices, find_significant_changes


def compute_matrix_counts(
    record: EarlierSum, key: Key, masked_list: MaskedList, members: MemberSet, layout: RingLayout, max_ratio: float
) -> tuple[int, ...]:
    """`record` is for a sum of `masked_list`, which has an update of `key`. The other arguments are of its round."""
    updates = _select_group(masked_list.updates, members, record.group_index)
    is_contributor = find_significant_changes(_decode_trained_norms(updates, layout), max_ratio)
    withheld = decode_scale(masked_list.scale).withheld_tensors
    is_contributor &= np.array([name not in withheld for name in layout.matrix_names], bool)
    own_row = is_contributor[[update.signer for update in updates].index(key)]
    return tuple((2 * is_contributor.sum(axis=0) + own_row).tolist())


def omit_attenuated_matrices(updates: Iterable[UpdateHeader], weighted: WeightedUpdates) -> tuple[UpdateHeader, ...]:
    """Return the headers in which no attenuated change contributes, to this sum or to an earlier one.

    `weighted` has a row for each of `updates`.
    """
    return tuple(
        replace(
            update,
            decayed_matrices=(*update.decayed_matrices, *np.flatnonzero(row).tolist()),
            earlier_sums=tuple(
                replace(record, matrix_counts=record.unattenuated_counts or record.matrix_counts)
                for record in update.earlier_sums
            ),
        )
        for update, row in zip(updates, find_attenuated_matrices(weighted), strict=True)
    )


def find_repeated_matrices(
    updates: Sequence[UpdateHeader], members: MemberSet, layout: RingLayout, rule: ExposureRule
) -> list[str]:
    """Return the matrices in which the repeats in a sum of `updates` cancel, and leave too few contributors."""
    if not any(record.is_repeated or record.repeated_matrices for update in updates for record in update.earlier_sums):
        return []
    indices: set[int] = set()
    group_sums: dict[SumId, dict[Key, EarlierSum]] = collections.defaultdict(dict)
    for update in updates:
        for record in update.earlier_sums:
            if record.group_index != ALL_GROUPS and len(record.matrix_counts) == len(layout.matrix_names):
                group_sums[record.round, record.group_index][update.signer] = record
    for group_index in {ALL_GROUPS, *(members.get_group_index(update.signer) for update in updates)}:
        selected = _select_group(updates, members, group_index)
        indices |= _find_exposed_indices(selected, {} if group_index == ALL_GROUPS else group_sums, layout, rule)
    return [layout.matrix_names[index] for index in sorted(indices)]


def _find_exposed_indices(
    updates: Sequence[UpdateHeader],
    group_sums: dict[SumId, dict[Key, EarlierSum]],
    layout: RingLayout,
    rule: ExposureRule,
) -> set[int]:
    """`group_sums` has all groups' records of the earlier sums that a combination may include."""
    keys, required_count = [update.signer for update in updates], rule.min_contributor_count
    is_contributor = _find_unknown_contributors(updates, layout, rule.max_change_ratio)
    earlier_sums: dict[tuple[int, int], dict[Key, EarlierSum]] = collections.defaultdict(dict)
    for update in updates:
        for record in update.earlier_sums:
            if not record.was_unmasked and len(record.matrix_counts) == len(layout.matrix_names):
                earlier_sums[record.round, record.group_index][update.signer] = record
    group_sums = {sum_id: records for sum_id, records in group_sums.items() if sum_id in earlier_sums}
    all_records = [item for records in (*earlier_sums.values(), *group_sums.values()) for item in records.values()]
    repeated_indices = [set(record.repeated_matrices) for record in all_records]
    indices = set()
    # Most matrices have the same contributors, so each combination is checked once.
    results: dict[object, bool] = {}
    for index, column in enumerate(is_contributor.T):
        if not (contributors := {keys[number] for number in np.flatnonzero(column)}):
            continue
        counts = tuple(record.matrix_counts[index] for record in all_records)
        repeats = tuple(index in item for item in repeated_indices)
        if (combination := (column.tobytes(), counts, repeats)) not in results:
            own_sums = {key: item for key, records in earlier_sums.items() if (item := _select_matrix(records, index))}
            matrix_sums = {sum_id: _select_matrix(records, index) for sum_id, records in group_sums.items()}
            results[combination] = _is_matrix_exposed(own_sums, matrix_sums, contributors, required_count)
        if results[combination]:
            indices.add(index)
    return indices


def _is_matrix_exposed(
    own_sums: dict[SumId, dict[Key, EarlierSum]], group_sums: SumRecords, contributors: set[Key], required_count: int
) -> bool:
    if any(exposes_difference(records, contributors, required_count) for records in own_sums.values()):
        return True
    multiple_ids = [key for key, records in own_sums.items() if is_safe_multiple(records, contributors, required_count)]
    # A multiple of an earlier sum adds only its deviations to the combinations.
    if any(is_safe_multiple(own_sums[key], contributors, required_count, own_sums.values()) for key in multiple_ids):
        return False
    return count_combination_contributors(group_sums, contributors, multiple_ids) < required_count


def _select_matrix(records: dict[Key, EarlierSum], index: int) -> dict[Key, EarlierSum]:
    """The result is empty if the earlier sum of that matrix was 0, as for a withheld one."""
    pairs = {key: divmod(record.matrix_counts[index], 2) for key, record in records.items()}
    # The deviation of a whole update says nothing about a matrix that all of its earlier contributors repeat exactly.
    is_exact = all(
        index in record.repeated_matrices or (record.is_repeated and record.is_exact)
        for key, record in records.items()
        if pairs[key][1]
    )
    return {
        key: replace(
            records[key],
            contributor_count=count,
            was_contributor=bool(own_count),
            is_repeated=records[key].is_repeated or index in records[key].repeated_matrices,
            is_exact=records[key].is_exact or (is_exact and index in records[key].repeated_matrices),
        )
        for key, (count, own_count) in pairs.items()
        if count
    }


def _select_group(updates: Sequence[UpdateHeader], members: MemberSet, group_index: int) -> list[UpdateHeader]:
    return [update for update in updates if group_index in (ALL_GROUPS, members.get_group_index(update.signer))]


def _find_unknown_contributors(
    updates: Sequence[UpdateHeader], layout: RingLayout, max_ratio: float
) -> NDArray[np.bool]:
    """Omit the steps that repeat a plain round. If no contributor remains, the negligible steps are the whole sum."""
    norms = _decode_trained_norms(updates, layout)
    is_known = np.zeros(norms.shape, bool)
    for row, update in zip(is_known, updates, strict=True):
        for record in update.earlier_sums:
            if record.was_unmasked:
                row |= record.is_repeated or np.isin(np.arange(len(row)), record.repeated_matrices)
    is_contributor = find_significant_changes(norms, max_ratio) & ~is_known
    is_remaining = find_significant_changes(np.where(is_known, 0.0, norms), max_ratio)
    return np.where(is_contributor.any(axis=0), is_contributor, is_remaining)


def _decode_trained_norms(updates: Sequence[UpdateHeader], layout: RingLayout) -> FloatArray:
    """The result has a row for each update, and a column for each matrix. It is 0 for a step of only weight decay."""
    norms = decode_summaries(layout, [item.amplitudes for item in updates]).norms
    is_decayed = create_decay_mask(layout, [item.decayed_matrices for item in updates])
    return np.where(is_decayed, 0.0, norms)
