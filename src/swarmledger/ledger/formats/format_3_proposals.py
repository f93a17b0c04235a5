"""The proposals of ledger formats 1 to 3, whose generation counts only the identical change. This must never change."""

import contextlib
import dataclasses
from collections.abc import Container, Iterable

from swarmledger.ledger.encoding import LedgerError, hash_value
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.governance import (
    AddMember,
    Change,
    Configuration,
    JoinChange,
    Proposal,
    RemoveMember,
    ReplaceMember,
    Revert,
    SetLifecycle,
    SetSettings,
    apply_change,
    check_difference,
    count_common_subjects,
    is_in_effect,
)
from swarmledger.ledger.signing import Key


def apply_proposal(configuration: Configuration, proposal: Proposal, format_version: int) -> Configuration:
    change_hash = hash_value(proposal.change)
    if proposal.generation != configuration.generations.get(change_hash, 0):
        raise LedgerError(f"proposal generation {proposal.generation} is not the current one")
    next_configuration = apply_change(configuration, proposal.change, format_version)
    check_difference(configuration, proposal.change, format_version)
    generations = {**configuration.generations, change_hash: proposal.generation + 1}
    return dataclasses.replace(next_configuration, generations=generations)


def needs_entries(genesis: Genesis, change: Change) -> bool:
    """Return whether `change` may be pending since these formats, and `is_leftover` cannot tell if it has ended."""
    return genesis.format_version < 4 and (isinstance(change, SetSettings | Revert) or change == SetLifecycle("finish"))


def may_precede_change(change: Change, applied_changes: Iterable[tuple[int, Change]]) -> bool:
    """Return whether a proposal of `change` may precede one of `applied_changes` that has one of its subjects.

    Each has the round of its entry. Only a revert shows when it was proposed: after the round of its target.
    """
    first_round = change.round + 1 if isinstance(change, Revert) else 0
    return any(number >= first_round and count_common_subjects(other, change) for number, other in applied_changes)


def is_leftover(configuration: Configuration, model_hash: bytes, former_keys: Container[Key], change: Change) -> bool:
    """Return whether a proposal of `change` may precede an entry of these formats that changed one of its subjects.

    That entry raised no generation, so only its result shows it.
    """
    members = configuration.members
    if isinstance(change, RemoveMember | ReplaceMember) and change.key not in members:
        return True
    if isinstance(change, JoinChange):
        namesake = members.find_by_name(change.member.name)
        is_name_taken = namesake is not None and (isinstance(change, AddMember) or namesake.key != change.key)
        return is_name_taken or change.member.key in members or change.member.key in former_keys
    # A peer that lacks the rounds after a revert's target has that model too.
    with contextlib.suppress(LedgerError):
        return not isinstance(change, Revert) and is_in_effect(configuration, model_hash, change)
    return False
