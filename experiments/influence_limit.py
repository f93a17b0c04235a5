"""What the limits of `ledger/update_weights.py` cost and gain. See journal/update-weights.md.

python -m experiments.influence_limit mlp|cnn influence|dominance

The sites train on scikit-learn's digits, with uneven labels. Each cell is the test accuracy and the test loss, as the
mean of three seeds, and the share of the rounds in which the rule changed a healthy site's weight.
"""

import math
import statistics
import sys
from typing import NamedTuple

import numpy as np
import torch
from sklearn.datasets import load_digits
from torch import nn

ROUND_COUNT, BATCH_SIZE, SEEDS = 15, 16, range(3)


class Scenario(NamedTuple):
    """Site 0 is the faulty one, and multiplies its learning rate or adds noise at `noise_ratio` median distances."""

    sample_counts: list[int]
    step_counts: list[int]
    reports_steps: bool = True
    rate_factor: float = 1
    noise_ratio: float = 0
    join_round: int = 0
    """If above 0, the last site has inverted images, and joins in this round."""
    group_count: int = 0
    """Of a secure study."""


def create_large_site_scenario(site_count, max_step_count, group_count=0):
    counts = np.geomspace(100, 9400, site_count - 1).astype(int).tolist()
    counts.append(round(sum(counts) * 52 / 48))
    step_counts = [math.ceil(max_step_count * count / counts[-1]) for count in counts]
    return Scenario(counts, step_counts, group_count=group_count)


SCENARIOS = {
    "influence": {
        "5 equal": Scenario([100] * 5, [5] * 5),
        "5, half of the samples": Scenario([100] * 4 + [400], [5] * 4 + [20]),
        "40, half of the samples": create_large_site_scenario(40, 150),
        "5, ten times the steps": Scenario([100] * 5, [3] * 4 + [30]),
        "the same, no step_count": Scenario([100] * 5, [3] * 4 + [30], reports_steps=False),
        "30 times, no step_count": Scenario([100] * 5, [2] * 4 + [60], reports_steps=False),
        "5, other images from round 8": Scenario([100] * 5, [20] * 5, join_round=8),
        "5, noise at 11": Scenario([100] * 5, [5] * 5, noise_ratio=11),
        "5, noise at 30": Scenario([100] * 5, [5] * 5, noise_ratio=30),
        "5, noise at 900": Scenario([100] * 5, [5] * 5, noise_ratio=900),
        "5, 100 times the rate": Scenario([100] * 5, [5] * 5, rate_factor=100),
        "5, noise at 900 with half": Scenario([400] + [100] * 4, [20] + [5] * 4, noise_ratio=900),
        "20 equal": Scenario([100] * 20, [3] * 20),
        "20, noise at 900": Scenario([100] * 20, [3] * 20, noise_ratio=900),
    },
    "dominance": {
        "65": create_large_site_scenario(65, 300, 2),
        "200": create_large_site_scenario(200, 900, 4),
    },
}


def create_influence_rule(max_ratio, target_ratio, max_share_ratio=0.0, is_gradual=False):
    """An update beyond `max_ratio` expected distances, and `max_share_ratio` / its share, gets `target_ratio`.

    With `is_gradual`, the divisor is at most the square of the excess over `max_ratio`.
    """

    def compute_weights(scenario, counts, step_counts, distances):
        sizes = step_counts if scenario.reports_steps else counts
        ratios = distances / statistics.median_low(distances) / np.maximum(1, sizes / statistics.median_low(sizes))
        shares = counts / counts.sum()
        is_limited = (ratios > max_ratio) & (shares * ratios > max_share_ratio)
        divisors = np.minimum(ratios / target_ratio, (ratios / max_ratio) ** 2 if is_gradual else np.inf)
        return shares * np.where(is_limited, 2 ** -np.ceil(np.log2(divisors)), 1)

    return compute_weights


def create_dominance_rule(is_normalized):
    def compute_weights(scenario, counts, step_counts, distances):
        weights, changes = counts.astype(float), (counts * distances)[::-1][:: scenario.group_count]
        weights[-1] /= 2 ** max(0, math.ceil(math.log2(changes[0] / changes[1:].sum() / 25)))
        return weights / (weights if is_normalized else counts).sum()

    return compute_weights


RULES = {
    "influence": {
        "none": create_influence_rule(math.inf, 1),
        "4 to 2": create_influence_rule(4, 2),
        "8 to 8": create_influence_rule(8, 8),
        "8 to 2": create_influence_rule(8, 2),
        "4 to 2, share 1": create_influence_rule(4, 2, 1),
        "12 to 2": create_influence_rule(12, 2),
        "12 to 2, gradual": create_influence_rule(12, 2, is_gradual=True),
    },
    "dominance": {
        "none": create_influence_rule(math.inf, 1),
        "shorter step": create_dominance_rule(False),
        "lower count": create_dominance_rule(True),
    },
}


def create_network(kind):
    """Return the network and a function that creates its optimizer."""
    if kind == "mlp":
        network = nn.Sequential(nn.Flatten(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 10))
        return network, lambda factor: torch.optim.SGD(network.parameters(), 0.05 * factor, momentum=0.5)
    network = nn.Sequential(nn.Conv2d(1, 8, 3), nn.BatchNorm2d(8), nn.ReLU(), nn.Flatten(), nn.Linear(288, 10))
    return network, lambda factor: torch.optim.Adam(network.parameters(), 0.003 * factor, fused=True)


def run_study(kind, scenario, compute_weights, seed):
    torch.manual_seed(seed)
    generator, digits = np.random.default_rng(seed), load_digits()
    images, labels = torch.tensor(digits.images[:, None] / 8 - 1, dtype=torch.float32), torch.tensor(digits.target)
    test_indices, train_indices = np.split(generator.permutation(len(labels)), [500])
    site_indices = []
    for count in scenario.sample_counts:
        odds = generator.dirichlet([1.0] * 10)[digits.target[train_indices]]
        site_indices.append(generator.choice(train_indices, count, p=odds / odds.sum()))
    network, create_optimizer = create_network(kind)
    tensors = {name: item for name, item in network.state_dict().items() if item.is_floating_point()}
    is_matrix = torch.cat([torch.full((item.numel(),), item.ndim > 1) for item in tensors.values()])

    def load_model(values):
        for item, part in zip(tensors.values(), values.split([item.numel() for item in tensors.values()]), strict=True):
            item.copy_(part.view_as(item))

    def read_model():
        return torch.cat([item.flatten() for item in tensors.values()])

    def train_site(index):
        load_model(model)
        optimizer = create_optimizer(1 if index else scenario.rate_factor)
        sign = -1 if scenario.join_round and index == len(site_indices) - 1 else 1
        for batch in generator.choice(site_indices[index], (scenario.step_counts[index], BATCH_SIZE)):
            optimizer.zero_grad()
            nn.functional.cross_entropy(network(sign * images[batch]), labels[batch]).backward()
            optimizer.step()
        return (read_model() - model).nan_to_num(0, 0, 0)

    model, limited_count = read_model(), 0
    for round_number in range(1, ROUND_COUNT + 1):
        site_count = len(site_indices) - (round_number < scenario.join_round)
        steps = torch.stack([train_site(index) for index in range(site_count)]).double()
        if scenario.noise_ratio:
            noise = torch.randn(len(model)) * is_matrix
            steps[0] += noise * scenario.noise_ratio * steps[:, is_matrix].norm(dim=1).median() / noise.norm()
        counts, step_counts = (np.array(items[:site_count]) for items in scenario[:2])
        weights = compute_weights(scenario, counts, step_counts, steps[:, is_matrix].norm(dim=1).numpy() + 1e-30)
        first_healthy = int(scenario.noise_ratio > 0 or scenario.rate_factor > 1)
        limited_count += not np.allclose(weights[first_healthy:], (counts / counts.sum())[first_healthy:])
        model = (model + torch.tensor(weights) @ steps).float()
    load_model(model)
    signs = (1, -1) if scenario.join_round else (1,)
    with torch.no_grad():
        logits = network.eval()(torch.cat([sign * images[test_indices] for sign in signs]))
    expected = labels[test_indices].repeat(len(signs))
    accuracy = (logits.argmax(1) == expected).double().mean().item()
    return accuracy, nn.functional.cross_entropy(logits, expected).item(), limited_count / ROUND_COUNT


if __name__ == "__main__":
    torch.set_num_threads(1)
    kind, subject = sys.argv[1:]
    print("| Sites |", " | ".join(RULES[subject]), "|")
    for name, scenario in SCENARIOS[subject].items():
        means = (
            np.mean([run_study(kind, scenario, rule, seed) for seed in SEEDS], 0) for rule in RULES[subject].values()
        )
        print(f"| {name} |", " | ".join("{:.3f}, {:.3g}, {:.0%}".format(*item) for item in means), "|", flush=True)
