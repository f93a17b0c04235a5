"""Checks an entry's `withheld_tensors` and refused repeats against the docs, on the tensors that the sites submitted.

It imports nothing from swarmledger and reads no `amplitudes`. The peers decide from rounded figures, so a tensor close
to a limit may be withheld or merged.
"""

import re
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import ml_dtypes
import numpy as np

from harness.reference_merge import Array, get_merged_sample_count, get_step_scale
from harness.reference_ring import Run, find_runs
from harness.repeated_updates import (
    Contributors,
    EarlierRound,
    Repeats,
    bound_combination_contributors,
    list_contributors,
)

MAX_DOMINANCE_RATIO = 50
MAX_RELATIVE_ERROR = 0.045
# A summary rounds a norm down by less than this factor.
_ROUNDING_MARGIN = 1.2
# The docs promise to recognize the weight decay of this many steps without a `step_count`.
_DEFAULT_STEP_COUNT = 1000
_MIN_SHRUNK_ELEMENT_COUNT = 32
_MAX_ATTENUATION = 8
_VECTOR_PEAK_RESOLUTION = 64


class WithholdingLimits(NamedTuple):
    """`min_count` is k. `earlier_rounds` had the same base model."""

    min_count: int
    max_distance_ratio: float
    earlier_rounds: Sequence[EarlierRound] = ()


class _Changes(NamedTuple):
    """Each array has an item for each update. `lower` and `upper` bound the norm that its summary states.

    `dithered` bounds the norm of the values that its codes must hold.
    """

    lower: Array
    upper: Array
    weights: Array
    groups: Array
    dithered: Array


def list_withholding_errors(
    entry: Mapping[str, Any],
    base_model: Mapping[str, Array],
    updates: Sequence[Mapping[str, Array]],
    limits: WithholdingLimits,
) -> Iterator[str]:
    """Describe each tensor that is withheld without its reason, or merged although its sum exposes a site."""
    scale = entry.get("ring_scale", {})
    if not entry["updates"] or scale.get("format_version", 3) < 4:
        return
    withheld, runs = scale.get("withheld_tensors", {}), find_runs(entry, base_model)
    float_names = [name for name, (run, *_) in runs.items() if run.segment is not None or run.vector is not None]
    changes = {name: _measure_changes(entry, name, base_model[name], updates) for name in float_names}
    matrix_names = {name for name in float_names if runs[name][0].segment is not None}
    merged_names = {name for name in float_names if changes[name].upper.any() and name not in withheld}
    tensor_names = matrix_names, set(float_names) - matrix_names
    repeats = [Repeats(entry, base_model, updates, earlier, tensor_names) for earlier in limits.earlier_rounds]
    for name in sorted(base_model.keys() | withheld.keys()):
        allowed: set[str] = set()
        required: set[str] = set()
        if name in matrix_names:
            trained = _measure_trained_changes(entry, name, base_model[name], updates, runs[name])
            allowed, required = (
                _find_exposures(trained, limits, is_certain=is_certain) for is_certain in (False, True)
            )
            # A leader of 0.5.0 counts a shrunk matrix as trained, so this reason is not required.
            unshrunk = _omit_shrunk_changes(trained, base_model[name], [update[name] for update in updates], runs[name])
            allowed |= _find_exposures(unshrunk, limits, is_certain=False)
            if _has_too_few_unattenuated_sites(entry, unshrunk, limits, is_certain=False):
                allowed.add("too_few_sites")
            has_attenuation_rule = entry.get("format_version", 2) >= 6
            if has_attenuation_rule and _has_too_few_unattenuated_sites(entry, trained, limits, is_certain=True):
                required.add("too_few_sites")
            selected = [item.select_matrix(name) for item in repeats]
            may_expose, must_expose = _check_differences(
                entry, name, base_model[name], updates, selected, limits, runs[name]
            )
            if has_attenuation_rule and not may_expose:
                may_expose, _ = _check_differences(
                    entry, name, base_model[name], updates, selected, limits, runs[name], omits_attenuated=True
                )
            allowed |= {"repeated_update"} if may_expose else set()
            required |= {"repeated_update"} if must_expose else set()
            allowed |= {"inaccurate"} if _may_be_inaccurate(scale, runs[name], changes[name]) else set()
        elif name in changes:
            if _is_vector_exposed(base_model[name], [update[name] for update in updates], changes[name], limits):
                allowed, required = {"too_few_sites"}, {"too_few_sites"}
            # A decayed vector hides no other. A leader of 0.5.0 counts it, so this reason is not required.
            values, base = [update[name] for update in updates], base_model[name]
            is_trained = np.array(
                [not _may_be_decayed_vector(name, base, *pair) for pair in zip(values, entry["updates"], strict=True)]
            )
            trained_values = [item if flag else base for item, flag in zip(values, is_trained, strict=True)]
            trained = changes[name]._replace(upper=changes[name].upper * is_trained)
            allowed |= {"too_few_sites"} if _is_vector_exposed(base, trained_values, trained, limits) else set()
            # The ratio of two rounded peaks is below the true one by less than the square of their resolution.
            peaks = np.array([abs(item.astype(np.float64) - base.astype(np.float64)).max() for item in values])
            peaks *= [get_step_scale(entry, fields) for fields in entry["updates"]]
            bounds = trained._replace(lower=peaks * is_trained / _VECTOR_PEAK_RESOLUTION**2 / 2, upper=peaks)
            if _has_too_few_unattenuated_sites(entry, bounds, limits._replace(max_distance_ratio=0), is_certain=False):
                allowed.add("too_few_sites")
            leaders = matrix_names & withheld.keys()
            if merged_names & matrix_names:
                leaders = {item for item in leaders if _get_layer_name(item) == _get_layer_name(name) != ""}
            allowed |= {withheld[item] for item in leaders}
        elif name in base_model and not merged_names:
            allowed = {withheld[item] for item in float_names if item in withheld}
        if name in withheld and withheld[name] not in allowed:
            yield f"withholds {name!r} as {withheld[name]}, which its updates do not justify"
        elif name not in withheld and required:
            yield f"merges {name!r}, which must be withheld as {min(required)}"


def may_refuse_repeats(
    entry: Mapping[str, Any],
    base_model: Mapping[str, Array],
    updates: Sequence[Mapping[str, Array]],
    limits: WithholdingLimits,
) -> bool:
    """Return whether a secure round of one group may exclude `updates`, which `entry` lists, as `repeated_update`.

    The rule is that of one matrix which consists of all matrices. An update without a change of those is not checked.
    """
    names = [name for name, values in base_model.items() if values.ndim > 1 and values.dtype.kind not in "biu"]

    def join_matrices(tensors: Mapping[str, Array]) -> dict[str, Array]:
        return {"": np.concatenate([np.zeros(0), *(tensors[name].astype(np.float64).ravel() for name in names)])}

    base, joined = join_matrices(base_model), [*map(join_matrices, updates)]
    earlier_rounds = [
        item._replace(updates=item.updates and [*map(join_matrices, item.updates)]) for item in limits.earlier_rounds
    ]
    all_updates = [*joined, *(update for item in earlier_rounds for update in item.updates or ())]
    if any(np.array_equal(update[""], base[""]) for update in all_updates):
        return True
    repeats = [Repeats(entry, base, joined, earlier, ([""], [])) for earlier in earlier_rounds]
    return _check_differences(entry, "", base[""], joined, repeats, limits)[0]


def _measure_changes(
    entry: Mapping[str, Any], name: str, base: Array, updates: Sequence[Mapping[str, Array]]
) -> _Changes:
    lower, upper, weights, dithered = [], [], [], []
    for fields, update in zip(entry["updates"], updates, strict=True):
        values = update[name].astype(np.float64)
        norm, dither = np.linalg.norm(values - base.astype(np.float64)), 0.0
        if norm and base.itemsize == 2:
            info = ml_dtypes.finfo(base.dtype)
            dither = float(info.eps) * float(np.linalg.norm(abs(values) + float(info.tiny)))
        clip_factor = get_step_scale(entry, fields)
        lower.append(clip_factor * norm / _ROUNDING_MARGIN)
        upper.append(clip_factor * norm)
        dithered.append(clip_factor * (norm + dither))
        weights.append(float(get_merged_sample_count(fields)))
    groups = [fields["group"] for fields in entry["updates"]]
    return _Changes(*map(np.array, (lower, upper, weights, groups, dithered)))


def _measure_trained_changes(
    entry: Mapping[str, Any], name: str, base: Array, updates: Sequence[Mapping[str, Array]], runs: Sequence[Run]
) -> _Changes:
    """A step that is only weight decay in each of `runs` counts as no change. Without `runs`, every step counts."""

    def measure_without_decay(is_certain: bool) -> _Changes:
        trained_updates = []
        for fields, update in zip(entry["updates"], updates, strict=True):
            pairs = ([values.ravel()[run.start : run.stop] for values in (base, update[name])] for run in runs)
            step_count = fields.get("step_count") or _DEFAULT_STEP_COUNT
            is_decayed = runs and all(_is_decayed(old, new, step_count, is_certain) for old, new in pairs)
            trained_updates.append({name: base} if is_decayed else update)
        return _measure_changes(entry, name, base, trained_updates)

    return measure_without_decay(True)._replace(lower=measure_without_decay(False).lower)


def _is_decayed(base: Array, values: Array, step_count: int, is_certain: bool) -> bool:
    """Return whether `values` is `base` times one factor, up to the rounding of `step_count` float32 multiplications.

    A peer must recognize that if the step is well above its rounding errors, and unlike a constant one. It may also
    accept four times the errors, and those of the default number of steps.
    """
    old, new = base.astype(np.float64), values.astype(np.float64)
    if not old.any() or np.any((abs(new) >= abs(old)) & (new != 0)):
        return False
    factor, rounding_error = float(old @ new / (old @ old)), float(np.finfo(np.float32).eps) / 2
    if is_certain:
        tolerance = min(step_count * rounding_error, (1 - factor) / 4)
        if factor <= tolerance or abs(old).max() <= 2 * abs(old[old != 0]).min():
            return False
    else:
        tolerance = 4 * max(step_count, _DEFAULT_STEP_COUNT) * rounding_error
    return bool(factor > 0 and np.all(abs(new - factor * old) <= tolerance * abs(old)))


def _may_be_decayed_vector(name: str, base: Array, values: Array, fields: Mapping[str, Any]) -> bool:
    """A statistic has no weight decay, and elements of one sign may differ only by the reported steps' rounding."""
    if re.search(r"(running_(mean|var)|moving_(mean|variance))\Z|batch_stats", name):
        return False
    if np.count_nonzero(base) < _MIN_SHRUNK_ELEMENT_COUNT or not _is_decayed(base, values, _DEFAULT_STEP_COUNT, False):
        return False
    factors = values[base != 0].astype(np.float64) / base[base != 0].astype(np.float64)
    return bool(base.min() < 0 < base.max() or np.ptp(factors) <= (fields.get("step_count") or 1) * 2.0**-23)


def _omit_shrunk_changes(changes: _Changes, base: Array, updates: Sequence[Array], runs: Sequence[Run]) -> _Changes:
    """A step that only clamps the matrix or moves it toward zero hides no other.

    A peer must recognize one that moves every element toward zero. It may accept a run that is clamped, or in which no
    element moves outward to more than half of the largest step. A gradient can do the latter to elements of one sign.
    """
    if base.size < _MIN_SHRUNK_ELEMENT_COUNT:
        return changes
    old = base.astype(np.float64).ravel()
    is_certain, is_possible = np.ones((2, len(updates)), bool)
    for index, update in enumerate(updates):
        new = update.astype(np.float64).ravel()
        for before, after in ((old[run.start : run.stop], new[run.start : run.stop]) for run in runs):
            is_changed, is_inward = after != before, (after - before) * before < 0
            is_large = len(before) >= _MIN_SHRUNK_ELEMENT_COUNT
            is_certain[index] &= is_large and is_inward.all() and before.min() < 0 < before.max()
            is_near_zero = 2 * abs(after[is_changed & ~is_inward]) <= abs(after - before).max()
            is_clamped = np.array_equal(after, before.clip(after.min(), after.max()))
            is_possible[index] &= (is_near_zero.all() and old.min() < 0 < old.max()) or is_clamped
    return changes._replace(lower=changes.lower * ~is_possible, upper=changes.upper * ~is_certain)


def _find_exposures(changes: _Changes, limits: WithholdingLimits, *, is_certain: bool) -> set[str]:
    """Return the reasons that hold for all norms within the bounds, or unless `is_certain`, for some of them."""
    reasons = set()
    for group in set(changes.groups):
        lower, upper, weights = (values[changes.groups == group] for values in changes[:3])
        if not (lower if is_certain else upper).any():
            continue
        largest, others = (lower, upper) if is_certain else (upper, lower)
        is_counted = others > largest.max() / (limits.max_distance_ratio or np.inf)
        if np.count_nonzero(is_counted) < limits.min_count:
            reasons.add("too_few_sites")
        if np.any(weights * largest > MAX_DOMINANCE_RATIO * (weights @ others - weights * others)):
            reasons.add("dominant_site")
    return reasons


def _has_too_few_unattenuated_sites(
    entry: Mapping[str, Any], changes: _Changes, limits: WithholdingLimits, *, is_certain: bool
) -> bool:
    """Return whether a group with an attenuated change has fewer than k others, certainly or else possibly."""
    all_attenuated = _find_attenuated_changes(entry, changes, is_certain=is_certain)
    for group in set(changes.groups[all_attenuated]):
        is_member = changes.groups == group
        bounds = changes.lower[is_member], changes.upper[is_member]
        largest, others = bounds if is_certain else bounds[::-1]
        is_counted = others > largest.max() / (limits.max_distance_ratio or np.inf)
        if np.count_nonzero(is_counted & ~all_attenuated[is_member]) < limits.min_count:
            return True
    return False


def _find_attenuated_changes(entry: Mapping[str, Any], changes: _Changes, *, is_certain: bool) -> Array:
    changed = [item for item in entry["updates"] if item.get("distance") != 0]
    clip_factor = max((get_step_scale(entry, item | {"step_scale": 1.0}) for item in changed), default=1.0)
    all_weights = changes.weights * [get_step_scale(entry, item) for item in entry["updates"]]
    unlimited_weights = clip_factor * np.array([item["sample_count"] for item in entry["updates"]])
    is_attenuated = np.zeros(len(all_weights), bool)
    for group in set(changes.groups):
        is_member = changes.groups == group
        weights, counts = all_weights[is_member], changes.weights[is_member]
        references = np.minimum(unlimited_weights[is_member], weights.max())
        if not (is_limited := _MAX_ATTENUATION * weights < references).any():
            continue
        bounds = changes.lower[is_member], changes.upper[is_member]
        largest, others = bounds if is_certain else bounds[::-1]
        factors = counts / np.where(references > 0, references, 1.0)
        min_change = (largest * factors)[~is_limited].max() / _MAX_ATTENUATION
        is_attenuated[is_member] = is_limited & (others * factors < min_change)
    return is_attenuated


def _check_differences(
    entry: Mapping[str, Any],
    name: str,
    base: Array,
    updates: Sequence[Mapping[str, Array]],
    repeats: Sequence[Repeats],
    limits: WithholdingLimits,
    runs: Sequence[Run] = (),
    *,
    omits_attenuated: bool = False,
) -> tuple[bool, bool]:
    """Return whether repeated updates possibly, and whether they certainly, leave the matrix too few contributors."""

    def list_sums(
        fields: Mapping[str, Any], tensors: Sequence[Mapping[str, Array]], max_ratio: float
    ) -> list[Contributors]:
        unscaled = {**fields, "merge": "mean", "updates": [item | {"step_scale": 1.0} for item in fields["updates"]]}
        lower, upper, *_ = _measure_trained_changes(unscaled, name, base, tensors, runs)
        if omits_attenuated:
            changes = _measure_trained_changes(fields, name, base, tensors, runs)
            lower = lower * ~_find_attenuated_changes(fields, changes, is_certain=False)
            upper = upper * ~_find_attenuated_changes(fields, changes, is_certain=True)
        return [item for item in list_contributors(fields, lower, upper, max_ratio) if item.possible]

    if any(item.earlier.updates is None and not item.earlier.has_same_members for item in repeats):
        return True, False
    if not any(item.possible for item in repeats):
        return False, False
    plain_repeats = [item for item in repeats if not item.is_masked]
    earlier_sums = [
        (item, old)
        for item in repeats
        if item.is_masked and item.possible and name not in item.earlier.entry["ring_scale"].get("withheld_tensors", ())
        for old in list_sums(item.earlier.entry, item.earlier.updates or (), item.earlier.max_distance_ratio)
    ]
    masked_repeats = list(dict.fromkeys(item for item, _ in earlier_sums))
    # Otherwise the only combination is a difference from one sum, whose absent sites no other sum can cancel.
    has_combinations = len(masked_repeats) > 1 or any(
        _has_other_groups(entry, item.earlier)
        or any(item.may_overlap(other.earlier) for other in repeats if other is not item)
        for item in masked_repeats
    )
    # The peers ignore a round that has withheld all of its changes.
    whole_sums = [pair for pair in earlier_sums if not pair[0].earlier.entry["ring_scale"].get("withheld_tensors")]
    may_expose = must_expose = False
    for certain, possible in list_sums(entry, updates, limits.max_distance_ratio):
        new = Contributors(
            certain.difference(*(item.possible for item in plain_repeats)),
            possible.difference(*(item.certain for item in plain_repeats)),
        )
        may_expose |= len(new.certain) < limits.min_count
        if has_combinations and not any(item.is_exact_multiple(new, old) for item, old in whole_sums):
            may_expose |= bound_combination_contributors(new, masked_repeats) < limits.min_count
        may_expose |= any(item.may_expose(new, old, limits.min_count) for item, old in earlier_sums)
        if new.certain:
            must_expose |= new.possible < possible and len(new.possible) < limits.min_count
            must_expose |= any(item.must_expose(new, old, limits.min_count) for item, old in earlier_sums)
    return may_expose, must_expose


def _has_other_groups(entry: Mapping[str, Any], earlier: EarlierRound) -> bool:
    old, new = ({fields["member"]: fields["group"] for fields in item["updates"]} for item in (earlier.entry, entry))
    is_moved = any(old.get(name, group) != group for name, group in new.items())
    return is_moved or (not earlier.has_same_members and any((*old.values(), *new.values())))


def _is_vector_exposed(base: Array, values: Sequence[Array], changes: _Changes, limits: WithholdingLimits) -> bool:
    """Return whether too few sites of some group change the vector, and one of them by more than rounding noise."""
    epsilon, exact_base = float(ml_dtypes.finfo(base.dtype).eps), base.astype(np.float64)
    noise_magnitudes = np.minimum(2**10 * abs(exact_base), min(abs(exact_base).max(), 1))
    noise = np.maximum(epsilon * abs(exact_base), min(epsilon, 2.0**-23) * noise_magnitudes)
    is_trained = [np.any(abs(item.astype(np.float64) - exact_base) > noise) for item in values]
    counts = (np.count_nonzero(changes.upper[changes.groups == group]) for group in changes.groups[is_trained])
    return any(count < limits.min_count for count in counts)


def _may_be_inaccurate(scale: Mapping[str, Any], runs: Sequence[Run], changes: _Changes) -> bool:
    """Require that the scale misses the bound, and that steps which fit the norms into the codes would miss it too."""
    site_count, allowed_error = np.count_nonzero(changes.upper), MAX_RELATIVE_ERROR * changes.weights @ changes.lower
    sizes = np.array([run.stop - run.start for run in runs])
    sufficient_step = 2 * (changes.weights @ changes.dithered) / 2 ** (scale["code_bits"] - 1)
    steps = np.minimum([scale["steps"][run.segment] for run in runs], sufficient_step)
    return bool(site_count * np.sqrt(sizes @ np.square(steps / 2)) > allowed_error)


def _get_layer_name(tensor_name: str) -> str:
    return re.sub(r"[^./]*\Z", "", tensor_name)
