"""What signed projections would detect, and their cost: `python experiments/signed_projections.py`.

Each header would sign 16 sums of the update's difference under pseudorandom signs. A voter would compare their weighted
mean with the merged model's sums, and allow six standard deviations of the encoding's noise. The script flips one bit
of one merged chunk at a time. journal/checked-merges.md has the results.
"""

import time

import numpy as np
from numpy.typing import NDArray

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.codecs import COMPRESSION_NAMES, MergeInput, create_codec
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import Buffer, TensorSpec

LAYOUT = ModelLayout([TensorSpec("weight", "F32", (5120, 1024))])
SUM_COUNT, SITE_COUNT, FLIP_COUNT = 16, 5, 2000
GENERATOR = np.random.default_rng(0)
SIGNS = GENERATOR.choice([-1.0, 1.0], LAYOUT.chunk_size // 4)


def project_difference(chunk: Buffer, base: Buffer) -> NDArray[np.float64]:
    difference = np.subtract(np.frombuffer(chunk, np.float32), np.frombuffer(base, np.float32), dtype=np.float64)
    return np.einsum("ij,ij->i", difference.reshape(SUM_COUNT, -1), SIGNS.reshape(SUM_COUNT, -1))


def report_encoding(compression: str) -> None:
    codec = create_codec(LAYOUT, compression, "mean", None, bytes(32))
    merged, squared_noise, projection_seconds = [], 0.0, 0.0
    for index in range(LAYOUT.chunk_count):
        values = 0.02 * GENERATOR.standard_normal(len(SIGNS), np.float32)
        base, inputs, differences = values.tobytes(), [], np.zeros(len(SIGNS))
        for site in range(SITE_COUNT):
            update = (values + 2e-4 * GENERATOR.standard_normal(len(SIGNS), np.float32)).tobytes()
            inputs.append(MergeInput(codec.encode_chunks({index: update}, {index: base}, 1, str(site))[index][0], 1, 1))
            # The signed sums would describe the decoded update, so that only the merge's own rounding is noise.
            sums = codec.sum_inputs(index, inputs[-1:], base)
            is_exact = compression == "lossless"
            differences += (
                np.frombuffer(update, np.float32) - values.astype(float) if is_exact else get_differences(sums)
            )
        encoded = codec.combine_sums(index, [codec.sum_inputs(index, inputs, base)], SITE_COUNT, base)
        chunk = codec.decode_merged(index, encoded, base)
        errors = np.frombuffer(chunk, np.float32) - values.astype(float) - differences / SITE_COUNT
        squared_noise += float(errors @ errors)
        started_at = time.thread_time()
        project_difference(chunk, base)
        projection_seconds += time.thread_time() - started_at
        merged.append((encoded, chunk, base))
    tolerance, missed_count = 6 * np.sqrt(squared_noise / SUM_COUNT), 0
    for index in GENERATOR.integers(LAYOUT.chunk_count, size=FLIP_COUNT).tolist():
        encoded, chunk, base = merged[index]
        flipped = bytearray(encoded)
        flipped[GENERATOR.integers(len(flipped))] ^= 1 << int(GENERATOR.integers(8))
        try:
            with np.errstate(all="ignore"):
                shift = project_difference(codec.decode_merged(index, flipped, base), chunk)
        except SwarmLedgerError:
            continue
        missed_count += bool(shift.any() and np.abs(shift).max() <= tolerance)
    seconds_per_gb = projection_seconds / LAYOUT.data_size * 1e9
    print(f"{compression}: {missed_count} of {FLIP_COUNT} flips missed, {seconds_per_gb:.2f} CPU s per GB and pass")


def get_differences(sums: Buffer) -> NDArray[np.float64]:
    """Return the float64 differences of a partial sum, without its flags."""
    return np.frombuffer(bytes(sums[-8 * len(SIGNS) :]))


if __name__ == "__main__":
    for name in COMPRESSION_NAMES:
        report_encoding(name)
