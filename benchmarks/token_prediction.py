"""An embedding whose rows few sites change: each site predicts the tokens of one package of Python's standard library.

Most identifiers occur at one site only. The rows are not a divisor of any block size, and are in random order, so a
block mixes the rows of several sites with rows that no site changes.
"""

import re
import sysconfig
from collections import Counter
from pathlib import Path

import numpy as np
import torch
from torch import nn

from benchmarks.fashion_mnist import get_weights, load_weights

PACKAGES = ("asyncio", "email", "xml", "multiprocessing", "logging", "http", "importlib", "json")
VOCABULARY_SIZE = 8000
EMBEDDING_WIDTH = 50
CONTEXT_LENGTH = 3
CLASS_COUNT = 500
STEP_COUNT = 50
BATCH_SIZE = 64


def read_tokens(package):
    paths = sorted(Path(sysconfig.get_path("stdlib"), package).rglob("*.py"))
    return [token for path in paths for token in re.findall(r"\w+|[^\w\s]", path.read_text(encoding="utf-8"))]


class TokenPrediction:
    """Predicts which of the most frequent tokens follows a context. Every tenth context is held out."""

    def __init__(self, site_count, round_count, seed, data_directory=None):
        torch.set_num_threads(1)
        torch.manual_seed(seed)
        self.round_count = round_count
        self.seed = seed
        texts = [read_tokens(package) for package in PACKAGES[:site_count]]
        frequent_tokens = Counter(token for text in texts for token in text).most_common(VOCABULARY_SIZE - 1)
        ranks = {token: rank for rank, (token, _) in enumerate(frequent_tokens)}
        rows = torch.randperm(VOCABULARY_SIZE)
        self.training_sets = []
        self.test_sets = []
        for text in texts:
            windows = torch.tensor([ranks.get(token, len(ranks)) for token in text]).unfold(0, CONTEXT_LENGTH + 1, 1)
            contexts = rows[windows[:, :-1]]
            labels = windows[:, -1].clamp(max=CLASS_COUNT - 1)
            is_test = torch.arange(len(windows)) % 10 == 0
            self.training_sets.append((contexts[~is_test], labels[~is_test]))
            self.test_sets.append((contexts[is_test], labels[is_test]))
        self.sample_counts = [len(labels) for _, labels in self.training_sets]
        self.network = nn.Sequential(
            *(nn.Embedding(VOCABULARY_SIZE, EMBEDDING_WIDTH), nn.Flatten()),
            *(nn.Linear(CONTEXT_LENGTH * EMBEDDING_WIDTH, 128), nn.ReLU(), nn.Linear(128, CLASS_COUNT)),
        )
        nn.init.normal_(self.network[0].weight, std=0.05)
        self.initial_weights = get_weights(self.network)

    def train_site(self, weights, site_index, round_number):
        """A new Adam without weight decay changes only the rows of the round's batches."""
        generator = np.random.default_rng([self.seed, site_index, round_number])
        contexts, labels = self.training_sets[site_index]
        load_weights(self.network, weights)
        optimizer = torch.optim.Adam(self.network.parameters(), 0.003, fused=True)
        for indices in generator.integers(len(labels), size=(STEP_COUNT, BATCH_SIZE)):
            optimizer.zero_grad()
            nn.functional.cross_entropy(self.network(contexts[indices]), labels[indices]).backward()
            optimizer.step()
        return get_weights(self.network)

    def evaluate_model(self, weights):
        """`rare_loss` is over the contexts whose last token occurs at one site only."""
        load_weights(self.network, weights)
        contexts, labels = (torch.cat(parts) for parts in zip(*self.test_sets, strict=True))
        site_counts = sum(torch.bincount(item.unique(), minlength=VOCABULARY_SIZE) for item, _ in self.training_sets)
        with torch.no_grad():
            logits = self.network(contexts)
        losses = nn.functional.cross_entropy(logits, labels, reduction="none")
        return {
            "accuracy": (logits.argmax(1) == labels).double().mean().item(),
            "loss": losses.mean().item(),
            "rare_loss": losses[site_counts[contexts[:, -1]] == 1].mean().item(),
        }
