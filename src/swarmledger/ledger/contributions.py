"""The contribution rule: every sum that a round reveals has the contributions of no site, or of enough sites.

| Sum | Fewest contributors |
|---|---|
| The merged model | `min_updates` |
| With secure aggregation, each group's sum | `min_group_updates` |
| A weighted difference of a sum and an earlier masked sum from the same base model | `min_group_updates` |
| A sum minus a combination of several such sums | `min_group_updates` |
| A masked sum without the updates that an earlier round received unmasked | `min_group_updates` |

The rule reads only signed headers and the previous state, so every voter and auditor reaches the leader's result.
"""

import collections
import dataclasses
import math
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import ExclusionReason, UpdateHeader
from swarmledger.ledger.formats.rules import FormatRules
from swarmledger.ledger.masked_sums import ALL_GROUPS, MIN_SUM_UPDATE_COUNT, UNRESOLVED_DEVIATION_LEVEL, EarlierSum
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.signing import Key
from swarmledger.ledger.sum_combinations import (
    SumRecords,
    count_cancelled_ratios,
    count_combination_contributors,
    find_distinct_repeats,
)
from swarmledger.ledger.update_weights import WeightLimits, compute_weight_limits, limit_weight_ratios

_MAX_DEVIATION_LEVEL_GAP = 5
"""A deviation counts beside one that is up to 32 times as large, and never beside one that is 64 times as large."""
_MAX_LEVEL_GAP_WITH_SPARE_SITES = 1
"""The gap for a sum that the next round can merge with other weights, so that its refusal costs only a round."""
WEIGHT_FACTOR_COUNT = 12
"""The most factors by which a round multiplies the sites' weights."""


class Shortfall(NamedTuple):
    """A sum of the updates of `keys` that has only `contributor_count` of `required_count` contributors.

    `group_index` is None for the merged model. With REPEATED_UPDATE, the count is that of a difference of two sums.
    """

    reason: ExclusionReason
    group_index: int | None
    keys: frozenset[Key]
    contributor_count: int
    required_count: int


class Selection(NamedTuple):
    """The `updates` that a round may merge, possibly none, and the `shortfalls` that leave out all others."""

    updates: list[UpdateHeader]
    shortfalls: list[Shortfall]

    def get_reason(self, key: Key) -> ExclusionReason | None:
        return next((shortfall.reason for shortfall in self.shortfalls if key in shortfall.keys), None)


def find_contributors(updates: Sequence[UpdateHeader], settings: StudySettings) -> set[Key]:
    """Return the signers of the updates that change the weights enough to hide the others in their sum.

    The weights are the matrices, because a forward pass alone changes BatchNorm statistics. If no update changes a
    matrix, they are all floats. A change is negligible if the largest one is `max_distance_ratio` times as large.
    """
    has_matrix_change = any(update.matrix_distance for update in updates)
    changes = {update.signer: update.matrix_distance if has_matrix_change else update.distance for update in updates}
    negligible_change = 0.0
    if settings.max_distance_ratio and changes:
        # The merge shortens a clipped update, so that it outweighs the others less.
        largest_change = min(max(changes.values()), settings.effective_clip_distance)
        negligible_change = largest_change / settings.max_distance_ratio
    return {key for key, change in changes.items() if change > negligible_change or change == math.inf}


@dataclasses.dataclass(frozen=True)
class ContributionRule:
    """The rule for the open round. `min_updates` is the value in effect."""

    members: MemberSet
    settings: StudySettings
    min_updates: int
    format_rules: FormatRules

    @property
    def min_group_updates(self) -> int:
        """A majority of a group can recover its seeds, so more contributors would withstand no more colluders."""
        group_size = len(self.members) // self.members.group_count
        return max(MIN_SUM_UPDATE_COUNT, min(self.min_updates, group_size // 2 + 2))

    def compute_weight_limits(self, updates: Collection[UpdateHeader]) -> WeightLimits:
        return compute_weight_limits(updates, self.members, self.settings, self.format_rules)

    def select_updates(self, updates: Iterable[UpdateHeader]) -> Selection:
        """Keep the order of `updates`, which has no outliers."""
        listed = {update.signer: update for update in updates}
        if not any(update.earlier_sums for update in listed.values()):
            return self._select_weighted_updates([*listed.values()])
        weighted = limit_weight_ratios(listed.values(), limits := self.compute_weight_limits(listed.values()))
        selection = self._select_weighted_updates(weighted)
        selected = [listed[update.signer] for update in selection.updates]
        # Without the excluded groups, the medians can give the remaining updates other weights.
        if 0 < len(selected) < len(listed) and self.compute_weight_limits(selected) != limits:
            remaining = self.select_updates(selected)
            return Selection(remaining.updates, selection.shortfalls + remaining.shortfalls)
        return Selection(selected, selection.shortfalls)

    def _select_weighted_updates(self, selected: list[UpdateHeader]) -> Selection:
        shortfalls = []
        if self.settings.secure_aggregation:
            groups = collections.defaultdict(list)
            for update in selected:
                groups[self.members.get_group_index(update.signer)].append(update)
            earlier_sums = _collect_masked_records(selected)
            for group_index, group_updates in sorted(groups.items()):
                shortfall = self._find_shortfall(group_updates, group_index, self.min_group_updates)
                if shortfall := shortfall or self._find_combination_shortfall(group_updates, group_index, earlier_sums):
                    shortfalls.append(shortfall)
            excluded_keys = {key for shortfall in shortfalls for key in shortfall.keys}
            selected = [update for update in selected if update.signer not in excluded_keys]
        if selected or not shortfalls:
            shortfall = self._find_shortfall(selected, None, self.min_updates)
            if not (shortfall or self.settings.secure_aggregation):
                shortfall = self._find_combination_shortfall(selected, None, _collect_masked_records(selected))
            if shortfall:
                return Selection([], [*shortfalls, shortfall])
        return Selection(selected, shortfalls)

    def check_updates(self, subject: str, updates: Sequence[UpdateHeader]) -> None:
        """Raise LedgerError unless all of `updates` may be merged."""
        for shortfall in self.select_updates(updates).shortfalls:
            is_difference = shortfall.reason == ExclusionReason.REPEATED_UPDATE
            raise LedgerError(
                f"{subject} reveals {'a difference of sums' if is_difference else 'a sum'} with "
                f"{shortfall.contributor_count} contributors; min_updates requires {shortfall.required_count}"
            )

    def _find_shortfall(
        self, updates: Sequence[UpdateHeader], group_index: int | None, required_count: int
    ) -> Shortfall | None:
        keys = frozenset(update.signer for update in updates)
        contributors = find_contributors(updates, self.settings)
        # A sum of only unchanged updates reveals nothing. It records the scores of a round that only evaluates.
        if (count := len(contributors or keys)) < required_count:
            return Shortfall(ExclusionReason.TOO_FEW_UPDATES, group_index, keys, count, required_count)
        unmasked_keys = _find_plain_repeats(updates)
        contributors -= unmasked_keys
        # A merge of only such repeats would nearly recreate the plain round's model, under a hash that hides that.
        if unmasked_keys and len(contributors) < self.min_group_updates:
            return Shortfall(
                ExclusionReason.REPEATED_UPDATE, group_index, keys, len(contributors), self.min_group_updates
            )
        changed_count = sum(update.distance > 0 for update in updates)
        earlier_sums = _collect_masked_records(updates)
        can_reweight = self._can_reweight(earlier_sums, contributors, group_index)
        max_level_gap = _MAX_LEVEL_GAP_WITH_SPARE_SITES if can_reweight else _MAX_DEVIATION_LEVEL_GAP
        for records in earlier_sums.values():
            if _is_same_sum(records, changed_count):
                if _hides_deviations(records, self.min_group_updates, max_level_gap):
                    continue
            if (count := _count_difference_contributors(records, contributors)) < self.min_group_updates:
                return Shortfall(ExclusionReason.REPEATED_UPDATE, group_index, keys, count, self.min_group_updates)
        return None

    def _can_reweight(self, earlier_sums: SumRecords, contributors: set[Key], group_index: int | None) -> bool:
        """Return whether the rule certainly accepts the same updates with other weight factors."""
        if self.settings.secure_aggregation:
            # A masked total has no spare sites of its own, and a combination of two sums can cancel the spare ones.
            if group_index is None or len(find_distinct_repeats(earlier_sums, contributors)) > 1:
                return False
        return len(contributors) - math.ceil(len(contributors) / WEIGHT_FACTOR_COUNT) >= self.min_group_updates

    def _find_combination_shortfall(
        self, updates: Sequence[UpdateHeader], group_index: int | None, earlier_sums: SumRecords
    ) -> Shortfall | None:
        """`updates` are a group's or a plain round's, without another shortfall. `earlier_sums` is the round's."""
        unmasked_keys = _find_plain_repeats(updates)
        contributors = find_contributors(updates, self.settings) - unmasked_keys
        changed_count = sum(update.distance > 0 for update in updates)
        own_sums, required_count = _collect_masked_records(updates), self.min_group_updates
        multiple_ids = [sum_id for sum_id, records in own_sums.items() if _is_same_sum(records, changed_count)]
        # A multiple of an earlier sum adds only its deviations to the combinations.
        if not find_distinct_repeats(earlier_sums, contributors) or any(
            _hides_deviations(own_sums[sum_id], required_count, _MAX_DEVIATION_LEVEL_GAP, own_sums.values())
            for sum_id in multiple_ids
        ):
            return None
        if (count := count_combination_contributors(earlier_sums, contributors, multiple_ids)) >= required_count:
            return None
        keys = frozenset(update.signer for update in updates)
        return Shortfall(ExclusionReason.REPEATED_UPDATE, group_index, keys, count, self.min_group_updates)


def describe_earlier_sums(
    key: Key,
    listed: Sequence[UpdateHeader],
    members: MemberSet,
    settings: StudySettings,
    weight_ratio: float | None,
    is_verified: bool = True,
) -> list[EarlierSum]:
    """Return the records of site `key` for an earlier round, which had these `listed` updates, members and settings.

    `weight_ratio` is the site's new weight divided by the earlier one, or None unless the values are equal.
    """
    group_index = members.get_group_index(key)
    sums = {group_index: [update for update in listed if members.get_group_index(update.signer) == group_index]}
    if members.group_count > 1:
        sums[ALL_GROUPS] = list(listed)
    records = []
    for index, updates in sums.items():
        contributors = find_contributors(updates, settings)
        record = EarlierSum(
            round=updates[0].round,
            group_index=index,
            changed_count=sum(update.distance > 0 for update in updates),
            is_repeated=weight_ratio is not None,
            weight_ratio=weight_ratio or 1.0,
            contributor_count=len(contributors),
            was_contributor=key in contributors,
            is_verified=is_verified,
            is_overlapping=False,
        )
        records.append(record)
    return records


def list_repeated_rounds(updates: Sequence[UpdateHeader]) -> list[int]:
    """Return the earlier rounds with a masked sum of which the sum of `updates` is nearly a multiple."""
    changed_count = sum(update.distance > 0 for update in updates)
    earlier_sums = _collect_masked_records(updates)
    return sorted(number for (number, _), records in earlier_sums.items() if _is_same_sum(records, changed_count))


def exposes_difference(records: dict[Key, EarlierSum], contributors: set[Key], required_count: int) -> bool:
    """Return whether a new sum minus a multiple of the earlier one has too few contributors, and does not vanish."""
    count = _count_difference_contributors(records, contributors)
    return count < required_count and not is_safe_multiple(records, contributors, required_count)


def is_safe_multiple(
    records: dict[Key, EarlierSum],
    contributors: set[Key],
    required_count: int,
    combined_sums: Collection[dict[Key, EarlierSum]] = (),
) -> bool:
    """Return whether a new sum is a multiple of the earlier one, up to deviations that hide each other.

    They must do so in every combination with `combined_sums`.
    """
    cancelled = {key: record for key, record in records.items() if record.was_contributor or key in contributors}
    is_multiple = len({record.weight_ratio for record in cancelled.values()}) == 1 and all(
        item.is_verified for item in cancelled.values()
    )
    repeats = {
        key: replace(record, is_repeated=True) if record.is_similar else record for key, record in records.items()
    }
    is_multiple &= _count_difference_contributors(repeats, contributors) == 0
    return is_multiple and _hides_deviations(cancelled, required_count, _MAX_DEVIATION_LEVEL_GAP, combined_sums)


def _find_plain_repeats(updates: Sequence[UpdateHeader]) -> set[Key]:
    """Return the signers that repeat a whole plain update."""
    return {
        update.signer for update in updates for item in update.earlier_sums if item.was_unmasked and item.is_repeated
    }


def _collect_masked_records(updates: Sequence[UpdateHeader]) -> dict[tuple[int, int], dict[Key, EarlierSum]]:
    """Return the sites' records of each earlier masked sum, by its round and group."""
    earlier_sums: dict[tuple[int, int], dict[Key, EarlierSum]] = collections.defaultdict(dict)
    for update in updates:
        for earlier in update.earlier_sums:
            if not earlier.was_unmasked:
                earlier_sums[earlier.round, earlier.group_index][update.signer] = earlier
    return earlier_sums


def _hides_deviations(
    records: dict[Key, EarlierSum],
    required_count: int,
    max_level_gap: int,
    combined_sums: Collection[dict[Key, EarlierSum]] = (),
) -> bool:
    """The difference of a sum and its near repeat is the sum of the inexact sites' deviations.

    A combination with `combined_sums` can reduce a site's deviation to that from its nearest step in those.
    """
    inexact = {key: record for key, record in records.items() if not record.is_exact}
    if not inexact:
        return True
    min_level = UNRESOLVED_DEVIATION_LEVEL
    # An unknown deviation hides no other, and an unresolved one only other unresolved ones.
    if (max_level := max(record.deviation_level for record in inexact.values())) > min_level:
        min_level = max(min_level + 1, max_level - max_level_gap)
    hiding_keys = {key for key, item in inexact.items() if item.was_contributor and item.deviation_level >= min_level}
    for other in combined_sums:
        hiding_keys -= {key for key, item in other.items() if item.is_repeated and item.deviation_level < min_level}
    return len(hiding_keys) >= required_count


def _is_same_sum(records: dict[Key, EarlierSum], changed_count: int) -> bool:
    """Return whether a sum of `changed_count` changed updates is a multiple of the earlier sum of `records`.

    Similar updates count, because the sites of a repeated sum would else be split by the limit for a near repeat.
    """
    has_same_sites = all(record.changed_count == changed_count == len(records) for record in records.values())
    has_same_values = all(item.is_repeated_or_similar and item.is_verified for item in records.values())
    return has_same_sites and has_same_values and len({record.weight_ratio for record in records.values()}) == 1


def _count_difference_contributors(records: dict[Key, EarlierSum], contributors: set[Key]) -> int:
    """Return the fewest contributors that remain in the new sum minus any multiple of the earlier sum of `records`."""
    common_keys = {key for key, record in records.items() if record.was_contributor}
    known_keys = contributors | common_keys
    # Several new keys may assume that they repeat the same update.
    absent_count = max(0, next(iter(records.values())).contributor_count - len(common_keys))
    repeats = [record for key, record in records.items() if record.is_repeated and key in known_keys]
    # An assumed repeat may be that of another update, so its ratio is unknown, and it may cancel with any multiple.
    ratios = sorted(record.weight_ratio for record in repeats if record.is_verified)
    return len(known_keys) + absent_count - count_cancelled_ratios(ratios) - (len(repeats) - len(ratios))
