"""Decodes and verifies the chunks of a model. It has no event loop state, so worker threads may run it concurrently."""

import functools
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from swarmledger.merge.checksums import ChunkVerifier
from swarmledger.merge.codecs import create_codec
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import get_digest
from swarmledger.merge.schema import Buffer, SchemaError
from swarmledger.merge.steps import run_batch
from swarmledger.storage.models import StoredModel
from swarmledger.storage.ranges import get_max_batch_bytes
from swarmledger.transfer.chunks import EncodedChunk
from swarmledger.transport.rpc import RpcError

DecodedChunks = dict[int, tuple[Buffer, bytes]]
"""The verified bytes and the digest of each chunk index."""


class ChunkBatch(NamedTuple):
    """The chunks of one reply, which one job decodes and writes. They are encoded against `base`.

    `on_verified` gets the chunks once their decoded bytes have the expected digests, in the thread that decodes them.
    """

    indices: Sequence[int]
    chunks: Sequence[EncodedChunk]
    base: StoredModel | None
    on_verified: Callable[[Mapping[int, EncodedChunk]], None] = lambda chunks: None
    on_decoded: Callable[[Mapping[int, Buffer], Mapping[int, Buffer]], None] = lambda chunks, bases: None
    """Gets the verified bytes of the encoded chunks, and the same chunks of `base`."""


class ChunkDecoder:
    def __init__(self, layout: ModelLayout) -> None:
        self._layout = layout
        # Decoding depends on neither the merge rule nor the seed.
        self._get_codec = functools.cache(lambda encoding: create_codec(layout, encoding, "mean", None, b""))

    def decode_reply(self, batch: ChunkBatch, manifest: bytes, verifier: ChunkVerifier) -> Iterator[DecodedChunks]:
        """Yield the results of `decode_batch` for equal parts of `batch`, whose decoded size is bounded."""
        part_count = math.ceil(len(batch.indices) * self._layout.chunk_size / get_max_batch_bytes(self._layout))
        length = math.ceil(len(batch.indices) / part_count)
        for start in range(0, len(batch.indices), length):
            part = slice(start, start + length)
            smaller_batch = batch._replace(indices=batch.indices[part], chunks=batch.chunks[part])
            yield self.decode_batch(smaller_batch, manifest, verifier)

    def decode_batch(self, batch: ChunkBatch, manifest: bytes, verifier: ChunkVerifier) -> DecodedChunks:
        """Raise RpcError unless each chunk has its digest: that in `manifest`, or if that is empty its sender's."""
        chunks = dict(zip(batch.indices, batch.chunks, strict=True))
        buffers = {index: chunk.data for index, chunk in chunks.items()}
        bases: dict[int, Buffer] = {}
        if batch.base is not None and (indices := [index for index, chunk in chunks.items() if chunk.encoding]):
            bases = dict(zip(indices, batch.base.read_unverified_chunks(indices), strict=True))
            steps = {
                index: self._get_codec(chunks[index].encoding).create_decoding_steps(index, buffers[index], base_data)
                for index, base_data in bases.items()
            }
            try:
                buffers |= run_batch(steps)
            except SchemaError as error:
                raise RpcError(f"cannot decode the chunks {indices} of a model: {error}") from error
        digests = [get_digest(manifest, index) if manifest else chunks[index].digest for index in buffers]
        sizes = [self._layout.get_chunk_range(index)[1] for index in buffers]
        if [*map(len, buffers.values())] != sizes:
            raise RpcError(f"the chunks {[*buffers]} of a model do not have the sizes {sizes}")
        if (position := verifier.find_wrong_received_chunk([*buffers.values()], digests)) is not None:
            raise RpcError(
                f"chunk {[*buffers][position]} of a model does not have the digest {digests[position].hex()}"
            )
        batch.on_decoded({index: buffers[index] for index in bases}, bases)
        batch.on_verified(chunks)
        return {index: (data, digest) for (index, data), digest in zip(buffers.items(), digests, strict=True)}
