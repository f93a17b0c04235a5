"""The submit stage alone: `python -m experiments.submission_time ENCODING DTYPE MEGABYTES GIL_MILLISECONDS`.

One of two sites submits an update whose last value is NaN. The peer encodes and refuses it, so no merge starts and the
trainer can repeat it. In place of the other stages, a thread of the peer holds the GIL for GIL_MILLISECONDS at a time.
With 0, the stage has the interpreter to itself, as in a worker process. journal/native-submission.md has the results.
"""

import contextlib
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from harness.cluster import StudyDirectory
from harness.site import Site
from swarmledger import Client
from swarmledger.client.http import ApiConnection
from swarmledger.client.update import Update, encode_weights
from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.schema import NUMPY_DTYPES

PEER_SOURCE = """
import sys, threading, time
from swarmledger.cli.main import main
def hold_gil(seconds={seconds}):
    while seconds:
        start_time = time.perf_counter()
        while time.perf_counter() - start_time < seconds:
            pass
        time.sleep(2e-4)
threading.Thread(target=hold_gil, daemon=True).start()
main(sys.argv[1:])
"""


def create_weights(dtype: np.dtype, byte_count: int, scale: float) -> dict[str, np.ndarray]:
    generator = np.random.default_rng(0)
    matrix, step = generator.standard_normal((2, 1000, 2048), np.float32)
    matrix = (matrix + scale * step).astype(dtype)
    names = [f"layer{number:04}" for number in range(byte_count // matrix.nbytes)]
    weights = {f"{name}.{kind}": array.copy() for name in names for kind, array in (("b", matrix[0]), ("w", matrix))}
    # NumPy repeats a whole block that has an invalid value, so the last value gets a block of its own.
    padding_bytes = -sum(array.nbytes for array in weights.values()) % (8 * 2**20)
    padding = np.resize(matrix, (padding_bytes // matrix[0].nbytes, matrix.shape[1]))
    return weights | {"padding": padding, "suffix": np.ones(1, dtype)}


def main() -> None:
    encoding, dtype, byte_count = sys.argv[1], NUMPY_DTYPES[sys.argv[2]], int(sys.argv[3]) * 10**6
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        study = StudyDirectory(Path(directory))
        with study.model_path.open("wb") as file:
            file.writelines(encode_weights(create_weights(dtype, byte_count, 0))[1])
        settings = f'name = "test"\nround_interval_seconds = 900\nmin_updates = 2\ncompression = "{encoding}"'
        study.study_path.write_text(settings)
        sites = [*map(Site, study.create_loopback_sites(Path(directory, "sites"), 2, int(os.getenv("PORT", 7000))))]
        for site, seconds in zip(sites, (float(sys.argv[4]) / 1000, 0), strict=True):
            site.start(command=[sys.executable, "-c", PEER_SOURCE.format(seconds=seconds)])
            stack.callback(site.kill)
        update = create_weights(dtype, byte_count, 0.03)
        update["suffix"][0] = np.nan
        client, peer, times = Client(sites[0].path), psutil.Process(sites[0].process.pid), []
        model, connection = client.get_model(), ApiConnection.from_site(sites[0].path)
        for _ in range(7):
            start_time, cpu_seconds = time.monotonic(), sum(peer.cpu_times()[:2])
            try:
                Update(model, update, 1).upload(connection)
            except SwarmLedgerError as error:
                assert "non-finite" in str(error), error
            times.append((time.monotonic() - start_time, sum(peer.cpu_times()[:2]) - cpu_seconds))
        print("seconds {:.3f}, peer's CPU seconds {:.2f}".format(*map(statistics.median, zip(*times[2:], strict=True))))


if __name__ == "__main__":
    main()
