"""Who merges which chunk. The plan affects traffic only: the merged bytes do not depend on it.

Each group has one owner per chunk, which sums that chunk of the group's updates. One of those owners, the combiner,
adds the groups' sums. The chunks are dealt to the columns in turn wherever the weights allow it, so that the owners of
a chunk in different groups are already connected. A column in which most members have no weight gets no turn.
"""

import functools
import heapq
from collections.abc import Sequence

# Spreads the chunks of one column over the groups. Any odd number works, as group counts are powers of two.
_COMBINER_STRIDE = 11


class MergePlan:
    """Members are indices into the round's member list; member i is in group i % group_count.

    Excluding an owner moves only that owner's chunks, so that no other transfer is repeated.
    """

    def __init__(self, chunk_count: int, group_count: int, weights: bytes, excluded: Sequence[int] = ()) -> None:
        self.chunk_count = chunk_count
        self.group_count = group_count
        self._weights = weights
        self._excluded = tuple(excluded)
        self._width = len(weights) // group_count
        self._columns = _list_owning_columns(weights, group_count)
        self._owners: dict[int, list[int]] = {}

    @functools.cached_property
    def active_owners(self) -> list[int]:
        excluded = set(self._excluded)
        return [member for member, weight in enumerate(self._weights) if weight and member not in excluded]

    @functools.cached_property
    def active_groups(self) -> list[int]:
        return sorted({member % self.group_count for member in self.active_owners})

    @functools.cached_property
    def _column_groups(self) -> list[list[int]]:
        """For each column, the groups whose member in that column is an owner."""
        groups: list[list[int]] = [[] for _ in range(self._width + 1)]
        for member in self.active_owners:
            groups[member // self.group_count].append(member % self.group_count)
        return groups

    def get_owners(self, group: int) -> list[int]:
        """Return the owner of each chunk in `group`, or an empty list if the group has no owner."""
        if group not in self._owners:
            excluded = tuple(
                member // self.group_count for member in self._excluded if member % self.group_count == group
            )
            weights = self._weights[group :: self.group_count]
            columns = (
                _assign_chunks(self.chunk_count, self._columns, weights, excluded)
                if group in self.active_groups
                else ()
            )
            self._owners[group] = [column * self.group_count + group for column in columns]
        return self._owners[group]

    def get_combiner(self, index: int) -> int:
        """Prefer an owner in the chunk's own column. Any other would get every group's sum through a relay.

        If few columns own chunks, a combiner takes several in a row, so that it needs few requests for their sums.
        """
        row, turn = divmod(index, len(self._columns))
        column = self._columns[turn]
        rank = row // round(self._width / len(self._columns)) + _COMBINER_STRIDE * column
        group = self.active_groups[rank % len(self.active_groups)]
        groups = self._column_groups[column]
        if group not in groups and 2 * len(groups) > len(self.active_groups):
            group = groups[rank % len(groups)]
        return self.get_owners(group)[index]

    def list_inherited_chunks(self, heir: int) -> dict[int, list[int]]:
        """Return, for each other owner in the group of `heir`, the chunks that `heir` gets if only that one fails."""
        group = heir % self.group_count
        chunks: dict[int, list[int]] = {
            member: [] for member in self.active_owners if member % self.group_count == group
        }
        for index, owner in enumerate(self.get_owners(group)):
            chunks[owner].append(index)
        inherited = {}
        for owner, indices in chunks.items() if heir in chunks else ():
            if owner != heir:
                counts = {member: len(owned) for member, owned in chunks.items() if member != owner}
                heirs = _choose_heirs(len(indices), counts, self._weights)
                inherited[owner] = [index for index, member in zip(indices, heirs, strict=True) if member == heir]
        return inherited


@functools.lru_cache(maxsize=16)
def _assign_chunks(
    chunk_count: int, columns: Sequence[int], weights: bytes, excluded: tuple[int, ...]
) -> Sequence[int]:
    """Return the column of each chunk's owner in a group. Most groups have equal `weights`, round after round."""
    chunks: dict[int, list[int]] = {column: [] for column, weight in enumerate(weights) if weight}
    total_weight = sum(weights)
    overflow = []
    for index in range(chunk_count):
        column = columns[index % len(columns)]
        if column in chunks and len(chunks[column]) * total_weight < chunk_count * weights[column]:
            chunks[column].append(index)
        else:
            overflow.append(index)
    _spread_chunks(overflow, chunks, weights)
    for column in excluded:
        if column in chunks:
            _spread_chunks(sorted(chunks.pop(column)), chunks, weights)
    owners = [0] * chunk_count
    for column, indices in chunks.items():
        for index in indices:
            owners[index] = column
    return tuple(owners)


def _spread_chunks(indices: list[int], chunks: dict[int, list[int]], weights: bytes) -> None:
    heirs = _choose_heirs(len(indices), {owner: len(owned) for owner, owned in chunks.items()}, weights)
    for index, owner in zip(indices, heirs, strict=True):
        chunks[owner].append(index)


def _choose_heirs(chunk_count: int, counts: dict[int, int], weights: bytes) -> list[int]:
    """Give each chunk to the owner that then has the lowest load for its weight, and add it to `counts`."""
    loads = [((count + 1) / weights[owner], owner) for owner, count in counts.items()]
    heapq.heapify(loads)
    heirs = []
    for _ in range(chunk_count):
        heirs.append(owner := loads[0][1])
        counts[owner] += 1
        heapq.heapreplace(loads, ((counts[owner] + 1) / weights[owner], owner))
    return heirs


def _list_owning_columns(weights: bytes, group_count: int) -> Sequence[int]:
    """Return the complete columns in which at least half of the members have a weight. One group uses all columns."""
    columns = range(len(weights) // group_count)
    if group_count == 1:
        return columns
    idle_counts = [weights.count(0, column * group_count, (column + 1) * group_count) for column in columns]
    return tuple(column for column in columns if 2 * idle_counts[column] <= group_count) or columns
