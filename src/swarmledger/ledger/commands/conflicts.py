"""Which changes contradict each other. A site approves at most one of two such changes, so only one has a majority."""

import contextlib
from collections.abc import Collection
from typing import Any

from swarmledger.ledger.encoding import LedgerError, encode_value
from swarmledger.ledger.governance import (
    Change,
    Configuration,
    MembershipChange,
    SetSettings,
    apply_change,
    count_common_subjects,
)
from swarmledger.ledger.settings import StudySettings, update_settings


def find_incompatibility(configuration: Configuration, change: Change, others: Collection[Change]) -> str | None:
    """Return why `change`, which is valid in `configuration`, is invalid after `others`.

    The others that contradict it do not count, because an approval of `change` replaces theirs.
    """
    if not isinstance(change, SetSettings | MembershipChange):
        return None
    combined = configuration
    for other in others:
        is_relevant = isinstance(other, SetSettings | MembershipChange) and other != change
        if is_relevant and not is_contradiction(configuration.settings, change, other):
            with contextlib.suppress(LedgerError):
                combined = apply_change(combined, other)
    try:
        apply_change(combined, change)
    except LedgerError as error:
        return str(error)
    return None


def is_combination_valid(configuration: Configuration, changes: Collection[Change]) -> bool:
    try:
        for change in changes:
            if isinstance(change, SetSettings | MembershipChange):
                configuration = apply_change(configuration, change)
    except LedgerError:
        return False
    return True


def list_omitted_retention_keys(settings: StudySettings, replaced: Change, correction: Change) -> list[str]:
    """Return the keys of `replaced` without which `correction` may prune models that both in order would keep."""
    if not (isinstance(replaced, SetSettings) and isinstance(correction, SetSettings)):
        return []
    if not is_contradiction(settings, replaced, correction):
        return []
    replaced_values, values = _select_retention_values(replaced), _select_retention_values(correction)
    if omitted_keys := sorted(replaced_values.keys() - values.keys()):
        with contextlib.suppress(LedgerError):
            combined = update_settings(update_settings(settings, replaced_values), values).retention
            if update_settings(settings, values).retention.includes_policy(combined):
                return []
    return omitted_keys


def _select_retention_values(change: SetSettings) -> dict[str, Any]:
    return {key: value for key, value in change.values.items() if key.split(".")[0] == "retention"}


def is_contradiction(settings: StudySettings, first: Change, second: Change) -> bool:
    """Two changes of one setting agree if their order has no effect on the result."""
    if not count_common_subjects(first, second) or encode_value(first) == encode_value(second):
        return False
    if not (isinstance(first, SetSettings) and isinstance(second, SetSettings)):
        return True
    try:
        forward = update_settings(update_settings(settings, first.values), second.values)
        backward = update_settings(update_settings(settings, second.values), first.values)
    except LedgerError:
        return True
    return encode_value(forward) != encode_value(backward)
