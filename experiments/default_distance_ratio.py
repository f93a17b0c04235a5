"""Whether a lower default of `max_distance_ratio` protects a model. See journal/bug-distant-update-is-merged.md.

python -m experiments.default_distance_ratio SITE_COUNT

The sites train a linear classifier on synthetic data for one epoch per round, and one has half of the samples. The
ledger's own rule chooses the outliers. `max_influence` is a prototype of a merge rule for ledger format 6.
"""

import statistics
import sys

import numpy as np

from tests.ledger import builders

FEATURE_COUNT, CLASS_COUNT, BATCH_SIZE, ROUND_COUNT, LEARNING_RATE = 32, 10, 16, 10, 0.01
SITE_COUNT = int(sys.argv[1])
SAMPLE_COUNTS = [160 * (SITE_COUNT - 1), *[160] * (SITE_COUNT - 1)]


def compute_probabilities(weights, features):
    exponentials = np.exp((logits := features @ weights) - logits.max(axis=1, keepdims=True))
    return exponentials / exponentials.sum(axis=1, keepdims=True)


def train_epoch(weights, features, labels):
    for start in range(0, len(labels), BATCH_SIZE):
        batch = slice(start, start + BATCH_SIZE)
        errors = compute_probabilities(weights, features[batch]) - np.eye(CLASS_COUNT)[labels[batch]]
        weights = weights - LEARNING_RATE * features[batch].T @ errors / BATCH_SIZE
    return weights


def run_study(fault_ratio, max_influence=np.inf, **settings):
    """The last site sends noise at `fault_ratio` median distances. Return the accuracy and the healthy samples lost."""
    generator, study = np.random.default_rng(0), builders.Study(SITE_COUNT, **settings)
    teacher, counts = generator.normal(size=(FEATURE_COUNT, CLASS_COUNT)), np.array(SAMPLE_COUNTS)
    site_features = [generator.normal(size=(count, FEATURE_COUNT)) for count in [*counts, 5000]]
    *sites, (test_features, test_labels) = [(item, (item @ teacher).argmax(axis=1)) for item in site_features]
    weights, lost_shares = np.zeros_like(teacher), []
    for _ in range(ROUND_COUNT):
        steps = np.array([train_epoch(weights, *site) - weights for site in sites])
        if fault_ratio:
            noise, median = generator.normal(size=teacher.shape), np.median(np.linalg.norm(steps, axis=(1, 2)))
            steps[-1] = noise * fault_ratio * median / np.linalg.norm(noise)
        distances = np.linalg.norm(steps, axis=(1, 2))
        headers = [
            study.create_update(index, sample_count=count, distance=distance, matrix_distance=distance)
            for index, (count, distance) in enumerate(zip(SAMPLE_COUNTS, distances.tolist(), strict=True))
        ]
        outliers = study.state.find_outliers(headers)
        merged_counts = counts * [header.signer not in outliers for header in headers]
        lost_shares.append(1 - merged_counts[:-1].sum() / counts[:-1].sum())
        shares = merged_counts / merged_counts.sum()
        if max_influence < np.inf:
            # A correct step may grow with the sample count, so that growth is no influence.
            growths = np.maximum(1, counts / statistics.median_low(SAMPLE_COUNTS))
            shares *= np.minimum(1, max_influence * growths * statistics.median_low(distances) / distances)
        weights = weights + np.tensordot(shares, steps, 1)
    return np.mean((test_features @ weights).argmax(axis=1) == test_labels), np.mean(lost_shares)


if __name__ == "__main__":
    builders.SITE_COUNT = SITE_COUNT
    for ratio in (1000, 300, 100, 30, 10):
        results = [
            *(run_study(0, max_distance_ratio=ratio, secure_aggregation=value) for value in (False, True)),
            run_study(0.9 * ratio, max_distance_ratio=ratio),
        ]
        print(f"max_distance_ratio {ratio}; plain, secure, faulty: {np.round(results, 3).tolist()}")
    print(f"max_influence 5; healthy, faulty: {np.round([run_study(0, 5), run_study(900, 5)], 3).tolist()}")
