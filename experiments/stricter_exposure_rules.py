"""Measures what stricter rules for masked sums would refuse in ordinary training (journal/bug-open-limits-of-sums.md).

python -m experiments.stricter_exposure_rules
"""

import numpy as np

from swarmledger.masking.seeds import round_up_distance
from swarmledger.masking.sketches import MAX_REPEAT_DISTANCE

CONSORTIUM = np.array([*np.geomspace(100, 9400, 39), 90_000])
FEATURE_COUNT, HIDDEN_COUNT, CLASS_COUNT, BATCH_SIZE = 32, 64, 4, 32


def train_epoch(weights, inputs, labels, learning_rate, seed, gradient_noise=0.0):
    """Return the step of one shuffled epoch of SGD. `gradient_noise` is relative, like that of a GPU's sums."""
    first, second = (values.copy() for values in weights)
    noise = np.random.default_rng([seed, 1])
    for batch in np.random.default_rng(seed).permutation(len(labels)).reshape(-1, BATCH_SIZE):
        hidden = np.maximum(inputs[batch] @ first, 0)
        errors = np.exp(hidden @ second)
        errors = (errors / errors.sum(axis=1, keepdims=True) - np.eye(CLASS_COUNT)[labels[batch]]) / BATCH_SIZE
        errors *= 1 + gradient_noise * noise.normal(size=errors.shape)
        first -= learning_rate * inputs[batch].T @ (errors @ second.T * (hidden > 0))
        second -= learning_rate * hidden.T @ errors
    return np.concatenate([first - weights[0], second - weights[1]], axis=None)


def print_repeat_distances():
    generator = np.random.default_rng(0)
    weights = generator.normal(0, 0.2, (FEATURE_COUNT, HIDDEN_COUNT)), generator.normal(0, 0.1, (HIDDEN_COUNT, 4))
    teacher = generator.normal(size=(FEATURE_COUNT, CLASS_COUNT))
    for learning_rate in (0.001, 0.01, 0.1):
        for sample_count in (128, 1024, 9600):
            inputs = generator.normal(size=(sample_count, FEATURE_COUNT))
            labels = (inputs @ teacher + 3 * generator.normal(size=(sample_count, CLASS_COUNT))).argmax(axis=1)
            step, *others = (
                train_epoch(weights, inputs, labels, learning_rate, *item)
                for item in ((0,), (1,), (0, 1e-6), (0, 1e-3))
            )
            distances = ", ".join(f"{np.linalg.norm(item - step) / np.linalg.norm(step):.1e}" for item in others)
            print(f"rate {learning_rate}, {sample_count} samples; other seed, noise 1e-6, noise 1e-3: {distances}")


def print_adam_lengths():
    """Count the epochs of Adam in another order whose lengths fit a near repeat of the first epoch."""
    generator = np.random.default_rng(0)
    for feature_count, sample_count in ((32, 128), (32, 1024), (4096, 128), (4096, 1024)):
        inputs = generator.normal(size=(sample_count, feature_count))
        targets = np.eye(CLASS_COUNT)[(inputs @ generator.normal(size=(feature_count, CLASS_COUNT))).argmax(axis=1)]
        lengths = []
        for _ in range(101):
            weights, mean, variance = np.zeros((3, feature_count, CLASS_COUNT))
            for number, batch in enumerate(generator.permutation(sample_count).reshape(-1, BATCH_SIZE), 1):
                scores = np.exp(inputs[batch] @ weights)
                gradient = inputs[batch].T @ (scores / scores.sum(axis=1, keepdims=True) - targets[batch])
                mean += 0.1 * (gradient - mean)
                variance += 0.001 * (gradient**2 - variance)
                weights -= 1e-3 * mean / (1 - 0.9**number) / np.sqrt(variance / (1 - 0.999**number))
            lengths.append(float(np.linalg.norm(weights)))
        rounded, factor = round_up_distance(lengths[0]), 1 + MAX_REPEAT_DISTANCE
        count = sum(length / factor <= rounded <= round_up_distance(length * factor) for length in lengths[1:])
        print(f"Adam, {feature_count} features, {sample_count} samples: {count} of 100 new steps keep their length")


def print_rare_rows():
    """Each sample has 20 of 30,000 tokens, with Zipf frequencies."""
    frequencies = 1 / np.arange(1, 30_001)
    for name, sample_counts in (("40 sites", CONSORTIUM), ("3 sites", np.array([100, 1000, 9400]))):
        token_counts = np.random.default_rng(0).poisson(20 * sample_counts[:, None] * frequencies / frequencies.sum())
        site_counts = np.count_nonzero(token_counts, axis=0)
        for min_count in {3, len(sample_counts) // 2 + 2}:
            share = np.mean(site_counts[site_counts > 0] < min_count)
            print(f"{name}, k = {min_count}: {share:.1%} of the changed rows have too few sites")


def print_weight_factors():
    for site_count in (12, 13, 22, 40):
        weights = 1.26 ** np.arange(site_count)
        effective_count, heaviest_share = weights.sum() ** 2 / (weights @ weights), weights[-3:].sum() / weights.sum()
        print(f"{site_count} factors: like {effective_count:.1f} equal sites; 3 hold {heaviest_share:.0%}")


def print_group_dominance():
    for site_count, group_count in ((40, 1), (65, 4), (200, 8)):
        others = np.geomspace(100, 9400, site_count - 1)
        group = others[::group_count][: site_count // group_count - 1]
        ratios = [(52 / 48 * others.sum()) ** (1 + power) / np.sum(group ** (1 + power)) for power in (0, 0.5, 1)]
        print(f"{site_count} sites; equal steps, by the root of the size, by the size: {np.round(ratios, 1)}")


if __name__ == "__main__":
    print_repeat_distances()
    print_adam_lengths()
    print_rare_rows()
    print_weight_factors()
    print_group_dominance()
