"""Patches, which turn the chunks of a superseded merge into those of the round's current one.

A lost or late update changes every merged chunk, but moves each code by only a few steps, because both merges round
with the same noise. So a member that has already gathered a chunk asks for the compressed difference of the two
encodings. The result is verified like any chunk, and the model does not depend on how it arrived.
See journal/chunk-patches.md.
"""

import contextlib
import functools
import threading
import zlib
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.schema import Buffer
from swarmledger.protocol.requests import ChunkReply
from swarmledger.runtime.tasks import TRANSIENT_ERRORS
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk, RunCompute, pack_chunks
from swarmledger.transport.network import BufferList
from swarmledger.transport.rpc import BulkReply, RpcError

_ENCODING_PREFIX = "patch/"


def encode_patch(previous: Buffer, current: Buffer) -> bytes:
    """Return the deflate stream of the bytes' differences modulo 256."""
    compressor = zlib.compressobj(1, wbits=-zlib.MAX_WBITS, memLevel=9, strategy=zlib.Z_HUFFMAN_ONLY)
    differences = np.frombuffer(current, np.uint8) - _align_end(previous, len(current))
    return compressor.compress(differences.data) + compressor.flush()


def apply_patch(previous: Buffer, patch: Buffer, max_byte_count: int) -> Buffer:
    """Return the `current` of `encode_patch`, or raise RpcError."""
    stream = zlib.decompressobj(-zlib.MAX_WBITS)
    try:
        differences = stream.decompress(patch, max_byte_count + 1)
    except zlib.error as error:
        raise RpcError(f"a patch is malformed: {error}") from error
    if not stream.eof or len(differences) > max_byte_count:
        raise RpcError(f"a patch is truncated, or has more than {max_byte_count} bytes")
    current: NDArray[np.uint8] = np.frombuffer(differences, np.uint8) + _align_end(previous, len(differences))
    return current.data


def _align_end(data: Buffer, byte_count: int) -> NDArray[np.uint8]:
    """The codes are the last part of a chunk, and the parts before them vary in length."""
    array = np.frombuffer(data, np.uint8)
    return array[len(array) - byte_count :] if len(array) >= byte_count else np.pad(array, (byte_count - len(array), 0))


class Patches:
    """From the merge `merge_id`, of which this peer holds `superseded`, to one later merge. Any failure ends them."""

    def __init__(self, merge_id: bytes, superseded: ChunkSet, cache: ChunkSet, max_chunk_bytes: int) -> None:
        self.merge_id = merge_id
        self.superseded = superseded
        self._cache = cache
        """The encoded patches, because every member asks an owner for the same ones."""
        self._cache_lock = threading.Lock()
        self._max_chunk_bytes = max_chunk_bytes
        self._requested_indices: set[int] = set()
        self._is_usable = True

    def claim_chunks(self, indices: list[int]) -> bool:
        """Return whether to ask for patches. Each chunk has one attempt, so that a wrong one is not repeated."""
        is_new = self._requested_indices.isdisjoint(indices)
        self._requested_indices.update(indices)
        return is_new and self.has_chunks(indices)

    def has_chunks(self, indices: list[int]) -> bool:
        return self._is_usable and self.superseded.has_chunks(indices)

    def apply_patches(self, indices: list[int], chunks: Sequence[EncodedChunk]) -> list[EncodedChunk]:
        """Return the chunks of a reply in their own encodings. Call in a worker thread."""
        if not all(chunk.encoding.startswith(_ENCODING_PREFIX) for chunk in chunks):
            return list(chunks)
        return [
            chunk._replace(
                data=apply_patch(previous.data, chunk.data, self._max_chunk_bytes),
                encoding=chunk.encoding.removeprefix(_ENCODING_PREFIX),
            )
            for previous, chunk in zip(self._load_superseded(indices), chunks, strict=True)
        ]

    def create_reply(self, current: ChunkSet, indices: list[int], run_compute: RunCompute) -> BulkReply:
        """Return the reply with the patches to `current`, or after a failure with its chunks."""

        def load_chunks() -> tuple[ChunkReply, BufferList]:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                self._encode_patches(current, indices)
                return pack_chunks(self._cache.load_chunks(indices))
            return pack_chunks(current.load_chunks(indices))

        return BulkReply(functools.partial(run_compute, current.count_bytes(indices), load_chunks))

    def close(self) -> None:
        """End the patches. `superseded` stays with the caller."""
        self._is_usable = False
        self._cache.release_chunks()

    def _encode_patches(self, current: ChunkSet, indices: list[int]) -> None:
        with self._cache_lock:
            if missing := list(self._cache.find_missing(indices)):
                pairs = zip(missing, self._load_superseded(missing), current.load_chunks(missing), strict=True)
                self._cache.store_chunks(
                    {
                        index: EncodedChunk(
                            encode_patch(previous.data, chunk.data),
                            chunk.digest,
                            _ENCODING_PREFIX + chunk.encoding,
                        )
                        for index, previous, chunk in pairs
                    }
                )

    def _load_superseded(self, indices: list[int]) -> list[EncodedChunk]:
        try:
            return self.superseded.load_chunks(indices)
        except TRANSIENT_ERRORS:
            self._is_usable = False
            raise
