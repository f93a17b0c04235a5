"""Workload K: how long a round of a large model blocks the training, and the memory and disk space that it needs.

All sites run on loopback or on --hosts, and submit at the same instant. Each site's module must have the ledger's hash
after every round, and a sample of its values must be the weighted mean of the updates, within the encoding's noise.
Prints one JSON object per interface. Memory and disk space are peaks in model sizes, and a trainer's is rank 0's,
without its module. The phases are the last site's in the last round, during which the first peer's CPU time is taken.
"""

import argparse
import collections
import contextlib
import multiprocessing
import os
import shutil
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import IO

import numpy as np
import psutil
import torch

from benchmarks import run_benchmark
from benchmarks.activity import ActivitySampler
from benchmarks.large_hosts import create_local_sites, gather_records, list_site_indices, relay_barrier, write_timeline
from benchmarks.large_trainers import TRAINERS, WEIGHT_SCALE, NoiseModel, SiteRecord, TimedSite, import_interface
from benchmarks.phase_times import read_phase_times
from benchmarks.report import print_json
from benchmarks.resources import read_anonymous_bytes, read_shared_memory_bytes
from benchmarks.scenario import parse_positive_float, parse_positive_integer
from harness import HarnessError
from harness.cluster import StudyDirectory
from harness.rendezvous import Rendezvous
from harness.site import Site
from swarmledger.torch import save_model

_SAMPLING_INTERVAL_SECONDS = 0.025
_DISK_BLOCK_BYTES = 4 * 1024 * 1024
# The root mean square of the error, relative to that of the merged step. A model that has not moved has 1.
_MAX_STEP_ERRORS = {"lossless": 0.001, "int8": 0.05, "int4": 0.3, "int2": 0.7, "secure": 0.2}


def read_memory_bytes(process_id: int) -> int:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
        return read_anonymous_bytes(process_id) + read_shared_memory_bytes(process_id)
    return 0


def read_disk_bytes(site: Site) -> int:
    """Include the deleted files that the peer holds open."""
    device, block_counts = site.path.stat().st_dev, {}
    for path in (*site.path.rglob("*"), *Path(f"/proc/{site.process.pid}/fd").iterdir()):
        with contextlib.suppress(OSError):
            if (status := path.stat()).st_dev == device:
                block_counts[status.st_ino] = status.st_blocks
    return 512 * sum(block_counts.values())


def read_run_queue_seconds(process_id: int) -> dict[str, float]:
    """Return how long each thread has been runnable without a core."""
    seconds = {}
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{process_id}/task").iterdir():
            with contextlib.suppress(OSError, IndexError):
                seconds[path.name] = int((path / "schedstat").read_text().split()[1]) / 1e9
    return seconds


def run_trainer(
    interface: str,
    process_index: int,
    sites: list[Path],
    options: argparse.Namespace,
    barrier: Barrier,
    pipe: Connection,
) -> None:
    index, rank = divmod(process_index, options.ranks)
    directory = sites[index]
    torch.set_num_threads(options.threads)
    if options.ranks > 1:
        store = torch.distributed.FileStore(str(directory.with_suffix(".store")), options.ranks)
        torch.distributed.init_process_group("gloo", store=store, rank=rank, world_size=options.ranks)
    import_interface(interface)
    site = TimedSite(list_site_indices(options)[index], directory, options, barrier)
    site.record.module_bytes = read_memory_bytes(os.getpid())
    TRAINERS[interface](site)
    pipe.send(site.record)


def create_sites(directory: Path, options: argparse.Namespace, rendezvous: Rendezvous) -> tuple[list[Site], int]:
    """Return this host's sites and the model's size in bytes."""
    study, model = StudyDirectory(directory), NoiseModel(options)
    model.add_noise(WEIGHT_SCALE, [0])
    save_model(model, study.model_path)
    del model
    encoding = "secure_aggregation = true" if options.encoding == "secure" else f'compression = "{options.encoding}"'
    settings = ['name = "benchmark"', "round_interval_seconds = 900", "close_early = true", encoding]
    settings += [f"max_rounds = {options.rounds}", f"min_updates = {options.sites}", "retention.keep_last = 1"]
    study.study_path.write_text("\n".join(settings))
    sites = create_local_sites(study, options, rendezvous)
    model_bytes = study.model_path.stat().st_size
    study.model_path.unlink()
    return sites, model_bytes


def check_models(records: list[SiteRecord], entries: list[dict], options: argparse.Namespace) -> float:
    """Return the largest error of a round's step, beyond the rounding of the dtype."""
    if any(record.model_hashes != [entry["model_hash"] for entry in entries] for record in records):
        raise HarnessError("a trainer's module differs from the ledger's model")
    records = records[:: options.ranks]
    sample_counts, errors = [record.sample_count for record in records], []
    for index, entry in enumerate(entries[1:]):
        if len(entry["updates"]) != len(records):
            raise HarnessError(f"round {entry['round']} merged {len(entry['updates'])} of {len(records)} updates")
        base, merged = np.float64(records[0].models[index : index + 2])
        expected = np.average([record.updates[index] for record in records], axis=0, weights=sample_counts)
        rounding_error = torch.finfo(getattr(torch, options.dtype)).eps / 2 * np.linalg.norm(expected)
        errors.append(max(0, np.linalg.norm(merged - expected) - rounding_error) / np.linalg.norm(expected - base))
        if not errors[-1] <= _MAX_STEP_ERRORS[options.encoding]:
            raise HarnessError(f"the step of round {entry['round']} has a relative error of {errors[-1]:.3f}")
    return max(errors)


def start_peer(site: Site) -> None:
    site.start(wait=False, env=os.environ | {"SWARMLEDGER_LOG_LEVEL": "DEBUG"})


def measure_disk_seconds(directory: Path, file_count: int, file_bytes: int) -> float:
    """Return the time to write and sync that many files at once."""
    block = np.random.default_rng(0).bytes(min(file_bytes, _DISK_BLOCK_BYTES))

    def write_file(file: IO[bytes]) -> None:
        for _ in range(round(file_bytes / len(block))):
            file.write(block)
        os.fsync(file.fileno())

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(file_count) as pool:
        files = [stack.enter_context(tempfile.TemporaryFile(dir=directory, buffering=0)) for _ in range(file_count)]
        start_time = time.monotonic()
        list(pool.map(write_file, files))
        return time.monotonic() - start_time


def measure_interface(
    interface: str, options: argparse.Namespace, directory: Path, stack: contextlib.ExitStack
) -> dict | None:
    """Return the figures on host 0."""
    rendezvous = Rendezvous(options.hosts, options.host_index, options.base_port - 1, options.timeout_seconds)
    sites, model_bytes = create_sites(directory, options, stack.enter_context(rendezvous))
    disk_seconds = measure_disk_seconds(directory, len(sites), model_bytes) if options.measure_disk else None
    context = multiprocessing.get_context("spawn")
    barrier, trainers, pipes = context.Barrier(len(sites) * options.ranks + 1), [], []
    for site in sites:
        start_peer(site)
        if options.log_directory:
            stack.callback(shutil.copyfile, site.log_path, options.log_directory / f"{site.name}.log")
        stack.callback(site.kill)
    for site in sites:
        site.wait_for_api()
    if options.log_directory:
        indexed_sites = dict(zip(list_site_indices(options), sites, strict=True))
        stack.enter_context(
            ActivitySampler(
                lambda: {index: site.process.pid for index, site in indexed_sites.items()}, options.log_directory
            )
        )
    relay = stack.enter_context(ThreadPoolExecutor(1)).submit(relay_barrier, barrier, rendezvous, options.rounds)
    stack.callback(barrier.abort)
    for index in range(barrier.parties - 1):
        pipe, child_pipe = context.Pipe(duplex=False)
        arguments = interface, index, [site.path for site in sites], options, barrier, child_pipe
        trainer = context.Process(target=run_trainer, args=arguments)
        trainer.start()
        stack.callback(trainer.join)
        stack.callback(trainer.kill)
        trainers.append(trainer)
        pipes.append(pipe)
    peer, samples, queue_seconds = psutil.Process(sites[0].process.pid), [], {}
    peaks, deadline = np.zeros(3), time.monotonic() + options.timeout_seconds
    wipe_round = options.wipe_round if options.host_index == len(options.hosts) - 1 else None
    while not all(pipe.poll() for pipe in pipes):
        if wipe_round and "submitted" in read_phase_times([sites[-1].log_path])[wipe_round]:
            wipe_round = None
            sites[-1].wipe()
            start_peer(sites[-1])
        for site in sites:
            site.check_process()
        if relay.done():
            relay.result()
        if any(trainer.exitcode for trainer in trainers) or time.monotonic() > deadline:
            raise HarnessError(f"a trainer has failed, or has not finished in {options.timeout_seconds:g} s")
        process_ids = trainers[0].pid, sites[0].process.pid
        peaks = np.maximum(peaks, [*map(read_memory_bytes, process_ids), read_disk_bytes(sites[0])])
        queue_seconds |= read_run_queue_seconds(peer.pid)
        machine = psutil.cpu_times()
        idle_seconds = machine.idle + machine.iowait
        samples.append((time.time(), sum(peer.cpu_times()[:2]), sum(queue_seconds.values()), idle_seconds))
        time.sleep(_SAMPLING_INTERVAL_SECONDS)
    relay.result()
    records = gather_records([pipe.recv() for pipe in pipes], options.ranks, rendezvous)
    local_times = read_phase_times(site.log_path for site in sites)
    host_times = rendezvous.gather_values([local_times[index + 1] for index in range(options.rounds)])
    rendezvous.wait_for_hosts()
    if not rendezvous.is_root:
        return None
    round_times = [collections.defaultdict(list) for _ in range(options.rounds)]
    for rounds in host_times:
        for phase_times, host_phase_times in zip(round_times, rounds, strict=True):
            for phase, times in host_phase_times.items():
                phase_times[phase] += times
    entries = [sites[0].get_entry(round_number) for round_number in range(options.rounds + 1)]
    blocked_seconds = np.max([record.blocked_seconds for record in records], axis=0).tolist()
    start_time = records[0].start_times[-1]
    step_error = float(check_models(records, entries, options))
    if options.log_directory:
        commit_times = [min(phase_times["committed"]) for phase_times in round_times]
        path = options.log_directory / "timeline.json"
        write_timeline(path, records[:: options.ranks], commit_times, options.link_mbit)
    sample_times, *counters = zip(*samples, strict=True)
    bounds = start_time, start_time + blocked_seconds[-1]
    cpu_seconds, run_queue_seconds, idle_seconds = (np.ptp(np.interp(bounds, sample_times, item)) for item in counters)
    return {
        "interface": interface,
        "encoding": options.encoding,
        "dtype": options.dtype,
        "model_bytes": model_bytes,
        "step_error": step_error,
        "disk_models": float(peaks[2] / model_bytes),
        "disk_seconds": disk_seconds,
        "blocked_seconds": blocked_seconds,
        "median_blocked_seconds": statistics.median(blocked_seconds[1:] or blocked_seconds),
        "phase_seconds": {phase: max(times) - start_time for phase, times in round_times[-1].items()},
        "peer_cpu_seconds": float(cpu_seconds),
        "peer_run_queue_seconds": float(run_queue_seconds),
        "idle_core_count": float(idle_seconds / blocked_seconds[-1]),
        "trainer_cpu_seconds": records[0].cpu_seconds[-1],
        "trainer_memory_models": float((peaks[0] - records[0].module_bytes) / model_bytes),
        "peer_memory_models": float(peaks[1] / model_bytes),
    }


def measure_interfaces(options: argparse.Namespace) -> bool:
    if options.log_directory:
        options.log_directory.mkdir(parents=True, exist_ok=True)
    for interface in options.interfaces:
        with (
            tempfile.TemporaryDirectory(prefix="swarmledger-benchmark-", dir=options.directory) as directory,
            contextlib.ExitStack() as stack,
        ):
            if figures := measure_interface(interface, options, Path(directory), stack):
                print_json(figures)
    return True


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.large_model", description=__doc__)
    add = parser.add_argument
    add("--parameters", type=lambda text: parse_positive_integer(str(int(float(text)))), default=1_070_000_000)
    add("--dtype", choices=["bfloat16", "float32"], default="bfloat16")
    add("--tensors", type=parse_positive_integer, help="this many small tensors instead of a transformer's")
    add("--encoding", choices=_MAX_STEP_ERRORS, default="int2")
    add("--interfaces", choices=TRAINERS, nargs="+", default=["callback"])
    add("--sites", type=parse_positive_integer, default=4)
    add("--ranks", type=parse_positive_integer, default=1, help="shard each site's model with FSDP2; only for callback")
    add("--device", choices=["cpu", "cuda"], default="cpu", help="of the module; cuda only for the callbacks")
    add("--evaluate", action="store_true", help="give the callbacks an evaluate_model that takes no time")
    add("--rounds", type=parse_positive_integer, default=3, help="the median omits the first")
    add("--threads", type=parse_positive_integer, default=4, help="PyTorch's threads in each trainer")
    add("--step-scale", type=parse_positive_float, default=0.03, help="a step's size relative to the weights")
    add("--training-seconds", type=parse_positive_float, default=3, help="the least time between two blocked times")
    add("--wipe-round", type=parse_positive_integer, help="kill and erase the last peer once it has that update")
    add("--measure-disk", action="store_true", help="first time the writing and syncing of one model per site")
    add("--timeout-seconds", type=parse_positive_float, default=900)
    add("--base-port", type=int, default=7000)
    add("--directory", type=Path, help="parent of the temporary site directories; default: the system's")
    add("--hosts", type=lambda text: text.split(","), default=["127.0.0.1"], help="H0,H1,...; run once on each")
    add("--host-index", type=int, default=0, help="this machine's index in --hosts")
    add("--log-directory", type=Path, help="write the input of `time_table` here")
    add("--link-mbit", type=parse_positive_float, default=1000, help="only states the links' rate, for `time_table`")
    options = parser.parse_args()
    if not 0 <= options.host_index < len(options.hosts) <= options.sites:
        parser.error("--host-index must be an index of --hosts, which may list at most --sites hosts")
    if len(options.interfaces) > 1 and (len(options.hosts) > 1 or options.log_directory):
        parser.error("--hosts and --log-directory need exactly one of --interfaces")
    if options.ranks > 1 and options.interfaces != ["callback"]:
        parser.error("--ranks needs --interfaces callback")
    if options.device != "cpu" and not {"callback", "lightning", "transformers"}.issuperset(options.interfaces):
        parser.error("--device cuda needs the interface callback, lightning or transformers")
    return options


if __name__ == "__main__":
    run_benchmark(lambda: measure_interfaces(parse_options()))
