"""Trains through real peers with each encoding and seed, and reports the final models' quality.

Prints one JSON line per run, and then one per encoding. Runs with the same seed differ only by the encoding.
"""

import argparse
import json
import pkgutil
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
from safetensors.numpy import save_file

from benchmarks.fashion_mnist import DEFAULT_DATA_DIRECTORY, measure_merge_error
from harness import HarnessError
from harness.cluster import StudyDirectory
from harness.polling import wait_until
from harness.processes import raise_open_file_limit, run_json_command
from harness.site import Site
from swarmledger.client.client import Client

ENCODINGS = ("lossless", "int8", "int4", "int2", "secure", "secure-int2")
MAX_COMPARED_ELEMENT_COUNT = 25_000_000


class Workload(NamedTuple):
    """`class_path` is imported only when it runs, because some need `transformers` and `peft`."""

    class_path: str
    site_count: int
    round_count: int


WORKLOADS = {
    "fashion-mnist": Workload("benchmarks.fashion_mnist.FashionMnist", 40, 30),
    "many-steps": Workload("benchmarks.fashion_mnist_variants.ManySteps", 8, 15),
    "convergence": Workload("benchmarks.fashion_mnist_variants.Convergence", 8, 200),
    "dominant-site": Workload("benchmarks.fashion_mnist_variants.DominantSite", 6, 30),
    "pruned": Workload("benchmarks.fashion_mnist_variants.Pruned", 8, 30),
    "bfloat16": Workload("benchmarks.fashion_mnist_variants.Bfloat16", 8, 30),
    "bfloat16-small-steps": Workload("benchmarks.fashion_mnist_variants.Bfloat16SmallSteps", 8, 30),
    "embedding": Workload("benchmarks.token_prediction.TokenPrediction", 8, 40),
    "language-model": Workload("benchmarks.language_model.LanguageModel", 3, 8),
    "pretrained": Workload("benchmarks.pretrained_vision.FullFineTuning", 5, 10),
    "pretrained-lora": Workload("benchmarks.pretrained_vision.LoraFineTuning", 5, 10),
}


def parse_encoding(encoding):
    """Return the settings `compression` and `secure_aggregation`."""
    return "lossless" if encoding == "secure" else encoding.removeprefix("secure-"), encoding.startswith("secure")


def run_demo(options, encoding, seed):
    compression, is_secure = parse_encoding(encoding)
    settings = ["--compression", compression, *["--secure-aggregation"] * is_secure]
    return {"auc": run_json_command("demo", "--seed", seed, *settings)["swarm_auc"]}


def run_study(options, encoding, seed):
    class_path, site_count, round_count = WORKLOADS[options.workload]
    site_count = options.peers or site_count
    round_count = options.rounds or round_count
    workload_class = pkgutil.resolve_name(class_path)
    if options.pretrained_model:
        workload_class.model_name = options.pretrained_model
    workload = workload_class(site_count, round_count, seed, options.data_directory)
    compression, is_secure = parse_encoding(encoding)
    with tempfile.TemporaryDirectory(prefix="swarmledger-quality-") as directory:
        study = StudyDirectory(Path(directory))
        study.study_path.write_text(
            f'name = "quality"\nround_interval_seconds = 600\nclose_early = true\nmin_updates = {site_count}\n'
            f'max_rounds = {round_count}\ncompression = "{compression}"\nsecure_aggregation = {json.dumps(is_secure)}\n'
            "[retention]\nkeep_last = 3\n"
        )
        save_file(workload.initial_weights, study.model_path)
        paths = study.create_loopback_sites(study.directory / "sites", site_count, options.base_port)
        launcher = study.start_launcher([Site(path) for path in paths])
        try:
            return train_model(workload, [Client(path) for path in paths])
        finally:
            launcher.terminate()
            launcher.wait()


def sample_rows(weights):
    """Return evenly spaced rows of the matrices, or all of a small model's."""
    stride = 1 + sum(values.size for values in weights.values()) // MAX_COMPARED_ELEMENT_COUNT
    return {name: values[::stride] for name, values in weights.items() if values.ndim >= 2}


def count_moved_elements(base, updates, merged):
    """Return how many elements of matrices no site changed, and how many of these the merge changed."""
    counts = np.zeros(2, int)
    for name, values in base.items():
        if values.ndim >= 2:
            is_unchanged = np.logical_and.reduce([update[name] == values for update in updates])
            counts += is_unchanged.sum(), (is_unchanged & (merged[name] != values)).sum()
    return counts


def train_model(workload, clients):
    """One thread trains all sites in turn, while others submit."""
    errors, model = [], workload.initial_weights
    element_counts = np.zeros(2, int)
    with ThreadPoolExecutor(len(clients)) as executor:
        for round_number in range(1, workload.round_count + 1):
            tasks = executor.map(lambda client: wait_until(client.poll_task, "a task"), clients)
            updates, submissions = [], []
            for index, task in enumerate(tasks):
                updates.append(workload.train_site(task.weights, index, round_number))
                submissions.append(executor.submit(task.submit, updates[-1], workload.sample_counts[index]))
            for submission in submissions:
                submission.result()
            entry = clients[0].get_entry(round_number, wait_seconds=60)
            if entry is None or len(entry["updates"]) != len(clients):
                raise HarnessError(
                    f"round {round_number} did not merge all {len(clients)} updates within 60 s: {entry}"
                )
            base, model = model, clients[0].get_model(round_number).weights
            base_rows, merged_rows, *update_rows = map(sample_rows, [base, model, *updates])
            errors.append(measure_merge_error(base_rows, update_rows, workload.sample_counts, merged_rows))
            element_counts += count_moved_elements(base_rows, update_rows, merged_rows)
            if any(values.min() < 0 for name, values in model.items() if name.endswith("running_var")):
                raise HarnessError(f"the model of round {round_number} has a negative variance")
    unchanged_count, moved_count = element_counts.tolist()
    return workload.evaluate_model(model) | {
        "median_error": statistics.median(errors),
        "max_error": max(errors),
        "moved_fraction": moved_count / max(1, unchanged_count),
    }


def summarize_runs(runs, lossless_runs):
    """Return each figure's mean, standard deviation and maximum, and those of its change from `lossless` by seed."""
    columns = {name: [run[name] for run in runs] for name in runs[0]}
    for name in columns.keys() & {"accuracy", "auc", "loss", "rare_loss"} if lossless_runs else ():
        columns[f"{name}_change"] = [run[name] - exact[name] for run, exact in zip(runs, lossless_runs, strict=True)]
    return {
        name: {"mean": statistics.mean(values), "deviation": statistics.stdev(values), "max": max(values)}
        for name, values in columns.items()
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=["demo", *WORKLOADS])
    parser.add_argument("--encodings", nargs="+", choices=ENCODINGS, default=ENCODINGS)
    parser.add_argument("--seeds", nargs="+", type=int, default=range(5))
    parser.add_argument("--peers", type=int, help="instead of the workload's number of sites; not for demo")
    parser.add_argument("--rounds", type=int, help="instead of the workload's number of rounds; not for demo")
    parser.add_argument("--base-port", type=int, default=26000, help="not for demo")
    parser.add_argument(
        "--data-directory",
        type=Path,
        default=DEFAULT_DATA_DIRECTORY,
        help="of Fashion-MNIST, or for the language model's checkpoint",
    )
    parser.add_argument("--pretrained-model", help="a local copy of facebook/dinov2-small")
    options = parser.parse_args()
    raise_open_file_limit()
    run_workload = run_demo if options.workload == "demo" else run_study
    runs = {encoding: [] for encoding in options.encodings}
    for seed in options.seeds:
        for encoding in options.encodings:
            start_time = time.monotonic()
            runs[encoding].append(run_workload(options, encoding, seed))
            fields = {"encoding": encoding, "seed": seed, "seconds": round(time.monotonic() - start_time)}
            print(json.dumps(fields | runs[encoding][-1]), flush=True)
    for encoding in options.encodings if len(options.seeds) > 1 else ():
        print(json.dumps({"encoding": encoding} | summarize_runs(runs[encoding], runs.get("lossless"))))


if __name__ == "__main__":
    main()
