"""Whether another reference distance spares a correct step that the weight limit scales down.

python -m experiments.reference_distance

A perceptron trains on scikit-learn's digits. Each cell is the lowest and the mean test accuracy from the second round
of the scenario's event on, as the mean of five seeds. journal/bug-correct-step-is-scaled-down.md has the results.
"""

import math
import multiprocessing
import statistics
from typing import NamedTuple

import numpy as np
from sklearn.datasets import load_digits

MEASURED_ROUND_COUNT, STEP_COUNT, BATCH_SIZE, SEEDS = 10, 30, 16, range(5)
MAX_RATIO = 12


class Scenario(NamedTuple):
    """The other fields apply to the last site from `event_round` on. `rate_decay` applies to the rate in each round."""

    site_count: int
    event_round: int
    has_new_classes: bool = False
    has_wrong_labels: bool = False
    rate_factor: float = 1
    noise_ratio: float = 0
    rate_decay: float = 1


SCENARIOS = {
    "5, new classes": Scenario(5, 40, has_new_classes=True),
    "2, 1/200 of the rate": Scenario(2, 0, rate_factor=1 / 200),
    "2, 1/200 of the rate from round 5": Scenario(2, 4, rate_factor=1 / 200),
    "2, 200 times the rate": Scenario(2, 0, rate_factor=200),
    "2, noise at 900": Scenario(2, 0, noise_ratio=900),
    "5, noise at 900, late": Scenario(5, 40, noise_ratio=900),
    "5, 100 times the rate, late": Scenario(5, 40, rate_factor=100),
    "5, wrong labels, late": Scenario(5, 40, has_wrong_labels=True),
    "5, initial rate, decayed": Scenario(5, 40, rate_factor=68, rate_decay=0.9),
    "the same, wrong labels": Scenario(5, 40, has_wrong_labels=True, rate_factor=68, rate_decay=0.9),
    "the same, a third of that rate": Scenario(5, 40, has_wrong_labels=True, rate_factor=23, rate_decay=0.9),
    "the same, 2 sites": Scenario(2, 40, has_wrong_labels=True, rate_factor=23, rate_decay=0.9),
    "5, noise at 900, decayed": Scenario(5, 40, noise_ratio=900, rate_decay=0.9),
}

# Each returns the expected distance, given the round's distances and the earlier rounds' lower medians.
RULES = {
    "none": lambda distances, medians: math.inf,
    "lower median": lambda distances, medians: statistics.median_low(distances),
    "upper median": lambda distances, medians: statistics.median_high(distances),
    "previous": lambda distances, medians: max([statistics.median_low(distances), *medians[-1:]]),
    "peak": lambda distances, medians: max([statistics.median_low(distances), *medians]),
    "peak / 6": lambda distances, medians: max(statistics.median_low(distances), max(medians, default=0) / 6),
    "peak / 12": lambda distances, medians: max(statistics.median_low(distances), max(medians, default=0) / 12),
    "peak / 24": lambda distances, medians: max(statistics.median_low(distances), max(medians, default=0) / 24),
}


def compute_step_scale(ratio):
    divisor = min(ratio, 2 * (ratio / MAX_RATIO) ** 2)
    return 2.0 ** -math.floor(math.log2(divisor)) if ratio > MAX_RATIO else 1.0


def split_layers(model):
    return model[: 64 * 64].reshape(64, 64), model[64 * 64 :].reshape(64, 10)


def compute_step(model, images, labels, rate, generator):
    trained = model.copy()
    hidden_weights, output_weights = split_layers(trained)
    for batch in generator.integers(len(labels), size=(STEP_COUNT, BATCH_SIZE)):
        hidden = (images[batch] @ hidden_weights).clip(0)
        logits = hidden @ output_weights
        errors = np.exp(logits - logits.max(1, keepdims=True))
        errors = (errors / errors.sum(1, keepdims=True) - np.eye(10)[labels[batch]]) * rate / BATCH_SIZE
        hidden_weights -= images[batch].T @ (errors @ output_weights.T * (hidden > 0))
        output_weights -= hidden.T @ errors
        # A peer refuses an update that is not finite.
        trained.clip(-1e30, 1e30, out=trained)
    return trained - model


def run_study(scenario, rule_name, seed):
    generator, (images, labels) = np.random.default_rng(seed), load_digits(return_X_y=True)
    images = images / 16
    test_indices, train_indices = np.split(generator.permutation(len(labels)), [400])
    sites = np.array_split(train_indices, scenario.site_count)
    if scenario.has_new_classes:
        is_new = labels[train_indices] >= 5
        sites = [*np.array_split(train_indices[~is_new], scenario.site_count - 1), train_indices[is_new]]
    model, medians, accuracies = generator.normal(0, 0.15, 64 * 74), [], []
    for round_index in range(scenario.event_round + MEASURED_ROUND_COUNT):
        has_event, rate = round_index >= scenario.event_round, 0.1 * scenario.rate_decay**round_index
        listed = sites if has_event or not scenario.has_new_classes else sites[:-1]
        steps = []
        for indices in listed:
            is_affected = has_event and indices is sites[-1]
            targets = (labels[indices] + (is_affected and scenario.has_wrong_labels)) % 10
            factor = scenario.rate_factor if is_affected else 1
            steps.append(compute_step(model, images[indices], targets, rate * factor, generator))
        if has_event and scenario.noise_ratio:
            noise = generator.normal(size=len(model))
            steps[-1] += noise * scenario.noise_ratio * np.linalg.norm(steps[0]) / np.linalg.norm(noise)
        distances, counts = np.linalg.norm(steps, axis=1) + 1e-30, np.array([*map(len, listed)])
        expected_distance = RULES[rule_name](distances, medians)
        scales = [compute_step_scale(distance / expected_distance) for distance in distances]
        model = model + counts / counts.sum() * scales @ np.array(steps)
        medians.append(statistics.median_low(distances))
        if round_index > scenario.event_round:
            hidden_weights, output_weights = split_layers(model)
            predictions = ((images[test_indices] @ hidden_weights).clip(0) @ output_weights).argmax(1)
            accuracies.append(np.mean(predictions == labels[test_indices]))
    return min(accuracies), np.mean(accuracies)


if __name__ == "__main__":
    print("| Sites |", " | ".join(RULES), "|")
    with multiprocessing.Pool(4) as pool:
        for name, scenario in SCENARIOS.items():
            results = (pool.starmap(run_study, [(scenario, rule, seed) for seed in SEEDS]) for rule in RULES)
            cells = ("{:.2f}, {:.2f}".format(*np.mean(item, 0)) for item in results)
            print(f"| {name} |", " | ".join(cells), "|", flush=True)
