"""The proposals of ledger formats 1 to 3, whose generation counts only the identical change. This must never change."""

import contextlib
import dataclasses
from collections.abc import Container

import msgspec

from swarmledger.ledger.encoding import LedgerError, hash_value
from swarmledger.ledger.governance import (
    AddMember,
    Change,
    Configuration,
    JoinChange,
    Proposal,
    RemoveMember,
    ReplaceMember,
    SetSettings,
    apply_change,
    check_difference,
    count_common_subjects,
    is_in_effect,
)
from swarmledger.ledger.settings import StudySettings, flatten_table
from swarmledger.ledger.signing import Key


def apply_proposal(configuration: Configuration, proposal: Proposal, format_version: int) -> Configuration:
    change_hash = hash_value(proposal.change)
    if proposal.generation != configuration.generations.get(change_hash, 0):
        raise LedgerError(f"proposal generation {proposal.generation} is not the current one")
    next_configuration = apply_change(configuration, proposal.change, format_version)
    check_difference(configuration, proposal.change, format_version)
    generations = {**configuration.generations, change_hash: proposal.generation + 1}
    return dataclasses.replace(next_configuration, generations=generations)


def has_changed_setting(initial_settings: StudySettings, configuration: Configuration, change: Change) -> bool:
    """Return whether only entries of these formats have changed a setting of `change`, before or after its proposal."""
    if not isinstance(change, SetSettings):
        return False
    if configuration.get_generation(change) != configuration.generations.get(hash_value(change), 0):
        return False
    initial, current = (
        dict(flatten_table(msgspec.to_builtins(item))) for item in (initial_settings, configuration.settings)
    )
    # A key may have returned to its initial value. `generations` shows that only by the hash of the whole change.
    for keys in (change.values, *([key] for key in change.values)):
        if hash_value(SetSettings({key: current.get(key) for key in keys})) in configuration.generations:
            return True
    changed_keys = (key for key in initial | current if initial.get(key) != current.get(key))
    return count_common_subjects(SetSettings(dict.fromkeys(changed_keys)), change) > 0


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
    with contextlib.suppress(LedgerError):
        return is_in_effect(configuration, model_hash, change)
    return False
