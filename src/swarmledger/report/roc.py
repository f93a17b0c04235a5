"""The ROC curve and the AUC of pooled score histograms. Two scores in one bin count as a tie."""

import math
import statistics
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

_QUANTILE = statistics.NormalDist().inv_cdf(0.975)
_BISECTION_COUNT = 60
# A smaller class often has no sample from a long tail, so its observed variance is too small.
_SMALL_CLASS_COUNT = 30


class AucEstimate(NamedTuple):
    auc: float
    lower_bound: float
    upper_bound: float
    """The bounds of the 95% confidence interval."""
    max_binning_error: float
    """The largest possible difference from the AUC of the exact scores."""


def estimate_auc(positives: NDArray[Any], negatives: NDArray[Any]) -> AucEstimate:
    """Both histograms must have a sample.

    The interval covers two others. DeLong's, on the logit scale, follows the observed distributions, but is too narrow
    if few pairs are misordered. Newcombe's score interval holds there. journal/study-report.md has their coverage.
    Both bounds then move outward by the largest binning error.
    """
    positive_count, negative_count = (float(counts.sum(dtype=float)) for counts in (positives, negatives))
    positive_shares, negative_shares = positives / positive_count, negatives / negative_count
    # For a sample in each bin, the share of the other class with which it is ordered correctly.
    positive_placements = (np.cumsum(negatives, dtype=float) - negatives / 2) / negative_count
    negative_placements = (np.cumsum(positives[::-1], dtype=float)[::-1] - positives / 2) / positive_count
    auc = float(np.average(positive_placements, weights=positives))
    variance = float(
        positive_shares @ (positive_placements - auc) ** 2 / max(1, positive_count - 1)
        + negative_shares @ (negative_placements - auc) ** 2 / max(1, negative_count - 1)
    )
    bounds = [_find_score_bound(auc, limit, positive_count, negative_count) for limit in (0, 1)]
    if 0 < auc < 1:
        quantile = _compute_t_quantile(max(1, min(positive_count, negative_count) - 1))
        logit, margin = math.log(auc / (1 - auc)), quantile * math.sqrt(variance) / (auc * (1 - auc))
        bounds += ((1 + math.tanh(value / 2)) / 2 for value in (logit - margin, logit + margin))
    binning_error = float(positive_shares @ negative_shares) / 2
    return AucEstimate(auc, max(0.0, min(bounds) - binning_error), min(1.0, max(bounds) + binning_error), binning_error)


def list_curve_points(positives: NDArray[Any], negatives: NDArray[Any], min_count: int) -> list[tuple[float, float]]:
    """Return (false positive rate, true positive rate) pairs from (0, 0) to (1, 1).

    The rates reveal their numerators. So between any two points, each class has no sample or at least `min_count`,
    which both histograms must have in total.
    """
    totals = sum(negatives.tolist()), sum(positives.tolist())
    points, counts = [(0, 0)], (0, 0)
    for negative_count, positive_count in zip(negatives[::-1].tolist(), positives[::-1].tolist(), strict=True):
        counts = counts[0] + negative_count, counts[1] + positive_count
        distances = [abs(end[axis] - counts[axis]) for end in (points[-1], totals) for axis in (0, 1)]
        if counts != points[-1] and not any(0 < distance < min_count for distance in distances):
            points.append(counts)
    return [(negative_count / totals[0], positive_count / totals[1]) for negative_count, positive_count in points]


def _compute_t_quantile(degrees_of_freedom: float) -> float:
    """Return the 97.5% quantile of Student's t by its Cornish-Fisher series, within 0.3% from 3 degrees on."""
    z = _QUANTILE
    terms = (
        z,
        (z**3 + z) / 4,
        (5 * z**5 + 16 * z**3 + 3 * z) / 96,
        (3 * z**7 + 19 * z**5 + 17 * z**3 - 15 * z) / 384,
        (79 * z**9 + 776 * z**7 + 1482 * z**5 - 1920 * z**3 - 945 * z) / 92160,
    )
    return sum(term / degrees_of_freedom**power for power, term in enumerate(terms))


def _find_score_bound(auc: float, limit: float, positive_count: float, negative_count: float) -> float:
    """Return the AUC between `auc` and `limit` from which `auc` is `_QUANTILE` standard errors away.

    The variance is Hanley and McNeil's, with the mean of both class sizes in its numerator, as Newcombe proposed. If
    a class is small, the numerator moves toward the case in which that class has the wider distribution.
    """
    mean_count, inner, outer = (positive_count + negative_count) / 2, auc, limit
    shift = abs(positive_count - negative_count) / 2 * min(1, _SMALL_CLASS_COUNT / min(positive_count, negative_count))
    for _ in range(_BISECTION_COUNT):
        value = (inner + outer) / 2
        first_term, second_term = (1 - value) / (2 - value), value / (1 + value)
        factor = 1 + (mean_count - 1) * (first_term + second_term) + shift * abs(first_term - second_term)
        variance = value * (1 - value) * factor / (positive_count * negative_count)
        inner, outer = (value, outer) if (auc - value) ** 2 <= _QUANTILE**2 * variance else (inner, value)
    return outer
