"""The error and the bias of int2 by block size, rotation count and shared signs: `python -m experiments.int2_rotation`.

Errors are L2 distances from the exact mean, divided by its norm. `upload` is the error of the owner's mean, and
`merged` the error after that mean is encoded again. The bias is the error of the mean of many estimates of one block.
"""

import itertools

import numpy as np

from benchmarks.fashion_mnist import FashionMnist
from benchmarks.fashion_mnist_variants import ManySteps
from harness.reference_merge import transform_columns

ESTIMATE_COUNT = 10_000


def estimate_blocks(blocks, signs):
    """Each column is a block. `signs` has an array of that shape for each rotation."""
    values = blocks
    for item in signs:
        values = transform_columns(values * item) / np.sqrt(len(blocks))
    energy = np.square(values).sum(axis=0)
    levels = np.where(np.square(values) > 0.9635 * energy / len(blocks), 10, 3) * np.where(values < 0, -1, 1)
    values = levels * energy / np.maximum((values * levels).sum(axis=0), 1e-300)
    for item in reversed(signs):
        values = transform_columns(values) / np.sqrt(len(blocks)) * item
    return values


def draw_signs(generator, rotation_count, shape):
    return generator.choice([-1.0, 1.0], (rotation_count, *shape))


def compute_error(estimate, exact):
    return np.linalg.norm(estimate - exact) / np.linalg.norm(exact)


def train_steps(workload, round_count):
    """Return the sites' steps of the first matrix in the last round, and their sample counts."""
    model = workload.initial_weights
    counts = workload.sample_counts
    for round_number in range(1, round_count + 1):
        base = model
        updates = [workload.train_site(base, index, round_number) for index in range(len(counts))]
        model = {
            name: np.average([item[name] for item in updates], 0, counts).astype(base[name].dtype) for name in base
        }
    return [(item["1.weight"] - base["1.weight"]).astype("f8").reshape(-1) for item in updates], counts


def report_errors(name, steps, counts, generator):
    for size, rotation_count, is_shared in itertools.product((256, 1024), (1, 2), (False, True)):
        blocks = [step.reshape(-1, size).T for step in steps]
        shared_signs = draw_signs(generator, rotation_count, blocks[0].shape)
        estimates = [
            estimate_blocks(item, shared_signs if is_shared else draw_signs(generator, rotation_count, item.shape))
            for item in blocks
        ]
        exact = np.average(blocks, 0, counts)
        mean = np.average(estimates, 0, counts)
        merged = estimate_blocks(mean, draw_signs(generator, rotation_count, mean.shape))
        errors = f"upload {compute_error(mean, exact):.1%}, merged {compute_error(merged, exact):.1%}"
        print(f"{name}: block {size}, {rotation_count} rotations, shared {is_shared}: {errors}")


def report_biases(generator):
    for size, rotation_count in itertools.product((256, 1024), (1, 2)):
        gaussian = generator.normal(size=size)
        outlier = gaussian + 10 * np.sqrt(size) * (np.arange(size) == 7)
        pair = np.concatenate([[1, 0.3], np.zeros(size - 2)])
        for name, step in {"gaussian": gaussian, "outlier": outlier, "pair": pair}.items():
            blocks = np.repeat(step[:, None], ESTIMATE_COUNT, axis=1)
            mean = estimate_blocks(blocks, draw_signs(generator, rotation_count, blocks.shape)).mean(axis=1)
            print(f"{name}: block {size}, {rotation_count} rotations: bias {compute_error(mean, step):.1%}")


def main():
    generator = np.random.default_rng(0)
    report_biases(generator)
    step = generator.normal(size=102_400)
    report_errors("40 equal steps", [step] * 40, [1] * 40, generator)
    report_errors(
        "40 similar steps", [step + generator.normal(0, 0.3, step.size) for _ in range(40)], [1] * 40, generator
    )
    report_errors("40 uneven sites", *train_steps(FashionMnist(40, 30, 0), 3), generator)
    report_errors("8 sites, 300 steps", *train_steps(ManySteps(8, 15, 0), 1), generator)


if __name__ == "__main__":
    main()
