"""What limits workload K: `python -m experiments.large_round_limits VARIANT[,VARIANT] ARGUMENTS`.

It runs `benchmarks.large_model ARGUMENTS` with patched peers. Some variants remove a check, to show its cost.
The environment variable BENCHMARK names another module to run. journal/large-round-limits.md has the results.
"""

import itertools
import os
import subprocess
import sys
import tempfile
import threading
from pathlib import Path
from typing import Any


def remove_second_run() -> None:
    from swarmledger.round.checks import stage

    run_computation, previous = stage._run_computation, threading.local()

    def reuse_first_run(compute: Any, bases: Any) -> Any:
        if (pair := vars(previous).pop("pair", None)) and pair[0] is bases:
            return pair[1]
        previous.pair = bases, run_computation(compute, bases)
        return previous.pair[1]

    stage._run_computation = reuse_first_run


def remove_sample() -> None:
    from swarmledger.round.checks import stage

    stage.StageCheck._select_sample = lambda *_: set()


def remove_other_checks() -> None:
    from swarmledger.round import blocks
    from swarmledger.round.checks import health
    from swarmledger.storage.models import StoredModel
    from swarmledger.transfer import decoding

    blocks._verify_checksums = lambda *_: None
    decoding.measure_distances = lambda _, chunks, *__, **___: dict.fromkeys(chunks, 0.0)
    health.KernelHealth.verify_study_kernels = lambda *_, **__: None
    StoredModel.has_chunks = lambda *_: True


def double_batches() -> None:
    from swarmledger import tuning

    tuning.LARGE_MODEL_BATCH_COUNT //= 2


def use_large_windows() -> None:
    from swarmledger import tuning

    tuning.WRITEBACK_WINDOW_BYTES *= 4


def use_batch_scheduling() -> None:
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def pin_threads() -> None:
    """Give each of four peers a quarter of the cores, and each thread one of them."""
    site_index = int(next(word for word in sys.orig_argv if "/sites/" in word).rstrip("/")[-1]) % 4
    first_core, *cores = sorted(os.sched_getaffinity(0))[site_index::4]
    next_cores, run = itertools.cycle(cores or [first_core]), threading.Thread.run
    threading.Thread.run = lambda thread: (os.sched_setaffinity(0, [next(next_cores)]), run(thread))[1]
    os.sched_setaffinity(0, [first_core])


VARIANTS = {
    "unchanged": lambda: None,
    "one-run": remove_second_run,
    "no-sample": remove_sample,
    "no-other-checks": remove_other_checks,
    "double-batches": double_batches,
    "large-windows": use_large_windows,
    "batch-scheduling": use_batch_scheduling,
    "pinned-threads": pin_threads,
}


def patch_peer(names: str) -> None:
    if sys.orig_argv[1:4] == ["-m", "swarmledger", "run"]:
        for name in names.split(","):
            VARIANTS[name]()


def main() -> None:
    names, *arguments = sys.argv[1:]
    if unknown_names := {*names.split(",")} - VARIANTS.keys():
        sys.exit(f"unknown variants {sorted(unknown_names)}, expected some of {[*VARIANTS]}")
    with tempfile.TemporaryDirectory() as directory:
        source = f"from experiments.large_round_limits import patch_peer\npatch_peer({names!r})\n"
        Path(directory, "sitecustomize.py").write_text(source)
        paths = directory, str(Path(__file__).parents[1]), *filter(None, [os.environ.get("PYTHONPATH")])
        command = [sys.executable, "-m", os.environ.get("BENCHMARK", "benchmarks.large_model"), *arguments]
        sys.exit(subprocess.run(command, env=os.environ | {"PYTHONPATH": os.pathsep.join(paths)}).returncode)


if __name__ == "__main__":
    main()
