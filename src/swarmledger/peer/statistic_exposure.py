"""A contributor's check that no combination of totals isolates a few sites. spec/statistics.md has the rule.

The ledger compares two totals with a common array name. Each contributor also compares all totals of one quantity, and
recognizes a renamed array by its own values. A statistic needs every contributor, so one refusal prevents the total.
"""

from collections.abc import Callable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from swarmledger.ledger.commands.statistic_records import Statistic
from swarmledger.ledger.signing import Key, Signer
from swarmledger.ledger.statistics import (
    ArrayValues,
    add_payloads,
    decode_total,
    describe_total,
    encode_arrays,
    list_histogram_names,
)
from swarmledger.masking.statistics import mask_payload

_ZERO_TOLERANCE = 1e-9
# Unrelated small counts are often equal at some site, and one site's refusal prevents the total.
_MIN_IDENTIFYING_BITS = 16


def isolates_sites(
    others: Sequence[Statistic], statistic: Statistic, get_site_id: Callable[[Key], Key], min_count: int
) -> bool:
    """Return whether `statistic` lets a combination with `others` depend on only a few sites.

    A few are below `min_count` in the difference of two totals, and one or two in any other combination.
    """
    rows = _create_rows([*others, statistic], get_site_id)
    earlier_rows = np.unique(rows[:-1], axis=0)
    difference_counts = np.abs(earlier_rows - rows[-1]).sum(axis=1)
    if not others or not difference_counts.all():
        return False
    if (difference_counts < min_count).any():
        return True
    return bool((_find_isolated_pairs(rows) & ~_find_isolated_pairs(earlier_rows)).any())


def recover_own_arrays(signer: Signer, study_id: bytes, statistic: Statistic, masked: bytes) -> dict[str, list[float]]:
    """Return the flattened values of `masked`, the site's own payload of `statistic`."""
    layout, count = statistic.definition.layout, len(statistic.keys)
    masks = mask_payload(signer, study_id, statistic, bytes(len(masked)))
    zeros = encode_arrays(layout, {spec.name: ArrayValues(spec.dtype, [0] * spec.size) for spec in layout}, count)
    # This is the total if all other contributors submit zeros.
    payload_sum = add_payloads(masked, [-int.from_bytes(masks), (count - 1) * int.from_bytes(zeros)])
    sums = describe_total(layout, total) if (total := decode_total(layout, payload_sum, count)) else {}
    return {name: np.ravel(values).tolist() for name, values in sums.items()}


def find_aliases(name: str, values: Sequence[float], own_arrays: Sequence[Mapping[str, Sequence[float]]]) -> set[str]:
    """Return `name`, and the names under which this site has submitted `values`, unless that may be by chance."""
    if sum(value.as_integer_ratio()[0].bit_length() for value in set(values)) < _MIN_IDENTIFYING_BITS:
        return {name}
    return {name, *(alias for arrays in own_arrays for alias, item in arrays.items() if item == values)}


def find_histogram_aliases(
    name: str, arrays: Mapping[str, Sequence[float]], own_arrays: Sequence[Mapping[str, Sequence[float]]]
) -> set[str]:
    """If `name` is a score histogram, return this site's earlier ones with the same class counts, of any model."""

    def list_class_counts(item: Mapping[str, Sequence[float]]) -> list[tuple[tuple[str, str], list[float]]]:
        return [(names, sorted(sum(item[key]) for key in names)) for names in list_histogram_names(item)]

    own_counts = [counts for names, counts in list_class_counts(arrays) if name in names and any(counts)]
    return {names[0] for item in own_arrays for names, counts in list_class_counts(item) if counts in own_counts}


def _create_rows(statistics: Sequence[Statistic], get_site_id: Callable[[Key], Key]) -> NDArray[np.float64]:
    """Return a row of flags for each statistic. Contributors with one site ID or one name share a column."""
    columns: dict[Key | str, int] = {}
    row_columns = []
    for statistic in statistics:
        row_columns.append(indices := list[int]())
        for site_id, name in zip(map(get_site_id, statistic.keys), statistic.member_names, strict=True):
            indices.append(columns.setdefault(site_id, columns.get(name, len(columns))))
            columns[name] = indices[-1]
    rows = np.zeros((len(statistics), len(columns)))
    for row, indices in zip(rows, row_columns, strict=True):
        row[indices] = 1
    return rows[:, rows.any(axis=0)]


def _find_isolated_pairs(rows: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Return for each two columns whether a nonzero combination of `rows` is zero in all other columns.

    That is so if their 2-by-2 block of the projection onto the null space of `rows` is singular.
    """
    projection = np.eye(rows.shape[1]) - np.linalg.pinv(rows, _ZERO_TOLERANCE) @ rows
    diagonal = projection.diagonal()
    return np.asarray(np.outer(diagonal, diagonal) - projection**2 < _ZERO_TOLERANCE)
