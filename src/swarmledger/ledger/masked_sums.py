"""Which lists of updates secure aggregation may unmask, and which member sets it supports.

Each group has its own masks, so the members see one sum per group.
"""

import collections
from collections.abc import Iterable
from typing import Protocol, TypeVar

from swarmledger.ledger.encoding import LedgerError, Record
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key, is_exchange_key

MIN_SUM_UPDATE_COUNT = 3
"""From a sum of two updates, each of the two sites can compute the other's."""

ALL_GROUPS = -1


class EarlierSum(Record, frozen=True):
    """A sum of a decided list, which had an update of the same site from the same base model.

    `group_index` is ALL_GROUPS for the total of several groups. `changed_count` is the sum's number of updates at a
    distance above 0, and `was_contributor` says whether the site is among its `contributor_count` contributors.
    `is_repeated` says that the site's two updates have equal values, and in format 2 also an equal weight.
    `weight_ratio` is then the new weight divided by the earlier one.
    """

    round: int
    group_index: int
    changed_count: int
    is_repeated: bool
    weight_ratio: float = 1.0
    contributor_count: int = 0
    was_contributor: bool = False


class _Update(Protocol):
    @property
    def signer(self) -> Key: ...
    @property
    def distance(self) -> float: ...
    @property
    def sample_count(self) -> int: ...
    @property
    def earlier_sums(self) -> tuple[EarlierSum, ...]: ...


UpdateT = TypeVar("UpdateT", bound=_Update)


def select_summable_updates(members: MemberSet, updates: Iterable[UpdateT]) -> list[UpdateT]:
    """Return the `updates` whose groups' sums expose none of them, in their order."""
    updates = list(updates)
    groups = collections.defaultdict(list)
    for update in updates:
        groups[members.get_group_index(update.signer)].append(update)
    selected_keys = {update.signer for group in groups.values() for update in _select_group_updates(group)}
    return [update for update in updates if update.signer in selected_keys]


def _select_group_updates(updates: list[UpdateT]) -> list[UpdateT]:
    """An update at distance 0 hides no other, and a repeated one cancels in the difference from its earlier sum.

    That difference must have updates of no site or of enough sites. Leaving out a repeated update adds its site, and
    the largest one hides the others best.
    """
    while (changed_count := sum(update.distance > 0 for update in updates) or len(updates)) >= MIN_SUM_UPDATE_COUNT:
        earlier_sums = [earlier for update in updates for earlier in update.earlier_sums]
        common_counts = collections.Counter((earlier.round, earlier.group_index) for earlier in earlier_sums)
        repeat_counts = collections.Counter(earlier for earlier in earlier_sums if earlier.is_repeated)
        exposing_sums = set()
        for earlier, repeat_count in repeat_counts.items():
            site_count = earlier.changed_count + changed_count - common_counts[earlier.round, earlier.group_index]
            if 0 < site_count - repeat_count < MIN_SUM_UPDATE_COUNT:
                exposing_sums.add(earlier)
        if not exposing_sums:
            return updates
        repeats = (update for update in updates if not exposing_sums.isdisjoint(update.earlier_sums))
        updates.remove(max(repeats, key=lambda update: (update.sample_count * update.distance, update.signer)))
    return []


def check_masking_members(members: MemberSet) -> None:
    if (group_size := len(members) // members.group_count) < MIN_SUM_UPDATE_COUNT:
        subject = "the study" if members.group_count == 1 else "with this max_group_size, the smallest group"
        raise LedgerError(
            f"secure_aggregation needs at least {MIN_SUM_UPDATE_COUNT} members in each group, because a sum of fewer "
            f"updates exposes them, and {subject} would have {group_size}"
        )
    for member in members:
        if not is_exchange_key(member.key):
            raise LedgerError(f"secure_aggregation needs a valid Ed25519 key, which {member.name!r} does not have")
