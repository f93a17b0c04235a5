"""Why a round merges nothing, and which settings would let it merge. Both follow from the contribution rule."""

import dataclasses
from collections.abc import Sequence

from msgspec.structs import replace

from swarmledger.ledger.contributions import ContributionRule, find_contributors
from swarmledger.ledger.encoding import Record
from swarmledger.ledger.entry import Entry, ExclusionReason, UpdateHeader
from swarmledger.ledger.masked_sums import MIN_SUM_UPDATE_COUNT
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.outliers import find_dominant_sites, find_dominant_unchanged_sites
from swarmledger.ledger.settings import DEFAULT_MAX_GROUP_SIZE, MAX_MASKED_GROUP_SIZE
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.sum_combinations import CANCELLING_WEIGHT_RATIO

_SEPARATING_WEIGHT_RATIO = 1.01 * CANCELLING_WEIGHT_RATIO

Exclusions = tuple[tuple[int, ExclusionReason], ...]


class NoMergeReport(Record, frozen=True):
    """The leader sends this for a stalled round, and every peer derives it from an entry. Members are indices here."""

    excluded: Exclusions
    """The reason of every member."""
    update_count: int
    """The updates that are no outliers."""
    unchanged_indices: tuple[int, ...]
    """The sites among those whose updates do not count as contributions."""
    dominant_indices: tuple[int, ...]
    """The outliers by their sample count. The others are outliers by their distance."""
    shortfall: tuple[int | None, int, int] | None
    """The group index, and the actual and required contributor count, of the sum that lacks the fewest."""
    sufficient_min_updates: int | None
    """The highest lower value of the setting with which these updates would be merged."""
    sufficient_group_size: int | None
    """A higher `max_group_size` with which these updates would be merged."""
    repeating_indices: tuple[int, ...] = ()
    """The sites that repeat an earlier update, in a sum with too few contributors for reweighting to hide that."""
    has_assumed_repeats: bool = False
    """Whether one of those sites may count as repeating only because its step has the earlier length."""


def explain_no_merge(state: StudyState, updates: Sequence[UpdateHeader], excluded: Exclusions) -> NoMergeReport:
    """`updates` are all that the round after `state` has received, with the outliers."""
    indices = state.members.indices
    rule = state.contribution_rule
    outlier_indices = {index for index, reason in excluded if reason is ExclusionReason.OUTLIER}
    admitted = [update for update in updates if indices[update.signer] not in outlier_indices]
    contributors = find_contributors(admitted, state.settings)
    unchanged_keys = {update.signer for update in admitted} - contributors if contributors else set()
    max_ratio = state.settings.effective_sample_count_ratio
    dominant_keys = find_dominant_sites(updates, max_ratio) | find_dominant_unchanged_sites(updates, max_ratio)
    shortfalls = rule.select_updates(admitted).shortfalls
    counts = [
        (item.group_index, item.contributor_count, item.required_count)
        for item in shortfalls
        if item.reason is ExclusionReason.TOO_FEW_UPDATES
    ]
    repeating_keys = _find_repeating_sites(rule, admitted)
    return NoMergeReport(
        excluded=excluded,
        update_count=len(admitted),
        unchanged_indices=tuple(sorted(indices[key] for key in unchanged_keys)),
        dominant_indices=tuple(sorted(outlier_indices.intersection(indices[key] for key in dominant_keys))),
        shortfall=min(counts, key=lambda item: item[2] - item[1], default=None),
        sufficient_min_updates=_find_min_updates(rule, admitted, {item.contributor_count for item in shortfalls}),
        sufficient_group_size=_find_group_size(rule, admitted),
        repeating_indices=tuple(sorted(indices[key] for key in repeating_keys)),
        has_assumed_repeats=any(
            not record.is_verified or not (record.is_exact or record.deviation_level)
            for update in admitted
            if update.signer in repeating_keys
            for record in update.earlier_sums
        ),
    )


def explain_entry(state: StudyState, entry: Entry | None) -> NoMergeReport | None:
    """Return None unless `entry`, which led to `state`, has neither merged an update nor applied a change."""
    if entry is None or entry.updates or entry.proposals:
        return None
    listed = [update for item in entry.decisions if item.masked_list for update in item.masked_list.updates]
    updates = {update.signer: update for update in (*listed, *entry.excluded_updates)}
    return explain_no_merge(state, list(updates.values()), entry.excluded)


def _find_min_updates(rule: ContributionRule, updates: Sequence[UpdateHeader], counts: set[int]) -> int | None:
    """`counts` are the contributor counts of the sums that were too small."""
    lowest_count = MIN_SUM_UPDATE_COUNT if rule.settings.secure_aggregation else 1
    for count in sorted({*counts, lowest_count}, reverse=True):
        if lowest_count <= count < rule.min_updates and _is_merged(
            dataclasses.replace(rule, min_updates=count), updates
        ):
            return count
    return None


def _find_group_size(rule: ContributionRule, updates: Sequence[UpdateHeader]) -> int | None:
    max_size = MAX_MASKED_GROUP_SIZE if rule.settings.secure_aggregation else DEFAULT_MAX_GROUP_SIZE
    group_size = min(len(rule.members), max_size)
    if rule.members.group_count == 1 or _is_merged(rule, updates):
        return None
    members = MemberSet(tuple(rule.members), group_size)
    return group_size if _is_merged(dataclasses.replace(rule, members=members), updates) else None


def _find_repeating_sites(rule: ContributionRule, updates: Sequence[UpdateHeader]) -> set[Key]:
    """Apply the rule to weights that differ so much that a difference of two sums cancels only one update."""
    reweighted = list(updates)
    repeating_keys: set[Key] = set()
    for index, update in enumerate(updates):
        if repeat := next((record for record in update.earlier_sums if record.is_repeated), None):
            factor = _SEPARATING_WEIGHT_RATIO ** len(repeating_keys) / (repeat.weight_ratio or 1)
            records = tuple(replace(item, weight_ratio=factor * item.weight_ratio) for item in update.earlier_sums)
            reweighted[index] = replace(update, earlier_sums=records)
            repeating_keys.add(update.signer)
    for selection in map(rule.select_updates, (updates, reweighted)):
        repeating_keys = {key for key in repeating_keys if selection.get_reason(key) is ExclusionReason.REPEATED_UPDATE}
    return repeating_keys


def _is_merged(rule: ContributionRule, updates: Sequence[UpdateHeader]) -> bool:
    return bool(rule.select_updates(updates).updates)
