"""Trains a workload of `benchmarks.model_quality` with narrow updates, and reports their error and the model's quality.

Peers on loopback links never send narrow updates, so this merges with the reference, which gives the same bits. Each
round gives the smallest sites 3 to 7 bits until its variance ratio is reached, whatever their links would be.
See journal/narrow-updates.md.

  python -m experiments.narrow_updates fashion-mnist --ratios 1 1.8
"""

import argparse
import hashlib
import json
import math
import pkgutil
import statistics

import numpy as np

from benchmarks.fashion_mnist import measure_merge_error
from benchmarks.model_quality import WORKLOADS, summarize_runs
from harness.reference_merge import merge_model
from swarmledger.ledger.narrow_updates import MAX_VARIANCE_RATIO, VARIANCE_FACTORS


def measure_matrix_distance(base, update):
    matrices = (name for name, values in base.items() if values.ndim >= 2)
    return math.sqrt(sum(np.square(update[name].astype("f8") - base[name].astype("f8")).sum() for name in matrices))


def fill_error_limit(steps, variance_ratio):
    """Return each site's `code_bits`, or 0. The next bit is always taken from the site at which it costs least."""
    shares = np.square(steps) / np.square(steps).sum()
    factors = np.array([math.inf] * 3 + [*VARIANCE_FACTORS.values(), 1.0])
    widths = np.full(len(steps), 8)
    while True:
        costs = np.maximum(shares, 1e-300) * (factors[widths - 1] - factors[widths])
        if shares @ factors[widths] + costs.min() > variance_ratio:
            return (widths % 8).tolist()
        widths[costs.argmin()] -= 1


def train_model(workload, variance_ratio):
    """A `variance_ratio` of 0 stands for `lossless`."""
    model, errors, mean_widths = workload.initial_weights, [], []
    counts = workload.sample_counts
    for round_number in range(1, workload.round_count + 1):
        updates = [workload.train_site(model, index, round_number) for index in range(len(counts))]
        steps = np.array(counts) * [measure_matrix_distance(model, update) for update in updates]
        widths = fill_error_limit(steps, variance_ratio)
        entry = {
            "format_version": 5,
            "compression": "int8" if variance_ratio else "lossless",
            "parent_hash": hashlib.sha256(f"{workload.seed} {round_number}".encode()).hexdigest(),
            "updates": [
                {"member": f"site-{index}", "group": 0, "sample_count": count, "code_bits": code_bits}
                for index, (count, code_bits) in enumerate(zip(counts, widths, strict=True))
            ],
        }
        base, model = model, merge_model(entry, model, updates)
        errors.append(measure_merge_error(base, updates, counts, model))
        mean_widths.append(statistics.mean(code_bits or 8 for code_bits in widths))
    figures = {"median_error": statistics.median(errors), "max_error": max(errors)}
    return workload.evaluate_model(model) | figures | {"mean_code_bits": statistics.mean(mean_widths)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--ratios", nargs="+", type=float, default=[0, 1, MAX_VARIANCE_RATIO], help="0 is lossless")
    parser.add_argument("--seeds", nargs="+", type=int, default=range(10))
    options = parser.parse_args()
    class_path, site_count, round_count = WORKLOADS[options.workload]
    runs = {ratio: [] for ratio in options.ratios}
    for seed in options.seeds:
        for ratio in options.ratios:
            runs[ratio].append(train_model(pkgutil.resolve_name(class_path)(site_count, round_count, seed), ratio))
            print(json.dumps({"ratio": ratio, "seed": seed} | runs[ratio][-1]), flush=True)
    for ratio in options.ratios if len(options.seeds) > 1 else ():
        print(json.dumps({"ratio": ratio} | summarize_runs(runs[ratio], runs.get(0))))


if __name__ == "__main__":
    main()
