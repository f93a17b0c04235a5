"""Which updates are too far from the base model or too heavy to merge, and which only cause a warning.

The rule reads only signed headers and the previous state, so every voter and auditor reaches the leader's result.
"""

import collections
import itertools
import math
import statistics
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Literal, NamedTuple

from swarmledger.ledger.contributions import ContributionRule, find_contributors
from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.signing import Key
from swarmledger.ledger.update_weights import compute_clipped_change

DIVERGENT_DISTANCE_RATIO = 10
# A lower ratio counts if the update alone moves the model by this multiple of the median distance. Healthy sites
# exceeded the ratio only with too few samples for that (journal/outliers-and-reverts.md).
_INFLUENTIAL_DISTANCE_RATIO, _MIN_INFLUENCE = 6, 1.25
DIVERGENT_SAMPLE_COUNT_RATIO = 100
_MIN_MEDIAN_UPDATE_COUNT = 3
# A dominant sample count causes a warning from this fraction of the ratio that excludes it.
_DOMINANCE_WARNING_FRACTION = 0.01
# A secure round withholds a matrix from a ratio of 50 between norms that are rounded down by up to 16%.
_MAX_MASKED_SUM_DOMINANCE_RATIO = 40
# The ratio of two such norms exceeds that of the headers' distances by less than this factor.
_NORM_ROUNDING_MARGIN = 1.2
# A higher `max_distance_ratio` cannot admit a change that makes a secure round withhold the matrices.
_MAX_MASKED_DISTANCE_RATIO = 1000


class Divergence(NamedTuple):
    """A `quantity` of one site's update that is `ratio` times the expected value.

    The `sample_share` is the site's sample count, and is compared with the total of the smaller sites.
    """

    round: int
    key: Key
    quantity: Literal["distance", "sample_count", "sample_share"]
    ratio: float
    is_merged: bool


def compute_median_distance(updates: Collection[UpdateHeader]) -> float:
    """Return the lower median, which stays small even if half of the updates are outliers, or 0 without updates."""
    return statistics.median_low(map(_get_distance, updates)) if updates else 0.0


def find_outliers(updates: Collection[UpdateHeader], max_ratio: float, previous_median: float) -> set[Key]:
    """Return the signers of the updates that are at least `max_ratio` times as far as the reference distance.

    The reference is the median of `updates`. With fewer than three updates, or a median of 0, the nearer updates may
    be the faulty ones. An outlier must then also be that much farther than `previous_median`, that of the last merge.
    """
    reference = compute_median_distance(updates)
    if len(updates) < _MIN_MEDIAN_UPDATE_COUNT or not reference:
        reference = max(reference, previous_median) if previous_median else 0.0
    if not max_ratio or not reference:
        return set()
    return {update.signer for update in updates if _get_distance(update) >= max_ratio * reference}


def find_matrix_outliers(updates: Collection[UpdateHeader], max_ratio: float) -> set[Key]:
    """Return the signers whose `matrix_distance` is at least `max_ratio` times the lower median of those above 0.

    BatchNorm statistics can hide that ratio in `distance`, but the contribution rule compares `matrix_distance`.
    """
    distances = _index_matrix_distances(updates)
    if not max_ratio or len(distances) < _MIN_MEDIAN_UPDATE_COUNT:
        return set()
    reference = statistics.median_low(distances.values())
    return {key for key, distance in distances.items() if distance >= max_ratio * reference}


def find_blocking_sites(updates: Collection[UpdateHeader], rule: ContributionRule) -> set[Key]:
    """Return the sites whose large changes alone leave a sum with too few contributors. `updates` has no outliers.

    Each exceeds the median by the square root of `max_distance_ratio`. Below that, the negligible updates are farther
    from the median than it is, so they are the faulty ones.
    """
    changes = _index_matrix_distances(updates) or {item.signer: item.distance for item in updates if item.distance > 0}
    if not rule.settings.max_distance_ratio or not changes:
        return set()
    limit = math.sqrt(rule.settings.max_distance_ratio) * statistics.median_low(changes.values())
    if max(changes.values()) <= limit:
        return set()
    blocking_keys: set[Key] = set()

    def select_updates(terms: list[UpdateHeader], required_count: int) -> list[UpdateHeader]:
        """Return `terms` without the fewest large changes that give `required_count` contributors, or none."""
        selected = terms
        while len(find_contributors(selected, rule.settings)) < required_count:
            largest_change = max((changes[update.signer] for update in selected), default=0.0)
            if largest_change <= limit:
                return []
            selected = [update for update in selected if changes[update.signer] < largest_change]
        blocking_keys.update({update.signer for update in terms} - {update.signer for update in selected})
        return selected

    changed = [update for update in updates if update.signer in changes]
    if rule.settings.secure_aggregation:
        groups = collections.defaultdict(list)
        for update in changed:
            groups[rule.members.get_group_index(update.signer)].append(update)
        changed = [update for terms in groups.values() for update in select_updates(terms, rule.min_group_updates)]
    select_updates(changed, rule.min_updates)
    return blocking_keys


def find_dominant_changes(updates: Collection[UpdateHeader], rule: ContributionRule) -> set[Key]:
    """Return the sites whose changes make a secure round withhold the matrices. `updates` has no other outliers.

    As in `find_blocking_sites`, each exceeds the median by the square root of `max_distance_ratio`, or of 1000 if that
    is lower. The result is empty unless the others have enough contributors, in each affected group and in the model.
    """
    settings, changes = rule.settings, _index_matrix_distances(updates)
    if not (settings.secure_aggregation and settings.max_distance_ratio and changes):
        return set()
    max_ratio = min(settings.max_distance_ratio, _MAX_MASKED_DISTANCE_RATIO)
    limit = math.sqrt(max_ratio) * statistics.median_low(changes.values())
    if max(changes.values()) <= limit:
        return set()
    groups = collections.defaultdict(list)
    for update in updates:
        if update.signer in changes:
            groups[rule.members.get_group_index(update.signer)].append(update)
    dominant_keys: set[Key] = set()
    summed: list[UpdateHeader] = []
    clip_distance = settings.effective_clip_distance
    for terms in groups.values():
        term_count = len(terms)
        terms.sort(key=lambda update: compute_clipped_change(update, clip_distance))
        while len(terms) > 1 and terms[-1].matrix_distance > limit:
            if not (_is_last_change_dominant(terms, clip_distance) or _may_lose_contributors(terms, rule)):
                break
            dominant_keys.add(terms.pop().signer)
        if len(find_contributors(terms, settings)) >= rule.min_group_updates:
            summed += terms
        elif len(terms) < term_count:
            return set()
    return dominant_keys if len(find_contributors(summed, settings)) >= rule.min_updates else set()


def _is_last_change_dominant(terms: Sequence[UpdateHeader], clip_distance: float) -> bool:
    """A correct site's step may be proportional to its `sample_count`, which must not exclude it.

    So it must also dominate with equal weights, or have a divergent change per sample.
    """
    changes = [compute_clipped_change(update, clip_distance) for update in terms]
    weighted_changes = [change * update.sample_count for change, update in zip(changes, terms, strict=True)]
    if weighted_changes[-1] <= _MAX_MASKED_SUM_DOMINANCE_RATIO * math.fsum(weighted_changes[:-1]):
        return False
    count_ratio = terms[-1].sample_count / sum(update.sample_count for update in terms[:-1])
    max_ratio = min(_MAX_MASKED_SUM_DOMINANCE_RATIO, DIVERGENT_DISTANCE_RATIO * count_ratio)
    return changes[-1] > max_ratio * math.fsum(changes[:-1])


def _may_lose_contributors(terms: Sequence[UpdateHeader], rule: ContributionRule) -> bool:
    """Return whether the sorted `terms` have enough contributors, but possibly not by their rounded norms."""
    settings, required_count = rule.settings, rule.min_group_updates
    if len(find_contributors(terms, settings)) < required_count:
        return False
    smallest, largest = (
        compute_clipped_change(terms[index], settings.effective_clip_distance) for index in (-required_count, -1)
    )
    return _NORM_ROUNDING_MARGIN * largest >= settings.max_distance_ratio * smallest


def find_dominant_sites(updates: Collection[UpdateHeader], max_ratio: float) -> set[Key]:
    """Return the minority of sites whose sample counts are at least `max_ratio` times that of every other site.

    A comparison with the median would exclude a real site that holds half of the samples among many small ones.
    """
    trained = _sort_trained_updates(updates)
    for index in range(len(trained) // 2 + 1, len(trained)):
        if max_ratio and trained[index].sample_count >= max_ratio * trained[index - 1].sample_count:
            return {update.signer for update in trained[index:]}
    return set()


def find_dominant_unchanged_sites(updates: Collection[UpdateHeader], max_ratio: float) -> set[Key]:
    """Return the sites with a `distance` of 0 and `max_ratio` times the sample count of each non-dominant trained site.

    They need not be a minority, because their exclusion discards no training.
    """
    counts = _list_reference_sample_counts(updates, max_ratio)
    if not max_ratio or not counts:
        return set()
    limit = max_ratio * max(counts)
    return {update.signer for update in updates if not update.distance and update.sample_count >= limit}


def find_divergences(
    merged: Collection[UpdateHeader],
    excluded: Collection[UpdateHeader],
    previous_sample_counts: Mapping[Key, int],
    max_sample_count_ratio: float,
) -> Iterator[Divergence]:
    all_updates, total_sample_count = [*merged, *excluded], sum(update.sample_count for update in merged)
    median = compute_median_distance(all_updates)
    matrix_median = statistics.median_low(_index_matrix_distances(all_updates).values() or [0.0])
    median_step_count = statistics.median_low([item.step_count for item in all_updates if item.step_count] or [0])
    sample_shares = _find_divergent_shares(all_updates, max_sample_count_ratio)
    sample_shares |= _find_unchanged_shares(all_updates, max_sample_count_ratio)
    for is_merged, updates in ((True, merged), (False, excluded)):
        for update in updates:
            whole_ratio = _compute_ratio(_get_distance(update), median)
            ratio = max(whole_ratio, _compute_ratio(update.matrix_distance, matrix_median))
            # A healthy update grows at most in proportion to its steps.
            follows_steps = is_merged and 0 < ratio * median_step_count <= (update.step_count or 0)
            # Of two updates the nearer is the median, so their ratio does not identify the faulty one.
            is_influential = (
                is_merged
                and len(all_updates) >= _MIN_MEDIAN_UPDATE_COUNT
                and ratio * update.sample_count >= _MIN_INFLUENCE * total_sample_count
            )
            is_distant = (whole_ratio if is_merged else ratio) >= DIVERGENT_DISTANCE_RATIO
            if not follows_steps and (is_distant or (is_influential and ratio >= _INFLUENTIAL_DISTANCE_RATIO)):
                yield Divergence(update.round, update.signer, "distance", ratio, is_merged)
            ratio = update.sample_count / previous_sample_counts.get(update.signer, update.sample_count)
            if ratio >= DIVERGENT_SAMPLE_COUNT_RATIO:
                yield Divergence(update.round, update.signer, "sample_count", ratio, is_merged)
            elif update.signer in sample_shares:
                yield Divergence(update.round, update.signer, "sample_share", sample_shares[update.signer], is_merged)


def _find_divergent_shares(updates: Collection[UpdateHeader], max_ratio: float) -> dict[Key, float]:
    """Return the sites that outweigh all smaller ones together, with that ratio.

    Unless they are a minority, the smaller sites may be the faulty ones, so only `max_ratio` causes a warning then.
    """
    trained = _sort_trained_updates(updates)
    totals = list(itertools.accumulate(update.sample_count for update in trained))
    warning_ratio = _compute_warning_ratio(max_ratio)
    for index in range(max(1, len(trained) // 2), len(trained)):
        sample_count = trained[index].sample_count
        is_minority = 2 * index > len(trained)
        exceeds_max_ratio = sample_count >= max_ratio * trained[index - 1].sample_count
        if max_ratio and (exceeds_max_ratio or (is_minority and sample_count >= warning_ratio * totals[index - 1])):
            return {update.signer: update.sample_count / totals[index - 1] for update in trained[index:]}
    return {}


def _find_unchanged_shares(updates: Collection[UpdateHeader], max_ratio: float) -> dict[Key, float]:
    """Return the sites with a `distance` of 0 that outweigh the non-dominant trained sites, with that ratio."""
    total = sum(_list_reference_sample_counts(updates, max_ratio))
    if not max_ratio or not total:
        return {}
    outliers, warning_ratio = find_dominant_unchanged_sites(updates, max_ratio), _compute_warning_ratio(max_ratio)
    ratios = {update.signer: update.sample_count / total for update in updates if not update.distance}
    return {key: ratio for key, ratio in ratios.items() if key in outliers or ratio >= warning_ratio}


def _compute_warning_ratio(max_ratio: float) -> float:
    return max(max_ratio * _DOMINANCE_WARNING_FRACTION, DIVERGENT_SAMPLE_COUNT_RATIO)


def _list_reference_sample_counts(updates: Collection[UpdateHeader], max_ratio: float) -> list[int]:
    dominant_keys = find_dominant_sites(updates, max_ratio)
    return [update.sample_count for update in _sort_trained_updates(updates) if update.signer not in dominant_keys]


def _sort_trained_updates(updates: Collection[UpdateHeader]) -> list[UpdateHeader]:
    """The sample count of a site that only evaluates says nothing about the size of a training set."""
    return sorted((update for update in updates if update.distance), key=lambda update: update.sample_count)


def _index_matrix_distances(updates: Collection[UpdateHeader]) -> dict[Key, float]:
    return {update.signer: update.matrix_distance for update in updates if update.matrix_distance > 0}


def _compute_ratio(distance: float, median: float) -> float:
    if distance == math.inf:
        return math.inf
    return distance / median if median else 0.0


def _get_distance(update: UpdateHeader) -> float:
    """NaN, which no comparison would exclude, counts as infinite."""
    return update.distance if update.distance >= 0 else math.inf
