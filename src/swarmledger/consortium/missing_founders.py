"""What the members do by themselves if a founder has left a study whose first merge waits for every founder.

All studies with one initial model must take their first sums from the same sites (`first_sums.py`). So either all of
them wait for the founder's return, or all of them lower `min_first_updates` to the remaining sites and admit no
other site. Each site compares all of them before either approval, so a majority cannot decide differently in two
studies.
"""

import enum
from collections.abc import Callable, Sequence
from typing import NamedTuple

from swarmledger.consortium.first_sums import FirstSum
from swarmledger.ledger.governance import Change, JoinChange, SetSettings
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState


class FounderAction(enum.Enum):
    ADMIT = enum.auto()
    """A founder's site may join again."""
    LOWER = enum.auto()
    WAIT = enum.auto()


class RelatedStudy(NamedTuple):
    first_sum: FirstSum
    state: StudyState | None
    """That of its running peer."""
    is_current: bool
    """False if it should run, and this site may lack some of its records."""


def lacks_founder(history: History) -> bool:
    state = history.state
    return _awaits_first_sum(state) and len(state.members) < len(history.genesis.founders)


def create_lowering(state: StudyState) -> SetSettings:
    return SetSettings({"min_first_updates": len(state.members)})


def is_outdated_lowering(state: StudyState, change: Change) -> bool:
    """Return whether `change` sets only a count that a later departure has made unreachable."""
    if not isinstance(change, SetSettings) or change.values.keys() != {"min_first_updates"}:
        return False
    return isinstance(count := change.values["min_first_updates"], int) and count > len(state.members)


def find_summed_site_ids(
    state: StudyState, related: Sequence[RelatedStudy], get_site_id: Callable[[Key], Key]
) -> frozenset[Key]:
    """Return the sites of the other studies' first sums, if their admission makes `state` wait for exactly those."""
    sums = _list_fixed_sums(related)
    if None in sums or not all(item.is_current for item in related):
        return frozenset()
    site_id_sets = {frozenset(map(get_site_id, keys)) for keys in sums if keys}
    site_ids = site_id_sets.pop() if len(site_id_sets) == 1 else frozenset()
    has_subset = site_ids.issuperset(map(get_site_id, state.members.keys))
    return site_ids if has_subset and len(site_ids) <= (state.settings.min_first_updates or 0) else frozenset()


def select_action(
    study: History, related: Sequence[RelatedStudy], get_site_id: Callable[[Key], Key], may_founder_return: bool
) -> FounderAction:
    """`study` lacks a founder, and `may_founder_return` says whether that site could join it again now."""
    state, founder_count = study.state, len(study.genesis.founders)
    if not all(item.is_current for item in related):
        return FounderAction.WAIT
    waiting = [item.state for item in related if item.state and _awaits_first_sum(item.state)]
    sums = _list_fixed_sums(related)
    site_ids = set(map(get_site_id, state.members.keys))
    is_lowering = any(_is_lowering(item, founder_count) for item in (state, *waiting))
    # An empty set stands for a study that has finished without a sum.
    is_lowering |= any(keys and len(keys) < founder_count for keys in sums)
    is_possible = all(keys is not None and (not keys or set(map(get_site_id, keys)) == site_ids) for keys in sums)
    is_possible &= all(_may_lower(item, state) for item in (state, *waiting))
    if is_possible and (is_lowering or not may_founder_return) and len(state.members) < state.min_updates:
        return FounderAction.LOWER
    return FounderAction.WAIT if is_lowering else FounderAction.ADMIT


def _list_fixed_sums(related: Sequence[RelatedStudy]) -> list[frozenset[Key] | None]:
    return [item.first_sum.keys for item in related if not (item.state and _awaits_first_sum(item.state))]


def _awaits_first_sum(state: StudyState) -> bool:
    return state.needs_first_updates and not state.is_finished


def _is_lowering(state: StudyState, founder_count: int) -> bool:
    changes = (item.proposal.change for item in state.command_state.proposals)
    return (state.settings.min_first_updates or 0) < founder_count or create_lowering(state) in changes


def _may_lower(state: StudyState, reference: StudyState) -> bool:
    """Return whether `state` has the members of `reference`, and can take its first sum from exactly those."""
    members, settings = state.members, state.settings
    if set(members.keys) != set(reference.members.keys) or (settings.min_updates or 0) > len(members):
        return False
    if any(isinstance(item.proposal.change, JoinChange) for item in state.command_state.proposals):
        return False
    # The sum of a decided list may have been unmasked, even if no entry has merged it.
    has_list = state.masked_list is not None or state.previous_masked_list is not None
    return settings.min_first_updates == len(members) or (not has_list and len(members) < state.min_updates)
