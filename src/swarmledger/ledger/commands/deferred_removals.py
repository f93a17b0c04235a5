"""Keeps the operators' approvals of a study's own removal that the consortium's removal of the same key has ended.

The site may return under its next key. Only the consortium's ledger knows that key, so each approver's peer then
approves the new removal and withdraws the deferred one, in one command (`consortium/reconciler.py`).
"""

from collections.abc import Collection, Iterable, Set

from msgspec.structs import replace

from swarmledger.ledger.commands.records import DeferredRemovals
from swarmledger.ledger.governance import Change, RemoveMember
from swarmledger.ledger.signing import Key


def defer_approvals(
    deferred: DeferredRemovals, ended: Change, approver_keys: Iterable[Key], causes: Collection[Change]
) -> DeferredRemovals:
    """Add the approvals of `ended`, if it is a study's own removal and one of `causes` follows the consortium's."""
    if not isinstance(ended, RemoveMember) or ended.follows_consortium:
        return deferred
    if replace(ended, follows_consortium=True) not in causes:
        return deferred
    return (*deferred, *((key, ended) for key in sorted(approver_keys) if (key, ended) not in deferred))


def withdraw_approvals(deferred: DeferredRemovals, key: Key, withdrawn: Collection[Change]) -> DeferredRemovals:
    return tuple(item for item in deferred if item[0] != key or item[1] not in withdrawn)


def prune_approvals(
    deferred: DeferredRemovals, remaining_keys: Set[Key], applied: Collection[Change]
) -> DeferredRemovals:
    """Keep those of `remaining_keys`, unless the other members' approvals have applied that removal."""
    return tuple((key, removal) for key, removal in deferred if key in remaining_keys and removal not in applied)
