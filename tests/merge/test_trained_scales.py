"""The steps of a real training rarely need a second scale, for which every site would upload again."""

import numpy as np
import pytest

from tests.merge.ring_rounds import RingStudy

SITE_COUNT = ROUND_COUNT = 40
CLASS_COUNT, FEATURE_COUNT, BATCH_SIZE = 10, 128, 32


def train_network(generator, model, features, labels):
    """Take ten steps of SGD with momentum on a network with one hidden layer."""
    first, second = (weight.copy() for weight in model.values())
    first_velocity = second_velocity = 0
    for batch in generator.integers(len(labels), size=(10, BATCH_SIZE)):
        hidden = np.maximum(features[batch] @ first, 0)
        errors = np.exp(hidden @ second)
        errors = (errors / errors.sum(1, keepdims=True) - np.eye(CLASS_COUNT)[labels[batch]]) / BATCH_SIZE
        first_velocity = 0.9 * first_velocity + features[batch].T @ (errors @ second.T * (hidden > 0))
        second_velocity = 0.9 * second_velocity + hidden.T @ errors
        first -= 0.03 * first_velocity
        second -= 0.03 * second_velocity
    return dict(zip(model, (first, second), strict=True))


@pytest.mark.slow
def test_at_most_15_percent_of_the_rounds_with_skewed_labels_and_absent_sites_replace_their_scale():
    generator, study = np.random.default_rng(0), RingStudy(SITE_COUNT)
    centers = generator.normal(0, 0.5, (CLASS_COUNT, FEATURE_COUNT))
    sample_counts = np.geomspace(500, 2000, SITE_COUNT).astype(int)
    labels = [generator.choice(CLASS_COUNT, n, p=generator.dirichlet([0.3] * CLASS_COUNT)) for n in sample_counts]
    features = [centers[items] + generator.normal(size=(len(items), FEATURE_COUNT)) for items in labels]
    shapes = {"layer0": (FEATURE_COUNT, FEATURE_COUNT), "layer1": (FEATURE_COUNT, CLASS_COUNT)}
    model = {name: generator.normal(0, 0.09, shape).astype(np.float32) for name, shape in shapes.items()}
    for _ in range(ROUND_COUNT):
        seed, indices = generator.bytes(32), generator.permutation(SITE_COUNT)[:-4]
        updates = [train_network(generator, model, features[index], labels[index]) for index in indices]
        weights = sample_counts[indices].tolist()
        study.run_round(model, updates, weights, indices, seed)
        model = {name: np.average([item[name] for item in updates], 0, weights).astype(np.float32) for name in model}
    assert sum(count > 1 for count in study.scale_counts[1:]) <= 0.15 * (ROUND_COUNT - 1), study.scale_counts
