"""Time the hand-over between a trainer and its peer: through `Client`, plain HTTP and the PyTorch callback.

Two peers run, and the second site submits only after the first, so that the measured site has the machine to itself.
`submit` lasts from the trainer's call until the peer has taken the update, and `download` from the commit until the
trainer has the model. Prints one JSON object per size and interface, with the seconds of each round.
"""

import argparse
import collections
import multiprocessing
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks import run_benchmark
from benchmarks.cluster import open_cluster
from benchmarks.report import print_json
from benchmarks.resources import read_cpu_seconds
from benchmarks.scenario import parse_positive_float, parse_positive_integer
from benchmarks.workload import Workload
from harness.rendezvous import Rendezvous
from swarmledger import Client
from swarmledger.client.http import ApiConnection
from swarmledger.client.task import Task
from swarmledger.client.update import encode_weights

_TIMEOUT_SECONDS = 300

Trainer = Callable[[Path, Workload, Callable[[], None]], Iterator[Callable[[], object]]]
"""Yields, whenever it holds a new model and has trained, a function that submits and obtains the next model."""


def run_client(site_directory: Path, workload: Workload, on_submitted: Callable[[], None]) -> Iterator[Callable]:
    tasks = Client(site_directory).iter_tasks()
    task = next(tasks)
    values = workload.allocate_values()

    def synchronize_model() -> None:
        nonlocal task
        task.submit(workload.view_tensors(values), 1)
        on_submitted()
        task = next(tasks)

    while True:
        workload.fill_variant(task.weights, task.round, 0, values)
        yield synchronize_model


def run_http(site_directory: Path, workload: Workload, on_submitted: Callable[[], None]) -> Iterator[Callable]:
    """This trainer neither allocates nor verifies, so its figures are the peer's alone."""
    connection = ApiConnection.from_site(site_directory)
    model = Client(site_directory).get_model()
    round_number, model_hash = model.round, model.model_hash
    base_values = np.concatenate([array.reshape(-1) for array in model.weights.values()])
    values = workload.allocate_values()
    header = encode_weights(model.weights)[1][0]
    del model

    def synchronize_model() -> None:
        nonlocal round_number, model_hash
        round_number += 1
        path = f"/v1/rounds/{round_number}/update?base_model_hash={model_hash}&sample_count=1"
        headers = {"Content-Length": str(len(header) + values.nbytes)}
        with connection.open_response("PUT", path, headers, [header, values.data.cast("B")], _TIMEOUT_SECONDS):
            on_submitted()
        path = f"/v1/rounds/{round_number}/model?wait={_TIMEOUT_SECONDS}"
        with connection.open_response("GET", path, timeout_seconds=_TIMEOUT_SECONDS) as response:
            model_hash = response.headers["X-Model-Hash"]
            response.read(len(header))
            response.readinto(base_values.data.cast("B"))

    while True:
        workload.fill_variant(workload.view_tensors(base_values), round_number + 1, 0, values)
        yield synchronize_model


def run_callback(site_directory: Path, workload: Workload, on_submitted: Callable[[], None]) -> Iterator[Callable]:
    import torch

    from swarmledger.torch import SwarmCallback

    values = workload.allocate_values()
    module = torch.nn.ModuleDict()
    for name, array in workload.view_tensors(values).items():
        layer_name, _, parameter_name = name.partition(".")
        if layer_name not in module:
            module[layer_name] = torch.nn.Module()
        module[layer_name].register_parameter(parameter_name, torch.nn.Parameter(torch.from_numpy(array)))
    submit = Task.submit

    def submit_and_report(*arguments: object, **options: object) -> object:
        outcome = submit(*arguments, **options)
        on_submitted()
        return outcome

    callback = SwarmCallback(module, site_directory=site_directory, sample_count=1, sync_frequency=1)
    with mock.patch.object(Task, "submit", submit_and_report):
        callback.on_train_begin()
        while True:
            workload.fill_variant(workload.view_tensors(values.copy()), callback.round, 0, values)
            yield callback.on_batch_end


TRAINERS: dict[str, Trainer] = {"client": run_client, "http": run_http, "callback": run_callback}


def run_trainer(interface: str, site_directory: Path, workload: Workload, pipe: Connection) -> None:
    """Send the monotonic time and the CPU seconds at the start of each submit, at its end and after the download."""

    def send_times() -> None:
        pipe.send((time.monotonic(), time.process_time()))

    for synchronize_model in TRAINERS[interface](site_directory, workload, send_times):
        pipe.send(None)
        pipe.recv()
        send_times()
        synchronize_model()
        send_times()
        pipe.recv()


def submit_other_update(site_directory: Path, workload: Workload, round_number: int) -> None:
    client = Client(site_directory)
    while (task := client.poll_task()) is None or task.round != round_number:
        time.sleep(0.01)
    values = workload.allocate_values()
    workload.fill_variant(task.weights, task.round, 1, values)
    task.submit(workload.view_tensors(values), 1)


def measure_interface(options: argparse.Namespace, parameter_count: int, interface: str) -> dict:
    workload = Workload(parameter_count)
    context = multiprocessing.get_context("spawn")
    results = collections.defaultdict(list)
    with open_cluster(options.directory, [0, 1], None, None) as cluster, ProcessPoolExecutor(1, context) as other_site:
        settings = {"round_interval_seconds": 600, "close_early": True, "min_updates": 2, "retention.keep_last": 1}
        settings["compression"] = options.compression
        cluster.create_sites(settings, workload, ["127.0.0.1"], options.base_port, Rendezvous())
        cluster.start_peers(_TIMEOUT_SECONDS)
        site = cluster.sites[0]
        pipe, child_pipe = context.Pipe()
        trainer = context.Process(target=run_trainer, args=(interface, site.path, workload, child_pipe), daemon=True)
        trainer.start()
        child_pipe.close()
        try:
            for round_number in range(1, options.rounds + 1):
                pipe.recv()
                time.sleep(options.training_seconds)
                peer_start_seconds = read_cpu_seconds(site.process.pid)
                pipe.send(None)
                (start_time, start_cpu_seconds), (submit_time, submit_cpu_seconds) = pipe.recv(), pipe.recv()
                results["submit_seconds"].append(submit_time - start_time)
                results["submit_peer_cpu_seconds"].append(read_cpu_seconds(site.process.pid) - peer_start_seconds)
                results["submit_trainer_cpu_seconds"].append(submit_cpu_seconds - start_cpu_seconds)
                submission = other_site.submit(submit_other_update, cluster.sites[1].path, workload, round_number)
                Client(site.path).get_entry(round_number, _TIMEOUT_SECONDS)
                commit_time, peer_start_seconds = time.monotonic(), read_cpu_seconds(site.process.pid)
                end_time, end_cpu_seconds = pipe.recv()
                results["download_seconds"].append(end_time - commit_time)
                results["download_peer_cpu_seconds"].append(read_cpu_seconds(site.process.pid) - peer_start_seconds)
                results["download_trainer_cpu_seconds"].append(end_cpu_seconds - submit_cpu_seconds)
                submission.result()
                pipe.send(None)
        finally:
            trainer.kill()
        return {"model_bytes": cluster.model_size, "interface": interface, **results}


def measure_interfaces(options: argparse.Namespace) -> bool:
    for parameter_count in options.parameters:
        for interface in options.interfaces:
            print_json(measure_interface(options, parameter_count, interface))
    return True


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.hand_over", description=__doc__)
    add = parser.add_argument
    add("--parameters", type=parse_positive_integer, nargs="+", default=[5_000_000, 200_000_000], help="float32 values")
    add("--interfaces", choices=TRAINERS, nargs="+", default=list(TRAINERS), help="callback requires PyTorch")
    add("--compression", default="int8")
    add("--rounds", type=parse_positive_integer, default=4)
    add("--training-seconds", type=parse_positive_float, default=3, help="the pause before each submit")
    add("--base-port", type=int, default=7000)
    add("--directory", type=Path, help="parent of the temporary site directories; default: the system's")
    return parser.parse_args()


if __name__ == "__main__":
    run_benchmark(lambda: measure_interfaces(parse_options()))
