"""The earlier sums from the same base model that contain a site's update, which its next header declares.

A base model recurs after a revert or an unrecoverable sum, and a deterministic trainer then repeats itself. If that
stops a merge, the sites multiply their weights by different factors in the next round. No multiple of the earlier sum
then cancels more than a fifth of the repeated updates, or a twelfth in a second attempt (journal/contribution-rule.md).
"""

import collections
import functools
import itertools
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from swarmledger.ledger.contributions import WEIGHT_FACTOR_COUNT, describe_earlier_sums, list_repeated_rounds
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import Entry, ExclusionReason, MaskedList, UpdateHeader, find_masked_list
from swarmledger.ledger.governance import find_revert
from swarmledger.ledger.history import History
from swarmledger.ledger.masked_sums import ALL_GROUPS, EarlierSum
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.signing import Key, Signer
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.update_weights import WeightLimits, compute_weight_limits, limit_weight_ratios
from swarmledger.masking.matrix_differences import compute_matrix_counts, omit_attenuated_matrices
from swarmledger.masking.ring import has_format_2_scale, weigh_masked_list
from swarmledger.masking.seeds import round_up_distance
from swarmledger.masking.sketches import (
    MAX_REPEAT_DISTANCE,
    MAX_SIMILAR_DISTANCE,
    apply_sketch_pad,
    compute_deviation_level,
    estimate_relative_distance,
    find_changed_matrices,
    list_equal_matrices,
)
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.ring.scale import decode_scale
from swarmledger.merge.ring.segments import get_ring_layout
from swarmledger.merge.ring.summary import decode_summaries

# Any two differ by more than CANCELLING_WEIGHT_RATIO. The first is the median, and the first few are the closest.
_WEIGHT_FACTORS = (5, 3, 8, 2, 12)
# For a round whose reweighting has failed. With still more factors, a few sites would dominate the new sum.
_WIDE_WEIGHT_FACTORS = (*_WEIGHT_FACTORS, 16, 21, 27, 34, 43, 54, 68)
assert len(_WIDE_WEIGHT_FACTORS) == WEIGHT_FACTOR_COUNT
_DISTANCE_TOLERANCE = 1e-6


class RoundSummary(NamedTuple):
    """What the search of one site needs from a committed entry.

    `unmerged_bits` has a bit for each matrix, because a peer keeps the summary of each round that it has searched.
    """

    has_updates: bool
    keeps_matrices: bool
    unmerged_bits: int
    has_own_sketch: bool


# Equal summaries share one object, so a stored summary usually costs one reference.
_create_summary = functools.lru_cache(maxsize=64)(RoundSummary)


def choose_weight_factor(history: History, last_entry: Entry, site: Key) -> int:
    """Return the factor for the sample count of `site` in the round after `last_entry`."""
    indices = [index for index, reason in last_entry.excluded if reason == ExclusionReason.REPEATED_UPDATE]
    if not indices or last_entry.updates or find_revert(last_entry.proposals):
        return 1
    members = history.get_members(last_entry.round)
    # The order changes with the round, so that two sites do not share a factor in every attempt.
    keys = sorted(
        (members.keys[index] for index in indices),
        key=lambda key: (members.get_group_index(key), hash_value((last_entry.parent_hash, key))),
    )
    rank = keys.index(site) if site in keys else 0
    was_reweighted = any(update.reported_sample_count for update in last_entry.excluded_updates)
    factors = _WIDE_WEIGHT_FACTORS if was_reweighted else _WEIGHT_FACTORS
    return factors[rank % len(factors)]


def may_have_earlier_sums(state: StudyState, header: UpdateHeader, model_hashes: Sequence[bytes] = ()) -> bool:
    """Return False if `state` shows that `header` has no earlier sum to declare, without the earlier entries.

    `model_hashes` are those of `History`. They show whether the rounds after the last merge have kept its model.
    """
    if not header.distance or header.round <= state.round:
        return False
    updates = state.previous_masked_list.updates if state.previous_masked_list else ()
    is_merged_model = (
        bool(updates)
        and updates[0].base_model_hash != state.model_hash
        and (updates[0].round == state.round or set(model_hashes[updates[0].round :]) == {state.model_hash})
    )
    if header.matrix_distance and not any(update.matrix_distance for update in updates):
        return True
    # A merge of repeated updates can reproduce a model that was a base model before.
    return not is_merged_model or any(update.earlier_sums for update in updates)


def resumes_unmerged_matrix(state: StudyState, key: Key, header: UpdateHeader, layout: ModelLayout) -> bool:
    """Return whether `header` changes a matrix that the last masked list neither merged nor had a step of `key` in.

    An update with such a step has declared the site's earlier sums of that matrix, as `may_have_earlier_sums` sees.
    """
    masked_list = state.previous_masked_list
    indices = find_changed_matrices(header.sketch, _count_matrices(layout)) & _find_unmerged_matrices(
        masked_list, layout
    )
    if not indices or masked_list is None:
        return False
    own_updates = tuple(update for update in masked_list.updates if update.signer == key)
    return not own_updates or bool(indices & _find_frozen_matrices(replace(masked_list, updates=own_updates), layout))


async def list_comparable_rounds(
    history: History,
    header: UpdateHeader,
    read_entry: Callable[[int], Awaitable[Entry]],
    load_summary: Callable[[int], Awaitable[RoundSummary]],
    layout: ModelLayout,
) -> list[int]:
    """Return the committed rounds with a sum that `header` may repeat.

    Their base is equivalent to its own, or differs only by merges that have kept the matrices (`_keeps_matrices`).
    Merges that have all frozen or withheld one of its changed matrices count too, for a round that has summed that
    matrix and has a sketch of this site.
    """
    hashes = history.model_hashes[: history.state.round + 1]
    originals = await _find_original_models(history, hashes, read_entry)
    models = [originals[item] for item in hashes]
    base = originals.get(header.base_model_hash, header.base_model_hash)
    adjacent_rounds = collections.defaultdict(list)
    if header.matrix_distance:
        for number, pair in enumerate(itertools.pairwise(models), 1):
            for model in pair if pair[0] != pair[1] else ():
                adjacent_rounds[model].append(number)

    async def find_connected_rounds(matrix_bits: int) -> dict[int, int]:
        """Map each round to those of `matrix_bits` that its base shares with `base`.

        A traversed merge is included only if it started from `base`, so that headers stay small.
        """
        shared_matrices, pending_models, skipped_rounds = {base: matrix_bits}, [base], set()
        while pending_models:
            model = pending_models.pop()
            for number in adjacent_rounds[model]:
                for new_model in {models[number - 1], models[number]}.difference(shared_matrices):
                    summary, bits = await load_summary(number), shared_matrices[model]
                    if not summary.keeps_matrices:
                        bits = bits & summary.unmerged_bits if summary.has_updates else 0
                    if summary.keeps_matrices or bits:
                        shared_matrices[new_model] = bits
                        pending_models.append(new_model)
                        if models[number - 1] != base:
                            skipped_rounds.add(number)
        bases = enumerate(models[:-1], 1)
        return {
            number: shared_matrices[model]
            for number, model in bases
            if model in shared_matrices and number not in skipped_rounds
        }

    round_numbers = set(await find_connected_rounds(0))
    # Unless a model recurs, every connected round is a traversed merge.
    if len(set(models)) < len(models):
        changed_indices = find_changed_matrices(header.sketch, _count_matrices(layout))
        for number, bits in (await find_connected_rounds(_pack_indices(changed_indices))).items():
            summary = await load_summary(number)
            # Without a sketch, any step of the earlier length would count as a repeat.
            if summary.has_own_sketch and bits & ~summary.unmerged_bits:
                round_numbers.add(number)
    return sorted(round_numbers)


def summarize_round(entry: Entry, key: Key, layout: ModelLayout) -> RoundSummary:
    masked_list = find_masked_list(entry.decisions)
    return _create_summary(
        bool(entry.updates),
        _keeps_matrices(entry),
        _pack_indices(_find_unmerged_matrices(masked_list, layout)),
        any(update.signer == key and update.sketch for update in (masked_list.updates if masked_list else ())),
    )


def _pack_indices(indices: set[int]) -> int:
    return sum(1 << index for index in indices)


def _count_matrices(layout: ModelLayout) -> int:
    return len(get_ring_layout(layout).matrix_names)


def _find_frozen_matrices(masked_list: MaskedList | None, layout: ModelLayout) -> set[int]:
    """Return the indices of the matrices that no update of `masked_list` changes."""
    if masked_list is None or not masked_list.updates or has_format_2_scale(masked_list):
        return set()
    norms = decode_summaries(get_ring_layout(layout), [update.amplitudes for update in masked_list.updates]).norms
    return {index for index, is_changed in enumerate(norms.any(axis=0).flat) if not is_changed}


def _find_unmerged_matrices(masked_list: MaskedList | None, layout: ModelLayout) -> set[int]:
    """Return the indices of the matrices that `masked_list` freezes, or withholds for any reason."""
    if masked_list is None or not masked_list.updates or has_format_2_scale(masked_list):
        return set()
    withheld, names = decode_scale(masked_list.scale).withheld_tensors, get_ring_layout(layout).matrix_names
    return _find_frozen_matrices(masked_list, layout) | {index for index, name in enumerate(names) if name in withheld}


def _keeps_matrices(entry: Entry) -> bool:
    """Return whether `entry` is a secure merge that changes no matrix, or withholds one as `repeated_update`."""
    masked_list = find_masked_list(entry.decisions)
    if not entry.updates or masked_list is None or has_format_2_scale(masked_list):
        return False
    reasons = decode_scale(masked_list.scale).withheld_tensors.values()
    return "repeated_update" in reasons or not any(update.matrix_distance for update in entry.updates)


async def _find_original_models(
    history: History, hashes: Sequence[bytes], read_entry: Callable[[int], Awaitable[Entry]]
) -> dict[bytes, bytes]:
    """Map each round's model hash to that of the first model which equals it up to the rounding of a secure merge.

    A repeated sum recreates an earlier model under another hash. A round is read only if its base was merged before,
    or results from such a round through merges that keep the matrices or declare earlier sums.
    """
    originals, merged_bases = {hashes[0]: hashes[0]}, set()
    for round_number, (base_hash, merged_hash) in enumerate(itertools.pairwise(hashes), 1):
        if merged_hash in originals:
            continue
        numbers = []
        if originals[base_hash] in merged_bases:
            entry = await read_entry(round_number)
            numbers = list_repeated_rounds(_limit_weight_ratios(history, entry, entry.updates))
            if _keeps_matrices(entry) or any(update.earlier_sums for update in entry.updates):
                merged_bases.add(merged_hash)
        earlier_models = (originals[hashes[number]] for number in numbers if hashes[number] != hashes[number - 1])
        originals[merged_hash] = next((item for item in earlier_models if item != originals[base_hash]), merged_hash)
        merged_bases.add(originals[base_hash])
    return originals


def find_overlapping_rounds(history: History, entry: Entry) -> set[int]:
    """Return the rounds with a sum that `entry` repeats in part or at other weights, and then also its own round.

    A similar update counts, because the difference of that sum and an inexact multiple may be its deviation.
    """
    if _has_zero_sum(history, entry):
        return set()
    masked_list, members = find_masked_list(entry.decisions), history.get_members(entry.round)
    groups = collections.defaultdict(list)
    for update in _limit_weight_ratios(history, entry, masked_list.updates if masked_list else entry.updates):
        groups[members.get_group_index(update.signer)].append(update)
    round_numbers: set[int] = set()
    for updates in groups.values():
        records = (record for update in updates for record in update.earlier_sums)
        repeated_rounds = {item.round for item in records if item.is_repeated_or_similar or item.repeated_matrices}
        round_numbers |= repeated_rounds.difference(list_repeated_rounds(updates))
    return round_numbers and round_numbers | {entry.round}


def list_earlier_sums(
    history: History,
    entry: Entry,
    signer: Signer,
    header: UpdateHeader,
    distances: tuple[float, float],
    layout: ModelLayout,
) -> list[EarlierSum]:
    """Return the sums of `entry` that the site of `signer` changed, under this key or an earlier one.

    The hashes and the sketch of `header` are not blinded.
    `distances` are its `distance` and `matrix_distance` before rounding.
    """
    members, settings = history.get_members(entry.round), history.get_settings(entry.round)
    name, get_site_key = history.find_name(signer.key), history.scoreboard.get_site_key

    def is_same_site(update: UpdateHeader) -> bool:
        # A reused name is ambiguous, and a missed repeat is worse than an assumed one.
        return get_site_key(update.signer) == get_site_key(signer.key) or members.get_member(update.signer).name == name

    if not settings.secure_aggregation:
        # The round merged nothing (`ledger/secure_mode.py`), but the owners pull an update before the seal.
        is_repeated = any(
            update.update_hash == header.update_hash or (is_same_site(update) and _has_distances(update, distances))
            for update in (*entry.updates, *entry.excluded_updates)
        )
        return [EarlierSum(entry.round, ALL_GROUPS, 0, True, was_unmasked=True)] if is_repeated else []
    if _has_zero_sum(history, entry):
        return []
    masked_list = find_masked_list(entry.decisions)
    updates = masked_list.updates if masked_list else ()
    changed = [update for update in updates if update.distance]
    rounded_distances = tuple(map(round_up_distance, distances))
    similar = [update for update in changed if (update.distance, update.matrix_distance) == rounded_distances]
    # A site may have returned under any name, also while its old key is still a member.
    is_new_key = signer.key not in members
    candidates = itertools.chain(
        (update for update in changed if update.signer == signer.key),
        filter(is_same_site, similar),
        (update for update in similar if is_new_key or update.signer not in history.state.members),
        filter(is_same_site, changed),
    )
    if (listed := next(candidates, None)) is None:
        return []
    is_repeated = listed.manifest_hash == signer.blind_hash(entry.round, header.manifest_hash)
    # Only its signer can check a blinded hash.
    is_assumed = listed.signer != signer.key and listed in similar
    distance, level = math.inf, 0
    equal_matrices: tuple[int, ...] = ()
    if listed.signer == signer.key and listed.sketch:
        earlier_sketch = apply_sketch_pad(signer, listed)
        distance = estimate_relative_distance(header.sketch, earlier_sketch)
        equal_matrices = list_equal_matrices(header.sketch, earlier_sketch, _count_matrices(layout))
        level = compute_deviation_level(min(distance, MAX_SIMILAR_DISTANCE))
    elif listed.signer == signer.key and _has_repeat_distances(listed, distances):
        # Release 0.3.0 wrote no sketches, so a step of nearly the same length may be a repeat, of unknown deviation.
        distance = 0.0
    is_near = not is_repeated and distance < MAX_SIMILAR_DISTANCE
    weight_ratio = None
    if (is_repeated or is_assumed or is_near or equal_matrices) and (
        listed_weight := _compute_weight(listed, settings)
    ):
        weight_ratio = _compute_weight(header, history.state.settings) / listed_weight
        if limit := _compute_weight_limits(history, entry, updates).get(listed.signer):
            weight_ratio *= limit.compute_divisor(listed)
    records = describe_earlier_sums(listed.signer, updates, members, settings, weight_ratio, not is_assumed)
    if is_near and weight_ratio is not None:
        is_similar = distance >= MAX_REPEAT_DISTANCE
        records = [
            replace(item, is_exact=False, is_repeated=not is_similar, is_similar=is_similar, deviation_level=level)
            for item in records
        ]
    if equal_matrices and not is_repeated:
        is_near_repeat = distance < MAX_REPEAT_DISTANCE and weight_ratio is not None
        records = [replace(item, is_repeated=is_near_repeat, repeated_matrices=equal_matrices) for item in records]
    if masked_list is None or has_format_2_scale(masked_list):
        return records
    unattenuated = masked_list
    if history.state.rules.limits_update_weights:
        weighted_updates = weigh_masked_list(masked_list, members, settings, layout)
        unattenuated = replace(masked_list, updates=omit_attenuated_matrices(updates, weighted_updates))
    arguments = members, get_ring_layout(layout), settings.max_distance_ratio

    def add_matrix_counts(record: EarlierSum) -> EarlierSum:
        counts, unattenuated_counts = (
            compute_matrix_counts(record, listed.signer, item, *arguments) for item in (masked_list, unattenuated)
        )
        record = replace(record, matrix_counts=counts)
        return record if unattenuated_counts == counts else replace(record, unattenuated_counts=unattenuated_counts)

    return [*map(add_matrix_counts, records)]


def _compute_weight_limits(history: History, entry: Entry, updates: Sequence[UpdateHeader]) -> WeightLimits:
    members, settings = history.get_members(entry.round), history.get_settings(entry.round)
    return compute_weight_limits(updates, members, settings, entry.rules)


def _limit_weight_ratios(history: History, entry: Entry, updates: Sequence[UpdateHeader]) -> Sequence[UpdateHeader]:
    if not any(update.earlier_sums for update in updates):
        return updates
    return limit_weight_ratios(updates, _compute_weight_limits(history, entry, updates))


def _has_zero_sum(history: History, entry: Entry) -> bool:
    """Return whether `entry` has withheld every tensor that the sites changed."""
    is_masked_merge = bool(find_masked_list(entry.decisions) and entry.updates)
    return is_masked_merge and entry.model_hash == history.model_hashes[entry.round - 1]


def _has_repeat_distances(update: UpdateHeader, distances: tuple[float, float]) -> bool:
    """Return whether a step within `MAX_REPEAT_DISTANCE` of `distances` can have the rounded distances of `update`."""
    # Like a sketch, this ignores the vectors if a matrix has changed.
    rounded, value = (
        (update.matrix_distance, distances[1]) if update.matrix_distance else (update.distance, distances[0])
    )
    factor = 1 + MAX_REPEAT_DISTANCE
    return value / factor <= rounded <= round_up_distance(value * factor)


def _has_distances(update: UpdateHeader, distances: tuple[float, float]) -> bool:
    """The same values in a file with other metadata have another hash. Each encoding rounds the distances its way."""
    pairs = zip((update.distance, update.matrix_distance), distances, strict=True)
    return all(math.isclose(*pair, rel_tol=_DISTANCE_TOLERANCE) for pair in pairs)


def _compute_weight(header: UpdateHeader, settings: StudySettings) -> float:
    return header.sample_count * min(1, settings.effective_clip_distance / header.distance)
