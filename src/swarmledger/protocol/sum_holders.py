"""Which members hold a masked sum before its list is decided.

After the decision no update can be dropped, and a failed owner's own update exists only in its sums. So other owners
keep copies of them. They are far apart in the member order, because adjacent members often share a region.
"""

from collections.abc import Iterable

from swarmledger.ledger.entry import MaskedList, UpdateHeader, compute_merge_id
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.protocol.reports import compute_plan_id

# Each copy adds one owner's share to every member's traffic: 2.5% with 40 owners.
_MAX_COPY_COUNT = 2


def assign_sum_holders(
    members: MemberSet, group_index: int, weights: bytes, excluded: tuple[int, ...], updates: Iterable[UpdateHeader]
) -> dict[Key, list[Key]]:
    """Return the holders of the masked sums of each owner in a group, starting with that owner.

    The copy of a sole owner goes to a listed site. Copies beyond the failures that a commit survives are left out.
    """
    group = members.get_group(group_index)
    owners = [key for key in group if weights[members.indices[key]] and members.indices[key] not in excluded]
    holders = list(owners)
    if len(owners) == 1:
        holders += [update.signer for update in updates if update.signer in group and update.signer != owners[0]][:1]
    holder_count = min(len(holders), 1 + min(_MAX_COPY_COUNT, len(members) - members.majority))
    offsets = [number * len(holders) // holder_count for number in range(holder_count)]
    return {key: [holders[(index + offset) % len(holders)] for offset in offsets] for index, key in enumerate(owners)}


def compute_list_plan_id(parent_hash: bytes, masked: MaskedList) -> bytes:
    """Return the `stored_plan_id` of the members that hold their shares and masked sums for `masked`."""
    merge_id = compute_merge_id(parent_hash, masked.updates, masked.scale)
    return compute_plan_id(merge_id, masked.owner_weights, masked.excluded_owners)
