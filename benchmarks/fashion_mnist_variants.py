"""Variants of the Fashion-MNIST workload in which a lossy encoding could fail."""

import ml_dtypes
import numpy as np
import torch

from benchmarks.fashion_mnist import FashionMnist


class EvenSites(FashionMnist):
    """The sites have 1,500 to 15,000 samples, so that each trains for many steps without only memorizing."""

    def choose_sample_counts(self, site_count):
        return np.geomspace(1500, 15_000, site_count).round().astype(int).tolist()


class ManySteps(EvenSites):
    step_count = 300


class Convergence(EvenSites):
    """The learning rate decays to zero."""

    step_count = 50

    def get_learning_rate(self, round_number):
        return self.learning_rate * 0.5 * (1 + np.cos(np.pi * (round_number - 1) / self.round_count))


class DominantSite(FashionMnist):
    """One site has 95% of the samples, so averaging does not reduce the error of its upload."""

    step_count = 50

    def choose_sample_counts(self, site_count):
        return [2500 // (site_count - 1)] * (site_count - 1) + [47_500]


class Pruned(EvenSites):
    """Each matrix loses its smallest 90% before the study. A site trains the weights that it receives as nonzero."""

    step_count = 50

    def create_network(self):
        network = super().create_network()
        for parameter in network.parameters():
            if parameter.ndim == 2:
                parameter.data[parameter.abs() < parameter.abs().quantile(0.9)] = 0
                parameter.register_hook(lambda gradient, parameter=parameter: gradient * (parameter != 0))
        return network

    def evaluate_model(self, weights):
        matrices = np.concatenate([values for values in weights.values() if values.ndim == 2], axis=None)
        return super().evaluate_model(weights) | {"zero_fraction": float(np.mean(matrices == 0))}


class Bfloat16(EvenSites):
    """The study's matrices are bfloat16. A site trains a float32 copy, and rounds it when it submits."""

    step_count = 50

    def export_weights(self):
        weights = super().export_weights()
        return weights | {
            name: values.astype(ml_dtypes.bfloat16) for name, values in weights.items() if values.ndim == 2
        }

    def import_weights(self, weights):
        matrices = {name: values.astype(np.float32) for name, values in weights.items() if values.ndim == 2}
        super().import_weights(weights | matrices)


class Bfloat16SmallSteps(Bfloat16):
    """Most steps are near the spacing of bfloat16, so rounding leaves many weights of an update unchanged."""

    def create_optimizer(self, learning_rate):
        return torch.optim.SGD(self.network.parameters(), learning_rate / 10)
