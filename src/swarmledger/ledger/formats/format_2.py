"""The rule that the masked lists of ledger format 2 satisfy. It must never change."""

import collections
from collections.abc import Sequence

from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.members import MemberSet

_MIN_SITE_COUNT = 3


def is_summable(members: MemberSet, updates: Sequence[UpdateHeader]) -> bool:
    """Return whether each group's sum, and its difference from each earlier sum, has no site or at least three."""
    groups = collections.defaultdict(list)
    for update in updates:
        groups[members.get_group_index(update.signer)].append(update)
    return bool(groups) and all(map(_is_group_summable, groups.values()))


def _is_group_summable(updates: list[UpdateHeader]) -> bool:
    changed_count = sum(update.distance > 0 for update in updates) or len(updates)
    earlier_sums = [earlier for update in updates for earlier in update.earlier_sums]
    common_counts = collections.Counter((earlier.round, earlier.group_index) for earlier in earlier_sums)
    repeat_counts = collections.Counter(earlier for earlier in earlier_sums if earlier.is_repeated)
    for earlier, repeat_count in repeat_counts.items():
        site_count = earlier.changed_count + changed_count - common_counts[earlier.round, earlier.group_index]
        if 0 < site_count - repeat_count < _MIN_SITE_COUNT:
            return False
    return changed_count >= _MIN_SITE_COUNT
