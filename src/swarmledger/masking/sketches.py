"""Recognizes an update that repeats an earlier one up to rounding, as a GPU with a fixed seed does.

A *sketch* is a few signed sums over a sample of the matrices' differences, or of the vectors' if those are 0. So the
relative distance of two sketches estimates that of their updates. The header keeps it encrypted under the site's own
key, so it survives a lost disk. A digest of each matrix follows, because a single matrix can repeat too. Above
_MAX_DIGEST_COUNT matrices, adjacent ones share a digest, so that the ledger's size does not depend on their number.
"""

import hashlib
import math
import zlib
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.masked_sums import UNRESOLVED_DEVIATION_LEVEL
from swarmledger.ledger.signing import Signer
from swarmledger.merge import native
from swarmledger.merge.ring import rotation
from swarmledger.merge.ring.segments import FloatArray, RingLayout
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer

# Twice the documented 0.1%, because the estimate is only within about 18% (journal/bug-nearly-repeated-updates.md).
MAX_REPEAT_DISTANCE = 2e-3
# The error bound of a secure merge.
MAX_SIMILAR_DISTANCE = 0.05
# The sums of a sketch are float32.
_SKETCH_RESOLUTION = 2.0**-24
_SUM_COUNT = 32
_MAX_RUN_SAMPLE_COUNT = 4096
_SUMS_SIZE = 4 * _SUM_COUNT
_DIGEST_SIZE = 4
_MAX_DIGEST_COUNT = 1024
_ELEMENT_TYPES = {NUMPY_DTYPES[name]: index for index, name in enumerate(native.KERNEL_TYPES)}


class ChunkSketch(NamedTuple):
    """The sums of each matrix in the chunk, and a checksum of all its bytes there, by name."""

    matrix_sums: dict[str, FloatArray]
    matrix_checksums: dict[str, bytes]
    vector_sums: FloatArray


def compute_chunk_sketches(
    layout: RingLayout, chunks: Mapping[int, Buffer], bases: Mapping[int, Buffer]
) -> dict[int, ChunkSketch]:
    """The keys are chunk indices. One native call adds the samples of all runs."""
    runs: list[tuple[int, str | None, slice, int]] = [
        (index, run.name, run.byte_range, run.element_type) for index in chunks for run in layout.matrix_runs[index]
    ]
    runs += [
        (index, None, run.byte_range, _ELEMENT_TYPES[run.dtype])
        for index in chunks
        for run in layout.vector_runs[index]
        if run.vector is not None
    ]
    signed_sums, jobs = np.empty((len(runs), 2 * _SUM_COUNT)), []
    for sums, (index, _, byte_range, element_type) in zip(signed_sums, runs, strict=True):
        data, base = (memoryview(item[index])[byte_range] for item in (chunks, bases))
        count = len(data) // NUMPY_DTYPES[native.KERNEL_TYPES[element_type]].itemsize
        # An odd stride reaches every column of a matrix whose rows are a power of two long.
        stride = -(-count // _MAX_RUN_SAMPLE_COUNT) | 1
        # The elements of a real step are correlated, so each sample needs an independent sign and sum.
        bins = hashlib.shake_128(f"sketch {index} {byte_range.start}".encode()).digest(-(-count // stride))
        jobs.append(rotation.RunSampling(sums.data, data, base, element_type, stride, bins))
    (native.kernels if native.is_enabled() else rotation).sample_runs(tuple(jobs))
    checksums = _compute_matrix_checksums(layout, chunks)
    sketches = {index: ChunkSketch({}, checksums[index], np.zeros(_SUM_COUNT)) for index in chunks}
    with np.errstate(all="ignore"):
        for sums, job, (index, name, _, _) in zip(signed_sums, jobs, runs, strict=True):
            run_sums = math.sqrt(job.stride) * (sums[:_SUM_COUNT] - sums[_SUM_COUNT:])
            if name is None:
                sketches[index].vector_sums[:] += run_sums
            else:
                sketches[index].matrix_sums[name] = run_sums
    return sketches


def _compute_matrix_checksums(layout: RingLayout, chunks: Mapping[int, Buffer]) -> dict[int, dict[str, bytes]]:
    views = tuple(memoryview(chunks[index])[run.byte_range] for index in chunks for run in layout.matrix_runs[index])
    crcs = iter((native.is_enabled() and native.kernels.compute_crcs(views)) or map(zlib.crc32, views))
    return {
        index: {run.name: next(crcs).to_bytes(4, "little") for run in layout.matrix_runs[index]} for index in chunks
    }


def _encode_matrix_digests(chunk_checksums: Iterable[dict[str, bytes]]) -> bytes:
    """`chunk_checksums` has the `matrix_checksums` of all chunks in order."""
    checksums: dict[str, bytes] = {}
    for items in chunk_checksums:
        for name, checksum in items.items():
            checksums[name] = checksums.get(name, b"") + checksum
    return b"".join(hashlib.shake_128(item).digest(_DIGEST_SIZE) for item in checksums.values())


def encode_sketch(chunk_sketches: Iterable[ChunkSketch]) -> bytes:
    """`chunk_sketches` has all chunks in order. The digest of a matrix with an unchanged sample is 0."""
    matrix_sums: dict[str, FloatArray] = {}
    checksums = []
    vector_sums = np.zeros(_SUM_COUNT)
    with np.errstate(all="ignore"):
        for sketch in chunk_sketches:
            vector_sums += sketch.vector_sums
            for name, sums in sketch.matrix_sums.items():
                matrix_sums[name] = sums + matrix_sums.get(name, 0.0)
            checksums.append(sketch.matrix_checksums)
        total = sum(matrix_sums.values(), np.zeros(_SUM_COUNT))
        encoded_sums = np.asarray(total if total.any() else vector_sums, "<f4").tobytes()
    digests = _decode_digests(_encode_matrix_digests(checksums)).copy()
    digests[[index for index, sums in enumerate(matrix_sums.values()) if not sums.any()]] = 0
    shared_digests = np.zeros(min(len(digests), _MAX_DIGEST_COUNT), digests.dtype)
    np.add.at(shared_digests, _assign_digests(len(digests), len(shared_digests)), digests)
    return encoded_sums + shared_digests.tobytes()


def find_changed_matrices(sketch: bytes, matrix_count: int) -> set[int]:
    """Return the indices of the matrices whose samples have changed. `sketch` is plain."""
    return set(np.flatnonzero(_expand_digests(sketch, matrix_count)).tolist())


def list_equal_matrices(sketch: bytes, earlier_sketch: bytes, matrix_count: int) -> tuple[int, ...]:
    """Return the indices of the changed matrices that are equal in both updates. Both sketches are plain."""
    if len(sketch) != len(earlier_sketch):
        return ()
    digests, earlier = (_expand_digests(data, matrix_count) for data in (sketch, earlier_sketch))
    return tuple(np.flatnonzero((digests == earlier) & (digests != 0)).tolist())


def apply_sketch_pad(signer: Signer, header: UpdateHeader) -> bytes:
    """Return the sketch of `header` encrypted if it was plain, or else decrypted. Each `update_id` has its own pad."""
    pad = hashlib.shake_256(signer.derive_secret(header.round, b"sketch " + header.update_id)).digest(
        len(header.sketch)
    )
    return bytes(first ^ second for first, second in zip(header.sketch, pad, strict=True))


def estimate_relative_distance(sketch: bytes, earlier_sketch: bytes) -> float:
    """Both are plain. An absent, zero or infinite sketch is infinitely far from any other."""
    if min(len(sketch), len(earlier_sketch)) < _SUMS_SIZE:
        return math.inf
    with np.errstate(all="ignore"):
        sums, earlier_sums = (
            np.frombuffer(data[:_SUMS_SIZE], "<f4").astype(np.float64) for data in (sketch, earlier_sketch)
        )
        distance = float(np.linalg.norm(sums - earlier_sums) / np.linalg.norm(earlier_sums))
    return math.inf if math.isnan(distance) else distance


def compute_deviation_level(relative_distance: float) -> int:
    """Return the `deviation_level` of an `EarlierSum`, for a finite `relative_distance`."""
    return UNRESOLVED_DEVIATION_LEVEL + math.ceil(math.log2(max(1, relative_distance / _SKETCH_RESOLUTION)))


def _assign_digests(matrix_count: int, digest_count: int) -> NDArray[np.intp]:
    """Return the index of each matrix's digest."""
    return np.arange(matrix_count) * digest_count // max(1, matrix_count)


def _expand_digests(sketch: bytes, matrix_count: int) -> NDArray[np.uint32]:
    digests = _decode_digests(sketch[_SUMS_SIZE:])
    return digests[_assign_digests(matrix_count, len(digests))] if len(digests) else digests


def _decode_digests(digests: bytes) -> NDArray[np.uint32]:
    return np.frombuffer(digests, f"<u{_DIGEST_SIZE}")
