"""Trains through real peers with each encoding and seed, and reports the final models' quality.

Prints one JSON line per run, and then one per encoding. Runs with the same seed differ only by the encoding.
"""

import argparse
import json
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from safetensors.numpy import save_file

from benchmarks.fashion_mnist import DEFAULT_DATA_DIRECTORY, FashionMnist, measure_merge_error
from harness import HarnessError
from harness.cluster import StudyDirectory
from harness.polling import wait_until
from harness.processes import raise_open_file_limit, run_json_command
from harness.site import Site
from swarmledger.client.client import Client

ENCODINGS = ("lossless", "int8", "int4", "int2", "secure")


def run_demo(options, encoding, seed):
    setting = ["--secure-aggregation"] if encoding == "secure" else ["--compression", encoding]
    return {"auc": run_json_command("demo", "--seed", seed, *setting)["swarm_auc"]}


def run_fashion_mnist(options, encoding, seed):
    workload = FashionMnist(options.peers, options.rounds, seed, options.data_directory)
    with tempfile.TemporaryDirectory(prefix="swarmledger-quality-") as directory:
        study = StudyDirectory(Path(directory))
        setting = "secure_aggregation = true" if encoding == "secure" else f'compression = "{encoding}"'
        study.study_path.write_text(
            f'name = "quality"\nround_interval_seconds = 600\nclose_early = true\nmin_updates = {options.peers}\n'
            f"max_rounds = {options.rounds}\n{setting}\n[retention]\nkeep_last = 3\n"
        )
        save_file(workload.initial_weights, study.model_path)
        paths = study.create_loopback_sites(study.directory / "sites", options.peers, options.base_port)
        launcher = study.start_launcher([Site(path) for path in paths])
        try:
            return train_model(workload, [Client(path) for path in paths])
        finally:
            launcher.terminate()
            launcher.wait()


def train_model(workload, clients):
    """One thread trains all sites in turn, while others submit."""
    errors, model = [], workload.initial_weights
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
            errors.append(measure_merge_error(base, updates, workload.sample_counts, model))
            if any(values.min() < 0 for name, values in model.items() if name.endswith("running_var")):
                raise HarnessError(f"the model of round {round_number} has a negative variance")
    return workload.evaluate_model(model) | {"median_error": statistics.median(errors), "max_error": max(errors)}


def summarize_runs(runs, lossless_runs):
    """Return each figure's mean, standard deviation and maximum, and those of its change from `lossless` by seed."""
    columns = {name: [run[name] for run in runs] for name in runs[0]}
    for name in columns.keys() & {"accuracy", "auc", "loss"} if lossless_runs else ():
        columns[f"{name}_change"] = [run[name] - exact[name] for run, exact in zip(runs, lossless_runs, strict=True)]
    return {
        name: {"mean": statistics.mean(values), "deviation": statistics.stdev(values), "max": max(values)}
        for name, values in columns.items()
    }


def main():
    workloads = {"fashion-mnist": run_fashion_mnist, "demo": run_demo}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=workloads)
    parser.add_argument("--encodings", nargs="+", choices=ENCODINGS, default=ENCODINGS)
    parser.add_argument("--seeds", nargs="+", type=int, default=range(5))
    parser.add_argument("--peers", type=int, default=40, help="for fashion-mnist")
    parser.add_argument("--rounds", type=int, default=30, help="for fashion-mnist")
    parser.add_argument("--base-port", type=int, default=26000, help="for fashion-mnist")
    parser.add_argument("--data-directory", type=Path, default=DEFAULT_DATA_DIRECTORY)
    options = parser.parse_args()
    raise_open_file_limit()
    runs = {encoding: [] for encoding in options.encodings}
    for seed in options.seeds:
        for encoding in options.encodings:
            start_time = time.monotonic()
            runs[encoding].append(workloads[options.workload](options, encoding, seed))
            fields = {"encoding": encoding, "seed": seed, "seconds": round(time.monotonic() - start_time)}
            print(json.dumps(fields | runs[encoding][-1]), flush=True)
    for encoding in options.encodings if len(options.seeds) > 1 else ():
        print(json.dumps({"encoding": encoding} | summarize_runs(runs[encoding], runs.get("lossless"))))


if __name__ == "__main__":
    main()
