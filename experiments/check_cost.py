"""The CPU time that each check of the merge adds to a peer: `python -m experiments.check_cost ARGUMENTS`.

It runs `benchmarks.close_round ARGUMENTS` with timers in the peers, from their first encoded chunk to their last check.
journal/checked-merges.md has the results.
"""

import collections
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from swarmledger.merge import native
from swarmledger.round import blocks
from swarmledger.round.checks import self_test, stage
from swarmledger.round.secure import reduce
from swarmledger.transfer import chunks, decoding

TIMED_FUNCTIONS = [
    (stage, "_run_computation", ""),
    (native.kernels, "encode_batches", "second encoding"),
    (native.kernels, "merge_batches", "second merge"),
    (chunks.LoadedChunks, "verify_buffers", "input digests"),
    (blocks, "compute_checksums", "block checksums"),
    (decoding, "measure_distances", "distance"),
    (self_test, "run_self_test", "self-test"),
    (reduce, "remove_checksums", "checksum lane"),
]
_seconds = collections.defaultdict[str, float](float)
_lock = threading.Lock()
_start_seconds: list[float] = []


def install_timers(directory: str) -> None:
    for module, name, label in TIMED_FUNCTIONS:
        setattr(module, name, _add_timer(getattr(module, name), label, Path(directory)))


def _add_timer(function: Any, label: str, directory: Path) -> Any:
    def call_function(*arguments: Any, **options: Any) -> Any:
        started_at, result = time.thread_time(), function(*arguments, **options)
        seconds, name = time.thread_time() - started_at, label or "NumPy sample"
        if label.startswith("second"):
            # The call has both runs. Its self-test and its checksums count only half.
            seconds /= 2
        if not label and native.is_enabled():
            # A peer without the checks would make one of the two runs.
            is_merge = "batch" in getattr(arguments[0], "func", arguments[0]).__name__
            seconds, name = seconds / 2, "second merge" if is_merge else "second encoding"
        with _lock:
            if not label and not _start_seconds:
                _start_seconds.append(time.process_time())
                threading.Thread(target=_write_reports, args=[directory / f"{os.getpid()}.json"], daemon=True).start()
            if _start_seconds:
                _seconds[name] += seconds
                _seconds["total"] = time.process_time() - _start_seconds[0]
        return result

    return call_function


def _write_reports(path: Path) -> None:
    """The benchmark kills its peers, so they cannot report at their exit."""
    while True:
        time.sleep(0.2)
        path.with_suffix(".partial").write_text(json.dumps(dict(_seconds)))
        path.with_suffix(".partial").replace(path)


def main() -> None:
    totals = collections.Counter[str]()
    with tempfile.TemporaryDirectory() as directory:
        source = f"from experiments.check_cost import install_timers\ninstall_timers({directory!r})\n"
        Path(directory, "sitecustomize.py").write_text(source)
        environment = os.environ | {"PYTHONPATH": os.pathsep.join([directory, str(Path(__file__).parents[1])])}
        command = [sys.executable, "-m", "benchmarks.close_round", *sys.argv[1:]]
        subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)
        for path in Path(directory).glob("*.json"):
            totals.update(json.loads(path.read_text()))
    unchecked_seconds = totals.pop("total") - totals.total()
    totals["all"] = totals.total()
    print(", ".join(f"{name} {seconds / unchecked_seconds:.1%}" for name, seconds in sorted(totals.items())))


if __name__ == "__main__":
    main()
