"""The updates that a round merges with less than their full weight.

| Update | Limit | Without it |
|---|---|---|
| Far beyond its expected distance | Its step is scaled down | One diverged trainer ruins the model |
| Dominates its group's masked sum | Its sample count is lowered | The sum exposes it, so the round withholds it |

The limits depend only on the listed headers, so every owner, voter and auditor computes the same ones. They are powers
of two, so that they seldom change between two rounds, because a secure round must then upload again.
journal/update-weights.md has the measurements behind the constants.
"""

import collections
import math
import statistics
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.formats.rules import FormatRules
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.signing import Key

MAX_EXPECTED_DISTANCE_RATIO = 12
"""A site with ten times the steps of the others stays below this, even if it reports no `step_count`."""
# Half of the ratio from which a matrix is withheld, because each matrix has its own ratio.
_MAX_GROUP_DOMINANCE_RATIO = 25
_MAX_STEP_DIVISOR = 2.0**1000


class WeightLimit(NamedTuple):
    """`sample_count` replaces the header's, also in the mean's divisor. `step_scale` multiplies the update's step."""

    sample_count: int
    step_scale: float

    def compute_divisor(self, header: UpdateHeader) -> float:
        """Return the full weight of `header` divided by the limited one."""
        return header.sample_count / self.sample_count / self.step_scale


WeightLimits = Mapping[Key, WeightLimit]
"""Has no item for an update that is merged at its full weight."""


def compute_weight_limits(
    updates: Collection[UpdateHeader], members: MemberSet, settings: StudySettings, rules: FormatRules
) -> WeightLimits:
    """`updates` is a whole list, and the other arguments are those of its round."""
    if not rules.limits_update_weights:
        return {}
    limits = {}
    if settings.merge == "mean" and settings.max_distance_ratio:
        limits = _limit_distant_steps(updates)
    if settings.secure_aggregation:
        groups = collections.defaultdict(list)
        for update in apply_weight_limits(updates, limits):
            groups[members.get_group_index(update.signer)].append(update)
        for terms in groups.values():
            for key, sample_count in _limit_dominant_count(terms, settings.effective_clip_distance).items():
                limits[key] = WeightLimit(sample_count, limits[key].step_scale if key in limits else 1.0)
    return limits


def apply_weight_limits(updates: Iterable[UpdateHeader], limits: WeightLimits) -> list[UpdateHeader]:
    """Return the headers with the sample counts and the distances that the merge gives them."""

    def apply_limit(update: UpdateHeader, limit: WeightLimit) -> UpdateHeader:
        return replace(
            update,
            sample_count=limit.sample_count,
            distance=update.distance * limit.step_scale,
            matrix_distance=update.matrix_distance * limit.step_scale,
        )

    return [apply_limit(update, limits[update.signer]) if update.signer in limits else update for update in updates]


def limit_weight_ratios(updates: Iterable[UpdateHeader], limits: WeightLimits) -> list[UpdateHeader]:
    """Return the headers with the true `weight_ratio` of each repeat. A site signs it before its limit is known."""

    def divide_ratios(update: UpdateHeader, divisor: float) -> UpdateHeader:
        records = (
            replace(record, weight_ratio=record.weight_ratio / divisor)
            if record.is_repeated_or_similar or record.repeated_matrices
            else record
            for record in update.earlier_sums
        )
        return replace(update, earlier_sums=tuple(records))

    return [
        divide_ratios(update, limits[update.signer].compute_divisor(update)) if update.signer in limits else update
        for update in updates
    ]


def _limit_distant_steps(updates: Collection[UpdateHeader]) -> dict[Key, WeightLimit]:
    """A correct step can grow with the site's `step_count`, for which the sample count is the estimate.

    BatchNorm statistics of correct sites reach 95 median distances, so only matrices count if any has changed.
    """
    changes = [(update, update.matrix_distance) for update in updates if update.matrix_distance > 0]
    changes = changes or [(update, update.distance) for update in updates if update.distance > 0]
    if not changes:
        return {}
    sizes = [update.step_count or 0 for update, _ in changes]
    if not all(sizes):
        sizes = [update.reported_sample_count or update.sample_count for update, _ in changes]
    median_size, median_change = statistics.median_low(sizes), statistics.median_low(item for _, item in changes)
    limits = {}
    for (update, change), size in zip(changes, sizes, strict=True):
        ratio = change / (median_change * max(1.0, size / median_size))
        if ratio > MAX_EXPECTED_DISTANCE_RATIO:
            # A slight excess may be correct, and halves the step. No step gets shorter than expected, because it must
            # still hide the others in a masked sum.
            excess = ratio / MAX_EXPECTED_DISTANCE_RATIO
            divisor = _round_down_to_power_of_2(min(2 * excess * excess, ratio, _MAX_STEP_DIVISOR))
            limits[update.signer] = WeightLimit(update.sample_count, 1 / divisor)
    return limits


def _limit_dominant_count(terms: Sequence[UpdateHeader], clip_distance: float) -> dict[Key, int]:
    """Return the lower sample count of the update that dominates the group's sum of `terms`, if one does."""
    changes = [(update, compute_clipped_change(update, clip_distance)) for update in terms]
    *others, (largest, change) = sorted(changes, key=lambda item: item[0].sample_count * item[1])
    max_change = _MAX_GROUP_DOMINANCE_RATIO * math.fsum(update.sample_count * item for update, item in others)
    if not 0 < max_change < largest.sample_count * change < math.inf or largest.sample_count == 1:
        return {}
    return {largest.signer: int(_round_down_to_power_of_2(max(1.0, max_change / change)))}


def compute_clipped_change(update: UpdateHeader, clip_distance: float) -> float:
    is_clipped = update.distance > clip_distance
    return update.matrix_distance * (clip_distance / update.distance if is_clipped else 1.0)


def _round_down_to_power_of_2(value: float) -> float:
    return math.ldexp(0.5, math.frexp(value)[1])
