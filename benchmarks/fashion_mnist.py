"""A BatchNorm network on Fashion-MNIST (Zalando Research, MIT license), over uneven non-IID sites.

The partition, the initial model and the batches depend only on the seed, so runs with the same seed
differ only by the merge.
"""

import gzip
from pathlib import Path

import numpy as np
import torch
from torch import nn

# Where Debian's package dataset-fashion-mnist installs it.
DEFAULT_DATA_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")
MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT = 5, 50_000
LABEL_CONCENTRATION = 0.3
BATCH_SIZE = 32


def load_dataset(directory, prefix):
    def read_array(name, header_size):
        return np.frombuffer(gzip.decompress((directory / f"{prefix}-{name}").read_bytes()), np.uint8)[header_size:]

    images = read_array("images-idx3-ubyte.gz", 16).reshape(-1, 1, 28, 28).astype(np.float32)
    labels = read_array("labels-idx1-ubyte.gz", 8).astype(np.int64)
    return torch.from_numpy((images / 255 - 0.286) / 0.353), torch.from_numpy(labels)


def get_weights(network):
    return {name: tensor.numpy().copy() for name, tensor in network.state_dict().items()}


def load_weights(network, weights):
    network.load_state_dict({name: torch.tensor(values) for name, values in weights.items()})


class FashionMnist:
    """Not thread-safe: all sites share one network. Sites may share images."""

    step_count = 10
    learning_rate = 0.03
    thread_count = 1

    def __init__(self, site_count, round_count, seed, data_directory=DEFAULT_DATA_DIRECTORY):
        torch.set_num_threads(self.thread_count)
        torch.manual_seed(seed)
        self.round_count, self.seed = round_count, seed
        self.images, self.labels = load_dataset(data_directory, "train")
        self.test_images, self.test_labels = load_dataset(data_directory, "t10k")
        self.network = self.create_network()
        self.initial_weights = self.export_weights()
        self.sample_counts = self.choose_sample_counts(site_count)
        generator = np.random.default_rng(seed)
        pools = [np.flatnonzero(self.labels.numpy() == label) for label in range(10)]
        self.site_indices = []
        for sample_count in self.sample_counts:
            label_counts = generator.multinomial(sample_count, generator.dirichlet([LABEL_CONCENTRATION] * 10))
            self.site_indices.append(np.concatenate(list(map(generator.choice, pools, label_counts))))

    def choose_sample_counts(self, site_count):
        return np.geomspace(MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT, site_count).round().astype(int).tolist()

    def export_weights(self):
        return get_weights(self.network)

    def import_weights(self, weights):
        load_weights(self.network, weights)

    def create_optimizer(self, learning_rate):
        return torch.optim.SGD(self.network.parameters(), learning_rate, momentum=0.9)

    def create_network(self):
        return nn.Sequential(
            *(nn.Flatten(), nn.Linear(784, 128), nn.BatchNorm1d(128), nn.ReLU()),
            *(nn.Linear(128, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 10)),
        )

    def get_learning_rate(self, round_number):
        """A warm-up of three rounds, and cosine decay to 10%."""
        decay = 0.55 + 0.45 * np.cos(np.pi * round_number / self.round_count)
        return self.learning_rate * min(1, round_number / 3) * decay

    def train_site(self, weights, site_index, round_number):
        generator = np.random.default_rng([self.seed, site_index, round_number])
        self.import_weights(weights)
        self.network.train()
        optimizer = self.create_optimizer(self.get_learning_rate(round_number))
        for indices in generator.choice(self.site_indices[site_index], (self.step_count, BATCH_SIZE)):
            optimizer.zero_grad()
            nn.functional.cross_entropy(self.network(self.images[indices]), self.labels[indices]).backward()
            optimizer.step()
        return self.export_weights()

    def evaluate_model(self, weights):
        self.import_weights(weights)
        self.network.eval()
        with torch.no_grad():
            logits = torch.cat([self.network(images) for images in self.test_images.split(500)])
        accuracy = (logits.argmax(1) == self.test_labels).double().mean().item()
        return {"accuracy": accuracy, "loss": nn.functional.cross_entropy(logits, self.test_labels).item()}


def measure_merge_error(base, updates, sample_counts, merged):
    """Return the L2 error of the merged difference / the norm of the exact one, over the tensors that are quantized.

    Running statistics are left out, because they are exact and their large steps would hide the error.
    """
    squared_error = squared_norm = 0.0
    for name, values in base.items():
        if values.ndim >= 2:
            mean = sum(count * update[name].astype("f8") for update, count in zip(updates, sample_counts, strict=True))
            mean /= sum(sample_counts)
            squared_error += np.square(merged[name].astype("f8") - mean).sum()
            squared_norm += np.square(values.astype("f8") - mean).sum()
    return float(np.sqrt(squared_error / squared_norm))
