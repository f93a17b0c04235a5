"""Recognizes an update that repeats an earlier one up to rounding, as a GPU with a fixed seed does.

A *sketch* is a few signed sums over a sample of the matrices' differences, so the relative distance of two sketches
estimates that of their updates. The header keeps it encrypted under the site's own key, so it survives a lost disk.
"""

from collections.abc import Iterable

import numpy as np

from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.signing import Signer
from swarmledger.merge import native
from swarmledger.merge.layout import MAX_CHUNK_COUNT
from swarmledger.merge.ring.rotation import create_signs
from swarmledger.merge.ring.segments import FloatArray, RingLayout
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer

# Another order of the same batches can move a step by as little as 0.2% (journal/bug-nearly-repeated-updates.md).
MAX_REPEAT_DISTANCE = 1e-3
_SUM_COUNT = 8
_MAX_RUN_SAMPLE_COUNT = 4096
_SIGNS = np.frombuffer(create_signs(b"sketch", MAX_CHUNK_COUNT + _MAX_RUN_SAMPLE_COUNT), np.int8)
_SUM_INDICES = np.arange(_MAX_RUN_SAMPLE_COUNT) % _SUM_COUNT


def compute_chunk_sketch(layout: RingLayout, index: int, chunk: Buffer, base: Buffer) -> FloatArray:
    sums = np.zeros(_SUM_COUNT)
    for run in layout.matrix_runs[index]:
        dtype = NUMPY_DTYPES[native.KERNEL_TYPES[run.element_type]]
        count = min(_MAX_RUN_SAMPLE_COUNT, run.code_range.stop - run.code_range.start)
        values, base_values = (np.frombuffer(data, dtype, count, run.byte_range.start) for data in (chunk, base))
        terms = np.subtract(values, base_values, dtype=np.float64) * _SIGNS[index : index + count]
        sums += np.bincount(_SUM_INDICES[:count], terms, _SUM_COUNT)
    return sums


def encode_sketch(chunk_sketches: Iterable[FloatArray]) -> bytes:
    with np.errstate(all="ignore"):
        return sum(chunk_sketches, np.zeros(_SUM_COUNT)).astype("<f4").tobytes()


def apply_sketch_pad(signer: Signer, header: UpdateHeader) -> bytes:
    """Return the sketch of `header` encrypted if it was plain, or else decrypted. Each `update_id` has its own pad."""
    pad = signer.blind_hash(header.round, b"sketch " + header.update_id)
    return bytes(first ^ second for first, second in zip(header.sketch, pad, strict=False))


def is_near_repeat(sketch: bytes, earlier_sketch: bytes) -> bool:
    """Both are plain. An absent, zero or infinite sketch repeats nothing."""
    if not sketch or len(sketch) != len(earlier_sketch):
        return False
    with np.errstate(all="ignore"):
        sums, earlier_sums = (np.frombuffer(data, "<f4").astype(np.float64) for data in (sketch, earlier_sketch))
        return bool(np.linalg.norm(sums - earlier_sums) < MAX_REPEAT_DISTANCE * np.linalg.norm(earlier_sums))
