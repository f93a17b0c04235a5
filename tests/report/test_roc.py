"""The AUC of pooled score histograms against scikit-learn, its interval's coverage, and the curve's small counts."""

import itertools
import math
import statistics

import numpy as np
import pytest
from sklearn.metrics import roc_auc_score, roc_curve

from swarmledger.client.score_histograms import create_score_histograms
from swarmledger.report.roc import estimate_auc, list_curve_points


def pool_histograms(labels, scores, site_count=1, **options):
    parts = [
        create_score_histograms(labels[i::site_count], scores[i::site_count], **options) for i in range(site_count)
    ]
    return [sum(part[name] for part in parts) for name in ("roc_positives", "roc_negatives")]


@pytest.mark.parametrize(
    ("center", "scale", "tolerance"),
    [(0, 1, 3e-4), (0, 10, 3e-4), (0, 40, 3e-4), (0, 0.01, 0.003), (12, 1, 0.005), (-7, 0.3, 0.01), (-3, 0.02, 0.1)],
)
def test_auc_matches_scikit_learn_also_with_saturated_probabilities(center, scale, tolerance):
    generator = np.random.default_rng(0)
    for _ in range(5):
        labels = generator.random(2000) < 0.2
        logits = center + scale * (generator.normal(size=2000) + 1.5 * (labels - 0.5))
        probabilities = (1 / (1 + np.exp(-logits))).astype(np.float32)
        for scores, from_logits in ((probabilities, False), (logits, True)):
            estimate = estimate_auc(*pool_histograms(labels, scores, 5, from_logits=from_logits))
            assert abs(estimate.auc - roc_auc_score(labels, scores)) <= min(tolerance, estimate.max_binning_error)


def test_curve_without_a_minimum_matches_scikit_learn_on_tied_scores():
    generator = np.random.default_rng(0)
    labels, scores = generator.integers(2, size=300), generator.integers(11, size=300) / 10
    expected = np.transpose(roc_curve(labels, scores, drop_intermediate=False)[:2])
    assert np.allclose(list_curve_points(*pool_histograms(labels, scores, 3), 0), expected)


@pytest.mark.parametrize(("positive_count", "negative_count"), [(30, 30), (200, 800)])
@pytest.mark.parametrize(("true_auc", "deviation"), [(0.6, 2.5), (0.85, 1), (0.99, 2.5)])
def test_interval_covers_the_true_auc(positive_count, negative_count, true_auc, deviation):
    generator, covered_count = np.random.default_rng(0), 0
    labels = np.arange(positive_count + negative_count) < positive_count
    shift = statistics.NormalDist().inv_cdf(true_auc) * math.hypot(1, deviation)
    for _ in range(1000):
        scores = generator.normal(shift * labels, np.where(labels, deviation, 1))
        estimate = estimate_auc(*pool_histograms(labels, scores, from_logits=True))
        covered_count += estimate.lower_bound <= true_auc <= estimate.upper_bound
    assert 930 <= covered_count <= 980


def test_perfect_classifiers_have_an_exact_auc_and_an_interval():
    labels = np.arange(70) < 21
    histograms = pool_histograms(labels, np.linspace(1, 0, 70))
    estimate, inverse = estimate_auc(*histograms), estimate_auc(*histograms[::-1])
    assert (estimate.auc, estimate.upper_bound, inverse.auc, inverse.lower_bound) == (1, 1, 0, 0)
    assert 0.85 < estimate.lower_bound == pytest.approx(1 - inverse.upper_bound) and estimate.lower_bound < 0.99


def test_no_two_points_of_a_curve_differ_by_a_small_count():
    for seed in range(100):
        generator = np.random.default_rng(seed)
        labels = np.repeat([0, 1], counts := generator.integers(10, 200, 2))
        scores = generator.normal(labels * generator.uniform(0, 6))
        points = list_curve_points(*pool_histograms(labels, scores, from_logits=True), 10)
        assert (points[0], points[-1]) == ((0, 0), (1, 1))
        for first, second in itertools.pairwise(np.rint(points * counts)):
            assert all(step == 0 or step >= 10 for step in second - first)


@pytest.mark.parametrize(
    ("labels", "scores", "options", "message"),
    [
        ([0, 2], [0.1, 0.2], {}, "labels must be 0 or 1, got 2.0 at index 1"),
        ([0, 1], [0.1, -3], {}, "from_logits=True, got -3"),
        ([0, 1], [0.1, np.nan], {"from_logits": True}, "NaN"),
        ([0, 1], [[0.9, 0.1], [0.2, 0.8]], {}, "positive class's column"),
        ([0, 1], [0.1], {}, "labels has 2 values, but scores has 1"),
        (["a"], [0.1], {}, "labels cannot be converted"),
        ([0], [0.1], {"bin_count": 1}, "bin_count"),
    ],
)
def test_invalid_samples_are_refused(labels, scores, options, message):
    with pytest.raises((TypeError, ValueError), match=message):
        create_score_histograms(labels, scores, **options)


def test_site_without_samples_and_column_vectors_are_accepted():
    assert not np.any(pool_histograms([], []))
    assert estimate_auc(*pool_histograms([0, 1], [[-np.inf], [np.inf]], from_logits=True)).auc == 1


def test_interval_covers_the_true_auc_with_few_positives():
    generator, labels, covered_count = np.random.default_rng(0), np.arange(110) < 10, 0
    shift = statistics.NormalDist().inv_cdf(0.85) * math.hypot(1, 2.5)
    for _ in range(1000):
        scores = generator.normal(shift * labels, np.where(labels, 2.5, 1))
        estimate = estimate_auc(*pool_histograms(labels, scores, from_logits=True))
        covered_count += estimate.lower_bound <= 0.85 <= estimate.upper_bound
    assert covered_count >= 930


def test_interval_contains_the_auc_of_scores_that_share_few_bins():
    generator, labels = np.random.default_rng(0), np.arange(4000) < 2000
    logits = -3 + 0.01 * generator.normal(1.5 * (labels - 0.5))
    estimate = estimate_auc(*pool_histograms(labels, logits, from_logits=True))
    assert estimate.lower_bound <= roc_auc_score(labels, logits) <= estimate.upper_bound
