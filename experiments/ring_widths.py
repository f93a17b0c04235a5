"""Measures secure aggregation on real training, in one process: `python -m experiments.ring_widths mlp`.

It runs the product's codec and its policy for the scale, and reports each round's number of scales, which is the number
of uploads, and the error of its worst tensor. journal/ring-arithmetic.md has the results.
"""

import argparse
import json
import sysconfig
from pathlib import Path

import numpy as np
import torch
from torch import nn

from benchmarks.fashion_mnist import FashionMnist, get_weights, load_weights
from tests.merge.ring_rounds import RingStudy


class ConvolutionalFashionMnist(FashionMnist):
    def create_network(self):
        layers = []
        for input_count, output_count in ((1, 16), (16, 32), (32, 64)):
            layers += [nn.Conv2d(input_count, output_count, 3, 2, 1), nn.BatchNorm2d(output_count), nn.ReLU()]
        return nn.Sequential(*layers, nn.Flatten(), nn.Linear(1024, 10))


class Transformer(nn.Module):
    def __init__(self, token_count, width, context_length):
        super().__init__()
        self.embedding, self.position = nn.Embedding(token_count, width), nn.Embedding(context_length, width)
        self.layers = nn.ModuleList(
            nn.TransformerEncoderLayer(width, 2, 3 * width, 0.0, batch_first=True, norm_first=True) for _ in range(2)
        )
        self.head = nn.Linear(width, 256)
        self.mask = nn.Transformer.generate_square_subsequent_mask(context_length)

    def forward(self, tokens):
        hidden = self.embedding(tokens[:, :-1]) + self.position.weight
        for layer in self.layers:
            hidden = layer(hidden, self.mask, is_causal=True)
        return nn.functional.cross_entropy(self.head(hidden).flatten(0, 1), tokens[:, 1:].flatten() % 256)


class SourceText:
    """A byte-level transformer with AdamW. Each site has a part of Python's library, and equal weight."""

    context_length, has_private_rows = 16, False

    def __init__(self, site_count, round_count, seed):
        torch.set_num_threads(1)
        torch.manual_seed(seed)
        paths = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
        text = np.frombuffer(b"".join(path.read_bytes() for path in paths), np.uint8).astype(np.int64)
        offsets = 256 * np.arange(site_count) * self.has_private_rows
        self.texts = [part + offset for part, offset in zip(np.array_split(text, site_count), offsets, strict=True)]
        self.network = Transformer(256 + offsets[-1], 48, self.context_length)
        self.initial_weights, self.sample_counts, self.seed = get_weights(self.network), [1000] * site_count, seed

    def sample_batch(self, text, generator, batch_size):
        starts = generator.integers(len(text) - self.context_length, size=(batch_size, 1))
        return torch.from_numpy(text[starts + np.arange(self.context_length + 1)])

    def get_learning_rate(self, name, round_number):
        return 3e-3 * min(1, round_number / 3)

    def train_site(self, weights, site_index, round_number):
        generator, text = np.random.default_rng([self.seed, site_index, round_number]), self.texts[site_index]
        load_weights(self.network, weights)
        parameters = self.network.named_parameters()
        groups = [{"params": [tensor], "lr": self.get_learning_rate(name, round_number)} for name, tensor in parameters]
        optimizer = torch.optim.AdamW(groups, weight_decay=0, fused=True)
        for _ in range(5):
            optimizer.zero_grad()
            self.network(self.sample_batch(text[:-5000], generator, 8)).backward()
            optimizer.step()
        return get_weights(self.network)

    def evaluate_model(self, weights):
        load_weights(self.network, weights)
        batches = [self.sample_batch(text[-5000:], np.random.default_rng(0), 64) for text in self.texts]
        return {"loss": self.network(torch.cat(batches)).item()}


class FineTuning(SourceText):
    """Frozen embeddings. The rate rises tenfold in round 8 and falls in round 20. Round 14 unfreezes a layer."""

    def get_learning_rate(self, name, round_number):
        is_frozen = name.startswith("embedding") or (name.startswith("layers.0") and round_number < 14)
        return 0.0 if is_frozen else 3e-3 if 8 <= round_number < 20 else 3e-4


class PrivateRows(SourceText):
    """Each site has its own 256 embedding rows, and changes only those of the bytes in its batches."""

    has_private_rows = True


WORKLOADS = {
    "mlp": FashionMnist,
    "cnn": ConvolutionalFashionMnist,
    "text": SourceText,
    "fine_tuning": FineTuning,
    "private_rows": PrivateRows,
}


def create_sample_counts(kind, site_count):
    """`dominant` gives one site 52% of the samples, and the others counts that span a factor of 94."""
    if kind == "similar":
        return np.geomspace(500, 2000, site_count).astype(int).tolist()
    if kind == "uneven":
        return np.geomspace(5, 50_000, site_count).round().astype(int).tolist()
    counts = np.geomspace(100, 9400, site_count - 1).astype(int).tolist()
    return [*counts, round(sum(counts) * 52 / 48)]


def merge_exactly(updates, sample_counts):
    return {
        name: np.asarray(np.average([update[name] for update in updates], 0, sample_counts), values.dtype)
        for name, values in updates[0].items()
    }


def run_study(workload, options):
    model, generator = workload.initial_weights, np.random.default_rng(workload.seed)
    sample_counts, study = create_sample_counts(options.sample_counts, options.sites), RingStudy(options.sites)
    step_errors, difference_errors, code_sizes = [], [], []
    for round_number in range(1, options.rounds + 1):
        indices = np.flatnonzero(generator.random(options.sites) >= options.miss_probability)
        shuffled = generator.permutation(indices)
        indices = (shuffled if options.order == "random" else indices).tolist()
        updates = [workload.train_site(model, index, round_number) for index in indices]
        counts, seed = [sample_counts[index] for index in indices], generator.bytes(32)
        if options.exact:
            model = merge_exactly(updates, counts)
            continue
        ring_round, scale = study.run_round(model, updates, counts, indices, seed)
        model = ring_round.merge_updates(scale)
        for results, errors in zip((step_errors, difference_errors), ring_round.measure_errors(model), strict=True):
            results.append(round(max(error for name, error in errors.items() if model[name].ndim > 1), 4))
        code_sizes.append(scale.code_bits)
    results = {"scale_counts": study.scale_counts, "code_bits": code_sizes}
    return workload.evaluate_model(model) | results | {"step_errors": step_errors, "errors": difference_errors}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--exact", action="store_true", help="merge by the exact mean instead")
    parser.add_argument("--sample-counts", choices=("similar", "uneven", "dominant"), default="uneven")
    parser.add_argument("--order", choices=("random", "smallest-first"), default="random", help="of the announcements")
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--rounds", type=int, default=25)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--miss-probability", type=float, default=0.1)
    options = parser.parse_args()
    workload = WORKLOADS[options.workload](options.sites, options.rounds, options.seed)
    print(json.dumps(vars(options) | run_study(workload, options)))


if __name__ == "__main__":
    main()
