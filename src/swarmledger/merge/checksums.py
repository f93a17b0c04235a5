"""Checksums that detect accidental changes of bytes at a fraction of a digest's cost. They never leave a machine.

A checksum is Fletcher-4 in eight lanes: each lane has every eighth 32-bit word, and four running sums modulo 2^64, of
which each adds up the previous one. A polynomial then joins the lanes. csrc/batch.c gives the same bytes.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from swarmledger.merge import native
from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.schema import Buffer

_LANE_COUNT = 8
_SUM_COUNT = 4
_LANE_FACTORS = np.array([pow(0x9E3779B97F4A7C15, power, 2**64) for power in range(_LANE_COUNT)][::-1], "<u8")


def compute_checksums(buffers: Sequence[Buffer]) -> list[bytes]:
    """Return 32 bytes for each buffer. One native call releases the GIL once."""
    if native.HAS_BATCH_IO:
        return native.batch.scan_buffers(tuple(buffers), True, False)[1]
    return [*map(_compute_checksum, buffers)]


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

    def add_checksums(self, checksums: Mapping[bytes, bytes]) -> None:
        """Take the checksum for each digest. It must have been computed from the same buffer, before the digest."""
        self._checksums.update(checksums)

    def find_wrong_chunk(
        self, chunks: Sequence[Buffer], digests: Sequence[bytes], checksums: Sequence[bytes] = ()
    ) -> int | None:
        """Return the position of the first chunk that does not have its digest. `checksums` are those of `chunks`."""
        # NumPy's checksum takes longer than a digest.
        if native.HAS_BATCH_IO and None not in (expected := [*map(self._checksums.get, digests)]):
            if (checksums or compute_checksums(chunks)) == expected:
                return None
        return self.find_wrong_received_chunk(chunks, digests)

    def find_wrong_received_chunk(self, chunks: Sequence[Buffer], digests: Sequence[bytes]) -> int | None:
        """Like `find_wrong_chunk`, but it hashes every chunk.

        A checksum precedes its digest, so that a buffer which changes meanwhile leaves no checksum of wrong bytes.
        """
        if native.HAS_BATCH_DIGESTS:
            _, checksums, actual_digests = native.batch.scan_buffers(tuple(chunks), True, True)
        else:
            checksums = compute_checksums(chunks) if native.HAS_BATCH_IO else []
            actual_digests = hash_chunks(chunks)
        for position, (digest, expected_digest) in enumerate(zip(actual_digests, digests, strict=True)):
            if digest != expected_digest:
                return position
        self._checksums.update(zip(digests, checksums, strict=False))
        return None
