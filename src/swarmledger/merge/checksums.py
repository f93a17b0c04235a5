"""Checksums that detect accidental changes of bytes at a fraction of a digest's cost. They never leave a machine.

A checksum is Fletcher-4 in eight lanes: each lane has every eighth 32-bit word, and four running sums modulo 2^64, of
which each adds up the previous one. A polynomial then joins the lanes. csrc/batch.c gives the same bytes.
"""

from collections.abc import Sequence

import numpy as np

from swarmledger.merge import native
from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.schema import Buffer

_LANE_COUNT = 8
_SUM_COUNT = 4
_LANE_FACTORS = np.array([pow(0x9E3779B97F4A7C15, power, 2**64) for power in range(_LANE_COUNT)][::-1], "<u8")


def compute_checksums(buffers: Sequence[Buffer]) -> list[bytes]:
    """Return 32 bytes for each buffer. One native call releases the GIL once."""
    return native.batch.sum_buffers(tuple(buffers)) if native.HAS_BATCH_IO else [*map(_compute_checksum, buffers)]


def _compute_checksum(data: Buffer) -> bytes:
    """The last row is padded with zeros, and the length is added to the first sum."""
    words = np.frombuffer(bytes(data) + bytes(-len(data) % (4 * _LANE_COUNT)), "<u4")
    sums = np.ascontiguousarray(words.reshape(-1, _LANE_COUNT).T, "<u8")
    result = np.array([len(data)] + [0] * (_SUM_COUNT - 1), "<u8")
    for index in range(_SUM_COUNT):
        result[index : index + 1] += (sums.cumsum(axis=1, out=sums)[:, -1:].T @ _LANE_FACTORS).sum()
    return result.tobytes()


class ChunkVerifier:
    """Compares chunks with their digests. Once a chunk has passed, its checksum suffices. Thread-safe."""

    def __init__(self) -> None:
        self._checksums: dict[bytes, bytes] = {}

    def find_wrong_chunk(
        self, chunks: Sequence[Buffer], digests: Sequence[bytes], *, is_received: bool = False
    ) -> int | None:
        """Return the position of the first chunk that does not have its digest. Received ones are always hashed.

        The checksums come first, so that a buffer which changes meanwhile leaves no checksum of wrong bytes.
        """
        # NumPy's checksum takes longer than a digest.
        checksums = compute_checksums(chunks) if native.HAS_BATCH_IO else []
        if not is_received and checksums == [*map(self._checksums.get, digests)]:
            return None
        for position, (digest, expected_digest) in enumerate(zip(hash_chunks(chunks), digests, strict=True)):
            if digest != expected_digest:
                return position
        self._checksums.update(zip(digests, checksums, strict=False))
        return None
